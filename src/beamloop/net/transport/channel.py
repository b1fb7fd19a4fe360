"""A socket, with or without TLS, as the compiled loops of `compiled/socket_loops.py` read and write it.

One thread may read while another writes.
"""

import asyncio
import ctypes
import select
import socket
import ssl
import threading
from array import array
from contextlib import suppress

from beamloop.net import compiled
from beamloop.net.compiled.channel_words import MOVE, POLL_MS, READ
from beamloop.net.computing import compute
from beamloop.net.transport.sockets import send_at_once

_Move = ctypes.CFUNCTYPE(ctypes.c_ssize_t, *[ctypes.c_ssize_t] * 4)


class Channel:
    """It owns the socket. The compiled loops must have been loaded."""

    def __init__(self, sock: socket.socket) -> None:
        assert compiled.loops
        self.socket, self._closing = sock, threading.Lock()
        sock.setblocking(True)
        self._words = array("q", [compiled.loops.move_plainly.address, sock.fileno()])

    @property
    def address(self) -> int:
        return self._words.buffer_info()[0]

    def send_at_once(self, data: bytes) -> bytes:
        """Never blocks or raises. Returns what is left."""
        return send_at_once(self.socket, data)

    def shut_down(self) -> None:
        """Make every read and write fail. Any thread may call it, at any time."""
        with (
            self._closing,
            suppress(OSError),
        ):  # That of `ssl` would also drop the TLS state, which may be in use.
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)

    def close(self) -> None:
        """Call it once nothing reads or writes any more."""
        with self._closing:
            self.socket.close()


class TlsChannel(Channel):
    def __init__(self, sock: socket.socket, context: ssl.SSLContext, *, listening: bool) -> None:
        self._tls = context.wrap_socket(sock, listening, do_handshake_on_connect=False)
        super().__init__(self._tls)
        self._turn = threading.Lock()

    def shake_hands(self) -> None:
        """Call it first. It blocks, and raises `OSError` if TLS cannot be set up."""
        self._tls.do_handshake()
        self._tls.setblocking(False)
        if compiled.tls:
            self._words = array("q", compiled.tls.take_over(self._tls))
        else:
            self._move = _Move(self._move_in_python)
            self._words[MOVE] = ctypes.cast(self._move, ctypes.c_void_p).value or 0

    def send_at_once(self, data: bytes) -> bytes:
        return data

    def _move_in_python(self, _: int, address: int, size_bytes: int, way: int) -> int:
        """For a Python whose OpenSSL cannot be reached. It takes the GIL for every record."""
        view, ready = (
            memoryview((ctypes.c_char * min(size_bytes, 16 << 10)).from_address(address)),
            select.poll(),
        )
        ready.register(self._tls, select.POLLIN if way == READ else select.POLLOUT)
        while True:
            try:
                with self._turn:
                    return self._tls.recv_into(view) if way == READ else self._tls.send(view)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                ready.poll(POLL_MS)
            except OSError:
                return -1


async def open_tls(sock: socket.socket, context: ssl.SSLContext, *, listening: bool) -> TlsChannel:
    """Take over the socket. Raises `OSError` if TLS cannot be set up."""
    channel = TlsChannel(sock, context, listening=listening)
    shaking = compute(channel.shake_hands)
    try:
        await asyncio.wrap_future(shaking)
    except BaseException:
        channel.shut_down()
        shaking.add_done_callback(lambda _: channel.close())
        raise
    return channel
