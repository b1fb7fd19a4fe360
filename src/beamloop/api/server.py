"""Runs uvicorn as one task of a node, with bounds on what a connection may hold."""

import asyncio
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Protocol, cast

import httptools
import uvicorn
from starlette.types import ASGIApp, Receive, Scope, Send
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from beamloop.api.schema import problem
from beamloop.net.trust.credentials import Credentials

MAX_UNSENT_BYTES = 16 << 10  # In the kernel, for one connection. uvicorn adds at most 64 KiB.
STALLED_FOR_S = 60  # A peer that takes nothing for this long is disconnected.
IDLE_FOR_S = 60
MAX_HEAD_BYTES = 32 << 10
HEAD_WITHIN_S = 10.0
MAX_CONNECTIONS = 8192

# The styles that plotly writes are inline. Its scripts, and ours, are not.
_POLICY = (
    "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data: blob:; frame-ancestors 'none'"
)
_HEADERS = [
    ("content-security-policy", _POLICY),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-cache"),
]


OUTLET = "beamloop.outlet"  # The key of an `Outlet` in each request's scope.


class Outlet(Protocol):
    def offer(self, chunk: bytes) -> bool:
        """Add to a response whose head has been sent, if the connection has room. It saves ASGI's task and checks."""


def chunk(body: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(body), body)


class _Protocol(HttpToolsProtocol):
    """uvicorn's parser would wait for ever for a request's head, and keep all of it."""

    _head_bytes = 0
    _head_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._await_head()

    def data_received(self, data: bytes | memoryview) -> None:
        if self.cycle is None or self.cycle.response_complete or not self.cycle.more_body:
            self._await_head()
            room = MAX_HEAD_BYTES - self._head_bytes
            self._head_bytes += len(data)
            self._parse(data[:room])
            data = data[room:]
        if data and self._head_timer:
            self.send_400_response(f"A request's head may have {MAX_HEAD_BYTES:,} bytes at most.")
        elif data:
            self._parse(data)

    def _parse(self, data: bytes | memoryview) -> None:
        """The parser skips the body of a request that offers another protocol, so it gets that without the offer."""
        self._unset_keepalive_if_required()
        try:
            self.parser.feed_data(data)
        except httptools.HttpParserError:
            self.send_400_response("This is not an HTTP request.")
        except httptools.HttpParserUpgrade as offer:
            method, version = self.parser.get_method(), self.parser.get_http_version().encode()
            if method == b"CONNECT":
                self.send_400_response("This is no proxy.")
                return
            fields = b"".join(b"%b: %b\r\n" % field for field in self.headers if field[0] != b"upgrade")
            head = b"%b %b HTTP/%b\r\n%b\r\n" % (method, self.url, version, fields)
            self.parser = httptools.HttpRequestParser(self)
            self._parse(head + data[offer.args[0] :])

    def on_message_complete(self) -> None:
        if not self.parser.should_upgrade():
            super().on_message_complete()

    def on_headers_complete(self) -> None:
        if self.parser.should_upgrade():
            return
        self._end_head()
        cast(Any, self.scope)[OUTLET] = self
        super().on_headers_complete()

    def send_400_response(self, msg: str) -> None:
        body = bytes(problem(400, msg).body)
        head = b"content-type: application/json\r\ncontent-length: %d\r\nconnection: close" % len(body)
        self.transport.write(b"HTTP/1.1 400 Bad Request\r\n%b\r\n\r\n%b" % (head, body))
        self.transport.close()

    def offer(self, chunk: bytes) -> bool:
        if self.flow.write_paused or self.transport.is_closing():
            return False
        self.transport.write(chunk)
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self._end_head()
        super().connection_lost(exc)

    def _await_head(self) -> None:
        self._head_timer = self._head_timer or self.loop.call_later(HEAD_WITHIN_S, self.transport.abort)

    def _end_head(self) -> None:
        if self._head_timer:
            self._head_timer.cancel()
        self._head_bytes, self._head_timer = 0, None


class _Server(uvicorn.Server):
    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals belong to the node, which cancels its tasks."""
        yield


async def serve(app: ASGIApp, listener: socket.socket, tls: Credentials | None) -> None:
    """Until cancelled. Then connections are cut, since a stream never ends and clients move on by themselves."""
    # Accepted sockets inherit these.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STALLED_FOR_S * 1000)

    async def within_limit(scope: Scope, receive: Receive, send: Send) -> None:
        if len(server.server_state.connections) <= MAX_CONNECTIONS:
            return await app(scope, receive, send)
        refusal = problem(
            503, f"This API process has its limit of {MAX_CONNECTIONS:,} connections. Use another."
        )
        refusal.headers["connection"] = "close"
        return await refusal(scope, receive, send)

    config = uvicorn.Config(
        within_limit,
        http=_Protocol,
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="warning",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=IDLE_FOR_S,
        headers=_HEADERS,
        ssl_certfile=tls.certificate if tls else None,
        ssl_keyfile=tls.key if tls else None,
    )
    server = _Server(config)
    try:
        await server.serve([listener])
    finally:
        if server.started:
            server.servers[0].close()
        for connection in list(server.server_state.connections):
            connection.transport.abort()
        if server.server_state.tasks:
            await asyncio.wait(server.server_state.tasks, timeout=0.5)
