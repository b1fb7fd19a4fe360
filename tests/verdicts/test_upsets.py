"""A move that leaves the jet as it was gets no verdict, whatever it does on the way. In virtual time, with fixed seeds.

The large counts are in `benchmarks.verdicts`, whose model this uses.
"""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from beamloop.verdicts.jet.beliefs import Memory, priors
from beamloop.verdicts.jet.wander import CRYSTALS, JET
from benchmarks.verdicts.cases import ODD_SPEED, ODD_TRUST
from benchmarks.verdicts.watch import play
from tests.ledger.entries_by_epoch import GRID, Hand, calm_review, flags
from tests.verdicts.test_drift import go_on, level, stay

CASES = {case.name: case for case in ODD_TRUST + ODD_SPEED}


@cache
def changes_of(name, runs, moves, stay_s=6, declared_s=1.2):
    case = replace(CASES[name], declared_s=declared_s)
    case = replace(
        case, start=replace(case.start, seconds=min(case.start.seconds, stay_s)), changes_a_run=moves
    )
    return [change for run in range(runs) for change in play(case, run, seed=1, direct=True)]


@pytest.mark.parametrize(
    "name",
    [
        "halved, back over 1 s",
        "halved for 1 s",
        "indexing halved, back over 1 s",
        "the same yield, behind the dip",
        "on or off, stays of 2.5 s",
    ],
)
@pytest.mark.parametrize(("declared_s", "runs", "moves"), [(1.2, 4, 5), (None, 1, 20)])
def test_moves_without_a_lasting_effect_get_no_verdict(name, declared_s, runs, moves):
    assert sum(bool(change.wrong) for change in changes_of(name, runs, moves, declared_s=declared_s)) <= 1


def test_the_first_move_to_upset_the_jet_gets_no_verdict():
    assert not any(change.wrong for change in changes_of("the first move to halve it for a moment", 10, 1))


def test_the_first_move_to_upset_the_jet_for_seconds_seldom_gets_a_verdict():
    assert sum(bool(it.wrong) for it in changes_of("the first move to halve it for 3 s", 30, 1)) <= 2


def test_a_rough_jet_is_feared_as_much_after_a_drifting_one_as_after_a_calm_one():
    def fear(drift):
        belief = 1.0 * ((JET.drift == drift) & (JET.size == 0.02) & (JET.time_s == 0.5))
        jet = priors(Memory(belief), CRYSTALS.first_belief, CRYSTALS.first_belief, may_upset=True)[0]
        return jet.feared[(JET.size >= 0.3) & (JET.time_s >= 2)].sum()

    assert fear(0.46) == pytest.approx(fear(0.0), rel=0.01)


def twofold_changes_behind_the_dip():
    return changes_of("behind the dip", runs=2, moves=10, stay_s=15)


def test_every_twofold_change_is_called_behind_the_dip_and_most_within_six_seconds():
    changes = twofold_changes_behind_the_dip()
    assert sum(change.time_s("yield_") <= 6 for change in changes) >= 15
    assert all(change.time_s("yield_") <= 14 for change in changes)
    assert not any(change.wrong or change.remade for change in changes)


@pytest.mark.xfail(strict=True, reason="N2546: until its kind of dip is known, a jet may have turned rough.")
@pytest.mark.parametrize(("least", "by_s"), [(17, 6), (18, 6), (20, 11)])
def test_twofold_changes_are_called_in_time_behind_the_first_dips(least, by_s):
    assert sum(change.time_s("yield_") <= by_s for change in twofold_changes_behind_the_dip()) >= least


def test_the_verdict_gives_the_level_that_the_upset_leaves():
    review, ages_s = calm_review(), np.arange(120) * GRID.slice_s
    stay(review, 0, level(0.1, 15))
    report = stay(review, 1, 0.2 * np.exp(-1.2 * np.exp(-ages_s))).report()
    assert report.hit_rate.value < 0.175 < 0.2 < report.hit_rate.high
    assert report.verdict.change["hit_rate"].value == pytest.approx(2, rel=0.05)


def test_after_an_upset_that_held_for_seconds_the_next_move_waits_for_as_long():
    review = calm_review()
    stay(review, 0, level(0.2, 15))
    assert stay(review, 1, np.r_[level(0.1, 3), level(0.2, 10)]).report().verdict.hit_rate == "undecided"
    hand = stay(review, 2, level(0.1, 0.25))
    shares = np.split(np.r_[level(0.1, 2.75), level(0.2, 4)], 27)
    verdicts = [go_on(hand, each).verdict for each in shares]
    assert {it.hit_rate for it in verdicts[:16]} == {"undecided"}  # Until the wait of 4.5 s is over.
    assert {it.hit_rate for it in verdicts[16:]} <= {"undecided", "same"}


def test_a_call_stands_while_the_change_is_likely_though_no_longer_sure():
    review = calm_review()
    stay(review, 0, level(0.1, 15))
    hand = stay(review, 1, level(0.2, 1.5))
    swings = 0.16 * np.exp(0.35 * np.cos(np.arange(200) * GRID.slice_s * 2.5))
    assert hand.report().verdict.hit_rate == "better"
    assert {go_on(hand, each).verdict.hit_rate for each in np.split(swings, 100)} == {"better"}


def test_a_tenfold_change_is_called_against_a_short_stay_with_few_hits():
    for seed in range(10):
        review = calm_review()
        for number, (share, seconds) in enumerate([(0.003, 0.5), (0.0013, 1.4), (0.016, 6)]):
            hand = Hand(review, number, number * 1_000_000)
            hand.capture(flags(share, seconds, [seed, number]))
        assert hand.report().verdict.hit_rate == "better"


def test_a_moment_without_hits_just_before_a_move_is_not_the_level_that_it_is_judged_against():
    review = calm_review()
    stay(review, 0, np.r_[level(0.1, 15), level(0.0, 0.6)])
    assert stay(review, 1, level(0.1, 6)).report().verdict.hit_rate == "undecided"
