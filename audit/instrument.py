"""A detector and motors whose truth is a function of time. Readings are as old as the declared lags allow."""

import time
import uuid
from dataclasses import dataclass, field

import numpy as np

from audit.site import COUNTER_LAG_S, KNOB_LAG_S, READBACK_LAG_S
from beamloop.control.instrument import KnobReading, Series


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

    def captured(self, at):
        return self.first_frame + max(0, int((min(at, self.ended) - self.began) * self.rate_hz))

    def time_of(self, frame):
        return self.began + (frame - self.first_frame + 1) / self.rate_hz


class Counter:
    def __init__(self, rng, rate_hz, unseen_ends):
        self._rng, self._rate_hz, self._unseen_ends = rng, rate_hz, unseen_ends
        self._read_at = 0.0
        self.armings = []
        self.assignments = []

    def arm(self):
        self.end()
        if self._unseen_ends and self.armings and (old := self.armings[-1]).run is not None:
            old.unseen_end = self._rng.choice(["unsaid", "short", "forgotten"])
            old.last_read = self._read_at if old.unseen_end == "short" else np.inf
        self.armings.append(Arming(time.monotonic(), self._rng.choice([0, 1, 70_000]), self._rate_hz))

    def end(self):
        if self.armings:
            self.armings[-1].ended = min(self.armings[-1].ended, time.monotonic())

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

    def assign(self, series_id, run):
        self.assignments.append((series_id, run))
        for arming in self.armings:
            if arming.id == series_id and arming.run is None:
                arming.run = run


@dataclass
class Move:
    began: float
    ended: float
    lag_s: float
    before: dict
    after: dict
    by_hand: bool = False
    # It began before two readings had shown the move before it at rest.
    crowded: bool = False

    def values(self, at):
        if at >= self.ended:
            return dict(self.after)
        share = (at - self.began) / (self.ended - self.began)
        return {knob: value + share * (self.after[knob] - value) for knob, value in self.before.items()}


class Motors:
    """Carries out whatever it is told, and records it."""

    def __init__(self, rng):
        self._rng = rng
        self._read_at = 0.0
        start = dict.fromkeys(KNOB_LAG_S, 0.0)
        self.moves = [Move(-2.0, -1.0, 0.0, start, start)]
        self.told = []
        self.restarts = 0
        self._rests_read = 0

    def _latest(self, at):
        return next(move for move in reversed(self.moves) if move.began <= at)

    def values(self, at):
        return self._latest(at).values(at)

    def read(self):
        at = self._read_at = max(self._read_at, time.monotonic() - self._rng.uniform(0, 0.9 * READBACK_LAG_S))
        move = self._latest(at)
        self._rests_read += at >= self.moves[-1].ended
        stamp, lag_s = f"{self.restarts} {move.began}", max(0.0, self._hidden_until(at) - move.ended)
        return KnobReading(move.values(at), at < move.ended, stamp=stamp, lag_s=lag_s)

    def _hidden_until(self, at):
        """The end of the lag of any nudge that another move hides. The manual asks to announce no other."""
        moves = [move for move in self.moves if move.began <= at]
        ends = [
            move.ended + move.lag_s
            for move, later in zip(moves, [*moves[1:], moves[-1]], strict=True)
            if move.by_hand and move.before == move.after and (move.crowded or later.crowded)
        ]
        return max(ends, default=-np.inf)

    def move(self, command_id, targets):
        self.told.append({"t": time.monotonic(), "id": command_id, "targets": dict(targets)})
        self._travel(targets, self._rng.choice([0.005, 0.1, 0.3, 0.8]))
        if self._rng.random() < 0.1:
            stalled = self.moves[-1]
            stalled.after = stalled.values((stalled.began + stalled.ended) / 2)

    def stop(self, command_id):
        self.told.append({"t": time.monotonic(), "id": command_id, "targets": None})
        self._halt(time.monotonic())

    def turn_by_hand(self):
        """Half of the turns are a short nudge that ends where it began, which only the stamp gives away."""
        now = time.monotonic()
        if now > self.moves[-1].ended:
            knob, nudge = self._rng.choice(list(KNOB_LAG_S)), self._rng.random() < 0.5
            self._travel({knob: self.values(now)[knob] if nudge else self._rng.uniform(-99, 99)}, 0.02)
            self.moves[-1].by_hand = True

    def _halt(self, now):
        move = self.moves[-1]
        if now < move.ended:
            move.after, move.ended = move.values(now), now

    def _travel(self, targets, seconds):
        now = time.monotonic()
        self._halt(now)
        before = self.values(now)
        lag_s = max(KNOB_LAG_S[knob] for knob in targets)
        crowded, self._rests_read = self._rests_read < 2, 0
        self.moves.append(Move(now, now + seconds, lag_s, before, before | dict(targets), crowded=crowded))
