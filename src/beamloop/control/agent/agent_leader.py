"""The I/O of the active agent, from taking the lease to losing it.

Reading, committing, ordering and deciding are separate loops, so a slow store does not blur a boundary, and a slow
motor does not hold up the watermark.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple, NoReturn

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.config.instrument import InstrumentConfig
from beamloop.config.members import NEWEST_FORMAT, MemberList
from beamloop.control import epoch_map, reduction
from beamloop.control.agent import rules
from beamloop.control.agent.catalogue import Catalogue
from beamloop.control.agent.command_log import blocked_notice
from beamloop.control.agent.committer import Committer, Stored
from beamloop.control.agent.counter import saved_frames
from beamloop.control.agent.counter.counting import NOTHING_SAVED
from beamloop.control.agent.counter.dating import MAX_ERROR_S, Dating
from beamloop.control.agent.counter.forgotten_series import ForgottenSeries
from beamloop.control.agent.counter.numbering import SeriesNumbering
from beamloop.control.agent.counter.timestamps import OutageDating
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.headers import HeaderCheck
from beamloop.control.agent.inheritance import Uncommitted, inherited
from beamloop.control.agent.mover import Mover
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import HEAD_KEY, AgentState, decode_head
from beamloop.control.agent.timeline import Timeline, beat_before
from beamloop.control.instrument import ReadCounter
from beamloop.control.log.contents import HIGHEST_USED_RUN_KEY, MEMBERS_KEY, OPENED_KEY, SEQUENCE_KEY
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.run_register import RunRegister
from beamloop.control.old_records.head import end_permit, make_readable
from beamloop.control.reasons import Failure, with_failure
from beamloop.control.series_ids import chosen_run
from beamloop.control.steering import SubmitCommand, command_key, read_decision
from beamloop.control.store import Store
from beamloop.control.unknown_fields import decode_stored
from beamloop.errors import BeamloopError, InputError, Refused, Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.epochs import Epoch
from beamloop.net.host import Host

log = logging.getLogger(__name__)

BEAT_S = 0.025
UNCOUNTED_BEAT_S = 5.0  # While only the knobs answer. It shows a hold that they are still watched.
SETTLING_POLL_S = 0.005
MAX_WAITING_COMMANDS = 64  # Beyond it, commands are refused.
DECODED_FOR_S = 10.0  # After a reindex has arrived. Its retries find the old epochs still decoded.
COMMAND_WAIT_S = 1.0  # A command that has waited this long for its turn is dropped undecided.


class _Waiting(NamedTuple):
    request: SubmitCommand
    reply: asyncio.Future[Reply]


async def resume(
    host: Host,
    cluster: Cluster,
    store: Store,
    term: int,
    offers: Sequence[Uncommitted],
    asked_at: float,
    halts: Collection[SubmitCommand],
) -> tuple[Sequencer, Stored]:
    """Returns a sequencer that goes on from the store, and from those of the predecessors' `offers` that fit it.

    The offers were made after `asked_at`, so dating them by that understates no age.
    """
    numbers = SEQUENCE_KEY, OPENED_KEY, HIGHEST_USED_RUN_KEY
    entries = await store.read(keys=[HEAD_KEY, MEMBERS_KEY, *numbers], prefixes=[epoch_map.PREFIX])
    decode_stored(entries.pop(MEMBERS_KEY, b"{}"), MemberList).require_known_format()
    sequence, opened, highest_used_run = (int(entries.pop(key, 0)) for key in numbers)
    stored = Stored(sequence, opened, entries.pop(HEAD_KEY, None))
    known = epoch_map.EpochMap(cluster.detector.rate_hz)
    known.apply(entries, None)
    changes = inherited(offers, sequence, stored.head, beat_before(term, known.watermark), asked_at)
    for change in changes:
        known.apply({key: it for key, it in change.writes.items() if key.startswith(epoch_map.PREFIX)}, None)
    head = decode_head(changes[-1].writes[HEAD_KEY] if changes else stored.head)
    make_readable(head)
    head.first_format = head.first_format if known.current else NEWEST_FORMAT
    head.fit_held(cluster.instrument)
    is_halted = head.move is not None and await _is_halted(store, head.move, halts)
    _give_up_if_stale(head, cluster.instrument, host.unix_time(), is_halted=is_halted)
    # A run is minted only together with its first epoch.
    head.runs = {series: known.run_for(run) for series, run in head.runs.items() if known.current}
    dating = Dating(host.unix_time, cluster.detector.rate_hz)
    catalogue = Catalogue(known)
    headers = HeaderCheck(catalogue.geometry_of, head.setting)
    timeline = Timeline(cluster.instrument, term, known.current, known.watermark, dating, headers)
    timeline.highest_used_run = highest_used_run
    end_permit(head, timeline.next_run)
    sequencer = Sequencer(cluster, head, timeline, catalogue, host.name, host.now())
    rewritten = _rewritten_entries(head, known.current)
    entries = await store.read(keys=list(rewritten))
    for change in changes:
        entries |= change.writes
    for key, kind in rewritten.items():
        sequencer.unknown_fields.note(key, entries.get(key), kind)
    for change in sequencer.changes.uncommitted:  # A new sequencer has made one already.
        change.writes.update(sequencer.unknown_fields.kept_in(change.writes))
    sequencer.changes.put_first(changes)
    return sequencer, stored


def _rewritten_entries(head: AgentState, epoch: Epoch | None) -> dict[str, type[msgspec.Struct]]:
    """The keys of a predecessor that its successor may write again, with their types."""
    kinds: dict[str, type[msgspec.Struct]] = {HEAD_KEY: AgentState, reduction.KEY: reduction.Reduction}
    if epoch:
        kinds[epoch_map.epoch_key(epoch.number)] = Epoch
    return kinds | {command_key(it.command.id): Decision for it in (head.move, head.stopped_move) if it}


async def _is_halted(store: Store, move: Decision, halts: Collection[SubmitCommand]) -> bool:
    """An agent that has been away may still hold a stop which was decided before this move."""
    before = set[str]()
    for halt in list(halts):
        if (decision := await read_decision(store, halt.command.id)) and decision.number < move.number:
            before.add(halt.command.id)
    return any(it.command.id not in before and it.command.only in (None, move.command.id) for it in halts)


def _give_up_if_stale(head: AgentState, config: InstrumentConfig, unix_s: float, *, is_halted: bool) -> None:
    """Nobody expects a motor to obey a command from before a halt or a long outage. A stop is never given up."""
    if not ((move := head.move) and move.state == "accepted" and rules.moves_motors(config, move.targets)):
        return
    if is_halted:
        head.move = with_failure(move, Failure("stopped", "It was stopped during an outage."))
    elif abs(unix_s - head.move_unix_s) > rules.send_within_s(config, move):
        head.move = with_failure(move, rules.given_up(config, move))


class AgentLeader:
    def __init__(
        self,
        host: Host,
        store: Store,
        term: int,
        devices: Devices,
        sequencer: Sequencer,
        committer: Committer,
        halts: Collection[str] = (),
    ) -> None:
        self.sequencer = sequencer
        self.committer = committer
        self._troubles: dict[str, Alarm] = {}
        self._host = host
        self._store = store
        self._term = term
        self._devices = devices
        self._committed_run = 0
        self._dropped_reading = False
        self._decoded_at = math.inf  # When a reindex last needed all epochs, if they are still held for it.
        devices.resume_from(sequencer.head.readback, sequencer.head.stamp)
        self._commands: asyncio.Queue[_Waiting] = asyncio.Queue(MAX_WAITING_COMMANDS)
        self._read_now = asyncio.Event()  # A command waits for the next reading.
        self._has_read = asyncio.Condition()
        # The ids of stops that have halted the motors undecided. Only stops are decided before them.
        self._halts = halts
        self._decided_stops: deque[tuple[Command, Reply]] = deque(maxlen=MAX_WAITING_COMMANDS)  # The newest.

    async def run(
        self,
        cluster: Cluster,
        mover: Mover,
        control_log: ControlLog,
        raise_format: Callable[[], Awaitable[object]],
    ) -> None:
        with closing(RunRegister(self._host, cluster.nodes("edge"))) as register:
            forgotten = ForgottenSeries(self._host, cluster, self.sequencer, register, control_log)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(forgotten.keep_searching_ahead())
                tasks.create_task(forgotten.keep_searching_tail())
                tasks.create_task(forgotten.keep_searching_behind(raise_format, partial(self._note, "late")))
                await self._start(tasks, cluster, mover, SeriesNumbering(self.sequencer, register), forgotten)

    async def _start(
        self,
        tasks: asyncio.TaskGroup,
        cluster: Cluster,
        mover: Mover,
        numbering: SeriesNumbering,
        forgotten: ForgottenSeries,
    ) -> None:
        tasks.create_task(self.committer.keep_committing())
        if self.sequencer.changes.committed < 0:  # The rest takes an inherited head for committed.
            await self.committer.flush()
        tasks.create_task(mover.keep_surveying())
        tasks.create_task(self._keep_reading(cluster, mover, numbering, forgotten))
        tasks.create_task(saved_frames.keep_asking(self._host, cluster, self.sequencer, self._devices.images))
        tasks.create_task(self._keep_deciding(mover))
        tasks.create_task(self._keep_releasing_old_epochs())
        tasks.create_task(self.committer.keep_noting())
        tasks.create_task(self.committer.keep_choosing_dispensable())
        tasks.create_task(mover.keep_ordering())
        tasks.create_task(numbering.keep_telling_used_runs())
        for name in self.sequencer.head.blockers:
            tasks.create_task(mover.await_predecessor(name))

    def alarms(self) -> list[Alarm]:
        blocked = (Alarm(Code.INSTRUMENT, blocked_notice(it)) for it in self.sequencer.head.blockers)
        return [*self._troubles.values(), Alarm(Code.STEERING, self.committer.trouble or ""), *blocked]

    async def submit(self, request: SubmitCommand) -> Reply:
        # If the retry of a stop had to wait, a standby would halt the motors for it, and so end a later move.
        for stop, reply in self._decided_stops:
            if stop == request.command:
                return reply
        if request.command.reindex:
            await self._decode_old_epochs()
        await self._await_knobs(request.command)
        waiting = _Waiting(request, asyncio.get_running_loop().create_future())
        try:
            self._commands.put_nowait(waiting)
            async with asyncio.timeout(COMMAND_WAIT_S):
                return await waiting.reply
        except asyncio.QueueFull:
            raise Refused(f"{MAX_WAITING_COMMANDS} commands are waiting already.") from None
        except TimeoutError:
            raise Unreachable("The control store has not confirmed the command.") from None

    def on_halt(self, request: SubmitCommand) -> tuple[str, ...]:
        """Returns the knobs that this stop is limited to. Raises `Refused` if it is to halt none."""
        stop = request.command
        if any(decided.id == stop.id for decided, _ in self._decided_stops):
            raise Refused("That stop has been decided.")
        try:
            return self.sequencer.on_halt(stop, request.sender, self._host.now())
        except InputError as error:
            raise Refused(str(error)) from None

    async def _decode_old_epochs(self) -> None:
        """A reindex looks at every epoch. Decoding them within its decision would hold up Stop, and lose the lease."""
        for _ in self.sequencer.catalogue.epochs.decode_all():
            self._decoded_at = self._host.now()
            await asyncio.sleep(0)
        self._decoded_at = self._host.now()

    async def _keep_releasing_old_epochs(self) -> NoReturn:
        while True:
            await asyncio.sleep(DECODED_FOR_S)
            if self._host.now() > self._decoded_at + DECODED_FOR_S:
                self.sequencer.catalogue.epochs.release()
                self._decoded_at = math.inf

    async def _await_knobs(self, command: Command) -> None:
        """A move waits for a reading outside the queue, so that no stop waits behind it."""
        now, arrived_at = self._host.now, self._host.now()
        self._read_now.set()
        try:
            async with asyncio.timeout(COMMAND_WAIT_S), self._has_read:
                await self._has_read.wait_for(lambda: self.sequencer.can_decide(command, arrived_at, now()))
        except TimeoutError:
            raise Unreachable("The knobs have not been read since the command arrived.") from None

    async def _keep_reading(
        self, cluster: Cluster, mover: Mover, numbering: SeriesNumbering, forgotten: ForgottenSeries
    ) -> NoReturn:
        outages = OutageDating(self._host, cluster, self.sequencer)
        if self.sequencer.timeline.epoch is None:
            await mover.surveyed.wait()  # The first epoch needs a reduction version.
        beat_at = self._host.now()
        while True:
            self.sequencer.changes.check_bound()
            began = self._host.now()
            counted = await self._read_counter(mover, outages, numbering, forgotten)
            await self._read_knobs()
            # What the watermark trails by when a command ends the epoch goes to the transition.
            is_quiet = self.sequencer.steady and not self.sequencer.head.move
            if counted:
                is_due = is_quiet or began >= beat_at
            else:
                is_due = "knobs" not in self._troubles and began >= beat_at + UNCOUNTED_BEAT_S
            if self.sequencer.changes.uncommitted or is_due:
                beat_at = began + BEAT_S
                self.committer.beat()
            async with self._has_read:
                self._has_read.notify_all()
            if self.sequencer.head.move or self.sequencer.energy.due_ev is not None:
                mover.wake()
            with suppress(TimeoutError):
                async with asyncio.timeout(BEAT_S if is_quiet or self._troubles else SETTLING_POLL_S):
                    await self._read_now.wait()
            self._read_now.clear()

    async def _read_counter(
        self, mover: Mover, outages: OutageDating, numbering: SeriesNumbering, forgotten: ForgottenSeries
    ) -> bool:
        sequencer, timeline, sent = self.sequencer, self.sequencer.timeline, self._host.now()
        if timeline.epoch and not sequencer.changes.uncommitted:
            self._committed_run = timeline.run
        try:
            request = ReadCounter(
                sequencer.counting.current_series, numbering.used_up_to, self._committed_run
            )
            listed = await self._devices.read_counter(request)
            if numbering.doubtful:
                for series_id, run in numbering.doubtful.items():
                    await self._devices.assign(series_id, run)
                numbering.doubtful.clear()
                listed = await self._devices.read_counter(request)
            span = Span(sent, self._host.now())
            if sequencer.timeline.epoch and not sequencer.changes.uncommitted:
                for series in listed:
                    if series.run is None and (run := chosen_run(series, sequencer.head.runs)):
                        await self._devices.assign(series.id, run)
        except BeamloopError as error:
            self._note("counter", f"The frame counter cannot be read: {error}")
            return False
        self._note("images", self._devices.images_trouble)
        if listed and listed[-1].id not in sequencer.head.runs and await self._waited_for_survey(mover):
            return await self._read_counter(mover, outages, numbering, forgotten)
        try:
            whole = await forgotten.added_to(await numbering.with_runs(listed))
        except Unreachable as error:
            self._note("counter", f"The next series waits. {error}")
            return False
        if numbering.doubtful:
            return await self._read_counter(mover, outages, numbering, forgotten)
        self._note("counter", None)
        await outages.prepare(whole, span)
        # So old a reading would date its frames late. The next is counted anyway, since all may be as slow.
        self._dropped_reading = self._host.now() > sent + MAX_ERROR_S and not self._dropped_reading
        if self._dropped_reading:
            return await self._read_counter(mover, outages, numbering, forgotten)
        sequencer.counting.on_counter(whole, span, self._host.now() - span.received)
        numbering.on_counted()
        self._devices.images.rate_hz = max(self._devices.images.rate_hz, sequencer.timeline.dating.rate.hz)
        self._note("step", sequencer.counting.counter_trouble)
        return True

    async def _waited_for_survey(self, mover: Mover) -> bool:
        """The cluster may be starting with an edited geometry, which a new run must have from its first frame on.

        A command under way needs the readings, and ends in a new epoch anyway.
        """
        waited = False
        while not (mover.surveyed.is_set() or self.sequencer.head.move):
            waited = True
            await asyncio.sleep(SETTLING_POLL_S)
        return waited

    async def _read_knobs(self) -> None:
        sent = self._host.now()
        try:
            reading, lags_end = await self._devices.read_knobs(self._term)
        except BeamloopError as error:
            self._note("knobs", f"The knobs cannot be read: {error}")
            self.sequencer.on_knobs_silent(self._host.now())
            return
        self._note("knobs", None)
        self.sequencer.on_knobs(reading, lags_end, Span(sent, self._host.now()))

    async def _keep_deciding(self, mover: Mover) -> NoReturn:
        while True:
            request, answer = await self._commands.get()
            command = request.command
            with suppress(Unreachable):
                earlier = await read_decision(self._store, command.id)
                predecessor = await read_decision(self._store, command.after) if command.after else None
                if answer.done() or (self._halts and not command.stop):
                    continue
                head = self.sequencer.head
                order, unix_s = head.order, head.move_unix_s
                if earlier is None:  # A retry changes nothing, and must not wait for a commit.
                    head.move_unix_s = self._host.unix_time()
                reply = self.sequencer.decide(
                    command, request.sender, earlier, bool(predecessor), self._host.now()
                )
                if earlier is None and head.order == order and head.move:
                    head.move_unix_s = unix_s  # That of the move under way.
                    self.sequencer.on_head_changed(self._host.now())
                await self.committer.flush()
                if command.stop:
                    self._decided_stops.append((command, reply))
                self.sequencer.on_decision_committed(self._host.now())
                mover.wake()
                self._read_now.set()
                log.info(
                    "command %.200r by %.200r from %.200r: %s", command.id, command.by, request.sender, reply
                )
                if not answer.done():
                    answer.set_result(reply)

    def _note(self, subject: str, trouble: str | None) -> None:
        if trouble is None:
            self._troubles.pop(subject, None)
            return
        if subject not in self._troubles:
            log.warning(trouble)
        self._troubles[subject] = Alarm(
            Code.NOTHING_SAVED if trouble is NOTHING_SAVED else Code.INSTRUMENT, trouble
        )
