"""Carries out one trial: sends the moves of a `Policy` as ordinary commands, and ends at a known setting.

It runs in an API process, so that it can still go back when its client is gone. The agent accepts its moves only
while it has the trial lock, which anybody's command takes away, and which it gives back before it reports. Results only
pace its turns: where the knobs are, it learns from the agent's record.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple, NoReturn, Protocol

from msgspec.structs import replace

from beamloop.api.services import Services
from beamloop.api.trials.trial_course import Course
from beamloop.api.wording.trial_wording import with_report
from beamloop.control.agent.rules import LATEST_RETURN_S
from beamloop.control.instrument import Setting
from beamloop.errors import Unreachable
from beamloop.model.commands import Command, Reply
from beamloop.model.epochs import Epoch
from beamloop.model.trials import (
    BACK,
    END,
    MAX_MOVES_A_MINUTE,
    NO_MORE_TURNS,
    TO_THE_WINNER,
    Ending,
    Side,
    Trial,
    TuneMove,
    command_id,
)

log = logging.getLogger(__name__)

SAVE_EVERY_S = 0.4
POLL_S = 0.05
DEAF_AFTER_S = 1.0  # Without a read of the store. The client's signs of life pass through it.
ASK_AGAIN_S = 1.0  # After a move was rejected, though its epoch was the current one.
CLUSTER_PATIENCE_S = 5.0  # For the report, beyond the time that a move may take.
STOP_AGAIN_WITHIN_S = 5.0  # It opens an epoch, which the report is to name.
# The report waits so long for the results to show its epoch, unless they stand still for the second of these times.
RESULTS_WITHIN_S, RESULTS_STILL_S = 10.0, 2.0
UNCONFIRMED = "The agent could not vouch for the setting for a moment."
_UNDECIDED = "The cluster could not decide a move in time."


class Ended(Exception):
    """No further turn is to be taken. `reason` is a sentence for the report."""

    def __init__(self, ending: Ending, reason: str) -> None:
        self.ending, self.reason = ending, reason


@contextmanager
def _errors_end_it() -> Iterator[None]:
    """An error must not end the process: the next one would take the trial over, and meet it too."""
    try:
        yield
    except Ended:
        raise
    except Exception as error:
        log.exception("A trial has met an error.")
        raise Ended("failed", f"It met an error: {error!r:.200}.") from error


class LastMove(NamedTuple):
    name: str  # The end of its command's id.
    side: Side


class Policy(Protocol):
    """Which moves a runner makes, and when it has made enough."""

    async def steer(self) -> NoReturn:
        """Moves through the runner's `move_to`, and awaits its `check` while waiting, until `Ended` is raised."""

    async def observe(self) -> NoReturn:
        """Runs beside `steer`, and notes in the runner's `trial` what the frames show."""

    def check(self) -> None:
        """Raises `Ended` if the policy has a reason of its own to end now."""

    def check_client(self) -> None:
        """Raises `Ended` if it needs a client, and that is gone. Unlike `check`, it also holds during a move."""

    def last_move(self) -> LastMove | None:
        """None leaves the knobs alone. It may rest only on `trial`, which is all that a successor has."""


class TrialRunner:
    """One trial, from its first turn or from the death of the process that ran it, to its report."""

    def __init__(
        self,
        services: Services,
        owner: bytes,
        trial: Trial,
        busy_s: float,
        policy: Callable[[Services, "TrialRunner"], Policy],
    ) -> None:
        """`busy_s` is when the trial last took a turn or had a move under way."""
        self._services, self._host, self._store = services, services.host, services.trial_store
        self._owner, self.trial, self._request = owner, trial, trial.request
        instrument = services.cluster.instrument
        self.course = Course(services.store, trial, instrument.knobs)
        self._longest_move_s = instrument.move_timeout_s + max(
            (knob.declared_lag_s for knob in instrument.knobs.values()), default=0
        )
        self._here = trial.request.epoch  # The steady epoch that the trial last knew for its own.
        self._began_s, self._busy_s = self._host.now() - trial.seconds, busy_s
        self._undecided = False  # One of its moves.
        self._read_s = self._listening_since_s = self._began_s
        self._saving = asyncio.Lock()
        self._observing_failed: Ended | None = None
        self._policy = policy(services, self)

    async def run(self) -> None:
        """Returns once the report is stored, or another process has taken the trial over."""
        working = [asyncio.create_task(work()) for work in (self._conduct, self._observe, self._keep_saving)]
        try:
            done, _ = await asyncio.wait(working, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
        finally:
            for task in working:
                task.cancel()

    async def _observe(self) -> None:
        try:
            with _errors_end_it():
                await self._policy.observe()
        except Ended as ended:
            self._observing_failed = ended
        await asyncio.Event().wait()

    async def _conduct(self) -> None:
        if self.trial.ending is None:
            try:
                with _errors_end_it():
                    await self._policy.steer()
            except Ended as ended:
                self.trial = replace(self.trial, ending=ended.ending, reason=ended.reason)
        try:
            if self.trial.ending != "interrupted":
                with _errors_end_it():
                    await self._make_last_move()
        except Ended as ended:
            first = "" if self.trial.reason in (ended.reason, UNCONFIRMED) else f"{self.trial.reason} Then: "
            self.trial = replace(self.trial, ending=ended.ending, reason=first + ended.reason)
        # A process that wakes from a long pause must not give back the trial lock of a tune that its successor runs.
        while self._request.tune:
            with suppress(Unreachable):
                if not await self._save():
                    return
                break
            await asyncio.sleep(POLL_S)
        await self._report()

    async def check(self) -> None:
        """Returns if the trial is to go on, and otherwise raises `Ended`."""
        await self._look()
        self._heed_end_request()
        if self._observing_failed:
            raise self._observing_failed
        self._policy.check()
        # A tune may rest for ever, but only while an agent confirms the knobs, and so would hear a stop.
        if not self._request.tune or (self.course.is_live and self.course.resting):
            self._busy_s = self._host.now()

    def _heed_end_request(self) -> None:
        if asked := self._store.end_request(self._request.id):
            raise Ended(asked.ending, asked.reason)

    async def _look(self) -> None:
        """Reads the agent's record. Returns unless the knobs are to be left alone."""
        while not (read := await self._read()) and not self._is_late:
            await asyncio.sleep(POLL_S)
        if read and (interference := self.course.interference):
            raise Ended("interrupted", interference)
        is_holding = self._request.hold and not self.trial.ending and not self._is_late
        if read and is_holding and self.course.is_live and self.course.awaits_counter:
            self._busy_s = self._host.now()
        if self._is_late:
            late = f"After {LATEST_RETURN_S:g} s without a move, it was too late for another."
            raise Ended("failed", _UNDECIDED if self._undecided else late)

    async def _read(self) -> bool:
        with suppress(Unreachable):
            await self.course.read()
            self.trial = replace(self.trial, moves=self.course.move_count)
            if self._host.now() > self._read_s + DEAF_AFTER_S:
                self._listening_since_s = self._host.now()
            self._read_s = self._host.now()
            return True
        return False

    async def move_to(self, targets: Setting) -> tuple[Command, Epoch]:
        """Returns its command, and the epoch in which the knobs next rest. That may have another cause."""
        if self._request.tune:  # It goes on after a move that was rejected or withdrawn, whose id is used up.
            self.trial = replace(self.trial, sent=max(self.trial.sent, self.trial.moves) + 1)
        command = self._command(self._turn, targets)
        while (reply := await self._send(command)).status == "unknown":
            await self.check()
        if reply.code == "blocked" and (tuning := self.trial.tuning):
            self.trial = replace(self.trial, tuning=replace(tuning, resting=reply.reason or ""))
            await self._wait_while_blocked()
            return command, await self.at_rest()
        here = await self.at_rest()
        if reply.status == "rejected" and here.number == command.epoch:
            raise Ended("failed", f"A move was rejected. {reply.reason}")
        return command, here

    async def _wait_while_blocked(self) -> None:
        """A new agent moves no motor record until it has heard from the former one."""
        until_s = self._host.now() + ASK_AGAIN_S
        while self._host.now() < until_s or self.course.head.blockers:
            await asyncio.sleep(POLL_S)
            await self.check()

    async def settle_earlier_move(self) -> None:
        """A turn may be on its way, from this process or an earlier one. Afterwards it is decided."""
        if self._turn:
            await self._decided(replace(self._command(self._turn, {}), withdraw=True))

    def note_rest(self) -> Epoch | None:
        """The epoch in which the knobs rest, if they do. It follows a `check`, and lets the course forget its past."""
        if here := self.course.resting:
            self.course.forget_earlier()
            self._here, self.trial = here.number, replace(self.trial, checked=(here.number, self.trial.moves))
        return here

    @property
    def _turn(self) -> int:
        return self.trial.sent if self._request.tune else self.trial.moves + 1

    async def _make_last_move(self) -> None:
        await self._look()
        await self.settle_earlier_move()
        if (last := self._policy.last_move()) is None:
            return
        await self._call_off_unsent_turn()
        for attempt in itertools.count(1):
            here = await self.at_rest()
            if self.course.has_won or not self.course.may_move:
                return
            if (self._request.tune or last.name != BACK) and (
                asked := self._store.end_request(self._request.id)
            ):
                self.trial = replace(self.trial, ending=asked.ending, reason=asked.reason)
                if (last := self._policy.last_move()) is None:
                    return
            # A move to the winner is sent even if the knobs are there: it tells the ledger which setting has lost.
            if last.name != TO_THE_WINNER and self.course.kept(here, self.trial) == last.side:
                return
            name = f"{last.name}{attempt if attempt > 1 else ''}"
            reply = await self._decided(self._command(name, self.trial[last.side]))
            if reply.status == "accepted" and (tuning := self.trial.tuning):
                move = TuneMove(
                    round(self.elapsed_s, 2), {k: float(it) for k, it in self.trial[last.side].items()}
                )
                moves = (*tuning.moves[1 - MAX_MOVES_A_MINUTE :], move)
                self.trial = replace(self.trial, tuning=replace(tuning, moves=moves))
            if reply.status == "rejected" and reply.epoch == here.number:
                await asyncio.sleep(ASK_AGAIN_S)

    async def _call_off_unsent_turn(self) -> None:
        """The trial lock is kept for the last move, so its end cannot do that."""
        await self._look()
        if self.course.has_unsent_turn:
            await self._decided(replace(self._command(NO_MORE_TURNS, {}), withdraw=True))

    def _command(self, move: int | str, targets: Setting) -> Command:
        by = f"{self._request.by} ({'tune' if self._request.tune else 'trial'})".lstrip()
        return Command(command_id(self._request.id, move), self._here, set=targets, by=by)

    async def _decided(self, command: Command) -> Reply:
        while (reply := await self._send(command)).status == "unknown":
            await self._look()
        return reply

    async def _send(self, command: Command) -> Reply:
        """Send a command, but only while this process owns the trial and has heard of any cancellation."""
        reply = Reply("unknown", command.id)
        with suppress(Unreachable):
            async with self._saving:
                is_clear = await self._store.save_move(self._owner, self._progress())
            if is_clear and not self._is_late:
                self._undecided |= bool(command.set)
                reply = await self._submit(command)
        if reply.status == "unknown":
            await asyncio.sleep(POLL_S)
        else:
            self._undecided = False
        return reply

    async def _submit(self, command: Command) -> Reply:
        return await self._services.steering.submit(command, f"a trial via {self._host.name}")

    async def at_rest(self) -> Epoch:
        overdue_s = self._host.now() + self._longest_move_s
        while True:
            await self._look()
            if here := self.course.resting:
                self._here = here.number
                return here
            if self._request.tune:  # The agent halts its move once it gives the trial lock back.
                self._heed_end_request()
            elif self.trial.ending is None and self.course.has_unsent_turn:
                self._heed_end_request()
                self._policy.check_client()
            if self.course.is_moving and self.course.is_live and self._host.now() < overdue_s:
                self._busy_s = self._host.now()
            await asyncio.sleep(POLL_S)

    async def _report(self) -> None:
        """If the cluster cannot tell in time where the knobs are, the report says so until it can."""
        rest_s = max(self._busy_s + LATEST_RETURN_S - self._host.now(), 0)
        moving_s = self._longest_move_s * (self.trial.ending == "interrupted" or bool(self._request.tune))
        try:
            async with asyncio.timeout(max(rest_s, moving_s) + CLUSTER_PATIENCE_S):
                here = await self._give_trial_lock_back()
        except TimeoutError:
            self.trial = replace(self._progress(), state="ended", kept="unknown")
            here = await self._give_trial_lock_back()
        trial = self._progress()
        await self._wait_for_results(here.number)
        kept = self.course.kept(here, self.trial)
        self.trial = replace(trial, state="ended", kept=kept, setting=here.setting, epoch=here.number)
        while True:
            with suppress(Unreachable):
                await self._save()
                return
            await asyncio.sleep(POLL_S)

    async def _wait_for_results(self, epoch: int) -> None:
        """On a busy machine they may be seconds behind the knobs. A ledger that is down must not hold up the report."""
        feed, now = self._services.feed, self._host.now
        version, began_s, changed_s = -1, now(), now()
        while (shown := feed.held()) and shown.epoch < epoch:
            if shown.version != version:
                version, changed_s = shown.version, now()
            if now() > min(began_s + RESULTS_WITHIN_S, changed_s + RESULTS_STILL_S):
                return
            await feed.news(POLL_S)

    async def _give_trial_lock_back(self) -> Epoch:
        """Returns where the motors then come to rest. It does not wait for a person."""
        mark = replace(self._command(END, {}), epoch=self._request.epoch)
        while (await self._submit(mark)).status == "unknown":
            await asyncio.sleep(POLL_S)
        course, stop_due_s = self.course, self._host.now() + STOP_AGAIN_WITHIN_S
        while True:
            here = (course.resting or course.before_manual_move) if await self._read() else None
            if here and not (course.expects_stop and self._host.now() < stop_due_s):
                return here
            await asyncio.sleep(POLL_S)

    async def _keep_saving(self) -> None:
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            with suppress(Unreachable):
                if not await self._save():
                    return

    async def _save(self) -> bool:
        async with self._saving:
            return await self._store.save(self._owner, self._progress())

    def _progress(self) -> Trial:
        if self.trial.state == "ended":
            return with_report(self.trial)
        busy_unix_s = round(self._host.unix_time() - (self._host.now() - self._busy_s), 1)
        return with_report(replace(self.trial, seconds=round(self.elapsed_s, 2), busy_unix_s=busy_unix_s))

    @property
    def counted_frames(self) -> int:
        """The captured frames of the epoch `_here` that the results know of."""
        shown = self._services.feed.held()
        return shown.edge.coverage.captured if shown and shown.epoch == self._here else 0

    @property
    def unasked_epoch(self) -> Epoch | None:
        """The current epoch, if no move of the trial has opened it, as after a restart of the detector."""
        current = self.course.epochs[-1]
        return current if current.number > self._here and not self._undecided else None

    @property
    def client_silent_s(self) -> float:
        called_s = min(self._store.held_s, self._began_s + self._store.held_at_s + SAVE_EVERY_S)
        return self._host.now() - max(called_s, self._began_s)

    @property
    def listened_s(self) -> float:
        """For how long neither the store nor this process has stalled."""
        return self._host.now() - self._listening_since_s

    @property
    def _is_late(self) -> bool:
        return self._host.now() > self._busy_s + LATEST_RETURN_S

    @property
    def elapsed_s(self) -> float:
        return self._host.now() - self._began_s
