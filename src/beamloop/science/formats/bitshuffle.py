"""Undoes bitshuffle, for use inside a kernel. In a block of n elements, each bit has a plane of n / 8 bytes.

Eight planes make one byte of each element. Counts are small and flags are all ones, or nearly. So from some plane up,
which is called the top one here, all planes of a block are alike, and need not be read.
"""

from collections.abc import Iterable
from typing import Any

import numpy.typing as npt
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import prefetch, spread
from beamloop.science.formats.lz4_block import Bytes

_PLANE_BYTES = 32  # Of each plane, at a time.
GROUP = 8 * _PLANE_BYTES  # The elements that these hold.

_LINE_BYTES = _STEP_BYTES = 64
_ROW = ir.VectorType(ir.IntType(8), _PLANE_BYTES)


@step()
def unshuffle(planes: Bytes, elements: npt.NDArray[Any], spare: npt.NDArray[Any]) -> None:
    """Fill `elements`, a multiple of eight. `planes` has `GROUP` bytes more than they, and `spare` is a `GROUP`."""
    count, size, ones = len(elements), elements.itemsize, _all_ones(elements)
    whole, top = count - count % GROUP, top_plane(planes, count >> 3, 8 * size)
    for first in range(0, whole, GROUP):
        for line in range(GROUP * size // _LINE_BYTES):  # Where the next block will go.
            prefetch(elements, count + first + line * (_LINE_BYTES // size))
        unshuffle_group(planes, first >> 3, count >> 3, top, elements, first * size, ones, ones)
    if whole < count:
        unshuffle_group(planes, whole >> 3, count >> 3, top, spare, 0, ones, ones)
        for place in range(whole, count):
            elements[place] = spare[place - whole]


@step()
def top_plane(planes: Bytes, plane_bytes: int, bits: int) -> int:
    """The lowest plane that all higher ones repeat."""
    at = (bits - 1) * plane_bytes
    while at >= _STEP_BYTES and _alike(planes, at - _STEP_BYTES, at - _STEP_BYTES + plane_bytes):
        at -= _STEP_BYTES
    return -(-at // plane_bytes)


def _byte_at(place: int, offset: Any, context: Any, builder: Any, signature: Any, values: Any) -> Any:
    array = context.make_array(signature.args[place])(context, builder, values[place])
    return builder.gep(builder.bitcast(array.data, cgutils.voidptr_t), [offset])


def _load(builder: Any, address: Any, kind: Any) -> Any:
    return builder.load(builder.bitcast(address, kind.as_pointer()), align=1)


@intrinsic  # type: ignore[untyped-decorator]
def _alike(_: Any, planes: Any, one: Any, other: Any) -> Any:
    def emit(*call: Any) -> Any:
        builder, kind = call[1], ir.VectorType(ir.IntType(64), _STEP_BYTES // 8)
        first, second = (_load(builder, _byte_at(0, at, *call), kind) for at in call[3][1:])
        differ = builder.bitcast(builder.icmp_unsigned("!=", first, second), ir.IntType(kind.count))
        return builder.icmp_unsigned("==", differ, differ.type(0))

    return types.boolean(planes, types.int64, types.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def _all_ones(_: Any, elements: Any) -> Any:
    bits = elements.dtype.bitwidth
    return types.Integer.from_bitwidth(bits, signed=False)(elements), lambda *_: ir.IntType(bits)(-1)


@intrinsic  # type: ignore[untyped-decorator]
def unshuffle_group(
    _: Any, planes: Any, at: Any, plane_bytes: Any, top: Any, target: Any, to: Any, highest: Any, flag: Any
) -> Any:
    """Write a `GROUP` of elements of the type of `flag`, and that for any over `highest`. `at` and `to` count bytes.

    `flag` has a one for each bit that the elements had before they were shuffled.
    """

    def emit(*call: Any) -> None:
        builder, (_, at, plane_bytes, top, _, to, highest, flag) = call[1], call[3]
        source, wide, number = _byte_at(0, at, *call), ir.VectorType(flag.type, _PLANE_BYTES), top.type
        first = builder.bitcast(_byte_at(4, to, *call), wide.as_pointer())
        outputs = [builder.gep(first, [number(k)]) for k in range(8)]
        # Bytes whose last bit is repeated are in the same order as the elements that they become.
        highest_byte = builder.add(builder.sub(highest, flag), flag.type(0xFF))
        highest_byte = builder.select(
            builder.icmp_unsigned("<", builder.sub(flag, highest), flag.type(0x80)),
            highest_byte,
            builder.select(builder.icmp_unsigned("<", highest, flag.type(0x7F)), highest, flag.type(0x7F)),
        )
        highest_byte = spread(builder, builder.trunc(highest_byte, _ROW.element), _PLANE_BYTES)
        highest, flag = (spread(builder, it, _PLANE_BYTES) for it in (highest, flag))

        def from_bit(lowest: Any) -> list[Any]:
            """Eight bits of each element."""
            wanted = (builder.add(lowest, number(k)) for k in range(8))
            kept = (builder.select(builder.icmp_signed("<", it, top), it, top) for it in wanted)
            rows = [_load(builder, builder.gep(source, [builder.mul(it, plane_bytes)]), _ROW) for it in kept]
            return _interleaved(builder, _bits_transposed(builder, rows))

        def flagged(elements: Any, limit: Any) -> Any:
            return builder.or_(
                elements, builder.sext(builder.icmp_unsigned(">", elements, limit), limit.type)
            )

        with builder.if_else(builder.icmp_signed("<", top, number(8)), likely=True) as (one_byte, more):
            with one_byte:
                for output, part in zip(outputs, from_bit(number(0)), strict=True):
                    builder.store(
                        builder.and_(builder.sext(flagged(part, highest_byte), wide), flag), output, 1
                    )
            with more:
                last = builder.and_(top, number(-8))
                with cgutils.for_range_slice(builder, last, number(-1), number(-8), inc=False) as (bit, _):
                    is_last = builder.icmp_signed("==", bit, last)
                    for output, part in zip(outputs, from_bit(bit), strict=True):
                        above = builder.shl(builder.load(output, align=1), wide(8))
                        joined = builder.or_(above, builder.zext(part, wide))
                        builder.store(builder.select(is_last, builder.sext(part, wide), joined), output, 1)
                for output in outputs:
                    builder.store(flagged(builder.load(output, align=1), highest), output, 1)

    index = types.int64
    return types.none(planes, index, index, index, target, index, flag, flag), emit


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
    """Lane 0 of all eight rows, then lane 1, and so on. Only at the end do bytes leave their half of a row."""
    half, indices = _PLANE_BYTES // 2, ir.VectorType(ir.IntType(32), _PLANE_BYTES)

    def shuffled(one: Any, other: Any, places: Iterable[int]) -> Any:
        return builder.shuffle_vector(one, other, indices(list(places)))

    def paired(first: int) -> list[int]:
        lanes = (start + first + lane for start in (0, half) for lane in range(half // 2))
        return [place for lane in lanes for place in (lane, _PLANE_BYTES + lane)]

    for _ in range(3):
        rows = [shuffled(rows[k], rows[k + 4], paired(first)) for k in range(4) for first in (0, half // 2)]
    return [
        shuffled(
            rows[k], rows[k + 1], (row + start + lane for row in (0, _PLANE_BYTES) for lane in range(half))
        )
        for start in (0, half)
        for k in range(0, 8, 2)
    ]
