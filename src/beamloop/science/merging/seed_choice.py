"""Which of a data set's frames are the seed of its merge. The choice depends only on the set of those frames."""

import math
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from beamloop.model.quality import ANCHOR_FRAMES
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.science.integration.intensities import Intensities
from beamloop.science.merging.groups import reciprocal_bases
from beamloop.science.merging.identity import hashes
from beamloop.science.merging.unique import Floats, Integers

SEED_FRAMES = 2000
SEED_GROWTH = 2
_FURTHER = 1.05  # A frame that reaches so many times as far as nearly all of a seed is beyond it.
_LEAST_FURTHER = 30  # Fewer such frames add nothing to the seed.


def reaches_of(intensities: Intensities) -> Floats:
    """For each crystal, the highest 1/d at which it was measured."""
    return _reaches(reciprocal_bases(intensities.crystals), intensities.reflections, intensities.starts)


@dataclass
class _Part:
    """How one part of the seed was chosen."""

    candidates: int  # The frames that the earlier parts have left over.
    span: int  # It was chosen among the earliest so many of them.
    last: tuple[int, int] = (-1, -1)  # The run and number of the latest of those.
    beyond: float = math.inf  # Later frames that reach further than this are the next part's candidates.


class SeedChoice:
    """The seed among all indexed frames of a data set, which may be given in any order.

    It is `SEED_FRAMES` among the earliest 2,000, or 4,000, or 8,000 and so on: the anchors, and those with the
    lowest hash. So it stays the same while the data set doubles, and always stands for half of it or more.

    A merge ends where its seed does. So later frames that reach beyond it, as after the detector has moved closer, add
    a part of their own in the same way.
    """

    def __init__(self, runs: npt.ArrayLike, frames: npt.ArrayLike, reaches: npt.ArrayLike = 0.0) -> None:
        runs, frames = np.asarray(runs), np.asarray(frames)
        reaches, rest = np.broadcast_to(reaches, frames.shape), np.lexsort((frames, runs))
        chosen = rest[:0]
        self._parts: list[_Part] = []
        while span := _span(len(rest), is_first=not self._parts):
            earliest = rest[:span]
            ranks = hashes(runs[earliest], frames[earliest])
            ranks[:ANCHOR_FRAMES] = 0
            places = earliest[np.argsort(ranks, kind="stable")[:SEED_FRAMES]]
            chosen, beyond = np.append(chosen, places), float(_FURTHER * np.quantile(reaches[places], 0.99))
            last = int(runs[earliest[-1]]), int(frames[earliest[-1]])
            self._parts.append(_Part(len(rest), span, last, beyond))
            rest = rest[span:][reaches[rest[span:]] > beyond]
        self._parts.append(_Part(len(rest), 0))
        self.places: Integers = np.sort(chosen)

    def stays_with(self, runs: Table, frames: Table, reaches: Table) -> bool:
        """Counts further frames in. Once this is false, the seed may have changed, and must be chosen anew."""
        for part in self._parts:
            if not len(frames):
                break
            part.candidates += len(frames)
            is_early = min(zip(runs.tolist(), frames.tolist(), strict=True)) <= part.last
            if is_early or _span(part.candidates, is_first=part is self._parts[0]) != part.span:
                return False
            runs, frames, reaches = (column[reaches > part.beyond] for column in (runs, frames, reaches))
        return True


def _span(candidates: int, *, is_first: bool) -> int:
    """Among how many of its candidates a part is chosen. The first part takes all of a few, and a later one none."""
    span = SEED_FRAMES if is_first else _LEAST_FURTHER
    if candidates < span:
        return candidates if is_first else 0
    while span * SEED_GROWTH <= candidates:
        span *= SEED_GROWTH
    return span


@kernel(nogil=False)
def _reaches(stars: Floats, reflections: Table, starts: Integers) -> Floats:
    squares = np.zeros(len(stars))
    for crystal in range(len(stars)):
        star = stars[crystal]
        for reflection in reflections[starts[crystal] : starts[crystal + 1]]:
            hkl, square = reflection.hkl, 0.0
            for axis in range(3):
                square += (hkl[0] * star[0, axis] + hkl[1] * star[1, axis] + hkl[2] * star[2, axis]) ** 2
            squares[crystal] = max(squares[crystal], square)
    return np.sqrt(squares)
