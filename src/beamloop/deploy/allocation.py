"""Brokers on the hosts of a batch allocation, which no cluster file lists."""

from collections.abc import Sequence

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.model.addresses import split_address


def with_brokers(cluster: Cluster, addresses: Sequence[str], name: str | None = None) -> Cluster:
    """The cluster with brokers at these addresses in place of the file's. `name` is for a single one.

    Raises `InputError` for a malformed address, or a name or port that another node has.
    """
    brokers = [
        Node(name or "broker-{:.48}-{}".format(*split_address(address)), "broker", address)
        for address in dict.fromkeys(addresses)
    ]
    return replace(cluster, node=(*(node for node in cluster.node if node.role != "broker"), *brokers))
