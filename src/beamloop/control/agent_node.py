"""The `agent` role. One agent is active and any others stand by. Any of them can open a sealed store."""

import asyncio
import logging
import math
from contextlib import ExitStack, aclosing, closing, suppress
from functools import partial
from typing import NoReturn

import msgspec

from beamloop.config.cluster import Cluster, Node, machine_of
from beamloop.config.members import OLD_EPOCHS_FORMAT, OUT_OF_TURN_FORMAT
from beamloop.control import commissioned
from beamloop.control.agent.agent_leader import AgentLeader, resume
from beamloop.control.agent.committer import Committer
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.halting import Halting
from beamloop.control.agent.inheritance import AskUncommitted, Uncommitted, ask_rivals
from beamloop.control.agent.mover import Mover
from beamloop.control.agent.packing import Packer
from beamloop.control.agent.paths import Paths
from beamloop.control.agent.readings import require_energy_in_ev, require_iocs, require_numeric_distance
from beamloop.control.agent.rules import lag_request
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import HEAD_KEY
from beamloop.control.epoch_map import RATE_KEY, require_rate
from beamloop.control.handover import Fitness, Handover
from beamloop.control.lease import Lease, lead
from beamloop.control.log.contents import SEQUENCE_KEY, NeedsWholeLog
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.other_pasts import caught_up_with_archive
from beamloop.control.log.restoring import Restorer
from beamloop.control.members.membership_driver import MembershipDriver
from beamloop.control.members.protocol import hear_members
from beamloop.control.readable import storable_cell
from beamloop.control.steering import AskSetting, CommandDecided, PresentSetting, Steering, SubmitCommand
from beamloop.control.store import open_store
from beamloop.control.store.protocol import SEAL_KEY
from beamloop.errors import BeamloopError, NotListening, Refused, Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.model.indexing import NO_CELL, Indexer
from beamloop.net.calls import Answer, Done, Router, keep_trying
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.science.cell import read_cell
from beamloop.storage.hedge import first_success

log = logging.getLogger(__name__)

LEASE = "agent"
SEAL_POLL_S = 0.1
STORE_AWAY_S, OUTAGE_RECENT_S = 1.5, 5.0
RATE_POLL_S = 1.0
CONNECT_WITHIN_S = 1.0
READ_AHEAD_EVERY_S = 10.0
OTHER_PAST = (
    "witness: {} changes to the epoch map are of another past, as when the hutch was put back from a backup. They "
    "and the runs that they began are kept, but are in no result. See docs/how-to/experiments.md."
)


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    with ExitStack() as stack:
        await Agent(host, cluster, stack).run(node.address)


class Agent:
    def __init__(self, host: Host, cluster: Cluster, stack: ExitStack) -> None:
        require_numeric_distance(cluster.instrument)
        require_energy_in_ev(cluster.instrument)
        require_iocs(cluster.instrument)
        self._host = host
        self._cluster = cluster
        self._store = stack.enter_context(closing(open_store(host, cluster)))
        self._sealed_store = stack.enter_context(closing(open_store(host, cluster, restoring=True)))
        self._control_log = stack.enter_context(closing(ControlLog(host, cluster.nodes("edge"))))
        self._steward = MembershipDriver(host, cluster, stack, self._control_log)
        self._devices = Devices(host, cluster.instrument, cluster.detector.rate_hz)
        self._paths = Paths(
            host,
            cluster,
            self._devices,
            lambda: self._tenure.sequencer.head.dispensable if self._tenure else (),
        )
        self._rivals = [node.address for node in cluster.nodes("agent") if node.name != host.name]
        self._handover = stack.enter_context(closing(Handover(host, self._rivals, self._fitness)))
        # Each epoch keeps its cell. Without the file here, epochs follow whichever one the ledger has.
        self._cell = NO_CELL
        if cluster.indexing.cell is not None:
            cell_file = cluster.path(cluster.indexing.cell)
            self._cell = storable_cell(read_cell(cell_file).text()) if cell_file.is_file() else ""
        self._tenure: AgentLeader | None = None
        self._committer: Committer | None = None  # Of the latest tenure, which may be over.
        self._store_seen_at, self._store_missed_at = host.now(), -math.inf
        self._seal_trouble: str | None = None
        self._set_apart = 0
        self._commissioned: commissioned.ByKnob = {}  # Until the store has answered, moves get the cautious wait.
        steering = stack.enter_context(closing(Steering(host, cluster)))
        self._halting = Halting(host, self._devices, steering, lambda: self._tenure)

    async def run(self, address: str) -> None:
        await self._control_log.resume()
        router = Router()
        router.call(SubmitCommand, self._submit)
        router.call(AskUncommitted, self._answer_uncommitted)
        router.call(AskSetting, self._answer_setting)
        answer_health(router, self._health)
        hear_members(router, self._host)
        self._steward.register(router)
        self._handover.register(router)
        self._halting.register(router)
        async with (
            self._host.listen(address, router),
            self._devices.connected(),
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(self._keep_restoring())
            tasks.create_task(self._steward.run())
            tasks.create_task(self._halting.run())
            tasks.create_task(self._follow_store())
            tasks.create_task(self._check_rate())
            tasks.create_task(keep_trying(self._read_ahead, READ_AHEAD_EVERY_S))
            if self._rivals:
                tasks.create_task(self._paths.run())
            await lead(
                self._host,
                self._store,
                LEASE,
                self._serve,
                self._cluster.nodes("agent"),
                is_failing=self._handover.is_cut_off,
            )

    async def _follow_store(self) -> None:
        async with aclosing(self._store.watch(HEAD_KEY, commissioned.KEY)) as updates:
            async for entries, whole in updates:
                if head := entries.get(HEAD_KEY):
                    self._halting.note_head(head)
                if whole or commissioned.KEY in entries:
                    self._commissioned.clear()  # The sequencer holds the same dictionary.
                    self._commissioned.update(commissioned.decoded(entries.get(commissioned.KEY)))

    async def _serve(self, lease: Lease) -> None:
        await self._handover.work_while_fittest(lease, self._work(lease), self._devices.has_move_in_flight)

    async def _work(self, lease: Lease) -> None:
        host, cluster = self._host, self._cluster
        was_cut_off = bool(self._rivals) and await self._waited_for_the_hutch()
        asked_at = host.now()
        offers = await ask_rivals(host, self._rivals) if was_cut_off or self._store_was_away() else []
        halts = self._halting.undecided
        offers += self._uncommitted()
        sequencer, stored = await resume(
            host, cluster, self._store, lease.term, offers, asked_at, halts.values()
        )
        sequencer.on_indexer(Indexer(cluster.indexing.indexer, cluster.indexing.options), host.now())
        sequencer.on_tagging(cluster.tagging, host.now())
        if self._cell:
            sequencer.on_cell_file(self._cell, host.now())
        self._committer = committer = Committer(host, lease, self._control_log, sequencer, stored)
        sequencer.commissioned = self._commissioned
        self._tenure = AgentLeader(host, self._store, lease.term, self._devices, sequencer, committer, halts)
        mover = Mover(host, cluster, lease, self._devices, sequencer, committer)
        packer = Packer(self._store, lease, sequencer.catalogue.map, sequencer.head)
        raise_for_packing, raise_for_late_series = (
            partial(self._steward.raise_format, it) for it in (OLD_EPOCHS_FORMAT, OUT_OF_TURN_FORMAT)
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._hear_other_past(sequencer))
                tasks.create_task(packer.run(host.membership.members, raise_for_packing))
                tasks.create_task(self._steward.raise_format_if_new(sequencer.head.first_format))
                await self._tenure.run(cluster, mover, self._control_log, raise_for_late_series)
        finally:
            self._tenure = None

    async def _waited_for_the_hutch(self) -> bool:
        """It begins nothing while its machine is cut off, since a rival may go on seeing the instrument."""
        cluster, members = self._cluster, self._host.membership.members
        nodes = *cluster.nodes("agent"), *members.known.read(cluster.nodes("edge"))
        here = machine_of(cluster.named(self._host.name))
        addresses = [it.address for it in nodes if machine_of(it) != here]

        async def reach(address: str) -> None:
            with suppress(NotListening):
                (await self._host.connect(address)).close()

        waited = False
        while addresses:
            with suppress(Unreachable, TimeoutError):
                async with asyncio.timeout(CONNECT_WITHIN_S):
                    await first_success(
                        [*cluster.instrument.counters, *addresses], reach, 0.0, "It is cut off"
                    )
                return waited
            waited = True
            await asyncio.sleep(SEAL_POLL_S)
        return False

    def _uncommitted(self) -> list[Uncommitted]:
        return self._committer.uncommitted() if self._committer else []

    async def _answer_uncommitted(self, _: AskUncommitted, __: memoryview) -> Answer:
        return Done(), [msgspec.msgpack.encode(self._uncommitted())]

    def _store_was_away(self) -> bool:
        """Only then is a predecessor worth waiting for, which may be dead."""
        now = self._host.now()
        return now > self._store_seen_at + STORE_AWAY_S or now < self._store_missed_at + OUTAGE_RECENT_S

    def _note_store_open(self) -> None:
        if (now := self._host.now()) > self._store_seen_at + STORE_AWAY_S:
            self._store_missed_at = now
        self._store_seen_at = now

    async def _hear_other_past(self, sequencer: Sequencer) -> None:
        while sequencer.other_past.last_run and sequencer.other_past.version is None:
            with suppress(Unreachable):
                if await caught_up_with_archive(self._host, self._cluster, self._control_log):
                    testimony, _ = await self._control_log.gather()
                    sequencer.other_past = sequencer.other_past._replace(
                        version=testimony.highest_version_apart
                    )

    async def _read_ahead(self) -> None:
        """So that a restore has little of the control log left to read, and another past is noticed."""
        testimony, _ = await self._control_log.gather(whole=False)
        self._set_apart = testimony.set_apart
        await self._control_log.forget_old(int(await self._store.get(SEQUENCE_KEY) or 0))

    async def _check_rate(self) -> None:
        """A standby that could not take over must say so now."""
        while True:
            with suppress(Unreachable):
                if stored := await self._store.get(RATE_KEY):
                    return require_rate(stored, self._cluster.detector.rate_hz)
            await asyncio.sleep(RATE_POLL_S)

    async def _keep_restoring(self) -> NoReturn:
        restorer = None
        while True:
            seal = trouble = None
            try:
                if seal := await self._sealed_store.get(SEAL_KEY):
                    if restorer is None or restorer.seal != seal:
                        restorer = Restorer(
                            self._host, self._cluster, self._sealed_store, self._control_log, seal
                        )
                    await restorer.attempt()
                else:
                    self._note_store_open()
            except BeamloopError as error:
                if isinstance(error, NeedsWholeLog):
                    self._control_log.read_whole_again()
                trouble = (
                    f"The control store is closed until it is known to be current. {error}" if seal else None
                )
            if trouble and trouble != self._seal_trouble:
                log.warning(trouble)
            self._seal_trouble = trouble
            await asyncio.sleep(SEAL_POLL_S)

    async def _submit(self, request: SubmitCommand, _: memoryview) -> CommandDecided:
        if self._tenure is None:
            raise Refused("It is standing by.")
        return CommandDecided(await self._tenure.submit(request))

    async def _answer_setting(self, _: AskSetting, __: memoryview) -> PresentSetting:
        if self._tenure is None or (epoch := self._tenure.sequencer.timeline.epoch) is None:
            raise Refused("It has no epoch open.")
        return PresentSetting(epoch.setting)

    def _fitness(self) -> Fitness:
        return Fitness(paths=self._paths.reached(holds_lease=self._tenure is not None))

    def _health(self) -> Health:
        tenure = self._tenure
        other_past = OTHER_PAST.format(self._set_apart) if self._set_apart else ""
        troubles = tenure.alarms() if tenure else [Alarm(Code.NETWORK, self._paths.standby_alarm() or "")]
        lacking = map(lag_request, self._cluster.instrument.knobs_lacking_a_lag)
        gauges = {"commands_total": float(tenure.sequencer.head.decisions)} if tenure else {}
        members, progress = self._host.membership.members.known, self._steward.progress
        return Health(active=tenure is not None, gauges=gauges, members=members, progress=progress).raising(
            Alarm(Code.STEERING, self._seal_trouble or ""),
            Alarm(Code.OTHER_PAST, other_past),
            *troubles,
            *(Alarm(Code.INSTRUMENT, it) for it in lacking),
        )
