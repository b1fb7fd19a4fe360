"""More operations on `simd`'s 32 words: unsigned arithmetic, small tables, and moving chosen lanes.

Each gives the same result on every processor. None checks an index.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import config, types
from numba.core import cgutils, codegen

from beamloop.science.compile.kernel_cache import source_digest
from beamloop.science.compile.simd import (
    LAYOUTS,
    WORD_LANES,
    WORD_TRUTHS,
    WORDS,
    address_of,
    call_llvm,
    operation,
    permuted,
    pick,
    spread,
)

source_digest(globals())  # A change here outdates the kernels that import any of these operations.

_FEATURES = (codegen.get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES).split(
    ","
)
FIRST_WORD, NEXT_WORD = 0x0100, 0x0202

_I8, _I16, _I32, _I64 = map(ir.IntType, (8, 16, 32, 64))
_WORDS, _BYTES, _INTS = LAYOUTS[WORD_LANES], ir.VectorType(_I8, 2 * WORDS), ir.VectorType(_I32, WORDS)
_REALS, _EIGHT = ir.VectorType(ir.FloatType(), WORDS), ir.VectorType(_I8, 16)


def _pointer(layout: Any, *call: Any) -> Any:
    return call[1].bitcast(address_of(*call)[0], layout.as_pointer())


@operation(WORD_LANES)
def plus(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`plus(one, other)` wraps round, where `+` saturates."""
    return builder.add(*values)


@operation(WORD_LANES)
def shifted_down(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`shifted_down(words, int64)` brings in zeros, where `>>` brings in the sign."""
    return builder.lshr(values[0], spread(builder, builder.trunc(values[1], _I16), WORDS))


@operation(WORD_LANES)
def unsigned_high(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`unsigned_high(one, other)` is `one * other >> 16`, with both taken as unsigned."""
    product = builder.mul(*(builder.zext(value, _INTS) for value in values))
    return builder.trunc(builder.lshr(product, _INTS(16)), _WORDS)


@operation(WORD_TRUTHS)
def truths_of(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`truths_of(int32)`: one for each of 32 words, with the first in the lowest bit."""
    return builder.bitcast(values[0], LAYOUTS[WORD_TRUTHS])


@operation(types.int64)
def count_true(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`count_true(int64)`: the bits that are set."""
    return builder.ctpop(values[0])


def _joined(builder: Any, halves: Any, order: Any) -> Any:
    high, low = halves
    return builder.bitcast(
        pick(builder, low, high, (it + half for it in order for half in (0, WORDS))), _INTS
    )


@operation(types.none)
def store_joined(*call: Any) -> Any:
    """`store_joined(array, index, high, low)`: 32 int32, from their halves."""
    call[1].store(_joined(call[1], call[3][2:], range(WORDS)), _pointer(_INTS, *call), align=1)
    return call[0].get_dummy_value()


@operation(WORD_LANES)
def scaled(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`scaled(high, low, factor_high, factor_low, shift)`: the low half of `int(number * factor) >> shift`.

    The number is an int32 and the factor a float32, each given as its halves. The product is taken in float32.
    """
    # In this order, x86 widens and narrows words without moving them between the halves of a register.
    size = 32 if "+avx512bw" in _FEATURES else 16 if "+avx2" in _FEATURES else 8
    order = sorted(range(WORDS), key=lambda it: (it // size, it & 4))
    number, factor = _joined(builder, values[:2], order), _joined(builder, values[2:4], order)
    product = builder.fmul(builder.sitofp(number, _REALS), builder.bitcast(factor, _REALS))
    whole = builder.lshr(
        builder.fptosi(product, _INTS), spread(builder, builder.trunc(values[4], _I32), WORDS)
    )
    halves = builder.bitcast(whole, ir.VectorType(_I16, 2 * WORDS))
    return pick(builder, halves, halves, (2 * order.index(it) for it in range(WORDS)))


def _in_a_row(builder: Any, parts: list[Any]) -> Any:
    while len(parts) > 1:
        pairs = zip(parts[::2], parts[1::2], strict=True)
        parts = [pick(builder, one, other, range(2 * one.type.count)) for one, other in pairs]
    return parts[0]


def _shuffled(builder: Any, tables: Any, places: Any) -> Any:
    """Each sixteen bytes of `places`, from 0 to 15, choose among the same sixteen of `tables`."""
    count = places.type.count
    if count == 64 and "+avx512bw" in _FEATURES:
        return call_llvm(builder, "x86.avx512.pshuf.b.512", places.type, tables, places)
    if count == 32 and "+avx2" in _FEATURES:
        return call_llvm(builder, "x86.avx2.pshuf.b", places.type, tables, places)
    if count == 16:
        return permuted(builder, tables, places)
    halves = range(count // 2), range(count // 2, count)
    parts = ([pick(builder, it, it, half) for it in (tables, places)] for half in halves)
    return _in_a_row(builder, [_shuffled(builder, *part) for part in parts])


@operation(WORD_LANES)
def load_8_words(*call: Any) -> Any:
    """`load_8_words(array, index)`: a table of eight int16, for `among_8_words`."""
    table = call[1].load(_pointer(ir.VectorType(_I16, 8), *call), align=1)
    return pick(call[1], table, table, list(range(8)) * 4)


@operation(WORD_LANES)
def among_8_words(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`among_8_words(table, places)`, where word `n` has the place `FIRST_WORD + n * NEXT_WORD`."""
    return builder.bitcast(_shuffled(builder, *(builder.bitcast(it, _BYTES) for it in values)), _WORDS)


@operation(WORD_LANES)
def among_16_words(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`among_16_words(table, places)`, for places from 0 to 15."""
    table, places = values
    if "+avx512bw" in _FEATURES:
        return call_llvm(builder, "x86.avx512.permvar.hi.512", _WORDS, table, places)
    # The low bytes and the high ones are looked up apart, for places that are packed into bytes.
    if "+avx2" in _FEATURES:
        order = sorted(range(WORDS), key=lambda it: it & 8)
        halves = (pick(builder, places, places, range(first, first + 16)) for first in (0, 16))
        packed = call_llvm(builder, "x86.avx2.packsswb", ir.VectorType(_I8, WORDS), *halves)
    else:
        order, packed = list(range(WORDS)), builder.trunc(places, ir.VectorType(_I8, WORDS))
    table = builder.bitcast(table, _BYTES)
    low, high = (
        _shuffled(builder, pick(builder, table, table, [*range(byte, 32, 2)] * 2), packed) for byte in (0, 1)
    )
    pairs = (order.index(it) + byte for it in range(WORDS) for byte in (0, WORDS))
    return builder.bitcast(pick(builder, low, high, pairs), _WORDS)


def _in_eights(
    name: str, order: Callable[[list[int]], list[int]], chosen: Any, *call: Any
) -> tuple[Any, list[Any]]:
    """For each eight lanes: the places of the words `order(true lanes)`, and where the true ones lie in the array."""
    builder = call[1]
    if not (table := builder.module.globals.get(name)):
        rows = (order([place for place in range(8) if number >> place & 1]) for number in range(256))
        content = bytes(2 * word + byte for row in rows for word in [*row, *[0] * 8][:8] for byte in (0, 1))
        table = cgutils.global_constant(builder.module, name, cgutils.make_bytearray(content))
        table.align = 16
    start, table = _pointer(_I16, *call), builder.bitcast(table, _EIGHT.as_pointer())
    places, pointers = [], []
    for first in range(0, WORDS, 8):
        number = builder.and_(builder.lshr(chosen, _I64(first)), _I64(255))
        places.append(builder.load(builder.gep(table, [number])))
        before = builder.ctpop(builder.and_(chosen, _I64(2**first - 1)))
        pointers.append(builder.bitcast(builder.gep(start, [before]), _EIGHT.as_pointer()))
    return _in_a_row(builder, places), pointers


def _as_truths(builder: Any, chosen: Any) -> Any:
    return builder.bitcast(builder.trunc(chosen, _I32), LAYOUTS[WORD_TRUTHS])


@operation(types.none)
def store_chosen(*call: Any) -> Any:
    """`store_chosen(array, index, words, chosen)`: the lanes whose bits are set in `chosen`, one after another.

    Rubbish follows them, up to 64 bytes in all.
    """
    builder, (_, _, words, chosen) = call[1], call[3]
    if "+avx512vbmi2" in _FEATURES:
        truths = _as_truths(builder, chosen)
        words = call_llvm(builder, "x86.avx512.mask.compress.v32i16", _WORDS, words, words, truths)
        builder.store(words, _pointer(_WORDS, *call), align=1)
    else:
        places, pointers = _in_eights("beamloop_chosen", list, chosen, *call)
        moved = _shuffled(builder, builder.bitcast(words, _BYTES), places)
        for number, pointer in enumerate(pointers):
            builder.store(pick(builder, moved, moved, range(16 * number, 16 * number + 16)), pointer, align=1)
    return call[0].get_dummy_value()


@operation(WORD_LANES)
def load_chosen(*call: Any) -> Any:
    """`load_chosen(array, index, chosen)` undoes `store_chosen`. It reads up to 64 bytes. Other lanes are rubbish."""
    builder, chosen = call[1], call[3][2]
    if "+avx512vbmi2" in _FEATURES:
        words, truths = builder.load(_pointer(_WORDS, *call), align=1), _as_truths(builder, chosen)
        return call_llvm(builder, "x86.avx512.mask.expand.v32i16", _WORDS, words, words, truths)

    def ranks(true: list[int]) -> list[int]:
        return [sum(it < place for it in true) for place in range(8)]

    places, pointers = _in_eights("beamloop_ranks", ranks, chosen, *call)
    words = _in_a_row(builder, [builder.load(pointer, align=1) for pointer in pointers])
    return builder.bitcast(_shuffled(builder, words, places), _WORDS)
