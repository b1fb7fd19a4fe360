"""Which nodes should stand in for, or keep second copies for, which."""

from collections import Counter
from collections.abc import Sequence

from beamloop.config.cluster import Node


def fail_apart(one: Node, other: Node) -> bool:
    return one.rack is None or one.rack != other.rack


def in_order_of_preference(node: Node, nodes: Sequence[Node]) -> list[Node]:
    """The other nodes, with those of other racks first.

    The nodes stand in a ring, rack by rack, and each starts one largest rack further on. So every node is the first
    choice of exactly one other, unless a rack holds more than half of them.
    """
    ring = sorted(nodes, key=lambda one: one.rack or "")
    stride = max(Counter(one.rack for one in nodes if one.rack).values(), default=1)
    first = (ring.index(node) + stride) % len(ring)
    others = [other for other in ring[first:] + ring[:first] if other != node]
    return sorted(others, key=lambda other: not fail_apart(node, other))
