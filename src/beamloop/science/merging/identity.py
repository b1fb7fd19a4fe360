"""What follows from a frame's run and number: its hash, and whether a merge has it."""

from collections.abc import Iterable, Iterator

import numpy as np
import numpy.typing as npt

_PAGE_BITS = 12


def hashes(runs: npt.ArrayLike, numbers: npt.ArrayLike) -> npt.NDArray[np.uint64]:
    """SplitMix64 of each pair."""
    bits = np.zeros(np.shape(numbers), np.uint64)
    for part in runs, numbers:
        bits = (bits + np.asarray(part).astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        bits ^= bits >> np.uint64(31)
    return bits


class FrameSet:
    """Frames by run and number, at one bit for each frame of the stretches that hold any."""

    def __init__(self, pages: Iterable[tuple[int, int, bytes]] = ()) -> None:
        self._pages = {(run, page): int.from_bytes(bits, "little") for run, page, bits in pages}

    def __contains__(self, identity: tuple[int, int]) -> bool:
        run, frame = identity
        return bool(self._pages.get((run, frame >> _PAGE_BITS), 0) >> frame % (1 << _PAGE_BITS) & 1)

    def __len__(self) -> int:
        return sum(bits.bit_count() for bits in self._pages.values())

    def add(self, run: int, frame: int) -> None:
        key = run, frame >> _PAGE_BITS
        self._pages[key] = self._pages.get(key, 0) | 1 << frame % (1 << _PAGE_BITS)

    def shared_with(self, other: "FrameSet") -> int:
        return sum((bits & other._pages.get(key, 0)).bit_count() for key, bits in self._pages.items())

    def update(self, other: "FrameSet") -> None:
        for key, bits in other._pages.items():
            self._pages[key] = self._pages.get(key, 0) | bits

    def pages(self) -> Iterator[tuple[int, int, bytes]]:
        """As the constructor takes them. Equal sets give equal pages."""
        for (run, page), bits in sorted(self._pages.items()):
            yield run, page, bits.to_bytes(1 << _PAGE_BITS - 3, "little")
