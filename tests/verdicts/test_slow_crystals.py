"""Crystals that do not come independently of each other. In virtual time, with fixed seeds."""

import numpy as np
import pytest
from scipy.signal import lfilter

from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import Grid
from tests.ledger import entries_by_epoch

STAY_S, MOVES, LOOKS_S = 20, 14, (1.3, 1.6, 2, 2.5, 3, 4, 5, 6, 8, 10, 13, 16, 20)


def slow_crystals(random, frames, rate_hz):
    """Each stays for a second on average, and half of its frames are hits."""
    crystal = np.cumsum(random.random(frames) < 1 / rate_hz)
    indexable, limits_a = random.random(frames) < 0.6, 2.5 * np.exp(0.12 * random.normal(size=frames))
    return random.random(frames) < 0.5, indexable[crystal], limits_a[crystal]


def two_sizes(random, frames, rate_hz):
    """They reach 2 or 3 angstrom, and their mix wanders by 10% over 3 s."""
    memory = np.exp(-1 / rate_hz / 3)
    mix = 0.5 + 0.1 * lfilter([np.sqrt(1 - memory**2)], [1, -memory], random.normal(size=frames))
    limits_a = np.where(random.random(frames) < mix, 2, 3) * np.exp(0.05 * random.normal(size=frames))
    return random.random(frames) < 0.1, random.random(frames) < 0.6, limits_a


def called_moves(crystals, rate_hz, seed):
    review, called, at = VerdictState(entries_by_epoch.GRID), set(), 0
    is_hit, indexable, limits_a = crystals(
        np.random.default_rng(seed), rate_hz * STAY_S * (MOVES + 1), rate_hz
    )
    for move in range(MOVES + 1):
        hand, first = entries_by_epoch.Hand(review, move, at), at
        for end in (first + round(look_s * rate_hz) for look_s in LOOKS_S):
            hits, at = hand.capture(is_hit[at:end]), end
            hand.answer(hits, indexable[hits], limits_a[hits])
            verdict = hand.report().verdict
            if move and {"better", "worse"} & {verdict.index_rate, verdict.yield_, verdict.resolution}:
                called.add(move)
    return len(called)


@pytest.mark.parametrize(("crystals", "rate_hz"), [(slow_crystals, 100), (two_sizes, 2000)])
def test_moves_without_effect_are_seldom_called(crystals, rate_hz, monkeypatch):
    monkeypatch.setattr(entries_by_epoch, "GRID", Grid.at(rate_hz))
    assert sum(called_moves(crystals, rate_hz, seed) for seed in range(3)) <= 0.05 * 3 * MOVES


@pytest.mark.parametrize(("rate_hz", "indexing"), [(120, 1.0), (1000, 0.95), (10_000, 1.0)])
def test_one_collapse_of_indexing_is_a_step_and_its_cure_is_called(rate_hz, indexing, monkeypatch):
    monkeypatch.setattr(entries_by_epoch, "GRID", Grid.at(rate_hz))
    review, random = entries_by_epoch.calm_review(), np.random.default_rng(0)

    def go_on(hand, seconds, share):
        hits = hand.capture(random.random(round(seconds * rate_hz)) < 0.2)
        hand.answer(hits, random.random(len(hits)) < share)
        return hand.report()

    go_on(hand := entries_by_epoch.Hand(review), 12.02, indexing)
    assert go_on(hand, 15, 0.0).jet_steps[0].factor.high < 0.5
    assert go_on(entries_by_epoch.Hand(review, 1, 10**6), 2, indexing).verdict.yield_ == "better"


@pytest.mark.parametrize("seed", range(3))
def test_indexing_that_drops_out_twice_is_not_blamed_on_the_next_move(seed, monkeypatch):
    monkeypatch.setattr(entries_by_epoch, "GRID", Grid.at(240))
    review, random = entries_by_epoch.calm_review(), np.random.default_rng(seed)
    for number, shares in enumerate([[0.95] * 18 + [0] * 3 + [0.95] * 5 + [0] * 4, [0] * 10]):
        hand = entries_by_epoch.Hand(review, number, number * 10**6)
        for share in shares:
            hits = hand.capture(random.random(240) < 0.2)
            hand.answer(hits, random.random(len(hits)) < share)
            verdict = hand.report().verdict
            assert not number or "worse" not in (verdict.yield_, verdict.index_rate)
