"""Format 2 of stored pixels: tiles of counts, coded by rANS with tables that the blob holds. The format is frozen.

All numbers are little-endian. A blob is:

1. `HEADER`: the version, 2; as uint16 the number of states, 32, 64, 128 or 256; the flag of `hidden`; then as uint32
   the numbers of pixels, columns, tables, masks and escapes, and the bytes of part 2.
2. One Zstandard frame with a list of int32: the lowest byte of each, then the second byte of each, and so on. With the
   flag, the counts under a user's mask follow it.
3. The coder's words, as uint16, and then its final states, as int32.
4. The XXH3-64 of all that, as uint64.

Tiles of 32 x 32 pixels cover the frame row by row, and their pixels beyond its edges are masked. The list holds:

- The tables: a base within plus or minus 24,576, a shift from 0 to 8, and the frequencies of 16 symbols, which add
  up to 4096.
- For each tile, twice the number of its table, plus 1 if it has a mask.
- The masks, in the order of their tiles: a word for each row, whose bit `c` says that column `c` is masked.
- The escapes, in the order of their tiles and pixels: `2 * n` for a count `n` of 0 or more, and otherwise `-2 * n - 1`.

Symbol 15 stands for an escape, 14 for a masked pixel, and any other for `base + (symbol << shift) + low bits`.

Decoding runs backwards: the last tile first, and in it the last pixel first. Pixel `p` of a tile, from 0 to 1023, uses
state `p % states`, called `x`. First every pixel that the tile's mask does not name gets its symbol. That is the one
with `start <= x % 4096 < start + frequency`, where `start` is the sum of the frequencies before it, and `x` becomes
`frequency * (x >> 12) + x % 4096 - start`. Then, backwards again, each pixel with a symbol under 14 takes the lowest
`shift` bits off its state. After either step, a state under `2 ** 15` becomes `x << 16 | word`, with the last word not
yet used. At the end every word, mask and escape has been used, and every state is `2 ** 15`.
"""

import struct
from typing import NamedTuple

import numpy as np
import xxhash
import zstandard

from beamloop.errors import Corrupt
from beamloop.science.coding.counts import LARGE_CODE, MASKED, MASKED_CODE, Band, count_at
from beamloop.science.coding.hidden import split_off
from beamloop.science.coding.rans import (
    ENTRIES,
    ESCAPE,
    LOWEST_STATE,
    N_BINS,
    NO_COUNT,
    PUT_NO_COUNT,
    SIDE,
    TILE,
    TOTAL,
    prepare_to_put,
    prepare_to_take,
    put_low_bits,
    put_symbols,
    take_low_bits,
    take_symbols,
)
from beamloop.science.coding.rans import STATES as STATES
from beamloop.science.coding.sealing import CHECKSUM_BYTES
from beamloop.science.coding.tables import (
    BASE,
    FREQUENCIES,
    LEVELS,
    SHIFT,
    TABLE,
    Levels,
    add_sample,
    learn,
    level_of,
    new_levels,
)
from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import (
    above,
    aligned_zeros,
    bits,
    filled_words,
    load_words,
    lowest_bit,
    store,
    where,
)
from beamloop.science.compile.word_lanes import (
    count_true,
    greatest,
    ones_where,
    plus,
    shifted_down,
    store_joined,
    unsigned_least,
    unsigned_total,
)
from beamloop.science.reduction.photons import Array, Raw

VERSION = 2
HEADER = struct.Struct("<BHBIIIIII")
NOT_SMALL = 255

_MOST_BASE, _MOST_SHIFT = 24_576, 8  # So a count in a bin fits an int16.
_LEAST_FOR_A_MASK = 32  # Masked pixels in a tile. Fewer take less room as symbols.
_TILES_AT_ONCE = 4  # They stay in the first cache until they are coded.
_TABLES, _TILES, _MASKS, _ESCAPES = range(4)


class Encoder(NamedTuple):
    """One thread's buffers for frames of one shape. Each has room for the worst frame; unused pages cost nothing."""

    tables: Array  # The four parts of the list.
    tiles: Array
    masks: Array
    escapes: Array
    used: Array  # How many int32 each of those holds.
    states: Array
    levels: Levels
    codes: Array  # Of a few tiles.
    symbols: Array  # Of one tile.
    entries: Array  # Of each level's newest table, for tiles without a mask and with one.


def _tiles_in(rows: int, columns: int) -> int:
    return -(-rows // SIDE) * -(-columns // SIDE)


def most_bytes(shape: tuple[int, int]) -> int:
    """That `encode_band` and `finish` can write for one frame, which gives a pixel at most two words and an escape."""
    return _tiles_in(*shape) * (4 * (TABLE + 1 + SIDE) + 8 * TILE) + 1024


def new_encoder(shape: tuple[int, int]) -> Encoder:
    n_tiles = _tiles_in(*shape)
    return Encoder(
        tables=np.empty(n_tiles * TABLE, np.int32),
        tiles=np.empty(n_tiles, np.int32),
        masks=np.empty(n_tiles * SIDE, np.int32),
        escapes=np.empty(n_tiles * TILE, np.int32),
        used=np.zeros(4, np.int64),
        states=aligned_zeros((2 * STATES,), np.int16),
        levels=new_levels(),
        codes=aligned_zeros((_TILES_AT_ONCE, TILE), np.int16),
        symbols=aligned_zeros((TILE,), np.int16),
        entries=aligned_zeros((LEVELS, 2, ENTRIES), np.int16),
    )


@step()
def begin(encoder: Encoder) -> None:
    """Forget the frame before."""
    encoder.used.fill(0)
    encoder.states[:STATES].fill(-LOWEST_STATE)
    encoder.states[STATES:].fill(0)
    encoder.levels.n_tiles.fill(0)


@step()
def encode_band(
    encoder: Encoder,
    band: Band,
    n_rows: int,
    n_columns: int,
    data: Array,
    at: int,
    frame: Raw,
    pixel: int,
    run: int,
) -> int:
    """Append the band's words to `data`, and return their end. Only the last band's rows need not fill their tiles.

    The `frame` is prefetched from `pixel` on. `run` is for `add_sample`.
    """
    used, levels, across = encoder.used, encoder.levels, -(-n_columns // SIDE)
    for top in range(0, n_rows, SIDE):
        for first in range(0, across, _TILES_AT_ONCE):
            some = encoder.tiles[used[_TILES] :][: min(_TILES_AT_ONCE, across - first)]
            for place in range(len(some)):
                left = (first + place) * SIDE
                some[place] = _cut_tile(band, n_rows, n_columns, top, left, encoder.codes[place])
            for place in range(len(some)):
                some[place] += 2 * level_of(encoder.codes[place])
            for place in range(len(some)):
                level, has_mask = some[place] >> 1, bool(some[place] & 1)
                add_sample(levels, level, encoder.codes[place], has_mask, used[_TILES] + place, run)
            for place in range(len(some)):
                tile, level, has_mask = encoder.codes[place], some[place] >> 1, some[place] & 1
                if levels.n_tiles[level] >= levels.due[level]:
                    _add_table(encoder, level)
                some[place] = 2 * levels.table[level] + has_mask
                table, entries = (
                    encoder.tables[levels.table[level] * TABLE :],
                    encoder.entries[level, has_mask],
                )
                base, shift, n_bins = table[BASE], table[SHIFT], entries[N_BINS]
                if _find_symbols(tile, n_bins, base, shift, encoder.symbols):
                    _list_escapes(encoder, n_bins, band, top * n_columns + (first + place) * SIDE, n_columns)
                if has_mask:
                    for row in range(SIDE):
                        encoder.masks[used[_MASKS] + row] = bits(load_words(tile, row * SIDE) == MASKED_CODE)
                    used[_MASKS] += SIDE
                if shift:
                    at = put_low_bits(tile, encoder.symbols, n_bins, base, shift, encoder.states, data, at)
                at = put_symbols(encoder.symbols, entries, encoder.states, data, at, frame, pixel)
                pixel += TILE
            used[_TILES] += len(some)
    return at


@step(forceinline=True)
def _add_table(encoder: Encoder, level: int) -> None:
    used, table = encoder.used, encoder.tables[encoder.used[_TABLES] :][:TABLE]
    learn(encoder.levels, level, table)
    encoder.levels.table[level] = used[_TABLES] // TABLE
    used[_TABLES] += TABLE
    for has_mask in range(2):
        prepare_to_put(table[FREQUENCIES:], bool(has_mask), encoder.entries[level, has_mask])


@step(forceinline=True)
def _cut_tile(band: Band, n_rows: int, n_columns: int, top: int, left: int, tile: Array) -> bool:
    """Copy the band's tile with this corner. Returns whether it needs a mask, as one on the frame's edge does."""
    height, width, codes = n_rows - top, n_columns - left, band.codes[top * n_columns + left :]
    if height >= SIDE and width >= SIDE:
        masked = filled_words(0)  # In each column.
        for row in range(SIDE):
            line = load_words(codes, row * n_columns)
            store(tile, row * SIDE, line)
            masked = masked - ones_where(line == MASKED_CODE)
        return bool(unsigned_total(masked) >= _LEAST_FOR_A_MASK)
    tile.fill(MASKED_CODE)
    for row in range(min(height, SIDE)):
        for column in range(min(width, SIDE)):
            tile[row * SIDE + column] = codes[np.uint64(row * n_columns + column)]
    return True


@step(forceinline=True)
def _find_symbols(tile: Array, n_bins: int, base: int, shift: int, symbols: Array) -> bool:
    """By the encoder's own numbers, none of which has a frequency of zero. Returns whether there is an escape."""
    escape, highest = filled_words(n_bins), filled_words(0)
    for place in range(0, TILE, SIDE):
        line = load_words(tile, place)
        binned = unsigned_least(shifted_down(line - base, np.int64(shift)) if shift else line - base, escape)
        line = binned | ones_where(line == MASKED_CODE)
        store(symbols, place, line & PUT_NO_COUNT)
        highest = greatest(highest, line)
    return bool(bits(highest == escape))


@step(forceinline=True)
def _list_escapes(encoder: Encoder, escape: int, band: Band, corner: int, n_columns: int) -> None:
    for row in range(SIDE):
        escaped = bits(load_words(encoder.symbols, row * SIDE) == escape)
        while escaped:
            count = count_at(band, corner + row * n_columns + lowest_bit(escaped))
            encoder.escapes[encoder.used[_ESCAPES]] = count << 1 ^ count >> 63
            encoder.used[_ESCAPES] += 1
            escaped &= escaped - 1


@step()
def finish(encoder: Encoder, data: Array, at: int, sizes: Array) -> tuple[int, int]:
    """Append the states, then the list's bytes. Returns the end of each; `sizes` gets what `head` needs."""
    for place in range(STATES):
        for byte in range(4):
            data[at], at = encoder.states[byte // 2 * STATES + place] >> byte % 2 * 8, at + 1
    middle, used = at, encoder.used
    for byte in range(4):
        for part, numbers in enumerate((encoder.tables, encoder.tiles, encoder.masks, encoder.escapes)):
            plane = data[at:]
            for place in range(used[part]):
                plane[place] = numbers[place] >> 8 * byte
            at += used[part]
    sizes[0], sizes[1], sizes[2] = used[_TABLES] // TABLE, used[_MASKS] // SIDE, used[_ESCAPES]
    return middle, at


def head(
    shape: tuple[int, int], n_states: int, sizes: list[int], listed: bytes, hidden: bytes = b""
) -> bytes:
    """The first two parts of a blob, from what `finish` left, with the list compressed."""
    n_pixels, n_listed = shape[0] * shape[1], len(listed) + len(hidden)
    return (
        HEADER.pack(VERSION, n_states, bool(hidden), n_pixels, shape[1], *sizes, n_listed) + listed + hidden
    )


def zstd_frames(stored: memoryview) -> tuple[memoryview, memoryview]:
    """That of the list, and that of the hidden pixels, which may be empty."""
    _, _, has_hidden, *_, n_listed = HEADER.unpack_from(stored)
    return split_off(stored[HEADER.size :][:n_listed], has_hidden)


def decode(stored: memoryview, in_bytes: bool = False) -> tuple[Array, Array]:
    """The counts as int32, and an empty array. The caller has checked the number of pixels, which bounds the memory.

    With `in_bytes` the second has the counts as uint8, and the first ends with those for which that is `NOT_SMALL`.
    Raises `Corrupt`, `struct.error` or `ZstdError`. The checksum finds damage, but no bound relies on it.
    """
    content, checksum = stored[:-CHECKSUM_BYTES], int.from_bytes(stored[-CHECKSUM_BYTES:], "little")
    _, n_states, _, n_pixels, n_columns, n_tables, n_masks, n_escapes, n_listed = HEADER.unpack_from(content)
    if xxhash.xxh3_64_intdigest(content) != checksum:
        raise Corrupt("A stored frame is damaged: its checksum is wrong.")
    listed, data = zstd_frames(content)[0], content[HEADER.size + n_listed :]
    n_tiles = _tiles_in(n_pixels // n_columns, n_columns) if n_columns and not n_pixels % n_columns else 0
    ends = np.cumsum([n_tables * TABLE, n_tiles, n_masks * SIDE, n_escapes]).tolist()
    if not (
        n_states in (32, 64, 128, 256)
        and len(data) >= 4 * n_states
        and 0 < n_tables <= n_tiles
        and n_masks <= n_tiles
        and n_escapes <= n_pixels
        and zstandard.frame_content_size(listed) == 4 * ends[-1]
    ):
        raise Corrupt("A stored frame's length contradicts its header.")
    counts = np.empty((n_pixels // n_columns, n_columns), np.int32)
    small = np.empty((len(counts) * in_bytes, n_columns), np.uint8)
    planes = np.frombuffer(zstandard.decompress(listed), np.uint8).reshape(4, ends[-1])
    states, work = aligned_zeros((2 * n_states,), np.int16), aligned_zeros((3, TILE), np.int16)
    states[:] = np.frombuffer(data[-4 * n_states :], "<i2").reshape(-1, 2).T.ravel()
    numbers, words = np.empty(ends[-1], np.int32), np.frombuffer(data.toreadonly(), np.uint8)
    padded = SIDE, (-(-n_columns // SIDE) | 1) * SIDE  # Rows in different cache sets.
    band = aligned_zeros(padded, np.int16), np.empty(padded, np.int32)
    if not _decode(planes, numbers, tuple(ends), states, words, work, band, counts, counts.ravel(), small):
        raise Corrupt("A stored frame's symbols contradict its header.")
    return counts, small


def load_kernel() -> None:
    """That of `decode`, by a frame of one pixel whose table has one symbol."""
    numbers = np.zeros(TABLE + 1, "<i4")
    numbers[FREQUENCIES] = TOTAL
    listed = zstandard.compress(numbers.view(np.uint8).reshape(-1, 4).T.tobytes())
    content = head((1, 1), 32, [1, 0, 0], listed) + np.full(32, LOWEST_STATE, "<i4").tobytes()
    decode(memoryview(content + xxhash.xxh3_64_intdigest(content).to_bytes(CHECKSUM_BYTES, "little")))


@kernel(_nrt=False)
def _decode(
    planes: Array,
    numbers: Array,
    ends: tuple[int, ...],
    states: Array,
    data: Array,
    work: Array,
    band: tuple[Array, Array],
    counts: Array,
    others: Array,
    small: Array,
) -> bool:
    """Whether the blob was sound. `data` ends with the states, so a register can be loaded from any of its words.

    `band` has the codes of 32 rows, and their counts wherever the code is `LARGE_CODE`. `others` is `counts` as
    one row.
    """
    for place in range(len(numbers)):
        low, high = planes[0, place] | planes[1, place] << 8, planes[2, place] | planes[3, place] << 8
        numbers[place] = low | high << 16
    tables, tiles = numbers[: ends[_TABLES]], numbers[ends[_TABLES] : ends[_TILES]]
    masks, escapes = numbers[ends[_TILES] : ends[_MASKS]], numbers[ends[_MASKS] :]
    symbols, lows, entries = work[0], work[1], work[2]
    at, n_masks, n_escapes = len(data) - 2 * len(states), len(masks), len(escapes)
    across, first_other = -(-counts.shape[1] // SIDE), counts.size
    for first in range(0, len(tables), TABLE):
        if not _is_sound(tables[first : first + TABLE]):
            return False
    for number in range(len(tiles) - 1, -1, -1):
        first, mask_rows = (tiles[number] >> 1) * TABLE, SIDE * (tiles[number] & 1)
        if not 0 <= first < len(tables) or mask_rows > n_masks:
            return False
        table, mask = tables[first : first + TABLE], masks[n_masks - mask_rows : n_masks]
        n_masks -= mask_rows
        if number == len(tiles) - 1 or tiles[number] != tiles[number + 1]:
            prepare_to_take(table[FREQUENCIES:], mask_rows > 0, entries)
        top, left = number // across * SIDE, number % across * SIDE
        pixel = -1 if len(small) else top * counts.shape[1] + left * SIDE
        at = take_symbols(symbols, entries, mask, states, data, at, counts, pixel)
        if table[SHIFT]:
            at = take_low_bits(lows, symbols, table[SHIFT], states, data, at)
        n_escapes = _write_tile(symbols, lows, table, escapes, n_escapes, band, left)
        if n_escapes < 0:
            return False
        if not left and len(small):
            first_other = _narrow_rows(band, small[top : top + SIDE], others, first_other)
        elif not left:
            _copy_rows(band, counts[top : top + SIDE])
    for place in range(len(states) // 2):
        if states[place] != -LOWEST_STATE or states[len(states) // 2 + place]:
            return False
    return at == 0 and n_masks == 0 and n_escapes == 0


@step(forceinline=True)
def _is_sound(table: Array) -> bool:
    left = TOTAL
    for frequency in table[FREQUENCIES:]:
        if frequency < 0:
            return False
        left -= frequency
    return left == 0 and -_MOST_BASE <= table[BASE] <= _MOST_BASE and 0 <= table[SHIFT] <= _MOST_SHIFT


@step(forceinline=True)
def _write_tile(
    symbols: Array,
    lows: Array,
    table: Array,
    escapes: Array,
    n_escapes: int,
    band: tuple[Array, Array],
    left: int,
) -> int:
    """Returns how many escapes are left, or -1 if there were too few."""
    (codes, large), base, shift, highest = band, table[BASE], table[SHIFT], filled_words(0)
    for row in range(SIDE):
        symbol = load_words(symbols, row * SIDE)
        count = plus(symbol << shift | load_words(lows, row * SIDE) & (1 << shift) - 1, filled_words(base))
        store(codes, row * codes.shape[1] + left, where(symbol == NO_COUNT, MASKED_CODE, count))
        highest = where(symbol > highest, symbol, highest)
    for row in range(SIDE - 1 if bits(highest == ESCAPE) else -1, -1, -1):
        escaped = bits(load_words(symbols, row * SIDE) == ESCAPE)
        if escaped:
            n_escapes -= count_true(escaped)
            if n_escapes < 0:
                return -1
            for folded in escapes[n_escapes : n_escapes + count_true(escaped)]:
                column, number = left + lowest_bit(escaped), (folded & 0xFFFFFFFF) >> 1 ^ -(folded & 1)
                codes[row, column] = number if abs(number) < LARGE_CODE else LARGE_CODE
                large[row, column], escaped = number, escaped & escaped - 1
    return n_escapes


@step(forceinline=True)
def _count_in(band: tuple[Array, Array], row: int, column: int) -> int:
    code = band[0][row, column]
    return int(MASKED if code == MASKED_CODE else band[1][row, column] if code == LARGE_CODE else code)


@step(forceinline=True)
def _copy_rows(band: tuple[Array, Array], counts: Array) -> None:
    """Tiles are gathered in the cache first, because memory takes whole rows much faster."""
    codes, n_columns = band[0], counts.shape[1]
    for row in range(len(counts)):
        for first in range(0, n_columns, SIDE):
            line = load_words(codes, row * codes.shape[1] + first)
            if first + SIDE <= n_columns and not bits(line == LARGE_CODE):
                masked = line == MASKED_CODE
                high, low = where(masked, line, line >> 15), where(masked, 0, line)
                store_joined(counts, row * n_columns + first, high, low)
            else:
                for column in range(first, min(first + SIDE, n_columns)):
                    counts[row, column] = _count_in(band, row, column)


@step(forceinline=True)
def _narrow_rows(band: tuple[Array, Array], small: Array, others: Array, at: int) -> int:
    """Like `_copy_rows`. Counts that are not small go into `others`, before `at`. Returns where those now start."""
    codes, n_columns = band[0], small.shape[1]
    for row in range(len(small) - 1, -1, -1):
        for first in range(n_columns - 1 & -SIDE, -1, -SIDE):
            line = load_words(codes, row * codes.shape[1] + first)
            rare = bits(above(line, NOT_SMALL - 1))
            if first + SIDE <= n_columns:
                store(small, row * n_columns + first, where(above(line, NOT_SMALL), NOT_SMALL, line))
            else:
                rare &= (1 << n_columns - first) - 1
                for column in range(first, n_columns):
                    small[row, column] = min(codes[row, column] & 0xFFFF, NOT_SMALL)
            if rare:
                at, counted = at - count_true(rare), rare & bits(line != MASKED_CODE)
                others[at : at + count_true(rare)].fill(MASKED)
                while counted:
                    lane, counted = lowest_bit(counted), counted & counted - 1
                    others[at + count_true(rare & (1 << lane) - 1)] = _count_in(band, row, first + lane)
    return at
