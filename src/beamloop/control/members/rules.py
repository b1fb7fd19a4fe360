"""Which changes are allowed, and when a node may go on to its next stage. No I/O."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members.protocol import MembersTold
from beamloop.errors import InputError, Refused
from beamloop.storage.batchset import BatchSet
from beamloop.storage.drain import held_twice
from beamloop.storage.protocol import Holdings

ROLES = ("edge", "archive")
COPIES = 2
SPARE_ROOM = 1.25  # Those that stay must have room for this many times what the tier holds.

Answers = Mapping[str, MembersTold]  # By name, of the nodes that answer.


def added(cluster: Cluster, known: MemberList, node: Node) -> Member:
    """The entry that adds this node, which is the present one if that was done before."""
    if node.role not in ROLES:
        raise InputError(f"Only edge and archive nodes can be added this way, and no {node.role}.")
    everyone, entry = known.with_all(cluster), known.entry(node.name)
    namesake = next((other for other in everyone.node if other.name == node.name), None)
    stage = known.stage(node.name)
    # One that is in no cluster file may return at another address, such as after a typing slip.
    may_move = stage == Stage.RETIRED and namesake not in cluster.node
    if namesake and (namesake.role != node.role or not (may_move or namesake.address == node.address)):
        raise InputError(
            f"The name {node.name} belongs to the {namesake.role} node at {namesake.address}. Choose another."
        )
    for other in everyone.node:
        ports = {other.address, other.second_address} if other.address else set()
        if other.name != node.name and ports & {node.address, node.second_address}:
            raise InputError(
                f"{node.address} is too close to {other.address}, the address of {other.name}. Each node takes "
                "its own port and the next one, and a retired node keeps them."
            )
    if namesake is None:
        replace(everyone, node=(*everyone.node, node))  # It checks the name.
    elif stage <= Stage.ACTIVE:
        return entry or Member(namesake, stage)
    turn = entry.turn + 1 if entry else 1
    if namesake and stage.is_leaving:
        return Member(namesake, Stage.JOINING, turn)
    if namesake and namesake.address == node.address:  # It stands where it stood, unless it is said not to.
        node = replace(
            node,
            machine=node.machine or namesake.machine,
            rack=node.rack or namesake.rack,
            disk_gib=node.disk_gib or namesake.disk_gib,
        )
    return Member(node if may_move or namesake is None else namesake, Stage.INVITED, turn)


def retired(cluster: Cluster, known: MemberList, name: str, dead: bool, answers: Answers) -> Member:
    """The entry that begins to retire this node, which is the present one if that was done before."""
    everyone = known.with_all(cluster)
    node = everyone.named(name)
    if node.role not in ROLES:
        raise InputError(f"Only edge and archive nodes can be retired this way, and {name} is a {node.role}.")
    entry = known.entry(name) or Member(node, Stage.ACTIVE)
    if name in answers and entry.stage <= Stage.ACTIVE:
        entry = replace(entry, earlier_experiments=answers[name].earlier_experiments)
    if entry.stage == Stage.INVITED:
        return replace(entry, stage=Stage.RETIRED)
    if entry.stage > Stage.DRAINING or (entry.stage == Stage.DRAINING and not dead):
        return entry
    if dead and name in answers:
        raise Refused(f"{name} answers, so it is not dead. Leave out --dead.")
    if not dead and name not in answers:
        raise Refused(f"{name} does not answer. Start it, or add --dead if its records are gone for good.")
    tier = known.read(everyone.nodes(node.role))
    staying = [other.name for other in known.active(tier) if other.name != name]
    coming = [other.name for other in tier if known.stage(other.name) == Stage.JOINING]
    if len(staying) + dead * len(set(coming) - {name}) < COPIES:
        raise Refused(
            f"Two copies need two {node.role} nodes, and that would leave {', '.join(staying) or 'none'}. "
            "Add another first."
        )
    if not dead:
        _check_room(tier, staying, answers)
    return replace(entry, stage=Stage.DEAD if dead else Stage.DRAINING)


def _check_room(tier: Sequence[Node], staying: Sequence[str], answers: Answers) -> None:
    rooms = {it.name: room for it in tier if it.name in answers and (room := answers[it.name].room)}
    if silent := [name for name in staying if name not in rooms]:
        raise Refused(
            f"There is no word from {', '.join(silent)}. Start that first, or retire it with --dead."
        )
    needed = SPARE_ROOM * sum(room.pinned_bytes for room in rooms.values())
    # No node is of use for more than one copy of everything.
    usable = sum(min(rooms[name].capacity_bytes, needed / COPIES) for name in staying)
    if usable < needed:
        raise Refused(
            f"Two copies of everything need {needed / 2**30:.3g} GiB, with some to spare, and "
            f"{', '.join(staying)} can take only {usable / 2**30:.3g} GiB of that. Add a node first."
        )


def unaware_of(entry: Member, edges: Sequence[Node], answers: Answers) -> list[str]:
    """Who must still hear of this entry before its node may go on. Empty if nobody must.

    Every node that answers must know it, and most of the other edge nodes must have it on disk. A process that is away
    reads at least half of the edge nodes before it concludes anything, and so hears of it from one of those.
    """
    others = [it.name for it in edges if it.name != entry.node.name]
    unsaved = [name for name in others if name not in answers or not answers[name].saved.includes(entry)]
    needed = max(1, min(len(others) // 2 + 1, len(others) - 1))
    unaware = [name for name, answer in answers.items() if not answer.known.includes(entry)]
    return unaware or (unsaved if len(others) - len(unsaved) < needed else [])


def short_of_copies(
    leaving: Holdings | None, earlier: BatchSet, staying: Sequence[Holdings], others: Sequence[Holdings]
) -> BatchSet:
    """What is not yet on two of the nodes that stay. `others` are of nodes that do not stay.

    `earlier` is what the tier held once the node had stopped taking batches. Later ones do not depend on it.
    """
    existing = BatchSet.union(held.batches for held in (*staying, *others))
    twice = held_twice(held.batches for held in staying)
    if leaving is None:
        return (earlier & existing) - twice
    archived = BatchSet.union(held.archived for held in staying)
    pixels = leaving.whole - archived - held_twice(held.whole for held in staying)
    return (((earlier & existing) | leaving.batches) - twice) | pixels
