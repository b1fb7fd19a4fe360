"""Gives frames their clock times, from the detector's counter and its rate.

Frames that came while nobody read the counter are dated by their own timestamps, from an earlier frame whose clock time
is known.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple

from beamloop.control.agent.counter.epoch_rate import EpochRate
from beamloop.control.agent.counter.frame_rate import FrameRate
from beamloop.control.agent.counter.train_gaps import PAUSE_S
from beamloop.control.instrument import Series
from beamloop.model.clock_time import FrameTimes, unix_time_of
from beamloop.model.epochs import Epoch

MAX_ERROR_S = PAUSE_S
SINCE_LEAP_S = 60.0
MAX_TIMES = 512  # In one epoch, since every result carries them. Until it is ended, the newest is replaced.


class Ended(NamedTuple):
    """How long ago a series took its newest frame."""

    least_s: float
    most_s: float
    is_timed: bool = True  # False if the agent stood still while it read the counter.


RUNNING = Ended(0.0, 0.0)


class Undated(NamedTuple):
    """Frames of a run that came while nobody read the counter, and an earlier frame whose clock time is known."""

    run: int
    frames: range
    known_frame: int
    known_unix_s: float


def when_ended(series: Series, listed: Sequence[Series], unread_s: float, rate_hz: float) -> Ended:
    """One that is over has ended since the counter was last read, and before the frames of all later ones."""
    # A gateway may give the age of a frame that it has not counted yet, since it waits for one that was overtaken.
    if series.frame_age and (ahead := series.frame_age[0] + 1 - series.captured) >= 0:
        age_s = series.frame_age[1] + min(ahead / rate_hz, MAX_ERROR_S)
        return Ended(age_s, age_s)
    later = listed[listed.index(series) + 1 :]
    if not (later or series.ended):
        return RUNNING
    return Ended(min(sum(it.captured - it.first_frame for it in later) / rate_hz, unread_s), unread_s)


class Dating:
    """Reads the wall clock for the epoch map. `captured` is always the counter's newest reading."""

    def __init__(self, unix_time: Callable[[], float], rate_hz: float) -> None:
        """`rate_hz` is the cluster file's."""
        self.unix_time = unix_time
        self.rate = FrameRate(rate_hz)
        # No frame of the current run is older. It inherits a rate, and counting back at that may go much too far.
        self.run_after_unix_s = -math.inf
        self._epoch_rate: EpochRate | None = None  # None for a predecessor's epoch that has had a pause.
        self._stamped: tuple[int, FrameTimes] = 0, ()  # A run, and the times of its latest outage's frames.

    def starting_at(self, frame: int, captured: int, ago_s: float = 0.0) -> FrameTimes:
        return ((frame, round(self.unix_time() - ago_s - (captured - frame) / self.rate.hz, 3)),)

    def taking_over(self, before: Epoch | None, frame: int, captured: int) -> FrameTimes:
        """`before` is the last epoch. It has dated the frames that are counted, and that count may be old."""
        fresh = self._within_run(frame, captured)
        known = self._from(before, frame) if before and frame < captured else ()
        return known if known and abs(known[0][1] - fresh[0][1]) > MAX_ERROR_S else fresh

    def age_s(self, epoch: Epoch, frame: int) -> float:
        """How long ago the counter stood at this frame. Infinite for an epoch that was stored without clock times."""
        unix_s = unix_time_of(epoch.frame_times, frame, self._hz_of(epoch))
        return math.inf if unix_s is None else max(self.unix_time() - unix_s, 0.0)

    def after_leap(self, epoch: Epoch, captured: int) -> FrameTimes:
        """The numbers just below the counter are of frames that were taken a moment ago."""
        since_s = min(SINCE_LEAP_S, abs(self.unix_time() - self.run_after_unix_s))
        frame = max(epoch.first_frame + 1, captured - round(since_s * self.rate.hz))
        return epoch.frame_times[:1] + self.starting_at(frame, captured)

    def corrected(
        self, epoch: Epoch, captured_before: int, captured: int, ended: Ended = RUNNING
    ) -> FrameTimes:
        """The epoch's times, with one more if the newest frames cannot have come when the others foretold."""
        expected_s = unix_time_of(epoch.frame_times, captured, self._hz_of(epoch))
        if expected_s is None:
            return self.starting_at(epoch.first_frame, captured)
        run, stamped = self._stamped
        if run == epoch.run and (new := tuple(it for it in stamped if captured_before <= it[0] < captured)):
            times = tuple(it for it in epoch.frame_times if it[0] < new[0][0]) + new
            return times[:-1][: MAX_TIMES - 1] + times[-1:]
        if ended.least_s - MAX_ERROR_S <= self.unix_time() - expected_s <= ended.most_s + MAX_ERROR_S:
            return epoch.frame_times
        frame = max(captured_before, epoch.first_frame)
        earlier = tuple(pair for pair in epoch.frame_times if pair[0] < frame)
        return earlier[: MAX_TIMES - 1] + self._within_run(frame, captured, ended.least_s)

    def undated(self, epochs: Sequence[Epoch], captured_before: int, captured: int) -> Undated | None:
        """After an outage: the new frames of the last epoch's run, unless they have come without a pause."""
        expected_s = unix_time_of(epochs[-1].frame_times, captured, self.rate.hz)
        if (
            captured <= captured_before
            or expected_s is None
            or abs(self.unix_time() - expected_s) <= MAX_ERROR_S
        ):
            return None
        for epoch in takewhile(lambda it: it.run == epochs[-1].run, reversed(epochs)):
            end_frame = captured_before if epoch.end_frame is None else epoch.end_frame
            if seen := [it for it in epoch.frame_times if it[0] < end_frame]:
                return Undated(epoch.run, range(captured_before, captured), *seen[-1])
        return None

    def note_timestamps(self, undated: Undated, timestamps: Mapping[int, float]) -> None:
        """Let `corrected` date these frames by their `time_s`, unless that is plainly no clock in seconds."""
        if undated.known_frame not in timestamps:
            return
        offset_s = undated.known_unix_s - timestamps[undated.known_frame]
        dated = [
            (it, round(timestamps[it] + offset_s, 3)) for it in sorted(timestamps) if it in undated.frames
        ]
        latest_s = self.unix_time() + MAX_ERROR_S
        if not dated or not all(undated.known_unix_s < unix_s <= latest_s for _, unix_s in dated):
            return
        first = undated.frames.start
        times = [(first, round(dated[0][1] - (dated[0][0] - first) / self.rate.hz, 3))]
        for frame, unix_s in dated:
            if abs(unix_s - times[-1][1] - (frame - times[-1][0]) / self.rate.hz) > MAX_ERROR_S / 2:
                times.append((frame, unix_s))
        self._stamped = undated.run, tuple(times)

    def begin_epoch(self) -> None:
        """The rises of the counter from now on are those of a new epoch."""
        self._epoch_rate = EpochRate(MAX_TIMES)

    def rated(self, epoch: Epoch, captured: int, ended: Ended) -> Epoch:
        """Take in a rise of the counter. Returns the open epoch, with another rate if that fits it better."""
        if not ended.is_timed:
            return epoch
        unix_s = self.unix_time() - ended.least_s
        self.rate.note(epoch.run, captured, unix_s, epoch.first_frame)
        self._epoch_rate = self._epoch_rate or self._inherited_rate(epoch, captured, unix_s)
        if self._epoch_rate is None:
            return epoch
        self._epoch_rate.note(captured, unix_s, self.rate.gaps.longest_gap_s)
        return self._epoch_rate.applied(epoch, self.rate)

    def has_other_rate(self, epoch: Epoch) -> bool:
        """Whether the rate in force is so far from the open epoch's that a new one must begin."""
        return self.rate.has_changed_from(self._hz_of(epoch))

    def overflow(self, epoch: Epoch, frame: int) -> FrameTimes:
        """The times of an epoch that takes over at `frame`, if this one's are full or it has another rate."""
        times = self._from(epoch, frame)
        return times if len(times) < MAX_TIMES <= len(epoch.frame_times) or self.has_other_rate(epoch) else ()

    def _within_run(self, frame: int, captured: int, ago_s: float = 0.0) -> FrameTimes:
        earliest_s = min(self.run_after_unix_s, self.unix_time() - ago_s)
        return max(self.starting_at(frame, captured, ago_s), ((frame, round(earliest_s, 3)),))

    def _inherited_rate(self, epoch: Epoch, captured: int, unix_s: float) -> EpochRate | None:
        """A predecessor's epoch can take a new rate only if its frames so far show that it had no pause."""
        if not epoch.frame_times:
            return None
        frames, seconds = captured - epoch.frame_times[0][0], unix_s - epoch.frame_times[0][1]
        had_no_pause = abs(frames / self.rate.hz - seconds) <= PAUSE_S
        return EpochRate(MAX_TIMES, frames, seconds) if had_no_pause else None

    def _hz_of(self, epoch: Epoch) -> float:
        return epoch.rate_hz or self.rate.declared_hz

    def _from(self, epoch: Epoch, frame: int) -> FrameTimes:
        unix_s = unix_time_of(epoch.frame_times, frame, self._hz_of(epoch))
        later = (pair for pair in epoch.frame_times if pair[0] > frame)
        return () if unix_s is None else ((frame, round(unix_s, 3)), *later)
