"""Hits on which an indexer of seconds hangs, with several brokers and workers, in virtual time."""

import asyncio
from collections import defaultdict
from functools import partial

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.model.records import Reason
from beamloop.refine import broker_node, worker_node
from beamloop.refine.time_limit import LAST_TRY_FACTOR, MEAN_COSTS
from tests.ledger.entries_by_epoch import Hand, flags
from tests.ledger.test_dispatch import Scene
from tests.refine.test_undoable_work import NONE

COST_S, HANGS_ONE_IN, EPOCH_FRAMES = 1.0, 23, 1_000_000
ROUND_OF_TRIES_S = (2 + LAST_TRY_FACTOR) * MEAN_COSTS * COST_S


class Centre(Scene):
    def __init__(self):
        super().__init__()
        self.hands, self.began, self.ended = [self.hand], defaultdict(self.world.now), {}

    async def prepare(self):
        pass

    async def index(self, hit):
        _ = self.began[hit.frame]
        await asyncio.sleep(COST_S if hit.frame % HANGS_ONE_IN else 1e9)
        return NONE

    async def save_outcomes(self, records):
        for frame, reason in records.rows[["frame", "reason"]].tolist():
            self.ended[frame] = self.world.now(), reason
            self.hands[frame // EPOCH_FRAMES].answer([frame], indexed=False)

    def start(self):
        brokers = [Node(f"broker{n}", "broker", f"broker{n}:1") for n in range(2)]
        workers = [Node(f"worker{n}", "worker", slots=8) for n in range(6)]
        nodes = Node("ledger", "ledger", "ledger:1"), *brokers, *workers
        cluster = Cluster(DetectorConfig("", 1e4), InstrumentConfig(""), IndexingConfig(""), nodes)
        self.world.start("ledger", self.ledger)
        for node in brokers:
            self.world.start(node.name, partial(broker_node.run, cluster=cluster, node=node))
        for node in workers:
            self.world.start(node.name, partial(worker_node.run, cluster=cluster, node=node, engine=self))

    def left(self):
        return sum(it.epoch_entries.totals["hits"] - it.epoch_entries.totals["refined"] for it in self.hands)


def test_every_hit_that_hangs_fails_after_its_tries_and_no_other_does_though_the_setting_keeps_changing():
    centre = Centre()

    async def story():
        centre.start()
        for number in range(1, 30):
            centre.hands.append(Hand(centre.review, number, number * EPOCH_FRAMES))
            centre.hands[-1].capture(flags(0.02, 0.2, number))
            await asyncio.sleep(5)
        async with asyncio.timeout(2 * ROUND_OF_TRIES_S):
            while centre.left():
                await asyncio.sleep(1)

    centre.world.run(story())
    hung = {frame for frame, (_, reason) in centre.ended.items() if reason == Reason.HUNG}
    assert len(hung) > 30
    assert hung == {frame for frame in centre.ended if not frame % HANGS_ONE_IN}
    # A second broker may try a hit again.
    assert max(centre.ended[frame][0] - centre.began[frame] for frame in hung) < 2 * ROUND_OF_TRIES_S
