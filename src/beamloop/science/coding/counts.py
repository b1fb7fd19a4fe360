"""Calibrates a band of a frame's rows, and rounds it to whole photons. Both formats are written from the result."""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    Lanes,
    aligned_zeros,
    as_words,
    bits,
    filled_words,
    larger,
    load,
    load_narrowed,
    load_words,
    lowest_bit,
    magnitude,
    multiply_high,
    places,
    prefetch,
    rounded,
    store,
    total,
    where,
)
from beamloop.science.compile.word_lanes import (
    any_set,
    doubled_excess,
    excess,
    ones_where,
    plus,
    store_chosen,
    truths_of,
    without,
)
from beamloop.science.formats.planes import bring
from beamloop.science.reduction.photons import (
    Array,
    Conversion,
    Raw,
    Unmasked,
    prefetch_constants,
    raw_lanes,
    to_photons,
    unmasked_photons,
)
from beamloop.science.reduction.quantised_calibration import FRACTION_BITS, HAS_WILD, Rough

MASKED = -(2**31)
"""The value of a pixel that was masked, saturated or flagged. Noise makes other small negative counts normal."""

MASKED_CODE, LARGE_CODE = -(2**15), 2**15 - 1
MOST_CODED = 2**14 - 1

_MOST_ROUGH = 253  # Photons. More would not fit 16 bits with their fraction.
_CHUNK = 4096  # Pixels.
_MOST_LISTED = 128  # Of a chunk. More lie together, and are then read faster in their groups.


class Band(NamedTuple):
    """The counts of consecutive pixels, followed by zeros up to a multiple of 32."""

    codes: (
        Array  # int16: the count, `MASKED_CODE`, or `LARGE_CODE` for one beyond plus or minus `MOST_CODED`.
    )
    large: Array  # float32: the count, wherever the code is `LARGE_CODE`.
    unsure_at: Array  # Room for the vectors of one chunk that need the exact constants.
    is_unsure: Array  # The same, as a byte for each vector.


class Hidden(NamedTuple):
    """What the masked pixels of one frame would count without the user's masks, in the order of the pixels."""

    codes: Array  # int16, as in a `Band`. `MASKED_CODE` is left only where the detector gave no count.
    large: Array  # int32: one count for each `LARGE_CODE`.
    used: Array  # How many of each it holds, and how many of `Unmasked.group_starts` and `listed` are passed.
    lanes: Array  # Room for the large counts of 16 pixels.
    words: Array  # Room for the raw values of a chunk's listed pixels.


def new_hidden(n_pixels: int) -> Hidden:
    """It has room for a frame that is masked all over. Unused pages cost nothing."""
    return Hidden(
        np.empty(n_pixels + WORDS, np.int16),
        np.empty(n_pixels, np.int32),
        np.zeros(4, np.int64),
        aligned_zeros((WIDTH,), np.float32),
        aligned_zeros((_MOST_LISTED,), np.uint16),
    )


def new_band(n_pixels: int) -> Band:
    room = (n_pixels + WORDS,)
    vectors = np.empty(_CHUNK // WORDS, np.int64), np.zeros(_CHUNK // WORDS, np.uint8)
    return Band(aligned_zeros(room, np.int16), aligned_zeros(room, np.float32), *vectors)


@step()
def count_photons(
    frame: Raw,
    conversion: Conversion,
    rough: Rough,
    background: float,
    start: int,
    stop: int,
    band: Band,
    unmasked: Unmasked,
    hidden: Hidden,
) -> None:
    """Fill `band` with the pixels from `start`, a multiple of 32, to `stop`. Append the masked ones to `hidden`.

    Counts come from the rough constants wherever the exact ones are sure to round to the same.
    """
    n_pixels, offset = conversion.scale.shape[1], float(conversion.drift.offset)
    most = int(min(_MOST_ROUGH, 2 * abs(background) + 16))
    origin, step, one = int(rough.pedestal_origin), int(rough.pedestal_step), 1 << FRACTION_BITS
    # Beyond these values, a word less any pedestal would overflow when it is shifted.
    reach = (2**15 - 1) >> max(rough.shift, 0)
    lowest = max(math.ceil(conversion.lowest), math.ceil(rough.highest_pedestal) - reach)
    span = min(math.floor(conversion.highest), origin + step + reach) - lowest
    # The most by which the rough photons can be off, with the two roundings below.
    doubt = math.ceil(one * (rough.pedestal_error + rough.gain_error * (most + 2 + abs(offset))) + 1.6)
    # Lifted so, a count is in doubt where its fraction is within twice that of one.
    lift = round(one * (0.5 - offset)) - doubt
    will_do = (
        len(frame.words) and rough.whole and rough.shift >= 0 and span >= 0 and not len(conversion.bad_values)
    )
    usual = conversion.factor == 1 and not len(conversion.drift.by_module)
    rough_until = n_pixels & -WORDS if will_do and usual and 8 * doubt < one else 0
    narrowed_until = n_pixels & -WORDS if usual and _are_counts(frame, conversion, rough) else 0
    codes, large, unsure_at, is_unsure = band
    bounds = lowest, span, most, one - 1 - 2 * doubt
    for first in range(start, stop, _CHUNK):
        end, moved = min(first + _CHUNK, stop), bring(frame.planes, first, _CHUNK) - first
        rough_end = max(min(end, rough_until), first)
        words = frame.words[first + moved : rough_end + moved]
        _count_roughly(words, rough, first, bounds, lift, codes[first - start :], is_unsure)
        n_unsure = 0
        for vector in range(0, len(words) // WORDS, WORDS):
            doubts = (
                load_words(is_unsure, vector)
                | load_words(rough.vector_gains, first // WORDS + vector) & HAS_WILD
            )
            unsure = bits(doubts != 0) & (1 << min(len(words) // WORDS - vector, WORDS)) - 1
            while unsure:
                pixel, unsure = first + (vector + lowest_bit(unsure)) * WORDS, unsure & unsure - 1
                prefetch_constants(conversion, pixel)
                prefetch_constants(conversion, pixel + WIDTH)
                unsure_at[np.uint64(n_unsure)], n_unsure = pixel, n_unsure + 1
        if first < narrowed_until:
            rough_end = min(end, narrowed_until)
            n_unsure = _narrow(frame.wide[first + moved :], conversion, rough, start, first, rough_end, band)
        for pixel in range(rough_end, end, WORDS):
            unsure_at[np.uint64(n_unsure)], n_unsure = pixel, n_unsure + 1
        for pixel in unsure_at[:n_unsure]:
            low = _exact(frame, conversion, pixel, large, pixel - start)
            high = _exact(frame, conversion, pixel + WIDTH, large, pixel + WIDTH - start)
            store(codes, pixel - start, as_words(low, high))
        # It is done for each chunk, since a frame in planes has only one at hand.
        if unmasked.differs and not _add_listed(unmasked, band, start, first, end, hidden):
            _add_hidden(unmasked, band, start, first, end, hidden)


@step(forceinline=True)
def _count_roughly(
    words: Array,
    rough: Rough,
    first: int,
    bounds: tuple[int, int, int, int],
    lift: int,
    codes: Array,
    is_unsure: Array,
) -> None:
    """Fill in the codes of these words, which start at pixel `first`. For each vector, say if it `is_unsure`.

    `bounds` are the lowest word, the span of words, the most photons and the greatest fraction that are sure.
    """
    lowest, span = filled_words(bounds[0]), filled_words(bounds[1])
    most = filled_words(
        bounds[2] << 8 | 2 * bounds[3]
    )  # Doubled, the count and the fraction each fill a byte.
    pedestals, gains = rough.pedestal[first:], rough.gain[first:]
    origin, step = int(rough.pedestal_origin) - bounds[0], int(rough.pedestal_step)
    scale = 1 << max(rough.shift, 0)
    for place in range(0, len(words), WORDS):
        prefetch(pedestals, place + _CHUNK)
        prefetch(gains, place + _CHUNK)
        value = load_words(words, place) - lowest
        pedestal, gain = load_words(pedestals, place), load_words(gains, place)
        adu = (value - origin - pedestal * step) * scale
        photons = multiply_high(adu, plus(gain * rough.gain_step, filled_words(rough.gain_origin))) + lift
        unsure, masked = excess(value, span) | doubled_excess(photons, most), pedestal == 0
        store(codes, place, where(masked, MASKED_CODE, photons >> FRACTION_BITS))
        is_unsure[np.uint64(place) // np.uint64(WORDS)] = any_set(without(unsure, ones_where(masked)))


@step(forceinline=True)
def _are_counts(frame: Raw, conversion: Conversion, rough: Rough) -> bool:
    """Whether the frame has 32 bits, and its value is the count wherever the gain's code is 1."""
    is_unit = rough.gain_origin + rough.gain_step == 2.0 ** (16 + FRACTION_BITS - rough.shift)
    is_plain = not (len(conversion.pedestal) or len(conversion.bad_values) or conversion.drift.offset)
    return bool(
        len(frame.wide)
        and is_plain
        and is_unit
        and rough.gain_error == 0
        and 0 <= conversion.lowest <= conversion.highest
    )


@step(forceinline=True)
def _narrow(
    counts: Array, conversion: Conversion, rough: Rough, start: int, first: int, end: int, band: Band
) -> int:
    """Fill in the codes of these `counts`, from pixel `first` to `end`. Returns how many vectors it lists as unsure."""
    least, most = (
        min(math.ceil(conversion.lowest), LARGE_CODE),
        min(math.floor(conversion.highest), MOST_CODED),
    )
    n_unsure = 0
    for pixel in range(first, end, WORDS):
        prefetch(counts, pixel - first + _CHUNK)
        prefetch(counts, pixel - first + _CHUNK + WIDTH)
        prefetch(rough.pedestal, pixel + _CHUNK)
        value = load_narrowed(counts, pixel - first)
        known = (load_words(rough.pedestal, pixel) != 0) & (value >= least)
        store(band.codes, pixel - start, where(known, value, MASKED_CODE))
        if bits((value > most) & known) or rough.vector_gains[np.uint64(pixel) // np.uint64(WORDS)]:
            band.unsure_at[np.uint64(n_unsure)], n_unsure = pixel, n_unsure + 1
    return n_unsure


@step(forceinline=True)
def _add_hidden(unmasked: Unmasked, band: Band, start: int, first: int, end: int, hidden: Hidden) -> None:
    """Count the masked pixels from `first` to `end` once more, without the masks and limits, and append them."""
    n_vectors, masked_at = 0, band.unsure_at
    for pixel in range(first, end, WORDS):
        masked_at[np.uint64(n_vectors)] = pixel
        n_vectors += bits(load_words(band.codes, pixel - start) == MASKED_CODE) != 0
    n_codes, n_large, group = hidden.used[0], hidden.used[1], hidden.used[2]
    for vector in masked_at[:n_vectors]:
        left = bits(load_words(band.codes, vector - start) == MASKED_CODE)
        while left:
            half = lowest_bit(left) & WIDTH
            pixel, masked = vector + half, left >> half & (1 << WIDTH) - 1
            left ^= masked << half
            while unmasked.group_starts[group] < pixel:
                group += 1
            codes = _coded(unmasked_photons(unmasked, pixel, group, masked), hidden.lanes, 0)
            n_codes += store_chosen(hidden.codes, n_codes, as_words(codes, codes), truths_of(masked))
            n_large = _add_large(masked & bits(codes == LARGE_CODE), hidden, n_large)
    hidden.used[0], hidden.used[1], hidden.used[2] = n_codes, n_large, group


@step(forceinline=True)
def _add_listed(unmasked: Unmasked, band: Band, start: int, first: int, end: int, hidden: Hidden) -> bool:
    """Like `_add_hidden`, if the only masked pixels are a few that always are. Those are counted side by side."""
    listed, begin, words = unmasked.listed, hidden.used[3], unmasked.frames.words
    stop = hidden.used[3] = _first_from(listed, begin, end)
    if not len(words) or len(unmasked.conversion.drift.by_module) or stop - begin > _MOST_LISTED:
        return False
    masked = filled_words(0)
    for pixel in range(first - start, end - start, WORDS):
        masked = masked - ones_where(load_words(band.codes, pixel) == MASKED_CODE)
    store(hidden.words, 0, masked)
    if total(load(hidden.words, 0) + load(hidden.words, WIDTH)) != stop - begin:
        return False
    moved = bring(unmasked.frames.planes, first, _CHUNK) - first
    for place in range(begin, stop):
        hidden.words[np.uint64(place - begin)] = words[np.uint64(listed[place] + moved)]
    for place in range(begin, stop, WIDTH):
        photons = to_photons(load(hidden.words, place - begin), unmasked.of_listed, place)
        codes = _coded(where(places() < stop - place, photons, 0), hidden.lanes, 0)
        store(hidden.codes, hidden.used[0] + place - begin, codes)
        hidden.used[1] = _add_large(bits(codes == LARGE_CODE), hidden, hidden.used[1])
    hidden.used[0] += stop - begin
    return True


@step(forceinline=True)
def _first_from(pixels: Array, place: int, pixel: int) -> int:
    """The first place from this one on that has `pixel` or a later one. The last of `pixels` is beyond the frame."""
    while pixels[np.uint64(min(place + _MOST_LISTED, len(pixels) - 1))] < pixel:
        place += _MOST_LISTED
    while pixels[np.uint64(place)] < pixel:
        place += 1
    return place


@step(forceinline=True)
def _add_large(chosen: int, hidden: Hidden, n_large: int) -> int:
    """Append these of `hidden.lanes` to the `n_large` counts, and return how many there are now."""
    while chosen:
        hidden.large[n_large] = hidden.lanes[lowest_bit(chosen)]
        n_large, chosen = n_large + 1, chosen & chosen - 1
    return n_large


@step(forceinline=True)
def count_at(band: Band, place: int) -> int:
    """For a pixel that is not masked."""
    return int(band.large[place]) if band.codes[place] == LARGE_CODE else int(band.codes[place])


@step(forceinline=True)
def _exact(frame: Raw, conversion: Conversion, pixel: int, large: Array, place: int) -> Lanes:
    photons = to_photons(raw_lanes(frame, pixel), conversion, pixel)
    return _coded(where(places() < conversion.scale.shape[1] - pixel, photons, 0), large, place)


@step(forceinline=True)
def _coded(photons: Lanes, large: Array, place: int) -> Lanes:
    """Their codes. If one is `LARGE_CODE`, the counts are put into `large` from `place` on."""
    counts = rounded(photons)
    is_large = magnitude(counts) > MOST_CODED
    if bits(is_large):
        store(large, place, where(counts > 2.0**30, 2.0**30, larger(counts, -(2.0**30))))
    return where(is_large, LARGE_CODE, where(counts == counts, counts, MASKED_CODE))
