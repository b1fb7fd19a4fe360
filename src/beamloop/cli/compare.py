"""`beamloop compare`: a verdict between any two epochs."""

from typing import Annotated

import typer

from beamloop.cli._options import Json, Url, print_json


def compare(
    a: Annotated[int, typer.Argument(min=0, help="The epoch to compare against.")],
    b: Annotated[int, typer.Argument(min=0, help="The epoch to judge.")],
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Say whether going from epoch A to epoch B helps."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        result = client.compare(a, b)
        if as_json:
            print_json(result)
        else:
            from beamloop.cli._render import result_view, show
            from beamloop.cli._user_metrics import fetch

            show(result_view(result, client.epoch(a), fetch(client, a, b)))
