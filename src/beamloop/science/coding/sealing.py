"""Joins the parts of blobs and appends their checksums, all in one call that leaves the GIL alone.

Done in Python, that held the GIL for a third of the time that a lane's threads need it for (journal/cost-of-a-hit.md).
"""

import ctypes
from collections.abc import Sequence

import numpy as np
import xxhash
from llvmlite import binding
from numba.core.types import ExternalFunction, intp

from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.photons import Array

CHECKSUM_BYTES = 8

# The very code that `xxhash` runs, which may choose its instructions by the processor.
_LIBRARY = ctypes.CDLL(xxhash._xxhash.__file__)  # type: ignore[attr-defined]
_XXH3 = getattr(_LIBRARY, "XXH3_64bits_dispatch", None) or _LIBRARY.XXH3_64bits
binding.add_symbol("beamloop_blob_checksum", ctypes.cast(_XXH3, ctypes.c_void_p).value)
_xxh3 = ExternalFunction("beamloop_blob_checksum", intp(intp, intp))
_memcpy = ExternalFunction("beamloop_blob_copy", intp(intp, intp, intp))
binding.add_symbol("beamloop_blob_copy", ctypes.cast(ctypes.memmove, ctypes.c_void_p).value)
# Python's own way to make `bytes` that are filled in afterwards, and to find their memory.
_unfilled = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)
_address = ctypes.PYFUNCTYPE(ctypes.c_ssize_t, ctypes.py_object)(("PyBytes_AsString", ctypes.pythonapi))


def sealed(parts: Sequence[tuple[bytes, int, int]], data: Array) -> list[bytes]:
    """For each head, start and stop: the head, `data[start:stop]`, and the XXH3 of both."""
    blobs, spans, origin = [], [], data.ctypes.data
    for head, start, stop in parts:
        assert 0 <= start <= stop <= len(data)
        blobs.append(_unfilled(None, len(head) + stop - start + CHECKSUM_BYTES))
        spans.append((_address(blobs[-1]), _address(head), len(head), origin + start, stop - start))
    _seal(np.array(spans, np.int64).reshape(-1, 5))
    return blobs


@kernel()
def _seal(spans: Array) -> None:
    """Each row has the address of a blob, and the address and size of its two parts. It is used up."""
    for span in spans:
        blob, size = span[0], span[2] + span[4]
        _memcpy(blob, span[1], span[2])
        _memcpy(blob + span[2], span[3], span[4])
        span[0] = _xxh3(blob, size)
        _memcpy(blob + size, np.int64(span.ctypes.data), CHECKSUM_BYTES)
