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
from beamloop.verdicts.jet.steps import SHORTEST_PART_S, Linearised
from beamloop.verdicts.jet.upset import HEIGHTS, KIND_VARIANCES, UpsetBound, first_kind_like, fit_upsets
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
_BEYOND_A_GUESS = {0.75: (0.002, 1.0, 0.03)}
_BEYOND_A_DECLARATION = {0.75: (0.05, 0.06, 0.06), 2.5: (0.001, 0.55, 0.005)}
_BEYOND_A_MEASUREMENT = {0.75: (0.02, 0.03, 0.03)}
_SWELLS = dict.fromkeys([0.12, 0.23, 0.35], (0.002, 0.1, 0.1))  # By the time of their peak, likewise.
_SHAPELESS = 0.005, 0.2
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

    def errors(self, weights: Floats, scale: float) -> Errors:
        """Of an average of the slices with these weights, apart from its counting error. `scale` is the metric's."""
        (values, noise), _, smooth = self.slices
        seen = np.isfinite(noise) & (weights > 0)
        # It is the log of a ratio of counts, in which a slice counts by its rate too.
        shares = weights[seen] * np.exp(smooth[seen])
        log_mean, shares = np.log(shares.sum() / weights[seen].sum()), shares / shares.sum()
        average, counting = log_mean + shares.dot((values - smooth)[seen]), (shares**2).dot(noise[seen])
        centres, variances = average - self.centres, np.maximum(self.variances - counting, 0.0)
        return Errors.of(
            self.expected.ravel(), self.feared.ravel(), scale * centres.ravel(), scale**2 * variances.ravel()
        )


class Grid(NamedTuple):
    """The kinds of noise that a metric may have, as weights for the points of its model's grid."""

    model: WanderModel
    expected: Floats
    feared: Floats
    # What the filters believe after these same slices.
    learnt: Floats
    habits: Floats = np.zeros(
        len(KIND_VARIANCES)
    )  # What recent moves add to the weight of each kind of decay.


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
    bins, widths_s = _binned(slices.series, trials, edges), np.diff(edges) * slice_s
    points = np.flatnonzero(np.maximum(grid.feared, grid.learnt) > NEGLIGIBLE)
    events = _events(tuple(edges.tolist()), reach, bound, slice_s)
    fit = grid.model.towards_the_move(bins, widths_s, events.shapes, points)
    upsets = fit_upsets(
        fit.log_likelihood, fit.scores[events.shape_of], fit.information[events.shape_of], events.priors
    )
    # The filter's level holds a part of an upset, which is taken out. After a step it lacks the rest of that step.
    held = fit.shape_levels[events.shape_of] - (events.step_at > 0)[:, None]
    log_likelihood, centres = upsets.log_likelihood, fit.level - upsets.heights * held
    variances = fit.variance + upsets.variances * held**2
    if reach:  # The last row is the upset of no particular shape.
        blurred = Series(bins.values, bins.noise + SHAPELESS_VARIANCE * (edges[:-1] < reach))
        fit = grid.model.towards_the_move(blurred, widths_s, events.shapes[:0], points)
        log_likelihood[-1], centres[-1], variances[-1] = fit.log_likelihood, fit.level, fit.variance
    likelihood = np.exp(log_likelihood - log_likelihood.max())
    calmness = np.where(events.is_slow[:, None], grid.model.calmness[points], 1.0)
    usual = events.expected[:, None] * calmness + grid.habits[events.kind][:, None]
    # The single slices tell the kinds of noise apart better than the bins do.
    likelihood *= grid.learnt[points] / ((likelihood * usual).sum(axis=0) * grid.expected[points] + 1e-200)
    expected = likelihood * usual * grid.expected[points]
    # No stay tells a slow upset from a strong drift, so fearing both would silence most verdicts.
    fears = (
        grid.model.fear
        * events.feared[:, None]
        * np.where(events.is_slow[:, None], grid.model.fear * grid.model.calmness[points], 1.0)
    )
    feared = expected + likelihood * (
        np.maximum(fears - usual, 0.0) * grid.expected[points]
        + usual * np.maximum(grid.feared - grid.expected, 0.0)[points]
    )
    total, by_length = expected.sum(), expected.sum(axis=1)[events.order].cumsum()
    upset_slices = int(events.lengths[events.order[by_length.searchsorted(total / 2)]])
    return Level(slices, expected / total, feared / total, centres, variances, events, upset_slices)


def _binned(series: Series, trials: Floats, edges: Table) -> Series:
    seen = np.isfinite(series.noise) & (trials > 0)
    weights = trials * seen
    columns = np.stack([weights, weights * series.values, weights**2 * np.where(seen, series.noise, 0.0)])
    total, values, noise = np.add.reduceat(columns, edges[:-1], axis=1)
    divisor = np.where(total > 0, total, 1.0)
    return Series(values / divisor, np.where(total > 0, noise / divisor**2, np.inf))


class Events(NamedTuple):
    """`shapes` has a row for each shape and a column for each bin. The others have one entry for each event."""

    shapes: Floats
    shape_of: Table
    priors: Floats  # The variance of its height.
    expected: Floats
    feared: Floats
    step_at: Floats  # The first slice after a step of the jet. 0 for any other event.
    is_slow: Table
    kind: Table  # That of `upset` which is most like it. 0 unless it is a decay.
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
        for share, weights in _SWELLS.items():
            if share * reach * slice_s < SHORTEST_SWELL_S:
                continue
            ages = edges / (share * reach)
            shapes.append(-np.diff((1 + ages) * np.exp(1 - ages)) / np.diff(ages))
            add(weights, reach)
        rows.append((0, 0.0, *_SHAPELESS, 0, 0, 0, reach))
    shape_of, priors, expected, feared, step_at, is_slow, kind, lengths = np.array(rows).T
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
