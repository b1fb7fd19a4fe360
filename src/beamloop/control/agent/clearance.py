"""Whether an accepted move may be sent to the motors. Pure.

Somebody may turn a knob while a move waits: for the store, for a silent gateway, or for the next agent. So each try
needs a reading of its own, which shows every knob at rest where the move's epoch had it, or at the move's target.
A successor need not know whether the move was sent before. If a knob is elsewhere, it must not be sent either way.
"""

import math
from collections.abc import Collection

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import Span, differing
from beamloop.control.instrument import KnobReading, Setting

# A reading that is older by either measure is from before a pause of the agent.
RECEIVED_WITHIN_S, ASKED_WITHIN_S = 0.2, 2.0


class Clearance:
    """Holds the newest reading, if it shows the knobs at rest."""

    def __init__(self, config: InstrumentConfig) -> None:
        self._config = config
        self._from = -math.inf
        self._rest: tuple[Setting, Span] | None = None

    def require_reading_from(self, time: float) -> None:
        """Readings that were asked for earlier clear no move."""
        self._from = max(self._from, time)

    def see(self, reading: KnobReading | None, span: Span) -> None:
        """`reading` is None if the knobs have not answered."""
        self._rest = (reading.values, span) if reading and not reading.moving else None

    def displaced(
        self, before: Setting, targets: Setting, departed: Collection[str], now: float
    ) -> list[str] | None:
        """The knobs that have left their place `before` and are not at their target. None while no reading can tell.

        `departed` are the knobs that were seen elsewhere. If one of them is back, somebody has turned it back.
        """
        if self._rest is None:
            return None
        values, span = self._rest
        if span.sent < max(self._from, now - ASKED_WITHIN_S) or span.received < now - RECEIVED_WITHIN_S:
            return None
        moved = {*differing(self._config, before, values), *departed}
        elsewhere = differing(self._config, before | targets, values)
        return [knob for knob in self._config.knobs if knob in moved and knob in elsewhere]

    def rest_on_the_way(self, knobs: list[str], before: Setting, targets: Setting) -> bool:
        """Whether each of these knobs rests between `before` and its target, as after a move that has stalled."""
        values = self._rest[0] if self._rest else {}
        return all(_is_between(before.get(knob), values.get(knob), targets.get(knob)) for knob in knobs)


def _is_between(start: float | str | None, value: float | str | None, end: float | str | None) -> bool:
    if isinstance(start, str | None) or isinstance(value, str | None) or isinstance(end, str | None):
        return False
    return min(start, end) < value < max(start, end)
