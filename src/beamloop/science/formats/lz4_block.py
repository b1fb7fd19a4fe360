"""The decoder of one LZ4 block, for use inside a kernel. No input makes it read or write outside its arrays.

A block is a run of sequences: some literal bytes, then a match, which repeats bytes that were decoded before. The
`lz4` package needs a call from Python and a new buffer for each block, and a frame has a thousand of them.
"""

from typing import Any

import numpy as np
import numpy.typing as npt
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from beamloop.science.compile.jit import step

Bytes = npt.NDArray[np.uint8]

STRIDE = 64  # Bytes that are copied at once. Arrays with this much to spare are decoded faster.

_LONG = 15  # A length of this value goes on in further bytes.
_SHORTEST_MATCH = 4
_PAIRS = ir.VectorType(ir.IntType(16), STRIDE // 2)


@step()
def decode_block(source: Bytes, at: int, end: int, target: Bytes, size: int) -> bool:
    """Whether `source[at:end]` was a block of exactly `size` bytes, which are now at the start of `target`.

    Up to `STRIDE` further bytes of `target` are overwritten.
    """
    to = 0
    while at < end:
        token = _byte(source, at)
        literals, at = _length(token >> 4, source, at + 1, end)
        if at + literals > end or to + literals > size:
            return False
        _copy(source, at, target, to, literals)
        at, to = at + literals, to + literals
        if at + 2 > end:
            return at == end and to == size
        origin = to - (_byte(source, at) | _byte(source, at + 1) << 8)
        matched, at = _length(token & _LONG, source, at + 2, end)
        stop = to + matched + _SHORTEST_MATCH
        if not 0 <= origin < to or stop > size:
            return False
        if to - origin <= 2 and stop + STRIDE <= len(target):  # The empty planes of bitshuffle, above all.
            pair = _byte(target, origin) | _byte(target, to - 1) << 8
            while to < stop:
                _fill_stride(target, to, pair)
                to += STRIDE
        # A match may overlap what it writes. It then repeats, so each round can copy twice as much as the last.
        while to < stop:
            count = min(to - origin, stop - to)
            _copy(target, origin, target, to, count)
            to += count
        to = stop
    return False


@step(forceinline=True)
def _byte(source: Bytes, at: int) -> int:
    return np.int64(source[np.uint64(at)])  # type: ignore[return-value]


@step(forceinline=True)
def _length(length: int, source: Bytes, at: int, end: int) -> tuple[int, int]:
    more = length == _LONG
    while more and at < end:
        more = _byte(source, at) == 255
        length, at = length + _byte(source, at), at + 1
    return length, at


@step(forceinline=True)
def _copy(source: Bytes, at: int, target: Bytes, to: int, count: int) -> None:
    if at + count + STRIDE <= len(source) and to + count + STRIDE <= len(target):
        _copy_stride(source, at, target, to)
        done = STRIDE
        while done < count:
            _copy_stride(source, at + done, target, to + done)
            done += STRIDE
    else:
        for done in range(count):
            target[to + done] = source[at + done]


def _stride_at(place: int, context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """The address that the arguments from this place on name, as (array, index)."""
    array = context.make_array(signature.args[place])(context, builder, values[place])
    return builder.bitcast(builder.gep(array.data, [values[place + 1]]), _PAIRS.as_pointer())


@intrinsic  # type: ignore[untyped-decorator]
def _copy_stride(_: Any, source: Any, at: Any, target: Any, to: Any) -> Any:
    def emit(*call: Any) -> None:
        call[1].store(call[1].load(_stride_at(0, *call), align=1), _stride_at(2, *call), align=1)

    return types.none(source, types.int64, target, types.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def _fill_stride(_: Any, target: Any, to: Any, pair: Any) -> Any:
    def emit(*call: Any) -> None:
        builder, places = call[1], ir.VectorType(ir.IntType(32), _PAIRS.count)
        first = builder.insert_element(_PAIRS(None), call[3][2], places.element(0))
        builder.store(builder.shuffle_vector(first, first, places(None)), _stride_at(0, *call), align=1)

    return types.none(target, types.int64, types.uint16), emit
