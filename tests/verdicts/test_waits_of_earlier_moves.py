"""Frames are in doubt until the waits of all earlier moves have ended, whichever knob has moved since."""

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.epochs import Wait
from beamloop.verdicts.shift.knob_memory import KnobMemory, Measured
from tests.ledger.entries_by_epoch import GRID, Hand
from tests.verdicts.test_drift import go_on, level

KNOBS = {"jet_um": KnobConfig(), "delay_ps": KnobConfig(upset_s=0.0)}
DIP = np.r_[level(0.08, 3), level(0.2, 7)]


def new_review():
    return VerdictState(GRID, memory=KnobMemory(KNOBS))


def verdicts(review, number, shares, jet_um, delay_ps=0.0, /, **waits):
    """One for each half second of the stay."""
    hand = Hand(review, number, number * 10_000_000, setting={"jet_um": jet_um, "delay_ps": delay_ps})
    hand.epoch_entries.epoch = replace(hand.epoch_entries.epoch, waits=waits)
    found = [go_on(hand, part).verdict for part in np.array_split(shares, max(len(shares) // 10, 1))]
    hand.epoch_entries.epoch = replace(
        hand.epoch_entries.epoch, end_frame=hand.epoch_entries.epoch.first_frame
    )
    review.update(hand.epoch_entries, [])
    return found


def is_called(found):
    return any({it.hit_rate, it.yield_} & {"better", "worse"} for it in found)


@pytest.mark.parametrize("left_at", [0.2, 0.4])
def test_what_follows_a_jets_upset_is_not_put_down_to_a_later_move_of_another_knob(left_at):
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    verdicts(review, 1, level(0.08, 1), 1.0, jet_um=Wait())
    found = verdicts(review, 2, level(0.08, 2), 1.0, 1.0, jet_um=Wait(ago_s=1.0), delay_ps=Wait(0.0))
    assert found[-1].wait_s == 3.5
    found = verdicts(review, 3, level(left_at, 8), 1.0, 2.0, jet_um=Wait(ago_s=3.0), delay_ps=Wait(0.0))
    assert not is_called(found) and "the earlier setting was left after 2.0 s" in found[-1].detail
    found = verdicts(review, 4, level(0.1, 2), 1.0, 3.0, jet_um=Wait(ago_s=11.0), delay_ps=Wait(0.0))
    assert (found[-1].wait_s, found[-1].yield_) == (0, "worse")


def test_an_upset_that_lasts_through_two_short_stays_is_not_the_level_that_the_next_is_judged_against():
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    for number in 1, 2:
        verdicts(review, number, level(0.08, 1.5), float(number), jet_um=Wait())
    assert not is_called(verdicts(review, 3, level(0.2, 10), 3.0, jet_um=Wait()))


def test_a_knob_that_has_come_back_is_waited_for():
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    found = verdicts(review, 1, DIP, 0.0, 1.0, jet_um=Wait(), delay_ps=Wait(0.0, ago_s=2.0))
    assert found[-1].wait_s == 4.5 and not is_called(found)


@pytest.mark.parametrize("waits", [{"jet_um": Wait()}, {}], ids=["stored", "of release 0.7.0"])
def test_an_epoch_has_its_wait_before_those_before_it_are_read(waits):
    verdicts(review := new_review(), 7, DIP, 1.0, **waits)
    assert review.evidence(7).wait_s == 4.5


@pytest.mark.parametrize(("waits", "wait_s"), [({"jet_um": Wait(3.5, 59)}, 3.5), ({}, 4.5)])
def test_a_later_measurement_does_not_change_the_wait_of_a_move(waits, wait_s):
    review = new_review()
    review.memory.measured["jet_um"] = Measured(0.0, 59, after_epoch=5)
    verdicts(review, 0, level(0.2, 15), 0.0)
    found = verdicts(review, 1, DIP, 1.0, **waits)
    assert found[-1].wait_s == wait_s and not is_called(found)


def test_a_second_move_of_one_knob_is_not_credited_with_what_the_first_did_behind_its_upset():
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    verdicts(review, 1, level(0.1, 1.5), 1.0, jet_um=Wait())
    found = verdicts(review, 2, np.r_[level(0.3, 2.5), level(0.6, 8)], 2.0, jet_um=Wait())
    assert not is_called(found) and "beamloop compare" in found[-1].detail
    assert {it.so_far.hit_rate.call for it in found} == {"undecided"}
    assert review.verdict(2, 0).hit_rate == "better"


@pytest.mark.parametrize("first", [0.2, 0.3])
def test_a_knob_that_is_nudged_on_within_its_wait_still_gets_the_quick_statement(first):
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    verdicts(review, 1, level(first, 1.5), 1.0, jet_um=Wait())
    assert verdicts(review, 2, level(0.6, 2.5), 2.0, jet_um=Wait())[2].so_far.hit_rate.call == "higher"


@pytest.mark.parametrize("rested_at", [0.0, 1.0], ids=["away and back", "elsewhere"])
def test_the_first_move_after_a_measurement_is_judged_against_its_last_short_stay(rested_at):
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    verdicts(review, 1, level(0.2, 2.7), rested_at, jet_um=Wait())
    assert verdicts(review, 2, level(0.6, 6), 2.0, jet_um=Wait(0.8, 39))[-1].hit_rate == "better"


def test_the_quick_statement_does_not_put_what_follows_a_jets_upset_down_to_another_knob():
    review = new_review()
    verdicts(review, 0, level(0.2, 15), 0.0)
    verdicts(review, 1, level(0.1, 2), 1.0, jet_um=Wait())
    found = verdicts(review, 2, level(0.6, 4), 1.0, 1.0, jet_um=Wait(ago_s=2.0), delay_ps=Wait(0.0))
    assert {it.so_far.hit_rate.call for it in found} == {"undecided"}
