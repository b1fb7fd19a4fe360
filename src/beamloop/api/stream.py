"""Server-sent events: each result is encoded once, and the same bytes go to every viewer.

A viewer has no queue and no task. One loop writes to every connection that has room, so a slow reader skips results
and delays nobody.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NoReturn

import msgspec
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from beamloop.api.feed import Feed
from beamloop.api.server import OUTLET, Outlet, chunk
from beamloop.api.trials.trial_store import TrialStore
from beamloop.api.wording.trial_wording import headline_in
from beamloop.errors import Unreachable
from beamloop.model.results import Result
from beamloop.net.host import Host

KEEP_ALIVE_S = 0.25
MAX_VIEWERS = 4096  # On one API process. Further ones get 503, and try another.

_KEEP_ALIVE = chunk(b": alive\n\n")
_HEADERS = [
    (b"content-type", b"text/event-stream"),
    (b"x-accel-buffering", b"no"),
]


@dataclass(eq=False, slots=True)
class _Viewer:
    outlet: Outlet
    sent: tuple[int, bool]
    let_go: asyncio.Event = field(default_factory=asyncio.Event)


class Broadcast:
    def __init__(self, host: Host, feed: Feed, trials: TrialStore) -> None:
        self._trials = trials
        self._host = host
        self._feed = feed
        self._viewers: set[_Viewer] = set()
        self._seats_taken = 0

    @property
    def viewers(self) -> int:
        return len(self._viewers)

    async def run(self) -> NoReturn:
        while True:
            await self._feed.news(KEEP_ALIVE_S)
            clock_s = self._host.now()  # Before the age is worked out, so that a pause in between adds to it.
            if not self._viewers or (result := self._feed.held()) is None:
                continue
            place, event, cut_off = _place(result), self._event(result, clock_s), self._feed.cut_off
            for viewer in self._viewers:
                if viewer.outlet.offer(event if place > viewer.sent else _KEEP_ALIVE):
                    viewer.sent = max(viewer.sent, place)
                # A viewer is told that its result is stale, and then let go if another process may do better.
                if cut_off and viewer.sent[1]:
                    viewer.let_go.set()

    async def open(self) -> Response:
        asked_s = self._host.now()
        await self._feed.current()
        return _Events(self, asked_s)

    @contextmanager
    def seat(self) -> Iterator[None]:
        if self._seats_taken >= MAX_VIEWERS:
            raise Unreachable(f"This API process has its limit of {MAX_VIEWERS} viewers. Use another.")
        self._seats_taken += 1
        try:
            yield
        finally:
            self._seats_taken -= 1

    async def serve(self, outlet: Outlet, send: Send, asked_s: float) -> None:
        """A viewer dates the first event by its request. So that event's clock is `asked_s`, when the request came."""
        await send({"type": "http.response.start", "status": 200, "headers": _HEADERS})
        first = self._feed.held()
        if first is None:
            raise AssertionError("a stream opens only once there is a result")
        viewer = _Viewer(outlet, _place(first) if outlet.offer(self._event(first, asked_s)) else (-1, False))
        self._viewers.add(viewer)
        try:
            await viewer.let_go.wait()
        finally:
            self._viewers.remove(viewer)
        await send({"type": "http.response.body"})

    def _event(self, result: Result, clock_s: float) -> bytes:
        body = b"id: %d\nclock: %.4f\nheadline: %b\ndata: %b\n\n" % (
            result.version,
            clock_s,
            msgspec.json.encode(headline_in(self._trials.newest, result)),
            msgspec.json.encode(self._feed.whole(result)),
        )
        return chunk(body)


class _Events(Response):
    def __init__(self, broadcast: Broadcast, asked_s: float) -> None:
        super().__init__()
        self._broadcast, self._asked_s = broadcast, asked_s

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        with self._broadcast.seat():
            async with asyncio.TaskGroup() as tasks:
                serving = tasks.create_task(self._broadcast.serve(scope[OUTLET], send, self._asked_s))
                while (await receive())["type"] != "http.disconnect":
                    pass
                serving.cancel()


def _place(result: Result) -> tuple[int, bool]:
    """The order of events: by version, and within one version the turn to stale comes second."""
    return result.version, result.edge.stale
