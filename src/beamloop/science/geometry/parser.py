"""Reads CrystFEL `.geom` files. Whatever the text, the outcome is a usable `Geometry` or an `InputError`."""

import difflib
import math
import re
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import TypeVar

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.science.geometry.layout import (
    DISTANCE_MM,
    EV_ANGSTROM,
    PHOTON_EV,
    PIXEL_MM,
    Geometry,
    HeaderValue,
)
from beamloop.science.geometry.panel import BadArea, BadPixels, MapSource, MaskSource, Panel
from beamloop.science.geometry.syntax import (
    FILE_WIDE,
    MAX_PANELS,
    OLD_NAMES,
    Entry,
    Keys,
    LineError,
    Sections,
    split_sections,
)

MAX_PIXELS = 1 << 27

_LENGTH_MM = {"": 1000.0, "m": 1000.0, "cm": 10.0, "mm": 1.0}
_ENERGY_EV = {"": 1.0, "eV": 1.0, "keV": 1000.0}
_WAVELENGTH_A = {"A": 1.0, "Å": 1.0, "nm": 10.0, "m": 1e10}
_REQUIRED = ("min_fs", "max_fs", "min_ss", "max_ss", "corner_x", "corner_y", "fs", "ss", "res")
_OPTIONAL = (
    *("coffset", "no_index", "mask_edge_pixels", "max_adu", "adu_per_photon", "adu_per_ev"),
    *("flag_equal", "flag_lessthan", "flag_morethan", "saturation_map", "saturation_map_file"),
    *("data", "rail_direction", *(f"dim{number}" for number in range(16))),
    *(f"mask{number}_{part}" for number in range(8) for part in ("data", "file", "goodbits", "badbits")),
)

Source = TypeVar("Source", bound=MapSource)


def read_geometry(
    path: str | Path, distance_mm: float | None = None, photon_ev: float | None = None
) -> Geometry:
    """Read a `.geom` file. `distance_mm` and `photon_ev` replace its values, or supply those that it lacks.

    Raises `InputError` if the file cannot be read or understood.
    """
    return _read(path, parse_geometry).supplied(distance_mm, photon_ev)


def _read(path: str | Path, parse: Callable[[str], Geometry]) -> Geometry:
    try:
        geometry = parse(Path(path).read_text("utf-8-sig", "replace"))
    except OSError as error:
        raise InputError(f"Cannot read the geometry {path}: {error.strerror}. Check the path.") from None
    except InputError as error:
        raise InputError(f"Geometry {path}: {error}") from None

    def beside_geometry(source: Source) -> Source:
        return replace(source, file=source.file and str(Path(path).absolute().parent / source.file))

    panels = tuple(
        replace(
            panel,
            masks=tuple(map(beside_geometry, panel.masks)),
            saturation=panel.saturation and beside_geometry(panel.saturation),
        )
        for panel in geometry.panels
    )
    return replace(geometry, panels=panels)


def geometry_for(cluster: Cluster) -> Geometry:
    """Whoever steers may name any file in the cluster's folder, and every viewer is shown the error."""
    detector = cluster.detector
    geometry = _read(cluster.path(detector.geometry), _parse_unquoted)
    return geometry.supplied(detector.distance_mm, detector.photon_ev)


def _parse_unquoted(text: str) -> Geometry:
    if "min_fs" not in text.lower():
        raise InputError("it is no CrystFEL geometry, which has lines such as `p0/min_fs = 0`.")
    try:
        return parse_geometry(text)
    except LineError as error:
        raise InputError(error.unquoted) from None


@lru_cache(maxsize=8)
def stored_geometry(text: str) -> Geometry:
    """For a text from the epoch map, which is asked for again and again."""
    return parse_geometry(text)


def parse_geometry(text: str) -> Geometry:
    sections = split_sections(text)
    if not 0 < len(sections.panels) <= MAX_PANELS:
        raise InputError(
            f"it has {len(sections.panels)} panels. Describe 1 to {MAX_PANELS}, as in `p0/min_fs = 0`."
        )
    _check_keys(sections)
    _refuse_what_is_not_modelled(sections)
    _refuse_distances_between_panels(sections)
    distance = _distance(sections)
    photon = _photon_energy(sections.file_wide)
    panels = [_panel(name, keys, sections.file_wide) for name, keys in sections.panels.items()]
    if isinstance(distance, float):
        panels = [_with_own_distance(p, sections.panels[p.name], distance) for p in panels]
    by_name = {panel.name: panel for panel in panels}
    regions = [_bad_region(name, keys, by_name) for name, keys in sections.bad_regions.items()]

    slabs = {name: _slab(keys) for name, keys in sections.panels.items()}
    slab_rows = max(panel.rows.stop for panel in panels)
    n_slabs = max(slabs.values()) + 1 if len(set(slabs.values())) > 1 else 1

    def stacked(rows: range, panel: str) -> range:
        shift = slabs[panel] * slab_rows if n_slabs > 1 else 0
        return range(rows.start + shift, rows.stop + shift)

    datasets = [keys["data"][-1] for keys in sections.panels.values() if "data" in keys]
    if other := next((entry for entry in datasets if entry.value != datasets[0].value), None):
        raise other.error(f"panels share one dataset, and another lies in {datasets[0].value}. Join them.")
    bandwidth = sections.file_wide.get("bandwidth")
    geometry = Geometry(
        panels=tuple(replace(panel, rows=stacked(panel.rows, panel.name)) for panel in panels),
        distance_mm=distance if isinstance(distance, float) else None,
        photon_ev=photon if isinstance(photon, float) else None,
        bad_regions=tuple(
            replace(region, rows=stacked(region.rows, region.panel))
            if isinstance(region, BadPixels)
            else region
            for region in regions
        ),
        distance_header=distance if isinstance(distance, HeaderValue) else None,
        photon_header=photon if isinstance(photon, HeaderValue) else None,
        bandwidth=bandwidth[-1].number() if bandwidth else None,
        groups=tuple(f"{entry.key} = {entry.value}" for entry in sections.groups),
        dataset=datasets[0].value if datasets else None,
        n_slabs=n_slabs,
        slab_rows=slab_rows * (n_slabs > 1),
        names_layer=any(
            entry.value.isdecimal() for keys in sections.panels.values() for entry in _dimensions(keys)
        ),
        unusual_axis=next(filter(None, (_unusual_axis(k, n_slabs) for k in sections.panels.values())), None),
    )
    _check_layout(geometry)
    return geometry


def _check_keys(sections: Sections) -> None:
    """Other programs add keys of their own, so an unknown one passes, unless it looks like a slip of the pen."""
    known = [*_REQUIRED, *_OPTIONAL, *sorted(FILE_WIDE)]
    seen = {
        key: entries[-1]
        for keys in (*sections.panels.values(), sections.late_defaults)
        for key, entries in keys.items()
    }
    for key, entry in seen.items():
        letters = sorted(key)
        swapped = [name for name in (*known, *OLD_NAMES) if len(key) > 3 and sorted(name) == letters]
        if key not in known and (
            close := swapped or difflib.get_close_matches(key[:80], [*known, *OLD_NAMES], 1, 0.88)
        ):
            raise entry.error(f"no such key. Did you mean `{close[0]}`?")
        if key in FILE_WIDE - {"clen"}:
            raise entry.error(f"`{key}` belongs to the whole detector. Remove the panel's name.")
    for key, entries in sections.late_defaults.items():
        if key in known:
            raise entries[-1].error(
                "a default reaches only the panels that follow it. Move it above the first one."
            )


def _refuse_what_is_not_modelled(sections: Sections) -> None:
    """Keys that would move every peak, or change every pixel."""
    for entry in sections.file_wide.get("scanv_beamxy", [])[-1:]:
        raise entry.error(
            "the beam centre cannot follow a scan. Correct the frames for it, and remove the line."
        )
    for entry in sections.file_wide.get("photon_energy_scale", [])[-1:]:
        if entry.number() != 1:
            raise entry.error("give `photon_energy` its unit, eV or keV, instead.")
    for keys in sections.panels.values():
        if "adu_bias" in keys and keys["adu_bias"][-1].number():
            raise keys["adu_bias"][-1].error(
                "give the bias as a calibration's pedestal, and remove the line."
            )
        if "rail_direction" in keys and keys["rail_direction"][-1].direction() != (0, 0, 1):
            raise keys["rail_direction"][-1].error(
                "the detector must move along the beam. Give the corners at this distance, and remove the line."
            )


def _header(entry: Entry, units: dict[str, float]) -> HeaderValue | None:
    if not re.match(r"[/A-Za-z]", entry.value):
        return None
    path, _, unit = " ".join(entry.value.split()).partition(" ")
    return HeaderValue(path, entry.factor(unit, units), units is _WAVELENGTH_A)


def _refuse_distances_between_panels(sections: Sections) -> None:
    """Some versions of CrystFEL give a second `clen` to the panels after it, and others to all."""
    starts = [
        min(entry.line for entries in keys.values() for entry in entries if "/" in entry.key)
        for keys in sections.panels.values()
    ]
    for earlier, entry in pairwise(sections.file_wide.get("clen", [])):
        if entry.value != earlier.value and min(starts) < entry.line < max(starts):
            raise entry.error("panels share one camera length. Give each its own `coffset` instead.")


def _distance(sections: Sections) -> float | HeaderValue | None:
    given = [keys["clen"][-1] for keys in (sections.file_wide, *sections.panels.values()) if "clen" in keys]
    if not given:
        return None
    if header := _header(given[0], _LENGTH_MM | {"": 1.0}):
        for entry in given:
            if entry.value != given[0].value:
                raise entry.error("panels share one camera length. Give each its own `coffset` instead.")
        return header
    if len(given) > len(sections.panels):  # Every panel overrules the file's, so that is no camera length.
        del given[0]
    if abs(distance_mm := given[0].quantity(_LENGTH_MM)) > DISTANCE_MM[1]:
        raise given[0].error(f"that is {distance_mm / 1000:g} metres. Write the unit, as in `clen = 120 mm`.")
    return distance_mm


def _photon_energy(keys: Keys) -> float | HeaderValue | None:
    if "electron_voltage" in keys:
        raise keys["electron_voltage"][-1].error("give the electrons' `wavelength` instead.")
    given = [
        (keys[key][-1], units)
        for key, units in (("photon_energy", _ENERGY_EV), ("wavelength", _WAVELENGTH_A))
        if key in keys
    ]
    if not given:
        return None
    entry, units = max(given, key=lambda pair: pair[0].line)
    if header := _header(entry, units):
        return header
    photon_ev = entry.positive(units) if units is _ENERGY_EV else EV_ANGSTROM / entry.positive(units)
    if not PHOTON_EV[0] <= photon_ev <= PHOTON_EV[1]:
        raise entry.error(f"that is a photon energy of {photon_ev:g} eV. Check the unit.")
    return photon_ev


def _extent(keys: Keys, axis: str) -> range:
    low, high = keys[f"min_{axis}"][-1], keys[f"max_{axis}"][-1]
    if high.whole() < low.whole():
        raise high.error(f"this lies below min_{axis}, which is {low.value}.")
    return range(low.whole(), high.whole() + 1)


def _panel(name: str, keys: Keys, file_wide: Keys) -> Panel:
    if missing := [key for key in _REQUIRED if key not in keys]:
        line = max(entry.line for entries in keys.values() for entry in entries)
        raise InputError(
            f"line {line}: panel {name} lacks {', '.join(missing)}. Add `{name}/{missing[0]} = ...`."
        )
    last = {key: entries[-1] for key, entries in keys.items()}

    def numbers(*names: str) -> list[float]:
        return [entry.number() for key in names for entry in keys.get(key, [])]

    pixels_per_m = last["res"].positive()
    if not PIXEL_MM[0] <= 1000 / pixels_per_m <= PIXEL_MM[1]:
        raise last["res"].error("`res` is in pixels a metre: 13333.3 for pixels of 75 micrometres.")
    shifts = (file_wide.get(f"detector_shift_{axis}") for axis in "xy")
    shift_x, shift_y = (
        shift[-1].quantity(_LENGTH_MM) / 1000 * pixels_per_m if shift else 0.0 for shift in shifts
    )
    fs, ss = last["fs"].direction(), last["ss"].direction()
    if abs(fs[0] * ss[1] - fs[1] * ss[0]) < 0.01:
        raise last["ss"].error(f"with fs = {last['fs'].value}, the panel has no area as the beam sees it.")
    scale = max((last[key] for key in ("adu_per_photon", "adu_per_ev") if key in last), default=None)
    return Panel(
        name=name,
        rows=_extent(keys, "ss"),
        columns=_extent(keys, "fs"),
        corner=(last["corner_x"].number() + shift_x, last["corner_y"].number() + shift_y),
        fs=fs,
        ss=ss,
        pixels_per_m=pixels_per_m,
        offset_m=last["coffset"].quantity({"": 1.0, "m": 1.0, "mm": 1e-3}) if "coffset" in last else 0.0,
        ignored="no_index" in last and last["no_index"].switch(),
        masked_edge=last["mask_edge_pixels"].whole() if "mask_edge_pixels" in last else 0,
        bad_values=tuple(numbers("flag_equal")),
        lowest_value=max(numbers("flag_lessthan"), default=-math.inf),
        highest_value=min(numbers("flag_morethan") + numbers("max_adu")[-1:], default=math.inf),
        adu_per_photon=scale.positive() if scale and scale is last.get("adu_per_photon") else None,
        adu_per_ev=scale.positive() if scale and scale is last.get("adu_per_ev") else None,
        masks=tuple(mask for number in range(8) if (mask := _mask(last, f"mask{number}_"))),
        saturation=_source(last, "saturation_map", "saturation_map_file"),
    )


def _source(last: dict[str, Entry], data_key: str, file_key: str) -> MapSource | None:
    data, file = last.get(data_key), last.get(file_key)
    if file and not data:
        raise file.error(f"say where in that file the array is, with `{data_key} = /path`.")
    return MapSource(data.value, file.value if file else None) if data else None


def _mask(last: dict[str, Entry], prefix: str) -> MaskSource | None:
    if (source := _source(last, f"{prefix}data", f"{prefix}file")) is None:
        return None
    good, bad = last.get(f"{prefix}goodbits"), last.get(f"{prefix}badbits")
    return MaskSource(source.dataset, source.file, good.whole() if good else 0, bad.whole() if bad else 0)


def _with_own_distance(panel: Panel, keys: Keys, distance_mm: float) -> Panel:
    """Old files give each panel its own camera length."""
    if "clen" not in keys:
        return panel
    return replace(
        panel, offset_m=panel.offset_m + (keys["clen"][-1].quantity(_LENGTH_MM) - distance_mm) / 1000
    )


def _dimensions(keys: Keys) -> list[Entry]:
    entries = [keys[key][-1] for key in (f"dim{number}" for number in range(16)) if key in keys]
    for entry in entries:
        if entry.value.lower() not in ("%", "ss", "fs") and not any(map(str.isdigit, entry.value)):
            raise entry.error("expected %, ss, fs or a module's number.")
    return entries


def _unusual_axis(keys: Keys, n_slabs: int) -> str | None:
    """The line by which a data file is not (frames, modules or the first channel, rows, columns)."""
    after_rows = False
    for entry in _dimensions(keys):
        if entry.value.lower() in ("ss", "fs"):
            after_rows = True
        elif after_rows or (
            not entry.key.endswith("dim0") if entry.value == "%" else n_slabs == 1 and entry.whole() > 0
        ):
            return f"{entry.key} = {entry.value}"
    return None


def _slab(keys: Keys) -> int:
    dimensions = _dimensions(keys)
    axes = [entry for entry in dimensions if entry.value.lower() in ("ss", "fs")]
    if [entry.value.lower() for entry in axes] == ["fs", "ss"]:
        raise axes[0].error("`ss` must come before `fs`.")
    indices = [entry for entry in dimensions if entry.value != "%" and entry not in axes]
    if len(indices) > 1:
        raise indices[1].error("only one dimension may hold a module's number.")
    return indices[0].whole() if indices else 0


def _bad_region(name: str, keys: Keys, panels: dict[str, Panel]) -> BadPixels | BadArea:
    first = min(entries[0] for entries in keys.values())
    in_lab = bool(keys.keys() & {"min_x", "max_x", "min_y", "max_y"})
    needed = [f"{end}_{axis}" for axis in (("x", "y") if in_lab else ("fs", "ss")) for end in ("min", "max")]
    if missing := [key for key in needed if key not in keys]:
        raise first.error(f"the bad region {name} lacks {', '.join(missing)}.")
    if stray := sorted(keys.keys() - {*needed, "panel"}):
        raise keys[stray[0]][-1].error(f"this bad region takes only {', '.join(needed)} and panel.")
    if in_lab:
        min_x, max_x, min_y, max_y = (keys[key][-1].number() for key in needed)
        for axis, low, high in ("x", min_x, max_x), ("y", min_y, max_y):
            if high < low:
                raise keys[f"max_{axis}"][-1].error(
                    f"this lies below min_{axis}, so nothing would be masked."
                )
        return BadArea(name, (min_x, max_x), (min_y, max_y))
    if "panel" not in keys and len(panels) > 1:
        raise first.error(f"there are several panels, so add `{name}/panel = ...`.")
    named = keys["panel"][-1] if "panel" in keys else first._replace(value=next(iter(panels)))
    if (panel := panels.get(named.value)) is None:
        raise named.error("there is no panel of that name.")
    rows, columns = _common(_extent(keys, "ss"), panel.rows), _common(_extent(keys, "fs"), panel.columns)
    if not rows or not columns:
        raise first.error(
            f"the bad region lies outside panel {panel.name} (rows {panel.rows[0]} to {panel.rows[-1]}, "
            f"columns {panel.columns[0]} to {panel.columns[-1]}). Give it in the coordinates of the whole frame."
        )
    return BadPixels(name, panel.name, rows, columns)


def _common(one: range, other: range) -> range:
    return range(max(one.start, other.start), min(one.stop, other.stop))


def _check_layout(geometry: Geometry) -> None:
    rows, columns = geometry.shape
    if rows * columns > MAX_PIXELS:
        raise InputError(f"its panels span {rows} x {columns} pixels, over the limit of {MAX_PIXELS:,}.")
    areas = [(it.rows.start, it.rows.stop, it.columns.start, it.columns.stop) for it in geometry.panels]
    top, bottom, left, right = np.array(areas).T
    reaches = (top[:, None] < bottom) & (left[:, None] < right)
    for one, other in np.argwhere(np.triu(reaches & reaches.T, 1))[:1]:
        raise InputError(
            f"panels {geometry.panels[one].name} and {geometry.panels[other].name} claim the same pixels. "
            "Give each its own range of min_fs to max_fs and min_ss to max_ss, in one dataset."
        )
