"""Raw pixels to photons, sixteen pixels of a flattened frame at a time.

A masked pixel, or a word that is a flag and not a count, never yields a number of photons. Frames of every type go
through one compiled kernel, so a change of bit depth never waits for the compiler.
"""

from collections.abc import Sequence
from copy import copy
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
from numba.core import cgutils
from numba.extending import intrinsic

from beamloop.errors import InputError
from beamloop.science.calibration import BurstCalibration, Calibration
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, Lanes, bits, filled, load_clipped, places, prefetch, where
from beamloop.science.energies import SAME_GAIN
from beamloop.science.formats.planes import Planes, bring
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.masks import ValueLimits, counts_are_signed, panel_pixels, require_enough
from beamloop.science.reduction.quantised_calibration import rough_constants

Array = npt.NDArray[Any]

REAL_PEDESTAL_ADU = 100  # Far below such a pedestal, a zero is what receivers write for a lost packet.
_SATURATED_G0 = 0x3FFF
_READ_IN_PLACE = frozenset(map(np.dtype, (np.uint16, np.int32, np.uint32, np.float32)))
_NO_PLANES = np.empty(0, np.int64)


class Raw(NamedTuple):
    """Flattened frames in one of three types. The other two arrays have no pixels. Read them with `frame_of`."""

    words: Array  # uint16
    wide: Array  # int32
    real: Array  # float32
    offsets: Array  # Bytes from the first frame to each, so that they need not lie together.
    planes: Array  # Empty, or the store of one frame, of which those arrays hold only what was brought there.


class Drift(NamedTuple):
    """Of one frame's pedestal, in photons."""

    offset: np.float32
    by_module: Array  # On top of that. Empty if the modules agree.
    module_map: Array  # Flattened.


_NO_DRIFT = Drift(np.float32(0), np.empty(0, np.float32), np.empty(0, np.int16))


class Conversion(NamedTuple):
    pedestal: Array  # (stages, pixels). No stages: there is no pedestal.
    scale: Array  # (1 or 3, pixels), photons for each ADU. NaN masks a pixel.
    bad_values: Array
    lowest: np.float32  # Words outside this range are flags, or belong to a later gain stage.
    highest: np.float32
    photon_ev: np.float32  # At which `scale` holds. NaN: at any.
    factor: np.float32  # From `scale` to the photons of one frame's own energy.
    least_photons: np.float32  # A pixel under this is taken for a faulty one.
    drift: Drift  # It is taken off last.


class Unmasked(NamedTuple):
    """The same frames, and their conversion without the user's masks and the geometry's limits on values.

    The constants of each group of 16 pixels that has a masked one are kept apart, one group after the other. Fetching
    them from all over the whole tables took four times as long (journal/hidden-pixels.md).
    """

    frames: Raw
    conversion: Conversion  # For the pixels outside those groups.
    in_groups: Conversion
    group_starts: Array  # The first pixel of each group, and then one beyond the frame.
    of_listed: Conversion  # That of the pixels that are always masked, side by side.
    listed: Array  # Those pixels, and then one beyond the frame.
    differs: bool  # False if the masks and limits hide nothing.


def dtype_of(images: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = (images[0] if isinstance(images, list) else images).dtype
    return dtype


def as_raw(frames: Array) -> Raw:
    """For (n, rows, columns). The common types are not copied."""
    if frames.dtype.kind == "f":
        place, flat = 2, frames.astype(np.float32, copy=False)
    elif frames.dtype.kind == "u" and frames.itemsize <= 2:
        place, flat = 0, frames.astype(np.uint16, copy=False)
    elif frames.dtype == np.uint32:
        place, flat = 1, frames.view(np.int32)  # The flags at the top of the range turn negative.
    elif frames.itemsize <= 4:
        place, flat = 1, frames.astype(np.int32, copy=False)
    else:
        place, flat = 1, np.where(frames == frames.astype(np.int32), frames, 2**31 - 1).astype(np.int32)
    arrays = [np.empty((len(frames), 0), dtype) for dtype in (np.uint16, np.int32, np.float32)]
    arrays[place] = (flat if flat.flags.aligned and flat.flags.c_contiguous else flat.copy()).reshape(
        len(frames), -1
    )
    for array in arrays:
        array.setflags(write=False)  # Writable arrays would be another type to the compiler.
    words, wide, real = arrays
    offsets = np.arange(len(frames)) * arrays[place].shape[1] * arrays[place].itemsize
    return Raw(words, wide, real, offsets, _NO_PLANES)


class Converter:
    """The constants of one detector, mask and calibration."""

    def __init__(
        self, geometry: Geometry, calibration: Calibration | None, bad: Array, saturation: Array | None = None
    ) -> None:
        self.limits = ValueLimits(geometry, saturation)
        self._is_signed = counts_are_signed(geometry)
        if calibration is None:
            self.pedestal = np.empty((0, bad.size), np.float32)
            self.scale: Array = 1 / geometry.adu_per_photon().reshape(1, -1)
        elif calibration.pedestal.shape[1:] == geometry.shape:
            self.pedestal = calibration.pedestal.reshape(-1, bad.size)
            self.scale = calibration.photons_per_adu(geometry.photon_ev).reshape(-1, bad.size)
        else:
            raise InputError(
                f"The calibration is for frames of {calibration.pedestal.shape[1:]} pixels, but the geometry "
                f"describes {geometry.shape}. Use files for the same detector."
            )
        if len(self.scale) == 3 and self.limits.saturation is not None:
            raise InputError(
                "The geometry's saturation_map is for corrected values, but this calibration is for raw words "
                "with gain bits, which say themselves when they saturate. Remove the saturation_map lines."
            )
        wanted = panel_pixels(geometry)
        require_enough(
            np.isnan(self.scale[0][wanted.ravel()]), "The calibration", "Its constants must be finite."
        )
        starts = np.flatnonzero(np.logical_or.reduceat(bad.ravel(), np.arange(0, bad.size, WIDTH))) * WIDTH
        self._in_groups = (starts[:, np.newaxis] + np.arange(WIDTH)).ravel()
        self._group_starts = np.append(starts, bad.size + WIDTH)
        self._group_pedestal = self.pedestal.take(self._in_groups, axis=1, mode="clip")
        self._listed = np.append(np.flatnonzero(bad), bad.size).astype(np.int32)
        self._take_scale(self.scale, bad)
        self.usable = np.isfinite(self.scale[0]).reshape(bad.shape)
        require_enough(
            ~self.usable[wanted], "The sum of the masks, bad regions and calibration", "Check each of them."
        )
        first_pedestal = self.pedestal[0] if len(self.pedestal) else np.zeros(bad.size, np.float32)
        self.rough = rough_constants(first_pedestal, self.scale[0])
        self._photon_ev = np.nan
        if calibration is not None and not calibration.per_photon:
            self._photon_ev = geometry.photon_ev or calibration.photon_energy_ev
        self._conversions: dict[np.dtype[Any], Conversion] = {}
        self._unmasked_conversions: dict[np.dtype[Any], tuple[Conversion, Conversion, Conversion, bool]] = {}
        self._zero_is_flag = (
            calibration is not None and np.mean(self.pedestal[0, ::97] > REAL_PEDESTAL_ADU) > 0.5
        )
        self.cells: dict[int, Converter] = {}  # By slot, if the storage cells have constants of their own.
        if isinstance(calibration, BurstCalibration):
            self.cells = {
                slot: self._for_cell(calibration, place, geometry.photon_ev, bad)
                for place, slot in enumerate(calibration.slots)
            }

    def _take_scale(self, scale: Array, bad: Array) -> None:
        self.scale, self._group_scale = scale, scale.take(self._in_groups, axis=1, mode="clip")
        scale[:, bad.ravel()] = np.nan

    def _for_cell(
        self, bursts: BurstCalibration, place: int, photon_ev: float | None, bad: Array
    ) -> "Converter":
        """Cells with one gain share their `scale`. A pedestal that is NaN masks its pixel just as well."""
        cell = copy(self)
        cell._conversions, cell._unmasked_conversions = {}, {}
        cell.pedestal = bursts.pedestals[place].reshape(-1, bad.size)
        cell._group_pedestal = cell.pedestal.take(self._in_groups, axis=1, mode="clip")
        if len(bursts.gains) > 1:
            own = Calibration(
                bursts.pedestal, bursts.gains[place], bursts.photon_energy_ev, bursts.per_photon
            )
            cell._take_scale(own.photons_per_adu(photon_ev).reshape(-1, bad.size), bad)
        scale = np.where(np.isfinite(cell.pedestal[0]), cell.scale[0], np.float32(np.nan))
        source = f"Storage cell {bursts.slots[place]} of the calibration"
        require_enough(np.isnan(scale[self.usable.ravel()]), source, "Its constants must be finite.")
        # Codes of another type would have to be compiled anew, and so many shared tables would take too many files.
        cell.rough = rough_constants(cell.pedestal[0], scale, self.rough.pedestal.dtype, keep=np.asarray)
        return cell

    def of_slot(self, slot: int) -> "Converter":
        return self.cells[slot] if self.cells else self

    def raw(self, frames: Array | Sequence[Array] | Planes) -> Raw:
        """Separate frames have one shape and type. They are read where they lie, so keep them meanwhile."""
        if isinstance(frames, Planes):
            if not self.limits.uneven:
                return as_raw(frames.window[np.newaxis])._replace(planes=frames.store)
            frames = np.asarray(frames)
        if not isinstance(frames, np.ndarray):
            plain = frames[0].dtype in _READ_IN_PLACE and not (len(self.scale) == 1 and self.limits.uneven)
            if plain and all(frame.flags.aligned and frame.flags.c_contiguous for frame in frames):
                addresses = np.array([frame.ctypes.data for frame in frames], np.int64)
                return as_raw(frames[0][np.newaxis])._replace(offsets=addresses - addresses[0])
            frames = np.stack(frames)
        return as_raw(self.limits.flagged(frames) if len(self.scale) == 1 else frames)

    def conversion(self, dtype: np.dtype[Any]) -> Conversion:
        if dtype not in self._conversions:
            self._conversions[dtype] = self._within_limits(self._new_conversion(dtype))
        return self._conversions[dtype]

    def unmasked(self, frames: Array | Sequence[Array] | Planes, raw: Raw, dtype: np.dtype[Any]) -> Unmasked:
        """What the compressor needs to store the hidden pixels of these frames. `raw` is `self.raw(frames)`."""
        if dtype not in self._unmasked_conversions:
            usual, plain = self.conversion(dtype), self._new_conversion(dtype)
            same_range = (usual.lowest, usual.highest) == (plain.lowest, plain.highest)
            differs = bool(self._group_scale.size or len(usual.bad_values) or not same_range)
            in_groups = plain._replace(pedestal=self._group_pedestal, scale=self._group_scale)
            places = np.searchsorted(self._in_groups, self._listed[:-1])
            pedestal, scale = (it.take(places, axis=1) for it in (self._group_pedestal, self._group_scale))
            of_listed = plain._replace(pedestal=pedestal, scale=scale)
            self._unmasked_conversions[dtype] = plain, in_groups, of_listed, differs
        plain, in_groups, of_listed, differs = self._unmasked_conversions[dtype]
        if len(self.scale) == 1 and self.limits.uneven:  # Then `raw` is a copy with flags in place of values.
            raw, differs = as_raw(np.asarray(frames)), True
        return Unmasked(raw, plain, in_groups, self._group_starts, of_listed, self._listed, differs)

    def _within_limits(self, conversion: Conversion) -> Conversion:
        if len(self.scale) == 3:  # A geometry's limits are for plain values, not for words with gain bits.
            return conversion
        lowest = max(float(conversion.lowest), self.limits.lowest)
        highest = min(float(conversion.highest), self.limits.highest)
        bad_values = sorted(value for value in self.limits.bad_values if lowest <= value <= highest)
        return conversion._replace(
            bad_values=np.array(bad_values, np.float32),
            lowest=np.float32(lowest),
            highest=np.float32(highest),
        )

    def _new_conversion(self, dtype: np.dtype[Any]) -> Conversion:
        """It rejects only the detector's own flags, and not yet the values beyond the geometry's limits."""
        if dtype.kind not in "uif" or (len(self.scale) == 3 and dtype.kind == "f"):
            raise InputError(
                f"Frames of type {dtype} cannot be reduced. Send the detector's own integer words."
            )
        if len(self.scale) == 3:
            lowest, highest = 0.0, float(_SATURATED_G0 - 1)
        elif dtype.kind == "f":
            lowest, highest = -(2.0**30), 2.0**30
        else:
            # The two largest values are flags, and a photon counter's negative ones too.
            limits = np.iinfo(dtype)
            signed = dtype.kind == "i" and (len(self.pedestal) > 0 or self._is_signed)
            lowest, highest = (
                max(limits.min + 2.0, -(2.0**30)) if signed else 0.0,
                min(limits.max - 2.0, 2.0**30),
            )
        if self._zero_is_flag:
            lowest = 1.0
        return Conversion(
            self.pedestal,
            self.scale,
            np.empty(0, np.float32),
            np.float32(lowest),
            np.float32(highest),
            np.float32(self._photon_ev),
            factor=np.float32(1),
            least_photons=np.float32(-np.inf),
            drift=_NO_DRIFT,
        )


@intrinsic  # type: ignore[untyped-decorator]
def _moved(_: Any, array: Any, offset: Any) -> Any:
    """An array like this one, `offset` bytes further on."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        moved = context.make_array(array)(context, builder, arguments[0])
        moved.data = cgutils.pointer_add(builder, moved.data, arguments[1])
        return moved._getvalue()

    return array(array, offset), generate


@step()
def frame_of(frames: Raw, number: int) -> Raw:
    offset = frames.offsets[number]
    words, wide, real = frames.words[0], frames.wide[0], frames.real[0]
    return Raw(
        _moved(words, offset), _moved(wide, offset), _moved(real, offset), frames.offsets, frames.planes
    )


@step(forceinline=True)
def raw_lanes(frame: Raw, pixel: int) -> Lanes:
    pixel = bring(frame.planes, pixel, WIDTH)
    if len(frame.words):
        return load_clipped(frame.words, pixel)
    return load_clipped(frame.wide, pixel) if len(frame.wide) else load_clipped(frame.real, pixel)


@step(forceinline=True)
def to_photons(raw: Lanes, conversion: Conversion, pixel: int) -> Lanes:
    """For the raw values from `pixel` on. NaN where one says nothing. Lanes outside the frame hold rubbish."""
    photons = _in_stage(raw, conversion, pixel)
    switched = (raw > conversion.highest) & (photons == photons)
    photons = where((raw >= conversion.lowest) & (raw <= conversion.highest), photons, np.nan)
    for bad_value in conversion.bad_values:
        photons = where(raw == bad_value, np.nan, photons)
    if len(conversion.scale) == 3 and bits(switched):
        # The gain bits are 01 for G1 and 11 for G2. 10 is illegal; a value of zero and 0xFFFF are flags.
        for stage, first, stop in ((1, 0x4000, 0x8000), (2, 0xC000, 0xFFFF)):
            in_stage = switched & (raw > first) & (raw < stop)
            if bits(in_stage):
                place = stage * conversion.scale.shape[1] + pixel
                photons = where(in_stage, _in_stage(raw - first, conversion, place), photons)
    photons *= conversion.factor
    photons = where(photons < conversion.least_photons, np.nan, photons - conversion.drift.offset)
    if len(conversion.drift.by_module):
        photons -= _module_drifts(conversion.drift, pixel)
    return photons


@step()
def _module_drifts(drift: Drift, pixel: int) -> Lanes:
    if 0 <= pixel < len(drift.module_map):
        module = drift.module_map[pixel]
        if module >= 0 and not bits(load_clipped(drift.module_map, pixel) != module):
            return filled(drift.by_module[module])
    drifts, before = filled(0), -1
    for place in range(max(-pixel, 0), min(WIDTH, len(drift.module_map) - pixel)):
        module = drift.module_map[pixel + place]
        if module != before:
            own = drift.by_module[module] if module >= 0 else np.float32(0)  # It lies outside the panels.
            drifts, before = where(places() >= place, own, drifts), module
    return drifts


@step(forceinline=True)
def for_frame(conversion: Conversion, own_ev: float, least_photons: float, drift: Drift) -> Conversion:
    """For a frame of this photon energy, which may be unknown."""
    pedestal, scale, bad_values, lowest, highest, photon_ev, _, _, _ = conversion
    differs = own_ev > 0 and abs(photon_ev / own_ev - 1) > SAME_GAIN
    factor = np.float32(photon_ev / own_ev if differs else 1.0)
    return Conversion(
        pedestal,
        scale,
        bad_values,
        lowest,
        highest,
        photon_ev,
        factor,
        np.float32(least_photons),
        drift,
    )


@step(forceinline=True)
def unmasked_frame(unmasked: Unmasked, number: int, own_ev: float, drift: Drift) -> Unmasked:
    """Like `frame_of` and `for_frame` together."""
    without_modules = Drift(drift.offset, drift.by_module[:0], drift.module_map)
    return Unmasked(
        frame_of(unmasked.frames, number),
        for_frame(unmasked.conversion, own_ev, -np.inf, drift),
        for_frame(unmasked.in_groups, own_ev, -np.inf, without_modules),
        unmasked.group_starts,
        for_frame(unmasked.of_listed, own_ev, -np.inf, without_modules),
        unmasked.listed,
        unmasked.differs,
    )


@step(forceinline=True)
def unmasked_photons(unmasked: Unmasked, pixel: int, group: int, wanted: int) -> Lanes:
    """For those of 16 pixels from `pixel` on that have a bit in `wanted`.

    `group` is the first that does not start before them.
    """
    raw, drift = raw_lanes(unmasked.frames, pixel), unmasked.conversion.drift
    if not wanted & bits(raw >= unmasked.conversion.lowest):
        return filled(np.nan)  # As in the gaps of a photon counter. Their constants would come from memory.
    if unmasked.group_starts[group] != pixel:
        return to_photons(raw, unmasked.conversion, pixel)
    photons = to_photons(raw, unmasked.in_groups, group * WIDTH)
    return photons - _module_drifts(drift, pixel) if len(drift.by_module) else photons


@step(forceinline=True)
def prefetch_constants(conversion: Conversion, pixel: int) -> None:
    """Those of the first two stages."""
    for stage in range(min(len(conversion.scale), 2)):
        prefetch(conversion.scale, stage * conversion.scale.shape[1] + pixel)
        if len(conversion.pedestal):
            prefetch(conversion.pedestal, stage * conversion.scale.shape[1] + pixel)


@step(forceinline=True)
def prefetch_value(frame: Raw, pixel: int) -> None:
    if not len(frame.planes):
        if len(frame.words):
            prefetch(frame.words, pixel)
        elif len(frame.wide):
            prefetch(frame.wide, pixel)
        else:
            prefetch(frame.real, pixel)


@step(forceinline=True)
def prefetch_pixel(frame: Raw, conversion: Conversion, pixel: int) -> None:
    """Its value, and its constants of the first stage."""
    prefetch_value(frame, pixel)
    prefetch(conversion.scale, pixel)
    if len(conversion.pedestal):
        prefetch(conversion.pedestal, pixel)


@step(forceinline=True)
def _in_stage(value: Lanes, conversion: Conversion, place: int) -> Lanes:
    if len(conversion.pedestal):
        value -= load_clipped(conversion.pedestal, place)
    return value * load_clipped(conversion.scale, place)
