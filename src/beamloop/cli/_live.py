"""The live view that `watch` and `demo` show."""

import time
from collections.abc import Iterable
from contextlib import closing
from threading import Event

from msgspec.structs import astuple, replace
from rich.console import Console, Group, RenderableType
from rich.live import Live

from beamloop.api.client.client import Client
from beamloop.api.client.polled import Polled
from beamloop.api.wording.wording import headline, yield_is_stale
from beamloop.cli._conditions import answer_lines, condition_lines
from beamloop.cli._render import EpochTable, is_stale, plain, result_line, result_view
from beamloop.cli._user_metrics import fetch, lines
from beamloop.model.results import Result
from beamloop.model.user_metrics import UserMetric

REDRAW_S = 0.2
PANEL_LINES = 25
MAX_EARLIER_EPOCHS = 8
LINE_EVERY_S = 5.0
GLIMPSE_EVERY_S, GLIMPSE_SHOWN_FOR_S = 0.5, 2.5
CONDITIONS_EVERY_S, CONDITIONS_SHOWN_FOR_S = 1.0, 6.0


class LiveView:
    """Redraws itself in a terminal, and prints lines anywhere else. Another thread may set `note` and `done`."""

    def __init__(self, client: Client, console: Console) -> None:
        self.note = ""
        self.done = Event()
        self._client = client
        self._console = console
        self._glimpse = Polled(client.glimpse, GLIMPSE_EVERY_S)
        self._situation = Polled(client.conditions, CONDITIONS_EVERY_S, CONDITIONS_SHOWN_FOR_S)

    def show(self, seconds: float) -> None:
        with closing(self._client.watch(seconds)) as results:
            (self._redraw if self._console.is_terminal else self._print_lines)(results)

    def _redraw(self, results: Iterable[Result]) -> None:
        earlier = _EarlierEpochs(self._client)
        with Live(console=self._console, auto_refresh=False, vertical_overflow="crop") as live:
            for result in results:
                epochs = earlier.before(result)
                wrong = []
                if situation := self._situation.latest():
                    wrong = [
                        *answer_lines(situation),
                        *(next(condition_lines(it)) for it in situation.conditions),
                    ]
                against = epochs.get(result.verdict.against)
                parts: list[RenderableType] = [
                    result_view(replace(result, warnings=()), against, earlier.own),
                    *wrong,
                ]
                parts += [plain(self.note, "italic")] * bool(self.note)
                if glimpse := self._glimpse_line(result):
                    parts.insert(0, plain(glimpse, "italic"))
                notes = (
                    bool(glimpse)
                    + bool(headline(result).so_far)
                    + bool(result.indexed_per_s)
                    + len(wrong)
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
        earlier, told = _EarlierEpochs(self._client), dict[str, str]()
        for result in results:
            earlier.before(result)
            told = self._print_conditions(told)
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
            if glimpse := self._glimpse_line(result):
                self._console.print(plain(glimpse), soft_wrap=True)
            if self.done.is_set():
                return

    def _print_conditions(self, told: dict[str, str]) -> dict[str, str]:
        """Says what has begun or ended. `told` has the titles of those that held, by code, and is returned anew."""
        if (situation := self._situation.latest()) is None:
            return told
        titles = {it.code: it.title for it in situation.conditions}
        lines = [plain(f"Ended: {title}") for code, title in told.items() if code not in titles]
        lines += [line for it in situation.conditions if it.code not in told for line in condition_lines(it)]
        for line in lines:
            self._console.print(line, soft_wrap=True)
        return titles

    def _glimpse_line(self, current: Result) -> str:
        """Empty unless the result is stale and the glimpse is not."""
        glimpse = self._glimpse.latest() if is_stale(current) else None
        if not glimpse or not glimpse.frames or glimpse.age_s + self._glimpse.age_s > GLIMPSE_SHOWN_FOR_S:
            return ""
        return (
            f"Rough figures from the newest {glimpse.frames:,} frames, whatever their setting: "
            f"hit rate {_about(glimpse.hit_rate)}, yield {_about(glimpse.yield_)}."
        )


def _about(share: float | None) -> str:
    return "unknown" if share is None else f"about {100 * share:.{int(share < 0.1)}f}%"


class _EarlierEpochs:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._results = Polled(self._fetch, every_s=1.0)
        self._epoch = -1
        self.own: list[UserMetric] = []

    def before(self, current: Result) -> dict[int | None, Result]:
        results = self._results.latest(hurry=current.epoch > self._epoch) or []
        self._epoch = current.epoch
        return {r.epoch: r for r in results if r.kind == "steady" and r.epoch < current.epoch}

    def _fetch(self) -> list[Result]:
        results = self._client.epochs(last=4 * MAX_EARLIER_EPOCHS)
        self.own = fetch(self._client, *(result.epoch for result in results))
        return results
