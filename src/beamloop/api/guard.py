"""Who may ask what. Every request passes here before any route sees it.

**On loopback** the user who runs the cluster, and root, need no token. Others need one as they do off loopback.
The remaining danger is a web page in the operator's browser. It cannot steer,
because a browser names the page's origin on every POST. It cannot pose as this server by pointing its own name
at 127.0.0.1, because the browser then sends that name as the host. Nor can it show the dashboard in a frame.

**Off loopback** connections use TLS, and all but the dashboard's own files need a token: either one to view,
the steering one to steer. Tokens travel in a header and never in a cookie, so no other page can borrow them.
"""

import asyncio
import secrets
from typing import NamedTuple, TypeVar

import msgspec
from starlette.datastructures import Headers
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.types import ASGIApp, Receive, Scope, Send

from beamloop.api.schema import problem
from beamloop.config.api import names_loopback
from beamloop.net.trust.local_user import is_own_user, kernel_tells_users

T = TypeVar("T")

MAX_BODY_BYTES = 64 << 10
BODY_WITHIN_S = 10.0

_READS = ("GET", "HEAD")
_CLOSE = {"connection": "close"}  # Or the rest of a refused body would still be read.


class Tokens(NamedTuple):
    view: str
    steer: str


class Guard:
    """Only on loopback may `tokens` be None."""

    def __init__(self, app: ASGIApp, tokens: Tokens | None, loopback: bool) -> None:
        self._loopback = loopback
        self._app = app
        self._tokens = tokens

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if refusal := self._refusal(scope, Headers(scope=scope)):
            refusal.headers.update(_CLOSE)
            await refusal(scope, receive, send)
        else:
            await self._app(scope, receive, send)

    def _is_owner(self, scope: Scope) -> bool:
        return (
            bool(scope["client"]) and kernel_tells_users() and is_own_user(scope["client"], scope["server"])
        )

    def _refusal(self, scope: Scope, headers: Headers) -> Response | None:
        host, steering = headers.get("host", ""), scope["method"] not in _READS
        if self._loopback and not names_loopback(host):
            return problem(403, "This API listens on loopback. Reach it as 127.0.0.1 or localhost.")
        if not steering and (scope["path"] == "/" or scope["path"].startswith("/static/")):
            return None
        if headers.get("origin") not in (None, f"{scope['scheme']}://{host}") or (
            steering and headers.get("sec-fetch-site", "same-origin") != "same-origin"
        ):
            return problem(403, "Pages from another address may not use this API.")
        if not (self._loopback and self._is_owner(scope)):
            if self._tokens is None:
                return problem(
                    403, "This cluster has no credentials, so only the user who runs it may use it."
                )
            if refusal := _token_refusal(self._tokens, headers, steering):
                return refusal
        if (
            steering
            and headers.get("content-type", "").partition(";")[0].strip().lower() != "application/json"
        ):
            return problem(415, "Send the command as JSON, with the header Content-Type: application/json.")
        return None


async def decoded_body(request: Request, kind: type[T], name: str, example: str) -> T:
    try:
        return msgspec.json.decode(await bounded_body(request), type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise HTTPException(400, f"This is not a {name}: {error}. One looks like {example}.") from None


async def bounded_body(request: Request) -> bytes:
    too_large = HTTPException(413, f"A command may have {MAX_BODY_BYTES:,} bytes at most.", _CLOSE)
    if int(request.headers.get("content-length", 0)) > MAX_BODY_BYTES:
        raise too_large
    body = b""
    try:
        async with asyncio.timeout(BODY_WITHIN_S):
            async for part in request.stream():
                if len(body := body + part) > MAX_BODY_BYTES:
                    raise too_large
    except TimeoutError:
        raise HTTPException(408, f"The command did not arrive within {BODY_WITHIN_S:g} s.", _CLOSE) from None
    return body


def _token_refusal(tokens: Tokens, headers: Headers, steering: bool) -> Response | None:
    scheme, _, token = headers.get("authorization", "").partition(" ")
    given = token.strip().encode() if scheme.lower() == "bearer" else b""
    if secrets.compare_digest(given, tokens.steer.encode()):
        return None
    if secrets.compare_digest(given, tokens.view.encode()):
        return (
            problem(403, "This token is for viewing. Steering needs the one in steer.token.")
            if steering
            else None
        )
    wanted = "steer.token" if steering else "view.token or steer.token"
    refusal = problem(401, f"This needs the token in {wanted}, as BEAMLOOP_TOKEN or `Authorization: Bearer`.")
    refusal.headers["www-authenticate"] = "Bearer"
    return refusal
