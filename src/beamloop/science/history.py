"""What no single frame can show: stuck pixels, that the solvent ring has gone, and that salt or a streak recurs.

Each reducer learns these from the frames it has seen, and writes its conclusions into the rows, so nothing later
depends on this memory. One that has just started errs towards keeping frames and counting them. The kernels keep the
GIL, which is what lets threads share the memory.
"""

import math
from collections import deque

import numpy as np
import numpy.typing as npt

from beamloop.model.records import RowFlag, Table
from beamloop.science.geometry import Geometry
from beamloop.science.jit import kernel
from beamloop.science.peaks.measure import Shape
from beamloop.science.photons import Array
from beamloop.science.rings import KnownRings
from beamloop.science.screening import Finding, Screener

MEMORY_FRAMES = 2048  # A place's score falls by a factor of e over this many frames. At 1 it is hot.

# What one sighting adds to the score. A crystal may stay in the beam for any time. So a spot that could be one of its
# own needs long to count as stuck, and never does in a hit whose spots have tails.
_IN_A_HIT, _UNEXPLAINED, _AMONG_BLOCKS = 1 / 250, 1 / 12, 1 / 3.9
_HIGHEST_SCORE = 2.0
_FAINT_PHOTONS = 40
_CELL = np.dtype([("score", "<f4"), ("frame", "<u4")])
_MOST_LISTED = 256


class HotPixels:
    """Scores cells of 2 x 2 pixels by how often a peak is centred in them."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self._cells = np.zeros((shape[0] // 2 + 2, shape[1] // 2 + 2), _CELL)
        self._clock = np.zeros(1, np.uint32)  # Frames seen. It may wrap.
        self._listed: deque[tuple[int, int]] = deque(maxlen=_MOST_LISTED)

    def recognise(self, found: Table, n_frames: int, min_peaks: int) -> npt.NDArray[np.bool_]:
        """Learn from a batch's FOUND, and say which of them are hot."""
        hot, new = np.zeros(len(found), bool), np.zeros(len(found), bool)
        if _score(found, n_frames, self._clock, min_peaks, self._cells, hot, new):
            for fs, ss in found[new][["fs", "ss"]].tolist():
                self._listed.append(_cell(fs, ss))
        return hot

    def places(self) -> list[tuple[int, int]]:
        """(column, row) within a pixel of each cluster that is hot now."""
        return sorted(
            (max(2 * column - 2, 0), max(2 * row - 2, 0))
            for row, column in set(self._listed.copy())
            if _score_now(self._cells, row, column, int(self._clock[0])) >= 1
        )


@kernel(nogil=False)
def _cell(fs: float, ss: float) -> tuple[int, int]:
    """Clusters are centred on whole or half pixels, and the borders of cells keep clear of both."""
    return int((ss + 2.75) / 2), int((fs + 2.75) / 2)


@kernel(nogil=False)
def _score_now(cells: Array, row: int, column: int, now: int) -> float:
    cell = cells[min(row, cells.shape[0] - 1), min(column, cells.shape[1] - 1)]
    return float(cell["score"] * math.exp(-((now - cell["frame"]) & 0xFFFFFFFF) / MEMORY_FRAMES))


@kernel(nogil=False)
def _score(
    found: Table, n_frames: int, clock: Array, min_peaks: int, cells: Array, hot: Array, new: Array
) -> bool:
    """The whole batch is learnt before any of it is judged. True if a cell has turned hot."""
    clock[0] += n_frames
    now, first, any_new = int(clock[0]), 0, False
    while first < len(found):
        last, spots, blocks, haloes = first, 0, 0, 0
        while last < len(found) and found[last]["frame"] == found[first]["frame"]:
            peak, last = found[last], last + 1
            if (
                peak["shape"] != Shape.LONE.value
                and _score_now(cells, *_cell(peak["fs"], peak["ss"]), now) < 1
            ):
                spots, blocks = spots + 1, blocks + (peak["shape"] == Shape.BLOCK.value)
                haloes += peak["shape"] == Shape.HALO.value
        crystal = spots >= min_peaks and haloes >= max(3, spots / 8)
        for i in range(first, last):
            shape = found[i]["shape"]
            if crystal and shape != Shape.LONE.value:
                continue
            faint = shape in (Shape.SPOT.value, Shape.HALO.value) and found[i]["intensity"] < _FAINT_PHOTONS
            weight = _UNEXPLAINED if spots < min_peaks and not faint else _IN_A_HIT
            if shape == Shape.BLOCK.value and blocks >= 0.7 * spots:
                weight = _AMONG_BLOCKS
            row, column = _cell(found[i]["fs"], found[i]["ss"])
            before = _score_now(cells, row, column, now)
            cell = cells[min(row, cells.shape[0] - 1), min(column, cells.shape[1] - 1)]
            cell["score"], cell["frame"] = min(before + weight, _HIGHEST_SCORE), now
            new[i] = before < 1 <= cell["score"]
            any_new |= new[i]
        first = last
    for i in range(len(found)):
        hot[i] = _score_now(cells, *_cell(found[i]["fs"], found[i]["ss"]), now) >= 1
    return any_new


_SOLVENT, _BACKGROUND, _FRAMES, _HITS_WITHOUT = range(4)
_LEAST_FRAMES = 8
_HITS_THAT_PROVE_SAMPLE = 10


class SolventRing:
    """Remembers how high the ring has been. A sample that has no ring is never reported as absent."""

    def __init__(self) -> None:
        self._usual = np.zeros(4)

    def flag_absent(self, rows: Table) -> None:
        _follow_ring(rows, self._usual)


@kernel(nogil=False)
def _follow_ring(rows: Table, usual: Array) -> None:
    for row in rows:
        solvent, background = row["solvent"], row["background"]
        if row["monitor"] <= 0:
            continue
        # The height of a ring that is not there comes out at up to a fifth of this noise.
        clear = usual[_FRAMES] >= _LEAST_FRAMES and usual[_SOLVENT] > 0.5 * math.sqrt(abs(usual[_BACKGROUND]))
        # A weak pulse lowers the ring and the background alike.
        dimmer = background / usual[_BACKGROUND]
        absent = (
            clear
            and solvent < 0.3 * usual[_SOLVENT]
            and (solvent < 0.6 * dimmer * usual[_SOLVENT] or dimmer < 0.05)
        )
        if absent:
            row["flags"] |= RowFlag.NO_SOLVENT.value
            # Crystals show that the sample is still there, so now it comes without a ring.
            usual[_HITS_WITHOUT] += row["n_peaks"] > 0
            if usual[_HITS_WITHOUT] >= _HITS_THAT_PROVE_SAMPLE:
                usual[:] = 0
        else:
            usual[_FRAMES], usual[_HITS_WITHOUT] = min(usual[_FRAMES] + 1, 64), 0
            usual[_SOLVENT] += (solvent - usual[_SOLVENT]) / usual[_FRAMES]
            usual[_BACKGROUND] += (background - usual[_BACKGROUND]) / usual[_FRAMES]


_ARTEFACT_MEMORY_HITS = 400
# With the beam along one of its axes, a crystal has all its spots on circles: one hit in 200,000. So it takes three.
_ENOUGH_ARTEFACTS, _MOST_ARTEFACTS = 2.2, 5.0


class Artefacts:
    """Notices when different hits keep having nearly all their peaks on rings, or on a line."""

    def __init__(self, geometry: Geometry) -> None:
        # Rings and lines stay rings and lines at any distance, so one that suits the detector's size will do.
        distance_mm = 1.4 * float(geometry.radius_mm().max()) - 1000 * geometry.panels[0].offset_m
        self._geometry = geometry.supplied(distance_mm, 9500.0)
        self._screener = Screener(self._geometry)
        self._rings = KnownRings(self._screener.view(None)[0])
        self._score = 0.0
        self._last_suspect = np.zeros(0, complex)

    def flag_recurring(self, rows: Table, peaks: Table, min_peaks: int) -> None:
        trial = rows.copy()
        trial["flags"] = RowFlag.ARTEFACTS.value
        q = np.ascontiguousarray(self._geometry.q(peaks["fs"], peaks["ss"]), np.float32)
        findings = self._screener.screen(trial, q, None, min_peaks)
        score = self._score * math.exp(-np.count_nonzero(rows["n_peaks"]) / _ARTEFACT_MEMORY_HITS)
        for suspect in np.flatnonzero(findings & Finding.NOT_A_CRYSTAL.value)[:4]:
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
