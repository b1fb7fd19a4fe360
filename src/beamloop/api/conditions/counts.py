"""Counts that span epochs: the newest windows, what an outage has cost, and totals that never fall. No I/O."""

import math
from collections import Counter

from beamloop.api.conditions.documents import Loss
from beamloop.api.result_index import ResultIndex
from beamloop.ledger.publishing.published import decode_result
from beamloop.model.clock_time import unix_time_of
from beamloop.model.entries import Grid
from beamloop.model.results import Result, Window

MOST_EPOCHS_BACK = 32


def newest_windows(recent: ResultIndex, current: Result, count: int) -> list[Window]:
    """Oldest first. They reach into earlier epochs, since a program may move every second or two."""
    windows: list[Window] = []
    for number in range(current.epoch, current.epoch - MOST_EPOCHS_BACK, -1):
        if len(windows) < count:
            windows[:0] = recent.windows(number, count)
    return windows[-count:]


def loss_between(
    recent: ResultIndex,
    current: Result,
    rate_hz: float,
    from_unix_s: float,
    to_unix_s: float,
    now_unix_s: float,
) -> Loss | None:
    """None while the results do not cover that time. `rate_hz` is the cluster file's."""
    if current.state == "open" and now_unix_s - current.edge.age_s < to_unix_s + 1:
        return None
    frames = without_pixels = 0
    for number in range(current.epoch, -1, -1):
        if number not in recent or (result := decode_result(recent.stored(number))).began_unix_s is None:
            return None
        if result.began_unix_s > to_unix_s:
            continue
        without_pixels += result.edge.pixels.lost
        own_hz = result.rate_hz or rate_hz
        count = math.ceil((now_unix_s - from_unix_s) * own_hz / Grid.at(rate_hz).window_frames)
        for window in () if result.leap else recent.windows(number, count):
            if (
                from_unix_s
                <= (unix_time_of(result.frame_times, window.first_frame, own_hz) or 0)
                <= to_unix_s
            ):
                frames += window.edge.captured - window.edge.included
        if result.began_unix_s <= from_unix_s:
            break
    return Loss(frames, without_pixels)


class Totals:
    """What the epochs' counts have risen by since this process first saw a result."""

    def __init__(self) -> None:
        self.counts = Counter(frames_captured=0, frames_included=0, hits=0, hits_refined=0, indexed=0)
        self._seen: dict[int, Counter[str]] = {}  # By recent epoch: the highest of each count.
        self._version = -1
        self._newest: float = math.inf  # Any later epoch is counted from zero.

    def follow(self, recent: ResultIndex, current: Result) -> None:
        for number in recent.above(self._version, range(current.epoch + 1)):
            if not (stored := recent.stored(number)):
                continue
            edge, remote = (result := decode_result(stored)).edge, result.remote
            counts = Counter(
                frames_captured=result.exposed_frames,
                frames_included=edge.coverage.included,
                hits=edge.hits,
                hits_refined=remote.hits_refined,
                indexed=remote.indexed,
            )
            before = self._seen.get(number, Counter() if number > self._newest else counts)
            self.counts.update(counts - before)
            self._seen[number] = counts | before
        self._seen = {number: counts for number, counts in self._seen.items() if number in recent}
        self._version, self._newest = current.version, current.epoch
