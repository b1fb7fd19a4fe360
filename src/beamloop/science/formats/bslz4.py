"""Frames as DECTRIS detectors compress them: LZ4 blocks, with or without bitshuffle, as in an HDF5 chunk.

A chunk is a header (decoded bytes, bytes a block; big-endian), then each block behind its big-endian length. Nothing is
allocated for a size that the frame's shape does not confirm. A chunk is expanded in one call that holds no lock, block
by block, so that only the finished pixels leave the processor's first cache.
"""

import math
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.compile.jit import kernel, step
from beamloop.science.formats.bitshuffle import GROUP, unshuffle
from beamloop.science.formats.lz4_block import STRIDE, Bytes, decode_block
from beamloop.science.formats.planes import Planes, keep_block

Array = npt.NDArray[Any]

_HEADER = struct.Struct(">QI")
_SPARE_BYTES = max(GROUP, STRIDE)
_DAMAGED = "a block is cut, overlong or damaged"


def expand(
    encoding: str,
    chunk: bytes | memoryview,
    shape: tuple[int, int],
    dtype: npt.DTypeLike,
    saturation: float | None = None,
    out: Array | None = None,
) -> Array:
    """`encoding` is "bslz4" or "lz4". Raises `InputError` for anything but a whole chunk of this frame.

    Counts over `saturation` become a value that is never a count. `out` is a contiguous array of this shape and type
    to fill, which saves the page faults of a new one.
    """
    element: np.dtype[Any] = np.dtype(dtype)
    if out is not None and (out.shape != tuple(shape) or out.dtype != element or not out.flags.carray):
        raise ValueError(f"`out` is not a writable, contiguous array of {shape} {element}.")
    with _named_in_errors(encoding, shape, element):
        body, block_bytes = _opened(encoding, chunk, shape, element)
        frame = np.empty(shape, element) if out is None else out
        decode = _bslz4 if encoding == "bslz4" else _lz4
        if not decode(body, block_bytes, frame.reshape(-1), *_overloads(element, saturation)):
            raise ValueError(_DAMAGED)
    return frame


def read_planes(encoding: str, chunk: bytes | memoryview, saturation: float | None, planes: Planes) -> bool:
    """Like `expand`, but the frame is left in `planes`. Returns False for a kind of chunk that must be expanded."""
    shape, element = planes.shape[1:], planes.dtype
    with _named_in_errors(encoding, shape, element):
        body, block_bytes = _opened(encoding, chunk, shape, element)
        if encoding != "bslz4" or not planes.suit(element, block_bytes):
            return False
        block_pixels, (highest, flag) = block_bytes // element.itemsize, _overloads(element, saturation)
        to = planes.begin(block_pixels, None if highest == flag else highest)
        if not _bslz4_planes(
            body, block_pixels, planes.window.size, element.itemsize, planes.store, planes.data, to
        ):
            raise ValueError(_DAMAGED)
    return True


@contextmanager
def _named_in_errors(encoding: str, shape: tuple[int, int], element: np.dtype[Any]) -> Iterator[None]:
    try:
        yield
    except (ValueError, struct.error) as error:
        raise InputError(
            f"A {encoding} chunk does not hold {shape[0]} x {shape[1]} {element} pixels: {error}. Check the sender."
        ) from None


def _opened(
    encoding: str, chunk: bytes | memoryview, shape: tuple[int, int], element: np.dtype[Any]
) -> tuple[Bytes, int]:
    """The blocks, and the bytes of each when it is decoded."""
    declared, block_bytes = _HEADER.unpack_from(chunk)
    if declared != math.prod(shape) * element.itemsize or not block_bytes:
        raise ValueError(f"it declares {declared} bytes in blocks of {block_bytes}")
    if encoding not in ("bslz4", "lz4"):
        raise ValueError("only bslz4 and lz4 are known")
    if encoding == "bslz4" and block_bytes % (8 * element.itemsize):
        raise ValueError(f"its blocks have {block_bytes} bytes")
    # Writable bytes would be another type to the compiler.
    return np.frombuffer(memoryview(chunk).toreadonly(), np.uint8, offset=_HEADER.size), block_bytes


@lru_cache(64)
def _overloads(element: np.dtype[Any], saturation: float | None) -> tuple[Any, Any]:
    """The highest count, and what takes the place of higher ones. They are equal if nothing is to be replaced."""
    if saturation is not None and element.kind == "f":
        return element.type(saturation), element.type(np.nan)
    if saturation is not None and 0 <= saturation < (flag := np.iinfo(element).max) - 2:
        return element.type(saturation), element.type(flag)
    return element.type(0), element.type(0)


@kernel()
def _bslz4(body: Bytes, block_bytes: int, counts: Array, highest: Any, flag: Any) -> bool:
    shuffled, at = len(counts) - len(counts) % 8, 0
    planes = np.empty(min(block_bytes, counts.nbytes) + _SPARE_BYTES, np.uint8)
    spare = np.empty(GROUP, counts.dtype)
    for first in range(0, shuffled, block_bytes // counts.itemsize):
        block, end = (
            counts[first : min(first + block_bytes // counts.itemsize, shuffled)],
            _block_end(body, at),
        )
        if end > len(body) or not decode_block(body, at + 4, end, planes, block.nbytes):
            return False
        unshuffle(planes, block, spare)
        _flag_over(block, highest, flag)
        at = end
    loose = counts[shuffled:]  # The last few elements follow as they are.
    if len(body) - at != loose.nbytes:
        return False
    _copy(body[at:], loose.view(np.uint8))
    _flag_over(loose, highest, flag)
    return True


@kernel(_nrt=False)
def _bslz4_planes(
    body: Bytes, block_pixels: int, pixels: int, size: int, store: Array, data: Bytes, to: int
) -> bool:
    at, loose_bytes = 0, pixels % 8 * size
    for number, first in enumerate(range(0, pixels, block_pixels)):
        shuffled = min(block_pixels, pixels - first) & -8
        # A short block is decoded behind its place, and then gets planes as long as the others'.
        start = to if shuffled == block_pixels else to + block_pixels * size
        if shuffled:
            end = _block_end(body, at)
            if end > len(body) or not decode_block(body, at + 4, end, data[start:], shuffled * size):
                return False
            at = end
        if start > to:
            _lengthen(data[start:], shuffled >> 3, body[at : at + loose_bytes], size, data[to:start])
        to = keep_block(store, data, number, to, 8 * size)
    return len(body) - at == loose_bytes


@step()
def _lengthen(planes: Bytes, plane_bytes: int, loose: Bytes, size: int, longer: Bytes) -> None:
    """Copy the planes of elements of this `size`, add the bits of the `loose` ones, and fill up with zeros."""
    longer[:] = 0
    for bit in range(8 * size):
        plane = longer[bit * len(longer) // (8 * size) :]
        _copy(planes[bit * plane_bytes : (bit + 1) * plane_bytes], plane)
        for element in range(len(loose) // size):
            plane[plane_bytes] |= (loose[element * size + bit // 8] >> bit % 8 & 1) << element


@kernel()
def _lz4(body: Bytes, block_bytes: int, counts: Array, highest: Any, flag: Any) -> bool:
    pixels, at = counts.view(np.uint8), 0
    for first in range(0, len(pixels), block_bytes):
        size, end = min(block_bytes, len(pixels) - first), _block_end(body, at)
        if end > len(body):
            return False
        if end - at - 4 == size:  # It would not compress.
            _copy(body[at + 4 : end], pixels[first:])
        elif not decode_block(body, at + 4, end, pixels[first:], size):
            return False
        at = end
    _flag_over(counts, highest, flag)
    return True


@step()
def _block_end(body: Bytes, at: int) -> int:
    """Of the block whose length is at this place. Beyond the body, if that is cut."""
    length = 0
    for byte in body[at : at + 4]:
        length = length << 8 | byte
    return at + 4 + length


@step()
def _copy(source: Bytes, target: Bytes) -> None:
    for place in range(len(source)):
        target[place] = source[place]


@step()
def _flag_over(counts: Array, highest: Any, flag: Any) -> None:
    if highest != flag:
        for place in range(len(counts)):
            counts[place] = flag if counts[place] > highest else counts[place]
