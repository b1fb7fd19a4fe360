"""The policy of `beamloop try`: two settings take turns, and the ledger's counts of their stays decide."""

import asyncio
import math
import statistics
from collections import deque
from contextlib import suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.api.services import Services
from beamloop.api.trials.trial_runner import POLL_S, UNCONFIRMED, Ended, LastMove, TrialRunner
from beamloop.config.instrument import touches_the_jet
from beamloop.control.instrument import Setting
from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.judging.kept_moves import stored_memory
from beamloop.ledger.queries.messages import StayAnswer, StayQuery
from beamloop.model.entries import Grid
from beamloop.model.epochs import WITHOUT_A_MOVE, Epoch
from beamloop.model.trials import BACK, TO_THE_WINNER, TO_WHAT_GAVE_MORE, Stay
from beamloop.verdicts.trial.alternation import Alternation, Turn, is_ready, least_time_s, winner_of

CLIENT_SILENCE_S = 3.0
SLACK_S = 1.0  # Of the time limit, for a last move that is slower than the others.
_RESTARTED = "The detector restarted, or its frames could not be placed."


class _Unread(NamedTuple):
    turn: Turn
    query: StayQuery
    wait_slices: int  # Just before the stay.
    ended_s: float


class Turns:
    """A `Policy` that moves as `Alternation` says. Stays are read in their order, and none after the ending."""

    def __init__(self, services: Services, runner: TrialRunner) -> None:
        self._services, self._host, self._runner = services, services.host, runner
        self._request = runner.trial.request
        self._grid = Grid.at(services.cluster.detector.rate_hz)
        self._gaps_s: list[float] = []  # From the end of a stay to the start of the next, across a move.
        self._unread: deque[_Unread] = deque()
        self._wait_s = 0.0
        knobs = services.cluster.instrument.knobs
        touches_jet = any(touches_the_jet(it, knobs[it]) for it in runner.trial.new if it in knobs)
        self._alternation = Alternation(
            self._request, services.cluster.verdicts, self._host.random, touches_jet=touches_jet
        )

    async def steer(self) -> NoReturn:
        runner, grid, at_new = self._runner, self._grid, False
        self._wait_s = await self._read_wait_s()
        await runner.check()
        here = runner.course.epochs[0]
        end_slice = runner.counted_frames // grid.slice_frames + 1
        while turn := self._alternation.next_turn(
            runner.elapsed_s + SLACK_S, runner.trial.moves, self._move_s, self._wait_s
        ):
            rate_hz = runner.course.epochs[-1].rate_hz or grid.rate_hz
            slice_s = grid.slice_frames / rate_hz
            first_slice = end_slice + round(self._move_s / slice_s)
            if turn.is_new != at_new:
                left_at = here.first_frame + end_slice * grid.slice_frames
                here = await self._take_turn(runner.trial.new if turn.is_new else runner.trial.old)
                self._gaps_s.append(max(here.first_frame - left_at, 0) / rate_hz)
                first_slice, at_new = 0, turn.is_new
            wait_slices = math.ceil(self._wait_s / slice_s)
            first_slice += wait_slices
            end_slice = first_slice + max(round(turn.stay_s / slice_s), 1)
            while runner.counted_frames < end_slice * grid.slice_frames:
                await self._services.feed.news(POLL_S)
                await runner.check()
            query = StayQuery(here.number, first_slice, end_slice, runner.trial.verdict.indexer)
            self._unread.append(_Unread(turn, query, wait_slices, self._host.now()))
        while self._unread:
            await asyncio.sleep(POLL_S)
            await runner.check()
        await runner.check()
        raise self._at_its_limit()

    async def observe(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_S)
            runner, alternation = self._runner, self._alternation
            # The ledger may be being replaced. The stay can still be read afterwards.
            with suppress(BeamloopError):
                while self._unread and not alternation.ending:
                    turn, query, wait_slices, ended_s = self._unread[0]
                    stay = await self._read(query)
                    if not is_ready(stay, self._host.now() - ended_s):
                        break
                    before = replace(
                        query, first_slice=query.first_slice - wait_slices, end_slice=query.first_slice
                    )
                    wait = await self._read(before) if wait_slices else None
                    if runner.trial.ending:
                        break
                    alternation.record(turn, stay, wait)
                    self._unread.popleft()
                    runner.trial = replace(
                        runner.trial,
                        verdict=replace(alternation.verdict, indexer=query.indexer),
                        stays=2 * alternation.pairs,
                        gave_more=alternation.gave_more,
                        measured_ratio=alternation.measured_ratio,
                    )

    def check(self) -> None:
        runner = self._runner
        if current := runner.unasked_epoch:
            raise Ended("failed", _RESTARTED if current.cause in WITHOUT_A_MOVE else UNCONFIRMED)
        if ending := self._alternation.ending:
            raise Ended(ending, "The answer is sure." if ending == "sure" else "A quick trial ends there.")
        self.check_client()
        if runner.elapsed_s + self._move_s + SLACK_S > self._request.max_seconds:
            raise self._at_its_limit()

    def check_client(self) -> None:
        if min(self._runner.client_silent_s, self._runner.listened_s) > CLIENT_SILENCE_S:
            raise Ended("client_lost", f"Its client was not heard from for {CLIENT_SILENCE_S:g} s.")

    def last_move(self) -> LastMove:
        trial = self._runner.trial
        if trial.ending == "gave_more" and trial.gave_more:
            return LastMove(TO_WHAT_GAVE_MORE, trial.gave_more)
        if trial.ending in ("sure", "limit") and (winner := winner_of(trial.verdict)):
            return LastMove(TO_THE_WINNER, winner)
        return LastMove(BACK, "old")

    async def _read_wait_s(self) -> float:
        services = self._services
        while True:
            with suppress(Unreachable):
                memory = await stored_memory(services.store, services.cluster.instrument.knobs)
                return memory.trial_wait_s([*self._runner.trial.new])
            await asyncio.sleep(POLL_S)
            await self._runner.check()

    async def _read(self, query: StayQuery) -> Stay:
        return (await self._services.ask_ledger(query, StayAnswer)).stay

    async def _take_turn(self, targets: Setting) -> Epoch:
        """Returns the epoch in which the knobs rest at the targets. It moves only once the client has been heard."""
        while self._runner.client_silent_s > CLIENT_SILENCE_S:
            await asyncio.sleep(POLL_S)
            await self._runner.check()
        command, here = await self._runner.move_to(targets)
        # A transition keeps its cause across a restart of the detector, so only the run shows one.
        if here.cause in WITHOUT_A_MOVE or here.run != self._runner.course.epochs[0].run:
            raise Ended("failed", _RESTARTED)
        if here.cause != command.id:
            raise Ended("failed", UNCONFIRMED)
        return here

    def _at_its_limit(self) -> Ended:
        moves, seconds = self._request.max_moves, self._request.max_seconds
        if (least_s := least_time_s(self._move_s + self._wait_s)) > seconds:
            costs = [f"takes {self._move_s:.1f} s"] * bool(self._gaps_s)
            costs += [f"may upset the jet for {self._wait_s:.1f} s"] * bool(self._wait_s)
            why = f"A move {' and '.join(costs)}, so no answer can come in less than {least_s:.0f} s"
            return Ended("limit", f"{why}. Allow more than {seconds:g} s.")
        limit = f"{moves} moves" if self._runner.trial.moves + 3 > moves else f"{seconds:g} s"
        return Ended("limit", f"It reached its limit of {limit}.")

    @property
    def _move_s(self) -> float:
        return statistics.median(self._gaps_s or [0.0])
