"""The design that lost: new segments are written over the files of trimmed ones (journal/one-node-s-pixel-path.md).

    python -m journal.experiments.reused_files

It shows the flaw. A program that copies a node's folder, and has a segment open while it is trimmed, gets other bytes.

A spare holds no batch that a scan could find: the header of each was erased, durably, before it was listed here. The
list is only in memory, so a spare that a crash left half erased is never used. The next start removes it.
"""

import errno
import os
import tempfile
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

from beamloop.config.file import sync_path
from beamloop.model.records import PEAK, ROW, BatchId, Kind, Records, Table
from beamloop.net.disk import PAGE_BYTES, FolderDisk
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.segment import Segment

SPARE_SUFFIX = ".spare"
MOST_SPARE_BYTES = 4 << 30  # What a second brings at the highest rate. Trimming frees twice a second.
LEAST_MEAN_BYTES = (
    128 << 10
)  # Of a segment's batches. Erasing the headers of smaller ones costs more than it saves.


class ReusingDisk(FolderDisk):
    """`append` is left out. It wrote at `_ends`, where that has the file."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._ends: dict[str, int] = {}

    def reuse(self, name: str, new_name: str) -> None:
        self._prepare()
        self._make_folder_of(new_name)
        path = (self.folder / name).rename(self.folder / new_name)
        self._named.discard(name)
        self._ends.pop(name, None)
        if path.stat().st_nlink > 1:
            raise OSError(errno.EMLINK, f"{name} has another link")
        for folder in {(self.folder / name).parent, path.parent}:
            sync_path(folder)
        self._named.add(new_name)
        self._ends[new_name] = 0

    def erase(self, name: str, offsets: Sequence[int]) -> None:
        with (self.folder / name).open("r+b", buffering=0) as file:
            for page in sorted({offset // PAGE_BYTES for offset in offsets}):
                if os.pwrite(file.fileno(), bytes(PAGE_BYTES), page * PAGE_BYTES) < PAGE_BYTES:
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            os.fdatasync(file.fileno())

    def cut(self, name: str) -> None:
        if (end := self._ends.get(name)) is not None:
            with (self.folder / name).open("r+b", buffering=0) as file:
                if os.fstat(file.fileno()).st_size > end:
                    file.truncate(end)
                    os.fdatasync(file.fileno())
            del self._ends[name]


class Spares:
    """Every method blocks. They may be used from several threads."""

    def __init__(self) -> None:
        self._files: deque[tuple[str, int]] = deque()  # Names and sizes.
        self._most_bytes = 0

    @property
    def _size_bytes(self) -> int:
        return sum(size_bytes for _, size_bytes in self._files.copy())

    def limit(self, disk: ReusingDisk, most_bytes: int) -> None:
        """Keep no more than this from now on."""
        self._most_bytes = min(most_bytes, MOST_SPARE_BYTES)
        with suppress(IndexError):
            while self._size_bytes > self._most_bytes:
                disk.remove(self._files.popleft()[0])

    def retire(self, disk: ReusingDisk, segment: Segment, entries: Table) -> None:
        """Remove a segment's files, or keep the largest. `entries` are those of its index."""
        wanted = self._size_bytes + segment.size_bytes <= self._most_bytes
        if wanted and segment.pixel_bytes >= LEAST_MEAN_BYTES * len(entries) > 0:
            spare = segment.name.rpartition("/")[2] + SPARE_SUFFIX
            try:
                # Bytes that no entry covers may hold a batch, as after a failed write.
                if entries["table_end"].sum() + entries[
                    "pixel_bytes"
                ].sum() == segment.size_bytes and not disk.read(segment.name, segment.size_bytes, 1):
                    disk.reuse(segment.name, spare)
                    disk.erase(spare, entries["offset"].tolist())
                    self._files.append((spare, segment.size_bytes))
            except OSError:
                disk.remove(spare)
        files.remove(disk, segment.name)

    def take(self, disk: ReusingDisk, name: str) -> bool:
        """Give a spare this name. False if there is none."""
        try:
            disk.reuse(self._files.pop()[0], name)
        except IndexError:
            return False
        except OSError:
            disk.remove(name)
            return False
        return True


def main() -> None:
    records = Records(Kind.FRAMES, 1, np.zeros(1, ROW), np.zeros(0, PEAK), os.urandom(200_000))
    batches = [Batch.of(BatchId(1, number), [records]) for number in range(8)]
    with tempfile.TemporaryDirectory() as folder:
        disk, spares = ReusingDisk(Path(folder)), Spares()
        segment = files.write(disk, files.segment_name(0, 1), batches)
        spares.limit(disk, 1 << 30)
        with (disk.folder / segment.name).open("rb") as copying:
            spares.retire(disk, segment, files.read_index(disk, segment.name))
            print(
                f"The copy has {len(list(files.intact_batches(copying.read())))} of {len(batches)} batches."
            )


if __name__ == "__main__":
    main()
