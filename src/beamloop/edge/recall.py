"""Reducers for frames from before those that a node has loaded, as after its restart.

The epoch map says what each frame's reducer was made from, and the two-copy log has its files. If the store does not
answer, the map comes from the witness. The node refuses such frames while it builds that reducer. If it cannot, it
takes them with the oldest that it has and keeps their pixels, since saving never waits for long.
"""

import asyncio
import logging
import math
from bisect import bisect_right
from collections.abc import Iterable
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any, NamedTuple, NoReturn

from beamloop.config.cluster import Cluster
from beamloop.control.epoch_map import PREFIX, EpochMap
from beamloop.control.reduction import Reduction
from beamloop.edge.in_force import read_entries
from beamloop.edge.setup_transfer import Described, build
from beamloop.edge.succession import Position
from beamloop.model.epochs import Epoch
from beamloop.model.setups import Setup
from beamloop.net.host import Host
from beamloop.storage.client import LogClient
from beamloop.storage.files import fetch_file

log = logging.getLogger(__name__)

KEPT_FOR_S = 10.0  # After its last use. A reducer can take hundreds of megabytes.
AGAIN_AFTER_S = 10.0
IN_FORCE = (-1, 0)  # No frame is there. It stands for the settings that are in force.


class NotRecalled(Exception):
    """The reducers of these frames must be built first. With no frames: it is not yet known which."""

    def __init__(self, positions: list[Position]) -> None:
        self.positions = positions


class _Settings(NamedTuple):
    reduction: int
    setup: Setup


@dataclass
class _Built:
    reducer: Any
    used_at: float


class Recall:
    """`at` may be called from any thread."""

    def __init__(self, host: Host, cluster: Cluster) -> None:
        self._host, self._cluster = host, cluster
        self._steady: list[Epoch] = []  # Those that have a setup.
        self._charted_to: Position = (-1, 0)  # They cover all frames before this one.
        self._built: dict[int, _Built] = {}  # By the version that their epochs have.
        self._in_force: _Settings | None = None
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

    def of(self, reduction: Reduction) -> Any:
        """As `at`, for the settings that are in force."""
        if reduction.setup is None:
            return None
        self._in_force = _Settings(reduction.version_of(reduction.digest), reduction.setup)
        return self.at([IN_FORCE])[0]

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

    def _epoch_at(self, position: Position) -> Epoch | _Settings | None:
        """A change applies from the end of a steady epoch, so either reducer is right for the transition."""
        if position == IN_FORCE:
            return self._in_force
        steady = self._steady
        index = bisect_right(steady, position, key=lambda epoch: (epoch.run, epoch.first_frame))
        return steady[max(index - 1, 0)] if steady else None

    async def _recall(self, wanted: list[Position]) -> None:
        with suppress(NotRecalled):
            self.at(wanted)
            return
        known = EpochMap()
        await self._host.offload(known.apply, await read_entries(self._host, self._cluster, PREFIX), None)
        self._steady = [it for it in known.epochs if it.kind == "steady" and it.setup]
        marked = (known.watermark.run, known.watermark.frame) if known.watermark else self._charted_to
        self._charted_to = max(marked, (wanted[-1][0], wanted[-1][1] + 1))
        for epoch in map(self._epoch_at, wanted):
            if epoch and epoch.setup and epoch.reduction not in self._built:
                reducer = await self._host.offload(build, await self._described(epoch.setup, known))
                self._built = self._built | {epoch.reduction: _Built(reducer, self._host.now())}

    async def _described(self, setup: Setup, known: EpochMap) -> Described:
        nodes = self._cluster.nodes("edge") + self._cluster.nodes("archive")
        with closing(LogClient(self._host, nodes)) as client:
            contents = {
                name: await fetch_file(client, name, known.files[name]) for name in setup.files.values()
            }
        return Described(setup, known.geometries[setup.geometry], contents)
