"""Format 1 of stored pixels: a symbol for each pixel, compressed by Zstandard. The format is frozen.

A blob is a header and one Zstandard frame. That holds a symbol of two, four or eight bits for each pixel, padded to a
multiple of 32 pixels, and ends with the escaped counts as int32. Each 32 pixels fill the lowest bits of their 8 or 16
bytes, then the next bits, and so on. The largest symbol stands for the next escaped count, the one below for a masked
pixel. With two bits, 0 to 2 are counts, and 3 stands for the next in a list of eight-bit symbols that follows them.
The counts under a user's mask may come after the Zstandard frame: see `hidden`.
"""

import struct
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import zstandard

from beamloop.errors import Corrupt
from beamloop.science.coding.counts import MASKED, MASKED_CODE, Band, count_at
from beamloop.science.coding.hidden import split_off
from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import (
    WORDS,
    above,
    bits,
    lane,
    load_words,
    lowest_bit,
    store,
    store_bit_pairs,
    store_nibbles,
    where,
)
from beamloop.science.reduction.photons import Array

VERSION = 1
HEADER = struct.Struct("<BBxxII")  # Version, bits a symbol, pixels, escaped counts.
_HIDDEN_FLAG_AT = 3
# Photon noise has no repeats to find. These settings all but skip the search, and leave the entropy coder.
ZSTD = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, target_length=0
)

_LISTED = 3  # With two bits, the symbol that stands for the next one in a list of bytes.
# Photons a pixel. Under the first, four bits leave runs of zeros, which send Zstandard looking for matches.
_MOST_FOR_TWO_BITS, _MOST_FOR_FOUR_BITS = 0.6, 7.0


@step()
def symbol_bytes(n_pixels: int, depth: int) -> int:
    return -(-n_pixels // 32) * 4 * depth


@step()
def depth_for(background: float, on_the_ring: float) -> int:
    """The bits of a symbol, for a frame with these photons a pixel."""
    return 2 if background < _MOST_FOR_TWO_BITS else 4 if on_the_ring < _MOST_FOR_FOUR_BITS else 8


@step()
def pack_band(
    band: Band, start: int, stop: int, depth: int, data: Array, size: int, escapes: Array, n_escapes: int
) -> tuple[int, int]:
    """Lay out the pixels from `start` to `stop`. Returns the new `size` of the symbols and list, and `n_escapes`."""
    no_count = 14 if depth == 4 else 254
    for pixel in range(start, stop, WORDS):
        codes = load_words(band.codes, pixel - start)
        codes = where(codes == MASKED_CODE, no_count, where(above(codes, no_count - 1), no_count + 1, codes))
        escaped = bits(codes > no_count)
        while escaped:
            escapes[n_escapes] = count_at(band, pixel - start + lowest_bit(escaped))
            n_escapes, escaped = n_escapes + 1, escaped & (escaped - 1)
        if depth == 8:
            store(data, pixel, codes)
        elif depth == 4:
            store_nibbles(data, pixel >> 1, codes)
        else:
            store_bit_pairs(data, pixel >> 2, where(codes < _LISTED, codes, _LISTED))
            listed = bits(codes >= _LISTED)
            while listed:
                data[np.uint64(size)] = lane(codes, lowest_bit(listed))
                size, listed = size + 1, listed & (listed - 1)
    return size, n_escapes


class Unpacked(NamedTuple):
    """A frame as one long row."""

    small: npt.NDArray[np.uint8]  # The counts of the pixels that are neither at `masked` nor at `places`.
    masked: Array
    places: Array
    counts: npt.NDArray[np.int32]  # Of the pixels at `places`.


def with_hidden(blob: bytes, part: bytes) -> bytes:
    """Adds the part with the hidden pixels, which may be empty, to a blob that has none."""
    return b"".join((blob[:_HIDDEN_FLAG_AT], b"\1", blob[_HIDDEN_FLAG_AT + 1 :], part)) if part else blob


def zstd_frames(blob: memoryview) -> tuple[memoryview, memoryview]:
    """That of the symbols, and that of the hidden pixels, which may be empty."""
    return split_off(blob[HEADER.size :], blob[_HIDDEN_FLAG_AT])


def unpack(blob: memoryview) -> Unpacked:
    """The caller has checked the number of pixels. Raises `Corrupt`, `struct.error` or `ZstdError`."""
    _, depth, n_pixels, n_escapes = HEADER.unpack_from(blob)
    if depth not in (2, 4, 8):
        raise Corrupt(f"These pixels are in format {VERSION}.{depth}, which this release cannot read.")
    split, body = symbol_bytes(n_pixels, depth), zstd_frames(blob)[0]
    n_listed = zstandard.frame_content_size(body) - split - 4 * n_escapes
    if n_escapes > n_pixels or not 0 <= n_listed <= (n_pixels if depth == 2 else 0):
        raise Corrupt("A stored frame's length contradicts its header.")
    packed = np.frombuffer(zstandard.decompress(body), np.uint8)
    symbols, listed, escaped_counts = np.split(packed, [split, split + n_listed])
    symbols = _one_a_byte(symbols.view(np.uint64), depth).view(np.uint8) if depth < 8 else symbols.copy()
    symbols, escape = symbols[:n_pixels], 15 if depth == 4 else 255
    if depth == 2:
        symbols[_counted(places_from(_LISTED, symbols), n_listed)] = listed
    rare, counts = places_from(escape - 1, symbols), escaped_counts.view("<i4")
    counted = symbols[rare] == escape
    escaped = _counted(np.flatnonzero(counted), n_escapes)
    counted[escaped] = counts != MASKED
    return Unpacked(symbols, rare[~counted], rare[counted], counts[counts != MASKED])


def _counted(places: Array, expected: int) -> Array:
    if len(places) != expected:
        raise Corrupt("A stored frame's symbols contradict its header.")
    return places


@kernel()
def places_from(least: int, symbols: Array) -> Array:
    """Of the symbols that are this high or higher."""
    places, count, whole = np.empty(len(symbols), np.int32), 0, len(symbols) - len(symbols) % WORDS
    for first in range(0, whole, WORDS):
        found = bits(load_words(symbols, first) >= least)
        while found:
            places[count], count, found = first + lowest_bit(found), count + 1, found & (found - 1)
    for place in range(whole, len(symbols)):
        places[count], count = place, count + (symbols[place] >= least)
    return places[:count].astype(np.int64)


@kernel()
def _one_a_byte(words: Array, depth: int) -> Array:
    """Each 32 symbols of `depth` bits become four words."""
    spread, low = np.empty(len(words) * 8 // depth, np.uint64), np.uint64((2**depth - 1) * 0x0101010101010101)
    for group in range(len(spread) // 4):
        for word in range(4):
            source, shift = (2 * group + word % 2, word // 2 * 4) if depth == 4 else (group, 2 * word)
            spread[4 * group + word] = words[source] >> np.uint64(shift) & low
    return spread
