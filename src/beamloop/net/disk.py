"""A `Disk` in a real folder. It makes few system calls, because a thread must win the GIL back after each."""

import mmap
import os
import sqlite3
import threading
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from shutil import disk_usage

from beamloop.config.file import sync_path
from beamloop.net import birth, compiled
from beamloop.net.devices import device_of, file_system_of
from beamloop.net.host import Disk
from beamloop.net.scheduling import waiting_for_device
from beamloop.net.spare_files import END_MARK, SpareFiles
from beamloop.net.steps import Steps
from beamloop.net.wire import Buffer, as_bytes

PAGE_BYTES = 4096
# Larger commits bypass the page cache, on file systems where mixing the two ways of writing has been tested.
DIRECT_FROM_BYTES = 512 << 10
DIRECT_FILE_SYSTEMS = ("ext4",)
REUSE_FROM_BYTES = 512 << 10  # A file that begins with a smaller commit may never fill a spare.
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
        self._spares = SpareFiles()
        self._ends: dict[
            str, int
        ] = {}  # Of files that are being written over a spare: where the new bytes end.
        self._aligned: list[mmap.mmap] = []  # Buffers for direct writes that are not in use.
        self._direct = False  # Whether large commits bypass the page cache.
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

    def renew_folder(self, folder: str) -> None:
        with suppress(FileNotFoundError):
            (self.folder / folder).rmdir()
        (self.folder / folder).mkdir()

    def born_ns(self, folder: str) -> int | None:
        return birth.born_ns(self.folder / folder)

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
        self.finish(name)
        if name not in self._unsynced:
            if name not in self._named:
                self._make_folder_of(name)
            # If somebody has deleted the file, a new one would hold these bytes in the wrong place.
            flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT * (name not in self._named)
            self._unsynced[name] = os.open(self._path(name), flags, 0o666)
        try:
            _write(self._unsynced[name], parts)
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

    def commit(self, name: str, parts: Sequence[memoryview]) -> Steps[None]:
        """`append` and `sync` in one compiled call."""
        if not compiled.loops or name in self._unsynced:
            yield from append_and_sync(self, name, parts)
            return
        if not self._prepared:
            yield self._prepare
        if (new := name not in self._named) and "/" in name:
            yield partial(self._make_folder_of, name)
        size_bytes = sum(map(len, parts))
        if new and size_bytes >= REUSE_FROM_BYTES and self._spares:
            yield partial(self._begin_on_a_spare, name)
        aligned = self._aligned_buffer() if self._direct and size_bytes >= DIRECT_FROM_BYTES else None
        if (at := self._ends.get(name)) is not None:
            # A write that ends within a page would first read that page from the disk.
            parts = [*parts, memoryview(END_MARK + bytes(-(at + size_bytes + len(END_MARK)) % PAGE_BYTES))]
        # If somebody has deleted the file, a new one would hold these bytes in the wrong place.
        if not (yield from compiled.loops.commit(self._path(name), parts, new=new, aligned=aligned, at=at)):
            self._direct = False
        if at is not None and name in self._ends:
            self._ends[name] = at + size_bytes
        self._aligned += [aligned] if aligned else []
        self._named.add(name)

    def finish(self, name: str) -> None:
        if (end := self._ends.get(name)) is not None:
            with suppress(FileNotFoundError):
                os.truncate(self._path(name), end)
            self._ends.pop(name, None)

    def replace(self, name: str, *parts: Buffer) -> None:
        self._prepare()
        self._make_folder_of(name)
        draft = self._partial_path(name)
        try:
            with draft.open("wb", buffering=0) as file:
                _write(file.fileno(), parts)
                os.fsync(file.fileno())
            draft.replace(self.folder / name)
        except OSError:
            draft.unlink(missing_ok=True)  # Or a disk that is nearly full would be filled by the tries.
            raise
        self._close(name)
        sync_path((self.folder / name).parent)

    def remove(self, name: str) -> None:
        self._close(name)
        (self.folder / name).unlink(missing_ok=True)
        self._named.discard(name)
        self._ends.pop(name, None)

    def recycle(self, name: str, erased: Sequence[tuple[int, int]]) -> None:
        self._prepare()
        with suppress(OSError):
            self._spares.keep(self.folder / name, self._partial_path(name), erased)
        self.remove(name)

    def limit_spares(self, most_bytes: int) -> None:
        self._spares.limit(most_bytes)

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

    def _aligned_buffer(self) -> mmap.mmap:
        with suppress(IndexError):
            return self._aligned.pop()
        aligned = mmap.mmap(-1, _DIRECT_STEP_BYTES, mmap.MAP_PRIVATE)
        with suppress(OSError):
            aligned.madvise(mmap.MADV_HUGEPAGE)
        return aligned

    def _path(self, name: str) -> str:
        return f"{self.folder}/{name}"

    def _partial_path(self, name: str) -> Path:
        """The next start removes what it finds there."""
        return self.folder / (name.replace("/", "-") + _PARTIAL)

    def _begin_on_a_spare(self, name: str) -> None:
        if not (path := self.folder / name).exists() and self._spares.take(path):
            self._ends[name] = 0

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
                self._direct = file_system_of(self.folder) in DIRECT_FILE_SYSTEMS
                self._prepared = True


def commit(disk: Disk, name: str, parts: Sequence[memoryview]) -> Steps[None]:
    """Append to a file of any disk, and sync it. An inherited `commit` would bypass a subclass's own `append`."""
    return vars(type(disk)).get("commit", append_and_sync)(disk, name, parts)  # type: ignore[no-any-return]


def append_and_sync(disk: Disk, name: str, parts: Sequence[memoryview]) -> Steps[None]:
    def both() -> None:
        disk.append(name, *parts)
        disk.sync(name)

    yield both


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
