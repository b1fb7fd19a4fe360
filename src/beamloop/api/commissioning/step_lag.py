"""How long after the start of its epoch a step of a knob reaches the beam. Pure."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

LEAST_FACTOR = 1.5  # A smaller step is lost in the jet's own wander.
LEAST_DEVIATIONS = 6.0  # Of counting noise.
ARRIVED = 0.9  # Of the step.
SMOOTHED_SLICES = 3


class Stay(NamedTuple):
    """For each slice from the start of a steady epoch, its hits and its frames with beam."""

    hits: npt.NDArray[np.int64]
    frames: npt.NDArray[np.int64]

    def after(self, slices: int) -> "Stay":
        return Stay(self.hits[slices:], self.frames[slices:])


def late_s(stays: Sequence[Stay], slice_s: float) -> float | None:
    """`stays` have one length, and are at two settings in turn. None unless each step clearly changed the hit rate.

    It averages how far the hit rate has come after each step. An upset then largely cancels, since it points the same
    way after steps in both directions.
    """
    half = len(stays[0].hits) // 2
    settled = [stay.after(half) for stay in stays]
    hits = np.array([stay.hits.sum() + 0.5 for stay in settled])
    levels = hits / [max(stay.frames.sum(), 1) for stay in settled]
    changes, errors = np.diff(np.log(levels)), np.sqrt(1 / hits[1:] + 1 / hits[:-1])
    are_clear = (abs(changes) > np.maximum(np.log(LEAST_FACTOR), LEAST_DEVIATIONS * errors)).all()
    if not are_clear or (changes[1:] * changes[:-1] > 0).any():
        return None
    shares = [
        np.where(stay.frames > 0, (stay.hits / np.maximum(stay.frames, 1) - old) / (new - old), 0.5)
        for stay, (old, new) in zip(stays[1:], itertools.pairwise(levels), strict=True)
    ]
    progress = np.mean(shares, axis=0)
    halfway = int(np.r_[0.0, np.cumsum(0.5 - progress)].argmax())  # The best fit of a sudden step.
    if not halfway:
        return 0.0
    smoothed = np.convolve(progress[halfway:], np.ones(SMOOTHED_SLICES) / SMOOTHED_SLICES, "valid")
    return round((halfway + int(np.r_[smoothed >= ARRIVED, True].argmax())) * slice_s, 2)
