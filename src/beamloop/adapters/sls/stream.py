"""The ZeroMQ side: a thread for each port copies its parts into frames, which the receivers take in turn."""

import asyncio
import logging
import math
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress

import msgspec
import zmq

from beamloop.adapters.gateway.messages import Parsed
from beamloop.adapters.sls.acquisitions import Acquisition, Acquisitions
from beamloop.adapters.sls.buffer import FrameBuffer
from beamloop.adapters.sls.header import parse_header
from beamloop.adapters.sls.stale_packets import StalePackets
from beamloop.errors import InputError
from beamloop.net.host import Host
from beamloop.science.calibration import Calibration

log = logging.getLogger(__name__)

_ACQUISITION_FILE = "acquisition-1.msgpack"  # The number is the format's version.
_QUEUED_MESSAGES = 8
_WAIT_MS = 50
_GATHER_S, _BATCH_FRAMES = 0.008, 16  # Each batch has a cost, whatever it holds.
_ROUND_S = 0.1  # Every receiver gets a turn within this, or the counter would take it to be held up.


class Streams:
    """The streams of all ports as one source. The buffer and `_trouble` are used only under the lock."""

    def __init__(
        self, host: Host, n_ports: int, calibration: Calibration, buffer_bytes: int, n_receivers: int
    ) -> None:
        earlier = None
        with suppress(OSError, msgspec.DecodeError):
            earlier = msgspec.msgpack.decode(host.disk.read(_ACQUISITION_FILE), type=Acquisition)
        _, rows, columns = calibration.pedestal.shape
        self._host, self._n_ports, self._shape = host, n_ports, (rows, columns)
        self._acquisitions = Acquisitions(host.random, earlier)
        self._buffer = FrameBuffer(
            n_ports, self._shape, buffer_bytes, self._acquisitions.latest.ids_differed_from
        )
        self._stale = [StalePackets() for _ in range(n_ports)]
        self._trouble: list[InputError] = []
        self._lock, self._turn = threading.Lock(), asyncio.Lock()
        self._gather_s, self._next_take_at = min(_GATHER_S, _ROUND_S / n_receivers), 0.0
        self._threads: list[Future[None]] = []
        self._hung_up = False

    @contextmanager
    def subscribed(self, addresses: Sequence[str]) -> Iterator[None]:
        """Read the ports at these addresses, each host:port."""
        with zmq.Context(len(addresses)) as context, ThreadPoolExecutor(len(addresses), "port") as threads:
            self._threads = [threads.submit(self._read, context, *pair) for pair in enumerate(addresses)]
            try:
                yield
            finally:
                self.hang_up()

    def hang_up(self) -> None:
        """The next fetch gives all that has arrived."""
        self._hung_up = True
        wait(self._threads)

    async def fetch(self) -> list[Parsed]:
        """The next few messages. An empty list promises that no frame is waiting, so it is not given while one is."""
        async with self._turn:
            known, batch, is_empty = self._acquisitions.latest, list[Parsed](), False
            while not (batch or is_empty):
                await asyncio.sleep(self._next_take_at - self._host.now())
                for thread in filter(Future.done, self._threads):
                    thread.result()
                batch, is_empty = self._take(self._host.now())
            if (latest := self._acquisitions.latest) is not known:
                try:
                    await self._host.offload(
                        self._host.disk.replace, _ACQUISITION_FILE, msgspec.msgpack.encode(latest)
                    )
                except OSError as error:
                    log.warning(
                        "cannot write %s, so a restart may begin a new run: %s", _ACQUISITION_FILE, error
                    )
            return batch

    def receive(self, port: int, socket: "zmq.Socket[bytes]") -> None:
        """Take in one message. Raises `zmq.Again` if there is none."""
        try:
            self._receive(port, socket)
        except InputError as error:
            with self._lock:
                self._trouble = [error]
        while socket.get(zmq.RCVMORE):
            socket.recv(copy=False)

    def _take(self, now: float) -> tuple[list[Parsed], bool]:
        unix_s = self._host.unix_time()
        with self._lock:
            frames = self._buffer.take(
                now, math.inf if self._hung_up else _BATCH_FRAMES, wait=not self._hung_up
            )
            is_empty, has_ended = self._buffer.is_empty, self._buffer.has_ended
            batch, self._trouble = list[Parsed](self._trouble), []
        for frame, joined in frames:
            batch += self._acquisitions.messages(frame, joined, now, unix_s)
        batch += self._acquisitions.end() if has_ended else ()
        self._next_take_at = now + self._gather_s * (len(frames) < _BATCH_FRAMES)
        return batch, is_empty

    def _read(self, context: "zmq.Context[zmq.Socket[bytes]]", port: int, address: str) -> None:
        with context.socket(zmq.SUB) as socket:
            socket.affinity = (
                1 << port % 63
            )  # Left alone, ZeroMQ gives all the sockets to one of its threads.
            socket.rcvhwm, socket.rcvtimeo, socket.linger = _QUEUED_MESSAGES, _WAIT_MS, 0
            # Nothing more is sent on it, so a machine that lost power would otherwise never be dialled again.
            socket.tcp_keepalive = socket.tcp_keepalive_idle = socket.tcp_keepalive_intvl = 1
            socket.subscribe(b"")
            socket.connect(f"tcp://{address}")
            while not self._hung_up:
                with suppress(zmq.Again):
                    self.receive(port, socket)
                with self._lock:
                    self._buffer.watch(self._host.now())

    def _receive(self, port: int, socket: "zmq.Socket[bytes]") -> None:
        if (part := parse_header(socket.recv(), self._n_ports, self._shape)) is None:
            with self._lock:
                self._buffer.end(port)
            return
        with self._lock:
            frame = self._buffer.open(port, part, self._host.now())
        if frame:
            pixels = frame.pixels[part.place]
            size = socket.recv_into(pixels) if socket.get(zmq.RCVMORE) else 0
            n_stale = self._stale[port].mask(pixels) if size == pixels.nbytes else 0
            with self._lock:
                part.packet_number -= n_stale
                self._buffer.close(frame, part, written=size == pixels.nbytes)
            if size != pixels.nbytes:
                raise InputError(
                    f"Port {part.place} sent {size} bytes of pixels, not {pixels.nbytes}. It is masked."
                )
