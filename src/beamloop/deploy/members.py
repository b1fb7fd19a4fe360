"""How a machine finds out which nodes were added or retired since its cluster file was written."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Node
from beamloop.config.members import MemberList, Stage
from beamloop.control.earlier.folders import folders_of_earlier, has_batches
from beamloop.control.members.client import ask_health, discover
from beamloop.errors import Unreachable
from beamloop.net.access import folder_of, host_in
from beamloop.net.host import Host

AWAIT_SILENT_S, _ASK_EVERY_S = 30.0, 0.5


async def present_members(cluster: Cluster) -> MemberList:
    """From the folders on this machine, and from the edge nodes that answer."""
    host = surveyor(cluster)
    await discover(host, cluster)
    return host.membership.members.known


async def members_once_known(
    host: Host, cluster: Cluster, name: str, on_wait: Callable[[str], None]
) -> MemberList:
    """For a node that no file lists. An edge node that is silent may be the one that knows of it.

    Raises `Unreachable` if that is still so after `AWAIT_SILENT_S`.
    """
    members, give_up_at, told = host.membership.members, host.now() + AWAIT_SILENT_S, False
    while (silent := await discover(host, cluster)) and not members.known.entry(name):
        words = (
            f"{name} is not in the cluster file, and only {', '.join(silent)} could say whether it was added."
        )
        if host.now() > give_up_at:
            raise Unreachable(f"{words} Check the name, or start the silent nodes.")
        if not told:
            on_wait(f"{words} Waiting for an answer.")
        told = True
        await asyncio.sleep(_ASK_EVERY_S)
    return members.known


async def experiment_has_begun(cluster: Cluster) -> bool:
    """Whether the hutch's folders on this machine, or one of its nodes that answers, know the experiment's identity."""
    host = surveyor(cluster)
    if not host.membership.experiment:  # The host learns it from the first node that knows it.
        nodes = (node for node in cluster.node if node.address and node.role not in REMOTE_ROLES)
        await asyncio.gather(*(ask_health(host, node.health_address) for node in nodes))
    return bool(host.membership.experiment)


def surveyor(cluster: Cluster) -> Host:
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
