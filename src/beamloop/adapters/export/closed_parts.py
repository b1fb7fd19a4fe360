"""The parts that `export --follow` has closed. Their records lie apart from them, so users may move or delete a part.

A part is written under a hidden name. Its record commits it, and only then does it get its own name. So whenever
the process ends, each hit is in exactly one part, or in none yet.
"""

import io
import shutil
from pathlib import Path

import msgspec
import numpy as np

from beamloop.adapters.export import receipts
from beamloop.adapters.export.folder import UNFINISHED, put
from beamloop.config.file import rename_durably, sync_path
from beamloop.errors import InputError
from beamloop.model.records import Table
from beamloop.storage.batchset import BatchSet

FOLDER = "parts"
# What tells hits apart. Two frames under one number have different times, or else different checksums.
WRITTEN = np.dtype([("run", "<i8"), ("frame", "<i8"), ("time_bits", "<i8"), ("checksum", "<u4")])

_Place = tuple[int, int]  # A run and a frame.


class _Record(msgspec.Struct, frozen=True):
    first: _Place
    last: _Place
    done: BatchSet  # The batches whose hits are all in this part or in earlier ones.


def written_keys(run: int, rows: Table) -> Table:
    keys = np.empty(len(rows), WRITTEN)
    keys["run"], keys["frame"], keys["checksum"] = run, rows["frame"], rows["checksum"]
    keys["time_bits"] = rows["time_s"].view(np.int64)
    return keys


class ClosedParts:
    """Only one process at a time may have a folder's."""

    def __init__(self, export: Path) -> None:
        """It completes or undoes what an earlier process has left half done."""
        self._parts, self._records = export / FOLDER, export / receipts.FOLDER / FOLDER
        for folder in self._parts, self._records:
            folder.mkdir(parents=True, exist_ok=True)
        for folder in self._records.parent, export:
            sync_path(folder)
        self._spans: list[tuple[_Place, _Place]] = []  # By the part's number, less one.
        self.done = BatchSet()
        self._complete()
        if any(it.name.isdecimal() and int(it.name) > self.count for it in self._parts.iterdir()):
            raise InputError(
                f"{self._records} lacks the records of some parts, so their hits would be repeated. Put it back, or "
                "choose another folder with --out."
            )

    @property
    def count(self) -> int:
        return len(self._spans)

    def folder_of(self, number: int) -> Path:
        return self._parts / f"{number:06d}"

    def new_draft(self) -> Path:
        """An empty folder for the next part."""
        self._complete()
        shutil.rmtree(draft := self._draft(self.count + 1), ignore_errors=True)
        draft.mkdir()
        return draft

    def close(self, hits: Table, done: BatchSet) -> Path:
        """Commit the draft, which has these WRITTEN hits. Returns the part's folder."""
        number, ordered, listed = self.count + 1, np.sort(hits, order=["run", "frame"]), io.BytesIO()
        first, last = (ordered[["run", "frame"]][at].item() for at in (0, -1))
        np.save(listed, ordered)
        for folder in self._draft(number), self._parts:
            sync_path(folder)
        put(self._record(number, "npy"), listed.getvalue())
        put(self._record(number, "json"), msgspec.json.encode(_Record(first, last, done)))
        self._spans.append((first, last))
        rename_durably(self._draft(number), self.folder_of(number))
        return self.folder_of(number)

    def hits_among(self, run: int, first_frame: int, end_frame: int) -> Table:
        """The WRITTEN hits of these frames."""
        found = [np.empty(0, WRITTEN)]
        for number, (first, last) in enumerate(self._spans, 1):
            if first < (run, end_frame) and (run, first_frame) <= last:
                hits = np.load(self._record(number, "npy"))
                found.append(
                    hits[(hits["run"] == run) & (hits["frame"] >= first_frame) & (hits["frame"] < end_frame)]
                )
        return np.concatenate(found)

    def handed_on_mark(self, number: int) -> Path:
        """An empty file, which is made once the user's command has succeeded for the part."""
        return self._record(number, "handed-on")

    @property
    def command_lock(self) -> Path:
        return self._records / "command.lock"

    def _complete(self) -> None:
        """Take in every part that has a record, since `close` may have failed half way."""
        while (path := self._record(self.count + 1, "json")).exists():
            record = msgspec.json.decode(path.read_bytes(), type=_Record)
            self._spans.append((record.first, record.last))
            self.done = record.done
        if self._draft(self.count).exists():
            rename_durably(self._draft(self.count), self.folder_of(self.count))

    def _draft(self, number: int) -> Path:
        return self._parts / f".{number:06d}{UNFINISHED}"

    def _record(self, number: int, ending: str) -> Path:
        return self._records / f"{number:06d}.{ending}"
