"""The fold, as a pure function of records and the map."""

import math
from dataclasses import replace

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_entries import CHUNK_SLICES, EpochEntries
from beamloop.ledger.counting.epoch_join import OLDER_PAGES_A_FOLD, EpochJoin
from beamloop.ledger.counting.rules import row_rank
from beamloop.ledger.ledger_state import LedgerState
from beamloop.model.entries import Grid, Mark
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import OUTCOME, BatchId, Kind, Status, outcome_rank
from tests.ledger.hutch import RATE_HZ, READER, Hutch, frame_records, is_hit, outcome_records

GRID = Grid.at(100)


def epoch(number, first, end=None, run=1, **fields):
    return Epoch(number, "steady", run, first, end, {}, **fields)


def mark(frame, run=1):
    return Watermark(run, frame, frame, 0.0, 0)


def join_of(epochs, watermark, *batches):
    join = EpochJoin(GRID, READER)
    join.apply_map(epochs, watermark)
    take(join, *batches)
    return join


def take(join, *batches):
    for sequence, records in enumerate(batches):
        join.take(BatchId(7, sequence), records)
    return join.fold()


def included(join):
    return [epoch_entries.totals["included"] for epoch_entries in join.entries_by_epoch]


def test_a_row_waits_for_the_watermark_and_joins_by_frame_number():
    join = join_of([epoch(0, 0)], mark(30), frame_records(np.arange(100)))
    assert included(join) == [30]
    assert BatchId(7, 0) in join.unfolded()
    join.apply_map([epoch(0, 0, 42), epoch(1, 42)], mark(100))
    join.fold()
    assert included(join) == [42, 58]
    assert not join.unfolded()


def test_captured_comes_from_the_map_and_missing_only_after_the_resend_window():
    join = join_of([epoch(0, 0)], mark(200), frame_records(np.arange(0, 200, 2)))
    epoch_entries = join.entries_by_epoch[0]
    assert (epoch_entries.captured, epoch_entries.missing) == (200, 0)
    join.expire(Place(1, 100))
    assert epoch_entries.missing == 50


def test_runs_that_reuse_frame_numbers_are_kept_apart():
    epochs = [epoch(0, 0, 50), epoch(1, 0, run=2)]
    join = join_of(epochs, mark(20, run=2), frame_records(np.arange(50)), frame_records(np.arange(20), 2))
    assert included(join) == [50, 20]


def test_frames_beyond_the_last_reading_of_a_run_join_its_last_epoch_if_that_is_open_ended():
    epochs = [epoch(0, 0, 50), epoch(1, 0, run=2)]
    join = join_of(epochs, mark(0, run=2), frame_records(np.arange(260)))
    assert (included(join), join.strays) == ([50, 0], 210)
    epochs[0] = Epoch(0, "transition", 1, 0, 50, {})
    join = join_of(epochs, mark(0, run=2), frame_records(np.arange(260)))
    assert (included(join), join.strays) == ([50, 0], 210)
    epochs[0] = Epoch(0, "transition", 1, 0, 50, {}, open_ended=True)
    join = join_of(epochs, mark(0, run=2), frame_records(np.arange(260)), frame_records([10**12, -5]))
    assert (included(join), join.entries_by_epoch[0].captured, join.strays) == ([260, 0], 260, 2)


def test_frames_without_beam_or_of_another_reduction_are_counted_but_not_usable():
    records = frame_records(np.arange(50))
    records.rows["reduction"][10:], records.rows["monitor"][40:], records.rows["monitor"][20] = 3, 0, np.nan
    totals = join_of([epoch(0, 0, 50, reduction=3)], None, records).entries_by_epoch[0].totals
    assert [totals[name] for name in ("included", "other_reduction", "no_beam", "usable")] == [50, 10, 10, 30]


def test_two_different_frames_under_one_number_count_once_and_are_noticed():
    other = frame_records([3])
    other.rows["time_s"] += 61.234567
    epoch_entries = join_of([epoch(0, 0, 5)], None, frame_records([3]), frame_records([3])).entries_by_epoch[
        0
    ]
    assert (epoch_entries.totals["included"], epoch_entries.findings.conflicts) == (1, 0)
    epoch_entries = join_of([epoch(0, 0, 5)], None, frame_records([3]), other).entries_by_epoch[0]
    assert (epoch_entries.totals["included"], epoch_entries.findings.conflicts) == (1, 1)


FRAMES = st.integers(0, 12).map(lambda n: 19 * n)
ROWS = st.tuples(st.just("row"), FRAMES, st.booleans(), st.integers(0, 3) | st.just(2**32 - 1))
OUTCOMES = st.tuples(st.just("outcome"), FRAMES, st.booleans(), st.integers(0, 3))


def records_of(kind, frame, good, checksum):
    if kind == "row":
        records = frame_records([frame], hit=good)
    else:
        records = outcome_records([1 if good else 0])
        records = replace(records, rows=records.rows.copy())
    records.rows["frame"], records.rows["checksum"] = frame, checksum
    return records


@settings(deadline=None, max_examples=60)
@given(st.lists(ROWS | OUTCOMES, max_size=40), st.randoms(use_true_random=False))
def test_the_winner_is_the_lowest_rank_whatever_the_order_repeats_and_pace_of_the_map(events, random):
    join, watermark = join_of([epoch(0, 0)], mark(0)), 0
    shuffled = events + events[::3]
    random.shuffle(shuffled)
    for event in shuffled:
        watermark = min(250, watermark + random.randrange(30))
        join.apply_map([], mark(watermark))
        take(join, records_of(*event))
    join.apply_map([], mark(250))
    join.fold()
    epoch_entries, hits, indexed = join.entries_by_epoch[0], 0, 0
    for frame in range(0, 250, 19):
        entry = epoch_entries.entries(frame // GRID.slice_frames)[frame % GRID.slice_frames]
        rows = [records_of(*event).rows for event in events if event[:2] == ("row", frame)]
        outcomes = [records_of(*event).rows for event in events if event[:2] == ("outcome", frame)]
        outcome = min(outcomes, key=outcome_rank, default=np.zeros(1, OUTCOME))[0]
        assert (entry["status"], entry["outcome_checksum"]) == (outcome["status"], outcome["checksum"])
        assert bool(entry["marks"]) == bool(rows)
        if rows:
            row = min(rows, key=lambda it: row_rank(it, Kind.FRAMES))[0]
            assert (bool(entry["marks"] & Mark.HIT), entry["checksum"]) == (row["flags"], row["checksum"])
            hits += int(row["flags"])
            indexed += bool(row["flags"]) and outcome["status"] == Status.INDEXED
    assert (epoch_entries.totals["hits"], epoch_entries.totals["indexed"]) == (hits, indexed)
    assert epoch_entries.totals["included"] == len({event[1] for event in events if event[0] == "row"})


def test_a_squeezed_epoch_entries_still_takes_a_late_frame():
    join = join_of([epoch(0, 0, 250)], None, frame_records(np.arange(1, 250), hit=False))
    epoch_entries, before = join.entries_by_epoch[0], join.entries_by_epoch[0].slices.copy()
    assert epoch_entries.squeeze() and not epoch_entries.squeeze()
    take(join, frame_records([0], hit=False))
    assert (epoch_entries.slices[1:] == before[1:]).all() and epoch_entries.final


def test_a_checkpoint_of_a_long_epoch_renews_only_the_slices_that_changed():
    end = 3 * CHUNK_SLICES * GRID.slice_frames
    join = join_of([epoch(0, 0)], mark(end - 70), frame_records(np.arange(1, 50)))
    (epoch_entries,) = join.entries_by_epoch
    first = epoch_entries.saved()
    join.apply_map([], mark(end + 130))
    take(join, frame_records([0]), frame_records(np.arange(end, end + 100)))
    second = epoch_entries.saved()
    assert [old is new for old, new in zip(first.slices, second.slices, strict=False)] == [False, True, False]
    restored = EpochEntries.restored(second, GRID, join.pages)
    assert (restored.slices == epoch_entries.slices).all() and restored.totals == epoch_entries.totals


def test_a_brief_fold_takes_the_newest_frames_and_a_few_other_pages_and_later_ones_take_the_rest():
    frames = np.arange(10 * GRID.window_frames)
    batches = frame_records(frames), outcome_records(frames[is_hit(frames)])
    whole, brief = (
        join_of([epoch(0, 0)], mark(len(frames)), *batches),
        join_of([epoch(0, 0)], mark(len(frames))),
    )
    for sequence, records in enumerate(batches):
        brief.take(BatchId(7, sequence), records)
    brief.fold(1, older_pages=0)
    [entries], folds = brief.entries_by_epoch, 0
    assert (entries.included, entries.full_until, entries.totals["refined"]) == (
        GRID.window_frames,
        len(frames),
        0,
    )
    while brief.has_more:
        assert brief.waits_for_pages() and brief.unfolded()
        assert len({index // GRID.window_slices for index in brief.fold(1)[0]}) <= OLDER_PAGES_A_FOLD
        folds += 1
    assert folds == math.ceil(19 / OLDER_PAGES_A_FOLD) and not brief.unfolded()
    assert entries.slices.tobytes() == whole.entries_by_epoch[0].slices.tobytes()


def test_a_page_that_is_being_saved_stays_as_it_was_while_counting_goes_on():
    join = join_of([epoch(0, 0)], mark(50), frame_records(np.arange(20)))
    saving = join.pages.begin_saving()
    before = {key: page.tobytes() for key, page in saving.items()}
    take(join, frame_records(np.arange(20, 50)))
    assert {key: page.tobytes() for key, page in saving.items()} == before
    join.pages.end_saving(saved=True)
    assert np.count_nonzero(join.pages.begin_saving()[0, 0]["marks"]) == 50


def test_after_its_pause_a_slow_fold_goes_on_with_a_backlog_of_old_epochs():
    hutch, clock, size = Hutch(), [0.0], 10 * RATE_HZ

    (host := hutch.world.host("ledger0")).now = lambda: clock[0]
    state = LedgerState(host, hutch.cluster, READER)
    state.join.apply_map([epoch(n, n * size, (n + 1) * size) for n in range(12)], mark(12 * size))
    state.join.take(BatchId(7, 0), frame_records(np.arange(size)))
    state.folds_briefly, state.on_fold = True, lambda: clock.append(clock.pop() + 0.01)
    state.fold()
    while state.join.has_more:
        clock[0] += (pause_s := state.pause_before_more_s())
        assert pause_s >= state.fold_took_s
        state.fold()
    assert state.join.entries_by_epoch[0].included == size
