"""What two copies are: copies on two different nodes, each of which has named itself.

An address proves nothing, since two may lead to one node. So an answer counts only under the name that it gives.

| For | The two must also |
|---|---|
| Counting | Nothing more, or a node that acknowledges and then dies would hide frames |
| Saving and repair | Lie as far apart as the nodes in reach allow: see `peers` |
| Trimming and retiring | Lie in different racks, and have said so within `WORD_LASTS_S` |
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from beamloop.config.cluster import Node
from beamloop.errors import Unreachable
from beamloop.net.calls import Caller
from beamloop.storage.batchset import BatchSet
from beamloop.storage.placement import racks_of
from beamloop.storage.protocol import AskHoldings, Holdings
from beamloop.storage.upkeep.census import Census

WORD_LASTS_S = 5.0  # What a node has said of its holdings is believed for so long after it was asked.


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


def by_rack(holdings: Mapping[str, BatchSet], racks: Mapping[str, str]) -> dict[str, BatchSet]:
    """What each rack holds, from what some nodes do. A `Census` of that tells what survives the loss of one."""
    sets = defaultdict[str, list[BatchSet]](list)
    for name, held in holdings.items():
        sets[racks[name]].append(held)
    return {rack: held[0] if len(held) == 1 else BatchSet.union(held) for rack, held in sets.items()}


def held_twice(holdings: Iterable[BatchSet]) -> BatchSet:
    return Census().take({str(place): held for place, held in enumerate(holdings)}).twice


def places_of(nodes: Sequence[Node], devices: Mapping[str, str]) -> dict[str, str]:
    """Where two copies must differ, by name: the racks of `nodes`, or the nodes themselves if they all share one."""
    racks = racks_of(nodes, devices)
    return racks if len({*racks.values()}) > 1 else {node.name: node.name for node in nodes}


def held_apart(holdings: Mapping[str, BatchSet], places: Mapping[str, str]) -> BatchSet:
    return held_twice(by_rack(holdings, places).values())
