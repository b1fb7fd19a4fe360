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
from contextlib import suppress
from typing import NamedTuple

from beamloop.config.api import names_loopback
from beamloop.errors import InputError
from beamloop.model.addresses import is_host, split_address

log = logging.getLogger(__name__)

FRAME_BUFFER_BYTES = 2 << 20
# Of Linux's `tcp_info`: the segment size, the segments in flight, the round trip, the acknowledged bytes, the unsent
# bytes, the quickest round trip and the peer's window.
_TCP_INFO = struct.Struct("16xI4xI40xI48xQ16xII76xI")
_TCP_MOVED = struct.Struct("120x2Q")  # Of the same: the acknowledged bytes, and the received ones.
_SO_MAX_PACING_RATE = 47
_FULL_QUEUE_S = 0.01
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


class Delivery(NamedTuple):
    """What TCP knows of a connection's path."""

    delivered_bytes: int  # Since it was opened.
    queue_s: (
        float  # How much longer a round trip takes than the quickest did. 0 if the peer reads too slowly.
    )
    packet_bytes: int
    is_backlogged: bool  # It has not delivered all that it was given.
    waits_for_peer: bool  # The peer reads too slowly.
    has_unsent: bool = True  # TCP holds back some of what it was given.


def delivery_of(sock: socket.socket) -> Delivery | None:
    """None if that is not known."""
    try:
        info = _TCP_INFO.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
    except (OSError, struct.error):
        return None
    packet_bytes, in_flight, round_trip_us, delivered_bytes, unsent_bytes, least_us, window_bytes = info
    waits_for_peer = window_bytes < (in_flight + 1) * packet_bytes
    queue_s = 0.0 if waits_for_peer else max(round_trip_us - least_us, 0) / 1e6
    # The peer may put off its acknowledgement of the last two packets.
    is_backlogged = bool(unsent_bytes or in_flight > 2)
    return Delivery(delivered_bytes, queue_s, packet_bytes, is_backlogged, waits_for_peer, unsent_bytes > 0)


def moved_bytes(sock: socket.socket) -> int:
    """What has crossed the connection, both ways together. 0 if that is not known."""
    try:
        return sum(_TCP_MOVED.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_MOVED.size)))
    except (OSError, struct.error):
        return 0


def path_is_free(sock: socket.socket) -> bool:
    """Whether the network holds nothing up: it has delivered what it was given, or the peer reads too slowly.

    A reader that waits for a core also puts off its acknowledgements. TCP has then sent all, and shows no queue.
    False if that is not known.
    """
    if (delivery := delivery_of(sock)) is None:
        return False
    is_held_up = delivery.is_backlogged and (delivery.has_unsent or delivery.queue_s > _FULL_QUEUE_S)
    return delivery.waits_for_peer or not is_held_up


def set_pace(sock: socket.socket, bytes_per_s: float) -> None:
    """The kernel sends no faster than this."""
    with suppress(OSError):
        sock.setsockopt(
            socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("Q", int(min(bytes_per_s, 2**64 - 1)))
        )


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
