"""Faults for epochs that have left the control store: silent pairs of edge nodes, empty disks, and late frames."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AsyncExitStack, ExitStack, closing, contextmanager, suppress
from random import Random
from unittest.mock import patch

from beamloop.config.cluster import Cluster
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.ledger import ledger_state
from beamloop.ledger.leading import result_saver
from beamloop.ledger.publishing import result_log
from beamloop.ledger.publishing.published import HEAD_KEY, decode_head
from beamloop.ledger.recovery import catch_up, checkpointer
from beamloop.sim.seeded.beamline import Detector
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.seeded.history import Historian
from beamloop.sim.virtual import World

OLD_EPOCH_SEEDS = range(3_000_000, 4_000_000)
MOVES, STEPS = 4, 3


@contextmanager
def small_bounds(seed: int) -> Iterator[None]:
    """A seed has a few dozen epochs. So in these, all but the newest three are old, and histories count as long."""
    bounds = [
        (result_log, "RECENT_EPOCHS", 3),
        (result_saver, "LEAST_EPOCHS", 1),
        (result_saver, "OLD_EPOCHS_FORMAT", 1),
        (ledger_state, "RECORDS_KEPT_S", 10.0),
        (checkpointer, "CHECKPOINT_EVERY_S", 1.0),
        (catch_up, "LEAST_BATCHES", 50 if seed % 3 == 0 else catch_up.LEAST_BATCHES),
        (catch_up, "PATIENCE_S", 1.0),
    ]
    with ExitStack() as patches:
        for module, name, value in bounds if seed in OLD_EPOCH_SEEDS else ():
            patches.enter_context(patch.object(module, name, value))
        yield


class OldEpochFaults:
    """It draws from a generator of its own. After each step, the historian asks every API process."""

    def __init__(
        self, world: World, cluster: Cluster, detector: Detector, faults: Faults, historian: Historian
    ) -> None:
        self._world, self._cluster, self._detector = world, cluster, detector
        self._faults, self._historian = faults, historian
        self._random = Random(f"old epochs {world.seed}")

    async def alone(self, until_fresh: Callable[[], Awaitable[None]]) -> None:
        """In a healthy cluster."""
        if self._world.seed not in OLD_EPOCH_SEEDS:
            return
        for _ in range(MOVES):
            self._detector.hold_back_blanks()
            await asyncio.sleep(self._random.uniform(0.8, 1.6))
            self._detector.knobs.turn("jet_um", round(self._random.uniform(-99, 99), 1))
        await asyncio.sleep(self._cluster.detector.resend_window_s + 4)
        for _ in range(STEPS):
            await self._historian.ask_everywhere()
            await self._random.choice((self._silent_pair, self._deposed_leader))()
            await self._historian.ask_everywhere()
            await until_fresh()
        while self._detector.release_blanks():
            pass

    async def _silent_pair(self) -> None:
        """The ledgers start empty meanwhile, and sometimes the store too."""
        random, cluster, faults = self._random, self._cluster, self._faults
        async with AsyncExitStack() as silence:
            for node in random.sample(cluster.nodes("edge"), 2):
                await silence.enter_async_context(faults.stopped(node, kind=random.choice(("pause", "kill"))))
            emptied = [*cluster.nodes("ledger"), *cluster.nodes("store") * (random.random() < 0.25)]
            async with faults.stopped(*emptied, kind="wipe"):
                await asyncio.sleep(0.05)
            if random.random() < 0.3:
                self._detector.release_blanks()
            await asyncio.sleep(random.uniform(3, 8))
            await self._historian.ask_everywhere()

    async def _deposed_leader(self) -> None:
        """Late frames come while it waits for the store's answer. Its next commit, which has them, is lost."""
        world, stores = self._world, [node.name for node in self._cluster.nodes("store")]
        with suppress(Unreachable), closing(open_store(world.host("viewers"), self._cluster)) as store:
            if not (head := await store.get(HEAD_KEY)):
                return
            leader = next(it.name for it in self._cluster.node if it.address == decode_head(head).ledger)
            self._faults.log.append(line := {"t": world.now(), "kind": "split", "target": leader})
            answers = world.partition(stores, [leader], one_way=True)
            await asyncio.sleep(0.1)
            self._detector.release_blanks()
            await asyncio.sleep(0.15)
            commits = world.partition([leader], stores, one_way=True)
            world.heal(answers)
            await asyncio.sleep(3)
            world.heal(commits)
            line["until_t"] = world.now()
