"""The chunks of a frame's counts and mask, as HDF5's shuffle and deflate filters would give them.

Shuffled counts are four planes of bytes, and a mask is two. The lowest plane of counts is photon noise, and all the
others are nearly empty. For a large frame, each kind gets blocks of its own from `huffman`.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from beamloop.adapters.export.huffman import Pieces, noise_block, sparse_block
from beamloop.adapters.export.pixel_flags import DEAD, SATURATED
from beamloop.errors import require
from beamloop.science.coding.symbols import Unpacked
from beamloop.science.pixels import unpack
from beamloop.science.reduction.photons import Array

_LARGE_PIXELS = 1 << 19  # For fewer, working out the codes takes longer than it saves.
_MOST_ZEROS = 0.93  # With more, runs of zeros take less room than the one bit that a code needs at least.
_SAMPLE_STEP = 127
_ADLER_BASE = 65521
_ZLIB_HEADER, _LAST_BLOCK = b"\x78\x01", b"\x03\x00"


def deflated_frames(blobs: Iterable[memoryview], shape: tuple[int, int]) -> Iterator[tuple[bytes, bytes]]:
    """The two chunks of each stored frame, with zero for a pixel that has no count."""
    return (deflated(unpack(blob, shape)) for blob in blobs)


def deflated(frame: Unpacked, saturated: Array | None = None) -> tuple[bytes, bytes]:
    """The two chunks of a frame. Given its `saturated` pixels, all without a count get the values of `pixel_flags`."""
    lowest, unknown, places, counts = frame
    isal, size = require("isal.isal_zlib", "files"), len(lowest)
    if saturated is not None:
        flags = np.full(len(unknown), DEAD, np.int32)
        flags[np.searchsorted(unknown, saturated)] = SATURATED
        order = np.argsort(places := np.concatenate([places, unknown]), kind="stable")
        places, counts = places[order], np.concatenate([counts, flags])[order]
    planes = counts.view(np.uint8).reshape(-1, 4).T
    lowest[unknown], lowest[places] = 0, planes[0]
    sample = np.bincount(lowest[::_SAMPLE_STEP], minlength=256)
    if size < _LARGE_PIXELS or sample[0] > _MOST_ZEROS * sample.sum():
        deflater = isal.compressobj(1, wbits=-15)
        noise = [deflater.compress(lowest), deflater.flush(isal.Z_SYNC_FLUSH)]
    else:
        noise = noise_block(lowest, sample)
    plane, which = np.nonzero(planes[1:])
    return (
        _stream(
            noise, isal.adler32(lowest), 3 * size, plane * size + places[which], planes[plane + 1, which]
        ),
        _stream([], 1, 2 * size, unknown, np.ones(len(unknown), np.uint8)),
    )


def _stream(start: Pieces, adler: int, size: int, places: Array, values: Array) -> bytes:
    """A zlib stream of these blocks, whose checksum is `adler`, and `size` bytes that are zero but at `places`."""
    low = (adler & 0xFFFF) + int(values.sum())
    high = (adler >> 16) + size * (adler & 0xFFFF) + int(np.dot(size - places, values.astype(np.int64)))
    checksum = high % _ADLER_BASE << 16 | low % _ADLER_BASE
    blocks = *start, *sparse_block(size, places, values), _LAST_BLOCK
    return b"".join([_ZLIB_HEADER, *blocks, checksum.to_bytes(4)])
