"""The chunks of a frame's counts and mask, as HDF5's shuffle and deflate filters would give them.

Shuffled counts are four planes of bytes. The lowest is photon noise, in which a search for repeats finds nothing and
takes most of the time. So for a large frame that plane is one block of Huffman codes alone (RFC 1951, 3.2.7), and
ISA-L deflates the rest.
"""

import heapq
from collections.abc import Iterable, Iterator
from functools import cache

import numpy as np

from beamloop.errors import require
from beamloop.science.jit import kernel
from beamloop.science.photons import Array
from beamloop.science.pixels import unpack

_LARGE_PIXELS = 1 << 19  # For fewer, working out the codes takes longer than it saves.
_MOST_ZEROS = 0.93  # With more, runs of zeros take less room than the one bit that a code needs at least.
_SAMPLE_STEP = 127
_LONGEST_CODE = 14  # So that four codes and a started byte fit into 64 bits.
_END_OF_BLOCK = 256
_ADLER_BASE = 65521


def deflated_frames(blobs: Iterable[memoryview], shape: tuple[int, int]) -> Iterator[tuple[bytes, bytes]]:
    isal, size = require("isal.isal_zlib", "files"), shape[0] * shape[1]
    planes, mask = np.zeros((4, size), np.uint8), np.zeros((2, size), np.bool_)
    mask_chunk = b""
    for blob in blobs:
        small, masked, places, counts = unpack(blob, shape)
        if not (mask_chunk and np.array_equal(masked, mask[0])):
            mask[0] = masked
            mask_chunk = isal.compress(mask, 1)
        np.multiply(small, ~masked, out=planes[0])
        planes[:, places] = counts.view(np.uint8).reshape(-1, 4).T
        sample = np.bincount(planes[0, ::_SAMPLE_STEP], minlength=_END_OF_BLOCK + 1)
        if size < _LARGE_PIXELS or sample[0] > _MOST_ZEROS * sample.sum():
            yield isal.compress(planes, 1), mask_chunk
        else:
            rest = isal.compress(planes[1:], 1)
            adler = _joined_adler(isal.adler32(planes[0]), int.from_bytes(rest[-4:]), planes[1:].size)
            yield (
                b"".join([rest[:2], *_huffman_block(planes[0], sample), rest[2:-4], adler.to_bytes(4)]),
                mask_chunk,
            )
        planes[:, places] = 0


def _huffman_block(data: Array, weights: Array) -> list[bytes | memoryview]:
    """Blocks that are not the last, and end with a whole byte. Every byte has a code, whatever its weight."""
    lengths = _code_lengths(weights)
    codes, code, previous = [0] * len(lengths), 0, 0
    for length, symbol in sorted(zip(lengths, range(len(lengths)), strict=True)):
        code, previous = code << length - previous, length
        codes[symbol], code = _reversed(code, length), code + 1
    # Fields as (value, bits). An empty block with fixed codes comes first, to make the header a whole number of bytes.
    fields = [(0b010, 3), (0, 7), (0b100, 3), (0, 5), (1, 5), (15, 4)]
    fields += [(0, 3)] * 3 + [(4, 3)] * 16  # The lengths are given one by one, in four bits each.
    fields += [(_reversed(length, 4), 4) for length in (*lengths, 1, 1)]  # Two distance codes are never used.
    header = n_bits = 0
    for value, bits in fields:
        header, n_bits = header | value << n_bits, n_bits + bits
    out = np.empty(len(data) * _LONGEST_CODE // 8 + 32, np.uint8)
    words = np.ndarray(len(out) - 7, "<u8", out, strides=(1,))
    size = _encode(data, np.array(codes, np.uint64), np.array(lengths, np.uint64), words)
    return [header.to_bytes(n_bits // 8, "little"), out[:size].data, b"\x00\x00\xff\xff"]


def _code_lengths(weights: Array) -> list[int]:
    """Huffman's, after the smallest weights are raised until no code is too long."""
    floor = int(weights.sum()) >> _LONGEST_CODE - 1
    while True:
        floor = 2 * floor or 1
        trees = [(max(weight, floor), [symbol]) for symbol, weight in enumerate(weights.tolist())]
        heapq.heapify(trees)
        lengths = [0] * len(trees)
        while len(trees) > 1:
            (left, some), (right, others) = heapq.heappop(trees), heapq.heappop(trees)
            for symbol in (both := some + others):
                lengths[symbol] += 1
            heapq.heappush(trees, (left + right, both))
        if max(lengths) <= _LONGEST_CODE:
            return lengths


@cache
def _reversed(code: int, bits: int) -> int:
    return int(f"{code:0{bits}b}"[::-1], 2)


def _joined_adler(first: int, second: int, second_bytes: int) -> int:
    """The Adler-32 of two pieces, from that of each."""
    first_sum = (first & 0xFFFF) - 1
    high = (first >> 16) + (second >> 16) + second_bytes * first_sum
    return high % _ADLER_BASE << 16 | (first_sum + (second & 0xFFFF)) % _ADLER_BASE


@kernel()
def _encode(data: Array, codes: Array, lengths: Array, words: Array) -> int:
    """The codes, the end of the block and the start of an empty stored one. `words[n]` begins at byte `n`."""
    held, n_bits, at = np.uint64(0), np.uint64(0), np.uint64(0)
    three, seven = np.uint64(3), np.uint64(7)
    for group in range(len(data) // 4):
        four, width = np.uint64(0), np.uint64(0)
        for place in range(4):
            symbol = data[np.uint64(4 * group + place)]
            four, width = four | codes[symbol] << width, width + lengths[symbol]
        held, n_bits = held | four << n_bits, n_bits + width
        words[at] = held
        at, held, n_bits = at + (n_bits >> three), held >> (n_bits & ~seven), n_bits & seven
    for place in range(len(data) // 4 * 4, len(data) + 1):
        last = np.int64(data[place]) if place < len(data) else _END_OF_BLOCK
        held, n_bits = held | codes[last] << n_bits, n_bits + lengths[last]
    words[at], words[at + np.uint64(8)] = held, 0
    return int(at + ((n_bits + three + seven) >> three))
