"""Sixteen float32 lanes as one value inside a kernel, with the usual operators. Numbers are spread over the lanes.

The compiler's own vectoriser widens 16-bit pixels to 64 bits, and gives up on short rows. These are LLVM's portable
vectors, so they become AVX-512, AVX2 or NEON as the machine allows. Nothing here can be called from Python.
"""

import operator
from collections.abc import Callable
from typing import Any, TypeAlias

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, models, register_model, type_callable

from beamloop.science.jit import stamp_of

WIDTH = 16

Lanes: TypeAlias = Any
"""Sixteen floats, or the sixteen truth values that comparing them gives."""

_I32, _I64 = ir.IntType(32), ir.IntType(64)


class _Vector(types.Type):  # type: ignore[misc]
    pass


_FLOATS, _TRUTHS = _Vector("floats"), _Vector("truths")


def _vector_of(element: Any) -> Any:
    return ir.VectorType(element, WIDTH)


@register_model(_Vector)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, _vector_of(ir.FloatType() if kind == _FLOATS else ir.IntType(1)))


def _spread(builder: Any, value: Any) -> Any:
    blank = ir.Constant(_vector_of(value.type), ir.Undefined)
    one = builder.insert_element(blank, value, _I32(0))
    return builder.shuffle_vector(one, blank, ir.Constant(_vector_of(_I32), None))


def _lanes(context: Any, builder: Any, signature: Any, values: Any) -> list[Any]:
    return [
        value
        if isinstance(kind, _Vector)
        else _spread(builder, context.cast(builder, value, kind, types.float32))
        for kind, value in zip(signature.args, values, strict=True)
    ]


def _call(builder: Any, name: str, result: Any, *values: Any) -> Any:
    kind = ir.FunctionType(result, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, f"llvm.{name}"), values)


def _operator(symbol: Any, operand: Any, result: Any, emit: Callable[..., Any]) -> None:
    type_callable(symbol)(lambda _: lambda left, right: result if operand in (left, right) else None)
    for pair in ((_Vector, _Vector), (_Vector, types.Number), (types.Number, _Vector)):
        lower_builtin(symbol, *pair)(lambda *call: emit(call[1], *_lanes(*call)))


for _name, _emit in {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}.items():
    for _form in (_name, f"i{_name}"):
        _operator(getattr(operator, _form), _FLOATS, _FLOATS, getattr(ir.IRBuilder, _emit))
for _name, _sign in {"lt": "<", "le": "<=", "gt": ">", "ge": ">=", "eq": "==", "ne": "!="}.items():
    # As in Python, a comparison with NaN is false, except that NaN differs from everything.
    _compare = ir.IRBuilder.fcmp_unordered if _name == "ne" else ir.IRBuilder.fcmp_ordered
    _operator(getattr(operator, _name), _FLOATS, _TRUTHS, lambda b, x, y, f=_compare, s=_sign: f(b, s, x, y))
_operator(operator.and_, _TRUTHS, _TRUTHS, ir.IRBuilder.and_)
_operator(operator.or_, _TRUTHS, _TRUTHS, ir.IRBuilder.or_)


def _operation(result: Any) -> Callable[[Callable[..., Any]], Any]:
    """Turn a function that emits code into one that kernels call, with arguments of any types."""

    def define(emit: Callable[..., Any]) -> Any:
        def marker(*_: Any) -> Any:
            raise TypeError(f"{emit.__name__} only works inside a kernel")

        def typed(_: Any, arguments: Any, __: Any) -> Any:
            return result(*map(types.unliteral, arguments))

        marker.sources = {stamp_of(__file__)}  # type: ignore[attr-defined]
        template = type(emit.__name__, (AbstractTemplate,), {"key": staticmethod(marker), "generic": typed})
        infer_global(marker, types.Function(template))
        lower_builtin(marker, types.VarArg(types.Any))(emit)
        return marker

    return define


def _address(context: Any, builder: Any, signature: Any, values: Any) -> tuple[Any, Any, Any]:
    """For the arguments (array, index): the element's address, the index, and the size of the array."""
    if signature.args[0].layout != "C":
        raise TypeError("lanes come from contiguous arrays")
    array = context.make_array(signature.args[0])(context, builder, values[0])
    index = context.cast(builder, values[1], signature.args[1], types.int64)
    return builder.gep(array.data, [index]), index, array.nitems


def _as_floats(builder: Any, stored: Any, dtype: Any) -> Any:
    if dtype == types.float32:
        return stored
    return (builder.sitofp if dtype.signed else builder.uitofp)(stored, _vector_of(ir.FloatType()))


def _read(builder: Any, address: Any, element: Any) -> Any:
    return builder.load(builder.bitcast(address, _vector_of(element).as_pointer()), align=1)


@_operation(_FLOATS)
def load(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`load(array, index)`: from that place in the flattened array on. All sixteen must exist."""
    dtype = signature.args[0].dtype
    address, _, _ = _address(context, builder, signature, values)
    return _as_floats(builder, _read(builder, address, context.get_data_type(dtype)), dtype)


@_operation(_FLOATS)
def load_clipped(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """Like `load`, with zero for places before the start or past the end."""
    dtype = signature.args[0].dtype
    element = context.get_data_type(dtype)
    address, index, size = _address(context, builder, signature, values)
    stored = cgutils.alloca_once(builder, _vector_of(element))
    inside = builder.and_(
        builder.icmp_signed(">=", index, _I64(0)),
        builder.icmp_signed("<=", index, builder.sub(size, _I64(WIDTH))),
    )
    with builder.if_else(inside, likely=True) as (whole, part):
        with whole:
            builder.store(_read(builder, address, element), stored)
        with part:
            builder.store(ir.Constant(_vector_of(element), None), stored)
            with cgutils.for_range(builder, _I64(WIDTH)) as loop:  # noqa: SIM117
                with builder.if_then(builder.icmp_unsigned("<", builder.add(index, loop.index), size)):
                    value = builder.load(builder.gep(address, [loop.index]))
                    builder.store(builder.insert_element(builder.load(stored), value, loop.index), stored)
    return _as_floats(builder, builder.load(stored), dtype)


@_operation(_FLOATS)
def look_up(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`look_up(table, places)`, both lanes. A place outside 0 to 15 gives an arbitrary lane of the table."""
    table, found = values[0], values[0]
    indices = builder.fptosi(values[1], _vector_of(_I32))
    indices = builder.and_(indices, ir.Constant(_vector_of(_I32), WIDTH - 1))
    for place in map(_I32, range(WIDTH)):
        entry = builder.extract_element(table, builder.extract_element(indices, place))
        found = builder.insert_element(found, entry, place)
    return found


@_operation(types.none)
def store(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`store(array, index, lanes)`. Into an array of integers, the values must be whole and in range."""
    dtype, lanes = signature.args[0].dtype, values[2]
    if dtype != types.float32:
        lanes = builder.trunc(
            builder.fptosi(lanes, _vector_of(_I32)), _vector_of(context.get_data_type(dtype))
        )
    address, _, _ = _address(context, builder, signature, values)
    builder.store(lanes, builder.bitcast(address, lanes.type.as_pointer()), align=1)
    return context.get_dummy_value()


@_operation(types.none)
def prefetch(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`prefetch(array, index)`: start bringing it into the cache. Any index is safe."""
    address = builder.bitcast(_address(context, builder, signature, values)[0], cgutils.voidptr_t)
    _call(builder, "prefetch.p0", ir.VoidType(), address, _I32(0), _I32(2), _I32(1))
    return context.get_dummy_value()


@_operation(_FLOATS)
def filled(*call: Any) -> Any:
    """`filled(number)`."""
    return _lanes(*call)[0]


@_operation(_FLOATS)
def places(*_: Any) -> Any:
    """0, 1, ... 15."""
    return ir.Constant(_vector_of(ir.FloatType()), list(map(float, range(WIDTH))))


@_operation(_FLOATS)
def where(*call: Any) -> Any:
    """`where(truths, if_true, if_false)`."""
    return call[1].select(*_lanes(*call))


@_operation(_FLOATS)
def larger(*call: Any) -> Any:
    """`larger(one, other)`. Where `one` is NaN, `other`."""
    one, other = _lanes(*call)
    return call[1].select(call[1].fcmp_ordered(">", one, other), one, other)


@_operation(_FLOATS)
def multiply_add(*call: Any) -> Any:
    """`multiply_add(a, b, c)` is a * b + c. Its last bit depends on the machine."""
    return _call(call[1], f"fmuladd.v{WIDTH}f32", _vector_of(ir.FloatType()), *_lanes(*call))


@_operation(_FLOATS)
def shifted(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`shifted(before, lanes)`: the last lane of `before`, then all but the last of `lanes`."""
    return builder.shuffle_vector(
        *values, ir.Constant(_vector_of(_I32), list(range(WIDTH - 1, 2 * WIDTH - 1)))
    )


@_operation(types.float32)
def lane(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """`lane(lanes, place)`."""
    return builder.extract_element(*values)


@_operation(types.float32)
def total(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """The sum, added in the same order on every machine."""
    lanes, span = values[0], WIDTH
    while span := span // 2:
        partners = ir.Constant(_vector_of(_I32), [place ^ span for place in range(WIDTH)])
        lanes = builder.fadd(lanes, builder.shuffle_vector(lanes, lanes, partners))
    return builder.extract_element(lanes, _I32(0))


@_operation(types.int64)
def bits(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """Truth values as a number, with lane 0 in the lowest bit."""
    return builder.zext(builder.bitcast(values[0], ir.IntType(WIDTH)), _I64)


@_operation(types.int64)
def lowest_bit(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """The place of the lowest bit that is set in a number."""
    return builder.cttz(values[0], cgutils.false_bit)


def _in_each_lane(name: str) -> Any:
    return _operation(_FLOATS)(
        lambda _, builder, __, x: _call(builder, f"{name}.v{WIDTH}f32", x[0].type, x[0])
    )


rounded, root, magnitude = _in_each_lane("rint"), _in_each_lane("sqrt"), _in_each_lane("fabs")
