"""How much more a log may store. No I/O.

A filling disk refuses whole records first, then rows without their pixels, and outcomes last. Neither of the first
two levels depends on the size of the batch at hand, so hits and blanks are turned away alike. The last reserve is for
batches already under way, outcomes and trimming.
"""

from collections import deque
from collections.abc import Container

from beamloop.model.records import Kind
from beamloop.storage.segments.catalog import Catalog

MAX_SEGMENT_BYTES = 64 << 20
MAX_RESERVE_BYTES = 512 << 20
MAX_SPARES_BYTES = 2 << 30
# The room that new pixels leave for rows. It is this share of the disk, but at least those bytes or a quarter.
ROWS_SHARE, LEAST_ROWS_BYTES = 1 / 32, 64 << 20
NEAR_MISSES_UP_TO = 0.5  # Of the room for pixels. Beyond it, what is not yet archived may grow only by hits.
TREND_S, ROWS_TREND_S = 10.0, 60.0
MOST_TIME_LEFT_S = 30 * 86400.0


class Space:
    def __init__(self, quota_bytes: int | None, catalog: Catalog) -> None:
        self.quota_bytes = quota_bytes
        self._catalog = catalog
        self.free_bytes = 0  # Of the file system, less what was written since it was asked.
        self.keeps_room_for_rows = False  # Only a log that takes frames from lanes needs to.
        # What it held when a write was refused although the file system had room, as under a user's quota.
        self._refused_at_bytes: int | None = None
        self._was_refused = False
        self.device = ""  # Names that file system.
        self.segment_bytes = min(MAX_SEGMENT_BYTES, (quota_bytes or 1 << 62) // 32)
        self._pinned: deque[tuple[float, float]] = deque()  # (time, bytes that trimming cannot free)
        self._rows: deque[tuple[float, int]] = deque()  # (time, bytes that are no pixels)
        self._archive_keeps_up = False

    @property
    def used_bytes(self) -> int:
        return self._catalog.root.stored_bytes

    @property
    def room_bytes(self) -> int:
        if self.quota_bytes is None:
            return self.free_bytes
        return min(self.free_bytes, self.quota_bytes - self.used_bytes)

    @property
    def reserve_bytes(self) -> int:
        """The room that whole records leave free."""
        return self._rows_bytes + self._last_reserve_bytes

    @property
    def takes_rows(self) -> bool:
        return self.room_bytes > self._last_reserve_bytes

    @property
    def _rows_bytes(self) -> int:
        if not self.keeps_room_for_rows:
            return 0
        all_bytes = self.used_bytes + self.room_bytes
        return max(int(ROWS_SHARE * all_bytes), min(LEAST_ROWS_BYTES, all_bytes // 4))

    @property
    def _pixels_bytes(self) -> int:
        return self.used_bytes + self.room_bytes - self._rows_bytes

    @property
    def _last_reserve_bytes(self) -> int:
        return min(MAX_RESERVE_BYTES, (self.used_bytes + self.room_bytes) // 16)

    @property
    def trouble(self) -> str:
        return self._full() if self.room_bytes <= self.reserve_bytes else ""

    @property
    def excess_bytes(self) -> int:
        """What should be trimmed, if it can be. Up to half of the space, archived pixels stay as spare copies."""
        all_bytes = self.used_bytes + self.room_bytes
        return self.used_bytes - min(all_bytes, self._refused_at_bytes or all_bytes) // 2

    @property
    def room_for_spares_bytes(self) -> int:
        """What trimmed files may take while they wait to be written over. They never take the reserve."""
        if self._was_refused or self._refused_at_bytes:
            return 0
        return min(max(self.room_bytes - self.reserve_bytes, 0), MAX_SPARES_BYTES)

    @property
    def writable_bytes(self) -> int:
        """What the file system should still take."""
        limit_bytes = self._refused_at_bytes or self.used_bytes + self.free_bytes
        return min(self.free_bytes, limit_bytes - self.used_bytes)

    @property
    def pinned_share(self) -> float:
        """The share of the space for pixels that trimming could not free."""
        return self._pinned[-1][1] / max(self._pixels_bytes, 1) if self._pinned else 0.0

    @property
    def only_for_hits(self) -> bool:
        """Whether near misses would take room that hits may need."""
        return self.pinned_share >= NEAR_MISSES_UP_TO

    @property
    def time_left_s(self) -> float:
        """Until pixels are turned away, if what cannot be trimmed goes on growing as it has lately.

        While the archive keeps up, the pixels that wait for it rise and fall, and only the rest grows.
        """
        if len(self._pinned) < 2:
            return MOST_TIME_LEFT_S
        trend = self._rows if self._archive_keeps_up else self._pinned
        (began, before), (now, after) = trend[0], trend[-1]
        left_bytes = max(0.0, self.used_bytes + self.room_bytes - self.reserve_bytes - self._pinned[-1][1])
        if after <= before:
            return 0.0 if self.trouble else MOST_TIME_LEFT_S
        return min(left_bytes * (now - began) / (after - before), MOST_TIME_LEFT_S)

    def note_no_room(self) -> None:
        """The file system has refused a write for lack of room."""
        self._was_refused = True

    def measure(self, free_bytes: int) -> None:
        """The file system's word. A limit that it does not show makes the log trim, and turns nothing away."""
        self.free_bytes = free_bytes
        if self._was_refused and free_bytes > MAX_RESERVE_BYTES:
            self._refused_at_bytes = self.used_bytes
        elif self.used_bytes > (self._refused_at_bytes or 0):
            self._refused_at_bytes = None
        self._was_refused = False

    def forget_trend(self) -> None:
        """What cannot be trimmed is about to leap, and that is no growth."""
        self._pinned.clear()

    def observe(self, pinned_bytes: float, now: float, *, archive_keeps_up: bool) -> None:
        self._archive_keeps_up, root = archive_keeps_up, self._catalog.root
        self._rows.append((now, root.size_bytes - root.pixel_bytes))
        while self._rows[0][0] < now - ROWS_TREND_S:
            self._rows.popleft()
        self._pinned.append((now, pinned_bytes))
        # The trend starts where the growth did, so that it is right soon after the link has gone down.
        while len(self._pinned) > 2 and (
            self._pinned[0][0] < now - TREND_S or self._pinned[1][1] <= self._pinned[0][1]
        ):
            self._pinned.popleft()

    def refusal(self, size_bytes: int, kinds: Container[Kind]) -> str:
        """Why batches of these kinds that are already under way cannot be stored. Empty if they can.

        `size_bytes` includes all that waits to be written. Second copies that are owed, and a lane's backlog, take all
        the room that they may. So whole records leave half of the room for rows, however many come at once.
        """
        floor_bytes, rows_bytes, last_bytes = 0, self._rows_bytes, self._last_reserve_bytes
        if Kind.FRAMES in kinds and self.keeps_room_for_rows:
            floor_bytes = max(rows_bytes + last_bytes // 2, last_bytes + rows_bytes // 2 + size_bytes)
        elif Kind.FRAMES in kinds or Kind.ROWS in kinds:
            floor_bytes = last_bytes // 2
        return self._full() if self.room_bytes < max(size_bytes, floor_bytes) else ""

    def _full(self) -> str:
        advice = "The disk is full. Restore the link to the archive, free some space or raise `disk_gib`."
        return advice + " It still takes rows, so frames are counted, but no pixels." * self.takes_rows
