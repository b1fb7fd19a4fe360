"""How far apart the two copies of the counted frames lie now, as the current epoch's result tells it."""

from collections.abc import Mapping, Sequence

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from beamloop.config.cluster import Node, machine_of
from beamloop.model.records import Kind
from beamloop.model.results import Result
from beamloop.net.one_disk import ONE_DISK, disks_by_node, one_disk_alarms
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import held_apart, held_twice
from beamloop.storage.placement import racks_of
from beamloop.storage.protocol import Holdings
from beamloop.storage.streams import of_streams, stream_kind

ONE_RACK = "one rack:"


class CopyPlaces:
    def __init__(self) -> None:
        self._devices: dict[str, str] = {}  # By edge node, as it last said.
        self._batches_in_one_rack: int | UnsetType = UNSET
        self._warnings: list[str] = []

    def hear(self, edges: Sequence[Node], answers: Mapping[str, Holdings | None]) -> None:
        """A silent node's copies do not count, since it may be dead."""
        holdings = {node.name: held for node in edges if (held := answers.get(node.name))}
        self._devices |= {name: held.device for name, held in holdings.items()}
        self._warnings = list(map(str, one_disk_alarms(edges, self._devices)))
        self._batches_in_one_rack = UNSET
        if not (ways := self._ways_to_lie_apart(edges)):
            return
        batches = {name: held.batches for name, held in holdings.items()}
        archived = BatchSet.union(held.archived for held in holdings.values())
        twice = held_twice(batches.values()) - archived
        together = BatchSet.union(twice - held_apart(batches, places) for places in ways)
        count = len(of_streams(together, lambda stream: stream_kind(stream) == Kind.FRAMES))
        self._batches_in_one_rack = count
        if count:
            self._warnings.append(
                f"{ONE_RACK} Both copies of {count:,} batches of frames lie in one rack, machine or disk, and would "
                "be lost with it. They are copied to another as soon as an edge node there answers and has room."
            )

    def _ways_to_lie_apart(self, edges: Sequence[Node]) -> list[dict[str, str]]:
        """Each node's rack, and each node's disk, as far as the cluster is known to have several of them."""
        disks = disks_by_node(edges, self._devices)
        ways = [{node.name: disks.get(node.name, node.name) for node in edges}] * (len({*disks.values()}) > 1)
        if len({(machine_of(node), node.rack) for node in edges}) > 1:
            ways.append(racks_of(edges))
        return [places for places in ways if len({*places.values()}) > 1]

    def shown_in(self, result: Result, *, is_current: bool) -> Result:
        """This is news of the present, so an earlier epoch's result loses it."""
        warnings = [warning for warning in result.warnings if not warning.startswith((ONE_DISK, ONE_RACK))]
        if is_current:
            warnings += self._warnings
        edge = replace(result.edge, batches_in_one_rack=self._batches_in_one_rack if is_current else UNSET)
        return replace(result, edge=edge, warnings=tuple(warnings))
