"""Plays one run of a case, and notes what a viewer who never looks away would have seen."""

import math
from dataclasses import dataclass, field, replace

import numpy as np

from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.jet import Setting, true_hit_rate
from benchmarks.verdicts.shift import Shift

METRICS = ("hit_rate", "index_rate", "yield_", "resolution")


@dataclass
class Change:
    before: Setting
    after: Setting
    called_s: dict[str, float] = field(
        default_factory=dict
    )  # When each real change was first called rightly.
    wrong: set[str] = field(default_factory=set)  # Metrics that ever had a wrong verdict.
    uncovered: set[str] = field(default_factory=set)  # Metrics whose interval ever missed the truth.

    def time_s(self, metric: str) -> float:
        return self.called_s.get(metric, math.inf)

    def due(self, metric: str) -> str | None:
        """The direction of the true change, if there is one."""
        ratio = _nominal(self.after)[metric] / _nominal(self.before)[metric]
        if math.isclose(ratio, 1):
            return None
        return "better" if (ratio > 1) != (metric == "resolution") else "worse"


def play(case: Case, run: int, seed: int) -> list[Change]:
    random = np.random.default_rng([seed, run, *case.name.encode()])
    shift = Shift(case.indexer, int(random.integers(1 << 62)), case.rate_hz)
    setting = replace(case.start, hit_prob=case.hit_probs[run % len(case.hit_probs)])
    for _ in range(1 + run % (case.quiet_moves + 1)):
        for _ in shift.run(setting):
            pass
    changes = []
    for _ in range(case.changes_a_run):
        changes.append(Change(setting, setting := case.step(setting, random)))
        watch(shift, changes[-1])
    return changes


def watch(shift: Shift, change: Change) -> None:
    due = {metric: change.due(metric) for metric in METRICS}
    truths = _metrics(true_hit_rate(change.after), change.after)
    for time_s, report in shift.run(change.after):
        intervals = (report.hit_rate, report.index_rate, report.yield_, report.resolution_a)
        for metric, interval in zip(METRICS, intervals, strict=True):
            call = getattr(report.verdict, metric)
            if call == due[metric]:
                change.called_s.setdefault(metric, time_s)
            elif call in ("better", "worse") or (call == "same" and due[metric]):
                change.wrong.add(metric)
            if interval and not interval.low <= truths[metric] <= interval.high:
                change.uncovered.add(metric)


def _nominal(setting: Setting) -> dict[str, float]:
    return _metrics(setting.hit_prob, setting)


def _metrics(hit_rate: float, setting: Setting) -> dict[str, float]:
    values = (hit_rate, setting.index_prob, hit_rate * setting.index_prob, setting.resolution_a)
    return dict(zip(METRICS, values, strict=True))
