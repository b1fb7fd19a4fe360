"""Copies a frame out of the generator's buffer. The generator waits for that, so it bounds a source's rate.

One core copies only about 8 GB/s, so helper threads each take a share. They sleep and wake inside a kernel, since
waiting for the interpreter would cost more than they save. The copy is written past the caches: an ordinary one would
first read every line of its target from memory.
"""

import ctypes
import threading
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import aligned_zeros, operation
from beamloop.science.reduction.photons import Array

_LINE_BYTES = 64
_LEAST_BYTES = 1 << 20  # A smaller frame is better left in the cache.
# A thread's row holds its share, and two semaphores of 32 bytes. These are their places among its integers.
_TARGET, _SOURCE, _LINES, _BEGUN, _DONE, _ROW = 0, 1, 2, 4, 8, 16
_sem_wait = types.ExternalFunction("sem_wait", types.intc(types.intp))
_sem_post = types.ExternalFunction("sem_post", types.intc(types.intp))


class Copier:
    """For one calling thread, which counts among `n_threads`. The others last as long as the process."""

    def __init__(self, n_threads: int = 1) -> None:
        self._rows = aligned_zeros((n_threads, _ROW), np.int64)
        for row in self._rows[1:]:
            for semaphore in row[_BEGUN:], row[_DONE:]:
                ctypes.CDLL(None).sem_init(ctypes.c_void_p(semaphore.ctypes.data), 0, 0)
            _help(row, False)  # A call that compiles must return, since other processes wait for it.
            threading.Thread(target=_help, args=[row, True], name="copier", daemon=True).start()

    def warm_up(self) -> None:
        self.copy_of(np.zeros(_LEAST_BYTES, np.uint8), np.dtype(np.uint8))

    def copy_of(self, frame: Array, dtype: np.dtype[Any]) -> Array:
        """It has this type, and its rows lie in order."""
        if frame.dtype != dtype or not frame.flags.c_contiguous or frame.nbytes < _LEAST_BYTES:
            return np.array(frame, dtype, order="C")
        room, n_lines = np.empty(frame.nbytes + _LINE_BYTES, np.uint8), frame.nbytes // _LINE_BYTES
        target = room[-room.ctypes.data % _LINE_BYTES :][: frame.nbytes]
        _copy_together(self._rows, target.ctypes.data, frame.ctypes.data, n_lines)
        target[n_lines * _LINE_BYTES :] = frame.reshape(-1).view(np.uint8)[n_lines * _LINE_BYTES :]
        return target.view(dtype).reshape(frame.shape)


@kernel()
def _copy_together(rows: Array, target: int, source: int, n_lines: int) -> None:
    for thread in range(len(rows)):
        row, first, stop = rows[thread], n_lines * thread // len(rows), n_lines * (thread + 1) // len(rows)
        row[_TARGET], row[_SOURCE] = target + first * _LINE_BYTES, source + first * _LINE_BYTES
        row[_LINES] = stop - first
        if thread:
            _sem_post(row[_BEGUN:].ctypes.data)
    _copy_share(rows[0])
    for thread in range(1, len(rows)):
        while _sem_wait(rows[thread][_DONE:].ctypes.data):  # A signal can interrupt it.
            pass


@kernel()
def _help(row: Array, for_ever: bool) -> None:
    while for_ever:
        if not _sem_wait(row[_BEGUN:].ctypes.data):
            _copy_share(row)
            _sem_post(row[_DONE:].ctypes.data)


@step()
def _copy_share(row: Array) -> None:
    target, source = row[_TARGET], row[_SOURCE]
    for at in range(0, row[_LINES] * _LINE_BYTES, _LINE_BYTES):
        _stream_line(target + at, source + at)
    _await_stores()


@operation(types.none)
def _stream_line(context: Any, builder: Any, _: Any, addresses: Any) -> Any:
    """`_stream_line(target, source)`. The target's address must be that of a cache line."""
    line = ir.VectorType(ir.IntType(64), _LINE_BYTES // 8).as_pointer()
    target, source = (builder.inttoptr(address, line) for address in addresses)
    store = builder.store(builder.load(source, align=1), target, align=_LINE_BYTES)
    store.set_metadata("nontemporal", builder.module.add_metadata([ir.IntType(32)(1)]))
    return context.get_dummy_value()


@operation(types.none)
def _await_stores(context: Any, builder: Any, *_: Any) -> Any:
    builder.fence("seq_cst")
    return context.get_dummy_value()
