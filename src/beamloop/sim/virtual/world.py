"""Virtual machines, and the faults that can befall them. An exception in any process ends the whole run."""

import asyncio
import contextvars
import zlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager, closing, suppress
from importlib import import_module
from random import Random
from typing import Any, NamedTuple, TypeVar

from beamloop.errors import BeamloopError, InputError, NotListening, Unreachable
from beamloop.net.calls import running_background
from beamloop.net.children import ChildFailed
from beamloop.net.core_claims import CLAIM_LASTS_S
from beamloop.net.experiment import Membership, OtherExperiment
from beamloop.net.host import Connection, Digest, EarlierFolders, Handler
from beamloop.net.real import CONNECT_TIMEOUT_S
from beamloop.sim.virtual.disk import Snapshot, VirtualDisk
from beamloop.sim.virtual.loop import CURRENT, Process, VirtualLoop
from beamloop.sim.virtual.network import Network, VirtualConnection

_ORDERLY_EXIT_S = 3.0

T = TypeVar("T")
Program = Callable[["VirtualHost"], Coroutine[Any, Any, object]]


class _Listener(NamedTuple):
    host: "VirtualHost"
    handler: Handler
    digest: Digest | None
    tasks: dict[asyncio.Task[object], None]


class VirtualChild:
    """A child process. Its work happens at one instant, and the answer comes later."""

    def __init__(self, answer: Callable[[bytes], bytes], random: Random) -> None:
        self.alive = True
        self.answer_s = 0.001  # About how long an answer takes.
        self._answer, self._random = answer, random

    async def ask(self, kind: int, content: bytes) -> bytes:
        reply = self._answer(content)
        await asyncio.sleep(self.answer_s * self._random.uniform(0.5, 1.5))
        if not self.alive:
            raise ChildFailed("The child process has ended.")
        return reply

    async def aclose(self) -> None:
        self.alive = False


class VirtualHost:
    """One start of one process."""

    def __init__(self, world: "World", name: str) -> None:
        self.name = name
        self.cores = 64
        self.disk = world.disks[name]
        self.random = Random(world.random.getrandbits(64))
        self.membership = Membership(world.data)
        self.earlier_folders: EarlierFolders | None = None
        self.process = Process()
        self.connections: dict[VirtualConnection, None] = {}
        self.child: VirtualChild | None = None  # The latest.
        self._world = world
        self._clock_offset_s = self.random.uniform(0, 1000)
        self._claimed_until = -1.0

    def core_numbers(self) -> tuple[int, ...]:
        return tuple(range(self.cores))

    def claim_cores(self) -> None:
        """Each virtual host is a machine of its own, so only it sees its claim."""
        self._claimed_until = self._world.now() + CLAIM_LASTS_S

    def cores_are_claimed(self) -> bool:
        return self._world.now() < self._claimed_until

    def processor_times_s(self) -> tuple[float, float]:
        return 0.0, 0.0

    def now(self) -> float:
        return self._world.now() + self._clock_offset_s

    def unix_time(self) -> float:
        return self._world.now() + self._world.clock_error_s(self.name)

    async def offload(self, function: Callable[..., T], *arguments: Any) -> T:
        """The work happens at one instant, but its syncs take hold only when their time has passed."""
        self._check_alive()
        self.disk.begin_call()
        bytes_per_s = self._world.disk_bytes_per_s.get(self.name)
        free_bytes = self.disk.free_bytes() if bytes_per_s else 0
        try:
            return function(*arguments)
        finally:
            if bytes_per_s:
                self.disk.busy_s += max(free_bytes - self.disk.free_bytes(), 0) / bytes_per_s
            deferred = self.disk.defer_syncs()
            await asyncio.sleep((0.0001 + self.disk.busy_s) * self._world.random.uniform(0.5, 1.5))
            self._check_alive()
            self.disk.finish_syncs(deferred)

    async def time_device(self, function: Callable[..., object], *arguments: Any) -> float:
        began = self.now()
        await self.offload(function, *arguments)
        return self.now() - began

    async def compute(self, function: Callable[..., T], *arguments: Any) -> T:
        return await self.offload(function, *arguments)

    async def start_child(self, module: str) -> VirtualChild:
        self._check_alive()
        self.child = VirtualChild(import_module(module).answerer(), self.random)
        return self.child

    async def is_local(self, address: str) -> bool:
        return self._world.owners.get(address) == self.name

    async def connect(self, address: str, *, threaded: bool = False, bulk: bool = False) -> Connection:
        self._check_alive()
        world, network = self._world, self._world.network
        target, deadline = world.owners.get(address, self.name), world.now() + CONNECT_TIMEOUT_S
        await asyncio.sleep(4 * (network.arrival(self.name, target, 0) - world.now()))
        while network.blocked(self.name, target) or network.blocked(target, self.name) or world.mute(target):
            if world.now() >= deadline:
                raise Unreachable(f"Cannot reach {address}: no answer.")
            await asyncio.sleep(1.0)
        self._check_alive()
        if (listener := world.listeners.get(address)) is None:
            raise NotListening(f"Cannot reach {address}: Connection refused.")
        ours, theirs = self.membership.badge, listener.host.membership.badge
        with suppress(OtherExperiment):
            listener.host.membership.meet(self.name, ours, listener.host.now())
        self.membership.meet(address, theirs, self.now())
        near, far = self._endpoint(), listener.host._endpoint()
        near.peer, far.peer, far.digest = far, near, listener.digest
        task = listener.host.spawn(_serve(listener.handler, far))
        listener.tasks[task] = None
        task.add_done_callback(listener.tasks.pop)
        return near

    @asynccontextmanager
    async def listen(
        self, address: str, handler: Handler, *, digest: Digest | None = None
    ) -> AsyncIterator[None]:
        self._check_alive()
        world = self._world
        if address in world.listeners:
            raise InputError(f"The port of {address} is in use.")
        world.listeners[address] = listener = _Listener(self, handler, digest, {})
        world.owners[address] = self.name
        try:
            with running_background(self, handler, self.spawn):
                yield
        finally:
            if world.listeners.get(address) is listener:
                del world.listeners[address]
            for task in listener.tasks:
                task.cancel()

    def spawn(self, coroutine: Coroutine[Any, Any, object]) -> asyncio.Task[object]:
        """Run a task in this process."""
        context = contextvars.Context()
        context.run(CURRENT.set, self.process)
        task = self._world.loop.create_task(coroutine, context=context)
        task.add_done_callback(self._ended, context=context)
        return task

    def _ended(self, task: asyncio.Task[object]) -> None:
        if not task.cancelled() and (error := task.exception()) and self.process.alive:
            error.add_note(f"in {self.name}, at {self._world.now():.3f} s")
            self._world.fail(error)

    def _endpoint(self) -> VirtualConnection:
        connection = VirtualConnection(
            self._world.network, self.name, lambda c: self.connections.pop(c, None)
        )
        self.connections[connection] = None
        return connection

    def _check_alive(self) -> None:
        if not self.process.alive:
            raise asyncio.CancelledError


async def _serve(handler: Handler, connection: Connection) -> None:
    with closing(connection):
        try:
            await handler(connection)
        except* (BeamloopError, TimeoutError):
            pass


class World:
    def __init__(self, seed: int = 0) -> None:
        self.seed = seed
        self.clocks_differ_s = 0  # By up to so much, the hosts' wall clocks are ahead of `now`.
        self.data = ""  # The data folder that the cluster file of each new host names.
        self.random = Random(seed)
        self.loop = VirtualLoop()
        self.network = Network(self.loop, self.random)
        self.link = self.network.link
        self.disks: defaultdict[str, VirtualDisk] = defaultdict(VirtualDisk)
        self.disk_bytes_per_s: dict[str, float] = {}  # What these hosts' disks write.
        self.hosts: dict[str, VirtualHost] = {}  # Those that are running.
        self.listeners: dict[str, _Listener] = {}
        self.owners: dict[str, str] = {}  # The host that last listened on each address.
        self._programs: dict[str, Program] = {}
        self._running: dict[str, asyncio.Task[object]] = {}
        self._unpowered: dict[str, list[VirtualConnection]] = {}
        self._failure: asyncio.Future[None] = self.loop.create_future()
        self.loop.set_exception_handler(
            lambda _, context: self.fail(context.get("exception") or RuntimeError(context))
        )

    def now(self) -> float:
        return self.loop.time()

    def clock_error_s(self, name: str) -> int:
        """It outlasts a restart. Whole seconds leave in place what is timed by the ticks of the wall clock."""
        return zlib.crc32(f"{name} {self.seed}".encode()) % (self.clocks_differ_s + 1)

    def run(self, story: Coroutine[Any, Any, T]) -> T:
        """Run `story` to its end, then end every process. The disks stay, to be inspected."""
        main = self.loop.create_task(story)
        either: list[asyncio.Future[Any]] = [main, self._failure]
        try:
            self.loop.run_until_complete(asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED))
            if self._failure.done():
                self._failure.result()
            return main.result()
        finally:
            self._end()

    def fail(self, error: BaseException) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    def host(self, name: str) -> VirtualHost:
        """The running host of this name. A new one has no program: it is for the story's own use."""
        if name not in self.hosts:
            self.hosts[name] = VirtualHost(self, name)
            for connection in self._unpowered.pop(name, ()):
                connection.silent = False
            self.network.retransmit()
        return self.hosts[name]

    def start(self, name: str, program: Program | None = None) -> VirtualHost:
        """Without `program`, start the previous one again."""
        if name in self.hosts:
            raise ValueError(f"{name} is running already")
        self._programs[name] = program or self._programs[name]
        host = self.host(name)
        self._running[name] = host.spawn(self._programs[name](host))
        return host

    async def stop(self, name: str) -> None:
        """As SIGTERM does: its program is cancelled, and has a moment to end by itself."""
        self._running[name].cancel()
        await asyncio.wait([self._running[name]], timeout=_ORDERLY_EXIT_S)
        self.kill(name)

    def kill(self, name: str) -> None:
        """Peers see its connections close. Unsynced writes survive."""
        if (host := self.hosts.pop(name, None)) is None:
            return
        host.process.alive = False
        for connection in list(host.connections):
            connection.close()
        self.listeners = {address: it for address, it in self.listeners.items() if it.host is not host}
        self.loop.release(host.process)
        for task in list(host.process.tasks):
            task.cancel()

    def power_loss(self, name: str, torn_tail: bool = True) -> None:
        """Peers hear nothing until it is back. Unsynced writes are lost, whole or in part."""
        connections = list(self.hosts[name].connections) if name in self.hosts else []
        for connection in connections:
            connection.silent = True
            connection.reset()
        self._unpowered.setdefault(name, []).extend(connections)
        self.kill(name)
        self.disks[name].lose_power(self.random, torn_tail)

    def rollback(self, name: str, snapshot: Snapshot) -> None:
        """Kill it, and give it a disk from `world.disks[name].snapshot()`."""
        self.kill(name)
        self.disks[name].restore(snapshot)

    def wipe(self, name: str) -> None:
        self.rollback(name, {})

    def pause(self, name: str) -> None:
        self.hosts[name].process.paused = True

    def resume(self, name: str) -> None:
        if name in self.hosts:
            self.loop.release(self.hosts[name].process)

    def mute(self, name: str) -> bool:
        return name in self._unpowered or (name in self.hosts and self.hosts[name].process.paused)

    def partition(
        self, these: Iterable[str], those: Iterable[str], one_way: bool = False
    ) -> set[tuple[str, str]]:
        """Cut what `these` send to `those`, and unless `one_way` the reverse. Returns the cuts, for `heal`."""
        targets = list(those)
        cuts = {(source, target) for source in these for target in targets if source != target}
        if not one_way:
            cuts |= {(target, source) for source, target in cuts}
        self.network.cuts |= cuts
        return cuts

    def heal(self, cuts: set[tuple[str, str]] | None = None) -> None:
        self.network.cuts = set() if cuts is None else self.network.cuts - cuts
        self.network.retransmit()

    def set_link_down(self, down: bool) -> None:
        self.link.down = down
        self.network.retransmit()

    def _end(self) -> None:
        self.loop.set_exception_handler(lambda *_: None)
        for name in list(self.hosts):
            self.kill(name)
        # A task may await again while it unwinds, so it can take several cancellations.
        for _ in range(20):
            for task in asyncio.all_tasks(self.loop):
                task.cancel()
            with suppress(RuntimeError, asyncio.CancelledError):
                self.loop.run_until_complete(asyncio.sleep(0))
        self.loop.close()
