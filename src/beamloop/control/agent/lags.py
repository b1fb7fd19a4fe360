"""Which of a gateway's knobs have moved, and so when the beam has seen all of their motion. Pure."""

import math

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import Span, differing
from beamloop.control.instrument import KnobReading, Setting


class GatewayLags:
    """Follows a gateway's readings. By the time `end`, the beam has seen every motion that they show to be over.

    A knob has moved if its stamp or its readback differs from that of the last rest. Knobs without a stamp of their own
    share one, so all of them may have moved when it changes. The next rest starts the lags of those that have moved.
    """

    def __init__(self, config: InstrumentConfig, readback: Setting, stamp: str) -> None:
        """`readback` and `stamp` are of a rest that the beam has seen."""
        self.end = -math.inf
        self._config = config
        self._rest = KnobReading(readback, moving=False, stamp=stamp)
        self._moved: set[str] = set()  # Since that rest.
        self._left: dict[str, float] = {}  # The stamps of recent rests, and when each was left.

    def see(self, reading: KnobReading, span: Span) -> None:
        """`reading` is a result of `checked_reading`."""
        now, moved = span.received, self._moved_since_rest(reading)
        self._moved.update(moved)
        self._left = {it: at for it, at in self._left.items() if at > span.sent - self._config.readback_lag_s}
        # A late reading repeats the lag that was announced for an earlier move.
        if moved and reading.stamp not in self._left:
            self.end = max(self.end, now + reading.lag_s)
        if not reading.moving and (self._moved or reading.stamps != self._rest.stamps):
            self.end = max(
                [self.end, *(now + self._config.knobs[name].declared_lag_s for name in self._moved)]
            )
            if reading.stamp != self._rest.stamp:
                self._left[self._rest.stamp] = now
            self._rest, self._moved = reading, set()

    def _moved_since_rest(self, reading: KnobReading) -> list[str]:
        """A new stamp that no knob accounts for may be any knob's."""
        rest, stamped = self._rest, []
        if reading.stamp != rest.stamp:
            changed = [name for name, stamp in reading.stamps.items() if stamp != rest.stamps.get(name)]
            stamped = changed or list(reading.values)
        return stamped + differing(self._config, reading.values, rest.values)
