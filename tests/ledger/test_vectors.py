"""Each hit is sent with the vectors of the record that counts, from the ring or from an edge node."""

import asyncio

import numpy as np
import pytest

from beamloop.ledger.indexing import vectors
from beamloop.ledger.indexing.stored_hits import StoredHits
from beamloop.storage.batch import Batch
from beamloop.storage.tables import pack_tables, unpack_tables
from tests.ledger.hutch import GEOMETRY, frame_records
from tests.ledger.test_join import epoch, join_of


class Edge:
    def __init__(self, batches, gone=()):
        self.batches, self.gone, self.fetched = batches, gone, []

    async def fetch_many(self, batches):
        self.fetched += batches
        held = [Batch.of(it, [self.batches[it.sequence]]) for it in batches if it.sequence not in self.gone]
        joined, parts = pack_tables(held)
        yield [unpack_tables(joined, b"".join(parts))]


def check(hits, frames, peaks=None):
    records = frame_records(frames, hit=True)
    peaks = records.details if peaks is None else peaks
    assert (hits.frames, hits.n_peaks) == (frames, records.rows["n_peaks"].tolist())
    assert np.allclose(hits.q, GEOMETRY.q(peaks["fs"], peaks["ss"]), atol=1e-6)


@pytest.mark.parametrize(("ring_peaks", "fetches"), [(10_000, 0), (2_501, 1)])
def test_hits_come_in_the_order_asked_for_also_once_the_ring_has_gone_round(monkeypatch, ring_peaks, fetches):
    monkeypatch.setattr(vectors, "RING_PEAKS", ring_peaks)
    edge = Edge([frame_records(np.arange(first, first + 30), hit=True) for first in range(0, 300, 30)])
    backlog = StoredHits(join_of([epoch(0, 0, 300)], None, *edge.batches), edge)
    for frames in ([299, 3, 250, 180, 4], list(range(29, -1, -1)), list(range(170, 300))):
        check(asyncio.run(backlog.vectors(0, frames)), frames)
    assert len(edge.fetched) == fetches


def test_a_hit_whose_batch_is_out_of_reach_is_left_out(monkeypatch):
    monkeypatch.setattr(vectors, "RING_PEAKS", 1000)
    edge = Edge([frame_records(np.arange(first, first + 30), hit=True) for first in range(0, 300, 30)], [1])
    backlog = StoredHits(join_of([epoch(0, 0, 300)], None, *edge.batches), edge)
    check(asyncio.run(backlog.vectors(0, [299, 35, 5])), [299, 5])


@pytest.mark.parametrize("order", [1, -1])
def test_of_two_records_the_winner_is_sent(order):
    winner, loser = frame_records([5], hit=True), frame_records([5], hit=True)
    loser.rows["checksum"], loser.details["fs"] = 1, 10
    backlog = StoredHits(join_of([epoch(0, 0, 10)], None, *[winner, loser][::order]), Edge([]))
    check(asyncio.run(backlog.vectors(0, [5])), [5], winner.details)
