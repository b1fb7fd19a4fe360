"""The ZeroMQ side: sockets that pull from the detector, and reconnect by themselves."""

import asyncio
import logging
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import zmq
import zmq.asyncio
from zmq.utils.monitor import parse_monitor_message

from beamloop.errors import InputError

log = logging.getLogger(__name__)

DEFAULT_PORT = 31001
MAX_MESSAGE_BYTES = 512 << 20  # A `start` with the mask and flat field of 16 megapixels has 150 MB.
_QUEUED_MESSAGES = 16  # In each socket. They are as exposed as the rest of what is unsaved.
_BATCH_MESSAGES, _BATCH_BYTES = 64, 16 << 20
_WAIT_MS = 20
# Reporting, saving and counting a batch costs twice as much as reducing a large image, whatever the batch holds.
# So a socket is read at most this often, unless it yields enough each time.
_GATHER_S, _ENOUGH_MESSAGES = 0.012, 8


@contextmanager
def pull_from(detector: str, count: int) -> Iterator[list["Puller"]]:
    """`detector` is host, host:port or tcp://host:port."""
    address = detector.removeprefix("tcp://")
    address = f"tcp://{address}" if ":" in address else f"tcp://{address}:{DEFAULT_PORT}"
    context = zmq.asyncio.Context(io_threads=count)
    try:
        try:
            pullers = [Puller(context, address, thread) for thread in range(count)]
        except zmq.ZMQError as error:
            raise InputError(
                f"{detector!r} is not a stream address ({error}). Write host or host:port."
            ) from None
        yield pullers
    finally:
        context.destroy(linger=0)


class Puller:
    def __init__(self, context: zmq.asyncio.Context, address: str, thread: int) -> None:
        self._address = address
        self._socket = socket = context.socket(zmq.PULL)
        self._at_once: zmq.Socket[bytes] = zmq.Socket.shadow(
            socket.underlying
        )  # It needs no future a message.
        socket.affinity = 1 << thread  # Left alone, ZeroMQ gives all the sockets to one of its threads.
        socket.rcvhwm, socket.maxmsgsize = _QUEUED_MESSAGES, MAX_MESSAGE_BYTES
        # Nothing is ever sent on it, so a detector that lost power would otherwise never be dialled again.
        socket.tcp_keepalive = socket.tcp_keepalive_idle = socket.tcp_keepalive_intvl = 1
        self._events = socket.get_monitor_socket(zmq.EVENT_DISCONNECTED | zmq.EVENT_CONNECT_RETRIED)
        socket.connect(address)
        self._left: list[memoryview] | None = None
        self._next_read_at = 0.0

    def hang_up(self) -> None:
        """The detector turns to its other sockets, or keeps its images. The next fetch gives what had arrived."""
        self._left = self._arrived(math.inf)
        self._socket.disconnect(self._address)

    def _arrived(self, most_bytes: float) -> list[memoryview]:
        batch, size = list[memoryview](), 0
        with suppress(zmq.Again):
            while len(batch) < _BATCH_MESSAGES and size < most_bytes:
                batch.append(self._at_once.recv(zmq.NOBLOCK, copy=False).buffer)
                size += len(batch[-1])
        return batch

    async def fetch(self) -> list[memoryview]:
        now = asyncio.get_running_loop().time
        # Even with no time to wait: a socket that is never empty would leave the lanes no turn.
        await asyncio.sleep(self._next_read_at - now())
        batch = self._arrived(_BATCH_BYTES) if self._left is None else []
        if not batch:
            # A hang-up, too, is completed only while the socket is polled.
            ready = await self._socket.poll(_WAIT_MS)
            if self._left is not None:
                batch, self._left = self._left, []
                return batch
            batch = self._arrived(_BATCH_BYTES) if ready else []
        if not batch:
            await self._redial_if_given_up()
        elif len(batch) < _ENOUGH_MESSAGES and sum(map(len, batch)) < _BATCH_BYTES:
            self._next_read_at = now() + _GATHER_S
        return batch

    async def _redial_if_given_up(self) -> None:
        """After a protocol error, such as a message that is too large, ZeroMQ hangs up and does not retry."""
        hung_up = False
        while await self._events.poll(_WAIT_MS if hung_up else 0):
            event = parse_monitor_message(await self._events.recv_multipart())
            hung_up = event["event"] == zmq.EVENT_DISCONNECTED
        if hung_up and self._left is None:
            log.warning("The stream sent a message over %d MiB, or is not ZeroMQ.", MAX_MESSAGE_BYTES >> 20)
            self._socket.connect(self._address)
