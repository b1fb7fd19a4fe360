"""Which frames make a result fresh, when many are missing."""

import numpy as np
import pytest

from beamloop.ledger.counting.capture_clock import CaptureClock
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.indexing.indexing_watch import RemoteAge
from beamloop.model.entries import Grid
from tests.ledger.hutch import READER, frame_records, is_hit
from tests.ledger.test_tally import epoch, mark, take


def book_with(frames, captured=900):
    tally = EpochJoin(Grid.at(1000), READER)
    tally.apply_map([epoch(0, 0)], mark(captured))
    take(tally, frame_records(frames))
    return tally, tally.books[0]


@pytest.mark.parametrize("first", [300, 325, 337])
def test_most_of_fifty_milliseconds_count_wherever_the_slices_begin(first):
    assert book_with(np.arange(first, first + 26))[1].full_until == first + 26
    assert book_with(np.arange(first, first + 25))[1].full_until == 0


def test_a_trickle_of_newer_frames_does_not_make_a_result_fresh():
    assert book_with(np.r_[0:100, 150:900:2])[1].full_until == 100


def test_a_slice_that_was_full_when_it_began_is_no_fresher_for_frames_that_never_came():
    tally, book = book_with(np.arange(105), captured=105)
    tally.apply_map([epoch(0, 0)], mark(900))
    tally.fold()
    assert book.full_until == 105


@pytest.mark.parametrize("captured", [1005, 1900])
def test_a_few_frames_at_the_start_of_a_window_do_not_make_a_result_fresh(captured):
    assert book_with(np.r_[0:100, 1000:1005], captured)[1].full_until == 100


def test_hits_that_are_saved_later_than_their_blanks_show_that_the_centre_is_silent():
    frames, age = np.arange(900), RemoteAge(CaptureClock())
    tally, book = book_with(frames[~is_hit(frames)])
    assert age.age_s(book, 0.1, 0.0) == 0.1
    take(tally, frame_records(frames[is_hit(frames)]))
    assert age.age_s(book, 0.1, 0.0) >= 0.9
