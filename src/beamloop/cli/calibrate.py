"""`beamloop calibrate`."""

from pathlib import Path
from typing import Annotated, Literal

import typer


def calibrate(
    photon_ev: Annotated[float, typer.Option(help="The photon energy that the frames will be taken at.")],
    darks: Annotated[
        list[Path] | None, typer.Argument(metavar="[DARKS]...", help="Files of dark frames.")
    ] = None,
    pedestal: Annotated[
        list[Path] | None, typer.Option(help="A JUNGFRAU pedestal file, in place of darks.")
    ] = None,
    gain: Annotated[
        list[Path] | None, typer.Option(help="A JUNGFRAU gain file. Repeat for each module.")
    ] = None,
    adu_per_photon: Annotated[
        float | None, typer.Option(help="For a detector with one gain.", min=1e-6)
    ] = None,
    gain_mode: Annotated[
        Literal["normal", "high"] | None,
        typer.Option(help="JUNGFRAU's mode. Default: what the darks record."),
    ] = None,
    geom: Annotated[
        Path | None, typer.Option(help="A geometry that says where the darks' frames lie.")
    ] = None,
    out: Annotated[Path, typer.Option("--out", "-o", help="The file to write.")] = Path("calibration.npz"),
    ignore_field: Annotated[list[str] | None, typer.Option(help="As for `replay`.")] = None,
    storage_cell: Annotated[
        int | None,
        typer.Option(min=0, max=15, help="JUNGFRAU's cell, for pedestals that do not record theirs."),
    ] = None,
) -> None:
    """Make a calibration file from dark frames or pedestal files, and the detector's gain."""
    import numpy as np
    from rich.console import Console
    from rich.progress import track

    from beamloop.adapters.files import open_frames
    from beamloop.adapters.files.jungfrau import (
        frames_in_mode,
        mode_of_darks,
        read_stages,
        require_gains,
        require_mode,
    )
    from beamloop.cli.replay import show_notes
    from beamloop.errors import InputError
    from beamloop.science.calibration import BurstCalibration, Calibration, Jungfrau
    from beamloop.science.geometry import read_geometry
    from beamloop.science.reduction.darks import pedestals_by_slot
    from beamloop.science.reduction.masks import require_enough

    if bool(darks) == bool(pedestal) or bool(gain) == bool(adu_per_photon) or (pedestal and not gain):
        raise InputError("Give dark frames or --pedestal, with --gain; or dark frames with --adu-per-photon.")
    geometry = read_geometry(geom) if geom else None
    # A geometry's maps are for frames that have been corrected.
    files = [
        open_frames(
            path, geometry and geometry.without_maps(), corrections="none", ignored=ignore_field or ()
        )
        for path in darks or ()
    ]
    show_notes(files)
    cells = {cell for file in files for cell in file.storage_cells}
    if len(cells) > 1 and (silent := [file.path for file in files if file.cells is None]):
        raise InputError(
            f"These darks are of several storage cells, but {silent[0]} does not record its own."
        )
    high_gain = mode_of_darks(files, None if gain_mode is None else gain_mode == "high")
    gains = read_stages(gain, high_gain) if gain else None
    if gain and gains is not None:
        require_gains(gains, gain[0])
    if gain and gains is not None and high_gain is not None:
        require_mode(gains, gain[0], high_gain)
    if pedestal:
        by_slot = {0: read_stages(pedestal, high_gain)}
    else:
        console, total = Console(stderr=True), sum(map(len, files))
        by_slot, n_unlike = pedestals_by_slot(
            lambda purpose: track(
                frames_in_mode(files, high_gain), purpose, total, console=console, transient=True
            ),
            stages=3 if gain else 1,
        )
        if n_unlike:
            console.print(
                f"! {n_unlike} frames are far brighter or darker than the others, and are left out."
            )
    pedestals = next(iter(by_slot.values()))
    if gains is None:
        gains = np.full_like(pedestals, (adu_per_photon or 0) * 1000 / max(photon_ev, 1))
    calibration: Calibration
    if len(by_slot) > 1:
        calibration = BurstCalibration(list(by_slot.values()), gains, photon_ev, by_slot)
    elif gain:
        calibration = Jungfrau(pedestals, gains, photon_ev, min(cells, default=storage_cell))
    else:
        calibration = Calibration(pedestals, gains, photon_ev)
    masked = np.isnan(calibration.photons_per_adu()[0])
    require_enough(masked, "This calibration", "Check the darks and the gain.")
    try:
        calibration.save(out)
    except OSError as error:
        raise InputError(f"Cannot write {out}: {error.strerror}. Check the path.") from None
    of_cells = f" in {len(by_slot)} storage cells" if len(by_slot) > 1 else ""
    size = f"{masked.shape[0]} x {masked.shape[1]} pixels{of_cells}"
    print(f"Wrote {out} for {size}, of which {masked.sum():,} are masked.")
