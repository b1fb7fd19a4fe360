"""Copies a frame out of the generator's buffer. One thread does that for all frames, so it bounds a source's rate.

The copy is written past the caches. An ordinary one would first read every line of its target from memory.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from beamloop.science.compile.jit import kernel
from beamloop.science.compile.simd import address_of, operation, prefetch
from beamloop.science.reduction.photons import Array

_LINE_BYTES, _AHEAD_BYTES = 64, 2048
_LEAST_BYTES = 1 << 20  # A smaller frame is better left in the cache.


def copy_of(frame: Array, dtype: np.dtype[Any]) -> Array:
    """It has this type, and its rows lie in order."""
    if frame.dtype != dtype or not frame.flags.c_contiguous or frame.nbytes < _LEAST_BYTES:
        return np.array(frame, dtype, order="C")
    room, source = np.empty(frame.nbytes + _LINE_BYTES, np.uint8), frame.reshape(-1).view(np.uint8)
    target = room[-room.ctypes.data % _LINE_BYTES :][: frame.nbytes]
    source.flags.writeable = False  # So that one compiled kernel serves all arrays.
    _copy_past_caches(target, source)
    return target.view(dtype).reshape(frame.shape)


def load_kernel() -> None:
    copy_of(np.zeros(_LEAST_BYTES, np.uint8), np.dtype(np.uint8))


@operation(types.none)
def _stream_line(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    """`_stream_line(target, index, source)`. The target's address must be that of a cache line."""
    line = ir.VectorType(ir.IntType(64), _LINE_BYTES // 8).as_pointer()
    target, index, _ = address_of(context, builder, signature, values)
    source = builder.gep(context.make_array(signature.args[2])(context, builder, values[2]).data, [index])
    loaded = builder.load(builder.bitcast(source, line), align=1)
    store = builder.store(loaded, builder.bitcast(target, line), align=_LINE_BYTES)
    store.set_metadata("nontemporal", builder.module.add_metadata([ir.IntType(32)(1)]))
    return context.get_dummy_value()


@operation(types.none)
def _await_stores(context: Any, builder: Any, *_: Any) -> Any:
    builder.fence("seq_cst")
    return context.get_dummy_value()


@kernel()
def _copy_past_caches(target: Array, source: Array) -> None:
    whole = len(source) - len(source) % _LINE_BYTES
    for at in range(0, whole, _LINE_BYTES):
        prefetch(source, at + _AHEAD_BYTES)
        _stream_line(target, at, source)
    for at in range(whole, len(source)):
        target[at] = source[at]
    _await_stores()
