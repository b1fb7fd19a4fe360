"""A client's copy of the current epoch's result, kept up to date by requests and by the stream."""

import threading
import time
from collections.abc import Generator

import msgspec

from beamloop.api.client.command_sender import RETRY_PAUSE_S
from beamloop.api.client.transport import Transport, decoded
from beamloop.api.held import Held, StreamClock
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.results import Result

STALE_REPEAT_S = 1.0


class CurrentResult:
    """The newest result that any API process has given. Within one experiment it never steps back.

    It ages on this machine's timer. Threads may share it.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._held = Held()
        self._news = threading.Condition()

    def newest(self) -> Result:
        """Ask for it. If no API process answers, return the last one, or raise `Unreachable` if there is none."""
        try:
            answer = self._transport.request("/api/v1/epochs/current")
            self._accept(decoded(answer, Result), answer.requested_s)
        except Unreachable:
            if self._held.result is None:
                raise
        return self._aged()

    def watch(self, timeout_s: float) -> Generator[Result, None, None]:
        """Each new one for `timeout_s`, and a stale one again every `STALE_REPEAT_S`."""
        deadline_s = time.monotonic() + timeout_s
        self.newest()
        done = threading.Event()
        failures: list[BeamloopError] = []
        threading.Thread(target=self._read_stream, args=(done, failures), daemon=True).start()
        try:
            while not failures:
                result = self._aged()
                yield result
                with self._news:
                    if self._held.result and self._held.result.version == result.version:
                        now_s = time.monotonic()
                        wake_s = now_s + STALE_REPEAT_S if result.edge.stale else self._held.stale_at_s
                        self._news.wait(min(wake_s, deadline_s) - now_s)
                if time.monotonic() >= deadline_s:
                    return
            raise failures[0]
        finally:
            done.set()

    def _accept(self, result: Result, as_of_s: float) -> None:
        with self._news:
            if self._held.accept(result, as_of_s):
                self._news.notify_all()

    def _aged(self) -> Result:
        with self._news:
            result = self._held.shown(time.monotonic())
        if result is None:
            raise AssertionError("a result is fetched before any is shown")
        return result

    def _read_stream(self, done: threading.Event, failures: list[BeamloopError]) -> None:
        clock = StreamClock(time.monotonic())
        while not done.is_set():
            clock.reopen(time.monotonic())
            try:
                for event in self._transport.events("/api/v1/stream"):
                    if done.is_set():
                        return
                    if event:
                        sent_s = clock.sent_s(float(event[b"clock"]), time.monotonic())
                        self._accept(msgspec.json.decode(event[b"data"], type=Result), sent_s)
                    if time.monotonic() > clock.reopen_at_s:
                        break
            except Unreachable:
                done.wait(RETRY_PAUSE_S)
            except BeamloopError as error:
                failures.append(error)
                return
