"""The `move` loop of a channel with TLS. Importing it compiles it, or loads that.

Python's `ssl` moves 16 KiB a call, and must win the GIL back after each. This loop calls the same OpenSSL on the same
connection, which `ssl` has set up and verified. `ssl` keeps its address private, so importing raises `ImportError`
unless a trial connection is found where it is expected.
"""

import _ssl
import ctypes
import select
import socket
import ssl
import sys
import weakref

from numba.core.types import ExternalFunction, intc, intp

from beamloop.net.compiled.channel_words import POLL_MS, READ, SOCKET, WRITE_LAST
from beamloop.net.compiled.native import from_library, loop, scratch, words_at

# In these, an `_ssl._SSLSocket` begins with the object's header, its socket, OpenSSL's connection and its context.
if sys.implementation.name != "cpython" or not (3, 11) <= sys.version_info[:2] <= (3, 14):
    raise ImportError("the layout of this Python's TLS sockets is not known")
_CONNECTION_AT = object.__basicsize__ + ctypes.sizeof(ctypes.c_void_p)
_BUFFER_BYTES = (
    256 << 10
)  # Without a buffer, each record of 16 KiB takes a system call to write, and two to read.
_CONNECTION, _BUFFER, _LOCK = range(SOCKET + 1, SOCKET + 4)  # The channel's further words.
_LOCK_WORDS = 8  # Room for a `pthread_mutex_t`, which begins as zeros.
_WANT_READ, _WANT_WRITE, _FLUSH, _SET_BUFFER_SIZE, _SHOULD_RETRY = 2, 3, 11, 117, 8  # OpenSSL's numbers.
_POLLIN, _POLLOUT = select.POLLIN, select.POLLOUT

# A Python that has OpenSSL built in may hide it, which raises `AttributeError`.
_library = ctypes.PyDLL(getattr(_ssl, "__file__", None))
_read = from_library(_library, "SSL_read", intc(intp, intp, intc))
_write = from_library(_library, "SSL_write", intc(intp, intp, intc))
_error = from_library(_library, "SSL_get_error", intc(intp, intc))
_clear_errors = from_library(
    _library, "ERR_clear_error", intc()
)  # It returns nothing, which numba cannot say.
_control = from_library(_library, "BIO_ctrl", intp(intp, intc, intp, intp))
_has_flags = from_library(_library, "BIO_test_flags", intc(intp, intc))
_poll = ExternalFunction("poll", intc(intp, intp, intc))
_lock = ExternalFunction("pthread_mutex_lock", intc(intp))
_unlock = ExternalFunction("pthread_mutex_unlock", intc(intp))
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


def take_over(sock: ssl.SSLSocket) -> list[int]:
    """The words of a channel for a socket whose handshake is over. They hold for as long as its `_sslobj` lives."""
    if (owner := sock._sslobj) is None:  # type: ignore[attr-defined]
        raise ConnectionError("The TLS connection has been shut down.")
    connection = ctypes.c_ssize_t.from_address(id(owner) + _CONNECTION_AT).value
    if not (buffer := _openssl("BIO_new", _openssl("BIO_f_buffer"))):
        raise MemoryError
    _openssl("BIO_ctrl", buffer, _SET_BUFFER_SIZE, _BUFFER_BYTES, 0)
    _openssl("BIO_up_ref", raw := _openssl("SSL_get_rbio", connection))
    _openssl("BIO_push", buffer, raw)
    _openssl("SSL_set_bio", connection, buffer, buffer)  # The connection now owns both.
    return [_move.address, sock.fileno(), connection, buffer, *[0] * _LOCK_WORDS]


def _openssl(name: str, *arguments: int) -> int:
    (function := _library[name]).restype = ctypes.c_ssize_t
    return int(function(*map(ctypes.c_ssize_t, arguments)))


@loop  # type: ignore[untyped-decorator]
def _move(channel: int, address: int, size_bytes: int, way: int) -> int:
    """OpenSSL lets one thread at a time use a connection, so each waits for the socket outside a lock."""
    words, ready, moved = words_at(channel), scratch(), 0
    connection, step = words[_CONNECTION], intc(min(size_bytes, _BUFFER_BYTES))
    while True:
        _lock(channel + 8 * _LOCK)
        _clear_errors()
        error = 0
        if not moved:
            count = _read(connection, address, step) if way == READ else _write(connection, address, step)
            moved, error = max(count, 0), 0 if count > 0 else _error(connection, count) or -1
        if way == WRITE_LAST and moved == size_bytes and _control(words[_BUFFER], intc(_FLUSH), 0, 0) <= 0:
            error = _WANT_WRITE if _has_flags(words[_BUFFER], intc(_SHOULD_RETRY)) else -1
        _unlock(channel + 8 * _LOCK)
        if error not in (_WANT_READ, _WANT_WRITE):
            return -1 if error else moved
        words_at(ready)[0] = words[SOCKET] | (_POLLIN if error == _WANT_READ else _POLLOUT) << 32
        _poll(ready, 1, intc(POLL_MS))
