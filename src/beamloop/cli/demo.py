"""`beamloop demo`: a whole cluster and a simulated beamline, on this machine."""

import math
from typing import Annotated

import typer

from beamloop.cli._options import Out
from beamloop.config.api import DEFAULT_PORT


def demo(
    seconds: Annotated[float | None, typer.Option(min=0, help="Stop after this much beam time.")] = None,
    port: Annotated[
        int, typer.Option(min=1, max=65534, help="The API's port. It takes the next too.")
    ] = DEFAULT_PORT,
    tour: Annotated[bool, typer.Option(help="Make a few changes, until somebody else steers.")] = True,
    out: Out = None,
) -> None:
    """Start a cluster sized to this machine, with a simulated beamline, and show live verdicts."""
    from beamloop.cli._demo import run_demo

    run_demo(port, math.inf if seconds is None else seconds, tour, out)
