"""Work that grows with the number of epochs must not keep results from being published."""

import asyncio
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.store import Store
from beamloop.ledger.judging import best_setting
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.leading import ledger_leader, publisher
from beamloop.ledger.leading.ledger_leader import LedgerLeader
from beamloop.model.epochs import Epoch
from beamloop.verdicts.shift.shift_evidence import ShiftEvidence
from tests.ledger import hutch as hutches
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


def test_a_standby_that_has_followed_the_store_takes_over_without_reading_or_judging_every_epoch(monkeypatch):
    hutch, scans, upheld = Hutch(), [], []
    scan, uphold = Store.scan, Judge.uphold
    monkeypatch.setattr(
        Store, "scan", lambda store, *prefixes: scans.append(prefixes) or scan(store, *prefixes)
    )
    monkeypatch.setattr(
        Judge, "uphold", lambda judge, it: upheld.append(hutch.world.now()) or uphold(judge, it)
    )
    monkeypatch.setattr(publisher, "UPHELD_AT_ONCE", 5)
    monkeypatch.setattr(ledger_leader, "UPHELD_AT_ONCE", 5)

    async def story():
        for _ in range(30):
            hutch.change()
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)
        scans.clear(), upheld.clear()
        hutch.world.kill(first := hutch.active())
        await hutch.until(lambda: hutch.active() != first)
        assert not scans and len(upheld) <= 12
        await hutch.finish()
        assert len(upheld) >= 31

    hutch.run(story)


def test_the_best_setting_of_a_long_shift_is_found_in_steps_and_is_the_same(monkeypatch):
    def best_after(at_once_epochs):
        hutch = Hutch(ledgers=1)
        monkeypatch.setattr(best_setting, "AT_ONCE_EPOCHS", at_once_epochs)
        monkeypatch.setattr(best_setting, "STEP_WORK", 50)
        monkeypatch.setattr(
            hutches, "is_indexable", lambda frames: np.asarray(frames) % np.where(richer(frames), 1, 5) == 0
        )

        def richer(frames):
            epochs = hutch.epochs
            return np.searchsorted([it.first_frame for it in epochs], frames, "right") == 2

        async def story():
            for _ in range(3):
                await asyncio.sleep(3)
                hutch.change()
            await asyncio.sleep(3)
            await hutch.finish()
            await asyncio.sleep(2)

        hutch.run(story)
        return hutch.seen.results[3].best_epoch

    assert best_after(1) == best_after(1500) == 1


def test_a_restored_store_waits_for_no_old_verdict_unless_its_counts_have_changed(monkeypatch):
    monkeypatch.setattr(publisher, "UPHELD_AT_ONCE", 3)
    hutch, show, judged = Hutch(ledgers=1), Judge.show, []
    hutch.unsent = lambda frames: frames == 5

    async def story():
        for _ in range(30):
            await asyncio.sleep(0.1)
            hutch.change()
        await hutch.until(lambda: sum(it.state == "final" for it in hutch.seen.results.values()) == 30)
        before, version = dict(hutch.seen.results), hutch.seen.head.version
        hutch.world.wipe("store0")
        await asyncio.sleep(1)
        await hutch.save(np.array([5]))
        await asyncio.sleep(1)
        monkeypatch.setattr(
            Judge,
            "show",
            lambda it, epoch_entries: judged.append(epoch_entries.epoch.number) or show(it, epoch_entries),
        )
        await hutch.restart_sealed_store()
        await hutch.until(lambda: hutch.seen.head.version > version + 10**6)
        after = hutch.seen.results
        assert after[0].edge.coverage.included == before[0].edge.coverage.included + 1
        for number in range(1, 10):
            assert number not in judged and after[number].version > version + 10**6
            assert replace(after[number], version=0) == replace(before[number], version=0)
        await hutch.until(lambda: set(judged) == set(range(31)))
        await hutch.finish()

    hutch.run(story)
