"""NXmx master files: where their frames are, which pixels count, and the photon energy.

Groups are found by their class, because NXmx leaves most names free. Every number obeys its `units`.
"""

import re
from collections.abc import Iterator
from typing import Any

import numpy as np

from beamloop.adapters.files import nexus
from beamloop.adapters.files.fields import Fields
from beamloop.adapters.files.frame_file import flagged
from beamloop.adapters.files.headers import ELECTRONVOLTS, MILLIMETRES, energy_ev
from beamloop.adapters.files.series import Axes
from beamloop.errors import InputError
from beamloop.science.geometry.layout import PHOTON_EV
from beamloop.science.reduction.masks import allows_negatives, require_enough
from beamloop.science.reduction.photons import Array

_SIGNS_OF_PIXELS = ("pixel_mask", "x_pixel_size", "saturation_value", "detectorSpecific")
_HIGHEST_COUNTS = ("saturation_value", "countrate_correction_count_cutoff")
_REJECTING_BITS = 0xFFFF


class Entry:
    """The measurement that a file describes. In a file that is not NeXus, it has no groups."""

    def __init__(self, file: Any, frames_at: str | None) -> None:
        entries = nexus.groups([file], "NXentry", "entry")
        entries += nexus.groups(entries, "NXsubentry")
        entries = [it for it in entries if _detectors(it)] or entries[:1]
        if len(entries) > 1:
            named = [it for it in entries if (frames_at or "").startswith(f"{it.name}/")][-1:]
            if not named:
                raise InputError(
                    f"{file.filename} holds several measurements: {', '.join(it.name for it in entries)}. "
                    "Choose one with a `data = /path` line in the geometry."
                )
            entries = named
        self._entries = entries
        self.detectors = [detector for entry in entries for detector in _detectors(entry)]
        # The data of a subentry's measurement may lie in the entry above it.
        data = nexus.groups([*entries, *(it.parent for it in entries)], "NXdata", "data")
        chosen = [nexus.attribute(entry, "default") for entry in entries] + ["data"]
        data.sort(key=lambda group: group.name.rpartition("/")[2] not in chosen)
        self.data = next((group for group in data if frames_in(group)), None)

    def photon_ev(self, events: Array) -> Array:
        holders = nexus.groups(self._entries, "NXinstrument", "instrument")
        holders += nexus.groups(self._entries, "NXsample", "sample")
        beams = nexus.groups(holders, "NXbeam", "beam")
        beams += nexus.groups(holders, "NXmonochromator", "monochromator")
        first = np.array([np.nan])
        for values in _energies(beams, events):
            if ((PHOTON_EV[0] <= values) & (values <= PHOTON_EV[1])).any():
                return values
            first = values if np.isnan(first).all() else first
        return first

    def channels(self, detector: Any) -> tuple[list[str], int]:
        """The names of the detector's thresholds in the data's order, and the place of the one to read."""
        if self.data is not None and (listed := self.data.get("channel")) is not None:
            names = nexus.texts(listed)
        else:
            names = [name.removesuffix("_channel") for name in detector or () if name.endswith("_channel")]
            names.sort(key=lambda name: (name == "difference", name))
        chosen = nexus.texts(self.data.attrs.get("default_slice", []))[1:2] if self.data is not None else []
        for place, name in enumerate(names):
            if chosen in ([name], [str(place)]):
                return names, place
        return names, 0


def frames_in(group: Any) -> list[str]:
    """The datasets of frames in an NXdata or NXdetector group, also where the link to one is broken."""
    for name in nexus.attribute(group, "signal") or "data", "data":
        found = name in group and (group.get(name) is None or getattr(group[name], "ndim", 0) >= 2)
        if found and not re.fullmatch(r"data_\d+", name):
            return [f"{group.name}/{name}"]
    numbered = sorted((int(name[5:]), name) for name in group if re.fullmatch(r"data_\d+", name))
    return [f"{group.name}/{name}" for _, name in numbered]


def require_images(dataset: Any) -> None:
    """A stack of curves has two dimensions, like one frame. NeXus tells them apart by their `interpretation`."""
    if nexus.attribute(dataset, "interpretation") != "spectrum" or dataset.ndim != 2:
        return
    if "frame_ptr" in dataset.parent:
        raise InputError(
            f"{dataset.file.filename} is a sparse file of pyFAI, which holds only the brightest pixels and a "
            "background curve. Make whole frames from it with fabio's densify-Bragg, and give those."
        )
    raise InputError(
        f"{dataset.name} in {dataset.file.filename} holds curves and no frames, as its `interpretation` says. Give "
        "the file with the detector's images, or say where they are with a `data = /path` line in the geometry."
    )


def modules_of(detector: Any) -> list[Any]:
    return list(
        dict.fromkeys(it for it in detector.values() if nexus.is_group(it) and "fast_pixel_direction" in it)
    )


def planned_frames(detector: Any) -> int:
    """As DECTRIS states it, or 0."""
    counts = (nexus.numbers(detector.get(f"detectorSpecific/{name}"))[0] for name in ("nimages", "ntrigger"))
    return int(np.nan_to_num(np.prod(list(counts))))


class Validity:
    """Flags the pixels that a detector's masks and limits reject."""

    def __init__(self, fields: Fields, shape: tuple[int, int]) -> None:
        self.masks = list(fields.all(r"pixel_mask(_\d+)?"))
        self._always_bad, self._masks_by_frame = np.zeros(shape, bool), list[Any]()
        for mask in self.masks:
            self._add_mask(mask, shape)
        highest = fields.highest("|".join(_HIGHEST_COUNTS))
        self._highest = min((value for value in highest if value > 0), default=np.inf)
        self._lowest = max(
            (value for value in fields.highest("underload_value") if value < self._highest), default=-np.inf
        )
        # The readout's depth is the image's only where frames are not summed, so it counts only if it is 16.
        depths = fields.highest("bit_depth_image") or [
            it for it in fields.highest("bit_depth_readout") if it == 16
        ]
        self._depth = next((int(depth) for depth in depths if depth in (8, 16, 32)), 64)
        self.allows_negatives = allows_negatives([self._lowest])

    def apply(self, frame: Array, event: int, unwritten: Array) -> Array:
        bad = unwritten | self._always_bad
        for mask in self._masks_by_frame:
            bad |= _rejected(mask[event]).reshape(bad.shape)
        if self._highest < np.inf:
            bad |= frame > self._highest
        whole = frame.dtype.kind != "f"
        if -np.inf < self._lowest < (np.iinfo(frame.dtype).max - 1 if whole else np.inf):
            bad |= frame < self._lowest
        if whole and self._depth < 8 * frame.itemsize:  # The narrower type's two flags.
            bad |= (frame == 2**self._depth - 1) | (frame == 2**self._depth - 2)
        return flagged(frame, bad)

    def _add_mask(self, mask: Any, shape: tuple[int, int]) -> None:
        if (mask.size or 0) <= 1:
            return
        where = f"{mask.name} in {mask.file.filename}"
        if mask.shape[-1] == shape[1] and mask.size == self._always_bad.size:
            self._always_bad |= _rejected(mask[()]).reshape(shape)
            require_enough(self._always_bad, where, "A pixel_mask is 0 for the good ones.")
        elif mask.shape[-1] == shape[1] and mask.size == len(mask) * self._always_bad.size:
            self._masks_by_frame.append(mask)
        else:
            raise InputError(
                f"{where} has shape {mask.shape}, but the frames have {shape}. Correct or remove it."
            )


def axes_of(rank: int, detector: Any, channels: list[str], channel: int, n_slabs: int) -> Axes:
    """Data of four dimensions holds either modules or channels, and the modules' origins say which."""
    origins = [nexus.numbers(it.get("data_origin")) for it in modules_of(detector)] if detector else []
    several = any(len(origin) == 3 and origin[0] > 0 for origin in origins)
    if n_slabs > 1 or several:
        return Axes(modules=True)
    if rank < 4:
        return Axes()
    return Axes(channel=channel) if channels or origins else Axes(modules=True)


def _detectors(entry: Any) -> list[Any]:
    """The detector groups that take images. An instrument may also list a diode or a fluorescence detector."""
    instruments = nexus.groups([entry], "NXinstrument", "instrument")
    members = [it for instrument in instruments for it in instrument.values() if nexus.is_group(it)]
    declared = nexus.groups(instruments, "NXdetector", "detector")
    return (
        list(dict.fromkeys(filter(modules_of, members)))
        or [
            it for it in declared if any(name in _SIGNS_OF_PIXELS or name.endswith("_channel") for name in it)
        ]
        or declared[:1]
    )


def _energies(beams: list[Any], events: Array) -> Iterator[Array]:
    """Every statement of the photon energy, the best first. That of a spectrum is its weighted mean."""
    for name in "incident_wavelength", "incident_energy", "wavelength", "energy":
        for beam in beams:
            if (dataset := beam.get(name)) is None:
                continue
            is_wavelength = name.endswith("wavelength")
            values = nexus.quantity(dataset, MILLIMETRES if is_wavelength else ELECTRONVOLTS)
            weights = nexus.numbers(beam.get(f"{name}_weights", beam.get(f"{name}_weight")))
            if values.size > 1 and values.shape[-1] == weights.shape[-1]:
                values = np.atleast_1d((values * weights).sum(axis=-1) / weights.sum(axis=-1))
            elif values.size > len(values) > 1:
                raise InputError(f"{dataset.name} holds spectra without their weights.")
            values = nexus.for_events(values, events, dataset.name)
            yield energy_ev(values) if is_wavelength else values


def _rejected(mask: Array) -> Array:
    return np.asarray(mask.astype(np.uint16) & _REJECTING_BITS != 0)
