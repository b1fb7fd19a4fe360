"""Changes of 30 to 50% are called, and calm moves do not lull the verdicts. In virtual time, with fixed seeds."""

from dataclasses import replace
from itertools import permutations

import numpy as np
import pytest

from beamloop.verdicts.shift.knob_memory import NO_KNOB, KnobMemory, Move
from benchmarks.verdicts.cases import ODD_TRUST, SHIFT_SPEED
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import STEP_S, Jet, Setting
from benchmarks.verdicts.watch import play

CALM = Setting(0.1)
WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="An undeclared knob waits 4.5 s.")


@pytest.mark.parametrize(
    ("case", "by_s", "least"), [pytest.param(0, 3, 11, marks=WAITS), (0, 6, 11), (1, 16, 10), (2, 16, 7)]
)
def test_changes_of_a_calm_jet_are_called_once_ten_moves_have_been_calm(case, by_s, least):
    changes = play(replace(SHIFT_SPEED[case], changes_a_run=22), run=3, seed=1, direct=True)[10:]
    assert sum(change.time_s("yield_") <= by_s for change in changes) >= least
    assert not any(change.wrong for change in changes)


@pytest.mark.parametrize(("case", "by_s", "least"), [(0, 3, 11), (1, 16, 10), (2, 16, 7)])
def test_changes_by_a_knob_that_is_declared_calm_are_called_from_the_sixth_move_on(case, by_s, least):
    changes = play(replace(SHIFT_SPEED[case], changes_a_run=17, declared_s=1.2), run=3, seed=1, direct=True)[
        5:
    ]
    assert sum(change.time_s("yield_") <= by_s for change in changes) >= least
    assert not any(change.wrong for change in changes)


def test_real_changes_do_not_lull_the_verdict_on_a_move_that_only_upsets_the_jet():
    shift, called = DirectShift(1, 4000, declared_s=None), 0
    shift.watching = False
    for hit_prob in [0.1, 0.2] * 10:
        list(shift.run(Setting(hit_prob)))
    checkpoints = [shift.review.checkpoint(number) for number in range(shift.review.newest + 1)]
    for seed in range(100):
        lulled = DirectShift(1, 4000, declared_s=None)
        lulled.watching, lulled._epoch = False, shift._epoch
        for number, checkpoint in enumerate(checkpoints):
            lulled.review.restore(number, checkpoint)
        lulled.jet = Jet(np.random.default_rng(seed), 4000)
        list(lulled.run(CALM))
        before = lulled.review.current
        list(lulled.run(replace(CALM, seconds=1.4, upset=-0.69, upset_s=(3, 3))))
        called += lulled.review.verdict(lulled.review.current, before).hit_rate == "worse"
    assert called <= 5


@pytest.mark.parametrize(("sudden", "upset_s"), [(False, 3.2), (True, 6.0)])
def test_a_return_that_a_longer_look_no_longer_shows_is_forgotten_unless_it_was_a_step(sudden, upset_s):
    for accounts in permutations([Move(5, True), Move(9, True, 6.0, sudden), Move(15, True)]):
        memory = KnobMemory()
        for account in accounts:
            memory.learn({NO_KNOB: {1: account}})
        assert memory.upset_s([NO_KNOB], 2) == upset_s


def test_a_smooth_upset_that_ends_soon_after_the_least_wait_is_learnt():
    (case,) = (it for it in ODD_TRUST if it.name == "sinks to half by 0.7 s, and back")
    changes = play(replace(case, changes_a_run=16, declared_s=None), run=3, seed=11, direct=True)
    assert not any(change.wrong for change in changes)


def test_a_burst_that_a_few_looks_took_for_the_end_of_an_upset_teaches_no_wait(monkeypatch):
    shift = DirectShift(0, 2500, every_look=True)
    shift.watching = False
    list(shift.run(CALM))
    monkeypatch.setattr(shift.jet, "_upset", lambda _, n: 1 + (abs(np.arange(n) * STEP_S - 4.1) < 0.2))
    shift.watching = True
    known_s = [shift.memory.upset_s(["knob"], 99) for _ in shift.run(Setting(0.05, seconds=8))]
    assert max(known_s) > 3
    assert known_s[-1] == 1.2
