"""A detector and motors whose truth is a function of time. Readings are as old as the declared lags allow."""

import asyncio
import functools
import threading
import time
import uuid
from dataclasses import dataclass, field

import numpy as np

from audit.site import COUNTER_LAG_S, MOTORS, READBACK_LAG_S
from beamloop.control.instrument import KnobReading, Series
from beamloop.errors import Refused

_TRUTH = threading.RLock()


def _atomic(method):
    """The gateway has a thread of its own. Under one lock, no thread sees a time whose change is half made."""

    @functools.wraps(method)
    def locked(*args, **kwargs):
        with _TRUTH:
            return method(*args, **kwargs)

    return locked


@dataclass
class Arming:
    began: float
    first_frame: int
    rate_hz: float
    ended: float = np.inf
    run: int | None = None
    id: str = field(default_factory=lambda: uuid.uuid4().hex)
    # How the counter misses the end: it leaves it `unsaid`, counts `short`, or has `forgotten` the series.
    unseen_end: str | None = None
    last_read: float = np.inf
    # The frame numbers that the counter leaps over.
    gap_first: int = 0
    gap_size: int = 0

    def captured(self, at):
        count = self.first_frame + max(0, int((min(at, self.ended) - self.began) * self.rate_hz))
        return count + self.gap_size * (count > self.gap_first)

    def time_of(self, frame):
        if self.gap_size:
            frame = frame - np.clip(frame - self.gap_first, 0, self.gap_size)
        return self.began + (frame - self.first_frame + 1) / self.rate_hz

    def taken(self, first, end):
        """The ranges of these numbers that are frames."""
        return range(first, min(end, self.gap_first)), range(max(first, self.gap_first + self.gap_size), end)


class Counter:
    def __init__(self, rng, rate_hz, unseen_ends):
        self._rng, self._rate_hz, self._unseen_ends = rng, rate_hz, unseen_ends
        self._read_at = 0.0
        self.armings = []
        self.assignments = []

    @_atomic
    def arm(self):
        self.end()
        if self._unseen_ends and self.armings and (old := self.armings[-1]).run is not None:
            old.unseen_end = self._rng.choice(["unsaid", "short", "forgotten"])
            old.last_read = self._read_at if old.unseen_end == "short" else np.inf
        self.armings.append(Arming(time.monotonic(), self._rng.choice([0, 1, 70_000]), self._rate_hz))

    @_atomic
    def leap(self):
        """By ten minutes of frames and two more, and only once in a series."""
        arming = self.armings[-1]
        if not arming.gap_size:
            arming.gap_first = arming.captured(time.monotonic())
            arming.gap_size = max(140_000, round(720 * arming.rate_hz))

    @_atomic
    def end(self):
        if self.armings:
            self.armings[-1].ended = min(self.armings[-1].ended, time.monotonic())

    @_atomic
    def series(self):
        at = self._read_at = max(self._read_at, time.monotonic() - self._rng.uniform(0, 0.9 * COUNTER_LAG_S))
        return [
            Series(
                each.id,
                first_frame=each.first_frame,
                captured=each.captured(min(at, each.last_read)),
                run=each.run,
                ended=over and not each.unseen_end,
                may_grow=over and each.unseen_end == "short",
            )
            for each in self.armings
            for over in [each.ended <= at]
            if each.began <= at and not (over and each.unseen_end == "forgotten")
        ]

    @_atomic
    def assign(self, series_id, run):
        self.assignments.append((series_id, run))
        for arming in self.armings:
            if arming.id == series_id and arming.run is None:
                arming.run = run


@dataclass
class Move:
    """Of the knobs in `after`. Others may move at the same time."""

    began: float
    ended: float
    lag_s: float
    before: dict
    after: dict
    by_hand: bool = False
    swing: float = 0.0  # How far it strays on the way.

    def values(self, at):
        if at >= self.ended:
            return dict(self.after)
        share = (at - self.began) / (self.ended - self.began)
        astray = self.swing * min(share, 1 - share)
        return {knob: old + share * (self.after[knob] - old) + astray for knob, old in self.before.items()}


def positions(moves, at):
    values = {}
    for move in reversed(moves):
        if move.began <= at:
            values = move.values(at) | values
            if len(values) == len(MOTORS):
                break
    return values


class Motors:
    """Carries out whatever it is told, and records it."""

    def __init__(self, rng, lags_s, readings):
        self._rng, self._lags_s, self._readings = rng, lags_s, readings
        self._read_at = {}
        start = dict.fromkeys(MOTORS, 0.0)
        self.moves = [Move(-2.0, -1.0, 0.0, start, start)]
        self.told, self.answers = [], []
        self.ordered = asyncio.Event()  # Of the gateway's loop.
        # What becomes of orders, if not left to chance: `refused`, `stuck` at the start, or a `stall` half way.
        # Motors that `coast` run on after a stop, and `exact` ones never stall.
        self.fate = None

    @_atomic
    def values(self, at):
        return positions(self.moves, at)

    @_atomic
    def effect(self, function, at):
        return function(self.moves, at)

    def _as_of(self, part):
        at = time.monotonic() - self._rng.uniform(0, 0.9 * READBACK_LAG_S)
        if self._readings != "unordered":
            at = self._read_at[part] = max(at, self._read_at.get(part, 0.0))
        return at

    @_atomic
    def read(self):
        at = self._as_of("motion")
        values_at = self._as_of("values") if self._readings == "ragged" else at
        moves = [move for move in self.moves if move.began <= at]
        rest_t = max(move.ended for move in moves)
        stamps = {knob: str(move.began) for move in moves for knob in move.after}
        self.answers.append({"t": time.monotonic(), "moving": at < rest_t})
        return KnobReading(self.values(values_at), at < rest_t, stamp="", stamps=stamps)

    @_atomic
    def move(self, command_id, targets):
        self.told.append({"t": time.monotonic(), "id": command_id, "targets": dict(targets)})
        self.ordered.set()
        if self.fate == "refused":
            raise Refused("An interlock is open.")
        there = targets.items() <= self.values(time.monotonic()).items()
        if (there or self.fate == "stuck") and not self._moving(targets):
            return
        move = self._travel(targets, self._rng.choice([0.005, 0.1, 0.3, 0.8]))
        if (self._rng.random() < 0.1 and self.fate != "exact") or self.fate == "stall":
            move.after = move.values((move.began + move.ended) / 2)

    @_atomic
    def stop(self, command_id):
        self.told.append({"t": time.monotonic(), "id": command_id, "targets": None})
        self.ordered.set()
        if self.fate != "coast":
            self._halt(MOTORS, time.monotonic())

    @_atomic
    def turn_by_hand(self):
        """Half of the turns are a short nudge that ends where it began, which only the stamp gives away."""
        if not self._moving(MOTORS):
            self.touch(self._rng.choice(MOTORS), self._rng.choice(["nudge", "turn"]), 0.02)

    @_atomic
    def touch(self, knob, how, seconds):
        """A `turn` ends elsewhere. A `swing` comes back, and a `nudge` shows in no readback at all."""
        if not self._moving([knob]):
            target = self._rng.uniform(-99, 99) if how == "turn" else self.values(time.monotonic())[knob]
            move = self._travel({knob: target}, seconds)
            move.by_hand, move.swing = True, 50.0 * (how == "swing")

    def _moving(self, knobs):
        now = time.monotonic()
        return [move for move in self.moves if now < move.ended and move.after.keys() & set(knobs)]

    def _halt(self, knobs, now):
        for move in self._moving(knobs):
            move.after, move.ended, move.swing = move.values(now), now, 0.0

    def _travel(self, targets, seconds):
        now = time.monotonic()
        self._halt(targets, now)
        before = {knob: self.values(now)[knob] for knob in targets}
        lag_s = max(self._lags_s[knob] for knob in targets)
        self.moves.append(Move(now, now + seconds, lag_s, before, dict(targets)))
        return self.moves[-1]
