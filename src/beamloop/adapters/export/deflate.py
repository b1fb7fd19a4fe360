"""The chunks of a frame's counts and mask, as HDF5's shuffle and deflate filters would give them.

Shuffled counts are four planes of bytes, and a mask is two. The lowest plane of counts is photon noise, and all the
others are nearly empty. For a large frame, each kind gets blocks of its own from `huffman`.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.adapters.export.huffman import Pieces, noise_block, sparse_block
from beamloop.errors import require
from beamloop.science.coding.symbols import Unpacked
from beamloop.science.reduction.photons import Array

_LARGE_PIXELS = 1 << 16  # For fewer, working out the codes takes longer than it saves.
_MOST_ZEROS = 0.93  # With more, runs of zeros take less room than the one bit that a code needs at least.
_SAMPLE_BYTES = (
    1 << 15
)  # With fewer, chance gives many frames weights of their own, and each needs a new code.
_ADLER_BASE = 65521
_ZLIB_HEADER, _LAST_BLOCK = b"\x78\x01", b"\x03\x00"


class Chunks(NamedTuple):
    """One frame of each of the CXI file's three stacks of images."""

    counts: bytes
    mask: bytes
    no_count: bytes


def deflated(frame: Unpacked, values: Array, are_counts: Array) -> Chunks:
    """The chunks of a frame. Each of its masked pixels gets one of `values`, and `are_counts` says which are true."""
    lowest, masked, places, counts = frame
    isal, size = require("isal.isal_zlib", "files"), len(lowest)
    if len(wide := np.flatnonzero(values >> 8)):
        order = np.argsort(places := np.concatenate([places, masked[wide]]), kind="stable")
        places, counts = places[order], np.concatenate([counts, values[wide]])[order]
    planes = counts.view(np.uint8).reshape(-1, 4).T
    lowest[masked], lowest[places] = values, planes[0]
    sample = np.bincount(lowest[:: max(size // _SAMPLE_BYTES - 1, 0) | 1], minlength=256)
    if size < _LARGE_PIXELS or sample[0] > _MOST_ZEROS * sample.sum():
        deflater = isal.compressobj(1, wbits=-15)
        noise = [deflater.compress(lowest), deflater.flush(isal.Z_SYNC_FLUSH)]
    else:
        noise = noise_block(lowest, sample)
    plane, which = np.nonzero(planes[1:])
    higher = plane * size + places[which], planes[plane + 1, which]
    mask = _mask_chunk(size, masked.astype(np.int64).tobytes())
    no_count = _mask_chunk(size, masked[~are_counts].astype(np.int64).tobytes()) if are_counts.any() else mask
    return Chunks(_stream(noise, isal.adler32(lowest), 3 * size, *higher), mask, no_count)


@lru_cache(4)  # Most frames have the mask of the one before.
def _mask_chunk(size: int, listed: bytes) -> bytes:
    places = np.frombuffer(listed, np.int64).copy()
    return _stream([], 1, 2 * size, places, np.ones(len(places), np.uint8))


def _stream(start: Pieces, adler: int, size: int, places: Array, values: Array) -> bytes:
    """A zlib stream of these blocks, whose checksum is `adler`, and `size` bytes that are zero but at `places`."""
    low = (adler & 0xFFFF) + int(values.sum())
    high = (adler >> 16) + size * (adler & 0xFFFF) + int(np.dot(size - places, values.astype(np.int64)))
    checksum = high % _ADLER_BASE << 16 | low % _ADLER_BASE
    blocks = *start, *sparse_block(size, places, values), _LAST_BLOCK
    return b"".join([_ZLIB_HEADER, *blocks, checksum.to_bytes(4)])
