"""Plays one run of a case, and notes what a viewer who never looks away would have seen.

Without `every_look` the viewer does look away from a real change, once its verdicts have stood for `WATCHED_ON_S`.
"""

import math
from dataclasses import dataclass, field, replace

import numpy as np

from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import Setting, true_hit_rate
from benchmarks.verdicts.looking import BUSY_S, SETTLE_S, WatchedShift
from benchmarks.verdicts.shift import Shift

METRICS = ("hit_rate", "index_rate", "yield_", "resolution")
WATCHED_ON_S = 1.0
STEP_MATCH_S = 2.0  # A report of a step is true if the jet stepped this near to the time that it gives.


@dataclass
class Change:
    before: Setting
    after: Setting
    called_s: dict[str, float] = field(
        default_factory=dict
    )  # When each real change was first called rightly.
    wrong: set[str] = field(default_factory=set)  # Metrics that ever had a wrong verdict.
    uncovered: set[str] = field(default_factory=set)  # Metrics whose interval ever missed the truth.
    # Metrics whose limits of the change ever missed the true one.
    change_uncovered: set[str] = field(default_factory=set)
    withdrawn: set[str] = field(default_factory=set)  # Metrics whose right call was ever taken back.
    remade: bool = False  # One of those was made again.
    given_up: bool = False  # A verdict said that waiting would not help.
    called_anyway: bool = False  # The yield got a direction after that.
    chances: list[float] = field(
        default_factory=list
    )  # That the yield is better, at each look that gave one.
    seconds: float = 0.0
    wrong_s: float = math.inf  # When the first wrong verdict came.
    # For each step of the jet that was twofold or more: the time until it was reported. Then the reports of no step.
    steps_s: list[float] = field(default_factory=list)
    false_steps: int = 0

    def time_s(self, metric: str) -> float:
        return self.called_s.get(metric, math.inf)

    def due(self, metric: str) -> str | None:
        """The direction of the true change, if there is one."""
        ratio = _nominal(self.after)[metric] / _nominal(self.before)[metric]
        if math.isclose(ratio, 1):
            return None
        return "better" if (ratio > 1) != (metric == "resolution") else "worse"


def play(
    case: Case,
    run: int,
    seed: int,
    at_hutch: bool = True,
    every_look: bool = False,
    direct: bool = False,
    sparing: bool = False,
) -> list[Change]:
    """`direct` leaves out the fold, the scheduler and the hutch, if the case tests only the jet."""
    shift, setting, random = begin(case, run, seed, at_hutch, every_look, direct, sparing)
    for _ in range(1 + case.least_quiet_moves + run % (case.quiet_moves + 1)):
        for _ in shift.run(setting):
            pass
    changes = []
    for _ in range(case.changes_a_run):
        changes.append(Change(setting, setting := case.step(setting, random)))
        watch(shift, changes[-1])
    return changes


def begin(
    case: Case, run: int, seed: int, at_hutch: bool, every_look: bool, direct: bool, sparing: bool
) -> tuple[WatchedShift, Setting, np.random.Generator]:
    """A shift that has had no stay yet, its first setting, and the generator for its moves."""
    random = np.random.default_rng([seed, run, *case.name.encode()])
    shift_seed = int(random.integers(1 << 62))
    if direct and case.tests_only_the_jet:
        shift = DirectShift(shift_seed, case.rate_hz, every_look, case.declared_s)
    else:
        shift = Shift(case.indexer, shift_seed, case.rate_hz, at_hutch, every_look, case.declared_s)
    shift.watching, shift.sparing = every_look, sparing
    return shift, replace(case.start, hit_prob=case.hit_probs[run % len(case.hit_probs)]), random


def watch(shift: WatchedShift, change: Change) -> None:
    due = {metric: change.due(metric) for metric in METRICS}
    truths = _metrics(true_hit_rate(change.after), change.after)
    before, after = (_metrics(true_hit_rate(it), it) for it in (change.before, change.after))
    reported: dict[int, float] = {}
    shift.watching = True
    for time_s, report in shift.run(change.after):
        change.seconds = time_s
        change.called_anyway |= change.given_up and report.verdict.yield_ in ("better", "worse")
        change.given_up |= "Waiting will not help" in report.verdict.detail
        if report.verdict.chance_better is not None:
            change.chances.append(report.verdict.chance_better)
        for step in report.jet_steps:
            reported.setdefault(step.frame, time_s)
        intervals = (report.hit_rate, report.index_rate, report.yield_, report.resolution_a)
        for metric, interval in zip(METRICS, intervals, strict=True):
            call = getattr(report.verdict, metric)
            if call != due[metric] and metric in change.called_s:
                change.withdrawn.add(metric)
            if call == due[metric]:
                change.remade |= metric in change.withdrawn
                change.called_s.setdefault(metric, time_s)
            elif call in ("better", "worse") or (call == "same" and due[metric]):
                change.wrong.add(metric)
                change.wrong_s = min(change.wrong_s, time_s)
            limits = report.verdict.change.get(metric.rstrip("_"))
            if limits and not limits.low <= after[metric] / before[metric] <= limits.high:
                change.change_uncovered.add(metric)
            truth = truths[metric] * (shift.running_share(time_s) if metric in ("hit_rate", "yield_") else 1)
            if interval and not interval.low <= truth <= interval.high:
                change.uncovered.add(metric)
        # A move that leaves the yield alone is watched throughout.
        called_s = [change.time_s(metric) for metric in METRICS if due[metric]]
        shift.watching = shift.every_look or not due["yield_"] or time_s < max(called_s) + WATCHED_ON_S
    news = {(frame - shift.first_frame) / shift.grid.rate_hz: time_s for frame, time_s in reported.items()}
    change.false_steps = sum(
        all(abs(at_s - true_s) > STEP_MATCH_S for true_s, _ in shift.steps) for at_s in news
    )
    for true_s, factor in shift.steps:
        if not 0.501 < factor < 1.999 and STEP_MATCH_S < true_s < change.seconds - BUSY_S:
            times_s = [time_s for at_s, time_s in news.items() if abs(at_s - true_s) <= STEP_MATCH_S]
            change.steps_s.append(min(times_s, default=math.inf) - SETTLE_S - true_s)


def _nominal(setting: Setting) -> dict[str, float]:
    return _metrics(setting.hit_prob, setting)


def _metrics(hit_rate: float, setting: Setting) -> dict[str, float]:
    values = (hit_rate, setting.index_prob, hit_rate * setting.index_prob, setting.resolution_a)
    return dict(zip(METRICS, values, strict=True))
