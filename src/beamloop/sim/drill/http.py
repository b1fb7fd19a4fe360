"""The drill's HTTP client. A thousand viewers must cost less than the servers they test, so it does very little."""

import asyncio
import ssl
from collections.abc import AsyncGenerator
from functools import cache

import httptools
import msgspec

from beamloop.errors import Unreachable
from beamloop.model.addresses import split_address
from beamloop.net.trust.own_secret import own_token


class Api(msgspec.Struct, frozen=True):
    """One way to one API process."""

    address: str
    token: str = ""  # By default the user's own, if this kernel needs one.
    authority: str | None = None  # A certificate file. With it, the connection uses TLS.


@cache
def _tls(authority: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=authority)
    context.check_hostname = (
        False  # The authority signs for one cluster only, and a link's door has another name.
    )
    return context


class _Response:
    def __init__(self) -> None:
        self.body = bytearray()
        self.complete = False

    def on_body(self, part: bytes) -> None:
        self.body += part

    def on_message_complete(self) -> None:
        self.complete = True


class Session:
    """One connection, dialled when needed. Any failure closes it and raises `Unreachable`."""

    def __init__(self, api: Api) -> None:
        self.api = api
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def request(self, path: str, timeout_s: float, body: bytes | None = None) -> tuple[int, bytes]:
        async for status, response in self._exchange(path, body, timeout_s):
            if response.complete:
                answer = status, bytes(response.body)
        return answer

    async def events(self, path: str, silence_s: float) -> AsyncGenerator[dict[bytes, bytes], None]:
        """The fields of each server-sent event that has data."""
        async for status, response in self._exchange(path, None, silence_s):
            if status not in (0, 200):
                break
            *events, rest = bytes(response.body).split(b"\n\n")
            response.body[:] = rest
            for event in events:
                fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
                if b"data" in fields:
                    yield fields
        self.close()
        raise Unreachable(f"{self.api.address} ended the stream.")

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
        self._streams = None

    async def _exchange(
        self, path: str, body: bytes | None, silence_s: float
    ) -> AsyncGenerator[tuple[int, _Response], None]:
        response = _Response()
        parser = httptools.HttpResponseParser(response)
        try:
            async with asyncio.timeout(silence_s):
                reader = await self._send(path, body)
            while not response.complete:
                async with asyncio.timeout(silence_s):
                    if not (data := await reader.read(1 << 16)):
                        raise ConnectionResetError
                parser.feed_data(data)
                yield parser.get_status_code(), response
        except (OSError, httptools.HttpParserError) as error:
            self.close()
            raise Unreachable(f"{self.api.address}: {error!r}") from None

    async def _send(self, path: str, body: bytes | None) -> asyncio.StreamReader:
        if self._streams is None or self._streams[0].at_eof() or self._streams[1].is_closing():
            self.close()
            tls = _tls(self.api.authority) if self.api.authority else None
            self._streams = await asyncio.open_connection(*split_address(self.api.address), ssl=tls)
        lines = [f"{'GET' if body is None else 'POST'} /api/v1/{path} HTTP/1.1", f"Host: {self.api.address}"]
        if token := self.api.token or own_token():
            lines.append(f"Authorization: Bearer {token}")
        if body is not None:
            lines += ["Content-Type: application/json", f"Content-Length: {len(body)}"]
        self._streams[1].write("\r\n".join([*lines, "", ""]).encode() + (body or b""))
        return self._streams[0]
