"""`manifest.json`: the files of an export or of one part with their checksums, and what a catalogue needs to know."""

import hashlib
import os
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from importlib.metadata import version
from pathlib import Path

import msgspec

from beamloop.adapters.export import receipts
from beamloop.adapters.export.folder import put
from beamloop.adapters.snapshot import Snapshot
from beamloop.model.clock_time import unix_time_of
from beamloop.model.epochs import Epoch

NAME = "manifest.json"
_ENDINGS = ".cxi", ".stream", ".geom", ".cell", ".json", ".nxs", ".csv"
_OF_EPOCHS = "epoch_[0-9]*", "transitions/transition_*", "unplaced/*", "disputed/*", "without_pixels/*"
_OTHERS = "epochs.csv", "tags.csv", "report.html", "reduction/*.np[yz]"
_THREADS = 8
_NOTED_FROM_BYTES = 1 << 20  # A smaller file is read sooner than its note is synced.


class File(msgspec.Struct, frozen=True):
    path: str  # From the manifest's folder.
    size_bytes: int
    sha256: str


class _Noted(msgspec.Struct, frozen=True):
    file: File
    modified_ns: int


def described(folder: Path, name: str) -> File | None:
    """None if the file has gone. Its checksum is noted, so that whoever wrote it is the only one to read it."""
    note = folder / receipts.FOLDER / "checksums" / f"{name.replace('/', '+')}.sha256"
    with suppress(FileNotFoundError), (folder / name).open("rb") as file:
        status = os.fstat(file.fileno())
        with suppress(OSError, msgspec.DecodeError):
            noted = msgspec.json.decode(note.read_bytes(), type=_Noted)
            if (noted.file.size_bytes, noted.modified_ns) == (status.st_size, status.st_mtime_ns):
                return noted.file
        found = File(name, status.st_size, hashlib.file_digest(file, "sha256").hexdigest())
        if status.st_size > _NOTED_FROM_BYTES and note.parents[1].exists():
            note.parent.mkdir(exist_ok=True)
            put(note, msgspec.json.encode(_Noted(found, status.st_mtime_ns)))
        return found
    return None


def write_manifest(folder: Path, snapshot: Snapshot, **more: object) -> None:
    """The same files give the same manifest."""
    with ThreadPoolExecutor(_THREADS) as threads:
        files = [*filter(None, threads.map(partial(described, folder), sorted(_names_in(folder))))]
    cluster, known = snapshot.cluster, snapshot.map.epochs
    numbers = {int(match[1]) for it in files if (match := re.search(r"(?:epoch|transition)_(\d+)", it.path))}
    manifest = {
        "format": 1,
        "written_by": f"beamloop {version('beamloop')}",
        "experiment": cluster.experiment,
        "identity": snapshot.host.membership.experiment,
        "metadata": cluster.metadata,
        **more,
        "epochs": [
            _of_epoch(known[it], cluster.detector.rate_hz) for it in sorted(numbers) if it < len(known)
        ],
        "files": files,
    }
    put(folder / NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")


def _of_epoch(epoch: Epoch, rate_hz: float) -> dict[str, object]:
    began = unix_time_of(epoch.frame_times, epoch.first_frame, epoch.rate_hz or rate_hz)
    return {
        "epoch": epoch.number,
        "kind": epoch.kind,
        "run": epoch.run,
        "began_unix_s": began,
        "setting": epoch.setting,
    }


def _names_in(folder: Path) -> Iterator[str]:
    """The data sets' folders are left out. They follow from these files, and users work in them."""
    for start in "", "near_misses/":
        of_epochs = (
            it for pattern in _OF_EPOCHS for it in folder.glob(start + pattern) if it.suffix in _ENDINGS
        )
        others = (it for pattern in _OTHERS for it in folder.glob(start + pattern))
        yield from (it.relative_to(folder).as_posix() for it in (*of_epochs, *others) if it.is_file())
