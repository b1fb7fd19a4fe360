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
from beamloop.refine.broker import MAX_TRIES, Broker
from beamloop.refine.engine import IndexerCrashed
from beamloop.refine.homing import ASK_EVERY_S
from beamloop.refine.protocol import (
    SILENCE_S,
    Hit,
    OfferSlots,
    Priority,
    Rerank,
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
        self.outstanding, self.credits = {}, {}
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
                    credit = self.credits[broker] = message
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


@pytest.mark.parametrize("workers", [1, 2, 5])
def test_hits_that_hang_or_crash_the_indexer_end_as_listed_failures_and_block_nothing(workers):
    site = Site(workers=workers)
    site.cost_s = lambda worker, frame: np.inf if frame in (100, 101) else 0.002
    site.crashes = lambda worker, frame: frame == 102
    others = [frame for frame in range(1000) if frame not in (100, 101, 102)]

    async def story():
        site.submit(range(1000), Priority.URGENT)
        assert await site.answered(others) < 2 / workers + 1
        await site.answered([100, 101, 102])

    site.run(story)
    site.assert_true_answers(others)
    assert [site.outcomes[frame]["reason"] for frame in (100, 101, 102)] == [
        Reason.HUNG,
        Reason.HUNG,
        Reason.CRASHED,
    ]
    assert [site.tries[frame] for frame in (100, 101, 102)] == [MAX_TRIES] * 3


def test_workers_that_crash_on_everything_fail_no_hit():
    site = Site(workers=5)
    site.crashes = lambda worker, frame: worker != "worker0"

    async def story():
        site.submit(range(500))
        await site.answered(range(500))

    site.run(story)
    site.assert_true_answers(range(500))


def test_a_hit_on_a_machine_that_has_turned_slow_is_hedged_and_later_ones_avoid_it():
    site = Site(workers=4, cost_s=0.05)

    async def story():
        site.submit(range(100), Priority.URGENT)
        await site.answered(range(100))
        site.cost_s = lambda worker, frame: 10 if worker == "worker0" else 0.05
        for first in range(100, 160, 6):
            site.submit(range(first, first + 6), Priority.URGENT)
            assert await site.answered(range(first, first + 6)) < 1.0
        site.submit(range(200, 206), Priority.URGENT)
        assert await site.answered(range(200, 206)) < 0.3

    site.run(story)


def test_a_new_epoch_takes_back_the_slots_of_slow_backfill_which_is_then_done_again():
    site = Site(workers=2, slots=16)
    site.cost_s = lambda worker, frame: 1.0 if frame < 32 or frame >= 100 else 5.0

    async def story():
        site.submit(range(64))
        await site.answered(range(32))
        await asyncio.sleep(0.3)
        site.submit(range(100, 124), Priority.URGENT)
        assert await site.answered(range(100, 124)) < 2.3
        assert sum(site.tries.values()) <= 64 + 24 + 24  # No more are stopped than there are urgent hits.
        await site.answered(range(64))

    site.run(story)
    site.assert_true_answers(range(64))


@pytest.mark.parametrize("seed", range(12))
def test_demoted_hits_make_way_wherever_they_wait(seed):
    site = Site(workers=1, cost_s=0.01, seed=seed)

    async def story():
        site.submit(range(10), Priority.URGENT)
        await site.answered(range(10))
        await asyncio.sleep(0.3)
        (broker,) = site.outstanding
        hits = [Hit(1, frame, "cell", np.zeros((0, 3), "f4")) for frame in range(100, 401)]
        broker.send(*pack_work(hits[:-1], Priority.URGENT))
        await asyncio.sleep(0.1)
        broker.send(Rerank(1, 0, 400, Priority.BACKFILL))
        broker.send(*pack_work(hits[-1:], Priority.URGENT))
        assert await site.answered([400]) < 0.04
        await site.answered(range(100, 400))

    site.run(story)


@pytest.mark.parametrize("seed", range(5))
def test_workers_that_come_and_go_leave_every_hit_its_true_answer(seed):
    site, random = Site(workers=6, slots=3, brokers=2, seed=seed), np.random.default_rng(seed)
    site.cost_s = lambda worker, frame: random.lognormal(-2, 1)
    site.crashes = lambda worker, frame: frame % 50 == 7

    async def story():
        for first in range(0, 1200, 40):
            site.submit(range(first, first + 40), Priority(random.integers(3)))
            await asyncio.sleep(0.3)
            name = f"worker{random.integers(6)}"
            getattr(
                site.world, random.choice(["kill", "power_loss"]) if name in site.world.hosts else "start"
            )(name)
        site.start_worker(Node("last", "worker", slots=8))
        await site.answered(range(1200))

    site.run(story)
    site.assert_true_answers([frame for frame in range(1200) if frame % 50 != 7])
    assert {site.outcomes[frame]["reason"] for frame in range(7, 1200, 50)} == {Reason.CRASHED}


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


def test_workers_spread_over_the_brokers_that_are_up_and_return_to_one_that_is_back():
    site = Site(workers=24, brokers=3, cost_s=0.5)

    def slots():
        return sorted(site.credits[broker].slots for broker in site.outstanding)

    async def story():
        site.submit(range(1000))
        assert slots() == [8, 8, 8]
        site.world.kill("broker0")
        await asyncio.sleep(3)
        assert sum(slots()) == 24
        assert max(slots()) < 16
        site.world.start("broker0")
        await asyncio.sleep(ASK_EVERY_S[1] + 1)
        assert slots() == [8, 8, 8]
        await site.answered(range(1000))

    site.run(story)
    site.assert_true_answers(range(1000))


def test_an_idle_worker_sends_few_credits_and_keeps_its_session(monkeypatch):
    site, heard, offered = Site(workers=1), [], Broker.worker_offered
    monkeypatch.setattr(Broker, "worker_offered", lambda *it: (heard.append(it[1]), offered(*it)))

    async def story():
        await asyncio.sleep(1)
        heard.clear()
        await asyncio.sleep(10)
        assert 15 < len(heard) < 25 and len(set(heard)) == 1

    site.run(story)


@pytest.mark.parametrize(
    ("priority", "cost_s", "packets"),
    [(Priority.BACKFILL, 0.001, 2), (Priority.URGENT, 0.001, 16), (Priority.BACKFILL, 0.02, 16)],
)
def test_quick_hits_share_a_packet_unless_a_verdict_waits(priority, cost_s, packets):
    broker = Broker()
    for worker in range(16):
        broker.worker_offered(worker, WorkCredit(1, cost_s, 20, 1 << 20, 0.0))
    hits = [Hit(1, frame, "cell", np.zeros((3, 3), np.float32)) for frame in range(16)]
    broker.backlog.add("ledger", hits, priority)
    broker.deal(0.0)
    assert len(broker.outbox) == packets


@pytest.mark.parametrize("fault", ["kill", "pause", "power_loss"])
@pytest.mark.parametrize("lost", ["worker0", "broker0"])
def test_the_hits_of_a_lost_worker_or_broker_go_to_others_after_its_silence(lost, fault):
    site = Site(workers=2, slots=4, brokers=1 + (lost == "broker0"), cost_s=0.2)
    started = []

    def cost_s(worker, frame):
        started.append(worker)
        return 0.2

    async def story():
        site.cost_s = cost_s
        site.submit(range(8))
        await asyncio.sleep(0.1)
        assert set(started) == {"worker0", "worker1"} and not site.outcomes
        getattr(site.world, fault)(lost)
        assert await site.answered(range(8)) < 1.5 + 0.2 + 0.1  # Its silence, a hit's cost, and the way.

    site.run(story)
    site.assert_true_answers(range(8))
