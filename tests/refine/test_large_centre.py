"""What only a centre of many slots, or hits that take long, bring about."""

import asyncio

import numpy as np

from beamloop.ledger.indexing.dispatch import Dispatcher
from beamloop.ledger.judging import sample as sample_module
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.records import CRYSTAL, Reason
from beamloop.net.calls import Router, session
from beamloop.refine import protocol
from beamloop.refine.broker import Broker
from tests.ledger import test_dispatch
from tests.ledger.entries_by_epoch import GRID, Hand, flags
from tests.ledger.test_dispatch import CREDIT, Scene


class WatchedScene(Scene):
    """Its dispatcher can be read, and made to stand by."""

    fetch_s = 0.0

    async def vectors(self, epoch, frames):
        await asyncio.sleep(self.fetch_s)
        return await super().vectors(epoch, frames)

    async def ledger(self, host):
        self.dispatcher, router = Dispatcher(host, self.review, self), Router()
        router.session(protocol.OfferSlots, self.dispatcher.serve)
        async with host.listen("ledger:1", router):
            self.lead = lambda: host.spawn(self.dispatcher.run())
            self.leading = self.lead()
            await asyncio.Future()


def test_a_hit_is_not_counted_as_outstanding_before_it_is_sent():
    scene = WatchedScene()
    scene.fetch_s = 0.3

    async def story():
        await asyncio.sleep(0.2)
        gauges = scene.dispatcher.gauges()
        assert (scene.most_held, gauges["hits_outstanding"], gauges["hits_fetching"]) == (0, 0, CREDIT)

    scene.play(story)


def test_a_ledger_that_has_lost_the_lease_saves_the_outcomes_of_its_work():
    scene = WatchedScene()

    async def story():
        await asyncio.sleep(0.55)
        scene.leading.cancel()
        await asyncio.sleep(2)
        assert scene.hand.epoch_entries.totals["refined"] == len(scene.indexed) < len(scene.hits)
        scene.lead()

    scene.play(story)


def test_a_large_credit_is_filled_in_short_steps(monkeypatch):
    monkeypatch.setattr(test_dispatch, "CREDIT", 20_000)
    scene = WatchedScene()
    scene.hand.capture(flags(0.6, 4))

    async def story():
        scene.world.start("ledger", scene.ledger)
        scene.world.start("broker", lambda host: scene.broker(host, 1 << 30))
        taken = 0
        for _ in range(100):
            await asyncio.sleep(0.005)
            before, taken = taken, len(scene.hand.sample.sent)
            assert taken - before < 2000
        assert scene.most_held == 20_000

    scene.world.run(story())


def test_one_broker_has_credit_for_all_the_slots_of_a_centre():
    broker = Broker()
    for worker in range(80):
        broker.worker_offered(worker, protocol.WorkCredit(800, 5.0, 803, 1 << 20, 0.0))
    credit = broker.credit(0.04, 0.0)
    assert credit.hits > 64_000
    assert credit.vector_bytes > 64_000 * 200 * protocol.VECTOR_BYTES


def test_slow_hits_that_the_front_leaves_behind_still_widen_the_interval(monkeypatch):
    monkeypatch.setattr(sample_module, "MAX_SENT", 50)
    hand = Hand(VerdictState(GRID))
    hand.capture(flags(0.6, 1))
    sent = [frame for index in range(20) for frame in hand.sample.take(index, 100)]
    hand.answer([frame for place, frame in enumerate(sent) if place % 5], indexed=True)
    assert hand.report().index_rate.low < 0.8  # The slow fifth may all be failures.


def test_a_hit_that_the_front_has_left_behind_is_not_sent_again_while_a_broker_has_it(monkeypatch):
    monkeypatch.setattr(sample_module, "MAX_SENT", 100)
    scene, received = Scene(), []

    async def broker(host):
        """The first hit takes until all others are answered."""
        await asyncio.sleep(0.01)
        async with session(host, "ledger:1", protocol.OfferSlots("broker")) as connection:
            while len(received) < len(scene.hits):
                connection.send(protocol.WorkCredit(4, 0.02, CREDIT, 1 << 20, 0.0))
                if isinstance(work := (await connection.receive()).message, protocol.Work):
                    received.extend(work.frames)
                    answer(connection, [frame for frame in work.frames if frame != received[0]])
            answer(connection, received[:1])

    def answer(connection, frames):
        answers = [protocol.Answer(it, Reason.NO_LATTICE, np.zeros(0, CRYSTAL), 0.1) for it in frames]
        connection.send(*protocol.pack_answers(1, answers))

    scene.play(lambda: asyncio.sleep(0), broker)
    assert sorted(received) == scene.hits
