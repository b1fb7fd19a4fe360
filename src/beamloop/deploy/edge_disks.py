"""What `init` and `up` do about edge nodes whose folders lie on one disk of this machine."""

import asyncio
from pathlib import Path

from beamloop.config.cluster import Cluster, Node
from beamloop.deploy.members import experiment_has_begun
from beamloop.errors import InputError
from beamloop.model.addresses import split_address
from beamloop.net.access import folder_of
from beamloop.net.devices import device_of, without_guesses
from beamloop.net.hanging_disks import look_at
from beamloop.net.one_disk import share_one_disk
from beamloop.net.transport.sockets import is_own


def one_disk_advice(cluster: Cluster) -> str:
    """How to part the two copies. The cluster's edge nodes must all be on one machine."""
    last = cluster.nodes("edge")[-1]
    return (
        f"Make {folder_of(cluster, last.name)} a symbolic link to an empty folder on another disk, or move "
        f"{last.name} to another machine in the cluster file."
    )


def check_edge_disks(cluster: Cluster, nodes_here: list[Node]) -> None:
    """Raises `InputError` if a cluster of several machines would begin an experiment with both copies on one disk.

    An experiment that has begun may start again, even on a new and empty disk, since frames on one disk are better
    than none. So may a cluster of one machine, which is often a trial. Both have an alarm instead.
    """
    edges = cluster.nodes("edge")
    folders = {node.name: folder_of(cluster, node.name) for node in edges}
    if not set(edges) <= set(nodes_here):
        return
    found = look_at(folders.values(), lambda folder: without_guesses(device_of(nearest_existing(folder))))
    devices = {name: found[folder] for name, folder in folders.items() if folder in found}
    hosts = {
        split_address(node.address)[0] for node in cluster.node if node.address and node not in nodes_here
    }
    if not share_one_disk(edges, devices) or all(map(is_own, hosts)):
        return
    if not asyncio.run(experiment_has_begun(cluster)):
        raise InputError(
            f"The edge nodes {', '.join(folders)} would keep both copies of every frame on one disk, and its loss "
            f"would take both. {one_disk_advice(cluster)} If this machine only has a new disk, start the "
            "hutch's other machines first, so that it can learn that the experiment has begun."
        )


def nearest_existing(folder: Path) -> Path:
    """A node makes its folder when it first starts, on the disk of this one."""
    folder = folder.resolve()
    return next(path for path in (folder, *folder.parents) if path.exists())
