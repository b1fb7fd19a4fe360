"""The rests that the knobs come to during one transition, and when each counts as settled. Pure.

- A knob's lag runs from the first rest after it was last seen to change. Moving another knob does not start it again.
- A new stamp that neither a command nor a readback explains may be any motor's, so all their lags start again.
- A commanded move that rests short of its target may only be pausing, so that rest must last `STALL_QUIET_S`.
- All other rests share `QUIET_S`. So however often a person stops and starts, few settled frames are given away.
"""

from typing import NamedTuple

from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import Span, differing, unmoved
from beamloop.control.instrument import KnobReading, Setting

STALL_QUIET_S = 0.25
QUIET_S = 0.08


class Rest(NamedTuple):
    reading: KnobReading
    since: float


class Rests:
    """`readback` and `stamp` are those of the last steady epoch."""

    def __init__(self, config: InstrumentConfig, readback: Setting, stamp: str) -> None:
        self.current: Rest | None = None
        self._config = config
        self._last: Rest | None = None
        self._readback = readback
        self._lag_from: dict[str, float | None] = {}  # None: from the next rest.
        self._announced_until = float("-inf")  # The end of the lags that the instrument itself has given.
        self._quiet_left_s = QUIET_S
        self._seen_at: float | None = None
        self._stamps = {stamp}
        # One for each target, and one after each pause. Below 0, motions are no longer the command's own.
        self._starts_left = 0
        self._steady = readback, stamp
        self._untouched = False
        self._motors = {name for name, knob in config.knobs.items() if not knob.manual}
        self._still = readback, stamp  # The latest reading in which nothing moved, trusted or not.
        self._explained = False  # Some motor is known to have moved since then, or may still do so.

    def rule_out_motion(self) -> None:
        """The transition is the counter's doing. No lag applies for as long as every reading agrees."""
        self._untouched = True

    def expect(self, knobs: list[str]) -> None:
        """These knobs are about to move, or may have moved unseen."""
        self._lag_from |= dict.fromkeys(knobs)
        self._explained |= not self._motors.isdisjoint(knobs)
        self._starts_left, self.current, self._untouched = len(knobs), None, False

    def lose_sight(self) -> None:
        self._lag_from, self.current, self._untouched = dict.fromkeys(self._lag_from), None, False

    def see(self, reading: KnobReading, targets: Setting, now: float, *, trusted: bool) -> None:
        """Only a `trusted` reading can show a rest."""
        unseen_s, self._seen_at = 0.0 if self._seen_at is None else now - self._seen_at, now
        self._untouched &= unmoved(self._config, reading, *self._steady)
        self._lag_from |= dict.fromkeys(differing(self._config, self._readback, reading.values))
        self._account_for(reading, targets)
        if self._starts_left >= 0 and reading.stamp not in self._stamps:
            self._stamps.add(reading.stamp)
            self._starts_left -= 1
        if reading.moving or not trusted:
            self.current = None
            return
        # Neither a late reading nor a stop that finds everything at rest starts the lags again.
        same = self._last
        if same and unmoved(self._config, reading, same.reading.values, same.reading.stamp):
            rest = Rest(replace(same.reading, tentative=reading.tentative), same.since)
        else:
            rest = Rest(reading, now)
            self._begin(rest)
        if self._arrived(rest, targets):
            self._starts_left = -1
        # A rest began before its first reading, and outlasts its last. Many short ones would add up unnoticed.
        self._quiet_left_s -= unseen_s
        self._lag_from = {name: rest.since if it is None else it for name, it in self._lag_from.items()}
        self.current = self._last = rest

    def effective_at(self, rest: Rest) -> float:
        """When the beam sees this rest. If no knob is known to have changed, any may have."""
        if self._untouched:
            return rest.since
        knobs, lag_from = self._config.knobs, self._lag_from or dict.fromkeys(self._config.knobs)
        ends = (
            (rest.since if began is None else began) + knobs[name].lag_s
            for name, began in lag_from.items()
            if name in knobs
        )
        return max(rest.since, self._announced_until, *ends)

    def settled(self, rest: Rest, targets: Setting, span: Span) -> bool:
        if rest.reading.tentative:
            return False
        if not self._config.knobs or self._arrived(rest, targets):
            return True
        if targets and self._starts_left >= 0:
            return span.sent - rest.since >= STALL_QUIET_S
        return self._quiet_left_s <= 0

    def _arrived(self, rest: Rest, targets: Setting) -> bool:
        return bool(targets) and not differing(self._config, targets, rest.reading.values)

    def _account_for(self, reading: KnobReading, targets: Setting) -> None:
        values, stamp = self._still
        self._explained |= not self._motors.isdisjoint(differing(self._config, values, reading.values))
        if not reading.moving:
            if reading.stamp != stamp and not self._explained:
                self._lag_from |= dict.fromkeys(sorted(self._motors))
            # A command explains one stamp. A motor that goes on after a pause shows that in its readback.
            yet_to_start = self._explained and reading.stamp == stamp and not self._motors.isdisjoint(targets)
            self._explained = reading.tentative or yet_to_start
            self._still = reading.values, reading.stamp

    def _begin(self, rest: Rest) -> None:
        stamp_before = self._last.reading.stamp if self._last else self._steady[1]
        if self._last is None or self._last.reading.stamp != rest.reading.stamp:
            self._starts_left += self._starts_left >= 0
            if None not in self._lag_from.values():  # Something left and came back.
                self._lag_from = dict.fromkeys(self._lag_from)
        self._readback = rest.reading.values
        changed = any(self._lag_from.get(name, 0) is None for name in self._config.knobs)
        if changed or rest.reading.stamp != stamp_before:  # Otherwise its lag is that of an earlier move.
            self._announced_until = max(self._announced_until, rest.since + rest.reading.lag_s)
