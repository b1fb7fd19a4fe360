"""A threshold so low that noise makes hits gets a warning. One that only adds weak crystals does not."""

import numpy as np
import pytest

from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.publishing.warnings import warnings_of
from beamloop.model.alarms import WarningKind, kind_of
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import BatchId, Status
from tests.api.situations import situation_of
from tests.api.support import make_result
from tests.ledger.test_near_misses import GRID, READER, reduced


@pytest.mark.parametrize(
    ("weak", "weak_ones_index", "is_warned"), [(70, False, True), (70, True, False), (55, False, False)]
)
def test_weak_hits_that_do_not_index_need_attention_if_they_are_most_hits(weak, weak_ones_index, is_warned):
    records = reduced([4] * weak + [30] * 60, min_peaks=2)
    join, end = EpochJoin(GRID, READER), len(records.rows) + 1
    join.apply_map([Epoch(0, "steady", 1, 1, None, {"min_peaks": 2})], Watermark(1, end, end, 0.0, 1))
    (epoch_entries,) = join.entries_by_epoch
    join.take(BatchId(1, 0), records)
    join.fold()
    for page in map(epoch_entries.page, epoch_entries.windows):
        indexes = (page["n_peaks"] >= 12) | weak_ones_index
        page["status"] = np.where(indexes, Status.INDEXED, Status.FAILED)
    warnings = tuple(it for it in warnings_of(epoch_entries) if kind_of(it) == WarningKind.WEAK_HITS)
    conditions = situation_of(result=make_result(warnings=warnings)).conditions
    assert [(it.code, it.severity) for it in conditions] == [("false_hits", "warning")] * is_warned
