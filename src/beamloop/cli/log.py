"""`beamloop log`."""

from typing import Annotated

import typer

from beamloop.cli._options import Json, Url, print_json

_STYLES = {"note": "bold", "change": "", "condition": "yellow"}


def log(
    last: Annotated[int, typer.Option(min=0, help="How many entries to show. 0 shows all.")] = 50,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Show the logbook: notes, who changed what and why, and what went wrong."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        entries = client.logbook(last)
    if as_json:
        for entry in entries:
            print_json(entry)
        return
    from rich.console import Console
    from rich.text import Text

    from beamloop.api.wording.wording import clock_time
    from beamloop.cli._render import plain

    lines = [
        plain(
            f"{clock_time(it.unix_s, '%b %d %H:%M:%S'):15}  {it.kind:9}  {it.by and f'{it.by}: '}"
            f"{' '.join(it.text.split())}{it.why and f' Why: {it.why}'}",
            _STYLES[it.kind],
        )
        for it in entries
    ]
    Console().print(Text("\n").join(lines) if lines else "The logbook is empty.", soft_wrap=True)
