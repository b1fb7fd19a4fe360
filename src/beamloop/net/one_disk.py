"""Notices edge nodes that all keep their files on one disk, so that its loss would take both copies of every frame."""

from collections.abc import Mapping, Sequence

from beamloop.config.cluster import Node, machine_of
from beamloop.net.devices import disk_groups

ONE_DISK = "one disk:"  # The alarm and the warning begin with this.


def share_one_disk(edges: Sequence[Node], devices: Mapping[str, str]) -> bool:
    """`devices` has each node's `Disk.device` by its name. A node whose device is not known may have its own."""
    if len(edges) < 2 or len({machine_of(node) for node in edges}) > 1:
        return False
    groups = disk_groups({node.name: devices.get(node.name, "") for node in edges})
    return len(groups) == len(edges) and len(set(groups.values())) == 1


def one_disk_alarms(edges: Sequence[Node], devices: Mapping[str, str]) -> list[str]:
    """The sentence that tells people so, or none."""
    if not share_one_disk(edges, devices):
        return []
    return [
        f"{ONE_DISK} Both copies of every frame lie on one disk, as far as {machine_of(edges[0])} can tell, so they "
        "would be lost together. Move an edge node to another disk or machine."
    ]
