"""A network that behaves like TCP: each connection keeps its order, and a cut delays packets but drops none."""

import asyncio
import contextvars
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from beamloop.net import wire
from beamloop.net.host import Digest
from beamloop.net.transport.inbox import Inbox

WINDOW_BYTES = 4 << 20  # `drain` waits while more than this is on its way.
SMALL_BYTES = 256  # On a narrow path, such a packet passes those of other connections.
LOCAL_DELAY_S = (0.0001, 0.0006)


@dataclass
class Link:
    """The shared first-in-first-out bottleneck between the sites."""

    remote: set[str] = field(default_factory=set)  # The hosts beyond it.
    bytes_per_s: float = 12.5e9
    round_trip_s: float = 0.04
    down: bool = False
    carried_bytes: int = 0
    busy_until: dict[bool, float] = field(default_factory=lambda: {False: 0.0, True: 0.0})


class Network:
    def __init__(self, loop: asyncio.AbstractEventLoop, random: Random) -> None:
        self.loop = loop
        self.link = Link()
        self.cuts: set[tuple[str, str]] = set()  # (from, to)
        self.extra_delay_s: dict[str, float] = {}  # Up to this much is added to what a host sends.
        self.largest_bytes: dict[str, int] = {}  # A larger packet to this host waits, as at a cut.
        self.narrow: dict[
            str, float
        ] = {}  # The bytes a second that each of these hosts may send to the others.
        self._narrow_until: dict[str, float] = {}
        self.outside = contextvars.Context()  # Packets travel on while their sender is paused or dead.
        self._random = random
        self._stalled: list[VirtualConnection] = []

    def blocked(self, source: str, target: str) -> bool:
        crosses = (source in self.link.remote) != (target in self.link.remote)
        return (source, target) in self.cuts or (crosses and self.link.down)

    def arrival(self, source: str, target: str, size: int) -> float:
        link, at = self.link, self.loop.time() + self._random.uniform(*LOCAL_DELAY_S)
        if source in self.extra_delay_s:
            at += self._random.uniform(0, self.extra_delay_s[source])
        if source in self.narrow and target in self.narrow and size > SMALL_BYTES:
            at = max(at, self._narrow_until.get(source, 0.0)) + size / self.narrow[source]
            self._narrow_until[source] = at
        if (outward := target in link.remote) == (source in link.remote):
            return at
        link.carried_bytes += size
        link.busy_until[outward] = max(at, link.busy_until[outward]) + size / link.bytes_per_s
        return link.busy_until[outward] + link.round_trip_s / 2

    def stall(self, connection: "VirtualConnection") -> None:
        self._stalled.append(connection)

    def retransmit(self) -> None:
        """Call this after removing a cut."""
        stalled, self._stalled = self._stalled, []
        for connection in stalled:
            self.loop.call_later(self._random.uniform(0, 0.2), connection.deliver, context=self.outside)


class VirtualConnection:
    peer: "VirtualConnection"

    def __init__(self, network: Network, host: str, forget: Callable[["VirtualConnection"], object]) -> None:
        self.host = host
        self.digest: Digest | None = None
        self.silent = False  # Its machine lost power, so nothing answers for it.
        self._network, self._forget = network, forget
        self._inbox = Inbox()
        self._travelling: deque[tuple[float, bytearray | None]] = deque()  # None is the end of the stream.
        self._travelling_bytes = 0
        self._progress = asyncio.Event()

    def send(self, message: wire.Message, *payload: wire.Buffer, call: int = 0) -> None:
        if self._travelling_bytes > wire.MAX_UNSENT_BYTES:
            self.close()
        if not self._inbox.ended:
            self._launch(bytearray().join(wire.encode(message, payload, call)))

    async def drain(self) -> None:
        while self._travelling_bytes > WINDOW_BYTES and not self._inbox.ended:
            self._progress.clear()
            await self._progress.wait()
        self._inbox.check_open()

    async def receive(self) -> wire.Packet:
        packet = await self._inbox.get()
        return packet if self.digest is None else self.digest(packet)

    def close(self) -> None:
        if not self._inbox.ended:
            self.reset()
            self._launch(None)

    def reset(self) -> None:
        self._inbox.end(f"The connection to {self.peer.host} is closed.")
        self._progress.set()
        self._forget(self)

    def deliver(self) -> None:
        network, travelling = self._network, self._travelling
        while travelling and travelling[0][0] <= network.loop.time():
            too_large = len(travelling[0][1] or b"") > network.largest_bytes.get(self.peer.host, math.inf)
            if network.blocked(self.host, self.peer.host) or self.peer.silent or too_large:
                network.stall(self)
                return
            _, data = travelling.popleft()
            if data is None:
                self.peer.reset()
                continue
            self._travelling_bytes -= len(data)
            self._progress.set()
            if self.peer._inbox.ended and not self.peer._travelling:
                self.reset()
            view = memoryview(data)
            if packet := wire.decode(view[: wire.HEADER_BYTES], view[wire.HEADER_BYTES :]):
                self.peer._inbox.put(packet)
        if travelling:
            network.loop.call_at(travelling[0][0], self.deliver, context=network.outside)

    def _launch(self, data: bytearray | None) -> None:
        size = len(data or b"")
        at = self._network.arrival(self.host, self.peer.host, size)
        if not self._travelling:
            self._network.loop.call_at(at, self.deliver, context=self._network.outside)
        self._travelling.append((at, data))
        self._travelling_bytes += size
