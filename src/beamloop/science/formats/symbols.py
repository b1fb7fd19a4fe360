"""Calibrates a frame, rounds it to whole photons, and lays it out as the symbols that `pixels` describes."""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    Lanes,
    above,
    as_words,
    bits,
    filled,
    filled_words,
    lane,
    load_words,
    lowest_bit,
    multiply_high,
    outside,
    places,
    prefetch,
    rounded,
    store,
    store_bit_pairs,
    store_nibbles,
    where,
)
from beamloop.science.formats.planes import bring
from beamloop.science.reduction.photons import (
    Array,
    Conversion,
    Raw,
    prefetch_constants,
    raw_lanes,
    to_photons,
)
from beamloop.science.reduction.quantised_calibration import FRACTION_BITS, Rough

LISTED = 3  # With two bits, the symbol that stands for the next one in a list of bytes.

_AHEAD, _EXACT_AHEAD = 4096, 256  # Pixels.


class Escapes(NamedTuple):
    """Room for a frame's escaped counts."""

    counts: Array
    data: Array  # The same memory, as bytes.


class Drift(NamedTuple):
    """Of one frame's pedestal, in photons."""

    offset: float
    by_panel: Array  # On top of that. Empty if the panels agree.
    panel_map: Array  # Flattened.


@step()
def pack(
    frame: Raw,
    conversion: Conversion,
    rough: Rough,
    drift: Drift,
    background: float,
    depth: int,
    symbols: Array,
    escapes: Escapes,
) -> tuple[int, int]:
    """How many bytes are now in `symbols`, and how many escaped counts they end with.

    Counts come from the rough constants wherever the exact ones are sure to round to the same.
    """
    masked, n_pixels, offset = 14 if depth == 4 else 254, conversion.scale.shape[1], drift.offset
    most = int(min(masked - 1, 2 * abs(background) + 16))
    origin, step, one = int(rough.pedestal_origin), int(rough.pedestal_step), 1 << FRACTION_BITS
    # Beyond these values, a word less any pedestal would overflow when it is shifted.
    reach = (2**15 - 1) >> max(rough.shift, 0)
    lowest = max(math.ceil(conversion.lowest), math.ceil(rough.highest_pedestal) - reach)
    span = min(math.floor(conversion.highest), origin + step + reach) - lowest
    # The most by which the rough photons can be off, with the two roundings below.
    doubt = math.ceil(one * (rough.pedestal_error + rough.gain_error * (most + 2 + abs(offset))) + 1.6)
    # Lifted so, a count is in doubt where its fraction is under twice that.
    lift = round(one * (0.5 - offset)) + doubt
    will_do = (
        len(frame.words) and rough.whole and rough.shift >= 0 and span >= 0 and not len(conversion.bad_values)
    )
    usual = conversion.factor == 1 and not len(drift.by_panel)
    n_escapes, rough_until = 0, n_pixels - WORDS if will_do and usual and 8 * doubt < one else -1
    size = -(-n_pixels // WORDS) * WORDS * depth // 8
    moved = 0
    for pixel in range(0, n_pixels, WORDS):
        if not pixel % _AHEAD:
            moved = bring(frame.planes, pixel, _AHEAD) - pixel
        prefetch(frame.words, pixel + moved + _AHEAD)
        sure, codes = False, filled_words(0)
        if pixel <= rough_until:
            prefetch(rough.pedestal, pixel + _AHEAD)
            prefetch(rough.gain, pixel + _AHEAD)
            value = load_words(frame.words, pixel + moved)
            pedestal, gain = load_words(rough.pedestal, pixel), load_words(rough.gain, pixel)
            adu = value - origin - pedestal * step
            photons = multiply_high(adu << rough.shift, gain * rough.gain_step + rough.gain_origin) + lift
            codes = photons >> FRACTION_BITS
            unsure = outside(value, lowest, span) | above(codes, most) | ((photons & one - 1) < 2 * doubt)
            sure = not bits((unsure & (pedestal != 0)) | (gain == 0))
            codes = where(pedestal != 0, codes, masked)
        if not sure:
            first, n_escapes = _exact(frame, conversion, drift, pixel, masked, escapes.counts, n_escapes)
            second, n_escapes = _exact(
                frame, conversion, drift, pixel + WIDTH, masked, escapes.counts, n_escapes
            )
            codes = as_words(first, second)
        if depth == 8:
            store(symbols, pixel, codes)
        elif depth == 4:
            store_nibbles(symbols, pixel >> 1, codes)
        else:
            store_bit_pairs(symbols, pixel >> 2, where(codes < LISTED, codes, LISTED))
            listed = bits(codes >= LISTED)
            while listed:
                symbols[np.uint64(size)] = lane(codes, lowest_bit(listed))
                size, listed = size + 1, listed & (listed - 1)
    for place in range(4 * n_escapes):
        symbols[np.uint64(size + place)] = escapes.data[place]
    return size + 4 * n_escapes, n_escapes


@step(forceinline=True)
def _exact(
    frame: Raw, conversion: Conversion, drift: Drift, pixel: int, masked: int, escapes: Array, n_escapes: int
) -> tuple[Lanes, int]:
    prefetch_constants(conversion, pixel + _EXACT_AHEAD)
    photons = to_photons(raw_lanes(frame, pixel), conversion, pixel) - drift.offset
    if len(drift.by_panel):
        photons -= _panel_drifts(drift, pixel)
    counts = rounded(photons)
    counts = where(places() < conversion.scale.shape[1] - pixel, counts, 0)
    escaped = (counts < 0) | (counts >= masked)
    left = bits(escaped)
    while left:
        escapes[n_escapes] = min(max(lane(counts, lowest_bit(left)), -(2.0**30)), 2.0**30)
        n_escapes, left = n_escapes + 1, left & (left - 1)
    return where(escaped, masked + 1, where(counts == counts, counts, masked)), n_escapes


@step(forceinline=True)
def _panel_drifts(drift: Drift, pixel: int) -> Lanes:
    drifts, before = filled(0), -1
    for place in range(min(WIDTH, len(drift.panel_map) - pixel)):
        panel = drift.panel_map[pixel + place]
        if panel != before:
            drifts, before = where(places() >= place, drift.by_panel[panel], drifts), panel
    return drifts
