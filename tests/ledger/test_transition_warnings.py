"""A transition's frames are read with a distance and a cell that they may not have had."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.ledger.counting.page_cache import PLOTS_PAGE
from beamloop.ledger.publishing.warnings import warnings_of
from beamloop.ledger.queries.summary import summary_of
from beamloop.model.records import Reason, RowFlag
from tests.ledger.hutch import frame_records, outcome_records
from tests.ledger.test_insights import FRAMES, HITS, INSTRUMENT, counted, crystals


def failed_on_another_lattice():
    outcomes = outcome_records(HITS)
    rows = outcomes.rows.copy()
    rows["reason"][np.flatnonzero(rows["reason"])[::8]] = Reason.OTHER_LATTICE
    return frame_records(FRAMES), dataclasses.replace(outcomes, rows=rows)


def of_two_sizes():
    return frame_records(FRAMES), crystals(HITS, second_share=0.3)


def without_the_solvent_ring():
    records = frame_records(FRAMES)
    records.rows["flags"][:2000] |= RowFlag.NO_SOLVENT.value
    return (records,)


@pytest.mark.parametrize("batches", [failed_on_another_lattice, of_two_sizes, without_the_solvent_ring])
def test_what_a_moving_detector_mimics_is_warned_of_only_in_a_steady_epoch(batches):
    epoch_entries, join, judge = counted(*batches())
    assert warnings_of(epoch_entries)
    epoch_entries.epoch = replace(epoch_entries.epoch, kind="transition")
    assert warnings_of(epoch_entries) == ()
    summary = summary_of(epoch_entries, epoch_entries.page(PLOTS_PAGE), join, judge, INSTRUMENT, 10_000)
    assert (summary.cell, summary.second_form_share) == ({}, 0.0)


def test_a_fault_of_the_detector_is_warned_of_in_a_transition_too():
    records = frame_records(FRAMES)
    records.rows["n_dark_modules"] = 1
    epoch_entries = counted(records)[0]
    epoch_entries.epoch = replace(epoch_entries.epoch, kind="transition")
    assert [warning.partition(":")[0] for warning in warnings_of(epoch_entries)] == ["detector"]
