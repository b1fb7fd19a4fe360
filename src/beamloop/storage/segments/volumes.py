"""Keeping a log's catalog true to its disk, with only the volumes that are in use in memory.

A volume is the segments of 1,024 places. The first lies in the node's folder itself, as all did before 0.3, and each
later one in a folder of its own. Once such a one has stopped changing it gets a summary, and can then be unloaded.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from itertools import islice

from beamloop.net.host import Disk, Host
from beamloop.storage import segment as files
from beamloop.storage.segment import SEGMENT_SUFFIX, Segment
from beamloop.storage.segments import summary
from beamloop.storage.segments.catalog import Catalog, Group, Part, volume_holding

log = logging.getLogger(__name__)

LOADED_VOLUMES = 4  # Of those with a summary.
# A folder's stamp may have a resolution of seconds, and must differ from that of any later change.
QUIET_S = 3.0
CHECK_EVERY_S = 2.0
READERS_AT_START = 16  # They wait for the disk together.
VOLUMES_A_ROUND = 4
RETRIED_A_ROUND = 16  # Segments. Each is read in full.


class Volumes:
    """Loads, summarises and unloads. A `Segment` that is kept across a wait may have left the catalog by then."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self.catalog = Catalog()
        self.open_segments: dict[int, Segment] = {}  # By the committer that appends to each.
        self.next_place = 0
        # Files and folders that nothing is advertised in, until `retry` succeeds. The dictionaries are ordered sets.
        self.unreadable: dict[str, None] = {}
        self.unsettled: dict[Segment, None] = {}  # All that are open, or that upkeep has work on.
        self._changed_at: dict[int, float] = {}  # Volumes that have no summary yet.
        self._unloadable: dict[int, None] = {}  # The one that was used last is last.
        self._in_use: Counter[int] = Counter()
        self._loading: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._checked = 0, 0.0  # Which volume, and when.

    async def open(self) -> None:
        host = self._host
        loose = await host.offload(self._list, "")
        numbers = sorted(map(int, filter(files.is_volume, await host.offload(host.disk.folders))))
        # Before 0.3 every segment lay in the node's folder. A volume with such a one has no summary, and stays loaded.
        without_summary = {*map(files.volume_of, loose), *numbers[-1:]}
        due = [number for number in numbers if number not in without_summary]
        parts = [due[first::READERS_AT_START] for first in range(min(READERS_AT_START, len(due)))]
        for heads in await asyncio.gather(*(host.offload(self._read_heads, part) for part in parts)):
            for number, head in heads.items():
                self.catalog.put(number, head.volume(number))
        places = [*map(files.place_of, loose), *(number * files.VOLUME_PLACES for number in numbers)]
        self.next_place = max(places, default=-1) + 1
        for number in numbers:
            if number not in self.catalog.volumes:
                await self._load_folder(number)
                # A folder that was copied has lost every summary, and all its volumes would not fit into memory.
                if number not in without_summary:
                    with suppress(OSError):
                        await self._summarise(number)
        self._take(*await host.offload(self._load, loose))

    async def find(self, test: Callable[[Part], object], *, oldest_first: bool) -> Segment | None:
        """The first segment that passes. `test` must pass each group that such a one lies in."""
        while part := next(self.catalog.root.search(test, oldest_first=oldest_first), None):
            if isinstance(part, Segment):
                self._note_use(files.volume_of(part.name))
                return part
            await self.load(part.first // files.VOLUME_PLACES)
        return None

    async def load(self, number: int) -> None:
        async with self._loading[number]:
            if (known := self.catalog.volumes.get(number)) and known.children is None:
                if volume := await self._host.offload(summary.read_volume, self._host.disk, number):
                    self.catalog.put(number, volume)
                    self._unloadable[number] = None
                    self._unload_some()
                else:
                    await self._load_folder(number)

    @asynccontextmanager
    async def using(self, number: int) -> AsyncIterator[list[Segment]]:
        """The segments of a volume, which stays loaded meanwhile."""
        self._in_use[number] += 1
        try:
            await self.load(number)
            await self._unpack(number)
            yield list(self.catalog.volumes.get(number, ()))
        finally:
            self._in_use -= Counter([number])

    def exchange(self, old: Sequence[Segment], new: Sequence[Segment]) -> None:
        """Stop using some segments and start using others, in one step. Their volumes are loaded."""
        for segment in new:
            self.catalog.add(segment)
        self.catalog.remove(old)
        for segment in (*old, *new):
            self.note_change(segment)
        for segment in old:
            self.unsettled.pop(segment, None)
            self.close(segment)

    def is_open(self, segment: Segment) -> bool:
        return segment in self.open_segments.values()

    def close(self, segment: Segment) -> None:
        """Nothing more is appended to it. A write that is under way then counts as failed."""
        self.open_segments = {number: one for number, one in self.open_segments.items() if one is not segment}

    def set_aside(self, segment: Segment, reason: object) -> None:
        if segment in self.catalog:
            log.warning("%s: cannot vouch for %s: %s", self._host.name, segment.name, reason)
            self.exchange([segment], [])
            self.unreadable[segment.name] = None

    def note_change(self, segment: Segment) -> None:
        """Its volume needs a new summary, and stays loaded until it has one."""
        self._note_changed(files.volume_of(segment.name))
        if not segment.settled:
            self.unsettled[segment] = None

    def changed(self) -> list[int]:
        """A few of the volumes that have changed since their summary. Each gets its turn."""
        return list(islice(self._changed_at, VOLUMES_A_ROUND))

    async def retry(self) -> None:
        """Try again to read what could not be, in one volume."""
        host, first = self._host, next(iter(self.unreadable))
        self.unreadable[first] = self.unreadable.pop(first)
        if files.is_volume(first):
            await self._compare(int(first))
            del self.unreadable[first]
            return
        number, folder = files.volume_of(first), first.rpartition("/")[0]
        names = [first, *(name for name in islice(self.unreadable, files.VOLUME_PLACES) if name != first)]
        names = [name for name in names if name.rpartition("/")[0] == folder]
        names = [name for name in names if not files.is_volume(name) and files.volume_of(name) == number]
        del names[RETRIED_A_ROUND:]
        async with self.using(number) as known:
            sizes = await host.offload(host.disk.sizes, folder)
            for segment in known:
                sizes.pop(segment.name, None)
            loaded = await host.offload(
                self._load, {name: sizes[name] for name in names if name in sizes}, files.load_again
            )
            for name in names:
                del self.unreadable[name]
            self._take(*loaded)

    async def summarise(self) -> None:
        now = self._host.now()
        for number, changed_at in list(islice(self._changed_at.items(), VOLUMES_A_ROUND)):
            self._changed_at[number] = self._changed_at.pop(number)
            if now >= changed_at + QUIET_S:
                await self._summarise(number)

    async def check_one(self) -> None:
        """Compare the next volume's summary with its folder, so that a deleted file does not wait for the scrub."""
        number, checked_at = self._checked
        if self._host.now() >= checked_at + CHECK_EVERY_S:
            number = number % max(self.next_place // files.VOLUME_PLACES, 1) + 1
            self._checked = number, self._host.now()
            if self._summarised(number) and not await self._host.offload(
                summary.true_head, self._host.disk, number
            ):
                async with self.using(number):
                    self._note_changed(number)
                    await self._compare(number)

    async def _unpack(self, number: int) -> None:
        """A group at a time, with a turn for others in between."""
        volume = self.catalog.volumes.get(number)
        for group in list((volume and volume.children) or ()):
            if isinstance(group, Group) and callable(group.parts) and group.children:
                await asyncio.sleep(0)

    def _summarised(self, number: int) -> bool:
        volume = self.catalog.volumes.get(number)
        return number in self._unloadable or (volume is not None and volume.children is None)

    async def _summarise(self, number: int) -> None:
        host, folder, changed_at = self._host, files.folder_of(number), self._changed_at[number]
        if number >= (self.next_place - 1) // files.VOLUME_PLACES:
            return
        await self._unpack(number)
        segments = list(self.catalog.volumes.get(number, ()))
        if folder in self.unreadable or not all(one.settled for one in segments):
            return
        if not number or not all(one.name.startswith(folder + "/") for one in segments):
            del self._changed_at[number]
            return
        stamp = await host.offload(host.disk.stamp, folder)
        sizes = await self._compare(number)
        if self._changed_at[number] != changed_at or sizes.keys() != {one.name for one in segments}:
            return
        await host.offload(summary.write_summary, host.disk, number, stamp, sizes, segments)
        if self._changed_at[number] == changed_at:
            del self._changed_at[number]
            self._unloadable[number] = None
            self._unload_some()

    async def _compare(self, number: int) -> dict[str, int]:
        """List the folder of a loaded volume. Each file that is not as the catalog has it is left to `retry`."""
        inside = files.folder_of(number) + "/"
        known = {one.name: one for one in self.catalog.volumes.get(number, ()) if one.name.startswith(inside)}
        sizes = await self._host.offload(summary.segment_sizes, self._host.disk, number)
        for name, segment in known.items():
            if segment.size_bytes > sizes.get(name, 0):
                self.set_aside(segment, "It is missing or has been cut short.")
        self.unreadable |= dict.fromkeys(name for name in sizes if name not in known)
        return sizes

    async def _load_folder(self, number: int) -> None:
        """From its indexes. The volume is not loaded."""
        folder = files.folder_of(number)

        def read() -> tuple[Group, list[str]]:
            loaded, failed = self._load(self._list(folder))
            return volume_holding(number, loaded), failed

        try:
            volume, failed = await self._host.offload(read)
        except OSError as error:
            log.warning("%s: cannot vouch for %s: %s", self._host.name, folder, error)
            volume, failed = volume_holding(number, []), [folder]
        self.catalog.put(number, volume)
        self._note_changed(number)
        self._take([], failed)
        for segment in volume:
            self.note_change(segment)
            self.next_place = max(self.next_place, files.place_of(segment.name) + 1)

    def _take(self, loaded: Sequence[Segment], failed: Iterable[str]) -> None:
        self.unreadable |= dict.fromkeys(failed)
        self.exchange([], loaded)

    def _note_changed(self, number: int) -> None:
        self._changed_at[number] = self._host.now()
        self._unloadable.pop(number, None)

    def _note_use(self, number: int) -> None:
        if number in self._unloadable:
            self._unloadable[number] = self._unloadable.pop(number)

    def _unload_some(self) -> None:
        for number in list(self._unloadable)[:-LOADED_VOLUMES]:
            if number not in self._in_use:
                volume = self.catalog.volumes[number]
                volume.parts, volume.batches, volume.whole = (
                    None,
                    volume.batches.frozen(),
                    volume.whole.frozen(),
                )
                del self._unloadable[number]

    def _read_heads(self, numbers: Sequence[int]) -> dict[int, summary.Head]:
        return {number: head for number in numbers if (head := summary.true_head(self._host.disk, number))}

    def _list(self, folder: str) -> dict[str, int]:
        sizes = self._host.disk.sizes(folder)
        with suppress(OSError):
            for name in files.orphans(list(sizes)):
                self._host.disk.remove(name)
        return {name: size for name, size in sizes.items() if name.endswith(SEGMENT_SUFFIX)}

    def _load(
        self, sizes: dict[str, int], load: Callable[[Disk, str, int], Segment] = files.load
    ) -> tuple[list[Segment], list[str]]:
        loaded, failed = [], []
        for name, size_bytes in sizes.items():
            try:
                loaded.append(load(self._host.disk, name, size_bytes))
            except OSError as error:
                log.warning("%s: cannot vouch for %s: %s", self._host.name, name, error)
                failed.append(name)
        return loaded, failed
