"""A `Disk` in a real folder."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from beamloop.net.wire import Buffer, as_bytes

_PARTIAL = ".partial"


class FolderDisk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._named: set[str] = set()  # Files whose directory entry is known to be durable.
        missing = [path for path in (folder, *folder.parents) if not path.exists()]
        folder.mkdir(parents=True, exist_ok=True)
        for path in missing:
            _sync(path.parent)

    def sizes(self) -> dict[str, int]:
        found = {}
        for path in sorted(self.folder.iterdir()):
            with suppress(FileNotFoundError):
                if path.is_file() and path.suffix != _PARTIAL:
                    found[path.name] = path.stat().st_size
        return found

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        with (self.folder / name).open("rb") as file:
            file.seek(offset)
            return file.read(size)

    def append(self, name: str, *parts: Buffer) -> None:
        with (self.folder / name).open("ab") as file:
            file.writelines(map(as_bytes, parts))

    def sync(self, name: str) -> None:
        _sync(self.folder / name)
        if name not in self._named:
            _sync(self.folder)
            self._named.add(name)

    def replace(self, name: str, *parts: Buffer) -> None:
        partial = self.folder / (name + _PARTIAL)
        with partial.open("wb") as file:
            file.writelines(map(as_bytes, parts))
            file.flush()
            os.fsync(file.fileno())
        partial.replace(self.folder / name)
        _sync(self.folder)

    def remove(self, name: str) -> None:
        (self.folder / name).unlink(missing_ok=True)
        self._named.discard(name)

    def free_bytes(self) -> int:
        return shutil.disk_usage(self.folder).free


def _sync(path: Path) -> None:
    # Linux reports a write-back error that nobody has seen yet to a newly opened descriptor too.
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
