"""Finds the beam centre when it is too far off for anything to index.

A still that is seen from one of its own peaks is free of the error, and can be indexed. The true beam
is one of the spots that its lattice predicts. Each crystal predicts several, and only the true one is common to all.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from beamloop.science.geometry_refinement.pattern import BEAM, Pattern
from beamloop.science.indexing import Indexer
from beamloop.science.indexing.algebra import Floats

_PATTERNS = 24  # These are tried from each start, until enough of those that index agree.
_ENOUGH_CRYSTALS, _ENOUGH_SHARE = 5, 0.7
_REACH_RADIANS = 0.03  # The first order holds this far from a start.
_DISTANCE_FACTORS = (0.0, 0.04, -0.04, 0.08, -0.08)  # The indexer bears half a step.
_AGREE = 0.12  # Two predictions agree within this share of the spacing of the lattice points.
_MOST_OFF_SPHERE = 0.2  # Likewise, for the distance of a predicted beam from the Ewald sphere.


class _Vote(NamedTuple):
    beams_mm: Floats  # (n, 2) places where the beam could meet the detector, from where it is said to.
    distance_mm: float  # The distance at which this crystal has the volume of the given cell.


def rough_shift_mm(
    patterns: Sequence[Pattern], indexer: Indexer, distance_mm: float, radius_mm: float
) -> Floats | None:
    """The shift of the detector that the most crystals agree on, if two do. The caller must verify it."""
    chosen = sorted(patterns, key=lambda pattern: abs(np.log(len(pattern.positions_mm) / 60)))[:_PATTERNS]
    step_mm = _REACH_RADIANS * distance_mm
    agree_mm = _AGREE * indexer.spacing / chosen[0].per_angstrom * distance_mm
    best, most = None, 1
    for start in _starts(step_mm, radius_mm, distance_mm):
        votes = [vote for it in chosen if (vote := _vote(it, indexer, start, distance_mm, radius_mm))]
        if len(votes) <= most:
            continue
        beams = np.concatenate([vote.beams_mm for vote in votes])
        gaps = np.array([np.linalg.norm(beams[:, None] - it.beams_mm, axis=2).min(axis=1) for it in votes])
        winner = np.maximum(1 - (gaps / (2 * agree_mm)) ** 2, 0).sum(axis=0).argmax()
        if (agreeing := int((gaps[:, winner] < agree_mm).sum())) > most:
            near = beams[np.linalg.norm(beams - beams[winner], axis=1) < agree_mm]
            along_mm = np.median([vote.distance_mm for vote in votes]) - distance_mm
            best, most = np.append(-np.median(near, axis=0), along_mm), agreeing
        if agreeing >= max(_ENOUGH_CRYSTALS, _ENOUGH_SHARE * len(votes)):
            break
    return best


def _starts(step_mm: float, radius_mm: float, distance_mm: float) -> list[Floats]:
    steps = range(-(most := round(radius_mm / step_mm)), most + 1)
    starts = [
        np.array([x * step_mm, y * step_mm, factor * distance_mm])
        for x, y, factor in itertools.product(steps, steps, _DISTANCE_FACTORS)
        # Far starts are many, so they are tried only at the nearer distances.
        if np.hypot(x, y) <= most + 0.5 and (max(abs(x), abs(y)) <= 1 or abs(factor) < 0.05)
    ]
    return sorted(starts, key=lambda start: float(np.linalg.norm(start * (1, 1, 1.5))))


def _vote(
    pattern: Pattern, indexer: Indexer, shift_mm: Floats, distance_mm: float, radius_mm: float
) -> _Vote | None:
    """None if the pattern does not index, or predicts no beam within `radius_mm`."""
    for rank in 1, 2:  # A peak at the very beam is often no reflection.
        turned, turn = pattern.seen_from(rank, shift_mm)
        if crystals := indexer.index(turned.q()):
            break
    else:
        return None
    reference, wavenumber = BEAM @ turn, pattern.per_angstrom
    basis = indexer.cell.to_primitive @ crystals[0].basis @ turn
    told = BEAM + np.append(shift_mm[:2], 0) / (distance_mm := distance_mm + shift_mm[2])
    middle = np.rint(basis @ (told / np.linalg.norm(told) - reference) * wavenumber)
    spans = np.ceil(np.linalg.norm(basis, axis=1) * wavenumber * radius_mm / distance_mm).astype(int)
    hkl = middle + np.stack(np.meshgrid(*(np.arange(-n, n + 1) for n in spans)), axis=-1).reshape(-1, 3)
    beams = reference + hkl @ np.linalg.inv(basis).T / wavenumber
    off_sphere = abs(np.linalg.norm(beams, axis=1) - 1) * wavenumber
    places_mm = beams[:, :2] / beams[:, 2:] * distance_mm - shift_mm[:2]
    near = (off_sphere < _MOST_OFF_SPHERE * indexer.spacing) & (np.linalg.norm(places_mm, axis=1) < radius_mm)
    scale = np.cbrt(abs(np.linalg.det(crystals[0].basis) / np.linalg.det(indexer.cell.basis)))
    return _Vote(places_mm[near], distance_mm / scale) if near.any() else None
