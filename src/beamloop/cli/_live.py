"""The live view that `watch` and `demo` show."""

import math
import time
from contextlib import suppress
from threading import Thread

from rich.console import Console, Group, RenderableType
from rich.live import Live

from beamloop.api.client import Client
from beamloop.cli._render import epoch_table, is_stale, result_line, result_view
from beamloop.errors import Unreachable
from beamloop.model.results import Result

REDRAW_S = 0.2
PANEL_LINES = 21
MAX_EARLIER_EPOCHS = 8
LINE_EVERY_S = 5.0


def show_live(client: Client, seconds: float = math.inf) -> None:
    console = Console()
    (_redraw if console.is_terminal else _print_lines)(client, console, seconds)


def _redraw(client: Client, console: Console, seconds: float) -> None:
    earlier = _EarlierEpochs(client)
    with Live(console=console, auto_refresh=False, vertical_overflow="crop") as live:
        for result in client.watch(seconds):
            epochs = earlier.before(result)
            parts: list[RenderableType] = [result_view(result, epochs.get(result.verdict.against))]
            room = min(MAX_EARLIER_EPOCHS, console.height - PANEL_LINES - len(result.warnings))
            if rows := list(epochs.values())[::-1][: max(room, 0)]:
                parts.append(epoch_table(rows))
            live.update(Group(*parts), refresh=True)
            time.sleep(REDRAW_S)


def _print_lines(client: Client, console: Console, seconds: float) -> None:
    """A line when the answer changes, and now and then while it does not."""
    said, due_s = None, 0.0
    for result in client.watch(seconds):
        news = (result.epoch, result.verdict, is_stale(result))
        if news != said or time.monotonic() >= due_s:
            console.print(result_line(result), soft_wrap=True)
            said, due_s = news, time.monotonic() + LINE_EVERY_S


class _EarlierEpochs:
    """Fetched beside the view, so that an API that hangs cannot hold up the turn to stale."""

    def __init__(self, client: Client) -> None:
        self._client = client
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
