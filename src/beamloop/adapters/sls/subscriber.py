"""A ZeroMQ subscriber on a plain socket (ZMTP 3, ZeroMQ's RFC 23 and 37), so that pixels go straight to their place.

libzmq would copy them once more. It would also hide whether a silent publisher has nothing to send, or is held up. This
subscriber asks: a publisher's libzmq answers PING with PONG in the same stream, and sends what it has queued right
behind that. So a PONG with nothing behind it shows that every later message was published after the PING was sent.
"""

import math
import socket
import struct
import time
from contextlib import suppress

from beamloop.errors import InputError
from beamloop.model.addresses import split_address

_MORE, _LONG, _COMMAND = 1, 2, 4
_GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x00" + b"NULL".ljust(52, b"\0")
_READY = b"\x05READY\x0bSocket-Type\0\0\0\x03SUB"
_SUBSCRIBE_TO_ALL = b"\x00\x01\x01"
_PING = b"\x04\x07\x04PING\0\0"
_PING_EVERY_S = 0.02
_CONNECT_WITHIN_S = 2.0
_UNREACHABLE_MS = 10_000  # A machine that has lost its power closes no connection.
_BUFFER_BYTES = 8 << 20
_READ_AHEAD_BYTES = 2048  # A header, and the first few of the pixels behind it.
_LONGEST_TEXT_BYTES = 1 << 20


class Subscriber:
    """One connection. Every method raises `OSError` once that is lost.

    A reader that waits is woken by `wake_bytes`, or else after a moment. To be woken by each TCP segment would cost
    more than to copy it.
    """

    def __init__(self, address: str, wake_bytes: int = 1) -> None:
        self._wake_bytes = wake_bytes
        self.more = False  # The message has a further part.
        self._socket = socket.create_connection(split_address(address), _CONNECT_WITHIN_S)
        self._ahead = b""
        self._pinged_at, self._awaits_pong, self._was_empty = -math.inf, False, True
        self._discarded = bytearray(1 << 20)
        try:
            self._greet(address)
        except BaseException:
            self.close()
            raise
        self.clear_at = time.monotonic()  # Whatever has not been read yet was published after this.

    def subscribe(self) -> None:
        self._socket.sendall(_SUBSCRIBE_TO_ALL)

    def close(self) -> None:
        self._socket.close()

    def has_message(self) -> bool:
        """Whether the next message has begun to arrive. It waits for a moment at most."""
        if not self._awaits_pong and (now := time.monotonic()) >= self._pinged_at + _PING_EVERY_S:
            self._pinged_at, self._awaits_pong = now, True
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
            self._socket.sendall(_PING)
        if not self._read_ahead():
            return False
        if not self._ahead[0] & _COMMAND:
            return True
        self._obey(self._text(self._head()[1]))
        return False

    def read(self) -> bytes:
        """The next part of a message."""
        return self._text(self._next_part())

    def read_into(self, target: memoryview) -> int:
        """Returns the size of the next part. It is discarded unless it has just the size of these bytes."""
        size = self._next_part()
        taken, self._ahead = self._ahead[:size], self._ahead[size:]
        if fits := size == len(target):
            target[: len(taken)] = taken
        done = len(taken)
        while done < size:
            with suppress(BlockingIOError):
                if fits:
                    count = self._socket.recv_into(target[done:], 0, socket.MSG_WAITALL)
                else:  # The kernel copies nothing with this flag.
                    most = min(size - done, len(self._discarded))
                    count = self._socket.recv_into(
                        self._discarded, most, socket.MSG_WAITALL | socket.MSG_TRUNC
                    )
                if not count:
                    raise ConnectionResetError
                done += count
        return size

    def _greet(self, address: str) -> None:
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNREACHABLE_MS)
        # This grows the receive buffer as far as the system allows TCP to, whereas SO_RCVBUF has a far lower limit.
        # Left alone, it stays so near `wake_bytes` on a short link that sender and reader wait for each other.
        for least_bytes in _BUFFER_BYTES, 1:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least_bytes)
        self._socket.sendall(_GREETING)
        is_publisher = self._text(1) == b"\xff" and self._text(len(_GREETING) - 1)[9] >= 3
        if is_publisher:
            self._socket.sendall(bytes([_COMMAND, len(_READY)]) + _READY)
            is_publisher = b"PUB" in self._text(self._head()[1])
        if not is_publisher:
            raise InputError(f"{address} is no ZeroMQ publisher. Give the gateway slsReceiver's rx_zmqport.")
        # Python's own timeout would cost a system call with each read, and would undo MSG_WAITALL.
        self._socket.settimeout(None)
        wait = struct.pack("ll", 0, int(1e6 * _PING_EVERY_S / 2))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, wait)

    def _obey(self, command: bytes) -> None:
        if command.startswith(b"\x04PING"):
            self._socket.sendall(bytes([_COMMAND, len(command[:23]) - 2]) + b"\x04PONG" + command[7:23])
        elif command.startswith(b"\x04PONG"):
            is_empty = not self.more and not self._read_ahead(socket.MSG_DONTWAIT)
            # A TCP segment can end behind one PONG by chance, but hardly behind two in a row.
            if is_empty and self._was_empty:
                self.clear_at = self._pinged_at
            self._awaits_pong, self._was_empty = False, is_empty
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, self._wake_bytes)

    def _next_part(self) -> int:
        """Returns its size. Commands may come between the parts of a message."""
        while (head := self._head())[0] & _COMMAND:
            self._obey(self._text(head[1]))
        self.more = bool(head[0] & _MORE)
        return head[1]

    def _head(self) -> tuple[int, int]:
        flags = self._text(1)[0]
        return flags, int.from_bytes(self._text(8 if flags & _LONG else 1))

    def _text(self, size: int) -> bytes:
        if size > _LONGEST_TEXT_BYTES:
            raise InputError(
                f"A stream sent a header of {size:,} bytes. Give the gateway slsReceiver's rx_zmqport."
            )
        while len(self._ahead) < size:
            with suppress(BlockingIOError):
                self._receive(0)
        text, self._ahead = self._ahead[:size], self._ahead[size:]
        return text

    def _read_ahead(self, flags: int = 0) -> bool:
        """Whether any bytes have arrived that have not been used."""
        if not self._ahead:
            with suppress(BlockingIOError):
                self._receive(flags)
        return bool(self._ahead)

    def _receive(self, flags: int) -> None:
        if not (received := self._socket.recv(_READ_AHEAD_BYTES, flags)):
            raise ConnectionResetError
        self._ahead += received
