"""The rests that the knobs come to during one transition, and when each counts as settled. Pure.

- The beam sees a rest once the lags have passed, of the knobs that moved and of those that were told to.
- A commanded move that rests short of its target may only be pausing, so that rest must last `STALL_QUIET_S`.
- All other rests share `QUIET_S`. So however often a person stops and starts, few settled frames are given away.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import Span, differing, unmoved
from beamloop.control.instrument import KnobReading, Setting

STALL_QUIET_S = 0.25
QUIET_S = 0.08
UNDECLARED_LAG_S = 60.0  # After somebody has turned a knob that should have a `lag_s`, and has none.


class Rest(NamedTuple):
    reading: KnobReading
    since: float


class SettleDetector:
    """`stamp` is that of the last steady epoch."""

    def __init__(self, config: InstrumentConfig, stamp: str) -> None:
        self.current: Rest | None = None
        self._config = config
        self._last: Rest | None = None
        self._lags_end = -math.inf
        self._lag_due_s = -math.inf  # It runs from the next rest.
        self._quiet_left_s = QUIET_S
        self._seen_at: float | None = None
        self._stamps = {stamp}
        # One for each target, and one after each pause. Below 0, motions are no longer the command's own.
        self._starts_left = 0

    def expect(self, knobs: Collection[str]) -> None:
        """Note that these knobs are about to move, or may have moved unseen."""
        self.wait_for(knobs)
        self._starts_left, self.current = len(knobs), None

    def wait_for(self, knobs: Collection[str]) -> None:
        lags_s = [knob.declared_lag_s for name, knob in self._config.knobs.items() if name in knobs]
        self._lag_due_s = max([self._lag_due_s, *lags_s])

    def wait_for_undeclared(self, before: Setting, values: Setting) -> None:
        """The agent moves no knob that lacks its lag, but a person may. The next rest then waits a cautious time.

        `before` is the readback of the last steady epoch, and `values` is the latest one.
        """
        turned = differing(self._config, self._last.reading.values if self._last else before, values)
        if any(name in turned for name in self._config.knobs_lacking_a_lag):
            self._lag_due_s = max(self._lag_due_s, UNDECLARED_LAG_S)

    def see(
        self, reading: KnobReading, lags_end: float, targets: Setting, now: float, *, trusted: bool
    ) -> None:
        """Only a `trusted` reading can show a rest."""
        unseen_s, self._seen_at = 0.0 if self._seen_at is None else now - self._seen_at, now
        if self._starts_left >= 0 and reading.stamp not in self._stamps:
            self._stamps.add(reading.stamp)
            self._starts_left -= 1
        if reading.moving or not trusted:
            self.current = None
            return
        # Neither a late reading nor a stop that finds everything at rest begins another rest.
        last = self._last
        if last and unmoved(self._config, reading, last.reading.values, last.reading.stamp):
            rest = Rest(replace(last.reading, tentative=reading.tentative), last.since)
        else:
            rest = Rest(reading, now)
            if self._starts_left >= 0 and (last is None or last.reading.stamp != reading.stamp):
                self._starts_left += 1
        if self._arrived(rest, targets):
            self._starts_left = -1
        # A rest began before its first reading, and outlasts its last. Many short ones would add up unnoticed.
        self._quiet_left_s -= unseen_s
        self._lags_end = max(self._lags_end, lags_end, now + self._lag_due_s)
        self._lag_due_s = -math.inf
        self.current = self._last = rest

    def effective_at(self, rest: Rest) -> float:
        """When the beam sees this rest."""
        return max(rest.since, self._lags_end)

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
