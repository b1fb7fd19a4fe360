"""The model behind every verdict: the level that a metric has at a move, given the slices on one side of it.

On the log scale, the slices are

    level + drift + wander + counting noise + at most one event.

An event is an upset that holds and ends, one that decays, one that swells first, one of no particular shape, or a step
of the jet that looks like the end of an upset. Events lie within the move's `UpsetBound`, so a knob that cannot
touch the jet has none.

Slices are joined into bins that widen away from the move, and the filters of `wander` run through them towards it. Each
kind of noise and of event then has its own estimate of the level, and a weight by Bayes' rule. There are two sets of
weights: a real change is *expected* to come without an event, while a move without effect is *feared* to have one. So
a call waits by itself for as long as some event could explain the slices. journal/one-model-for-verdicts.md gives the
reasons for the constants.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.jet.steps import SHORTEST_PART_S, STEP_VARIANCE, Linearised
from beamloop.verdicts.jet.upset import FIRST_SWELL_KIND, HEIGHTS, KIND_VARIANCES, UpsetBound, first_kind_like
from beamloop.verdicts.jet.wander import Series, WanderModel
from beamloop.verdicts.mixture import Errors, Floats

_EDGES = np.unique(np.round(1.25 ** np.arange(70)).astype(np.int64))  # In slices from the move.
NEGLIGIBLE = 1e-4  # A kind of noise is left out if neither the past nor this stay gives it this weight.

# The weights of an event, where a stay without one has 1: expected, and feared with an ordinary and a large height.
_HOLD = 0.002, 0.1, 0.02  # For each bin at whose end it may end.
_LONGEST_HOLD = 0.002, 1.0, 0.2, 0.1  # It may also stop the hits altogether, which is a third height.
_HEIGHTS = *HEIGHTS, 6.0
_STEP = 0.004, 0.015, 0.015  # For each second. One right beside the move counts as part of that move.
# By time constant, as a share of the bound's reach.
_DECAYS = dict.fromkeys([0.015, 0.04, 0.1], (0.01, 0.1, 0.04)) | {
    0.25: (0.01, 0.08, 0.04),
    0.5: (0.004, 0.02, 0.02),
}
# Those that outlast the bound: a guess, a declaration that may be too short, or a measurement.
_BEYOND_A_GUESS = {0.75: (0.002, 0.1, 0.015), 1.5: (0.0005, 0.15, 0.0025)}
_BEYOND_A_DECLARATION = {0.75: (0.05, 0.06, 0.06), 2.5: (0.001, 0.7, 0.005)}
_BEYOND_A_MEASUREMENT = {0.75: (0.02, 0.03, 0.03)}
_SWELLS = dict.fromkeys([0.12, 0.23, 0.35], (0.002, 0.1, 0.1))  # By the time of their peak, likewise.
_SWELLS_BEYOND_A_DECLARATION = dict.fromkeys([0.6, 1.2], (0.001, 0.02, 0.002))
_SHAPELESS = 0.005, 0.2
HIDING_VARIANCE = STEP_VARIANCE / 4**2  # Of counting. It hides half of the steps.
SHORTEST_DECAY = 4  # In slices. A hold stands in for a quicker one.
SHORTEST_SWELL_S = 0.45  # A decay stands in for one that peaks sooner.
SHAPELESS_VARIANCE = 0.4**2  # That an upset of no particular shape adds to each bin.


class Level(NamedTuple):
    """A row for each event, of which the first is none, and a column for each kind of noise."""

    slices: Linearised
    expected: Floats
    feared: Floats
    centres: Floats
    variances: Floats
    events: "Events"
    upset_slices: int  # For so many slices the move has more likely upset the metric than not.

    def errors(self, weights: Floats, scale: float, step_rate: float) -> Errors:
        """Of an average of the slices with these weights, apart from its counting error. `scale` is the metric's.

        Where counts are few, the jet may step among those slices without showing it. `step_rate` says how often that is
        feared for each slice.
        """
        (values, noise), _, smooth = self.slices
        average, counting, distance = _average(*map(np.ascontiguousarray, (values, noise, smooth, weights)))
        centres, variances = average - self.centres, np.maximum(self.variances - counting, 0.0)
        errors = Errors.of(
            self.expected.ravel(), self.feared.ravel(), scale * centres.ravel(), scale**2 * variances.ravel()
        )
        unseen = step_rate * distance * counting**2 / (counting**2 + HIDING_VARIANCE**2)
        return errors.fearing(unseen, STEP_VARIANCE) if unseen > NEGLIGIBLE else errors


class Grid(NamedTuple):
    """The kinds of noise that a metric may have, as weights for the points of its model's grid."""

    model: WanderModel
    expected: Floats
    feared: Floats
    # What the filters believe after these same slices.
    learnt: Floats
    habits: Floats = np.zeros(
        len(KIND_VARIANCES)
    )  # What recent moves add to the weight of each kind of upset.


def level_at_move(
    grid: Grid,
    slices: Linearised,
    trials: Floats,
    slice_s: float,
    bound: UpsetBound,
    steps: Sequence[int] = (),
) -> Level:
    """The slices are in order of their distance from the move. `steps` are the places of jumps among them."""
    size, reach = len(trials), round(bound.reach_s / slice_s)
    inner = {
        edge for edge in (*_EDGES[: _EDGES.searchsorted(size)].tolist(), reach, *steps) if 0 < edge < size
    }
    edges = np.array([0, *sorted(inner), size])
    values, noise = map(np.ascontiguousarray, slices.series)
    bins = Series(*_binned(values, noise, np.ascontiguousarray(trials), edges))
    widths_s = (edges[1:] - edges[:-1]) * slice_s
    points = np.flatnonzero(np.maximum(grid.feared, grid.learnt) > NEGLIGIBLE)
    events = _events(tuple(edges.tolist()), reach, bound, slice_s)
    fit = shapeless = grid.model.towards_the_move(bins, widths_s, events.shapes, points)
    if reach:
        blurred = Series(bins.values, bins.noise + SHAPELESS_VARIANCE * (edges[:-1] < reach))
        shapeless = grid.model.towards_the_move(blurred, widths_s, events.shapes[:0], points)
    likelihood, centres, variances = _fit_events(
        *fit, *shapeless[:3], events.shape_of, events.priors, events.step_at
    )
    expected, feared = _weigh_events(
        likelihood,
        np.array([it[points] for it in (grid.expected, grid.feared, grid.learnt, grid.model.calmness)]),
        events.expected,
        grid.habits[events.kind],
        events.feared,
        events.is_slow,
        grid.model.fear,
    )
    by_length = expected.sum(axis=1)[events.order].cumsum()
    upset_slices = int(events.lengths[events.order[by_length.searchsorted(0.5)]])
    return Level(slices, expected, feared, centres, variances, events, upset_slices)


@kernel(nogil=False)
def _fit_events(
    log_likelihood: Floats,
    level: Floats,
    variance: Floats,
    scores: Floats,
    information: Floats,
    shape_levels: Floats,
    shapeless_log_likelihood: Floats,
    shapeless_level: Floats,
    shapeless_variance: Floats,
    shape_of: Table,
    priors: Floats,
    step_at: Floats,
) -> tuple[Floats, Floats, Floats]:
    """For each event and each kind of noise: the likelihood, the level, and the variance of that.

    The likelihoods lack a factor for each kind of noise.
    """
    found = np.empty((4, len(shape_of), len(level)))
    likelihood, centres, variances, narrowings = found[0], found[1], found[2], found[3]
    for event, shape in enumerate(shape_of):
        for g in range(len(level)):
            narrowings[event, g] = 1 / (1 + priors[event] * information[shape, g])
            of_height = priors[event] * narrowings[event, g]
            # The filter's level holds a part of an upset, which is taken out. After a step it lacks the rest of it.
            height, held = scores[shape, g] * of_height, shape_levels[shape, g] - (step_at[event] > 0)
            likelihood[event, g] = log_likelihood[g] + scores[shape, g] * height / 2
            centres[event, g], variances[event, g] = (
                level[g] - height * held,
                variance[g] + of_height * held**2,
            )
    # The last event is the upset of no particular shape, if there may be any.
    for g in range(len(level)):
        likelihood[-1, g] = shapeless_log_likelihood[g]
        centres[-1, g], variances[-1, g] = shapeless_level[g], shapeless_variance[g]
    for g in range(len(level)):
        peak = likelihood[:, g].max()
        for event in range(len(shape_of)):
            likelihood[event, g] = np.exp(likelihood[event, g] - peak) * np.sqrt(narrowings[event, g])
    return likelihood, centres, variances


@kernel(nogil=False)
def _weigh_events(
    likelihood: Floats,
    of_noise: Floats,
    usual: Floats,
    habits: Floats,
    fears: Floats,
    is_slow: Table,
    fear: float,
) -> tuple[Floats, Floats]:
    """The weights that are expected, which add up to 1, and those that are feared."""
    expected, feared, total = np.empty_like(likelihood), np.empty_like(likelihood), 0.0
    for g in range(of_noise.shape[1]):
        prior, prior_feared, learnt, calmness = of_noise[:, g]
        of_point = 0.0
        for event in range(len(usual)):
            weight = usual[event] * (calmness if is_slow[event] else 1.0) + habits[event]
            # No stay tells a slow upset from a strong drift, so fearing both would silence most verdicts.
            most = max(fear * fears[event] * (fear * calmness if is_slow[event] else 1.0), weight)
            expected[event, g] = likelihood[event, g] * weight * prior
            feared[event, g] = likelihood[event, g] * (most * prior + weight * max(prior_feared - prior, 0.0))
            of_point += expected[event, g]
        # The single slices tell the kinds of noise apart better than the bins do.
        for event in range(len(usual)):
            expected[event, g] *= learnt / of_point
            feared[event, g] *= learnt / of_point
            total += expected[event, g]
    return expected / total, feared / total


@kernel(nogil=False)
def _binned(values: Floats, noise: Floats, trials: Floats, edges: Table) -> tuple[Floats, Floats]:
    means, variances = np.zeros(len(edges) - 1), np.full(len(edges) - 1, np.inf)
    for place in range(len(means)):
        total = weighted = squares = 0.0
        for index in range(edges[place], edges[place + 1]):
            if np.isfinite(noise[index]):
                total, weighted = total + trials[index], weighted + trials[index] * values[index]
                squares += trials[index] ** 2 * noise[index]
        if total:
            means[place], variances[place] = weighted / total, squares / total**2
    return means, variances


@kernel(nogil=False)
def _average(values: Floats, noise: Floats, smooth: Floats, weights: Floats) -> tuple[float, float, float]:
    """The log of a ratio of counts, its variance of counting, and the mean distance of its slices from the first."""
    total = shares = excess = squares = distance = 0.0
    for index in range(len(values)):
        if np.isfinite(noise[index]):
            share = weights[index] * np.exp(smooth[index])  # In such a ratio a slice counts by its rate too.
            total, shares, distance = (
                total + weights[index],
                shares + share,
                distance + index * weights[index],
            )
            excess += share * (values[index] - smooth[index])
            squares += share**2 * noise[index]
    return np.log(shares / total) + excess / shares, squares / shares**2, distance / total


class Events(NamedTuple):
    """`shapes` has a row for each shape and a column for each bin. The others have one entry for each event."""

    shapes: Floats
    shape_of: Table
    priors: Floats  # The variance of its height.
    expected: Floats
    feared: Floats
    step_at: Floats  # The first slice after a step of the jet. 0 for any other event.
    is_slow: Table
    kind: Table  # That of `upset` which is most like it. 0 unless it is a decay or a swell.
    lengths: Floats  # For so many slices it hides the level.
    order: Table  # By length.


@lru_cache(maxsize=256)
def _events(bin_edges: tuple[int, ...], reach: int, bound: UpsetBound, slice_s: float) -> Events:
    edges = np.array(bin_edges)
    shapes: list[Floats] = [np.zeros(len(edges) - 1)]
    rows: list[tuple[float, ...]] = [(0, 0.0, 1.0, 1.0, 0, 0, 0, 0)]

    def add(
        weights: tuple[float, ...], length: float, *, step_at: float = 0, is_slow: bool = False, kind: int = 0
    ) -> None:
        for place, (height, feared) in enumerate(zip(_HEIGHTS, weights[1:], strict=False)):
            rows.append(
                (
                    len(shapes) - 1,
                    height**2,
                    weights[0],
                    feared,
                    step_at,
                    is_slow,
                    kind and kind + place,
                    length,
                )
            )

    if reach:
        ends = edges[(edges > 0) & (edges <= reach)]
        for start, end in zip(edges, ends, strict=False):
            shapes.append((edges[:-1] < end).astype(float))
            add(_LONGEST_HOLD if end == ends[-1] else _HOLD, end)
            if bound.jet_may_step and end * slice_s >= SHORTEST_PART_S:
                add(tuple(weight * (end - start) * slice_s for weight in _STEP), 0, step_at=end)
        known = _BEYOND_A_MEASUREMENT if bound.risk else _BEYOND_A_DECLARATION
        for share, weights in (_DECAYS | (known if bound.is_known else _BEYOND_A_GUESS)).items():
            if (time := share * reach) < SHORTEST_DECAY:
                continue
            shapes.append(-np.diff(np.exp(-edges / time)) * time / np.diff(edges))
            add(
                weights,
                min(2 * time, reach),
                is_slow=share not in _DECAYS,
                kind=first_kind_like(time * slice_s),
            )
        is_declared = bound.is_known and not bound.risk
        for share, weights in (_SWELLS | (_SWELLS_BEYOND_A_DECLARATION if is_declared else {})).items():
            if share * reach * slice_s < SHORTEST_SWELL_S:
                continue
            ages = edges / (share * reach)
            shapes.append(-np.diff((1 + ages) * np.exp(1 - ages)) / np.diff(ages))
            add(weights, reach, kind=FIRST_SWELL_KIND)
        rows.append((0, 0.0, *_SHAPELESS, 0, 0, 0, reach))
    shape_of, priors, expected, feared, step_at, is_slow, kind, lengths = np.array(rows).T.copy()
    return Events(
        np.array(shapes),
        shape_of.astype(np.intp),
        priors,
        expected,
        feared,
        step_at,
        is_slow > 0,
        kind.astype(np.intp),
        lengths,
        lengths.argsort(),
    )
