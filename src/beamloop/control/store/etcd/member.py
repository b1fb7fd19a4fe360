"""Runs a store node's own etcd member as `Membership` decides, and lets the other nodes' members in."""

import asyncio
import logging
from collections import deque
from contextlib import suppress
from typing import NoReturn

from beamloop.config.cluster import Cluster, Node
from beamloop.control.store.etcd.database import EtcdDatabase
from beamloop.control.store.etcd.etcd_http import EtcdHttp, Member, Members
from beamloop.control.store.etcd.membership import (
    JOIN_PATIENCE_S,
    Membership,
    Standing,
    Step,
    faster_than,
    left_out,
    sponsor_among,
)
from beamloop.control.store.etcd.peers import Peers
from beamloop.control.store.etcd.process import EtcdProcess
from beamloop.errors import BeamloopError, Refused
from beamloop.net.calls import Answer
from beamloop.net.host import Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.1
CHANGE_TIMEOUT_S = 2.0
QUORUM_FRESH_S = 1.0


class AdmitMember(Message, frozen=True):
    """Replace the sender's member by one without a vote."""

    name: str


class MemberAdmitted(Message, frozen=True):
    members: dict[str, str]


class OwnMember:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        node: Node,
        process: EtcdProcess,
        gateway: EtcdHttp,
        database: EtcdDatabase,
        peers: Peers,
        *,
        logged: bool,
    ) -> None:
        self._logged = logged
        self._host = host
        self._node = node
        self._process = process
        self._gateway = gateway
        self._database = database
        self._peers = peers
        self._urls = {other.name: process.peer_url(other) for other in cluster.nodes("store")}
        self._members: list[Member] = []
        self._admitting = asyncio.Lock()
        self._admitted_at = float("-inf")
        self._founded_from_disk = self._resumed = False
        self._stalls_s = deque([0.0], maxlen=2)
        self._others: list[Standing] = []
        self._membership = Membership(host.now())
        database.usable = False

    def standing(self) -> Standing:
        process, database = self._process, self._database
        quorate = process.running and database.without_quorum_s < QUORUM_FRESH_S
        voters = sum(not member.learner for member in self._members) if quorate else 0
        return Standing(
            self._node.name,
            process.running,
            voters,
            database.doubted(),
            process.has_disk,
            database.revision,
            process.has_snapshot,
            min(self._stalls_s),
            self._membership.joining,
            self._resumed,
        )

    async def keep_running(self) -> NoReturn:
        membership = self._membership
        while True:
            if self._database.damage:
                await self._discard_disk()
            others = await self._peers.standings()
            self._others = others or self._others
            if self._resumed:
                with suppress(BeamloopError):
                    await self._remove_left_out(others)
            if step := membership.next_step(self.standing(), others, self._host.now()):
                try:
                    await self._take(step, others)
                    membership.took(step, self._host.now())
                    log.info("started etcd, to %s", step.name.lower())
                except (BeamloopError, OSError) as error:
                    self._database.trouble = f"etcd cannot start yet: {error}"
            await asyncio.sleep(LOOK_EVERY_S * (3 if self._database.usable else 1))

    async def keep_giving_way(self) -> NoReturn:
        """etcd keeps a leader whose disk is slow, as long as its heartbeats arrive. Every commit then waits for it."""
        while True:
            began = self._host.now()
            await asyncio.sleep(LOOK_EVERY_S)
            with suppress(OSError):
                await self._host.offload(self._process.check_disk)
            self._stalls_s.append(self._host.now() - began - LOOK_EVERY_S)
            faster = faster_than(self.standing(), self._others)
            self._database.slow = bool(faster)
            if faster:
                await self._give_way(faster[0].name)

    async def give_way_at_stop(self) -> None:
        """Waits until it is cancelled. The others then need not wait for an election."""
        try:
            await asyncio.Event().wait()
        finally:
            for other in (it for it in self._others if it.voters):
                await self._give_way(other.name)

    async def _give_way(self, name: str) -> None:
        """Only the leader obeys this."""
        for member in self._members:
            if self._urls[name] in member.peer_urls and not member.learner:
                with suppress(BeamloopError):
                    request = {"targetID": str(member.id)}
                    await self._gateway.call("maintenance/transfer-leadership", request, object, LOOK_EVERY_S)

    async def keep_promoting(self) -> NoReturn:
        """etcd refuses to promote a member that is not current, so it is simply asked again and again."""
        while True:
            with suppress(BeamloopError):
                for member in await self._change("list"):
                    # etcd before 3.4.24 may promote one that has not even started.
                    if member.learner and member.name:
                        await self._change("promote", ID=str(member.id))
            await asyncio.sleep(LOOK_EVERY_S)

    async def admit(self, request: AdmitMember, _: memoryview) -> Answer:
        if (url := self._urls.get(request.name)) is None or self._admitting.locked():
            raise Refused(f"{self._node.name} cannot admit {request.name} now.")
        async with self._admitting:
            await self._database.reach_quorum()
            members = await self._change("list")
            voters = [member.peer_urls[0] for member in members if not member.learner]
            if url in voters and len(voters) <= 2:
                raise Refused("Its vote is needed.")
            for member in members:
                if (
                    url not in member.peer_urls
                    and not member.learner
                    and member.peer_urls[0] in self._urls.values()
                ):
                    continue
                # etcd 3.4 allows one learner at a time, so one that has died on the way is dropped.
                if url not in member.peer_urls and self._host.now() < self._admitted_at + JOIN_PATIENCE_S / 2:
                    raise Refused("Another member is joining.")
                await self._change("remove", ID=str(member.id))
            members = await self._change("add", peerURLs=[url], isLearner=True)
            self._admitted_at = self._host.now()
        present = {url for member in members for url in member.peer_urls}
        return MemberAdmitted({name: url for name, url in self._urls.items() if url in present})

    async def _remove_left_out(self, others: list[Standing]) -> None:
        if (names := left_out(self._urls, self.standing(), others)) is None:
            return
        for member in await self._change("list"):
            if not member.learner and any(self._urls[name] in member.peer_urls for name in names):
                await self._change("remove", ID=str(member.id))
        self._resumed = False

    async def _change(self, verb: str, **request: object) -> list[Member]:
        self._members = (
            await self._gateway.call(f"cluster/member/{verb}", request, Members, CHANGE_TIMEOUT_S)
        ).members
        own_url = self._urls[self._node.name]
        self._founded_from_disk = False
        voters = [member.peer_urls[0] for member in self._members if not member.learner]
        self._database.usable = len(voters) >= 2 and own_url in voters and not self._resumed
        return self._members

    async def _discard_disk(self) -> None:
        await self._host.offload(self._process.stop)
        self._database.forget()
        self._members, self._database.usable = [], False
        with suppress(OSError):
            await self._host.offload(self._process.wipe)

    async def _take(self, step: Step, others: list[Standing]) -> None:
        process, alone = self._process, {self._node.name: self._urls[self._node.name]}
        await self._host.offload(process.check_disk)
        # It asks before it stops its member, which may be a voter that the others need.
        sponsor = sponsor_among(others) if step is Step.JOIN else None
        admitted = sponsor and await self._peers.call(
            sponsor.name, AdmitMember(self._node.name), MemberAdmitted
        )
        await self._host.offload(process.stop)
        self._database.forget()
        self._members, self._database.usable = [], False
        self._resumed = step is Step.RESUME
        if step in (Step.RESUME, Step.RESTART):
            process.start(alone)
        elif admitted:
            await self._host.offload(process.wipe)
            process.start(admitted.members, "--initial-cluster-state=existing")
        elif self._logged:
            # Founding from a disk cuts its log short but not its database, so members that join could differ for good.
            await self._host.offload(process.wipe)
            process.start(alone)
        elif process.has_disk and not self._founded_from_disk:
            process.start(alone, "--force-new-cluster")
        else:
            # A disk from which founding has failed is damaged. Without it, a node that has one gets its turn.
            damaged = process.has_disk
            await self._host.offload(process.wipe)
            if not damaged:
                process.start(alone)
        self._founded_from_disk = step is Step.FOUND and process.has_disk and not self._logged
