"""Sixteen float32 lanes, or 32 lanes of 16 bits, as one value inside a kernel, with the usual operators.

Numbers are spread over the lanes. Lanes of 16 bits are signed: `+` saturates, while `-`, `*` and `<<` wrap round.

The compiler's own vectoriser widens 16-bit pixels to 64 bits, and gives up on short rows. These are LLVM's portable
vectors, so they become AVX-512, AVX2 or NEON as the machine allows. Only kernels can call the operations.
"""

import math
import operator
from collections.abc import Callable, Iterable
from functools import reduce
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt
from llvmlite import binding, ir
from numba import config, types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, models, register_model, type_callable

from beamloop.science.compile.kernel_cache import source_digest

source_digest(globals())  # A change here outdates the kernels that import any of these operations.

WIDTH = 16
WORDS = 32

Lanes: TypeAlias = Any
"""Sixteen floats, 32 words, or the truth values that comparing them gives."""

_I1, _I8, _I16, _I32, _I64 = map(ir.IntType, (1, 8, 16, 32, 64))


def aligned_zeros(shape: tuple[int, ...], dtype: npt.DTypeLike) -> npt.NDArray[Any]:
    """They start on a cache line. A vector that straddles two is slow to read back after it was written."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    room = np.zeros(size + 64, np.uint8)
    return room[-room.ctypes.data % 64 :][:size].view(dtype).reshape(shape)


class Vector(types.Type):  # type: ignore[misc]
    pass


_FLOATS, _TRUTHS, WORD_LANES, WORD_TRUTHS = map(Vector, ("floats", "truths", "words", "word_truths"))


def _vector_of(element: Any, count: int = WIDTH) -> Any:
    return ir.VectorType(element, count)


LAYOUTS = {
    _FLOATS: _vector_of(ir.FloatType()),
    _TRUTHS: _vector_of(_I1),
    WORD_LANES: _vector_of(_I16, WORDS),
    WORD_TRUTHS: _vector_of(_I1, WORDS),
}


@register_model(Vector)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, LAYOUTS[kind])


def pick(builder: Any, one: Any, other: Any, places: Iterable[int]) -> Any:
    """These lanes of `one` followed by `other`."""
    indices = list(places)
    return builder.shuffle_vector(one, other, ir.Constant(_vector_of(_I32, len(indices)), indices))


def spread(builder: Any, value: Any, count: int) -> Any:
    blank = ir.Constant(_vector_of(value.type, count), ir.Undefined)
    return pick(builder, builder.insert_element(blank, value, _I32(0)), blank, [0] * count)


def _numbers_among(*kinds: Any) -> Any:
    return WORD_LANES if WORD_LANES in kinds or WORD_TRUTHS in kinds else _FLOATS


def _lanes(context: Any, builder: Any, signature: Any, values: Any) -> list[Any]:
    words = _numbers_among(signature.return_type, *signature.args) == WORD_LANES
    element, count = (types.int16, WORDS) if words else (types.float32, WIDTH)
    return [
        value
        if isinstance(kind, Vector)
        else spread(builder, context.cast(builder, value, kind, element), count)
        for kind, value in zip(signature.args, values, strict=True)
    ]


def call_llvm(builder: Any, name: str, result: Any, *values: Any) -> Any:
    kind = ir.FunctionType(result, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, f"llvm.{name}"), values)


def _operator(symbol: Any, operand: Any, result: Any, emit: Callable[..., Any]) -> None:
    type_callable(symbol)(lambda _: lambda left, right: result if operand in (left, right) else None)
    for pair in ((operand, operand), (operand, types.Number), (types.Number, operand)):
        lower_builtin(symbol, *pair)(lambda *call: emit(call[1], *_lanes(*call)))


for _name, _emit in {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}.items():
    for _form in (_name, f"i{_name}"):
        _operator(getattr(operator, _form), _FLOATS, _FLOATS, getattr(ir.IRBuilder, _emit))
for _name, _sign in {"lt": "<", "le": "<=", "gt": ">", "ge": ">=", "eq": "==", "ne": "!="}.items():
    # As in Python, a comparison with NaN is false, except that NaN differs from everything.
    _compare = ir.IRBuilder.fcmp_unordered if _name == "ne" else ir.IRBuilder.fcmp_ordered
    _operator(getattr(operator, _name), _FLOATS, _TRUTHS, lambda b, x, y, f=_compare, s=_sign: f(b, s, x, y))
    _operator(
        getattr(operator, _name), WORD_LANES, WORD_TRUTHS, lambda b, x, y, s=_sign: b.icmp_signed(s, x, y)
    )
for _name, _emit in {"sub": "sub", "mul": "mul", "lshift": "shl", "rshift": "ashr"}.items():
    _operator(getattr(operator, _name), WORD_LANES, WORD_LANES, getattr(ir.IRBuilder, _emit))
_operator(
    operator.add, WORD_LANES, WORD_LANES, lambda b, x, y: call_llvm(b, f"sadd.sat.v{WORDS}i16", x.type, x, y)
)
for _kind in _TRUTHS, WORD_LANES, WORD_TRUTHS:
    _operator(operator.and_, _kind, _kind, ir.IRBuilder.and_)
    _operator(operator.or_, _kind, _kind, ir.IRBuilder.or_)


def operation(result: Any) -> Callable[[Callable[..., Any]], Any]:
    """Turn a function that emits code into one that kernels call, with arguments of any types.

    A `result` of None is floats or words, whichever the arguments are.
    """

    def define(emit: Callable[..., Any]) -> Any:
        def marker(*_: Any) -> Any:
            raise TypeError(f"{emit.__name__} only works inside a kernel")

        def typed(_: Any, arguments: Any, __: Any) -> Any:
            return (result or _numbers_among(*arguments))(*map(types.unliteral, arguments))

        template = type(emit.__name__, (AbstractTemplate,), {"key": staticmethod(marker), "generic": typed})
        infer_global(marker, types.Function(template))
        lower_builtin(marker, types.VarArg(types.Any))(emit)
        return marker

    return define


def address_of(context: Any, builder: Any, signature: Any, values: Any) -> tuple[Any, Any, Any]:
    """For the arguments (array, index): the element's address, the index, and the size of the array."""
    if signature.args[0].layout != "C":
        raise TypeError("lanes come from contiguous arrays")
    array = context.make_array(signature.args[0])(context, builder, values[0])
    index = context.cast(builder, values[1], signature.args[1], types.int64)
    return builder.gep(array.data, [index]), index, array.nitems


def _as_floats(builder: Any, stored: Any, dtype: Any) -> Any:
    if dtype == types.float32:
        return stored
    floats = (builder.sitofp if dtype.signed else builder.uitofp)(stored, LAYOUTS[_FLOATS])
    return _fenced(builder, floats)


def _as_words(builder: Any, stored: Any) -> Any:
    return (
        _fenced(builder, builder.zext(stored, LAYOUTS[WORD_LANES])) if stored.type.element == _I8 else stored
    )


def _fenced(builder: Any, lanes: Any) -> Any:
    """The same lanes, but the compiler forgets where they came from.

    Without AVX-512 it packs truth values into bytes when it narrows a comparison or moves one past a branch, and
    unpacking them costs more than the work itself.
    """
    floats = builder.bitcast(lanes, LAYOUTS[_FLOATS])
    return builder.bitcast(
        call_llvm(builder, f"arithmetic.fence.v{WIDTH}f32", floats.type, floats), lanes.type
    )


def _read(count: int, context: Any, builder: Any, signature: Any, values: Any) -> Any:
    address = address_of(context, builder, signature, values)[0]
    layout = _vector_of(context.get_data_type(signature.args[0].dtype), count)
    return builder.load(builder.bitcast(address, layout.as_pointer()), align=1)


def _read_clipped(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    layout = _vector_of(context.get_data_type(signature.args[0].dtype), WIDTH)
    address, index, size = address_of(context, builder, signature, values)
    stored = cgutils.alloca_once(builder, layout)
    inside = builder.and_(
        builder.icmp_signed(">=", index, _I64(0)),
        builder.icmp_signed("<=", index, builder.sub(size, _I64(WIDTH))),
    )
    with builder.if_else(inside, likely=True) as (whole, part):
        with whole:
            builder.store(_read(WIDTH, context, builder, signature, values), stored)
        with part:
            element_bytes = _I64(context.get_abi_sizeof(layout.element))
            target, source = (builder.bitcast(at, cgutils.voidptr_t) for at in (stored, address))
            builder.store(ir.Constant(layout, None), stored)
            builder.call(_copy_inside(builder.module), [target, source, index, size, element_bytes])
    return builder.load(stored)


def _copy_inside(module: Any) -> Any:
    """Copies the lanes that lie within the array. Inlined, its arithmetic would be moved into the usual path."""
    kind = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t] * 2 + [_I64] * 3)
    function = cgutils.get_or_insert_function(module, kind, "beamloop_copy_inside")
    if function.is_declaration:
        function.linkage = "internal"
        function.attributes.add("noinline")
        function.attributes.add("cold")
        builder = ir.IRBuilder(function.append_basic_block())
        target, source, index, size, element_bytes = function.args
        first, stop = (
            builder.mul(
                call_llvm(
                    builder, "smin.i64", _I64, call_llvm(builder, "smax.i64", _I64, end, _I64(0)), _I64(WIDTH)
                ),
                element_bytes,
            )
            for end in (builder.neg(index), builder.sub(size, index))
        )
        target, source = (builder.gep(at, [first]) for at in (target, source))
        cgutils.raw_memcpy(builder, target, source, builder.sub(stop, first), 1)
        builder.ret_void()
    return function


@operation(_FLOATS)
def load(*call: Any) -> Any:
    """`load(array, index)`: from that place in the flattened array on. All sixteen must exist."""
    return _as_floats(call[1], _read(WIDTH, *call), call[2].args[0].dtype)


@operation(_FLOATS)
def load_clipped(*call: Any) -> Any:
    """Like `load`, with zero for places before the start or past the end."""
    return _as_floats(call[1], _read_clipped(*call), call[2].args[0].dtype)


@operation(WORD_LANES)
def load_words(*call: Any) -> Any:
    """Like `load`, for 32 elements of 8 or 16 bits."""
    return _as_words(call[1], _read(WORDS, *call))


@operation(WORD_LANES)
def load_narrowed(*call: Any) -> Any:
    """Like `load_words`, from int32. They saturate."""
    counts = _read(WORDS, *call)
    for name, bound in ("smin", 2**15 - 1), ("smax", -(2**15)):
        counts = call_llvm(call[1], f"{name}.v{WORDS}i32", counts.type, counts, counts.type(bound))
    return _fenced(call[1], call[1].trunc(counts, LAYOUTS[WORD_LANES]))


@operation(WORD_LANES)
def as_words(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`as_words(first, second)`: twice sixteen floats, which must be whole and in range."""
    return builder.trunc(
        builder.fptosi(pick(builder, values[0], values[1], range(WORDS)), _vector_of(_I32, WORDS)),
        LAYOUTS[WORD_LANES],
    )


@operation(WORD_LANES)
def filled_words(*call: Any) -> Any:
    """`filled_words(number)`."""
    return _lanes(*call)[0]


@operation(WORD_TRUTHS)
def above(*call: Any) -> Any:
    """`above(one, other)`, with both taken as unsigned."""
    return call[1].icmp_unsigned(">", *_lanes(*call))


@operation(WORD_LANES)
def multiply_high(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`multiply_high(one, other)` is `one * other >> 16`, without wrapping."""
    wide = _vector_of(_I32, WORDS)
    product = builder.mul(*(builder.sext(value, wide) for value in values))
    return builder.trunc(builder.ashr(product, ir.Constant(wide, 16)), LAYOUTS[WORD_LANES])


def _store_narrow(depth: int) -> Any:
    def store_narrow(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        """`(bytes, index, words)`: the words fill the lowest `depth` bits of each byte, then the next, and so on."""
        words, count = values[2], WORDS * depth // 8
        parts = [pick(builder, words, words, range(at, at + count)) for at in range(0, WORDS, count)]
        packed = reduce(
            builder.or_, (builder.shl(part, part.type(depth * n)) for n, part in enumerate(parts))
        )
        return _write(context, builder, signature, values, builder.trunc(packed, _vector_of(_I8, count)))

    return operation(types.none)(store_narrow)


store_bit_pairs, store_nibbles = _store_narrow(2), _store_narrow(4)


@operation(_FLOATS)
def look_up(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`look_up(table, places)`, both lanes. A place outside 0 to 15 gives an arbitrary lane of the table."""
    indices = builder.fptosi(values[1], _vector_of(_I32))
    if _has_wide_registers():
        return permuted(builder, values[0], indices)
    # A table that fills two registers would be read through memory, lane by lane.
    halves = range(WIDTH // 2), range(WIDTH // 2, WIDTH)
    tables, parts = ([pick(builder, it, it, half) for half in halves] for it in (values[0], indices))
    found = ([permuted(builder, table, part) for part in parts] for table in tables)
    low, high = (pick(builder, first, second, range(WIDTH)) for first, second in found)
    in_low = builder.icmp_signed("==", builder.and_(indices, indices.type(WIDTH // 2)), indices.type(0))
    return builder.select(in_low, low, high)


def permuted(builder: Any, table: Any, indices: Any) -> Any:
    found, indices = table, builder.and_(indices, indices.type(table.type.count - 1))
    for place in map(_I32, range(table.type.count)):
        entry = builder.extract_element(table, builder.extract_element(indices, place))
        found = builder.insert_element(found, entry, place)
    return found


def _has_wide_registers() -> bool:
    named = config.CPU_FEATURES
    return "+avx512f" in (binding.get_host_cpu_features().flatten() if named is None else named)


@operation(types.none)
def store(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`store(array, index, lanes)`. Into an array of integers, the values must be whole and in range."""
    dtype, lanes = signature.args[0].dtype, values[2]
    if dtype != types.float32:
        whole = (
            builder.fptosi(_fenced(builder, lanes), _vector_of(_I32))
            if signature.args[2] == _FLOATS
            else lanes
        )
        lanes = builder.trunc(whole, _vector_of(context.get_data_type(dtype), lanes.type.count))
    return _write(context, builder, signature, values, lanes)


def _write(context: Any, builder: Any, signature: Any, values: Any, lanes: Any) -> Any:
    address, _, _ = address_of(context, builder, signature, values)
    builder.store(lanes, builder.bitcast(address, lanes.type.as_pointer()), align=1)
    return context.get_dummy_value()


def _prefetch_with(locality: int) -> Any:
    def prefetch(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        """`(array, index)`: start bringing it into the cache. Any index is safe."""
        address = builder.bitcast(address_of(context, builder, signature, values)[0], cgutils.voidptr_t)
        call_llvm(builder, "prefetch.p0", ir.VoidType(), address, _I32(0), _I32(locality), _I32(1))
        return context.get_dummy_value()

    return operation(types.none)(prefetch)


prefetch = _prefetch_with(2)
# For what is read once, and should displace nothing else. That helps on AMD's processors, and halves the speed on
# Intel's, so all others get a plain prefetch. See journal/peak-finding.md.
prefetch_once = _prefetch_with(
    0 if (config.CPU_NAME or binding.get_host_cpu_name()).startswith("znver") else 2
)


@operation(_FLOATS)
def filled(*call: Any) -> Any:
    """`filled(number)`."""
    return _lanes(*call)[0]


@operation(_FLOATS)
def places(*_: Any) -> Any:
    """0, 1, ... 15."""
    return ir.Constant(_vector_of(ir.FloatType()), list(map(float, range(WIDTH))))


@operation(None)
def where(*call: Any) -> Any:
    """`where(truths, if_true, if_false)`."""
    return call[1].select(*_lanes(*call))


@operation(_FLOATS)
def larger(*call: Any) -> Any:
    """`larger(one, other)`. Where `one` is NaN, `other`."""
    one, other = _lanes(*call)
    return call[1].select(call[1].fcmp_ordered(">", one, other), one, other)


@operation(_FLOATS)
def multiply_add(*call: Any) -> Any:
    """`multiply_add(a, b, c)` is a * b + c. Its last bit depends on the machine."""
    return call_llvm(call[1], f"fmuladd.v{WIDTH}f32", _vector_of(ir.FloatType()), *_lanes(*call))


def _shifted_by(steps: int) -> Any:
    def shifted(_: Any, builder: Any, __: Any, values: Any) -> Any:
        """`(before, lanes)`: the last `steps` lanes of `before`, then all but those of `lanes`."""
        count = values[0].type.count
        return pick(builder, values[0], values[1], range(count - steps, 2 * count - steps))

    return operation(None)(shifted)


shifted, shifted_twice = _shifted_by(1), _shifted_by(2)


@operation(types.float32)
def lane(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`lane(lanes, place)`."""
    value = builder.extract_element(*values)
    return builder.sitofp(value, ir.FloatType()) if value.type == _I16 else value


@operation(types.float32)
def total(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """The sum, added in the same order on every machine."""
    lanes, span = values[0], WIDTH
    while span := span // 2:
        lanes = builder.fadd(lanes, pick(builder, lanes, lanes, (place ^ span for place in range(WIDTH))))
    return builder.extract_element(lanes, _I32(0))


@operation(types.int64)
def bits(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """Truth values as a number, with lane 0 in the lowest bit."""
    return builder.zext(builder.bitcast(values[0], ir.IntType(values[0].type.count)), _I64)


@operation(types.int64)
def lowest_bit(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """The place of the lowest bit that is set in a number."""
    return builder.cttz(values[0], cgutils.false_bit)


def _in_each_lane(name: str) -> Any:
    return operation(_FLOATS)(
        lambda _, builder, __, x: call_llvm(builder, f"{name}.v{WIDTH}f32", x[0].type, x[0])
    )


rounded, root, magnitude = _in_each_lane("rint"), _in_each_lane("sqrt"), _in_each_lane("fabs")
