"""Which of a gateway's knobs may have moved, and so when the beam has seen all of their motion. Pure.

One stamp covers all the knobs, so a knob is suspect once its readback changes or it is ordered to move. The next rest
starts the lag of every suspect and clears them. An order explains one new stamp, and so does each other knob that is
seen to move, and each that is seen to turn back. Any further stamp may be any knob's.
"""

import math
from collections.abc import Collection, Iterable

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import Span, differing
from beamloop.control.instrument import KnobReading, Setting

# Between readings. A gateway answers for motions that lie closer together, so no pause can hide one.
LONGEST_GAP_S = 0.1


class GatewayLags:
    """`readback` and `stamp` are of a rest that the beam has seen."""

    def __init__(self, config: InstrumentConfig, readback: Setting, stamp: str) -> None:
        self.end = -math.inf
        self._config = config
        self._rest = KnobReading(readback, moving=False, stamp=stamp)
        self._suspects: dict[str, float] = {}  # With the latest time of the evidence.
        self._ordered: set[str] = set()  # Those of the suspects that an order names.
        self._stamps: set[str] = set()  # The new ones since the last rest.
        self._furthest: dict[str, float] = {}  # How far each knob has been from there.
        self._left: dict[str, float] = {}  # The stamps of earlier rests, and when each was left.
        self.stamp, self._read_from = stamp, -math.inf  # Of the latest reading.

    def order(self, knobs: Collection[str], now: float) -> None:
        self._ordered = set(knobs)
        self.suspect(knobs, now)

    def suspect(self, knobs: Iterable[str], now: float) -> None:
        self._suspects |= dict.fromkeys(knobs, now)

    def see(self, reading: KnobReading, span: Span) -> None:
        now, new_stamp = span.received, reading.stamp != self._rest.stamp
        # The gateway's own times leave out the way there and back. They fall if it is restarted on another clock.
        began, ended = reading.read_between or span
        if reading.stamp != self.stamp and not 0 <= ended - self._read_from <= LONGEST_GAP_S:
            self.suspect(reading.values, now)
        self.stamp, self._read_from = reading.stamp, began
        self._left = self._still_shown(self._left, span)
        if new_stamp and reading.stamp in self._left:  # Lagging readings overtake each other.
            if not reading.moving:
                self._rest_at(reading, now)
            return
        if reading.moving and not new_stamp:  # A late reading, or nothing has started yet.
            return
        changed = differing(self._config, reading.values, self._rest.values)
        self.suspect(changed, now)
        if new_stamp:
            self._stamps.add(reading.stamp)
        for name in changed:
            self._furthest[name] = max(self._furthest.get(name, 0.0), self._way(name, reading))
        if new_stamp or changed:
            self.end = max(self.end, now + reading.lag_s)
            if not reading.moving:
                explained = self._suspects and len(self._stamps) <= self._starts(reading)
                moved = self._suspects if explained else dict.fromkeys(reading.values, now)
                self.end = max([self.end, *(now + self._config.knobs[name].lag_s for name in moved)])
                self._suspects = moved if reading.tentative else {}
                self._ordered &= self._suspects.keys()
                self._rest_at(reading, now)
        elif not reading.tentative:
            self._suspects = self._still_shown(self._suspects, span)

    def _rest_at(self, reading: KnobReading, now: float) -> None:
        self._left[self._rest.stamp] = now
        self._rest, self._stamps, self._furthest = reading, set(), {}

    def _starts(self, rest: KnobReading) -> int:
        """How many motions are known to have begun since the rest before this one."""
        suspects, knobs = self._suspects.keys(), self._config.knobs
        turns = sum(
            far > self._way(name, rest) + knobs[name].tolerance for name, far in self._furthest.items()
        )
        return len(suspects - self._ordered) + bool(suspects & self._ordered) + turns

    def _way(self, name: str, reading: KnobReading) -> float:
        """How far from the last rest."""
        here, there = reading.values[name], self._rest.values.get(name, "")
        return 0.0 if isinstance(here, str) or isinstance(there, str) else abs(here - there)

    def _still_shown(self, times: dict[str, float], span: Span) -> dict[str, float]:
        """Those of the times that a reading may be older than."""
        return {key: at for key, at in times.items() if at > span.sent - self._config.readback_lag_s}
