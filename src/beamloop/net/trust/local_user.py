"""Who is at the other end of a loopback connection. The kernel knows, so the machine's owner needs no secret."""

import os
import socket
import struct
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any

# See sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_REQUEST = struct.Struct("=IHHII BBxxI 4s16s16sI8s")
_REPLY = struct.Struct("=4xH10x xBxx48x12xII")  # Type, then the socket's state, user and inode.
_ESTABLISHED, _FIN_WAIT1, _FIN_WAIT2 = 1, 4, 5

Endpoint = Sequence[Any]  # Host and port.


def is_own_user(peer: Endpoint, here: Endpoint) -> bool:
    """Whether this process's user, or root, holds the connection from `peer`. False on a kernel that tells nobody."""
    return _user_of(peer, here) in _trusted_users()


def owns_folder(peer: Endpoint, here: Endpoint, folder: Path) -> bool:
    """Whether the user who holds the connection from `peer` owns this folder."""
    try:
        return _user_of(peer, here) == folder.stat().st_uid
    except OSError:
        return False


def is_held(peer: Endpoint, here: Endpoint) -> bool:
    """Whether the kernel names any user for it. It names none once the dialler has given up."""
    return _user_of(peer, here) is not None


@cache
def kernel_tells_users() -> bool:
    """Some emulations of Linux do not."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as own,
    ):
        return is_held(own.getsockname(), own.getpeername())


def _trusted_users() -> tuple[int, ...]:
    return os.geteuid(), 0


def _user_of(peer: Endpoint, here: Endpoint) -> int | None:
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0
    ends = struct.pack("!HH", peer[1], here[1]), socket.inet_aton(peer[0]), socket.inet_aton(here[0])
    request = _REQUEST.pack(*header, socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF, *ends, 0, b"\xff" * 8)
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(request)
            kind, state, user, inode = _REPLY.unpack_from(kernel.recv(4096, socket.MSG_DONTWAIT))
    except (OSError, struct.error):
        return None
    # A socket that its process has closed has no inode, and is listed as root's.
    held = kind == _SOCK_DIAG_BY_FAMILY and inode and state in (_ESTABLISHED, _FIN_WAIT1, _FIN_WAIT2)
    return int(user) if held else None
