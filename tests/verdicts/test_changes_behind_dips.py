"""An upset of any shape within its wait teaches nothing about the jet, and limits hold every story that fits."""

import math
from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from beamloop.verdicts.estimate import Estimate, Side
from beamloop.verdicts.jet.wander import JET
from beamloop.verdicts.mixture import Errors
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.shift.knob_memory import Measured
from benchmarks.verdicts.cases import DIPS, SIZES
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import Change, play, watch

IDLE, TWOFOLD = DIPS[::2], DIPS[1::2]


@cache
def changes_of(case, runs, moves, **jet):
    case = replace(case, changes_a_run=moves, start=replace(case.start, **jet))
    return [change for run in range(runs) for change in play(case, run, seed=1, direct=True, sparing=True)]


@pytest.mark.parametrize("share", [0.5, 0.9])
def test_limits_hold_both_modes_of_an_error(share):
    weights, modes = np.array([share, 1 - share]), np.log([0.43, 2.0])
    mean, side = float(weights.dot(modes)), Side(0.0, 0.03**2, 0.0)
    ratio = Estimate(mean, side, side, Errors(weights, weights, mean - modes, np.full(2, 0.02**2)))
    call, limits = STANDARDS["yield"].call(ratio, 0.1, "undecided")
    assert call == "undecided" and 0.3 < limits.low < 0.43 and 2.0 < limits.high < 3


@pytest.mark.parametrize("case", IDLE, ids=lambda case: case.name)
def test_an_upset_within_the_wait_is_neither_called_nor_learnt_as_the_jets_own(case):
    shift, calm = DirectShift(1, case.rate_hz, declared_s=None), Setting(0.15, 10, sigma=0.0)
    list(shift.run(calm))
    for _ in range(4):
        watch(
            shift,
            change := Change(calm, case.step(replace(case.start, hit_prob=0.15, seconds=8, sigma=0.0), None)),
        )
        assert not change.wrong
    lessons = shift.review.evidence(shift.review.current).lessons
    assert lessons.steps == 0 and lessons.jet.belief.dot(JET.size) < 0.1


@pytest.mark.parametrize("case", TWOFOLD, ids=lambda case: case.name)
def test_a_change_behind_a_sharp_upset_is_not_called_wrongly_and_its_limits_hold_it(case):
    changes = changes_of(case, runs=2, moves=10, sigma=0.0)
    assert sum(bool(change.wrong) or "yield_" in change.change_uncovered for change in changes) <= 1


_HIDDEN = pytest.mark.xfail(
    strict=True, reason="N3421: among few hits, a long or double dip looks like a rough jet."
)


@pytest.mark.parametrize(
    "case",
    [*TWOFOLD[::2], *(pytest.param(case, marks=_HIDDEN) for case in TWOFOLD[1::2])],
    ids=lambda case: case.name,
)
def test_most_twofold_changes_behind_a_sharp_upset_are_called(case):
    changes = changes_of(case, runs=2, moves=10, sigma=0.0)
    assert sum(change.time_s("yield_") < math.inf for change in changes) >= 15


_LATE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N3137: one change is not called in 8 s."
)


@pytest.mark.parametrize("seed", [1, pytest.param(2, marks=_LATE), 3])
def test_the_dips_of_a_commissioning_do_not_stop_later_verdicts(seed):
    shift, dips = (
        DirectShift(seed, 700, declared_s=None),
        replace(IDLE[0].start, sigma=0.0, upset=-1.39, upset_s=(0.65, 0.65)),
    )
    shift.watching = False
    for setting in Setting(0.5, 8, sigma=0.0), *[replace(dips, hit_prob=0.5, seconds=2.4)] * 41:
        list(shift.run(setting))
    shift.memory.measured["knob"] = Measured(0.8, 39, shift.review.current)
    for hit_prob in 0.14, 0.5:
        watch(shift, change := Change(setting, setting := replace(dips, hit_prob=hit_prob, seconds=8)))
        assert change.time_s("yield_") < 8


@pytest.mark.parametrize("name", ["10% over 0.5 s, 1.3 times", "38% over 18 s, 2 times"])
def test_the_limits_of_real_changes_hold_the_truth_and_none_is_called_the_same(name):
    case = replace(next(it for it in SIZES if it.name == name), rate_hz=2000)
    changes = changes_of(case, runs=6, moves=10, seconds=8, longest_s=0.0)
    assert sum(bool(change.wrong) or "yield_" in change.change_uncovered for change in changes) <= 3


@pytest.mark.parametrize("declared_s", [None, 8.0])
def test_a_jet_whose_own_steps_fall_within_the_waits_is_learnt_to_step(declared_s):
    shift, calm = DirectShift(1, 1000, declared_s=declared_s), Setting(0.3, 12, sigma=0.0)
    list(shift.run(calm))
    stepping = replace(calm, twofold_step_s=1.0 if declared_s is None else 4.0)
    for change in (changes := [Change(calm, stepping) for _ in range(6)]):
        watch(shift, change)
    assert sum(bool(change.wrong) for change in changes) <= 2
    assert shift.review.evidence(shift.review.current).lessons.steps >= 4
