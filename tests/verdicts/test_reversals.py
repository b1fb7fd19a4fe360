"""Once jumps have been seen to reverse, later ones must last before they are called. In virtual time."""

from dataclasses import replace

import numpy as np
import pytest

from beamloop.config.instrument import KnobConfig
from beamloop.verdicts.shift.knob_memory import KnobMemory, Move
from benchmarks.verdicts.cases import ODD_TRUST
from benchmarks.verdicts.watch import play
from tests.ledger.entries_by_epoch import GRID, calm_review
from tests.verdicts.test_drift import drifting, go_on, level, stay

AGES_S = np.arange(240) * GRID.slice_s
LOOKS = [25, 35, 45, 60, 80, 100, 120, 150, 190]  # In slices.


def held(seconds, share=0.05):
    return np.where(seconds > AGES_S, share, 0.1)


def called_s(review, number, shares):
    """When the hit rate of this stay first has a direction."""
    first, *rest = np.split(shares, [it for it in LOOKS if it < len(shares)])
    hand, times_s = stay(review, number, first), [np.inf]
    for each in [None, *rest]:
        report = hand.report() if each is None else go_on(hand, each)
        if report.verdict.hit_rate in ("better", "worse"):
            times_s.append(hand.epoch_entries.captured / GRID.rate_hz)
    return min(times_s)


def after_one_hold(seconds=2, share=0.05):
    review = calm_review()
    stay(review, 0, level(0.1, 15))
    stay(review, 1, held(seconds, share))
    return review


@pytest.mark.parametrize(("calm_moves", "share"), [(0, 0.05), (1, 0.05), (1, 0.02), (1, 0.3), (20, 0.02)])
def test_an_upset_that_the_shift_has_shown_before_gets_no_verdict(calm_moves, share):
    review = after_one_hold(share=share)
    for number in range(calm_moves):
        stay(review, 2 + number, level(0.1, 5))
    assert called_s(review, 2 + calm_moves, held(2, share)) == np.inf


def test_real_changes_in_between_are_called_and_do_not_end_the_wait():
    review = after_one_hold(share=0.02)
    assert all(called_s(review, 2 + n, level(share, 6)) <= 5 for n, share in enumerate([0.2, 0.1, 0.2, 0.1]))
    assert called_s(review, 6, held(2, 0.02)) == np.inf


def test_the_short_stays_of_a_trial_do_not_end_the_wait():
    review = after_one_hold(3)
    for number in range(2, 32):
        stay(review, number, level(0.05 if number % 2 else 0.1, 2))
    stay(review, 32, level(0.1, 12))
    assert called_s(review, 33, held(3)) == np.inf


def test_the_wait_is_as_long_as_the_hold_was():
    assert called_s(after_one_hold(6), 2, held(7)) == np.inf


def test_the_wait_ends_once_many_changes_have_lasted():
    review = after_one_hold()
    for number in range(2, 26):
        stay(review, number, level(0.1 if number % 2 else 0.2, 5))
    assert called_s(review, 26, level(0.3, 3)) < 2


@pytest.mark.parametrize(
    "upset",
    [np.exp(-AGES_S / 6), AGES_S / 1.2 * np.exp(1 - AGES_S / 1.2)],
    ids=["back over 6 s", "sinks first"],
)
def test_a_smooth_upset_that_looks_like_drift_is_called_only_in_the_first_moves(upset):
    review, jet = calm_review(), drifting(15 + 12 * 10, seed=1)
    stay(review, 0, jet[:300])
    stays = np.split(jet[300:], 10)
    times_s = [called_s(review, 1 + n, shares * np.exp(-1.2 * upset)) for n, shares in enumerate(stays)]
    assert times_s[3:] == [np.inf] * 7


def test_a_slow_upset_at_every_move_keeps_the_shift_wary():
    (case,) = (it for it in ODD_TRUST if it.name == "halved, back over 6 s")
    assert sum(bool(it.wrong) for it in play(replace(case, changes_a_run=26), 2, 52183, direct=True)) <= 1


def test_a_step_that_undoes_nothing_makes_nobody_wait():
    review = calm_review()
    stay(review, 0, level(0.1, 15))
    stay(review, 1, np.r_[level(0.1, 2), level(0.05, 10)])
    assert called_s(review, 2, level(0.15, 3)) < 2


@pytest.mark.parametrize(
    ("others", "waits"), [([], True), ([Move(15, True, 6.0, rose=True, chance=0.2)], False)]
)
def test_a_doubtful_return_is_put_down_to_a_declared_knob_unless_another_went_the_other_way(others, waits):
    memory = KnobMemory({"knob": KnobConfig(upset_s=1.2)})
    moves = [*[Move(15, True)] * 6, Move(15, True, 7.0, chance=0.05), *others]
    memory.learn({"knob": dict(enumerate(moves))})
    assert memory.upset_s(["knob"], 99) == (7.0 if waits else 1.2)
