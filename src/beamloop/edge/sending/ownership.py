"""Tells a pixel function that reads the sender's ring from one that keeps memory of its own alive."""

import gc
import sys
from collections import deque
from contextlib import suppress
from types import FunctionType
from typing import Any

import numpy as np

MOST_OWN_BYTES = 8 << 10


class Ownership:
    """A function owns what it refers to, unless the function before it referred to that too."""

    def __init__(self) -> None:
        self._reached: dict[int, object] = {}  # From the last function, by id.

    def owns_little(self, function: object) -> bool:
        shared, self._reached = self._reached, {}
        waiting, own_bytes = deque([function]), 0
        while waiting:
            if id(it := waiting.popleft()) in self._reached:
                continue
            self._reached[id(it)] = it
            if id(it) not in shared and (own_bytes := own_bytes + _size_bytes(it)) <= MOST_OWN_BYTES:
                waiting += _referents(it)
        return own_bytes <= MOST_OWN_BYTES


def _size_bytes(it: Any) -> int:
    if not isinstance(it, np.ndarray | memoryview):  # A view's memory is counted with its owner.
        with suppress(TypeError, ValueError, BufferError), memoryview(it) as buffer:
            return max(buffer.nbytes, sys.getsizeof(it))
    return sys.getsizeof(it)


def _referents(it: object) -> list[object]:
    if isinstance(it, FunctionType):
        return [it.__closure__, it.__defaults__, it.__kwdefaults__]
    if isinstance(it, np.ndarray):
        return [it.base]
    return [other for other in gc.get_referents(it) if not isinstance(other, type)]
