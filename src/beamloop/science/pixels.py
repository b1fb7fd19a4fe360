"""Stored pixels: whole photon counts, compressed without further loss.

A blob is a header and one Zstandard frame. That holds a symbol for each pixel, of four bits (the first of two pixels
in the low half of the byte) or eight, padded to a multiple of four bytes, and then the escaped counts as int32.
The largest symbol stands for the next escaped count, and the one below it for a masked pixel.
"""

import struct
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import zstandard

from beamloop.errors import Corrupt
from beamloop.science.jit import kernel
from beamloop.science.photons import Array, Conversion, Raw, frame_of, to_photons

MASKED = -(2**31)
"""The value of a pixel that was masked, saturated or flagged. Noise makes other small negative counts normal."""

_VERSION = 1
_HEADER = struct.Struct("<BBxxII")  # Version, bits a symbol, pixels, escaped counts.
_CHUNK = 1024
_MOST_BACKGROUND_FOR_FOUR_BITS = 5.0
# Photon noise has no repeats to find. These settings all but skip the search, and leave the entropy coder.
_ZSTD = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, target_length=0
)


def _symbol_bytes(n_pixels: int, bits: int) -> int:
    return (n_pixels * bits + 31) // 32 * 4


class _Chunk(NamedTuple):
    photons: Array
    codes: Array
    code_pairs: Array  # The same bytes, two at a time.
    escaped: Array
    escaped_words: Array  # The same bytes, eight at a time.


class Compressor:
    """Holds buffers, so each thread needs its own."""

    def __init__(self, n_pixels: int) -> None:
        self._n_pixels = n_pixels
        self._packed = np.empty(_symbol_bytes(n_pixels, 8) + 4 * n_pixels, np.uint8)
        codes, escaped = np.empty((2, _CHUNK), np.uint8)
        self._chunk = _Chunk(
            np.empty(_CHUNK, np.float32), codes, codes.view("<u2"), escaped, escaped.view("<u8")
        )
        self._zstd = zstandard.ZstdCompressor(compression_params=_ZSTD)

    def compress(
        self, frames: Raw, number: int, conversion: Conversion, background: float, offset: float
    ) -> bytes:
        """`offset` is taken from every pixel before rounding. `background` only picks the shorter encoding."""
        bits = 4 if background < _MOST_BACKGROUND_FOR_FOUR_BITS else 8
        split = _symbol_bytes(self._n_pixels, bits)
        symbols, escapes = (
            self._packed[:split],
            self._packed[split : split + 4 * self._n_pixels].view(np.int32),
        )
        n_escapes = _pack(frames, number, conversion, np.float32(offset), bits, self._chunk, symbols, escapes)
        header = _HEADER.pack(_VERSION, bits, self._n_pixels, n_escapes)
        return header + self._zstd.compress(self._packed[: split + 4 * n_escapes].data)


def decompress(blob: bytes | memoryview, shape: tuple[int, int]) -> npt.NDArray[np.int32]:
    """Photon counts, with `MASKED` for pixels that have none. Raises `Corrupt` for anything but a whole blob."""
    try:
        version, bits, n_pixels, n_escapes = _HEADER.unpack_from(blob)
        if version != _VERSION or bits not in (4, 8):
            raise Corrupt(f"These pixels are in format {version}.{bits}, which this release cannot read.")
        if n_pixels != shape[0] * shape[1]:
            raise Corrupt(
                f"A stored frame has {n_pixels} pixels, not {shape[0]} x {shape[1]}. Check the geometry."
            )
        split, body = _symbol_bytes(n_pixels, bits), blob[_HEADER.size :]
        if n_escapes > n_pixels or zstandard.frame_content_size(body) != split + 4 * n_escapes:
            raise Corrupt("A stored frame's length contradicts its header.")
        packed = np.frombuffer(zstandard.decompress(body), np.uint8)
    except (struct.error, zstandard.ZstdError) as error:
        raise Corrupt(f"A stored frame is damaged: {error}") from None
    symbols = packed[:split]
    if bits == 4:
        pairs = symbols.astype("<u2")
        symbols = ((pairs | pairs << 4) & 0x0F0F).astype("<u2", copy=False).view(np.uint8)
    symbols, escape = symbols[:n_pixels], (1 << bits) - 1
    escaped = np.flatnonzero(symbols == escape)
    if len(escaped) != n_escapes:
        raise Corrupt("A stored frame's symbols contradict its header.")
    counts = symbols.astype(np.int32)
    counts[symbols == escape - 1] = MASKED
    counts[escaped] = packed[split:].view("<i4")
    return counts.reshape(shape)


@kernel(_nrt=False)
def _pack(
    frames: Raw,
    number: int,
    conversion: Conversion,
    offset: np.float32,
    bits: int,
    chunk: _Chunk,
    symbols: Array,
    escapes: Array,
) -> int:
    frame, n_pixels = frame_of(frames, number), conversion.scale.shape[1]
    photons, codes, pairs, escaped, escaped_words = chunk
    escape, masked = np.float32((1 << bits) - 1), np.float32((1 << bits) - 2)
    n_escapes = 0
    for start in range(0, n_pixels, _CHUNK):
        size = min(_CHUNK, n_pixels - start)
        to_photons(frame, conversion, start, photons[:size], np.float32(np.nan))
        for i in range(size, _CHUNK):
            photons[i] = offset
        any_escaped = False
        for i in range(_CHUNK):
            count = np.rint(photons[i] - offset)
            outside = (count < 0) | (count >= masked)
            codes[i] = np.int32(escape if outside else count if count == count else masked)
            escaped[i] = outside
            any_escaped |= outside
        out = symbols[start * bits // 8 : (start + _CHUNK) * bits // 8]
        if bits == 4:
            for i in range(len(out)):
                out[i] = pairs[i] | pairs[i] >> 4
        else:
            for i in range(len(out)):
                out[i] = codes[i]
        for word in range(_CHUNK // 8 if any_escaped else 0):
            for i in range(8 * word, 8 * word + 8 if escaped_words[word] else 0):
                if escaped[i]:
                    escapes[n_escapes] = min(max(np.rint(photons[i] - offset), -(2.0**30)), 2.0**30)
                    n_escapes += 1
    return n_escapes
