"""Work that grows with the number of epochs must not keep results from being published."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.publishing.ledger_leader import LedgerLeader
from beamloop.model.epochs import Epoch
from beamloop.verdicts.shift_evidence import ShiftEvidence
from tests.ledger.hutch import Hutch


@pytest.mark.parametrize("silent_s", [1.0, 3.0])
def test_ledgers_that_are_silent_while_they_take_over_do_not_depose_each_other_for_ever(
    monkeypatch, silent_s
):
    hutch, serve, terms = Hutch(ledgers=2), LedgerLeader.serve, []

    async def pause(name):
        await asyncio.sleep(0.3)
        hutch.world.pause(name)
        await asyncio.sleep(silent_s)
        hutch.world.resume(name)

    async def serve_slowly(tenure, lease):
        if lease.term > 1:
            terms.append(lease.term)
            hutch.host.spawn(pause(tenure._host.name))
        await serve(tenure, lease)

    monkeypatch.setattr(LedgerLeader, "serve", serve_slowly)

    async def story():
        await asyncio.sleep(3)
        await pause(hutch.active())
        await asyncio.sleep(25)
        since, taken = hutch.world.now(), len(terms)
        await asyncio.sleep(5)
        assert len(terms) == taken and hutch.longest_stale_s(since) == 0
        await hutch.finish()

    hutch.run(story)


async def many_short_series(hutch):
    while len(hutch.epochs) < 300:
        last = hutch.epochs[-1]
        hutch.epochs[-1] = replace(last, end_frame=(end := max(last.first_frame + 4, hutch.captured + 1)))
        hutch.epochs.append(Epoch(last.number + 1, "steady", 1, end, None, last.setting))
        await asyncio.sleep(0.01)


def test_the_comparisons_of_a_second_do_not_grow_with_the_epochs(monkeypatch):
    hutch, verdict, pairs = Hutch(ledgers=1), ShiftEvidence.verdict, set()

    def noting(history, number, against, *more):
        pairs.add((number, against))
        return verdict(history, number, against, *more)

    async def story():
        await many_short_series(hutch)
        await asyncio.sleep(4)
        monkeypatch.setattr(ShiftEvidence, "verdict", noting)
        await asyncio.sleep(1)
        assert len(pairs) < 50

    hutch.run(story)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A new leader goes through every epoch before it publishes."
)
def test_the_work_that_a_takeover_does_at_once_does_not_grow_with_the_epochs(monkeypatch):
    hutch, uphold, at_each_instant = Hutch(ledgers=2), Judge.uphold, Counter()

    def noting(judge, published):
        at_each_instant[hutch.world.now()] += 1
        uphold(judge, published)

    async def story():
        await many_short_series(hutch)
        await asyncio.sleep(6)
        monkeypatch.setattr(Judge, "uphold", noting)
        hutch.world.kill(hutch.active())
        await asyncio.sleep(3)

    hutch.run(story)
    assert max(at_each_instant.values()) < 50
