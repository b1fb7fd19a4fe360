"""A stand-in for an edge node's log that holds a whole shift, and makes each batch from its id.

Batches have the size that 4-megapixel frames give them, three hits on average, and are dealt to 16 writers in turn. One
in twenty is saved twice. Outcomes follow two seconds of frames later, in a batch for each 50 ms.
"""

import asyncio
from functools import lru_cache

import numpy as np
import uvloop

from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import (
    AskHoldings,
    BatchSaved,
    FetchBatches,
    Fetched,
    Followed,
    FollowLog,
    Holdings,
    SaveBatch,
)
from beamloop.storage.tables import FetchTables, pack_tables
from benchmarks.ledger.ledger_rig import Truth

HITS_A_BATCH = 3
WRITERS = 16
AGAIN_ONE_IN = 20
OUTCOME_S, OUTCOME_DELAY_BATCHES = 0.05, 40
AGAIN, OUTCOMES = 4 * WRITERS + Kind.FRAMES, int(Kind.OUTCOMES)  # Streams. Writer n has 4n + Kind.FRAMES.
BATCHES_MADE_AT_ONCE = 512
BATCHES_A_DELIVERY = 256


class Shift:
    def __init__(self, options):
        self.truth = Truth(options.seed, options.hits, options.rate)
        self.batch_frames = round(HITS_A_BATCH / options.hits)
        self._outcome_frames, self._answered = round(OUTCOME_S * options.rate), options.answered
        self._frames, self._outcomes = lru_cache(64)(self._make_frames), lru_cache(64)(self._make_outcomes)

    def held(self, frames):
        batches, blocks = BatchSet(), frames // self.batch_frames
        for writer in range(WRITERS):
            batches.add_range(4 * writer + Kind.FRAMES, 0, (blocks + WRITERS - 1 - writer) // WRITERS)
        batches.add_range(AGAIN, 0, blocks // AGAIN_ONE_IN)
        batches.add_range(
            OUTCOMES, 0, int(frames * self._answered) // self._outcome_frames - OUTCOME_DELAY_BATCHES
        )
        return batches

    def oldest(self, batches):
        """About a delivery's worth, in the order in which they were saved."""
        ranges = list(batches.ranges())
        end = min((self._first_frame(stream, first) for stream, first, _ in ranges), default=0)
        end += BATCHES_A_DELIVERY * self.batch_frames
        return [
            BatchId(stream, sequence)
            for stream, first, last in ranges
            for sequence in range(
                first, min(last, -(-(end - self._first_frame(stream, 0)) // self._step(stream)))
            )
        ]

    def stored(self, batch):
        size, make = (
            (self._outcome_frames, self._outcomes)
            if batch[0] == OUTCOMES
            else (self.batch_frames, self._frames)
        )
        lot, place = divmod(self._first_frame(*batch) // size, BATCHES_MADE_AT_ONCE)
        records, row_ends, detail_ends = make(lot)
        rows = records.rows[row_ends[place] : row_ends[place + 1]]
        details = records.details[detail_ends[place] : detail_ends[place + 1]]
        return b"".join(Batch.of(BatchId(*batch), [Records(records.kind, 1, rows, details)]).parts())

    def _step(self, stream):
        if stream == OUTCOMES:
            return self._outcome_frames
        return self.batch_frames * (AGAIN_ONE_IN if stream == AGAIN else WRITERS)

    def _first_frame(self, stream, sequence):
        return (
            sequence * self._step(stream)
            + (stream not in (AGAIN, OUTCOMES)) * (stream // 4) * self.batch_frames
        )

    def _make_frames(self, lot):
        bounds = self.batch_frames * np.arange(
            lot * BATCHES_MADE_AT_ONCE, (lot + 1) * BATCHES_MADE_AT_ONCE + 1
        )
        return cut(self.truth.frames(np.arange(bounds[0], bounds[-1])), bounds, "n_peaks")

    def _make_outcomes(self, lot):
        bounds = self._outcome_frames * np.arange(
            lot * BATCHES_MADE_AT_ONCE, (lot + 1) * BATCHES_MADE_AT_ONCE + 1
        )
        frames = np.arange(bounds[0], bounds[-1])
        return cut(self.truth.outcomes(frames[self.truth.draw(frames) < 1]), bounds, "n_crystals")


def cut(records, bounds, count):
    row_ends = np.searchsorted(records.rows["frame"], bounds)
    return records, row_ends.tolist(), np.r_[0, records.rows[count].cumsum(dtype=np.int64)][row_ends].tolist()


def answer_fetches(router, stored):
    """`stored` gives the bytes of a batch."""

    async def fetch(request, _):
        return Fetched(), [b"".join(map(stored, request.batches))]

    async def fetch_tables(request, _):
        return pack_tables([Batch.parse(stored(batch)) for batch in request.batches])

    router.call(FetchBatches, fetch)
    router.call(FetchTables, fetch_tables)


def serve_log(cluster, node, options, saved):
    """`saved.value` is the number of frames so far."""
    shift = Shift(options)

    async def feed(request, connection):
        while True:
            backlog = shift.held(saved.value) - request.have
            due = shift.oldest(backlog)
            connection.send(Followed(node.name, len(due) == len(backlog)), b"".join(map(shift.stored, due)))
            request.have.update(BatchSet.of(due))
            await connection.drain()
            await asyncio.sleep(0.01 * (len(due) == len(backlog)))

    async def holdings(*_):
        batches = shift.held(saved.value)
        return Holdings(node.name, batches, batches, BatchSet(), accepting=True)

    async def save(*_):
        """A ledger shows no result as final before it is saved. It is forgotten here."""
        return BatchSaved(BatchId(int(Kind.CONTROL_LOG), 0))

    async def serve():
        router = Router()
        router.session(FollowLog, feed)
        answer_fetches(router, shift.stored)
        router.call(AskHoldings, holdings)
        router.call(SaveBatch, save)
        async with host_in(cluster, node.name).listen(node.address, router):
            await asyncio.Future()

    uvloop.run(serve())
