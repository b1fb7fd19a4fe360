"""Decides whether the open epoch takes a newly measured frame rate. Pure: counts and their times go in.

An epoch has one rate, from which its duration and its frames' clock times follow. So a new rate must fit the whole
epoch, not only the stretch on which it was measured, and must leave every frame's clock time right.
"""

from msgspec.structs import replace

from beamloop.control.agent.counter.frame_rate import FrameRate
from beamloop.control.agent.counter.train_gaps import PAUSE_S
from beamloop.model.clock_time import FrameTimes
from beamloop.model.epochs import Epoch

_SAMPLE_EVERY_S = 0.25
_MOST_SAMPLES = 1 << 14  # About an hour of frames. After that the epoch keeps its rate.
_SAMPLE_ERROR_S = 1.5  # A sample whose clock time would be further off is added to the epoch's times.
_MOST_MISFIT = 0.1  # Of the epoch's duration, besides `PAUSE_S`.


class EpochRate:
    """The rises of the counter since one epoch began."""

    def __init__(self, most_times: int, frames: int = 0, seconds: float = 0.0) -> None:
        """The epoch may have up to `most_times` clock times. It has had `frames` already, in `seconds`."""
        self._most_times = most_times
        self._frames, self._seconds = frames, seconds  # Without pauses.
        self._last: tuple[int, float] | None = None
        self._samples: list[tuple[int, float]] = []  # Frames and their Unix times.
        self._is_final = False

    def note(self, captured: int, unix_s: float, longest_gap_s: float) -> None:
        """The counter rose to `captured` at this time. A wait of over `longest_gap_s` for that was a pause."""
        if self._is_final:
            return
        last, self._last = self._last, (captured - 1, round(unix_s, 3))
        if last and abs(unix_s - last[1]) <= longest_gap_s:
            self._frames += self._last[0] - last[0]
            self._seconds += unix_s - last[1]
        if last and abs(unix_s - last[1]) >= _SAMPLE_EVERY_S and last != self._samples[-1]:
            self._samples.append(last)  # The end of a burst.
        if not last or abs(unix_s - self._samples[-1][1]) >= _SAMPLE_EVERY_S:
            self._samples.append(self._last)
        self._is_final = len(self._samples) >= _MOST_SAMPLES

    def applied(self, epoch: Epoch, rate: FrameRate) -> Epoch:
        """The epoch, with the rate in force if that gives about its true duration, and a truer one than its own."""
        if self._is_final or rate.measured_hz == epoch.rate_hz:
            return epoch
        own_misfit_s = self._misfit_s(epoch.rate_hz or rate.declared_hz)
        if self._misfit_s(rate.hz) > min(own_misfit_s, PAUSE_S + _MOST_MISFIT * self._seconds):
            return epoch
        times = self._times_at(rate.hz, epoch.frame_times)
        self._is_final = len(times) >= self._most_times
        return epoch if self._is_final else replace(epoch, rate_hz=rate.measured_hz, frame_times=times)

    def _misfit_s(self, rate_hz: float) -> float:
        return abs(self._frames / rate_hz - self._seconds)

    def _times_at(self, rate_hz: float, known: FrameTimes) -> FrameTimes:
        """The known times, and as many of the samples as this rate needs."""
        kept, times, undated = dict(known), list[tuple[int, float]](), 0
        for frame, unix_s in sorted((dict(self._samples) | kept).items()):
            if not times or frame in kept:
                times.append((frame, unix_s))
            elif abs(unix_s - times[-1][1] - (frame - times[-1][0]) / rate_hz) > _SAMPLE_ERROR_S:
                times.append((undated, round(unix_s - (frame - undated) / rate_hz, 3)))
            undated = frame + 1
        return tuple(times)
