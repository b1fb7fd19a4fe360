"""Files of trimmed segments that wait to be written again. Overwriting costs far less than freeing and allocating.

A spare holds no batch that a scan could find: the header of each was erased, durably, before it was listed here. The
list is only in memory, so a spare that a crash left half erased is never used. The next start removes it.
"""

from collections import deque
from contextlib import suppress

from beamloop.model.records import Table
from beamloop.net.host import Disk
from beamloop.storage import segment as files
from beamloop.storage.segment import SPARE_SUFFIX, Segment

MOST_SPARE_BYTES = 4 << 30  # What a second brings at the highest rate. Trimming frees twice a second.
LEAST_MEAN_BYTES = (
    128 << 10
)  # Of a segment's batches. Erasing the headers of smaller ones costs more than it saves.


class Spares:
    """Every method blocks. They may be used from several threads."""

    def __init__(self) -> None:
        self._files: deque[tuple[str, int]] = deque()  # Names and sizes.
        self._most_bytes = 0

    @property
    def _size_bytes(self) -> int:
        return sum(size_bytes for _, size_bytes in self._files.copy())

    def limit(self, disk: Disk, most_bytes: int) -> None:
        """Keep no more than this from now on."""
        self._most_bytes = min(most_bytes, MOST_SPARE_BYTES)
        with suppress(IndexError):
            while self._size_bytes > self._most_bytes:
                disk.remove(self._files.popleft()[0])

    def retire(self, disk: Disk, segment: Segment, entries: Table) -> None:
        """Remove a segment's files, or keep the largest. `entries` are those of its index."""
        wanted = self._size_bytes + segment.size_bytes <= self._most_bytes
        if wanted and segment.pixel_bytes >= LEAST_MEAN_BYTES * len(entries) > 0:
            spare = segment.name.rpartition("/")[2] + SPARE_SUFFIX
            try:
                # Bytes that no entry covers may hold a batch, as after a failed write.
                if files.size_of(entries) == segment.size_bytes and not disk.read(
                    segment.name, segment.size_bytes, 1
                ):
                    disk.reuse(segment.name, spare)
                    disk.erase(spare, entries["offset"].tolist())
                    self._files.append((spare, segment.size_bytes))
            except OSError:
                disk.remove(spare)
        files.remove(disk, segment.name)

    def take(self, disk: Disk, name: str) -> bool:
        """Give a spare this name. False if there is none."""
        try:
            disk.reuse(self._files.pop()[0], name)
        except IndexError:
            return False
        except OSError:
            disk.remove(name)
            return False
        return True
