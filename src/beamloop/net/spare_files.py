"""Removed files whose blocks are kept, so that a new file can be written over them.

Writing over blocks needs no new pages or extents, and its sync needs no commit of the file system's journal.
journal/reused-files.md has the figures. Three rules make it safe:

- A file becomes a spare only if it has no other name and nobody has it open, so no reader or backup sees it change.
- Its old name is durably gone before anything is erased, and the erasure is durable before it gets a new one. So no
  crash brings back a file that was changed, or shows old records in a new file.
- While old bytes follow the new ones, `END_MARK` lies between them.
"""

import fcntl
import os
import signal
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from beamloop.config.file import sync_path
from beamloop.net import compiled

END_MARK = b"\0end of the log\0"
KEPT_S = 10.0


class _Spare(NamedTuple):
    path: Path
    size_bytes: int
    kept_at: float


class SpareFiles:
    """The spares of one folder. Any thread may use it, and every call but `bool` blocks."""

    def __init__(self) -> None:
        self._spares: deque[_Spare] = deque()  # Oldest first.
        self._size_bytes = self._most_bytes = 0  # The first includes those that are being erased.
        self._lock = threading.Lock()

    def __bool__(self) -> bool:
        return bool(self._spares)

    def limit(self, most_bytes: int) -> None:
        """Keep no more than this from now on. Those that have long gone unused are removed too."""
        self._most_bytes = most_bytes
        while spare := self._pop(surplus=True):
            spare.path.unlink(missing_ok=True)

    def keep(self, path: Path, spare_path: Path, erased: Sequence[tuple[int, int]]) -> None:
        """Move the file away and zero these spans of it, or leave it alone. After an error it may be gone."""
        size_bytes = path.stat().st_size
        with self._lock:
            if not compiled.loops or self._size_bytes + size_bytes > self._most_bytes:
                return
            self._size_bytes += size_bytes
        try:
            path.rename(spare_path)
            _erase(spare_path, {path.parent, spare_path.parent}, erased)
        except OSError:
            with self._lock:
                self._size_bytes -= size_bytes
            spare_path.unlink(missing_ok=True)
            raise
        self._spares.append(_Spare(spare_path, size_bytes, time.monotonic()))

    def take(self, path: Path) -> bool:
        """Give a spare this name, which no file has. False if there is none."""
        if spare := self._pop():
            with suppress(OSError):
                spare.path.rename(path)
                return True
            spare.path.unlink(missing_ok=True)
        return False

    def _pop(self, *, surplus: bool = False) -> _Spare | None:
        with self._lock:
            if not self._spares:
                return None
            is_wanted = self._size_bytes <= self._most_bytes
            if surplus and is_wanted and time.monotonic() < self._spares[0].kept_at + KEPT_S:
                return None
            self._size_bytes -= self._spares[0].size_bytes
            return self._spares.popleft()


def _erase(path: Path, folders: set[Path], spans: Sequence[tuple[int, int]]) -> None:
    """Raises `OSError` unless this is the file's only user and only name."""
    assert compiled.loops
    with path.open("r+b", buffering=0) as file:
        # The kernel grants this lease only to a file's sole user. It would end us with SIGIO if another came meanwhile.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        if os.fstat(file.fileno()).st_nlink > 1:
            raise OSError(f"{path} has another name.")
        for folder in folders:
            sync_path(folder)
        if not compiled.loops.zero_spans(file.fileno(), spans):
            raise OSError(f"{path} cannot be written.")
        os.fdatasync(file.fileno())
