"""`beamloop pv`: results for EPICS clients."""

from contextlib import suppress
from typing import Annotated

import typer

from beamloop.cli._options import Url


def pv(
    name: Annotated[str, typer.Argument(help="The PV's name.")] = "BEAMLOOP:RESULT",
    url: Url = None,
    interface: Annotated[
        str, typer.Option(help="This machine's address on the controls network.")
    ] = "127.0.0.1",
) -> None:
    """Serve the current result as one read-only pvAccess structure, until Ctrl-C."""
    from beamloop.adapters.result_pv import ResultPv
    from beamloop.api.client.client import connect

    with connect(url) as client, suppress(KeyboardInterrupt):
        result_pv = ResultPv(client)
        with result_pv.served(name, interface) as settings:
            print(f"Serving {name} on {settings['EPICS_PVAS_INTF_ADDR_LIST']}", flush=True)
            result_pv.follow()
