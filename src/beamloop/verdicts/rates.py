"""Estimates of the hit rate, and what the other metrics share with it."""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import betaincinv, ndtr

from beamloop.model.records import Table
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.loss import BLOCK_LOSS_FACTOR, Delivery
from beamloop.verdicts.moves import MOVES, Memory
from beamloop.verdicts.wander import JET, Floats

# A slice with this much more scattered loss than is usual for its epoch is still arriving, and waits.
UNUSUAL_SCATTER = 0.05
EARLIER_HITS = 4  # What the epoch before says about repeated crystals counts as much as this many hits.

_TAIL = float(ndtr(-TYPICAL_DEVIATIONS))


class Jet(NamedTuple):
    """What the edge alone says about an epoch."""

    hit_rate: Estimate
    memory: Memory
    repeat: float  # The chance that a frame shows the same crystal, or the same gap, as the one before.
    dispersion: float  # Variance of a count of hits, over what independent frames would give.
    delivery: Delivery
    hidden_hits: float  # Share of hits that the frames missing one by one could hide.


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


def share_series(successes: Floats, trials: Floats, dispersion: float) -> tuple[Floats, Floats]:
    """Each slice's share, relative to that of all slices, and its counting variance."""
    share = (successes.sum() + 0.5) / (trials.sum() + 1)
    with np.errstate(divide="ignore"):
        noise = dispersion * max(1 - share, 0.02) / (share * trials)
    return successes / (share * np.maximum(trials, 1)) - 1, noise


def study_jet(tallies: Table, earlier: Memory, earlier_repeat: float, slice_s: float) -> Jet | None:
    """None until there is a usable frame."""
    frames, hits = tallies["frames"].astype(np.float64), tallies["hits"].astype(np.float64)
    if not frames.any():
        return None
    if tallies["scattered"].max() > UNUSUAL_SCATTER:
        arriving = tallies["scattered"] > np.median(tallies["scattered"][frames > 0]) + UNUSUAL_SCATTER
        frames[arriving] = hits[arriving] = 0
    total = float(frames.sum())
    rate = float(hits.sum()) / total
    repeat = _repeat_chance(tallies, rate, earlier_repeat)
    dispersion = (1 + repeat) / (1 - repeat)
    likelihood = JET.likelihood(*share_series(hits, frames, dispersion), slice_s)
    blocked, scattered = (float(frames @ tallies[name]) / total for name in ("blocked", "scattered"))
    trials = total / dispersion
    centre = log_share(rate, trials)
    low, high = counting_limits(rate, trials)
    below = Side(
        -math.log1p(blocked * (1 / BLOCK_LOSS_FACTOR - 1)),
        variance_out_to(centre - math.log(low)),
        -math.log1p(-scattered),
    )
    above = Side(
        math.log1p(blocked * (BLOCK_LOSS_FACTOR - 1)),
        variance_out_to(math.log(high) - centre),
        math.log1p(scattered * math.expm1(-centre)),
    )
    error, memory = MOVES.learn(earlier, likelihood, rate * trials, effective_count(frames), slice_s)
    hidden_hits = scattered / (scattered + (1 - scattered) * math.exp(centre))
    captured = total / (1 - blocked - scattered)
    lanes = tallies["lanes"].sum(axis=0, where=frames[:, None] > 0) / captured
    delivery = Delivery(math.exp(centre), scattered, blocked, captured, lanes)
    return Jet(
        Estimate(centre, below, above, error, rate == 0), memory, repeat, dispersion, delivery, hidden_hits
    )


def _repeat_chance(tallies: Table, rate: float, earlier: float) -> float:
    """A crystal that stays in the beam gives a run of hits, which shows at once in pairs of neighbouring frames."""
    followed, repeats = int(tallies["followed"].sum()), int(tallies["repeats"].sum())
    excess, possible = repeats - rate * followed, (1 - rate) * followed
    return min(max(excess + EARLIER_HITS * earlier, 0) / (possible + EARLIER_HITS), 0.999)
