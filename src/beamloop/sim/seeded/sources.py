"""Sources that misbehave: a sender that makes up its numbers, and a counter that leaps. Each may harm only itself."""

import asyncio
from collections.abc import Iterator
from contextlib import closing
from random import Random

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.edge.lane import Lane
from beamloop.model.records import FRAME_INFO, Table
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.sim.checks.check import Check, breaches
from beamloop.sim.checks.record import Json, identity
from beamloop.sim.seeded.beamline import Detector
from beamloop.sim.seeded.standins import pixels_for
from beamloop.sim.virtual import World

STRAY_LANE = 9
STRAY_FRAMES_FROM = 1 << 42  # Beyond every leap, and no real frame has such a number.
LEAPS = (10**9, 2**32, 2**40)
_BLOCK_FRAMES, _BLOCKS_AT_ONCE, _PAUSE_S = 2, 20, 0.1


class BadSources:
    """Sends stray frames, and makes the counter leap. A seed that draws neither runs as it would without them."""

    def __init__(self, world: World, cluster: Cluster, detector: Detector) -> None:
        self._world, self._cluster, self._detector = world, cluster, detector
        self._random = random = Random(f"bad sources {world.seed}")
        # The larger number is more than a ledger keeps in memory.
        self._stray_blocks = random.choice((0, 0, 0, 0, 0, 0, 20, 20, 900))
        self._leap = random.choice(LEAPS) if random.random() < 0.3 else 0
        self._acknowledged: list[tuple[int, int]] = []
        self._unnamed: list[str] = []

    async def run(self, for_s: float, fault_log: list[Json]) -> None:
        async with asyncio.TaskGroup() as tasks:
            if self._stray_blocks:
                tasks.create_task(self._send_strays(self._random.uniform(0, for_s / 2)))
            if self._leap:
                await asyncio.sleep(self._random.uniform(0, for_s))
                self._detector.leap(self._leap)
                t = self._world.now()
                fault_log.append({"t": t, "until_t": t, "kind": "leap", "target": "detector"})

    async def read_alarms(self) -> None:
        """Once the cluster is at rest."""
        for node in self._cluster.nodes("ledger") if self._acknowledged else ():
            with closing(Caller(self._world.host("operator"), node.address)) as caller:
                alarms = (await caller.call(HealthRequest(), Health, timeout_s=5)).alarms
            if not any(f"lane {STRAY_LANE} sent" in alarm for alarm in alarms):
                self._unnamed.append(f"{node.name} says only {alarms}")

    def real(self, saved: Table) -> Table:
        return saved[saved["frame"] < STRAY_FRAMES_FROM]

    def checks(self, saved: Table) -> Iterator[Check]:
        """That no stray frame is counted follows from the recount of each epoch."""
        twice = set(identity(saved["run"], saved["frame"])[saved["copies"] >= 2].tolist())
        short = (
            f"{run}/{frame}" for run, frame in self._acknowledged if int(identity(run, frame)) not in twice
        )
        yield breaches(
            "Stray frames that were acknowledged have two copies", short, f"{len(self._acknowledged)} frames"
        )
        yield breaches("Every ledger names the lane of the stray frames", self._unnamed)

    async def _send_strays(self, wait_s: float) -> None:
        await asyncio.sleep(wait_s)
        host, edges = self._world.host("stray"), self._cluster.nodes("edge")
        lane = Lane(host, edges, STRAY_LANE, threads=0, on_saved=self._saved, on_lost=lambda *_: None)
        host.spawn(lane.run())
        for block in range(self._stray_blocks):
            info = np.zeros(_BLOCK_FRAMES, FRAME_INFO)
            info["frame"] = STRAY_FRAMES_FROM + block * _BLOCK_FRAMES + np.arange(_BLOCK_FRAMES)
            # A run that is over, the present one, the next, or one that will never begin.
            now = self._detector.run_now
            run = self._random.choice((now - 1, now, now + 1, *self._random.sample(range(100, 10_000), 9)))
            lane.offer(run, info, pixels_for([True] * _BLOCK_FRAMES))
            if block % _BLOCKS_AT_ONCE == 0:
                await asyncio.sleep(_PAUSE_S)
        await lane.flush()

    def _saved(self, run: int, info: Table) -> None:
        self._acknowledged += [(run, frame) for frame in info["frame"].tolist()]
