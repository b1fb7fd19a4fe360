"""Recognises stuck pixels by a peak that keeps coming back in one place.

That is a guess, since a crystal may stay in the beam. It keeps peaks out of the hit count, and never costs a frame its
pixels. The kernels keep the GIL, which is what lets threads share the memory.
"""

import math
from collections import deque

import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.peaks.measure import Shape
from beamloop.science.reduction.photons import Array, Conversion, Raw
from beamloop.science.reduction.profiles import SIGHTING, Profiles

MEMORY_FRAMES = 2048  # A place's score falls by a factor of e over this many frames. At 1 it is hot.

# What one sighting adds to the score. A crystal may stay in the beam for any time. So a spot that could be one of its
# own needs long to count as stuck, and never does in a hit whose spots have tails.
_IN_A_HIT, _UNEXPLAINED, _AMONG_BLOCKS = 1 / 250, 1 / 12, 1 / 3.9
_RECURRING, _RELEASED, _HIGHEST_SCORE = 0.1, 0.5, 2.0
_FAINT_PHOTONS = 40
_LEAST_REPEATS = 0.3  # Of a hit's spots, in the places of the hit before it, if its crystal has stayed.
_CELL = np.dtype([("score", "<f4"), ("frame", "<u4"), ("hit", "<u4")])
_MOST_LISTED = 256


class HotPixels:
    """Scores cells of 2 x 2 pixels by how often a peak is centred in them."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self._cells = np.zeros((shape[0] // 2 + 2, shape[1] // 2 + 2), _CELL)
        self._clock = np.zeros(2, np.uint32)  # Frames and hits seen. They may wrap.
        self._listed: deque[tuple[int, int]] = deque(maxlen=_MOST_LISTED)
        self._profiles = Profiles(shape)

    def recognise(
        self, found: Table, frames: Raw, conversion: Conversion, min_peaks: int
    ) -> npt.NDArray[np.bool_]:
        """Learn from the whole of a batch's FOUND, and then say which of them are hot."""
        hot, new = np.zeros(len(found), bool), np.zeros(len(found), bool)
        if _score(found, len(frames.offsets), self._clock, min_peaks, self._cells, new):
            for fs, ss in found[new][["fs", "ss"]].tolist():
                self._listed.append(_cell(fs, ss))
        recurring = np.empty(len(found), SIGHTING)
        if count := _judge(found, self._clock, self._cells, hot, recurring):
            tailed = np.zeros(len(found), bool)
            if self._profiles.add(recurring[:count], frames, conversion, self._clock, tailed):
                _release_crystals(found, tailed, self._clock, min_peaks, self._cells)
                _judge(found, self._clock, self._cells, hot, recurring)
        return hot

    def warm_up(self, found: Table, frames: Raw, conversion: Conversion) -> None:
        """Load the kernels that only a recurring peak needs."""
        self._profiles.add(
            np.empty(0, SIGHTING), frames, conversion, self._clock, nothing := np.zeros(0, bool)
        )
        _release_crystals(found[:0], nothing, self._clock, 1, self._cells)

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
def _set_score(cells: Array, row: int, column: int, now: int, score: float) -> None:
    cell = cells[min(row, cells.shape[0] - 1), min(column, cells.shape[1] - 1)]
    cell["score"], cell["frame"] = score, now


@kernel(nogil=False)
def _end_of_frame(found: Table, first: int) -> int:
    last = first
    while last < len(found) and found[last]["frame"] == found[first]["frame"]:
        last += 1
    return last


@kernel(nogil=False)
def _is_soft(shape: int) -> bool:
    return shape not in (Shape.LONE.value, Shape.BLOCK.value)


@kernel(nogil=False)
def _repeats(hit: Table, clock: Array, cells: Array) -> int:
    """How many of its peaks that are not hot lie where the hit before had one. It then takes that one's place."""
    count, before = 0, clock[1]
    clock[1] += 1
    for peak in hit:
        row, column = _cell(peak["fs"], peak["ss"])
        if peak["shape"] != Shape.LONE.value and _score_now(cells, row, column, int(clock[0])) < 1:
            cell = cells[min(row, cells.shape[0] - 1), min(column, cells.shape[1] - 1)]
            count, cell["hit"] = count + (cell["hit"] == before), clock[1]
    return count


@kernel(nogil=False)
def _score(found: Table, n_frames: int, clock: Array, min_peaks: int, cells: Array, new: Array) -> bool:
    """True if a cell has turned hot."""
    clock[0] += n_frames
    now, first, any_new = int(clock[0]), 0, False
    while first < len(found):
        last, spots, blocks, haloes, broad = _end_of_frame(found, first), 0, 0, 0, 0
        for peak in found[first:last]:
            if (
                peak["shape"] != Shape.LONE.value
                and _score_now(cells, *_cell(peak["fs"], peak["ss"]), now) < 1
            ):
                spots, blocks = spots + 1, blocks + (peak["shape"] == Shape.BLOCK.value)
                haloes += peak["shape"] == Shape.HALO.value
                broad += peak["shape"] == Shape.BROAD.value
        crystal = spots >= min_peaks and (haloes >= max(3, spots / 8) or 2 * (haloes + broad) >= spots)
        stayed = spots >= min_peaks and _repeats(found[first:last], clock, cells) >= _LEAST_REPEATS * spots
        for i in range(first, last):
            shape = found[i]["shape"]
            if crystal and shape != Shape.LONE.value:
                continue
            faint = _is_soft(shape) and found[i]["intensity"] < _FAINT_PHOTONS
            explained = stayed if shape == Shape.PIXEL.value else spots >= min_peaks or faint
            weight = _IN_A_HIT if explained else _UNEXPLAINED
            if shape == Shape.BLOCK.value and blocks >= 0.7 * spots:
                weight = _AMONG_BLOCKS
            row, column = _cell(found[i]["fs"], found[i]["ss"])
            before = _score_now(cells, row, column, now)
            _set_score(cells, row, column, now, min(before + weight, _HIGHEST_SCORE))
            new[i] = before < 1 <= before + weight
            any_new |= new[i]
        first = last
    return any_new


@kernel(nogil=False)
def _judge(found: Table, clock: Array, cells: Array, hot: Array, recurring: Table) -> int:
    """Fill in `hot`. Also lists the clusters that have come back often enough to be examined, and returns how many."""
    count, now = 0, int(clock[0])
    for i, peak in enumerate(found):
        row, column = _cell(peak["fs"], peak["ss"])
        score = _score_now(cells, row, column, now)
        hot[i] = score >= 1
        if score > _RECURRING and peak["shape"] != Shape.LONE.value:
            sighting, count = recurring[count], count + 1
            sighting["peak"], sighting["frame"] = i, peak["frame"]
            sighting["row"], sighting["column"] = 2 * row - 2, 2 * column - 2
    return count


@kernel(nogil=False)
def _release_crystals(found: Table, tailed: Array, clock: Array, min_peaks: int, cells: Array) -> None:
    """Where half of a frame's spots have tails on average, it is a crystal's. Its places are not hot."""
    first, now = 0, int(clock[0])
    while first < len(found):
        last, spots = _end_of_frame(found, first), 0
        for peak in found[first:last]:
            spots += peak["shape"] != Shape.LONE.value
        if 2 * tailed[first:last].sum() >= max(spots, min_peaks):
            for i in range(first, last):
                if tailed[i] or _is_soft(found[i]["shape"]):
                    row, column = _cell(found[i]["fs"], found[i]["ss"])
                    _set_score(cells, row, column, now, min(_score_now(cells, row, column, now), _RELEASED))
        first = last
