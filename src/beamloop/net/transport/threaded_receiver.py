"""A `Connection` that receives gigabytes a second, and digests them on a thread of its own.

What it sends is mostly small, and goes straight into the socket. What does not fit goes through a second thread. A peer
that leaves the socket full for `STALLED_S` is disconnected.
"""

import asyncio
import logging
import queue
import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np
import numpy.typing as npt

from beamloop.errors import BeamloopError
from beamloop.net import wire
from beamloop.net.corruption import note_corruption
from beamloop.net.host import Digest
from beamloop.net.transport.inbox import Inbox
from beamloop.net.transport.sockets import fill, send_at_once

log = logging.getLogger(__name__)

MAX_WAITING_PACKETS = 256  # Beyond this, the socket is not read.
STALLED_S = 2
# A packet up to this size gets a buffer of its own, so its record need not be copied. malloc reuses such memory.
_OWN_BUFFER_BYTES = 16 << 20

# The buffers that no connection is using, latest last. Fresh memory is slow, and most connections are idle.
_spare: list[npt.NDArray[np.uint8]] = []


class DigestingConnection:
    def __init__(self, sock: socket.socket, peer: str, digest: Digest) -> None:
        sock.setblocking(True)
        self._socket, self._peer, self._digest = sock, peer, digest
        self._loop = asyncio.get_running_loop()
        self._inbox = Inbox()
        self._room = threading.Semaphore(MAX_WAITING_PACKETS)
        self._outbox: queue.SimpleQueue[bytes | None] | None = None
        self._unsent_bytes = 0
        threading.Thread(target=self._read, name=f"read {peer}", daemon=True).start()

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        data = b"".join(wire.encode(message, payload, call))
        if not self._unsent_bytes:
            data = send_at_once(self._socket, data)
        if data:
            self._send_later(data)

    async def drain(self) -> None:
        self._inbox.check_open()

    async def receive(self) -> wire.Packet:
        packet = await self._inbox.get()
        self._room.release()
        return packet

    def close(self) -> None:
        self._inbox.end(f"The connection to {self._peer} is closed.")
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._room.release()
        if self._outbox:
            self._outbox.put(None)

    def _send_later(self, data: bytes) -> None:
        if self._unsent_bytes > wire.MAX_UNSENT_BYTES:
            self.close()
        if self._inbox.ended:
            return
        if self._outbox is None:
            self._outbox = queue.SimpleQueue()
            arguments = self._socket.dup(), self._outbox
            threading.Thread(
                target=self._write, args=arguments, name=f"write {self._peer}", daemon=True
            ).start()
        self._count_unsent(len(data))
        self._outbox.put(data)

    def _count_unsent(self, size_bytes: int) -> None:
        self._unsent_bytes += size_bytes

    def _write(self, sock: socket.socket, outbox: queue.SimpleQueue[bytes | None]) -> None:
        with sock, suppress(RuntimeError):  # The loop has ended.
            with suppress(OSError):
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", STALLED_S, 0))
                while data := outbox.get():
                    sock.sendall(data)
                    self._loop.call_soon_threadsafe(self._count_unsent, -len(data))
            self._loop.call_soon_threadsafe(self.close)

    def _read(self) -> None:
        with suppress(RuntimeError):  # The loop has ended.
            try:
                with suppress(OSError):
                    self._read_packets()
            except BeamloopError as error:
                log.warning("%s: %s", self._peer, error)
                self._loop.call_soon_threadsafe(note_corruption, error)
            finally:
                self._loop.call_soon_threadsafe(self.close)
                self._loop.call_soon_threadsafe(self._socket.close)

    def _read_packets(self) -> None:
        header = memoryview(bytearray(wire.HEADER_BYTES))
        while self._room.acquire() and not self._inbox.ended:
            fill(self._socket, header)
            with _buffer(wire.bytes_after(header)) as buffer:
                fill(self._socket, buffer.data)
                packet = wire.decode(
                    header, buffer.data.toreadonly() if buffer.flags.owndata else buffer.data
                )
                packet = packet and self._digest(packet)
            if packet:
                self._loop.call_soon_threadsafe(self._inbox.put, packet)
            else:
                self._room.release()
            del buffer, packet


def _new_buffer(size_bytes: int) -> npt.NDArray[np.uint8]:
    return np.empty(4 * size_bytes, np.uint8)  # Blocks vary in size, and unused pages cost nothing.


@contextmanager
def _buffer(size_bytes: int) -> Iterator[npt.NDArray[np.uint8]]:
    if size_bytes <= _OWN_BUFFER_BYTES:
        yield np.empty(size_bytes, np.uint8)
        return
    try:
        buffer = _spare.pop()
    except IndexError:
        buffer = np.empty(0, np.uint8)
    if len(buffer) < size_bytes:
        buffer = _new_buffer(size_bytes)
    yield buffer[:size_bytes]
    _spare.append(buffer)
