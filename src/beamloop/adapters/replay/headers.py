"""What a replay takes from its files' headers, where the user's geometry and options are silent."""

from dataclasses import replace

import numpy as np

from beamloop.adapters.files import FrameFile
from beamloop.adapters.files.frame_file import flagged
from beamloop.adapters.files.headers import Header
from beamloop.errors import InputError
from beamloop.science.geometry import Geometry, parse_geometry
from beamloop.science.reduction.masks import ValueLimits, counts_are_signed
from beamloop.science.reduction.photons import Array

_SAME_PLACE_MM = 0.1
_BELOW_ANY_COUNT = -(2.0**30)
_SAME_SCALE = 0.1  # A geometry's scale may differ from a file's by this share.


def own_geometry(files: list[FrameFile]) -> Geometry:
    """The one geometry that all these files describe, without a distance or a photon energy."""
    first, first_corners = None, np.zeros(0)
    for file in files:
        try:
            geometry = file.own_geometry()
            first = first or parse_geometry(geometry.text())
        except InputError as error:
            raise InputError(f"{file.path} cannot stand in for a geometry. {error} Give --geom.") from None
        corners = _corners_mm(geometry)
        if not first_corners.size:
            first_corners = corners
        elif corners.shape != first_corners.shape or abs(corners - first_corners).max() > _SAME_PLACE_MM:
            raise InputError(
                f"{files[0].path} and {file.path} give different detectors or beam centres. "
                "Replay each on its own, or give --geom."
            )
    if first is None:
        raise InputError("Give at least one file of frames.")
    return first


def with_scale(
    geometry: Geometry, files: list[FrameFile], option: float | None, *, stated: bool
) -> tuple[Geometry, list[FrameFile]]:
    """The option's scale, or else that of a geometry that the user has `stated`, or else the files' own.

    A counter's pixels are photons, whatever the `adu_per_eV` that CrystFEL wants for its error estimates.
    """
    counted = all(file.counts_photons for file in files)
    if not option and stated and counted and any(panel.adu_per_ev for panel in geometry.panels):
        note = f"{files[0].path} is of a photon counter, so the geometry's adu_per_eV is not applied."
        files = [replace(files[0], notes=(*files[0].notes, note)), *files[1:]]
    elif not option and stated and any(panel.adu_per_photon or panel.adu_per_ev for panel in geometry.panels):
        _require_same_scale(geometry, files)
        return geometry, files
    scale = option or _own_scale(files)
    panels = (replace(panel, adu_per_photon=scale, adu_per_ev=None) for panel in geometry.panels)
    return replace(geometry, panels=tuple(panels)), files


def _require_same_scale(geometry: Geometry, files: list[FrameFile]) -> None:
    """A geometry is often copied from another beam time, and says that pixels are photons though these are not."""
    doubted = next((file for file in files if file.sign_of_other_units and file.adu_per_photon > 0), None)
    if doubted is None:
        return
    photon_ev = geometry.photon_ev or float(np.nanmedian(doubted.photon_ev))
    stated = float(np.median([panel.adu_of_a_photon(photon_ev) for panel in geometry.panels]))
    if abs(stated / doubted.adu_per_photon - 1) > _SAME_SCALE:
        raise InputError(
            f"The geometry says that a photon has the value {stated:.4g}, but in {doubted.path} it has "
            f"{doubted.adu_per_photon:.4g} ({doubted.sign_of_other_units}). Remove the scale from the geometry, or "
            "give the right one as --adu-per-photon."
        )


def _own_scale(files: list[FrameFile]) -> float:
    """The value of one photon. Taken for photons, the noise of an integrating detector would make hits."""
    scale = files[0].adu_per_photon
    # NaN is not even close to itself. A scale that follows from the photon energy jitters with it.
    unlike = (
        file for file in files if not np.isclose(file.adu_per_photon, scale, 0.02) or _scale_varies(file)
    )
    if doubted := next(unlike, None):
        sign = f" ({doubted.sign_of_other_units})" if doubted.sign_of_other_units else ""
        raise InputError(
            f"The pixels of {doubted.path} are not photon counts{sign}, and the headers give no single scale. "
            "Give --adu-per-photon, --calibration, or --geom with `adu_per_photon` or `adu_per_eV`."
        )
    return scale


def _scale_varies(file: FrameFile) -> bool:
    """Whether its values are energies, and its frames' photon energies differ by more than the beam's jitter."""
    known_ev = file.photon_ev[np.isfinite(file.photon_ev)]
    if not (file.sign_of_other_units and len(known_ev)):
        return False
    low, high = np.quantile(known_ev, [0.01, 0.99])
    return bool(high - low > _SAME_SCALE * high)


def with_limits_applied(geometry: Geometry, files: list[FrameFile]) -> tuple[Geometry, list[FrameFile]]:
    """A geometry's value flags and saturation maps speak of stored values, so rescaled ones must not meet them."""
    if not any(file.is_rescaled for file in files):
        return geometry, files
    limits = ValueLimits(geometry)

    def limited(file: FrameFile) -> FrameFile:
        return replace(file, frames=lambda: (flagged(it, limits.failing(it)) for it in file.frames()))

    lowest = _BELOW_ANY_COUNT if counts_are_signed(geometry) else -np.inf
    panels = tuple(
        replace(it, bad_values=(), lowest_value=lowest, highest_value=np.inf, saturation=None)
        for it in geometry.panels
    )
    return replace(geometry, panels=panels), [it if it.is_rescaled else limited(it) for it in files]


def cropped(file: FrameFile, shape: tuple[int, int]) -> FrameFile:
    """A file's own modules need not reach to the last row and column of its frames."""
    return replace(file, frames=lambda: (frame[: shape[0], : shape[1]] for frame in file.frames()))


def with_distance(geometry: Geometry, files: list[FrameFile]) -> Geometry:
    if geometry.distance_mm is not None:
        return geometry
    if doubted := next((file for file in files if np.isnan(file.distance_mm).any()), None):
        raise InputError(
            f"{doubted.path} gives no camera length. {doubted.distance.doubt} "
            "Give --distance-mm, or --geom with a line such as `clen = 120 mm`."
        )
    distances_mm = np.concatenate([file.distance_mm for file in files])
    if np.ptp(distances_mm) > _SAME_PLACE_MM:
        raise InputError(
            f"These frames were taken at distances from {distances_mm.min():g} to {distances_mm.max():g} mm. "
            "Replay each distance on its own."
        )
    return geometry.supplied(distance_mm=float(np.median(distances_mm)))


def with_photon_energy(geometry: Geometry, files: list[FrameFile]) -> tuple[Geometry, list[FrameFile]]:
    """A frame whose own energy is NaN gets the geometry's, which is the user's or the median of the others."""
    if geometry.photon_ev is not None:
        return geometry, [replace(file, photon_energy=Header(np.array([np.nan]))) for file in files]
    energies_ev = np.concatenate([file.photon_ev for file in files])
    if np.isnan(energies_ev).all():
        raise InputError(
            f"{files[0].path} gives no photon energy. {files[0].photon_energy.doubt} "
            "Give --photon-ev, or --geom with a line such as `photon_energy = 9500 eV`."
        )
    usual_ev = float(np.nanmedian(energies_ev))

    def noted(file: FrameFile) -> FrameFile:
        if not (count := int(np.isnan(file.photon_ev).sum())):
            return file
        note = (
            f"{file.path} gives no photon energy for {count:,} of its {len(file):,} frames. "
            f"{file.photon_energy.doubt} They get the others' median, {usual_ev:.0f} eV."
        )
        return replace(file, notes=(*file.notes, note))

    return geometry.supplied(photon_ev=usual_ev), list(map(noted, files))


def _corners_mm(geometry: Geometry) -> Array:
    """Three corners of each panel, across the beam."""
    places = [
        (panel.columns[column], panel.rows[row], number)
        for number, panel in enumerate(geometry.panels)
        for column, row in ((0, 0), (-1, 0), (0, -1))
    ]
    return geometry.xy_mm(*np.transpose(places))
