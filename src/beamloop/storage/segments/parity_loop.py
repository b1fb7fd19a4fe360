"""The checksums and the XOR of many pages in one call, without the GIL. Importing it compiles it, or loads that."""

import ctypes
from typing import Any

import llvmlite.binding
import numba
import xxhash
from numba.core.types import ExternalFunction, intp, uint64

# The very code that `xxhash` runs. A build that does not export it raises `AttributeError`.
_library = ctypes.CDLL(xxhash._xxhash.__file__)  # type: ignore[attr-defined]
_function = getattr(_library, "XXH3_64bits_dispatch", None) or _library.XXH3_64bits
llvmlite.binding.add_symbol("beamloop_xxh3", ctypes.cast(_function, ctypes.c_void_p).value)
_xxh3 = ExternalFunction("beamloop_xxh3", uint64(intp, intp))
_Pages = numba.types.Array(numba.uint8, 2, "C", readonly=True)


@numba.njit(numba.void(_Pages, numba.uint8[:, ::1], intp, uint64[::1]), nogil=True, cache=True)  # type: ignore[untyped-decorator]
def add_pages(pages: Any, groups: Any, first: int, checksums: Any) -> None:
    """As `parity._add_pages`."""
    for number in range(len(pages)):
        page, group = pages[number], groups[(first + number) % len(groups)]
        for at in range(len(page)):
            group[at] ^= page[at]
        checksums[number] = _xxh3(page.ctypes.data, len(page))
