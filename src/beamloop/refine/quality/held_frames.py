"""The integrated frames of one data set, on a broker's disk. A new reference needs them all again.

Intensities lie in one file, and an SQLite catalogue says which frames they belong to. Neither file has a name, so
both go with the process. Memory does not grow with the frames or the epochs.
"""

import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from beamloop.errors import Corrupt
from beamloop.model.records import Table
from beamloop.refine.quality.protocol import IDENTITY, WINDOW
from beamloop.science.integration import Intensities
from beamloop.science.integration.intensities import crystals_in, encoded_size
from beamloop.science.merging.seed_choice import reaches_of

# The file leaves as much free as it takes, up to this, since the disk may be an archive node's too.
MOST_LEFT_FREE_BYTES = 20 << 30

# A frame, with the place of its intensities in the file. A size of 0 means that it broke the integrator.
HELD = np.dtype([*IDENTITY.descr, ("run", "<u8"), ("offset", "<i8"), ("size", "<i8"), ("reach", "<f4")])

# A row of `jobs` has the HELD frames of one answer. Its number is higher than that of any earlier one.
_SCHEMA = """
    PRAGMA journal_mode = OFF;
    PRAGMA synchronous = OFF;
    PRAGMA locking_mode = EXCLUSIVE;
    CREATE TABLE jobs (number INTEGER PRIMARY KEY, epoch INTEGER, window INTEGER, held BLOB);
    CREATE INDEX jobs_by_window ON jobs (epoch, window);
    CREATE TABLE epochs (number INTEGER PRIMARY KEY, windows BLOB);
    BEGIN;
"""

Dropped = list[tuple[int, Table]]
"""HELD frames that have been taken out, by the number of their job."""


class HeldFrames:
    """Other threads may call `read`, and nothing else."""

    def __init__(self, folder: Path) -> None:
        self.integrated = self.broken = 0  # Frames.
        self.last_job = 0
        self._folder = folder
        folder.mkdir(parents=True, exist_ok=True)
        self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        with tempfile.NamedTemporaryFile(dir=folder) as named:
            self._catalogue = sqlite3.connect(named.name, isolation_level=None)
            self._catalogue.executescript(_SCHEMA)

    def close(self) -> None:
        self._catalogue.close()
        self._file.close()

    def lack_of_room(self) -> str:
        """Why no more should be added, if the disk is nearly full."""
        *_, free = shutil.disk_usage(self._folder)
        if free > min(os.fstat(self._file.fileno()).st_size, MOST_LEFT_FREE_BYTES):
            return ""
        return f"No more is merged, since the disk of {self._folder} is nearly full. Make room there."

    def add(self, epoch: int, window: int, run: int, listed: Table, answer: bytes) -> Table:
        """Takes a worker's answer for LISTED frames, and returns them as HELD. Raises `Corrupt` if it is unfit."""
        held = np.zeros(len(listed), HELD)
        for name in IDENTITY.names or ():
            held[name] = listed[name]
        held["run"] = run
        if parts := parts_of(answer):
            frames, sizes, reaches = _described(parts)
            by_frame = {frame: place for place, frame in enumerate(listed["frame"].tolist())}
            if -1 in (places := [by_frame.pop(frame, -1) for frame in frames.tolist()]):
                raise Corrupt("A worker answered for other frames than it was given.")
            held["size"][places], held["reach"][places] = sizes, reaches
            held["offset"][places] = self._file.tell() + np.cumsum(sizes) - sizes
            self._file.write(b"".join(parts))
            self._file.flush()
        self.last_job += 1
        self._catalogue.execute(
            "INSERT INTO jobs VALUES (?, ?, ?, ?)", (self.last_job, epoch, window, held.tobytes())
        )
        self._count(held, 1)
        return held

    def keep_listed(self, epoch: int, window: int, listed: Table) -> tuple[Table, Dropped]:
        """Drops the frames of a window that are no longer LISTED as they were. Returns those that it lacks, too."""
        query = "SELECT number, held FROM jobs WHERE epoch = ? AND window = ?"
        jobs = self._catalogue.execute(query, (epoch, window)).fetchall()
        held = _joined(blob for _, blob in jobs)
        _, ours, theirs = np.intersect1d(held["frame"], listed["frame"], True, return_indices=True)
        same = np.all([held[name][ours] == listed[name][theirs] for name in IDENTITY.names or ()], axis=0)
        dropped: Dropped = []
        if np.count_nonzero(same) < len(held):
            for number, blob in jobs:
                own = np.frombuffer(blob, HELD)
                if not (stays := np.isin(own["frame"], held["frame"][ours[same]])).all():
                    update = "UPDATE jobs SET held = ? WHERE number = ?"
                    self._catalogue.execute(update, (own[stays].tobytes(), number))
                    self._count(own[~stays], -1)
                    dropped.append((number, own[~stays]))
        return np.delete(listed, theirs[same]), dropped

    def drop(self, epoch: int) -> Dropped:
        """Drops all that it has of an epoch."""
        jobs = self._catalogue.execute("SELECT number, held FROM jobs WHERE epoch = ?", (epoch,))
        dropped = [(number, np.frombuffer(blob, HELD)) for number, blob in jobs]
        self._catalogue.execute("DELETE FROM jobs WHERE epoch = ?", (epoch,))
        self._catalogue.execute("DELETE FROM epochs WHERE number = ?", (epoch,))
        for _, held in dropped:
            self._count(held, -1)
        return dropped

    def note_merged(self, epoch: int, windows: Table) -> None:
        self._catalogue.execute("REPLACE INTO epochs VALUES (?, ?)", (epoch, windows.tobytes()))

    def noted_windows(self, epoch: int) -> Table:
        found = self._catalogue.execute("SELECT windows FROM epochs WHERE number = ?", (epoch,)).fetchone()
        return np.frombuffer(found[0] if found else b"", WINDOW)

    def after(self, job: int, most_bytes: float) -> tuple[Table, int]:
        """The integrated frames of later jobs, until they pass so many bytes, and the last job that this covers."""
        blobs, size = [], 0
        for number, blob in self._catalogue.execute("SELECT number, held FROM jobs WHERE number > ?", (job,)):
            blobs.append(blob)
            if (size := size + sum(np.frombuffer(blob, HELD)["size"].tolist())) >= most_bytes:
                return integrated(_joined(blobs)), number
        return integrated(_joined(blobs)), self.last_job

    def every_frame(self) -> Table:
        """All integrated frames, as they came."""
        return integrated(_joined(blob for (blob,) in self._catalogue.execute("SELECT held FROM jobs")))

    def read(self, held: Table) -> Intensities:
        """Frames that lie side by side in the file are read together."""
        if not len(held):
            return Intensities.from_bytes()
        starts, parts = held["offset"], []
        ends = starts + held["size"]
        breaks = (np.flatnonzero(starts[1:] != ends[:-1]) + 1).tolist()
        starts, ends = starts.tolist(), ends.tolist()
        for first, end in zip([0, *breaks], [*breaks, len(held)], strict=True):
            at = starts[first]
            data = memoryview(os.pread(self._file.fileno(), ends[end - 1] - at, at))
            parts += [data[starts[place] - at : ends[place] - at] for place in range(first, end)]
        return Intensities.from_bytes(*parts)

    def _count(self, held: Table, sign: int) -> None:
        whole = int(np.count_nonzero(held["size"]))
        self.integrated += sign * whole
        self.broken += sign * (len(held) - whole)


def integrated(held: Table) -> Table:
    """Without the frames that broke the integrator."""
    return held if held["size"].all() else held.compress(held["size"] > 0)


def parts_of(answer: bytes) -> list[memoryview]:
    """The encoded `Intensities` of each frame in a worker's answer."""
    try:
        return msgspec.msgpack.decode(answer, type=list[memoryview])
    except msgspec.DecodeError as error:
        raise Corrupt(f"A worker's intensities are damaged: {error}") from None


def _described(parts: list[memoryview]) -> tuple[Table, Table, Table]:
    """The frame of each part, its size, and the highest 1/d that it reaches."""
    intensities, counts = Intensities.from_bytes(*parts), np.array([crystals_in(part) for part in parts])
    sizes, firsts = np.array([len(part) for part in parts]), np.cumsum(counts) - counts
    frames, reflections = (
        intensities.crystals["frame"],
        np.diff(intensities.starts[np.append(0, np.cumsum(counts))]),
    )
    if not counts.all() or (frames[firsts].repeat(counts) != frames).any():
        raise Corrupt("A worker answered for other frames than it was given.")
    if (encoded_size(counts, reflections) != sizes).any():
        raise Corrupt("A worker's intensities are damaged: their lengths are wrong.")
    return frames[firsts], sizes, np.maximum.reduceat(reaches_of(intensities), firsts)


def _joined(blobs: Iterable[bytes]) -> Table:
    return np.frombuffer(b"".join(blobs), HELD)
