"""`beamloop status`: the current result and what is wrong, once."""

from contextlib import suppress
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.errors import BeamloopError, InputError, Unreachable

if TYPE_CHECKING:
    from beamloop.api.client.client import Client

EXIT_STATUSES = {"ok": 0, "warning": 1, "critical": 2, "unknown": 3}  # As Nagios and Icinga expect them.


def status(
    check: Annotated[
        bool,
        typer.Option(
            "--check",
            help="Show only the conditions, and exit with 0 if all is well, 1 for a warning, 2 if one is critical, "
            "and 3 without an answer.",
        ),
    ] = False,
    acknowledge: Annotated[
        bool, typer.Option("--acknowledge", help="Take the past events off the list, for everybody.")
    ] = False,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Show whether the last change helped, whether frames are being saved, and whether anybody needs to act."""
    from beamloop.api.client.client import connect

    if check:
        raise typer.Exit(EXIT_STATUSES[_check(url, as_json)])
    with connect(url) as client:
        if acknowledge:
            client.acknowledge(client.conditions())
        if as_json:
            print_json(client.current())
        else:
            _show(client)


def _check(url: str | None, as_json: bool) -> str:
    from beamloop.api.client.client import connect
    from beamloop.cli._conditions import condition_lines
    from beamloop.cli._render import plain, show

    try:
        with connect(url) as client:
            situation = client.conditions()
    except BeamloopError as error:
        print_json({"detail": str(error)}) if as_json else show(plain(f"UNKNOWN: {error}"))
        return "unknown"
    if as_json:
        print_json(situation)
        return situation.action.level
    titles = "; ".join(it.title for it in situation.conditions if it.severity != "info")
    print(f"{situation.action.level.upper()}: {titles or situation.action.detail}", flush=True)
    for condition in situation.conditions:
        for line in condition_lines(condition):
            show(line)
    return situation.action.level


def _show(client: "Client") -> None:
    from rich.console import Group

    from beamloop.api.documents import NodeReport
    from beamloop.cli._conditions import situation_lines, with_unlisted_warnings
    from beamloop.cli._nodes import node_view
    from beamloop.cli._render import result_view, show
    from beamloop.cli._user_metrics import fetch
    from beamloop.cli.trial import show_running_trial

    # The rest is shown even if there is no result: it says why.
    nodes, situation = node_view(client.get("nodes", list[NodeReport])), None
    with suppress(InputError):  # An API process that has yet to be upgraded has no conditions.
        situation = client.conditions()
    try:
        result = client.current()
        against = None if result.verdict.against is None else client.epoch(result.verdict.against)
        own = fetch(client, result.epoch, result.verdict.against)
        show_running_trial(client)
        show(result_view(with_unlisted_warnings(result, situation) if situation else result, against, own))
    except Unreachable:
        raise Unreachable(
            "There are no results yet, or none that can be confirmed. They need a ledger, the control store "
            "and a detector that has been armed. Try again once the nodes above are well."
        ) from None
    finally:
        show(Group(*(situation_lines(situation) if situation else ()), nodes))
