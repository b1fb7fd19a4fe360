"""Passes the connections of this process's own user from a loopback port to a Unix socket, and closes all others.

It is for a program that cannot tell users apart itself. It runs as a process of its own, with two arguments: the
descriptor of the listening socket, and the path of the Unix socket.
"""

import asyncio
import socket
import sys
from contextlib import closing, suppress
from functools import partial

from beamloop.net.trust.local_user import is_own_user

CHUNK_BYTES = 1 << 18


async def serve(listener: socket.socket, path: str) -> None:
    await (await asyncio.start_server(partial(_admit, path), sock=listener)).serve_forever()


async def _admit(path: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    peer, here = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
    with closing(writer), suppress(OSError):
        if peer and is_own_user(peer, here):
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            inner_reader, inner_writer = await asyncio.open_unix_connection(path)
            await asyncio.gather(_pass_on(reader, inner_writer), _pass_on(inner_reader, writer))


async def _pass_on(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with closing(sink), suppress(OSError):
        while data := await source.read(CHUNK_BYTES):
            sink.write(data)
            await sink.drain()


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        asyncio.run(serve(socket.socket(fileno=int(sys.argv[1])), sys.argv[2]))
