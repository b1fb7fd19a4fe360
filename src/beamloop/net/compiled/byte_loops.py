"""Checksums, parity, and reads and writes of many pieces, each in one compiled call."""

from collections.abc import Generator, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.net.compiled.native import (
    bytes_at,
    digest_hash,
    free_hash,
    loop,
    new_hash,
    pread,
    pwrite,
    reset_hash,
    update_hash,
    words_at,
    xxh3,
)
from beamloop.net.compiled.workers import OWN, Call

_Bytes = npt.NDArray[np.uint8]


def checksums_of(groups: Sequence[Sequence[Any]]) -> Generator[Call, int, list[int]]:
    """XXH3 of each group's flat bytes, joined."""
    table = np.array(list(map(len, groups)), np.uint64)  # Each group's count of parts, and then its checksum.
    if not (
        yield Call(
            _checksums, [table.ctypes.data, len(table)], (it for parts in groups for it in parts), table
        )
    ):
        raise MemoryError
    return list(table.tolist())


def add_pages(runs: Sequence[_Bytes], groups: _Bytes, first: int, checksums: npt.NDArray[np.uint64]) -> Call:
    """XOR each page of the runs into its group, beginning with page number `first`, and give its checksum."""
    numbers = groups.ctypes.data, *groups.shape, first, checksums.ctypes.data
    return Call(_add_pages, numbers, runs, (groups, checksums))


def read_spans(descriptor: int, spans: Sequence[tuple[int, int]]) -> list[bytes | None]:
    """The bytes of a file for each offset and size. None where a read failed or was short."""
    buffers = [bytearray(size) for _, size in spans]
    table = np.array(
        [offset for offset, _ in spans], np.intp
    )  # Each offset, and then how much was read there.
    Call(_read, [descriptor, table.ctypes.data], buffers)()
    return [
        bytes(it) if count == len(it) else None for it, count in zip(buffers, table.tolist(), strict=True)
    ]


def zero_spans(descriptor: int, spans: Sequence[tuple[int, int]]) -> bool:
    """Write zeros over each offset and size of a file. False if a write failed or was short."""
    table = np.array(spans, np.intp)
    zeros = bytes(max((size for _, size in spans), default=1))
    return bool(Call(_write_at, [descriptor, table.ctypes.data, len(table)], [zeros])())


@loop  # type: ignore[untyped-decorator]
def _checksums(call: int, _: int, __: int, ___: int) -> int:
    own, state, span = words_at(call + 8 * OWN), new_hash(), 3
    if not state:
        return 0
    table = words_at(own[0])
    for group in range(own[1]):
        reset_hash(state)
        for _part in range(table[group]):
            update_hash(state, own[span], own[span + 1])
            span += 2
        table[group] = digest_hash(state)
    free_hash(state)
    return 1


@loop  # type: ignore[untyped-decorator]
def _add_pages(call: int, _: int, __: int, ___: int) -> int:
    own, number = words_at(call + 8 * OWN), 0
    groups, n_groups, page_bytes, first, checksums = own[0], own[1], own[2], own[3], words_at(own[4])
    for span in range(6, 6 + 2 * own[5], 2):
        for address in range(own[span], own[span] + own[span + 1], page_bytes):
            page, group = bytes_at(address), bytes_at(groups + (first + number) % n_groups * page_bytes)
            for at in range(page_bytes):
                group[at] ^= page[at]
            checksums[number] = xxh3(address, page_bytes)
            number += 1
    return 1


@loop  # type: ignore[untyped-decorator]
def _read(call: int, _: int, __: int, ___: int) -> int:
    own = words_at(call + 8 * OWN)
    table = words_at(own[1])
    for span in range(own[2]):
        table[span] = pread(np.intc(own[0]), own[3 + 2 * span], own[4 + 2 * span], table[span])
    return 1


@loop  # type: ignore[untyped-decorator]
def _write_at(call: int, _: int, __: int, ___: int) -> int:
    own = words_at(call + 8 * OWN)
    table = words_at(own[1])
    for span in range(0, 2 * own[2], 2):
        if pwrite(np.intc(own[0]), own[4], table[span + 1], table[span]) != table[span + 1]:
            return 0
    return 1
