"""`beamloop export`."""

import os
import shlex
import shutil
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from beamloop.cli._options import Experiment


def export(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    out: Annotated[Path, typer.Option("--out", "-o", help="The folder to write into.")] = Path("export"),
    epoch: Annotated[list[int] | None, typer.Option(help="Only this epoch. May be repeated.")] = None,
    run: Annotated[int | None, typer.Option(help="Only the epochs of this run.")] = None,
    pixels: Annotated[bool, typer.Option(help="Whether to write the CXI files.")] = True,
    experiment: Experiment = None,
    without: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NODE", help="Succeed though this edge or archive node is silent. May be repeated."
        ),
    ] = None,
    file_format: Annotated[
        str, typer.Option("--format", metavar="cxi|nxmx", help="With nxmx, add masters that DIALS reads.")
    ] = "cxi",
    sensor: Annotated[
        str | None,
        typer.Option(metavar="Si:0.45", help="For NXmx: the sensor's material and thickness in mm."),
    ] = None,
    near_misses: Annotated[
        bool, typer.Option("--near-misses", help="Also write the frames that thresholds or masks rejected.")
    ] = False,
    follow: Annotated[
        bool,
        typer.Option("--follow", help="Keep running, and close a part with the new hits again and again."),
    ] = False,
    every: Annotated[
        float, typer.Option(min=1, max=86_400, help="With --follow: seconds between parts.")
    ] = 10,
    on_part: Annotated[
        str, typer.Option(metavar="COMMAND", help="With --follow: run this for each part. {} is its folder.")
    ] = "",
) -> None:
    """Write each data set's files for CrystFEL or DIALS, a table of the epochs, and a shift report.

    Run it again to resume. Run it on several machines at once, into one shared folder, to divide the work.
    """
    # Before numpy is loaded. Its idle threads would spin for half a second on every core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from beamloop.adapters.export.nxmx import parse_sensor
    from beamloop.adapters.export.part_export import WITHOUT_PIXELS
    from beamloop.adapters.export.render import DISPUTED, TRANSITIONS, UNPLACED
    from beamloop.adapters.export.run import NEAR_MISSES, export_near_misses
    from beamloop.adapters.export.run import export as export_all
    from beamloop.adapters.parts import NO_EPOCH
    from beamloop.cli._progress import showing_progress
    from beamloop.deploy.process import keep_freed_memory, run_to_end
    from beamloop.errors import InputError

    if file_format not in ("cxi", "nxmx"):
        raise InputError(f"There is no format {file_format!r}. Give --format cxi or --format nxmx.")
    nxmx, its_sensor = file_format == "nxmx", None if sensor is None else parse_sensor(sensor)
    if nxmx and not pixels:
        raise InputError("NXmx masters need the pixels. Leave out --no-pixels.")
    if near_misses and not pixels:
        raise InputError("Near misses are written with their pixels. Leave out --no-pixels.")
    if its_sensor and not nxmx:
        raise InputError("Only NXmx masters name the sensor. Add --format nxmx.")
    keep_freed_memory()
    if follow or on_part:
        if not follow or epoch or run is not None or not pixels or without or nxmx or near_misses:
            raise InputError(
                "--follow writes every hit as CXI, and takes only --out, --every, --on-part and --experiment."
            )
        _follow(cluster_file, out, experiment, every, on_part)
        return
    with showing_progress("") as progress:
        (
            hits,
            transitions,
            unplaced,
            without_geometry,
            unpublished,
            by_others,
            tables_kept,
            not_read,
            disputed,
            without_pixels,
            data_sets,
            other_pasts,
        ) = run_to_end(
            "export",
            lambda: export_all(
                cluster_file,
                out,
                epoch or (),
                run,
                pixels,
                progress,
                experiment,
                without or (),
                nxmx,
                its_sensor,
            ),
        )
        if near_misses:
            n_near_misses = run_to_end(
                "export",
                lambda: export_near_misses(
                    cluster_file, out, epoch or (), run, progress, experiment, without or ()
                ),
            )
    epochs = f"epoch {min(hits)}" if len(hits) == 1 else f"{len(hits)} epochs"
    tables = "" if tables_kept else ", epochs.csv and report.html"
    print(f"Wrote {sum(hits.values()):,} hits of {epochs}{tables} into {out}")
    if near_misses:
        print(f"Wrote {n_near_misses:,} near misses into {out / NEAR_MISSES}")
    if data_sets:
        place = data_sets[0] if len(data_sets) == 1 else data_sets[0].parent
        print(f"The lists and commands of each data set are in {place}")
    for name in not_read:
        print(f"{name} did not answer, so the files lack any hits that only it holds.")
    if tables_kept:
        print(
            "Kept epochs.csv and report.html as they were, since they have figures that the results now lack."
        )
    if transitions:
        print(f"Wrote {sum(transitions.values()):,} hits from transitions into {out / TRANSITIONS}")
    if unplaced:
        unknown = "" if other_pasts else ", so that their setting is unknown,"
        print(f"Wrote {unplaced:,} hits that lie in no epoch{unknown} into {out / UNPLACED}")
    for place, count in other_pasts.items():
        print(
            f"{count:,} hits are newer than a backup that was put back. They are also under their settings in {place}"
        )
    if disputed:
        these = f"{disputed:,} hits that share their numbers with other frames"
        print(
            f"Wrote {these} into {out / DISPUTED}"
            if pixels
            else f"Left out {these}. Export with pixels to get them."
        )
    if by_others:
        print(f"Of these, {by_others:,} were there already, or came from another export into this folder.")
    if without_pixels:
        print(
            f"Left out {without_pixels:,} hits whose pixels are not saved. {out / WITHOUT_PIXELS} lists them."
        )
    if unpublished and not tables_kept:
        print(f"{len(unpublished)} epochs from epoch {unpublished[0]} on have no result, and so no figures.")
    if pixels:
        if steady := [str(number) for number in without_geometry if number in hits]:
            print(
                f"These epochs have no possible distance, and so no geometry or stream: {', '.join(steady)}."
            )
        return
    if NO_EPOCH in without_geometry:
        print("Left out the hits that lie in no epoch. Export with pixels to get them.")
    if left_out := [number for number in without_geometry if number != NO_EPOCH]:
        print(
            f"Left out {len(left_out)} epochs, such as epoch {left_out[0]}, that no one geometry fits. "
            "Export with pixels to get their hits."
        )


def _follow(cluster_file: Path, out: Path, experiment: str | None, every_s: float, on_part: str) -> None:
    from beamloop.adapters.export.follow import Following, follow
    from beamloop.deploy.process import run_to_end
    from beamloop.errors import InputError

    try:
        command = shlex.split(on_part)
    except ValueError as error:
        raise InputError(f"Cannot read --on-part: {error}.") from None
    if command and not shutil.which(command[0]):
        raise InputError(f"--on-part names {command[0]}, which is no program here.")
    how, say = Following(every_s, command), partial(print, flush=True)
    count = run_to_end("export", lambda: follow(cluster_file, out, experiment, how, say))
    print(f"The cluster is not running, and all its hits are in {out / 'parts'}, up to part {count}")
