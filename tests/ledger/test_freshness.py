"""Which frames make a result fresh, when many are missing."""

import numpy as np
import pytest

from beamloop.ledger.counting.capture_clock import CaptureClock
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.indexing.indexing_watch import RemoteAge
from beamloop.model.entries import Grid
from tests.ledger.hutch import READER, frame_records, is_hit
from tests.ledger.test_join import epoch, mark, take


def entries_with(frames, captured=900, **fields):
    join = EpochJoin(Grid.at(1000), READER)
    join.apply_map([epoch(0, 0, **fields)], mark(captured))
    take(join, frame_records(frames))
    return join, join.entries_by_epoch[0]


@pytest.mark.parametrize("first", [300, 325, 337])
def test_most_of_fifty_milliseconds_count_wherever_the_slices_begin(first):
    assert entries_with(np.arange(first, first + 26))[1].full_until == first + 26
    assert entries_with(np.arange(first, first + 25))[1].full_until == 0


@pytest.mark.parametrize(("rate_hz", "needed"), [(200, 6), (5000, 26)])
def test_the_fifty_milliseconds_are_those_of_a_detector_that_is_slower_than_declared(rate_hz, needed):
    assert entries_with(np.arange(300, 300 + needed), rate_hz=rate_hz)[1].full_until == 300 + needed
    assert entries_with(np.arange(300, 299 + needed), rate_hz=rate_hz)[1].full_until == 0


def test_a_trickle_of_newer_frames_does_not_make_a_result_fresh():
    assert entries_with(np.r_[0:100, 150:900:2])[1].full_until == 100


def test_a_slice_that_was_full_when_it_began_is_no_fresher_for_frames_that_never_came():
    join, epoch_entries = entries_with(np.arange(105), captured=105)
    join.apply_map([epoch(0, 0)], mark(900))
    join.fold()
    assert epoch_entries.full_until == 105


@pytest.mark.parametrize("captured", [1005, 1900])
def test_a_few_frames_at_the_start_of_a_window_do_not_make_a_result_fresh(captured):
    assert entries_with(np.r_[0:100, 1000:1005], captured)[1].full_until == 100


def test_hits_that_are_saved_later_than_their_blanks_show_that_the_centre_is_silent():
    frames, age = np.arange(900), RemoteAge(CaptureClock())
    join, epoch_entries = entries_with(frames[~is_hit(frames)])
    assert age.age_s(epoch_entries, 0.1, 0.0) == 0.1
    take(join, frame_records(frames[is_hit(frames)]))
    assert age.age_s(epoch_entries, 0.1, 0.0) >= 0.9
