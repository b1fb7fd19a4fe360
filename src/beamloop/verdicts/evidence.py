"""All that verdicts need of one epoch, in a few kilobytes, and the comparison of two epochs.

Evidence is a pure function of the epoch's tallies, its unanswered hits and what earlier epochs taught about the wander.
So a verdict is withdrawn as soon as the data stop supporting it, and any ledger that holds the same records agrees.
"""

import math
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.records import Table
from beamloop.model.results import Call, Interval, Verdict
from beamloop.verdicts.estimate import Estimate, Standard
from beamloop.verdicts.headline import headline
from beamloop.verdicts.loss import Delivery, suspect_share
from beamloop.verdicts.moves import Memory
from beamloop.verdicts.outcomes import Outcomes
from beamloop.verdicts.rates import study_jet
from beamloop.verdicts.wander import CRYSTALS, JET, Floats

# The four metrics share one allowance of 5% false verdicts. Most of it goes to the hit rate, which comes first.
STANDARDS = {
    "hit_rate": Standard(odds=15.0, effect=0.7),
    "index_rate": Standard(odds=100.0, effect=0.7),
    "yield": Standard(odds=30.0, effect=0.7),
    "resolution": Standard(odds=100.0, effect=0.15, higher_is_better=False),
}
# Once one of its two factors has been called, the change has an effect, and yield gets an allowance to itself.
YIELD_AFTER_A_FACTOR = Standard(odds=6.0, effect=0.7)

_FIRST_BELIEFS = {
    "hit_rate": JET.first_belief,
    "index_rate": CRYSTALS.first_belief,
    "resolution": CRYSTALS.first_belief,
}


@dataclass(frozen=True, slots=True)
class Evidence:
    estimates: dict[str, Estimate] = field(default_factory=dict)  # Only the metrics that have data.
    beliefs: dict[str, Floats] = field(default_factory=lambda: _FIRST_BELIEFS)
    deceptive: float = 0.0  # See `moves.Memory`.
    repeat: float = 0.5  # See `rates.Jet`.
    delivery: Delivery = field(default_factory=Delivery)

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


def upgrade(data: bytes) -> bytes:
    """Encoded evidence of release 0.1.0, which knew no lanes and no feared mixture."""
    old = msgspec.msgpack.decode(data)
    for estimate in old["estimates"].values():
        estimate["errors"].append(estimate["errors"][1])
    hit_rate = math.exp(old["estimates"]["hit_rate"]["log_value"]) if old["estimates"] else 0.0
    old["delivery"] = Delivery(hit_rate, old.pop("scattered"))
    return msgspec.msgpack.encode(old, enc_hook=np.ndarray.tobytes)


def weigh(tallies: Table, sent: Table, earlier: Evidence, slice_s: float) -> Evidence:
    """`earlier` is the evidence of the steady epoch before, or an empty one."""
    memory = Memory(earlier.beliefs["hit_rate"], earlier.deceptive)
    jet = study_jet(tallies, memory, earlier.repeat, slice_s)
    if jet is None:
        return Evidence(beliefs=earlier.beliefs, deceptive=earlier.deceptive, repeat=earlier.repeat)
    outcomes = Outcomes(tallies, sent, jet, slice_s)
    index_rate, resolution = (
        outcomes.index_rate(CRYSTALS.after_move(earlier.beliefs["index_rate"])),
        outcomes.resolution(CRYSTALS.after_move(earlier.beliefs["resolution"])),
    )
    estimates = {"hit_rate": jet.hit_rate}
    if index_rate.estimate:
        estimates |= {"index_rate": index_rate.estimate, "yield": jet.hit_rate.times(index_rate.estimate)}
    elif jet.hit_rate.none_seen:
        estimates["yield"] = jet.hit_rate  # No yield can exceed the hit rate.
    if resolution.estimate:
        estimates["resolution"] = resolution.estimate
    beliefs = {
        "hit_rate": jet.memory.belief,
        "index_rate": index_rate.belief,
        "resolution": resolution.belief,
    }
    return Evidence(estimates, beliefs, jet.memory.deceptive, jet.repeat, jet.delivery)


def judge(evidence: Evidence, reference: Evidence, standing: Verdict, config: VerdictConfig) -> Verdict:
    """Is the epoch of `evidence` better than epoch `standing.against`, whose evidence is `reference`?

    `standing` is the last verdict on the same pair. Its calls are kept while the evidence still leans their way.
    """
    excess = suspect_share(evidence.delivery, reference.delivery)
    reference_excess = suspect_share(reference.delivery, evidence.delivery)
    calls: dict[str, Call] = dict.fromkeys(STANDARDS, "undecided")
    change = {}
    for metric, standard in STANDARDS.items():
        if metric in evidence.estimates and metric in reference.estimates:
            if metric == "yield" and {calls["hit_rate"], calls["index_rate"]} & {"better", "worse"}:
                standard = YIELD_AFTER_A_FACTOR
            margin = config.resolution_margin if metric == "resolution" else config.rate_margin
            new = evidence.estimates[metric].with_scattered_share(excess)
            old = reference.estimates[metric].with_scattered_share(reference_excess)
            calls[metric], change[metric] = standard.call(new.over(old), margin, standing[metric])
    return Verdict(
        standing.against,
        calls["hit_rate"],
        calls["index_rate"],
        calls["yield"],
        calls["resolution"],
        headline=headline(calls["hit_rate"], calls["yield"], calls["resolution"]),
        change=change,
    )
