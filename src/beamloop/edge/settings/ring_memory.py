"""An edge node keeps the solvent ring's latest height, for its own reducer's next start and for lanes that connect.

Without it, a reducer that starts while the jet is off would take a window's ring for that of a thin jet.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from beamloop.model.ring_height import RingHeight
from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host

FILE = "solvent_ring"
KEEP_EVERY_S = 1.0


class RingMemory:
    def __init__(self, host: Host) -> None:
        self._host = host
        self.latest: RingHeight | None = None
        with suppress(OSError):
            self.latest = decode_file(host.disk.read(FILE), RingHeight())
        self._kept = self.latest
        self._heard: dict[object, RingHeight] = {}

    def hear(self, source: object, height: RingHeight | None) -> None:
        """None: it knows none, or has gone. Only a change counts, since an idle source repeats an old height."""
        if height is None:
            self._heard.pop(source, None)
        elif height != self._heard.get(source):
            self.latest = self._heard[source] = height

    async def keep_forever(self, own: Callable[[], RingHeight | None]) -> NoReturn:
        """`own` asks the node's reducer."""
        while True:
            await asyncio.sleep(KEEP_EVERY_S)
            self.hear(self, own())
            if (latest := self.latest) and latest != self._kept:
                with suppress(OSError):  # The log says what is wrong with the disk.
                    await self._host.offload(self._host.disk.replace, FILE, encode_line(latest))
                    self._kept = latest
