"""Runs uvicorn as one task of a node, with bounds on what a connection may hold."""

import asyncio
import socket
from collections.abc import Iterator
from contextlib import contextmanager

import uvicorn
from starlette.types import ASGIApp

MAX_UNSENT_BYTES = 16 << 10  # In the kernel, for one connection. uvicorn adds at most 64 KiB.
STALLED_FOR_S = 60  # A peer that takes nothing for this long is disconnected.
IDLE_FOR_S = 60


class _Server(uvicorn.Server):
    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals belong to the node, which cancels its tasks."""
        yield


async def serve(app: ASGIApp, listener: socket.socket) -> None:
    """Until cancelled. Then connections are cut, since a stream never ends and clients move on by themselves."""
    # Accepted sockets inherit these.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STALLED_FOR_S * 1000)
    config = uvicorn.Config(
        app,
        http="httptools",
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="warning",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=IDLE_FOR_S,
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
