"""The live view that `watch` and `demo` show."""

import math
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from threading import Event, Thread

from msgspec.structs import astuple, replace
from rich.console import Console, Group, RenderableType
from rich.live import Live

from beamloop.api.client.client import Client
from beamloop.api.wording.wording import headline, yield_is_stale
from beamloop.cli._render import EpochTable, is_stale, plain, result_line, result_view
from beamloop.cli._user_metrics import fetch, lines
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.glimpse import Glimpse
from beamloop.model.results import Result
from beamloop.model.user_metrics import UserMetric

REDRAW_S = 0.2
PANEL_LINES = 25
MAX_EARLIER_EPOCHS = 8
LINE_EVERY_S = 5.0
GLIMPSE_EVERY_S, GLIMPSE_SHOWN_FOR_S = 0.5, 2.5


class LiveView:
    """Redraws itself in a terminal, and prints lines anywhere else. Another thread may set `note` and `done`."""

    def __init__(self, client: Client, console: Console) -> None:
        self.note = ""
        self.done = Event()
        self._client = client
        self._console = console
        self._glimpses = _Glimpses(client)

    def show(self, seconds: float) -> None:
        with closing(self._client.watch(seconds)) as results:
            (self._redraw if self._console.is_terminal else self._print_lines)(results)

    def _redraw(self, results: Iterable[Result]) -> None:
        earlier = _EarlierEpochs(self._client)
        with Live(console=self._console, auto_refresh=False, vertical_overflow="crop") as live:
            for result in results:
                epochs = earlier.before(result)
                parts: list[RenderableType] = [
                    result_view(result, epochs.get(result.verdict.against), earlier.own)
                ]
                parts += [plain(self.note, "italic")] * bool(self.note)
                if glimpse := self._glimpses.line(result):
                    parts.insert(0, plain(glimpse, "italic"))
                notes = (
                    bool(glimpse)
                    + bool(headline(result).so_far)
                    + bool(result.indexed_per_s)
                    + len(result.warnings)
                    + len(result.jet_steps)
                    + len(lines(earlier.own, result, None))
                )
                room = min(MAX_EARLIER_EPOCHS, self._console.height - PANEL_LINES - notes)
                if rows := list(epochs.values())[::-1][: max(room, 0)]:
                    parts.append(EpochTable(rows, earlier.own))
                live.update(Group(*parts), refresh=True)
                if self.done.is_set():
                    return
                time.sleep(REDRAW_S)

    def _print_lines(self, results: Iterable[Result]) -> None:
        """A line when the answer changes, and now and then while it does not."""
        said, noted, due_s = None, "", 0.0
        earlier = _EarlierEpochs(self._client)
        for result in results:
            earlier.before(result)
            if self.note != noted:
                self._console.print(plain(noted := self.note), soft_wrap=True)
            news = (
                result.epoch,
                replace(headline(result), so_far=""),  # Its seconds are no news.
                [it.call for it in astuple(result.verdict.so_far)],
                is_stale(result),
                yield_is_stale(result),
                len(result.jet_steps),
                [tag.verdict.yield_ for tag in result.tags],
            )
            if news != said or time.monotonic() >= due_s:
                self._console.print(result_line(result, earlier.own), soft_wrap=True)
                said, due_s = news, time.monotonic() + LINE_EVERY_S
            if glimpse := self._glimpses.line(result):
                self._console.print(plain(glimpse), soft_wrap=True)
            if self.done.is_set():
                return


class _Glimpses:
    """Fetched beside the view, and only while results are stale."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._latest: tuple[Glimpse, float] | None = None  # With when it was asked for.
        self._fetching: Thread | None = None
        self._due_s = -math.inf

    def line(self, current: Result) -> str:
        """Empty unless the result is stale and the glimpse is not."""
        if not is_stale(current):
            return ""
        if (now_s := time.monotonic()) >= self._due_s and not (self._fetching and self._fetching.is_alive()):
            self._due_s = now_s + GLIMPSE_EVERY_S
            self._fetching = Thread(target=self._fetch, args=(now_s,), daemon=True)
            self._fetching.start()
        if self._latest is None:
            return ""
        glimpse, asked_s = self._latest
        if not glimpse.frames or glimpse.age_s + now_s - asked_s > GLIMPSE_SHOWN_FOR_S:
            return ""
        return (
            f"Glimpse, not a result: hit rate {_about(glimpse.hit_rate)}, yield {_about(glimpse.yield_)}, "
            f"in the newest {glimpse.frames:,} frames, whatever their setting."
        )

    def _fetch(self, asked_s: float) -> None:
        with suppress(BeamloopError):
            self._latest = self._client.glimpse(), asked_s


def _about(share: float | None) -> str:
    return "unknown" if share is None else f"about {100 * share:.{int(share < 0.1)}f}%"


class _EarlierEpochs:
    """Fetched beside the view, so that an API that hangs cannot hold up the turn to stale."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self.own: list[UserMetric] = []
        self._results: list[Result] = []
        self._fetching: Thread | None = None
        self._due = (-1, 0.0)

    def before(self, current: Result) -> dict[int | None, Result]:
        now_s = time.monotonic()
        if (current.epoch, now_s) >= self._due and not (self._fetching and self._fetching.is_alive()):
            self._due = (current.epoch, now_s + 1.0)
            self._fetching = Thread(target=self._fetch, daemon=True)
            self._fetching.start()
        return {r.epoch: r for r in self._results if r.kind == "steady" and r.epoch < current.epoch}

    def _fetch(self) -> None:
        with suppress(Unreachable):
            self._results = self._client.epochs(last=4 * MAX_EARLIER_EPOCHS)
            self.own = fetch(self._client, *(result.epoch for result in self._results))
