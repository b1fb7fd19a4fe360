"""Interleaved rANS, the entropy coder of one tile. `tiles` describes the format, and owns the bounds of all arrays.

Every state lies in `LOWEST_STATE` to 2 ** 31 - 1 between steps. `states` has 32, 64 or 128 of them.
"""

from beamloop.science.compile.integer_lanes import (
    FIRST_WORD,
    INTS,
    NEXT_WORD,
    among_8_words,
    among_16,
    choose,
    count_true,
    load_8_words,
    load_chosen,
    load_ints,
    load_low_words,
    scaled,
    store_chosen,
    store_ints,
    truths_of,
)
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import Lanes, larger, load, places, prefetch, store, where
from beamloop.science.reduction.photons import Array

SIDE = 32
TILE = SIDE * SIDE
BINS, NO_COUNT, ESCAPE, SYMBOLS = 14, 14, 15, 16  # Symbols under `BINS` are bins of counts.
PRECISION = 12
TOTAL = 1 << PRECISION
LOWEST_STATE = 1 << 15
# Three roundings to float32 cannot undo this, and a quotient under 2 ** 19 loses less than 1 by all four.
_SHORT = 1 - 2.0**-21


@step(forceinline=True)
def prepare(frequencies: Array, has_mask: bool, entries: Array) -> None:
    """Each symbol's `frequency << PRECISION | start`. With a mask, a pixel without a count leaves the state alone."""
    start = 0
    for symbol in range(SYMBOLS):
        entries[symbol] = frequencies[symbol] << PRECISION | start
        start += frequencies[symbol]
    if has_mask:
        entries[NO_COUNT] = TOTAL << PRECISION


@step(forceinline=True)
def invert(frequencies: Array, has_mask: bool, reciprocals: Array) -> None:
    """The factors that divide by the frequencies of `prepare`."""
    used = where(places() == (NO_COUNT if has_mask else -1), TOTAL, load(frequencies, 0))
    store(reciprocals, 0, _SHORT / larger(used, 1))


@step(forceinline=True)
def put_symbols(
    symbols: Array,
    entries: Array,
    reciprocals: Array,
    states: Array,
    data: Array,
    at: int,
    upcoming: tuple[Array, Array, Array],
    pixel: int,
) -> int:
    """Returns the new end of `data`. Meanwhile a tile's worth of `upcoming`, from `pixel` on, is prefetched."""
    entries_0, entries_1 = load_ints(entries, 0), load_ints(entries, SYMBOLS - INTS)
    factors_0, factors_1 = load_ints(reciprocals, 0), load_ints(reciprocals, SYMBOLS - INTS)
    limits_0 = (entries_0 >> PRECISION << 31 - PRECISION) - 1
    limits_1 = (entries_1 >> PRECISION << 31 - PRECISION) - 1
    first_array, second_array, third_array = upcoming
    # A step waits long for its own results. Two short loops let the processor overlap more steps than one long one.
    for first in range(0, TILE, len(states)):
        for place in range(0, len(states), SIDE):
            prefetch(first_array, pixel + first + place)
            prefetch(second_array, pixel + first + place)
            prefetch(third_array, pixel + first + place)
            for lane in range(0, SIDE, INTS):
                state = load_ints(states, place + lane)
                full = state > among_16(limits_0, limits_1, load_ints(symbols, first + place + lane))
                store_chosen(data, at, state, full)
                at += 2 * count_true(full)
                store_ints(states, place + lane, choose(full, state >> 16, state))
        for place in range(0, len(states), INTS):
            symbol, state = load_ints(symbols, first + place), load_ints(states, place)
            entry = among_16(entries_0, entries_1, symbol)
            frequency = entry >> PRECISION
            quotient = scaled(state, among_16(factors_0, factors_1, symbol))  # Right, or one short.
            rest = state - quotient * frequency
            rest = rest + choose(rest < frequency, 0, TOTAL - frequency)
            store_ints(states, place, (quotient << PRECISION) + (entry & TOTAL - 1) + rest)
    return at


@step(forceinline=True)
def put_low_bits(
    codes: Array, symbols: Array, base: int, shift: int, states: Array, data: Array, at: int
) -> int:
    """Those of the counts that lie in a bin. Returns the new end of `data`."""
    last = len(states) - 1
    for place in range(0, TILE, INTS):
        width, state = choose(load_ints(symbols, place) < BINS, shift, 0), load_ints(states, place & last)
        full = state >> 31 - width > 0
        store_chosen(data, at, state, full)
        state, at = choose(full, state >> 16, state), at + 2 * count_true(full)
        store_ints(states, place & last, state << width | load_ints(codes, place) - base & (1 << width) - 1)
    return at


@step(forceinline=True)
def _refilled(state: Lanes, data: Array, at: int) -> tuple[Lanes, int]:
    """Damage can make `at` negative, for good. No read begins before `data`."""
    low = state < LOWEST_STATE
    at -= 2 * count_true(low)
    return choose(low, state << 16 | load_chosen(data, max(at, 0), low), state), at


@step(forceinline=True)
def take_symbols(
    symbols: Array,
    entries: Array,
    tree: Array,
    mask: Array,
    states: Array,
    data: Array,
    at: int,
    output: Array,
    pixel: int,
) -> int:
    """Undoes `put_symbols`. `tree` is from `plant_tree`, and `mask` has a word for each row, or is empty.

    Meanwhile a tile's worth of `output`, from `pixel` on, is prefetched, unless that is negative.
    """
    entries_0, entries_1 = load_ints(entries, 0), load_ints(entries, SYMBOLS - INTS)
    half, quarters, eighths, sixteenths = (
        tree[4],
        load_8_words(tree, 2),
        load_8_words(tree, 1),
        load_8_words(tree, 8),
    )
    for first in range(TILE - len(states), -1, -len(states)):
        for place in range(0, len(states), SIDE):
            if pixel >= 0:
                prefetch(output, pixel + first + place)
                prefetch(output, pixel + first + place + SIDE // 2)
            slot = load_low_words(states, place) & TOTAL - 1
            pair = where(slot > half, FIRST_WORD + 4 * NEXT_WORD, FIRST_WORD)
            pair = where(slot > among_8_words(quarters, pair), pair | 2 * NEXT_WORD, pair)
            pair = where(slot > among_8_words(eighths, pair), pair | NEXT_WORD, pair)
            symbol = where(slot > among_8_words(sixteenths, pair), pair | 1, pair) & SYMBOLS - 1
            if len(mask):
                symbol = where(truths_of(mask[(first + place) // SIDE]), NO_COUNT, symbol)
            store(symbols, first + place, symbol)
        for place in range(0, len(states), INTS):
            state, entry = (
                load_ints(states, place),
                among_16(entries_0, entries_1, load_ints(symbols, first + place)),
            )
            rest = (state & TOTAL - 1) - (entry & TOTAL - 1)
            store_ints(states, place, (entry >> PRECISION) * (state >> PRECISION) + rest)
        prefetch(data, at - 1024)
        for place in range(len(states) - INTS, -1, -INTS):
            state, at = _refilled(load_ints(states, place), data, at)
            store_ints(states, place, state)
    return at


@step(forceinline=True)
def plant_tree(frequencies: Array, tree: Array) -> None:
    """The last slot before each even symbol, then before each odd one. A search in them indexes no memory."""
    start = 0
    for symbol in range(SYMBOLS):
        tree[symbol // 2 + symbol % 2 * 8] = start - 1
        start += frequencies[symbol]


@step(forceinline=True)
def take_low_bits(lows: Array, symbols: Array, shift: int, states: Array, data: Array, at: int) -> int:
    """Undoes `put_low_bits`."""
    last = len(states) - 1
    for place in range(TILE - INTS, -1, -INTS):
        width, state = choose(load_ints(symbols, place) < BINS, shift, 0), load_ints(states, place & last)
        store_ints(lows, place, state & (1 << width) - 1)
        state, at = _refilled(state >> width, data, at)
        store_ints(states, place & last, state)
    return at
