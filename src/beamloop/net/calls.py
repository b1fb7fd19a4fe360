"""Requests, replies and long-lived sessions over a node's one port."""

import asyncio
import itertools
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from typing import Any, NoReturn, TypeVar

from beamloop.errors import BeamloopError, Corrupt, InputError, Refused, Unreachable, WrongRequest
from beamloop.net.corruption import note_corruption
from beamloop.net.host import Connection, Host, has_free_path
from beamloop.net.wire import Buffer, Message, Packet, UnknownMessage

log = logging.getLogger(__name__)

M = TypeVar("M", bound=Message)
Answer = Message | tuple[Message, list[Buffer]]

UNKNOWN_REQUEST = "This node does not answer"  # Every release refuses one in these words.
MAX_CALLS_AT_ONCE = 256  # For each connection. Beyond it, the connection is not read.
LOOK_FOR_PROGRESS_S = 0.25


class Done(Message, frozen=True):
    """The reply to a request that has nothing to report."""


class Refusal(Message, frozen=True):
    reason: str
    is_wrong: bool = False  # The request itself is, and not the moment.


def expect(packet: Packet, kind: type[M]) -> M:
    if isinstance(packet.message, Refusal):
        raise (WrongRequest if packet.message.is_wrong else Refused)(packet.message.reason)
    if isinstance(packet.message, UnknownMessage):
        raise Refused(f"The peer answered with {packet.message.name}, which this build does not know.")
    if not isinstance(packet.message, kind):
        raise Corrupt(f"Expected {kind.__name__}, but the peer sent {type(packet.message).__name__}.")
    return packet.message


async def receive_within(connection: Connection, timeout_s: float) -> Packet:
    try:
        async with asyncio.timeout(timeout_s):
            return await connection.receive()
    except TimeoutError:
        raise Unreachable(f"The peer was silent for {timeout_s:g} s.") from None


class Router:
    """A connection handler that picks the code to run by message type: `host.listen(address, router)`."""

    def __init__(self) -> None:
        self._calls: dict[type[Message], Callable[[Any, memoryview], Awaitable[Answer]]] = {}
        self._sessions: dict[type[Message], Callable[[Any, Connection], Awaitable[None]]] = {}
        self.background: list[
            Callable[[Host], Coroutine[Any, Any, None]]
        ] = []  # Run while a host listens with it.

    def call(self, kind: type[M], answer: Callable[[M, memoryview], Awaitable[Answer]]) -> None:
        """Answer these requests concurrently. A `BeamloopError` reaches the caller as `Refused`."""
        self._calls[kind] = answer

    def session(self, kind: type[M], serve: Callable[[M, Connection], Awaitable[None]]) -> None:
        """Hand the whole connection to `serve` when it opens with this message."""
        self._sessions[kind] = serve

    async def __call__(self, connection: Connection) -> None:
        packet = await connection.receive()
        if serve := self._sessions.get(type(packet.message)):
            await serve(packet.message, connection)
            return
        room = asyncio.Semaphore(MAX_CALLS_AT_ONCE)
        # Requests that have begun run to their end, even if the caller has gone.
        async with asyncio.TaskGroup() as answers:
            while True:
                await room.acquire()
                answers.create_task(self._answer(packet, connection)).add_done_callback(
                    lambda _: room.release()
                )
                try:
                    packet = await connection.receive()
                except Unreachable:
                    return

    async def _answer(self, packet: Packet, connection: Connection) -> None:
        try:
            if (answer := self._calls.get(type(packet.message))) is None:
                asked = packet.message
                name = asked.name if isinstance(asked, UnknownMessage) else type(asked).__name__
                raise Refused(f"{UNKNOWN_REQUEST} {name}. Check the address, and the node's build.")
            reply = await answer(packet.message, packet.payload)
        except BeamloopError as error:
            note_corruption(error)
            reply = Refusal(str(error), isinstance(error, InputError))
        message, payload = reply if isinstance(reply, tuple) else (reply, [])
        connection.send(message, *payload, call=packet.call)


@contextmanager
def running_background(
    host: Host, handler: object, spawn: Callable[[Coroutine[Any, Any, None]], asyncio.Task[Any]]
) -> Iterator[None]:
    """Run a handler's `Router.background` for the length of the block. For `Host.listen`."""
    tasks = [spawn(work(host)) for work in handler.background] if isinstance(handler, Router) else []
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()


class Caller:
    """Concurrent requests to one address. It dials when needed, and never repeats a request by itself."""

    def __init__(self, host: Host, address: str, *, bulk: bool = False) -> None:
        self.address = address
        self._host, self._bulk = host, bulk
        self._connection: Connection | None = None
        self._dialling = asyncio.Lock()
        self._reader: asyncio.Task[None] | None = None
        # Not `itertools.cycle`, which would keep every number: 2.6 MB.
        self._numbers = (count % 0xFFFF + 1 for count in itertools.count())
        self._waiting: dict[int, asyncio.Future[Packet | Unreachable]] = {}
        self._limits: dict[int, tuple[asyncio.Timeout, float]] = {}  # Of bulk calls, oldest first.
        self._heard_at = 0.0
        self._looking: asyncio.TimerHandle | None = None  # For the progress of bulk calls.

    @property
    def path_is_free(self) -> bool:
        return has_free_path(self._connection)

    async def call(self, request: Message, reply: type[M], *payload: Buffer, timeout_s: float) -> M:
        """Raises `Refused` if the peer declined, and `Unreachable` if the outcome is unknown."""
        return expect(await self.exchange(request, *payload, timeout_s=timeout_s), reply)

    async def exchange(self, request: Message, *payload: Buffer, timeout_s: float) -> Packet:
        """Like `call`, for a reply with a payload or of several types. Pass it to `expect`."""
        number, began = next(self._numbers), self._host.now()
        connection = None
        try:
            async with asyncio.timeout(timeout_s) as limit:
                connection = await self._connected()
                answer: asyncio.Future[Packet | Unreachable] = asyncio.get_running_loop().create_future()
                self._waiting[number] = answer
                if self._bulk:
                    self._limits[number] = limit, timeout_s
                connection.send(request, *payload, call=number)
                if self._bulk and not self._looking:
                    self._look_for_progress(None)
                packet = await answer
        except TimeoutError:
            # A connection that has said nothing all this time may be dead without knowing it.
            if connection is self._connection and self._heard_at <= began:
                self.close()
            raise Unreachable(f"{self.address} did not answer within {timeout_s:g} s.") from None
        finally:
            self._waiting.pop(number, None)
            self._limits.pop(number, None)
        if isinstance(packet, Unreachable):
            raise packet
        return packet

    def close(self) -> None:
        """Fails the calls in flight. A later call dials again."""
        if self._connection is not None and self._reader is not None:
            self._connection.close()
            self._reader.cancel()
        if self._looking:
            self._looking.cancel()
        self._connection = self._reader = self._looking = None
        for answer in self._waiting.values():
            if not answer.done():
                answer.set_result(Unreachable(f"The connection to {self.address} was lost."))

    async def _connected(self) -> Connection:
        async with self._dialling:
            if self._connection is None:
                self._connection = await self._host.connect(self.address, bulk=self._bulk)
                self._reader = asyncio.create_task(self._read(self._connection))
            return self._connection

    def _look_for_progress(self, moved_before: int | None) -> None:
        """Pixels that are still crossing are never timed out, since sending them again would take no less.

        Only a real bulk connection can tell. While answers come, the bytes may be those of other calls.
        """
        self._looking = None
        if (moved := getattr(self._connection, "moved_bytes", None)) is None or not self._limits:
            return
        if moved_before not in (None, moved) and self._heard_at < self._host.now() - LOOK_FOR_PROGRESS_S:
            self._restart_limits_after(next(iter(self._limits)))
        loop = asyncio.get_running_loop()
        self._looking = loop.call_later(LOOK_FOR_PROGRESS_S, self._look_for_progress, moved)

    def _restart_limits_after(self, answered: int) -> None:
        """Pixels cross one call after another, so a call's time begins when those before it are answered."""
        now = asyncio.get_running_loop().time()
        for _, (limit, timeout_s) in itertools.dropwhile(lambda it: it[0] != answered, self._limits.items()):
            if not limit.expired() and (limit.when() or now) < now + 0.9 * timeout_s:
                limit.reschedule(now + timeout_s)

    async def _read(self, connection: Connection) -> None:
        try:
            while True:
                packet = await connection.receive()
                self._heard_at = self._host.now()
                if (answer := self._waiting.get(packet.call)) and not answer.done():
                    answer.set_result(packet)
                    self._restart_limits_after(packet.call)
        except Unreachable:
            self.close()


@asynccontextmanager
async def session(
    host: Host, address: str, opening: Message, *, threaded: bool = False
) -> AsyncIterator[Connection]:
    """Dial the code that `Router.session` registered for `opening`."""
    with closing(await host.connect(address, threaded=threaded)) as connection:
        connection.send(opening)
        yield connection


async def in_own_task(work: Callable[[], Awaitable[None]]) -> None:
    """Await `work`, but raise `CancelledError` whenever the caller is cancelled.

    A task group that is cancelled just as one of its tasks fails raises only that failure.
    """

    async def once() -> None:
        await work()

    running = asyncio.create_task(once())
    try:
        await asyncio.wait([running])
    except asyncio.CancelledError:
        running.cancel()
        with suppress(BeamloopError, TimeoutError, ExceptionGroup):
            await running
        raise
    running.result()


async def keep_trying(attempt: Callable[[], Awaitable[None]], pause_s: float = 0.1) -> NoReturn:
    """Run `attempt` for ever, with a pause after it ends or a peer fails it, also from within a task group."""
    while True:
        try:
            await in_own_task(attempt)
        except* (Unreachable, Refused, Corrupt, TimeoutError) as errors:
            note_corruption(errors)
            log.debug("trying again: %s", errors.exceptions[0])
        await asyncio.sleep(pause_s)
