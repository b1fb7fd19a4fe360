"""Pedestals from dark frames: each pixel's mean in each gain stage and storage cell."""

import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable

import numpy as np

from beamloop.errors import InputError
from beamloop.science.reduction.photons import REAL_PEDESTAL_ADU, Array

LEAST_FRAMES = 10  # For each stage.
_NOISIEST = 5.0  # Times the median pixel's noise.
_ROUNDING_ADU = 0.5  # Whole numbers cannot show less noise.
_GAIN_BITS = (0, 1, 3)
_VALUE_BITS = 0x3FFF
_UNLIKE = 10.0  # Times the usual distance of a frame's mean from the median frame's.
_HARMLESS = 0.5  # Times a pixel's noise. A frame that is off by less biases nothing.
_SAMPLE_PIXELS = 1000  # About so many of each frame are compared.
_MOST_SUMS_BYTES = 4 << 30  # If the sums of all cells take more, the darks are read several times.


def pedestals_by_slot(
    read: Callable[[str], Iterable[tuple[int, Array]]], stages: int
) -> tuple[dict[int, Array], int]:
    """What `pedestals_from_darks` gives for each slot, and how many frames were left out as unlike the others.

    `read` is told what it is for, and gives the same slots and frames each time.
    """
    samples, n_pixels = defaultdict[int, list[Array]](list), 1
    for slot, frame in read("Comparing the darks"):
        samples[slot].append(_sample_of(frame))
        n_pixels = frame.size
    if not samples:
        pedestals_from_darks([], stages)  # It says that there are too few.
    unlike = {slot: unlike_darks(own, stages) for slot, own in samples.items()}
    slots, pedestals = sorted(samples), {}
    at_once = max(_MOST_SUMS_BYTES // (32 * stages * n_pixels), 1)
    for first in range(0, len(slots), at_once):
        sums = {slot: _Sums(stages) for slot in slots[first : first + at_once]}
        n_seen = dict.fromkeys(slots, 0)
        for slot, frame in read("Averaging the darks"):
            if slot in sums and n_seen[slot] not in unlike[slot]:
                sums[slot].add(frame)
            n_seen[slot] += 1
        for slot, own in sums.items():
            pedestals[slot] = own.pedestals(f" of storage cell {slot}" if len(slots) > 1 else "")
    return pedestals, sum(map(len, unlike.values()))


def unlike_darks(frames: Iterable[Array], stages: int) -> set[int]:
    """The places of the frames whose mean is far from that of the others in their stage, as with the shutter open."""
    samples = list(map(_sample_of, frames))
    if len({(it.shape, it.dtype) for it in samples}) != 1 or (stages == 3 and samples[0].dtype.kind == "f"):
        return set()
    unlike: set[int] = set()
    for stage in range(stages):
        inside, values = _measured(np.array(samples), stage, stages)
        if (places := np.flatnonzero(inside.mean(axis=1) > 0.5)).size > 2:
            valid = inside & ~((values == 0) & _zero_is_flag(values[inside]))
            its = np.where(valid, values, np.nan)[places]
            with warnings.catch_warnings(
                action="ignore", category=RuntimeWarning
            ):  # Of pixels that are all flags.
                its -= np.nanmedian(its, axis=0)
                off = np.nan_to_num(abs(np.nanmean(its, axis=1)))
                noise = max(float(np.nanmedian(np.nanstd(its, axis=0))), _least_noise(samples[0]))
            unlike.update(places[off > max(_UNLIKE * float(np.median(off)), _HARMLESS * noise)].tolist())
    return unlike


def pedestals_from_darks(frames: Iterable[Array], stages: int) -> Array:
    """(stages, rows, columns). With three stages, frames may come in any order: each word's gain bits say which.

    A pixel is NaN, and so masked, if it is stuck, far noisier than most, or seldom in the stage that others are in.
    """
    sums = _Sums(stages)
    for frame in frames:
        sums.add(frame)
    return sums.pedestals()


class _Sums:
    """Of the dark frames of one storage cell."""

    def __init__(self, stages: int) -> None:
        self._stages, self._sums, self._least_noise = stages, np.zeros((4, 0)), 0.0

    def add(self, frame: Array) -> None:
        if not self._sums.size:
            self._sums, self._least_noise = np.zeros((4, self._stages, *frame.shape)), _least_noise(frame)
        count, zeros, total, squares = self._sums
        if frame.shape != count.shape[1:] or (self._stages == 3 and frame.dtype.kind == "f"):
            raise InputError(f"A dark frame is {frame.shape} of {frame.dtype}. Give raw frames of one size.")
        for stage in range(self._stages):
            inside, value = _measured(frame, stage, self._stages)
            if inside.any():
                count[stage] += inside
                zeros[stage] += inside & (value == 0)
                total[stage] += value
                squares[stage] += value * value

    def pedestals(self, of_cell: str = "") -> Array:
        """It uses the sums up. `of_cell` names the cell in an error."""
        (count, zeros, total, squares), stages, least_noise = self._sums, self._stages, self._least_noise
        for stage in range(len(count)):
            count[stage] -= zeros[stage] * _zero_is_flag(total[stage] / np.maximum(count[stage], 1))
        usual = np.median(count, axis=(1, 2)) if count.size else np.zeros(stages)
        if usual.min() < LEAST_FRAMES:
            forced = ", with the detector forced into each stage in turn" if stages == 3 else ""
            raise InputError(
                f"There are {usual.min():.0f} dark frames in gain stage G{usual.argmin()}{of_cell}. "
                f"Take at least {LEAST_FRAMES}{forced}."
            )
        with np.errstate(invalid="ignore"):
            pedestal = total / count
            noise = np.sqrt(np.maximum(squares[0] / count[0] - pedestal[0] ** 2, 0))
        pedestal[count < usual[:, None, None] / 2] = np.nan
        usual_noise = float(np.nanmedian(noise))
        if usual_noise > 2 * least_noise:  # With less, a pixel that never changes is normal.
            pedestal[:, noise <= usual_noise / 1000] = np.nan
        if usual_noise or least_noise:
            pedestal[:, noise > _NOISIEST * max(usual_noise, least_noise)] = np.nan
        return pedestal.astype(np.float32)


def _sample_of(frame: Array) -> Array:
    return frame.ravel()[:: frame.size // _SAMPLE_PIXELS | 1].copy()


def _measured(words: Array, stage: int, stages: int) -> tuple[Array, Array]:
    """Which words are of this stage and no flag, and their values, with zero for the others."""
    if stages == 3:
        values = words & _VALUE_BITS
        inside = (words >> 14 == _GAIN_BITS[stage]) & ((values != _VALUE_BITS) | (stage == 1))
    else:
        values = words
        inside = np.isfinite(words) if words.dtype.kind == "f" else words < np.iinfo(words.dtype).max - 1
    return inside, np.where(inside, values, 0).astype(np.float64)


def _zero_is_flag(values: Array) -> bool:
    return bool(np.median(values) > REAL_PEDESTAL_ADU)


def _least_noise(frame: Array) -> float:
    return 0.0 if frame.dtype.kind == "f" else _ROUNDING_ADU
