"""What two copies are: copies on two different nodes, each of which has named itself.

An address proves nothing, since two may lead to one node. So an answer counts only under the name that it gives.

A node's *failure domain* is its rack, else its machine, else the node itself: the widest that tells the nodes apart.

| For | The two must also |
|---|---|
| Counting | Nothing more, or a node that acknowledges and then dies would hide frames |
| Saving and repair | Lie as far apart as the nodes in reach allow: see `peers` |
| Trimming and retiring | Lie in two failure domains, and have said so within `WORD_LASTS_S` |

So of any two copies one is heard when *enough have answered*: all nodes but one, or all but some of one failure domain
that is not relied on alone. An export does not go by that, and needs every node.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from beamloop.config.cluster import Node, machine_of
from beamloop.errors import Unreachable
from beamloop.net.calls import Caller
from beamloop.storage.batchset import BatchSet
from beamloop.storage.placement import racks_of
from beamloop.storage.protocol import AskHoldings, Holdings
from beamloop.storage.upkeep.census import Census

WORD_LASTS_S = 5.0  # What a node has said of its holdings is believed for so long after it was asked.

Domain = tuple[str, ...]  # The names of the nodes of one failure domain.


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


def places_of(nodes: Sequence[Node], devices: Mapping[str, str] | None = None) -> dict[str, str]:
    """The failure domain of each node, by name. Archive nodes on one machine go by their `devices`."""
    choices = racks_of(nodes, devices), {node.name: machine_of(node) for node in nodes}
    return next((it for it in choices if len({*it.values()}) > 1), {node.name: node.name for node in nodes})


def failure_domains(nodes: Sequence[Node]) -> list[Domain]:
    """The names of the nodes that may be lost together, in order."""
    domains = defaultdict[str, list[str]](list)
    for name, place in sorted(places_of(nodes).items()):
        domains[place].append(name)
    return [tuple(names) for names in domains.values()]


def enough_answered(silent: Collection[str], dispensable: Iterable[Domain]) -> bool:
    """Whether one of any two copies was heard. No `dispensable` domain may hold both copies of what is sought."""
    return len(silent) <= 1 or any(set(silent) <= set(domain) for domain in dispensable)


def held_apart(holdings: Mapping[str, BatchSet], places: Mapping[str, str]) -> BatchSet:
    return held_twice(by_rack(holdings, places).values())
