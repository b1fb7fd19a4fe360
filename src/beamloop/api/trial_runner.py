"""Carries out one trial: sends its moves as ordinary commands, reads its stays, and ends at a known setting.

It runs in an API process, so that it can still go back when its client is gone. Each command is issued against the
epoch that the trial itself opened, so none is accepted once anybody else has moved anything.
"""

import asyncio
import statistics
from collections import deque
from contextlib import suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.api.services import Services
from beamloop.api.trial_wording import with_report
from beamloop.control.instrument import Setting
from beamloop.control.steering import read_decision
from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.queries import StayAnswer, StayQuery
from beamloop.model.commands import Command
from beamloop.model.entries import Grid
from beamloop.model.results import Result
from beamloop.model.trials import BACK, TO_THE_WINNER, Ending, Kept, Trial, command_id, trial_behind
from beamloop.verdicts.alternation import Alternation, Turn, is_ready, least_time_s, winner_of

CLIENT_SILENCE_S = 3.0
SAVE_EVERY_S = 0.4
POLL_S = 0.05
SLACK_S = 1.0  # Of the time limit, for a last move that is slower than the others.
CLUSTER_PATIENCE_S = 20.0  # For a command's decision, and beyond `move_timeout_s` for the epoch after it.
_WITHOUT_A_MOVE = ("restart", "late", "leap")
_RESTARTED = "The detector restarted, or its frames could not be placed."


class _Ended(Exception):
    def __init__(self, ending: Ending, reason: str) -> None:
        self.ending, self.reason = ending, reason


class _Unread(NamedTuple):
    turn: Turn
    query: StayQuery
    ended_s: float


class TrialRunner:
    """One trial, from its first turn or from the death of the process that ran it, to its report."""

    def __init__(self, services: Services, owner: bytes, trial: Trial, start: Result) -> None:
        self._services, self._host, self._store = services, services.host, services.trial_store
        self._owner, self._trial, self._request = owner, trial, trial.request
        self._grid = Grid.at(services.cluster.detector.rate_hz)
        self._alternation = Alternation(trial.request, services.cluster.verdicts, self._host.random)
        self._start = self._here = start  # `_here` is the steady epoch that the trial last knew for its own.
        self._began_s = self._host.now() - trial.seconds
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
            await self._make_last_move()
        except _Ended as ended:
            if ended.reason != self._trial.reason:
                self._trial = replace(self._trial, reason=f"{self._trial.reason} Then: {ended.reason}")
        await self._note_setting()
        while True:
            with suppress(Unreachable):
                await self._save()
                return
            await asyncio.sleep(POLL_S)

    async def _take_turns(self) -> NoReturn:
        grid, at_new = self._grid, False
        end_slice = self._here.edge.coverage.captured // grid.slice_frames + 1
        while turn := self._alternation.next_turn(self._elapsed_s + SLACK_S, self._trial.moves, self._move_s):
            first_slice = end_slice + round(self._move_s / grid.slice_s)
            if turn.is_new != at_new:
                left_at = self._here.first_frame + end_slice * grid.slice_frames
                await self._move(self._trial.new if turn.is_new else self._trial.old, self._trial.moves + 1)
                self._gaps_s.append(max(self._here.first_frame - left_at, 0) / grid.rate_hz)
                first_slice, at_new = 0, turn.is_new
            end_slice = first_slice + max(round(turn.stay_s / grid.slice_s), 1)
            while self._checked().edge.coverage.captured < end_slice * grid.slice_frames:
                await self._services.feed.news(POLL_S)
            query = StayQuery(self._here.epoch, first_slice, end_slice, self._start.indexer)
            self._unread.append(_Unread(turn, query, self._host.now()))
        while self._unread and self._checked():
            await asyncio.sleep(POLL_S)
        self._checked()
        raise self._at_its_limit()

    def _checked(self) -> Result:
        """The current result, if the trial is to go on."""
        if asked := self._store.end_request(self._request.id):
            raise _Ended(asked.ending, asked.reason)
        current = self._services.feed.held() or self._here
        if current.epoch > self._here.epoch:
            raise self._taken_by(current)
        if self._alternation.is_sure:
            raise _Ended("sure", "The answer is sure.")
        if self._host.now() > max(self._store.held_s, self._began_s) + CLIENT_SILENCE_S:
            raise _Ended("client_lost", f"Its client was not heard from for {CLIENT_SILENCE_S:g} s.")
        if self._elapsed_s + self._move_s + SLACK_S > self._request.max_seconds:
            raise self._at_its_limit()
        return current

    def _interruption(self) -> _Ended | None:
        asked = self._store.end_request(self._request.id)
        return _Ended(asked.ending, asked.reason) if asked and asked.ending == "interrupted" else None

    def _taken_by(self, current: Result) -> _Ended:
        """Why an epoch has begun that the trial did not open."""
        if interruption := self._interruption():
            return interruption
        if current.cause in _WITHOUT_A_MOVE:
            return _Ended("failed", _RESTARTED)
        who = (
            "A knob was moved by hand" if current.cause == "hand" else "Somebody else's command was accepted"
        )
        return _Ended("interrupted", f"{who}.")

    def _at_its_limit(self) -> _Ended:
        moves, seconds = self._request.max_moves, self._request.max_seconds
        if (least_s := least_time_s(self._move_s)) > seconds:
            why = f"A move takes {self._move_s:.1f} s, so no answer can come in less than {least_s:.0f} s"
            return _Ended("limit", f"{why}. Allow more than {seconds:g} s.")
        limit = f"{moves} moves" if self._trial.moves + 3 > moves else f"{seconds:g} s"
        return _Ended("limit", f"It reached its limit of {limit}.")

    async def _make_last_move(self) -> None:
        if self._trial.ending == "interrupted" or (current := await self._at_rest()) is None:
            return
        own = current.epoch == self._start.epoch or trial_behind(current.cause) == self._request.id
        if not own and not (current.cause in _WITHOUT_A_MOVE and self._kept(current) != "other"):
            raise self._taken_by(current)
        self._here = current
        if self._trial.ending in ("sure", "limit") and (winner := winner_of(self._trial.verdict)):
            # This is sent even if the knobs are there already: it tells the ledger which setting has lost.
            if current.cause != command_id(self._request.id, TO_THE_WINNER):
                await self._move(self._trial[winner], TO_THE_WINNER)
        elif self._kept(current) != "old":
            await self._move(self._trial.old, BACK)

    async def _move(self, targets: Setting, number: int | str) -> None:
        """Returns once the knobs rest at the targets, in the epoch `_here`."""
        by = f"{self._request.by} (trial)".lstrip()
        command = Command(command_id(self._request.id, number), self._here.epoch, set=targets, by=by)
        await self._send(command, is_last=isinstance(number, str))
        if (current := await self._at_rest(after=command.epoch)) is None:
            raise _Ended("failed", "No steady epoch followed a move.")
        if current.cause != command.id:
            raise self._taken_by(current)
        self._here = current
        if not self._is_at(current, targets):
            failure = ""
            with suppress(Unreachable):
                decision = await read_decision(self._services.store, command.id)
                failure = decision.failure if decision else ""
            # The knobs did not do as they were told, or somebody has a hand on them. Either way, they are left alone.
            raise _Ended("interrupted", f"A move did not lead to the setting asked for. {failure}".strip())
        # A transition keeps its cause across a restart of the detector, so only the run shows one.
        if isinstance(number, int) and current.run != self._start.run:
            raise _Ended("failed", _RESTARTED)

    async def _send(self, command: Command, *, is_last: bool) -> None:
        deadline_s, recorded, trouble = (
            self._host.now() + CLUSTER_PATIENCE_S,
            False,
            "The control store is silent.",
        )
        while self._host.now() < deadline_s:
            if interruption := self._interruption():
                raise interruption
            if not (recorded or is_last):
                self._checked()
            if recorded := recorded or await self._record_move():
                reply = await self._services.steering.submit(command, f"a trial via {self._host.name}")
                if reply.status == "accepted":
                    return
                if reply.status == "rejected":
                    self._trial = replace(self._trial, moves=self._trial.moves - 1)
                    raise self._interruption() or _Ended("failed", f"A move was rejected. {reply.reason}")
                trouble = reply.reason or ""
            await asyncio.sleep(POLL_S)
        raise _Ended("failed", f"A move was not decided within {CLUSTER_PATIENCE_S:g} s. {trouble}")

    async def _record_move(self) -> bool:
        async with self._saving:
            with suppress(Unreachable):
                if await self._store.save_move(self._owner, self._progress(more_moves=1)):
                    self._trial = replace(self._trial, moves=self._trial.moves + 1)
                    return True
        return False

    async def _at_rest(self, after: int = -1) -> Result | None:
        """The current result, once it is of a steady epoch beyond `after`. None if none comes."""
        feed = self._services.feed
        with suppress(TimeoutError):
            async with asyncio.timeout(self._services.cluster.instrument.move_timeout_s + CLUSTER_PATIENCE_S):
                while not ((current := feed.held()) and current.kind == "steady" and current.epoch > after):
                    await feed.news(POLL_S)
                return current
        return None

    async def _note_setting(self) -> None:
        if (
            self._trial.ending == "interrupted"
        ):  # The command that ended it may not have reached the results yet.
            await asyncio.sleep(2 * SAVE_EVERY_S)
        trial, current = self._trial, await self._at_rest()
        if current and not (current.edge.stale and trial.ending == "failed"):
            trial = replace(trial, kept=self._kept(current), setting=current.setting, epoch=current.epoch)
        self._trial = replace(trial, state="ended", kept=trial.kept or "unknown")

    def _kept(self, current: Result) -> Kept:
        if self._is_at(current, self._trial.old):
            return "old"
        return "new" if self._is_at(current, self._trial.new) else "other"

    def _is_at(self, current: Result, targets: Setting) -> bool:
        """Whether these knobs are at their targets, and all others where they were at the start."""
        knobs = self._services.cluster.instrument.knobs
        expected = self._start.setting | targets
        return expected.keys() == current.setting.keys() and all(
            same_position(value, current.setting[name], knobs[name].tolerance if name in knobs else 0.0)
            for name, value in expected.items()
        )

    async def _read_stays(self) -> NoReturn:
        alternation = self._alternation
        while True:
            await asyncio.sleep(POLL_S)
            with suppress(
                BeamloopError
            ):  # The ledger is being replaced. The stay can still be read afterwards.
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

    def _progress(self, more_moves: int = 0) -> Trial:
        trial = replace(self._trial, seconds=round(self._elapsed_s, 2), moves=self._trial.moves + more_moves)
        return with_report(trial)

    @property
    def _elapsed_s(self) -> float:
        return self._host.now() - self._began_s

    @property
    def _move_s(self) -> float:
        return statistics.median(self._gaps_s or [0.0])


def same_position(first: float | str, second: float | str, tolerance: float) -> bool:
    if isinstance(first, str) or isinstance(second, str):
        return first == second
    return abs(first - second) <= tolerance
