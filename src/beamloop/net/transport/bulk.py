"""Connections that carry pixels between nodes. One thread reads and checks, and another writes, so that the node's own
loop is free to acknowledge frames, and several connections use several cores.
"""

import asyncio
import logging
import queue
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from beamloop.errors import Corrupt
from beamloop.net import wire
from beamloop.net.corruption import note_corruption
from beamloop.net.transport.channel import Channel
from beamloop.net.transport.inbox import Inbox
from beamloop.net.transport.sockets import AT_ONCE_BYTES, path_is_free, undelivered_bytes
from beamloop.net.transport.stream import MAX_WAITING_BYTES, MAX_WAITING_PACKETS

log = logging.getLogger(__name__)

_SENT_TOGETHER_BYTES = 16 << 20
_QUEUED_S = 0.06  # A network that delivers within this time is not full.
_LINGER_S = 5.0


async def open_bulk(peer: str, channel: Channel) -> "BulkConnection":
    """Open a connection that takes over the channel's socket. Raises `OSError` if TLS cannot be set up."""
    connection = BulkConnection(peer, channel)
    try:
        await connection.opened.wait()
        connection.inbox.check_open()
    except BaseException:
        connection.abort()
        raise
    return connection


class BulkConnection:
    """Its state belongs to the event loop. The socket is closed there, once both threads have ended."""

    def __init__(self, peer: str, channel: Channel) -> None:
        self._loop, self._peer, self._channel = asyncio.get_running_loop(), peer, channel
        self.inbox, self.opened = Inbox(), asyncio.Event()
        self._outbox: queue.SimpleQueue[list[memoryview] | None] = queue.SimpleQueue()
        self._unsent_bytes = 0
        self._given: deque[tuple[float, int]] = deque(
            maxlen=64
        )  # When the latest packets came, and their sizes.
        self._sent = asyncio.Event()
        self._taken = threading.Condition()
        self._untaken_packets = self._untaken_bytes = 0  # Under that lock.
        threading.Thread(target=self._run, name=f"read {peer}", daemon=True).start()

    @property
    def path_is_free(self) -> bool:
        """A busy connection nearly always has something on its way. That counts only if it has waited."""
        sock, since = self._channel.socket, time.monotonic() - _QUEUED_S
        lately_bytes = sum(size_bytes for at, size_bytes in self._given if at > since)
        return path_is_free(sock) or self._unsent_bytes + undelivered_bytes(sock) <= lately_bytes

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        if self._unsent_bytes > wire.MAX_UNSENT_BYTES and not self.inbox.ended:
            self._fail(f"{self._peer} has stopped reading.")
        if self.inbox.ended:
            return
        pieces = wire.encode(message, payload, call)
        self._given.append((time.monotonic(), sum(map(len, pieces))))
        if not self._unsent_bytes and sum(map(len, pieces)) <= AT_ONCE_BYTES:
            pieces = [memoryview(self._channel.send_at_once(b"".join(pieces)))]
        if size_bytes := sum(map(len, pieces)):
            self._unsent_bytes += size_bytes
            self._outbox.put(pieces)

    async def drain(self) -> None:
        while self._unsent_bytes > AT_ONCE_BYTES and not self.inbox.ended:
            self._sent.clear()
            await self._sent.wait()
        self.inbox.check_open()

    async def receive(self) -> wire.Packet:
        packet = await self.inbox.get()
        with self._taken:
            self._untaken_packets -= 1
            self._untaken_bytes -= len(packet.payload)
            self._taken.notify()
        return packet

    def close(self) -> None:
        if not self.inbox.ended:
            self._end(f"The connection to {self._peer} is closed.")
            self._loop.call_later(_LINGER_S, self._shut_down)

    def abort(self) -> None:
        """Close it, and drop what is unsent."""
        self._end(f"The connection to {self._peer} is closed.")
        self._shut_down()

    def _end(self, reason: str) -> None:
        self.inbox.end(reason)
        self._outbox.put(None)
        self._sent.set()
        self.opened.set()
        with self._taken:
            self._taken.notify()

    def _fail(self, reason: str) -> None:
        log.warning("%s", reason)
        self._end(reason)
        self._shut_down()

    def _shut_down(self) -> None:
        with suppress(OSError):  # That of `ssl` would also drop the TLS state, which a thread may be using.
            socket.socket.shutdown(self._channel.socket, socket.SHUT_RDWR)

    def _count_sent(self, size_bytes: int) -> None:
        self._unsent_bytes -= size_bytes
        self._sent.set()

    def _tell(self, callback: Callable[..., object], *arguments: object) -> bool:
        """From a thread. False if the loop has ended."""
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback, *arguments)
            return True
        return False

    def _run(self) -> None:
        writer = threading.Thread(target=self._write, name=f"write {self._peer}", daemon=True)
        try:
            self._channel.open()
            writer.start()
            self._tell(self.opened.set)
            self._read()
        except Corrupt as error:
            self._tell(note_corruption, Corrupt(f"{self._peer}: {error}"))
            self._tell(self._fail, f"{self._peer}: {error}")
        except OSError as error:
            self._tell(self._end, f"The connection to {self._peer} is closed: {error}")
            self._shut_down()
        finally:
            self._tell(self.close)
            self._outbox.put(None)
            if writer.ident:
                writer.join()
            if not self._tell(self._channel.socket.close):
                self._channel.socket.close()

    def _read(self) -> None:
        header = memoryview(bytearray(wire.HEADER_BYTES))
        while True:
            self._channel.fill(header)
            self._channel.fill(rest := np.empty(wire.bytes_after(header), np.uint8).data)
            if (packet := wire.decode(header, rest)) is None:
                continue
            with self._taken:
                self._untaken_packets += 1
                self._untaken_bytes += len(packet.payload)
            if not self._tell(self.inbox.put, packet):
                return
            del packet, rest
            with self._taken:
                self._taken.wait_for(self._has_room)

    def _has_room(self) -> bool:
        full = self._untaken_packets > MAX_WAITING_PACKETS or self._untaken_bytes > MAX_WAITING_BYTES
        return not full or bool(self.inbox.ended)

    def _write(self) -> None:
        with suppress(OSError):
            while pieces := self._all_queued():
                self._channel.send(pieces)
                self._tell(self._count_sent, sum(map(len, pieces)))
                del pieces
        self._shut_down()

    def _all_queued(self) -> list[memoryview]:
        """The pieces of the packets that wait, so that a writer that is behind catches up. Empty at the end."""
        pieces: list[memoryview] = []
        size_bytes = 0
        while not pieces or (size_bytes < _SENT_TOGETHER_BYTES and not self._outbox.empty()):
            if (packet := self._outbox.get()) is None:
                self._outbox.put(None)
                break
            pieces += packet
            size_bytes += sum(map(len, packet))
        return pieces
