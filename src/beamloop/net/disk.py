"""A `Disk` in a real folder. It makes few system calls, because a thread must win the GIL back after each."""

import errno
import fcntl
import mmap
import os
import sqlite3
import threading
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from shutil import disk_usage

import numpy as np

from beamloop.config.file import sync_path
from beamloop.net import compiled
from beamloop.net.devices import device_of, file_system_of
from beamloop.net.scheduling import waiting_for_device
from beamloop.net.wire import Buffer, as_bytes, split

PAGE_BYTES = 4096
# Larger appends bypass the page cache, on file systems where mixing the two ways of writing has been tested.
DIRECT_FROM_BYTES = 512 << 10
DIRECT_FILE_SYSTEMS = ("ext4",)
_DIRECT_STEP_BYTES = 8 << 20
_LARGEST_PAGE_BYTES = 2 << 20
_READ_TOGETHER_BYTES = 2 << 20  # They are copied once more, with the GIL held.
_PARTIAL = ".partial"
_MAX_PIECES = 1024  # Linux's IOV_MAX.


class FolderDisk:
    """Until it is first written to, it changes nothing in a folder that exists."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._named: set[str] = set()  # Files whose directory entry is known to be durable.
        # Open from an append until its sync. A descriptor that is opened later can miss a write-back error.
        self._unsynced: dict[str, int] = {}
        self._aligned: list[mmap.mmap] = []  # Buffers for direct writes that are not in use.
        self._devices: dict[int, str] = {}
        self._prepared, self._preparing = False, threading.Lock()
        folder.mkdir(parents=True, exist_ok=True)

    def sizes(self, folder: str = "") -> dict[str, int]:
        found: dict[str, int] = {}
        if folder and not (self.folder / folder).exists():
            return found
        for entry in sorted(os.scandir(self.folder / folder), key=lambda entry: entry.name):
            with suppress(FileNotFoundError):
                if entry.is_file() and not entry.name.endswith(_PARTIAL):
                    found[f"{folder}/{entry.name}" if folder else entry.name] = entry.stat().st_size
        return found

    def folders(self) -> list[str]:
        return sorted(entry.name for entry in os.scandir(self.folder) if entry.is_dir())

    def stamp(self, folder: str) -> str:
        status = (self.folder / folder).stat()
        return f"{status.st_ino} {status.st_ctime_ns}"

    def changed_ns(self, name: str) -> int:
        return (self.folder / name).stat().st_ctime_ns

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        with (self.folder / name).open("rb", buffering=0) as file:
            size = max(os.fstat(file.fileno()).st_size - offset, 0) if size is None else size
            return _read(file.fileno(), offset, size)

    def gather(self, name: str, spans: Sequence[tuple[int, int]]) -> list[bytes]:
        descriptor = os.open(self._path(name), os.O_RDONLY)
        try:
            found = [None] * len(spans)
            if compiled.loops and len(spans) > 1 and sum(size for _, size in spans) <= _READ_TOGETHER_BYTES:
                found = compiled.loops.read_spans(descriptor, spans)
            return [data or _read(descriptor, *span) for data, span in zip(found, spans, strict=True)]
        finally:
            os.close(descriptor)

    def uncache(self, name: str, offset: int, size: int) -> None:
        with (self.folder / name).open("rb", buffering=0) as file:
            first = offset - offset % _LARGEST_PAGE_BYTES  # Only whole pages are dropped.
            size += offset - first + -(offset + size) % _LARGEST_PAGE_BYTES
            os.posix_fadvise(file.fileno(), first, size, os.POSIX_FADV_DONTNEED)

    def append(self, name: str, *parts: Buffer) -> None:
        self._prepare()
        if name not in self._unsynced:
            if name not in self._named:
                self._make_folder_of(name)
            # If somebody has deleted the file, a new one would hold these bytes in the wrong place.
            flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT * (name not in self._named)
            self._unsynced[name] = os.open(self._path(name), flags, 0o666)
        descriptor, pieces = self._unsynced[name], list(map(as_bytes, parts))
        try:
            if sum(map(len, pieces)) >= DIRECT_FROM_BYTES and self._direct:
                pieces = self._write_direct(descriptor, pieces, os.fstat(descriptor).st_size)
            _write(descriptor, pieces)
        except OSError:
            self._close(name)
            raise

    def sync(self, name: str) -> None:
        self._prepare()
        if name in self._unsynced:
            try:
                with waiting_for_device():
                    os.fdatasync(self._unsynced[name])
            finally:
                self._close(name)
        else:
            sync_path(self.folder / name)
        if name not in self._named:
            sync_path((self.folder / name).parent)
            self._named.add(name)

    def replace(self, name: str, *parts: Buffer) -> None:
        self._prepare()
        self._make_folder_of(name)
        partial = self.folder / (name.replace("/", "-") + _PARTIAL)  # Where the next start looks for it.
        try:
            with partial.open("wb", buffering=0) as file:
                _write(file.fileno(), parts)
                os.fsync(file.fileno())
            partial.replace(self.folder / name)
        except OSError:
            partial.unlink(missing_ok=True)  # Or a disk that is nearly full would be filled by the tries.
            raise
        self._close(name)
        sync_path((self.folder / name).parent)

    def remove(self, name: str) -> None:
        self._close(name)
        (self.folder / name).unlink(missing_ok=True)
        self._named.discard(name)

    def database(self, name: str, kind: type[sqlite3.Connection] = sqlite3.Connection) -> sqlite3.Connection:
        connection = sqlite3.connect(self._path(name), check_same_thread=False, factory=kind)
        connection.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 16000000;"
        )
        return connection

    def free_bytes(self) -> int:
        return disk_usage(self.folder).free

    def device(self) -> str:
        # It is asked for often, and the mounts are read again only when the file system is another.
        if (number := self.folder.stat().st_dev) not in self._devices:
            self._devices[number] = device_of(self.folder)
        return self._devices[number]

    @cached_property
    def _direct(self) -> bool:
        return file_system_of(self.folder) in DIRECT_FILE_SYSTEMS

    def _write_direct(self, descriptor: int, pieces: list[memoryview], offset: int) -> list[memoryview]:
        """Write up to the end of the last whole page, and return what is left. Whole pages bypass the page cache."""
        head, pieces = split(pieces, -offset % PAGE_BYTES)
        _write(descriptor, head)
        try:
            aligned = self._aligned.pop()
        except IndexError:
            aligned = mmap.mmap(-1, _DIRECT_STEP_BYTES, mmap.MAP_PRIVATE)
            with suppress(OSError):
                aligned.madvise(mmap.MADV_HUGEPAGE)
        flags, buffer = fcntl.fcntl(descriptor, fcntl.F_GETFL), np.frombuffer(aligned, np.uint8)
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
            while size_bytes := min(sum(map(len, pieces)) // PAGE_BYTES * PAGE_BYTES, len(buffer)):
                step = [np.frombuffer(piece, np.uint8) for piece in split(pieces, size_bytes)[0]]
                np.concatenate(step, out=buffer[:size_bytes])
                with waiting_for_device():
                    written = os.write(descriptor, buffer[:size_bytes].data)
                pieces = split(pieces, written)[1]
        except OSError as error:
            if error.errno != errno.EINVAL:  # It is not offered here, or needs a larger alignment.
                raise
            self._direct = False
        finally:
            self._aligned.append(aligned)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
        return pieces

    def _path(self, name: str) -> str:
        return f"{self.folder}/{name}"

    def _make_folder_of(self, name: str) -> None:
        if "/" in name:
            (self.folder / name).parent.mkdir(exist_ok=True)
            sync_path(self.folder)

    def _close(self, name: str) -> None:
        if (descriptor := self._unsynced.pop(name, None)) is not None:
            os.close(descriptor)

    def _prepare(self) -> None:
        """Make the folder's own name durable, whoever made it, and clear away what a crash left half written."""
        with self._preparing:
            if not self._prepared:
                for path in self.folder.glob(f"*{_PARTIAL}"):
                    path.unlink()
                folder = self.folder.resolve()
                for parent in folder.parents:
                    with suppress(PermissionError):  # Then it was not made by us.
                        if parent.stat().st_dev == folder.stat().st_dev:
                            sync_path(parent)
                self._prepared = True


def _read(descriptor: int, offset: int, size: int) -> bytes:
    data = os.pread(descriptor, size, offset)
    # A read that meets a bad sector is short, and the next one fails.
    while len(data) < size and (more := os.pread(descriptor, size - len(data), offset + len(data))):
        data += more
    return data


def _write(descriptor: int, parts: Sequence[Buffer]) -> None:
    pieces = [piece for piece in map(as_bytes, parts) if piece]
    first = 0
    while first < len(pieces):
        written = os.writev(descriptor, pieces[first : first + _MAX_PIECES])
        while first < len(pieces) and written >= len(pieces[first]):
            written -= len(pieces[first])
            first += 1
        if written:
            pieces[first] = pieces[first][written:]
