"""A log's chores, off the path that saves: indexes and parity, trimming, and coming back from damage and disk errors.

A segment is removed only after what is kept of it is durable in another. Pixels are left out only if the archive has
just said that it holds them twice. Rows, peaks, outcomes and stored files are never left out, so results can be
rebuilt, and shed hits indexed, without the link.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from itertools import chain
from typing import NoReturn, TypeVar

import numpy as np

from beamloop.errors import Corrupt
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import Kind, Table
from beamloop.net.host import Disk
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch, parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import WORD_LASTS_S
from beamloop.storage.log import PROBE_NAME, Log
from beamloop.storage.segment import Segment
from beamloop.storage.segments.parity import PAGE_BYTES
from beamloop.storage.upkeep.archive_lag import ArchiveLag
from beamloop.storage.upkeep.retention import pinned_bytes, to_merge, to_trim

logger = logging.getLogger(__name__)
T = TypeVar("T")

PERIOD_S = 0.5
OPEN_PARITY_S = 5.0  # How often a segment that is slow to fill has its parity so far written down.
LONGEST_RETRY_S = 60.0
FAILURES_BEFORE_ALARM = 4  # Of one chore, in a row.
BATCHES_A_STEP = 512  # Of a rewrite. Many more at once would stall the loop, and so would collecting them.
# On a busy node a segment's chores take 0.12 s, mostly in waiting. One at a time, the disk would fill above 0.5 GB/s.
SEGMENTS_AT_ONCE = 8


class Upkeep:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._host, self._volumes = log.host, log.volumes
        self._trim_from = 0  # A place.
        self._word, self._word_at = BatchSet(), -math.inf  # The newest from the archive.
        self._had_word, self._archive_lag = False, ArchiveLag()
        self.trimmed_bytes = 0
        self._failures: dict[str, tuple[int, str]] = {}  # By chore: how many in a row, and the newest reason.
        self._retry_at, self._retry_s = 0.0, PERIOD_S  # For segments that withhold batches.
        # For each open segment, its size when its parity was last written down, and when.
        self._open_parity: dict[Segment, tuple[int, float]] = {}

    @property
    def archived(self) -> BatchSet:
        """What the archive holds twice. Nothing, unless it has said so lately."""
        return self._word if self._host.now() < self._word_at + WORD_LASTS_S else BatchSet()

    def hear_archive(self, archived: BatchSet, after_s: float) -> None:
        """The archive said this at some time after `after_s`, by this node's clock."""
        if 0 <= self._host.now() - after_s < WORD_LASTS_S:
            self._word, self._word_at = archived, after_s

    def alarms(self) -> list[Alarm]:
        return [
            Alarm(Code.DISK_FAULT, f"disk: {name} keeps failing ({reason}). Check or replace the disk.")
            for name, (count, reason) in self._failures.items()
            if count >= FAILURES_BEFORE_ALARM
        ]

    async def run(self) -> NoReturn:
        chores = {
            "Checking the disk": self._check_disk,
            "Sealing full segments": self.seal,
            "Writing parity": self._guard_open,
            "Trimming archived pixels": self._trim,
            "Rewriting damaged segments": self._renew,
            "Merging small segments": self._merge,
            "Summarising volumes": self._volumes.summarise,
            "Checking volumes": self._volumes.check_one,
        }
        while True:
            for name, chore in chores.items():
                try:
                    await chore()
                except (OSError, Corrupt) as error:
                    count = self._failures.get(name, (0, ""))[0] + 1
                    self._failures[name] = count, str(error)
                    level = logging.WARNING if count == FAILURES_BEFORE_ALARM else logging.DEBUG
                    logger.log(
                        level, "%s: %s failed, and will be tried again: %s", self._host.name, name, error
                    )
                else:
                    self._failures.pop(name, None)
            await asyncio.sleep(PERIOD_S)

    async def close(self) -> None:
        """At an orderly stop, write down the parity that is still in memory, and remove the spare files."""
        for segment in list(self._volumes.unsettled):
            if segment.parity and segment.size_bytes and not self._log.hung:
                with suppress(OSError):
                    await self._host.offload(
                        files.write_parity, self._host.disk, segment.name, segment.parity
                    )
        if self.trimmed_bytes and not self._log.hung:
            with suppress(OSError):
                await self._host.offload(self._host.disk.limit_spares, 0)

    async def _check_disk(self) -> None:
        log, disk = self._log, self._host.disk
        log.space.measure(await self._host.offload(_free_bytes, disk, log.space.room_for_spares_bytes))
        log.recent.expire(self._host.now())
        archived = self.archived
        if self._had_word != bool(archived):
            self._had_word = bool(archived)
            log.space.forget_trend()
        unarchived, now = log.whole - archived, self._host.now()
        keeps_up = self._archive_lag.is_short(unarchived, now) and bool(archived)
        log.space.observe(pinned_bytes(log.segments.root, unarchived), now, archive_keeps_up=keeps_up)
        if self._volumes.unreadable:
            await self._volumes.retry()
        if log.disk_error:
            await self._host.offload(disk.replace, PROBE_NAME, bytes(4096))
            await self._host.offload(disk.read, PROBE_NAME)
            log.clear_error()

    async def seal(self) -> None:
        await _each(self._seal, self._closed())

    async def _seal(self, segment: Segment) -> None:
        if segment.parity:
            await self._host.offload(files.finish, self._host.disk, segment.name, segment.parity)
            segment.parity = None
        if (entries := segment.unindexed) is not None and not segment.recovered:
            await self._host.offload(files.write_index, self._host.disk, segment.name, bytes(entries))
            if segment.unindexed is entries:
                segment.unindexed = None
                self._log.cache_index(segment, np.frombuffer(entries, files.ENTRY))
        if segment.settled:
            segment.batches, segment.whole = segment.batches.frozen(), segment.whole.frozen()
            self._volumes.unsettled.pop(segment, None)

    async def _guard_open(self) -> None:
        """Until then its parity is only in memory, and would end with this process."""
        now = self._host.now()
        self._open_parity = {
            one: self._open_parity.get(one, (0, now)) for one in self._volumes.open_segments.values()
        }
        for segment, (size_bytes, since) in self._open_parity.items():
            if segment.parity and segment.size_bytes > size_bytes and now >= since + OPEN_PARITY_S:
                written = segment.size_bytes, now
                await self._host.offload(files.write_parity, self._host.disk, segment.name, segment.parity)
                self._open_parity[segment] = written

    async def _trim(self) -> None:
        log = self._log
        while True:
            parts, self._trim_from = to_trim(
                log.segments.root,
                self._volumes.open_segments.values(),
                self._trim_from,
                self.archived,
                log.space.excess_bytes,
            )
            group = [part for part in parts if isinstance(part, Segment)]
            if parts and not group:
                await self._volumes.load(self._trim_from // files.VOLUME_PLACES)
            if group and log.space.writable_bytes < _room_to_trim(group):
                # Something else has filled the disk. Parity can be worked out again, and leaves room to trim one.
                for segment in group:
                    await self._host.offload(self._host.disk.remove, files.parity_name(segment.name))
                group = [min(group, key=lambda one: _room_to_trim([one]))]
            if not group or not await self._rewrite(group, pixels=False):
                return
            self.trimmed_bytes += sum(segment.pixel_bytes for segment in group)
            await self._check_disk()
            await self.seal()

    async def _renew(self) -> None:
        """After a failed sync, the page cache can show a later process bytes that never reached the disk."""
        segments = self._readable()
        if len(segments) == len(self._closed()):
            self._retry_s = PERIOD_S
        elif self._host.now() >= self._retry_at:
            segments, self._retry_s = self._closed(), min(1.5 * self._retry_s, LONGEST_RETRY_S)
            self._retry_at = self._host.now() + self._retry_s
        for segment in segments:
            if segment.recovered or segment.damaged:
                await self.renew(segment)

    async def renew(self, segment: Segment) -> bool:
        """Whether it could be written anew. An earlier try may have got as far as writing the new file."""
        return segment.stored_bytes < self._log.space.free_bytes and await self._rewrite(
            [segment], pixels=True, leaving_out=self._held_in_sound_files(segment.batches)
        )

    def _held_in_sound_files(self, batches: BatchSet) -> BatchSet:
        parts = self._log.segments.root.search(lambda part: part.whole.overlaps(batches))
        return BatchSet.union(
            one.whole for one in parts if isinstance(one, Segment) and not (one.recovered or one.damaged)
        )

    async def _merge(self) -> None:
        for number in self._volumes.changed():
            async with self._volumes.using(number) as segments:
                if group := to_merge(one for one in segments if not self._volumes.is_open(one)):
                    await self._rewrite(group, pixels=False)

    async def _rewrite(
        self, old: Sequence[Segment], *, pixels: bool, leaving_out: BatchSet | None = None
    ) -> bool:
        """False if a batch could not be read, and this node has no other copy. Nothing is removed then."""
        log, disk, read = self._log, self._host.disk, BatchSet()

        listed: dict[Segment, Table] = {}

        async def pack(segment: Segment) -> list[bytes]:
            packed, entries = [], listed.setdefault(segment, await log.entries(segment))
            entries = entries[~files.among(entries, leaving_out or BatchSet())]
            for first in range(0, len(entries), BATCHES_A_STEP):
                step = entries[first : first + BATCHES_A_STEP]
                of_files = (step["kind"] != Kind.FRAMES) & (step["pixel_bytes"] > 0)
                batches = await log.read_entries(segment, step[~of_files], pixels=pixels)
                batches += await log.read_entries(segment, step[of_files], pixels=True)
                read.update(BatchSet.of(batch.header.id for batch in batches))
                packed.append(
                    await self._host.offload(_pack, batches, BatchSet() if pixels else self.archived)
                )
            return packed

        for segment in filter(log.segments.__contains__, old):
            self._volumes.note_change(segment)  # So that it stays loaded.
        packed = list(chain.from_iterable(await _each(pack, old)))
        kept = log.batches | read
        if not all(segment in log.segments and segment.withheld <= kept for segment in old):
            return False
        name = log.new_name(files.place_of(old[0].name))
        new = (
            [await self._host.offload(files.write, disk, name, chain.from_iterable(map(parse_all, packed)))]
            if read
            else []
        )
        self._volumes.exchange([segment for segment in old if segment in log.segments], new)
        await _each(lambda segment: self._host.offload(files.recycle, disk, segment, listed[segment]), old)
        return True

    def _readable(self) -> list[Segment]:
        return [segment for segment in self._closed() if not segment.withheld]

    def _closed(self) -> list[Segment]:
        """The closed segments that are not settled."""
        return [segment for segment in self._volumes.unsettled if not self._volumes.is_open(segment)]


async def _each(work: Callable[[Segment], Awaitable[T]], segments: Sequence[Segment]) -> list[T]:
    """The results of `work`, which is done on several segments at once. After an error, none of it is still running."""
    results = []
    for first in range(0, len(segments), SEGMENTS_AT_ONCE):
        some = segments[first : first + SEGMENTS_AT_ONCE]
        for result in await asyncio.gather(*map(work, some), return_exceptions=True):
            if isinstance(result, BaseException):
                raise result
            results.append(result)
    return results


def _free_bytes(disk: Disk, spares_bytes: int) -> int:
    """Once the spare files take no more than this."""
    with suppress(OSError):
        disk.limit_spares(spares_bytes)
    return disk.free_bytes()


def _room_to_trim(segments: Sequence[Segment]) -> int:
    """For what is kept of them, with its index and parity."""
    return 2 * sum(one.size_bytes - one.pixel_bytes for one in segments) + PAGE_BYTES


def _pack(batches: Sequence[Batch], archived: BatchSet) -> bytes:
    kept = (batch.trimmed() if batch.header.id in archived else batch for batch in batches)
    return b"".join(part for batch in kept for part in batch.stored)
