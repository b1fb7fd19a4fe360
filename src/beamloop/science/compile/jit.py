"""The one way that kernels are compiled: cached on disk, and run without the GIL.

Processes that need a kernel together take turns, so that one compiles it and the others find it in the cache. numba
announces a compilation only after it has searched the cache. So one that begins out of turn is stopped, and the call
is made again in its turn.
"""

import gc
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from typing import Any, TypeVar, cast

import numba
from numba.core import event

from beamloop.science.compile.kernel_cache import folder_for, source_digest, turn_to_compile
from beamloop.science.compile.steps import offer_to_kernels

F = TypeVar("F", bound=Callable[..., Any])

_USUAL = {"nogil": True, "error_model": "numpy"}

_defining = threading.Lock()
_dispatchers: set[object] = set()
_in_turn = ContextVar("in_turn", default=False)


class _OutOfTurn(Exception):
    pass


class _Turns(event.Listener):  # type: ignore[misc]
    def on_start(self, compilation: Any) -> None:
        if compilation.data["dispatcher"] in _dispatchers and not _in_turn.get():
            raise _OutOfTurn

    def on_end(self, compilation: Any) -> None:
        pass


def kernel(**options: Any) -> Callable[[F], F]:
    """`numba.njit` that keeps the function's annotations visible to the type checker. Its `dispatcher` is numba's.

    `nogil=False` suits a kernel of a few microseconds, which would wait longer than that to get the GIL back.
    """
    options = _USUAL | options

    def compile_lazily(function: F) -> F:
        if options.get("inline"):  # It becomes part of its callers.
            source_digest(function.__globals__)
            return cast(F, numba.njit(**options)(function))
        # numba reads this setting when a kernel is defined. Other programs' kernels keep their usual place.
        with _defining:
            usual, folder = numba.config.CACHE_DIR, folder_for(function)
            numba.config.CACHE_DIR = str(folder)
            try:
                _dispatchers.add(dispatcher := numba.njit(cache=True, **options)(function))
            finally:
                numba.config.CACHE_DIR = usual

        @wraps(function)
        def call(*arguments: Any, **keywords: Any) -> Any:
            try:
                return dispatcher(*arguments, **keywords)
            except _OutOfTurn:
                before = _in_turn.set(True)
            try:
                with turn_to_compile(folder, function.__name__), _without_collecting():
                    return dispatcher(*arguments, **keywords)
            finally:
                _in_turn.reset(before)

        vars(call)["dispatcher"] = dispatcher
        offer_to_kernels(call, function, options)
        return cast(F, call)

    return compile_lazily


def step(**options: Any) -> Callable[[F], F]:
    """A part of a kernel. It is not for Python to call and it cannot allocate, so it counts no references.

    One that returns an array may only be called from a kernel that counts none either (`_nrt=False`).
    """

    def compile_lazily(function: F) -> F:
        source_digest(function.__globals__)  # The modules that import it will ask for this.
        offer_to_kernels(function, function, _USUAL | options | {"_nrt": False})
        return function

    return compile_lazily


@contextmanager
def _without_collecting() -> Iterator[None]:
    """The compiler makes millions of objects that stay alive, and the collector would visit them again and again."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


event.register("numba:compile", _Turns())
source_digest(globals())  # A change to the options here outdates every kernel.
