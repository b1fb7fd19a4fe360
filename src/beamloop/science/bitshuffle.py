"""Undoes bitshuffle, for use inside a kernel. In a block of n elements, each bit has a plane of n / 8 bytes.

Eight planes make one byte of each element. Counts are small, so the higher bytes are mostly zero and are passed over.
"""

from functools import reduce
from typing import Any

import numpy as np
import numpy.typing as npt
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from beamloop.science.jit import step
from beamloop.science.simd import prefetch

_PLANE_BYTES = 32  # Of each plane, at a time.
GROUP = 8 * _PLANE_BYTES  # The elements that these hold.

_LINE_BYTES = 64
_ROW = ir.VectorType(ir.IntType(8), _PLANE_BYTES)


@step()
def unshuffle(planes: npt.NDArray[np.uint8], elements: npt.NDArray[Any], spare: npt.NDArray[Any]) -> None:
    """Fill `elements`, a multiple of eight. `planes` has `GROUP` bytes more than they, and `spare` is a `GROUP`."""
    count = len(elements)
    whole = count - count % GROUP
    for first in range(0, whole, GROUP):
        for line in range(GROUP * elements.itemsize // _LINE_BYTES):  # Where the next block will go.
            prefetch(elements, count + first + line * (_LINE_BYTES // elements.itemsize))
        _unshuffle_group(planes, first >> 3, count >> 3, elements, first)
    if whole < count:
        _unshuffle_group(planes, whole >> 3, count >> 3, spare, 0)
        for place in range(whole, count):
            elements[place] = spare[place - whole]


@intrinsic  # type: ignore[untyped-decorator]
def _unshuffle_group(_: Any, planes: Any, at: Any, plane_bytes: Any, elements: Any, first: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        source, target = (
            builder.gep(
                context.make_array(signature.args[n])(context, builder, values[n]).data, [values[n + 1]]
            )
            for n in (0, 3)
        )
        wide, number = ir.VectorType(ir.IntType(elements.dtype.bitwidth), _PLANE_BYTES), values[2].type
        outputs = [builder.gep(builder.bitcast(target, wide.as_pointer()), [number(k)]) for k in range(8)]
        for shift in range(0, wide.element.width, 8):
            starts = (builder.gep(source, [builder.mul(values[2], number(shift + k))]) for k in range(8))
            rows = [builder.load(builder.bitcast(start, _ROW.as_pointer()), align=1) for start in starts]
            set_bits = builder.bitcast(reduce(builder.or_, rows), ir.IntType(GROUP))
            needed = builder.icmp_unsigned("!=", set_bits, set_bits.type(0)) if shift else ir.IntType(1)(1)
            with builder.if_then(needed):
                rows = _interleaved(builder, _bits_transposed(builder, rows))
                for output, row in zip(outputs, rows, strict=True):
                    part = builder.shl(builder.zext(row, wide), wide(shift))
                    builder.store(
                        builder.or_(part, builder.load(output, align=1)) if shift else part, output, 1
                    )
        return context.get_dummy_value()

    return types.none(planes, types.int64, types.int64, elements, types.int64), emit


def _bits_transposed(builder: Any, rows: list[Any]) -> list[Any]:
    """Bit j of a byte of row k becomes bit k of that byte of row j, by swapping ever larger corners."""
    words = ir.VectorType(ir.IntType(16), _PLANE_BYTES // 2)  # Few processors can shift single bytes.
    rows = [builder.bitcast(row, words) for row in rows]
    for span, corner in (1, 0x5555), (2, 0x3333), (4, 0x0F0F):
        for low in (k for k in range(8) if not k & span):
            differ = builder.xor(builder.lshr(rows[low], words(span)), rows[low + span])
            differ = builder.and_(differ, words(corner))
            rows[low] = builder.xor(rows[low], builder.shl(differ, words(span)))
            rows[low + span] = builder.xor(rows[low + span], differ)
    return [builder.bitcast(row, _ROW) for row in rows]


def _interleaved(builder: Any, rows: list[Any]) -> list[Any]:
    """Lane 0 of all eight rows, then lane 1, and so on."""
    places = [place for lane in range(_PLANE_BYTES) for place in (lane, _PLANE_BYTES + lane)]
    indices = ir.VectorType(ir.IntType(32), _PLANE_BYTES)
    halves = indices(places[:_PLANE_BYTES]), indices(places[_PLANE_BYTES:])
    for _ in range(3):
        rows = [builder.shuffle_vector(rows[k], rows[k + 4], half) for k in range(4) for half in halves]
    return rows
