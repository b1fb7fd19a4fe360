"""The one way that kernels are compiled: cached on disk, and run without the GIL."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

F = TypeVar("F", bound=Callable[..., Any])


def kernel(**options: Any) -> Callable[[F], F]:
    """`numba.njit` that keeps the function's annotations visible to the type checker."""
    return cast(Callable[[F], F], numba.njit(cache=True, nogil=True, error_model="numpy", **options))
