"""The ledger says what the newest rows show, and offers the frames of one epoch to be drawn."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.ledger.queries import live_frames
from beamloop.ledger.queries.live_words import diagnose
from beamloop.ledger.queries.messages import LiveAnswer, LiveQuery
from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import BatchId, Kind, Records, RowFlag
from beamloop.storage.batch import Lot
from tests.ledger.hutch import READER, Hutch, frame_records

NO_RING, UNKNOWN = RowFlag.NO_SOLVENT, RowFlag.NO_SOLVENT | RowFlag.JET_UNKNOWN


@pytest.mark.parametrize(
    ("state", "columns"),
    [
        ("no_beam", {"monitor": 0, "background": 0}),
        ("dark", {"monitor": np.nan, "background": 0, "flags": NO_RING}),
        ("dark", {"background": 0}),
        ("no_jet", {"flags": NO_RING}),
        ("no_jet", {"flags": NO_RING, "n_found": [0, 0, 0, 8]}),
        ("jet_unknown", {"flags": UNKNOWN}),
        ("threshold", {"n_found": [0, 0, 0, 8]}),
        ("threshold", {"flags": UNKNOWN, "n_found": [0, 0, 0, 8]}),
        ("no_crystals", {"n_found": [0, 1, 0, 2]}),
        ("no_crystals", {"monitor": [0, 0, 0, 1]}),
        ("hits", {"n_found": [0, 8, 8, 30]}),
        ("hits", {"n_found": [0, 30], "background": 0}),
    ],
)
def test_each_reason_for_no_hits_has_its_own_words(state, columns):
    rows = frame_records(np.arange(100), hit=False).rows
    for name, values in columns.items():
        rows[name] = np.resize(values, 100)
    assert diagnose(rows[~(rows["monitor"] <= 0)], rows, 12, 0.05, sees_ring=True)[0] == state


def test_a_negative_monitor_is_not_said_to_read_zero():
    rows = frame_records(np.arange(100)).rows
    rows["monitor"] = -3.2
    assert diagnose(rows[:0], rows, 12, 0.05, sees_ring=True)[1].startswith("The monitor is negative")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N3179: a negative monitor counts as no beam.")
def test_bright_frames_with_a_negative_monitor_count_towards_the_hit_rate():
    records, epoch = frame_records(np.arange(100)), Epoch(0, "steady", 1, 0, None, {})
    records.rows["monitor"], records.rows["background"] = -3.2, 1.0
    assert (READER.marks(records, epoch, READER.vectors(records, epoch)) & Mark.USABLE).all()


def test_a_ring_beyond_the_detector_is_no_missed_jet():
    rows = frame_records(np.arange(100), hit=False).rows
    rows["flags"] = NO_RING
    assert "the jet cannot be seen" in diagnose(rows, rows, 12, 0.05, sees_ring=False)[1]


def test_the_view_follows_the_epochs_ignores_made_up_numbers_and_notices_a_stopped_detector():
    hutch = Hutch()

    async def view():
        return (await hutch.ask(LiveQuery(), LiveAnswer)).view

    async def story():
        await asyncio.sleep(2)
        assert (await view()).state == "hits"
        await hutch.log.save(frame_records(np.arange(100) + 10**9))
        hutch.change()
        await asyncio.sleep(2)
        recent = (await view()).recent
        assert recent.epoch == 1 and recent.frame < hutch.captured and recent.age_s < 0.5
        assert recent.at_least[0] == pytest.approx(recent.frame - hutch.epochs[1].first_frame, rel=0.03)
        assert recent.at_least[12] / recent.at_least[0] == pytest.approx(0.3, abs=0.02)
        assert {*recent.history.epoch} == {0, 1} and {*recent.history.ring} == {2.0}
        hutch.beam_on = False
        await asyncio.sleep(60)
        assert (await view()).words.startswith("No frames: none has been counted for 60 s")

    hutch.run(story)


def test_a_frame_is_offered_where_its_pixels_are_and_only_once_its_epoch_is_final():
    rows = frame_records(np.arange(6)).rows
    rows["pixel_bytes"] = 9
    whole = Lot(Records(Kind.FRAMES, 1, rows, None), [BatchId(7, 0), BatchId(7, 1)], [2, 4])
    ahead = Lot.of(BatchId(8, 0), Records(Kind.ROWS, 1, rows, None))
    epoch, nothing = Epoch(0, "steady", 1, 0, None, {}), np.empty(0, live_frames._FRAME)
    for lots in ([whole, ahead], [ahead, whole]):
        kept, [(_, final)] = live_frames._joined(nothing, lots, [(epoch, 3)], 100)
        assert final[["stream", "sequence", "row"]].tolist() == [(7, 0, 0), (7, 0, 1), (7, 1, 0)]
        _, [(_, final)] = live_frames._joined(kept, [], [(epoch, 6)], 4)
        assert final["frame"].tolist() == [2, 3, 4, 5]


def test_the_first_look_finds_frames_though_their_epoch_is_known_late(monkeypatch):
    def trailing(run, frame, *more, **named):
        return Watermark(run, max(frame - 2 * int(hutch.cluster.detector.rate_hz), 0), *more, **named)

    hutch = Hutch()
    hutch.cluster = replace(hutch.cluster, instrument=InstrumentConfig("", readback_lag_s=2.0))
    monkeypatch.setattr("tests.ledger.hutch.Watermark", trailing)

    async def story():
        await asyncio.sleep(3)
        assert (await hutch.ask(LiveQuery(), LiveAnswer)).view.state == "hits"

    hutch.run(story)


def test_the_words_on_a_transitions_frames_say_so():
    hutch = Hutch()

    async def story():
        hutch.change("transition")
        await asyncio.sleep(1)
        assert (await hutch.ask(LiveQuery(), LiveAnswer)).view.words.startswith(
            "Before the setting had settled"
        )

    hutch.run(story)
