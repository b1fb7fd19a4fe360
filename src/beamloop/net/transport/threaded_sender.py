"""A `Connection` that sends gigabytes a second, from a thread of its own. The event loop reads the answers.

Large packets are not copied: their pages are lent to the socket. The kernel reads them after the call has returned, so
each is kept alive until it must have left the sockets. One that its owner changes before then fails its checksum,
which is taken before `send` returns.
"""

import asyncio
import fcntl
import os
import queue
import socket
import threading
from collections import deque
from contextlib import closing, suppress

from beamloop.net import wire
from beamloop.net.seal import Seal
from beamloop.net.threads import start_thread
from beamloop.net.transport import pumps
from beamloop.net.transport.sockets import AT_ONCE_BYTES, FRAME_BUFFER_BYTES, send_at_once
from beamloop.net.transport.stream import StreamConnection

# The queue is short, so that a frame that has not been sent can still go elsewhere. But it holds several records,
# since a busy lane's event loop fills it only a hundred times a second.
_DRAINED_BYTES = 16 << 20
_LEND_FROM_BYTES = 1 << 20
# Linux doubles the size that it is asked for, at each end, and may go a little beyond it.
_IN_FLIGHT_BYTES = 5 * FRAME_BUFFER_BYTES
_PIPE_BYTES = 1 << 20  # The most that Linux allows by default.
_LINGER_S = 1.0


class SendingConnection(StreamConnection):
    def __init__(self, peer: str, sock: socket.socket, seal: Seal | None = None) -> None:
        super().__init__(peer, seal=seal)
        self._socket, self._closing = sock.dup(), threading.Lock()
        self._loop = asyncio.get_running_loop()
        self._outbox: queue.SimpleQueue[list[memoryview] | None] = queue.SimpleQueue()
        self._unsent_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        try:
            start_thread(f"write {self._peer}", self._write)
        except RuntimeError as error:  # The lane dials again.
            self._socket.close()
            self._fail(f"{self._peer}: {error}")

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        if self._unsent_bytes > wire.MAX_UNSENT_BYTES:
            self.close()
        if not self._inbox.ended:
            pieces = wire.encode(message, payload, call, self._seal)
            if not self._unsent_bytes and sum(map(len, pieces)) <= AT_ONCE_BYTES:
                # What is left goes to the thread, which also finds out about a broken connection.
                with self._closing:
                    left = send_at_once(self._socket, b"".join(pieces))
                pieces = [memoryview(left)] if left else []
            if pieces:
                self._count_unsent(sum(map(len, pieces)))
                self._outbox.put(pieces)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._outbox.put(None)
        self._loop.call_later(_LINGER_S, self._shut_down)

    def _count_unsent(self, size_bytes: int) -> None:
        self._unsent_bytes += size_bytes
        if self._unsent_bytes > _DRAINED_BYTES and not self._inbox.ended:
            self.pause_writing()
        else:
            self.resume_writing()

    def _shut_down(self) -> None:
        with self._closing, suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _write(self) -> None:
        with suppress(RuntimeError), closing(_Lender(self._socket)) as lender:  # The loop may have ended.
            try:
                while (pieces := self._outbox.get()) and lender.send(pieces):
                    self._loop.call_soon_threadsafe(self._count_unsent, -sum(map(len, pieces)))
            finally:
                self._shut_down()
                with self._closing:
                    self._socket.close()


class _Lender:
    """After a failure it only copies: some containers forbid lending."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self._lent: deque[tuple[int, list[memoryview]]] = deque()  # With the count of bytes sent by its end.
        self._sent_bytes = 0
        self._pipe = pumps.NO_PIPE
        with suppress(OSError):  # A user with many large pipes gets small ones.
            self._pipe = os.pipe()
            fcntl.fcntl(self._pipe[1], fcntl.F_SETPIPE_SZ, _PIPE_BYTES)

    def send(self, pieces: list[memoryview]) -> bool:
        """False if the connection is broken."""
        spans, size_bytes, sent = pumps.spans_of(pieces), sum(map(len, pieces)), False
        self._sent_bytes += size_bytes
        if size_bytes >= _LEND_FROM_BYTES and self._pipe != pumps.NO_PIPE:
            self._lent.append((self._sent_bytes, pieces))
            if not (sent := pumps.send(spans, self._pipe, self._socket.fileno())):
                self.close()
        sent = sent or pumps.send(spans, pumps.NO_PIPE, self._socket.fileno())
        while self._lent and self._sent_bytes - self._lent[0][0] > _IN_FLIGHT_BYTES:
            self._lent.popleft()
        return sent

    def close(self) -> None:
        if self._pipe != pumps.NO_PIPE:
            for end in self._pipe:
                os.close(end)
        self._pipe = pumps.NO_PIPE
