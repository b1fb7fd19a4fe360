"""Listening sockets, and the options of connections."""

import errno
import ipaddress
import socket

from beamloop.errors import InputError
from beamloop.model.addresses import split_address

FRAME_BUFFER_BYTES = 2 << 20


def is_loopback(sock: socket.socket) -> bool:
    return ipaddress.ip_address(sock.getsockname()[0]).is_loopback


def listening_socket(address: str) -> socket.socket:
    try:
        sock = socket.create_server(split_address(address), backlog=2048)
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


def tune_for_frames(sock: socket.socket) -> None:
    """Call it before connecting or accepting: a connection that began under BBR is paced for ever."""
    # These connections stay inside the hutch, where pacing only costs time. Reno is always permitted.
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
        sock.setsockopt(socket.SOL_SOCKET, option, FRAME_BUFFER_BYTES)
