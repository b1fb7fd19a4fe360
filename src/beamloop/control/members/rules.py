"""Which changes are allowed, and when a node may go on to its next stage. No I/O."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node, machine_of
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members.protocol import MembersTold, RetireNode, Room
from beamloop.errors import InputError, Refused
from beamloop.model.addresses import is_host, split_address
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import held_apart, places_of
from beamloop.storage.placement import racks_of
from beamloop.storage.protocol import Holdings

ROLES = ("edge", "archive")
COPIES = 2
SPARE_ROOM = 1.25  # Those that stay must have room for this many times what the tier holds.

Answers = Mapping[str, MembersTold]  # By name, of the nodes that answer.


def added(cluster: Cluster, known: MemberList, node: Node) -> Member:
    """The entry that adds this node, which is the present one if that was done before."""
    if node.role not in ROLES:
        raise InputError(f"Only edge and archive nodes can be added this way, and no {node.role}.")
    if not is_host(host := split_address(node.address)[0]):
        raise InputError(f"{host!r} is neither a host name nor an IPv4 address. Check --address.")
    everyone, entry = known.with_all(cluster), known.entry(node.name)
    namesake = next((other for other in everyone.node if other.name == node.name), None)
    stage = known.stage(node.name)
    # One that is in no cluster file may return at another address, such as after a typing slip.
    listed = next((other for other in cluster.node if other.name == node.name), None)
    may_move = stage == Stage.RETIRED and not listed
    if namesake and (namesake.role != node.role or not (may_move or namesake.address == node.address)):
        raise InputError(
            f"The name {node.name} belongs to the {namesake.role} node at {namesake.address}. Choose another."
        )
    wanted = {_port(node.address), _port(node.second_address)}
    for address in filter(None, (*cluster.instrument.counters, cluster.instrument.motors)):
        if _port(address) in wanted:
            raise InputError(
                f"{node.address} is too close to {address}, where the instrument answers. Each node takes its own "
                "port and the next one."
            )
    for other in everyone.node:
        ports = {_port(other.address), _port(other.second_address)} if other.address else set()
        if other.name != node.name and ports & wanted:
            raise InputError(
                f"{node.address} is too close to {other.address}, the address of {other.name}. Each node takes "
                "its own port and the next one, and a retired node keeps them."
            )
    if namesake is None:
        replace(everyone, node=(*everyone.node, node))  # It checks the name.
    elif namesake.address == node.address:  # It stands where it stood, unless it is said not to.
        node = replace(
            node if may_move else namesake,
            machine=node.machine or namesake.machine,
            rack=node.rack or namesake.rack,
            disk_gib=node.disk_gib or namesake.disk_gib,
        )
    if namesake and stage <= Stage.ACTIVE:
        if node != namesake:
            raise InputError(
                f"{node.name} is in the cluster already, with another machine, rack or quota. To change those, retire "
                "it first."
            )
        return entry or Member(namesake, stage)
    turn = entry.turn + 1 if entry else 1
    if stage.is_leaving:
        return Member(node, Stage.JOINING, turn, in_place_of=listed)
    # What is known of its disk holds until it answers, since until then it can be retired without a drain.
    before = entry or Member(node, stage)
    return replace(before, node=node, stage=Stage.INVITED, turn=turn, in_place_of=listed)


def unknown_to_some(
    known: MemberList, files: Mapping[str, Sequence[Node]], edges: Sequence[Node]
) -> list[Node]:
    """Nodes that the cluster file of one of `edges` lists, and another lacks. `files` are by the name of their node."""
    names = [{node.name for node in listed} for listed in files.values() if listed]
    lines = {node.name: node for edge in edges for node in files.get(edge.name, ())}
    return [
        it for name, it in lines.items() if not known.entry(name) and not all(name in its for its in names)
    ]


def only_in_old_files(
    known: MemberList, files: Mapping[str, Sequence[Node]], edges: Sequence[Node]
) -> list[Node]:
    """Edge nodes without an entry that some file lists, and that of one of `edges` lacks. Two of those must answer."""
    of_edges = [{node.name for node in files[it.name]} for it in edges if files.get(it.name)]
    lines = {node.name: node for listed in files.values() for node in listed if node.role == "edge"}
    return [
        node
        for name, node in lines.items()
        if len(of_edges) >= COPIES and not known.entry(name) and not all(name in its for its in of_edges)
    ]


def advanced(entry: Member) -> Member:
    """At its next stage."""
    if entry.stage.is_leaving:
        return replace(entry, stage=Stage.RETIRED)
    return Member(entry.node, Stage(entry.stage + 1), entry.turn, in_place_of=entry.in_place_of)


def with_taker(
    earlier: Cluster, listed: Sequence[Node], known: MemberList, node: Node, present: Collection[str]
) -> MemberList:
    """The list of an earlier experiment, with a node of the running one. Raises if another had its name or ports.

    `earlier` lacks the retired nodes. `listed` are the lines of its file, which the taker's address must override.
    A renamed node goes on under its earlier name, unless one of the `present` nodes has that.
    """
    names = (it.name for it in earlier.node if (it.role, it.address) == (node.role, node.address))
    if any((it == node.name or it not in present) and known.stage(it) == Stage.ACTIVE for it in names):
        return known
    entry = added(earlier, known, node)
    line = next((it for it in listed if it.name == node.name), entry.in_place_of)
    return known.merged([replace(entry, stage=Stage.ACTIVE, in_place_of=line)])


def _port(address: str) -> tuple[str, int]:
    host, port = split_address(address)
    return "127.0.0.1" if host.lower() == "localhost" else host.lower(), port


def retired(cluster: Cluster, known: MemberList, request: RetireNode, answers: Answers) -> Member:
    """The entry that begins to retire this node, which is the present one if that was done before."""
    everyone, name, dead = known.with_all(cluster), request.name, request.dead or request.powered_off
    node = everyone.named(name)
    if node.role not in ROLES:
        raise InputError(f"Only edge and archive nodes can be retired this way, and {name} is a {node.role}.")
    entry = known.entry(name) or Member(node, Stage.ACTIVE)
    kept = request.keep_disk or dead or entry.stage == Stage.INVITED
    if kept and name in answers and entry.stage <= Stage.DRAINING and not entry.earlier_experiments:
        earlier = answers[name].earlier_experiments
        # Within one stage, only a later turn outranks an entry.
        turn = entry.turn + bool(earlier and entry.stage == Stage.DRAINING)
        entry = replace(entry, earlier_experiments=earlier, turn=turn)
    if entry.stage == Stage.INVITED:
        return replace(entry, stage=Stage.RETIRED)
    if entry.stage > Stage.DRAINING or (entry.stage == Stage.DRAINING and not dead):
        return entry
    hung = name in answers and answers[name].hung
    if hung and not dead:
        raise Refused(f"The disk of {name} hangs, so it cannot be drained. Mend that, or add --dead.")
    if dead and name in answers and not hung:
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
    if dead:
        may_run = node.role == "edge" and not request.powered_off
        if may_run and (silent := [it.node.name for it in known.entries if it.may_run]):
            raise Refused(
                f"{silent[0]} was retired in silence too. If the two are only cut off, they go on acknowledging frames "
                f"that nobody would read. Switch {name} off, and then give --powered-off in place of --dead."
            )
        return replace(entry, stage=Stage.DEAD, may_run=may_run, undrained=True)
    _check_room(tier, staying, answers)
    racks = racks_of(tier, {name: told.room.device for name, told in answers.items() if told.room})
    if not request.one_rack and len(left := {racks[it] for it in staying}) == 1 and left != {racks[name]}:
        raise Refused(
            f"That would leave every {node.role} node in {left.pop()}, whose loss would take both copies. Add a node "
            "in another rack first, or accept that with --one-rack."
        )
    return replace(entry, stage=Stage.DRAINING)


def _check_room(tier: Sequence[Node], staying: Sequence[str], answers: Answers) -> None:
    rooms = {it.name: room for it in tier if it.name in answers and (room := answers[it.name].room)}
    if silent := [name for name in staying if name not in rooms]:
        raise Refused(
            f"There is no word from {', '.join(silent)}. Start that first, or retire it with --dead."
        )
    needed = SPARE_ROOM * sum(room.pinned_bytes for room in rooms.values())
    nodes = [node for node in tier if node.name in staying]
    places = places_of(nodes, {name: room.device for name, room in rooms.items()})

    def usable_in(*chosen: str) -> float:
        disks = defaultdict[tuple[str, str], list[Room]](list)
        for node in nodes:
            if places[node.name] in chosen:
                disks[machine_of(node), rooms[node.name].device or node.name].append(rooms[node.name])
        return sum(_usable_bytes(sharing, needed / COPIES) for sharing in disks.values())

    # No rack is of use for more than one copy either.
    apart = sum(min(usable_in(place), needed / COPIES) for place in sorted({*places.values()}))
    if (usable := min(usable_in(*places.values()), apart)) < needed:
        raise Refused(
            f"Two copies of everything need {needed / 2**30:.3g} GiB, with some to spare, and "
            f"{', '.join(staying)} can take only {usable / 2**30:.3g} GiB of that and keep the two apart. "
            "Add a node first."
        )


def _usable_bytes(sharing: Sequence[Room], everything_bytes: float) -> float:
    """The usable space of the nodes on one file system. None is of use for more than one copy of everything."""
    usable = sum(min(room.capacity_bytes, everything_bytes) for room in sharing)
    if len(sharing) == 1:
        return usable
    return min(usable, sum(room.used_bytes for room in sharing) + min(room.free_bytes for room in sharing))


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
    name: str, earlier: BatchSet, answers: Mapping[str, Holdings], staying: Sequence[Node]
) -> BatchSet:
    """What is not yet in two racks of the nodes that stay, when the one of this name leaves.

    `earlier` is what the tier held once the node had stopped taking batches. Later ones do not depend on it.
    """
    kept = {node.name: answers[node.name] for node in staying if node.name in answers}
    kept = {holder: held for holder, held in kept.items() if not held.failed}
    existing = earlier & BatchSet.union(held.batches for held in answers.values())
    places = places_of(staying, {holder: held.device for holder, held in kept.items()})
    twice = held_apart({holder: held.batches for holder, held in kept.items()}, places)
    if (leaving := answers.get(name)) is None:
        return existing - twice
    archived = BatchSet.union(held.archived for held in kept.values())
    whole_twice = held_apart({holder: held.whole for holder, held in kept.items()}, places)
    return ((existing | leaving.batches) - twice) | (leaving.whole - archived - whole_twice)
