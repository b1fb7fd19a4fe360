"""Finds an upset that is too weak to show after any one move, but comes with most of them. Pure.

A verdict on a change of 20% would take such an upset for the change, so the wait must cover it too.
"""

from collections.abc import Sequence

import numpy as np
from scipy.special import stdtrit

from beamloop.api.commissioning.step_lag import Stay

WINDOW_S = 0.4
REFERENCE_SHARE = 0.25  # Of each stay: its end gives the level.
FEWEST_STAYS = 8
# That one window shows an upset which is not there. About a hundred are tried, and a finding lengthens every verdict.
FALSE_CHANCE = 1e-5
GOES_ON_CHANCE = 0.002  # A fading upset is followed while chance explains a window less often than this.


def mean_upset_s(stays: Sequence[Stay], slice_s: float) -> float:
    """For how long the mean rate of these stays differs from that at their ends. 0 if it never clearly does."""
    if len(stays) < FEWEST_STAYS:
        return 0.0
    length, width = min(len(stay.hits) for stay in stays), max(round(WINDOW_S / slice_s), 1)
    hits, frames = (np.array([stay[part][:length] for stay in stays], float) for part in range(2))
    edges = np.arange(0, round(length * (1 - REFERENCE_SHARE)) + 1, width)
    hits, frames = (np.add.reduceat(counts, edges, axis=1) for counts in (hits, frames))
    if len(rates := (hits / np.maximum(frames, 1))[frames.all(axis=1)]) < FEWEST_STAYS:
        return 0.0
    shifts = (rates[:, :-1] - rates[:, -1:]) / np.maximum(rates.mean(axis=1, keepdims=True), 1e-9)
    deviations = shifts.mean(axis=0) * np.sqrt(len(rates)) / np.maximum(shifts.std(axis=0, ddof=1), 1e-9)
    # The scatter of a few stays may be low by chance, so the limit is Student's.
    if not len(sure := np.flatnonzero(abs(deviations) > -stdtrit(len(rates) - 1, FALSE_CHANCE / 2))):
        return 0.0
    goes_on = deviations[sure[-1] :] * np.sign(deviations[sure[-1]]) > -stdtrit(
        len(rates) - 1, GOES_ON_CHANCE
    )
    return round(float(sure[-1] + np.r_[goes_on, False].argmin()) * width * slice_s, 2)
