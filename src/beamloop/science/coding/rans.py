"""Interleaved rANS, the entropy coder of one tile. `tiles` describes the format, and owns the bounds of all arrays.

Every state lies in `LOWEST_STATE` to 2 ** 31 - 1 between steps. `states` has the low halves of 32 to 256 of them as
int16, and then their high halves, so that one vector serves a row of a tile.
"""

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    Lanes,
    above,
    bits,
    filled_words,
    load_words,
    prefetch,
    store,
    where,
)
from beamloop.science.compile.word_lanes import (
    FIRST_WORD,
    NEXT_WORD,
    among_8_words,
    among_16_words,
    count_true,
    load_8_words,
    load_chosen,
    plus,
    quotient,
    shifted_down,
    store_chosen,
    truths_of,
    unsigned_high,
    without,
)
from beamloop.science.reduction.photons import Array, Raw

SIDE = 32
TILE = SIDE * SIDE
BINS, NO_COUNT, ESCAPE, SYMBOLS = 14, 14, 15, 16  # Symbols under `BINS` are bins of counts.
PRECISION = 12
TOTAL = 1 << PRECISION
LOWEST_STATE = 1 << 15
STATES = 256  # That the encoder uses. With 128 the processor waits for their results. Each takes three bytes.
PUT_NO_COUNT = 15  # The encoder's own number for `NO_COUNT`. That for `ESCAPE` is the number of bins in use.
# The places in `entries`: each symbol's frequency and start, and then the decoder's own table. In its place,
# the encoder has the number of bins in use, and whether all frequencies are round.
_FREQUENCY, _START, _TREE, ENTRIES = (SYMBOLS * it for it in (0, 1, 2, 4))
N_BINS, _ARE_ROUND = _TREE, _TREE + 1
_ROUND_BITS = 5  # With a quotient's 19, they fill the mantissa of a float32.


@step(forceinline=True)
def round_step(frequency: int) -> int:
    """The distance from this round frequency to the next. A table of round ones is quicker to code with."""
    below = frequency >> _ROUND_BITS
    for distance in 1, 2, 4:
        below |= below >> distance
    return below + 1


@step(forceinline=True)
def _prepare(frequencies: Array, has_mask: bool, entries: Array) -> None:
    """With a mask, a pixel without a count leaves the state alone."""
    start = 0
    for symbol in range(SYMBOLS):
        entries[_FREQUENCY + symbol], entries[_START + symbol] = frequencies[symbol], start
        start += frequencies[symbol]
    if has_mask:
        entries[_FREQUENCY + NO_COUNT], entries[_START + NO_COUNT] = TOTAL, 0


@step()
def prepare_to_put(frequencies: Array, has_mask: bool, entries: Array) -> None:
    """For the encoder's own numbers of symbols."""
    _prepare(frequencies, has_mask, entries)
    entries[_ARE_ROUND], n_bins = True, 1
    for frequency in frequencies[:SYMBOLS]:
        entries[_ARE_ROUND] &= frequency <= (frequency & -frequency) << _ROUND_BITS
    while n_bins < BINS and frequencies[n_bins]:
        n_bins += 1
    for first in _FREQUENCY, _START:
        escape, no_count = entries[first + ESCAPE], entries[first + NO_COUNT]
        entries[first + n_bins], entries[first + PUT_NO_COUNT] = escape, no_count
    entries[N_BINS] = n_bins


@step()
def prepare_to_take(frequencies: Array, has_mask: bool, entries: Array) -> None:
    """With the last slot before each even symbol, then before each odd one. A search in those indexes no memory."""
    _prepare(frequencies, has_mask, entries)
    start = 0
    for symbol in range(SYMBOLS):
        entries[_TREE + symbol // 2 + symbol % 2 * 8] = start - 1
        start += frequencies[symbol]


@step(forceinline=True)
def _load(states: Array, place: int) -> tuple[Lanes, Lanes]:
    return load_words(states, len(states) // 2 + place), load_words(states, place)


@step(forceinline=True)
def _store(states: Array, place: int, high: Lanes, low: Lanes) -> None:
    store(states, len(states) // 2 + place, high)
    store(states, place, low)


@step(forceinline=True)
def _drained(high: Lanes, low: Lanes, full: Lanes, data: Array, at: int) -> tuple[Lanes, Lanes, int]:
    """States that would not fit after their next step give their low halves to `data`."""
    return where(full, 0, high), where(full, high, low), at + 2 * store_chosen(data, at, low, full)


@step(forceinline=True)
def _refilled(high: Lanes, low: Lanes, data: Array, at: int) -> tuple[Lanes, Lanes, int]:
    """Damage can make `at` negative, for good. No read begins before `data`."""
    short = (high | low & -LOWEST_STATE) == 0
    at -= 2 * count_true(bits(short))
    return where(short, low, high), where(short, load_chosen(data, max(at, 0), short), low), at


@step(forceinline=True)
def put_symbols(
    symbols: Array, entries: Array, states: Array, data: Array, at: int, frame: Raw, pixel: int
) -> int:
    """Returns the new end of `data`. Meanwhile a tile's worth of the `frame`, from `pixel` on, is prefetched."""
    if entries[_ARE_ROUND]:  # Each kind of table gets a loop of its own.
        return _put_symbols(symbols, entries, states, data, at, frame, pixel, True)
    return _put_symbols(symbols, entries, states, data, at, frame, pixel, False)


@step(forceinline=True)
def _put_symbols(
    symbols: Array,
    entries: Array,
    states: Array,
    data: Array,
    at: int,
    frame: Raw,
    pixel: int,
    are_round: bool,
) -> int:
    frequencies, starts = load_words(entries, _FREQUENCY), load_words(entries, _START)
    upcoming, words_a_pixel = (frame.wide.view(np.uint16), 2) if len(frame.wide) else (frame.words, 1)
    for place in range(0, TILE, SIDE):
        prefetch(upcoming, words_a_pixel * (pixel + place))
        if words_a_pixel == 2:
            prefetch(upcoming, 2 * (pixel + place) + SIDE)
        symbol, state = load_words(symbols, place), place % STATES
        frequency, start = among_16_words(frequencies, symbol), among_16_words(starts, symbol)
        high, low = load_words(states, STATES + state), load_words(states, state)
        high, low, at = _drained(high, low, high >> 3 >= frequency, data, at)
        if are_round:
            # Without its 25th bit, a state is rounded down to a float32. Each multiple of the frequency is one too.
            high, whole = quotient(high, without(low, high >> 8), frequency, False)
            low = plus(low, whole * (TOTAL - frequency))
        else:
            # The float32 is off by under 0.1, so this is the whole quotient or one more.
            high, whole = quotient(high, low, frequency, True)
            rest, low = low - whole * frequency, whole << PRECISION
            too_high = rest >> 15  # Then the quotient falls by one, which may borrow from the high half.
            high = plus(high, where(low == 0, too_high, 0))
            low = plus(low, plus(rest, too_high & frequency - TOTAL))
        store(states, STATES + state, high)
        store(states, state, plus(low, start))
    return at


@step(forceinline=True)
def put_low_bits(
    codes: Array, symbols: Array, n_bins: int, base: int, shift: int, states: Array, data: Array, at: int
) -> int:
    """Those of the counts that lie in a bin. Returns the new end of `data`."""
    for place in range(0, TILE, SIDE):
        binned, (high, low) = load_words(symbols, place) < n_bins, _load(states, place % STATES)
        high, low, at = _drained(high, low, where(binned, high, 0) >= 1 << 15 - shift, data, at)
        high = where(binned, high << shift | shifted_down(low, 16 - shift), high)
        low = where(binned, low << shift | load_words(codes, place) - base & (1 << shift) - 1, low)
        _store(states, place % STATES, high, low)
    return at


@step(forceinline=True)
def take_symbols(
    symbols: Array,
    entries: Array,
    mask: Array,
    states: Array,
    data: Array,
    at: int,
    output: Array,
    pixel: int,
) -> int:
    """Undoes `put_symbols`. `mask` has a word for each row, or is empty.

    Meanwhile a tile's worth of `output`, from `pixel` on, is prefetched, unless that is negative.
    """
    eightfolds, starts = load_words(entries, _FREQUENCY) << 3, load_words(entries, _START)
    half, quarters = entries[_TREE + 4], load_8_words(entries, _TREE + 2)
    eighths, sixteenths = load_8_words(entries, _TREE + 1), load_8_words(entries, _TREE + 8)
    n_states = len(states) // 2
    for first in range(TILE - n_states, -1, -n_states):
        for place in range(n_states - SIDE, -1, -SIDE):
            if pixel >= 0:
                prefetch(output, pixel + first + place)
                prefetch(output, pixel + first + place + SIDE // 2)
            slot = load_words(states, place) & TOTAL - 1
            pair = where(slot > half, FIRST_WORD + 4 * NEXT_WORD, FIRST_WORD)
            pair = where(slot > among_8_words(quarters, pair), pair | 2 * NEXT_WORD, pair)
            pair = where(slot > among_8_words(eighths, pair), pair | NEXT_WORD, pair)
            symbol = where(slot > among_8_words(sixteenths, pair), pair | 1, pair) & SYMBOLS - 1
            if len(mask):
                symbol = where(truths_of(mask[(first + place) // SIDE]), NO_COUNT, symbol)
            store(symbols, first + place, symbol)
        prefetch(data, at - 1024)
        for place in range(n_states - SIDE, -1, -SIDE):
            symbol, (high, low) = load_words(symbols, first + place), _load(states, place)
            # The high half is multiplied by 16 times the frequency, which may not fit a word.
            eightfold, twice = among_16_words(eightfolds, symbol), high << 1
            rest = shifted_down(eightfold, 3) * shifted_down(low, PRECISION)
            rest = plus(rest, (low & TOTAL - 1) - among_16_words(starts, symbol))
            low = plus(twice * eightfold, rest)
            high = unsigned_high(twice, eightfold) - where(above(rest, low), filled_words(-1), 0)
            _store(states, place, high, low)
        for place in range(n_states - SIDE, -1, -SIDE):
            high, low = _load(states, place)
            high, low, at = _refilled(high, low, data, at)
            _store(states, place, high, low)
    return at


@step(forceinline=True)
def take_low_bits(lows: Array, symbols: Array, shift: int, states: Array, data: Array, at: int) -> int:
    """Undoes `put_low_bits`. Higher bits of `lows` are rubbish."""
    last = len(states) // 2 - 1
    for place in range(TILE - SIDE, -1, -SIDE):
        binned, (high, low) = load_words(symbols, place) < BINS, _load(states, place & last)
        store(lows, place, low)
        low = where(binned, high << 16 - shift | shifted_down(low, shift), low)
        high, low, at = _refilled(where(binned, high >> shift, high), low, data, at)
        _store(states, place & last, high, low)
    return at
