"""`beamloop note`."""

from typing import Annotated

import typer

from beamloop.cli._options import Url


def note(
    words: Annotated[list[str], typer.Argument(metavar="TEXT...", help="Such as: new nozzle, 75 um")],
    url: Url = None,
) -> None:
    """Add a note to the logbook. It moves nothing, and ends no trial."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        client.note(" ".join(words))
    print("The note is saved.")
