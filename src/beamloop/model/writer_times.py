"""What the writer of a value in the control store says about its own clock, so that readers can bound the value's age.

`ledger.counting.age_bound` explains how they do that without comparing two clocks.
"""

from collections.abc import Callable

import msgspec


class WriterTimes(msgspec.Struct, frozen=True):
    tenure: int  # Drawn at each takeover. Only times of one tenure are on the same clock.
    made_s: float  # The ages in the value were worked out at this time, or later.
    landed_version: int  # Of the latest value that the store has confirmed in this tenure.
    landed_s: float  # When that confirmation had arrived.


class WriterClock:
    """For one tenure. A store that has lost commits ends it, so what has landed stays."""

    def __init__(self, now: Callable[[], float], tenure: int) -> None:
        self._now, self._tenure = now, tenure
        self._landed: tuple[int, float] | None = None

    def times(self) -> WriterTimes | None:
        """Take them before the value's ages are worked out. None for the first value of a tenure."""
        return self._landed and WriterTimes(self._tenure, self._now(), *self._landed)

    def note_landed(self, version: int) -> None:
        self._landed = version, self._now()
