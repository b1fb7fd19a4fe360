"""Finds the distance at which recent peaks lie on rings.

A reducer is not told the distance. On a detector that is flat and square to the beam, any distance gives rings. If
pixels lie at different depths, only the true one does.
"""

import numpy as np

from beamloop.model.records import Table
from beamloop.science.geometry import EV_ANGSTROM, Geometry
from beamloop.science.reduction.photons import Array

_RING_WIDTH = 0.003  # Of its radius.
_WIDEST_TANGENT = 6.0  # Of the angle at which the detector's corners may lie.
_FIRST_PEAKS, _MOST_PEAKS = 64, 1024  # A search takes twice as many as the one before.
_PEAKS_OF_A_HIT = 48
_BINS, _BINS_AROUND = 1024, 16
_LEAST_SIGMAS, _LEAST_GAIN = 8.0, 1.5


class RingDistance:
    def __init__(self, geometry: Geometry) -> None:
        """`geometry` has the distance that is assumed at first, and a photon energy."""
        self._geometry, self._distance_mm = geometry, geometry.distance_mm or 0.0
        corners = [
            (fs, ss)
            for panel in geometry.panels
            for fs in (panel.columns[0], panel.columns[-1])
            for ss in (panel.rows[0], panel.rows[-1])
        ]
        radii, depths = self._places_mm(*np.transpose(corners))
        depths = depths[radii > 0]
        self._widest_mm = radii.max()
        # From one trial to the next, a ring's radius varies by one more of its widths.
        count = int(_WIDEST_TANGENT / self._widest_mm * np.ptp(depths) / _RING_WIDTH)
        trials = self._widest_mm / _WIDEST_TANGENT * count / np.arange(1, count + 1) - depths.min()
        nearest, farthest = geometry.possible_distances_mm
        self._trials_mm = trials[(trials >= nearest) & (trials <= farthest)]
        self._recent, self._needed = np.empty((2, 0)), _FIRST_PEAKS

    def follow(self, rows: Table, peaks: Table) -> float | None:
        """Remember these hits. Returns a new distance if that suits them far better than the last."""
        if len(self._trials_mm) < 2:
            return None
        some = [it[:_PEAKS_OF_A_HIT] for it in np.split(peaks, np.cumsum(rows["n_peaks"], dtype=int)[:-1])]
        new = np.concatenate(some)
        self._recent = recent = np.hstack([self._recent, self._places_mm(new["fs"], new["ss"])])
        if recent.shape[1] >= self._needed:
            self._recent, self._needed = recent[:, :0], min(2 * self._needed, _MOST_PEAKS)
            trials = np.append(self._trials_mm, self._distance_mm)
            radii, depths = recent[:, -_MOST_PEAKS:]
            sigmas = self._crowding(radii, depths, trials)
            if sigmas.max() > max(_LEAST_SIGMAS, _LEAST_GAIN * sigmas[-1]):
                self._distance_mm = float(trials[sigmas.argmax()])
                return self._distance_mm
        return None

    def _places_mm(self, fs: Array, ss: Array) -> Array:
        """How far each lies from the beam, and how far behind the camera length."""
        geometry = self._geometry
        radii, q = np.hypot(*geometry.xy_mm(fs, ss).T), geometry.q(fs, ss)
        along = q[:, 2] + (geometry.photon_ev or 0) / EV_ANGSTROM
        return np.array([radii, radii * along / np.hypot(*q[:, :2].T).clip(1e-12) - geometry.distance_mm])

    def _crowding(self, radii: Array, depths: Array, trials_mm: Array) -> Array:
        """For each distance, by how many deviations more pairs of peaks share a ring than chance gives."""
        tangents = radii / abs(trials_mm[:, None] + depths)
        steps = np.log(tangents.max(axis=1, keepdims=True) / tangents.clip(1e-9) + 1e-9) / _RING_WIDTH
        bins = steps.astype(int).clip(0, _BINS) + (_BINS + 1) * np.arange(len(trials_mm))[:, None]
        counts = np.bincount(bins.ravel(), minlength=(_BINS + 1) * len(trials_mm)).reshape(-1, _BINS + 1)[
            :, :-1
        ]
        around = counts.reshape(len(counts), -1, _BINS_AROUND).sum(axis=2)
        pairs, by_chance = ((it * (it - 1)).sum(axis=1) / 2 for it in (counts, around))
        return np.asarray((pairs - by_chance / _BINS_AROUND) / np.sqrt(by_chance / _BINS_AROUND + 1))
