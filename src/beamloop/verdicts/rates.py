"""Estimates of the hit rate, and what the other metrics share with it."""

import math

import numpy as np
from scipy.special import betaincinv, ndtr

from beamloop.model.records import Table
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.loss import Delivery
from beamloop.verdicts.steps import Counts
from beamloop.verdicts.wander import Errors, Floats

# A slice with this much more scattered loss than is usual for its epoch is still arriving, and waits.
UNUSUAL_SCATTER = 0.05
EARLIER_HITS = 4  # What the epoch before says about repeated crystals counts as much as this many hits.

_TAIL = float(ndtr(-TYPICAL_DEVIATIONS))


def counting_limits(share: float, trials: float) -> tuple[float, float]:
    """Where the true share may lie, `TYPICAL_DEVIATIONS` out. Neither limit is ever 0."""
    successes = share * trials
    a, b = successes + 0.5, trials - successes + 0.5
    return float(betaincinv(a, b, _TAIL)), float(betaincinv(a, b, 1 - _TAIL))


def log_share(share: float, trials: float) -> float:
    return math.log(max(share, 0.25 / max(trials, 1.0)))


def variance_out_to(log_distance: float) -> float:
    return (log_distance / TYPICAL_DEVIATIONS) ** 2


def effective_count(weights: Floats) -> float:
    return float(weights.sum() ** 2 / (weights @ weights))


def hit_counts(tallies: Table, earlier_repeat: float) -> tuple[Counts, float]:
    """Also the chance that a frame shows the same crystal, or the same gap, as the one before."""
    frames, hits = tallies["frames"].astype(np.float64), tallies["hits"].astype(np.float64)
    if tallies["scattered"].max() > UNUSUAL_SCATTER:
        arriving = tallies["scattered"] > np.median(tallies["scattered"][frames > 0]) + UNUSUAL_SCATTER
        frames[arriving] = hits[arriving] = 0
    repeat = _repeat_chance(tallies, float(hits.sum() / frames.sum()), earlier_repeat)
    return Counts(hits, frames, (1 + repeat) / (1 - repeat)), repeat


def hit_rate(tallies: Table, counts: Counts, factors: Floats, errors: Errors) -> tuple[Estimate, Delivery]:
    """The hit rate of the frames that arrived, when each slice counts by its factor."""
    frames = factors * counts.trials
    total = float(frames.sum())
    rate = min(float(factors @ counts.events) / total, 1.0)
    independent = total**2 / float(factors @ frames)
    trials = independent / counts.dispersion
    blocked, scattered = (float(frames @ tallies[name]) / total for name in ("blocked", "scattered"))
    centre = log_share(rate, trials)
    low, high = counting_limits(rate, trials)
    below = Side(0.0, variance_out_to(centre - math.log(low)), -math.log1p(-scattered))
    above = Side(0.0, variance_out_to(math.log(high) - centre), math.log1p(scattered * math.expm1(-centre)))
    arrived = 1 - blocked - scattered
    lanes = (factors * (frames > 0)) @ tallies["lanes"] * (arrived / total)
    delivery = Delivery(math.exp(centre), scattered, blocked, independent / arrived, lanes)
    return Estimate(centre, below, above, errors, rate == 0), delivery


def _repeat_chance(tallies: Table, rate: float, earlier: float) -> float:
    """A crystal that stays in the beam gives a run of hits, which shows at once in pairs of neighbouring frames."""
    followed, repeats = int(tallies["followed"].sum()), int(tallies["repeats"].sum())
    excess, possible = repeats - rate * followed, (1 - rate) * followed
    return min(max(excess + EARLIER_HITS * earlier, 0) / (possible + EARLIER_HITS), 0.999)
