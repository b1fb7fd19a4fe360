"""Checksums, parity and reads of many pieces in one call, without the GIL. Importing it compiles it, or loads that."""

import ctypes
from collections.abc import Iterable, Sequence
from typing import Any

import llvmlite.binding
import numba
import numpy as np
import numpy.typing as npt
import xxhash
from numba.core.types import ExternalFunction, intc, intp, uint64

_Bytes = npt.NDArray[np.uint8]
_library = ctypes.CDLL(xxhash._xxhash.__file__)  # type: ignore[attr-defined]


def _from_xxhash(name: str, signature: Any) -> Any:
    """The very code that `xxhash` runs. A build that does not export it raises `AttributeError`."""
    function = getattr(_library, f"{name}_dispatch", None) or getattr(_library, name)
    llvmlite.binding.add_symbol(f"beamloop_{name}", ctypes.cast(function, ctypes.c_void_p).value)
    return ExternalFunction(f"beamloop_{name}", signature)


_xxh3 = _from_xxhash("XXH3_64bits", uint64(intp, intp))
_new_state = _from_xxhash("XXH3_createState", intp())
_free_state = _from_xxhash("XXH3_freeState", intc(intp))
_reset = _from_xxhash("XXH3_64bits_reset", intc(intp))
_update = _from_xxhash("XXH3_64bits_update", intc(intp, intp, intp))
_digest = _from_xxhash("XXH3_64bits_digest", uint64(intp))
_pread = ExternalFunction("pread", intp(intc, intp, intp, intp))


def checksums_of(groups: Sequence[Sequence[Any]]) -> list[int]:
    """XXH3 of each group's flat bytes, joined."""
    counts, checksums = np.array(list(map(len, groups)), np.intp), np.empty(len(groups), np.uint64)
    if not _checksums(_spans(part for parts in groups for part in parts), counts, checksums):
        raise MemoryError
    return list(checksums.tolist())


def add_pages(runs: Sequence[_Bytes], groups: _Bytes, first: int, checksums: npt.NDArray[np.uint64]) -> None:
    """XOR each page of the runs into its group, beginning with page number `first`, and give its checksum."""
    _add_pages(_spans(runs), groups, first, checksums)


def read_spans(descriptor: int, spans: Sequence[tuple[int, int]]) -> list[bytes | None]:
    """The bytes of a file for each offset and size. None where a read failed or was short."""
    buffers, counts = [bytearray(size) for _, size in spans], np.empty(len(spans), np.intp)
    _read(descriptor, np.array([offset for offset, _ in spans], np.intp), _spans(buffers), counts)
    return [
        bytes(it) if count == len(it) else None for it, count in zip(buffers, counts.tolist(), strict=True)
    ]


def _spans(parts: Iterable[Any]) -> npt.NDArray[np.intp]:
    """An address and a length for each. The caller keeps them alive."""
    arrays = [np.frombuffer(part, np.uint8) for part in parts]
    return np.array([(it.ctypes.data, len(it)) for it in arrays], np.intp).reshape(-1, 2)


@numba.extending.intrinsic  # type: ignore[untyped-decorator]
def _pointer(_: Any, address: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return numba.types.CPointer(numba.uint8)(address), build


@numba.njit("boolean(intp[:, ::1], intp[::1], uint64[::1])", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _checksums(spans: Any, counts: Any, checksums: Any) -> bool:
    state, first = _new_state(), 0
    if not state:
        return False
    for group in range(len(counts)):
        _reset(state)
        for span in range(first, first + counts[group]):
            _update(state, spans[span, 0], spans[span, 1])
        checksums[group], first = _digest(state), first + counts[group]
    _free_state(state)
    return True


@numba.njit("void(intp[:, ::1], uint8[:, ::1], intp, uint64[::1])", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _add_pages(spans: Any, groups: Any, first: int, checksums: Any) -> None:
    number, page_bytes = 0, groups.shape[1]
    for span in range(len(spans)):
        for address in range(spans[span, 0], spans[span, 0] + spans[span, 1], page_bytes):
            page, group = _pointer(address), groups[(first + number) % len(groups)]
            for at in range(page_bytes):
                group[at] ^= page[at]
            checksums[number] = _xxh3(address, page_bytes)
            number += 1


@numba.njit("void(intc, intp[::1], intp[:, ::1], intp[::1])", nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _read(descriptor: int, offsets: Any, spans: Any, counts: Any) -> None:
    for span in range(len(spans)):
        counts[span] = _pread(descriptor, spans[span, 0], spans[span, 1], offsets[span])
