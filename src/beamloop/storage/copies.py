"""What two copies are: copies on two different nodes, each of which has named itself.

An address proves nothing, since two may lead to one node. So an answer counts only under the name that it gives.
"""

from beamloop.config.cluster import Node
from beamloop.errors import Unreachable
from beamloop.net.calls import Caller
from beamloop.storage.protocol import AskHoldings, Holdings


class OtherNode(Unreachable):
    """A node's address leads to another node."""


def require_name(node: Node, answered: str) -> None:
    if answered != node.name:
        raise OtherNode(
            f"{node.address}, the address of {node.name}, leads to {answered}. Correct the address or the host name."
        )


async def ask_holdings(
    caller: Caller, node: Node, timeout_s: float, question: AskHoldings | None = None
) -> Holdings:
    """Raises a `BeamloopError` unless this very node answers."""
    holdings = await caller.call(question or AskHoldings(), Holdings, timeout_s=timeout_s)
    require_name(node, holdings.name)
    return holdings
