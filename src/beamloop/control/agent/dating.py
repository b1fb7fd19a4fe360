"""Gives frames their clock times, from the detector's counter and its rate."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from beamloop.control.instrument import Series
from beamloop.model.clock_time import FrameTimes, unix_time_of
from beamloop.model.epochs import Epoch

MAX_ERROR_S = 2.0  # Longer than the gap between two pulse trains.
SINCE_LEAP_S = 60.0
MAX_TIMES = 512  # In one epoch, since every result carries them. Until it is ended, the newest is replaced.


class Ended(NamedTuple):
    """How long ago a series took its newest frame."""

    least_s: float
    most_s: float


RUNNING = Ended(0.0, 0.0)


def when_ended(series: Series, listed: Sequence[Series], unread_s: float, rate_hz: float) -> Ended:
    """One that is over has ended since the counter was last read, and before the frames of all later ones."""
    later = listed[listed.index(series) + 1 :]
    if not (later or series.ended):
        return RUNNING
    return Ended(min(sum(it.captured - it.first_frame for it in later) / rate_hz, unread_s), unread_s)


class Dating:
    """Reads the wall clock for the epoch map. `captured` is always the counter's newest reading."""

    def __init__(self, unix_time: Callable[[], float], rate_hz: float) -> None:
        self.unix_time = unix_time
        self._rate_hz = rate_hz

    def starting_at(self, frame: int, captured: int, ago_s: float = 0.0) -> FrameTimes:
        return ((frame, round(self.unix_time() - ago_s - (captured - frame) / self._rate_hz, 3)),)

    def taking_over(self, before: Epoch | None, frame: int, captured: int) -> FrameTimes:
        """`before` is the open epoch. It has dated the frames that are counted, and that count may be old."""
        fresh = self.starting_at(frame, captured)
        known = self._from(before, frame) if before and frame < captured else ()
        return known if known and abs(known[0][1] - fresh[0][1]) > MAX_ERROR_S else fresh

    def age_s(self, epoch: Epoch, frame: int) -> float:
        """How long ago the counter stood at this frame. Infinite for an epoch that was stored without clock times."""
        unix_s = unix_time_of(epoch.frame_times, frame, self._rate_hz)
        return math.inf if unix_s is None else max(self.unix_time() - unix_s, 0.0)

    def after_leap(self, epoch: Epoch, captured: int) -> FrameTimes:
        """The numbers just below the counter are of frames that were taken a moment ago."""
        frame = max(epoch.first_frame + 1, captured - round(SINCE_LEAP_S * self._rate_hz))
        return epoch.frame_times[:1] + self.starting_at(frame, captured)

    def corrected(
        self, epoch: Epoch, captured_before: int, captured: int, ended: Ended = RUNNING
    ) -> FrameTimes:
        """The epoch's times, with one more if the newest frames cannot have come when the others foretold."""
        expected_s = unix_time_of(epoch.frame_times, captured, self._rate_hz)
        if expected_s is None:
            return self.starting_at(epoch.first_frame, captured)
        if ended.least_s - MAX_ERROR_S <= self.unix_time() - expected_s <= ended.most_s + MAX_ERROR_S:
            return epoch.frame_times
        frame = max(captured_before, epoch.first_frame)
        earlier = tuple(pair for pair in epoch.frame_times if pair[0] < frame)
        return earlier[: MAX_TIMES - 1] + self.starting_at(frame, captured, ended.least_s)

    def overflow(self, epoch: Epoch, frame: int) -> FrameTimes:
        """If the epoch's times are full, those of an epoch that takes over at `frame`, provided that they are fewer."""
        times = self._from(epoch, frame)
        return times if len(times) < MAX_TIMES <= len(epoch.frame_times) else ()

    def _from(self, epoch: Epoch, frame: int) -> FrameTimes:
        unix_s = unix_time_of(epoch.frame_times, frame, self._rate_hz)
        later = (pair for pair in epoch.frame_times if pair[0] > frame)
        return () if unix_s is None else ((frame, round(unix_s, 3)), *later)
