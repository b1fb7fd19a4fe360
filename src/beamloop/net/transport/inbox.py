"""The receiving half of a connection: packets that have arrived, then the reason why no more will."""

import asyncio
from collections import deque

from beamloop.errors import Unreachable
from beamloop.net.wire import Packet


class Inbox:
    def __init__(self) -> None:
        self.ended: str | None = None
        self.payload_bytes = 0
        self._packets: deque[Packet] = deque()
        self._changed = asyncio.Event()

    def __len__(self) -> int:
        return len(self._packets)

    def put(self, packet: Packet) -> None:
        if self.ended is None:
            self._packets.append(packet)
            self.payload_bytes += len(packet.payload)
            self._changed.set()

    def end(self, reason: str) -> None:
        self.ended = self.ended or reason
        self._changed.set()

    async def get(self) -> Packet:
        while not self._packets:
            self.check_open()
            self._changed.clear()
            await self._changed.wait()
        packet = self._packets.popleft()
        self.payload_bytes -= len(packet.payload)
        return packet

    def check_open(self) -> None:
        if self.ended is not None:
            raise Unreachable(self.ended)
