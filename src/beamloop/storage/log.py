"""One node's log of batches.

A batch is in `batches`, is told to listeners, and its `append` returns, only after a sync that covers it has
succeeded. Appends that arrive during one sync share the next. Every start opens a new segment, and so does
every failed write, because a second sync of the same file may report success for bytes that the kernel has
dropped.
"""

import asyncio
import logging
from collections import OrderedDict
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

import numpy as np

from beamloop.errors import Corrupt, Refused
from beamloop.model.records import BatchId, Kind, Table
from beamloop.net.host import Host
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import ENTRY, SEGMENT_SUFFIX, Segment
from beamloop.storage.space import Space

log = logging.getLogger(__name__)

MAX_WAITING_BYTES = 512 << 20  # Beyond it, appends are refused.
MAX_READ_BATCHES = 256
MAX_LISTED_BATCHES = 512
CACHED_INDEXES = 32


class Log:
    def __init__(self, host: Host, quota_bytes: int | None = None) -> None:
        self.host = host
        self.space = Space(quota_bytes)
        self.segments: list[Segment] = []  # Oldest first.
        self.open_segment: Segment | None = None
        self.unreadable: list[str] = []  # Files that nothing is vouched for in, until `load` succeeds.
        self.batches = BatchSet()
        self.whole = BatchSet()
        self.listeners: list[Callable[[list[Batch]], None]] = []  # Told of new batches, without their pixels.
        self.disk_error = ""  # While it is set, appends are refused. `upkeep` clears it.
        self.mended_batches = 0
        self.damaged_batches = 0  # Beyond mending.
        self.sync_s = 0.0
        self._waiting: list[tuple[Sequence[Batch], asyncio.Future[str]]] = []
        self._waiting_bytes = 0
        self._arrived = asyncio.Event()
        self._indexes: OrderedDict[str, Table] = OrderedDict()
        self._next_place = 0

    @property
    def trouble(self) -> str:
        """Why frames should go elsewhere for now. Empty if nothing is wrong."""
        return self.disk_error or self.space.trouble

    async def open(self) -> None:
        sizes = await self.host.offload(self.host.disk.sizes)
        with suppress(OSError):
            for name in files.orphans(list(sizes)):
                await self.host.offload(self.host.disk.remove, name)
        self.unreadable = sorted(name for name in sizes if name.endswith(SEGMENT_SUFFIX))
        self._next_place = max(map(files.place_of, self.unreadable), default=-1) + 1
        self.space.free_bytes = await self.host.offload(self.host.disk.free_bytes)
        await self.load()

    async def load(self) -> None:
        names = list(self.unreadable)
        loaded, failed = await self.host.offload(self._load, names)
        self.unreadable = [name for name in self.unreadable if name in failed or name not in names]
        self.exchange([], loaded)

    async def append(self, batches: Sequence[Batch]) -> None:
        """Returns once they are durable. Raises `Refused` if that is not known. Those already held are
        skipped.
        """
        new = [batch for batch in batches if not self._holds(batch)]
        if not new:
            return
        size_bytes = sum(batch.header.size_bytes for batch in new)
        frames = any(batch.header.kind == Kind.FRAMES for batch in new)
        if reason := self.disk_error or self.space.refusal(self._waiting_bytes + size_bytes, frames=frames):
            raise Refused(reason)
        if self._waiting_bytes > MAX_WAITING_BYTES:
            raise Refused("The disk is too slow for what it is given.")
        self._waiting.append((new, failure := asyncio.get_running_loop().create_future()))
        self._waiting_bytes += size_bytes
        self._arrived.set()
        if reason := await asyncio.shield(failure):
            raise Refused(reason)

    async def commit_forever(self) -> NoReturn:
        while True:
            await self._arrived.wait()
            self._arrived.clear()
            if self.open_segment and self.open_segment.damaged:
                self.open_segment = None
            if not self._waiting:
                continue
            group, self._waiting = self._waiting, []
            batches = [batch for part, _ in group for batch in part]
            reason = self.disk_error or await self._commit(batches)
            self._waiting_bytes -= sum(batch.header.size_bytes for batch in batches)
            for _, failure in group:
                failure.set_result(reason)
            del group, batches

    async def read(
        self, wanted: BatchSet, *, pixels: bool, max_bytes: int, oldest_first: bool = False
    ) -> list[Batch]:
        """Checked copies of some of `wanted`: at least one, if there is any. With `pixels`, only whole ones."""
        found: list[Batch] = []
        while wanted := wanted & (self.whole if pixels else self.batches):
            segment, entries = await self.choose(
                wanted, pixels=pixels, max_bytes=max_bytes, oldest_first=oldest_first
            )
            batches = await self.read_entries(segment, entries, pixels=pixels)
            found += batches
            max_bytes -= sum(batch.header.size_bytes for batch in batches)
            if max_bytes <= 0 or len(found) >= MAX_READ_BATCHES:
                break
            wanted -= BatchSet.of(batch.header.id for batch in batches)
        return found

    async def choose(
        self, wanted: BatchSet, *, pixels: bool, max_bytes: int, oldest_first: bool = False
    ) -> tuple[Segment, Table]:
        """The first few of `wanted` in the newest segment that has any. There must be one."""
        order = self.segments if oldest_first else reversed(self.segments)
        segment = next(one for one in order if (one.whole if pixels else one.batches).overlaps(wanted))
        return segment, await self.choose_in(segment, wanted, pixels=pixels, max_bytes=max_bytes)

    async def choose_in(self, segment: Segment, wanted: BatchSet, *, pixels: bool, max_bytes: int) -> Table:
        entries = await self.entries(segment)
        chosen = files.among(entries, wanted & (segment.whole if pixels else segment.batches))
        entries = entries[np.flatnonzero(chosen & entries["whole"] if pixels else chosen)[:MAX_READ_BATCHES]]
        sizes = entries["table_end"].astype(np.int64) + entries["pixel_bytes"] * pixels
        return entries[: np.searchsorted(np.cumsum(sizes), max_bytes) + 1]

    async def read_entries(self, segment: Segment, entries: Table, *, pixels: bool) -> list[Batch]:
        """What can be neither read nor mended is left out, and no longer vouched for."""
        try:
            batches, n_mended, certain = await self.host.offload(
                files.read_entries, self.host.disk, segment, entries, pixels
            )
        except (OSError, Corrupt) as error:
            self._set_aside(segment, error)
            return []
        found = [batch for batch in batches if batch]
        if n_mended or len(found) < len(batches):
            self._note_damage(segment, n_mended)
        if len(found) < len(batches):
            await self._forget(segment, entries[[batch is None for batch in batches]], certain)
        return found

    async def sizes(self, wanted: BatchSet) -> list[tuple[BatchId, int]]:
        """Of those that lie whole in the oldest segment that has any."""
        segment = next((one for one in self.segments if one.whole.overlaps(wanted)), None)
        if segment is None:
            return []
        entries = await self.entries(segment)
        entries = entries[files.among(entries, wanted & segment.whole) & entries["whole"]][
            :MAX_LISTED_BATCHES
        ]
        return [(BatchId(one[0], one[1]), one[3] + one[4]) for one in entries.tolist()]

    async def entries(self, segment: Segment) -> Table:
        """None, if its index cannot be read. It is then set aside."""
        if segment.unindexed is None and segment.name not in self._indexes:
            try:
                entries = await self.host.offload(files.read_index, self.host.disk, segment.name)
            except (OSError, Corrupt) as error:
                self._set_aside(segment, error)
                return np.empty(0, ENTRY)
            self.cache_index(segment, entries)
        if segment.unindexed is not None:
            return np.frombuffer(bytes(segment.unindexed), ENTRY)
        self._indexes.move_to_end(segment.name)
        return self._indexes[segment.name]

    def cache_index(self, segment: Segment, entries: Table) -> None:
        self._indexes[segment.name] = entries
        self._indexes.move_to_end(segment.name)
        if len(self._indexes) > CACHED_INDEXES:
            self._indexes.popitem(last=False)

    def exchange(self, old: Sequence[Segment], new: Sequence[Segment]) -> None:
        """Stop using some segments and start using others, in one step."""
        self.segments = sorted(
            [*(one for one in self.segments if one not in old), *new], key=lambda one: one.name
        )
        if self.open_segment in old:
            self.open_segment = None
        self.space.used_bytes = sum(one.stored_bytes for one in self.segments)
        self._recount(BatchSet.union(one.batches for one in old))
        for one in new:
            self.batches.update(one.batches)
            self.whole.update(one.whole)

    def new_name(self, place: int) -> str:
        return files.segment_name(place, self.host.random.getrandbits(64))

    def _recount(self, doubtful: BatchSet) -> None:
        """Some segment no longer holds these, but another may."""
        self.batches -= doubtful
        self.whole -= doubtful
        for one in self.segments:
            if one.batches.overlaps(doubtful):
                self.batches.update(one.batches)
                self.whole.update(one.whole)

    def _holds(self, batch: Batch) -> bool:
        return batch.header.id in (self.whole if batch.header.whole else self.batches)

    async def _commit(self, batches: list[Batch]) -> str:
        segment = self.open_segment
        if segment is None:
            segment = self.open_segment = Segment.empty(self.new_name(self._next_place))
            self.segments.append(segment)
            self.space.grow(segment.stored_bytes)
            self._next_place += 1
        began, stored_bytes = self.host.now(), segment.stored_bytes
        try:
            await self.host.offload(self._write, segment, batches)
        except OSError as error:
            self.disk_error = f"The disk failed a write ({error.strerror or error}). Check or replace it."
            log.warning("%s: %s", self.host.name, self.disk_error)
            self.open_segment = None
            return self.disk_error
        if segment is not self.open_segment:
            return "The disk failed a read of the file that was being written."
        self.sync_s += 0.1 * (self.host.now() - began - self.sync_s)
        for batch in batches:
            segment.grow(header := batch.header)
            self.batches.add(header.id)
            if header.whole:
                self.whole.add(header.id)
        self.space.grow(segment.stored_bytes - stored_bytes)
        if segment.size_bytes >= self.space.segment_bytes:
            self.open_segment = None
        tables = [batch.without_pixels() for batch in batches] if self.listeners else []
        for listener in self.listeners:
            listener(tables)
        return ""

    def _write(self, segment: Segment, batches: list[Batch]) -> None:
        parts = [part for batch in batches for part in batch.parts()]
        self.host.disk.append(segment.name, *parts)
        self.host.disk.sync(segment.name)
        if segment.parity:
            segment.parity.add(parts)

    def _load(self, names: list[str]) -> tuple[list[Segment], set[str]]:
        loaded, failed = [], set()
        sizes = self.host.disk.sizes()
        for name in filter(sizes.__contains__, names):
            try:
                loaded.append(files.load(self.host.disk, name, sizes[name]))
            except OSError as error:
                log.warning("%s: cannot vouch for %s: %s", self.host.name, name, error)
                failed.add(name)
        return loaded, failed

    def _note_damage(self, segment: Segment, n_mended: int) -> None:
        if not segment.damaged:
            log.warning("%s: %s is damaged, and will be written anew", self.host.name, segment.name)
        segment.damaged = True
        self.mended_batches += n_mended
        self._arrived.set()  # To close it, if it is open.

    async def _forget(self, segment: Segment, missing: Table, certain: bool) -> None:
        reason = "cannot be mended" if certain else "cannot be read for now"
        log.warning("%s: %d batches in %s %s", self.host.name, len(missing), segment.name, reason)
        entries, ids = await self.entries(segment), files.ids_of(missing)
        if segment not in self.segments:
            return
        self.damaged_batches += len(ids - segment.withheld)
        if certain:
            entries = entries[~np.isin(entries["offset"], missing["offset"])]
            segment.unindexed = bytearray(entries.tobytes())
            segment.withheld -= ids
        else:
            segment.withheld |= ids
        segment.batches, segment.whole, segment.pixel_bytes = BatchSet(), BatchSet(), 0
        segment.include(entries[~files.among(entries, segment.withheld)])
        self._recount(ids)

    def _set_aside(self, segment: Segment, error: Exception) -> None:
        if segment in self.segments:
            log.warning("%s: cannot vouch for %s: %s", self.host.name, segment.name, error)
            self.exchange([segment], [])
            self.unreadable.append(segment.name)
            self._indexes.pop(segment.name, None)
            if isinstance(error, OSError) and not isinstance(error, FileNotFoundError):
                self.disk_error = f"The disk failed a read ({error.strerror}). Check or replace it."
