"""Connections that carry pixels to a node, or between nodes.

One worker thread reads whole packets and another writes them, and neither takes the GIL. The event loop only decodes
the messages. So it stays free to acknowledge frames, and several connections use several cores.
"""

import asyncio
import logging
import socket
import struct
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import Any

from beamloop.errors import BeamloopError
from beamloop.net import compiled, steps, wire
from beamloop.net.compiled.workers import Call, Worker
from beamloop.net.corruption import note_corruption
from beamloop.net.host import Digest
from beamloop.net.seal import Seal
from beamloop.net.transport.channel import Channel
from beamloop.net.transport.inbox import Inbox
from beamloop.net.transport.pacing import Pacer
from beamloop.net.transport.sockets import AT_ONCE_BYTES, moved_bytes, path_is_free, undelivered_bytes
from beamloop.net.transport.stream import MAX_WAITING_BYTES, MAX_WAITING_PACKETS

log = logging.getLogger(__name__)

STALLED_S = 2  # With a digest, a peer that leaves the socket full for so long is disconnected.
# The reader is asked for so many packets at once, or as many like the last as fit these bytes, so that it need not wait
# for the event loop. Beyond that, TCP holds the sender back.
_READ_AHEAD_PACKETS, _READ_AHEAD_BYTES = 8, 32 << 20
_WRITES_AT_ONCE = 4  # Further packets wait, and then go in one call.
_SMALL_PIECE_BYTES = 32 << 10  # Copying these together costs less than a system call for each.
_QUEUED_S = 0.06  # A network that delivers within this time is not full.
_LINGER_S = 5.0


class BulkConnection:
    """It takes over the channel. Its state belongs to the event loop. `Host.listen` explains `digest`."""

    def __init__(
        self,
        peer: str,
        channel: Channel,
        digest: Digest | None = None,
        pacer: Pacer | None = None,
        seal: Seal | None = None,
    ) -> None:
        self._loops: Any = compiled.loops
        self._loop, self._peer, self._channel, self._digest = (
            asyncio.get_running_loop(),
            peer,
            channel,
            digest,
        )
        self._inbox, self._sent, self._pacer, self._seal = Inbox(), asyncio.Event(), pacer, seal
        self._queued: list[memoryview] = []
        self._unsent_bytes = 0
        self._given: deque[tuple[float, int]] = deque(
            maxlen=64
        )  # When the latest packets came, and their sizes.
        self._arrived: deque[Any] = deque()  # The reads that have ended. The first may be being checked.
        self._is_checking, self._reads_ahead = False, 1
        self._thread = ThreadPoolExecutor(1, f"digest {peer}")  # It starts only if it is needed.
        self._other_has_ended = threading.Lock()
        with ExitStack() as undo:  # Left open and unserved, it would keep the peer waiting.
            undo.callback(channel.close)
            if pacer:
                undo.callback(pacer.close)
            try:
                self._reader = Worker(f"read {peer}", self._close_if_last)
                undo.callback(self._reader.stop)
                self._writer = Worker(f"write {peer}", self._after_last_write)
            except RuntimeError as error:  # No thread can be started.
                raise OSError(str(error)) from error
            undo.pop_all()
        if digest:
            channel.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", STALLED_S, 0))
        self._read_ahead()

    @property
    def path_is_free(self) -> bool:
        """A busy connection nearly always has something on its way. That counts only if it has waited."""
        sock, since = self._channel.socket, time.monotonic() - _QUEUED_S
        lately_bytes = sum(size_bytes for at, size_bytes in self._given if at > since)
        return path_is_free(sock) or self._unsent_bytes + undelivered_bytes(sock) <= lately_bytes

    @property
    def moved_bytes(self) -> int:
        return moved_bytes(self._channel.socket)

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        if self._unsent_bytes > wire.MAX_UNSENT_BYTES and not self._inbox.ended:
            self._fail(f"{self._peer} has stopped reading.")
        if self._inbox.ended:
            return
        pieces = wire.encode(message, payload, call, self._seal)
        self._given.append((time.monotonic(), size_bytes := sum(map(len, pieces))))
        if self._pacer:
            self._pacer.note_sent()
        if not self._unsent_bytes and size_bytes <= AT_ONCE_BYTES:
            pieces = [memoryview(self._channel.send_at_once(b"".join(pieces)))]
        if size_bytes := sum(map(len, pieces)):
            self._unsent_bytes += size_bytes
            self._queued += pieces
            if len(self._writer) < _WRITES_AT_ONCE:
                self._write_queued()

    async def drain(self) -> None:
        while self._unsent_bytes > AT_ONCE_BYTES and not self._inbox.ended:
            self._sent.clear()
            await self._sent.wait()
        self._inbox.check_open()

    async def receive(self) -> wire.Packet:
        packet = await self._inbox.get()
        self._read_ahead()
        return packet

    def close(self) -> None:
        self._end(f"The connection to {self._peer} is closed.")

    def _end(self, reason: str) -> None:
        """What is unsent gets a moment to leave. The socket is closed once both workers have ended."""
        if self._inbox.ended:
            return
        self._inbox.end(reason)
        self._sent.set()
        self._arrived.clear()
        if self._pacer:
            self._pacer.close()
        self._thread.shutdown(wait=False)
        if self._unsent_bytes:
            self._write_queued()
            self._loop.call_later(_LINGER_S, self._channel.shut_down)
        self._reader.stop()
        self._writer.stop()

    def _fail(self, reason: str) -> None:
        log.warning("%s", reason)
        self._end(reason)
        self._channel.shut_down()

    def _after_last_write(self) -> None:
        self._channel.shut_down()
        self._close_if_last()

    def _close_if_last(self) -> None:
        if not self._other_has_ended.acquire(blocking=False):
            self._channel.close()

    def _write_queued(self) -> None:
        if pieces := _joined(self._queued):
            self._queued = []
            call = self._loops.sending(self._channel, pieces)
            self._writer.run(call, partial(self._after_write, sum(map(len, pieces))))

    def _after_write(self, size_bytes: int, call: Call) -> None:
        if not call.result:
            self._channel.shut_down()  # The reader ends the connection, after what the peer has sent.
        self._unsent_bytes -= size_bytes
        self._sent.set()
        self._write_queued()

    def _read_ahead(self) -> None:
        inbox = self._inbox
        if inbox.ended or len(inbox) > MAX_WAITING_PACKETS or inbox.payload_bytes > MAX_WAITING_BYTES:
            return
        while len(self._reader) + len(self._arrived) < self._reads_ahead:
            self._reader.run(self._loops.Receiving(self._channel, wire.HEADER_LIMITS), self._after_read)

    def _after_read(self, call: Call) -> None:
        self._arrived.append(call)
        self._take_arrived()

    def _take_arrived(self) -> None:
        while self._arrived and not self._is_checking:
            if not self._arrived[0].result:
                self.close()
                return
            checking = steps.start(self._thread, self._check, self._arrived[0])
            if checking.done():
                self._deliver(checking)
            else:
                self._is_checking = True
                checking.add_done_callback(self._after_check)
        self._read_ahead()

    def _after_check(self, checking: "asyncio.Future[tuple[wire.Packet | None, float]]") -> None:
        self._is_checking = False
        self._deliver(checking)
        self._take_arrived()

    def _deliver(self, checking: "asyncio.Future[tuple[wire.Packet | None, float]]") -> None:
        if (error := checking.exception()) or self._inbox.ended:
            if isinstance(error, BeamloopError) and not self._inbox.ended:
                note_corruption(type(error)(f"{self._peer}: {error}"))
                self._fail(f"{self._peer}: {error}")
            elif not self._inbox.ended:
                self.close()
                checking.result()
            return
        self._arrived.popleft()
        if packet := checking.result()[0]:
            self._inbox.put(packet)

    @steps.in_steps
    def _check(self, read: Any) -> steps.Steps[wire.Packet | None]:
        rest = read.rest(wire.bytes_after(read.header), read_only=self._digest is not None)
        self._reads_ahead = min(_READ_AHEAD_BYTES // (len(rest) + 1) + 1, _READ_AHEAD_PACKETS)
        if (packet := wire.decode_message(read.header, rest, read.checksum, self._seal)) is None:
            return None
        if isinstance(packet.message, wire.SelfChecking):
            yield from steps.of(packet.message.check, packet.payload)
        return (yield from steps.of(self._digest, packet)) if self._digest else packet


def _joined(pieces: list[memoryview]) -> list[memoryview]:
    joined, small = [], bytearray()
    for piece in pieces:
        if len(piece) <= _SMALL_PIECE_BYTES:
            small += piece
        else:
            joined += [memoryview(small), piece]
            small = bytearray()
    return [piece for piece in (*joined, memoryview(small)) if piece]
