"""Remote coverage depends on the records alone, and no further record lowers it."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.expiry_record import ExpiryRecord
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.ledger.upkeep.expiry import expiry_record_due
from tests.ledger.entries_by_epoch import GRID, Hand, flags
from tests.ledger.hutch import frame_records, is_hit, outcome_records
from tests.ledger.test_join import epoch, join_of, mark, records_of, take


def test_with_nothing_indexed_remote_coverage_is_zero_however_few_the_hits():
    hand = Hand(VerdictState(GRID))
    hand.capture(flags(0.02, 1))
    assert hand.epoch_entries.totals["covered"] == 0


def test_coverage_follows_the_sample_without_its_unanswered_hits_and_ends_at_every_frame():
    hand = Hand(VerdictState(GRID))
    hand.capture(np.r_[flags(0.6, 0.05), False])
    order = hand.sample.take(0, 500)
    hand.answer(order[1:150])
    without_first = hand.epoch_entries.totals["covered"]
    hand.answer(order[:1])
    assert hand.epoch_entries.totals["covered"] == without_first + 1
    assert abs(hand.epoch_entries.totals["covered"] - 500 * 150 / len(order)) < 30
    hand.answer(order[150:])
    assert hand.epoch_entries.totals["covered"] == 500


FRAMES = st.integers(0, 11)
EVENTS = st.tuples(st.sampled_from(["row", "row", "outcome"]), FRAMES, st.booleans(), st.integers(0, 2))
EXPIRY_RECORDS = st.integers(0, 2).map(
    lambda index: ExpiryRecord(Place(-1, 0), [(0, index, index + 1)]).records()
)


@settings(deadline=None, max_examples=100)
@given(st.booleans(), st.lists(EVENTS.map(lambda event: records_of(*event)) | EXPIRY_RECORDS, max_size=25))
def test_a_ledger_that_counts_again_finds_the_same_coverage_and_it_never_falls(blanks_first, batches):
    batches = [frame_records(np.arange(11), hit=False)] * blanks_first + batches
    join, covered = join_of([epoch(0, 0, 12)], None), 0
    for count, records in enumerate(batches, 1):
        take(join, records)
        before, covered = covered, join.entries_by_epoch[0].slices["covered"].copy()
        assert (covered >= before).all()
        again = join_of([epoch(0, 0, 12)], None, *batches[:count][::-1])
        assert (again.entries_by_epoch[0].slices["covered"] == covered).all()


def test_an_epoch_that_lacks_frames_is_final_only_by_a_expiry_record_and_a_whole_one_needs_none():
    frames = np.setdiff1d(np.arange(100), [52])
    records = frame_records(frames), outcome_records(frames[is_hit(frames)])
    join = join_of([epoch(0, 0, 48), epoch(1, 48, 100)], None, *records)
    assert [epoch_entries.final for epoch_entries in join.entries_by_epoch] == [True, False]
    assert expiry_record_due(join, Place(1, 48)) is None
    expiry_record = expiry_record_due(join, Place(1, 100))
    assert expiry_record == ExpiryRecord(Place(1, 100), [(1, 0, 1)], starts={1: Place(1, 48)})
    take(join, expiry_record.records())
    join.expire(join.expired)
    assert (join.entries_by_epoch[1].final, join.entries_by_epoch[1].missing) == (True, 1)
    assert expiry_record_due(join, Place(1, 100)) is None


def test_a_expiry_record_waits_for_the_map():
    join = join_of([epoch(0, 0)], mark(3), ExpiryRecord(Place(1, 0), [(1, 0, 1)]).records())
    assert join.unfolded()
    join.apply_map([epoch(0, 0, 5), epoch(1, 5)], mark(10))
    take(join, frame_records([5, 6], hit=False))
    assert (join.entries_by_epoch[1].totals["covered"], bool(join.unfolded())) == (2, False)


def test_a_slice_without_any_frame_is_not_finished_so_frames_that_come_after_all_wait_for_their_sample():
    join = join_of([epoch(0, 0, 5)], None)
    take(join, expiry_record_due(join, Place(1, 5)).records())
    join.expire(join.expired)
    assert join.entries_by_epoch[0].final
    take(join, frame_records(np.arange(5), hit=np.arange(5) == 2))
    assert join.entries_by_epoch[0].totals["covered"] == 0
