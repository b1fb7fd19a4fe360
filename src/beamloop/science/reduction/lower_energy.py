"""How far the photon energy may have fallen unannounced, judged by a frame's own background.

Photon noise has a variance equal to its mean. A frame that is counted at twice its true energy shows half of that, and
its weak spots go unseen. A search at too low an energy takes noise for spots instead, so the knob's limit is of no use.
"""

import numpy as np

from beamloop.science.reduction.peaks.background import LEAST_VARIANCE
from beamloop.science.reduction.photons import Array

_MOST_READ_NOISE_EV = 1500.0  # It adds to the variance, and so hides a fall on a faint background.
_MOST_HIDDEN = 2.0  # A search at this factor below the true energy still finds no hit in noise.
_LEAST_SHOWN = 1.05  # The sample of the background cannot tell a smaller factor from none.
_MOST_FALL = 8.0  # No beamline's range is wider.


def lowest_energies(counted_ev: Array, mean: Array, variance: Array) -> Array:
    """For each frame, the lowest energy in eV that fits its background, or NaN if only `counted_ev` does.

    `mean` and `variance` are those of a pixel, in photons of `counted_ev`.
    """
    least = LEAST_VARIANCE / _MOST_FALL**2
    variance = np.maximum(variance, least)
    of_photons = np.maximum(variance - (_MOST_READ_NOISE_EV / counted_ev) ** 2, least)
    shown, possible = (np.maximum(mean / it, np.sqrt(LEAST_VARIANCE / it)) for it in (variance, of_photons))
    fall = np.minimum(_LEAST_SHOWN * possible, _MOST_HIDDEN * np.maximum(shown, 1))
    return np.where(possible > _LEAST_SHOWN, counted_ev / np.minimum(fall, _MOST_FALL), np.nan)
