"""The ZeroMQ side: sockets that pull from the detector, and reconnect by themselves."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

import zmq
import zmq.asyncio

from beamloop.adapters.dectris.receiver import Fetch
from beamloop.errors import InputError

DEFAULT_PORT = 31001
MAX_MESSAGE_BYTES = 512 << 20  # A `start` with the mask and flat field of 16 megapixels has 150 MB.
_QUEUED_MESSAGES = 16  # In each socket. They are as exposed as the rest of what is unsaved.
_BATCH_MESSAGES, _BATCH_BYTES = 64, 16 << 20
_WAIT_MS = 20


@contextmanager
def pull_from(detector: str, count: int) -> Iterator[list[Fetch]]:
    """`detector` is host, host:port or tcp://host:port."""
    address = detector.removeprefix("tcp://")
    address = f"tcp://{address}" if ":" in address else f"tcp://{address}:{DEFAULT_PORT}"
    context = zmq.asyncio.Context(io_threads=count)
    try:
        sockets = [context.socket(zmq.PULL) for _ in range(count)]
        for socket in sockets:
            socket.rcvhwm, socket.maxmsgsize = _QUEUED_MESSAGES, MAX_MESSAGE_BYTES
            # Nothing is ever sent on it, so a detector that lost power would otherwise never be dialled again.
            socket.tcp_keepalive = socket.tcp_keepalive_idle = socket.tcp_keepalive_intvl = 1
            try:
                socket.connect(address)
            except zmq.ZMQError as error:
                raise InputError(
                    f"{detector!r} is not a stream address ({error}). Write host or host:port."
                ) from None
        yield [partial(_fetch, socket) for socket in sockets]
    finally:
        context.destroy(linger=0)


async def _fetch(socket: zmq.asyncio.Socket) -> list[bytes]:
    batch: list[bytes] = []
    size = 0
    while (
        len(batch) < _BATCH_MESSAGES and size < _BATCH_BYTES and await socket.poll(0 if batch else _WAIT_MS)
    ):
        batch.append(await socket.recv())
        size += len(batch[-1])
    # A socket that is never empty never suspends its reader, and the lanes need their turn.
    await asyncio.sleep(0)
    return batch
