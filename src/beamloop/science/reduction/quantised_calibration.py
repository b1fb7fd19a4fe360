"""A detector's first-stage constants at one byte each, for the two passes that read every pixel.

Those passes are bound by memory, and the exact constants are four times the size of a frame. Nothing that is stored
rests on these codes: they choose where to look, or come with a bound on their error.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.simd import WORDS
from beamloop.science.reduction.shared_tables import shared

Array = npt.NDArray[Any]

FRACTION_BITS = 7  # Of a number of photons in a 16-bit lane.
HAS_WILD = 2

_COARSEST_STEP_PHOTONS = 0.2
_WILD = 0.0005  # The share of pixels, at each end of a constant's range, that need no code.


class Rough(NamedTuple):
    """Codes by flat pixel number, padded by one vector. A value is `origin + code * step`."""

    pedestal: Array  # In ADU. Code 0: the pixel is masked, or its constants are wild.
    pedestal_origin: float
    pedestal_step: float
    highest_pedestal: float
    pedestal_error: float  # The most that a code is off, in photons.
    # In photons an ADU, times 2 ** (16 + FRACTION_BITS - shift). Code 0: use the exact constants.
    gain: Array
    vector_gains: (
        Array  # For each vector of pixels: `HAS_WILD` if one has that code, or 0 if all have code 1.
    )
    gain_origin: int
    gain_step: int
    gain_error: float  # Likewise, for each photon.
    shift: int
    photons_per_adu: float  # Of the median pixel.
    unit_shift: int  # Shifted right by this, a word counts in units of an eighth of a photon or more.
    whole: bool  # Whether 16-bit arithmetic will do: the pedestals are whole, and a photon raises the value.


def rough_constants(
    pedestal: Array, scale: Array, dtype: Any = None, keep: Callable[[Array], Array] = shared
) -> Rough:
    """From the first stage's flat `pedestal` and `scale`, which is NaN for a masked pixel.

    `dtype` is that of the pedestal's codes. By default it is the smallest that is fine enough.
    `keep` puts a table of codes where it is to stay.
    """
    usable = np.isfinite(scale)
    sample = np.flatnonzero(usable)[::7]
    usual = float(np.quantile(scale[sample], 0.5, method="lower")) if len(sample) else 1.0

    low, high = _range(pedestal[sample])
    if dtype is None:
        dtype = np.uint8 if (high - low) / 253 * abs(usual) < _COARSEST_STEP_PHOTONS else np.uint16
    step = (high - low) / (np.iinfo(dtype).max - 2)
    whole = 2**-14 < usual <= 1.5 and 0 <= high < 2**15 and (usual <= 0.25 or (step == 0 and low % 1 == 0))
    low, step = (math.floor(low), max(math.ceil(step), 1)) if whole else (low, max(step, 1e-3 / abs(usual)))
    pedestal_codes = _codes(np.where(usable, pedestal, np.nan), low - step, step, dtype)

    # The median pixel's factor lies between 2 ** 13 and 2 ** 14, so that every code's fits 15 bits.
    shift = math.ceil(math.log2(abs(usual))) + 2 + FRACTION_BITS
    factors = scale * np.float32(2.0 ** (16 + FRACTION_BITS - shift))
    least, most = np.clip(_range(factors[sample]), 2**12, 2**15 - 512)
    gain_step = max(math.ceil((most - least) / 253), 1)
    gain_origin = math.floor(least) - gain_step
    gain_codes = _codes(factors, gain_origin, gain_step, np.uint8)
    gain_codes[pedestal_codes == 0] = 0
    coded = gain_codes[:-WORDS] > 0
    gain_codes[:-WORDS][~usable] = 1
    kinds = np.where(gain_codes == 0, np.uint8(HAS_WILD), gain_codes > 1)[:-WORDS]
    return Rough(
        pedestal=keep(pedestal_codes),
        pedestal_origin=float(low - step),
        pedestal_step=float(step),
        highest_pedestal=float(low + step * (int(pedestal_codes.max()) - 1)),
        pedestal_error=_worst(
            (low - step + step * pedestal_codes[:-WORDS].astype(np.float32) - pedestal) * scale, coded
        ),
        gain=keep(gain_codes),
        vector_gains=np.pad(np.bitwise_or.reduceat(kinds, np.arange(0, len(kinds), WORDS)), (0, WORDS)),
        gain_origin=gain_origin,
        gain_step=gain_step,
        gain_error=_worst(
            (gain_origin + gain_step * gain_codes[:-WORDS].astype(np.float32)) / factors - 1, coded
        ),
        shift=shift,
        photons_per_adu=usual,
        unit_shift=max(math.ceil(-math.log2(8 * abs(usual))), 0),
        whole=whole,
    )


def _worst(errors: Array, coded: Array) -> float:
    return float(np.abs(errors).max(where=coded, initial=0))


def _range(values: Array) -> tuple[float, float]:
    low, high = np.quantile(values, [_WILD, 1 - _WILD]).tolist() if len(values) else (0.0, 0.0)
    return low - (high - low) / 4, high + (high - low) / 4


def _codes(values: Array, origin: float, step: float, dtype: Any) -> Array:
    steps = np.rint((values - origin) / step)
    codes = np.where((steps > 0) & (steps <= np.iinfo(dtype).max), steps, 0).astype(dtype)
    return np.pad(codes, (0, WORDS))
