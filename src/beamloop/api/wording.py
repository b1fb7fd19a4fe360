"""Results in words, for the terminal and the dashboard alike."""

from collections.abc import Mapping
from typing import Literal, NamedTuple

import msgspec

from beamloop.model.results import Interval, Result

Tone = Literal["better", "worse", "same", "mixed", "undecided", "moving"]

METRIC_NAMES = {
    "yield": "yield",
    "resolution": "resolution",
    "hit_rate": "hit rate",
    "index_rate": "indexing rate",
}
SYMBOLS: dict[str, str] = {
    "better": "▲",
    "worse": "▼",
    "same": "=",
    "mixed": "◆",
    "undecided": "?",
    "moving": "…",
}


class Headline(msgspec.Struct, frozen=True):
    tone: Tone
    title: str
    detail: str


def headline(result: Result) -> Headline:
    """The verdict's own words, cut into a title and the rest, with the tone that picks a symbol and colour."""
    verdict = result.verdict
    if result.kind == "transition":
        return Headline("moving", "Changing", "these frames are saved, but are part of no verdict")
    if verdict.against is None:
        return Headline("undecided", "First setting", "change a knob to see whether it helps")
    tone: Tone = verdict.yield_
    if {verdict.yield_, verdict.resolution} == {"better", "worse"}:
        tone = "mixed"
    elif verdict.yield_ == "same" and verdict.resolution != "undecided":
        tone = verdict.resolution
    words = verdict.headline or tone.capitalize()
    if result.state == "final":  # Waiting will not decide it.
        words = words.replace("Too early to tell", "Undecided").replace("still open", "undecided")
    title, _, detail = words.replace(";", ":").partition(": ")
    return Headline(tone, title, detail)


def knob_value(value: float | str | None) -> str:
    return "default" if value is None else value if isinstance(value, str) else f"{value:.6g}"


def setting_text(setting: Mapping[str, float | str]) -> str:
    return "  ".join(f"{knob}={knob_value(value)}" for knob, value in setting.items())


def change_text(before: Mapping[str, float | str], after: Mapping[str, float | str]) -> str:
    changes = [
        f"{knob} {knob_value(before.get(knob))} → {knob_value(value)}"
        for knob, value in after.items()
        if knob_value(before.get(knob)) != knob_value(value)
    ]
    return ", ".join(changes) or "the same setting"


def percent(share: float) -> str:
    return f"{100 * share:.{2 if share < 0.1 else 1}f}%"


def angstrom(length_a: float) -> str:
    return f"{length_a:.2f} Å"


class Metric(NamedTuple):
    name: str
    interval: Interval | None
    call: str
    change: Interval | None  # This epoch's value over the other's.

    def number(self, value: float) -> str:
        return angstrom(value) if self.name == "resolution" else percent(value)

    @property
    def value(self) -> str:
        return self.number(self.interval.value) if self.interval else "-"

    @property
    def range(self) -> str:
        return (
            f"{self.number(self.interval.low)} to {self.number(self.interval.high)}" if self.interval else ""
        )

    @property
    def factor(self) -> str:
        return (
            f"x{self.change.value:.2f} ({self.change.low:.2f} to {self.change.high:.2f})"
            if self.change
            else ""
        )


def intervals(result: Result) -> dict[str, Interval | None]:
    """By each metric's name in a verdict."""
    remote = result.remote
    found = (remote.yield_, remote.resolution_a, result.edge.hit_rate, remote.index_rate)
    return dict(zip(METRIC_NAMES, found, strict=True))


def metrics(result: Result) -> list[Metric]:
    return [
        Metric(METRIC_NAMES[key], interval, result.verdict[key], result.verdict.change.get(key))
        for key, interval in intervals(result).items()
    ]
