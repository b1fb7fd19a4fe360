"""Sending or receiving a whole packet in one compiled call. `net/wire.py` has the layout of a packet."""

import ctypes
import errno
import mmap
import socket
from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
from numba.core.types import ExternalFunction, intc, intp

from beamloop.net.compiled.channel_words import MOVE, READ, SOCKET, WRITE, WRITE_LAST
from beamloop.net.compiled.native import (
    call_loop,
    digest_hash,
    errno_at,
    free_hash,
    from_library,
    loop,
    new_hash,
    reset_hash,
    update_hash,
    words_at,
)
from beamloop.net.compiled.workers import OWN, Call

_STEP_BYTES = 256 << 10  # The checksum is taken of so much at a time, while it is still in the cache.
_HUGE_FROM_BYTES = 4 << 20  # As numpy does, since a page fault costs far more than the copy of its page.
_CHANNEL, _WHOLE, _SELF_CHECKED, _MOST_BODY, _MOST_PAYLOAD, _REST, _CHECKSUM, _HEADER = range(OWN, OWN + 8)
_EINTR, _HUGE, _WRITING = errno.EINTR, mmap.MADV_HUGEPAGE, int(socket.SHUT_WR)
_ALL, _QUIET, _MORE = int(socket.MSG_WAITALL), int(socket.MSG_NOSIGNAL), int(socket.MSG_MORE)

_recv = ExternalFunction("recv", intp(intc, intp, intp, intc))
_send = ExternalFunction("send", intp(intc, intp, intp, intc))
_shutdown = ExternalFunction("shutdown", intc(intc, intc))
_madvise = ExternalFunction("madvise", intc(intp, intp, intc))
_libc = ctypes.PyDLL(None)  # Its functions keep the GIL.
_malloc = from_library(_libc, "malloc", intp(intp))
_libc.free.argtypes, _libc.free.restype = [ctypes.c_void_p], None


def sending(channel: Any, pieces: Sequence[memoryview]) -> Call:
    """Its result is 0 if the connection has ended."""
    return Call(_send_all, [channel.address], pieces, channel)


class Receiving(Call):
    """Reads one packet into new memory, which is freed with this object. Its result is 0 if the connection has ended.

    `limits` are `wire.HEADER_LIMITS`. After a header that breaks them, it reads no further.
    """

    def __init__(self, channel: Any, limits: Sequence[int]) -> None:
        super().__init__(_receive, [channel.address, *limits, 0, 0, 0, 0, 0], kept=channel)

    def __del__(self, free: Any = _libc.free, rest: int = _REST) -> None:
        free(self.words[rest])

    @property
    def header(self) -> bytes:
        return self.words[_HEADER : _HEADER + 3].tobytes()

    @property
    def checksum(self) -> int:
        """Of those bytes of the packet that its header's checksum should cover."""
        return self.words[_CHECKSUM] % (1 << 64)

    def rest(self, size_bytes: int, *, read_only: bool) -> memoryview:
        """What followed the header. `wire.bytes_after` gives its size."""
        shape, data = (size_bytes,), (self.words[_REST], read_only)
        self.__array_interface__ = {"version": 3, "typestr": "|u1", "shape": shape, "data": data}
        return np.asarray(self).data


@loop  # type: ignore[untyped-decorator]
def move_plainly(channel: int, address: int, size_bytes: int, way: int) -> int:
    """For a blocking socket without TLS."""
    sock = intc(words_at(channel)[SOCKET])
    while True:
        if way == READ:
            count = _recv(sock, address, size_bytes, intc(_ALL))
        else:
            count = _send(sock, address, size_bytes, intc(_QUIET | (_MORE if way == WRITE else 0)))
        if count >= 0 or errno_at()[0] != _EINTR:
            return int(count)


@numba.njit  # type: ignore[untyped-decorator]
def _move_all(channel: int, address: int, size_bytes: int, way: int) -> bool:
    while size_bytes:
        count = call_loop(words_at(channel)[MOVE], channel, address, size_bytes, way)
        if count <= 0:
            return False
        address, size_bytes = address + count, size_bytes - count
    return True


@loop  # type: ignore[untyped-decorator]
def _send_all(call: int, _: int, __: int, ___: int) -> int:
    own = words_at(call + 8 * OWN)
    for span in range(1, own[1] + 1):
        if not _move_all(own[0], own[2 * span], own[2 * span + 1], WRITE if span < own[1] else WRITE_LAST):
            # The next call must not go on in the middle of this packet.
            _shutdown(intc(words_at(own[0])[SOCKET]), intc(_WRITING))
            return 0
    return 1


@loop  # type: ignore[untyped-decorator]
def _receive(call: int, _: int, __: int, ___: int) -> int:
    words, header, low = words_at(call), call + 8 * _HEADER, 0xFFFFFFFF
    if not _move_all(words[_CHANNEL], header, 24, READ):
        return 0
    start, body_bytes, payload_bytes = (
        words[_HEADER] & low,
        words[_HEADER + 1] & low,
        words[_HEADER + 1] >> 32 & low,
    )
    is_known = start == words[_WHOLE] or start == words[_SELF_CHECKED]
    if not is_known or body_bytes > words[_MOST_BODY] or payload_bytes > words[_MOST_PAYLOAD]:
        return 1
    size_bytes = body_bytes + -body_bytes % 8 + payload_bytes
    checked_bytes = size_bytes if start == words[_WHOLE] else size_bytes - payload_bytes
    words[_REST] = rest = _malloc(size_bytes + 1)
    state = new_hash() if rest else 0
    if not state:
        return 0
    if size_bytes >= _HUGE_FROM_BYTES:
        _madvise(rest & -4096, size_bytes, intc(_HUGE))
    reset_hash(state)
    update_hash(state, header, 16)
    filled = 0
    while filled < size_bytes:
        step = min(size_bytes - filled, _STEP_BYTES if filled < checked_bytes else size_bytes)
        if not _move_all(words[_CHANNEL], rest + filled, step, READ):
            break
        update_hash(state, rest + filled, max(min(step, checked_bytes - filled), 0))
        filled += step
    words[_CHECKSUM] = digest_hash(state)
    free_hash(state)
    return int(filled == size_bytes)
