"""Server-sent events: each result is encoded once, and the same bytes go to every viewer.

A viewer has no queue. When its connection has room again it gets the newest event, so a slow reader
costs one waiting task and delays nobody.
"""

import asyncio
from typing import NoReturn

import msgspec
from starlette.responses import Response
from starlette.types import Message, Receive, Scope, Send

from beamloop.api.feed import Feed
from beamloop.api.wording import headline
from beamloop.errors import Unreachable
from beamloop.model.results import Result
from beamloop.net.host import Host

KEEP_ALIVE_S = 0.25
MAX_VIEWERS = 4096  # On one API process. Further ones get 503, and try another.

_KEEP_ALIVE: Message = {"type": "http.response.body", "body": b": alive\n\n", "more_body": True}
_HEADERS = [
    (b"content-type", b"text/event-stream"),
    (b"x-accel-buffering", b"no"),
]


class Broadcast:
    def __init__(self, host: Host, feed: Feed) -> None:
        self.viewers = 0
        self._host = host
        self._feed = feed
        self._newest: tuple[tuple[int, bool], Message] = ((-1, False), _KEEP_ALIVE)
        self._tick = asyncio.Event()

    async def run(self) -> NoReturn:
        while True:
            await self._feed.news(KEEP_ALIVE_S)
            if (result := self._feed.held()) and _place(result) > self._newest[0]:
                self._newest = _place(result), self._event(result)
            self._tick.set()
            self._tick.clear()

    async def open(self) -> Response:
        if self.viewers >= MAX_VIEWERS:
            raise Unreachable(f"This API process has its limit of {MAX_VIEWERS} viewers. Use another.")
        await self._feed.current()
        return _Events(self)

    async def serve(self, send: Send) -> None:
        await send({"type": "http.response.start", "status": 200, "headers": _HEADERS})
        first = self._feed.held()
        if first is None:
            raise AssertionError("a stream opens only once there is a result")
        sent = _place(first)
        self.viewers += 1
        try:
            await send(self._event(first))
            # A viewer is told that its result is stale, and then let go if another process may do better.
            while not (sent[1] and self._feed.cut_off):
                if self._newest[0] <= sent:
                    await self._tick.wait()
                place, event = self._newest
                await send(event if place > sent else _KEEP_ALIVE)
                sent = max(sent, place)
            await send({"type": "http.response.body"})
        finally:
            self.viewers -= 1

    def _event(self, result: Result) -> Message:
        body = b"id: %d\nclock: %.4f\nheadline: %b\ndata: %b\n\n" % (
            result.version,
            self._host.now(),
            msgspec.json.encode(headline(result)),
            msgspec.json.encode(result),
        )
        return {"type": "http.response.body", "body": body, "more_body": True}


class _Events(Response):
    def __init__(self, broadcast: Broadcast) -> None:
        super().__init__()
        self._broadcast = broadcast

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async with asyncio.TaskGroup() as tasks:
            serving = tasks.create_task(self._broadcast.serve(send))
            while (await receive())["type"] != "http.disconnect":
                pass
            serving.cancel()


def _place(result: Result) -> tuple[int, bool]:
    """The order of events: by version, and within one version the turn to stale comes second."""
    return result.version, result.edge.stale
