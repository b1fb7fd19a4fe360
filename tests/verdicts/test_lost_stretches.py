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


def lossy_epoch(seed):
    """The rates by slice, and which slices arrive. Lanes keep less of rich seconds, and may have an outage."""
    random, size = np.random.default_rng(seed), round(12 / GRID.slice_s)
    ticks, first = np.arange(size), random.integers(20, 100)
    is_rich = (first <= ticks) & (ticks < first + random.integers(40, 120))
    arrives = ticks % np.where(is_rich, random.integers(2, 8), random.integers(1, 3)) == 0
    if seed % 3 == 0:
        arrives[(outage := random.integers(20, 180)) : outage + 20] = False
    return np.where(is_rich, random.uniform(0.3, 0.9), 0.05), np.where(is_rich, 0.3, 0.8), arrives


def test_the_limits_hold_the_rates_of_the_captured_frames_when_rich_seconds_lose_more():
    held = []
    for seed in range(20):
        hit_rates, index_rates, arrives = lossy_epoch(seed)
        hand, random = Hand(calm_review(), 0, 1_000_000), np.random.default_rng(seed)
        for tick, arrived in enumerate(arrives):
            hits = hand.capture(flags(hit_rates[tick], GRID.slice_s, 1000 * seed + tick), arrived)
            if arrived:
                hand.answer(hits, random.random(len(hits)) < index_rates[tick])
        report = hand.report()
        truths = (report.hit_rate, hit_rates.mean()), (report.yield_, (hit_rates * index_rates).mean())
        held.append([rate.low <= truth <= rate.high for rate, truth in truths])
    assert (np.mean(held, axis=0) >= 0.9).all()
