"""Deflate blocks (RFC 1951) for two kinds of data in which a search for repeats would be wasted.

Noise needs Huffman codes alone. Bytes that are nearly all zero need runs alone, and never have to exist. No block is
the last of its stream, and each ends with a whole byte, so they can be joined.
"""

import heapq
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np

from beamloop.science.compile.jit import kernel, step
from beamloop.science.reduction.photons import Array

Pieces = list[bytes | memoryview]

_LONGEST_CODE = 14  # So that four codes and a started byte fit into 64 bits.
_END_OF_BLOCK, _SYMBOLS = 256, 286
_SHORTEST_RUN, _LONGEST_RUN = 3, 258
_RUNS = _END_OF_BLOCK  # In a table, a run of n bytes is at this place plus n.
_FINEST_SHARE = 512
_WIDTH_BITS = 6
_SHIFT, _WIDTH = np.uint64(_WIDTH_BITS), np.uint64(2**_WIDTH_BITS - 1)


class _Code(NamedTuple):
    header: bytes
    table: Array  # For each symbol its bits, and below those their number.


def noise_block(data: Array, weights: Array) -> Pieces:
    """`weights` tell how common each byte is, roughly. A byte of no weight still has a code."""
    # Rounded, the weights of most frames are those of an earlier one.
    rounded = np.rint(3 * np.log2(np.maximum(weights / weights.sum() * _FINEST_SHARE, 1)))
    code, pairs = _noise_code(tuple(rounded.astype(int).tolist()))
    out = np.empty(len(data) * _LONGEST_CODE // 8 + 32, np.uint8)
    whole = len(data) - len(data) % 4
    size = _encode_noise(data[:whole].view(np.uint16), data[whole:], pairs, code.table, _words_in(out))
    return _closed(code, out[:size])


def sparse_block(size: int, places: Array, values: Array) -> Pieces:
    """Of `size` bytes, which are `values` at the rising `places`, and zero elsewhere."""
    code, out = _run_code(), np.empty(size // _LONGEST_RUN + 16 * len(places) + 64, np.uint8)
    return _closed(code, out[: _encode_sparse(size, places, values, code.table, _words_in(out))])


def _words_in(out: Array) -> Array:
    """Word `n` begins at byte `n`."""
    return np.ndarray(len(out) - 7, "<u8", out, strides=(1,))


def _closed(code: _Code, body: Array) -> Pieces:
    return [code.header, body.data, b"\x00\x00\xff\xff"]


@lru_cache(32)
def _noise_code(thirds: tuple[int, ...]) -> tuple[_Code, Array]:
    """For weights in thirds of an octave. Also returns a table for two bytes at once."""
    code = _code_for([round(64 * 2 ** (it / 3)) if it else 0 for it in (*thirds, 0)])
    bits, widths = code.table[:_END_OF_BLOCK] >> _SHIFT, code.table[:_END_OF_BLOCK] & _WIDTH
    return code, ((bits | bits[:, None] << widths) << _SHIFT | widths + widths[:, None]).ravel()


@cache
def _run_code() -> _Code:
    """Each run repeats the byte before it."""
    weights = [1] * _SYMBOLS
    weights[0], weights[1], weights[0xFF], weights[-1] = 300, 200, 100, 2000
    weights[_END_OF_BLOCK + 1 : -1] = [12] * (_SYMBOLS - _END_OF_BLOCK - 2)
    header, symbols = _code_for(weights)
    table, run = np.zeros(_RUNS + _LONGEST_RUN + 1, np.uint64), _SHORTEST_RUN
    table[: _END_OF_BLOCK + 1] = symbols[: _END_OF_BLOCK + 1]
    for number, entry in enumerate(symbols[_END_OF_BLOCK + 1 :].tolist()):
        (bits, width), extra = divmod(entry, 2**_WIDTH_BITS), max(number // 4 - 1, 0)
        if _END_OF_BLOCK + 1 + number == _SYMBOLS - 1:
            run, extra = _LONGEST_RUN, 0
        for more in range(2**extra):  # The distance follows, as one bit of zero.
            table[_RUNS + run + more] = (bits | more << width) << _WIDTH_BITS | width + extra + 1
        run += 2**extra
    return _Code(header, table)


def _code_for(weights: list[int]) -> _Code:
    lengths = _code_lengths(weights)
    table, code, previous = np.zeros(len(lengths), np.uint64), 0, 0
    for length, symbol in sorted(zip(lengths, range(len(lengths)), strict=True)):
        code, previous = code << length - previous, length
        table[symbol], code = _reversed(code, length) << _WIDTH_BITS | length, code + 1
    # Fields as (value, bits). Empty blocks with fixed codes come first, to make the header a whole number of bytes.
    fields = [(0b100, 3), (len(lengths) - _END_OF_BLOCK - 1, 5), (1, 5), (15, 4)]
    fields += [(0, 3)] * 3 + [(4, 3)] * 16  # The lengths are given one by one, in four bits each.
    fields += [(_reversed(length, 4), 4) for length in (*lengths, 1, 1)]  # The last are of two distances.
    while sum(bits for _, bits in fields) % 8:
        fields.insert(0, (0b010, 10))
    header = n_bits = 0
    for value, bits in fields:
        header, n_bits = header | value << n_bits, n_bits + bits
    return _Code(header.to_bytes(n_bits // 8, "little"), table)


def _code_lengths(weights: list[int]) -> list[int]:
    """Huffman's, after the smallest weights are raised until no code is too long."""
    floor = sum(weights) >> _LONGEST_CODE - 1
    while True:
        floor = 2 * floor or 1
        trees = [(max(weight, floor), [symbol]) for symbol, weight in enumerate(weights)]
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


Place = tuple[np.uint64, np.uint64, np.uint64]
"""How far a block is written: the bytes that are whole, the bits of the next, and their number."""


@kernel()
def _encode_noise(twos: Array, rest: Array, pairs: Array, table: Array, words: Array) -> int:
    place = np.uint64(0), np.uint64(0), np.uint64(0)
    for group in range(len(twos) // 2):
        first, second = pairs[twos[np.uint64(2 * group)]], pairs[twos[np.uint64(2 * group + 1)]]
        bits = first >> _SHIFT | second >> _SHIFT << (first & _WIDTH)
        place = _put(bits, first + second & _WIDTH, words, place)
    for byte in rest:
        place = _put_entry(table[byte], words, place)
    return _end(table, words, place)


@kernel()
def _encode_sparse(size: int, places: Array, values: Array, table: Array, words: Array) -> int:
    place, done, first = (np.uint64(0), np.uint64(0), np.uint64(0)), 0, 0
    while first < len(places):
        count = 1
        while (
            first + count < len(places)
            and places[first + count] == places[first] + count
            and values[first + count] == values[first]
        ):
            count += 1
        place = _put_run(0, places[first] - done, table, words, place)
        place = _put_run(np.int64(values[first]), count, table, words, place)
        done, first = places[first] + count, first + count
    return _end(table, words, _put_run(0, size - done, table, words, place))


@step(forceinline=True)
def _put_run(value: Any, count: int, table: Array, words: Array, place: Place) -> Place:
    left = count
    while left:
        run = 1 if left == count or left < _SHORTEST_RUN else min(left, _LONGEST_RUN)
        place, left = _put_entry(table[value if run == 1 else _RUNS + run], words, place), left - run
    return place


@step(forceinline=True)
def _put_entry(entry: np.uint64, words: Array, place: Place) -> Place:
    return _put(entry >> _SHIFT, entry & _WIDTH, words, place)


@step(forceinline=True)
def _put(bits: np.uint64, width: np.uint64, words: Array, place: Place) -> Place:
    at, held, n_bits = place
    held, n_bits, seven = held | bits << n_bits, n_bits + width, np.uint64(7)
    words[at] = held
    return at + (n_bits >> np.uint64(3)), held >> (n_bits & ~seven), n_bits & seven


@step(forceinline=True)
def _end(table: Array, words: Array, place: Place) -> int:
    """Write the end of the block and the start of an empty stored one. Returns the size."""
    at, _, n_bits = _put(np.uint64(0), np.uint64(3), words, _put_entry(table[_END_OF_BLOCK], words, place))
    return int(at + np.uint64(n_bits > 0))
