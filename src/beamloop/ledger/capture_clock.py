"""When each recent frame was captured, on the ledger's own monotonic clock.

It is built from the detector's counter as the watermarks bring it, so no two machines' clocks are ever compared.
Estimates err towards old: a reading is dated back by its declared lag, and by any stall before it arrived.
"""

from bisect import bisect_left, bisect_right
from typing import NamedTuple

from beamloop.model.epochs import Watermark

BEAT_S = 0.1  # A reading that arrives later than this after the last one may have been held up on its way.
MAX_READINGS = 20_000  # When full, the older half is forgotten, and their frames are dated by the frame rate.


class Place(NamedTuple):
    """A point in the order of all frames."""

    run: int
    frame: int


class CaptureClock:
    def __init__(self, rate_hz: float) -> None:
        self._rate_hz = rate_hz
        self._heard_at: float | None = None
        # For each value that the counter has shown: the earliest that it can have been read, and when that was known.
        self._places: list[Place] = []
        self._read_at: list[float] = []
        self._known_at: list[float] = []
        self._dated = False

    def hear(self, mark: Watermark, now: float, *, live: bool) -> None:
        """`live` is false for a watermark that may have lain in the store for any time."""
        place = Place(mark.run, mark.captured)
        sent_at = now if self._heard_at is None else min(now, self._heard_at + BEAT_S)
        self._heard_at = now
        if self._places and place <= self._places[-1]:
            return
        # The first reading only says that its frames are no younger than it. Only a rise dates a frame.
        self._dated = live and bool(self._places)
        self._places.append(place)
        self._read_at.append(sent_at - mark.lag_s)
        self._known_at.append(now)
        if len(self._places) > MAX_READINGS:
            for column in (self._places, self._read_at, self._known_at):
                del column[: MAX_READINGS // 2]

    def age_s(self, run: int, frame: int, now: float) -> float | None:
        """How long ago the frames up to `frame` had been captured. None if that is unknown."""
        if not self._dated:
            return None
        index = min(bisect_left(self._places, (run, frame)), len(self._places) - 1)
        after = self._places[index]
        behind_s = max(0, after.frame - frame) / self._rate_hz if after.run == run else 0.0
        if index:
            # The counter had not reached the frame at the reading before, however slowly it ran since.
            behind_s = min(behind_s, max(0.0, self._read_at[index] - self._read_at[index - 1]))
        return max(0.0, now - self._read_at[index] + behind_s)

    def captured_before(self, time: float) -> Place | None:
        """Every frame before this place was surely captured by then."""
        index = bisect_right(self._known_at, time)
        return self._places[index - 1] if index else None
