"""Builds reducers from what epochs have stored, for frames whose settings a node's own files do not give.

The epoch map says what each frame's reducer was made from, and the two-copy log has its files. If the store does not
answer, the map comes from the control log. The node refuses such frames while it builds that reducer. If it cannot, it
takes them with the reducer of its files and keeps their pixels, since saving never waits for long.
"""

import asyncio
import logging
import math
from bisect import bisect_right
from collections.abc import Iterable, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any, NoReturn

from beamloop.config.cluster import Cluster
from beamloop.control.epoch_map import PREFIX, EpochMap
from beamloop.control.log.control_log import ControlLog
from beamloop.control.store import open_store
from beamloop.edge.settings.setup_transfer import Described, build, describe
from beamloop.edge.settings.succession import Position
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.epochs import Epoch
from beamloop.model.setups import Setup
from beamloop.net.host import Host
from beamloop.storage.client import LogClient
from beamloop.storage.files import fetch_file

log = logging.getLogger(__name__)

KEPT_FOR_S = 10.0  # After its last use. A reducer can take hundreds of megabytes.
AGAIN_AFTER_S = 10.0
READ_WITHIN_S = 3.0
CONTROL_LOG_AFTER_S = 0.5


class NotRecalled(Exception):
    """The reducers of these frames must be built first. With no frames: the one in force must."""

    def __init__(self, positions: list[Position]) -> None:
        self.positions = positions


@dataclass
class _Built:
    reducer: Any
    used_at: float


class EarlierReducers:
    """`at` may be called from any thread."""

    def __init__(self, host: Host, cluster: Cluster) -> None:
        self._host, self._cluster = host, cluster
        self._steady: list[Epoch] = []  # Those that have a setup.
        self._charted_to: Position = (-1, 0)  # They cover all frames before this one.
        self._built: dict[int, _Built] = {}  # By the version that their epochs have.
        self._wanted: set[Position] = set()
        self._asked = asyncio.Event()
        self._failed_at = -math.inf

    def at(self, positions: list[Position]) -> list[Any]:
        """The reducer of each frame, or None where it cannot be had. Raises `NotRecalled` before that is known."""
        now, found, lacking = self._host.now(), [], []
        for position in positions:
            charted = position < self._charted_to
            epoch = self._epoch_at(position) if charted else None
            if built := epoch and self._built.get(epoch.reduction):
                built.used_at = now
            elif epoch or not charted:
                lacking.append(position)
            found.append(built.reducer if built else None)
        if lacking and now > self._failed_at + AGAIN_AFTER_S:
            raise NotRecalled(lacking)
        return found

    async def rebuild(self, setup: Setup | None, similar: Any) -> Any:
        """The reducer of a stored setup. Files that it shares with the reducer `similar` are not fetched.

        Raises `Unreachable` if the setup or one of its files cannot be had.
        """
        if setup is None:
            raise Unreachable("The release that began this epoch stored no settings.")
        at_hand = (await self._host.offload(describe, similar)).contents
        return await self._build(setup, await self._read_map(), at_hand)

    async def describe(self, setup: Setup) -> Described:
        """What an epoch has stored of this setup."""
        try:
            return await self._fetch(setup, await self._read_map(), {})
        except (KeyError, TimeoutError):
            raise Unreachable("The epoch map with these settings cannot be read.") from None

    def want(self, positions: Iterable[Position]) -> None:
        self._wanted.update(positions)
        self._asked.set()

    async def run(self) -> NoReturn:
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(KEPT_FOR_S if self._built else None):
                    await self._asked.wait()
            self._asked.clear()
            wanted, self._wanted, now = self._wanted, set(), self._host.now()
            self._built = {
                version: it for version, it in self._built.items() if now < it.used_at + KEPT_FOR_S
            }
            try:
                if wanted and now > self._failed_at + AGAIN_AFTER_S:
                    await self._recall(sorted(wanted))
            except Exception as error:  # A damaged file can make a library raise anything.
                self._failed_at = self._host.now()
                log.warning("Frames from before the latest change of settings get the later ones: %r", error)

    def _epoch_at(self, position: Position) -> Epoch | None:
        """A change applies from the end of a steady epoch, so either reducer is right for the transition."""
        steady = self._steady
        index = bisect_right(steady, position, key=lambda epoch: (epoch.run, epoch.first_frame))
        return steady[max(index - 1, 0)] if steady else None

    async def _recall(self, wanted: list[Position]) -> None:
        with suppress(NotRecalled):
            self.at(wanted)
            return
        known = await self._read_map()
        self._steady = [it for it in known.epochs if it.kind == "steady" and it.setup]
        marked = (known.watermark.run, known.watermark.frame) if known.watermark else self._charted_to
        self._charted_to = max(marked, (wanted[-1][0], wanted[-1][1] + 1))
        for epoch in map(self._epoch_at, wanted):
            if epoch and epoch.setup and epoch.reduction not in self._built:
                reducer = await self._build(epoch.setup, known, {})
                self._built = self._built | {epoch.reduction: _Built(reducer, self._host.now())}

    async def _build(self, setup: Setup, known: EpochMap, at_hand: Mapping[str, bytes]) -> Any:
        return await self._host.offload(build, await self._fetch(setup, known, at_hand))

    async def _fetch(self, setup: Setup, known: EpochMap, at_hand: Mapping[str, bytes]) -> Described:
        nodes = self._cluster.nodes("edge") + self._cluster.nodes("archive")
        with closing(LogClient(self._host, nodes)) as client:
            contents = {
                name: at_hand.get(name) or await fetch_file(client, name, known.files[name])
                for name in setup.files.values()
            }
        return Described(setup, known.geometries[setup.geometry], contents)

    async def _read_map(self) -> EpochMap:
        """The epoch map of the control store or of the control log, whichever gives it first."""
        sources = [asyncio.create_task(self._stored_map()), asyncio.create_task(self._logged_map())]
        try:
            for answer in asyncio.as_completed(sources, timeout=READ_WITHIN_S):
                with suppress(BeamloopError):
                    entries, known = await answer, EpochMap()
                    await self._host.offload(known.apply, entries, None)
                    return known
        finally:
            for source in sources:
                source.cancel()
        raise Unreachable("Neither the control store nor the witness answers.")

    async def _stored_map(self) -> dict[str, bytes]:
        with closing(open_store(self._host, self._cluster)) as store:
            return dict(await store.scan(PREFIX))

    async def _logged_map(self) -> dict[str, bytes]:
        await asyncio.sleep(CONTROL_LOG_AFTER_S)
        with closing(ControlLog(self._host, self._cluster.nodes("edge"))) as control_log:
            testimony, _ = await control_log.gather()
        writes = (it for entry in testimony.after(0) for it in entry.writes.items())
        return {key: value for key, value in writes if key.startswith(PREFIX)}
