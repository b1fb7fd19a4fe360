"""Frames as DECTRIS detectors compress them: LZ4 blocks, with or without bitshuffle, as in an HDF5 chunk.

A chunk is a header (decoded bytes, bytes a block; big-endian), then each block behind its big-endian length. Nothing is
allocated for a size that the frame's shape does not confirm.
"""

import math
import struct
from typing import Any

import lz4.block
import lz4.frame
import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.jit import kernel

Bytes = npt.NDArray[np.uint8]

_HEADER = struct.Struct(">QI")
_LARGEST_FRAME_BLOCK = 4 << 20
# Decoded at a time. A second buffer of a frame's size would cost more in page faults than all the decoding.
_PIECE_BYTES = 512 << 10
_LZ4_FRAME_HEADER = np.frombuffer(
    bytes.fromhex("04224d18607073"), np.uint8
)  # Independent blocks of up to 4 MiB.


def expand(
    encoding: str,
    chunk: bytes | memoryview,
    shape: tuple[int, int],
    dtype: npt.DTypeLike,
    saturation: float | None = None,
) -> npt.NDArray[Any]:
    """`encoding` is "bslz4" or "lz4". Raises `InputError` for anything but a whole chunk of this frame.

    Counts over `saturation` become a value that is never a count.
    """
    element: np.dtype[Any] = np.dtype(dtype)
    size = math.prod(shape) * element.itemsize
    try:
        declared, block_bytes = _HEADER.unpack_from(chunk)
        if declared != size or not block_bytes:
            raise ValueError(f"it declares {declared} bytes in blocks of {block_bytes}")
        body = memoryview(chunk)[_HEADER.size :]
        if encoding == "bslz4":
            pixels = _bslz4(np.frombuffer(body, np.uint8), size, block_bytes, element.itemsize)
        elif encoding == "lz4":
            pixels = _lz4(body, size, block_bytes)
        else:
            raise ValueError("only bslz4 and lz4 are known")
        counts = pixels.view(element)
        if saturation is not None and element.kind == "f":
            counts[counts > saturation] = np.nan
        elif saturation is not None and 0 <= saturation < (flag := np.iinfo(element).max) - 2:
            _flag_over(counts, element.type(saturation), element.type(flag))
        return counts.reshape(shape)
    except (ValueError, RuntimeError, struct.error, lz4.block.LZ4BlockError) as error:
        raise InputError(
            f"A {encoding} chunk does not hold {shape[0]} x {shape[1]} {element} pixels: {error}. Check the sender."
        ) from None


def _lz4(body: memoryview, size: int, block_bytes: int) -> Bytes:
    blocks = []
    for start in range(0, size, block_bytes):
        (length,), decoded = struct.unpack_from(">I", body), min(block_bytes, size - start)
        block, body = body[4 : 4 + length], body[4 + length :]
        blocks.append(block if length == decoded else lz4.block.decompress(block, decoded))
    return np.frombuffer(bytearray().join(blocks), np.uint8)


def _bslz4(body: Bytes, size: int, block_bytes: int, element_bytes: int) -> Bytes:
    if block_bytes % (8 * element_bytes) or block_bytes > _LARGEST_FRAME_BLOCK:
        raise ValueError(f"its blocks have {block_bytes} bytes")
    loose = size % (8 * element_bytes)  # The last few elements follow as they are.
    # With little-endian lengths, the thousands of blocks are one LZ4 frame, and take only a few calls.
    frame = np.concatenate([_LZ4_FRAME_HEADER, body[: len(body) - loose], np.zeros(4, np.uint8)])
    _swap_lengths(frame[len(_LZ4_FRAME_HEADER) : -4])
    context, rest = lz4.frame.create_decompression_context(), frame.data
    pixels, piece_bytes = np.empty(size, np.uint8), max(_PIECE_BYTES // block_bytes, 1) * block_bytes
    ended = False
    for start in range(0, size - loose + 1, piece_bytes):
        planes, used, ended = (
            lz4.frame.decompress_chunk(context, rest, piece_bytes) if rest else (b"", 0, ended)
        )
        if len(planes) != min(piece_bytes, size - loose - start):
            raise ValueError("its blocks add up to another size")
        _unshuffle(np.frombuffer(planes, np.uint8), block_bytes, element_bytes, pixels[start:])
        rest = rest[used:]
    if len(rest) or not ended:
        raise ValueError("its last block is cut or overlong")
    pixels[size - loose :] = body[len(body) - loose :]
    return pixels


@kernel()
def _flag_over(counts: npt.NDArray[Any], highest: np.integer, flag: np.integer) -> None:
    for i in range(len(counts)):
        counts[i] = flag if counts[i] > highest else counts[i]


@kernel()
def _swap_lengths(blocks: Bytes) -> None:
    at = 0
    while at + 4 <= len(blocks):
        a, b, c, d = blocks[at], blocks[at + 1], blocks[at + 2], blocks[at + 3]
        blocks[at], blocks[at + 1], blocks[at + 2], blocks[at + 3] = d, c, b, a
        at += 4 + (int(a) << 24 | int(b) << 16 | int(c) << 8 | int(d))


@kernel()
def _unshuffle(planes: Bytes, block_bytes: int, element_bytes: int, pixels: Bytes) -> None:
    """In a block of n elements, each bit of the element has a plane of n / 8 bytes."""
    words = np.empty((element_bytes, block_bytes // element_bytes // 8), np.uint64)
    lanes = words.view(np.uint8)  # For each byte of the element, that byte of every element.
    for start in range(0, len(planes), block_bytes):
        count = min(block_bytes, len(planes) - start) // element_bytes
        for byte in range(element_bytes):
            _transpose_bits(planes[start + byte * count :], words[byte, : count // 8])
        _interleave(lanes, count, pixels[start:])


@kernel()
def _transpose_bits(planes: Bytes, words: npt.NDArray[np.uint64]) -> None:
    n = len(words)
    for i in range(n):
        word = np.uint64(0)
        for bit in range(8):
            word |= np.uint64(planes[np.uint64(bit * n + i)]) << np.uint64(8 * bit)
        # An 8 x 8 matrix of bits is transposed by swapping ever larger corners.
        for shift, corners in (7, 0x00AA00AA00AA00AA), (14, 0x0000CCCC0000CCCC), (28, 0x00000000F0F0F0F0):
            differ = (word ^ word >> np.uint64(shift)) & np.uint64(corners)
            word ^= differ ^ differ << np.uint64(shift)
        words[i] = word


@kernel()
def _interleave(lanes: Bytes, count: int, pixels: Bytes) -> None:
    """The usual widths have loops of their own, since only a constant stride is vectorised."""
    if len(lanes) == 2:
        for i in range(count):
            pixels[2 * i], pixels[2 * i + 1] = lanes[0, i], lanes[1, i]
    elif len(lanes) == 4:
        for i in range(count):
            for byte in range(4):
                pixels[4 * i + byte] = lanes[byte, i]
    else:
        for byte in range(len(lanes)):
            for i in range(count):
                pixels[len(lanes) * i + byte] = lanes[byte, i]
