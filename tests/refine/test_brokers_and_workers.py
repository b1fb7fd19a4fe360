"""Real brokers and workers under virtual time, between a bare giver of work and an indexer that only sleeps."""

import asyncio
from collections import Counter

import numpy as np
import pytest

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.model.records import CRYSTAL, Reason, Status
from beamloop.net.calls import Router, receive_within
from beamloop.refine import broker_node, worker_node
from beamloop.refine.engine import IndexerCrashed
from beamloop.refine.protocol import (
    SILENCE_S,
    Hit,
    OfferSlots,
    Priority,
    WorkCredit,
    WorkCreditSeen,
    pack_work,
    unpack_outcomes,
)
from beamloop.sim.virtual import World


class SleepingEngine:
    """Even frames have a crystal, whose `n_indexed` is the number of peaks that arrived."""

    def __init__(self, site, name):
        self.site, self.name = site, name

    async def prepare(self):
        pass

    async def index(self, hit):
        self.site.tries[hit.frame] += 1
        if self.site.crashes(self.name, hit.frame):
            raise IndexerCrashed("it died")
        await asyncio.sleep(self.site.cost_s(self.name, hit.frame))
        return np.array([(np.eye(3), 2.0, len(hit.q))] * (hit.frame % 2 == 0), CRYSTAL)


class Site:
    """The giver keeps to its credit, and sends again whatever a lost broker held."""

    def __init__(self, workers=2, slots=1, brokers=1, cost_s=0.01, seed=0):
        self.world = World(seed)
        self.cost_s = lambda worker, frame: cost_s
        self.crashes = lambda worker, frame: False
        self.tries = Counter()
        self.unsent = {priority: [] for priority in Priority}
        self.outstanding = {}
        self.outcomes, self.crystals, self.answered_at = {}, {}, {}
        nodes = [Node("ledger", "ledger", "ledger:1")]
        nodes += [Node(f"broker{i}", "broker", f"broker{i}:1") for i in range(brokers)]
        nodes += [Node(f"worker{i}", "worker", slots=slots) for i in range(workers)]
        self.cluster = Cluster(
            DetectorConfig("none", 1000.0), InstrumentConfig("none:1"), IndexingConfig("none"), tuple(nodes)
        )

    def run(self, story):
        async def whole():
            self.world.start("ledger", self._give)
            for node in self.cluster.nodes("broker"):
                self.world.start(node.name, lambda host, node=node: broker_node.run(host, self.cluster, node))
            for node in self.cluster.nodes("worker"):
                self.start_worker(node)
            await asyncio.sleep(1)
            async with asyncio.timeout(600):
                await story()

        self.world.run(whole())

    def start_worker(self, node):
        engine = SleepingEngine(self, node.name)
        self.world.start(node.name, lambda host: worker_node.run(host, self.cluster, node, engine=engine))

    def submit(self, frames, priority=Priority.BACKFILL):
        self.unsent[priority] += frames

    async def answered(self, frames):
        """How long it took."""
        began = self.world.now()
        while not self.outcomes.keys() >= set(frames):
            await asyncio.sleep(0.01)
        return self.world.now() - began

    async def _give(self, host):
        router = Router()
        router.session(OfferSlots, self._serve)
        async with host.listen("ledger:1", router):
            await asyncio.Future()

    async def _serve(self, _, broker):
        held = self.outstanding[broker] = {}
        try:
            while True:
                message, payload, _ = await receive_within(broker, SILENCE_S)
                if isinstance(message, WorkCredit):
                    credit = message
                    broker.send(WorkCreditSeen(message.stamp))
                else:
                    self._note(unpack_outcomes(message, payload), held)
                for priority, unsent in self.unsent.items():
                    room = max(credit.hits - sum(other <= priority for other in held.values()), 0)
                    if frames := unsent[:room]:
                        del unsent[:room]
                        held |= dict.fromkeys(frames, priority)
                        hits = [Hit(1, frame, "cell", np.zeros((frame % 7, 3), "f4")) for frame in frames]
                        broker.send(*pack_work(hits, priority))
        finally:
            for frame, priority in self.outstanding.pop(broker).items():
                self.unsent[priority].insert(0, frame)

    def _note(self, records, held):
        crystals = iter(records.details)
        for row in records.rows:
            frame = int(row["frame"])
            held.pop(frame, None)
            self.outcomes[frame], self.answered_at[frame] = row, self.world.now()
            self.crystals[frame] = [next(crystals) for _ in range(row["n_crystals"])]

    def assert_true_answers(self, frames):
        for frame in frames:
            row = self.outcomes[frame]
            if frame % 2:
                assert (row["status"], row["reason"]) == (Status.FAILED, Reason.NO_LATTICE)
            else:
                assert row["status"] == Status.INDEXED
                assert [crystal["n_indexed"] for crystal in self.crystals[frame]] == [frame % 7]


@pytest.mark.parametrize(("slots", "cost_s", "hits"), [(1, 0.002, 4000), (32, 0.5, 2000)])
def test_every_hit_is_indexed_once_and_the_slots_stay_busy(slots, cost_s, hits):
    site = Site(workers=3, slots=slots, cost_s=cost_s)

    async def story():
        site.submit(range(hits))
        assert await site.answered(range(hits)) < 1.1 * hits * cost_s / (3 * slots) + 0.3

    site.run(story)
    site.assert_true_answers(range(hits))
    assert set(site.tries.values()) == {1}


def test_urgent_hits_overtake_backfill():
    site = Site(cost_s=0.005)

    async def story():
        site.submit(range(5000))
        await asyncio.sleep(2)
        site.submit(range(9000, 9010), Priority.URGENT)
        assert await site.answered(range(9000, 9010)) < 0.06

    site.run(story)


@pytest.mark.parametrize("fault", ["kill", "power_loss", "pause"])
@pytest.mark.parametrize("target", ["worker0", "broker0", "broker1", "ledger"])
def test_a_lost_node_is_never_a_failed_hit(fault, target):
    site = Site(workers=5, brokers=2, cost_s=0.1)

    async def story():
        site.submit(range(1000))
        for _ in range(4):
            await asyncio.sleep(1)
            getattr(site.world, fault)(target)
            await asyncio.sleep(2)
            site.world.resume(target) if fault == "pause" else site.world.start(target)
        await site.answered(range(1000))

    site.run(story)
    site.assert_true_answers(range(1000))


def test_a_broker_whose_last_worker_has_left_gives_its_hits_back():
    site = Site(workers=1, cost_s=1)

    async def story():
        site.submit(range(4))
        await asyncio.sleep(0.5)
        site.world.kill("worker0")
        await asyncio.sleep(0.5)
        assert sorted(site.unsent[Priority.BACKFILL]) == [0, 1, 2, 3]
        site.start_worker(Node("latecomer", "worker", slots=4))
        await site.answered(range(4))

    site.run(story)
