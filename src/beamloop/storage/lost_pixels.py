"""What the archive has told an edge node of the trimmed pixels that no node holds any more."""

import asyncio
import math
from contextlib import suppress
from typing import NoReturn

from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import WORD_LASTS_S

FILE = "lost-pixels"
KEEP_AGAIN_S = 1.0


class LostPixels:
    """The last word is kept in the node's folder, for a ledger that starts while the archive is away."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self.last = BatchSet()
        self._said_at = -math.inf
        self._unkept = asyncio.Event()

    @property
    def lately(self) -> BatchSet | None:
        return self.last if self._host.now() < self._said_at + WORD_LASTS_S else None

    async def open(self) -> None:
        with suppress(OSError):
            self.last = decode_file(await self._host.offload(self._host.disk.read, FILE), BatchSet())

    def hear(self, lost: BatchSet, after_s: float) -> None:
        """The archive said this at some time after `after_s`, by this node's clock."""
        if self._said_at < after_s <= self._host.now():
            if lost != self.last:
                self._unkept.set()
            self.last, self._said_at = lost, after_s

    async def keep_forever(self) -> NoReturn:
        while True:
            await self._unkept.wait()
            self._unkept.clear()
            try:
                await self._host.offload(self._host.disk.replace, FILE, encode_line(self.last))
            except OSError:  # The log says what is wrong with the disk.
                self._unkept.set()
                await asyncio.sleep(KEEP_AGAIN_S)
