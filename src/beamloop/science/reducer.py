"""Frames in, reduced records out: calibration, masks, peaks, the hit veto and compressed pixels.

Reduction never needs the detector's distance or the epoch. Any number of threads may share one reducer. `find_peaks`
looks at each frame alone; `reduce` also learns from earlier frames (see `history`).
"""

import threading
from typing import Any

import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.config.cluster import Cluster
from beamloop.config.detector import Thresholds
from beamloop.errors import InputError
from beamloop.model.records import FRAME_INFO, PEAK, ROW, Kind, Records, RowFlag, Table
from beamloop.science.calibration import Calibration, read_calibration
from beamloop.science.geometry import Geometry, geometry_for
from beamloop.science.history import HotPixels, SolventRing
from beamloop.science.masks import geometry_mask, read_mask
from beamloop.science.peaks.finder import PeakFinder
from beamloop.science.peaks.measure import Shape
from beamloop.science.photons import Array, Converter, Raw, as_raw
from beamloop.science.pixels import Compressor

KEEP_ONE_BLANK_IN = 1000

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)
_ROW_WEIGHTS = _GOLDEN ** np.arange(1, ROW.itemsize // 4 + 1, dtype=np.uint64)
_HOT_PIXELS_NAMED = 24


class Reducer:
    def __init__(
        self,
        geometry: Geometry,
        calibration: Calibration | None = None,
        mask: npt.ArrayLike | None = None,
        thresholds: Thresholds | None = None,
        version: int = 0,
    ) -> None:
        """`calibration` None: pixels are photon counts. `mask` is true for bad pixels, besides the geometry's."""
        self.geometry, self.thresholds, self.version = geometry, thresholds or Thresholds(), version
        bad = geometry_mask(geometry)
        if mask is not None:
            if np.shape(mask) != geometry.shape:
                raise InputError(f"The mask has shape {np.shape(mask)}, but frames have {geometry.shape}.")
            bad |= np.asarray(mask, bool)
        self._finder = PeakFinder(
            geometry, Converter(geometry, calibration, bad), self.thresholds.false_peaks
        )
        self._thread = threading.local()
        self._hot_pixels, self._solvent_ring = HotPixels(geometry.shape), SolventRing()
        self._history_lock = threading.Lock()

    def warm_up(self) -> None:
        """Compile the kernels, or load them, so that the first frame does not wait."""
        frames = np.zeros((1, *self.geometry.shape), np.uint16)
        found, _ = self._finder.find(as_raw(frames), frames.dtype)
        self._compressor().compress(as_raw(frames), 0, self._finder.conversion(frames.dtype), 0.0, 0.0)
        self._hot_pixels.recognise(found[:0], 0, 1)
        self._solvent_ring.absent(np.zeros(0, ROW), np.zeros(0, bool))

    def alarms(self) -> list[str]:
        with self._history_lock:
            places = self._hot_pixels.places()
        listed = ", ".join(f"({column}, {row})" for column, row in places[:_HOT_PIXELS_NAMED])
        more = " and more" if len(places) > _HOT_PIXELS_NAMED else ""
        return [
            f"hot pixels: {len(places)} are kept out of the hit count, at (column, row) {listed}{more}."
        ] * bool(places)

    def find_peaks(self, frames: npt.ArrayLike) -> list[Table]:
        """For (n, rows, columns), n arrays with `fs`, `ss` (array indices) and `intensity` (photons)."""
        frames = self._checked(frames)
        if not len(frames):
            return []
        found, _ = self._finder.find(as_raw(frames), frames.dtype)
        found = found[self._is_peak(found)]
        return np.split(_as_peaks(found), np.searchsorted(found["frame"], np.arange(1, len(frames))))

    def reduce(self, run: int, frames: npt.ArrayLike, info: Table) -> Records:
        """One row for each frame and its FRAME_INFO. Hits keep peaks and pixels, and a few blanks their pixels."""
        frames = self._checked(frames)
        if len(frames) != len(info):
            raise InputError(f"{len(frames)} frames came with {len(info)} frame numbers.")
        rows = np.zeros(len(frames), ROW)
        if not len(rows):
            return Records(Kind.FRAMES, run, rows, np.empty(0, PEAK))
        raw = as_raw(frames)
        found, signals = self._finder.find(raw, frames.dtype)
        with self._history_lock:
            hot = self._hot_pixels.recognise(found, len(rows), self.thresholds.min_peaks)
        peaks = found[self._is_peak(found) & ~hot]
        n_found = np.bincount(peaks["frame"], minlength=len(rows))
        hit = n_found >= self.thresholds.min_peaks

        for name in FRAME_INFO.names or ():
            rows[name] = info[name]
        for name in ("background", "solvent", "offset", "n_dark_modules"):
            rows[name] = signals[name]
        rows["reduction"], rows["n_found"], rows["n_peaks"] = self.version, n_found, n_found * hit
        rows["n_hot"] = np.bincount(found["frame"][hot], minlength=len(rows))
        rows["signal"] = np.bincount(peaks["frame"], peaks["intensity"], len(rows))
        with self._history_lock:
            no_solvent = self._solvent_ring.absent(rows, hit)
        # A few of a rich pattern's spots always look like parts of a line.
        streak = signals["n_streak"] >= 4 + n_found // 16
        rows["flags"] = (
            hit * RowFlag.HIT.value + streak * RowFlag.STREAK.value + no_solvent * RowFlag.NO_SOLVENT.value
        )
        details = _as_peaks(peaks[hit[peaks["frame"]]])
        bulk = self._keep_pixels(raw, frames.dtype, rows, details, hit | is_audited(run, rows["frame"]))
        rows["checksum"] = rows.view("<u4").reshape(len(rows), -1) @ _ROW_WEIGHTS >> np.uint64(32)
        return Records(Kind.FRAMES, run, rows, details, bulk)

    def _keep_pixels(self, raw: Raw, dtype: np.dtype[Any], rows: Table, details: Table, kept: Array) -> bytes:
        """Compress the kept frames, and give their rows the length and a digest of what is stored."""
        blobs, first_peak, conversion = [], 0, self._finder.conversion(dtype)
        for number in np.flatnonzero(kept).tolist():
            row = rows[number]
            blob = self._compressor().compress(
                raw, number, conversion, float(row["background"]), float(row["offset"])
            )
            peaks = details[first_peak : first_peak + int(row["n_peaks"])]
            first_peak += len(peaks)
            row["pixel_bytes"] = len(blob)
            row["checksum"] = xxhash.xxh3_64_intdigest(blob, xxhash.xxh3_64_intdigest(peaks.tobytes())) >> 32
            blobs.append(blob)
        return b"".join(blobs)

    def _is_peak(self, found: Table) -> Array:
        return np.asarray((found["shape"] != Shape.LONE.value) | self.thresholds.lone_pixels)

    def _compressor(self) -> Compressor:
        if not hasattr(self._thread, "compressor"):
            self._thread.compressor = Compressor(self.geometry.shape[0] * self.geometry.shape[1])
        compressor: Compressor = self._thread.compressor
        return compressor

    def _checked(self, frames: npt.ArrayLike) -> Array:
        frames = np.asarray(frames)
        rows, columns = self.geometry.shape
        if frames.shape[1:] == (self.geometry.n_slabs, rows // self.geometry.n_slabs, columns):
            frames = frames.reshape(len(frames), rows, columns)
        if frames.shape[1:] != (rows, columns):
            raise InputError(
                f"Frames came with shape {frames.shape}, but the geometry describes (n, {rows}, {columns}). "
                "Use this detector's geometry, and pass a stack of frames."
            )
        self._finder.conversion(frames.dtype)
        return frames


def _as_peaks(found: Table) -> Table:
    return found[["fs", "ss", "intensity"]].astype(PEAK)


def is_audited(run: int, frames: Array) -> Array:
    """Which frames keep their pixels even if blank. They are evenly spread over lanes and pulse slots."""
    turns = (frames.astype(np.uint64) + np.uint64(run * 7919)) * _GOLDEN
    return np.asarray(turns < np.uint64(2**64 // KEEP_ONE_BLANK_IN))


def reducer_for(cluster: Cluster, version: int = 0) -> Reducer:
    """The reducer that the cluster file describes, ready to run."""
    detector, geometry = cluster.detector, geometry_for(cluster)
    reducer = Reducer(
        geometry,
        read_calibration(cluster.path(detector.calibration)) if detector.calibration else None,
        read_mask(cluster.path(detector.mask), geometry.shape) if detector.mask else None,
        detector.thresholds,
        version,
    )
    reducer.warm_up()
    return reducer
