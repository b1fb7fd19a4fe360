"""Parity for one file, so that flipped bits and bad sectors can be mended with no other copy at hand. No I/O.

The file is cut into pages, and the pages are dealt out to groups in turn. Its parity is a checksum of every page and
the XOR of every group. The checksums say which pages are wrong, and the XOR says how. Whatever is mended must still
pass its batch's checksums, so parity that is itself damaged can fail to help but cannot give a wrong answer.
"""

import itertools
import math
import struct
import threading
from collections import deque
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.net import compiled
from beamloop.net.steps import Steps, in_steps
from beamloop.net.wire import Buffer, as_bytes

PAGE_BYTES = 4096  # A disk's sector.
PAGES_A_GROUP = 64
MOST_GROUPS = 256
SECTOR_BYTES = 512
MOST_GUESSES = 1 << 18  # For one file; they hold the GIL. Damage that needs more is left to the other copy.

_START = struct.pack("<4sH2x", b"BPAR", 1)
_HEADER = struct.Struct("<8s3Q")  # The size of what is covered comes three times, and two must agree.
_STEP_BYTES = 256 << 10  # Smaller parts are joined first, so that the GIL is given up seldom.
_DUE_BYTES, _DUE_PARTS = 4 << 20, 256  # For less, a turn on a thread would cost more than the parity.
_PAGE_BITS = 8 * PAGE_BYTES

_Bytes = npt.NDArray[np.uint8]


@in_steps
def _add_pages(
    runs: Sequence[_Bytes], groups: _Bytes, first: int, checksums: npt.NDArray[np.uint64]
) -> Steps[None]:
    """XOR each page of the runs into its group, beginning with page number `first`, and give its checksum."""
    if compiled.loops:
        yield compiled.loops.add_pages(runs, groups, first, checksums)
        return
    checksums[:] = np.array([it for pages in runs for it in _checksums_of(pages.ravel())], np.uint64)
    for pages in runs:
        while len(pages):
            into = groups[first % len(groups) :][: len(pages)]
            into ^= pages[: len(into)]
            pages, first = pages[len(into) :], first + len(into)


class Parity:
    """The parity of a file that is being written. It may be used from several threads."""

    def __init__(self, parts: Iterable[Buffer] = ()) -> None:
        self._lock = threading.Lock()
        self._put_off: deque[memoryview] = deque()
        self._put_off_bytes = 0
        self._n_pages = 0  # That are in the checksums and groups.
        self._checksums: list[npt.NDArray[np.uint64]] = []
        self._groups = np.zeros((MOST_GROUPS, PAGE_BYTES), np.uint8)
        self._rest = bytearray()  # What follows those pages.
        self.add(parts)

    def add_later(self, parts: Iterable[Buffer]) -> None:
        """Queue parts, which count as added and must not change. The next `add` or `pack` does the work."""
        for part in map(as_bytes, parts):
            self._put_off.append(part)
            self._put_off_bytes += len(part)

    @property
    def is_due(self) -> bool:
        """Whether enough has been put off to be worth an `add`."""
        return self._put_off_bytes >= _DUE_BYTES or len(self._put_off) >= _DUE_PARTS

    @in_steps
    def add(self, parts: Iterable[Buffer] = ()) -> Steps[None]:
        self.add_later(parts)
        if not self._lock.acquire(blocking=False):
            yield self._lock.acquire
        try:
            runs: list[_Bytes] = []
            self._put_off_bytes = 0
            while self._put_off:
                part = self._put_off.popleft()
                joined = len(part) if len(part) < _STEP_BYTES else -len(self._rest) % PAGE_BYTES
                self._rest += part[:joined]
                if joined < len(part) or len(self._rest) >= _STEP_BYTES:
                    self._rest = _take_pages(memoryview(self._rest), runs)
                    self._rest += _take_pages(part[joined:], runs)
            if runs:
                self._checksums.append(checksums := np.empty(sum(map(len, runs)), np.uint64))
                yield from _add_pages.steps(runs, self._groups, self._n_pages, checksums)
                self._n_pages += len(checksums)
        finally:
            self._lock.release()

    def pack(self) -> bytes:
        """The parity of all that has been added so far."""
        self.add()
        with self._lock:
            size_bytes = self._n_pages * PAGE_BYTES + len(self._rest)
            rest = np.frombuffer(self._rest + bytes(-size_bytes % PAGE_BYTES), np.uint8).reshape(
                -1, PAGE_BYTES
            )
            checksums, groups = [*self._checksums, np.empty(len(rest), np.uint64)], self._groups.copy()
            _add_pages([rest], groups, self._n_pages, checksums[-1])
        header = _HEADER.pack(_START, size_bytes, size_bytes, size_bytes)
        folded = _fold(groups.ravel(), _n_groups(size_bytes))
        body = b"".join([header, np.concatenate(checksums).astype("<u8").data, folded.data])
        return body + xxhash.xxh3_64_digest(body)


def _take_pages(data: memoryview, runs: list[_Bytes]) -> bytearray:
    """Appends its whole pages to `runs`, and returns what is left."""
    if count := len(data) // PAGE_BYTES:
        runs.append(np.frombuffer(data, np.uint8, count * PAGE_BYTES).reshape(count, PAGE_BYTES))
    return bytearray(data[count * PAGE_BYTES :])


def parity_bytes(size_bytes: int) -> int:
    """How much room the parity of a file of this size takes."""
    return _HEADER.size + 8 * _n_pages(size_bytes) + PAGE_BYTES * _n_groups(size_bytes) + 8


def covers(parity: bytes, size_bytes: int) -> bool:
    """Whether it is undamaged, and for a file of this size."""
    header = _HEADER.pack(_START, size_bytes, size_bytes, size_bytes)
    return parity.startswith(header) and xxhash.xxh3_64_digest(memoryview(parity)[:-8]) == parity[-8:]


def sound_pages(data: bytes, parity: bytes) -> npt.NDArray[np.bool_]:
    """For each page that the parity covers, whether it matches its checksum."""
    size_bytes = _covered_bytes(parity) or 0
    covered = np.frombuffer(data.ljust(size_bytes, b"\0"), np.uint8, size_bytes)
    expected = np.frombuffer(parity[_HEADER.size :], "<u8", _n_pages(size_bytes))
    return np.asarray(np.bitwise_count(expected ^ np.array(_checksums_of(covered), np.uint64)) <= 2)


def _covered_bytes(parity: bytes) -> int | None:
    """None unless it has the length that its header gives."""
    size_bytes: int = sorted(_HEADER.unpack_from(parity.ljust(_HEADER.size))[1:])[1]
    return size_bytes if len(parity) == parity_bytes(size_bytes) else None


def mend(data: bytes, parity: bytes) -> bytes:
    """`data` with what the parity can put right put right. What was appended after the parity is kept as it is."""
    if (size_bytes := _covered_bytes(parity)) is None:
        return data
    covered = np.frombuffer(data.ljust(size_bytes, b"\0"), np.uint8, size_bytes)
    expected = np.frombuffer(parity, "<u8", _n_pages(size_bytes), _HEADER.size)
    wrong = np.flatnonzero(~sound_pages(data, parity))
    if not len(wrong):
        return data.ljust(size_bytes, b"\0")
    pages = np.pad(covered, (0, -size_bytes % PAGE_BYTES)).reshape(-1, PAGE_BYTES)
    n_groups = _n_groups(size_bytes)
    stored = np.frombuffer(parity, np.uint8, n_groups * PAGE_BYTES, _HEADER.size + expected.nbytes)
    errors = (stored ^ _fold(pages.ravel(), n_groups)).reshape(n_groups, PAGE_BYTES)
    allowance = iter(range(MOST_GUESSES))
    groups = [wrong[wrong % n_groups == group] for group in np.unique(wrong % n_groups)]
    for places in sorted(groups, key=len):
        suspects = [(pages[place], int(expected[place])) for place in places]
        _mend_group(suspects, errors[places[0] % n_groups], allowance)
    return b"".join([pages.ravel()[:size_bytes].data, memoryview(data)[size_bytes:]])


def _mend_group(wrong: list[tuple[_Bytes, int]], errors: _Bytes, allowance: Iterator[int]) -> None:
    """`errors` is the XOR of what is wrong with these pages. Each page that is mended leaves less to guess at."""
    if len(wrong) == 2 and _mend_ends(*wrong[0], errors):
        wrong = wrong[1:]
    effort = 0
    while wrong and effort <= 4:
        left = []
        for page, checksum in wrong:
            if (right := _guess(page, checksum, errors, effort, allowance)) is None:
                left.append((page, checksum))
            else:
                errors ^= page ^ right
                page[:] = right
        effort, wrong = 0 if len(left) < len(wrong) else effort + 1, left


def _mend_ends(page: _Bytes, checksum: int, errors: _Bytes) -> bool:
    """The longest run of bad sectors may take the end of this page, and the start of the next of its group."""
    for first in range(SECTOR_BYTES, PAGE_BYTES, SECTOR_BYTES):
        guess = np.concatenate([page[:first], page[first:] ^ errors[first:]])
        if xxhash.xxh3_64_intdigest(guess.data) == checksum:
            page[:], errors[first:] = guess, 0
            return True
    return False


def _guess(
    page: _Bytes, checksum: int, errors: _Bytes, effort: int, allowance: Iterator[int]
) -> _Bytes | None:
    """Effort 0 lays all errors on this page, 1 to 3 lay that many of their bits on it, and 4 tries every single bit."""
    some_bits = 0 < effort < 4
    if some_bits and math.comb(int(np.bitwise_count(errors).sum()), effort) > _PAGE_BITS // 4:
        return None
    guess = page ^ errors if effort == 0 else page.copy()
    bits = np.flatnonzero(np.unpackbits(errors, bitorder="little")).tolist() if some_bits else []
    view = guess.data
    choices = itertools.combinations(bits, effort) if effort < 4 else zip(range(_PAGE_BITS))
    for flips, _ in zip(choices, allowance, strict=False):
        for bit in flips:
            view[bit >> 3] ^= 1 << (bit & 7)
        # The stored checksum may have flipped bits of its own.
        if (xxhash.xxh3_64_intdigest(view) ^ checksum).bit_count() <= 2:
            return guess
        for bit in flips:
            view[bit >> 3] ^= 1 << (bit & 7)
    return None


def _n_pages(size_bytes: int) -> int:
    return -(-size_bytes // PAGE_BYTES)


def _n_groups(size_bytes: int) -> int:
    """A power of two, so that the groups of a small file are those of a large one, joined."""
    return min(1 << (max(_n_pages(size_bytes) - 1, 0) // PAGES_A_GROUP).bit_length(), MOST_GROUPS)


def _pages_of(data: _Bytes) -> list[Buffer]:
    view = as_bytes(data)
    return [view[at : at + PAGE_BYTES] for at in range(0, len(view), PAGE_BYTES)]


def _checksums_of(data: _Bytes) -> list[int]:
    """The last page is filled up with zeros."""
    pages = _pages_of(data)
    pages[-1:] = [bytes(page).ljust(PAGE_BYTES, b"\0") for page in pages[-1:]]
    return list(map(xxhash.xxh3_64_intdigest, pages))


def _fold(data: _Bytes, n_groups: int) -> _Bytes:
    if (width := n_groups * PAGE_BYTES) == len(data):
        return data
    rows, rest = np.split(data, [len(data) // width * width])
    folded: _Bytes = np.bitwise_xor.reduce(rows.reshape(-1, width), axis=0)
    folded[: len(rest)] ^= rest
    return folded
