"""Results in words, for the terminal and the dashboard alike."""

from collections.abc import Mapping
from typing import Literal, NamedTuple

from beamloop.model.results import Interval, Result

Tone = Literal["better", "worse", "same", "mixed", "undecided", "moving"]

SYMBOLS: dict[str, str] = {
    "better": "▲",
    "worse": "▼",
    "same": "=",
    "mixed": "◆",
    "undecided": "?",
    "moving": "…",
}


class Headline(NamedTuple):
    tone: Tone
    title: str
    detail: str


def headline(result: Result) -> Headline:
    """Yield decides. Where resolution disagrees, it says both and does not choose."""
    verdict = result.verdict
    if result.kind == "transition":
        return Headline(
            "moving", "Changing", "These frames are saved and counted, but are part of no verdict."
        )
    if verdict.against is None:
        return Headline("undecided", "First setting", "Change a knob to see whether it helps.")
    match verdict.yield_, verdict.resolution, verdict.hit_rate:
        case "worse", "better", _:
            return Headline("mixed", "Sharper, but fewer", "Resolution is better and yield is worse.")
        case "better", "worse", _:
            return Headline("mixed", "More, but less sharp", "Yield is better and resolution is worse.")
        case "better", _, "worse":
            return Headline("better", "Better", "Fewer hits, but more indexed frames.")
        case "better", sharpness, _:
            return Headline(
                "better", "Better", f"More indexed frames{', and sharper' * (sharpness == 'better')}."
            )
        case "worse", _, "better":
            return Headline("worse", "Worse", "More hits, but fewer indexed frames.")
        case "worse", sharpness, _:
            return Headline(
                "worse", "Worse", f"Fewer indexed frames{', and less sharp' * (sharpness == 'worse')}."
            )
        case "same", "better", _:
            return Headline("better", "Sharper", "Resolution is better, at the same yield.")
        case "same", "worse", _:
            return Headline("worse", "Less sharp", "Resolution is worse, at the same yield.")
        case "same", _, _:
            return Headline("same", "No change", "Yield is surely within the margin.")
    hints = [
        f"{name} is {call}"
        for name, call in (("hit rate", verdict.hit_rate), ("resolution", verdict.resolution))
        if call in ("better", "worse")
    ]
    detail = (
        f"So far {' and '.join(hints)}, but yield is not known well enough."
        if hints
        else "Too close to call."
    )
    return Headline("undecided", "Undecided", detail)


def knob_value(value: float | str | None) -> str:
    return "none" if value is None else value if isinstance(value, str) else f"{value:.6g}"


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


def metrics(result: Result) -> list[Metric]:
    return [
        Metric("yield", result.remote.yield_, result.verdict.yield_),
        Metric("resolution", result.remote.resolution_a, result.verdict.resolution),
        Metric("hit rate", result.edge.hit_rate, result.verdict.hit_rate),
        Metric("indexing rate", result.remote.index_rate, result.verdict.index_rate),
    ]
