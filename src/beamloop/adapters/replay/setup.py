"""Writes the folder of a replay's cluster. Whatever is wrong with the input shows here, before any process starts."""

import os
import shlex
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from beamloop.adapters.files import FrameFile, open_frames
from beamloop.adapters.files.frame_file import Corrections
from beamloop.adapters.files.jungfrau import modes_in, require_cells, require_mode
from beamloop.adapters.replay.headers import (
    cropped,
    own_geometry,
    with_distance,
    with_limits_applied,
    with_photon_energy,
    with_scale,
)
from beamloop.adapters.replay.values import declared_for, parse_places, with_values
from beamloop.config.cluster import Cluster, Role
from beamloop.config.detector import DetectorConfig, Thresholds
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.errors import InputError
from beamloop.science.calibration import Calibration, read_calibration
from beamloop.science.cell import read_cell
from beamloop.science.geometry import Geometry, read_geometry
from beamloop.science.jungfrau_settings import misfit

RATE_HZ = 100.0  # Files have no pace. This only sets how many frames make a time slice.
RESEND_WINDOW_S = 120.0
_FRAMES_A_WORKER = 200


@dataclass(frozen=True)
class Request:
    files: Sequence[Path]
    cell: Path | None
    geometry: Path | None = None
    distance_mm: float | None = None
    photon_ev: float | None = None
    calibration: Path | None = None
    mask: Path | None = None
    thresholds: Thresholds | None = None
    skip_absent: bool = False
    adu_per_photon: float | None = None
    ignored_fields: Sequence[str] = ()
    values: Sequence[str] = ()  # Each is NAME=/path/of/a/dataset.


def prepare(request: Request, folder: Path) -> tuple[Path, list[FrameFile]]:
    """The cluster file, and the files to send."""
    cell = read_cell(request.cell) if request.cell else None
    given = (
        read_geometry(request.geometry, request.distance_mm, request.photon_ev) if request.geometry else None
    )
    corrections: Corrections = (
        "none" if request.calibration else "offset" if request.adu_per_photon else "all"
    )
    read = partial(
        open_frames,
        geometry=given,
        skip_absent=request.skip_absent,
        corrections=corrections,
        ignored=request.ignored_fields,
    )
    places = parse_places(request.values)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        files = list(threads.map(lambda path: with_values(read(path), places, given), request.files))
    if (geometry := given) is None:
        geometry = own_geometry(files).supplied(request.distance_mm, request.photon_ev)
        files = [cropped(file, geometry.shape) for file in files]
    _require_stages(files, request.calibration)
    geometry, files = with_limits_applied(geometry, files)
    if not request.calibration:
        geometry, files = with_scale(geometry, files, request.adu_per_photon, stated=bool(given))
    elif request.adu_per_photon:
        raise InputError("--calibration and --adu-per-photon both give the scale. Leave one out.")
    geometry, files = with_photon_energy(with_distance(geometry, files), files)
    geometry.require_complete()
    if request.calibration:
        require_cells(files, constants := read_calibration(request.calibration))
        for mode in modes_in(files) if constants.stages == 3 else ():
            require_mode(constants.gain, request.calibration, mode)
    n_frames = sum(map(len, files))

    (folder / "detector.geom").write_text(geometry.without_maps(only_in_data_files=True).text(), "utf-8")
    if cell:
        (folder / "sample.cell").write_text(cell.text())
    calibration = (
        request.calibration.resolve() if request.calibration else _scale_from(geometry, files, folder)
    )
    thresholds, addresses = request.thresholds or Thresholds(), free_addresses()
    workers = min(1 + n_frames // _FRAMES_A_WORKER, max(1, len(os.sched_getaffinity(0)) // 4))
    counts: dict[Role, int] = {"worker": workers}
    cluster = Cluster(
        detector=DetectorConfig(
            "detector.geom",
            RATE_HZ,
            calibration=str(calibration) if calibration else None,
            mask=str(request.mask.resolve()) if request.mask else None,
            min_peaks=thresholds.min_peaks,
            false_peaks=thresholds.false_peaks,
            lone_pixels=thresholds.lone_pixels,
            resend_window_s=RESEND_WINDOW_S,
        ),
        instrument=InstrumentConfig(counter=next(addresses), counter_lag_s=0.0),
        indexing=IndexingConfig("sample.cell" if cell else None, at_hutch=False),
        node=local_nodes(counts, addresses),
        values=declared_for(files),
    )
    write_cluster(cluster, folder / "cluster.toml")
    return folder / "cluster.toml", files


def _require_stages(files: list[FrameFile], calibration: Path | None) -> None:
    recorded = {settings: file for file in files for settings in file.settings}
    constants = read_calibration(calibration) if recorded and calibration else None
    for settings, file in recorded.items():
        if cause := misfit(settings, constants):
            raise InputError(f"Cannot use the frames of {file.path}. {cause}")
    raw = next((file for file in files if file.sign_of_stages), None)
    if raw and not (calibration and read_calibration(calibration).stages == 3):
        field = shlex.quote(raw.sign_of_stages.rpartition("/")[2])
        raise InputError(
            f"`{raw.sign_of_stages}` in {raw.path} shows that its frames are raw values of three gain stages. Give a "
            f"--calibration of three stages, or --ignore-field {field} if they are corrected already."
        )


def _scale_from(geometry: Geometry, files: list[FrameFile], folder: Path) -> Path | None:
    """A calibration for frames that are corrected already, but not in photons, as the geometry says."""
    if not geometry.scales_files:
        return None
    if any(panel.adu_per_ev == 1 for panel in geometry.panels) and files[0].stores_integers:
        raise InputError(
            "The geometry says `adu_per_eV = 1`, the placeholder of CrystFEL's example, which would divide these "
            "whole numbers by thousands. Write `adu_per_photon = 1` for counts, or the true value for a photon."
        )
    photon_ev = geometry.photon_ev or 0.0
    gain = geometry.adu_per_photon() * 1000 / photon_ev
    per_photon = not any(panel.adu_per_ev for panel in geometry.panels)
    Calibration(np.zeros_like(gain), gain, photon_ev, per_photon).save(folder / "calibration.npz")
    return Path("calibration.npz")
