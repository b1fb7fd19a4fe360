"""Pedestals from dark frames: each pixel's mean in each gain stage."""

from collections.abc import Iterable

import numpy as np

from beamloop.errors import InputError
from beamloop.science.photons import Array

LEAST_FRAMES = 10  # For each stage.
_NOISIEST = 5.0  # Times the median pixel's noise.
_GAIN_BITS = (0, 1, 3)


def pedestals_from_darks(frames: Iterable[Array], stages: int) -> Array:
    """(stages, rows, columns). With three stages, frames may come in any order: each word's gain bits say which.

    A pixel is NaN, and so masked, if it is stuck, far noisier than most, or seldom in the stage that others are in.
    """
    count = total = squares = np.zeros(0)
    for frame in frames:
        if not count.size:
            count, total, squares = np.zeros((3, stages, *frame.shape))
        if frame.shape != count.shape[1:] or (stages == 3 and frame.dtype.kind == "f"):
            raise InputError(f"A dark frame is {frame.shape} of {frame.dtype}. Give raw frames of one size.")
        for stage in range(stages):
            inside = frame >> 14 == _GAIN_BITS[stage] if stages == 3 else np.isfinite(frame)
            if inside.any():
                value = np.where(inside, frame & 0x3FFF if stages == 3 else frame, 0).astype(np.float64)
                count[stage] += inside
                total[stage] += value
                squares[stage] += value * value
    usual = np.median(count, axis=(1, 2)) if count.size else np.zeros(stages)
    if usual.min() < LEAST_FRAMES:
        forced = ", with the detector forced into each stage in turn" if stages == 3 else ""
        raise InputError(
            f"There are {usual.min():.0f} dark frames in gain stage G{usual.argmin()}. "
            f"Take at least {LEAST_FRAMES}{forced}."
        )
    with np.errstate(invalid="ignore"):
        pedestal = total / count
        noise = np.sqrt(np.maximum(squares[0] / count[0] - pedestal[0] ** 2, 0))
    pedestal[count < usual[:, None, None] / 2] = np.nan
    if (usual_noise := np.nanmedian(noise)) > 1:  # Below one ADU, a pixel that never changes is normal.
        pedestal[:, (noise == 0) | (noise > _NOISIEST * usual_noise)] = np.nan
    return pedestal.astype(np.float32)
