"""A `Connection` that the event loop serves. Large packets are read straight into their own buffer."""

import asyncio
import logging
from collections.abc import Callable
from typing import cast

import numpy as np

from beamloop.errors import Corrupt
from beamloop.net import wire
from beamloop.net.corruption import note_corruption
from beamloop.net.seal import Seal
from beamloop.net.transport.inbox import Inbox

log = logging.getLogger(__name__)

# While more than this waits to be received, the socket is not read.
MAX_WAITING_PACKETS = 1024
MAX_WAITING_BYTES = 32 << 20
_STAGING_BYTES = 64 << 10
_LINGER_S = 5.0


class StreamConnection(asyncio.BufferedProtocol):
    def __init__(
        self,
        peer: str,
        on_corruption: Callable[[Corrupt], object] = note_corruption,
        seal: Seal | None = None,
    ) -> None:
        self._peer, self._on_corruption, self._seal = peer, on_corruption, seal
        self._inbox = Inbox()
        self._writable = asyncio.Event()
        self._writable.set()
        self._reading = True
        self._staging = memoryview(bytearray(_STAGING_BYTES))
        self._staged = 0
        # The packet being filled: its header, the buffer for the rest, and how much of that has come.
        self._header = b""
        self._rest: memoryview | None = None
        self._filled = 0

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        if self._inbox.ended or self._transport.is_closing():
            return
        if self._transport.get_write_buffer_size() > wire.MAX_UNSENT_BYTES:
            self._fail(f"{self._peer} has stopped reading.")
            return
        self._transport.writelines(wire.encode(message, payload, call, self._seal))

    async def drain(self) -> None:
        await self._writable.wait()
        self._inbox.check_open()

    async def receive(self) -> wire.Packet:
        packet = await self._inbox.get()
        if not self._reading and not self._full() and not self._transport.is_closing():
            self._reading = True
            self._transport.resume_reading()
        return packet

    def close(self) -> None:
        if not self._transport.is_closing():
            self._transport.close()
            asyncio.get_running_loop().call_later(_LINGER_S, self._transport.abort)
        self.connection_lost(None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._inbox.end(f"The connection to {self._peer} is closed.")
        self._writable.set()

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._staging[self._staged :] if self._rest is None else self._rest[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        try:
            if self._rest is None:
                self._split(self._staging[: self._staged + nbytes])
            else:
                self._advance(self._rest, nbytes)
        except Corrupt as error:
            self._on_corruption(Corrupt(f"{self._peer}: {error}"))
            self._fail(f"{self._peer}: {error}")
        if self._reading and self._full() and not self._transport.is_closing():
            self._reading = False
            self._transport.pause_reading()

    def _split(self, data: memoryview) -> None:
        while len(data) >= wire.HEADER_BYTES:
            self._header = bytes(data[: wire.HEADER_BYTES])
            self._rest = rest = np.empty(wire.bytes_after(self._header), np.uint8).data
            self._filled = 0
            here = data[wire.HEADER_BYTES : wire.HEADER_BYTES + len(rest)]
            rest[: len(here)] = here
            self._advance(rest, len(here))
            data = data[wire.HEADER_BYTES + len(here) :]
        self._staged = len(data)
        self._staging[: len(data)] = bytes(data)

    def _advance(self, rest: memoryview, nbytes: int) -> None:
        self._filled += nbytes
        if self._filled == len(rest):
            self._rest = None
            if packet := wire.decode(self._header, rest, self._seal):
                self._inbox.put(packet)

    def _full(self) -> bool:
        return len(self._inbox) > MAX_WAITING_PACKETS or self._inbox.payload_bytes > MAX_WAITING_BYTES

    def _fail(self, reason: str) -> None:
        log.warning("%s", reason)
        self._inbox.end(reason)
        self._transport.abort()
