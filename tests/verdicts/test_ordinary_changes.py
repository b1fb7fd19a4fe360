"""Changes of 30 to 50% are called, and calm moves make verdicts quicker. In virtual time, with fixed seeds."""

from dataclasses import replace
from itertools import permutations

import pytest

from beamloop.verdicts.knob_memory import NO_KNOB, KnobMemory, Move
from benchmarks.verdicts.cases import ODD_TRUST, SHIFT_SPEED
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import play

CALM = Setting(0.1)


@pytest.mark.parametrize(("case", "by_s", "least"), [(0, 3, 11), (1, 16, 10), (2, 16, 7)])
def test_changes_of_a_calm_jet_are_called_once_five_moves_have_been_calm(case, by_s, least):
    changes = play(replace(SHIFT_SPEED[case], changes_a_run=17), run=3, seed=1, direct=True)[5:]
    assert sum(change.time_s("yield_") <= by_s for change in changes) >= least
    assert not any(change.wrong for change in changes)


def fear_after(settings):
    shift = DirectShift(1, 2000)
    shift.watching = False
    for setting in settings:
        list(shift.run(setting))
    return shift.review.evidence(shift.review.current).lessons.jet.fear


def test_fears_fade_only_after_a_shifts_first_five_moves():
    assert fear_after([CALM] * 5) == 1
    assert fear_after([CALM] * 20) < 0.3


@pytest.mark.parametrize("surprise", [{"sigma": 0.3, "tau_s": 3}, {"upset": -0.69, "upset_s": (2, 2)}])
def test_a_move_that_makes_the_jet_rough_or_upsets_it_restores_the_fears_for_five_more(surprise):
    assert fear_after([CALM] * 20 + [replace(CALM, **surprise)] + [CALM] * 5) == 1


@pytest.mark.parametrize("blind", [{"seconds": 3}, {"sigma": 0, "slow_sigma": 0.38, "slow_tau_s": 18}])
def test_stays_that_could_hide_an_upset_allay_no_fear(blind):
    assert fear_after([replace(CALM, **blind)] * 20) == 1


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
