"""Near misses are counted apart. They are never hits, whatever the order and the number of their records."""

from dataclasses import replace
from itertools import permutations

import numpy as np
import pytest

from beamloop.config.detector import DetectorConfig, Thresholds
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.page_cache import PLOTS_PAGE
from beamloop.ledger.counting.recount import Counts, Recount
from beamloop.ledger.counting.rules import row_rank
from beamloop.ledger.publishing.warnings import warnings_of
from beamloop.ledger.queries.answers import frames_in, pages_with, story
from beamloop.ledger.queries.live_words import diagnose
from beamloop.model.entries import Grid, Mark
from beamloop.model.epochs import SCREENING, Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.records import BatchId, Kind, are_near_misses
from beamloop.model.results import NearMisses
from beamloop.model.setups import Setup
from beamloop.science.reducer import Reducer
from tests.ledger.test_rechecks import CELL
from tests.science.frames import numbered
from tests.science.test_lower_energy import records_at, weak_hits_and_blanks
from tests.science.test_near_misses import GEOMETRY, patterns

GRID = Grid.at(20)
READER = FrameClassifier(GEOMETRY, CELL.text(), DetectorConfig("", GRID.rate_hz))


def reduced(spot_counts, first=1, min_peaks=30, in_doubt=False, has_room=True):
    reducer = Reducer(GEOMETRY, thresholds=Thresholds(min_peaks)).keeping(
        in_doubt=in_doubt, has_room=has_room
    )
    records = reducer.reduce(1, patterns(spot_counts), numbered(len(spot_counts), first))
    records.rows["reduction"] = 0
    return records


def counted(*batches):
    """The epoch of an epoch of these records. A recount must find its hits."""
    end_frame = max(int(records.rows["frame"].max()) for records in batches) + 1
    epoch = Epoch(0, "steady", 1, 1, end_frame, {}, screening=SCREENING)
    join, recount = EpochJoin(GRID, READER), Recount(READER, [epoch])
    join.apply_map([epoch], None)
    for sequence, records in enumerate(batches):
        join.take(BatchId(1, sequence), records)
        recount.add(BatchId(1, sequence), records)
        join.fold()
    totals = (epoch_entries := join.entries_by_epoch[0]).totals
    assert recount.counts() == [Counts(totals["included"], totals["hits"], 0, 0)]
    assert (totals["usable"], totals["disputed"], totals["to_recheck"]) == (totals["included"], 0, 0)
    return epoch_entries


def near_miss_warnings(epoch_entries):
    return [warning for warning in warnings_of(epoch_entries) if warning.startswith("near misses:")]


def test_results_count_near_misses_apart_and_the_kept_ones_can_be_found():
    epoch_entries = counted(
        reduced([20, 40, 0, 5], in_doubt=True), reduced([15] * 20, 5, has_room=False), reduced([20], 25)
    )
    assert (epoch_entries.totals["hits"], epoch_entries.near_misses) == (
        1,
        NearMisses(kept=3, not_kept=20, default_hits=22),
    )
    assert (
        EpochEntries.restored(epoch_entries.saved(), GRID, EpochJoin(GRID, READER).pages).near_misses
        == epoch_entries.near_misses
    )
    pages = pages_with(epoch_entries, "near-misses", 0)
    assert [
        frames_in(epoch_entries, page, epoch_entries.page(page), "near-misses").tolist() for page in pages
    ] == [
        [1, 4],
        [25],
    ]
    told = story(epoch_entries, 1, epoch_entries.page(0)[0], pending=False, nodes=())
    assert (told.hit, told.n_peaks, told.marks) == (False, 20, ("near_miss",))
    assert epoch_entries.page(PLOTS_PAGE)["frames"].tolist() == [1]


def test_a_near_miss_counts_as_kept_only_once_its_pixels_are_saved():
    whole = reduced([20])
    alone = replace(whole, kind=Kind.ROWS, bulk=b"")
    assert counted(alone).near_misses == NearMisses(0, 1, 1)
    assert counted(alone, whole).near_misses == counted(whole, alone).near_misses == NearMisses(1, 0, 1)


def test_of_several_records_of_a_frame_a_hit_wins_and_then_a_near_miss_that_was_kept():
    blank, hit, kept = reduced([8]), reduced([8], min_peaks=6), reduced([8], in_doubt=True)
    fewer_peaks = replace(kept, rows=kept.rows.copy(), details=kept.details[:7])
    fewer_peaks.rows["n_peaks"] = 7
    for checksum, records in enumerate([blank, kept, fewer_peaks, hit]):
        records.rows["checksum"] = checksum
    assert np.argsort(row_rank(np.r_[blank.rows, kept.rows, hit.rows], Kind.FRAMES)).tolist() == [2, 1, 0]
    for order in permutations([blank, kept, fewer_peaks]):
        assert counted(*order).near_misses == NearMisses(kept=1)
    for order in permutations([blank, kept, hit]):
        epoch_entries = counted(*order)
        assert (epoch_entries.totals["hits"], epoch_entries.near_misses) == (1, NearMisses())


@pytest.mark.parametrize(("has_room", "fate"), [(True, "12 are kept"), (False, "12 gave way to hits")])
def test_the_epoch_warns_when_its_settings_reject_many_crystals(has_room, fate):
    (warning,) = near_miss_warnings(counted(reduced([20] * 12 + [40] * 3, has_room=has_room)))
    assert "reject 12 frames" in warning and "accept 3." in warning and fate in warning


def test_neither_a_few_weak_crystals_nor_an_outage_give_that_warning():
    assert not near_miss_warnings(counted(reduced([20] * 12 + [40] * 60)))
    assert not near_miss_warnings(counted(reduced([5] * 30, in_doubt=True)))


@pytest.mark.parametrize(("knob_ev", "usable"), [(15000.0, True), (5000.0, False)], ids=["heard", "unheard"])
def test_a_near_miss_of_a_lower_energy_is_in_the_hit_rate_just_if_the_other_frames_are(knob_ev, usable):
    """The lane counts at 15 keV. Without the blanks and hits beside them, near misses would give a rate of zero."""
    records = records_at(15000, weak_hits_and_blanks(0.1, 5000))
    records.rows["reduction"], rows = 0, records.rows
    assert (
        are_near_misses(rows).any() and (rows["photon_ev"] == -15000).all()
    )  # A ledger of 0.6.0 goes by that.
    setup = Setup("", 12, 0.05, False, {"calibration.npz": "gains"})
    epoch = Epoch(
        0, "steady", 1, 0, 20, {"photon_ev": knob_ev}, setup=setup, indexing=Indexing(energy_from="frames")
    )
    reader = FrameClassifier(GEOMETRY, "", DetectorConfig("", 20))
    reader.geometries = {"": GEOMETRY.text()}
    marks = reader.marks(records, epoch, reader.vectors(records, epoch))
    assert (marks & Mark.USABLE.value != 0).tolist() == [usable] * len(rows)


def test_the_live_view_blames_a_mask_that_hides_the_crystals_and_not_the_sample():
    frames = patterns([25] * 8)
    frames[:, 200:] = patterns([0] * 8)[:, 200:]
    rows = Reducer(GEOMETRY, mask=np.indices(GEOMETRY.shape)[0] < 200).reduce(1, frames, numbered(8, 1)).rows
    state, words = diagnose(rows, rows, 12, 0.05, sees_ring=True)
    assert state == "threshold" and "The mask" in words
