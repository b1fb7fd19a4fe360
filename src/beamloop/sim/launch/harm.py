"""What each kind of fault does to one real process of a rig, or to its link.

SQLite and etcd open their own files and sockets, beyond the reach of a node's `Host`. For a store node, a failing disk
is therefore a limit on file size, a slow one is a stall for each sync, and a partition also freezes its etcd.
"""

import asyncio
import os
import resource
import shutil
import signal
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any

from beamloop.net.access import folder_of
from beamloop.sim.launch.conditions import Conditions
from beamloop.sim.launch.rig import Rig
from beamloop.sim.scenario import Fault
from beamloop.storage.segment import SEGMENT_SUFFIX, index_name

THROTTLE_PERIOD_S = 0.02
_BETWEEN_SYNCS_S = 0.005
_LINK_FIELDS = ("mbit_s", "round_trip_ms", "jitter_ms", "loss_prob")


class Harm:
    def __init__(self, rig: Rig, random: Random) -> None:
        self._rig, self._random = rig, random
        self._first_link = rig.link
        self._link_changes: list[dict[str, Any]] = []
        self._keeping_down: Counter[str] = Counter()
        self._keeping_paused: Counter[str] = Counter()

    async def inflict(self, fault: Fault, name: str, old_disk: Path | None = None) -> None:
        """Returns once the fault is undone. Faults may overlap, also on one node."""
        if name == "link":
            await self._harm_link(fault)
        elif fault.kind in ("kill", "restart", "power_loss", "wipe", "rollback"):
            async with self._down(name):
                await self._end_process(fault, name, old_disk)
        elif fault.kind == "pause":
            with self._paused(name):
                await asyncio.sleep(fault.for_s)
        elif fault.kind == "cpu_slow":
            running_s = fault.factor * THROTTLE_PERIOD_S
            await self._throttle(name, running_s, THROTTLE_PERIOD_S - running_s, fault.for_s)
        elif fault.kind == "corrupt":
            _flip_bits(folder_of(self._rig.cluster, name), fault.flips, self._random)
        else:
            await self._impose(fault, name)

    async def copy_disk(self, name: str, label: str) -> Path:
        """The node's folder at this instant. A segment with an index is never changed, so it is only linked."""
        copy = self._rig.folder / label

        def keep(source: str, target: str) -> None:
            if source.endswith(SEGMENT_SUFFIX) and Path(index_name(source)).exists():
                os.link(source, target)
            elif Path(source).is_file():
                shutil.copy2(source, target)

        with self._paused(name):
            await asyncio.sleep(0.005)  # For its calls that are under way to finish.
            await asyncio.to_thread(
                shutil.copytree, folder_of(self._rig.cluster, name), copy, copy_function=keep
            )
        return copy

    async def _end_process(self, fault: Fault, name: str, old_disk: Path | None) -> None:
        if fault.kind == "power_loss":
            with self._paused(name):
                await self._rig.power_loss(name, fault.for_s, fault.torn_tail, self._random)
            return
        back_at = asyncio.get_running_loop().time() + fault.for_s
        await self._rig.stop(name, kill=fault.kind != "restart")
        if fault.kind in ("wipe", "rollback"):
            await self._rig.replace_disk(name, old_disk)
        await asyncio.sleep(max(back_at - asyncio.get_running_loop().time(), 0))

    @asynccontextmanager
    async def _down(self, name: str) -> AsyncIterator[None]:
        self._keeping_down[name] += 1
        yield
        self._keeping_down[name] -= 1
        if not self._keeping_down[name]:
            self._rig.start(name)

    @contextmanager
    def _paused(self, name: str) -> Iterator[None]:
        self._keeping_paused[name] += 1
        self._rig.signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            self._keeping_paused[name] -= 1
            if not self._keeping_paused[name]:
                self._rig.signal(name, signal.SIGCONT)

    async def _throttle(self, name: str, running_s: float, stopped_s: float, for_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(for_s):
                while True:
                    with self._paused(name):
                        await asyncio.sleep(stopped_s)
                    await asyncio.sleep(running_s)

    async def _impose(self, fault: Fault, name: str) -> None:
        changes = _conditions_of(fault)
        self._rig.set_conditions(name, **changes)
        if self._rig.cluster.named(name).role == "store":
            await self._harm_database(fault, name)
        else:
            await asyncio.sleep(fault.for_s)
        self._rig.set_conditions(name, **{field: getattr(Conditions(), field) for field in changes})

    async def _harm_database(self, fault: Fault, name: str) -> None:
        if fault.kind == "disk_slow":
            await self._throttle(name, _BETWEEN_SYNCS_S, fault.sync_ms / 1000, fault.for_s)
            return
        for harmed in (True, False):
            for place, pid in enumerate(self._rig.family(name)):
                with suppress(ProcessLookupError):
                    if fault.kind == "partition" and place:
                        os.kill(pid, signal.SIGSTOP if harmed else signal.SIGCONT)
                    elif fault.kind in ("disk_full", "disk_error"):
                        most = resource.prlimit(pid, resource.RLIMIT_FSIZE)[1]
                        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0 if harmed else most, most))
            await asyncio.sleep(fault.for_s if harmed else 0)

    async def _harm_link(self, fault: Fault) -> None:
        first = {field: getattr(self._first_link, field) for field in (*_LINK_FIELDS, "down")}
        changes: dict[str, Any] = {"down": True}
        if fault.kind == "link_rate":
            changes = {"mbit_s": first["mbit_s"] * fault.factor}
        elif fault.kind == "link_quality":
            changes = {field: value for field in _LINK_FIELDS if (value := getattr(fault, field)) is not None}
        elif fault.kind == "partition" and fault.one_way:
            changes = {"lost_ways": (fault.one_way,)}

        def apply() -> None:
            merged = {key: value for it in self._link_changes for key, value in it.items()}
            lost_ways = tuple(way for it in self._link_changes for way in it.get("lost_ways", ()))
            self._rig.set_link(**first | merged | {"lost_ways": lost_ways})

        self._link_changes.append(changes)
        apply()
        await asyncio.sleep(fault.for_s)
        self._link_changes.remove(changes)
        apply()


def ways_cut(fault: Fault) -> list[str]:
    """The directions in which a node or a client is cut off: "in", "out" or both."""
    return [way for way in ("in", "out") if (fault.one_way or way).startswith(way)]


def _conditions_of(fault: Fault) -> dict[str, Any]:
    if fault.kind == "partition":
        return {f"cut_{way}": True for way in ways_cut(fault)}
    if fault.kind == "clock":
        return {"clock_offset_s": fault.offset_s, "clock_drift_ppm": fault.drift_ppm}
    return {"sync_ms": fault.sync_ms} if fault.kind == "disk_slow" else {fault.kind: True}


def _flip_bits(folder: Path, flips: int, random: Random) -> None:
    """Every stored byte is as likely as any other. A node that stores nothing is left alone."""
    sizes = {}
    for path in sorted(folder.rglob("*")):
        with suppress(FileNotFoundError):
            if path.is_file() and (size := path.stat().st_size):
                sizes[path] = size
    for path in random.choices(list(sizes), list(sizes.values()), k=flips) if sizes else ():
        with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            offset = random.randrange(sizes[path])
            for byte in os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), offset)
