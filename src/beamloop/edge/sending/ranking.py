"""The order in which a lane prefers the edge nodes, as they come and go. No I/O."""

from collections.abc import Sequence

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList
from beamloop.storage.placement import in_order_of_preference


def ranked(known: MemberList, listed: Sequence[Node], number: int) -> list[Node]:
    """For lane `number`, given the cluster file's nodes. Those that take no frames come last, so none is left out.

    Added nodes take the places after the file's. No node's place is given to another, because a lane often shares a
    machine with the node at its own.
    """
    places = known.ever(listed)
    active, home = known.active(listed) or places, places[number % len(places)]
    if home not in active:
        home = in_order_of_preference(home, [*active, home])[number // len(places) % len(active)]
    return [home, *in_order_of_preference(home, active), *(node for node in places if node not in active)]
