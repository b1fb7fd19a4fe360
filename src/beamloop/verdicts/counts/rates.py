"""Estimates of the hit rate, and what the other metrics share with it."""

import math

import numpy as np
from msgspec.structs import replace
from scipy.special import betaincinv, ndtr

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.loss import Delivery
from beamloop.verdicts.counts.tally import LANES
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.jet.steps import Counts
from beamloop.verdicts.mixture import Errors, Floats

# A slice is still arriving, and waits, if its scattered loss is over twice the usual one and this many frames more.
UNUSUAL_FRAMES = 3.5
# At a low frame rate, a loss that picks hits can empty whole slices. This many frames in a row are an outage.
OUTAGE_FRAMES = 12
EARLIER_HITS = 4  # What the epoch before says about repeated crystals counts as much as this many hits.

_TAIL = float(ndtr(-TYPICAL_DEVIATIONS))


def counting_limit(share: float, trials: float, *, upper: bool) -> float:
    """Where the true share may lie, `TYPICAL_DEVIATIONS` out. Neither limit is ever 0."""
    successes = share * trials
    return float(betaincinv(successes + 0.5, trials - successes + 0.5, 1 - _TAIL if upper else _TAIL))


def log_share(share: float, trials: float) -> float:
    return math.log(max(share, 0.25 / max(trials, 1.0)))


def variance_out_to(log_distance: float) -> float:
    return (log_distance / TYPICAL_DEVIATIONS) ** 2


def yield_from(hit_rate: Estimate, index_rate: Estimate) -> Estimate:
    """Their product, with an upper limit that holds for few hits too.

    Upwards, a small count's errors fall off faster than normal ones. So two of them together reach further than the
    root of their squares. The term that allows for this vanishes as hits grow: see journal/yield-from-few-hits.md.
    """
    hits, indexing = (math.sqrt(each.above.variance) for each in (hit_rate, index_rate))
    overlap = min(TYPICAL_DEVIATIONS * hits / 3, 1.0)
    product = hit_rate.times(index_rate)
    return replace(product, above=product.above.plus(Side(0.0, 2 * overlap * hits * indexing, 0.0)))


def hit_counts(tallies: Table, earlier_repeat: float) -> tuple[Counts, float]:
    """Also the chance that a frame shows the same crystal, or the same gap, as the one before."""
    frames, hits = tallies["frames"].astype(np.float64), tallies["hits"].astype(np.float64)
    if tallies["scattered"].any():
        suspects = tallies["scattered"] * _captured(tallies)
        arriving = suspects > 2 * np.median(suspects[frames > 0]) + UNUSUAL_FRAMES
        frames[arriving] = hits[arriving] = 0
    repeat = _repeat_chance(tallies, float(hits.sum() / frames.sum()), earlier_repeat)
    return Counts(hits, frames, (1 + repeat) / (1 - repeat)), repeat


def hit_rate(tallies: Table, counts: Counts, factors: Floats, errors: Errors) -> tuple[Estimate, Delivery]:
    """The hit rate of the frames that arrived, when each slice counts by its factor."""
    rate, independent, blocked, scattered, lanes = _weighted(tallies, counts.events, counts.trials, factors)
    trials = independent / counts.dispersion
    centre = log_share(rate, trials)
    low, high = counting_limit(rate, trials, upper=False), counting_limit(rate, trials, upper=True)
    # Frames that are missing whatever was in them say nothing either way, so the share is of the others.
    picked = scattered / (1 - blocked)
    below = Side(0.0, variance_out_to(centre - math.log(low)), -math.log1p(-picked))
    above = Side(0.0, variance_out_to(math.log(high) - centre), math.log1p(picked * math.expm1(-centre)))
    delivery = Delivery(math.exp(centre), scattered, blocked, independent / (1 - blocked - scattered), lanes)
    return Estimate(centre, below, above, errors, rate == 0), delivery


@kernel(nogil=False)
def _weighted(
    tallies: Table, hits: Floats, frames: Floats, factors: Floats
) -> tuple[float, float, float, float, Floats]:
    """The hit rate, the number of frames of equal weight, the two shares that are missing, and each lane's share."""
    total = events = squares = blocked = 0.0
    lanes = np.zeros(LANES)
    for index in np.flatnonzero(frames):
        tally, factor = tallies[index], factors[index]
        weight = factor * frames[index]
        total, events, squares = total + weight, events + factor * hits[index], squares + factor * weight
        blocked += weight * tally["blocked"]
        for lane in range(LANES):
            lanes[lane] += factor * tally["lanes"][lane]
    # A slice that lost more has fewer frames left, so its loss counts by the frames that it should have had.
    captured = _captured(tallies) * factors * ((frames > 0) | (tallies["frames"] == 0))
    scattered = min((captured * tallies["scattered"]).sum() / captured.sum(), 0.999)
    blocked = min(blocked / total, 0.9999 - scattered)
    lanes *= (1 - blocked - scattered) / total
    return min(events / total, 1.0), total**2 / squares, blocked, scattered, lanes


@kernel(nogil=False)
def _captured(tallies: Table) -> Floats:
    """The frames with beam and jet that each slice would have without loss. None in an outage."""
    captured, is_empty = np.zeros(len(tallies)), np.zeros(len(tallies) + 1, np.bool_)
    for index in range(len(tallies)):
        arrived = 1 - tallies[index]["blocked"] - tallies[index]["scattered"]
        is_empty[index] = arrived < 1e-6
        captured[index] = tallies[index]["frames"] / max(arrived, 1e-6)
    size, run = captured.max(), 0
    for index in range(len(is_empty)):
        if not is_empty[index] and run * size < OUTAGE_FRAMES:
            captured[index - run : index] = size
        run = run + 1 if is_empty[index] else 0
    return captured


def _repeat_chance(tallies: Table, rate: float, earlier: float) -> float:
    """A crystal that stays in the beam gives a run of hits, which shows at once in pairs of neighbouring frames."""
    followed, repeats = int(tallies["followed"].sum()), int(tallies["repeats"].sum())
    excess, possible = repeats - rate * followed, (1 - rate) * followed
    return min(max(excess + EARLIER_HITS * earlier, 0) / (possible + EARLIER_HITS), 0.999)
