"""Compares like with like when the frames that arrived are not the same kinds of frame in both epochs.

Some pulses are richer than others, and a lane that goes dark may have carried just those. So frames are sorted into
*strata* in three ways: by lane, by their place in the pulse train, and by their number's remainder. The frames that did
arrive show how rich each stratum is, and a comparison is corrected for the difference between the two mixes of strata.
"""

from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.mixture import Floats

LANE_STRATA, SLOT_STRATA, PHASE_STRATA = 16, 24, 12
BOUNDS = np.cumsum([0, LANE_STRATA, SLOT_STRATA, PHASE_STRATA])  # Of each way of sorting, in one array.
STRATA = int(BOUNDS[-1])
# The rows of a tally's counts by stratum.
FRAMES, HITS, ANSWERED, INDEXED = range(4)
# Two slot strata for each doubling of the slot's number, which suits a train of any length.
_SLOT_STRATUM = np.minimum(2 * np.log2(np.arange(4096) + 1), SLOT_STRATA - 1).astype(np.int64)

COMPLETE_BELOW = 0.02  # A slice that misses less than this share of its frames has the full mix of strata.
MOST_CARRIED = 1000.0  # What earlier epochs showed of a stratum counts as no more events than this.
SURE_DEVIATIONS = 3.0
_SLICES_A_GROUP, _ROUNDS, _PRIOR_EVENTS = 10, 12, 2.0


class Profile(NamedTuple):
    """How the strata differ, in this epoch and the last few. Each array holds the hit rate, then the indexing rate."""

    richness: Floats = np.ones(2 * STRATA)  # Relative to the other strata.
    events: Floats = np.zeros(2 * STRATA)  # That a stratum of usual richness would have had.
    full_mix: Floats = np.zeros(STRATA)  # Where no frame is missing. Zeros if that has never been seen.


class Bias(NamedTuple):
    """What a difference between two mixes adds to the log ratio of a rate."""

    log_factor: float = 0.0
    variance: float = 0.0
    unlike: float = (
        0.0  # The share of events that has no counterpart in the other mix, if the strata surely differ.
    )


@kernel(nogil=False)
def strata_of(lane: int, slot: int, frame: int) -> tuple[int, int, int]:
    place = _SLOT_STRATUM[min(slot, len(_SLOT_STRATUM) - 1)]
    return lane % LANE_STRATA, BOUNDS[1] + place, BOUNDS[2] + frame % PHASE_STRATA


def learn_profile(tallies: Table, earlier: Profile) -> Profile:
    richness, events = _fit_richness(tallies, earlier.richness, np.minimum(earlier.events, MOST_CARRIED))
    complete = mix_of(tallies, (tallies["blocked"] < COMPLETE_BELOW).astype(np.float64))
    return Profile(richness, events, complete if complete.any() else earlier.full_mix)


@kernel(nogil=False)
def mix_of(tallies: Table, factors: Floats) -> Floats:
    """The share of each stratum among the frames, when each slice counts by its factor."""
    mix = np.zeros(STRATA)
    for index in range(len(tallies)):
        frames = tallies[index]["strata"][FRAMES]
        for stratum in range(STRATA):
            mix[stratum] += factors[index] * frames[stratum]
    return mix / max(mix[: BOUNDS[1]].sum(), 1e-300)


def exposures(tallies: Table, profile: Profile) -> Floats:
    """Each slice's frames, counted by their richness, so that a lane going dark does not look like a step."""
    # Lanes that only take over each other's frames change nothing.
    first_way = 0 if tallies["blocked"].max() >= COMPLETE_BELOW else 1
    return _exposures(tallies, profile.richness, first_way)


def bias_between(new: Floats, old: Floats, profile: Profile, missing: float, *, of_indexing: bool) -> Bias:
    """For two mixes of frames, from which the shares `missing` in all are absent."""
    rows = slice(STRATA, None) if of_indexing else slice(STRATA)
    weights = profile.richness[:STRATA] if of_indexing else np.ones(STRATA)
    return Bias(*_bias(new, old, weights, profile.richness[rows], profile.events[rows], missing))


@kernel(nogil=False)
def _bias(
    new: Floats, old: Floats, weights: Floats, richness: Floats, events: Floats, missing: float
) -> tuple[float, float, float]:
    """The three ways of sorting may all see the same loss, each in part. The one that sees most is taken."""
    largest, variance, unlike = 0.0, 0.0, 0.0
    for way in range(len(BOUNDS) - 1):
        here = slice(BOUNDS[way], BOUNDS[way + 1])
        a, b, rich = new[here] * weights[here], old[here] * weights[here], richness[here]
        # No more frames can have changed lanes to any effect than went missing.
        scale = min(2 * missing / max(np.abs(new[here] - old[here]).sum(), 1e-9), 1.0) if way == 0 else 1.0
        rate_a, rate_b = (a * rich).sum() / a.sum(), (b * rich).sum() / b.sum()
        shift = scale * (a * rich / (a * rich).sum() - b * rich / (b * rich).sum())
        log_factor = scale * np.log(rate_a / rate_b)
        if abs(log_factor) >= abs(largest):
            # A dark stratum is known only against the others, whose own error doubles the variance at most.
            largest, variance = log_factor, 2 * (shift**2 / (rich * events[here] + _PRIOR_EVENTS)).sum()
            unlike = np.abs(shift).sum() / 2 * (largest**2 > SURE_DEVIATIONS**2 * variance)
    return largest, variance, unlike


@kernel(nogil=False)
def _exposures(tallies: Table, richness: Floats, first_way: int) -> Floats:
    frames = tallies["frames"].astype(np.float64)
    best, widest = frames, 0.0
    for way in range(first_way, len(BOUNDS) - 1):
        counted = np.zeros(len(tallies))
        for index in range(len(tallies)):
            counts = tallies[index]["strata"][FRAMES]
            for stratum in range(BOUNDS[way], BOUNDS[way + 1]):
                counted[index] += counts[stratum] * richness[stratum]
        counted[:] = counted * (frames.sum() / max(counted.sum(), 1e-9))
        spread = np.sum(np.square(counted - frames))
        if spread > widest:
            best, widest = counted, spread
    return best


@kernel()
def _fit_richness(tallies: Table, carried: Floats, carried_events: Floats) -> tuple[Floats, Floats]:
    """Proportional fitting of a table of time by stratum, so that a change of the jet is not blamed on a stratum.

    What earlier epochs showed is one more row of the table.
    """
    groups = np.zeros((len(tallies) // _SLICES_A_GROUP + 2, 4, STRATA))
    for index in range(len(tallies)):
        counts, group = tallies[index]["strata"], groups[index // _SLICES_A_GROUP]
        for row in range(4):
            for stratum in range(STRATA):
                group[row, stratum] += counts[row, stratum]
    richness, expected = carried.copy(), np.zeros(2 * STRATA)
    for rate in range(2):
        trials, events, offset = groups[:, 2 * rate], groups[:, 2 * rate + 1], rate * STRATA
        trials[-1] = carried_events[offset : offset + STRATA]
        events[-1] = trials[-1] * carried[offset : offset + STRATA]
        rich, usual, seen = richness[offset:], expected[offset:], events.sum(axis=0)
        totals = events[:, : BOUNDS[1]].sum(axis=1)
        for way in range(len(BOUNDS) - 1):
            strata = range(BOUNDS[way], BOUNDS[way + 1])
            totals[-1] = events[-1, BOUNDS[way] : BOUNDS[way + 1]].sum()
            for _ in range(_ROUNDS):
                usual[BOUNDS[way] : BOUNDS[way + 1]] = 0
                for row in range(len(groups)):
                    exposure = 1e-300
                    for stratum in strata:
                        exposure += trials[row, stratum] * rich[stratum]
                    for stratum in strata:
                        usual[stratum] += trials[row, stratum] * (totals[row] / exposure)
                for stratum in strata:
                    rich[stratum] = (seen[stratum] + _PRIOR_EVENTS) / (usual[stratum] + _PRIOR_EVENTS)
    return richness, expected
