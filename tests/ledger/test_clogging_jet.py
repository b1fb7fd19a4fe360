"""What the ledger forecasts, and the timeline shows, for a jet that keeps dropping out."""

import numpy as np
import pytest

from beamloop.api.timeline import rates
from beamloop.ledger.leading.publisher import Publisher
from beamloop.ledger.queries.summary import beam_time_needed_s
from beamloop.model.records import RowFlag
from tests.ledger.hutch import frame_records, outcome_records
from tests.ledger.test_insights import counted


def clogging():
    """For 20 s the jet runs for 30% of the time, and then 40% of its frames are hits."""
    frames = np.arange(20_000)
    off = frames % 400 < 280
    hit = ~off & (np.random.default_rng(1).random(len(frames)) < 0.4)
    blanks = frame_records(frames[~hit], hit=False)
    blanks.rows["flags"][off[~hit]] |= RowFlag.NO_SOLVENT.value
    batches = frame_records(frames[hit], hit=True), blanks, outcome_records(frames[hit])
    return counted(*batches, frames=len(frames))


def test_the_timelines_points_agree_with_the_epochs_figure():
    epoch_entries, _, judge = clogging()
    hit_rate, _ = rates(Publisher._windows(None, epoch_entries, 0), epoch_entries.rate_hz)
    assert (hit_rate, judge.show(epoch_entries).hit_rate.value) == pytest.approx((0.12, 0.12), rel=0.05)


def test_the_beam_time_needed_counts_the_dropouts_once():
    epoch_entries, _, judge = clogging()
    assert beam_time_needed_s(epoch_entries, judge, epoch_entries.totals["indexed"]).value == pytest.approx(
        20, rel=0.05
    )
