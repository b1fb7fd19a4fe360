"""Frames in, reduced records out: calibration, masks, peaks, the hit veto and compressed pixels.

Reduction never needs the detector's distance or the epoch. Any number of threads may share one reducer. `find_peaks`
learns nothing; `reduce` learns from earlier frames (see `reduction.history` and `reduction.peaks.pedestal_tracker`).
"""

import threading
from collections.abc import Sequence
from copy import copy
from dataclasses import replace
from itertools import accumulate, chain, groupby, pairwise, starmap
from typing import Any

import numpy as np
import numpy.typing as npt
import xxhash
from msgspec.structs import asdict

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig, Thresholds
from beamloop.errors import InputError
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import FRAME_INFO, PEAK, ROW, Kind, Records, RowFlag, Table, reduction_version
from beamloop.model.setups import Veto
from beamloop.science.calibration import BurstCalibration, Calibration, read_calibration
from beamloop.science.compile.jit import kernel
from beamloop.science.energies import KnobEnergies, knob_energies_at
from beamloop.science.formats.planes import Planes
from beamloop.science.geometry import Geometry, geometry_for
from beamloop.science.geometry.layout import possible_energies
from beamloop.science.geometry.panel import MaskSource
from beamloop.science.lost_packets import INCOMPLETE, incomplete, needed_packets
from beamloop.science.pixels import Compressor
from beamloop.science.reduction.frame_sample import GOLDEN, is_sampled, sample_limit
from beamloop.science.reduction.history import Artefacts
from beamloop.science.reduction.hot_pixels import HotPixels
from beamloop.science.reduction.masks import geometry_mask, read_mask
from beamloop.science.reduction.modules import module_map
from beamloop.science.reduction.near_misses import DEFAULTS, NearMisses, Searched, in_units_of_pixels
from beamloop.science.reduction.peaks.finder import PeakFinder, within_limit
from beamloop.science.reduction.peaks.light import note_light
from beamloop.science.reduction.peaks.measure import Shape
from beamloop.science.reduction.peaks.seams import wide_pixels
from beamloop.science.reduction.photons import Array, Conversion, Converter, Raw, as_raw, dtype_of
from beamloop.science.reduction.solvent import SolventRing

_ROW_HEAD = np.dtype({"names": ["info"], "formats": [FRAME_INFO], "itemsize": ROW.itemsize})
_HOT_PIXELS_NAMED = 24


class Reducer:
    def __init__(
        self,
        geometry: Geometry,
        calibration: Calibration | None = None,
        mask: npt.ArrayLike | None = None,
        thresholds: Thresholds | None = None,
        saturation: Array | None = None,
        rate_hz: float | None = None,
    ) -> None:
        """`calibration` None: pixels are photons, at the geometry's scale. `mask` is true for more bad pixels.

        `saturation` is each pixel's highest value, for a geometry that names no saturation map. With `rate_hz`, a blank
        keeps its pixels about once a second, however slow the detector is.
        """
        self.rate_hz, self._sample_limit = rate_hz, sample_limit(rate_hz)
        self.geometry, self.thresholds = geometry, thresholds or Thresholds()
        bad = geometry_mask(geometry)
        if mask is not None:
            if np.shape(mask) != geometry.shape:
                raise InputError(f"The mask has shape {np.shape(mask)}, but frames have {geometry.shape}.")
            bad |= np.asarray(mask, bool)
        self._converter = Converter(geometry, calibration, bad, saturation)
        self.calibration, self.bad_pixels, self.saturation = (
            calibration,
            bad,
            self._converter.limits.saturation,
        )
        self.digest = _digest(geometry, calibration, bad, self.saturation, self.thresholds)
        self.files_digest = _digest(geometry, calibration, bad, self.saturation, Thresholds())
        wide = wide_pixels(geometry) & ~bad
        searched = Converter(geometry, calibration, bad | wide, saturation) if wide.any() else self._converter
        self._modules = module_map(geometry, self._converter.usable) if calibration else geometry.panel_map
        self._finder = PeakFinder(geometry, searched, self._modules, self.thresholds.false_peaks)
        is_raw = calibration is not None and calibration.stages == 3
        self._packets = needed_packets(self._converter.usable & is_raw)
        self._thread = threading.local()
        self._artefacts = Artefacts(geometry)
        self._hot_pixels = HotPixels(geometry.shape)
        self.solvent_ring = SolventRing(int(np.count_nonzero(~bad)), calibrated=calibration is not None)
        self._knob_energies: KnobEnergies = ()
        self._veto = Veto(**asdict(self.thresholds))
        self._others: Sequence[Reducer | None] = ()
        never_searched = replace(geometry, bad_regions=()).bad_pixels()

        def unmasked_finder() -> PeakFinder:
            unmasked = Converter(geometry, calibration, never_searched | wide_pixels(geometry), saturation)
            return PeakFinder(geometry, unmasked, self._modules, DEFAULTS.false_peaks)

        self._near_misses: NearMisses | None = NearMisses(
            geometry, self.thresholds, self._finder, bad & ~never_searched, unmasked_finder, rate_hz
        )
        self._in_doubt, self._has_room, self._codes = False, True, True

    def keeping(self, *, in_doubt: bool, has_room: bool) -> "Reducer":
        """A reducer that keeps more or fewer near misses. It shares all else with this one.

        `in_doubt`: its settings may have changed unheard. Without `has_room`, near misses are only counted.
        """
        reducer = copy(self)
        reducer._in_doubt, reducer._has_room = in_doubt, has_room
        return reducer

    def without_pixels(self) -> "Reducer":
        """A reducer for rows whose pixels are given up. One byte stands in for each blob, and must not be saved."""
        reducer = copy(self)
        reducer._codes = False
        return reducer

    def doubting(self, others: "Sequence[Reducer | None]") -> "Reducer":
        """A reducer that leaves a blank to the first of these that takes it for a hit.

        None may take anything for one, so all blanks keep their pixels.
        """
        reducer = copy(self)
        reducer._others = others
        return reducer

    @property
    def has_doubts(self) -> bool:
        return bool(self._others)

    def following(self, energies: KnobEnergies) -> "Reducer":
        """A reducer whose calibration counts frames without an energy at these. It shares all else with this one."""
        reducer = copy(self)
        reducer._knob_energies = energies if self.calibration else ()
        return reducer

    def loosened(self, veto: Veto, digest: int) -> "Reducer":
        """A reducer with other thresholds, for `doubting` alone. Its rows have the version of this digest."""
        reducer = copy(self)
        reducer._finder, reducer._veto = self._finder.allowing(veto.false_peaks), veto
        reducer.digest, reducer._near_misses = digest, None  # It is given only its hits.
        return reducer

    def succeed(self, earlier: object) -> None:
        """Share what the reducer that this one replaces knows of the jet and the pedestal, where that still holds."""
        if isinstance(earlier, Reducer) and earlier.solvent_ring.view == self.solvent_ring.view:
            self.solvent_ring = earlier.solvent_ring
            if earlier.files_digest == self.files_digest:
                self._finder.pedestal_tracker = earlier._finder.pedestal_tracker

    def warm_up(self) -> None:
        """Compile the kernels, or load them, so that the first frame does not wait."""
        frames, rows = np.zeros((1, *self.geometry.shape), np.uint16), np.zeros(1, ROW)
        raw, conversion = as_raw(frames), self._finder.conversion(frames.dtype)
        found, drifts, _ = self._finder.find(raw, frames.dtype, rows)
        unmasked = self._converter.unmasked(frames, raw, frames.dtype)
        self._compressor().compress_each(raw, conversion, rows, drifts, np.zeros(1, np.int64), unmasked)
        self._judge(0, found[:0], raw, conversion, rows[:0])
        self._finder.pedestal_tracker.warm_up(frames[0])
        self._hot_pixels.warm_up(found, raw, conversion)
        self._artefacts.flag_recurring(rows[:0], np.zeros(0, PEAK), 1)
        _seal(rows, np.zeros(0, PEAK))

    def alarms(self) -> list[Alarm]:
        places = self._hot_pixels.places()
        listed = ", ".join(f"({column}, {row})" for column, row in places[:_HOT_PIXELS_NAMED])
        more = " and more" if len(places) > _HOT_PIXELS_NAMED else ""
        alarms = self._finder.pedestal_tracker.alarms()
        if places:
            alarms.append(
                Alarm(
                    Code.HOT_PIXELS,
                    f"hot pixels: {len(places)} are kept out of the hit count, at (column, row) {listed}{more}.",
                )
            )
        return alarms

    def find_peaks(self, frames: npt.ArrayLike, slots: npt.ArrayLike | None = None) -> list[Table]:
        """For (n, rows, columns), n arrays with `fs`, `ss` (array indices) and `intensity` (photons).

        A calibration for bursts needs each frame's slot.
        """
        frames = self._checked(frames)
        if not len(frames):
            return []
        rows = np.zeros(len(frames), ROW)
        if self._converter.cells:
            if slots is None or np.asarray(slots).shape != rows.shape:
                raise InputError(
                    "The calibration has constants for each storage cell. Give each frame's in `slots`."
                )
            self._require_constants(np.asarray(slots))
            rows["slot"] = slots
        found = self._found_in(self._converter.raw(frames), frames.dtype, rows)
        found = found[(found["shape"] != Shape.LONE.value) | self.thresholds.lone_pixels]
        found = found[within_limit(found)]
        return np.split(
            found[["fs", "ss", "intensity"]].astype(PEAK),
            np.searchsorted(found["frame"], np.arange(1, len(frames))),
        )

    def reduce(self, run: int, frames: npt.ArrayLike, info: Table, keep_pixels: bool = False) -> Records:
        """One row for each frame and its FRAME_INFO. Hits and near misses keep peaks and pixels, a few blanks pixels.

        A list of separate frames is not copied, and `Planes` are not expanded.
        """
        rows, details, blobs = self._reduce(run, frames, info, keep_pixels)
        return Records(Kind.FRAMES, run, rows, details, b"".join(blobs))

    def reduce_each(self, run: int, frames: npt.ArrayLike, info: Table) -> list[Records]:
        """What `reduce` gives, as one piece for each frame. No two share the memory of their pixels."""
        rows, details, blobs = self._reduce(run, frames, info, False)
        spans, kept = pairwise(accumulate(rows["n_peaks"].tolist(), initial=0)), iter(blobs)
        return [
            Records(Kind.FRAMES, run, rows[at : at + 1], details[first:end], next(kept) if size else b"")
            for at, ((first, end), size) in enumerate(zip(spans, rows["pixel_bytes"].tolist(), strict=True))
        ]

    def _reduce(
        self, run: int, frames: npt.ArrayLike, info: Table, keep_pixels: bool
    ) -> tuple[Table, Table, list[bytes]]:
        separate = isinstance(frames, list) and self._alike(frames)
        in_planes = isinstance(frames, Planes) and frames.shape[1:] == self.geometry.shape
        images: Any = frames if in_planes else copy(frames) if separate else self._checked(frames)
        if len(images) != len(info):
            raise InputError(f"{len(images)} frames came with {len(info)} frame numbers.")
        if not len(info):
            return np.zeros(0, ROW), np.empty(0, PEAK), []
        others = [it for it in self._others if it and it.geometry.shape == self.geometry.shape]
        keep_pixels = keep_pixels or None in self._others
        if not others and not self._converter.cells:
            return self._reduce_alone(run, images, info, keep_pixels)
        self._require_constants(info["slot"])
        others = [other for other in others if not other._lack_of(info["slot"])]
        reducers = self._reducer_of_each(run, images, info, others) if others else [self] * len(info)
        pieces, first = [], 0
        for reducer, same in groupby(reducers):
            stop = first + len(list(same))
            for part in reducer._parts_by_slot(info, first, first := stop):
                own = images if len(info) == 1 else images[part]
                pieces.append(reducer._reduce_alone(run, own, info[part], keep_pixels))
        rows, details, blobs = zip(*pieces, strict=True)
        return np.concatenate(rows, dtype=ROW), np.concatenate(details), list(chain(*blobs))

    def _lack_of(self, slots: Array) -> str:
        return self.calibration.lack_of(slots.tolist()) if self.calibration else ""

    def _require_constants(self, slots: Array) -> None:
        if cause := self._lack_of(slots):
            raise InputError(f"These frames cannot be calibrated. {cause}")

    def _parts_by_slot(self, info: Table, first: int, stop: int) -> list[slice]:
        """Divide these frames, so that one set of constants serves each part."""
        changes = np.flatnonzero(np.diff(info["slot"][first:stop])).tolist() if self._converter.cells else []
        return list(starmap(slice, pairwise([first, *(first + 1 + place for place in changes), stop])))

    def _found_in(self, raw: Raw, dtype: np.dtype[Any], rows: Table) -> Table:
        """The FOUND of frames in any slots."""
        parts = []
        for part in self._parts_by_slot(rows, 0, len(rows)):
            finder = self._finder.of_slot(int(rows["slot"][part.start]))
            parts.append(finder.find(raw._replace(offsets=raw.offsets[part]), dtype, rows[part])[0])
            parts[-1]["frame"] += part.start
        return np.concatenate(parts)

    def _reducer_of_each(
        self, run: int, images: Any, info: Table, others: "list[Reducer]"
    ) -> "list[Reducer]":
        """The first that takes the frame for a hit, of this one and the others. For a blank it is this one."""
        own_ev, chosen = self._stored_energies(run, info), np.zeros(len(info), np.int64)
        for number, other in enumerate(others, 1):
            other_ev = other._stored_energies(run, info)
            alike = (other.files_digest, other._veto) == (self.files_digest, self._veto)
            if not alike or not np.array_equal(other_ev, own_ev, equal_nan=True):
                chosen[other._possible_hits(images, info, abs(other_ev), np.flatnonzero(chosen == 0))] = (
                    number
                )
        chosen[self._possible_hits(images, info, abs(own_ev), np.flatnonzero(chosen))] = 0
        return [others[it - 1] if it else self for it in chosen]

    def _reduce_alone(
        self, run: int, images: Any, info: Table, keep_pixels: bool
    ) -> tuple[Table, Table, list[bytes]]:
        rows = np.zeros(len(images), ROW)
        rows.view(_ROW_HEAD)["info"] = info
        rows["photon_ev"] = abs(stored_ev := self._stored_energies(run, rows))
        rows["reduction"] = reduction_version(self.digest)
        if len(self._packets):
            rows["reduction"][
                incomplete(np.asarray(images) if isinstance(images, Planes) else images, self._packets)
            ] ^= INCOMPLETE
        dtype, slot = dtype_of(images), int(rows["slot"][0])
        converter, finder = self._converter.of_slot(slot), self._finder.of_slot(slot)
        conversion, raw = finder.conversion(dtype), converter.raw(images)
        found, drifts, lights = finder.find(raw, dtype, rows)
        details, kept, found, hot = self._judge(run, found, raw, conversion, rows)
        self._finder.pedestal_tracker.learn(images, rows, self.rate_hz)
        if keep_pixels:
            kept = np.arange(len(rows))
        if self._near_misses and (self._near_misses.is_strict or self._in_doubt or self._knob_energies):
            self._near_misses.track_pedestal(images, rows)
            batch = Searched(raw, dtype, rows, stored_ev, found, hot, lights)
            details, kept = self._near_misses.add(
                run, batch, details, kept, in_doubt=self._in_doubt, has_room=self._has_room
            )
        blobs = list[bytes]()
        if not self._codes:
            rows["pixel_bytes"][kept], blobs = 1, [b"\0"] * len(kept)
        elif len(kept):
            stored, unmasked = converter.conversion(dtype), converter.unmasked(images, raw, dtype)
            scaled, drifts = in_units_of_pixels(rows, drifts) if self._knob_energies else (rows, drifts)
            blobs = (
                self._compressor()
                .using(converter.rough)
                .compress_each(raw, stored, scaled, drifts, kept, unmasked)
            )
            rows["pixel_bytes"] = scaled["pixel_bytes"]
        rows["photon_ev"] = stored_ev
        note_light(rows, lights)  # Last, since the steps above need the level of the pixels.
        _seal(rows, details)
        return rows, details, blobs

    def reduce_keeping_pixels(self, run: int, frames: npt.ArrayLike, info: Table) -> Records:
        """For frames that may have been captured under other settings. Every blank keeps its pixels too."""
        return self.reduce(run, frames, info, keep_pixels=True)

    def _stored_energies(self, run: int, info: Table) -> Array:
        """Each frame's own energy in eV, or minus the knob's, or NaN."""
        own_ev = possible_energies(info["photon_ev"])
        if not self._knob_energies:
            return own_ev
        knob_ev = knob_energies_at(self._knob_energies, run, info["frame"].tolist())
        return np.where(np.isnan(own_ev) & (knob_ev > 0), -knob_ev, own_ev)

    def _possible_hits(self, images: Any, info: Table, photon_ev: Array, places: Array) -> Array:
        """Those of `places` whose frames have enough peaks, hot ones included. Nothing is learnt from them."""
        if not len(places):
            return places
        rows, raw = np.zeros(len(places), ROW), self._converter.raw(images)
        rows["photon_ev"], rows["slot"] = photon_ev[places], info["slot"][places]
        try:
            found = self._found_in(raw._replace(offsets=raw.offsets[places]), dtype_of(images), rows)
        except InputError:  # Its calibration is for another type of pixel, so these were not taken under it.
            return places[:0]
        found = found[(found["shape"] != Shape.LONE.value) | self._veto.lone_pixels]
        n_peaks = np.bincount(found["frame"].astype(np.int64), minlength=len(rows))
        return places[n_peaks >= self._veto.min_peaks]

    def _judge(
        self, run: int, found: Table, raw: Raw, conversion: Conversion, rows: Table
    ) -> tuple[Table, Array, Table, Array]:
        """Finish the rows. Returns the peaks of the hits, and the places of the frames whose pixels are kept.

        With them come those of `found` that were judged, and which of these are hot.
        """
        thresholds = self._veto
        if thresholds.lone_pixels:
            found["shape"][found["shape"] == Shape.LONE.value] = Shape.PIXEL.value
        # Under too high a threshold, the spots of crystals must not pass for stuck pixels.
        hot = self._hot_pixels.recognise(
            found, raw, conversion, min(thresholds.min_peaks, DEFAULTS.min_peaks)
        )
        listed = within_limit(found, found["shape"] == Shape.LONE.value, hot)
        found, hot = found[listed], hot[listed]
        details, kept = np.empty(len(found), PEAK), np.empty(len(rows), np.int64)
        n_details, n_kept = _veto(
            run, found, hot, thresholds.min_peaks, self._sample_limit, rows, details, kept
        )
        self.solvent_ring.flag_absent(run, rows, thresholds.min_peaks)
        if n_details:
            self._artefacts.flag_recurring(rows, details[:n_details], thresholds.min_peaks)
        return details[:n_details], kept[:n_kept], found, hot

    def _compressor(self) -> Compressor:
        if not hasattr(self._thread, "compressor"):
            self._thread.compressor = Compressor(self._modules, self._converter.rough)
        compressor: Compressor = self._thread.compressor
        return compressor

    def _alike(self, frames: list[Any]) -> bool:
        forms = {(it.shape, it.dtype) if isinstance(it, np.ndarray) else None for it in frames}
        return len(forms) == 1 and None not in forms and frames[0].shape == self.geometry.shape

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


@kernel(nogil=False)
def _veto(
    run: int,
    found: Table,
    hot: Array,
    min_peaks: int,
    limit: np.uint64,
    rows: Table,
    details: Table,
    kept: Array,
) -> tuple[int, int]:
    """A frame that is a hit only with its hot peaks is stored as one and flagged, since they may be a crystal's."""
    at, n_details, n_kept = 0, 0, 0
    for number, row in enumerate(rows):
        first, n_with_hot = at, 0
        while at < len(found) and found[at]["frame"] == number:
            row["n_hot"] += hot[at]
            if found[at]["shape"] != Shape.LONE.value:
                n_with_hot += 1
                if not hot[at]:
                    row["n_found"] += 1
                    row["signal"] += found[at]["intensity"]
            at += 1
        if n_with_hot >= min_peaks:
            doubted = row["n_found"] < min_peaks
            row["flags"] |= RowFlag.HIT.value | RowFlag.HOT_PIXELS.value * doubted
            for i in range(first, at):
                peak = found[i]
                if (doubted or not hot[i]) and peak["shape"] != Shape.LONE.value:
                    stored, n_details = details[n_details], n_details + 1
                    stored["fs"], stored["ss"], stored["intensity"] = (
                        peak["fs"],
                        peak["ss"],
                        peak["intensity"],
                    )
                    row["n_peaks"] += 1
        kept[n_kept] = number
        n_kept += bool(row["n_peaks"] > 0 or is_sampled(run, row["frame"], limit))
    return n_details, n_kept


def _seal(rows: Table, details: Table) -> None:
    """The pixels enter the checksum through what the row says of them."""
    _checksums(rows, rows.view(np.uint32).reshape(len(rows), -1), details.view(np.uint32))


@kernel(nogil=False)
def _checksums(rows: Table, row_words: Array, peak_words: Array) -> None:
    first = 0
    for number, row in enumerate(rows):
        mixed, last = np.uint64(1), first + 3 * int(row["n_peaks"])
        for words in (row_words[number], peak_words[first:last]):
            for word in words:
                mixed = ((mixed ^ mixed >> np.uint64(32)) + word) * GOLDEN
        row["checksum"], first = mixed >> np.uint64(32), last


def _digest(
    geometry: Geometry,
    calibration: Calibration | None,
    bad: Array,
    saturation: Array | None,
    thresholds: Thresholds,
) -> int:
    """Equal for reducers with equal settings, whatever files those came from."""
    # What the geometry's files hold is in `bad` and `saturation`. Their paths may differ between machines.
    layout = replace(geometry.without_maps(), bandwidth=None, groups=())
    digest = xxhash.xxh3_64(f"{layout.text()} {thresholds}".encode() + np.packbits(bad).tobytes())
    if calibration is not None:
        for part in calibration.pedestal, calibration.photons_per_adu(geometry.photon_ev):
            digest.update(part.data)
        digest.update(b"per photon" * calibration.per_photon)
        if isinstance(calibration, BurstCalibration):
            for part in calibration.pedestals, calibration.gains, np.array(calibration.slots):
                digest.update(part.data)
        if calibration.storage_cell is not None:
            digest.update(f"cell {calibration.storage_cell}".encode())
    elif geometry.scales_files:
        digest.update(b"scaled")  # Release 0.5 took such pixels for counts.
    if saturation is not None:
        digest.update(saturation.data)
    return digest.intdigest()


def require_fit_for_live_frames(geometry: Geometry, detector: DetectorConfig) -> None:
    """Live frames come in no file, and nothing says whether such lines hold for them too."""
    problems = {
        f"`{'mask' if isinstance(source, MaskSource) else 'saturation_map'} = {source.dataset}` is to be found in "
        "each data file, but live frames come without one. Name a file with `mask_file` or `saturation_map_file`, "
        "or remove those lines. A `mask` under [detector] also takes the place of such a mask."
        for source in geometry.maps_in_data_files()
        if not (detector.mask and isinstance(source, MaskSource))
    }
    if not detector.calibration and not geometry.counts_photons:
        problems.add(
            "Its adu_per_photon or adu_per_eV says that pixels are not photon counts, but there is no `calibration` "
            "under [detector]. Make one with `beamloop calibrate`, or for a photon counter write `adu_per_photon = 1`."
        )
    if problems:
        raise InputError(f"Cannot use the geometry {detector.geometry}: {' '.join(sorted(problems))}")


def _mask_for(cluster: Cluster, shape: tuple[int, int]) -> Array:
    detector = cluster.detector
    mask = read_mask(cluster.path(detector.mask), shape) if detector.mask else np.zeros(shape, bool)
    for rows in detector.dead_rows.split(",") if detector.dead_rows else ():
        first, _, last = rows.partition("-")
        if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last) < shape[0]):
            raise InputError(
                f"dead_rows takes ranges of rows below {shape[0]}, such as 0-511, and not {rows!r}."
            )
        mask[int(first) : int(last) + 1] = True
    return mask


def reducer_for(cluster: Cluster) -> Reducer:
    """The reducer that the cluster file describes, ready to run."""
    detector, geometry = cluster.detector, geometry_for(cluster)
    require_fit_for_live_frames(geometry, detector)
    reducer = Reducer(
        geometry,
        read_calibration(cluster.path(detector.calibration)) if detector.calibration else None,
        _mask_for(cluster, geometry.shape),
        detector.thresholds,
        rate_hz=detector.rate_hz,
    )
    reducer.warm_up()
    return reducer
