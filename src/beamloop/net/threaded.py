"""A `Connection` with a reading and a writing thread of its own, for gigabytes a second.

Copying and checksums release the GIL, so several such connections use several cores.
"""

import asyncio
import logging
import queue
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import numpy as np

from beamloop.errors import BeamloopError, Unreachable
from beamloop.net import wire
from beamloop.net.host import Digest
from beamloop.net.inbox import Inbox

if TYPE_CHECKING:
    from beamloop.net.lending import Lender

log = logging.getLogger(__name__)

MAX_WAITING_PACKETS = 256  # Beyond this, the socket is not read.
# Queues are short, so that a frame that has been sent is soon reduced, and one that has not can still go elsewhere.
_DRAINED_BYTES = 2 << 20
_SOCKET_BUFFER_BYTES = 2 << 20
_LEND_FROM_BYTES = 1 << 20
# Linux doubles the size that it is asked for, at each end, and may go a little beyond it.
_IN_FLIGHT_BYTES = 5 * _SOCKET_BUFFER_BYTES
_LINGER_S = 1.0
_MAX_PIECES = 1024  # Linux's IOV_MAX.


def tune_for_frames(sock: socket.socket) -> None:
    """Call it before connecting or accepting: a connection that began under BBR is paced for ever."""
    # These connections stay inside the hutch, where pacing only costs time. Reno is always permitted.
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
        sock.setsockopt(socket.SOL_SOCKET, option, _SOCKET_BUFFER_BYTES)


class ThreadedConnection:
    def __init__(
        self, sock: socket.socket, peer: str, digest: Digest | None = None, lender: "Lender | None" = None
    ) -> None:
        sock.setblocking(True)
        self._socket, self._peer, self._digest = sock, peer, digest
        self._loop = asyncio.get_running_loop()
        self._inbox = Inbox()
        self._room = threading.Semaphore(MAX_WAITING_PACKETS)
        self._outbox: queue.SimpleQueue[tuple[wire.Message, tuple[Any, ...], int, int] | None] = (
            queue.SimpleQueue()
        )
        # Each counter has one writer: the loop for the first, the writing thread for the second.
        self._queued_bytes = self._sent_bytes = 0
        self._progress = asyncio.Event()
        self._draining = 0
        self._lender = lender
        self._reader = threading.Thread(target=self._read, name=f"read {peer}", daemon=True)
        self._reader.start()
        threading.Thread(target=self._write, name=f"write {peer}", daemon=True).start()

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        if self._queued_bytes - self._sent_bytes > wire.MAX_UNSENT_BYTES:
            self.close()
        if not self._inbox.ended:
            size = wire.HEADER_BYTES + sum(memoryview(part).nbytes for part in payload)
            self._queued_bytes += size
            self._outbox.put((message, payload, call, size))

    async def drain(self) -> None:
        self._draining += 1
        try:
            while not self._inbox.ended and self._queued_bytes - self._sent_bytes > _DRAINED_BYTES:
                self._progress.clear()
                await self._progress.wait()
        finally:
            self._draining -= 1
        self._inbox.check_open()

    async def receive(self) -> wire.Packet:
        packet = await self._inbox.get()
        self._room.release()
        return packet

    def close(self) -> None:
        if not self._inbox.ended:
            self._inbox.end(f"The connection to {self._peer} is closed.")
            self._progress.set()
            self._outbox.put(None)
            self._loop.call_later(_LINGER_S, self._shut_down)

    def _shut_down(self) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._room.release()

    def _on_loop(self, function: Callable[..., object], *arguments: object) -> None:
        with suppress(RuntimeError):  # The loop has ended.
            self._loop.call_soon_threadsafe(function, *arguments)

    def _write(self) -> None:
        try:
            with suppress(OSError):
                while item := self._outbox.get():
                    message, payload, call, size = item
                    self._send(wire.encode(message, payload, call))
                    self._sent_bytes += size
                    if self._draining:
                        self._on_loop(self._progress.set)
        finally:
            self._shut_down()
            self._reader.join()
            self._socket.close()
            if self._lender:
                self._lender.close()

    def _send(self, pieces: list[memoryview]) -> None:
        copied: list[memoryview] = []
        for piece in pieces:
            if self._lender is None or len(piece) < _LEND_FROM_BYTES:
                copied.append(piece)
            else:
                self._send_all(copied)
                copied = [self._lender.lend(self._socket, piece, _IN_FLIGHT_BYTES)]
        self._send_all(copied)

    def _send_all(self, pieces: list[memoryview]) -> None:
        """In as few calls as possible: after each, this thread has to wait for the GIL again."""
        while pieces:
            sent_bytes = self._socket.sendmsg(pieces[:_MAX_PIECES])
            while pieces and sent_bytes >= len(pieces[0]):
                sent_bytes -= len(pieces.pop(0))
            if sent_bytes:
                pieces[0] = pieces[0][sent_bytes:]

    def _read(self) -> None:
        header, reused = memoryview(bytearray(wire.HEADER_BYTES)), memoryview(b"")
        try:
            while self._room.acquire() and not self._inbox.ended:
                self._fill(header)
                size = wire.bytes_after(header)
                if self._digest is None or size > len(reused):
                    reused = np.empty(size, np.uint8).data
                self._fill(reused[:size])
                packet = wire.decode(header, reused[:size])
                self._on_loop(self._inbox.put, packet if self._digest is None else self._digest(packet))
        except OSError:
            pass
        except BeamloopError as error:
            log.warning("%s: %s", self._peer, error)
        finally:
            self._on_loop(self.close)

    def _fill(self, view: memoryview) -> None:
        while len(view):
            if not (count := self._socket.recv_into(view, 0, socket.MSG_WAITALL)):
                raise Unreachable(f"{self._peer} closed the connection.")
            view = view[count:]
