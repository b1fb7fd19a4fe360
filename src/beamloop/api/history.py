"""Hit rate and yield by the clock, over any part of a shift. The work is bounded, however long that part is."""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache

from beamloop.api.documents import Point
from beamloop.api.timeline import rates
from beamloop.ledger.publishing.published import WINDOWS_A_KEY
from beamloop.model.clock_time import unix_time_of
from beamloop.model.entries import Grid
from beamloop.model.results import Result, Window

EVERY_SECOND_WITHIN_S = 900  # In a longer span, a point pools the seconds of one page of windows.
LOOKS = 400  # The moments, evenly spread, whose pages are read for a longer span.

PageOf = Callable[[int, int], list[Window]]
Start = tuple[float, int, int]  # A clock time, with its epoch and frame.


def starts_of(result: Result) -> list[Start]:
    """The starts of the result's frames whose clock times are known. A transition has none."""
    return [(unix_s, result.epoch, frame) for frame, unix_s in result.frame_times if result.kind == "steady"]


def moments_of(from_unix_s: float, to_unix_s: float) -> list[float]:
    """The clock times at which a span is looked at."""
    span_s = to_unix_s - from_unix_s
    looks = int(2 * span_s) + 1 if span_s <= EVERY_SECOND_WITHIN_S else LOOKS
    return [from_unix_s + span_s * look / looks for look in range(looks + 1)]


def history(
    results: Mapping[int, Result],
    page_of: PageOf,
    rate_hz: float,
    from_unix_s: float,
    to_unix_s: float,
    starts: Sequence[Start] | None = None,
) -> list[Point]:
    """With `starts`, which are those of all results in order, only the results within the span are read."""
    if starts is None:
        starts = sorted(start for result in results.values() for start in starts_of(result))
    result_of = cache(results.__getitem__)
    each_second, moments = (
        to_unix_s - from_unix_s <= EVERY_SECOND_WITHIN_S,
        moments_of(from_unix_s, to_unix_s),
    )
    points = []
    for number, page in dict.fromkeys(_pages_at(result_of, starts, moments, Grid.at(rate_hz))):
        windows = page_of(number, page)
        for group in [[window] for window in windows] if each_second else [windows] * bool(windows):
            middle = (group[0].first_frame + group[-1].end_frame) // 2
            unix_s = unix_time_of(result_of(number).frame_times, middle, result_of(number).rate_hz or rate_hz)
            if unix_s is not None and from_unix_s <= unix_s <= to_unix_s:
                points.append(Point(unix_s, *rates(group, rate_hz)))
    return points


def _pages_at(
    result_of: Callable[[int], Result], starts: Sequence[Start], moments: Sequence[float], grid: Grid
) -> Iterator[tuple[int, int]]:
    """The steady epoch, and its page of windows, that was last begun at each moment."""
    for moment in moments:
        if place := bisect_right(starts, moment, key=lambda start: start[0]):
            unix_s, number, frame = starts[place - 1]
            rate_hz = result_of(number).rate_hz or grid.rate_hz
            frames = frame - result_of(number).first_frame + int((moment - unix_s) * rate_hz)
            yield number, frames // (grid.window_frames * WINDOWS_A_KEY)
