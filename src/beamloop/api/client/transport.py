"""The client's HTTP: several addresses of one cluster, tried in turn.

It is built on `http.client`, which a short command imports in a fraction of the time of any other client.
"""

import math
import os
import queue
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import urlsplit

import msgspec

from beamloop.api.documents import Problem
from beamloop.config.api import names_loopback
from beamloop.errors import Corrupt, InputError, Refused, Unreachable
from beamloop.model.commands import Reply
from beamloop.net.trust.own_secret import own_token

T = TypeVar("T")

ANSWER_WITHIN_S = 5.0
LEAST_WAIT_S = 1.0  # For an answer, however near the caller's deadline is.
STREAM_SILENCE_S = 0.75  # Three of the server's keep-alives. After it, another address is tried.
HOLD_UP_S = (
    1.0  # A question that takes longer was held up. Those with a shorter gap between them count as one.
)
MAX_IDLE_S = 30.0  # Less than the server's limit, so that an idle connection is rarely found closed.


class Answer(NamedTuple):
    status: int
    body: bytes
    requested_s: float


class Transport:
    """Safe to share between threads, and to inherit by a fork."""

    def __init__(self, urls: Sequence[str], token: str | None, certificate: Path | str | None) -> None:
        if not urls:
            raise InputError("No address was given. An API address looks like http://127.0.0.1:8750.")
        self._urls = [_checked(url) for url in urls]
        self._headers = {"Content-Type": "application/json"}
        if not token and all(names_loopback(urlsplit(url).netloc) for url in self._urls):
            with suppress(InputError, OSError):  # The API then says which token it needs.
                token = own_token()
        if token:
            for url in self._urls:
                if url.startswith("http:") and not names_loopback(urlsplit(url).netloc):
                    raise InputError(f"{url} would carry the token unencrypted. Write https:// in its place.")
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._tls = None
        if any(url.startswith("https:") for url in self._urls):
            try:
                self._tls = ssl.create_default_context(cafile=certificate)
            except OSError as error:
                raise InputError(f"Cannot use {certificate} as a certificate: {error}") from None
        self._process = os.getpid()
        self._lock = threading.RLock()
        self._idle: dict[str, tuple[HTTPConnection, float]] = {}
        self._hold_up = (-math.inf, -math.inf)  # When the last began and ended.
        self._caller = threading.local()

    @contextmanager
    def until(self, deadline_s: float) -> Iterator[None]:
        """This thread's questions wait only until then, or for `LEAST_WAIT_S`. A command needs its whole time."""
        outer_s, self._caller.deadline_s = self._deadline_s, deadline_s
        try:
            yield
        finally:
            self._caller.deadline_s = outer_s

    @property
    def _deadline_s(self) -> float:
        return getattr(self._caller, "deadline_s", math.inf)

    def request(self, path: str, body: bytes | None = None, *, everywhere: bool = False) -> Answer:
        """The first answer that is not "unavailable". A request may be sent more than once.

        With `everywhere`, all addresses are asked at once, so that one that hangs costs no time.
        """
        if (
            self._process != os.getpid()
        ):  # After a fork, an inherited connection would give another's answers.
            self._lock, self._process = threading.RLock(), os.getpid()
            self.close()
        urls, failures, advice = self._urls, [], "Check that the cluster runs, and its address."
        in_turn = (self._attempt(url, path, body) for url in urls)
        for url, answer in self._attempts(urls, path, body) if everywhere and len(urls) > 1 else in_turn:
            if isinstance(answer, Exception):
                failures.append(f"{url}: {answer}")
            elif answer.status < 500:
                return answer
            else:
                failures.append(f"{url}: {_detail(answer).rstrip('.')}")
                advice = "Try again, or see which node is in trouble with `beamloop status`."
            self._demote(url)
        raise Unreachable(f"No answer from beamloop ({'; '.join(failures)}). {advice}")

    def take_hold_up_s(self) -> float:
        """How long ago a hold-up began that has only just ended, or 0."""
        (began_s, ended_s), self._hold_up = self._hold_up, (-math.inf, -math.inf)
        return time.monotonic() - began_s if time.monotonic() < ended_s + HOLD_UP_S else 0.0

    def events(self, path: str) -> Iterator[dict[bytes, bytes]]:
        """The fields of each server-sent event from one address, empty for a keep-alive, until it fails."""
        url = self._urls[0]
        try:
            with closing(self._dial(url, STREAM_SILENCE_S)) as connection:
                response = self._send(connection, url, path, None)
                if response.status != 200:
                    raise refusal(Answer(response.status, response.read(), 0.0))
                fields: dict[bytes, bytes] = {}
                for line in response:
                    name, _, value = line.rstrip(b"\n").partition(b": ")
                    if name:
                        fields[name] = value
                    elif line == b"\n":
                        yield fields
                        fields = {}
            raise ConnectionError("the stream ended")
        except (OSError, HTTPException) as error:
            self._demote(url)
            raise Unreachable(f"{url}: {error}") from None

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.popitem()[1][0].close()

    def _attempt(self, url: str, path: str, body: bytes | None) -> tuple[str, Answer | Exception]:
        asked_s = time.monotonic()
        try:
            return url, self._exchange(url, path, body)
        except (OSError, HTTPException) as error:
            return url, error
        finally:
            if body is None and time.monotonic() > asked_s + HOLD_UP_S:
                began_s, ended_s = self._hold_up
                self._hold_up = began_s if asked_s < ended_s + HOLD_UP_S else asked_s, time.monotonic()

    def _attempts(
        self, urls: Sequence[str], path: str, body: bytes | None
    ) -> Iterator[tuple[str, Answer | Exception]]:
        """As they end. The threads are daemons, since a command must not wait for them in order to exit."""
        ended: queue.SimpleQueue[tuple[str, Answer | Exception]] = queue.SimpleQueue()
        for url in urls:
            threading.Thread(
                target=lambda url=url: ended.put(self._attempt(url, path, body)), daemon=True
            ).start()
        return (ended.get() for _ in urls)

    def _exchange(self, url: str, path: str, body: bytes | None) -> Answer:
        left_s = self._deadline_s - time.monotonic() if body is None else math.inf
        wait_s = min(ANSWER_WITHIN_S, max(LEAST_WAIT_S, left_s))
        with self._lock:
            kept, since_s = self._idle.pop(url, (None, 0.0))
        if kept is not None:
            if time.monotonic() - since_s < MAX_IDLE_S and kept.sock:
                kept.sock.settimeout(wait_s)
                with suppress(ConnectionError):  # The server has restarted since.
                    return self._exchange_on(kept, url, path, body)
            kept.close()
        return self._exchange_on(self._dial(url, wait_s), url, path, body)

    def _exchange_on(self, connection: HTTPConnection, url: str, path: str, body: bytes | None) -> Answer:
        requested_s = time.monotonic()
        try:
            response = self._send(connection, url, path, body)
            answer = Answer(response.status, response.read(), requested_s)
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if self._idle.setdefault(url, (connection, time.monotonic()))[0] is not connection:
                connection.close()
        return answer

    def _dial(self, url: str, timeout_s: float) -> HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            return HTTPSConnection(parts.netloc, timeout=timeout_s, context=self._tls)
        return HTTPConnection(parts.netloc, timeout=timeout_s)

    def _send(self, connection: HTTPConnection, url: str, path: str, body: bytes | None) -> HTTPResponse:
        connection.request("GET" if body is None else "POST", urlsplit(url).path + path, body, self._headers)
        return connection.getresponse()

    def _demote(self, url: str) -> None:
        self._urls = sorted(self._urls, key=url.__eq__)


def decoded(answer: Answer, kind: type[T]) -> T:
    if answer.status != 200:
        raise refusal(answer)
    try:
        return msgspec.json.decode(answer.body, type=kind)
    except msgspec.DecodeError as error:
        raise Corrupt(f"The answer is not beamloop's ({error}). Check the address.") from None


def refusal(answer: Answer) -> Exception:
    if answer.status >= 500:
        return Unreachable(_detail(answer))
    return (Refused if answer.status in (401, 403) else InputError)(_detail(answer))


def _detail(answer: Answer) -> str:
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode(answer.body, type=Problem).detail
    with suppress(msgspec.DecodeError):  # A command that has not been decided.
        return msgspec.json.decode(answer.body, type=Reply).reason or "The command is undecided."
    if answer.status >= 500:  # It may be a proxy's, or that of an API process that has failed.
        return f"HTTP {answer.status}: {answer.body[:200]!r}."
    return f"HTTP {answer.status} is not beamloop's answer: {answer.body[:200]!r}. Check the address."


def _checked(url: str) -> str:
    url = url.strip().rstrip("/")
    url = url if "://" in url else f"{'http' if names_loopback(url) else 'https'}://{url}"
    with suppress(ValueError):
        parts = urlsplit(url)
        if parts.scheme in ("http", "https") and parts.hostname and parts.port != 0 and " " not in url:
            return parts.geturl()  # With its scheme in small letters.
    raise InputError(f"{url!r} is not an API address. One looks like http://127.0.0.1:8750.")
