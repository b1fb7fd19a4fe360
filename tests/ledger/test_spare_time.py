"""Whatever viewers ask of a ledger, it goes on counting and publishing."""

import asyncio
from contextlib import closing, suppress

import pytest

from beamloop.errors import Refused
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.queries import messages, spare_time
from beamloop.ledger.queries.slices import SlicesAnswer, SlicesQuery
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.net.calls import Caller, Router
from beamloop.sim.virtual import World
from tests.ledger.hutch import Hutch


def work_for(seconds):
    asyncio.get_running_loop()._now_s += seconds


def test_a_flood_of_slow_questions_holds_up_neither_results_nor_trials(monkeypatch):
    hutch, compare, answered = Hutch(ledgers=1), Judge.compare, []
    monkeypatch.setattr(Judge, "compare", lambda *arguments: work_for(0.04) or compare(*arguments))

    async def keep_asking(ledger):
        while True:
            with suppress(Refused):
                answered.append(
                    await ledger.call(messages.CompareQuery(1, 0), messages.CompareAnswer, timeout_s=9)
                )

    async def story():
        hutch.change()
        await hutch.until(lambda: hutch.seen.current.epoch == 1)
        with closing(Caller(hutch.host, hutch.seen.head.ledger)) as ledger:
            askers = [asyncio.create_task(keep_asking(ledger)) for _ in range(40)]
            await asyncio.sleep(2)
            asked_at = hutch.world.now()
            await hutch.ask(SlicesQuery(1, 0), SlicesAnswer)
            assert hutch.world.now() - asked_at < 0.1
            await asyncio.sleep(2)
            for asker in askers:
                asker.cancel()
        assert len(answered) == pytest.approx(4 * spare_time.SHARE / 0.04, abs=4)
        assert hutch.longest_stale_s() == 0

    hutch.run(story)


def test_a_fold_that_fails_during_a_question_ends_the_ledger(monkeypatch):
    hutch, note, is_asking = Hutch(ledgers=1), Judge.note, []

    def note_or_fail(judge, changes):
        if is_asking and is_asking.pop():
            raise ZeroDivisionError
        return note(judge, changes)

    async def story():
        monkeypatch.setattr(Judge, "note", note_or_fail)
        monkeypatch.setattr(
            "beamloop.ledger.queries.query_server.QueryServer._require_read",
            lambda *_: is_asking or is_asking.append(True),
        )
        with suppress(Refused):
            await hutch.ask(messages.CompareQuery(0, 0), messages.CompareAnswer)
        await asyncio.sleep(1)

    with pytest.raises(ExceptionGroup) as raised:
        hutch.run(story)
    assert raised.group_contains(ZeroDivisionError)


def test_work_that_waits_for_its_turn_can_time_out_and_be_cancelled():
    world, ended = World(), []

    async def work():
        try:
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0.2):
                    work_for(0.3)
                    await asyncio.sleep(0)
            work_for(0.3)
            await asyncio.sleep(0)
        finally:
            ended.append(world.now())

    async def story():
        task = asyncio.create_task(SpareTime(world.host("ledger"), Router()).run(work))
        await asyncio.sleep(0.8)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled() and ended == [pytest.approx(0.8)]

    world.run(story())


def test_work_that_is_cancelled_before_its_first_step_is_never_made():
    world, made = World(), []

    def work():
        made.append(world.now())
        return asyncio.sleep(1)

    async def story():
        task = asyncio.create_task(SpareTime(world.host("ledger"), Router()).run(work))
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled() and not made

    world.run(story())
