"""The dispatcher against scripted brokers, in virtual time: credit holds, and no failure loses a hit."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.errors import Unreachable
from beamloop.ledger.indexing import dispatch
from beamloop.ledger.indexing.dispatch import Dispatcher
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.records import CRYSTAL, Reason
from beamloop.net.calls import Router, session
from beamloop.refine import broker_node, protocol, worker_node
from beamloop.sim.virtual import World
from tests.ledger.entries_by_epoch import GRID, Hand, finished, flags

CREDIT = 40


class Scene:
    def __init__(self):
        self.world, self.review = World(), VerdictState(GRID)
        self.hand = Hand(self.review)
        self.hits = self.hand.capture(flags(0.1, 0.5)).tolist()
        self.edge_is_up = self.log_is_up = True
        self.indexed = Counter()
        self.most_held = 0
        self.reranks = []
        self.outcomes_to_lose = 0
        self.gone = range(0)

    async def vectors(self, epoch, frames):
        await asyncio.sleep(0.003)
        found = [frame for frame in frames if self.edge_is_up and frame not in self.gone]
        return protocol.Hits(1, "cell", found, [20] * len(found), np.zeros((20 * len(found), 3), np.float32))

    def read_ahead(self, epoch, frame):
        pass

    async def save_outcomes(self, records):
        await asyncio.sleep(0.01)
        if not self.log_is_up:
            raise Unreachable("no two edge nodes")
        kept = records.rows["frame"][self.outcomes_to_lose :]
        self.outcomes_to_lose -= len(records.rows) - len(kept)
        self.hand.answer(kept, indexed=False)

    async def ledger(self, host):
        dispatcher, router = Dispatcher(host, self.review, self), Router()
        router.session(protocol.OfferSlots, dispatcher.serve)
        async with host.listen("ledger:1", router):
            await dispatcher.run()

    async def broker(self, host, vector_bytes=1 << 20):
        held = []

        async def work(connection):
            while True:
                message, payload, _ = await connection.receive()
                if isinstance(message, protocol.Work):
                    held.extend(hit.frame for hit in protocol.unpack_work(message, payload))
                    self.most_held = max(self.most_held, len(held))
                elif isinstance(message, protocol.Rerank):
                    self.reranks.append(message)

        await asyncio.sleep(0.01)
        async with session(host, "ledger:1", protocol.OfferSlots(host.name)) as connection:
            reader = asyncio.create_task(work(connection))
            while not reader.done():
                connection.send(protocol.WorkCredit(4, 0.02, CREDIT, vector_bytes, 0.0))
                done, held[:] = held[:20], held[20:]
                self.indexed.update(done)
                answers = [
                    protocol.Answer(frame, Reason.NO_LATTICE, np.zeros(0, CRYSTAL), 0.1) for frame in done
                ]
                if answers:
                    connection.send(*protocol.pack_answers(1, answers))
                await asyncio.sleep(protocol.CREDIT_EVERY_S)

    def play(self, story, broker=None):
        async def whole():
            self.world.start("ledger", self.ledger)
            self.world.start("broker", broker or self.broker)
            await story()
            await asyncio.sleep(20)

        self.world.run(whole())
        assert self.hand.epoch_entries.totals["refined"] == len(self.hits)
        assert self.hand.report().pending == 0


def test_every_hit_is_sent_once_and_within_the_credit():
    scene = Scene()
    scene.play(lambda: asyncio.sleep(0))
    assert scene.indexed == Counter(scene.hits)
    assert scene.most_held == CREDIT


def test_the_hits_of_a_silent_broker_go_to_another():
    scene = Scene()

    async def story():
        await asyncio.sleep(0.55)
        scene.world.power_loss("broker")
        scene.world.start("other", scene.broker)

    scene.play(story)
    assert scene.indexed.keys() == set(scene.hits)


def test_hits_whose_peaks_cannot_be_fetched_are_tried_again():
    scene = Scene()

    async def story():
        scene.edge_is_up = False
        await asyncio.sleep(2)
        assert not scene.indexed
        scene.edge_is_up = True

    scene.play(story)
    assert scene.indexed == Counter(scene.hits)


def test_outcomes_are_kept_until_the_log_takes_them():
    scene = Scene()

    async def story():
        scene.log_is_up = False
        await asyncio.sleep(2 * dispatch.CONFIRM_S)
        assert scene.hand.report().pending == len(scene.hits)
        scene.log_is_up = True

    scene.play(story)
    assert scene.indexed == Counter(scene.hits)


def test_a_new_setting_demotes_the_urgent_work_of_the_last():
    scene = Scene()

    async def story():
        scene.hits += scene.hand.capture(flags(0.1, 1)).tolist()
        await asyncio.sleep(5)
        assert not scene.reranks
        Hand(scene.review, 1, 100_000)

    scene.play(story)
    assert [(each.first_frame, each.priority) for each in scene.reranks] == [(0, protocol.Priority.SAMPLE)]


def test_an_outcome_that_was_saved_and_then_lost_is_worked_out_again():
    scene = Scene()
    scene.outcomes_to_lose = 30
    scene.play(lambda: asyncio.sleep(0))
    assert Counter(scene.indexed.values()) == {1: len(scene.hits) - 30, 2: 30}


def test_an_epoch_whose_peaks_are_gone_does_not_hold_up_the_others(monkeypatch):
    monkeypatch.setattr(dispatch, "MAX_ABSENT", 100)
    scene = Scene()
    lost = scene.hand
    lost.capture(flags(0.6, 2))
    scene.hand, scene.gone = Hand(scene.review, 1, 100_000, "transition"), range(100_000)
    scene.hits = scene.hand.capture(flags(0.1, 0.5)).tolist()
    finished(scene.review, 2, 0.1)
    scene.play(lambda: asyncio.sleep(0))
    assert lost.report().pending < 1000


class Sleeper:
    """An indexer that takes 0.4 s for two hits in three, and 1.2 s for the third."""

    def __init__(self, world):
        self.world, self.spans = world, []

    async def prepare(self):
        pass

    async def index(self, hit):
        began = self.world.now()
        try:
            await asyncio.sleep(0.4 if hit.frame % 3 else 1.2)
        finally:
            self.spans.append((began, self.world.now()))
        return np.zeros(0, CRYSTAL)


def test_backfill_keeps_the_slots_of_real_brokers_and_workers_busy_until_the_backlog_is_gone():
    scene = Scene()
    scene.hits += scene.hand.capture(flags(0.3, 1)).tolist()
    finished(scene.review, 1, 0.1)
    nodes = [
        Node("ledger", "ledger", "ledger:1"),
        *(Node(f"broker{n}", "broker", f"broker{n}:1") for n in (0, 1)),
    ]
    nodes += [Node(f"worker{n}", "worker", slots=32) for n in range(4)]
    cluster = Cluster(
        DetectorConfig("none", 1e4), InstrumentConfig("none:1"), IndexingConfig("none"), tuple(nodes)
    )
    engine = Sleeper(scene.world)

    async def story():
        for node in nodes[1:3]:
            scene.world.start(node.name, partial(broker_node.run, cluster=cluster, node=node))
        for node in nodes[3:]:
            scene.world.start(node.name, partial(worker_node.run, cluster=cluster, node=node, engine=engine))
        await asyncio.sleep(5)

    scene.play(story, broker=lambda _: asyncio.Event().wait())
    assert np.diff(np.clip(engine.spans, 2, 16)).sum() > 0.98 * 128 * 14
