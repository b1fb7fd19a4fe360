"""Writes the logs of a long run into nodes' folders, far faster than the run would take."""

import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

from beamloop.model.records import BatchId, Kind
from beamloop.net.disk import FolderDisk
from beamloop.storage import segment
from beamloop.storage.batch import Batch
from beamloop.storage.space import MAX_SEGMENT_BYTES
from beamloop.storage.streams import new_stream


class Holders:
    """Nodes that hold the same batches. Their files are hard links, so the copies take no room."""

    def __init__(self, folders, n_writers):
        self._folders, self._batches, self._size_bytes, self._place = folders, [], 0, 0
        random = Random(str(folders))
        self._next = {
            (n, kind): BatchId(new_stream(random, kind, n), 0) for n in range(n_writers) for kind in Kind
        }
        for folder in folders:
            for path in folder.iterdir():
                if path.suffix != ".experiment":
                    path.unlink()

    def save(self, writer, records):
        """Rows that have pixels, in records that have none, make a batch that was trimmed."""
        name = self._next[writer, records.kind]
        self._next[writer, records.kind] = BatchId(name.stream, name.sequence + 1)
        batch = Batch.of(name, [records])
        if records.kind == Kind.FRAMES and not len(records.bulk) and len(records.details):
            header = batch.header._replace(whole=False)
            batch = Batch(header, batch.table, (), (header.pack(), batch.table))
        self._batches.append(batch)
        self._size_bytes += batch.header.size_bytes
        if self._size_bytes >= MAX_SEGMENT_BYTES:
            self.flush()

    def flush(self):
        name = f"{self._place:010d}-{0:016x}{segment.SEGMENT_SUFFIX}"
        segment.write(FolderDisk(self._folders[0]), name, self._batches)
        for folder in self._folders[1:]:
            for file in (name, segment.index_name(name), segment.parity_name(name)):
                os.link(self._folders[0] / file, folder / file)
        self._batches, self._size_bytes, self._place = [], 0, self._place + 1


def run_drill(scenario: str, folder: Path):
    """A short real one, for records to copy. Its verdicts are not the subject."""
    folder.mkdir(parents=True)
    (folder / "short.toml").write_text(scenario)
    command = [sys.executable, "-m", "beamloop", "drill", "short.toml", "--out", "."]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
    if not (folder / "saved.npy").exists():
        sys.exit(done.stdout + done.stderr)


def machine_ticks():
    """The time, and the ticks that the host has withheld from this machine, of all its ticks."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return time.monotonic(), ticks[7], sum(ticks)
