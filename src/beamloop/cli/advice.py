"""`beamloop advice`: what is wrong with the geometry or the cell, and its correction."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.cli.reindex import report_reindexing
from beamloop.cli.steer import unknown_if_interrupted
from beamloop.errors import InputError

if TYPE_CHECKING:
    from beamloop.model.results import Advice

WAIT_FOR_ADVICE_S = 30.0


def advice(
    epoch: Annotated[int | None, typer.Argument(min=0, help="Default: the current one.")] = None,
    apply: Annotated[
        bool, typer.Option("--apply", help="Accept the offer, and index the epochs with this fault again.")
    ] = False,
    save_cell: Annotated[
        Path | None, typer.Option(dir_okay=False, help="Write a cell that was found to this new file.")
    ] = None,
    form: Annotated[int, typer.Option(min=1, help="Which of the cells that were found to save.")] = 1,
    wait: Annotated[
        float, typer.Option(min=0, help="With --apply: wait this many seconds until it is done.")
    ] = 0,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Check the beam centre, the distance and the unit cell against the hits. --apply corrects them."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        found = client.advice(epoch, timeout_s=WAIT_FOR_ADVICE_S)
        if not as_json:
            _show(found, applying=apply)
        elif not apply:
            print_json(found)
        if save_cell:
            _save(found, form, save_cell)
        if apply:
            with unknown_if_interrupted(client, None, "applied", as_json):
                report_reindexing(client, client.accept(found), wait, as_json, "applied")


def _show(found: "Advice", *, applying: bool) -> None:
    from beamloop.advice.wording import without_instructions
    from beamloop.cli._render import plain, show

    show(plain(found.summary))
    for warning in found.warnings:
        show(plain(f"! {without_instructions(warning) if applying else warning}", "bold yellow"))


def _save(found: "Advice", form: int, path: Path) -> None:
    forms = [*filter(None, [found.cell]), *found.other_forms]
    if form > len(forms):
        raise InputError(
            f"There is no cell {form} to save: {len(forms)} were found besides any that was given."
        )
    try:
        with path.open("x") as file:
            file.write(forms[form - 1].file)
    except OSError as error:
        raise InputError(f"Cannot write {path}: {error.strerror}. Choose another name.") from None
    typer.echo(f"Wrote {forms[form - 1].cell} to {path}.", err=True)
