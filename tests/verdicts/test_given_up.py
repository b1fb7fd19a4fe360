"""A hit that hung or killed the indexer, or was lost, may have a lattice. No call may rest on its having none."""

import numpy as np
import pytest

from beamloop.ledger.queries.stays import stay_of
from beamloop.model.entries import ENTRY, REASON_LOST, Mark
from beamloop.model.records import Reason, Status
from beamloop.verdicts.counts.tally import TALLY, count_slice
from beamloop.verdicts.trial.alternation import yield_of
from beamloop.verdicts.tune.readings import index_rate
from tests.ledger.entries_by_epoch import Hand, calm_review, finished, flags
from tests.verdicts.test_contrast import call


def after_a_move(reason, share, hit_rate=0.1, *, first_is_pending=False):
    finished(review := calm_review(), 0, 0.1, seconds=10)
    hand, random = Hand(review, 1, 1_000_000), np.random.default_rng(1)
    hits = hand.capture(flags(hit_rate, 10, 1))
    if first_is_pending:
        hand.report()
        sample = review.samples[1]
        hits = np.concatenate([sample.take(index, 1000) for index in range(len(sample.tallies))])[1:]
    given_up = random.random(len(hits)) < share
    hand.answer(hits[~given_up], random.random((~given_up).sum()) < 0.6)
    hand.write(hits[given_up], status=Status.FAILED, reason=reason)
    return hand.report().verdict


@pytest.mark.parametrize("first_is_pending", [False, True])
@pytest.mark.parametrize("reason", [Reason.HUNG, Reason.CRASHED, REASON_LOST])
def test_hits_that_were_given_up_make_no_verdict(reason, first_is_pending):
    verdict = after_a_move(reason, 2 / 3, first_is_pending=first_is_pending)
    assert (verdict.index_rate, verdict.yield_) == ("undecided", "undecided")
    assert "Waiting will not help: hits that hung" in verdict.detail


def test_an_indexer_that_dies_of_every_hit_makes_no_verdict():
    assert after_a_move(Reason.CRASHED, 1).yield_ == "undecided"


def test_a_fall_that_they_cannot_explain_is_called():
    assert after_a_move(Reason.NO_LATTICE, 2 / 3).yield_ == "worse"
    assert after_a_move(Reason.HUNG, 0.03, hit_rate=0.04).yield_ == "worse"


@pytest.mark.parametrize(("reason", "goes_back"), [(Reason.HUNG, False), (Reason.NO_LATTICE, True)])
def test_they_do_not_make_the_quick_statement_say_that_a_gain_has_gone_back(reason, goes_back):
    finished(review := calm_review(), 0, 0.1, seconds=20)
    hand, random, calls = Hand(review, 1, 1_000_000), np.random.default_rng(1), []
    for half_second in range(8):
        hits = hand.capture(flags(0.2, 0.5, 5 + half_second))
        failed = random.random(len(hits)) < 0.5 * (half_second >= 4)
        hand.answer(hits[~failed], random.random((~failed).sum()) < 0.6)
        hand.write(hits[failed], status=Status.FAILED, reason=reason)
        calls.append(hand.report().verdict.so_far.yield_.call)
    assert calls[3] == "higher" and ("gone_back" in calls) == goes_back


def slice_with(indexed, hung):
    """Of 100 hits."""
    entries = np.zeros(500, ENTRY)
    entries["marks"] = Mark.INCLUDED | Mark.USABLE
    entries["marks"][:100] |= Mark.HIT.value
    entries["status"][:100], entries["status"][:indexed] = Status.FAILED, Status.INDEXED
    entries["reason"][indexed : indexed + hung] = Reason.HUNG
    return entries


def test_a_trial_allows_for_them():
    stay = stay_of(1, {0: slice_with(20, 60)}, lambda _: False)
    assert yield_of(stay)[1:] == (20 / 500, 80 / 500)


def test_a_tune_leaves_them_out():
    assert index_rate(stay_of(1, {0: slice_with(20, 60)}, lambda _: False), earlier=0.5) == 0.5


@pytest.mark.parametrize(("hung", "calls"), [(0, ("worse", "better")), (60, ("undecided", "undecided"))])
def test_two_tags_are_not_told_apart_by_them(hung, calls):
    own, other = np.zeros((2, 50), TALLY)
    for index in range(50):
        count_slice(own, index, 0, slice_with(20, hung), np.ones(500, bool))
        count_slice(other, index, 0, slice_with(60, 0), np.ones(500, bool))
    assert (call(own, other).yield_, call(other, own).yield_) == calls
