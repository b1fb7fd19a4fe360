"""The one way that kernels are compiled: cached on disk, and run without the GIL."""

import fcntl
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from types import FunctionType
from typing import Any, TypeVar, cast

import numba
from numba.core.compiler_lock import global_compiler_lock
from numba.core.types import unliteral

F = TypeVar("F", bound=Callable[..., Any])

TURN_PATIENCE_S = 30.0  # The process whose turn it is may be paused.


def kernel(**options: Any) -> Callable[[F], F]:
    """`numba.njit` that keeps the function's annotations visible to the type checker.

    `nogil=False` suits a kernel of a few microseconds, which would wait longer than that to get the GIL back.
    """

    def compile_lazily(function: F) -> F:
        compiled = _njit(function, cache=True, **options)
        # numba only watches the kernel's own file, and would keep running an old copy of what it calls.
        compiled._cache._cache_file._source_stamp = sorted(compiled.sources)
        _take_turns(compiled)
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


def _take_turns(compiled: Any) -> None:
    """Of the processes that start together, one compiles the kernel, and the others then find it in the cache."""
    compile_or_load, files = compiled.compile, compiled._cache._cache_file

    def compile_in_turn(signature: Any) -> Any:
        # numba's lock comes first, and a caller's file before its callee's, so no two wait for each other.
        with global_compiler_lock, ExitStack() as turn:
            if not files._load_index():
                with suppress(OSError):  # Without a lock, compiling only takes longer.
                    _wait_for(turn.enter_context(Path(f"{files._index_path}.lock").open("ab")).fileno())
            return compile_or_load(signature)

    compiled.compile = compile_in_turn


def _wait_for(lock: int) -> None:
    deadline_s = time.monotonic() + TURN_PATIENCE_S
    while time.monotonic() < deadline_s:
        with suppress(BlockingIOError):
            return fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(0.05)
    return None


def stamp_of(source: str) -> tuple[str, int]:
    return Path(source).name, Path(source).stat().st_mtime_ns
