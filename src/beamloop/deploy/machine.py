"""Which nodes of a cluster belong on this machine."""

import socket

from beamloop.config.cluster import Cluster, Node, machine_of
from beamloop.errors import InputError
from beamloop.model.addresses import is_host
from beamloop.net.transport.sockets import is_own


def nodes_on(cluster: Cluster, machine: str | None) -> list[Node]:
    """Without `machine`: the nodes whose machine is a name or an address of this one."""
    machines = sorted({machine_of(node) for node in cluster.node})
    here = [machine] if machine else list(filter(is_here, machines))
    if nodes := [node for node in cluster.node if machine_of(node) in here]:
        return nodes
    raise InputError(
        f"No node belongs on this machine. Choose with --machine, from: {', '.join(machines)}. "
        "For a new machine, run `beamloop cluster add` first."
    )


def is_here(machine: str) -> bool:
    """Whether this is a name or an address of this machine. Looking up a name may block."""
    return is_host(machine) and (is_own(machine) or machine == socket.gethostname())
