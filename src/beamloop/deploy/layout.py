"""Lists of nodes for one machine."""

import os
import random
import socket
from collections import deque
from collections.abc import Iterator, Mapping
from functools import cache

from msgspec.structs import replace

from beamloop.config.cluster import Node, Role

READING_PORT_OFFSET = 1000  # From a node's own port to the one of `beamloop experiment serve`.
# Below the usual ranges for outgoing connections, so that nothing takes the port of a node while it is down.
# Every other thousand is left out, so that no node sits where another would be served.
_PORTS = [port for port in range(9000, 16384, 2) if port // READING_PORT_OFFSET % 2]
_PORTS_A_PLACE = 48
WORKERS_PER_BROKER = 128


def free_addresses() -> Iterator[str]:
    """Loopback addresses whose port, and the next one, are free now.

    A port looks free until its node has started, so all calls in one process take turns from one ring of ports. Each
    process begins at a place of its own in it. `BEAMLOOP_PORT_SHARE=I/N` keeps to share I of N.
    """
    ring = _ring(os.environ.get("BEAMLOOP_PORT_SHARE", "0/1"))
    for _ in range(len(ring)):
        ring.rotate()
        port = ring[0]
        try:
            with socket.create_server(("127.0.0.1", port)), socket.create_server(("127.0.0.1", port + 1)):
                pass
        except OSError:
            continue
        yield f"127.0.0.1:{port}"


@cache
def _ring(share_of: str) -> deque[int]:
    share, shares = map(int, share_of.split("/"))
    ring = deque(_PORTS[share::shares])
    places = range(0, len(ring) - _PORTS_A_PLACE + 1, _PORTS_A_PLACE)
    ring.rotate(-next((it for it in random.sample(places, len(places)) if _claim(ring[it])), 0))
    return ring


def _claim(port: int) -> bool:
    """Whether no other process began at this port. The claim is a socket's name, which lasts as long as the process."""
    with socket.socket(socket.AF_UNIX) as claim:
        try:
            claim.bind(f"\0beamloop-ports-{port}")
        except OSError:
            return False
        claim.detach()
        return True


def local_nodes(
    counts: Mapping[Role, int], addresses: Iterator[str], slots: int = 1, threads: int = 2
) -> tuple[Node, ...]:
    """Nodes called edge0, edge1 and so on. A role that `counts` leaves out gets the fewest that work."""
    fewest: dict[Role, int] = {"store": 1, "edge": 2, "agent": 1, "ledger": 1, "api": 1, "worker": 1}
    fewest["broker"] = -(-counts.get("worker", 1) // WORKERS_PER_BROKER)
    nodes = []
    for role, count in (fewest | dict(counts)).items():
        for number in range(count):
            if role == "worker":
                nodes.append(Node(f"worker{number}", role, slots=slots))
            else:
                node = Node(f"{role}{number}", role, next(addresses))
                nodes.append(replace(node, threads=threads) if role == "edge" else node)
    return tuple(nodes)
