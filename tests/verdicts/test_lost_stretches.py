"""A full network loses frames in stretches, and keeps a few stretches whole. In virtual time, with fixed seeds."""

import numpy as np
import pytest

from tests.ledger.entries_by_epoch import GRID, Hand, calm_review, finished, flags


def seconds_to_call_a_surge(one_slice_in):
    review = calm_review()
    finished(review, 0, 0.02)
    hand = Hand(review, 1, 1_000_000)
    for tick in range(round(10 / GRID.slice_s)):
        arrived = tick // 2 % one_slice_in == 0
        hits = hand.capture(flags(0.6, GRID.slice_s, tick), arrived)
        if arrived:
            hand.answer(hits, np.random.default_rng([1, tick]).random(len(hits)) < 0.6)
        if (verdict := hand.report().verdict.yield_) != "undecided":
            assert verdict == "better"
            return hand.epoch_entries.captured / GRID.rate_hz
    return np.inf


@pytest.mark.parametrize("one_slice_in", [1, 2, 3, 5])
def test_a_surge_is_called_within_three_seconds(one_slice_in):
    assert seconds_to_call_a_surge(one_slice_in) <= 3


@pytest.mark.parametrize("upset", [1, 0.3, 3])
@pytest.mark.parametrize("one_slice_in", [3, 5])
def test_an_idle_move_is_not_called_from_the_few_slices_that_are_kept(one_slice_in, upset):
    for phase in range(one_slice_in):
        finished(review := calm_review(), 0, 0.1)
        hand = Hand(review, 1, 1_000_000)
        for tick in range(round(4 / GRID.slice_s)):
            share, arrived = 0.1 * upset ** (tick * GRID.slice_s < 0.8), tick // 2 % one_slice_in == phase
            hand.capture(flags(share, GRID.slice_s, tick), arrived)
            assert hand.report().verdict.hit_rate not in ("better", "worse")
