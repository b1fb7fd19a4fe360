"""Installs a second build one machine at a time, as the manual says: forwards, back, and forwards again.

The second build is a patched copy of the package. It sends messages and stores fields that the first does not know.
With `--upgrade-from`, the first build is an earlier release, and the second is this one as it is.
"""

import asyncio
import hashlib
import importlib.util
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from audit.faults import Faults
from audit.site import BEAMLOOP

SAFE = "It is safe to restart one machine"
SAFE_WITHIN_S = 90
NOTE = "later_note"  # The second build's first agent stores its term here, and every later one shows it.

_LATER = "class _Later(msgspec.Struct, frozen=True, kw_only=True):\n    later: int = 7\n\n\n"
# The file, a text in it, and its replacement, where `{}` is that text.
PATCHES = [
    ("config/members.py", "\nNEWEST_FORMAT = ", "{}1 + "),
    ("model/epochs.py", "class Epoch(msgspec.Struct,", _LATER + "class Epoch(_Later,"),
    ("model/epochs.py", "class Watermark(msgspec.Struct,", "class Watermark(_Later,"),
    # A field of results has no default, or a later API would add it to those of an earlier ledger.
    (
        "model/results.py",
        "class RemoteResult(Snapshot,",
        "class _Later(Snapshot, frozen=True, kw_only=True):\n"
        "    later: int | msgspec.UnsetType = msgspec.UNSET\n\n\nclass RemoteResult(_Later,",
    ),
    (
        "ledger/judging/assessment.py",
        "RemoteResult(covered, *counts, index_rate, yield_, resolution_a",
        "{}, later=7",
    ),
    ("control/agent/state.py", "class AgentState(msgspec.Struct):\n", "{}    later_note: int = 0\n"),
    (
        "control/agent/agent_leader.py",
        "    make_readable(head)\n",
        "{}    head.later_note = head.later_note or term\n",
    ),
    ("control/agent_node.py", '"commands_total":', '"later_note": tenure.sequencer.head.later_note, {}'),
    ("net/calls.py", "class Refusal(", "class LaterNews(Message, frozen=True):\n    least_rank = 1\n\n\n{}"),
    # Every node asks its peers something new, and takes one that hangs up on that for away.
    ("storage/peers.py", "import Caller, Done", "{}, LaterNews"),
    (
        "storage/peers.py",
        "            holdings = await ask_holdings(",
        "            await caller.exchange(LaterNews(), timeout_s=POLL_TIMEOUT_S)\n{}",
    ),
    # And it is sent, unasked, to all who follow a log.
    ("storage/feed.py", "import asyncio\n", "{}from beamloop.net.calls import LaterNews\n"),
    (
        "storage/feed.py",
        "                await connection.drain()\n",
        "{}                connection.send(LaterNews())\n",
    ),
    (
        "net/wire.py",
        "    if message is None:",
        '    if message is None or (name == "LaterNews" and not call):',
    ),
]


def second_build(folder, patched=True):
    """Returns the folder to put on Python's path."""
    package = Path(importlib.util.find_spec("beamloop").origin).parent
    if not patched:
        return package.parent
    copy = shutil.copytree(package, folder / "second-build" / "beamloop")
    for kernels in list(
        copy.glob("**/__pycache__/*/*_" + "?" * 40)
    ):  # numba names them after the source's path.
        source = kernels.parents[2].absolute()
        if not (
            renamed := kernels.with_name(f"{source.name}_{hashlib.sha1(bytes(source)).hexdigest()}")
        ).exists():
            kernels.rename(renamed)
    for name, text, replacement in PATCHES:
        source = (copy / name).read_text()
        if source.count(text) != 1:
            raise LookupError(f"{name} no longer has {text!r} once. Mend PATCHES.")
        (copy / name).write_text(source.replace(text, replacement.format(text)))
    return copy.parent


class Upgrades(Faults):
    async def run(self, options):
        machines = sorted({node["machine"] for node in self._cluster.nodes.values()})
        for build in self._cluster.second_build, None, self._cluster.second_build:
            for machine in machines:
                entry = await self._install(build, machine)
                if not entry["safe"]:
                    return
                if machine != machines[-1]:
                    entry["raised_early"] = not (await self._order("raise-format")).returncode
        entry["unpatched"] = bool(options.upgrade_from)
        entry["raised"] = "is now" in (await self._order("raise-format")).stdout
        # The first build now refuses this experiment, so the closing recount and export are the second's.
        os.environ["PYTHONPATH"] = str(self._cluster.second_build)

    async def _install(self, build, machine):
        cluster = self._cluster
        names = [name for name, node in cluster.nodes.items() if node["machine"] == machine]
        paused = not (await self._order("pause", machine)).returncode
        before = await self._nodes()
        self._busy.update(names)
        stop_t = time.monotonic()
        codes, stores = {}, {*names} & {*cluster.named("store")}
        for group in {*names} - stores, stores:  # As `beamloop up` does.
            for name in group:
                cluster.processes[name].send_signal(signal.SIGTERM)
            codes |= {name: await asyncio.to_thread(cluster.processes[name].wait) for name in group}
        entry = {"kind": "upgrade", "names": names, "stop_t": stop_t, "t": time.monotonic()}
        self.log.append(entry)
        await asyncio.sleep(2)
        away = await self._nodes()
        entry["until_t"] = time.monotonic()
        for name in names:
            cluster.kill(name)
            cluster.builds[name] = build
            cluster.start(name)
        self._busy.difference_update(names)
        safe = await self._until_safe()
        entry |= {
            "safe_t": time.monotonic(),
            "safe": safe,
            "paused": paused,
            "codes": codes,
            "machine": machine,
        }
        entry |= {"second": bool(build), "before": before, "away": away, "after": await self._nodes()}
        return entry

    async def _until_safe(self):
        end = time.monotonic() + SAFE_WITHIN_S
        while time.monotonic() < end:
            await asyncio.sleep(1)
            if SAFE in (await _run("status", "--url", self._rng.choice(self._cluster.origins))).stdout:
                return True
        return False

    async def _nodes(self):
        async with asyncio.timeout(SAFE_WITHIN_S):
            while not (nodes := await self._clients.get("/nodes", 3)):
                await asyncio.sleep(0.05)
        return {node["name"]: node for node in nodes}

    async def _order(self, *words):
        return await _run("cluster", *words, str(self._cluster.file))


async def _run(*words):
    return await asyncio.to_thread(
        subprocess.run, [*BEAMLOOP, *words], capture_output=True, text=True, timeout=60
    )
