"""A node that leaves hands its part of each earlier experiment to those that stay.

No process runs for such an experiment. So each node opens its own folder of it as a second log, and the experiment's
list of members changes as the running one's does: those that stay join it, and the node that leaves is retired from it
once two of them, in two racks, hold each of its batches. Nothing is deleted. If room is short, an edge node leaves out
the pixels that the archive holds twice.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.earlier.repair import EarlierRepair, Single
from beamloop.control.earlier.room import room_after
from beamloop.control.log import watermarks
from beamloop.control.members import rules
from beamloop.control.members.protocol import HandedOver
from beamloop.errors import BeamloopError, Refused
from beamloop.net.calls import Refusal, expect, receive_within, session
from beamloop.net.host import Connection, Disk, EarlierFolders, Host, Opened
from beamloop.net.wire import Message
from beamloop.storage.batch import Batch, parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import by_rack, held_apart
from beamloop.storage.log import Log
from beamloop.storage.peers import TRANSFER_TIMEOUT_S, Peer, places_among
from beamloop.storage.protocol import EarlierBatches, EarlierHeld, EarlierTaken
from beamloop.storage.service import Storage
from beamloop.storage.upkeep.chores import Upkeep
from beamloop.storage.upkeep.drain import BUSY_REST_S, CHUNK_BYTES

AGAIN_AFTER_S = 2.0
LIMITS = (
    "A node takes up to half of its free space, and up to `disk_gib` of each experiment, which you can raise."
)
WATERMARK_BYTES = 4096  # Of the end of its file.


class OpenEarlier(Message, frozen=True):
    """Opens a session, in which `EarlierHeld` is the answer, and `EarlierTaken` that to each `EarlierBatches`."""

    to: str
    experiment: str
    identity: str
    cluster_file: str  # The text that it last ran with, for a machine that has come since.
    members: MemberList
    watermark: bytes


@dataclass(eq=False, slots=True)
class _Taker:
    peer: Peer
    connection: Connection
    held: EarlierHeld
    room_bytes: int


class HandOver:
    """Both ends. `opening` is the message that may open a session, which says what secret that takes.

    `spare` is given an experiment's identity, and says which batches need no pixels in this tier.
    """

    def __init__(
        self,
        host: Host,
        node: Node,
        storage: Storage,
        opening: type[OpenEarlier] = OpenEarlier,
        spare: Callable[[str], Awaitable[BatchSet]] | None = None,
    ) -> None:
        self._spare = spare
        self._host, self._node, self._peers, self._opening = host, node, storage.peers, opening
        self._members = host.membership.members
        self._turn = asyncio.Lock()  # Its own hand-over must include what it is just taking.
        self._progress: dict[Member | None, HandedOver] = {}
        self._quota_bytes = storage.log.space.quota_bytes
        self._repair: EarlierRepair | None = None
        if folders := self._host.earlier_folders:
            copy = partial(self._copy, folders)
            self._repair = repair = EarlierRepair(host, node, storage, folders, self._turn, copy)
            storage.router.session(opening, partial(self._take, folders, repair))

    def progress(self) -> HandedOver:
        if not self._host.earlier_folders:
            return HandedOver()
        return self._progress.get(self._due(), HandedOver("a look at its earlier experiments"))

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            if self._repair:
                tasks.create_task(self._repair.run())
            await self._hand_over_when_due()

    async def _hand_over_when_due(self) -> NoReturn:
        while True:
            known, folders, entry = self._members.known, self._host.earlier_folders, self._due()
            if not (folders and entry and self.progress().waits_for):
                await self._members.changed_from(known)
                continue
            try:
                await self._require_all_in_reach(folders)
                await self._peers.asked_again()
                async with self._turn:
                    names = await self._host.offload(folders.names)
                    changes = {name: await self._give(folders, name, entry) for name in names}
                self._progress = {entry: HandedOver(changes=changes)}
            except (BeamloopError, OSError) as error:
                reason = f"its earlier experiments: {error} Mend that, or retire it with --keep-disk"
                self._progress = {entry: HandedOver(reason)}
                await asyncio.sleep(AGAIN_AFTER_S)

    async def _require_all_in_reach(self, folders: EarlierFolders) -> None:
        for look, trouble in (
            (folders.out_of_reach, "in {} lie under an earlier `data`, and are not linked below today's."),
            (folders.under_other_names, "of {} lie under another name, which no node has now."),
        ):
            if left := await self._host.offload(look):
                self._members.earlier_experiments = tuple(sorted({*self._members.earlier_experiments, *left}))
                raise Refused(f"Its records {trouble.format(', '.join(left))}")

    def _due(self) -> Member | None:
        entry = self._members.known.entry(self._node.name)
        return entry if entry and entry.stage == Stage.DRAINING and not entry.earlier_experiments else None

    async def _give(self, folders: EarlierFolders, name: str, entry: Member) -> MemberList:
        """Returns the experiment's new list of members."""
        opened = await self._host.offload(folders.open, name)
        await (log := Log(opened.host)).open()
        places, whole = places_among(staying := self._peers.staying()), log.whole
        async with AsyncExitStack() as sessions:
            takers, known, reasons = await self._takers(opened, staying, sessions)
            if self._spare and any(it.room_bytes < log.space.used_bytes for it in takers):
                whole = whole - await self._spare(opened.host.membership.experiment)
            for pixels in True, False:
                held = {it.peer.node.name: it.held.whole if pixels else it.held.batches for it in takers}
                wanted = (whole if pixels else log.batches - whole) - held_apart(held, places)
                in_place = by_rack(held, places)
                while batches := await log.read(wanted, pixels=pixels, max_bytes=CHUNK_BYTES):
                    if self._due() != entry:
                        raise Refused("The command has changed.")
                    self._progress = {entry: HandedOver(f"{len(wanted):,} batches of {name} to be copied")}
                    if not await self._spread(batches, pixels, takers, places, in_place):
                        raise Refused(
                            f"No two nodes in two racks have room for {name}. {LIMITS} {reasons}".strip()
                        )
                    wanted -= BatchSet.of(batch.header.id for batch in batches)
        if log.volumes.unreadable or log.damaged_batches:
            raise Refused(f"Some files of {name} cannot be read.")
        own = known.entry(self._node.name) or Member(self._node, Stage.ACTIVE)
        return known.merged([replace(own, stage=Stage.RETIRED)])

    async def _copy(self, folders: EarlierFolders, single: Single, peer: Peer, copied: BatchSet) -> None:
        """For repair. It waits for the peer without its own turn, since the peer may be copying to this node."""
        name, to = single.experiment, peer.node.name
        async with self._turn:
            opened = await self._host.offload(folders.open, name)
            await (log := Log(opened.host)).open()
        opened.host.membership.members.learn(single.members)
        async with AsyncExitStack() as sessions:
            takers, known, reasons = await self._takers(opened, [peer], sessions)
            if not takers:
                raise Refused(reasons)
            if known != opened.host.membership.members.known:
                await self._host.offload(folders.learn, name, known)
            held = takers[0].held
            for pixels, wanted in (True, single.whole - held.whole), (False, single.rows - held.batches):
                wanted -= copied
                while batches := await log.read(wanted, pixels=pixels, max_bytes=CHUNK_BYTES):
                    if not await self._spread(batches, pixels, takers, {to: to}, {self._node.name: wanted}):
                        raise Refused(f"{to} has no room. {LIMITS}")
                    copied.update(BatchSet.of(batch.header.id for batch in batches))
                    wanted -= copied
                if wanted:
                    raise Refused(f"Some files of {name} cannot be read.")

    async def _takers(
        self, opened: Opened, staying: list[Peer], sessions: AsyncExitStack
    ) -> tuple[list[_Taker], MemberList, str]:
        """The nodes that take copies, most room first; the list that has them; and why others are left out."""
        takers, known, reasons = [], opened.host.membership.members.known, []
        present = [it.name for it in self._members.known.ever(self._peers.tier)]
        watermark = await self._host.offload(_watermark_on, opened.host.disk)
        # In the order of their names, or two nodes that leave together could wait for each other.
        for peer in sorted(staying, key=lambda it: it.node.name):
            try:
                joined = rules.with_taker(opened.cluster, opened.listed, known, peer.node, present)
                names = peer.node.name, opened.cluster.experiment, opened.host.membership.experiment
                opening = self._opening(*names, opened.cluster_file, joined, watermark[-WATERMARK_BYTES:])
                connection = await sessions.enter_async_context(
                    session(self._host, peer.node.address, opening)
                )
                held = expect(await receive_within(connection, TRANSFER_TIMEOUT_S), EarlierHeld)
            except BeamloopError as error:
                reasons.append(f"{peer.node.name}: {error}")
                continue
            takers.append(_Taker(peer, connection, held, held.room_bytes))
            known = joined
        return sorted(takers, key=lambda it: -it.room_bytes), known, " ".join(reasons)

    async def _spread(
        self,
        batches: list[Batch],
        pixels: bool,
        takers: list[_Taker],
        places: dict[str, str],
        in_place: dict[str, BatchSet],
    ) -> bool:
        """Whether each of them has come to lie in two places."""
        lies_in = [{place for place, held in in_place.items() if it.header.id in held} for it in batches]
        for taker in takers:
            place = places[taker.peer.node.name]
            short = [n for n, its in enumerate(lies_in) if len(its) < rules.COPIES and place not in its]
            parts = [part for n in short for part in (batches[n] if pixels else batches[n].trimmed()).parts()]
            if parts and sum(map(len, parts)) <= taker.room_bytes:
                taker.connection.send(EarlierBatches(), *parts)
                answer = await receive_within(taker.connection, TRANSFER_TIMEOUT_S)
                taker.room_bytes = expect(answer, EarlierTaken).room_bytes
                for n in short:
                    lies_in[n].add(place)
                if taker.peer.holdings and taker.peer.holdings.busy:
                    await asyncio.sleep(BUSY_REST_S)
        return all(len(its) >= rules.COPIES for its in lies_in)

    async def _take(
        self, folders: EarlierFolders, repair: EarlierRepair, request: OpenEarlier, connection: Connection
    ) -> None:
        name = request.experiment

        def room(grown_bytes: int = 0) -> int:
            if name not in (present := folders.names()):
                raise Refused(f"The experiment {name} was deleted there.")
            log.space.free_bytes = log.host.disk.free_bytes()
            return room_after(self._host.disk, present, name, log.space, grown_bytes)

        try:
            self._require_staying(request)
            async with self._turn, self._joined(folders, repair, request) as (log, upkeep):
                connection.send(EarlierHeld(log.batches, log.whole, await self._host.offload(room)))
                while True:
                    expect(packet := await receive_within(connection, TRANSFER_TIMEOUT_S), EarlierBatches)
                    self._require_staying(request)
                    await self._host.offload(room)
                    used_bytes = log.space.used_bytes
                    await log.append(list(parse_all(packet.payload)))
                    await upkeep.seal()
                    room_bytes = await self._host.offload(room, log.space.used_bytes - used_bytes)
                    connection.send(EarlierTaken(room_bytes))
        except (BeamloopError, OSError) as error:
            connection.send(Refusal(str(error)))

    def _require_staying(self, request: OpenEarlier) -> None:
        if request.to != self._node.name:
            raise Refused(f"The address of {request.to} leads to {self._node.name}.")
        if reason := self._members.refusal(self._node.name):
            raise Refused(reason)

    @asynccontextmanager
    async def _joined(
        self, folders: EarlierFolders, repair: EarlierRepair, request: OpenEarlier
    ) -> AsyncIterator[tuple[Log, Upkeep]]:
        offload, name = self._host.offload, request.experiment
        self._require_staying(request)
        await offload(folders.join, name, request.identity, request.cluster_file, request.members)
        self._members.earlier_experiments = tuple(sorted({*self._members.earlier_experiments, name}))
        host = (log := await repair.scrub.opened(name, self._quota_bytes)).host
        if request.watermark not in (own := await offload(_watermark_on, host.disk)):
            await offload(
                host.disk.replace, watermarks.FILE, own, b"\n", request.watermark
            )  # The newest counts.
        committing, upkeep = asyncio.create_task(log.commit_forever()), Upkeep(log)
        try:
            yield log, upkeep
        finally:
            committing.cancel()
            repair.changed(name)
            await upkeep.close()


def _watermark_on(disk: Disk) -> bytes:
    with suppress(FileNotFoundError):
        return disk.read(watermarks.FILE)
    return b""
