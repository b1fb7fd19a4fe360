"""Which of a log's batches have rows in a range of frames.

An id never names other content, so what is noted here stays true whatever becomes of the segments. The index only
saves time: a batch that it does not know is in every answer, until it has been read and noted.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from typing import NamedTuple, NoReturn

import msgspec
import numpy as np
import xxhash

from beamloop.errors import Corrupt
from beamloop.model.records import ROW_TYPE, BatchId, Kind, Table
from beamloop.model.values import index_run, sheets_in
from beamloop.net.host import Disk
from beamloop.storage.batch import WITH_VALUES, Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.protocol import AskRange, InRange
from beamloop.storage.streams import of_streams, stream_kind

logger = logging.getLogger(__name__)

PAGE_SUFFIX = ".frames"
PAGE_SPANS = 8192
BLOCK_BATCHES = 64
MOST_SPANS_A_BLOCK = (
    8  # Outcomes of shed hits lie among those of new ones, so one span would cover the shift.
)
SAVE_EVERY_S = 10.0
SCAN_BYTES = 1 << 20
SCAN_SHARE = 0.05  # Of the time, for reading batches that are not known, while nobody asks.
_BUCKET_BITS = 10
_PAGE_START = b"BFRM\x01\x00\x00\x00"

# Some batches of this block have rows of this run from `low` to `high`, both included.
SPAN = np.dtype([(name, "<i8") for name in ("stream", "block", "run", "low", "high")])
# A span is cut into `_STEPS` equal steps. These are the first and the last that each batch of its block reaches.
_STEPS = 256
_REACH = np.dtype([("first", "u1", (BLOCK_BATCHES,)), ("last", "u1", (BLOCK_BATCHES,))])
_WHOLE_SPAN = bytes(BLOCK_BATCHES) + bytes([_STEPS - 1]) * BLOCK_BATCHES


class _Stored(msgspec.Struct, frozen=True):
    known: BatchSet
    spans: bytes
    reaches: bytes = b""  # A `_REACH` for each span. Files of release 0.4 and earlier have none.


@dataclass
class _Block:
    """What has been noted of one block's rows of one run since the last save."""

    buckets: set[int] = field(default_factory=set)
    # Each batch's place in the block, and its lowest and highest frame.
    batches: list[tuple[int, int, int]] = field(default_factory=list)

    def reach(self, low: int, high: int) -> bytes:
        """The `_REACH` of one of its spans. A batch outside the span gets a first step that lies beyond its last."""
        first, last = bytearray([_STEPS - 1]) * BLOCK_BATCHES, bytearray(BLOCK_BATCHES)
        for place, lowest, highest in self.batches:
            if lowest <= high and low <= highest:
                first[place], last[place] = _step(lowest, low, high), _step(highest, low, high)
        return bytes(first + last)


class _Page(NamedTuple):
    """What stays in memory about a file that is full."""

    known: BatchSet
    low: tuple[int, int]  # Run and frame.
    high: tuple[int, int]

    @classmethod
    def of(cls, stored: _Stored) -> "_Page":
        spans = np.frombuffer(stored.spans, SPAN)
        first, last = (spans[spans["run"] == run] for run in (spans["run"].min(), spans["run"].max()))
        low, high = (first["run"][0], first["low"].min()), (last["run"][0], last["high"].max())
        return cls(stored.known, (int(low[0]), int(low[1])), (int(high[0]), int(high[1])))


class FrameIndex:
    """Notes each batch as it is committed, and keeps the notes in numbered files, of which only the last changes."""

    def __init__(self, log: Log) -> None:
        self._log, self._host = log, log.host
        self._known = BatchSet()
        self._pages: dict[int, _Page] = {}
        self._number, self._last = 0, _Stored(BatchSet(), b"")
        self._new = BatchSet()  # Noted in `_blocks`, and not yet in `_last`.
        self._blocks = defaultdict[tuple[int, int, int], _Block](_Block)  # By stream, block and run.
        self._loaded, self._asked = asyncio.Event(), asyncio.Event()

    async def run(self) -> NoReturn:
        await self._load()
        self._log.listeners.append(self._note)
        self._loaded.set()
        save_at = self._host.now() + SAVE_EVERY_S
        while True:
            scanned = await self._scan()
            if (
                self._host.now() >= save_at
                or len(self._blocks) > PAGE_SPANS // 8
                or (scanned and not self._unknown())
            ):
                await self._save()
                save_at = self._host.now() + SAVE_EVERY_S
            if not scanned:
                self._asked.clear()
                await self._rest(save_at - self._host.now())

    async def answer(self, request: AskRange, _: memoryview) -> InRange:
        await self._loaded.wait()
        self._asked.set()
        # All of one instant. Whatever is committed after it is left out.
        held, unknown = self._log.batches.copy(), self._unknown()
        found = _matching(self._last, request) | _matching(self._unsaved(), request)
        for number, page in list(self._pages.items()):
            if page.low < request.end and request.first <= page.high:
                try:
                    found.update(await self._host.offload(_search, self._host.disk, number, request))
                except (OSError, Corrupt) as error:
                    logger.warning("%s: part of the frame index is made anew: %s", self._host.name, error)
                    self._pages.pop(number, None)
                    self._known -= page.known
                    unknown.update(page.known & held)
        return InRange((found & held) | unknown, len(unknown))

    def _unknown(self) -> BatchSet:
        return of_streams(
            self._log.batches - self._known, lambda stream: stream_kind(stream) != Kind.CONTROL_LOG
        )

    def _note(self, batches: Sequence[Batch]) -> None:
        for stored in batches:
            header, table, *_ = stored
            if (batch := header.id) in self._known:
                continue
            self._known.add(batch)
            self._new.add(batch)
            if header.kind != Kind.CONTROL_LOG and header.row_bytes:
                row_type = ROW_TYPE[header.kind]
                frames = np.frombuffer(table, row_type, header.row_bytes // row_type.itemsize)["frame"]
                self._note_frames(batch, header.run, frames)
            elif header.version == WITH_VALUES:  # They were given apart from their frames.
                for heading, lines in sheets_in(stored.split_table()[2]):
                    self._note_frames(batch, index_run(heading.key, heading.run), lines[heading.key])

    def _note_frames(self, batch: BatchId, run: int, frames: Table) -> None:
        number, place = divmod(batch.sequence, BLOCK_BATCHES)
        block = self._blocks[batch.stream, number, run]
        block.buckets.update((frames >> _BUCKET_BITS).tolist())
        block.batches.append((place, int(frames.min()), int(frames.max())))

    async def _scan(self) -> bool:
        """Reads some batches of an earlier release, or of the seconds before a restart. False if there are none."""
        if not (unknown := self._unknown()):
            return False
        began = self._host.now()
        batches = await self._log.read(unknown, pixels=False, max_bytes=SCAN_BYTES, oldest_first=True)
        self._note(batches)
        await self._rest((self._host.now() - began) / SCAN_SHARE)
        return bool(batches)

    async def _rest(self, seconds: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._asked.wait()

    def _unsaved(self) -> _Stored:
        spans = [(key, span) for key, block in self._blocks.items() for span in _spans(sorted(block.buckets))]
        return _Stored(
            self._new,
            np.array([(*key, *span) for key, span in spans], SPAN).tobytes(),
            b"".join(self._blocks[key].reach(*span) for key, span in spans),
        )

    async def _save(self) -> None:
        if not self._new:
            return
        last, new = self._last, self._unsaved()
        self._last = _Stored(last.known | new.known, last.spans + new.spans, last.reaches + new.reaches)
        self._new = BatchSet()
        self._blocks.clear()
        if not self._log.takes_rows:
            return
        with suppress(OSError):  # It is tried again with the next batches.
            await self._host.offload(_write, self._host.disk, self._number, self._last)
            self._close_if_full()

    def _close_if_full(self) -> None:
        if len(self._last.spans) >= PAGE_SPANS * SPAN.itemsize:
            self._pages[self._number] = _Page.of(self._last)
            self._number, self._last = self._number + 1, _Stored(BatchSet(), b"")

    async def _load(self) -> None:
        for number in count():
            try:
                stored = await self._host.offload(_read, self._host.disk, number)
            except Corrupt:
                continue
            except OSError:
                return
            self._known.update(stored.known)
            self._number, self._last = number, stored
            self._close_if_full()
            if self._number == number:
                return


def _spans(buckets: list[int]) -> Iterator[tuple[int, int]]:
    """The first and last frame of a few stretches that cover these buckets, which rise."""
    gaps = [(buckets[at] - buckets[at - 1], at) for at in range(1, len(buckets))]
    cuts = sorted(at for size, at in sorted(gaps, reverse=True)[: MOST_SPANS_A_BLOCK - 1] if size > 1)
    for first, end in zip([0, *cuts], [*cuts, len(buckets)], strict=True):
        if first < end:
            yield buckets[first] << _BUCKET_BITS, (buckets[end - 1] + 1 << _BUCKET_BITS) - 1


def _step(frame: int, low: int, high: int) -> int:
    """The step of a span that is nearest to this frame."""
    return (min(max(frame, low), high) - low) * _STEPS // (high + 1 - low)


def _matching(stored: _Stored, request: AskRange) -> BatchSet:
    spans, reaches = np.frombuffer(stored.spans, SPAN), np.frombuffer(stored.reaches, _REACH)
    runs, (end_run, end_frame) = spans["run"], request.end
    within = (runs > request.run) | ((runs == request.run) & (spans["high"] >= request.first_frame))
    within &= (runs < end_run) | ((runs == end_run) & (spans["low"] < end_frame))
    found = BatchSet()
    for (stream, block, run, low, high), reach in zip(spans[within].tolist(), reaches[within], strict=True):
        first = max(request.first, (run, low))[1]
        last = min(request.end, (run, high + 1))[1] - 1
        reaching = (reach["first"] <= _step(last, low, high)) & (reach["last"] >= _step(first, low, high))
        reaching &= reach["first"] <= reach["last"]
        if reaching.all():
            found.add_range(stream, block * BLOCK_BATCHES, (block + 1) * BLOCK_BATCHES)
            continue
        for place in np.flatnonzero(reaching).tolist():
            found.add(BatchId(stream, block * BLOCK_BATCHES + place))
    return found


def _search(disk: Disk, number: int, request: AskRange) -> BatchSet:
    return _matching(_read(disk, number), request)


def _name(number: int) -> str:
    return f"{number:06d}{PAGE_SUFFIX}"


def _read(disk: Disk, number: int) -> _Stored:
    data = disk.read(_name(number))
    if not data.startswith(_PAGE_START) or xxhash.xxh3_64_digest(data[:-8]) != data[-8:]:
        raise Corrupt(f"{_name(number)} has another version, or fails its checksum.")
    stored = msgspec.msgpack.decode(data[len(_PAGE_START) : -8], type=_Stored)
    reaches = stored.reaches or _WHOLE_SPAN * (len(stored.spans) // SPAN.itemsize)
    return _Stored(stored.known, stored.spans, reaches)


def _write(disk: Disk, number: int, stored: _Stored) -> None:
    body = _PAGE_START + msgspec.msgpack.encode(stored)
    disk.replace(_name(number), body, xxhash.xxh3_64_digest(body))
