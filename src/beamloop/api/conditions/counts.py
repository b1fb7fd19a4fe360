"""Counts that span epochs: the newest windows, and totals that never fall. No I/O."""

import math
from collections import Counter

from beamloop.api.conditions.documents import Place
from beamloop.api.result_index import ResultIndex
from beamloop.ledger.publishing.published import decode_result
from beamloop.model.results import Result, Window

MOST_EPOCHS_BACK = 64


def newest_windows(recent: ResultIndex, current: Result, count: int, after: Place) -> list[Window]:
    """Oldest first. They reach into earlier epochs, since a program may move every second or two."""
    windows: list[Window] = []
    for number in range(current.epoch, current.epoch - MOST_EPOCHS_BACK, -1):
        if len(windows) < count:
            windows[:0] = [it for it in recent.windows(number, count) if (number, it.first_frame) >= after]
    return windows[-count:]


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
