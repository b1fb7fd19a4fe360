"""The one way that kernels are compiled: cached on disk, and run without the GIL."""

from collections.abc import Callable
from pathlib import Path
from types import FunctionType
from typing import Any, TypeVar, cast

import numba
from numba.core.types import unliteral

F = TypeVar("F", bound=Callable[..., Any])


def kernel(**options: Any) -> Callable[[F], F]:
    """`numba.njit` that keeps the function's annotations visible to the type checker.

    `nogil=False` suits a kernel of a few microseconds, which would wait longer than that to get the GIL back.
    """

    def compile_lazily(function: F) -> F:
        compiled = _njit(function, cache=True, **options)
        # numba only watches the kernel's own file, and would keep running an old copy of what it calls.
        compiled._cache._cache_file._source_stamp = sorted(compiled.sources)
        return cast(F, compiled)

    return compile_lazily


def step(**options: Any) -> Callable[[F], F]:
    """A part of a kernel. Python cannot call it and it cannot allocate, so it counts no references.

    One that returns an array may only be called from a kernel that counts none either (`_nrt=False`).
    """
    options |= {"no_cpython_wrapper": True, "no_cfunc_wrapper": True, "_nrt": False}

    def compile_lazily(function: F) -> F:
        return cast(F, _njit(function, **options))

    return compile_lazily


def _njit(function: Callable[..., Any], **options: Any) -> Any:
    compiled = numba.njit(**{"nogil": True, "error_model": "numpy"} | options)(function)
    # A constant argument would otherwise compile a copy of the function of its own.
    template = compiled.get_call_template
    compiled.get_call_template = lambda types, keywords: template(tuple(map(unliteral, types)), keywords)
    compiled.sources = {stamp_of(function.__code__.co_filename)}.union(
        *(
            getattr(value, "sources", ())
            for value in function.__globals__.values()
            if isinstance(value, FunctionType | type(compiled))
        )
    )
    return compiled


def stamp_of(source: str) -> tuple[str, int]:
    return Path(source).name, Path(source).stat().st_mtime_ns
