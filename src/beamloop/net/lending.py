"""Sending large buffers without copying them: their pages are lent to the socket, by way of a pipe.

The kernel reads a lent buffer after `lend` has returned, so each is kept alive until it must have left the sockets. One
that its owner changes before then fails the packet's checksum, like one that is changed while it is queued.
"""

import fcntl
import os
import socket
from collections import deque
from contextlib import suppress
from typing import Any

import numba
import numpy as np
from numba.core.types import ExternalFunction, intc, intp

_PIPE_BYTES = 1 << 20  # The most that Linux allows by default.
_vmsplice = ExternalFunction("vmsplice", intp(intc, intp, intp, intc))
_splice = ExternalFunction("splice", intp(intc, intp, intc, intp, intp, intc))


@numba.njit("intp(intp[::1], intc, intc, intc)", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _pump(span: Any, inlet: int, outlet: int, sock: int) -> int:
    """`span` is an address and a length. Compiled, because a frame takes 16 calls, and each would wait for the GIL."""
    sent_bytes = 0
    while span[1]:
        piped_bytes = _vmsplice(inlet, span.ctypes.data, 1, 0)
        if piped_bytes <= 0:
            break
        span[0] += piped_bytes
        span[1] -= piped_bytes
        while piped_bytes:
            moved_bytes = _splice(outlet, 0, sock, 0, piped_bytes, 0)
            if moved_bytes <= 0:
                return sent_bytes
            sent_bytes += moved_bytes
            piped_bytes -= moved_bytes
    return sent_bytes


class Lender:
    """For one connection's writing thread. After a failure it lends no more: some containers forbid these calls."""

    def __init__(self) -> None:
        self._lent: deque[memoryview] = deque()
        self._pipe: tuple[int, int] | None = None
        self._failed = False

    def lend(self, sock: socket.socket, piece: memoryview, in_flight_bytes: int) -> memoryview:
        """Returns what was not sent. `in_flight_bytes` is the most that the sockets at both ends can hold."""
        if self._failed:
            return piece
        if self._pipe is None:
            self._pipe = os.pipe()
            with suppress(PermissionError):  # A user with many large pipes gets small ones.
                fcntl.fcntl(self._pipe[1], fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        self._lent.append(piece)
        span = np.array([np.frombuffer(piece, np.uint8).ctypes.data, len(piece)], np.intp)
        rest = piece[_pump(span, self._pipe[1], self._pipe[0], sock.fileno()) :]
        self._failed = len(rest) > 0
        while not self._failed and sum(map(len, self._lent)) - len(self._lent[0]) > in_flight_bytes:
            self._lent.popleft()
        return rest

    def close(self) -> None:
        for end in self._pipe or ():
            os.close(end)
