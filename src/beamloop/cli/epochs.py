"""`beamloop epochs`: every setting so far."""

from typing import Annotated

import typer

from beamloop.cli._options import Json, Url, print_json


def epochs(
    url: Url = None,
    as_json: Json = False,
    last: Annotated[int | None, typer.Option(min=1, help="Only the newest epochs.")] = None,
) -> None:
    """List the epochs, with their settings, yields and verdicts."""
    from beamloop.api.client import connect

    with connect(url) as client:
        results = client.epochs(last=last)
    if as_json:
        print_json(results)
    else:
        from beamloop.cli._render import EpochTable, show

        show(EpochTable(results))
