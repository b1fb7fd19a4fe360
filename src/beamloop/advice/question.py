"""What the ledger sends to the analysis, and gets back. Importing this loads none of the analysis."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.model.results import Advice
from beamloop.science.geometry import Geometry

CRYSTALS_TO_CHECK = 16


@dataclass(frozen=True)
class Question:
    """A sample of one epoch's hits, with what they are indexed with."""

    blank: Advice  # With the epoch, the basis and the counts of hits.
    q: Sequence[npt.NDArray[np.float32]]  # Each hit's scattering vectors under `geometry`.
    geometry: Geometry  # With the epoch's distance.
    cell: str  # Empty if it has none.
    # The cells that a recent search of this sample found. None asks for a new search, if one is needed.
    found_before: tuple[str, ...] | None = None
    # With this, it is only asked whether that advice still holds for these hits, which are newer than its own.
    standing: Advice | None = None


class Answer(NamedTuple):
    advice: Advice | None  # None if the standing advice no longer holds.
    searched: tuple[str, ...] | None  # The cells that a search found. None if there was no search.
    cpu_s: float


def hits_to_check(advice: Advice) -> int:
    """The fewest new hits on which a check can fail. Only crystals show where the beam is, so they must hold enough."""
    if advice.geometry is None:
        return CRYSTALS_TO_CHECK
    return math.ceil(CRYSTALS_TO_CHECK * advice.hits / max(advice.indexed_after, 1))
