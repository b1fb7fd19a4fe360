"""Notices edge nodes that all keep their files on one disk, so that its loss would take both copies of every frame."""

from collections.abc import Mapping, Sequence

from beamloop.config.cluster import Node, machine_of
from beamloop.model.alarms import Alarm, Code
from beamloop.net.devices import disk_groups, placed

ONE_DISK = "one disk:"  # The alarm and the warning begin with this.


def disks_by_node(edges: Sequence[Node], devices: Mapping[str, str]) -> dict[str, str]:
    """A name that nodes share if their folders lie on one disk or file server, whatever their machines are called."""
    return disk_groups({node.name: placed(devices.get(node.name, ""), machine_of(node)) for node in edges})


def share_one_disk(edges: Sequence[Node], devices: Mapping[str, str]) -> bool:
    """`devices` has each node's `Disk.device` by its name. A node whose device is not known may have its own."""
    groups = disks_by_node(edges, devices)
    return len(groups) == len(edges) > 1 and len(set(groups.values())) == 1


def one_disk_alarms(edges: Sequence[Node], devices: Mapping[str, str]) -> list[Alarm]:
    """The sentence that tells people so, or none."""
    if not share_one_disk(edges, devices):
        return []
    return [
        Alarm(
            Code.ONE_DISK,
            f"{ONE_DISK} Both copies of every frame lie on one disk or file server, as far as the edge nodes can tell, "
            "so they would be lost together. Give an edge node a disk of its own.",
        )
    ]
