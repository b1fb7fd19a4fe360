"""Jets that gave over 5% false verdicts in `benchmarks.verdicts.false_verdicts`. In virtual time, with fixed seeds."""

from dataclasses import replace

import numpy as np
import pytest

from beamloop.ledger.judging.verdict_state import VerdictState
from benchmarks.verdicts.cases import ODD_TRUST, SHIFT_TRUST
from benchmarks.verdicts.watch import play
from tests.ledger.entries_by_epoch import GRID, calm_review
from tests.verdicts.test_drift import go_on, level, stay

CASES = {case.name: case for case in ODD_TRUST + SHIFT_TRUST}


def false_verdicts(case, runs):
    return sum(bool(it.wrong) for run in range(runs) for it in play(case, run, 1, direct=True, sparing=True))


def test_steps_that_few_counts_hide_are_seldom_called_for_a_knob_without_a_wait():
    assert false_verdicts(replace(CASES["extruder that slips"], declared_s=0.0), runs=2) <= 2


def test_upsets_that_swell_for_longer_than_was_declared_get_no_verdict():
    case = replace(CASES["sinks to half by 0.7 s, and back"], hit_probs=(0.6, 0.32), changes_a_run=8)
    assert not false_verdicts(case, runs=2)


def test_a_first_upset_that_fades_for_five_times_as_long_as_was_declared_gets_no_verdict():
    review, ages_s = calm_review(), np.arange(200) * GRID.slice_s
    stay(review, 0, level(0.02, 15))
    first, *others = np.split(0.02 * np.exp(-0.5 * np.exp(-ages_s / 6)), 40)
    hand = stay(review, 1, first)
    assert {go_on(hand, each).verdict.hit_rate for each in others} == {"undecided"}


def test_a_jet_that_has_not_stepped_yet_may_do_so_during_a_long_move():
    review = calm_review()
    stay(review, 0, level(0.1, 15))
    stay(review, 1, level(0.1, 10), "transition")
    assert stay(review, 2, level(0.15, 15)).report().verdict.hit_rate == "undecided"


@pytest.mark.parametrize(("factor", "least", "most"), [(1.0, 0.0, 0.15), (1.2, 0.6, 1.0)])
def test_the_chance_of_a_gain_does_not_count_every_feared_upset_as_likely(factor, least, most):
    review = VerdictState(GRID)
    stay(review, 0, level(0.02, 15))
    verdict = stay(review, 1, level(0.02 * factor, 4.5)).report().verdict
    assert verdict.yield_ == "undecided" and least <= verdict.chance_better <= most


def test_the_first_swings_of_a_jet_that_a_move_has_made_rough_and_slow_seldom_get_a_verdict():
    """These are the eight of the first hundred shifts whose swings look most like a change."""
    case, runs = (
        replace(CASES["after 20 calm moves, the first to roughen and slow it"], quiet_moves=0),
        (5, 18, 26, 29, 45, 54, 71, 77),
    )
    assert sum(bool(play(case, run, 904417, direct=True, sparing=True)[0].wrong) for run in runs) < 5


def test_a_change_that_one_swing_of_a_rough_jet_could_make_must_outlast_such_a_swing():
    def wandering(slices, phase):
        return 0.1 * np.exp(0.1 * np.sqrt(2) * np.sin(np.arange(slices) * 0.105 + phase))

    stay(review := VerdictState(GRID), 0, wandering(600, 0))
    first, *halves_of_seconds = np.split(1.45 * wandering(200, 1), 20)
    hand = stay(review, 1, first)
    calls = [go_on(hand, each).verdict.hit_rate for each in halves_of_seconds]
    assert set(calls[:14]) == {"undecided"} and calls[-1] == "better"


@pytest.mark.parametrize("declared_s", [0.5, 3.0])
def test_an_upset_that_holds_for_all_of_the_declared_time_gets_no_verdict(declared_s):
    case = CASES["halved for 1 s"]
    start = replace(case.start, upset_s=(declared_s, declared_s), seconds=declared_s + 3)
    case = replace(case, start=start, declared_s=declared_s, hit_probs=(0.6, 0.08), changes_a_run=5)
    assert not false_verdicts(case, runs=2)


def test_a_slow_wander_that_starts_afresh_at_each_move_is_seldom_called_for_a_knob_without_a_wait():
    case = replace(CASES["20% over 4 s, afresh"], declared_s=0.0, changes_a_run=6)
    assert sum(bool(it.wrong) for it in play(case, 3, 904417, direct=True, sparing=True)) <= 1
