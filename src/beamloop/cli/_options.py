"""Options and output that the scientist's commands share."""

from typing import Annotated

import msgspec
import typer

from beamloop.config.api import DEFAULT_URL

Url = Annotated[
    str | None,
    typer.Option(
        "--url",
        help=f"The API's address, or several with commas between. Default: BEAMLOOP_URL, or {DEFAULT_URL}.",
    ),
]
Json = Annotated[bool, typer.Option("--json", help="Print JSON, one value a line.")]


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)
