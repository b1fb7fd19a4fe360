"""How a machine finds out which nodes were added or retired since its cluster file was written."""

import asyncio

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import MemberList, Stage
from beamloop.control.earlier.folders import folders_of_earlier, has_batches
from beamloop.control.members.client import ask_health, discover
from beamloop.net.access import folder_of, host_in
from beamloop.net.host import Host


async def present_members(cluster: Cluster) -> MemberList:
    """From the folders on this machine, and from the edge nodes that answer."""
    host = _surveyor(cluster)
    await discover(host, cluster)
    return host.membership.members.known


async def experiment_has_begun(cluster: Cluster) -> bool:
    """Whether the hutch's folders on this machine, or a store node that answers, know the experiment's identity."""
    host = _surveyor(cluster)
    if not host.membership.experiment:  # The host learns it from the first node that knows it.
        await asyncio.gather(*(ask_health(host, node.health_address) for node in cluster.nodes("store")))
    return bool(host.membership.experiment)


def _surveyor(cluster: Cluster) -> Host:
    """A host whose questions raise no alarm on the nodes of another experiment."""
    host = host_in(cluster, "survey")
    host.membership.badge = replace(host.membership.badge, looking=True)
    return host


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
