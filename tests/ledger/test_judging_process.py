"""Commits carry counts without judging. A judging process that lags, hangs or dies costs only time (N3116)."""

import asyncio
import os
import signal
from functools import partial

import numpy as np
import pytest

from beamloop.ledger.judging import pickling, process, weighing
from beamloop.ledger.judging.calculations import Calculations
from beamloop.ledger.judging.pickling import Pickling
from beamloop.ledger.judging.process import JudgingProcess
from beamloop.ledger.judging.verdict_state import VerdictState, warm_up
from beamloop.net.real import RealHost
from beamloop.sim.virtual import World
from beamloop.sim.virtual.world import VirtualChild
from beamloop.verdicts.evidence import pack
from tests.ledger.entries_by_epoch import GRID, finished, flags
from tests.ledger.hutch import RATE_HZ, Hutch


def tripled_by_the_move(monkeypatch, ledgers=1):
    hutch = Hutch(ledgers=ledgers)

    def is_hit(frames):
        moved = np.asarray(frames) >= (hutch.epochs[0].end_frame or np.inf)
        return np.asarray(frames) * 2654435761 % 1009 < np.where(moved, 300, 100)

    monkeypatch.setattr("tests.ledger.hutch.is_hit", is_hit)
    return hutch


def test_the_leading_ledger_weighs_nothing_itself(monkeypatch):
    hutch, places, place = tripled_by_the_move(monkeypatch), [], ["ledger"]
    weigh, ask = weighing.weigh_kept, VirtualChild.ask

    async def ask_and_note(child, kind, content):
        def answer(request):
            place[0] = "child"
            reply, place[0] = real(request), "ledger"
            return reply

        real, child._answer = child._answer, answer
        try:
            return await ask(child, kind, content)
        finally:
            child._answer = real

    async def story():
        monkeypatch.setattr(VirtualChild, "ask", ask_and_note)
        await asyncio.sleep(0.1)
        monkeypatch.setattr(weighing, "weigh_kept", lambda *a, **k: places.append(place[0]) or weigh(*a, **k))
        await asyncio.sleep(5)
        hutch.change()
        await hutch.until(lambda: hutch.seen.current.verdict.hit_rate == "better")
        await hutch.finish()

    hutch.run(story)
    assert set(places) == {"child"}


@pytest.mark.parametrize("fault", ["lags", "hangs", "dies"])
def test_a_faulty_judging_process_holds_up_no_count_and_changes_no_verdict(monkeypatch, fault):
    hutch = tripled_by_the_move(monkeypatch)

    async def story():
        await asyncio.sleep(5)
        child, since = hutch.world.hosts["ledger0"].child, len(hutch.commits)
        child.answer_s = {"lags": 0.25, "hangs": 10**6, "dies": child.answer_s}[fault]
        child.alive = fault != "dies"
        hutch.change()
        await hutch.until(lambda: hutch.seen.current.verdict.hit_rate == "better", within_s=8)
        for (before, _), (time, head) in zip(hutch.commits[since:], hutch.commits[since + 1 :], strict=False):
            verdict = head.current.verdict
            assert time - before < 0.1
            assert verdict.against == (0 if head.current.epoch else None)
            assert verdict.frames <= head.current.edge.coverage.included
        hutch.change()
        await hutch.until(lambda: hutch.seen.results[1].state == "final")
        result = hutch.seen.results[1]
        assert result.verdict.hit_rate == "better"
        assert result.verdict.held_s == pytest.approx(result.edge.coverage.captured / RATE_HZ, abs=0.06)
        assert result.edge.hit_rate.value == pytest.approx(result.edge.hits / result.edge.coverage.included)
        assert result.remote.yield_.value == pytest.approx(
            result.remote.indexed / result.edge.coverage.included
        )
        assert hutch.longest_stale_s() == 0
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("moves", [True, False])
@pytest.mark.parametrize("answer_s", [1.5, 10**6])
def test_a_fresh_result_has_a_fresh_hit_rate_while_the_judging_process_is_late(monkeypatch, answer_s, moves):
    hutch, rich_from = Hutch(ledgers=1), [np.inf]

    def is_hit(frames):
        frames = np.asarray(frames)
        return frames * 2654435761 % 1009 < np.where(frames >= rich_from[0], 800, 50)

    monkeypatch.setattr("tests.ledger.hutch.is_hit", is_hit)

    async def story():
        await asyncio.sleep(2)
        hutch.world.hosts["ledger0"].child.answer_s, rich_from[0] = answer_s, hutch.captured
        since = len(hutch.commits)
        if moves:
            hutch.change()
        await asyncio.sleep(3)
        edges = [head.current.edge for _, head in hutch.commits[since:]]
        for edge in (it for it in edges if it.coverage.included > 0.5 * RATE_HZ):
            assert not edge.stale and edge.hit_rate.low <= edge.hit_rate.value <= edge.hit_rate.high
            assert edge.hit_rate.value == pytest.approx(edge.hits / edge.coverage.included, abs=0.12)
        assert edges[-1].coverage.included > 2 * RATE_HZ
        await hutch.finish()

    hutch.run(story)


def test_a_call_that_was_shown_stands_through_a_takeover_by_a_ledger_whose_process_hangs(monkeypatch):
    hutch = tripled_by_the_move(monkeypatch, ledgers=2)

    async def story():
        await asyncio.sleep(5)
        hutch.change()
        await hutch.until(lambda: hutch.seen.current.verdict.hit_rate == "better")
        for name in "ledger0", "ledger1":
            hutch.world.hosts[name].child.answer_s = 10**6
        since = len(hutch.commits)
        hutch.world.kill(gone := hutch.active())
        await hutch.until(lambda: hutch.active() != gone)
        await asyncio.sleep(2)
        assert {head.current.verdict.hit_rate for _, head in hutch.commits[since:]} == {"better"}
        await hutch.finish()

    hutch.run(story)


def test_a_process_that_hangs_is_replaced():
    world = World()

    async def story():
        judging = JudgingProcess(host := world.host("ledger"), int)
        host.spawn(judging.run())
        await asyncio.sleep(1)
        host.child.answer_s = 10**6
        assert await judging.answers([partial(abs, -1)]) == []
        await asyncio.sleep(2 * process.START_AGAIN_AFTER_S)
        assert await judging.answers([partial(abs, -2)]) == [2]

    world.run(story())


def test_an_answer_that_has_been_overtaken_is_dropped():
    world = World()

    async def story():
        judging = JudgingProcess(host := world.host("ledger"), int)
        host.spawn(judging.run())
        await asyncio.sleep(1)
        review = VerdictState(GRID, calculations=Calculations(judging))
        hand = finished(review, 0, 0.1, seconds=1)
        weighing_all = asyncio.create_task(review.calculations.finish(review.weigh_all))
        await asyncio.sleep(0)
        hand.capture(flags(0.5, 1))
        review.retire(0)
        await weighing_all
        assert review.evidence(0).interval("hit_rate").value == pytest.approx(0.3, rel=0.05)

    world.run(story())


def test_only_the_changed_pieces_of_a_table_are_sent_again(monkeypatch):
    monkeypatch.setattr(pickling, "KEPT_PIECES", 50)
    ours, theirs, random = Pickling(), Pickling(), np.random.default_rng(0)
    tables = random.integers(1 << 60, size=(3, 20 * pickling.PIECE_BYTES // 8))
    sent = []
    for which in 0, 0, 1, 0, 2, 1, 1:
        tables[which, random.integers(tables.shape[1])] += 1
        message = ours.dump(tables[which])
        assert np.array_equal(theirs.load(message), tables[which])
        sent.append(len(message) // pickling.PIECE_BYTES)
    assert sent[:4] == [20, 1, 20, 1]
    assert sent[-1] == 1


@pytest.mark.slow
def test_a_real_process_gives_the_same_verdict_and_is_started_again_when_killed(monkeypatch):
    monkeypatch.setattr(process, "LATE_S", 600)

    def judged(review):
        return review.report(1), pack(review.evidence(1))

    def review_with(calculations):
        review = VerdictState(GRID, calculations=calculations)
        finished(review, 0, 0.1)
        finished(review, 1, 0.3)
        return review

    async def start_and_note(host, module):
        children.append(await start(host, module))
        return children[-1]

    async def ready():
        while not judging.is_ready:
            await asyncio.sleep(0.01)
        return (await judging.answers([os.getpid]))[0]

    async def story():
        running, pids = asyncio.create_task(judging.run()), set()
        for _ in range(2):
            pids.add(pid := await ready())
            for is_killed in False, True:
                if is_killed:
                    os.kill(pid, signal.SIGKILL)
                review = review_with(Calculations(judging))
                assert await review.calculations.finish(partial(judged, review)) == expected
                assert judging.is_ready != is_killed
        running.cancel()
        await asyncio.wait([running])
        await asyncio.gather(*(child.dismiss() for child in children))
        assert len(pids - {os.getpid()}) == 2

    children, start = [], RealHost.start_child
    monkeypatch.setattr(RealHost, "start_child", start_and_note)
    judging, expected = JudgingProcess(RealHost("ledger"), warm_up), judged(review_with(None))
    asyncio.run(story())
