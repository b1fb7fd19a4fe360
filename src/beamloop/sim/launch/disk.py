"""A real folder that can fill up, fail, slow down, and lose what was never synced.

Killing a process keeps the page cache, so it tests no sync. This disk notes in a journal how much of each file is
durable, and `lose_power` cuts the files back to that once the process is gone.
"""

import errno
import os
import sqlite3
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random

from beamloop.net.disk import PAGE_BYTES, FolderDisk, append_and_sync
from beamloop.net.scheduling import waiting_for_device
from beamloop.net.steps import Steps
from beamloop.net.wire import Buffer
from beamloop.sim.launch.conditions import Conditions

_FORGOTTEN, _NEVER_SYNCED = -1, -2


class FaultyDisk(FolderDisk):
    def __init__(self, folder: Path, journal: Path, conditions: Callable[[], Conditions]) -> None:
        super().__init__(folder)
        self._conditions = conditions
        self._journal = journal.open("ab", buffering=0)
        self._known = set(self.sizes())

    def append(self, name: str, *parts: Buffer) -> None:
        self._check_write()
        if name not in self._known:
            self._note_new(name)
        super().append(name, *parts)

    def sync(self, name: str) -> None:
        size = self._size_of(name)
        self._wait_for_sync()
        super().sync(name)
        self._note(name, size)

    def commit(self, name: str, parts: Sequence[memoryview]) -> Steps[None]:
        """Unless it is slowed down, it writes as a real disk does."""
        if self._conditions().sync_ms:
            yield from append_and_sync(self, name, parts)
            return
        self._check_write()
        if name not in self._known:
            yield partial(self._note_new, name)
        yield from super().commit(name, parts)
        yield lambda: self._note(name, self._size_of(name))

    def replace(self, name: str, *parts: Buffer) -> None:
        self._check_write()
        self._wait_for_sync()
        self._note(name, _FORGOTTEN)
        super().replace(name, *parts)
        self._known.add(name)
        self._note(name, (self.folder / name).stat().st_size)

    def remove(self, name: str) -> None:
        super().remove(name)
        self._known.discard(name)
        self._note(name, _FORGOTTEN)

    def database(self, name: str, kind: type[sqlite3.Connection] = sqlite3.Connection) -> sqlite3.Connection:
        disk = self

        class Faulty(sqlite3.Connection):
            def commit(self) -> None:
                disk._check_write()
                disk._wait_for_sync()
                super().commit()

        return super().database(name, Faulty)

    def free_bytes(self) -> int:
        return 0 if self._conditions().disk_full else super().free_bytes()

    def device(self) -> str:
        """Each node's simulated disk fails by itself, whichever real one its folder lies on."""
        return ""

    def _check_write(self) -> None:
        conditions = self._conditions()
        if conditions.disk_full or conditions.disk_error:
            number = errno.EIO if conditions.disk_error else errno.ENOSPC
            raise OSError(number, os.strerror(number))

    def _wait_for_sync(self) -> None:
        if sync_ms := self._conditions().sync_ms:
            with waiting_for_device():
                time.sleep(sync_ms / 1000)
        if self._conditions().disk_error:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def _size_of(self, name: str) -> int:
        return self._ends.get(name) or os.stat(self._path(name)).st_size  # noqa: PTH116

    def _note_new(self, name: str) -> None:
        self._known.add(name)
        self._note(name, _NEVER_SYNCED)

    def _note(self, name: str, durable_bytes: int) -> None:
        self._journal.write(f"{durable_bytes} {name}\n".encode())


def lose_power(folder: Path, journal: Path, torn_tail: bool, random: Random) -> int:
    """Drop unsynced writes, and return how many bytes went. Files that bypass the `Disk` are left alone."""
    durable: dict[str, int] = {}
    for line in journal.read_text().splitlines() if journal.exists() else ():
        size, name = line.split(" ", 1)
        durable[name] = int(size) if int(size) < 0 else max(int(size), durable.get(name, 0))
    dropped, notes = 0, []
    for name, noted in durable.items():
        path = folder / name
        if noted == _FORGOTTEN or not path.exists():
            continue
        written, synced = path.stat().st_size, max(noted, 0)
        kept = random.randrange(synced, written) if torn_tail and written > synced else min(synced, written)
        if written == noted:  # It keeps the time of its last change too.
            notes.append(f"{kept} {name}\n")
        elif kept or noted != _NEVER_SYNCED:
            os.truncate(path, kept)
            # Pages reach the disk in any order, all the more if they bypass the page cache.
            pages = range(synced + -synced % PAGE_BYTES, kept - PAGE_BYTES, PAGE_BYTES)
            with path.open("r+b") as file:
                for page in random.sample(pages, min(len(pages), 2)):
                    os.pwrite(file.fileno(), bytes(PAGE_BYTES), page)
            notes.append(f"{kept} {name}\n")
        else:
            path.unlink()
        dropped += written - kept
    journal.write_text("".join(notes))
    return dropped
