"""Finds the peaks of a batch of frames in one call that holds no lock.

A frame's peaks depend on it alone, unless the `PedestalTracker` has found a drift within a module.
"""

import threading
from copy import copy
from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np

from beamloop.model.records import PEAK, RowFlag, Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.formats.planes import bring
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.peaks.background import (
    Background,
    count_dark_panels,
    estimate_background,
    least_photons,
    mean_photons,
    new_background,
    pooled,
    sample_conversion,
    solvent_height,
    take_off_drift,
)
from beamloop.science.reduction.peaks.broad import Blocks, add_broad_spots, new_blocks
from beamloop.science.reduction.peaks.drift import (
    ModuleSamples,
    level_modules,
    module_samples,
    pedestal_offset,
)
from beamloop.science.reduction.peaks.evenness import neighbours_in_sample, uneven_noise
from beamloop.science.reduction.peaks.light import LIGHT, Regions, measure_light, tiles_of
from beamloop.science.reduction.peaks.local_measure import Surroundings, measure_locally, new_surroundings
from beamloop.science.reduction.peaks.local_scan import (
    Boxes,
    find_local_candidates,
    find_local_tops,
    new_boxes,
)
from beamloop.science.reduction.peaks.measure import Patch, Shape, measure, new_patch, prefetch_patch
from beamloop.science.reduction.peaks.pedestal_tracker import PedestalTracker
from beamloop.science.reduction.peaks.plan import Plan, make_plan, of_slots, plan_for_cell
from beamloop.science.reduction.peaks.saturated import join_saturated
from beamloop.science.reduction.peaks.scan import ROW_SHIFT, Scan, find_candidates, new_scan, saturated_noise
from beamloop.science.reduction.peaks.sieve import Sieve, units_a_photon
from beamloop.science.reduction.photons import Array, Conversion, Converter, Drift, Raw, for_frame, frame_of
from beamloop.science.reduction.quantised_calibration import Rough
from beamloop.science.reduction.shared_tables import shared
from beamloop.science.screening.screening import DRIFT_PHOTONS

MAX_PEAKS = 4096  # For each frame. Beyond it, the weakest are dropped.

FOUND = np.dtype([*PEAK.descr, ("shape", "u1"), ("frame", "<u4")], align=True)
"""`shape` is a `Shape`; `frame` counts from the start of the batch."""

_SCAN_MARGIN_SIGMAS = 1.3  # A sharp or a broad spot stands out less in the scan's 3 x 3 sum than in its own.
_PIXELS_A_CANDIDATE = 8192  # Unshuffling that many in a row takes as long as fetching one patch from planes.

_Tables = tuple[
    Conversion, Conversion, Rough, Plan
]  # The second conversion is that of the background's sample.
_Conversions = dict[np.dtype[Any], tuple[Conversion, Conversion]]


class _Workspace(NamedTuple):
    background: Background
    scan: Scan
    sieve: Sieve
    patch: Patch
    found: Table
    neighbours: Array
    boxes: Boxes
    surroundings: Surroundings
    tops: Scan  # Candidates that may lie on a broad spot.
    blocks: Blocks
    modules: ModuleSamples
    regions: Regions


def _new_workspace(plan: Plan, neighbours: Array, modules: ModuleSamples, regions: Regions) -> _Workspace:
    """It shares the tables among these, which take as long to make as several hits do to reduce."""
    scan, sieve = new_scan(plan)
    return _Workspace(
        new_background(len(plan.bin_share), len(plan.lines)),
        scan,
        sieve,
        new_patch(),
        np.empty(2 * len(scan.place) + 4 * MAX_PEAKS, FOUND),  # Pages that stay unused cost nothing.
        neighbours,
        new_boxes(plan),
        new_surroundings(plan),
        new_scan(plan)[0],
        new_blocks(),
        modules._replace(photons=modules.photons.copy()),
        Regions(regions.region, *(it.copy() for it in regions[1:])),
    )


class PeakFinder:
    def __init__(self, geometry: Geometry, converter: Converter, modules: Array, false_peaks: float) -> None:
        """`modules`: each pixel's. `false_peaks`: how many peaks photon noise may give in a frame, on average."""
        self._converter, self._n_modules = converter, int(modules.max()) + 1
        self._plan = plan = make_plan(geometry, converter, modules)
        regions = tiles_of(plan, of_slots(geometry.panel_map, plan))
        self._of_the_sample = neighbours_in_sample(plan), module_samples(plan, self._n_modules), regions
        self.pedestal_tracker = PedestalTracker(converter, self._plan)
        self._sigmas = self._sigmas_for(false_peaks)
        self._conversions: _Conversions = {}
        self._thread = threading.local()
        self._cells: dict[int, tuple[Converter, Plan, _Conversions]] = {
            slot: (cell, plan_for_cell(self._plan, converter, cell), {})
            for slot, cell in converter.cells.items()
        }

    def of_slot(self, slot: int) -> "PeakFinder":
        """The finder for the frames in this slot, which shares this one's buffers."""
        if not self._cells:
            return self
        finder = copy(self)
        finder._converter, finder._plan, finder._conversions = self._cells[slot]
        return finder

    def allowing(self, false_peaks: float) -> "PeakFinder":
        """A finder with another `false_peaks`, which shares this one's tables and buffers."""
        finder = copy(self)
        finder._sigmas = self._sigmas_for(false_peaks)
        return finder

    def _sigmas_for(self, false_peaks: float) -> float:
        pixels = max(int(np.count_nonzero(self._converter.usable)), 1)
        return -NormalDist().inv_cdf(min(false_peaks / pixels, 1e-3))

    def conversion(self, dtype: np.dtype[Any]) -> Conversion:
        if dtype not in self._conversions:
            conversion = self._converter.conversion(dtype)
            keep = np.asarray if self._cells else shared
            self._conversions[dtype] = conversion, sample_conversion(conversion, self._plan, keep)
        return self._conversions[dtype][0]

    def find(self, frames: Raw, dtype: np.dtype[Any], rows: Table) -> tuple[Table, Array, Array]:
        """FOUND in the order of the frames, whose rows get their signals. `dtype` is the one that was sent.

        With it come the pedestal drifts of each frame's modules, on top of its row's `offset`, and each frame's LIGHT.
        """
        plain = self.conversion(dtype), self._conversions[dtype][1], self._converter.rough, self._plan
        if (correction := self.pedestal_tracker.correction) is None or not len(rows):
            return self._find(frames, plain, rows, measures=True, searches=True)
        corrected = *correction.conversions(dtype), correction.rough, correction.plan
        parts = []
        for number in range(len(rows)):
            frame, row = (
                frames._replace(offsets=frames.offsets[number : number + 1]),
                rows[number : number + 1],
            )
            # The drifts that are taken off the stored pixels must not rest on the tracker, and neither does the light.
            _, drifts, light = self._find(frame, plain, row, measures=True, searches=False)
            tables = corrected if correction.fits(self._thread.work.background.samples) else plain
            found, _, _ = self._find(frame, tables, spare_row := row.copy(), measures=False, searches=True)
            found["frame"] = number
            row["flags"] |= spare_row["flags"] & RowFlag.STREAK.value
            parts.append((found, drifts, light))
        found, drifts, lights = map(np.concatenate, zip(*parts, strict=True))
        return found.astype(FOUND, copy=False), drifts, lights

    def _find(
        self, frames: Raw, tables: _Tables, rows: Table, *, measures: bool, searches: bool
    ) -> tuple[Table, Array, Array]:
        if (work := getattr(self._thread, "work", None)) is None:
            work = self._thread.work = _new_workspace(self._plan, *self._of_the_sample)
        parts, done, drifts = [], 0, np.zeros((len(rows), self._n_modules), np.float32)
        lights = np.zeros(len(rows), LIGHT)
        while done < len(rows):
            done, n_found = _find(
                frames, done, *tables, self._sigmas, measures, searches, work, rows, drifts, lights
            )
            # numpy's own copy of records would give up the GIL.
            parts.append(np.frombuffer(bytearray(work.found[:n_found].view(np.uint8)), FOUND))
        return parts[0] if len(parts) == 1 else np.concatenate(parts), drifts, lights


def within_limit(found: Table, *doubts: Array) -> Array | slice:
    """Selects at most `MAX_PEAKS` of each frame's. It drops by each doubt in turn, and then the faintest."""
    if len(found) <= MAX_PEAKS or np.bincount(found["frame"]).max() <= MAX_PEAKS:
        return slice(None)
    order = np.lexsort((-found["intensity"], *reversed(doubts), found["frame"]))
    rank = np.arange(len(found)) - np.searchsorted(found["frame"], found["frame"])
    return np.sort(order[rank < MAX_PEAKS])


@kernel(_nrt=False)
def _find(
    frames: Raw,
    first: int,
    conversion: Conversion,
    sample: Conversion,
    rough: Rough,
    plan: Plan,
    sigmas: float,
    measures: bool,
    searches: bool,
    work: _Workspace,
    rows: Array,
    drifts: Array,
    lights: Table,
) -> tuple[int, int]:
    """Work from frame `first` until `found` might overflow. Returns the next frame, and how many were found.

    It fills in the `lights` only if it `measures`, and looks for peaks only if it `searches`.
    """
    background, scan, sieve, patch, found, neighbours, boxes, surroundings, tops, blocks, modules, room = work
    count, scan_sigmas, (n_rows, n_columns) = 0, sigmas - _SCAN_MARGIN_SIGMAS, plan.bins.shape
    for number in range(first, len(rows)):
        if count + 2 * len(scan.place) > len(found):
            return number, count
        frame, signal, begin = frame_of(frames, number), rows[number], count
        estimate_background(
            frame, for_frame(sample, signal["photon_ev"], -np.inf, sample.drift), plan, background
        )
        signal["offset"] = apart = 0.0
        if len(conversion.pedestal):
            plain = for_frame(conversion, signal["photon_ev"], -np.inf, conversion.drift)
            signal["offset"] = pedestal_offset(frame, plain, background, modules)
            if drifts.shape[1] > 1:
                apart = level_modules(frame, plain, background, signal["offset"], modules, drifts[number])
        signal["flags"] = RowFlag.MODULE_DRIFT.value * (apart > DRIFT_PHOTONS)
        signal["background"] = mean_photons(plan, background) - signal["offset"]
        # A low part of a lone module makes the frame's offset negative. Taking that off would add photons to the rest.
        offset: Any = max(signal["offset"], np.float32(0))
        drift = Drift(offset, drifts[number, : drifts.shape[1] if apart else 0], plan.module_map)
        sound = for_frame(conversion, signal["photon_ev"], least_photons(background), drift)
        if offset:
            take_off_drift(background, offset)
        lights[number]["variance"] = pooled(background.running, 0, len(background.mean))[2]
        signal["solvent"] = solvent_height(background)
        if measures:
            measure_light(background, signal, room, lights[number])
        signal["n_dark_modules"] = count_dark_panels(frame, sound, plan, background)
        if not searches:
            continue
        noise = uneven_noise(plan.bin_share, neighbours, background)
        # A background that is radial but very bright is scanned locally, and still measured against its rings.
        scan_noise = noise or saturated_noise(plan.bin_share, background, units_a_photon(frame, sound, rough))
        if scan_noise:
            n_candidates = find_local_candidates(
                frame, sound, n_rows, n_columns, scan_noise, scan_sigmas, scan, boxes
            )
        else:
            n_candidates = find_candidates(frame, sound, rough, plan, background, scan_sigmas, scan, sieve)
        n_tops = find_local_tops(boxes.coarse, scan_noise, scan_sigmas, tops) if scan_noise else 0
        if n_candidates * _PIXELS_A_CANDIDATE > plan.bins.size:
            bring(frame.planes, 0, plan.bins.size)
        for at, candidate in enumerate(scan.place[:n_candidates]):
            if at + 1 < n_candidates:
                ahead = scan.place[at + 1]
                prefetch_patch(frame, sound, plan.bins, ahead >> ROW_SHIFT, ahead & (1 << ROW_SHIFT) - 1)
            row, column = candidate >> ROW_SHIFT, candidate & (1 << ROW_SHIFT) - 1
            (shape, fs, ss, intensity), lit = (
                (measure_locally(frame, sound, plan.bins, sigmas, row, column, surroundings, patch), False)
                if noise
                else measure(frame, sound, plan, background, sigmas, row, column, patch)
            )
            if lit and not scan_noise and shape in (Shape.NOTHING, Shape.STREAK):
                tops.place[n_tops], tops.height[n_tops], n_tops = candidate, scan.height[at], n_tops + 1
            if shape != Shape.NOTHING:
                peak, count = found[count], count + 1
                peak["fs"], peak["ss"], peak["intensity"], peak["shape"] = fs, ss, intensity, shape.value
        if n_tops:
            count = begin + add_broad_spots(
                frame,
                sound,
                plan.bins,
                background,
                sigmas,
                tops,
                n_tops,
                blocks,
                found[begin:],
                count - begin,
            )
        join_saturated(frame, sound, (n_rows, n_columns), found[begin:count])
        count = begin + _set_streaks_aside(found[begin:count], number, signal)
    return len(rows), count


@step()
def _set_streaks_aside(found: Table, number: int, signal: Any) -> int:
    """Move one frame's peaks to the front, and return how many they are. Parts of lines only flag its row."""
    count = n_spots = n_streak = 0
    for peak in found:
        if peak["shape"] == Shape.STREAK.value:
            n_streak += 1
        elif peak["shape"] != Shape.NOTHING.value:
            n_spots += peak["shape"] != Shape.LONE.value
            peak["frame"] = number
            found[count], count = peak, count + 1
    # A few of a rich pattern's spots always look like parts of a line.
    signal["flags"] |= RowFlag.STREAK.value * (n_streak >= 4 + n_spots // 16)
    return count
