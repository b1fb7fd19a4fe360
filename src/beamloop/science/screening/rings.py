"""Where the rings of a recurring powder lie, and which hits have their peaks there.

A frame with one or two spots on each of many rings cannot show by itself that they are rings. `RecentRadii` compares it
with the latest hits, whatever they were. `KnownRings` keeps the rings of the frames that were found to be powder,
either way. A hit that only `KnownRings` flags never vouches for another.
"""

import math

import numpy as np

from beamloop.model.records import ROW, RowFlag, Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import WIDTH, filled, load, magnitude, total, where
from beamloop.science.reduction.photons import Array
from beamloop.science.screening.screening import NEIGHBOURHOOD_Q, on_the_streak, ring_width

_BINS_A_PIXEL = 5
_HIGHEST_Q = 0.5  # In 1/angstrom. Where `Artefacts` puts the detector, its corners lie at 0.47.
# A frame adds 1 where it has spots, and fades those before it. So a ring takes two frames, and lasts for about ten.
_FADING, _A_RING = 0.85, 1.2
_ENOUGH_EVIDENCE = 16.0  # Minus the log of a bound on the chance that a crystal's peaks lie so.
_RECENT_PEAKS = 512
_MOST_PEAKS = (
    48  # A richer frame shows its rings by itself, or else is a crystal that would crowd out the powder.
)
_SAME_PLACE_PIXELS = 1.5
_LEAST_CROWDING = 2.0


class RecentRadii:
    """The peaks of the latest weak hits. A powder puts its next spots at the same radii, but in other places."""

    def __init__(self, pixel_q: float) -> None:
        self._pixel_q = pixel_q
        self._peaks = np.full((3, _RECENT_PEAKS), np.inf, np.float32)  # x, y and radius.
        self._next = np.zeros(1, np.int64)

    def flag(self, rows: Table, q: Array, min_peaks: int) -> None:
        """Judge each hit by those before it, and then remember it."""
        _follow_radii(rows, q, self._pixel_q, min_peaks, self._peaks, self._next)


class KnownRings:
    """A score for each narrow range of radii, which rises when a frame of powder has a spot there."""

    def __init__(self, pixel_q: float) -> None:
        self._pixel_q = pixel_q
        self._scores = np.zeros(int(_BINS_A_PIXEL * _HIGHEST_Q / pixel_q) + 1, np.float32)
        self._rings_below = np.zeros(
            len(self._scores) + 1, np.int32
        )  # How many bins before each are on a ring.
        # Load the kernels now, so that the first frame of salt does not wait for them.
        self.learn(nothing := np.zeros((0, 3), np.float32))
        self.flag(np.zeros(0, ROW), nothing, 1)

    def learn(self, q: Array) -> None:
        """From the peaks of one frame of powder."""
        _learn(q, self._pixel_q, self._scores, self._rings_below)

    def flag(self, rows: Table, q: Array, min_peaks: int) -> None:
        """However long ago the rings were learnt. The knots of a streak count neither for nor against them."""
        _flag(rows, q, self._pixel_q, min_peaks, self._rings_below)


@kernel(nogil=False)
def _bins(radius: float, reach: float, pixel_q: float, n_bins: int) -> tuple[int, int]:
    """The first within `reach` of `radius`, and the one after the last."""
    scale = _BINS_A_PIXEL / pixel_q
    first, last = int((radius - reach) * scale), int((radius + reach) * scale)
    return min(max(first, 0), n_bins - 1), min(max(last, 0), n_bins - 1) + 1


@kernel(nogil=False)
def _radius(q: Array, i: int) -> float:
    return math.sqrt(q[i, 0] ** 2 + q[i, 1] ** 2 + q[i, 2] ** 2)


@kernel(nogil=False)
def _learn(q: Array, pixel_q: float, scores: Array, rings_below: Array) -> None:
    lit = np.zeros(len(scores), np.bool_)
    for i in range(len(q)):
        first, end = _bins(_radius(q, i), ring_width(_radius(q, i), pixel_q), pixel_q, len(scores))
        lit[first:end] = True
    on_rings = 0
    for i in range(len(scores) - 1):  # The last bin stands for all that lies beyond, and is never a ring.
        scores[i] = _FADING * scores[i] * (scores[i] > 0.01) + lit[i]
        on_rings += scores[i] > _A_RING
        rings_below[i + 1] = on_rings
    rings_below[-1] = on_rings


@kernel(nogil=False)
def _flag(rows: Table, q: Array, pixel_q: float, min_peaks: int, rings_below: Array) -> None:
    if not rings_below[-1]:
        return
    knots = np.zeros(len(q), np.bool_)
    # A weak crystal in a frame of salt has some of its own peaks on the rings, but not five in six.
    start, n_bins, most_others = 0, len(rings_below) - 1, min_peaks // 6
    for row in rows:
        n_peaks, others, evidence = int(row["n_peaks"]), 0, 0.0
        if row["flags"] & RowFlag.STREAK.value:
            on_the_streak(q[start : start + n_peaks], pixel_q, knots[start : start + n_peaks], 0)
        for i in range(start, start + n_peaks):
            if knots[i]:
                continue
            own, _ = _bins(_radius(q, i), 0.0, pixel_q, n_bins)
            if rings_below[own + 1] > rings_below[own]:
                first, end = _bins(_radius(q, i), NEIGHBOURHOOD_Q, pixel_q, n_bins)
                evidence -= math.log((rings_below[end] - rings_below[first]) / (end - first))
            elif (others := others + 1) <= most_others:
                # Any of the peaks might have been the others.
                evidence -= math.log((n_peaks - others + 1) / others)
            else:
                break
        if others <= most_others and evidence > _ENOUGH_EVIDENCE:
            row["flags"] |= RowFlag.ARTEFACTS.value | RowFlag.KNOWN_RINGS.value
        start += n_peaks


@kernel(nogil=False)
def _follow_radii(
    rows: Table, q: Array, pixel_q: float, min_peaks: int, recent: Array, cursor: Array
) -> None:
    end, most_others = 0, min_peaks // 6
    for row in rows:
        n_peaks = int(row["n_peaks"])
        start, end = end, end + n_peaks
        if n_peaks > _MOST_PEAKS or row["flags"] & RowFlag.HOT_PIXELS.value:
            continue
        others, repeats, evidence = 0, 0, 0.0
        for i in range(start, end):
            crowding, repeated = _crowding(q[i, 0], q[i, 1], _radius(q, i), pixel_q, recent)
            repeats += repeated
            if crowding > _LEAST_CROWDING:
                evidence += math.log(crowding)
            else:
                others += 1
                evidence -= math.log((n_peaks - others + 1) / others)
            if others > most_others and 10 * (i + 1 - start - repeats) >= 3 * n_peaks:
                break
        if 10 * repeats > 7 * n_peaks:
            continue  # A crystal that stays in the beam does not vouch for itself.
        if others <= most_others and evidence > _ENOUGH_EVIDENCE:
            row["flags"] |= RowFlag.ARTEFACTS.value | RowFlag.KNOWN_RINGS.value
        for i in range(start, end):
            at, cursor[0] = cursor[0], (cursor[0] + 1) % _RECENT_PEAKS
            recent[0, at], recent[1, at], recent[2, at] = q[i, 0], q[i, 1], _radius(q, i)


@step()
def _crowding(x: float, y: float, radius: float, pixel_q: float, recent: Array) -> tuple[float, bool]:
    """How many times denser the recent peaks lie at this radius than around it, and whether one lay in this place."""
    width, same_place = ring_width(radius, pixel_q), (_SAME_PLACE_PIXELS * pixel_q) ** 2
    # Near the beam, the usual neighbourhood would reach past a whole pattern, which would then seem crowded.
    around = min(NEIGHBOURHOOD_Q, max(radius / 3, 8 * width))
    near = wide = repeats = filled(0)
    for first in range(0, _RECENT_PEAKS, WIDTH):
        across, down = load(recent, first) - x, load(recent, _RECENT_PEAKS + first) - y
        repeated = across * across + down * down < same_place
        apart = where(repeated, np.inf, magnitude(load(recent, 2 * _RECENT_PEAKS + first) - radius))
        near, wide = near + where(apart <= width, 1, 0), wide + where(apart <= around, 1, 0)
        repeats += where(repeated, 1, 0)
    return total(near) * around / (max(total(wide), 1) * width), total(repeats) > 0
