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
_PAIRS, _REALS = (ir.VectorType(it, WORDS // 2) for it in (_I32, ir.FloatType()))
_EIGHT = ir.VectorType(_I8, 16)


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


@operation(WORD_LANES)
def unsigned_least(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`unsigned_least(one, other)`."""
    return call_llvm(builder, f"umin.v{WORDS}i16", _WORDS, *values)


@operation(WORD_LANES)
def excess(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`excess(one, other)`: by how much `one` is above `other`, or 0. Both are taken as unsigned."""
    return _fenced(builder, call_llvm(builder, f"usub.sat.v{WORDS}i16", _WORDS, *values))


@operation(WORD_LANES)
def ones_where(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`ones_where(truths)`: -1 or 0. Without AVX-512, these are cheaper to combine than truth values."""
    ones = builder.sext(values[0], _WORDS)
    return ones if "+avx512bw" in _FEATURES else _fenced(builder, ones)


@operation(WORD_LANES)
def without(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`without(one, other)` is `one & ~other`."""
    return builder.and_(values[0], builder.not_(values[1]))


@operation(types.boolean)
def any_set(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`any_set(words)`: whether they are not all zero."""
    quarters = builder.bitcast(_fenced(builder, values[0]), ir.VectorType(_I64, WORDS // 4))
    return builder.icmp_unsigned(
        "!=", call_llvm(builder, f"vector.reduce.or.v{WORDS // 4}i64", _I64, quarters), _I64(0)
    )


@operation(WORD_TRUTHS)
def truths_of(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`truths_of(number)`: one for each of 32 words, with the first in the lowest bit."""
    number = values[0] if values[0].type == _I32 else builder.trunc(values[0], _I32)
    return builder.bitcast(number, LAYOUTS[WORD_TRUTHS])


@operation(types.int64)
def count_true(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`count_true(int64)`: the bits that are set."""
    return builder.ctpop(values[0])


@operation(types.none)
def store_joined(*call: Any) -> Any:
    """`store_joined(array, index, high, low)`: 32 int32, from their halves."""
    builder, (_, _, high, low) = call[1], call[3]
    halves = pick(builder, low, high, (it + half for it in range(WORDS) for half in (0, WORDS)))
    builder.store(builder.bitcast(halves, _INTS), _pointer(_INTS, *call), align=1)
    return call[0].get_dummy_value()


def _fenced(builder: Any, vector: Any) -> Any:
    """The compiler forgets where it came from, and so does not turn cheap steps into one dear shuffle."""
    count = vector.type.count * vector.type.element.width // 32
    reals = builder.bitcast(vector, ir.VectorType(ir.FloatType(), count))
    return builder.bitcast(
        call_llvm(builder, f"arithmetic.fence.v{count}f32", reals.type, reals), vector.type
    )


def _spliced(builder: Any, low: Any, high: Any) -> Any:
    """The low halves of sixteen int32, with the high halves of sixteen others."""
    if "+avx512bw" in _FEATURES:
        return builder.xor(high, builder.and_(_fenced(builder, _PAIRS(0xFFFF)), builder.xor(low, high)))
    low, high = (_fenced(builder, builder.bitcast(it, _WORDS)) for it in (low, high))
    words = pick(builder, low, high, (it + it % 2 * WORDS for it in range(WORDS)))
    return builder.bitcast(_fenced(builder, words), _PAIRS)


@operation(types.UniTuple(WORD_LANES, 2))
def nearest_quotient(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`nearest_quotient(high, low, divisors, places, reciprocals)`: its bits from 4 on, and its bits from 0 on.

    The numbers are int32, given as their halves. Each of the `divisors` has its reciprocal at its place among those
    sixteen floats, and the processor takes whichever is quicker. A quotient under 2 ** 19 is off by under 0.1 before
    it is rounded. So the result is the whole quotient, or one more.
    """
    high, low, divisors, places = (builder.bitcast(it, _PAIRS) for it in values[:4])
    half, rounder, quotients = _PAIRS(16), _REALS(2.0**23), []
    for number, divisor, place in (  # The even lanes, and then the odd ones.
        (_spliced(builder, low, builder.shl(high, half)), builder.and_(divisors, _PAIRS(0xFFFF)), places),
        (
            _spliced(builder, builder.lshr(low, half), high),
            *(builder.lshr(it, half) for it in (divisors, places)),
        ),
    ):
        real = builder.sitofp(number, _REALS)
        if "+avx512bw" in _FEATURES:
            factor = call_llvm(builder, "x86.avx512.permvar.sf.512", _REALS, values[4], place)
            real = call_llvm(builder, "fmuladd.v16f32", _REALS, real, factor, rounder)
        else:
            real = builder.fadd(builder.fdiv(real, builder.sitofp(divisor, _REALS)), rounder)
        quotients.append(builder.bitcast(real, _PAIRS))  # The sum has the whole number in its lowest bits.
    even, odd = quotients
    parts = (
        _spliced(builder, builder.lshr(even, _PAIRS(bit)), builder.shl(odd, _PAIRS(16 - bit)))
        for bit in (4, 0)
    )
    return context.make_tuple(builder, signature.return_type, [builder.bitcast(it, _WORDS) for it in parts])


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
    if count == 16 and "+avx2" in _FEATURES:
        return call_llvm(builder, "x86.ssse3.pshuf.b.128", places.type, tables, places)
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
    name: str, order: Callable[[list[int]], list[int]], builder: Any, start: Any, eights: list[Any]
) -> tuple[list[Any], list[Any], Any]:
    """For each eight lanes: the places of the words `order(true lanes)`, and where the true ones lie from `start` on.

    `eights` have those lanes' truth values from bit 4 on. Last comes the number of true lanes.
    """
    if not (table := builder.module.globals.get(name)):
        rows = (order([place for place in range(8) if number >> place & 1]) for number in range(256))
        content = bytes(2 * word + byte for row in rows for word in [*row, *[0] * 8][:8] for byte in (0, 1))
        table = cgutils.global_constant(builder.module, name, cgutils.make_bytearray(content))
        table.align = 16
    places, pointers, count = [], [], _I64(0)
    for eight in eights:
        row = builder.gep(builder.bitcast(table, _I8.as_pointer()), [eight])
        places.append(builder.load(builder.bitcast(row, _EIGHT.as_pointer())))
        pointers.append(builder.bitcast(builder.gep(start, [count]), _EIGHT.as_pointer()))
        count = builder.add(count, builder.ctpop(eight))
    return places, pointers, count


def _eights_of(builder: Any, chosen: Any, order: tuple[int, ...] = (0, 1, 2, 3)) -> list[Any]:
    lifted = builder.shl(builder.zext(builder.bitcast(chosen, _I32), _I64), _I64(4))
    return [builder.and_(builder.lshr(lifted, _I64(8 * it)), _I64(0xFF0)) for it in order]


@operation(types.int64)
def store_chosen(*call: Any) -> Any:
    """`store_chosen(array, index, words, truths)`: the lanes that are true, one after another. Returns how many.

    Rubbish follows them, up to 64 bytes in all.
    """
    builder, (_, _, words, truths) = call[1], call[3]
    if "+avx512vbmi2" in _FEATURES:
        words = call_llvm(builder, "x86.avx512.mask.compress.v32i16", _WORDS, words, words, truths)
        builder.store(words, _pointer(_WORDS, *call), align=1)
        return builder.zext(builder.ctpop(builder.bitcast(truths, _I32)), _I64)
    if "+avx2" in _FEATURES and "+avx512bw" not in _FEATURES:  # Packing swaps the second and the third eight.
        ones = _fenced(builder, builder.sext(truths, _WORDS))
        halves = (pick(builder, ones, ones, range(first, first + 16)) for first in (0, 16))
        packed = _fenced(builder, call_llvm(builder, "x86.avx2.packsswb", ir.VectorType(_I8, WORDS), *halves))
        eights = _eights_of(builder, builder.icmp_signed("<", packed, packed.type(0)), (0, 2, 1, 3))
    else:
        eights = _eights_of(builder, truths)
    places, pointers, count = _in_eights("beamloop_chosen", list, builder, _pointer(_I16, *call), eights)
    content = builder.bitcast(words, _BYTES)
    for number, pointer in enumerate(pointers):
        eight = pick(builder, content, content, range(16 * number, 16 * number + 16))
        builder.store(_shuffled(builder, eight, places[number]), pointer, align=1)
    return count


@operation(WORD_LANES)
def load_chosen(*call: Any) -> Any:
    """`load_chosen(array, index, truths)` undoes `store_chosen`. It reads up to 64 bytes. Other lanes are rubbish."""
    builder, truths = call[1], call[3][2]
    if "+avx512vbmi2" in _FEATURES:
        words = builder.load(_pointer(_WORDS, *call), align=1)
        return call_llvm(builder, "x86.avx512.mask.expand.v32i16", _WORDS, words, words, truths)

    def ranks(true: list[int]) -> list[int]:
        return [sum(it < place for it in true) for place in range(8)]

    start, eights = _pointer(_I16, *call), _eights_of(builder, truths)
    places, pointers, _ = _in_eights("beamloop_ranks", ranks, builder, start, eights)
    words = _in_a_row(builder, [builder.load(pointer, align=1) for pointer in pointers])
    return builder.bitcast(_shuffled(builder, words, _in_a_row(builder, places)), _WORDS)
