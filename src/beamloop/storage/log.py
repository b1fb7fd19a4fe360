"""One node's log of batches.

A batch is in `batches`, is told to listeners, and its `append` returns, only after a sync that covers it has
succeeded. Appends that arrive during one sync share the next. Every start opens new segments, and so does
every failed write, because a second sync of the same file may report success for bytes that the kernel has
dropped.

Several committers work at once, each on a segment of its own. The first takes only what is urgent, which so never
waits behind pixels. The second takes all else, and the others join in while much is waiting,
unless the disk is slow.
"""

import asyncio
import errno
import logging
import math
from bisect import bisect
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple, NoReturn, TypeVar

import numpy as np

from beamloop.errors import Corrupt, Refused
from beamloop.model.records import BatchId, Kind, Table
from beamloop.net.disk import commit
from beamloop.net.host import Host
from beamloop.net.steps import Steps, in_steps
from beamloop.net.wire import as_bytes, split
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.commit_times import LATE_S, CommitTimes
from beamloop.storage.segment import ENTRY, Remains, Segment
from beamloop.storage.segments.catalog import Part
from beamloop.storage.segments.recent import RecentBatches
from beamloop.storage.segments.volumes import Volumes
from beamloop.storage.space import Space
from beamloop.storage.upkeep.precedence import Precedence

log = logging.getLogger(__name__)
T = TypeVar("T")

MAX_WAITING_BYTES = 512 << 20  # Beyond it, appends are refused.
MAX_READ_BATCHES = 256
MAX_LISTED_BATCHES = 512
CACHED_INDEXES = 32
MOST_REMAINS = 128  # Batches. Further ones are not salvaged.
LISTED_SEGMENTS = 8
COMMITTERS = 5
SHARED_FROM_BYTES = (
    1 << 20
)  # Less than this waits for the second committer, so that a quiet log has few files.
PROBE_NAME = "probe"
HUNG_AFTER_S = 10.0  # A disk that leaves a write or a read unanswered for so long has failed.


class _Append(NamedTuple):
    batches: Sequence[Batch]
    size_bytes: int
    urgent: bool
    failure: asyncio.Future[str]


def _has_whole(wanted: BatchSet, part: Part) -> bool:
    return part.whole.overlaps(wanted)


class Log:
    """Appends and reads. `volumes` knows which file holds what."""

    def __init__(self, host: Host, quota_bytes: int | None = None) -> None:
        self.host = host
        self.volumes = Volumes(host)
        self.segments = self.volumes.catalog
        self.space = Space(quota_bytes, self.segments)
        self.precedence = Precedence(host, self.space)
        self.listeners: list[Callable[[list[Batch]], None]] = []  # Told of new batches, without their pixels.
        self.on_arrival: Callable[[list[Batch]], None] = lambda _: None  # Told before they are written.
        self.disk_error = ""  # `upkeep.chores` clears it.
        self._failing_since = math.inf
        self.mended_batches = 0
        self.damaged_batches = 0  # Beyond mending.
        self.remains: dict[BatchId, Remains] = {}  # Of those, for `upkeep.salvage` to take.
        self.keep_remains: Callable[[dict[BatchId, Remains]], None] = lambda _: None  # On a thread.
        self.times = CommitTimes()
        self.recent = RecentBatches()
        self._waiting: dict[bool, list[_Append]] = {True: [], False: []}  # By whether they are urgent.
        self._unsettled_bytes = {True: 0, False: 0}  # The same, with those that are being written.
        self._busy: dict[int, tuple[float, int]] = {}  # Committers, with when each began and its bytes.
        self._probing = False  # No pixels are written meanwhile.
        # Both oldest first, with the time at which each began.
        self._appends: dict[asyncio.Future[str], float] = {}
        self._disk_calls: dict[object, float] = {}
        self._arrived, self._urgent_written = asyncio.Event(), asyncio.Event()
        self._indexes: OrderedDict[str, Table] = OrderedDict()

    @property
    def batches(self) -> BatchSet:
        return self.segments.root.batches

    @property
    def whole(self) -> BatchSet:
        return self.segments.root.whole

    @property
    def sync_s(self) -> float:
        return self.times.mean_s

    @property
    def trouble(self) -> str:
        """Why frames should go elsewhere for now. Empty if nothing is wrong."""
        return self.refusal or self.space.trouble

    @property
    def takes_rows(self) -> bool:
        """Whether it takes rows without their pixels. It may do so in spite of `trouble`."""
        return not self.refusal and self.space.takes_rows

    @property
    def refusal(self) -> str:
        """Why it takes no batch of any size. Empty if it does."""
        return self.closed or self.hung or self.disk_error

    @property
    def hung(self) -> str:
        """Empty unless the disk has stopped answering. The node then advertises nothing."""
        if not self._disk_calls or self.stalled_s < HUNG_AFTER_S:
            return ""
        return f"The disk has not answered for over {HUNG_AFTER_S:.0f} s. Check or replace it."

    @property
    def failed(self) -> bool:
        """The disk has given errors for so long that its copies do not count. They may be only in memory."""
        return self.host.now() >= self._failing_since + HUNG_AFTER_S

    def note_error(self, doing: str, error: OSError) -> None:
        self.disk_error = f"The disk failed a {doing} ({error.strerror or error}). Check or replace it."
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            self.space.note_no_room()
        else:
            self._failing_since = min(self._failing_since, self.host.now())

    def clear_error(self) -> None:
        self.disk_error, self._failing_since = "", math.inf

    @property
    def waited_s(self) -> float:
        """How long the oldest append that is not settled has taken so far."""
        now = self.host.now()
        return now - next(iter(self._appends.values()), now)

    @property
    def stalled_s(self) -> float:
        """How long the oldest call that the disk has not answered has taken so far."""
        now = self.host.now()
        return now - next(iter(self._disk_calls.values()), now)

    @property
    def closed(self) -> str:
        """Why it takes no batches although nothing is wrong. Empty unless its node is joining or leaving."""
        return self.host.membership.members.refusal(self.host.name)

    @property
    def writing(self) -> bool:
        return self._waiting_bytes > 0

    @property
    def _waiting_bytes(self) -> int:
        return sum(self._unsettled_bytes.values())

    async def open(self) -> None:
        disk, space = self.host.disk, self.space
        space.free_bytes, space.device = await self.host.offload(lambda: (disk.free_bytes(), disk.device()))
        await self.volumes.open()

    async def append(self, batches: Sequence[Batch]) -> None:
        """Returns once they are durable. Raises `Refused` if that is not known. Those already held are
        skipped.
        """
        if self.hung:
            raise Refused(self.hung)
        new = [batch for batch in batches if not self._holds(batch)]
        if not new:
            return
        size_bytes = sum(batch.header.size_bytes for batch in new)
        kinds = {batch.header.kind if batch.header.whole else Kind.ROWS for batch in new}
        if reason := self.refusal or self.space.refusal(self._waiting_bytes + size_bytes, kinds):
            raise Refused(reason)
        urgent = all(batch.header.urgent for batch in new)
        if self._unsettled_bytes[urgent] > MAX_WAITING_BYTES:
            raise Refused("The disk is too slow for what it is given.")
        self.on_arrival(new)
        failure = asyncio.get_running_loop().create_future()
        self._waiting[urgent].append(_Append(new, size_bytes, urgent, failure))
        self._unsettled_bytes[urgent] += size_bytes
        self._appends[failure] = self.host.now()
        self._arrived.set()
        if reason := await asyncio.shield(failure):
            raise Refused(reason)

    async def commit_forever(self) -> NoReturn:
        volumes = self.volumes
        async with asyncio.TaskGroup() as commits:
            while True:
                await self._arrived.wait()
                self._arrived.clear()
                for number in range(COMMITTERS):
                    if number in self._busy:
                        continue
                    # One that is seldom used would keep an old volume from being summarised.
                    if (segment := volumes.open_segments.get(number)) and (
                        segment.damaged
                        or files.volume_of(segment.name) < (volumes.next_place - 1) // files.VOLUME_PLACES
                    ):
                        volumes.close(segment)
                    if group := self._next_group(number):
                        self._busy[number] = self.host.now(), sum(it.size_bytes for it in group)
                        commits.create_task(self._settle(number, group))
                    del group

    async def on_disk(self, function: Callable[..., T], *arguments: Any) -> T:
        """Offload work that a sound disk does in a moment. The disk counts as `hung` while it takes far longer."""
        with self._calling_disk():
            return await self.host.offload(function, *arguments)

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
        """The first few of `wanted` in the newest segment that has any. None, if they prove to be gone."""
        segment = await self.volumes.find(
            lambda part: wanted.overlaps(part.whole if pixels else part.batches), oldest_first=oldest_first
        )
        if segment is None:
            return Segment(""), np.empty(0, ENTRY)
        return segment, await self.choose_in(segment, wanted, pixels=pixels, max_bytes=max_bytes)

    async def choose_in(self, segment: Segment, wanted: BatchSet, *, pixels: bool, max_bytes: int) -> Table:
        entries = await self.entries(segment)
        chosen = files.among(entries, wanted & (segment.whole if pixels else segment.batches))
        entries = entries[np.flatnonzero(chosen & entries["whole"] if pixels else chosen)[:MAX_READ_BATCHES]]
        sizes = entries["table_end"].astype(np.int64) + entries["pixel_bytes"] * pixels
        return entries[: np.searchsorted(np.cumsum(sizes), max_bytes) + 1]

    async def read_entries(
        self, segment: Segment, entries: Table, *, pixels: bool, cold: bool = False
    ) -> list[Batch]:
        """What can be neither read nor mended is left out, and no longer advertised."""
        if not len(entries):
            return []
        try:
            batches, n_mended, certain = await self.on_disk(
                files.read_entries, self.host.disk, segment, entries, pixels, cold
            )
        except (OSError, Corrupt) as error:
            self._set_aside(segment, error)
            return []
        found = [batch for batch in batches if batch]
        if certain and len(found) < len(batches):  # Before the file is written anew without them.
            missing = entries[[batch is None for batch in batches]][
                : max(MOST_REMAINS - len(self.remains), 0)
            ]
            with suppress(OSError, Corrupt):
                remains = await self.on_disk(files.remains_of, self.host.disk, segment, missing)
                with suppress(OSError):
                    await self.on_disk(self.keep_remains, remains)
                self.remains.update(remains)
        if n_mended or len(found) < len(batches):
            self._note_damage(segment, n_mended)
        if len(found) < len(batches):
            await self._forget(segment, entries[[batch is None for batch in batches]], certain)
        return found

    async def sizes(self, wanted: BatchSet) -> list[tuple[BatchId, int]]:
        """The sizes of the wanted batches that lie whole in the few oldest segments that have any."""
        found: list[tuple[BatchId, int]] = []
        for _ in range(LISTED_SEGMENTS):
            segment = await self.volumes.find(partial(_has_whole, wanted), oldest_first=True)
            if segment is None or len(found) >= MAX_LISTED_BATCHES:
                break
            entries = await self.entries(segment)
            entries = entries[files.among(entries, wanted & segment.whole) & entries["whole"]]
            found += [(BatchId(it[0], it[1]), it[3] + it[4]) for it in entries[:MAX_LISTED_BATCHES].tolist()]
            wanted = wanted - files.ids_of(entries)
        return found[:MAX_LISTED_BATCHES]

    async def read_for_archive(self, wanted: Sequence[BatchId], max_bytes: int) -> list[Batch]:
        """Whole copies of some of `wanted`, from memory where that has them."""
        found = self.recent.take(wanted, self.host.now())
        # What does not fit is read from the disk when it is asked for again.
        del found[np.searchsorted(np.cumsum([it.header.size_bytes for it in found]), max_bytes) + 1 :]
        rest = BatchSet.of(wanted) - BatchSet.of(batch.header.id for batch in found)
        max_bytes -= sum(batch.header.size_bytes for batch in found)
        return found + (await self.read(rest, pixels=True, max_bytes=max_bytes) if max_bytes > 0 else [])

    async def entries(self, segment: Segment) -> Table:
        """None, if its index cannot be read. It is then set aside."""
        if segment.unindexed is None and segment.name not in self._indexes:
            try:
                entries = await self.on_disk(files.read_index, self.host.disk, segment.name)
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

    def new_name(self, place: int) -> str:
        return files.segment_name(place, self.host.random.getrandbits(64))

    @contextmanager
    def _calling_disk(self) -> Iterator[None]:
        self._disk_calls[call := object()] = self.host.now()
        try:
            yield
        finally:
            del self._disk_calls[call]

    async def _time_on_disk(self, function: Callable[..., None], *arguments: Any) -> float:
        """The device's own time. A busy processor delays a commit as much, and must not pass for a slow disk."""
        with self._calling_disk():
            return await self.host.time_device(function, *arguments)

    def _holds(self, batch: Batch) -> bool:
        return batch.header.id in (self.whole if batch.header.whole else self.batches)

    def _next_group(self, committer: int) -> list[_Append]:
        """A saturated disk leaves half of the pixels for the next, so that it has work while the answers bring more."""
        waiting = self._waiting[urgent := committer == 0]
        count = len(waiting)
        if count and not urgent:
            now, sizes = self.host.now(), list(accumulate(it.size_bytes for it in waiting))
            step_bytes = self.times.first_step_bytes(now)
            began, busy_bytes = min((it for number, it in self._busy.items() if number), default=(now, 0))
            slow = self.times.slow or self.times.overdue(now - began)
            if self._probing:
                return []
            # Behind a small commit, a quick disk is soon free, and a slow one must not be given more.
            if committer > 1 and (slow or min(sizes[-1], busy_bytes) < SHARED_FROM_BYTES):
                return []
            count = min((count + 1) // 2 if self.times.saturated else count, bisect(sizes, step_bytes) + 1)
        group, waiting[:count] = waiting[:count], []
        return group

    async def _settle(self, committer: int, group: list[_Append]) -> None:
        """Commit these and answer them. Parity follows, and a probe if one is due."""
        batches = [batch for append in group for batch in append.batches]
        size_bytes = sum(append.size_bytes for append in group)
        try:
            segment = self._open_segment(committer) if not self.disk_error else None
            reason = await self._commit(committer, segment, batches) if segment else self.disk_error
            self._unsettled_bytes[group[0].urgent] -= size_bytes
            for append in group:
                append.failure.set_result(reason)
                del self._appends[append.failure]
            if segment and (parity := segment.parity) and parity.is_due:
                await self.host.offload(parity.add)
            self._probing |= committer > 0 and not reason and self.times.probe_due(self.host.now())
            if self._probing and self._busy.keys() - {0} == {committer}:
                await self._time_a_sync()
        finally:
            del self._busy[committer]
            if not committer:
                self._urgent_written.set()
            self._probing &= bool(self._busy.keys() - {0})
            self._arrived.set()

    async def _time_a_sync(self) -> None:
        """Behind rows that are being written, a slow disk would seem slow to sync, and lanes would flood it."""
        if 0 in self._busy:
            self._urgent_written.clear()
            await self._urgent_written.wait()
        if self.times.begin_probe(self.host.now()):
            took_s = 0.0
            with suppress(OSError):  # The next commit meets the same fault.
                took_s = await self._time_on_disk(self._probe)
            self.times.end_probe(took_s, self.host.now())

    def _probe(self) -> None:
        self.host.disk.append(PROBE_NAME, bytes(1))
        self.host.disk.sync(PROBE_NAME)

    def _open_segment(self, committer: int) -> Segment:
        volumes = self.volumes
        if committer not in volumes.open_segments:
            volumes.open_segments[committer] = segment = Segment.empty(self.new_name(volumes.next_place))
            volumes.exchange([], [segment])
            volumes.next_place += 1
        return volumes.open_segments[committer]

    async def _commit(self, committer: int, segment: Segment, batches: list[Batch]) -> str:
        """Returns why they are not durable, or nothing."""
        stored_bytes = segment.stored_bytes
        try:
            took_s = await self._write_in_steps(segment, batches, urgent=not committer)
        except OSError as error:
            self.note_error("write", error)
            log.warning("%s: %s", self.host.name, self.disk_error)
            self.volumes.close(segment)
            return self.disk_error
        if not self.volumes.is_open(segment):
            return "The disk failed a read of the file that was being written."
        # Small commits among large ones would hide that the disk is saturated.
        if committer or not self._unsettled_bytes[False]:
            self.times.committed(took_s, self.waited_s, self.host.now())
        if self.times.behind(self.host.now()) or took_s > LATE_S:
            self.precedence.note_shortage()
        self.segments.grow(segment, [batch.header for batch in batches])
        self.space.free_bytes -= segment.stored_bytes - stored_bytes
        if segment.size_bytes >= self.space.segment_bytes:
            self.volumes.close(segment)
        self.recent.add(batches, self.host.now())
        tables = [batch.without_pixels() for batch in batches] if self.listeners else []
        for listener in self.listeners:
            listener(tables)
        return ""

    async def _write_in_steps(self, segment: Segment, batches: list[Batch], *, urgent: bool) -> float:
        """Returns the device's time. To a restart, the end of a step looks like a write that a power loss cut short."""
        parts = [as_bytes(part) for batch in batches for part in batch.stored]
        left_bytes, total_s = sum(map(len, parts)), 0.0
        step_bytes, rest = math.inf if urgent else self.times.first_step_bytes(self.host.now()), parts
        while left_bytes and self.volumes.is_open(segment):
            size_bytes = left_bytes if left_bytes < 2 * step_bytes else int(step_bytes)
            step, rest = split(rest, size_bytes)
            took_s = await self._time_on_disk(self._write, segment, step, [] if rest else parts)
            left_bytes, total_s = left_bytes - size_bytes, total_s + took_s
            self.times.wrote(size_bytes, took_s, urgent=urgent)
            if rest:
                step_bytes = self.times.next_step_bytes(size_bytes, took_s, self.host.now())
        return total_s

    @in_steps
    def _write(self, segment: Segment, step: list[memoryview], completed: list[memoryview]) -> Steps[None]:
        """`completed` is the whole commit, with its last step."""
        yield from commit(self.host.disk, segment.name, step)
        if completed and (parity := segment.parity):
            parity.add_later(completed)

    def _note_damage(self, segment: Segment, n_mended: int) -> None:
        if not segment.damaged:
            log.warning("%s: %s is damaged, and will be written anew", self.host.name, segment.name)
        segment.damaged = True
        if segment in self.segments:
            self.volumes.note_change(segment)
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
        self.volumes.close(segment)
        segment.hold(entries[~files.among(entries, segment.withheld)])
        self.segments.shrunk(segment, ids)
        self.volumes.note_change(segment)

    def _set_aside(self, segment: Segment, error: Exception) -> None:
        if segment in self.segments:
            self.volumes.set_aside(segment, error)
            self._indexes.pop(segment.name, None)
            if isinstance(error, OSError) and not isinstance(error, FileNotFoundError):
                self.note_error("read", error)
