"""Takes each node that is added or retired through its stages, and keeps every node told of the list.

Every agent runs one, and none needs the lease: each step is a compare-and-swap on the list in the control store, made
on evidence that any other can gather again. The store only puts changes in order. The nodes keep the list too, and a
store that has lost it gets it back from them.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import SIGNED_FORMAT, Member, MemberList, Stage
from beamloop.control.earlier.holders import experiments_left_on
from beamloop.control.earlier.lists import keep_level, level, retired_before
from beamloop.control.log.contents import MEMBERS_KEY
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.watermarks import WatermarkQuorum
from beamloop.control.members import rules
from beamloop.control.members.logged import keep_logged, reconciled
from beamloop.control.members.protocol import (
    TOLD_ROLES,
    AddNode,
    AskMembers,
    ChangeBegun,
    FormatRaised,
    MembersTold,
    RaiseFormat,
    RetireNode,
    TellMembers,
)
from beamloop.control.members.upgrading import common_format
from beamloop.control.store import open_store
from beamloop.control.store.protocol import SignEntries
from beamloop.control.unknown_fields import UnknownFields, decode_stored
from beamloop.errors import BeamloopError, Refused
from beamloop.net.calls import Caller, Done, Router
from beamloop.net.health import Progress
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import ask_holdings
from beamloop.storage.protocol import AskPulse, Holdings, Pulse

log = logging.getLogger(__name__)

STEP_EVERY_S = 0.3
IDLE_EVERY_S = 3.0
ANSWER_WITHIN_S = 1.5
SIGNED_WITHIN_S = 60.0


class MembershipDriver:
    """`progress` says what each change that is under way waits for."""

    def __init__(self, host: Host, cluster: Cluster, stack: ExitStack, control_log: ControlLog) -> None:
        self.progress: dict[str, Progress] = {}
        self._host, self._cluster, self._stack, self._control_log = host, cluster, stack, control_log
        self._members = host.membership.members
        # A store that was lost stays sealed until every edge node answers, so a dead one is retired past the seal.
        self._store = stack.enter_context(closing(open_store(host, cluster, restoring=True)))
        self._callers: dict[str, Caller] = {}
        self._earlier: dict[
            Member, BatchSet
        ] = {}  # What its tier held when a node had stopped taking batches.
        self._dead_since: dict[Member, float] = {}

    def register(self, router: Router) -> None:
        router.call(AddNode, self._add)
        router.call(RetireNode, self._retire)
        router.call(RaiseFormat, lambda *_: self.raise_format())

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_telling())
            if self._members.listed:
                tasks.create_task(self._keep_comparing_files())
            if self._host.earlier_folders:
                tasks.create_task(keep_level(self._host, self._cluster))
                tasks.create_task(self._keep_checking_the_retired())
            tasks.create_task(keep_logged(self._members, self._control_log))
            await self._keep_stepping()

    async def _keep_stepping(self) -> NoReturn:
        while True:
            known = self._members.known
            with suppress(BeamloopError):
                await self._step()
                await self._recall()
            with suppress(TimeoutError):
                async with asyncio.timeout(STEP_EVERY_S if self.progress else IDLE_EVERY_S):
                    await self._members.changed_from(known)

    async def _keep_comparing_files(self) -> NoReturn:
        """A machine that missed a change of nodes before this experiment began has an old cluster file."""
        while True:
            with suppress(BeamloopError):
                answers, known = await self._tell_all(), self._members.known
                files = {name: it.listed for name, it in answers.items()} | {"": self._members.listed}
                edges = known.read(self._cluster.nodes("edge"))
                lacking = rules.unknown_to_some(known, files, edges)
                running = await self._tell(lacking)  # An old file may also list nodes that are gone.
                for node in (it for it in lacking if it.name in running):
                    await self._decide(partial(self._entry_of_listed, node))
                if surplus := rules.only_in_old_files(known, files, edges):
                    await self._retire_again(surplus, [it for it in edges if it.name in answers])
            await asyncio.sleep(IDLE_EVERY_S)

    async def _retire_again(self, surplus: Sequence[Node], edges: Sequence[Node]) -> None:
        """Silence alone could be that of a node which somebody has just written into some of the files."""
        retired = {(it.name, it.address) for it in await retired_before(self._host, edges)}
        running = await self._tell(surplus)
        for node in (it for it in surplus if (it.name, it.address) in retired and it.name not in running):
            await self._decide(partial(_entry_of_retired, node))

    async def _keep_checking_the_retired(self) -> NoReturn:
        while True:
            for entry in self._members.known.entries:
                with suppress(BeamloopError):
                    await self._check_retired(entry)
            await asyncio.sleep(IDLE_EVERY_S)

    async def _check_retired(self, entry: Member | None) -> None:
        """Its disk ceases to be called safe if another experiment still has records on it."""
        if not entry or entry.stage != Stage.RETIRED or entry.keep_disk:
            return
        tier = self._members.known.with_all(self._cluster).nodes(entry.node.role)
        if left := await experiments_left_on(self._host, tier, entry.node):
            kept = replace(entry, earlier_experiments=left, turn=entry.turn + 1)

            def choose(known: MemberList) -> Member:
                if known.entry(entry.node.name) != entry:
                    raise Refused("The list has changed since the nodes were asked.")
                return kept

            await self._decide(choose)

    def _entry_of_listed(self, node: Node, known: MemberList) -> Member:
        return known.entry(node.name) or replace(
            rules.added(self._cluster, known, node), stage=Stage.ACTIVE, turn=1
        )

    async def _add(self, request: AddNode, _: memoryview) -> ChangeBegun:
        await self._tell_all()
        return ChangeBegun(await self._decide(lambda known: rules.added(self._cluster, known, request.node)))

    async def _retire(self, request: RetireNode, _: memoryview) -> ChangeBegun:
        answers = await self._tell_all()
        await self._check_retired(self._members.known.entry(request.name))
        entry = await self._decide(lambda it: rules.retired(self._cluster, it, request, answers))
        return ChangeBegun(entry)

    async def raise_format_if_new(self, first_format: int) -> None:
        """An experiment that began with signatures has no release to go back to, so it waits for no operator."""
        if first_format < SIGNED_FORMAT or not self._host.membership.centre_secret:
            return
        while not self._members.known.signed:
            await asyncio.sleep(IDLE_EVERY_S)
            with suppress(BeamloopError):
                await self.raise_format(first_format)

    async def raise_format(self, at_most: int | None = None) -> FormatRaised:
        """By default to the newest. A node that needs a format asks for no more, so the operator can still go back."""
        await self._tell_all()
        while True:
            stored, known = await self._read_store(), self._members.known
            nodes = [it for it in known.with_all(self._cluster).node if known.stage(it.name) != Stage.RETIRED]
            newest = max(await common_format(self._host, nodes, at_most), known.format_in_use)
            if self._cluster.store.endpoints and known.format_in_use < SIGNED_FORMAT <= newest:
                signer = self._caller(self._cluster.nodes("store")[0])
                await signer.call(SignEntries(), Done, timeout_s=SIGNED_WITHIN_S)
            if await self._write_store(stored, raised := known.raised_to(newest)):
                self._members.learn(raised)
                return FormatRaised(known.format_in_use, newest)

    async def _decide(self, choose: Callable[[MemberList], Member]) -> Member:
        """Commit the entry that `choose` gives for the newest list. Nobody hears of it before that."""
        while True:
            stored = await self._read_store()
            entry = choose(known := self._members.known)
            if not entry.turn and entry.stage == Stage.ACTIVE:
                return entry
            if await self._write_store(stored, changed := known.merged([entry])):
                self._members.learn(changed)
                return entry

    async def _read_store(self) -> bytes | None:
        if stored := await self._store.get(MEMBERS_KEY):
            self._members.learn(decode_stored(stored, MemberList))
        return stored

    async def _write_store(self, stored: bytes | None, members: MemberList) -> bool:
        if stored and decode_stored(stored, MemberList) == members:
            return True
        (unknown := UnknownFields()).note(MEMBERS_KEY, stored, MemberList)
        writes = unknown.kept_in({MEMBERS_KEY: msgspec.json.encode(members)})
        return await self._store.commit({MEMBERS_KEY: stored}, writes)

    async def _recall(self) -> None:
        """What the control log has beyond both the edge nodes and the store is of a past that the hutch has
        forgotten.
        """
        known, logged = self._members.known, self._control_log.members
        if reconciled(self._cluster, known, logged, {}) == known:
            return
        await self._control_log.gather()
        answers, stored = await self._tell_all(), await self._read_store()
        changed = reconciled(self._cluster, self._members.known, logged, answers)
        if await self._write_store(stored, changed):
            self._members.learn(changed)

    async def _step(self) -> None:
        known = self._members.known
        changing = [it for it in known.entries if it.stage not in (Stage.ACTIVE, Stage.RETIRED)]
        self._earlier = {entry: held for entry, held in self._earlier.items() if entry in changing}
        answers = await self._tell_all() if changing else {}
        self.progress = {it.node.name: await self._waiting(it, known, answers) for it in changing}
        stored = await self._read_store()
        if self._members.known != MemberList():
            await self._write_store(stored, self._members.known)
        for entry in changing:
            if not self.progress[entry.node.name].waits_for:
                await self._advance(entry, known)

    async def _advance(self, entry: Member, judged_by: MemberList) -> None:
        advanced = rules.advanced(entry)

        def choose(known: MemberList) -> Member:
            if known != judged_by:
                raise Refused("The list has changed since the nodes were asked.")
            return advanced

        await self._decide(choose)
        log.info("%s is now %s", entry.node.name, advanced.stage.name.lower())

    async def _waiting(self, entry: Member, known: MemberList, answers: rules.Answers) -> Progress:
        node = entry.node
        if entry.stage != Stage.DEAD and node.name not in answers:
            return Progress(f"{node.name} to answer at {node.address}")
        if entry.stage == Stage.INVITED:
            return Progress(
                "" if answers[node.name].listening else f"{node.name} to listen at {node.second_address}"
            )
        edges = [it for it in known.read(self._cluster.nodes("edge")) if known.stage(it.name) != Stage.DEAD]
        if unaware := rules.unaware_of(entry, edges, answers):
            return Progress(f"{', '.join(unaware)} to hear of the change")
        if entry.stage == Stage.JOINING:
            return Progress()
        if (told := answers.get(node.name)) and told.hung:
            if entry.stage != Stage.DEAD:
                return Progress(
                    f"the disk of {node.name}, which hangs. If it has failed, retire it with --dead"
                )
        elif told and told.writing:
            return Progress("its last writes")
        if (progress := await self._draining(entry, known)).waits_for:
            return progress
        if entry.stage == Stage.DEAD or entry.earlier_experiments:
            return Progress()
        return await self._earlier_handed_over(node, answers)

    async def _earlier_handed_over(self, leaving: Node, answers: rules.Answers) -> Progress:
        """Whoever reads an earlier experiment learns its nodes from its own machine, and from its edge nodes.

        So those must have saved the change, and so must the tier, which goes by it in the next hand-over.
        """
        handed, known = answers[leaving.name].handed_over, self._members.known
        if handed.waits_for or not handed.changes:
            return Progress(handed.waits_for)
        nodes = known.applied_to(self._cluster).node
        absent = {it.name for it in nodes} - {*answers, self._host.name}
        saved = await level(self._host, self._cluster, {leaving.name: handed.changes}, absent)
        needed = (it.name for it in known.active(nodes) if it.role in ("edge", leaving.role))
        unsaved = ", ".join(name for name in needed if name not in saved)
        return Progress(unsaved and f"{unsaved} to save the change to the earlier experiments")

    async def _draining(self, entry: Member, known: MemberList) -> Progress:
        name, tier = entry.node.name, known.applied_to(self._cluster).nodes(entry.node.role)
        is_due = entry.stage == Stage.DEAD and entry not in self._earlier
        if is_due and (writing := await self._writing_since_death(entry, tier)):
            return Progress(f"{', '.join(writing)} to finish the writes that they shared with it")
        held = await self._holdings(tier)
        staying = [it.name for it in known.active(tier)]
        # Two that answer are proof enough for what a live node holds. What a dead one held, only all can tell.
        if silent := [it for it in (staying if entry.stage == Stage.DEAD else [name]) if it not in held]:
            return Progress(
                f"{', '.join(silent)} to answer" + ", or to be retired too" * (name not in silent)
            )
        everything = BatchSet.union(it.batches for it in held.values())
        earlier = self._earlier.setdefault(entry, everything)
        left = rules.short_of_copies(name, earlier, held, known.active(tier))
        if left:
            return Progress(f"{len(left):,} batches to have two copies on other nodes", len(left))
        if entry.node.role == "edge" and not await self._watermark_moved(list(held)):
            return Progress("two other edge nodes to save the watermark")
        return Progress()

    async def _writing_since_death(self, entry: Member, nodes: Sequence[Node]) -> list[str]:
        """The nodes with a write from before `entry` was known to be dead. Its batch is in no holdings yet."""
        dead_since = self._dead_since.setdefault(entry, self._host.now())

        async def is_writing(node: Node) -> bool:
            dead_for_s = self._host.now() - dead_since
            with suppress(BeamloopError):  # Its holdings are waited for too.
                pulse = await self._caller(node).call(AskPulse(), Pulse, timeout_s=ANSWER_WITHIN_S)
                return pulse.waited_s > dead_for_s
            return False

        nodes = [node for node in nodes if node.name != entry.node.name]
        writing = await asyncio.gather(*map(is_writing, nodes))
        return [node.name for node, is_so in zip(nodes, writing, strict=True) if is_so]

    async def _watermark_moved(self, holders: Sequence[str]) -> bool:
        with (
            closing(WatermarkQuorum(self._host, self._cluster.nodes("edge"))) as keepers,
            suppress(BeamloopError),
        ):
            await keepers.keep_again(holders)
            return True
        return False

    async def _keep_telling(self) -> NoReturn:
        """For nodes that come back, retired ones included. An agent that has lost the list hears it this way too."""
        while True:
            known = self._members.known
            roles: tuple[str, ...] = ("edge", "ledger", "agent") if known != MemberList() else ("edge",)
            if self._cluster.store.endpoints and known.signed:
                roles += ("store",)
            await self._tell([node for node in known.with_all(self._cluster).node if node.role in roles])
            with suppress(TimeoutError):
                async with asyncio.timeout(IDLE_EVERY_S):
                    await self._members.changed_from(known)

    async def _tell_all(self) -> dict[str, MembersTold]:
        known = self._members.known
        nodes = (node for node in known.with_all(self._cluster).node if node.role in TOLD_ROLES)
        return await self._tell([node for node in nodes if known.stage(node.name) != Stage.RETIRED])

    async def _tell(self, nodes: Sequence[Node]) -> dict[str, MembersTold]:
        known = self._members.known

        async def tell(node: Node) -> MembersTold | None:
            request = AskMembers() if node.role == "archive" else TellMembers(known)
            with suppress(BeamloopError):
                told = await self._caller(node).call(request, MembersTold, timeout_s=ANSWER_WITHIN_S)
                if node.role != "archive":
                    self._members.learn(told.known)
                return told if told.name == node.name else None
            return None

        answers = await asyncio.gather(*(tell(it) for it in nodes if it.name != self._host.name))
        return {answer.name: answer for answer in answers if answer}

    async def _holdings(self, nodes: Sequence[Node]) -> dict[str, Holdings]:
        async def ask(node: Node) -> Holdings | None:
            with suppress(BeamloopError):
                return await ask_holdings(self._caller(node), node, ANSWER_WITHIN_S)
            return None

        answers = await asyncio.gather(*map(ask, nodes))
        return {node.name: held for node, held in zip(nodes, answers, strict=True) if held}

    def _caller(self, node: Node) -> Caller:
        if node.address not in self._callers:
            self._callers[node.address] = self._stack.enter_context(closing(Caller(self._host, node.address)))
        return self._callers[node.address]


def _entry_of_retired(node: Node, known: MemberList) -> Member:
    """Its disk is not called safe, since nothing was drained from it in this experiment."""
    return known.entry(node.name) or Member(node, Stage.RETIRED, undrained=True)
