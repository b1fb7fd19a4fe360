"""Blocking reads and writes on a socket, with or without TLS. One thread may read while another writes.

Every method raises `OSError` once the socket is broken or has been shut down.
"""

import select
import socket
import ssl
import threading
from collections.abc import Sequence
from contextlib import suppress

from beamloop.net import compiled
from beamloop.net.transport.sockets import fill, send_at_once
from beamloop.net.wire import split

_LARGE_BYTES = 32 << 10  # A few TLS records.
_MAX_PIECES = 1024  # Linux's IOV_MAX.
_TURN_BYTES = 4 << 20  # The two directions of a TLS connection take turns.
_POLL_MS = 200  # OpenSSL may, rarely, wait for the other direction than the one that it was asked to move.


class Channel:
    """Without TLS. It makes few system calls, because a thread must win the GIL back after each."""

    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(True)
        self.socket = sock

    def open(self) -> None:
        """Call it first."""

    def fill(self, into: memoryview) -> None:
        fill(self.socket, into)

    def send(self, pieces: Sequence[memoryview]) -> None:
        left = _joined(pieces)
        while left:
            left = split(left, self.socket.sendmsg(left[:_MAX_PIECES]))[1]

    def send_at_once(self, data: bytes) -> bytes:
        """Never blocks or raises. Returns what is left."""
        return send_at_once(self.socket, data)


class Tls:
    """One step of reading or writing. Returns how many bytes it moved, which is 0 if the socket is not ready."""

    def __init__(self, sock: ssl.SSLSocket) -> None:
        self._socket = sock

    def read(self, into: memoryview) -> int:
        with suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            if not (count := self._socket.recv_into(into)):
                raise ConnectionError("The peer has closed it.")
            return count
        return 0

    def write(self, data: memoryview) -> int:
        with suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return self._socket.send(data)
        return 0


class TlsChannel(Channel):
    """OpenSSL lets one thread at a time use a connection, so each waits for the socket outside a lock."""

    def __init__(self, sock: socket.socket, context: ssl.SSLContext, *, listening: bool) -> None:
        self.socket = self._tls = context.wrap_socket(sock, listening, do_handshake_on_connect=False)
        self._steps, self._turn = Tls(self._tls), threading.Lock()

    def open(self) -> None:
        self._tls.setblocking(True)
        self._tls.do_handshake()
        self._tls.setblocking(False)

    def fill(self, into: memoryview) -> None:
        self._move(into, select.POLLIN)

    def send(self, pieces: Sequence[memoryview]) -> None:
        # Or each record of 16 KiB would be a packet of its own, and wake the reader.
        self._tls.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        for piece in _joined(pieces):
            self._move(piece, select.POLLOUT)
        self._tls.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    def send_at_once(self, data: bytes) -> bytes:
        return data

    def _move(self, view: memoryview, way: int) -> None:
        steps = (
            compiled.tls.CompiledTls(self._tls) if compiled.tls and len(view) > _LARGE_BYTES else self._steps
        )
        step, ready = steps.read if way == select.POLLIN else steps.write, select.poll()
        ready.register(self._tls, way)
        while view:
            with self._turn:
                count = step(view[:_TURN_BYTES])
            if not count:
                ready.poll(_POLL_MS)
            view = view[count:]


def _joined(pieces: Sequence[memoryview]) -> list[memoryview]:
    """Small pieces are copied together, which costs less than a system call for each."""
    joined, small = [], bytearray()
    for piece in pieces:
        if len(piece) <= _LARGE_BYTES:
            small += piece
        else:
            joined += [memoryview(small), piece]
            small = bytearray()
    return [piece for piece in (*joined, memoryview(small)) if piece]
