"""Every move upsets one metric for some seconds, and then all is as before. In virtual time, with fixed seeds."""

from typing import NamedTuple

import numpy as np
import pytest
from scipy.signal import lfilter

from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.verdicts.shift.knob_memory import NO_KNOB
from tests.ledger.entries_by_epoch import GRID, Hand, calm_review


class Look(NamedTuple):
    hit_rate: float = 0.04
    index_rate: float = 0.8
    resolution_a: float = 3.1
    spread: float = 0.03  # Of the resolutions.


CALM = Look()


def first_call_s(review, number, upset, hold_s, stay_s, after=CALM, seed=0, every_s=0.5):
    """When any metric of this stay first has a direction. `upset` may be a list, with a `Look` for each look."""
    hand, random = Hand(review, number, number * 10_000_000), np.random.default_rng([seed, number])
    frames, times_s = round(every_s * GRID.rate_hz), [np.inf]
    for look in range(round(stay_s / every_s)):
        is_upset = (look * frames + np.arange(frames)) / GRID.rate_hz < hold_s
        now = upset[look % len(upset)] if isinstance(upset, list) else upset
        hit_rate, index_rate, resolution_a, spread = np.where(is_upset[:, None], now, after).T
        is_hit = random.random(frames) < hit_rate
        hits = hand.capture(is_hit)
        limits_a = resolution_a[is_hit] * np.exp(spread[is_hit] * random.normal(size=len(hits)))
        hand.answer(hits, random.random(len(hits)) < index_rate[is_hit], limits_a)
        verdict = hand.report().verdict
        if verdict and {"better", "worse"} & {
            verdict.hit_rate,
            verdict.index_rate,
            verdict.yield_,
            verdict.resolution,
        }:
            times_s.append((look + 1) * every_s)
    return min(times_s)


def called_moves(upset, hold_s, stay_s, calm=CALM, moves=8, seed=0):
    review = calm_review()
    first_call_s(review, 0, calm, 0, 12, calm, seed)
    return [
        move
        for move in range(1, moves + 1)
        if first_call_s(review, move, upset, hold_s, stay_s, calm, seed) < np.inf
    ]


@pytest.mark.parametrize(("hold_s", "stay_s"), [(4, 12), (8, 16)])
def test_an_upset_of_the_resolution_is_called_only_at_the_first_move(hold_s, stay_s):
    assert called_moves(Look(resolution_a=3.42), hold_s, stay_s) in ([], [1])


def test_a_small_upset_of_the_indexing_rate_is_called_only_at_the_first_move():
    assert called_moves(Look(index_rate=0.63), 4, 12) in ([], [1])


def test_an_upset_of_nine_seconds_is_called_only_at_the_first_move():
    assert called_moves(Look(hit_rate=0.02), 9, 18) in ([], [1])


@pytest.mark.parametrize(
    ("changed", "hold_s", "most_s"),
    [(Look(resolution_a=3.42), 4, 7), (Look(index_rate=0.5), 4, 7), (Look(hit_rate=0.02), 9, 13)],
)
def test_a_change_that_lasts_is_still_called_after_such_an_upset(changed, hold_s, most_s):
    review = calm_review()
    first_call_s(review, 0, CALM, 0, 12)
    first_call_s(review, 1, changed, hold_s, 15)
    assert hold_s < first_call_s(review, 2, changed, 0, 15, changed) <= most_s


def test_crystals_that_only_wander_make_nobody_wait():
    review, random, memory = calm_review(), np.random.default_rng(0), np.exp(-GRID.slice_s / 0.8)
    for number in range(30):
        swings = lfilter([np.sqrt(1 - memory**2)], [1, -memory], random.normal(size=(2, 300)))[:, 60:]
        hand, is_hit = Hand(review, number, number * 10_000_000), random.random(240 * GRID.slice_frames) < 0.1
        indexing, sharpness = np.repeat(swings, GRID.slice_frames, axis=1)[:, is_hit]
        hits = hand.capture(is_hit)
        limits_a = 3 * np.exp(0.015 * sharpness + 0.1 * random.normal(size=len(hits)))
        hand.answer(hits, random.random(len(hits)) < 0.6 * np.exp(0.1 * indexing), limits_a)
        hand.report()
        assert review.memory.upset_s([NO_KNOB], number + 1) == 1.2


def test_the_first_upset_that_holds_for_under_two_seconds_gets_no_verdict():
    for seed in range(4):
        review, calm = VerdictState(GRID), Look(hit_rate=0.2)
        first_call_s(review, 0, calm, 0, 15, calm, seed)
        assert first_call_s(review, 1, Look(hit_rate=0.1), 1.8, 3, calm, seed, every_s=0.1) == np.inf


def test_a_small_upset_of_a_steady_jet_is_called_only_at_the_first_move():
    assert called_moves(Look(hit_rate=0.156), 6, 12, Look(hit_rate=0.2), moves=3) in ([], [1])


@pytest.mark.parametrize("upset", [Look(hit_rate=0.625), Look(hit_rate=0.5, resolution_a=3.19)])
def test_any_upset_that_is_large_enough_to_be_called_makes_the_next_verdicts_wait(upset):
    assert called_moves(upset, 6, 12, Look(hit_rate=0.5), moves=4) in ([], [1])


def test_a_small_change_that_lasts_is_still_called_after_a_small_upset():
    review, calm, changed = calm_review(), Look(hit_rate=0.2), Look(hit_rate=0.15)
    first_call_s(review, 0, calm, 0, 12, calm)
    first_call_s(review, 1, changed, 4, 12, calm)
    assert 4 < first_call_s(review, 2, changed, 0, 12, changed) <= 8


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (Look(hit_rate=0.01, resolution_a=3.42), Look(resolution_a=3.42)),
        (Look(hit_rate=0.008), Look(hit_rate=0.02)),
    ],
)
def test_an_upset_that_ends_in_two_stages_is_called_only_at_the_first_move(first, second):
    assert called_moves([first] * 4 + [second] * 10, 7, 14, moves=4) in ([], [1])
