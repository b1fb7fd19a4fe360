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
from beamloop.verdicts.outcomes import Outcomes
from beamloop.verdicts.rates import BLOCK_LOSS_FACTOR, study_jet
from beamloop.verdicts.wander import CRYSTALS, JET, Floats

# The four metrics share one allowance of 5% false verdicts. Most of it goes to the two that people wait for.
STANDARDS = {
    "hit_rate": Standard(odds=25.0, effect=0.7),
    "index_rate": Standard(odds=100.0, effect=0.7),
    "yield": Standard(odds=25.0, effect=0.7),
    "resolution": Standard(odds=100.0, effect=0.15, higher_is_better=False),
}

BLIND_LOSS = 2.0  # Times the hit rate. See `_suspect_shares`.

_MODELS = {"hit_rate": JET, "index_rate": CRYSTALS, "resolution": CRYSTALS}
_FIRST_BELIEFS = {metric: model.first_belief for metric, model in _MODELS.items()}


@dataclass(frozen=True, slots=True)
class Evidence:
    estimates: dict[str, Estimate] = field(default_factory=dict)  # Only the metrics that have data.
    beliefs: dict[str, Floats] = field(default_factory=lambda: _FIRST_BELIEFS)
    repeat: float = 0.5  # See `rates.Jet`.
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
    priors = {metric: model.after_move(earlier.beliefs[metric]) for metric, model in _MODELS.items()}
    jet = study_jet(tallies, priors["hit_rate"], earlier.repeat, slice_s)
    if jet is None:
        return Evidence(beliefs=earlier.beliefs, repeat=earlier.repeat)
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
    return Evidence(estimates, beliefs, jet.repeat, jet.scattered)


def _suspect_shares(evidence: Evidence, reference: Evidence) -> tuple[float, float]:
    """How much of each epoch's scattered loss could fake a change, by having picked hits.

    Loss that both suffer alike cannot. Nor can a loss far beyond all the hits that either has: that is mostly
    blanks, so it is a lane's, and counts like a loss in blocks.
    """
    pair = evidence, reference
    if not all(each.estimates for each in pair):
        return 0.0, 0.0
    common = min(each.scattered for each in pair)
    rates = [math.exp(each.estimates["hit_rate"].log_value) for each in pair]
    shares = []
    for each, rate in zip(pair, rates, strict=True):
        excess = each.scattered - common
        suspect = (
            excess * (BLOCK_LOSS_FACTOR - 1) * rate if each.scattered > BLIND_LOSS * max(rates) else excess
        )
        shares.append(suspect / each.scattered if excess else 0.0)
    return shares[0], shares[1]


def judge(evidence: Evidence, reference: Evidence, standing: Verdict, config: VerdictConfig) -> Verdict:
    """Is the epoch of `evidence` better than epoch `standing.against`, whose evidence is `reference`?

    `standing` is the last verdict on the same pair. Its calls are kept while the evidence still leans their way.
    """
    excess, reference_excess = _suspect_shares(evidence, reference)
    calls: dict[str, Call] = dict.fromkeys(STANDARDS, "undecided")
    change = {}
    for metric, standard in STANDARDS.items():
        if metric in evidence.estimates and metric in reference.estimates:
            margin = config.resolution_margin if metric == "resolution" else config.rate_margin
            new = evidence.estimates[metric].with_scattered_share(excess)
            old = reference.estimates[metric].with_scattered_share(reference_excess)
            calls[metric], change[metric] = standard.call(new.times(old.inverse()), margin, standing[metric])
    return Verdict(
        standing.against,
        calls["hit_rate"],
        calls["index_rate"],
        calls["yield"],
        calls["resolution"],
        headline=headline(calls["hit_rate"], calls["yield"], calls["resolution"]),
        change=change,
    )
