"""The small files by which a restarted gateway carries on its run.

A note is to be on disk before the frames that it is about are sent. But frames matter more, so a disk that fails or
hangs holds them up only for a moment. The note is then written when the disk allows.
"""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from typing import TypeVar

import msgspec

from beamloop.net.host import Host

log = logging.getLogger(__name__)

T = TypeVar("T")

_PATIENCE_S = 0.3


class Notes:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._wanted: dict[str, bytes] = {}  # By the file's name.
        self._unwritten: dict[str, bytes] = {}
        self._writing: asyncio.Task[None] | None = None
        self._due_at = 0.0

    def read(self, name: str, kind: type[T]) -> T | None:
        """None if there is no such note, or it is damaged."""
        with suppress(OSError, msgspec.DecodeError):
            self._wanted[name] = self._host.disk.read(name)
            return msgspec.msgpack.decode(self._wanted[name], type=kind)
        return None

    async def write(self, notes: Mapping[str, object]) -> None:
        """Those that have changed, by name and in this order."""
        for name, note in notes.items():
            if (encoded := msgspec.msgpack.encode(note)) != self._wanted.get(name):
                self._wanted[name] = self._unwritten[name] = encoded
        if self._unwritten and not self._writing:
            self._writing, self._due_at = (
                asyncio.create_task(self._write_all()),
                self._host.now() + _PATIENCE_S,
            )
        if self._writing and (left_s := self._due_at - self._host.now()) > 0:
            await asyncio.wait([self._writing], timeout=left_s)

    async def _write_all(self) -> None:
        try:
            while name := next(iter(self._unwritten), None):
                try:
                    await self._host.offload(self._host.disk.replace, name, self._unwritten.pop(name))
                except OSError as error:
                    log.warning("cannot write %s, so a restart may begin a new run: %s", name, error)
        finally:
            self._writing = None
