"""Two records under one frame number: a resend is no dispute, and disputed frames enter no verdict."""

from itertools import permutations

import numpy as np
import pytest

from beamloop.ledger import pages
from beamloop.ledger.tally import Tally
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from tests.ledger.hutch import READER, frame_records
from tests.ledger.test_tally import epoch, take, tally_of


def strays(frames):
    records = frame_records(frames, hit=True)
    records.rows["time_s"] -= 15.000001
    return records


def test_a_hit_that_another_reducer_has_reduced_again_is_the_same_frame():
    again = frame_records([3], hit=True)
    again.rows["n_hot"], again.rows["checksum"] = 1, 77
    book = tally_of([epoch(0, 0, 5)], None, frame_records([3], hit=True), again).books[0]
    assert (book.findings.conflicts, book.totals["usable_hits"]) == (0, 1)


def test_stray_hits_under_the_numbers_of_real_blanks_enter_no_verdict_in_any_order():
    resent = strays(np.arange(20))
    resent.rows["checksum"] = 5
    for batches in permutations([frame_records(np.arange(50), hit=False), strays(np.arange(20)), resent]):
        tally = tally_of([epoch(0, 0, 50)], None)
        for batch in batches:
            take(tally, batch)
        totals = tally.books[0].totals
        assert (totals["included"], totals["usable"], totals["usable_hits"]) == (50, 30, 0)


@pytest.mark.xfail(
    strict=True, reason="Of two records a hit beats a blank, and only their arrival tells them apart."
)
def test_stray_hits_are_not_among_an_epochs_hits():
    real = frame_records(np.arange(50), hit=False)
    assert tally_of([epoch(0, 0, 50)], None, strays(np.arange(20)), real).books[0].totals["hits"] == 0


def test_frames_that_are_scattered_over_a_leap_are_counted_within_bounded_memory():
    tally = Tally(Grid.at(10_000), READER)
    tally.chart([Epoch(0, "transition", 1, 0, 10**12, {}, leap=True)], None)
    take(tally, frame_records(np.arange(400) * 10**7, hit=False))
    for _ in range(10):
        assert tally.pages.resident_bytes < 3 * pages.SAVE_AT_BYTES
        tally.pages.begin_saving()
        tally.pages.end_saving(saved=True)
        tally.pages.evict()
        tally.pages.stored.discard(pages.BatchId(0, pages.PLOTS_PAGE))  # No keeper is here to load it.
        tally.pages.evict()
        tally.fold()
    assert tally.books[0].included == 400
