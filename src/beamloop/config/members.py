"""The changes to a cluster's edge and archive nodes since its file was written, and its stored format. No I/O.

A node's entry only ever moves forwards. So any two lists can be merged, in any order and any number of times, and a
list that is old or comes from a rolled-back disk undoes nothing.
"""

from collections.abc import Iterable, Sequence
from enum import IntEnum

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import InputError

# Raise it with any change that earlier builds must not meet. Use that only once `stored_format` has come so far.
NEWEST_FORMAT = 4
SIGNED_FORMAT = (
    4  # The first in which a shared etcd's entries, workers' jobs and the archive's reports need signatures.
)
OLD_EPOCHS_FORMAT = 3  # The first in which the control store holds only the recent epochs.
VALUES_FORMAT = 3  # The first in which a batch may hold the shots' own values.
OUT_OF_TURN_FORMAT = 2  # The first in which an epoch may be `out_of_turn`.


class Stage(IntEnum):
    INVITED = 0  # It has not answered yet, and nobody waits for it.
    JOINING = 1  # Its log is read, and it is given nothing.
    ACTIVE = 2
    DRAINING = 3  # Its log is read, and it is given nothing.
    DEAD = 4  # Draining, but the operator has said that it need not answer.
    RETIRED = 5

    @property
    def is_read(self) -> bool:
        return Stage.INVITED < self < Stage.RETIRED

    @property
    def is_leaving(self) -> bool:
        return Stage.ACTIVE < self < Stage.RETIRED


class Member(msgspec.Struct, frozen=True):
    node: Node
    stage: Stage
    turn: int = 0  # Rises each time that the node is added, so one that has left can come back.
    earlier_experiments: tuple[str, ...] = ()  # Whose records stay on it when it leaves.
    # It was silent when it began to leave, and nobody has said that its power is off. It may not know that it has left.
    may_run: bool = False
    undrained: bool = False  # It was retired as dead, so its disk may hold what no other does.
    in_place_of: Node | None = (
        None  # The cluster file's line when it was added again. A later edit of that counts.
    )

    @property
    def keep_disk(self) -> bool:
        return self.undrained or self.may_run or bool(self.earlier_experiments)

    @property
    def rank(self) -> tuple[int, int, bytes]:
        """Of two entries for one name, the greater counts."""
        return self.turn, self.stage, msgspec.json.encode(self)


class MemberList(msgspec.Struct, frozen=True):
    """A node of the cluster file that has no entry is active."""

    entries: tuple[Member, ...] = ()  # In the order of their names.
    stored_format: int = (
        1  # What every node may write, and must be able to read. Only the operator raises it.
    )
    # `SIGNED_FORMAT` is noted apart, since senders and workers of release 0.7 refuse a folder with a later format.
    signed: bool = False

    @property
    def format_in_use(self) -> int:
        return max(self.stored_format, SIGNED_FORMAT if self.signed else 1)

    def raised_to(self, number: int) -> "MemberList":
        stored_format = max(self.stored_format, number - 1 if number == SIGNED_FORMAT else number)
        return replace(self, stored_format=stored_format, signed=self.signed or number >= SIGNED_FORMAT)

    def joined(self, other: "MemberList") -> "MemberList":
        """With the later of each entry, and the higher format."""
        return self.merged(other.entries).raised_to(other.format_in_use)

    def require_known_format(self) -> None:
        """Raises `InputError` if this build is too old for the experiment."""
        if self.stored_format > NEWEST_FORMAT:
            raise InputError(
                f"This experiment was raised to stored format {self.stored_format}, and this build knows formats up "
                f"to {NEWEST_FORMAT}. Install the build that the other machines have."
            )

    def merged(self, entries: Iterable[Member]) -> "MemberList":
        by_name = {entry.node.name: entry for entry in self.entries}
        for entry in entries:
            known = by_name.setdefault(entry.node.name, entry)
            if entry != known and entry.rank > known.rank:
                by_name[entry.node.name] = entry
        return replace(self, entries=tuple(by_name[name] for name in sorted(by_name)))

    def includes(self, *entries: Member) -> bool:
        """Whether it has come at least as far as these."""
        return self.merged(entries) == self

    def entry(self, name: str) -> Member | None:
        return next((entry for entry in self.entries if entry.node.name == name), None)

    def stage(self, name: str) -> Stage:
        return entry.stage if (entry := self.entry(name)) else Stage.ACTIVE

    def ever(self, nodes: Sequence[Node]) -> list[Node]:
        """`nodes`, which are a cluster file's, and then the others that were ever added in one of their roles."""
        roles, names = {node.role for node in nodes}, {node.name for node in nodes}
        added = (entry.node for entry in self.entries)
        return [
            *map(self._as_added, nodes),
            *(node for node in added if node.role in roles and node.name not in names),
        ]

    def read(self, nodes: Sequence[Node]) -> list[Node]:
        """The nodes whose logs must be read in place of those of `nodes`."""
        return [node for node in self.ever(nodes) if self.stage(node.name).is_read]

    def active(self, nodes: Sequence[Node]) -> list[Node]:
        """The nodes that take new batches in place of `nodes`."""
        return [node for node in self.ever(nodes) if self.stage(node.name) == Stage.ACTIVE]

    def with_all(self, cluster: Cluster) -> Cluster:
        """With every node that was ever added or retired.

        Two pasts may have given one port to two nodes. The one in service keeps it, and the other has no real address.
        """
        names = {node.name for node in cluster.node}
        added = (entry.node for entry in self.entries if entry.node.name not in names)
        nodes = {node.name: node for node in (*map(self._as_added, cluster.node), *added)}
        taken: set[str] = set()
        for node in sorted(nodes.values(), key=lambda it: not self.stage(it.name).is_read):
            if taken & (ports := {node.address, node.second_address} if node.address else set()):
                nodes[node.name] = replace(node, address=f"{node.name}.invalid:1")
            else:
                taken |= ports
        return replace(cluster, node=tuple(nodes.values()))

    def applied_to(self, cluster: Cluster) -> Cluster:
        """With only the nodes whose logs are read."""
        nodes = self.with_all(cluster).node
        return replace(cluster, node=tuple(node for node in nodes if self.stage(node.name).is_read))

    def _as_added(self, listed: Node) -> Node:
        entry = self.entry(listed.name)
        return entry.node if entry and entry.in_place_of == listed else listed
