"""Which nodes should stand in for, or keep second copies for, which."""

from collections.abc import Sequence

from beamloop.config.cluster import Node


def fail_apart(one: Node, other: Node) -> bool:
    return one.rack is None or one.rack != other.rack


def in_order_of_preference(node: Node, nodes: Sequence[Node]) -> list[Node]:
    """The other nodes, with those of other racks first. Nodes of one rack get different first choices."""
    place = nodes.index(node)
    ring = [*nodes[place + 1 :], *nodes[:place]]
    apart = [other for other in ring if fail_apart(node, other)]
    turn = (
        sum(not fail_apart(node, other) for other in nodes[:place]) if _next_to_its_rack(node, nodes) else 0
    )
    turn %= len(apart) or 1
    return [*apart[turn:], *apart[:turn], *(other for other in ring if not fail_apart(node, other))]


def _next_to_its_rack(node: Node, nodes: Sequence[Node]) -> bool:
    """Where racks alternate in the list, the next node is already a different one for everybody."""
    place = nodes.index(node)
    return place > 0 and not fail_apart(node, nodes[place - 1])
