"""`beamloop leave-out`: keep a bad stretch out of `quality`, `enough` and the exported data sets."""

import re
from typing import Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.cli.reindex import parse_epochs
from beamloop.errors import InputError


def leave_out(
    note: Annotated[str, typer.Argument(help='Why, such as "nozzle clogged".')] = "",
    epochs: Annotated[str | None, typer.Option(help="Such as 8, or 4,8-12.")] = None,
    seconds: Annotated[str | None, typer.Option(help="Only these of one epoch, such as 30-75.")] = None,
    take_back: Annotated[
        int | None, typer.Option(min=1, help="Count the stretch with this number again.")
    ] = None,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Leave a stretch out of its data set, or take that back. Without arguments, list those that are left out."""
    from beamloop.api.client.client import connect

    if (note or epochs or seconds is not None) and (take_back or not (note and epochs)):
        raise InputError('Give a note with epochs, as in "nozzle clogged" --epochs 8, or --take-back alone.')
    span = re.fullmatch(r"([0-9]+\.?[0-9]*)-([0-9]+\.?[0-9]*)", seconds or "")
    if seconds is not None and not span:
        raise InputError(f"{seconds!r} is no range of seconds. Write it as in 30-75.")
    with connect(url) as client:
        if epochs:
            shown = [
                client.leave_out(
                    parse_epochs(epochs), note, (float(span[1]), float(span[2])) if span else None
                )
            ]
        elif take_back:
            shown = [client.take_back(take_back)]
        elif not (shown := [it for it in client.exclusions() if not it.taken_back]) and not as_json:
            print("Nothing is left out.")
    for it in shown:
        if as_json:
            print_json(it)
            continue
        print(f"Stretch {it.number} {'counts again' if it.taken_back else 'is left out'}: {it.note!r}")
        for epoch, (first, end) in it.frames.items():
            print(f"  Epoch {epoch}, frames {first:,} to {end - 1:,}")
