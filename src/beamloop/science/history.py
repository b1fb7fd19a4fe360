"""What no single frame can show: that salt or a streak recurs.

Each reducer learns this from the frames it has seen, as it learns stuck pixels (`hot_pixels`) and the height of the
solvent ring (`solvent`). It writes its conclusions into the rows, so nothing later depends on this memory. One that
has just started errs towards counting frames. The kernels keep the GIL, which is what lets threads share the memory.
"""

import math

import numpy as np

from beamloop.model.records import RowFlag, Table
from beamloop.science.geometry import Geometry
from beamloop.science.rings import KnownRings, RecentRadii
from beamloop.science.screening import Finding, Screener

_ARTEFACT_MEMORY_HITS = 400
# With the beam along one of its axes, a crystal has all its spots on circles: one hit in 200,000. So it takes three.
_ENOUGH_ARTEFACTS, _MOST_ARTEFACTS = 2.2, 5.0
_KEPT_IN_TRIAL = (RowFlag.KNOWN_RINGS | RowFlag.HOT_PIXELS).value


class Artefacts:
    """Notices when different hits keep having nearly all their peaks on rings, or on a line."""

    def __init__(self, geometry: Geometry) -> None:
        # Rings and lines stay rings and lines at any distance, so one that suits the detector's size will do.
        distance_mm = 1.4 * float(geometry.radius_mm().max()) - 1000 * geometry.panels[0].offset_m
        self._geometry = geometry.supplied(distance_mm, 9500.0)
        self._screener = Screener(self._geometry)
        self._rings = KnownRings(self._screener.view(None)[0])
        self._recent = RecentRadii(self._screener.view(None)[0])
        self._score = 0.0
        self._last_suspect = np.zeros(0, complex)

    def flag_recurring(self, rows: Table, peaks: Table, min_peaks: int) -> None:
        q = np.ascontiguousarray(self._geometry.q(peaks["fs"], peaks["ss"]), np.float32)
        self._recent.flag(rows, q, min_peaks)
        trial = rows.copy()
        trial["flags"] = rows["flags"] & _KEPT_IN_TRIAL | RowFlag.ARTEFACTS.value
        findings = self._screener.screen(trial, q, None, min_peaks)
        score = self._score * math.exp(-np.count_nonzero(rows["n_peaks"]) / _ARTEFACT_MEMORY_HITS)
        for suspect in np.flatnonzero(findings & Finding.NOT_A_CRYSTAL.value)[:4]:
            if trial["flags"][suspect] & RowFlag.HOT_PIXELS.value:
                continue
            first = trial["n_peaks"][:suspect].sum(dtype=int)
            own = slice(first, first + min(int(trial["n_peaks"][suspect]), 64))
            places = peaks["fs"][own] + 1j * peaks["ss"][own]
            # A crystal that stays in the beam does not vouch for itself.
            seen_before = (np.abs(places[:, None] - self._last_suspect) < 1).any(1).mean() > 0.7
            score, self._last_suspect = score + (not seen_before), places
            if not seen_before and not int(findings[suspect]) & Finding.STREAK.value:
                self._rings.learn(q[own])
        self._score = min(score, _MOST_ARTEFACTS)
        if score > _ENOUGH_ARTEFACTS:
            rows["flags"] |= RowFlag.ARTEFACTS.value
            self._rings.flag(rows, q, min_peaks)
