"""The gateway restarts, forgets or pauses in an outage, amid short series. Later its counter gains."""

import asyncio
from contextlib import AsyncExitStack
from random import Random

from beamloop.config.cluster import Cluster
from beamloop.sim.seeded.beamline import GATEWAY, Detector
from beamloop.sim.seeded.control_outages import AWAY
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.virtual import World

GATEWAY_SEEDS = range(500_000, 1_000_000)  # In these the gateway is a process of its own.
MOST_SERIES = 12
GAIN_EVERY_S = 0.06  # By one frame.


class GatewayFaults:
    def __init__(self, world: World, cluster: Cluster, detector: Detector, faults: Faults) -> None:
        self._world, self._cluster, self._detector, self._faults = world, cluster, detector, faults
        self.gains: list[tuple[float, float, int]] = []  # As in `Record`.
        self._random = Random(f"gateway faults {world.seed}")

    async def amid_other_faults(self, within_s: float) -> None:
        if self._world.seed not in GATEWAY_SEEDS:
            return
        random = self._random
        await asyncio.sleep(random.uniform(0, within_s))
        async with AsyncExitStack() as outage, asyncio.TaskGroup() as tasks:
            if away := [node for role in random.choice([(), *AWAY]) for node in self._cluster.nodes(role)]:
                await outage.enter_async_context(self._faults.stopped(*away))
            tasks.create_task(self._harm(random.choice(("kill", "forget", "pause"))))
            for _ in range(random.choice((0, 2, MOST_SERIES))):
                await asyncio.sleep(random.uniform(0.05, 0.6))
                self._detector.restart(at_once=random.random() < 0.5)

    async def alone(self) -> None:
        """The counter gains, and a knob is turned. No series ends meanwhile, whose true length nobody could know."""
        if self._world.seed not in GATEWAY_SEEDS:
            return
        began_t = self._world.now()
        for _ in range(self._random.choice((1, 10, 50))):
            self._detector.counted_too_many += 1
            await asyncio.sleep(GAIN_EVERY_S)
        self._detector.knobs.turn("jet_um", round(self._random.uniform(-199, -100), 1))
        await asyncio.sleep(self._random.uniform(0, 1))
        gained, self._detector.counted_too_many = self._detector.counted_too_many, 0
        self.gains.append((began_t, self._world.now() + gained / self._cluster.detector.rate_hz, gained))
        self._note("gain", began_t)
        await asyncio.sleep(1)

    async def _harm(self, kind: str) -> None:
        world = self._world
        await asyncio.sleep(self._random.uniform(0, 1.5))
        began_t = world.now()
        (world.pause if kind == "pause" else world.kill)(GATEWAY)
        await asyncio.sleep(self._random.uniform(0.05, 3))
        if kind == "forget":
            self._detector.forget_ended_series()
        world.resume(GATEWAY) if kind == "pause" else world.start(GATEWAY)
        self._note(kind, began_t)

    def _note(self, kind: str, began_t: float) -> None:
        self._faults.log.append({"t": began_t, "until_t": self._world.now(), "kind": kind, "target": GATEWAY})
