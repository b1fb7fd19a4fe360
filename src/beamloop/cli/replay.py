"""`beamloop replay`."""

import logging
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Out, cluster_folder, print_json

if TYPE_CHECKING:
    from beamloop.adapters.files import FrameFile
    from beamloop.adapters.replay.report import FrameReport
    from beamloop.model.results import Result

_MOST_FRAMES_LISTED = 40
_MOST_NOTES = 10


def replay(
    files: Annotated[
        list[Path],
        typer.Argument(metavar="FILE...", help="CBF or CXI files, or masters of NXmx or slsReceiver."),
    ],
    cell: Annotated[Path | None, typer.Option(help="A CrystFEL cell or PDB file. Default: find it.")] = None,
    geom: Annotated[Path | None, typer.Option(help="A CrystFEL geometry. Default: the files' own.")] = None,
    distance_mm: Annotated[float | None, typer.Option(help="In place of the geometry's.")] = None,
    photon_ev: Annotated[float | None, typer.Option(help="In place of the geometry's.")] = None,
    adu_per_photon: Annotated[
        float | None, typer.Option(help="In place of the geometry's.", min=1e-6)
    ] = None,
    calibration: Annotated[
        Path | None, typer.Option(help="From `beamloop calibrate`, unless pixels are photon counts.")
    ] = None,
    mask: Annotated[Path | None, typer.Option(help="An .npy that is true for bad pixels.")] = None,
    min_peaks: Annotated[int, typer.Option(help="A frame with this many peaks is a hit.")] = 12,
    lone_pixels: Annotated[bool, typer.Option("--lone-pixels", help="One pixel can be a peak.")] = False,
    skip_absent: Annotated[
        bool, typer.Option("--skip-absent", help="Go on without a master's files that are absent.")
    ] = False,
    out: Out = None,
    as_json: Json = False,
    ignore_field: Annotated[
        list[str] | None, typer.Option(help="Do without the files' field of this name, such as flatfield.")
    ] = None,
    value: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME=/PATH", help="Take each shot's value, or its `monitor`, from this dataset."
        ),
    ] = None,
) -> None:
    """Send recorded frames through a whole cluster on this machine, and show what became of them."""
    from msgspec.structs import replace
    from rich.console import Console

    from beamloop.adapters.replay import run, setup
    from beamloop.adapters.replay.report import frame_reports
    from beamloop.config.detector import Thresholds
    from beamloop.config.file import read_cluster
    from beamloop.deploy.process import run_to_end
    from beamloop.net.one_disk import ONE_DISK

    thresholds = Thresholds(min_peaks, min(0.05, min_peaks / 4), lone_pixels)
    request = setup.Request(
        files,
        cell,
        geom,
        distance_mm,
        photon_ev,
        calibration,
        mask,
        thresholds,
        skip_absent,
        adu_per_photon,
        ignore_field or (),
        value or (),
    )

    async def play() -> "Result":
        logging.getLogger("beamloop.deploy").setLevel(
            logging.WARNING
        )  # A node that fails is named at the end.
        result = await run.replay(cluster_file, opened, status.update)
        # The frames are still in the user's files, so it does not matter where their copies lie.
        return replace(
            result, warnings=tuple(text for text in result.warnings if not text.startswith(ONE_DISK))
        )

    with cluster_folder(out, "replay") as folder:
        with Console(stderr=True).status("Reading the files' headers") as status:
            cluster_file, opened = setup.prepare(request, folder)
            show_notes(opened)
            result = run_to_end("replay", play)
        reports = list(frame_reports(read_cluster(cluster_file), opened))
    if as_json:
        for document in (*reports, result):
            print_json(document)
    else:
        _show(reports, result)


def show_notes(files: "list[FrameFile]") -> None:
    notes = [note for file in files for note in file.notes]
    for note in notes[:_MOST_NOTES]:
        print(f"! {note}", file=sys.stderr)
    if len(notes) > _MOST_NOTES:
        print(f"! There are {len(notes) - _MOST_NOTES:,} more such notes.", file=sys.stderr)


def _show(reports: "list[FrameReport]", result: "Result") -> None:
    from rich import box
    from rich.table import Table

    from beamloop.advice.wording import without_instructions
    from beamloop.cli._render import plain, show

    table = Table(
        "file", "frame", "peaks", "outcome", "cell (angstrom, degrees)", "resolution", box=box.SIMPLE_HEAD
    )
    for report in reports[:_MOST_FRAMES_LISTED]:
        table.add_row(
            plain(Path(report.file).name),
            str(report.event),
            str(report.n_peaks),
            "indexed" if report.crystals else "hit" if report.hit else "blank",
            "\n".join(" ".join(f"{value:.1f}" for value in crystal.cell) for crystal in report.crystals),
            "\n".join(f"{crystal.resolution_a:.2f}" for crystal in report.crystals),
        )
    if len(reports) > _MOST_FRAMES_LISTED:
        table.caption = f"and {len(reports) - _MOST_FRAMES_LISTED:,} more, which --json lists"
    show(table)
    print(
        f"{result.edge.coverage.included:,} frames, {result.edge.hits:,} hits, {result.remote.indexed:,} indexed."
    )
    if result.advice and result.advice.cell and result.indexing.version:
        show(plain(f"The cell was found in the hits: {result.cell}. {result.advice.summary}"))
        if result.advice.offer and result.advice.offer.shift_mm:
            print("The geometry was corrected for that before the hits were indexed.")
    for warning in result.warnings:
        show(plain(f"! {without_instructions(warning)}", "bold yellow"))
