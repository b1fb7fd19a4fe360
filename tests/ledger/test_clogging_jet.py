"""What the ledger forecasts for a jet that keeps dropping out."""

import numpy as np
import pytest

from beamloop.ledger.summary import beam_time_needed_s
from beamloop.model.records import RowFlag
from tests.ledger.hutch import frame_records, outcome_records
from tests.ledger.test_insights import counted


def test_the_beam_time_needed_counts_the_dropouts_of_a_clogging_jet_once():
    frames = np.arange(20_000)
    off = frames % 400 < 280
    hit = ~off & (np.random.default_rng(1).random(len(frames)) < 0.4)
    blanks = frame_records(frames[~hit], hit=False)
    blanks.rows["flags"][off[~hit]] |= RowFlag.NO_SOLVENT.value
    batches = frame_records(frames[hit], hit=True), blanks, outcome_records(frames[hit])
    book, _, judge = counted(*batches, frames=len(frames))
    assert beam_time_needed_s(book, judge, book.totals["indexed"]).value == pytest.approx(20, rel=0.05)
