"""etcd's JSON gateway. Keys and values travel in base64, and 64-bit numbers as strings."""

import ssl
from collections.abc import AsyncGenerator, Sequence
from http import HTTPStatus
from typing import Any, TypeVar

import aiohttp
import msgspec

from beamloop.errors import Refused, Unreachable

T = TypeVar("T")

TIMEOUT_S = 4.0
PAGE_KEYS = 16384


class TooLarge(Unreachable):
    """The reply is over the 4 MiB that the gateway of etcd before 3.4.17 passes."""


class Header(msgspec.Struct):
    member_id: int = 0
    revision: int = 0


class Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0
    version: int = 0  # How often it has been written.
    create_revision: int = 0


class Range(msgspec.Struct):
    header: Header
    kvs: list[Pair] = []
    more: bool = False  # The request's limit has cut it short.


class Transaction(msgspec.Struct):
    succeeded: bool = False


class Event(msgspec.Struct):
    kv: Pair
    type: str = "PUT"


class Events(msgspec.Struct):
    events: list[Event] = []
    canceled: bool = False


class Status(msgspec.Struct):
    header: Header
    leader: int = 0
    errors: list[str] = []  # Alarms are among them, as "memberID:1 alarm:NOSPACE".
    size_bytes: int = msgspec.field(name="dbSize", default=0)
    used_bytes: int = msgspec.field(name="dbSizeInUse", default=0)


class Member(msgspec.Struct):
    id: int = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    name: str = ""  # Empty until it has started.
    learner: bool = msgspec.field(name="isLearner", default=False)


class Members(msgspec.Struct):
    members: list[Member] = []


class _Streamed(msgspec.Struct):
    result: Events | None = None


class EtcdHttp:
    """Calls go to one of `urls`, and to the next after a failure. `socket` is a Unix socket to use instead."""

    def __init__(
        self, urls: Sequence[str], socket: str | None = None, tls: ssl.SSLContext | None = None
    ) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        connector = aiohttp.UnixConnector(socket) if socket else aiohttp.TCPConnector(ssl=tls or True)
        self._session = aiohttp.ClientSession(connector=connector)

    async def call(
        self, path: str, request: dict[str, Any], reply: type[T], timeout_s: float = TIMEOUT_S
    ) -> T:
        url, timeout = self._urls[0], aiohttp.ClientTimeout(timeout_s, ceil_threshold=3600)
        try:
            data = msgspec.json.encode(request)
            async with self._session.post(f"{url}/v3/{path}", data=data, timeout=timeout) as response:
                body = await response.read()
        except aiohttp.ClientConnectorError as error:
            self._leave(url)
            raise Refused(f"etcd does not take connections: {error}{_tls_advice(error)}") from None
        except (aiohttp.ClientError, TimeoutError) as error:
            self._leave(url)
            raise Unreachable(
                f"etcd did not answer: {str(error) or 'it timed out'}.{_tls_advice(error)}"
            ) from None
        if not response.ok:
            if path == "kv/range" and b"message larger than max" in body:
                raise TooLarge(f"A value in etcd at {url} is too large for its JSON gateway. Upgrade etcd.")
            self._leave(url)
            raise Unreachable(_failure(url, response.status, body[:200].decode(errors="replace").strip()))
        try:
            return msgspec.json.decode(body, type=reply, strict=False)
        except msgspec.DecodeError:
            raise Unreachable(f"{url} does not answer like etcd. Check `endpoints`.") from None

    async def watch(self, request: dict[str, Any]) -> AsyncGenerator[list[Event], None]:
        """The events of whole revisions. Ends when etcd ends the watch."""
        url, data = self._urls[0], msgspec.json.encode({"create_request": request})
        try:
            async with self._session.post(
                f"{url}/v3/watch", data=data, timeout=aiohttp.ClientTimeout()
            ) as response:
                unread = b""
                async for chunk in response.content.iter_any():
                    *lines, unread = (unread + chunk).split(b"\n")
                    for line in lines:
                        result = msgspec.json.decode(line, type=_Streamed, strict=False).result
                        if result is None or result.canceled:
                            return
                        yield result.events
        except aiohttp.ClientError as error:
            raise Unreachable(f"etcd broke off a watch: {error}") from None

    async def close(self) -> None:
        await self._session.close()

    def move_on(self) -> None:
        self._leave(self._urls[0])

    def _leave(self, url: str) -> None:
        if self._urls[0] == url:
            self._urls.append(self._urls.pop(0))


async def read_range(gateway: EtcdHttp, request: dict[str, Any]) -> Range:
    """All pairs of a range at one revision, read in pages that are small enough for any etcd."""
    pages: list[Range] = []
    limit = PAGE_KEYS
    while True:
        try:
            pages.append(await gateway.call("kv/range", request | {"limit": limit}, Range))
        except TooLarge:
            if limit == 1:
                raise
            limit = max(limit // 8, 1)
            continue
        if not pages[-1].more:
            return Range(pages[0].header, [pair for page in pages for pair in page.kvs])
        revision = request.get("revision") or pages[0].header.revision
        request = request | {"key": pages[-1].kvs[-1].key + b"\0", "revision": revision}
        limit = min(2 * limit, PAGE_KEYS)


def _failure(url: str, status: int, body: str) -> str:
    if status == HTTPStatus.NOT_FOUND and "etcdserver:" not in body:
        return (
            f"{url} has no JSON gateway (it answered 404). Start etcd with --enable-grpc-gateway, or put "
            "`enable-grpc-gateway: true` in its configuration file. The URL must have no path."
        )
    # The gateway dials its own etcd, and shows the server's certificate as that of a client.
    if status == HTTPStatus.SERVICE_UNAVAILABLE and url.startswith("https") and "etcdserver:" not in body:
        return (
            f"The JSON gateway of {url} cannot reach its own etcd. Where client certificates are required, the "
            f"server's certificate (--cert-file) needs the extended key usage clientAuth as well as serverAuth, "
            f"and an authority in --trusted-ca-file. It answered 503: {body}"
        )
    return f"etcd answered {status}: {body}"


def _tls_advice(error: Exception) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return " Check `authority` under [store], and that etcd's certificate names this host."
    if "ALERT" in str(error):
        return " etcd refuses this client. Check `certificate` and `key` under [store]."
    return ""
