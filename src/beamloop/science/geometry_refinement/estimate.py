"""From the peaks of some hits to the detector's true position, and whether that is worth a correction."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.stats import t as student

from beamloop.science.geometry_refinement.centre_search import rough_shift_mm
from beamloop.science.geometry_refinement.joint_fit import fit_jointly
from beamloop.science.geometry_refinement.pattern import (
    NO_SHIFT,
    Indexed,
    Pattern,
    index_all,
    peaks_explained,
)
from beamloop.science.indexing import Indexer
from beamloop.science.indexing.algebra import Floats

SEARCH_PIXELS = 24  # The centre is sought at least this far, and at least:
SEARCH_RADIANS = 0.04

_FEWEST_CRYSTALS = 2
# Once this share of the hits index, no other centre is sought. A centre that is off by one spacing of the lattice
# points indexes up to half of them, with the wrong indices.
_CONVINCING_SHARE = 0.8
_FALSE_ALARM = 0.002  # For each coordinate.
# Smaller errors cost no indexing, and real panels are out of place by as much.
_LEAST_CENTRE_PIXELS, _LEAST_DISTANCE_SHARE, _LEAST_CELL_SHARE = 0.4, 0.005, 0.005


@dataclass(frozen=True)
class GeometryEstimate:
    """Shifts are what to add to the lab position of every panel: x, y, and z along the beam."""

    shift_mm: Floats
    sigma_mm: Floats  # Standard errors.
    correction_mm: (
        Floats  # The parts of the shift that are sure and large enough to matter. The rest is zero.
    )
    cell_scale: float  # The crystals' edges over those of the given cell, after the correction.
    # The cell seems to be off, but a wrong distance would explain that too, and these peaks cannot tell which it is.
    distance_or_cell: bool
    hits: int
    indexed_before: int
    indexed_after: int  # With the correction.


def estimate_geometry(
    patterns: Sequence[Pattern], indexer: Indexer, pixel_mm: float
) -> GeometryEstimate | None:
    """None if no position of the detector makes the hits index. 200 hits are enough."""
    if len(patterns := [it for it in patterns if len(it.positions_mm) > 3]) < _FEWEST_CRYSTALS:
        return None
    distance_mm = float(np.median(np.concatenate([it.positions_mm[:, 2] for it in patterns])))
    before = index_all(patterns, indexer, NO_SHIFT)
    shift_mm, indexed = _converge(patterns, indexer, NO_SHIFT, before)
    if len(indexed) < max(_CONVINCING_SHARE * len(patterns), _FEWEST_CRYSTALS):
        radius_mm = max(SEARCH_PIXELS * pixel_mm, SEARCH_RADIANS * distance_mm)
        if (found := rough_shift_mm(patterns, indexer, distance_mm, radius_mm)) is not None:
            other = _converge(patterns, indexer, found, index_all(patterns, indexer, found))
            shift_mm, indexed = max((shift_mm, indexed), other, key=lambda it: len(it[1]))
    if len(indexed) < _FEWEST_CRYSTALS:
        return None
    fit = fit_jointly(indexed, indexer.cell, shift_mm)
    margin_mm = student.isf(_FALSE_ALARM / 2, max(len(indexed) - 1, 4)) * fit.sigma_mm
    if len(indexed) <= len(before):
        # No more hits index at the new distance, and a few real crystals scatter about twice as much as their errors.
        margin_mm[2] = student.isf(_FALSE_ALARM / 2, max(len(indexed) - 1, 2)) * fit.sigma_mm[2]
    sure = abs(fit.shift_mm) > margin_mm
    centre = sure[:2].any() and np.hypot(*fit.shift_mm[:2]) > _LEAST_CENTRE_PIXELS * pixel_mm
    distance = sure[2] and abs(fit.shift_mm[2]) > _LEAST_DISTANCE_SHARE * distance_mm
    correction_mm = np.where([centre, centre, distance], fit.shift_mm, 0.0)
    after = index_all(patterns, indexer, correction_mm) if correction_mm.any() else before
    held = fit_jointly(after, indexer.cell, correction_mm, free_distance=False) if after else fit
    # At small angles the edges grow in proportion to the distance.
    explaining_mm = (distance_mm + correction_mm[2]) / held.cell_scale - distance_mm
    return GeometryEstimate(
        fit.shift_mm,
        fit.sigma_mm,
        correction_mm,
        held.cell_scale,
        bool(
            abs(held.cell_scale - 1) > _LEAST_CELL_SHARE
            and abs(explaining_mm - fit.shift_mm[2]) < margin_mm[2]
        ),
        len(patterns),
        len(before),
        len(after),
    )


def _converge(
    patterns: Sequence[Pattern], indexer: Indexer, shift_mm: Floats, indexed: Indexed
) -> tuple[Floats, Indexed]:
    """Fit and index in turn, for as long as that explains more peaks."""
    for _ in range(4):
        if not indexed:
            break
        # A few crystals say little about the distance, and a wild one would lose them.
        fit = fit_jointly(indexed, indexer.cell, shift_mm, free_distance=len(indexed) > 4)
        more = index_all(patterns, indexer, fit.shift_mm)
        gain = peaks_explained(more) / peaks_explained(indexed)
        if gain >= 1:
            shift_mm, indexed = fit.shift_mm, more
        if gain < 1.02:
            break
    return shift_mm, indexed
