"""Results in words, for the terminal and the dashboard alike."""

import time
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

import msgspec

from beamloop.model.results import Interval, JetStep, Result
from beamloop.model.trials import has_won, trial_behind, tune_behind
from beamloop.verdicts.whole_epochs import METRIC_NAMES as METRIC_NAMES

Tone = Literal["better", "worse", "same", "mixed", "undecided", "moving"]

INDEXED_AT = {"hutch": "indexed at the beamline", "centre": "indexed at the compute centre"}
FIGURES_AND_VERDICTS = (
    "Figures are means over a whole epoch. A verdict compares only the seconds on either side of the move."
)
STOP_CAME_TOO_LATE = "Stop came too late: the move has been made in full."
SYMBOLS: dict[str, str] = {
    "better": "▲",
    "worse": "▼",
    "same": "=",
    "mixed": "◆",
    "undecided": "?",
    "moving": "…",
}


class Headline(msgspec.Struct, frozen=True, omit_defaults=True):
    tone: Tone
    title: str
    detail: str
    of_trial: bool = False  # These words take the place of the result's own verdict.
    so_far: str = (
        ""  # The quick statement. It has no tone and no symbol, so that nobody takes it for a verdict.
    )


def is_of_a_trial(result: Result) -> bool:
    """Its verdict is against a short stay of the trial that opened it, which only that trial can judge."""
    return trial_behind(result.cause) is not None and result.verdict.against in (None, result.epoch - 2)


def headline(result: Result) -> Headline:
    """The verdict's own words, cut into a title and the rest, with the tone that picks a symbol and colour."""
    verdict = result.verdict
    if result.kind == "transition":
        return Headline("moving", "Changing", "these frames are saved, but are part of no verdict")
    if is_of_a_trial(result) and tune_behind(result.cause):
        return Headline("undecided", "Set by a tune", "its stays are not judged one by one", of_trial=True)
    if is_of_a_trial(result):
        title = "Kept by a trial" if has_won(result.cause) else "Set by a trial"
        return Headline("undecided", title, "the trial's report says why", of_trial=True)
    if verdict.against is None and not verdict.headline:
        return Headline("undecided", "First setting", "change a knob to see whether it helps")
    tone: Tone = verdict.yield_ if result.indexing.has_cell else verdict.hit_rate
    if {verdict.yield_, verdict.resolution} == {"better", "worse"}:
        tone = "mixed"
    elif verdict.yield_ == "same" and verdict.resolution != "undecided":
        tone = verdict.resolution
    elif tone == "undecided" and verdict.resolution in ("better", "worse"):
        tone = "mixed"  # Half of the answer is there, and grey would hide it.
    words = verdict.headline or tone.capitalize()
    if result.state == "final":  # Waiting will not decide it.
        words = words.replace("Too early to tell", "Undecided").replace("still open", "undecided")
    words = words.replace("still open", "not decided yet")
    title, _, detail = words.replace(";", ":").partition(": ")
    return Headline(tone, title, detail, so_far=so_far_text(result))


def so_far_text(result: Result) -> str:
    """The first quick statement on a rate, in words. Empty once that rate has a verdict, which says more."""
    verdict = result.verdict
    for rate in "yield", "hit_rate", "index_rate":
        call, held_s = verdict.so_far[rate].call, verdict.so_far[rate].held_s
        if verdict[rate] in ("better", "worse"):
            break
        lasted = f"{held_s:.0f} s" if held_s >= 1 else "under 1 s"
        if call == "gone_back":
            return f"So far: {METRIC_NAMES[rate]} changed for {lasted}, and has gone back"
        if call != "undecided":
            return f"So far: {METRIC_NAMES[rate]} {call} for {lasted}, which may not last"
    return ""


def indexed_rate_text(result: Result) -> str:
    if (rate := result.indexed_per_s) is None:
        return ""
    now, mean = (f"{it:,.{int(it < 10)}f}" for it in (rate.now, rate.mean))
    return f"{now} indexed a second in the last {rate.over_s:.2g} s, and {mean} at this setting so far"


def mixes_versions(result: Result, against: Result) -> bool:
    """An epoch keeps its old figures until its new ones are complete, and a verdict does not wait for that."""
    return any(
        it.indexing.next_version is not None or it.indexing.version < version
        for it, version in zip((result, against), result.verdict.indexing_versions, strict=True)
    )


def yield_is_stale(result: Result) -> bool:
    """Frames are counted, but the figures that need indexing stand still."""
    return centre_is_silent(result) and result.figures.stale


def centre_is_silent(result: Result) -> bool:
    return result.remote.stale and not result.edge.stale and (result.state, result.kind) == ("open", "steady")


def knob_value(value: float | str | None) -> str:
    return "default" if value is None else value if isinstance(value, str) else f"{value:.6g}"


def setting_text(setting: Mapping[str, float | str]) -> str:
    return "  ".join(f"{knob}={knob_value(value)}" for knob, value in setting.items())


def indexing_text(result: Result) -> str:
    """Empty unless the epoch has been indexed again, or is about to be."""
    state = result.indexing
    if state.next_version is None:
        return f"version {state.version}" * (state.version > 0)
    done = f"{state.next_hits_refined:,} of {result.edge.hits:,} hits"
    return f"version {state.version}, until version {state.next_version} is complete: it has {done}"


def epochs_text(numbers: Iterable[int]) -> str:
    """Such as "epochs 4, 8-12"."""
    spans: list[list[int]] = []
    for number in (numbers := sorted(numbers)):
        if not spans or spans[-1][-1] != number - 1:
            spans.append([])
        spans[-1][1:] = [number]
    return f"epoch{'s' * (len(numbers) > 1)} {', '.join('-'.join(map(str, span)) for span in spans)}"


def position_text(result: Result) -> str:
    """The setting. While knobs move it is where they are, each with its target, or "?" without a readback."""
    if result.kind == "steady" or result.state != "open":
        return setting_text(result.setting)
    positions = {}
    for knob, target in result.setting.items():
        here = knob_value(result.readback[knob]) if knob in result.readback else "?"
        positions[knob] = (
            f"{here} → {knob_value(target)}"
            if knob in result.targets and here != knob_value(target)
            else here
        )
    return setting_text(positions)


def clock_time(unix_s: float | None, form: str = "%H:%M:%S") -> str:
    """In this machine's time zone. A dash stands for a time that is unknown, or that no calendar has."""
    try:
        return "-" if unix_s is None else time.strftime(form, time.localtime(unix_s))
    except (OSError, OverflowError, ValueError):
        return "-"


def step_words(step: JetStep) -> str:
    factor = step.factor.value
    if 0.45 <= factor <= 0.55:
        change = "halved"
    elif 1.8 <= factor <= 2.2:
        change = "doubled"
    else:
        change = f"{'rose' if factor > 1 else 'fell'} by {abs(factor - 1):.0%}"
    return f"{METRIC_NAMES[step.metric]} {change}"


def step_news(result: Result) -> list[str]:
    return [
        f"{step_words(step)}{f' at {clock_time(step.unix_s)}' * (step.unix_s is not None)}, and nothing was moved"
        for step in result.jet_steps
    ]


def basis_text(result: Result) -> str:
    verdict = result.verdict
    where = INDEXED_AT[verdict.indexer] if result.indexing.has_cell else "by hit rate alone"
    own, other = verdict.indexing_versions
    versions = f", by indexing versions {other} and {own}" * bool(own or other)
    return f"from {verdict.frames:,} frames, at {100 * verdict.confidence:.3g}% confidence, {where}{versions}"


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
    figures = result.figures
    found = (figures.yield_, figures.resolution_a, result.edge.hit_rate, figures.index_rate)
    return dict(zip(METRIC_NAMES, found, strict=True))


def metrics(result: Result) -> list[Metric]:
    return [
        Metric(METRIC_NAMES[key], interval, result.verdict[key], result.verdict.change.get(key))
        for key, interval in intervals(result).items()
    ]
