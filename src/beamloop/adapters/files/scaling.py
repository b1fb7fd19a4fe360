"""The fields of an HDF5 file that turn its stored values into photons. Each is applied, or the file is refused."""

import re
from collections.abc import Iterator
from typing import Any

import numpy as np
from scipy.constants import electron_volt

from beamloop.adapters.files import nexus
from beamloop.adapters.files.fields import Fields, refusal
from beamloop.adapters.files.frame_file import Corrections, as_real
from beamloop.science.reduction.photons import Array

_NOT_PHOTONS = ("adu", "adus", "ev", "kev")
_SAME_ENERGY = 0.02  # A factor that is within this share of the photon energy is meant to be that energy.


class Scaling:
    """photons = (table[stored] x flat field + offset) x scale, with each part that the file has and `wanted` allows.

    `data` holds the fields beside the `frames`, and `detector` those of their detector.
    """

    def __init__(self, frames: Any, data: Fields, detector: Fields, wanted: Corrections) -> None:
        self._frames, self._data, self._detector = frames, data, detector
        self._table: Array | None = None
        self._flat: Array | None = None
        self._offset = self._scale = self._divisor = None
        self.notes: list[str] = []
        signal = f"(data|{re.escape(frames.name.rpartition('/')[2])})"
        if wanted != "none":
            self._table, self._flat = self._count_rate_table(), self._flat_field()
            self._offset = data.first(f"{signal}_offset", "offset")
            for dark in self._anywhere("data_dark|pedestal"):
                if np.nan_to_num(nexus.numbers(dark)).any():
                    problem = "holds a dark level, and nothing says whether it has been subtracted"
                    raise refusal(dark, problem, "Give --calibration if it has not")
        if wanted == "all":
            self._scale = data.first(f"{signal}_scaling_factor", "data_scale_factor", "scaling_factor")
            if self._scale is None:
                self._divisor = next(self._anywhere("adus?_per_photon"), None)
        self._has_scale = self._scale is not None or self._divisor is not None
        self._offset = _unless_neutral(self._offset, 0)
        self._scale, self._divisor = _unless_neutral(self._scale, 1), _unless_neutral(self._divisor, 1)
        for dataset in self._offset, self._scale:
            is_bare = dataset is not None and dataset.name.endswith(("/offset", "/scaling_factor"))
            if is_bare and nexus.attribute(dataset.parent, "NX_class") != "NXdata":
                problem = "lies in no NXdata group, so nothing says which way round it applies"
                raise refusal(dataset, problem, "Give --calibration")

    @property
    def changes_values(self) -> bool:
        parts = self._table, self._flat, self._offset, self._scale, self._divisor
        return any(part is not None for part in parts)

    def own_scale(self, photon_ev: Array) -> tuple[float, str]:
        """The corrected value of a typical photon, or NaN if that is unknown, and the field that shows it, if any.

        `photon_ev` has the frames' energies, as far as they are known.
        """
        if self._has_scale:
            return 1.0, ""
        if (factor := self._data.first("conversion_factor")) is not None:
            return _scale_of_swissfel(factor, photon_ev)
        sign = self._sign_of_other_units()
        return np.nan if sign else 1.0, sign

    def _sign_of_other_units(self) -> str:
        """What shows that the corrected values are still not photons. Empty if nothing does."""
        if (unit := nexus.attribute(self._frames, "units")).lower() in _NOT_PHOTONS:
            return f"{self._frames.name} has the units {unit}"
        for dataset in self._anywhere("counts_per_joule"):
            if (per_ev := nexus.numbers(dataset).max() * electron_volt) > 0:
                return f"{dataset.name} means `adu_per_eV = {per_ev:.6g}`"
        for dataset in self._anywhere("gain"):
            if dataset.shape != self._frames.shape and (abs(nexus.numbers(dataset) - 1) > 1e-6).any():
                return f"{dataset.name} is not 1"
        return ""

    def apply(self, frame: Array, event: int) -> Array:
        """The corrected frame. Flagged pixels stay flagged."""
        if not self.changes_values:
            return frame
        frame = as_real(frame)
        if self._table is not None:
            frame = np.interp(frame, np.arange(len(self._table)), self._table, np.nan, np.nan)
        if self._flat is not None:
            frame = frame * self._flat.reshape(frame.shape)
        scale = _for_frame(self._scale, event, frame, 1) / _for_frame(self._divisor, event, frame, 1)
        return np.asarray((frame + _for_frame(self._offset, event, frame, 0)) * scale, np.float32)

    def _anywhere(self, pattern: str) -> Iterator[Any]:
        yield from self._data.all(pattern)
        yield from self._detector.all(pattern)

    def _unapplied(self, pattern: str, flag: str) -> Any:
        """A correction that the detector says it has not made. One of all zeros or all ones is a placeholder."""
        stated = [text.lower() for it in self._detector.all(flag) for text in nexus.texts(it)]
        if not stated or not set(stated) <= {"0", "0.0", "false"}:
            return None
        dataset = self._detector.first(pattern)
        values = np.nan_to_num(nexus.numbers(dataset))
        if not values.any() or (values == 1).all():
            return None
        self.notes.append(
            f"{dataset.name} in {dataset.file.filename} is applied, since the detector has not."
        )
        return dataset

    def _count_rate_table(self) -> Array | None:
        table = self._unapplied("countrate_correction_(lookup_)?table", "countrate_correction_applied")
        if table is None:
            return None
        values = nexus.numbers(table)
        if values.ndim != 1 or not (np.diff(values) >= 0).all():
            problem = "has not been applied, and is no rising list with a corrected value for each count"
            raise refusal(table, problem, "Correct the frames first")
        return values

    def _flat_field(self) -> Array | None:
        if (flat := self._unapplied("flat_?field", "flatfield_(correction_)?applied")) is None:
            return None
        # NeXus does not say whether it multiplies or divides. DECTRIS, which keeps it in these groups, multiplies.
        if not flat.parent.name.endswith(("/detectorSpecific", "_channel")):
            problem = "has not been applied, and nothing says whether to multiply or divide by it"
            raise refusal(flat, problem, "Give it as the gain of a --calibration")
        values = nexus.numbers(flat).astype(np.float32)
        return np.where(values > 0, values, np.nan)


def _scale_of_swissfel(factor: Any, photon_ev: Array) -> tuple[float, str]:
    """SwissFEL stores keV divided by this factor, which users choose. If it is unset, the values are keV."""
    kev = nexus.numbers(factor).max()
    per_ev = 0.001 / kev if kev > 0 else 0.001
    sign = f"{factor.name} means `adu_per_eV = {per_ev:.6g}`"
    if not len(photon_ev):
        return np.nan, sign
    adu_per_photon = per_ev * float(np.median(photon_ev))
    return 1.0 if abs(adu_per_photon - 1) < _SAME_ENERGY else adu_per_photon, sign


def _unless_neutral(dataset: Any, neutral: float) -> Any:
    """None for a single number that is unset or changes nothing."""
    is_neutral = dataset is None or (
        dataset.size == 1 and np.nan_to_num(nexus.numbers(dataset)).item() in (0, neutral)
    )
    return None if is_neutral else dataset


def _for_frame(dataset: Any, event: int, frame: Array, neutral: float) -> Array:
    """The values of a correction that holds for all frames or for each, and for all pixels or for each."""
    if dataset is None:
        return np.asarray(neutral, np.float32)
    whole = dataset.size == 1 or (dataset.size == frame.size and dataset.ndim > 1)
    values = np.asarray(dataset[()] if whole else dataset[event], np.float32)
    if values.size > 1:
        return values.reshape(frame.shape)
    return values.reshape(()) if np.isfinite(values) and values != 0 else np.asarray(neutral, np.float32)
