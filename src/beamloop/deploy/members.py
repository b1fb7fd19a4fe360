"""How a machine finds out which nodes were added or retired since its cluster file was written."""

from msgspec.structs import replace

from beamloop.config.cluster import DEFAULT_EXPERIMENT, EXPERIMENTS_FOLDER, Cluster, Node
from beamloop.config.members import MemberList, Stage
from beamloop.control.members.client import discover
from beamloop.net.access import folder_of, host_in
from beamloop.net.members_file import FILE
from beamloop.net.stamps import files_in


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
    """With the nodes that `up` starts. A retired one that has run here does so again, to hand over its batches."""
    nodes = (
        node
        for node in known.with_all(cluster).node
        if known.stage(node.name) != Stage.RETIRED or node in cluster.node or _has_run(cluster, node)
    )
    return replace(cluster, node=tuple(nodes))


def earlier_experiments(cluster: Cluster, name: str) -> tuple[str, ...]:
    """The others in which this node has stored something on this machine."""
    data = cluster.path(cluster.data)
    folders = {it: data / EXPERIMENTS_FOLDER / it for it in sorted(files_in(data / EXPERIMENTS_FOLDER))}
    folders[DEFAULT_EXPERIMENT] = data
    return tuple(
        experiment
        for experiment, folder in folders.items()
        if experiment != cluster.experiment and any((folder / name).glob("*.segment"))
    )


def _has_run(cluster: Cluster, node: Node) -> bool:
    return (folder_of(cluster, node.name) / FILE).exists()
