"""`beamloop quality`: the figures of a data set's merged intensities."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.errors import InputError

if TYPE_CHECKING:
    from beamloop.api.wording.quality_wording import WordedMerge


def quality(
    epoch: Annotated[
        int | None, typer.Option(min=0, help="Any epoch of the data set. Default: the current one.")
    ] = None,
    tag: Annotated[str, typer.Option(help="Only this tag. Default: all frames.")] = "",
    space_group: Annotated[str, typer.Option(help="Such as P43212. Default: that of the cell file.")] = "",
    resolution: Annotated[
        float | None, typer.Option(help="Where the shells end, in angstrom. Default: as far as is measured.")
    ] = None,
    mtz: Annotated[Path | None, typer.Option(help="Also write the merged intensities to this file.")] = None,
    wait: Annotated[
        float, typer.Option(min=0, help="The most seconds to wait for the crystals that are indexed by now.")
    ] = 60,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Say how good this sample's merged data are: CC1/2, Rsplit and I/sigma in each resolution shell."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        number = client.current().epoch if epoch is None else epoch
        answer = client.quality(
            number, wait_s=wait, tag=tag, space_group=space_group, resolution_a=resolution
        )
        (print_json if as_json else _show)(answer)
        if answer.figures is None:
            raise typer.Exit(1)
        if mtz:
            content = client.mtz(
                number, wait_s=max(wait, 10), tag=tag, space_group=space_group, least_frames=answer.integrated
            )
            try:
                mtz.write_bytes(content)
            except OSError as error:
                raise InputError(f"Cannot write {mtz}: {error.strerror}.") from None


def _show(answer: "WordedMerge") -> None:
    from rich import box
    from rich.table import Column, Table

    from beamloop.cli._render import plain, show

    sample = "This sample" if answer.sample is None else f"Sample {answer.sample}"
    words = f"{answer.answer} {answer.headline}".lstrip()
    show(plain(f"{sample}{f', tag {answer.aim.tag}' * bool(answer.aim.tag)}: {words}", "bold"))
    if figures := answer.figures:
        names = "Shell (Å)", "Reflections", "Complete", "Multiplicity", "CC1/2", "Rsplit", "I/sigma"
        table = Table(*(Column(name, justify="right") for name in names), box=box.SIMPLE_HEAD)
        for shell in (*figures.shells, figures.overall):
            low = "∞" if shell.d_max_a is None else f"{shell.d_max_a:.2f}"
            measured = (shell.cc_half, ".3f"), (shell.r_split, ".1%"), (shell.i_over_sigma, ".1f")
            table.add_row(
                "All" if shell is figures.overall else f"{low} to {shell.d_min_a:.2f}",
                f"{shell.reflections:,}",
                f"{shell.completeness:.1%}",
                f"{shell.multiplicity:,.1f}",
                *("-" if value is None else format(value, style) for value, style in measured),
            )
        show(table)
    for note in answer.notes:
        show(plain(note))
