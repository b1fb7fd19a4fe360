"""Fetches stored batches in the order of their frames, forwards or backwards, one copy of each.

No index is needed. A writer numbers its batches as it saves them, so each stream is nearly in order already, and the
streams only have to be merged.
"""

import asyncio
import heapq
import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from itertools import islice
from typing import NamedTuple

from beamloop.errors import Refused, Unreachable
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.calls import Caller, expect
from beamloop.storage.batch import parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.bulk_fetch import CALL_TIMEOUT_S
from beamloop.storage.hedge import abandon, first_success
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, FetchBatches, Fetched
from beamloop.storage.streams import stream_kind

PIECE_BATCHES = 16
PIECE_ROWS = 2000  # A piece ends with the batch that passes this.
ROWS_A_FETCH = 8000
HEDGE_AFTER_S = 0.5
# Backfill puts old hits between new ones. So going backwards, outcomes are taken to be at most this much older than
# the piece that was saved after them.
OUTCOME_PIECE_S = 0.25

Piece = list[tuple[BatchId, Records]]
Position = Callable[[int, int], float]
"""From a run and a frame number to seconds of frames since the experiment began."""


class Reading(NamedTuple):
    """Where batches are fetched from, and in what order."""

    callers: Mapping[str, Caller]
    held: Mapping[str, BatchSet]  # By node. Together they hold all that is wanted.
    position: Position
    backwards: bool


class Merge:
    """Use it within `contextlib.closing`. Its calls raise `Unreachable` if no holder gives some batch."""

    def __init__(self, reading: Reading, wanted: BatchSet) -> None:
        self._sign = -1 if reading.backwards else 1
        self._streams = [
            _Stream(reading, BatchSet({stream: bounds.copy()}))
            for stream, bounds in sorted(wanted.bounds.items())
        ]
        self._next: list[tuple[float, int, Piece]] = []

    @property
    def reached(self) -> float:
        """The position of the next piece. Infinite, with the sign of the direction, once there is none."""
        return self._sign * (self._next[0][0] if self._next else math.inf)

    async def start(self) -> None:
        for number in range(len(self._streams)):
            await self._advance(number)

    async def take(self) -> Piece:
        """Empty at the end."""
        if not self._next:
            return []
        _, number, piece = heapq.heappop(self._next)
        await self._advance(number)
        return piece

    def close(self) -> None:
        for stream in self._streams:
            stream.close()

    async def _advance(self, number: int) -> None:
        if piece := await (stream := self._streams[number]).piece():
            heapq.heappush(self._next, (self._sign * stream.position, number, piece))


class _Stream:
    """The wanted batches of one stream, with the next fetch always under way."""

    def __init__(self, reading: Reading, wanted: BatchSet) -> None:
        self._callers, held, self._position_of, self._backwards = reading
        (self._stream,) = wanted.bounds
        self.position = -math.inf  # Of the newest frame in the last piece.
        self._held = {name: part for name, batches in held.items() if (part := wanted & batches)}
        self._sequences = _sequences(wanted, backwards=self._backwards)
        self._arrived: deque[tuple[BatchId, Records]] = deque()
        self._fetching = asyncio.create_task(self._fetch(PIECE_BATCHES))

    async def piece(self) -> Piece:
        if not self._arrived and (fetched := await self._fetching):
            self._arrived.extend(fetched)
            fitting = len(fetched) * ROWS_A_FETCH // (1 + sum(len(records.rows) for _, records in fetched))
            count = min(4 * len(fetched), fitting + 1, MAX_BATCHES_A_FETCH)
            self._fetching = asyncio.create_task(self._fetch(count))
        piece, rows, newest = list[tuple[BatchId, Records]](), 0, (-1, 0)
        while self._arrived and len(piece) < PIECE_BATCHES and rows < PIECE_ROWS:
            piece.append(self._arrived.popleft())
            if (records := piece[-1][1]).kind != Kind.CONTROL_LOG and len(records.rows):
                rows += len(records.rows)
                newest = max(newest, (records.run, records.rows["frame"].item(-1)))
        position = self._position_of(*newest)
        if self._backwards and stream_kind(self._stream) == Kind.OUTCOMES and self.position < math.inf:
            position = max(position, self.position - OUTCOME_PIECE_S)
        self.position = position
        return piece

    def close(self) -> None:
        abandon(self._fetching)

    async def _fetch(self, count: int) -> Piece:
        batches = [BatchId(self._stream, sequence) for sequence in islice(self._sequences, count)]
        found: dict[BatchId, Records] = {}
        while missing := [batch for batch in batches if batch not in found]:
            found.update(await self._fetch_some(missing))
        return [(batch, found[batch]) for batch in batches]

    async def _fetch_some(self, batches: list[BatchId]) -> Piece:
        async def fetch_from(name: str) -> Piece:
            packet = await self._callers[name].exchange(FetchBatches(batches), timeout_s=CALL_TIMEOUT_S)
            expect(packet, Fetched)
            if found := [(batch.header.id, batch.records()) for batch in parse_all(packet.payload)]:
                return found
            raise Refused("it has no readable copy")

        if not (holders := [name for name, held in self._held.items() if batches[0] in held]):
            raise Unreachable(f"No node that answers holds batch {batches[0]}.")
        name, found = await first_success(holders, fetch_from, HEDGE_AFTER_S, f"No node gave {batches[0]}")
        self._held = {name: self._held[name]} | self._held
        return found


def _sequences(batches: BatchSet, *, backwards: bool) -> Iterator[int]:
    order = -1 if backwards else 1
    for _, first, end in list(batches.ranges())[::order]:
        yield from range(first, end)[::order]
