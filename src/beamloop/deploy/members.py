"""How a machine finds out which nodes were added or retired since its cluster file was written."""

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import MemberList, Stage
from beamloop.control.earlier.folders import folders_of_earlier, has_batches
from beamloop.control.members.client import discover
from beamloop.net.access import folder_of, host_in


async def present_members(cluster: Cluster) -> MemberList:
    """From the folders on this machine, and from the edge nodes that answer."""
    host = host_in(cluster, "survey")
    host.membership.badge = replace(host.membership.badge, looking=True)
    await discover(host, cluster)
    return host.membership.members.known


def nodes_in_service(cluster: Cluster, known: MemberList) -> list[Node]:
    """What a cluster file should list."""
    return [node for node in known.applied_to(cluster).node if known.stage(node.name) != Stage.DEAD]


def to_run(cluster: Cluster, known: MemberList) -> Cluster:
    """With the nodes that `up` starts. A retired one runs if it has batches, some of which it may have to hand over."""
    nodes = (
        node
        for node in known.with_all(cluster).node
        if known.stage(node.name) != Stage.RETIRED
        or any(node.name == listed.name for listed in cluster.node)
        or has_batches(folder_of(cluster, node.name))
    )
    return replace(cluster, node=tuple(nodes))


def earlier_experiments(cluster: Cluster, name: str) -> tuple[str, ...]:
    """The others in which this node has stored something on this machine."""
    return tuple(it for it, folder in folders_of_earlier(cluster, name).items() if has_batches(folder))
