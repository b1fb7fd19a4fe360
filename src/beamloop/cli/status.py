"""`beamloop status`: the current result, once."""

from beamloop.cli._options import Json, Url, print_json
from beamloop.errors import Unreachable


def status(url: Url = None, as_json: Json = False) -> None:
    """Show whether the last change helped, and how complete and fresh that answer is."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        if as_json:
            print_json(client.current())
            return
        from beamloop.api.documents import NodeReport
        from beamloop.cli._nodes import node_view
        from beamloop.cli._render import result_view, show
        from beamloop.cli._user_metrics import fetch

        # The nodes are shown even if there is no result: they say why.
        nodes = node_view(client.get("nodes", list[NodeReport]))
        try:
            result = client.current()
            against = None if result.verdict.against is None else client.epoch(result.verdict.against)
            show(result_view(result, against, fetch(client, result.epoch, result.verdict.against)))
        except Unreachable:
            raise Unreachable(
                "There are no results yet, or none that can be confirmed. They need a ledger, the control store "
                "and a detector that has been armed. Try again once the nodes above are well."
            ) from None
        finally:
            show(nodes)
