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
def unsigned_greatest(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`unsigned_greatest(one, other)`."""
    return call_llvm(builder, f"umax.v{WORDS}i16", _WORDS, *values)


@operation(WORD_LANES)
def greatest(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`greatest(one, other)`."""
    return call_llvm(builder, f"smax.v{WORDS}i16", _WORDS, *values)


@operation(types.int64)
def unsigned_total(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`unsigned_total(words)`."""
    pairs = builder.bitcast(values[0], _PAIRS)
    pairs = builder.add(builder.and_(pairs, _PAIRS(0xFFFF)), builder.lshr(pairs, _PAIRS(16)))
    return builder.zext(call_llvm(builder, f"vector.reduce.add.v{WORDS // 2}i32", _I32, pairs), _I64)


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


@operation(WORD_LANES)
def where_positive(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`where_positive(words, others)`: zero where `others` are. None of those may be negative."""
    if "+avx2" in _FEATURES and "+avx512bw" not in _FEATURES:
        return _in_registers(builder, "psign.w", _I16, *values)
    return builder.select(builder.icmp_signed("==", values[1], _WORDS(0)), _WORDS(0), values[0])


@operation(WORD_LANES)
def doubled_excess(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`doubled_excess(words, bounds)`: the `excess` of each byte of twice the words, unsigned and saturated."""
    doubled = call_llvm(builder, f"uadd.sat.v{WORDS}i16", _WORDS, values[0], values[0])
    both = (builder.bitcast(it, _BYTES) for it in (doubled, values[1]))
    return builder.bitcast(
        _fenced(builder, call_llvm(builder, f"usub.sat.v{2 * WORDS}i8", _BYTES, *both)), _WORDS
    )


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


def _in_registers(builder: Any, name: str, element: Any, *vectors: Any) -> Any:
    """The instruction of AVX2 with this name, on each half of the vectors."""
    count, result = vectors[0].type.count // 2, ir.VectorType(element, 256 // element.width)
    halves = ([pick(builder, it, it, range(first, first + count)) for it in vectors] for first in (0, count))
    return _in_a_row(builder, [call_llvm(builder, f"x86.avx2.{name}", result, *half) for half in halves])


def _as_reals(builder: Any, high: Any, low: Any, first: int) -> Any:
    """The int32 with these halves, for four lanes of every eight. That is the order in which processors unpack."""
    halves = (it + half for it in range(WORDS) if it & 4 == first for half in (0, WORDS))
    return builder.sitofp(builder.bitcast(_fenced(builder, pick(builder, low, high, halves)), _PAIRS), _REALS)


def _packed(builder: Any, one: Any, other: Any) -> Any:
    """Back into the order from before `_as_reals`, for int32 that fit unsigned words."""
    if "+avx512bw" in _FEATURES:
        return call_llvm(builder, "x86.avx512.packusdw.512", _WORDS, one, other)
    if "+avx2" in _FEATURES:
        return _in_registers(builder, "packusdw", _I16, one, other)
    order = (it // 8 * 4 + it % 4 + (it & 4) * 4 for it in range(WORDS))
    return builder.trunc(pick(builder, one, other, order), _WORDS)


@operation(types.UniTuple(WORD_LANES, 2))
def quotient(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`quotient(high, low, divisors, to_nearest)`: its bits from 4 on, and its bits from 0 on.

    The numbers are int32, given as their halves. They are divided in float32, and the result is rounded down or to the
    nearest. It must be under 2 ** 20.
    """
    high, low, divisors, to_nearest = values
    wholes = []
    for first in 0, 4:
        real = builder.fdiv(
            _as_reals(builder, high, low, first), _as_reals(builder, _WORDS(0), divisors, first)
        )
        wholes.append(
            builder.fptosi(builder.select(to_nearest, builder.fadd(real, _REALS(0.5)), real), _PAIRS)
        )
    upper = _packed(builder, *(builder.lshr(it, _PAIRS(4)) for it in wholes))
    lower = _packed(builder, *(_fenced(builder, builder.and_(it, _PAIRS(0xFFFF))) for it in wholes))
    return context.make_tuple(builder, signature.return_type, [upper, lower])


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
