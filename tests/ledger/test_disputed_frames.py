"""Two records under one frame number: a resend is no dispute, and a disputed number is neither hit nor blank."""

import asyncio
import dataclasses
from itertools import permutations

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from beamloop.ledger.counting import page_cache
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.recount import Recount
from beamloop.ledger.counting.rules import disputed_frames, traits_of
from beamloop.ledger.queries.messages import FrameAnswer, FrameQuery, PlotsAnswer, PlotsQuery
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId
from beamloop.model.tags import Tagging
from beamloop.user_metrics.frames import Frames
from tests.ledger.hutch import READER, Hutch, frame_records, is_hit, is_indexable
from tests.ledger.test_audit import audit, map_of
from tests.ledger.test_history import run_epochs, slow_reading, until_read, wipe_ledger  # noqa: F401
from tests.ledger.test_join import epoch, join_of, take


def strays(frames):
    records = frame_records(frames, hit=True)
    records.rows["time_s"] -= 15.000001
    return records


def test_a_hit_that_another_reducer_has_reduced_again_is_the_same_frame():
    again = frame_records([3], hit=True)
    again.rows["n_hot"], again.rows["checksum"] = 1, 77
    epoch_entries = join_of([epoch(0, 0, 5)], None, frame_records([3], hit=True), again).entries_by_epoch[0]
    assert (epoch_entries.findings.conflicts, epoch_entries.totals["usable_hits"]) == (0, 1)


def test_stray_hits_under_the_numbers_of_real_blanks_enter_no_verdict_in_any_order():
    resent = strays(np.arange(20))
    resent.rows["checksum"] = 5
    for batches in permutations([frame_records(np.arange(50), hit=False), strays(np.arange(20)), resent]):
        join = join_of([epoch(0, 0, 50)], None)
        for batch in batches:
            take(join, batch)
        totals = join.entries_by_epoch[0].totals
        assert (totals["included"], totals["usable"], totals["usable_hits"]) == (50, 30, 0)


def test_stray_hits_are_not_among_an_epochs_hits():
    real = frame_records(np.arange(50), hit=False)
    assert (
        join_of([epoch(0, 0, 50)], None, strays(np.arange(20)), real).entries_by_epoch[0].totals["hits"] == 0
    )


def with_a_peak_less(frame):
    records = frame_records([frame], hit=True)
    records.rows["n_peaks"] -= 1
    return dataclasses.replace(records, details=records.details[:-1])


@pytest.mark.parametrize("n_hot", [1, 0], ids=["a hot pixel", "another pedestal"])
def test_a_resent_hit_in_which_another_reducer_has_found_other_peaks_stays_a_hit(n_hot):
    again = with_a_peak_less(3)
    again.rows["n_hot"] = n_hot
    totals = join_of([epoch(0, 0, 5)], None, frame_records([3], hit=True), again).entries_by_epoch[0].totals
    assert (totals["disputed"], totals["hits"], totals["usable_hits"]) == (0, 1, 1)


RECORDS = st.tuples(
    st.integers(1, 4),
    st.sampled_from(["blank", "hit", "other peaks"]),
    st.sampled_from([0, 0, 0, 0, 0, 1.5]),
    st.integers(0, 1),
    st.integers(0, 3),
)


@settings(deadline=None, max_examples=200)
@given(st.lists(RECORDS, min_size=1, max_size=14))
def test_the_ledger_the_recount_and_exports_find_the_same_disputes_in_any_order(drawn):
    batches, whole = [], epoch(0, 0, 5)
    recount = Recount(READER, [whole])
    for frame, kind, later_s, reduction, checksum in drawn:
        records = (
            with_a_peak_less(frame) if kind == "other peaks" else frame_records([frame], hit=kind == "hit")
        )
        records.rows["time_s"] += later_s
        records.rows["reduction"], records.rows["checksum"] = reduction, checksum
        recount.add(BatchId(1, len(batches)), records)
        batches.append(records)
    by_frame = {frame: [it for it in drawn if it[0] == frame] for frame, *_ in drawn}
    disputed = {frame for frame, its in by_frame.items() if len({it[2] for it in its}) > 1}
    hits = {frame for frame, kind, *_ in drawn if kind != "blank"} - disputed
    totals = join_of([whole], None, *batches).entries_by_epoch[0].totals
    assert (totals["included"], totals["hits"], totals["disputed"]) == (
        len(by_frame),
        len(hits),
        len(disputed),
    )
    assert recount.counts() == [(len(by_frame), len(hits), 0, 0, len(disputed), 0)]
    assert set(disputed_frames(traits_of(np.concatenate([it.rows for it in batches])))) == disputed


@pytest.mark.parametrize("state", ["open", "final"])
def test_stray_hits_that_were_published_and_indexed_are_taken_back(monkeypatch, state):
    monkeypatch.setattr("beamloop.user_metrics.frames.reader_for", lambda _: READER)
    hutch, (real, frames) = Hutch(ledgers=1), np.split(np.flatnonzero(is_hit(np.arange(400))), [60])
    hutch.epochs[0] = replace(hutch.epochs[0], tagging=Tagging(("a", "b"), "frame", (0, 1)), screening=2)
    hutch.unsent = lambda numbers: np.isin(numbers, frames)

    def check():
        result, window = hutch.seen.results[0], hutch.seen.windows(0)[0]
        assert result.edge.disputed == window.disputed == len(frames)
        assert (window.edge.included, window.hits, window.indexed) == (
            400,
            len(real),
            is_indexable(real).sum(),
        )
        assert result.edge.hits <= is_hit(np.arange(result.edge.coverage.captured)).sum() - len(frames)
        assert sum(tag.hits for tag in result.tags) == result.edge.hits

    async def story():
        await hutch.log.save(strays(frames))
        await run_epochs(hutch, *([2] if state == "open" else [2, 4]))
        before = hutch.seen.results[0]
        assert before.state == state and hutch.seen.windows(0)[0].hits_refined == len(real) + len(frames)
        await hutch.log.save(frame_records(frames, hit=False))
        await asyncio.sleep(1)
        check()
        assert (await audit(hutch)).agrees
        assert (await audit(hutch, {0: before})).agrees == (
            state == "open"
        )  # Only a final result must be whole.
        if (after := hutch.seen.results[0]).state == "final":
            wrong = replace(after, edge=replace(after.edge, hits=after.edge.hits + 1))
            assert not (await audit(hutch, {0: wrong})).agrees
        told = (await hutch.ask(FrameQuery(1, int(frames[0])), FrameAnswer)).story
        assert (told.state, told.hit, told.marks) == ("included", False, ("disputed",))
        second = await Frames(hutch.host, hutch.cluster, await map_of(hutch)).second_again(
            hutch.epochs[0], range(400)
        )
        sizes = [len(second.among(it, False)) for it in ("hits", "blanks")]
        assert (second.missing, sizes) == (0, [len(real), 400 - len(real) - len(frames)])
        await run_epochs(hutch, 4, 4, 4)
        await wipe_ledger(hutch)
        check()
        await until_read(hutch)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        check()
        monkeypatch.setattr("tests.ledger.test_history.READ_S", 0)  # Or the audit's calls would time out.
        assert (await audit(hutch)).agrees

    hutch.run(story)


def test_frames_that_are_scattered_over_a_leap_are_counted_within_bounded_memory():
    join = EpochJoin(Grid.at(10_000), READER)
    join.apply_map([Epoch(0, "transition", 1, 0, 10**12, {}, leap=True)], None)
    take(join, frame_records(np.arange(400) * 10**7, hit=False))
    for _ in range(10):
        assert join.pages.resident_bytes < 3 * page_cache.SAVE_AT_BYTES
        join.pages.begin_saving()
        join.pages.end_saving(saved=True)
        join.pages.evict()
        join.pages.stored.discard(
            page_cache.BatchId(0, page_cache.PLOTS_PAGE)
        )  # No keeper is here to load it.
        join.pages.evict()
        join.fold()
    assert join.entries_by_epoch[0].included == 400


def test_a_stray_that_was_drawn_leaves_the_plots_once_it_is_disputed():
    hutch, (real, frames) = Hutch(ledgers=1), np.split(np.flatnonzero(is_hit(np.arange(400))), [60])
    hutch.unsent = lambda numbers: np.isin(numbers, frames) | (numbers >= 400)

    async def story():
        await hutch.log.save(strays(frames))
        await run_epochs(hutch, 2, 1)
        for disputed in 0, 10, len(frames):
            if disputed:
                await hutch.log.save(frame_records(frames[:disputed], hit=False))
            await asyncio.sleep(1)
            plots = (await hutch.ask(PlotsQuery(0), PlotsAnswer)).plots
            assert plots.frames_drawn == len(real) + len(frames) - disputed

    hutch.run(story)


@pytest.mark.xfail(strict=True, reason="Only `time_s` tells a stray from a frame that was reduced twice.")
def test_a_stray_hit_with_the_time_of_a_real_blank_is_no_hit():
    stray, real = (frame_records([3], hit=it) for it in (True, False))
    stray.rows["background"] *= 3
    assert join_of([epoch(0, 0, 5)], None, stray, real).entries_by_epoch[0].totals["hits"] == 0
