"""Loops that move a whole packet through a socket without the GIL.

A frame takes dozens of system calls. From Python, each would wait for the GIL afterwards.
"""

import ctypes
import errno
import select
import socket
from importlib import import_module
from typing import Any

import llvmlite.binding
import numba
import numpy as np
import numpy.typing as npt
from numba.core.types import CPointer, ExternalFunction, intc, intp, uint64

from beamloop.net.wire import PIECE_BYTES

CHUNK_BYTES = 512 << 10  # It is hashed while it is still in the core's own cache.
NO_PIPE = (-1, -1)
_MAX_SPANS = 1024  # Linux's IOV_MAX.
_EAGAIN, _EINTR, _POLLOUT, _WAITALL = errno.EAGAIN, errno.EINTR, select.POLLOUT, int(socket.MSG_WAITALL)

_XXHASH = ctypes.CDLL(import_module("xxhash._xxhash").__file__)


def _from_xxhash(name: str, signature: Any) -> Any:
    """Where the library has a form that picks the processor's widest vectors, that one."""
    function = getattr(_XXHASH, f"{name}_dispatch", None) or getattr(_XXHASH, name)
    llvmlite.binding.add_symbol(f"beamloop_{name}", ctypes.cast(function, ctypes.c_void_p).value)
    return ExternalFunction(f"beamloop_{name}", signature)


_new_hash = _from_xxhash("XXH3_createState", intp())
_free_hash = _from_xxhash("XXH3_freeState", intc(intp))
_reset_hash = _from_xxhash("XXH3_64bits_reset", intc(intp))
_update_hash = _from_xxhash("XXH3_64bits_update", intc(intp, intp, intp))
_finish_hash = _from_xxhash("XXH3_64bits_digest", uint64(intp))
_errno = ExternalFunction("__errno_location", CPointer(intc)())
_poll = ExternalFunction("poll", intc(intp, intp, intc))
_recv = ExternalFunction("recv", intp(intc, intp, intp, intc))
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


@numba.njit  # type: ignore[untyped-decorator]
def _fill(sock: int, left: Any, state: int) -> bool:
    while len(left):
        count = _recv(sock, left.ctypes.data, min(len(left), CHUNK_BYTES), _WAITALL)
        if count > 0:
            _update_hash(state, left.ctypes.data, count)
            left = left[count:]
        elif count == 0 or _errno()[0] != _EINTR:
            return False
    return True


@numba.njit("Tuple((boolean, uint64))(intc, uint8[::1], uint8[::1], intp)", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def receive(sock: int, fields: Any, rest: Any, bytes_in_pieces: int) -> tuple[bool, int]:
    """Fill `rest` from a blocking socket. Returns whether all of it came, and the checksum that `wire` defines."""
    packet, piece, piece_sum = _new_hash(), _new_hash(), np.empty(1, np.uint64)
    _reset_hash(packet)
    _update_hash(packet, fields.ctypes.data, len(fields))
    start = len(rest) - bytes_in_pieces
    whole = _fill(sock, rest[:start], packet)
    while whole and start < len(rest):
        _reset_hash(piece)
        whole = _fill(sock, rest[start : start + PIECE_BYTES], piece)
        piece_sum[0] = _finish_hash(piece)
        _update_hash(packet, piece_sum.ctypes.data, 8)
        start += PIECE_BYTES
    checksum = _finish_hash(packet)
    _free_hash(packet)
    _free_hash(piece)
    return whole, checksum
