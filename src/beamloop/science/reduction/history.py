"""What no single frame can show: that salt or a streak recurs.

Each reducer learns this from the frames it has seen, as it learns stuck pixels (`hot_pixels`) and the height of the
solvent ring (`solvent`). It writes its conclusions into the rows, so nothing later depends on this memory. One that
has just started errs towards counting frames. The kernels keep the GIL, which is what lets threads share the memory.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.model.records import RowFlag, Table
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import PHOTON_EV
from beamloop.science.screening.ring_distance import RingDistance
from beamloop.science.screening.rings import KnownRings, RecentRadii
from beamloop.science.screening.screening import Finding, Screener

_ARTEFACT_MEMORY_HITS = 400
# With the beam along one of its axes, a crystal has all its spots on circles: one hit in 200,000. So it takes three.
_ENOUGH_ARTEFACTS, _MOST_ARTEFACTS = 2.2, 5.0
_STANDARD_EV, _CORNER_Q = 9500.0, 0.47  # The second is in 1/angstrom.
_KEPT_IN_TRIAL = (RowFlag.KNOWN_RINGS | RowFlag.HOT_PIXELS).value
_RECURS = (RowFlag.ARTEFACTS | RowFlag.FULL_TRIAL).value


def _standard_view(geometry: Geometry) -> Geometry:
    """With a distance and an energy at which a powder gives rings, and the detector's corners a usual resolution.

    On a flat detector that is square to the beam, any distance gives rings. Any other needs its own.
    """
    standard = geometry.supplied(
        1.4 * float(geometry.radius_mm().max()) - 1000 * geometry.panels[0].offset_m, _STANDARD_EV
    )
    flat = all(p.offset_m == geometry.panels[0].offset_m and p.fs[2] == p.ss[2] == 0 for p in geometry.panels)
    nearest, farthest = geometry.possible_distances_mm
    if flat or geometry.distance_mm is None or not nearest <= geometry.distance_mm <= farthest:
        return standard
    own = geometry.supplied(photon_ev=_STANDARD_EV)
    photon_ev = _STANDARD_EV * _CORNER_Q / Screener(own).highest_q()
    return own.supplied(photon_ev=float(np.clip(photon_ev, *PHOTON_EV)))


class _View(NamedTuple):
    """What holds for one assumed distance."""

    geometry: Geometry
    screener: Screener
    rings: KnownRings
    recent: RecentRadii


def _new_view(geometry: Geometry) -> _View:
    screener = Screener(geometry := _standard_view(geometry))
    pixel_q = screener.view(None)[0]
    return _View(geometry, screener, KnownRings(pixel_q), RecentRadii(pixel_q))


class Artefacts:
    """Notices when different hits keep having nearly all their peaks on rings, or on a line."""

    def __init__(self, geometry: Geometry) -> None:
        self._view = _new_view(geometry)
        self._distance = RingDistance(self._view.geometry)
        self._score = 0.0
        self._last_suspect = np.zeros(0, complex)

    def flag_recurring(self, rows: Table, peaks: Table, min_peaks: int) -> None:
        if (distance_mm := self._distance.follow(rows, peaks)) is not None:
            self._view = _new_view(self._view.geometry.supplied(distance_mm))
        geometry, screener, rings, recent = self._view
        q = np.ascontiguousarray(geometry.q(peaks["fs"], peaks["ss"]), np.float32)
        recent.flag(rows, q, min_peaks)
        trial = rows.copy()
        trial["flags"] = rows["flags"] & _KEPT_IN_TRIAL | _RECURS
        findings = screener.screen(trial, q, None, min_peaks)
        score = self._score * math.exp(-np.count_nonzero(rows["n_peaks"]) / _ARTEFACT_MEMORY_HITS)
        for suspect in np.flatnonzero(findings & Finding.NOT_A_CRYSTAL.value)[:4]:
            if trial["flags"][suspect] & RowFlag.HOT_PIXELS.value:
                continue
            first = trial["n_peaks"][:suspect].sum(dtype=int)
            own = slice(first, first + min(int(trial["n_peaks"][suspect]), 64))
            places = peaks["fs"][own] + 1j * peaks["ss"][own]
            # The circles of a crystal that stays in the beam do not vouch for themselves. A steady line does.
            seen_before = (np.abs(places[:, None] - self._last_suspect) < 1).any(1).mean() > 0.7
            streak = bool(findings[suspect] & Finding.STREAK.value)
            score, self._last_suspect = score + (streak or not seen_before), places
            if not seen_before and not streak:
                rings.learn(q[own])
        self._score = min(score, _MOST_ARTEFACTS)
        if score > _ENOUGH_ARTEFACTS:
            rows["flags"] |= RowFlag.ARTEFACTS.value
        rings.flag(rows, q, min_peaks)
        rows["flags"][rows["flags"] & RowFlag.ARTEFACTS.value != 0] |= _RECURS
