"""A real host that reaches the other site through the emulated link, and obeys its `Conditions`."""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, closing
from functools import cached_property
from pathlib import Path

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Node
from beamloop.errors import Unreachable
from beamloop.net.access import addresses_across, credentials_of, folder_of, membership_of
from beamloop.net.calls import running_background
from beamloop.net.host import Connection, Digest, Disk, Handler, has_free_path
from beamloop.net.real import CONNECT_TIMEOUT_S, RealHost, spawn
from beamloop.net.scheduling import waiting_for_device
from beamloop.net.wire import Buffer, Message, Packet, as_bytes
from beamloop.sim.launch.conditions import POLL_S, Conditions, Routes, Told
from beamloop.sim.launch.disk import FaultyDisk
from beamloop.sim.launch.throttle import Throttle, ThrottledConnection


class RigHost(RealHost):
    def __init__(self, cluster: Cluster, node: Node, rig_folder: Path) -> None:
        remote = node.role in REMOTE_ROLES
        self._data = folder_of(cluster, node.name)
        far, membership = addresses_across(cluster, remote), membership_of(cluster, node.name)
        super().__init__(node.name, self._data, credentials_of(cluster), far, membership)
        self.conditions = Told(rig_folder / f"{node.name}.json", Conditions)
        routes = Told(rig_folder / "routes.json", Routes)()
        self._doors = routes.to_hutch if remote else routes.to_centre
        self._journal = rig_folder / f"{node.name}.synced"
        self._peers = addresses_across(cluster, True) | addresses_across(cluster, False)
        self._drifted_s, self._drift_at = 0.0, time.monotonic()
        mbit_s = self.conditions().mbit_s
        self._network = (Throttle(mbit_s * 125_000), Throttle(mbit_s * 125_000)) if mbit_s else None

    @cached_property
    def disk(self) -> Disk:
        kind = _ThrottledDisk if self.conditions().disk_mb_s else FaultyDisk
        return kind(self._data, self._journal, self.conditions)

    def now(self) -> float:
        now = time.monotonic()
        self._drifted_s += (now - self._drift_at) * self.conditions().clock_drift_ppm / 1e6
        self._drift_at = now
        return now + self._drifted_s

    def route(self, address: str) -> str:
        return self._doors.get(address, address)

    async def connect(self, address: str, *, threaded: bool = False, bulk: bool = False) -> Connection:
        if address not in self._peers:  # The detector or the instrument.
            return await super().connect(address, threaded=threaded)
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while self.conditions().cut_in or self.conditions().cut_out:
            if time.monotonic() > deadline:
                raise Unreachable(f"Cannot reach {address}: no answer.")
            await asyncio.sleep(0.1)
        return self._wrapped(await super().connect(address, threaded=threaded, bulk=bulk))

    def _wrapped(self, connection: Connection) -> Connection:
        throttled = ThrottledConnection(connection, *self._network) if self._network else connection
        return _Cuttable(throttled, self.conditions)

    @asynccontextmanager
    async def listen(
        self, address: str, handler: Handler, *, digest: Digest | None = None
    ) -> AsyncIterator[None]:
        async def cuttable(connection: Connection) -> None:
            with closing(self._wrapped(connection)) as wrapped:
                await handler(wrapped)
            await wrapped.drain()

        # Only detector lanes dial a port with a digest.
        async with super().listen(address, cuttable if digest is None else handler, digest=digest):
            with running_background(self, handler if digest is None else None, spawn):
                yield


class _ThrottledDisk(FaultyDisk):
    def __init__(self, folder: Path, journal: Path, conditions: Callable[[], Conditions]) -> None:
        super().__init__(folder, journal, conditions)
        self._throttle = Throttle(1e6 * (conditions().disk_mb_s or math.inf))

    def append(self, name: str, *parts: Buffer) -> None:
        self._wait_for(parts)
        super().append(name, *parts)

    def replace(self, name: str, *parts: Buffer) -> None:
        self._wait_for(parts)
        super().replace(name, *parts)

    def _wait_for(self, parts: Iterable[Buffer]) -> None:
        """The node sees this time as the device's, as it does with a real disk."""
        with waiting_for_device():
            time.sleep(self._throttle.wait_s(sum(len(as_bytes(part)) for part in parts)))


class _Cuttable:
    """As with TCP, a cut holds packets back until it heals, the closing of the connection included."""

    def __init__(self, connection: Connection, conditions: Callable[[], Conditions]) -> None:
        self._connection, self._conditions = connection, conditions
        self._held: deque[Callable[[], None]] = deque()
        self._arrived: Packet | Unreachable | None = None
        self._closed = False

    @property
    def path_is_free(self) -> bool:
        return not self._held and has_free_path(self._connection)

    def send(self, message: Message, *payload: Buffer, call: int = 0) -> None:
        self._when_healed(lambda: self._connection.send(message, *payload, call=call))

    def close(self) -> None:
        self._closed = True
        self._when_healed(self._connection.close)

    async def drain(self) -> None:
        while self._held:
            await asyncio.sleep(POLL_S)
        await self._connection.drain()

    async def receive(self) -> Packet:
        if self._arrived is None:
            try:
                self._arrived = await self._connection.receive()
            except Unreachable as error:
                self._arrived = error
        while self._conditions().cut_in and not self._closed:
            await asyncio.sleep(POLL_S)
        arrived, self._arrived = self._arrived, None
        if isinstance(arrived, Unreachable):
            raise arrived
        return arrived

    def _when_healed(self, action: Callable[[], None]) -> None:
        self._held.append(action)
        if len(self._held) == 1:
            self._release()

    def _release(self) -> None:
        if self._conditions().cut_out:
            asyncio.get_running_loop().call_later(POLL_S, self._release)
            return
        while self._held:
            self._held.popleft()()
