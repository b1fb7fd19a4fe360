"""Stored pixels: whole photon counts, compressed without further loss.

A blob is a header and one Zstandard frame. That holds a symbol of four or eight bits for each pixel, padded to a
multiple of 32 pixels, and then the escaped counts as int32. With four bits, 32 pixels fill the low halves of 16 bytes
and then their high halves. The largest symbol stands for the next escaped count, the one below for a masked pixel.
"""

import math
import struct
from typing import Any

import numpy as np
import numpy.typing as npt
import zstandard

from beamloop.errors import Corrupt
from beamloop.model.records import Table
from beamloop.science.jit import kernel, step
from beamloop.science.photons import Array, Conversion, Raw, frame_of, raw_lanes, to_photons
from beamloop.science.rough import FRACTION_BITS, Rough
from beamloop.science.simd import (
    WIDTH,
    WORDS,
    Lanes,
    above,
    as_words,
    bits,
    filled_words,
    lane,
    load_words,
    lowest_bit,
    multiply_high,
    places,
    prefetch,
    rounded,
    store,
    store_nibbles,
    where,
)

MASKED = -(2**31)
"""The value of a pixel that was masked, saturated or flagged. Noise makes other small negative counts normal."""

_VERSION = 1
_HEADER = struct.Struct("<BBxxII")  # Version, bits a symbol, pixels, escaped counts.
_AHEAD = 2048  # Pixels.
_PACK_BYTES = 512 << 10
_MOST_BACKGROUND_FOR_FOUR_BITS = 5.0
# Photon noise has no repeats to find. These settings all but skip the search, and leave the entropy coder.
_ZSTD = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, target_length=0
)


def _symbol_bytes(n_pixels: int, depth: int) -> int:
    return -(-n_pixels // 32) * 4 * depth


class Compressor:
    """Holds buffers, so each thread needs its own."""

    def __init__(self, n_pixels: int) -> None:
        self._n_pixels = n_pixels
        # Room for the worst frame, after others that still fit the cache. Pages that stay unused cost nothing.
        self._packed = np.empty((_PACK_BYTES + _symbol_bytes(n_pixels, 8)) // 4 + n_pixels, np.int32)
        self._zstd = zstandard.ZstdCompressor(compression_params=_ZSTD)

    def compress(
        self, frames: Raw, conversion: Conversion, rough: Rough, rows: Table, numbers: Array
    ) -> list[bytes]:
        """The frames at these places. Each row's `offset` is taken from its pixels before they are rounded.

        Small frames are packed, and then compressed, in one call each: every call costs a wait for the GIL.
        """
        blobs: list[bytes] = []
        data, layout = self._packed.view(np.uint8), np.empty((len(numbers), 4), np.int64)
        while len(blobs) < len(numbers):
            count = _pack_frames(
                frames, conversion, rough, rows, numbers[len(blobs) :], data, self._packed, layout
            )
            parts = layout[:count].tolist()
            views: Any = [data[start:stop].data for start, stop, _, _ in parts]
            bodies: Any = (
                [self._zstd.compress(views[0])] if count == 1 else self._zstd.multi_compress_to_buffer(views)
            )
            for place, (_, _, depth, n_escapes) in enumerate(parts):
                blobs.append(
                    b"".join((_HEADER.pack(_VERSION, depth, self._n_pixels, n_escapes), bodies[place]))
                )
        return blobs


def decompress(blob: bytes | memoryview, shape: tuple[int, int]) -> npt.NDArray[np.int32]:
    """Photon counts, with `MASKED` for pixels that have none. Raises `Corrupt` for anything but a whole blob."""
    try:
        version, depth, n_pixels, n_escapes = _HEADER.unpack_from(blob)
        if version != _VERSION or depth not in (4, 8):
            raise Corrupt(f"These pixels are in format {version}.{depth}, which this release cannot read.")
        if n_pixels != shape[0] * shape[1]:
            raise Corrupt(
                f"A stored frame has {n_pixels} pixels, not {shape[0]} x {shape[1]}. Check the geometry."
            )
        split, body = _symbol_bytes(n_pixels, depth), blob[_HEADER.size :]
        if n_escapes > n_pixels or zstandard.frame_content_size(body) != split + 4 * n_escapes:
            raise Corrupt("A stored frame's length contradicts its header.")
        packed = np.frombuffer(zstandard.decompress(body), np.uint8)
    except (struct.error, zstandard.ZstdError) as error:
        raise Corrupt(f"A stored frame is damaged: {error}") from None
    symbols = packed[:split]
    if depth == 4:
        groups, low = symbols.view(np.uint64).reshape(-1, 2), np.uint64(0x0F0F0F0F0F0F0F0F)
        symbols = np.hstack([groups & low, groups >> np.uint64(4) & low]).view(np.uint8).ravel()
    symbols, escape = symbols[:n_pixels], (1 << depth) - 1
    escaped = np.flatnonzero(symbols == escape)
    if len(escaped) != n_escapes:
        raise Corrupt("A stored frame's symbols contradict its header.")
    counts = symbols.astype(np.int32)
    counts[symbols == escape - 1] = MASKED
    counts[escaped] = packed[split:].view("<i4")
    return counts.reshape(shape)


@kernel(_nrt=False)
def _pack_frames(
    frames: Raw,
    conversion: Conversion,
    rough: Rough,
    rows: Table,
    numbers: Array,
    data: Array,
    words: Array,
    layout: Array,
) -> int:
    """`data` and `words` are the same memory. Each frame that fits gets (start, stop, depth, escapes) in `layout`."""
    start, groups = 0, -(-conversion.scale.shape[1] // 32)
    for place in range(len(numbers)):
        if start > _PACK_BYTES:
            return place
        row = rows[numbers[place]]
        depth = 4 if row["background"] < _MOST_BACKGROUND_FOR_FOUR_BITS else 8
        split = start + 4 * depth * groups
        frame = frame_of(frames, numbers[place])
        n_escapes = _pack(
            frame,
            conversion,
            rough,
            row["offset"],
            row["background"],
            depth,
            data[start:split],
            words[split // 4 :],
        )
        layout[place, 0], layout[place, 1] = start, split + 4 * n_escapes
        layout[place, 2], layout[place, 3] = depth, n_escapes
        start = split + 4 * n_escapes
    return len(numbers)


@step()
def _pack(
    frame: Raw,
    conversion: Conversion,
    rough: Rough,
    offset: float,
    background: float,
    depth: int,
    symbols: Array,
    escapes: Array,
) -> int:
    """Counts come from the rough constants wherever the exact ones are sure to round to the same."""
    masked, n_pixels = (1 << depth) - 2, conversion.scale.shape[1]
    most = int(min(masked - 1, 4 * abs(background) + 16))
    origin, step, one = int(rough.pedestal_origin), int(rough.pedestal_step), 1 << FRACTION_BITS
    # Beyond these values, a word less any pedestal would overflow when it is shifted.
    reach = (2**15 - 1) >> max(rough.shift, 0)
    lowest = max(math.ceil(conversion.lowest), math.ceil(rough.highest_pedestal) - reach)
    span = min(math.floor(conversion.highest), origin + step + reach) - lowest
    doubt = math.ceil(one * (rough.pedestal_error + rough.gain_error * (most + 2 + abs(offset))) + 1.6)
    lift = round(one * (0.5 - offset)) + doubt
    will_do = (
        len(frame.words) and rough.whole and rough.shift >= 0 and span >= 0 and not len(conversion.bad_values)
    )
    n_escapes, rough_until = 0, n_pixels - WORDS if will_do and 8 * doubt < one else -1
    for pixel in range(0, n_pixels, WORDS):
        prefetch(frame.words, pixel + _AHEAD)
        sure, codes = False, filled_words(0)
        if pixel <= rough_until:
            prefetch(rough.pedestal, pixel + _AHEAD)
            prefetch(rough.gain, pixel + _AHEAD)
            value, pedestal, gain = (
                load_words(frame.words, pixel),
                load_words(rough.pedestal, pixel),
                load_words(rough.gain, pixel),
            )
            adu = value - origin - pedestal * step
            photons = multiply_high(adu << rough.shift, gain * rough.gain_step + rough.gain_origin) + lift
            codes = photons >> FRACTION_BITS
            unsure = above(value - lowest, span) | above(codes, most) | ((photons & one - 1) < 2 * doubt)
            sure = not bits((unsure & (pedestal != 0)) | (gain == 0))
            codes = where(pedestal != 0, codes, masked)
        if not sure:
            first, n_escapes = _exact(frame, conversion, offset, pixel, masked, escapes, n_escapes)
            second, n_escapes = _exact(frame, conversion, offset, pixel + WIDTH, masked, escapes, n_escapes)
            codes = as_words(first, second)
        if depth == 8:
            store(symbols, pixel, codes)
        else:
            store_nibbles(symbols, pixel >> 1, codes)
    return n_escapes


@step(forceinline=True)
def _exact(
    frame: Raw, conversion: Conversion, offset: float, pixel: int, masked: int, escapes: Array, n_escapes: int
) -> tuple[Lanes, int]:
    counts = rounded(to_photons(raw_lanes(frame, pixel), conversion, pixel) - offset)
    counts = where(places() < conversion.scale.shape[1] - pixel, counts, 0)
    outside = (counts < 0) | (counts >= masked)
    left = bits(outside)
    while left:
        escapes[n_escapes] = min(max(lane(counts, lowest_bit(left)), -(2.0**30)), 2.0**30)
        n_escapes, left = n_escapes + 1, left & (left - 1)
    return where(outside, masked + 1, where(counts == counts, counts, masked)), n_escapes
