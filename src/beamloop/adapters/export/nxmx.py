"""NXmx masters, as DIALS reads them. A master holds no pixels: it maps some frames of a CXI file with flagged pixels.

NeXus's axes are CrystFEL's: z along the beam, and y up.
"""

import io
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from beamloop.adapters.export.cxi import ALWAYS_DEAD, DATA, EPOCH_MASK, PHOTON_ENERGY, VALUES
from beamloop.adapters.export.pixel_flags import DEAD, TRUSTED
from beamloop.errors import InputError, require
from beamloop.science.geometry import EV_ANGSTROM, Geometry
from beamloop.science.reduction.photons import Array

_MATERIALS = "Si", "CdTe", "GaAs"
_DEAD_BIT, _USER_BIT = 1 << 1, 1 << 8  # NXmx defines these bits of a `pixel_mask`.


class Sensor(NamedTuple):
    """A detector's sensor. The default is too thin for parallax, which our geometries do not have either."""

    material: str = "Si"
    thickness_mm: float = 0.001


def parse_sensor(text: str) -> Sensor:
    """The sensor that a text such as `Si:0.45` names. Raises `InputError` for any other."""
    material, _, thickness = text.partition(":")
    if material in _MATERIALS and thickness.replace(".", "", 1).isdecimal() and 0 < float(thickness) <= 10:
        return Sensor(material, float(thickness))
    raise InputError(
        f"{text!r} is no sensor. Give {' or '.join(_MATERIALS)} and the thickness in mm, as in --sensor Si:0.45."
    )


def master_at(
    path: Path,
    cxi: Path,
    events: Array,
    geometry: Geometry,
    sample: str,
    sensor: Sensor,
    unix_times: Sequence[float] = (),
    metadata: Mapping[str, object] = {},
) -> bytes:
    """The content for `path` of a master of these `events` of `cxi`, which are in rising order. There is at least one.

    `unix_times` are those of the first and the last, if they are known.
    """
    h5py, content = require("h5py", "files"), io.BytesIO()
    with h5py.File(cxi) as source, h5py.File(content, "w") as file:
        entry = _group(file, "entry", "NXentry", definition="NXmx")
        for name, unix_s in zip(("start_time", "end_time_estimated"), unix_times, strict=False):
            entry[name] = f"{np.datetime64(round(unix_s * 1000), 'ms')}Z"
        _group(entry, "sample", "NXsample", name=sample.replace("\0", "\ufffd"), depends_on=".")
        texts = {key: str(it).replace("\0", "\ufffd") for key, it in metadata.items()}
        if "proposal" in texts:
            entry["experiment_identifier"] = texts["proposal"]
        _group(entry, "source", "NXsource", name=texts.get("source", "unknown"))
        instrument = _group(entry, "instrument", "NXinstrument", name=texts.get("instrument", "unknown"))
        wavelengths_a = EV_ANGSTROM / source[PHOTON_ENERGY][()][events]
        wavelengths_a = wavelengths_a if np.ptp(wavelengths_a) else wavelengths_a[0]
        _quantity(_group(instrument, "beam", "NXbeam"), "incident_wavelength", wavelengths_a, "angstrom")
        mask = source[ALWAYS_DEAD][()].astype("<i4") * _DEAD_BIT
        if EPOCH_MASK in source:
            mask |= source[EPOCH_MASK][()].astype("<i4") * _USER_BIT
        _detector(instrument, geometry, sensor).create_dataset("pixel_mask", data=mask, compression=1)
        if VALUES in source:
            values = _group(entry, "values", "NXcollection")
            for name, stack in source[VALUES].items():
                values[name] = stack[()][events]
                values[name].attrs.update({key: it for key, it in stack.attrs.items() if key != "axes"})
        frames = h5py.VirtualSource(os.path.relpath(cxi, path.parent), DATA, source[DATA].shape)
        layout = h5py.VirtualLayout((len(events), *geometry.shape), "<i4")
        layout.dcpl.set_obj_track_times(False)  # So the same master has the same bytes.
        for places in np.split(np.arange(len(events)), np.flatnonzero(np.diff(events) != 1) + 1):
            layout[places[0] : places[-1] + 1] = frames[events[places[0]] : events[places[-1]] + 1]
        data = _group(entry, "data", "NXdata")
        data.attrs["signal"] = "data"
        data.create_virtual_dataset("data", layout, fillvalue=DEAD)
    return content.getvalue()


def _detector(instrument: Any, geometry: Geometry, sensor: Sensor) -> Any:
    detector = _group(instrument, "detector", "NXdetector", sensor_material=sensor.material)
    detector["underload_value"], detector["saturation_value"] = TRUSTED
    _quantity(detector, "sensor_thickness", sensor.thickness_mm, "mm")
    axes = _group(detector, "transformations", "NXtransformations")
    detector["depends_on"] = rail = _translation(axes, "distance", (0, 0, geometry.distance_mm), ".")
    for number, panel in enumerate(geometry.panels):
        module, pixel_mm = (
            _group(detector, f"module_{number:04d}", "NXdetector_module"),
            1000 / panel.pixels_per_m,
        )
        module["data_origin"] = panel.rows.start, panel.columns.start
        module["data_size"] = len(panel.rows), len(panel.columns)
        corner_mm = *np.multiply(panel.corner, pixel_mm), 1000 * panel.offset_m
        corner = _translation(module, "module_offset", corner_mm, rail)
        _translation(module, "fast_pixel_direction", np.multiply(panel.fs, pixel_mm), corner)
        # DIALS refuses axes that are not at right angles, as a geometry's rounded ones seldom are.
        slow = np.subtract(
            panel.ss, np.multiply(panel.fs, np.dot(panel.ss, panel.fs) / np.dot(panel.fs, panel.fs))
        )
        _translation(module, "slow_pixel_direction", slow * pixel_mm, corner)
    return detector


def _group(parent: Any, key: str, nexus_class: str, **fields: str) -> Any:
    group = parent.create_group(key)
    group.attrs["NX_class"] = nexus_class
    group.update(fields)
    return group


def _quantity(group: Any, name: str, value: Any, units: str, **attributes: Any) -> None:
    group[name] = value
    group[name].attrs.update(units=units, **attributes)


def _translation(group: Any, name: str, step_mm: Any, depends_on: str) -> str:
    """Add an axis that moves by this vector, and return its path."""
    length_mm = float(np.linalg.norm(step_mm))
    vector = np.divide(step_mm, length_mm) if length_mm else (0.0, 0.0, 1.0)
    _quantity(
        group, name, length_mm, "mm", transformation_type="translation", vector=vector, depends_on=depends_on
    )
    group[name].attrs["offset"] = (0.0, 0.0, 0.0)
    return str(group[name].name)
