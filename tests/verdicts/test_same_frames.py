"""Limits where two different truths give the same records, so that any rule is wrong or silent for one of them."""

from dataclasses import replace

import numpy as np
import pytest

from beamloop.model.records import Reason, Status
from beamloop.verdicts.trial.alternation import Alternation
from benchmarks.verdicts import far_apart
from benchmarks.verdicts.trials import run_trial
from tests.ledger.entries_by_epoch import Hand, calm_review, finished, flags
from tests.verdicts.test_alternation import ROWS
from tests.verdicts.test_drift import level, stay
from tests.verdicts.test_knob_memory import USUAL, Shift, halved_for


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="One late return looks like a step of the jet after a real change.",
)
def test_an_upset_of_over_half_a_minute_is_learnt_from_one_move():
    shift = Shift()
    shift.move("jet_um", halved_for(40))
    assert shift.called_s("jet_um", level(USUAL / 2, 10), every_s=2) == np.inf


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A step during the move gives the frames of its effect."
)
def test_a_step_of_the_jet_during_a_move_is_not_put_down_to_it():
    stay(review := calm_review(), 0, level(0.05, 15))
    stay(review, 1, np.r_[level(0.05, 0.3), level(0.15, 0.3)], "transition")
    assert stay(review, 2, level(0.15, 6)).report().verdict.hit_rate == "undecided"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An upset that ends at a move gives the frames of an undo."
)
def test_the_end_of_a_long_first_upset_is_not_stated_of_the_next_move():
    shift = Shift()
    shift.move("jet_um", level(USUAL, 30))
    shift.move("valve", level(USUAL / 2, 12))
    assert shift.move("jet_um", level(USUAL, 1))[0].so_far["hit_rate"].call == "undecided"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Drift between two distant stays gives the frames of a difference.",
)
def test_most_twofold_pairs_far_apart_on_a_drifting_jet_are_called():
    assert far_apart.play(far_apart.JETS["38% over 18 s"], 1)[1] > 0.5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An effect that comes later than every stay is in no frame."
)
def test_a_trial_sees_an_effect_that_comes_only_after_two_minutes():
    row = ROWS["undeclared, calm: twofold"]
    late = replace(row.jet, upset=-np.log(2), upset_s=(120, 120), upset_shape="holds")
    assert run_trial(Alternation, replace(row, jet=late, upsets_at=(True,)), 7, 1).right


def test_hits_that_hang_the_indexer_make_no_verdict():
    finished(review := calm_review(), 0, 0.1, seconds=10)
    hand = Hand(review, 1, 1_000_000)
    hits = hand.capture(flags(0.1, 10, 1))
    hand.answer(hits[::3], np.random.default_rng(1).random(len(hits[::3])) < 0.6)
    hand.write(np.setdiff1d(hits, hits[::3]), status=Status.FAILED, reason=Reason.HUNG)
    assert hand.report().verdict.index_rate != "worse"
