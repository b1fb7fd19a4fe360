"""Carries out one trial: sends its moves as ordinary commands, reads its stays, and ends at a known setting.

It runs in an API process, so that it can still go back when its client is gone. The agent accepts its moves only
while it has the permit, which anybody's command takes away, and which it gives back before it reports. Results only
pace its turns: where the knobs are, it learns from the agent's record.
"""

import asyncio
import itertools
import statistics
from collections import deque
from contextlib import suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.api.services import Services
from beamloop.api.trials.trial_course import Course
from beamloop.api.wording.trial_wording import with_report
from beamloop.control.agent.rules import LATEST_RETURN_S
from beamloop.control.instrument import Setting
from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.queries.messages import StayAnswer, StayQuery
from beamloop.model.commands import Command, Reply
from beamloop.model.entries import Grid
from beamloop.model.epochs import WITHOUT_A_MOVE, Epoch
from beamloop.model.trials import BACK, END, TO_THE_WINNER, Ending, Trial, command_id
from beamloop.verdicts.alternation import Alternation, Turn, is_ready, least_time_s, winner_of

CLIENT_SILENCE_S = 3.0
SAVE_EVERY_S = 0.4
POLL_S = 0.05
SLACK_S = 1.0  # Of the time limit, for a last move that is slower than the others.
ASK_AGAIN_S = 1.0  # After a last move was rejected, though its epoch was the current one.
CLUSTER_PATIENCE_S = 5.0  # For the report, beyond the time that a move may take.
STOP_AGAIN_WITHIN_S = 5.0  # It opens an epoch, which the report is to name.
RESULTS_WITHIN_S = 1.0  # The report waits so long for the results to show its epoch.
_RESTARTED = "The detector restarted, or its frames could not be placed."
_UNVOUCHED = "The agent could not vouch for the setting for a moment."
_UNDECIDED = "The cluster could not decide a move in time."


class _Ended(Exception):
    def __init__(self, ending: Ending, reason: str) -> None:
        self.ending, self.reason = ending, reason


class _Unread(NamedTuple):
    turn: Turn
    query: StayQuery
    ended_s: float


class TrialRunner:
    """One trial, from its first turn or from the death of the process that ran it, to its report."""

    def __init__(self, services: Services, owner: bytes, trial: Trial, busy_s: float) -> None:
        """`busy_s` is when the trial last took a turn or had a move under way."""
        self._services, self._host, self._store = services, services.host, services.trial_store
        self._owner, self._trial, self._request = owner, trial, trial.request
        instrument = services.cluster.instrument
        self._grid = Grid.at(services.cluster.detector.rate_hz)
        self._alternation = Alternation(trial.request, services.cluster.verdicts, self._host.random)
        self._course = Course(services.store, trial, instrument.knobs)
        self._longest_move_s = instrument.move_timeout_s + max(it.lag_s for it in instrument.knobs.values())
        self._here = trial.request.epoch  # The steady epoch that the trial last knew for its own.
        self._began_s, self._busy_s = self._host.now() - trial.seconds, busy_s
        self._undecided = False  # One of its moves.
        self._gaps_s: list[float] = []  # From the end of a stay to the start of the next, across a move.
        self._unread: deque[_Unread] = deque()
        self._saving = asyncio.Lock()

    async def run(self) -> None:
        """Returns once the report is stored, or another process has taken the trial over."""
        working = [
            asyncio.create_task(work()) for work in (self._conduct, self._read_stays, self._keep_saving)
        ]
        try:
            done, _ = await asyncio.wait(working, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
        finally:
            for task in working:
                task.cancel()

    async def _conduct(self) -> None:
        if self._trial.ending is None:
            try:
                await self._take_turns()
            except _Ended as ended:
                self._trial = replace(self._trial, ending=ended.ending, reason=ended.reason)
        try:
            if self._trial.ending != "interrupted":
                await self._make_last_move()
        except _Ended as ended:
            first = "" if self._trial.reason in (ended.reason, _UNVOUCHED) else f"{self._trial.reason} Then: "
            self._trial = replace(self._trial, ending=ended.ending, reason=first + ended.reason)
        await self._report()

    async def _take_turns(self) -> NoReturn:
        grid, at_new = self._grid, False
        await self._check()
        here = self._course.epochs[0]
        end_slice = self._counted_frames // grid.slice_frames + 1
        while turn := self._alternation.next_turn(self._elapsed_s + SLACK_S, self._trial.moves, self._move_s):
            rate_hz = self._course.epochs[-1].rate_hz or grid.rate_hz
            slice_s = grid.slice_frames / rate_hz
            first_slice = end_slice + round(self._move_s / slice_s)
            if turn.is_new != at_new:
                left_at = here.first_frame + end_slice * grid.slice_frames
                here = await self._take_turn(self._trial.new if turn.is_new else self._trial.old)
                self._gaps_s.append(max(here.first_frame - left_at, 0) / rate_hz)
                first_slice, at_new = 0, turn.is_new
            end_slice = first_slice + max(round(turn.stay_s / slice_s), 1)
            while self._counted_frames < end_slice * grid.slice_frames:
                await self._services.feed.news(POLL_S)
                await self._check()
            query = StayQuery(here.number, first_slice, end_slice, self._trial.verdict.indexer)
            self._unread.append(_Unread(turn, query, self._host.now()))
        while self._unread:
            await asyncio.sleep(POLL_S)
            await self._check()
        await self._check()
        raise self._at_its_limit()

    async def _check(self) -> None:
        """Returns if the trial is to go on."""
        await self._look()
        if asked := self._store.end_request(self._request.id):
            raise _Ended(asked.ending, asked.reason)
        if (current := self._course.epochs[-1]).number > self._here and not self._undecided:
            raise _Ended("failed", _RESTARTED if current.cause in WITHOUT_A_MOVE else _UNVOUCHED)
        if self._alternation.is_sure:
            raise _Ended("sure", "The answer is sure.")
        if self._host.now() > max(self._store.held_s, self._began_s) + CLIENT_SILENCE_S:
            raise _Ended("client_lost", f"Its client was not heard from for {CLIENT_SILENCE_S:g} s.")
        if self._elapsed_s + self._move_s + SLACK_S > self._request.max_seconds:
            raise self._at_its_limit()
        self._busy_s = self._host.now()

    async def _look(self) -> None:
        """Reads the agent's record. Returns unless the knobs are to be left alone."""
        while not (read := await self._read()) and not self._is_late:
            await asyncio.sleep(POLL_S)
        if read and (interference := self._course.interference):
            raise _Ended("interrupted", interference)
        if self._is_late:
            late = f"After {LATEST_RETURN_S:g} s without a move, it was too late for another."
            raise _Ended("failed", _UNDECIDED if self._undecided else late)

    async def _read(self) -> bool:
        with suppress(Unreachable):
            await self._course.read()
            self._trial = replace(self._trial, moves=len(self._course.moves))
            return True
        return False

    def _at_its_limit(self) -> _Ended:
        moves, seconds = self._request.max_moves, self._request.max_seconds
        if (least_s := least_time_s(self._move_s)) > seconds:
            why = f"A move takes {self._move_s:.1f} s, so no answer can come in less than {least_s:.0f} s"
            return _Ended("limit", f"{why}. Allow more than {seconds:g} s.")
        limit = f"{moves} moves" if self._trial.moves + 3 > moves else f"{seconds:g} s"
        return _Ended("limit", f"It reached its limit of {limit}.")

    async def _take_turn(self, targets: Setting) -> Epoch:
        """Returns the epoch in which the knobs rest at the targets."""
        command = self._command(self._trial.moves + 1, targets)
        while (reply := await self._send(command)).status == "unknown":
            await self._check()
        here = await self._at_rest()
        if reply.status == "rejected" and here.number == command.epoch:
            raise _Ended("failed", f"A move was rejected. {reply.reason}")
        # A transition keeps its cause across a restart of the detector, so only the run shows one.
        if here.cause in WITHOUT_A_MOVE or here.run != self._course.epochs[0].run:
            raise _Ended("failed", _RESTARTED)
        if here.cause != command.id:
            raise _Ended("failed", _UNVOUCHED)
        return here

    async def _make_last_move(self) -> None:
        await self._look()
        # That turn may be on its way, from this process or from one that ran the trial before.
        await self._decided(replace(self._command(self._trial.moves + 1, {}), withdraw=True))
        winner = winner_of(self._trial.verdict) if self._trial.ending in ("sure", "limit") else None
        for attempt in itertools.count(1):
            here = await self._at_rest()
            # A move to the winner is sent even if the knobs are there: it tells the ledger which setting has lost.
            if self._course.has_won or not self._course.may_move:
                return
            if not winner and self._course.kept(here) == "old":
                return
            name = f"{TO_THE_WINNER if winner else BACK}{attempt if attempt > 1 else ''}"
            reply = await self._decided(self._command(name, self._trial[winner or "old"]))
            if reply.status == "rejected" and reply.epoch == here.number:
                await asyncio.sleep(ASK_AGAIN_S)

    def _command(self, move: int | str, targets: Setting) -> Command:
        by = f"{self._request.by} (trial)".lstrip()
        return Command(command_id(self._request.id, move), self._here, set=targets, by=by)

    async def _decided(self, command: Command) -> Reply:
        while (reply := await self._send(command)).status == "unknown":
            await self._look()
        return reply

    async def _send(self, command: Command) -> Reply:
        """It is sent only while this process owns the trial, and has heard of any cancellation."""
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

    async def _at_rest(self) -> Epoch:
        overdue_s = self._host.now() + self._longest_move_s
        while True:
            await self._look()
            if here := self._course.resting:
                self._here = here.number
                return here
            if self._course.is_moving and self._course.is_live and self._host.now() < overdue_s:
                self._busy_s = self._host.now()
            await asyncio.sleep(POLL_S)

    async def _report(self) -> None:
        """If the cluster cannot tell in time where the knobs are, the report says so until it can."""
        rest_s = max(self._busy_s + LATEST_RETURN_S - self._host.now(), 0)
        moving_s = self._longest_move_s * (self._trial.ending == "interrupted")
        try:
            async with asyncio.timeout(max(rest_s, moving_s) + CLUSTER_PATIENCE_S):
                here = await self._give_permit_back()
        except TimeoutError:
            self._trial = replace(self._progress(), state="ended", kept="unknown")
            here = await self._give_permit_back()
        feed, trial = self._services.feed, self._progress()
        with suppress(TimeoutError):
            async with asyncio.timeout(RESULTS_WITHIN_S):
                while (shown := feed.held()) and shown.epoch < here.number:
                    await feed.news(POLL_S)
        kept = self._course.kept(here)
        self._trial = replace(trial, state="ended", kept=kept, setting=here.setting, epoch=here.number)
        while True:
            with suppress(Unreachable):
                await self._save()
                return
            await asyncio.sleep(POLL_S)

    async def _give_permit_back(self) -> Epoch:
        """Returns where the knobs then come to rest."""
        mark = replace(self._command(END, {}), epoch=self._request.epoch)
        while (await self._submit(mark)).status == "unknown":
            await asyncio.sleep(POLL_S)
        course, stop_due_s = self._course, self._host.now() + STOP_AGAIN_WITHIN_S
        while True:
            here = course.resting if await self._read() else None
            if here and not (course.expects_stop and self._host.now() < stop_due_s):
                return here
            await asyncio.sleep(POLL_S)

    async def _read_stays(self) -> NoReturn:
        alternation = self._alternation
        while True:
            await asyncio.sleep(POLL_S)
            # The ledger may be being replaced. The stay can still be read afterwards.
            with suppress(BeamloopError):
                while self._unread and not alternation.is_sure:
                    turn, query, ended_s = self._unread[0]
                    stay = (await self._services.ask_ledger(query, StayAnswer)).stay
                    if self._trial.ending or not is_ready(stay, self._host.now() - ended_s):
                        break
                    alternation.record(turn, stay)
                    verdict = replace(alternation.verdict, indexer=query.indexer)
                    self._unread.popleft()
                    self._trial = replace(self._trial, verdict=verdict, stays=2 * alternation.pairs)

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
        if self._trial.state == "ended":
            return with_report(self._trial)
        busy_unix_s = round(self._host.unix_time() - (self._host.now() - self._busy_s), 1)
        return with_report(replace(self._trial, seconds=round(self._elapsed_s, 2), busy_unix_s=busy_unix_s))

    @property
    def _counted_frames(self) -> int:
        """Those of the epoch `_here` that the results know of."""
        shown = self._services.feed.held()
        return shown.edge.coverage.captured if shown and shown.epoch == self._here else 0

    @property
    def _is_late(self) -> bool:
        return self._host.now() > self._busy_s + LATEST_RETURN_S

    @property
    def _elapsed_s(self) -> float:
        return self._host.now() - self._began_s

    @property
    def _move_s(self) -> float:
        return statistics.median(self._gaps_s or [0.0])
