"""Hits that are shed count as taken, also in an epoch of which the centre has answered none."""

import numpy as np
import pytest

from beamloop.ledger.queries.summary import indexed_and_expected
from beamloop.model.records import BatchId
from tests.ledger.hutch import is_hit, is_indexable, outcome_records
from tests.ledger.test_empty_epochs import FRAMES, count, judged

HITS = {number: frames[is_hit(frames)] for number, frames in FRAMES.items()}


@pytest.mark.parametrize(("at_hutch", "index_rate"), [(True, 1.0), (False, 2 / 3)])
def test_they_count_at_the_rate_of_the_hutch_or_else_of_the_other_epochs(at_hutch, index_rate):
    join, judge = judged()
    count(join, judge)
    join.take(BatchId(2, 0), outcome_records(HITS[0]))
    while at_hutch and (chosen := judge.hutch.choose(100)):
        judge.hutch.note(*chosen, np.full(len(chosen[1]), 2.0).tolist())
    judge.note(join.fold())
    indexed, expected = indexed_and_expected(np.arange(len(join.entries_by_epoch)), judge)
    assert indexed == is_indexable(HITS[0]).sum()
    assert expected - indexed == pytest.approx(index_rate * len(HITS[2]), rel=0.03)
