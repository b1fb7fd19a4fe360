"""Carries out accepted commands, each only after it has been committed, and keeps the edge nodes to them."""

import asyncio
import math
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.instrument import REDUCTION_KNOBS, RELOAD
from beamloop.control import reduction
from beamloop.control.agent.committer import Committer
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import Order
from beamloop.control.epics.motors import Stopping, tell_each
from beamloop.control.lease import Lease
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.commands import Command
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.net.host import Host
from beamloop.storage.hedge import abandon

RETRY_S = 0.03
LOOK_EVERY_S = 0.05
ASK_PREDECESSOR_EVERY_S = 0.2
SURVEY_EVERY_S = 0.25
RELOAD_AGAIN_S = (
    2.0  # After an edit's command has failed. It doubles each time, since each try ends an epoch.
)
PROOF_WITHIN_S = 1.0  # Beyond what its commits are known to take.
COMMITS_A_PROOF = (
    5  # Two may be under way or waiting, each with its control log entry, and then comes its own.
)
HALT_WITHOUT_PROOF_S, HALT_WITHIN_S = 0.2, 0.7  # Both from a time at which the lease was unexpired.
CATCH_UP_S, CATCH_UP_POLL_S = 0.3, 0.002


class Mover:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        lease: Lease,
        devices: Devices,
        sequencer: Sequencer,
        committer: Committer,
    ) -> None:
        self._host = host
        self._cluster = cluster
        self._lease = lease
        self._devices = devices
        self._sequencer = sequencer
        self._committer = committer
        self._stamped_order = sequencer.head.order
        self._look, self._survey_now = asyncio.Event(), asyncio.Event()
        self._loading: asyncio.Timeout | None = None
        self._retuned_at = 0.0  # When a change of the reduction was last seen under way.
        self._reload_pause_s = 0.0  # From then until the next try to bring an edit into force.
        self.surveyed = (
            asyncio.Event()
        )  # The edge nodes know what is in force, and have said what their files give.

    @property
    def _measured_hz(self) -> float | None:
        """Lanes that are overloaded choose their frames by it."""
        return self._sequencer.timeline.dating.rate.measured_hz

    def wake(self) -> None:
        self._look.set()
        if self._sequencer.energy.due_ev is not None:
            self._survey_now.set()
        if self._loading and not self._loading.expired() and not self._sequencer.head.retuning:
            self._loading.reschedule(0)  # It has been stopped, and the motors must hear of that now.

    async def keep_ordering(self) -> NoReturn:
        sequencer = self._sequencer
        while True:
            if (order := sequencer.order_due(self._host.now())) is None:
                self._look.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(LOOK_EVERY_S):
                        await self._look.wait()
                continue
            if sequencer.steady and not sequencer.head.retuning:
                await self._end_epoch(patient=bool(order.targets))
                continue
            try:
                if await self._carry_out(order):
                    sequencer.on_ordered(order, "", self._host.now())
            except Refused as error:
                if sequencer.head.retuning:
                    await self._end_epoch(patient=True)
                sequencer.on_ordered(order, str(error), self._host.now())
            except BeamloopError:
                await asyncio.sleep(RETRY_S)

    async def keep_surveying(self) -> NoReturn:
        head = self._sequencer.head
        with closing(reduction.Reducers(self._host, self._cluster.nodes("edge"))) as reducers:
            while True:
                # A change under way is not told to any node before it is committed.
                self._place_reduction()
                await self._follow_energy(reducers)
                known, retuning = head.reduction, head.retuning
                on_file = await reducers.survey(reduction.NO_NEWS if retuning else known, self._measured_hz)
                self._sequencer.surveyed = reducers.surveyed(head.reduction.digest)
                if retuning or head.retuning:
                    self._retuned_at = self._host.now()
                elif on_file is not None and head.reduction is known:
                    with suppress(Unreachable):
                        await self._follow_survey(reducers, on_file)
                with suppress(TimeoutError):
                    async with asyncio.timeout(SURVEY_EVERY_S if self.surveyed.is_set() else RETRY_S):
                        await self._survey_now.wait()
                self._survey_now.clear()

    async def await_predecessor(self, name: str) -> None:
        """An agent that says it is standing by has no move left to send. Silence proves nothing."""
        for node in self._cluster.nodes("agent"):
            if node.name == name:
                with closing(Caller(self._host, node.address)) as caller:
                    while name in self._sequencer.head.blockers and not await _stands_by(caller):
                        await asyncio.sleep(ASK_PREDECESSOR_EVERY_S)
        self._sequencer.on_unblocked(name, self._host.now())

    async def _follow_energy(self, reducers: reduction.Reducers) -> None:
        """If another energy is due for the knob `photon_ev`, commit it and tell the edge nodes."""
        sequencer, head, timeline = self._sequencer, self._sequencer.head, self._sequencer.timeline
        if (knob_ev := sequencer.energy.take_due()) is None:
            return
        if knob_ev != head.reduction.knob_ev:
            since, earlier = (timeline.run, timeline.frame), head.reduction.energies
            needed_from = since if sequencer.energy.is_ahead else None
            # A lower one also serves the frames of this transition that have not been reduced yet.
            if timeline.epoch and not sequencer.steady and 0 < knob_ev < head.reduction.knob_ev:
                since = max((timeline.epoch.run, timeline.epoch.first_frame), earlier[-1][0])
            sequencer.publish_reduction(
                head.reduction.with_energy(since, knob_ev, needed_from), self._host.now()
            )
        committed = head.reduction
        await self._committer.flush()
        await reducers.survey(committed, self._measured_hz)
        if reducers.untold():  # The transition goes on, and they are told again.
            await asyncio.sleep(RETRY_S)
        else:
            sequencer.energy.on_told(self._host.now())

    async def _follow_survey(self, reducers: reduction.Reducers, on_file: Counter[int]) -> None:
        """`on_file` counts the edge nodes by the digest of their files."""
        sequencer, head = self._sequencer, self._sequencer.head
        known = head.reduction
        digest = known.digest or max(on_file, key=on_file.__getitem__, default=0)
        if known.setup is None and digest and on_file[digest]:
            stored = await reducers.store(digest, None)
            if head.reduction is not known or head.retuning:
                return
            sequencer.on_first_setup(digest, stored, self._host.now())
        elif reducers.rival_generation is not None:
            sequencer.publish_reduction(known.above(reducers.rival_generation), self._host.now())
        if head.reduction is known:
            if not reducers.awaited():  # The command would fail, and end an epoch for nothing.
                self._reload_if_edited(reducers.majority())
            self.surveyed.set()
        else:
            await (
                self._committer.flush()
            )  # The next survey tells the nodes, which hear only of what is committed.

    def _reload_if_edited(self, edit: int) -> None:
        """Issue the command that brings the files with this digest into force, if it is due."""
        sequencer, epoch = self._sequencer, self._sequencer.timeline.epoch
        if edit in (0, sequencer.head.reduction.digest):
            self._reload_pause_s = 0.0
            return
        is_due = (now := self._host.now()) >= self._retuned_at + self._reload_pause_s
        if not (is_due and epoch and sequencer.steady) or sequencer.head.move:
            return
        self._retuned_at, self._reload_pause_s = now, 2 * self._reload_pause_s or RELOAD_AGAIN_S
        name = f"{RELOAD}-{self._host.random.getrandbits(64):016x}"
        command = Command(
            name, epoch.number, {RELOAD: 1.0}, by=self._host.name, decisions=sequencer.head.decisions
        )
        sequencer.decide(command, "", None, False, now)

    async def _end_epoch(self, *, patient: bool) -> None:
        if patient:
            await self._catch_up()
        self._sequencer.end_outdated_epoch(self._host.now())

    async def _catch_up(self) -> None:
        """After slow readings or an outage, the next epoch would take every frame that is not confirmed yet."""
        sequencer, now = self._sequencer, self._host.now
        until = now() + CATCH_UP_S + sequencer.readback_lag.seconds
        while sequencer.steady and not sequencer.caught_up(now()) and now() < until:
            await asyncio.sleep(CATCH_UP_POLL_S)

    async def _carry_out(self, order: Order) -> bool:
        """Returns False if it must first be seen whether the order is still due."""
        head = self._sequencer.head
        if head.move_withheld and head.calls_off_move():
            return True  # No motor has heard of it, so a stop could only halt somebody else's.
        if not order.targets:
            await self._stop(order)
        elif order.targets.keys() & REDUCTION_KNOBS:
            await self._change_reduction(order)
        else:
            # If nobody has sent it, a gateway that has restarted may take it.
            if head.move_withheld or order.order > self._stamped_order:
                head.move_stamp = self._devices.stamp_for(order)
                order, self._stamped_order = order._replace(stamp=head.move_stamp), order.order
            if head.move_withheld:
                head.move_withheld = False
                self._sequencer.on_head_changed(self._host.now())
                await self._committer.flush()
                return False  # It may have been stopped or become overdue during that commit.
            await self._devices.move(self._lease.term, order, partial(self._confirm_leadership, order))
        return True

    async def _stop(self, order: Order) -> None:
        """Neither the gateway nor the records wait for the other. Raises `Unreachable` until both have heard."""

        async def stop_records() -> None:
            head = self._sequencer.head
            earlier = (
                Stopping(head.unstopped, head.stop_refusals) if head.told_records == order.step else None
            )
            confirm_leadership = partial(
                self._confirm_or_halt, order, earlier.left if earlier else order.only
            )
            note, stopped = partial(self._note_told, order), head.motion.targets if head.motion else {}
            try:
                await self._devices.stop_records(
                    order, confirm_leadership, earlier, note, partial(self._confirm_stop, order), stopped
                )
            finally:
                self._sequencer.on_unblocked(head.agent, self._host.now())

        await tell_each(stop_records(), self._devices.stop_gateway(self._lease.term, order))

    async def _confirm_leadership(self, order: Order) -> None:
        """Before each part of a move with a motor record, which cannot turn away an agent that has been replaced."""
        if order.targets:
            if self._sequencer.head.told_records != order.step and self._sequencer.head.calls_off_move():
                raise Unreachable("Its trial has ended while the records were checked.")
            self._note_told(order, Stopping())
        with suppress(TimeoutError):
            async with asyncio.timeout(PROOF_WITHIN_S + COMMITS_A_PROOF * self._committer.commit_s):
                await self._committer.flush()
                await self._committer.confirm_leadership()
            head = self._sequencer.head
            if head.order != order.order or (order.targets and (not head.move or head.move.failure_code)):
                raise Refused("A later command has taken its place.")
            if self._lease.unexpired():
                return
        raise Unreachable("The agent's lease was not confirmed in time.")

    async def _confirm_or_halt(self, order: Order, only: tuple[str, ...]) -> None:
        """`_confirm_leadership` for a stop. If that is slow, the records are halted ahead of it, as for an
        undecided stop.
        """
        until = self._host.now() + HALT_WITHIN_S if self._lease.unexpired() else -math.inf

        async def is_fresh() -> None:
            if self._host.now() > until:
                raise Unreachable("A successor may have made a later move by now.")

        proof = asyncio.create_task(self._confirm_leadership(order))
        try:
            await asyncio.wait([proof], timeout=HALT_WITHOUT_PROOF_S)
            if not proof.done():
                with suppress(BeamloopError):
                    await self._devices.halt_records(order.command, only, is_fresh, None)
            await proof
        finally:
            abandon(proof)

    async def _confirm_stop(self, order: Order, field: str) -> None:
        """Before each of a stop's writes, since the agent may have been paused while it read the record.

        A late write to `VAL` would be a move. So a successor moves no record until this agent is done or stands down.
        """
        head = self._sequencer.head
        if field == "VAL":
            head.blockers = tuple(sorted({*head.blockers, head.agent}))
            self._sequencer.on_head_changed(self._host.now())
            await self._confirm_leadership(order)
        elif not self._lease.unexpired():
            raise Unreachable("The agent's lease has expired.")

    def _note_told(self, order: Order, stopping: Stopping) -> None:
        head = self._sequencer.head
        if (head.told_records, head.unstopped, head.stop_refusals) != (order.step, *stopping):
            head.told_records, (head.unstopped, head.stop_refusals) = order.step, stopping
            self._sequencer.on_head_changed(self._host.now())

    async def _change_reduction(self, order: Order) -> None:
        head = self._sequencer.head
        with closing(reduction.Reducers(self._host, self._cluster.nodes("edge"))) as reducers:
            # A predecessor may have committed it already.
            if not head.loading or await self._load_reduction(order, reducers):
                await self._committer.flush()
                await self._end_epoch(patient=True)
                self._place_reduction()
                await reducers.survey(head.reduction, self._measured_hz)
                if untold := reducers.untold():  # The transition goes on, and they are told again.
                    raise Unreachable(f"{', '.join(untold)} have not heard of the change.")

    async def _load_reduction(self, order: Order, reducers: reduction.Reducers) -> bool:
        """Have the edge nodes load and store a change. True if it is still wanted then."""
        old, limit_s = self._sequencer.head.reduction, self._cluster.instrument.move_timeout_s
        changes = old.changes | {name: value for name, value in order.targets.items() if name != RELOAD}
        wanted = reduction.Reduction(changes, order.order, replaces=old.order, revisions=old.revisions)
        try:
            async with asyncio.timeout(limit_s) as self._loading:
                digest = await reducers.load(
                    wanted,
                    by_majority=order.targets.keys() == {RELOAD},
                    keeps_files=order.targets.keys().isdisjoint({RELOAD, *reduction.FILES}),
                )
                stored = await reducers.store(digest, old.setup) if digest else None
        except TimeoutError:
            raise Refused(f"The edge nodes did not load it within {limit_s:g} s.") from None
        finally:
            self._loading = None
        new = replace(wanted, digest=digest, versions=old.knowing([digest]).versions)
        return self._sequencer.on_loaded(order, new, stored, self._host.now())

    def _place_reduction(self) -> None:
        """A committed change applies from the transition that follows it."""
        head, epoch = self._sequencer.head, self._sequencer.timeline.epoch
        if head.reduction.order and head.reduction.since == (0, 0) and epoch and not self._sequencer.steady:
            placed = replace(head.reduction, since=(epoch.run, epoch.first_frame))
            self._sequencer.publish_reduction(placed, self._host.now())


async def _stands_by(agent: Caller) -> bool:
    try:
        return not (await agent.call(HealthRequest(), Health, timeout_s=1.0)).active
    except BeamloopError:
        return False
