"""A bitshuffled frame that stays in bit planes, and is unshuffled only where it is being read.

A whole frame is too large for a core's share of the cache, so writing and reading it makes a gateway wait for memory.
Small counts fill only four or five planes of each block, and the rest are not kept. Whoever reads pixels first brings
them into a window, which is used again for the next ones. journal/dectris-gateway.md has the figures.
"""

import math
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import aligned_zeros, prefetch
from beamloop.science.formats.bitshuffle import GROUP, top_plane, unshuffle_group
from beamloop.science.formats.lz4_block import Bytes

Array = npt.NDArray[Any]

_LARGEST_BLOCK = 1 << 16  # Pixels.
_LINE = 64
_AHEAD = 8192  # Pixels.
# Kernels know a frame as one array of int64, since each further one would slow every call that passes a frame on. It
# holds these values, then for each block the byte at which it begins and its top plane, then the planes and the window.
_FIRST, _STOP, _PIXELS, _BLOCK_SHIFT, _HIGHEST, _FLAG, _WINDOW_AT, _ZEROS_AT, _BLOCKS = range(9)
_TOP_BITS = 8


class Planes:
    """Room for one frame of unsigned counts at a time, which `chunks.read_planes` fills. It serves one thread.

    It stands for an array of (1, rows, columns).
    """

    def __init__(self, shape: tuple[int, int], dtype: npt.DTypeLike) -> None:
        self.shape, self.dtype, pixels = (1, *shape), np.dtype(dtype), math.prod(shape)
        word = np.dtype(np.int32 if self.dtype.itemsize == 4 else np.uint16)
        # There is room for the worst frame. Pages that stay unused cost nothing.
        zeros_at = _whole_lines(8 * (_BLOCKS + pixels // GROUP + 2))
        window_at = _whole_lines(zeros_at + (pixels + 3 * _LARGEST_BLOCK) * self.dtype.itemsize)
        self.data = aligned_zeros((_whole_lines(window_at + (pixels + 2 * GROUP) * word.itemsize),), np.uint8)
        self.store, self.window = self.data.view(np.int64), self.data[window_at:].view(word)[:pixels]
        self.store[[_PIXELS, _WINDOW_AT, _ZEROS_AT]] = pixels, window_at, zeros_at
        self.store[_FLAG] = 256 ** min(self.dtype.itemsize, 4) - 1  # Wider counts are never read as planes.

    @staticmethod
    def suit(dtype: np.dtype[Any], block_bytes: int) -> bool:
        pixels = block_bytes // dtype.itemsize
        return (
            dtype.kind == "u"
            and dtype.itemsize <= 4
            and GROUP <= pixels <= _LARGEST_BLOCK
            and pixels.bit_count() == 1
        )

    def begin(self, block_pixels: int, highest: int | None) -> int:
        """Forget the last frame. Counts over `highest` will be flags. Returns the byte at which the planes go."""
        store, zeros_at = self.store, int(self.store[_ZEROS_AT])
        store[_FIRST] = store[_STOP] = 0
        store[_BLOCK_SHIFT] = block_pixels.bit_length() - 1
        store[_HIGHEST] = store[_FLAG] if highest is None else highest
        store[_BLOCKS + store[_PIXELS] // block_pixels :][:2] = zeros_at << _TOP_BITS
        return zeros_at + _LARGEST_BLOCK // 8

    def __len__(self) -> int:
        return 1

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        _bring_all(self.store)
        return self.window.astype(self.dtype).astype(dtype, copy=False).reshape(self.shape)


def _whole_lines(size: int) -> int:
    return -(-size // _LINE) * _LINE


@step()
def keep_block(store: Array, data: Bytes, number: int, at: int, bits: int) -> int:
    """Note the block whose planes have been put at this byte. Returns where the next may go."""
    plane_bytes = 1 << store[_BLOCK_SHIFT] >> 3
    top = top_plane(data[at:], plane_bytes, bits)
    store[_BLOCKS + number] = at << _TOP_BITS | top
    return int(at + (top + 1) * plane_bytes)


@step(forceinline=True)
def bring(store: Array, pixel: int, count: int) -> int:
    """Where `count` pixels from this one on can now be read, in the frame's array. Others may have moved.

    An empty `store` stands for a frame that is whole.
    """
    if not len(store):
        return pixel
    if store[_FIRST] <= pixel and pixel + count <= store[_STOP]:
        return int(pixel - store[_FIRST])
    return _bring(store, pixel, count)


@kernel()
def _bring_all(store: Array) -> None:
    _bring(store, 0, store[_PIXELS])


@step()
def _bring(store: Array, pixel: int, count: int) -> int:
    first, stop = max(pixel, 0), min(pixel + count, store[_PIXELS])
    if first < stop and (first < store[_FIRST] or stop > store[_STOP]):
        # Zeros follow the frame's end, as they do when a whole one is read.
        first, stop = first & -GROUP, stop + GROUP * (stop == store[_PIXELS]) + GROUP - 1 & -GROUP
        store[_FIRST], store[_STOP] = first, stop
        highest, flag, to = store[_HIGHEST], store[_FLAG], store[_WINDOW_AT]
        for group in range(first, stop, GROUP):
            at, plane_bytes, top = _planes_of(store, group)
            if flag > 0xFFFF:
                wide = np.uint32(highest), np.uint32(flag)
                unshuffle_group(store, at, plane_bytes, top, store, to + 4 * (group - first), *wide)
            else:
                words = np.uint16(highest), np.uint16(flag)
                unshuffle_group(store, at, plane_bytes, top, store, to + 2 * (group - first), *words)
            if count > GROUP and not group & GROUP:  # Two groups share their cache lines.
                _prefetch_planes(store, min(group + _AHEAD, store[_PIXELS]))
    return int(pixel - store[_FIRST])


@step(forceinline=True)
def _planes_of(store: Array, pixel: int) -> tuple[int, int, int]:
    """The byte that holds its lowest bit, the bytes from one plane to the next, and its block's top plane."""
    shift = store[_BLOCK_SHIFT]
    block, plane_bytes = store[np.uint64(_BLOCKS + (pixel >> shift))], 1 << shift >> 3
    return (block >> _TOP_BITS) + (pixel >> 3 & plane_bytes - 1), plane_bytes, block & (1 << _TOP_BITS) - 1


@step(forceinline=True)
def _prefetch_planes(store: Array, pixel: int) -> None:
    at, plane_bytes, top = _planes_of(store, pixel)
    for plane in range(5):  # Nearly always all of them, and a loop of fixed length has no branch.
        prefetch(store, at + min(plane, top) * plane_bytes >> 3)
