"""Many TLS records in one call, without the GIL. Importing it compiles it, or loads that.

Python's `ssl` moves 16 KiB a call, and must win the GIL back after each. These loops call the same OpenSSL on the same
connection, which `ssl` has set up and verified. `ssl` keeps its address private, so importing raises `ImportError`
unless a trial connection is found where it is expected.
"""

import _ssl
import ctypes
import socket
import ssl
import sys
import weakref
from typing import Any

import llvmlite.binding
import numba
import numpy as np
from numba.core.types import ExternalFunction, intc, intp

# In these, an `_ssl._SSLSocket` begins with the object's header, its socket, OpenSSL's connection and its context.
if sys.implementation.name != "cpython" or not (3, 11) <= sys.version_info[:2] <= (3, 14):
    raise ImportError("the layout of this Python's TLS sockets is not known")
_CONNECTION_AT = object.__basicsize__ + ctypes.sizeof(ctypes.c_void_p)
_WAIT_MS = 1  # For more in mid-packet. The other direction waits meanwhile.
_WANT_READ, _WANT_WRITE, _POLLIN, _POLLOUT = 2, 3, 1, 4

# A Python that has OpenSSL built in may hide it, which raises `AttributeError`.
_library = ctypes.CDLL(getattr(_ssl, "__file__", None))
for _name in "SSL_read", "SSL_write", "SSL_get_error", "ERR_clear_error":
    llvmlite.binding.add_symbol(
        f"beamloop_{_name}", ctypes.cast(getattr(_library, _name), ctypes.c_void_p).value
    )
_read = ExternalFunction("beamloop_SSL_read", intc(intp, intp, intc))
_write = ExternalFunction("beamloop_SSL_write", intc(intp, intp, intc))
_error = ExternalFunction("beamloop_SSL_get_error", intc(intp, intc))
_clear_errors = ExternalFunction(
    "beamloop_ERR_clear_error", intc()
)  # It returns nothing, which numba cannot say.
_poll = ExternalFunction("poll", intc(intp, intp, intc))
_library.OpenSSL_version.restype = ctypes.c_char_p


def _layout_fits() -> bool:
    """The address is followed only once both of its neighbours are recognised."""
    context, (near, far) = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.socketpair()
    with far, context.wrap_socket(near, server_side=True, do_handshake_on_connect=False) as sock:
        start = id(sock._sslobj) + _CONNECTION_AT - ctypes.sizeof(ctypes.c_void_p)  # type: ignore[attr-defined]
        before, connection, after = (ctypes.c_void_p * 3).from_address(start)
        return (
            before in set(map(id, weakref.getweakrefs(sock)))
            and after == id(context)
            and _library.SSL_get_fd(ctypes.c_void_p(connection)) == sock.fileno()
        )


if _library.OpenSSL_version(0).decode() != ssl.OPENSSL_VERSION or not _layout_fits():
    raise ImportError("this Python's OpenSSL connections cannot be reached")


class CompiledTls:
    """As `channel.Tls`, on a socket whose handshake is over."""

    def __init__(self, sock: ssl.SSLSocket) -> None:
        self._owner, self._descriptor = sock._sslobj, sock.fileno()  # type: ignore[attr-defined]
        if self._owner is None:
            raise ConnectionError("The TLS connection has been shut down.")
        # OpenSSL's connection is freed only with `_owner`.
        self._connection = ctypes.c_void_p.from_address(id(self._owner) + _CONNECTION_AT)

    def read(self, into: memoryview) -> int:
        return self._move(into, writing=False)

    def write(self, data: memoryview) -> int:
        return self._move(data, writing=True)

    def _move(self, view: memoryview, writing: bool) -> int:
        address = np.frombuffer(view, np.uint8).ctypes.data
        if (moved := _move(self._connection.value, self._descriptor, address, len(view), writing)) < 0:
            raise ConnectionError("The TLS connection has ended or failed.")
        return int(moved)


@numba.njit("intp(intp, intc, intp, intp, boolean)", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _move(connection: int, descriptor: int, address: int, size_bytes: int, writing: bool) -> Any:
    """Returns how many bytes were moved before the socket made it wait, or -1 if the connection is broken."""
    moved, ready = 0, np.array([descriptor, _POLLOUT if writing else _POLLIN], np.intc)
    _clear_errors()
    while moved < size_bytes:
        left = np.intc(size_bytes - moved)
        count = (
            _write(connection, address + moved, left) if writing else _read(connection, address + moved, left)
        )
        if count > 0:
            moved += count
            continue
        error = _error(connection, count)
        if error not in (_WANT_READ, _WANT_WRITE):
            return -1
        if (error == _WANT_WRITE) != writing or _poll(ready.ctypes.data, 1, _WAIT_MS) <= 0:
            break
    return moved
