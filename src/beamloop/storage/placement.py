"""Which nodes should stand in for, or keep second copies for, which. A machine with no rack is a rack of its own."""

from collections import Counter
from collections.abc import Mapping, Sequence

from beamloop.config.cluster import Node, machine_of
from beamloop.net.devices import disk_groups, is_on_a_file_server


def separation(one: Node, other: Node) -> tuple[bool, bool]:
    """The greater it is, the less likely the two are to fail together."""
    machines_differ = machine_of(one) != machine_of(other)
    return one.rack != other.rack if one.rack and other.rack else machines_differ, machines_differ


def racks_of(nodes: Sequence[Node], devices: Mapping[str, str] | None = None) -> dict[str, str]:
    """What each node may be lost together with, by name.

    Nodes that share one machine and have no rack stand alone, but archive nodes go by their `devices` if those differ.
    """
    declared = {machine_of(node): node.rack for node in nodes if node.rack}
    if not declared and len({*map(machine_of, nodes)}) == 1:
        known = {node.name: (devices or {}).get(node.name, "") for node in nodes if node.role == "archive"}
        disks = {name: f"the disk {group}" for name, group in disk_groups(known).items()}
        by_disk = {node.name: disks.get(node.name, node.name) for node in nodes}
        return by_disk if len({*by_disk.values()}) > 1 else {node.name: node.name for node in nodes}
    return {node.name: node.rack or declared.get(machine_of(node), machine_of(node)) for node in nodes}


def archive_racks(tier: Sequence[Node], edges: Sequence[Node], devices: Mapping[str, str]) -> dict[str, str]:
    """Where the archive's two copies must differ before the edge gives up its pixels.

    On one machine, disks stand for racks. But not if the edge is there too, since it would be no safer. Machines
    without a rack count as one if they use the same file server.
    """
    racks, machines = racks_of(tier), {*map(machine_of, tier)}
    if len(machines) > 1 or any(node.rack for node in tier):
        served = (it.name for it in tier if not it.rack and is_on_a_file_server(devices.get(it.name, "")))
        servers = disk_groups({name: devices[name] for name in served})
        return {
            name: f"the file server {servers[name]}" if name in servers else f"the rack {rack}"
            for name, rack in racks.items()
        }
    if machines == {*map(machine_of, edges)}:
        return racks
    groups = disk_groups(devices)
    return {name: f"the disk {groups.get(name, name)} of {min(machines)}" for name in racks}


def in_order_of_preference(node: Node, nodes: Sequence[Node]) -> list[Node]:
    """The other nodes: those of other racks first, then those of other machines.

    The nodes stand in a ring, rack by rack, and each starts one largest rack further on. So every node is the first
    choice of exactly one other, unless a rack holds more than half of them.
    """
    ring = sorted(nodes, key=_rack_of)
    first = (ring.index(node) + max(Counter(map(_rack_of, nodes)).values())) % len(ring)
    others = [other for other in ring[first:] + ring[:first] if other != node]
    return sorted(others, key=lambda other: separation(node, other), reverse=True)


def _rack_of(node: Node) -> str:
    return node.rack or machine_of(node)
