"""The policy of `beamloop tune`: it reads the newest frames, and moves as a `Tracker` says.

A move follows only on a fresh reading with beam, so a tune rests without one. It only takes back a move of its own
with which the beam went. Whatever the tracker asks for, targets
are cut to the ranges here, and the moves of the last minute are counted in the trial's record, which a successor has.
"""

import asyncio
import math
import statistics
from collections import deque
from typing import Any, NoReturn

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.optimize import nnls

from beamloop.api.services import Services
from beamloop.api.trials.trial_runner import POLL_S, Ended, LastMove, TrialRunner
from beamloop.control.readable import GEOMETRY_KNOBS
from beamloop.errors import BeamloopError
from beamloop.ledger.queries.messages import StayAnswer, StayQuery
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.trials import BACK, MAX_MOVES_A_MINUTE, TO_WHAT_GAVE_MORE, Stay, TuneMove, Tuning
from beamloop.verdicts.tune.peak import Count, Reading
from beamloop.verdicts.tune.ranges import Ranges
from beamloop.verdicts.tune.readings import crystals_of, index_rate, is_readable, ring_of
from beamloop.verdicts.tune.tracker import Tracker

LONGEST_READING_S = 1.0  # Frames that are older than this when their turn comes are passed over.
NO_FRAMES_AFTER_S = 2.0
CURVES_EVERY_S = 1.0
LIT_PLACES = 12
NO_BEAM = "There is no beam."
MOST_UNMADE_MOVES = 2  # In a row. The death of an agent may cost one.


def _is_dark(stay: Stay) -> bool:
    return bool(stay.ring and stay.ring.dark and not stay.hits + stay.no_jet_hits)


class Tuner:
    """A `Policy`. `_at` is where the tuned knobs last came to rest, and `_next` the first slice that is unread."""

    def __init__(self, services: Services, runner: TrialRunner) -> None:
        self._services, self._host, self._runner = services, services.host, runner
        self._request = runner.trial.request
        self._ranges = Ranges(self._request.tune)
        self._grid = Grid.at(services.cluster.detector.rate_hz)
        self._at: dict[str, float] = {}
        self._next = -1, 0  # An epoch, and a slice of it.
        self._index_rate = 0.5
        self._since_move_s = math.inf
        self._read_s = self._drawn_s = self._host.now()
        self._gaps_s = deque([0.35], 9)  # The beam time that the last moves lost.
        self._counted = np.zeros(2)  # The events and the exposure since the last move.
        self._unmade_moves = 0

    async def steer(self) -> NoReturn:
        runner, ranges = self._runner, self._ranges
        await runner.check()
        if gone := self._request.tune.keys() - self._services.cluster.instrument.knobs.keys():
            raise Ended("failed", f"The cluster file no longer has {' and '.join(sorted(gone))}.")
        await runner.settle_earlier_move()
        start = (await runner.at_rest()).setting
        self._at = {knob: float(start[knob]) for knob in self._request.tune}
        inside = ranges.setting(ranges.place(self._at))
        tracker = await self._host.offload(self._tracker, inside)
        is_inside = runner.course.is_at(start, start | inside) or ranges.hold(self._at)
        while not tracker.has_ended:
            reading, last_s = await self._reading(tracker.reading_s), self._read_s
            self._read_s = self._host.now()
            if not is_inside:
                is_inside = self._may_move and await self._move(inside)
                continue
            await self._host.offload(tracker.take, reading, self._read_s - last_s)
            if self._tuning.dark and self._tuning.lit and self._may_move:
                await self._move(self._tuning.dark)
                continue
            place = (
                tracker.next_place(statistics.median(self._gaps_s), self._moves_left)
                if self._may_move
                else None
            )
            self._show(tracker, reading)
            if place is not None and not tracker.has_ended:
                await self._move(ranges.setting(place))
        await runner.check()
        if tracker.home is None:
            self._note(curves={}, uses_ring=False)
            raise Ended("no_peak", "It found no jet, or else the whole range gives about the same.")
        runner.trial = replace(runner.trial, new={**self._tuning.best})
        raise Ended("found", "It has found the best setting.")

    async def observe(self) -> NoReturn:
        while True:  # `steer` reads the frames itself, since each move rests on the reading before it.
            await asyncio.sleep(3600)

    def check(self) -> None:
        runner, request = self._runner, self._request
        if not runner.course.may_move:
            raise Ended("failed", "It had ended already.")
        if not request.hold and runner.elapsed_s + max(self._gaps_s) > request.max_seconds:
            runner.trial = replace(runner.trial, new={**self._tuning.best})
            reason = f"It reached its limit of {request.max_seconds:g} s. {self._tuning.resting}"
            raise Ended("limit", reason.rstrip())

    def check_client(self) -> None:
        """A tune needs none."""

    def last_move(self) -> LastMove | None:
        trial = self._runner.trial
        if trial.ending not in ("found", "no_peak", "limit"):
            return None
        return LastMove(TO_WHAT_GAVE_MORE, "new") if trial.new else LastMove(BACK, "old")

    def _tracker(self, start: dict[str, float]) -> Tracker:
        """A successor's starts from what the record says of the peak."""
        instrument, ranges, known = self._services.cluster.instrument, self._ranges, self._tuning
        upset_s = max(instrument.knobs[knob].upset_s or 0.0 for knob in start)
        # Distance and energy change the ring's height by themselves, whatever the crystals give.
        heeds_ring = GEOMETRY_KNOBS.isdisjoint(start)
        return Tracker(
            ranges.place(start),
            tuple(heeds_ring and knob in instrument.alignment_knobs for knob in start),
            np.random.default_rng(self._host.random.getrandbits(64)),
            hold=self._request.hold,
            upset_s=max(upset_s / 3, 1.0),
            known=(ranges.place(known.best), ranges.widths(known.curves)) if known.best else None,
        )

    async def _reading(self, span_s: float) -> Reading:
        """Waits for so many seconds of fresh frames with beam.

        If the beam went with a move, that is taken back. If the beam is there again at once, the place gives nothing.
        """
        dark_place = None
        while isinstance(found := await self._stay(span_s), str):
            if found == NO_BEAM:
                here, dark_place = self._at, None
                if (
                    self._has_left_the_light
                    and self._moves_left > 0
                    and await self._move(self._tuning.lit[-1])
                ):
                    dark_place = here
                    continue
            if found and found != self._tuning.resting:  # The jet may move while no frame shows it.
                self._note(resting=found, curves=self._ranges.unconfirmed(self._tuning.curves))
            await self._services.feed.news(POLL_S)
        stay, seconds, has_cell = found
        self._note_light(stay, dark_place)
        self._index_rate = index_rate(stay, self._index_rate) if has_cell else 1.0
        if dark_place:
            nothing = Count(0.0, crystals_of(stay, self._index_rate).exposure * LONGEST_READING_S / seconds)
            return Reading(tuple(self._ranges.place(dark_place)), LONGEST_READING_S, math.inf, nothing)
        place, since_s = tuple(self._ranges.place(self._at)), self._since_move_s - seconds / 2
        return Reading(place, seconds, since_s, crystals_of(stay, self._index_rate), ring_of(stay.ring))

    async def _stay(self, span_s: float) -> tuple[Stay, float, bool] | str:
        """The next frames, their seconds and whether they have a cell. Or else why it rests, if it does."""
        runner, grid = self._runner, self._grid
        await runner.check()
        if not (here := runner.note_rest()):
            return "The setting has not settled."
        if not (shown := self._services.feed.held()) or shown.edge.stale:
            return "Results are stale."
        if here.has_cell and shown.figures.stale:
            return "Indexing is stale."
        slice_s = grid.slice_frames / self._rate_hz(here)
        first, end = (
            self._next[1] * (self._next[0] == here.number),
            runner.counted_frames // grid.slice_frames,
        )
        if end - first < max(round(span_s / slice_s), 1):
            is_idle = self._host.now() > self._read_s + NO_FRAMES_AFTER_S + max(self._gaps_s)
            return "No frames are being counted." * (is_idle and not self._tuning.resting)
        oldest = max(first, end - math.ceil(LONGEST_READING_S / slice_s))
        query, asked_s = StayQuery(here.number, oldest, end, shown.indexer), self._host.now()
        while True:
            try:
                stay = (await self._services.ask_ledger(query, StayAnswer)).stay
            except BeamloopError:
                return "The ledger does not answer."
            if is_readable(
                stay if here.has_cell else replace(stay, hits=0, sampled=0), self._host.now() - asked_s
            ):
                break
            await asyncio.sleep(POLL_S)
            await runner.check()
        self._next = here.number, end
        self._since_move_s += (end - first) * slice_s
        if stay.usable + stay.no_jet <= 0.05 * stay.captured:
            return NO_BEAM if stay.included > stay.captured / 2 else "Most frames are missing."
        if _is_dark(stay) and (self._tuning.lit or self._tuning.best) and not self._tuning.in_vacuum:
            return NO_BEAM
        return stay, (end - oldest) * slice_s, here.has_cell

    def _note_light(self, stay: Stay, dark_place: dict[str, float] | None) -> None:
        """`stay` is of the present place. It has just come back from `dark_place`, if there is one."""
        known = self._tuning
        if _is_dark(stay):
            if not known.lit and self._ranges.hold(self._at):
                self._note(dark=self._at)
            return
        if known.lit[-1:] != (self._at,):
            self._note(lit=(*known.lit[1 - LIT_PLACES :], self._at))
        if known.dark in (self._at, dark_place):
            self._note(dark={}, in_vacuum=known.dark == dark_place)
        elif dark_place and not known.in_vacuum:
            self._note(dark=dark_place)

    @property
    def _has_left_the_light(self) -> bool:
        """Whether a move may be what lost the beam. There is one peak, so a place between lit ones is lit too."""
        if not self._tuning.lit:
            return False
        *lit, here = (
            [*(it[knob] / (high - low) for knob, (low, high) in self._request.tune.items()), 1.0]
            for it in (*self._tuning.lit, self._at)
        )
        return bool(nnls(np.transpose(lit), np.array(here))[1] > 1e-6)

    @property
    def _may_move(self) -> bool:
        """One move of each minute is kept for the last. A reading that a pause has made old is no reason to move."""
        return self._moves_left > 0 and self._host.now() < self._read_s + NO_FRAMES_AFTER_S

    @property
    def _moves_left(self) -> int:
        recent = sum(move.seconds > self._runner.elapsed_s - 60 for move in self._tuning.moves)
        return self._request.moves_a_minute - 1 - recent

    async def _move(self, targets: dict[str, float]) -> bool:
        """Returns whether the knobs are at the targets afterwards."""
        runner, course = self._runner, self._runner.course
        await runner.check()
        if not (left := runner.note_rest()):
            return False
        changes = {
            k: it for k, it in targets.items() if not course.is_at(left.setting, left.setting | {k: it})
        }
        if changes:
            earlier = self._tuning.moves[1 - MAX_MOVES_A_MINUTE :]
            self._note(moves=(*earlier, TuneMove(round(runner.elapsed_s, 2), targets)))
            command, here = await runner.move_to({**changes})
            # It may have been held up, so its minute starts only now.
            self._note(moves=(*earlier, TuneMove(round(runner.elapsed_s, 2), targets)))
            if not course.is_at(here.setting, here.setting | targets):
                self._unmade_moves += command.id in course.moves
                if self._unmade_moves > MOST_UNMADE_MOVES:
                    raise Ended(
                        "failed", f"{self._unmade_moves} moves in a row left the knobs where they were."
                    )
                return False
            if here.cause == command.id and (way := course.epochs[-2]).run == here.run:
                self._gaps_s.append((here.first_frame - way.first_frame) / self._rate_hz(here))
            self._since_move_s, self._unmade_moves, self._counted = 0.0, 0, np.zeros(2)
        self._at = targets
        return True

    def _show(self, tracker: Tracker, reading: Reading) -> None:
        self._counted += reading.crystals
        if (moves := self._tuning.moves) and moves[-1].to == self._at:
            measured = round(float(self._counted[0] / self._counted[1]), 5)
            self._note(moves=(*moves[:-1], replace(moves[-1], measured=measured)))
        is_news = tracker.has_ended or tracker.phase != self._tuning.phase
        if tracker.has_peak and (is_news or self._host.now() > self._drawn_s + CURVES_EVERY_S):
            self._drawn_s = self._host.now()
            self._note(curves=self._ranges.curves(tracker.peak), uses_ring=tracker.peak.uses_ring)
        if not tracker.is_confirmed:
            self._note(curves=self._ranges.unconfirmed(self._tuning.curves))
        best = {} if tracker.home is None else self._ranges.setting(tracker.home)
        resting = "" if self._may_move else "It has made as many moves as it may in a minute."
        self._note(phase=tracker.phase, best=best, resting=resting)

    def _rate_hz(self, epoch: Epoch) -> float:
        return epoch.rate_hz or self._grid.rate_hz

    @property
    def _tuning(self) -> Tuning:
        return self._runner.trial.tuning or Tuning()

    def _note(self, **news: Any) -> None:
        tuning = replace(self._tuning, **news)
        msgspec.json.decode(msgspec.json.encode(tuning), type=Tuning)  # No process could read a stored NaN.
        self._runner.trial = replace(self._runner.trial, tuning=tuning)
