"""Listening sockets, the options of connections, and what TCP knows of a path."""

import ctypes
import errno
import fcntl
import ipaddress
import logging
import math
import socket
import struct
import sys
import termios

from beamloop.config.api import names_loopback
from beamloop.errors import InputError
from beamloop.model.addresses import is_host, split_address

log = logging.getLogger(__name__)

FRAME_BUFFER_BYTES = 2 << 20
# Of Linux's `tcp_info`: the segment size, the segments in flight, the unsent bytes and the peer's window.
_TCP_INFO = struct.Struct("16xI4xI116xI80xI")
_EVERY_INTERFACE = "0.0.0.0"
AT_ONCE_BYTES = 64 << 10  # Copying this much takes less time than waking a thread, or winning the GIL back.

_libc = ctypes.PyDLL(None)  # Its functions keep the GIL.
_libc.send.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_libc.send.restype = ctypes.c_ssize_t
_NO_WAIT = int(socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)


def send_at_once(sock: socket.socket, data: bytes) -> bytes:
    """Send what fits into the socket, and return what is left. It never blocks or raises."""
    return data[max(_libc.send(sock.fileno(), data, len(data), _NO_WAIT), 0) :]


def is_loopback(sock: socket.socket) -> bool:
    return ipaddress.ip_address(sock.getsockname()[0]).is_loopback


def is_own(host: str) -> bool:
    """Only this machine's addresses can be bound. Looking up the name may block."""
    if not is_host(host):
        return False
    try:
        with socket.socket() as sock:
            sock.bind((host, 0))
    except OSError:
        return False
    return True


def interface_for(host: str) -> str:
    """The numeric address to listen on, so that whoever dials `host` arrives.

    Debian maps a machine's own name to 127.0.1.1, while other machines know it by an address that is not known here.
    """
    numeric = socket.gethostbyname(host)
    meant_loopback = names_loopback(host) or "localhost" in host.lower().split(".")
    if meant_loopback or not ipaddress.ip_address(numeric).is_loopback:
        return numeric
    log.warning(
        "%s is %s on this machine, which no other can reach. So it listens on every interface. "
        "To choose one, give its address in the cluster file or in /etc/hosts.",
        host,
        numeric,
    )
    return _EVERY_INTERFACE


def listening_socket(address: str) -> socket.socket:
    host, port = split_address(address)
    if not is_host(host):
        raise InputError(f"Cannot listen on {address}: that is no host name.")
    try:
        sock = socket.create_server((interface_for(host), port), backlog=2048)
    except OSError as error:
        if error.errno == errno.EADDRINUSE:
            raise InputError(
                f"The port of {address} is in use. Stop what holds it, or choose another."
            ) from None
        raise InputError(
            f"Cannot listen on {address}: {error.strerror}. Is that this machine's address?"
        ) from None
    sock.setblocking(False)
    return sock


def tune(sock: socket.socket) -> None:
    """Send small packets at once, and notice within half a minute that an idle peer has vanished."""
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 10), (socket.TCP_KEEPINTVL, 5), (socket.TCP_KEEPCNT, 4)):
        sock.setsockopt(socket.IPPROTO_TCP, option, value)


def path_is_free(sock: socket.socket) -> bool:
    """Whether the network holds nothing up: it has delivered what it was given, or the peer reads too slowly.

    False if that is not known.
    """
    try:
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        segment_bytes, in_flight, unsent_bytes, window_bytes = _TCP_INFO.unpack(info)
    except (OSError, struct.error):
        return False
    delivered = (
        not unsent_bytes and in_flight <= 2
    )  # The peer may put off its acknowledgement of the last two.
    return bool(delivered or window_bytes < (in_flight + 1) * segment_bytes)


def undelivered_bytes(sock: socket.socket) -> float:
    """What the socket was given, and the peer's kernel has not acknowledged. Infinite if that is not known."""
    try:
        return int.from_bytes(fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    except (OSError, ValueError):
        return math.inf


def send_unpaced(sock: socket.socket) -> None:
    """For pixels within a site. Call it before connecting: a connection that began under BBR is paced for ever.

    BBR takes a reader that is short of processor time for a narrow network. Reno is always permitted.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def tune_for_frames(sock: socket.socket) -> None:
    """Call it before connecting or accepting."""
    send_unpaced(sock)
    for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
        sock.setsockopt(socket.SOL_SOCKET, option, FRAME_BUFFER_BYTES)
