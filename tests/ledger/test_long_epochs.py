"""A setting that is kept for hours costs no more to judge than one of twenty minutes."""

import numpy as np
import pytest

from beamloop.config.instrument import KnobConfig
from beamloop.ledger.judging import long_epochs
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.verdicts.shift.knob_memory import KnobMemory
from tests.ledger.entries_by_epoch import GRID, Hand, finished, flags


@pytest.fixture(autouse=True)
def sooner(monkeypatch):
    for name, slices in {"END_SLICES": 1300, "MOST_SPREAD_SLICES": 3000, "THIN_EVERY_SLICES": 200}.items():
        monkeypatch.setattr(long_epochs, name, slices)


def long_epoch(review, shares, seconds_each=50):
    hand = Hand(review)
    for seed, share in enumerate(shares):
        hits = hand.capture(flags(share, seconds_each, seed))
        hand.answer(hits, hits % 2 == 0)
        report = hand.report()
    return hand, report


def test_the_means_are_those_of_the_whole_epoch_and_its_steps_stay():
    hand, report = long_epoch(VerdictState(GRID), [0.02] * 2 + [0.06] * 7 + [0.02] * 3)
    assert len(hand.sample.tallies) < 0.5 * len(hand.epoch_entries.slices)
    true = hand.epoch_entries.totals["hits"] / hand.epoch_entries.captured
    assert report.hit_rate.low < true < report.hit_rate.high
    assert report.hit_rate.value == pytest.approx(true, rel=0.03)
    assert report.yield_.value == pytest.approx(true / 2, rel=0.03)
    seconds = [step.frame / GRID.rate_hz for step in report.jet_steps]
    assert seconds == pytest.approx([100, 450], abs=1)


@pytest.mark.parametrize("turn_s", [1, 2])
def test_a_rhythm_of_whole_seconds_is_seen_in_all_its_phases(turn_s):
    hand = Hand(VerdictState(GRID))
    for seed in range(0, 400 // turn_s, 2):
        hand.capture(np.r_[flags(0.003, turn_s, seed), flags(0.001, turn_s, seed + 1)])
    assert hand.sample.kept.dropped
    assert hand.report().hit_rate.value == pytest.approx(0.002, rel=0.15)


def test_the_next_move_is_judged_against_its_end():
    long_epoch(review := VerdictState(GRID), [0.08] * 4 + [0.02] * 2)
    hand = Hand(review, 1, 10**7)
    hits = hand.capture(flags(0.04, 6, 99))
    hand.answer(hits, hits % 2 == 0)
    verdict = hand.report().verdict
    assert verdict.yield_ == "better"
    assert verdict.change["yield"].value == pytest.approx(2, rel=0.2)


def test_a_successor_takes_over_the_kept_tallies_and_backfill_reaches_every_slice():
    hand = Hand(review := VerdictState(GRID))
    hits = np.concatenate([hand.capture(flags(0.001, 50, seed)) for seed in range(6)])
    successor = VerdictState(GRID)
    successor.restore(0, review.checkpoint(0))
    spilled = hand.spill()
    successor.update(hand.epoch_entries, [])
    assert successor.is_current(0)
    assert successor.samples[0].tallies.tobytes() == hand.sample.tallies.tobytes()
    hand.pages.resident = spilled
    taken = [frame for index in np.flatnonzero(hand.sample.waiting) for frame in hand.sample.take(index, 99)]
    assert sorted(taken) == hits.tolist()
    hand.report()
    hand.answer(hits)
    assert not hand.sample.waiting.any() and not hand.sample.pending.any()
    assert hand.report().index_rate.value > 0.99


def test_retired_epochs_are_compared_as_before():
    review = VerdictState(GRID)
    for number, share in enumerate([0.02, 0.04, 0.08]):
        finished(review, number, share).report()
    before = review.verdict(2, 0), review.best(range(3))
    for number in range(3):
        review.retire(number)
    assert (review.verdict(2, 0), review.best(range(3))) == before


@pytest.mark.parametrize(("later_share", "calls"), [(0.02, {"undecided"}), (0.01, {"undecided", "worse"})])
def test_a_declared_upset_that_outlasts_both_kept_ends_is_told_from_a_lasting_change(later_share, calls):
    review, seen = VerdictState(GRID, memory=KnobMemory({"valve": KnobConfig(upset_s=150)})), set()
    Hand(review).capture(flags(0.02, 20, 9))
    hand = Hand(review, 1, 1_000_000, setting={"valve": 1.0})
    for seed, share in enumerate([0.01] * 3 + [later_share] * 3):
        hand.capture(flags(share, 50, seed))
        seen.add(hand.report().verdict.hit_rate)
    assert seen == calls
