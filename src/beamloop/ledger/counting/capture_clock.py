"""When each recent frame was captured, on the ledger's own monotonic clock.

It is built from the detector's counter as the watermarks bring it, so no two machines' clocks are ever compared.
A frame was captured after the last reading that had not reached it, and before the first that had arrived. Ages use
the first bound and so are never too low; expiry uses the second and so is never too early. Neither assumes a rate.
"""

import math
from bisect import bisect_left, bisect_right
from typing import NamedTuple

from beamloop.ledger.counting.age_bound import AgeBound
from beamloop.model.epochs import Watermark

MAX_READINGS = 20_000  # When full, the older half is forgotten, and the age of their frames is unknown.


class Place(NamedTuple):
    """A point in the order of all frames."""

    run: int
    frame: int


class CaptureClock:
    def __init__(self) -> None:
        self.bound = AgeBound()  # To be told of plain reads of the watermark, by its beat.
        self._beat = -1
        # For each value of the counter: a time at which it had not been passed, and when it was first heard.
        self._places: list[Place] = []
        self._not_passed_at: list[float] = []
        self._heard_at: list[float] = []

    def hear(self, mark: Watermark, now: float) -> None:
        if mark.beat == self._beat:
            return
        self._beat, sent_after = mark.beat, self.bound.computed_after_s(mark.beat, mark.times, now)
        as_of = -math.inf if sent_after is None else sent_after - mark.lag_s
        self.note(Place(mark.run, mark.captured), as_of, now, mark.late_below, mark.late_s)

    @property
    def newest(self) -> Place:
        """The highest reading."""
        return self._places[-1] if self._places else Place(-1, 0)

    def note(self, place: Place, as_of: float, now: float, late_below: int, late_s: float) -> None:
        """A reading, which the counter had not passed at `as_of`. For the last two, see `Series`."""
        if not self._places or place > self._places[-1]:
            if self._places and late_below and self._places[-1] < (place.run, late_below):
                # The readings before missed these frames.
                self._not_passed_at[-1] = min(self._not_passed_at[-1], as_of - late_s)
            self._places.append(place)
            self._not_passed_at.append(self._not_passed_at[-1] if self._not_passed_at else -math.inf)
            self._heard_at.append(now)
        self._not_passed_at[-1] = max(self._not_passed_at[-1], as_of)
        if len(self._places) > MAX_READINGS:
            for column in (self._places, self._not_passed_at, self._heard_at):
                del column[: MAX_READINGS // 2]

    def age_s(self, run: int, end_frame: int, now: float) -> float:
        """The most that the frame before `end_frame` can have aged. Infinite if nothing is known."""
        index = bisect_left(self._places, (run, end_frame))
        return now - self._not_passed_at[index - 1] if index else math.inf

    def captured_before(self, time: float) -> Place | None:
        """Every frame before this place was surely captured by then."""
        index = bisect_right(self._heard_at, time)
        return self._places[index - 1] if index else None
