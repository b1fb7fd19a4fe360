"""The sample is fair, and only grows."""

import numpy as np
from scipy.stats import kstest

from beamloop.ledger.judging import sample as sample_module
from beamloop.ledger.judging.hash_order import sample_keys
from beamloop.ledger.judging.verdict_state import VerdictState
from tests.ledger.entries_by_epoch import GRID, HIT, Hand, flags


def test_hash_order_has_no_favourite_place_in_a_slice_or_a_train():
    firsts = sample_keys(3, 0, 500 * 2000).reshape(2000, 500).argmin(axis=1)
    assert kstest(firsts / 500, "uniform").pvalue > 0.01
    assert kstest((firsts % 10 + np.linspace(0, 1, 2000)) / 10, "uniform").pvalue > 0.01


def test_the_sample_nests_and_is_the_same_for_any_ledger():
    first, second = Hand(VerdictState(GRID)), Hand(VerdictState(GRID))
    hits = first.capture(flags(0.3, 0.05))
    second.capture(flags(0.3, 0.05))
    pieces = first.sample.take(0, 10) + first.sample.take(0, 25) + first.sample.take(0, 999)
    assert pieces == second.sample.take(0, 999)
    assert sorted(pieces) == hits.tolist()


def test_a_late_hit_below_the_threshold_goes_first():
    hand = Hand(VerdictState(GRID))
    late = int(sample_keys(1, 0, 500).argmin())
    hand.capture(flags(0.5, 0.05), arrived=np.arange(500) != late)
    hand.answer(hand.sample.take(0, 100))
    hand.write([late], marks=HIT)
    assert hand.sample.take(0, 1) == [late]


def test_a_hit_is_pending_from_being_taken_until_its_outcome_is_counted():
    hand = Hand(VerdictState(GRID))
    hits = hand.capture(flags(0.1, 0.05))
    first, second = hand.sample.take(0, 2)
    assert (hand.report().pending, hand.sample.waiting.sum()) == (2, len(hits) - 2)
    hand.answer([second])
    assert [frame for frame in hits if hand.review.is_pending(0, frame)] == [first]
    assert (hand.report().pending, hand.sample.waiting.sum()) == (1, len(hits) - 2)


def test_a_hit_that_is_never_answered_cannot_make_memory_grow(monkeypatch):
    monkeypatch.setattr(sample_module, "MAX_SENT", 50)
    hand = Hand(VerdictState(GRID))
    hand.capture(flags(0.6, 0.05))
    stuck, *others = hand.sample.take(0, 500)
    hand.answer(others)
    assert len(hand.sample.sent) <= 50
    assert hand.report().pending == 0
    assert hand.sample.take(0, 500) == [stuck]


def test_entries_on_disk_are_waited_for():
    hand = Hand(VerdictState(GRID))
    hand.capture(flags(0.1, 1))
    spilled = hand.spill()
    hand.review.update(hand.epoch_entries, [3])
    assert hand.sample.take(3, 5) == []
    assert not hand.review.is_current(0)
    hand.pages.loaded(spilled.items())
    hand.review.update(hand.epoch_entries, [])
    assert hand.review.is_current(0)
    assert len(hand.sample.take(3, 5)) == 5
