"""How much more a log may store. No I/O.

Frames stop at a level that does not depend on the size of the batch at hand, so a full disk turns away hits
and blanks alike. The reserve above that level is for batches already under way, outcomes and trimming.
"""

MAX_SEGMENT_BYTES = 64 << 20
MAX_RESERVE_BYTES = 512 << 20


class Space:
    def __init__(self, quota_bytes: int | None) -> None:
        self.quota_bytes = quota_bytes
        self.used_bytes = 0
        self.free_bytes = 0  # Of the file system, less what was written since it was asked.
        self.segment_bytes = min(MAX_SEGMENT_BYTES, (quota_bytes or 1 << 62) // 32)

    @property
    def room_bytes(self) -> int:
        if self.quota_bytes is None:
            return self.free_bytes
        return min(self.free_bytes, self.quota_bytes - self.used_bytes)

    @property
    def reserve_bytes(self) -> int:
        return min(MAX_RESERVE_BYTES, (self.used_bytes + self.room_bytes) // 16)

    @property
    def trouble(self) -> str:
        return self._full() if self.room_bytes <= self.reserve_bytes else ""

    def refusal(self, size_bytes: int, *, frames: bool) -> str:
        floor_bytes = max(size_bytes, self.reserve_bytes // 2 if frames else 0)
        return self._full() if self.room_bytes < floor_bytes else ""

    def grow(self, size_bytes: int) -> None:
        self.used_bytes += size_bytes
        self.free_bytes -= size_bytes

    def _full(self) -> str:
        return "The disk is full. Restore the link to the archive, free some space or raise `disk_gib`."
