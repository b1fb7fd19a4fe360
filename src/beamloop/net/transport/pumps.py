"""A loop that sends a whole packet through a socket without the GIL.

A frame takes dozens of system calls. From Python, each would wait for the GIL afterwards.
"""

import errno
import select
from typing import Any

import numba
import numpy as np
import numpy.typing as npt
from numba.core.types import CPointer, ExternalFunction, intc, intp

NO_PIPE = (-1, -1)
_MAX_SPANS = 1024  # Linux's IOV_MAX.
_EAGAIN, _EINTR, _POLLOUT = errno.EAGAIN, errno.EINTR, select.POLLOUT

_errno = ExternalFunction("__errno_location", CPointer(intc)())
_poll = ExternalFunction("poll", intc(intp, intp, intc))
_splice = ExternalFunction("splice", intp(intc, intp, intc, intp, intp, intc))
_vmsplice = ExternalFunction("vmsplice", intp(intc, intp, intp, intc))
_writev = ExternalFunction("writev", intp(intc, intp, intc))


def spans_of(pieces: list[memoryview]) -> npt.NDArray[np.intp]:
    """An address and a length for each."""
    return np.array([(np.frombuffer(piece, np.uint8).ctypes.data, len(piece)) for piece in pieces], np.intp)


@numba.njit("boolean(intp[:, ::1], UniTuple(intc, 2), intc)", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def send(spans: Any, pipe: tuple[int, int], sock: int) -> bool:
    """Lend the pages to a non-blocking socket by way of `pipe`, or with `NO_PIPE` copy them.

    After a failure, `spans` says what was not sent.
    """
    writable = np.array([sock, _POLLOUT], np.intc)
    first, piped_bytes = 0, 0
    while first < len(spans):
        address, count = spans[first:].ctypes.data, min(len(spans) - first, _MAX_SPANS)
        if pipe[0] < 0:
            moved_bytes = _writev(sock, address, count)
        else:
            piped_bytes = piped_bytes or _vmsplice(pipe[1], address, count, 0)
            if piped_bytes < 0:
                return False
            moved_bytes = _splice(pipe[0], 0, sock, 0, piped_bytes, 0) if piped_bytes else 0
            piped_bytes -= max(moved_bytes, 0)
        if moved_bytes < 0:
            if _errno()[0] != _EAGAIN and _errno()[0] != _EINTR:
                return False
            _poll(writable.ctypes.data, 1, -1)
        while first < len(spans) and moved_bytes >= spans[first, 1]:
            moved_bytes -= spans[first, 1]
            spans[first, 1] = 0
            first += 1
        if moved_bytes > 0:
            spans[first, 0] += moved_bytes
            spans[first, 1] -= moved_bytes
    return True
