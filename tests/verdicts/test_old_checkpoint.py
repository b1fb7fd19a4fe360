"""The file is what release 0.3.0 saved of `finished(review, 0, 0.1, seconds=8)`, once it was retired."""

from pathlib import Path

import pytest

from beamloop.ledger.judging.verdict_state import VerdictState
from tests.ledger.entries_by_epoch import GRID, finished


def test_an_epoch_from_a_checkpoint_of_0_3_0_is_the_reference_of_the_next():
    review = VerdictState(GRID)
    review.restore(0, (Path(__file__).parent / "checkpoint-0.3.0.bin").read_bytes())
    assert review.evidence(0).interval("hit_rate").value == pytest.approx(0.1, rel=0.03)
    verdict = finished(review, 1, 0.2, seconds=8).report().verdict
    assert (verdict.against, verdict.hit_rate, verdict.yield_) == (0, "better", "better")
