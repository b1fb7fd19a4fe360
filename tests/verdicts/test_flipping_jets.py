"""A jet with two levels may flip while the motor runs, which looks just like a change. In virtual time."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.verdicts.cases import Case, twofold_hits
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import play
from tests.ledger.entries_by_epoch import calm_review
from tests.verdicts.test_drift import level, stay

FLIPPING = Setting(0.0, sigma=0.03, flip_gap_s=10, move_s=1.5)


def changes(case, runs):
    return [it for run in range(runs) for it in play(case, run, seed=1, direct=True)]


def test_a_jet_that_flips_between_two_levels_gets_few_false_verdicts():
    assert np.mean([bool(it.wrong) for it in changes(Case("flips", FLIPPING), runs=6)]) <= 0.05


def test_a_change_that_no_flip_could_make_is_still_called():
    def tenfold(setting, _):
        return replace(setting, hit_prob=0.44 - setting.hit_prob)

    found = changes(Case("flips", FLIPPING, tenfold, hit_probs=(0.04,)), runs=1)
    assert np.mean([it.time_s("hit_rate") <= 6 for it in found]) >= 0.85


def test_one_step_does_not_hide_a_change_of_its_size():
    review = calm_review()
    stay(review, 0, np.r_[level(0.4, 15), level(0.2, 15)])
    stay(review, 1, level(0.2, 1.5), "transition")
    assert stay(review, 2, level(0.1, 3)).report().verdict.hit_rate == "worse"


@pytest.mark.xfail(strict=True, reason="A flip during the move leaves the same frames.")
def test_twofold_changes_are_called_on_a_jet_that_often_flips_by_as_much():
    found = changes(Case("flips", FLIPPING, twofold_hits, hit_probs=(0.16,)), runs=1)
    assert np.mean([it.time_s("hit_rate") < np.inf for it in found]) >= 0.9
