"""What the operator asks of an agent, and what an agent tells the nodes. Only the hutch can change the list."""

from collections.abc import Callable

import msgspec

from beamloop.config.cluster import Node
from beamloop.config.members import Member, MemberList
from beamloop.errors import Refused
from beamloop.net.calls import Done, Router
from beamloop.net.host import Host
from beamloop.net.members import EarlierList
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message
from beamloop.storage.log import Log

TOLD_ROLES = ("edge", "archive", "ledger", "agent")  # Those that `hear_members`.


class AddNode(Message, frozen=True):
    node: Node


class RetireNode(Message, frozen=True):
    name: str
    dead: bool = False
    powered_off: bool = False  # The operator's word.
    one_rack: bool = False  # The operator accepts that all that stay are in one.
    keep_disk: bool = False  # Earlier experiments stay on it, and are not handed over.


class ChangeBegun(Message, frozen=True):
    """The change is in the control store, and goes on without the operator. It may have been made before."""

    entry: Member

    @property
    def earlier_experiments(self) -> tuple[str, ...]:
        return self.entry.earlier_experiments


class RaiseFormat(Message, frozen=True):
    """To the newest stored format, if every node knows it."""


class FormatRaised(Message, frozen=True):
    before: int
    now: int


class TellMembers(Message, frozen=True):
    members: MemberList


class AskEarlierLists(Message, frozen=True):
    """`EarlierLists` is the answer."""

    least_rank = Trust.CENTRE


class EarlierLists(Message, frozen=True):
    name: str
    lists: list[EarlierList]
    of_deleted: list[MemberList] = []


class TellEarlier(Message, frozen=True):
    """The lists of earlier experiments, by name. `Done` says that they are synced."""

    changes: dict[str, MemberList]


class TellEarlierArchive(TellEarlier, frozen=True):
    """The centre's secret is enough for this one, which only archive nodes answer."""

    least_rank = Trust.CENTRE


class AskMembers(Message, frozen=True):
    """For an archive node. It cannot tell the hutch from the centre, so it learns only from the edge nodes."""

    least_rank = Trust.CENTRE


class Room(msgspec.Struct, frozen=True):
    capacity_bytes: int  # For batches, used or not.
    pinned_bytes: int  # What trimming could not free.
    used_bytes: int = 0
    free_bytes: int = 0  # Of the file system, less its reserve.
    device: str = ""  # Nodes of one machine that give the same share their free space.


class HandedOver(msgspec.Struct, frozen=True):
    """How far a node that leaves has come with its earlier experiments."""

    waits_for: str = ""  # Empty once it is done.
    changes: dict[str, MemberList] = {}  # Then their lists, without it.


class MembersTold(Message, frozen=True):
    name: str
    known: MemberList
    saved: MemberList
    room: Room | None = None  # Of a node with a log.
    writing: bool = False  # It has taken batches that it does not report yet.
    earlier_experiments: tuple[str, ...] = ()
    listening: bool = True  # On every port that it needs.
    hung: bool = False  # Its disk is, so it can neither take a batch nor give one.
    handed_over: HandedOver = msgspec.field(default_factory=HandedOver)
    listed: tuple[Node, ...] = ()  # See `Members`. Empty from an older release.


def hear_members(
    router: Router,
    host: Host,
    log: Log | None = None,
    listening: Callable[[], bool] = lambda: True,
    handed_over: Callable[[], HandedOver] = HandedOver,
    told_earlier: type[TellEarlier] = TellEarlier,
) -> None:
    members = host.membership.members

    async def answer(request: TellMembers | AskMembers, _: memoryview) -> MembersTold:
        if isinstance(request, TellMembers):
            members.learn(request.members)
        room, writing, hung = (_room_of(log), log.writing, bool(log.hung)) if log else (None, False, False)
        return MembersTold(
            host.name,
            members.known,
            members.saved,
            room,
            writing,
            members.earlier_experiments,
            listening(),
            hung,
            handed_over(),
            members.listed,
        )

    async def lists(_: AskEarlierLists, __: memoryview) -> EarlierLists:
        if not (folders := host.earlier_folders):
            return EarlierLists(host.name, [])
        return await host.offload(
            lambda: EarlierLists(host.name, folders.lists(), folders.lists_of_deleted())
        )

    async def save(request: TellEarlier, _: memoryview) -> Done:
        for name, changed in request.changes.items():
            try:
                if host.earlier_folders:
                    await host.offload(host.earlier_folders.learn, name, changed)
            except OSError as error:
                raise Refused(f"Its disk fails: {error}") from None
        return Done()

    router.call(TellMembers, answer)
    router.call(AskMembers, answer)
    router.call(AskEarlierLists, lists)
    router.call(told_earlier, save)


def _room_of(log: Log) -> Room:
    whole_bytes = log.space.used_bytes + log.space.room_bytes
    return Room(
        whole_bytes - log.space.reserve_bytes,
        int(log.space.pinned_share * whole_bytes),
        log.space.used_bytes,
        log.space.free_bytes - log.space.reserve_bytes,
        log.space.device,
    )
