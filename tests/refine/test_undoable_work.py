"""One bad indexer, cell or worker, or peaks that are out of reach, cost only their own hits, and only time."""

import asyncio
from functools import partial

import numpy as np
import pytest

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.model.indexing import Indexer, Indexing
from beamloop.model.records import CRYSTAL, Reason
from beamloop.refine import broker_node, worker_node
from beamloop.refine.broker import Broker
from beamloop.refine.engine import IndexerCrashed
from beamloop.refine.job_queue import JobQueue
from beamloop.refine.plugin_engine import CellRefused
from beamloop.refine.protocol import Answer, Hit, Priority, WorkCredit
from beamloop.refine.slots import Slots
from tests.ledger.entries_by_epoch import Hand, finished, flags
from tests.ledger.test_dispatch import Scene
from tests.refine import test_plugins

NONE = np.zeros(0, CRYSTAL)


class Engine:
    def __init__(self, fault=None):
        self.fault = fault

    async def prepare(self):
        pass

    async def index(self, hit):
        await asyncio.sleep(0.05)
        if self.fault:
            raise self.fault
        return NONE


class Centre(Scene):
    """Real brokers, each with one worker. Epoch 0 has 2,000 hits, which `trouble` may keep from being done."""

    def __init__(self, *engines, trouble=""):
        super().__init__()
        self.engines, self.trouble, self.reasons = engines, trouble, []
        self.hands = [self.hand, Hand(self.review, 1, 100_000, "transition")]
        self.hand.capture(flags(0.3, 0.5))
        self.hands[1].capture(flags(0.1, 0.1))
        finished(self.review, 2, 0.1, seconds=1)
        finished(self.review, 3, 0.1, seconds=1)

    def left(self, number):
        totals = self.hands[number].epoch_entries.totals
        return totals["hits"] - totals["refined"]

    async def vectors(self, epoch, frames):
        troubled = self.trouble if epoch == 0 else ""
        await asyncio.sleep(0.4 * (troubled == "peaks"))
        hits = await super().vectors(epoch, [] if troubled == "peaks" else frames)
        return hits._replace(indexing=Indexing(indexer=Indexer("gone:indexer"))) if troubled else hits

    async def save_outcomes(self, records):
        self.reasons += records.rows["reason"].tolist()
        for number, hand in enumerate(self.hands):
            if len(frames := [it for it in records.rows["frame"].tolist() if it // 100_000 == number]):
                hand.answer(frames, indexed=False)

    def run(self, story):
        async def whole():
            self.world.start("ledger", self.ledger)
            for n, engine in enumerate(self.engines):
                broker, worker = (
                    Node(f"broker{n}", "broker", f"broker{n}:1"),
                    Node(f"worker{n}", "worker", slots=4),
                )
                nodes = Node("ledger", "ledger", "ledger:1"), broker, worker
                cluster = Cluster(DetectorConfig("", 1e4), InstrumentConfig(""), IndexingConfig(""), nodes)
                self.world.start(broker.name, partial(broker_node.run, cluster=cluster, node=broker))
                self.world.start(
                    worker.name, partial(worker_node.run, cluster=cluster, node=worker, engine=engine)
                )
            await story()

        self.world.run(whole())


@pytest.mark.parametrize("trouble", ["indexer", "peaks"])
def test_hits_that_cannot_be_done_hold_up_no_others_and_are_done_once_they_can(trouble):
    centre = Centre(Engine(), trouble=trouble)

    async def story():
        await asyncio.sleep(10)
        assert centre.left(1) == 0
        centre.trouble = ""
        await asyncio.sleep(35)
        assert centre.left(0) == 0

    centre.run(story)


@pytest.mark.parametrize("fault", [IndexerCrashed("no room"), TimeoutError()])
def test_a_broken_worker_that_has_a_broker_to_itself_fails_no_hit(fault):
    centre = Centre(Engine(fault), Engine())
    centre.run(lambda: asyncio.sleep(45))
    assert centre.left(0) == 0
    assert set(centre.reasons) == {Reason.NO_LATTICE}


def test_a_hit_that_kills_the_indexers_of_two_brokers_fails():
    centre = Centre(Engine(IndexerCrashed("bad hit")), Engine(IndexerCrashed("bad hit")))
    centre.run(lambda: asyncio.sleep(3))
    assert set(centre.reasons) == {Reason.CRASHED}


def test_a_worker_that_lacks_the_indexer_uses_up_no_try():
    broker, hit, tries = Broker(), Hit(1, 0, "cell", np.zeros((3, 3), "f4")), []
    for worker in "lacks", "also lacks", "has":
        broker.worker_offered(worker, WorkCredit(1, 1.0, 1, 1 << 20, 0.0))
    broker.backlog.add("ledger", [hit], Priority.BACKFILL)
    while broker.backlog.jobs:
        broker.deal(0.0)
        tries.append(worker := broker.outbox.pop()[0])
        reason = Reason.CRASHED if worker == "has" else Reason.UNAVAILABLE
        final = broker.worker_answered(worker, 1, [Answer(0, reason, NONE, 0.0)])
    assert (tries.count("has"), final[0][1].reason) == (3, Reason.CRASHED)


@pytest.mark.parametrize(("start_s", "stopped"), [(0.1, 1), (10.0, 0)])
def test_no_try_is_stopped_for_an_urgent_hit_if_the_indexer_takes_longer_to_start_again(start_s, stopped):
    slots = Slots(backlog := JobQueue(), 1, 60.0)
    backlog.add("broker", [Hit(1, 0, "cell", NONE)], Priority.BACKFILL)
    slots.fill(0.0)
    backlog.add("broker", [Hit(1, 1, "cell", NONE)], Priority.URGENT)
    assert len(slots.take_back(start_s)) == stopped


@pytest.mark.system
def test_a_cell_that_the_plugin_refuses_leaves_the_engine_working_for_others(tmp_path):
    plugin = test_plugins.engine(tmp_path, "fussy:plugin")
    (tmp_path / "fussy.py").write_text(
        "import contextlib\n@contextlib.contextmanager\ndef plugin(cell, options):\n"
        "    assert cell.centering == 'P'\n    yield lambda q: []\n"
    )
    good = test_plugins.hit(10)

    async def story():
        await plugin.prepare()
        with pytest.raises(CellRefused):
            await plugin.index(good._replace(cell=good.cell.replace("centering = P", "centering = I")))
        assert not len(await plugin.index(good))

    test_plugins.run(plugin, story())


def test_a_hit_that_hangs_reaches_its_limit_however_often_urgent_hits_come():
    slots, starts = Slots(backlog := JobQueue(), 1, 600.0), []
    backlog.add("broker", [Hit(1, 0, "cell", NONE)], Priority.BACKFILL)
    for second in range(1, 20):
        starts += [job.key for job in slots.fill(second)]
        backlog.add("broker", [Hit(1, second, "cell", NONE)], Priority.URGENT)
        for key in slots.take_back():
            slots.stopped(key, second)
        assert [job.key for job in slots.fill(second)] == [(1, second)]
        slots.finished((1, second), second + 0.9, completed=True)
    assert starts == [(1, 0)] * 2
