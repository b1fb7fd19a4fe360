"""`beamloop watch`: results as they come."""

import math
from contextlib import suppress
from typing import Annotated

import typer

from beamloop.cli._options import Json, Url, print_json


def watch(
    url: Url = None,
    as_json: Json = False,
    seconds: Annotated[float | None, typer.Option(min=0, help="Stop after this long.")] = None,
) -> None:
    """Show the results and the conditions as they change, until Ctrl-C."""
    from beamloop.api.client.client import connect

    seconds = math.inf if seconds is None else seconds
    with connect(url) as client, suppress(KeyboardInterrupt):
        if as_json:
            for result in client.watch(seconds):
                print_json(result)
        else:
            from rich.console import Console

            from beamloop.cli._live import LiveView

            LiveView(client, Console()).show(seconds)
