"""Stored pixels: whole photon counts, compressed without further loss.

A blob is a header and one Zstandard frame. That holds a symbol of two, four or eight bits for each pixel, padded to a
multiple of 32 pixels, and ends with the escaped counts as int32. Each 32 pixels fill the lowest bits of their 8 or 16
bytes, then the next bits, and so on. The largest symbol stands for the next escaped count, the one below for a masked
pixel. With two bits, 0 to 2 are counts, and 3 stands for the next in a list of eight-bit symbols that follows them.
"""

import struct
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import zstandard

from beamloop.errors import Corrupt
from beamloop.model.records import RowFlag, Table
from beamloop.science.compile.jit import kernel
from beamloop.science.compile.simd import WORDS, bits, load_words, lowest_bit
from beamloop.science.formats.symbols import LISTED, Drift, Escapes, pack
from beamloop.science.reduction.photons import Array, Conversion, Raw, for_frame, frame_of
from beamloop.science.reduction.quantised_calibration import Rough

MASKED = -(2**31)
"""The value of a pixel that was masked, saturated or flagged. Noise makes other small negative counts normal."""

_VERSION = 1
_HEADER = struct.Struct("<BBxxII")  # Version, bits a symbol, pixels, escaped counts.
_PACK_BYTES = 512 << 10
# Photons a pixel. Under the first, four bits leave runs of zeros, which send Zstandard looking for matches.
_MOST_FOR_TWO_BITS, _MOST_FOR_FOUR_BITS = 0.6, 7.0
# Photon noise has no repeats to find. These settings all but skip the search, and leave the entropy coder.
_ZSTD = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, target_length=0
)


def _symbol_bytes(n_pixels: int, depth: int) -> int:
    return -(-n_pixels // 32) * 4 * depth


class Compressor:
    """Holds buffers, so each thread needs its own."""

    def __init__(self, panel_map: Array, rough: Rough) -> None:
        self._n_pixels = n_pixels = panel_map.size
        self._panel_map, self._rough = panel_map.ravel(), rough
        # Room for the worst frame, after others that still fit the cache. Pages that stay unused cost nothing.
        self._packed = np.empty(_PACK_BYTES + _symbol_bytes(n_pixels, 2 + 8 + 32), np.uint8)
        counts = np.empty(n_pixels, np.int32)
        self._escapes = Escapes(counts, counts.view(np.uint8))
        self._zstd = zstandard.ZstdCompressor(compression_params=_ZSTD)

    def compress(
        self, frames: Raw, conversion: Conversion, rows: Table, drifts: Array, numbers: Array
    ) -> bytes:
        """The blobs of the frames at these places, whose rows get their `pixel_bytes`.

        Each row's `offset`, and its panels' `drifts` if it is flagged so, are taken from its pixels before they are
        rounded. Small frames are packed, and then compressed, in one call each: every call costs a wait for the GIL.
        """
        pieces, lengths = list[bytes](), list[int]()
        data, layout = self._packed.data, np.empty((len(numbers), 4), np.int64)
        while len(lengths) < len(numbers):
            count = _pack_frames(
                frames,
                conversion,
                self._rough,
                rows,
                drifts,
                self._panel_map,
                numbers[len(lengths) :],
                self._packed,
                self._escapes,
                layout,
            )
            parts = layout[:count].tolist()
            views: Any = [data[start:stop] for start, stop, _, _ in parts]
            bodies: Any = (
                [self._zstd.compress(views[0])] if count == 1 else self._zstd.multi_compress_to_buffer(views)
            )
            for place, (_, _, depth, n_escapes) in enumerate(parts):
                pieces += _HEADER.pack(_VERSION, depth, self._n_pixels, n_escapes), bodies[place]
                lengths.append(_HEADER.size + len(pieces[-1]))
        if lengths:
            rows["pixel_bytes"][numbers] = lengths
        return b"".join(pieces)


class Unpacked(NamedTuple):
    """A frame as one long row."""

    small: npt.NDArray[np.uint8]  # The counts of the pixels that are neither at `masked` nor at `places`.
    masked: Array
    places: Array
    counts: npt.NDArray[np.int32]  # Of the pixels at `places`.


def decompress(blob: bytes | memoryview, shape: tuple[int, int]) -> npt.NDArray[np.int32]:
    """Photon counts, with `MASKED` for pixels that have none. Raises `Corrupt` for anything but a whole blob."""
    frame = unpack(blob, shape)
    counts = frame.small.astype(np.int32)
    counts[frame.masked] = MASKED
    counts[frame.places] = frame.counts
    return counts.reshape(shape)


def load_kernels() -> None:
    """Those of `decompress`, so that its first frame does not wait."""
    decompress(_HEADER.pack(_VERSION, 4, 1, 0) + zstandard.compress(bytes(_symbol_bytes(1, 4))), (1, 1))


def pixels_in(blob: bytes | memoryview) -> int:
    return int(_HEADER.unpack_from(blob)[2])


def unpack(blob: bytes | memoryview, shape: tuple[int, int]) -> Unpacked:
    try:
        version, depth, n_pixels, n_escapes = _HEADER.unpack_from(blob)
        if version != _VERSION or depth not in (2, 4, 8):
            raise Corrupt(f"These pixels are in format {version}.{depth}, which this release cannot read.")
        if n_pixels != shape[0] * shape[1]:
            raise Corrupt(
                f"A stored frame has {n_pixels} pixels, not {shape[0]} x {shape[1]}. Check the geometry."
            )
        split, body = _symbol_bytes(n_pixels, depth), blob[_HEADER.size :]
        n_listed = zstandard.frame_content_size(body) - split - 4 * n_escapes
        if n_escapes > n_pixels or not 0 <= n_listed <= (n_pixels if depth == 2 else 0):
            raise Corrupt("A stored frame's length contradicts its header.")
        packed = np.frombuffer(zstandard.decompress(body), np.uint8)
    except (struct.error, zstandard.ZstdError) as error:
        raise Corrupt(f"A stored frame is damaged: {error}") from None
    symbols, listed, escaped_counts = np.split(packed, [split, split + n_listed])
    symbols = _one_a_byte(symbols.view(np.uint64), depth).view(np.uint8) if depth < 8 else symbols.copy()
    symbols, escape = symbols[:n_pixels], 15 if depth == 4 else 255
    if depth == 2:
        symbols[_counted(_places_from(LISTED, symbols), n_listed)] = listed
    rare, counts = _places_from(escape - 1, symbols), escaped_counts.view("<i4")
    counted = symbols[rare] == escape
    escaped = _counted(np.flatnonzero(counted), n_escapes)
    counted[escaped] = counts != MASKED
    return Unpacked(symbols, rare[~counted], rare[counted], counts[counts != MASKED])


def _counted(places: Array, expected: int) -> Array:
    if len(places) != expected:
        raise Corrupt("A stored frame's symbols contradict its header.")
    return places


@kernel()
def _places_from(least: int, symbols: Array) -> Array:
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


@kernel(_nrt=False)
def _pack_frames(
    frames: Raw,
    conversion: Conversion,
    rough: Rough,
    rows: Table,
    drifts: Array,
    panel_map: Array,
    numbers: Array,
    data: Array,
    escapes: Escapes,
    layout: Array,
) -> int:
    """Each frame that fits into `data` gets (start, stop, depth, escapes) in `layout`."""
    start = 0
    for place in range(len(numbers)):
        if start > _PACK_BYTES:
            return place
        row, frame = rows[numbers[place]], frame_of(frames, numbers[place])
        on_the_ring = row["background"] + row["solvent"]
        depth = 2 if row["background"] < _MOST_FOR_TWO_BITS else 4 if on_the_ring < _MOST_FOR_FOUR_BITS else 8
        own = for_frame(conversion, row["photon_ev"], -np.inf)
        n_drifts = drifts.shape[1] if row["flags"] & RowFlag.MODULE_DRIFT.value else 0
        drift = Drift(row["offset"], drifts[numbers[place], :n_drifts], panel_map)
        size, n_escapes = pack(frame, own, rough, drift, on_the_ring, depth, data[start:], escapes)
        layout[place, 0], layout[place, 1] = start, start + size
        layout[place, 2], layout[place, 3] = depth, n_escapes
        start += size
    return len(numbers)
