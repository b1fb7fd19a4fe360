"""From one crystal's measurements to estimates of whole intensities, with their weights.

The model is `measured = scale * exp(-fall * out) * polarisation * partiality * curve(d) * relative`. `out` is 1/d^2
over that of the seed's resolution, `curve` is the mean intensity, and `relative` is what is merged: its mean is 1 at
any resolution. No weight depends on the measurement that it weighs, since that would favour the weak ones.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.geometry import EV_ANGSTROM

Floats = npt.NDArray[np.float64]

LEAST_PARTIALITY = 0.2
_BINS = 12  # Of resolution, in each crystal.
_FALL_SIGMA = 1.5  # Of the prior. It is a B of 12 square angstroms at a resolution of 2 angstroms.
_LEAST_SIGMAS, _LEAST_REFLECTIONS = 3.0, 8  # A crystal with less is rejected.
ERROR_OF_WHOLE = 0.2  # For each unit of the model's error that scales with partiality, this much does not.
_OUTLIER_SIGMAS, _OUTLIER_RELATIVE = 8.0, 20.0

# `measured` and `noise`, its variance, are in units of the curve. `weight` is 0 for one that is not merged.
OBSERVATION = np.dtype(
    [(name, "f8") for name in ("out", "measured", "noise", "partiality", "expected", "relative", "weight")]
    + [("bin", "i8")]
)


class Curves(NamedTuple):
    """What all crystals of a data set have in common."""

    polarisation: float  # The share of the beam whose electric field lies along x.
    resolution_a: float
    limit_a: float  # Nothing finer is merged.
    log_means: Floats  # The curve, at the middles of equal steps of 1/d^2 up to `limit_a`.
    # Partiality is a Gaussian of the offset, with the variance `spread + growth * out`, that levels off at `tail`.
    spread: float
    growth: float
    tail: float
    error: float  # The variance of `relative` that counting does not explain.


@step()
def _log_mean(curves: Curves, square: float) -> float:
    logs = curves.log_means
    place = min(max(square * curves.limit_a**2 * len(logs) - 0.5, 0.0), len(logs) - 1.000001)
    return float(logs[int(place)] + (place - int(place)) * (logs[int(place) + 1] - logs[int(place)]))


@kernel()
def mean_intensities(curves: Curves, squares: Floats) -> Floats:
    """The curve at these values of 1/d^2."""
    means = np.empty(len(squares))
    for i in range(len(squares)):
        means[i] = math.exp(_log_mean(curves, squares[i]))
    return means


@kernel()
def observe(crystal: Table, reflections: Table, curves: Curves, observations: Table) -> None:
    """Fills in all of each OBSERVATION but `relative` and `weight`. One that is unusable gets the bin -1."""
    basis, star, wavenumber = crystal["basis"], np.empty((3, 3)), crystal["photon_ev"] / EV_ANGSTROM
    for row in range(3):
        for axis in range(3):
            i, j, m, n = (row + 1) % 3, (row + 2) % 3, (axis + 1) % 3, (axis + 2) % 3
            star[row, axis] = np.float64(basis[i, m]) * basis[j, n] - np.float64(basis[i, n]) * basis[j, m]
    per_volume = 1 / (basis[0, 0] * star[0, 0] + basis[0, 1] * star[0, 1] + basis[0, 2] * star[0, 2])
    furthest = 1e-9
    for i in range(len(reflections)):
        reflection, own = reflections[i], observations[i]
        h, k, last = (
            reflection.hkl[0] * per_volume,
            reflection.hkl[1] * per_volume,
            reflection.hkl[2] * per_volume,
        )
        x, y = (
            h * star[0, 0] + k * star[1, 0] + last * star[2, 0],
            h * star[0, 1] + k * star[1, 1] + last * star[2, 1],
        )
        square = x * x + y * y + (h * star[0, 2] + k * star[1, 2] + last * star[2, 2]) ** 2
        polarised = 1 - (curves.polarisation * x * x + (1 - curves.polarisation) * y * y) / wavenumber**2
        own.bin, own.weight, own.relative, own.expected, own.out, own.partiality = -1, 0, 0, 1, 0, 0
        is_number = (
            math.isfinite(reflection.intensity + reflection.offset) and 0 < reflection.sigma < math.inf
        )
        if is_number and 0 < square * curves.limit_a**2 <= 1 and polarised > 0.1:
            own.out = square * curves.resolution_a**2
            peak = math.exp(-0.5 * reflection.offset**2 / (curves.spread + curves.growth * own.out))
            own.partiality = curves.tail + (1 - curves.tail) * peak
            own.noise = math.exp(-_log_mean(curves, square)) / polarised  # For now, the unit.
            own.bin, own.measured, furthest = 0, reflection.intensity * own.noise, max(furthest, own.out)
    variances, counts = np.zeros(_BINS), np.zeros(_BINS)
    for i in range(len(reflections)):
        own = observations[i]
        if own.bin >= 0:
            own.bin = min(int(own.out / furthest * _BINS), _BINS - 1)
            variances[own.bin] += np.float64(reflections[i].sigma) ** 2
            counts[own.bin] += 1
    for own in observations:
        if own.bin >= 0:
            own.noise = own.noise**2 * variances[own.bin] / counts[own.bin]


@kernel()
def scale(observations: Table, error: float) -> tuple[float, float]:
    """Fits the scale and the fall to the `expected` values, and fills in `relative` and `weight`.

    The scale is 0, and so are all weights, if the crystal cannot be told from noise.
    """
    size, fall = math.inf, 0.0
    for _ in range(2):  # The second time, without outliers.
        size, fall = _fit(observations, size, fall)
        if not size > 0:
            break
    for own in observations:
        own.weight = 0.0
        if size > 0 and own.bin >= 0 and own.partiality >= LEAST_PARTIALITY:
            whole = size * math.exp(-fall * own.out)
            if not _is_outlier(own, whole):
                part = own.partiality
                own.relative = own.measured / (whole * part)
                own.weight = part**2 / (own.noise / whole**2 + error * (part**2 + ERROR_OF_WHOLE))
    return size, fall


@step()
def _is_outlier(own: Table, whole: float) -> bool:
    """Far brighter than any reflection can be: a hot pixel, ice, or another crystal's spot."""
    most = _OUTLIER_RELATIVE * whole * max(float(own["expected"]), 1.0) + _OUTLIER_SIGMAS * math.sqrt(
        own["noise"]
    )
    return bool(abs(own["measured"]) > most)


@kernel()
def _fit(observations: Table, size: float, fall: float) -> tuple[float, float]:
    """Gauss-Newton on the sums of each bin. The given `size` and `fall` serve only to tell outliers."""
    measured, expected, noise = np.zeros(_BINS), np.zeros(_BINS), np.zeros(_BINS)
    errors, outs, count = np.zeros(_BINS), np.zeros(_BINS), 0
    for own in observations:
        if (
            own.bin < 0
            or own.partiality < LEAST_PARTIALITY
            or _is_outlier(own, size * math.exp(-fall * own.out))
        ):
            continue
        square, count = own.partiality**2, count + 1
        measured[own.bin] += own.partiality * own.measured
        expected[own.bin] += square * own.expected
        outs[own.bin] += square * own.expected * own.out
        noise[own.bin] += square * own.noise
        errors[own.bin] += square * (square + ERROR_OF_WHOLE)
    signal, information = 0.0, 0.0
    for i in range(_BINS):
        if expected[i] > 0:
            outs[i] /= expected[i]
            signal, information = (
                signal + measured[i] * expected[i] / noise[i],
                information + expected[i] ** 2 / noise[i],
            )
    if count < _LEAST_REFLECTIONS or not signal > _LEAST_SIGMAS * math.sqrt(information):
        return 0.0, 0.0
    size, fall = signal / information, 0.0
    for _ in range(12):
        a, b, c, by_size, by_fall = 1e-9, 0.0, _FALL_SIGMA**-2, 0.0, -fall / _FALL_SIGMA**2
        for i in range(_BINS):
            if expected[i] > 0:
                whole = size * math.exp(-fall * outs[i])
                slope, variance = whole * expected[i], noise[i] + whole**2 * errors[i]
                weight, pull = slope**2 / variance, slope * (measured[i] - slope) / variance
                a, b, c = a + weight, b - weight * outs[i], c + weight * outs[i] ** 2
                by_size, by_fall = by_size + pull, by_fall - pull * outs[i]
        grow, steepen = (
            (c * by_size - b * by_fall) / (a * c - b * b),
            (a * by_fall - b * by_size) / (a * c - b * b),
        )
        damping = 1 / max(1.0, abs(grow), abs(steepen))
        size, fall = size * math.exp(damping * grow), fall + damping * steepen
        if abs(grow) + abs(steepen) < 1e-3:
            break
    return size, fall


@step()
def agreement(relative: float, weight: float, expected: float) -> float:
    """About the log of how much likelier an observation is if its reflection has this intensity than the mean."""
    return (relative - 1 - (expected - 1) / 2) * (expected - 1) * weight / (1 + weight / 2)
