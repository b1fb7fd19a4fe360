"""Verdicts wait for seconds, not for frames, when the detector's rate is not the cluster file's."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.ledger.judging.verdict_state import VerdictState
from tests.ledger.entries_by_epoch import GRID, Hand


def called_after_s(factor, halved_for_s):
    """When a hit rate that halves for so long after a move is first called worse, at `factor` times the grid's rate."""
    review, random, rate_hz = VerdictState(GRID), np.random.default_rng(0), factor * GRID.rate_hz
    for number, stay_s in enumerate([10, 7]):
        hand = Hand(review, number, number * 10_000_000)
        hand.epoch_entries.epoch = replace(hand.epoch_entries.epoch, rate_hz=rate_hz)
        for time_s in np.arange(0, stay_s, 0.5):
            hit_rate = 0.1 if number and time_s < halved_for_s else 0.2
            hand.answer(hand.capture(random.random(round(rate_hz / 2)) < hit_rate))
            if (verdict := hand.report().verdict) and verdict.hit_rate == "worse":
                return time_s + 0.5
    return math.inf


def test_a_short_upset_gets_no_verdict_from_a_faster_detector():
    assert called_after_s(4, halved_for_s=1.5) == math.inf


@pytest.mark.parametrize("factor", [1 / 8, 4])
def test_a_lasting_change_is_called_as_soon_at_any_rate(factor):
    assert called_after_s(factor, math.inf) == pytest.approx(called_after_s(1, math.inf), abs=0.5)
    assert called_after_s(1, math.inf) < 7
