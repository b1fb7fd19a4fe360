"""Which of a log's batches have rows in a range of frames.

An id never names other content, so what is noted here stays true whatever becomes of the segments. The index only
saves time: a batch that it does not know is in every answer, until it has been read and noted.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import count
from typing import NamedTuple, NoReturn

import msgspec
import numpy as np
import xxhash

from beamloop.errors import Corrupt
from beamloop.model.records import ROW_TYPE, Kind, Table
from beamloop.net.host import Disk
from beamloop.storage.batch import Batch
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


class _Stored(msgspec.Struct, frozen=True):
    known: BatchSet
    spans: bytes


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
        self._new = BatchSet()  # Noted in `_buckets`, and not yet in `_last`.
        self._buckets = defaultdict[tuple[int, int, int], set[int]](set)  # By stream, block and run.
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
                or len(self._buckets) > PAGE_SPANS // 8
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
        found = _blocks(np.frombuffer(self._last.spans + self._new_spans(), SPAN), request)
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
        return of_streams(self._log.batches - self._known, lambda stream: stream_kind(stream) != Kind.WITNESS)

    def _note(self, batches: Sequence[Batch]) -> None:
        for header, table, *_ in batches:
            if (batch := header.id) in self._known:
                continue
            self._known.add(batch)
            self._new.add(batch)
            if header.kind != Kind.WITNESS:
                row_type = ROW_TYPE[header.kind]
                frames = np.frombuffer(table, row_type, header.row_bytes // row_type.itemsize)["frame"]
                buckets = self._buckets[batch.stream, batch.sequence // BLOCK_BATCHES, header.run]
                buckets.update((frames >> _BUCKET_BITS).tolist())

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

    def _new_spans(self) -> bytes:
        spans = [(*key, *span) for key, buckets in self._buckets.items() for span in _spans(sorted(buckets))]
        return np.array(spans, SPAN).tobytes()

    async def _save(self) -> None:
        if not self._new:
            return
        self._last = _Stored(self._last.known | self._new, self._last.spans + self._new_spans())
        self._new = BatchSet()
        self._buckets.clear()
        if self._log.trouble:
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


def _blocks(spans: Table, request: AskRange) -> BatchSet:
    runs, (end_run, end_frame) = spans["run"], request.end
    within = (runs > request.run) | ((runs == request.run) & (spans["high"] >= request.first_frame))
    within &= (runs < end_run) | ((runs == end_run) & (spans["low"] < end_frame))
    found = BatchSet()
    for stream, block, *_ in spans[within].tolist():
        found.add_range(stream, block * BLOCK_BATCHES, (block + 1) * BLOCK_BATCHES)
    return found


def _search(disk: Disk, number: int, request: AskRange) -> BatchSet:
    return _blocks(np.frombuffer(_read(disk, number).spans, SPAN), request)


def _name(number: int) -> str:
    return f"{number:06d}{PAGE_SUFFIX}"


def _read(disk: Disk, number: int) -> _Stored:
    data = disk.read(_name(number))
    if not data.startswith(_PAGE_START) or xxhash.xxh3_64_digest(data[:-8]) != data[-8:]:
        raise Corrupt(f"{_name(number)} has another version, or fails its checksum.")
    return msgspec.msgpack.decode(data[len(_PAGE_START) : -8], type=_Stored)


def _write(disk: Disk, number: int, stored: _Stored) -> None:
    body = _PAGE_START + msgspec.msgpack.encode(stored)
    disk.replace(_name(number), body, xxhash.xxh3_64_digest(body))
