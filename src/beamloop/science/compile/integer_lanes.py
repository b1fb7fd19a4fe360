"""One register of 32-bit integers as a value inside a kernel: sixteen with AVX-512, and otherwise eight.

The operators wrap round, `>>` brings in zeros, and comparisons are signed. Numbers are spread over the lanes. A kernel
steps through its arrays by `INTS`, and must give the same result for either width. No operation checks an index.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import config, types
from numba.core import cgutils, codegen
from numba.extending import lower_builtin, type_callable

from beamloop.science.compile.kernel_cache import source_digest
from beamloop.science.compile.simd import (
    LAYOUTS,
    WORD_LANES,
    WORD_TRUTHS,
    WORDS,
    Vector,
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
INTS = 16 if "+avx512f" in _FEATURES else 8
FIRST_WORD, NEXT_WORD = 0x0100, 0x0202

_I1, _I8, _I16, _I32, _I64 = map(ir.IntType, (1, 8, 16, 32, 64))
_INTS, _TRUTHS = Vector("ints"), Vector("int_truths")
_REGISTER, _HALVES, _REALS = (ir.VectorType(it, INTS) for it in (_I32, _I16, ir.FloatType()))
LAYOUTS.update({_INTS: _REGISTER, _TRUTHS: ir.VectorType(_I1, INTS)})


def _lanes(context: Any, builder: Any, signature: Any, values: Any) -> list[Any]:
    return [
        value
        if isinstance(kind, Vector)
        else spread(builder, context.cast(builder, value, kind, types.int32), INTS)
        for kind, value in zip(signature.args, values, strict=True)
    ]


def _operator(name: str, result: Any, emit: Callable[..., Any]) -> None:
    symbol = getattr(operator, name)
    type_callable(symbol)(lambda _: lambda left, right: result if _INTS in (left, right) else None)
    for pair in ((_INTS, _INTS), (_INTS, types.Number), (types.Number, _INTS)):
        lower_builtin(symbol, *pair)(lambda *call: emit(call[1], *_lanes(*call)))


for _name in "add", "sub", "mul", "and_", "or_":
    _operator(_name, _INTS, getattr(ir.IRBuilder, _name))
_operator("lshift", _INTS, ir.IRBuilder.shl)
_operator("rshift", _INTS, ir.IRBuilder.lshr)
for _name, _sign in {"lt": "<", "gt": ">", "eq": "=="}.items():
    _operator(_name, _TRUTHS, lambda b, x, y, s=_sign: b.icmp_signed(s, x, y))


def _pointer(layout: Any, *call: Any) -> Any:
    return call[1].bitcast(address_of(*call)[0], layout.as_pointer())


@operation(_INTS)
def load_ints(*call: Any) -> Any:
    """`load_ints(array, index)`, from signed integers of up to 32 bits, or the bits of float32."""
    layout = ir.VectorType(ir.IntType(call[2].args[0].dtype.bitwidth), INTS)
    return call[1].sext(call[1].load(_pointer(layout, *call), align=1), _REGISTER)


@operation(types.none)
def store_ints(*call: Any) -> Any:
    """`store_ints(array, index, lanes)`, into int32."""
    # Without the fence, storing a choice can become a masked store, which is very slow on some processors.
    lanes = call_llvm(call[1], f"arithmetic.fence.v{INTS}f32", _REALS, call[1].bitcast(call[3][2], _REALS))
    call[1].store(lanes, _pointer(_REALS, *call), align=1)
    return call[0].get_dummy_value()


@operation(_INTS)
def choose(*call: Any) -> Any:
    """`choose(truths, if_true, if_false)`."""
    return call[1].select(*_lanes(*call))


@operation(WORD_TRUTHS)
def truths_of(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`truths_of(int32)`: one for each of 32 words, with the first in the lowest bit."""
    return builder.bitcast(values[0], LAYOUTS[WORD_TRUTHS])


@operation(_INTS)
def scaled(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`scaled(lanes, factors)`: the product in float32, rounded towards zero. `factors` holds bits of float32."""
    product = builder.fmul(builder.sitofp(values[0], _REALS), builder.bitcast(values[1], _REALS))
    return builder.fptosi(product, _REGISTER)


def _permute(builder: Any, table: Any, places: Any) -> Any:
    if INTS == 16:
        return call_llvm(builder, "x86.avx512.permvar.si.512", _REGISTER, table, places)
    if "+avx2" in _FEATURES:
        return call_llvm(builder, "x86.avx2.permd", _REGISTER, table, places)
    return permuted(builder, table, places)


@operation(WORD_LANES)
def load_low_words(*call: Any) -> Any:
    """`load_low_words(array, index)`: the low halves of 32 int32, as `simd`'s words."""
    return call[1].trunc(
        call[1].load(_pointer(ir.VectorType(_I32, WORDS), *call), align=1), LAYOUTS[WORD_LANES]
    )


@operation(WORD_LANES)
def load_8_words(*call: Any) -> Any:
    """`load_8_words(array, index)`: a table of eight int16, for `among_8_words`."""
    table = call[1].load(_pointer(ir.VectorType(_I16, 8), *call), align=1)
    return pick(call[1], table, table, list(range(8)) * 4)


@operation(WORD_LANES)
def among_8_words(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`among_8_words(table, places)`, where word `n` has the place `FIRST_WORD + n * NEXT_WORD`."""
    table, places = (builder.bitcast(it, ir.VectorType(_I8, 2 * WORDS)) for it in values)
    if "+avx512bw" in _FEATURES:
        return builder.bitcast(
            call_llvm(builder, "x86.avx512.pshuf.b.512", table.type, table, places), values[0].type
        )
    size = 32 if "+avx2" in _FEATURES else 16
    table, parts = pick(builder, table, table, range(size)), []
    for first in range(0, 2 * WORDS, size):
        part = pick(builder, places, places, range(first, first + size))
        parts.append(
            call_llvm(builder, "x86.avx2.pshuf.b", part.type, table, part)
            if size == 32
            else permuted(builder, table, part)
        )
    while len(parts) > 1:
        pairs = zip(parts[::2], parts[1::2], strict=True)
        parts = [pick(builder, one, other, range(2 * one.type.count)) for one, other in pairs]
    return builder.bitcast(parts[0], values[0].type)


@operation(_INTS)
def among_16(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`among_16(start, end, places)`, for places from 0 to 15 in a table that was loaded at 0 and at `16 - INTS`."""
    start, end, places = values
    if INTS == 16:
        return _permute(builder, start, places)
    late = builder.icmp_signed(">", places, _REGISTER(7))
    return builder.select(late, _permute(builder, end, places), _permute(builder, start, places))


@operation(types.int64)
def count_true(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`count_true(truths)`, or the bits that are set in an int64."""
    whole = values[0] if values[0].type == _I64 else builder.bitcast(values[0], ir.IntType(INTS))
    return builder.ctpop(builder.zext(whole, _I64))


def _order_for(builder: Any, truths: Any, name: str, order: Callable[[list[int]], list[int]]) -> Any:
    """Eight places, from a table with `order(true lanes)` for every eight truth values."""
    rows = (order([place for place in range(8) if number >> place & 1]) for number in range(256))
    content = cgutils.make_bytearray(b"".join(bytes(row).ljust(8, b"\0") for row in rows))
    table = builder.module.globals.get(name) or cgutils.global_constant(builder.module, name, content)
    number = builder.zext(builder.bitcast(truths, _I8), _I64)
    row = builder.gep(builder.bitcast(table, _I64.as_pointer()), [number])
    return builder.zext(builder.bitcast(builder.load(row, align=1), ir.VectorType(_I8, 8)), _REGISTER)


@operation(types.none)
def store_chosen(*call: Any) -> Any:
    """`store_chosen(array, index, lanes, truths)`: the low 16 bits of the true lanes, one after another.

    Rubbish follows them, up to `2 * INTS` bytes in all.
    """
    builder, (_, _, lanes, truths) = call[1], call[3]
    if INTS == 16:
        chosen = call_llvm(builder, "x86.avx512.mask.compress.v16i32", _REGISTER, lanes, lanes, truths)
    else:
        chosen = _permute(builder, lanes, _order_for(builder, truths, "beamloop_chosen", list))
    builder.store(builder.trunc(chosen, _HALVES), _pointer(_HALVES, *call), align=1)
    return call[0].get_dummy_value()


@operation(_INTS)
def load_chosen(*call: Any) -> Any:
    """`load_chosen(array, index, truths)` undoes `store_chosen`. It reads `2 * INTS` bytes. False lanes are rubbish."""
    builder, truths = call[1], call[3][2]
    words = builder.zext(builder.load(_pointer(_HALVES, *call), align=1), _REGISTER)
    if INTS == 16:
        return call_llvm(builder, "x86.avx512.mask.expand.v16i32", _REGISTER, words, words, truths)

    def ranks(true: list[int]) -> list[int]:
        return [sum(it < place for it in true) for place in range(8)]

    return _permute(builder, words, _order_for(builder, truths, "beamloop_ranks", ranks))
