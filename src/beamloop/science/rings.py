"""Where the rings of a recurring powder lie, and which hits have their peaks there.

A frame with two or three spots on each of many rings cannot show by itself that they are rings. Rings are learnt only
from frames that can, so a hit that is flagged here never vouches for another.
"""

import math

import numpy as np

from beamloop.model.records import ROW, RowFlag, Table
from beamloop.science.jit import kernel
from beamloop.science.photons import Array
from beamloop.science.screening import NEIGHBOURHOOD_Q, ring_width

_BINS_A_PIXEL = 5
_HIGHEST_Q = 0.5  # In 1/angstrom. Where `Artefacts` puts the detector, its corners lie at 0.47.
# A frame adds 1 where it has spots, and fades those before it. So a ring takes two frames, and lasts for about ten.
_FADING, _A_RING = 0.85, 1.2
_ENOUGH_EVIDENCE = 16.0  # Minus the log of a bound on the chance that a crystal's peaks lie so.


class KnownRings:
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
    # A weak crystal in a frame of salt has some of its own peaks on the rings, but not five in six.
    start, n_bins, most_others = 0, len(rings_below) - 1, min_peaks // 6
    for row in rows:
        n_peaks, others, evidence = int(row["n_peaks"]), 0, 0.0
        for i in range(start, start + n_peaks):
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
            row["flags"] |= RowFlag.KNOWN_RINGS.value
        start += n_peaks
