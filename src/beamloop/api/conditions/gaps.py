"""Where the missing frames lie, by the published results alone. No I/O, and no clock.

The gaps of an epoch add up to its `edge.missing`, so every process finds the same, whenever it was started.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

from beamloop.api.conditions.documents import Loss, Place, Span
from beamloop.api.result_index import ResultIndex
from beamloop.ledger.publishing.published import decode_result
from beamloop.model.clock_time import frames_within, unix_time_of
from beamloop.model.entries import Grid
from beamloop.model.results import Result, Window

_START = attrgetter("start")


class Gap(NamedTuple):
    """A window with missing frames. The clock time is only for people to read."""

    start: Place
    end: Place
    frames: int  # With 0, it stands for hits somewhere in the epoch that have lost their pixels.
    unix_s: float | None


class _Epoch(NamedTuple):
    run: int
    missing: int
    hits_without_pixels: int
    leap: bool
    gaps: list[Gap]


def frontier(result: Result) -> Place:
    """The place after its newest captured frame."""
    return result.epoch, result.first_frame + result.edge.coverage.captured


class Gaps:
    def __init__(self, recent: ResultIndex, rate_hz: float) -> None:
        self._recent, self._rate_hz = recent, rate_hz
        self._epochs: dict[int, _Epoch] = {}
        self._version = -1

    def follow(self, current: Result) -> list[Gap]:
        """Returns the gaps that are new or have changed, in order."""
        numbers = sorted(self._recent.above(self._version, range(current.epoch + 1)))
        self._version = current.version
        return [gap for number in numbers for gap in self.take(self._recent, number)]

    def take(self, results: ResultIndex, number: int) -> list[Gap]:
        """Takes in one epoch's result, and returns its gaps that are new or have changed."""
        if not (stored := results.stored(number)):
            return []
        result, known = decode_result(stored), self._epochs.get(number)
        gaps, edge, news = known.gaps if known else [], result.edge, list[Gap]()
        if edge.missing != (known.missing if known else 0):
            # Frames go missing in order, so only late ones change any gap but the last.
            kept = gaps[:-1] if known and edge.missing > known.missing else []
            news = list(self._gaps_after(kept, result, results))
            gaps = kept + news
        if edge.pixels.lost and not (known and known.hits_without_pixels):
            end = frontier(result)[1]
            news.append(self._gap(result, end - 1, end, 0))
        self._epochs[number] = _Epoch(result.run, edge.missing, edge.pixels.lost, result.leap, gaps)
        return news

    def with_losses_before(self, end: int) -> list[int]:
        return sorted(
            n for n, it in self._epochs.items() if n < end and (it.missing or it.hits_without_pixels)
        )

    def run_at(self, place: Place) -> int | None:
        """None if the epoch had left the control store before this process started, or is yet to come."""
        return self._epochs[place[0]].run if place[0] in self._epochs else None

    def place_at(self, unix_s: float) -> Place | None:
        """That of the frame of this time. None if the results in the control store do not reach back to it."""
        for number in sorted(self._recent, reverse=True):
            result = decode_result(self._recent.stored(number))
            if result.began_unix_s is not None and result.began_unix_s <= unix_s:
                since_s, rate_hz = unix_s - result.began_unix_s, result.rate_hz or self._rate_hz
                frames = frames_within(result.frame_times, result.first_frame, since_s, rate_hz)
                return min((number, result.first_frame + frames), frontier(result))
        return None

    def are_within(self, seconds: float, earlier: Place, later: Place) -> bool:
        """Whether both are in one run, and at most so many seconds of frames apart."""
        run = self.run_at(earlier)
        return (
            run is not None and run == self.run_at(later) and later[1] - earlier[1] <= seconds * self._rate_hz
        )

    def loss_in(self, start: Place, end: Place) -> Loss:
        epochs = [self._epochs[it] for it in range(start[0], end[0] + 1) if it in self._epochs]
        gaps = [
            (it.leap, gap.frames)
            for it in epochs
            for gap in it.gaps[
                bisect_left(it.gaps, start, key=_START) : bisect_left(it.gaps, end, key=_START)
            ]
        ]
        return Loss(
            sum(frames for leap, frames in gaps if not leap),
            sum(it.hits_without_pixels for it in epochs),
            uncounted=any(leap for leap, _ in gaps),  # Most numbers of a leap never had a frame.
        )

    def hits_without_pixels_in(self, spans: Iterable[Span]) -> int:
        """Several spans may touch one epoch, which counts once."""
        touched = {
            number for it in spans if it.start and it.end for number in range(it.start[0], it.end[0] + 1)
        }
        return sum(self._epochs[it].hits_without_pixels for it in touched & self._epochs.keys())

    def has_all_in(self, start: Place, end: Place) -> bool:
        """Whether the results show that each of these frames is saved."""
        for number in range(start[0], end[0] + 1):
            if not (stored := self._recent.stored(number)):
                return False
            result = decode_result(stored)
            if result.edge.coverage.included == result.edge.coverage.captured:
                continue
            windows = self._windows_from(
                start[1] if number == start[0] else result.first_frame, result, self._recent
            )
            reached = number, windows[-1].end_frame if windows else result.first_frame
            if reached < min(end, frontier(result)) or any(
                it.edge.included < it.edge.captured for it in windows if (number, it.first_frame) < end
            ):
                return False
        return True

    def _gaps_after(self, kept: list[Gap], result: Result, results: ResultIndex) -> Iterator[Gap]:
        """The missing frames are the oldest of those that are absent. The others are still awaited."""
        left = result.edge.missing - sum(it.frames for it in kept)
        reached = kept[-1].end[1] if kept else result.first_frame
        for window in self._windows_from(reached, result, results):
            if frames := min(window.edge.captured - window.edge.included, left):
                yield self._gap(result, window.first_frame, window.end_frame, frames)
            left, reached = left - frames, window.end_frame
        if left:  # They have no window yet, or are those of a leap.
            yield self._gap(result, reached, max(frontier(result)[1], reached + 1), left)

    def _gap(self, result: Result, first: int, end: int, frames: int) -> Gap:
        unix_s = unix_time_of(result.frame_times, first, result.rate_hz or self._rate_hz)
        return Gap((result.epoch, first), (result.epoch, end), frames, unix_s)

    def _windows_from(self, frame: int, result: Result, results: ResultIndex) -> list[Window]:
        count = max(frontier(result)[1] - frame, 0) // Grid.at(self._rate_hz).window_frames + 1
        return [it for it in results.windows(result.epoch, count) if it.end_frame > frame]
