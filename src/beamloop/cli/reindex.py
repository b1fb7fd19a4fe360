"""`beamloop reindex`: correct the geometry or the cell, and index earlier epochs again."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, NoReturn

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.cli.steer import (
    EXIT_CODES,
    say_unless_accepted,
    stands_if_interrupted,
    still_accepted,
    unknown_if_interrupted,
)
from beamloop.errors import InputError

if TYPE_CHECKING:
    from beamloop.api.client.client import Client
    from beamloop.model.commands import Reply

_MOST_EPOCHS = 10_000


def reindex(
    geometry: Annotated[Path | None, typer.Option(help="The corrected .geom file.")] = None,
    cell: Annotated[Path | None, typer.Option(help="The corrected .cell or PDB file.")] = None,
    epochs: Annotated[str | None, typer.Option(help="Only these epochs, such as 4,8-12.")] = None,
    energy_from: Annotated[
        Literal["frames", "geometry"] | None,
        typer.Option(help="Whether a frame's own photon energy counts, or that of the geometry or the knob."),
    ] = None,
    wait: Annotated[float, typer.Option(min=0, help="Wait up to this many seconds until all are done.")] = 0,
    url: Url = None,
    as_json: Json = False,
    epoch: Annotated[int | None, typer.Option(min=0, hidden=True)] = None,
    command_id: Annotated[str | None, typer.Option("--id", help="To retry a command, give its id.")] = None,
) -> None:
    """Correct the geometry or the cell from now on, and index the earlier hits again in spare time.

    With neither, earlier epochs get the indexer, geometry and cell that are in force now.
    """
    from beamloop.api.client.client import connect
    from beamloop.science.cell import read_cell
    from beamloop.science.geometry import read_geometry

    if epoch is not None and command_id is None:
        raise InputError(
            "To choose the epochs, write --epochs. --epoch only goes with --id, to retry a command."
        )
    texts = read_geometry(geometry).text() if geometry else None, read_cell(cell).text() if cell else None
    numbers = None if epochs is None else parse_epochs(epochs)
    with connect(url) as client, unknown_if_interrupted(client, command_id, "changed", as_json):
        reply = client.reindex(
            geometry=texts[0],
            cell=texts[1],
            epochs=numbers,
            energy_from=energy_from,
            epoch=epoch,
            id=command_id,
        )
        report_reindexing(client, reply, wait, as_json)


def report_reindexing(
    client: "Client", reply: "Reply", wait: float, as_json: bool, undone: str = "changed"
) -> NoReturn:
    from beamloop.api.wording.wording import epochs_text

    if as_json:
        print_json(reply)
    else:
        say_unless_accepted(client, reply, undone)
    if reply.status == "accepted" and not as_json:
        with still_accepted():
            chosen = client.decision(reply).reindexed
            effect = "It applies from now on, and no epoch is indexed again."
            if chosen:
                effect = f"To be indexed again: {epochs_text(chosen)}."
            print(f"Accepted as command {reply.order}. {effect}")
    if reply.status == "accepted" and wait:
        with stands_if_interrupted():
            results = client.wait_for_reindexing(reply, timeout_s=wait)
        if results and not as_json:
            indexed, hits = sum(it.remote.indexed for it in results), sum(it.edge.hits for it in results)
            print(f"Done: {indexed:,} of their {hits:,} hits are indexed.")
    raise typer.Exit(EXIT_CODES[reply.status])


def parse_epochs(text: str) -> list[int]:
    numbers: list[int] = []
    for part in text.split(","):
        match = re.fullmatch(r"\s*([0-9]{1,7})\s*(?:[-\u2013]\s*([0-9]{1,7})\s*)?", part)
        span = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
        if not 0 < len(span) <= _MOST_EPOCHS:
            raise InputError(f"{part!r} is no epoch or range of epochs. Write them as in 4,8-12.")
        numbers += span
    return numbers
