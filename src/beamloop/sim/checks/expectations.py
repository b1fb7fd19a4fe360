"""The verdicts and warnings that the scenario expects of each setting."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator

import msgspec

from beamloop.sim.checks.check import Check, at_least, breaches, not_run
from beamloop.sim.checks.record import Json, Record
from beamloop.sim.checks.statements import (
    DIRECTIONS,
    call_of,
    check_first_direction,
    check_share_wrong,
    wrong_statements,
)
from beamloop.sim.scenario import Scenario

_FORBIDDEN = {
    "better": {"worse", "same"},
    "worse": {"better", "same"},
    "none": {"better", "worse"},
    "not_worse": {"worse"},
    "not_better": {"better"},
    "unscored": set(),
}
_WARNING_WORDS = {
    "ice": ("ice", "salt"),
    "detector": ("detector", "hot", "pedestal", "module"),
    "second_cell": ("second",),
    "readback": ("readback",),
}


class Timing(msgspec.Struct, frozen=True):
    setting: str
    metric: str
    verdict: str
    seconds: float | None  # From settling until the last recording viewer held it. None: it never came.
    deadline_s: float | None


def check_expectations(
    scenario: Scenario, record: Record, timings: list[Timing], so_far: list[Timing]
) -> Iterator[Check]:
    """Adds each expected verdict's time to `timings`, and to `so_far` that of each statement with a deadline."""
    false_calls, samples = [], scenario.samples()
    misstated = defaultdict[str, list[str]](list)  # By each setting that was scored.
    published = record.results + [
        {"viewer": None, "t": math.inf, "result": result} for result in record.final
    ]
    by_setting = defaultdict[int | None, list[Json]](list)
    for line in published:
        by_setting[record.setting_of.get(line["result"]["epoch"])].append(line)
    for place, setting in enumerate(scenario.setting):
        expect, lines = setting.expect, by_setting[place]
        # A fault can split a setting into two epochs. The second is then compared with the first.
        compared = [
            line for line in lines if record.setting_of.get(line["result"]["verdict"]["against"]) != place
        ]
        for metric, wanted in (
            ("hit_rate", expect.hit),
            ("index_rate", expect.index),
            ("yield", expect.yield_),
        ):
            if wanted is None or wanted.verdict == "unscored":
                continue
            wrong = _wrong_calls(compared, metric, wanted.verdict)
            if compared:
                misstated[setting.id] += wrong_statements(
                    compared, metric, wanted, samples[place - 1], samples[place]
                )
            if wanted.so_far_by_s:
                direction = DIRECTIONS[wanted.verdict]
                seconds = _time(record, place, compared, call_of, metric, direction)
                so_far.append(Timing(setting.id, metric, direction, seconds, wanted.so_far_by_s))
                yield check_first_direction(setting.id, compared, metric, direction)
            if wanted.verdict in ("better", "worse"):
                seconds = _time(record, place, compared, _verdict_of, metric, wanted.verdict)
                timings.append(timing := Timing(setting.id, metric, wanted.verdict, seconds, wanted.by_s))
                came = "it never came" if timing.seconds is None else f"after {timing.seconds:.2f} s"
                never = [came] if timing.seconds is None and wanted.by_s is None else []
                yield breaches(f"{setting.id}: {metric} is {wanted.verdict}", wrong + never, came)
            elif compared:
                false_calls += [f"{setting.id}: {call}" for call in wrong[:1]]
            else:
                yield not_run(
                    f"{setting.id}: {metric} is {wanted.verdict}", "no result of this setting was seen"
                )
        if expect.resolution:
            yield _check_resolution(record, place, setting.id, lines, expect.resolution)
        for condition in expect.warnings:
            yield _check_warning(record, place, setting.id, condition)
    yield breaches(
        "No verdict on a change without effect", false_calls, allowed=scenario.checks.max_wrong_verdicts
    )
    if misstated:
        yield check_share_wrong([f"{name}: {it[0]}" for name, it in misstated.items() if it], len(misstated))
    for kind, times in ("verdicts", timings), ("quick statements", so_far):
        if due := [timing for timing in times if timing.deadline_s is not None]:
            on_time = sum(it.seconds is not None and it.seconds <= (it.deadline_s or 0) for it in due)
            yield at_least(f"Share of {kind} on time", on_time / len(due), scenario.checks.min_on_time_share)


def _verdict_of(line: Json, metric: str) -> str:
    return str(line["result"]["verdict"][metric])


def _wrong_calls(lines: list[Json], metric: str, wanted: str) -> list[str]:
    calls = ((line["t"], line["result"]["verdict"][metric]) for line in lines)
    return [f"{metric} was called {call} at {t:.2f} s" for t, call in calls if call in _FORBIDDEN[wanted]]


def _life(record: Record, place: int) -> tuple[float, float]:
    times = record.times[record.truth["setting"] == place]
    return (float(times.min()), float(times.max())) if len(times) else (math.inf, -math.inf)


def _time(
    record: Record, place: int, lines: list[Json], read: Callable[[Json, str], str], metric: str, wanted: str
) -> float | None:
    first_t = dict.fromkeys(record.by_viewer, math.inf)
    for line in reversed(lines):
        if line["viewer"] is not None and read(line, metric) == wanted:
            first_t[str(line["viewer"])] = line["t"]
    seconds = max(first_t.values(), default=math.inf) - _life(record, place)[0]
    return round(seconds, 3) if math.isfinite(seconds) else None


def _check_resolution(record: Record, place: int, name: str, lines: list[Json], wanted: str) -> Check:
    settled_t, end_t = _life(record, place)
    called = [
        line["t"]
        for line in lines
        if line["result"]["verdict"]["resolution"] == wanted and line["t"] <= end_t
    ]
    found = _wrong_calls(lines, "resolution", f"not_{'worse' if wanted == 'better' else 'better'}")
    held = f"after {called[0] - settled_t:.2f} s" if called else ""
    return breaches(f"{name}: resolution is {wanted}", found + ["it never came"] * (not called), held)


def _check_warning(record: Record, place: int, name: str, condition: str) -> Check:
    settled_t, end_t = _life(record, place)
    shown = any(
        word in warning.partition(":")[0]
        for line in record.results_during(settled_t, end_t)
        for warning in line["result"]["warnings"]
        for word in _WARNING_WORDS[condition]
    )
    return breaches(f"{name}: a warning about {condition}", ["none was shown"] * (not shown))
