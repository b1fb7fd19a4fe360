"""The one way that kernels are compiled: cached on disk, and run without the GIL."""

import threading
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any, TypeVar, cast

import numba

from beamloop.science.kernel_cache import folder_for, source_digest, turn_to_compile

F = TypeVar("F", bound=Callable[..., Any])

_defining, _compiling = threading.Lock(), threading.RLock()


def kernel(**options: Any) -> Callable[[F], F]:
    """`numba.njit` that keeps the function's annotations visible to the type checker.

    `nogil=False` suits a kernel of a few microseconds, which would wait longer than that to get the GIL back.
    """

    def compile_lazily(function: F) -> F:
        # numba reads this setting when a kernel is defined. Other programs' kernels keep their usual place.
        with _defining:
            usual, folder = numba.config.CACHE_DIR, folder_for(function)
            numba.config.CACHE_DIR = str(folder)
            try:
                return cast(F, _njit(function, folder, options))
            finally:
                numba.config.CACHE_DIR = usual

    return compile_lazily


def step(**options: Any) -> Callable[[F], F]:
    """A part of a kernel. Python cannot call it and it cannot allocate, so it counts no references.

    One that returns an array may only be called from a kernel that counts none either (`_nrt=False`).
    """
    options |= {"no_cpython_wrapper": True, "no_cfunc_wrapper": True, "_nrt": False}

    def compile_lazily(function: F) -> F:
        source_digest(function.__globals__)  # The modules that import it will ask for this.
        return cast(F, _njit(function, None, options))

    return compile_lazily


def _njit(function: Callable[..., Any], folder: Path | None, options: dict[str, Any]) -> Any:
    """`folder` is the one that it is cached in, if any."""
    compiled = numba.njit(**{"nogil": True, "error_model": "numpy", "cache": bool(folder)} | options)(
        function
    )
    compile_or_load = compiled.compile

    def compile_in_turn(signature: Any) -> Any:
        if isinstance(signature, tuple):
            # A constant argument would otherwise compile a copy of the function of its own.
            signature = tuple(map(numba.types.unliteral, signature))
        # The threads' lock comes first, and a caller's turn before its callee's, so no two wait for each other.
        with _compiling, turn_to_compile(folder, function.__name__, signature) if folder else nullcontext():
            return compile_or_load(signature)

    compiled.compile = compile_in_turn
    return compiled


source_digest(globals())  # A change to the options here outdates every kernel.
