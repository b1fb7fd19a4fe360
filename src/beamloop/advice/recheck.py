"""Whether advice still holds for an epoch's newest hits. This costs a small part of a whole analysis."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.stats import fisher_exact

from beamloop.model.results import Advice, GeometryAdvice
from beamloop.science.cell import Cell
from beamloop.science.geometry_refinement.joint_fit import fit_jointly
from beamloop.science.geometry_refinement.pattern import NO_SHIFT, Indexed, Pattern, index_all
from beamloop.science.indexing import Indexer
from beamloop.science.indexing.algebra import Floats

FALSE_ALARM = 0.001  # For each check. A false alarm costs only a new analysis.
NOTABLE_SHARE = 0.25  # The share of hits that index must change by this part of itself.
FEWEST_CRYSTALS = 5  # For a fit of the detector's position.
# The detector has moved if the fit lies this many standard errors from the last one, and also this far.
MOVED_ERRORS, MOVED_PIXELS, MOVED_DISTANCE_SHARE = 6.0, 0.6, 0.0075


def still_holds(advice: Advice, patterns: Sequence[Pattern], cell: Cell, pixel_mm: float) -> bool:
    """Whether as many of these hits index as the advice found, with the detector where the advice found it.

    There must be at least `hits_to_check` of them.
    """
    found = advice.geometry
    # The advice says where the beam lies on the panels. The panels lie the other way from the beam.
    to_shift_mm = np.array([-pixel_mm, -pixel_mm, 1.0])
    correction_mm = NO_SHIFT
    if found:
        is_off = [found.centre_is_off, found.centre_is_off, found.distance_is_off]
        correction_mm = np.where(is_off, _values(found) * to_shift_mm, 0.0)
    indexed = index_all(patterns, Indexer(cell, max_crystals=1), correction_mm)
    if _shares_differ(len(indexed), len(patterns), advice.indexed_after, advice.hits):
        return False
    if found is None:
        return True
    return len(indexed) >= FEWEST_CRYSTALS and not _has_moved(
        found, indexed, cell, correction_mm, to_shift_mm
    )


def _shares_differ(indexed: int, hits: int, indexed_before: int, hits_before: int) -> bool:
    if not hits_before:
        return True
    lower, higher = sorted((indexed / max(hits, 1), indexed_before / hits_before))
    table = [[indexed, hits - indexed], [indexed_before, hits_before - indexed_before]]
    return lower < (1 - NOTABLE_SHARE) * higher and bool(fisher_exact(table).pvalue < FALSE_ALARM)


def _has_moved(
    found: GeometryAdvice, indexed: Indexed, cell: Cell, correction_mm: Floats, to_shift_mm: Floats
) -> bool:
    fit = fit_jointly(indexed, cell, correction_mm)
    moved = fit.shift_mm / to_shift_mm - _values(found)  # In pixels across the beam, and in mm along it.
    errors_before = [found.centre_x_px.error, found.centre_y_px.error, found.distance_mm.error]
    is_sure = abs(moved) > MOVED_ERRORS * np.hypot(fit.sigma_mm / to_shift_mm, errors_before)
    distance_mm = float(np.median(indexed[0][0].positions_mm[:, 2]))
    centre_moved = is_sure[:2].any() and math.hypot(*moved[:2]) > MOVED_PIXELS
    return bool(centre_moved or (is_sure[2] and abs(moved[2]) > MOVED_DISTANCE_SHARE * distance_mm))


def _values(found: GeometryAdvice) -> Floats:
    return np.array([found.centre_x_px.value, found.centre_y_px.value, found.distance_mm.value])
