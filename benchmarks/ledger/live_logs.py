"""Stand-ins for the logs of many edge nodes, in one process, for a machine too small to run the real ones in time.

Each block of frames becomes a batch on its lane's node and on the next, at the moment of its capture. Saved outcomes
are reported in the same way. Each batch is reported only once, so a ledger must be following from the start.
"""

import asyncio
import time
from contextlib import AsyncExitStack
from functools import partial

import numpy as np
import uvloop

from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.feed import until_next_delivery_s
from beamloop.storage.protocol import (
    AskHoldings,
    BatchSaved,
    Followed,
    FollowLog,
    Holdings,
    SaveBatch,
)
from benchmarks.ledger.ledger_rig import until
from benchmarks.ledger.made_up_log import answer_fetches, cut

BLOCKS_MADE_AT_ONCE = 32


def serve_live_logs(cluster, truth, lane_of, block_frames, began):
    nodes, held = cluster.nodes("edge"), BatchSet()
    unsent, followers, kept = [[] for _ in nodes], {}, {}

    def store(place, records):
        stream = 4 * place + records.kind
        held.add(batch := BatchId(stream, held.bounds.get(stream, [0])[-1]))
        kept[batch] = stored = b"".join(Batch.of(batch, [records]).parts())
        for holder in (place, (place + 1) % len(nodes)):
            unsent[holder].append(stored)
        return batch

    async def feed(place, request, connection):
        followers[place] = connection
        while followers[place] is connection:
            batches, unsent[place] = unsent[place], []
            connection.send(Followed(nodes[place].name, True), b"".join(batches))
            await asyncio.sleep(until_next_delivery_s(time.time(), max(request.pause_s, 0.005)))

    async def save(place, _, payload):
        return BatchSaved(store(place, Batch.parse(payload).records()))

    async def holdings(place, *_):
        return Holdings(nodes[place].name, held, held, BatchSet(), accepting=True)

    async def capture():
        await until(lambda: began.value)
        for first in range(0, len(lane_of), BLOCKS_MADE_AT_ONCE):
            places = lane_of[first : first + BLOCKS_MADE_AT_ONCE].tolist()
            bounds = block_frames * np.arange(first, first + len(places) + 1)
            records, row_ends, peak_ends = cut(
                truth.frames(np.arange(bounds[0], bounds[-1])), bounds, "n_peaks"
            )
            await asyncio.sleep(began.value + bounds[-1] / truth.rate_hz - time.monotonic())
            for n, place in enumerate(places):
                rows, peaks = (
                    records.rows[row_ends[n] : row_ends[n + 1]],
                    records.details[peak_ends[n] : peak_ends[n + 1]],
                )
                store(place, Records(Kind.FRAMES, 1, rows, peaks))

    async def serve():
        async with AsyncExitStack() as stack:
            for place, node in enumerate(nodes):
                router = Router()
                router.session(FollowLog, partial(feed, place))
                router.call(SaveBatch, partial(save, place))
                answer_fetches(router, kept.get)
                router.call(AskHoldings, partial(holdings, place))
                await stack.enter_async_context(host_in(cluster, node.name).listen(node.address, router))
            await capture()
            await asyncio.Future()

    uvloop.run(serve())
