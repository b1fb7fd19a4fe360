"""A disk in memory that remembers what was synced."""

import errno
import os
import sqlite3
from collections import Counter
from collections.abc import Sequence
from random import Random
from typing import Any

from beamloop.net.wire import Buffer

SECTOR_BYTES = 512

Snapshot = dict[str, bytes]


class VirtualDisk:
    def __init__(self) -> None:
        self.files: dict[str, bytearray] = {}
        self.capacity_bytes = 1 << 40
        self.failing = False  # Writes and syncs fail.
        self.sync_s = 0.001  # The mean time that a sync takes.
        self.busy_s = 0.0  # Time owed by the blocking call that is now running.
        self._restores, self._changes = 0, Counter[str]()
        self._copies = 0
        self._synced: dict[str, int] = {}
        self._undo: list[tuple[str, int | None]] = []

    def sizes(self, folder: str = "") -> dict[str, int]:
        return {name: len(self.files[name]) for name in sorted(self.files) if _folder_of(name) == folder}

    def folders(self) -> list[str]:
        return sorted(set(filter(None, map(_folder_of, self.files))))

    def stamp(self, folder: str) -> str:
        return f"{self._restores} {self._changes[folder]} {len(self.sizes(folder))}"

    def changed_ns(self, name: str) -> int:
        """Only `copy_files` changes it."""
        self._file(name)
        return self._copies

    def renew_folder(self, folder: str) -> None:
        """Do nothing, since a virtual disk has no empty folders."""

    def born_ns(self, folder: str) -> int | None:
        return None

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        return bytes(self._file(name)[offset : None if size is None else offset + size])

    def gather(self, name: str, spans: Sequence[tuple[int, int]]) -> list[bytes]:
        return [self.read(name, *span) for span in spans]

    def uncache(self, name: str, offset: int, size: int) -> None:
        """Do nothing, since a virtual disk has no cache."""

    def append(self, name: str, *parts: Buffer) -> None:
        self._check()
        data, room = b"".join(parts), self.free_bytes()
        self.files.setdefault(name, bytearray()).extend(data[:room])
        if len(data) > room:
            raise _error(errno.ENOSPC)

    def sync(self, name: str) -> None:
        file, synced = self._file(name), self._synced.get(name)
        self.busy_s += self.sync_s
        if self.failing:
            # Linux drops the dirty pages, and a second try succeeds without them.
            file[synced or 0 :] = bytes(len(file) - (synced or 0))
        self._check()
        self._undo.append((name, synced))
        self._synced[name] = len(file)

    def replace(self, name: str, *parts: Buffer) -> None:
        self._check()
        data = bytearray().join(parts)
        if len(data) > self.free_bytes():
            raise _error(errno.ENOSPC)
        self.busy_s += 2 * self.sync_s
        self.files[name], self._synced[name] = data, len(data)
        self._changes[_folder_of(name)] += 1

    def remove(self, name: str) -> None:
        self._changes[_folder_of(name)] += 1
        self.files.pop(name, None)
        self._synced.pop(name, None)

    def recycle(self, name: str, erased: Sequence[tuple[int, int]]) -> None:
        self.remove(name)

    def finish(self, name: str) -> None:
        """Do nothing, since a virtual disk keeps no spares."""

    def limit_spares(self, most_bytes: int) -> None:
        """Do nothing, since a virtual disk keeps no spares."""

    def database(self, name: str) -> sqlite3.Connection:
        return _Database(self, name)

    def free_bytes(self) -> int:
        return max(0, self.capacity_bytes - sum(map(len, self.files.values())))

    def device(self) -> str:
        return ""

    def defer_syncs(self) -> list[tuple[str, int, bytearray]]:
        """Take back the syncs of the call that has just run. They hold only once `finish_syncs` has them."""
        deferred = []
        while self._undo:
            name, before = self._undo.pop()
            if name in self._synced:
                deferred.append((name, self._synced.pop(name), self.files[name]))
                if before is not None:
                    self._synced[name] = before
        return deferred

    def begin_call(self) -> None:
        self.busy_s = 0.0
        self._undo.clear()

    def finish_syncs(self, deferred: list[tuple[str, int, bytearray]]) -> None:
        for name, size, file in deferred:
            if self.files.get(name) is file:
                self._synced[name] = max(size, self._synced.get(name, 0))

    def lose_power(self, random: Random, torn_tail: bool) -> None:
        """With `torn_tail`, any of the unsynced sectors may have reached the disk, in any order."""
        for name, file in list(self.files.items()):
            synced = self._synced.get(name, 0)
            kept = random.randint(synced, len(file)) if torn_tail else synced
            if kept == 0 and name not in self._synced:
                del self.files[name]
                continue
            del file[kept:]
            if random.random() < 0.3:
                # The length reached the disk, but not all of the data.
                for sector in range(synced - synced % SECTOR_BYTES, kept, SECTOR_BYTES):
                    if random.random() < 0.2:
                        hole = slice(max(sector, synced), sector + SECTOR_BYTES)
                        file[hole] = bytes(len(file[hole]))
            self._synced[name] = kept

    def snapshot(self) -> Snapshot:
        return {name: bytes(file) for name, file in self.files.items()}

    def restore(self, snapshot: Snapshot) -> None:
        self.files = {name: bytearray(data) for name, data in snapshot.items()}
        self._synced = {name: len(file) for name, file in self.files.items()}
        self._restores += 1

    def copy_files(self, snapshot: Snapshot) -> None:
        """Put a backup back file by file. `restore` is like the rollback of a block device, which leaves no trace."""
        self.restore(snapshot)
        self._copies += 1

    def flip_bits(self, random: Random, flips: int) -> None:
        files = [file for file in self.files.values() if file]
        for file in random.choices(files, list(map(len, files)), k=flips) if files else ():
            file[random.randrange(len(file))] ^= 1 << random.randrange(8)

    def _file(self, name: str) -> bytearray:
        if name not in self.files:
            raise _error(errno.ENOENT)
        return self.files[name]

    def _check(self) -> None:
        if self.failing:
            raise _error(errno.EIO)


class _Database(sqlite3.Connection):
    """Real SQLite in memory. A commit replaces the virtual file, and each transaction starts from that file."""

    def __init__(self, disk: VirtualDisk, name: str) -> None:
        super().__init__(":memory:")
        self._disk, self._name = disk, name
        self._loaded: bytearray | None = None

    def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
        file = self._disk.files.get(self._name)
        if not self.in_transaction and file and file is not self._loaded:
            self.deserialize(file)
            self._loaded = file
        return super().execute(sql, parameters)

    def commit(self) -> None:
        """Close the connection if this fails."""
        super().commit()
        self._disk.replace(self._name, self.serialize())
        self._loaded = self._disk.files[self._name]


def _folder_of(name: str) -> str:
    return name.rpartition("/")[0]


def _error(number: int) -> OSError:
    return OSError(number, os.strerror(number))
