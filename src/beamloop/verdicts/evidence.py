"""All that verdicts need of one epoch, in a few kilobytes, and the comparison of two epochs.

Evidence is a pure function of the epoch's tallies, its unanswered hits and what earlier epochs taught about the wander.
So a verdict is withdrawn as soon as the data stop supporting it, and any ledger that holds the same records agrees.
"""

from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np

from beamloop.model.records import Table
from beamloop.model.results import Call, Interval, Verdict
from beamloop.verdicts import wander
from beamloop.verdicts.estimate import Estimate, Standard
from beamloop.verdicts.headline import headline
from beamloop.verdicts.outcomes import Outcomes
from beamloop.verdicts.rates import study_jet
from beamloop.verdicts.wander import Floats

# The four metrics share one allowance of 5% false verdicts. Most of it goes to the two that people wait for.
STANDARDS = {
    "hit_rate": Standard(odds=40, effect=0.7, margin=0.1),
    "index_rate": Standard(odds=100, effect=0.7, margin=0.1),
    "yield": Standard(odds=40, effect=0.7, margin=0.1),
    "resolution": Standard(odds=100, effect=0.15, margin=0.03, higher_is_better=False),
}

# What is believed of the wander before any data. Jets do wander. Crystal quality mostly does not.
_QUIET = wander.belief_from(np.where(wander.SIZES[0] == wander.SIZES, 30.0, 1.0))
FIRST_BELIEFS = {
    "hit_rate": wander.belief_from(np.ones(len(wander.SIZES))),
    "index_rate": _QUIET,
    "resolution": _QUIET,
}
FRESH_START = (
    0.05  # The chance that a move changes how a metric wanders, so that the past says nothing about it.
)


@dataclass(frozen=True, slots=True)
class Evidence:
    estimates: dict[str, Estimate] = field(default_factory=dict)  # Only the metrics that have data.
    beliefs: dict[str, Floats] = field(default_factory=lambda: FIRST_BELIEFS)
    scattered: float = 0.0  # Share of frames that went missing one by one.

    def interval(self, metric: str) -> Interval | None:
        if metric not in self.estimates:
            return None
        interval = STANDARDS[metric].interval(self.estimates[metric])
        if metric == "resolution":
            return interval
        if self.estimates[metric].none_seen:
            return Interval(0.0, 0.0, min(interval.high, 1.0))
        return Interval(*(min(share, 1.0) for share in (interval.value, interval.low, interval.high)))

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=np.ndarray.tobytes)

    @staticmethod
    def decode(data: bytes) -> "Evidence":
        def floats(_: type, buffer: Any) -> Floats:
            return np.frombuffer(buffer, np.float64).copy()

        return msgspec.msgpack.decode(data, type=Evidence, dec_hook=floats)


def weigh(tallies: Table, sent: Table, earlier: Evidence, slice_s: float) -> Evidence:
    """`earlier` is the evidence of the steady epoch before, or an empty one."""
    priors = {
        metric: (1 - FRESH_START) * earlier.beliefs[metric] + FRESH_START * first
        for metric, first in FIRST_BELIEFS.items()
    }
    jet = study_jet(tallies, priors["hit_rate"], slice_s)
    if jet is None:
        return Evidence(beliefs=earlier.beliefs)
    outcomes = Outcomes(tallies, sent, jet, slice_s)
    index_rate, resolution = (
        outcomes.index_rate(priors["index_rate"]),
        outcomes.resolution(priors["resolution"]),
    )
    estimates = {"hit_rate": jet.hit_rate}
    if index_rate.estimate:
        estimates |= {"index_rate": index_rate.estimate, "yield": jet.hit_rate.times(index_rate.estimate)}
    elif jet.hit_rate.none_seen:
        estimates["yield"] = jet.hit_rate  # No yield can exceed the hit rate.
    if resolution.estimate:
        estimates["resolution"] = resolution.estimate
    beliefs = {"hit_rate": jet.belief, "index_rate": index_rate.belief, "resolution": resolution.belief}
    return Evidence(estimates, beliefs, jet.scattered)


def judge(evidence: Evidence, reference: Evidence, against: int) -> Verdict:
    """Is the epoch of `evidence` better than epoch `against`, whose evidence is `reference`?"""
    # Loss that both epochs suffer alike cannot fake a change. Only the excess of one over the other can.
    common = min(evidence.scattered, reference.scattered)
    excess, reference_excess = (
        1 - common / each.scattered if each.scattered else 0.0 for each in (evidence, reference)
    )
    calls: dict[str, Call] = dict.fromkeys(STANDARDS, "undecided")
    change = {}
    for metric, standard in STANDARDS.items():
        if metric in evidence.estimates and metric in reference.estimates:
            new = evidence.estimates[metric].with_scattered_share(excess)
            old = reference.estimates[metric].with_scattered_share(reference_excess)
            change[metric] = standard.interval(new.times(old.inverse()))
            calls[metric] = standard.call(change[metric])
    return Verdict(
        against,
        calls["hit_rate"],
        calls["index_rate"],
        calls["yield"],
        calls["resolution"],
        headline=headline(calls["hit_rate"], calls["yield"], calls["resolution"]),
        change=change,
    )
