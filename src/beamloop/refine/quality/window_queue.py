"""The windows of one data set that wait to be merged. No I/O."""

import heapq
import itertools
from dataclasses import dataclass, field

import numpy as np

from beamloop.model.records import Table
from beamloop.refine.quality.protocol import WINDOW, EpochLayout, EpochVersion

# A window that could not be merged whole, as when the archive lacks a part, waits longer each time.
FIRST_RETRY_S, RETRY_GROWTH, LONGEST_RETRY_S = 0.5, 1.3, 5.0
MOST_RETRIED = 8  # At once. They take little of the workers' time from windows that can be merged.


@dataclass(eq=False)
class OpenEpoch:
    """An epoch that is being merged. Of any other, a broker remembers only the row."""

    epoch: EpochVersion
    layout: EpochLayout
    merged: Table  # WINDOWs, as they were merged. A count of -1 means only a part of its frames.
    listed: Table = field(default_factory=lambda: np.zeros(0, WINDOW))  # As the ledger last gave them.
    digests: tuple[int, int] = (0, 0)  # The version and the content in its row at that time.
    queued: set[int] = field(default_factory=set)  # The windows that wait, or are being merged.
    is_superseded: bool = False


@dataclass(frozen=True)
class Turn:
    """One try at merging a window."""

    open_epoch: OpenEpoch
    window: int
    pause_s: float  # Before this try. 0 if the last one did not fail.


class WindowQueue:
    """Oldest first, since the reference rests on the earliest frames. Windows that were tried in vain come last.

    A window is in it at most once, until its turn has been finished.
    """

    def __init__(self) -> None:
        self._ready: list[tuple[float, int, int, int, Turn]] = []  # A heap.
        self._resting: list[tuple[float, int, Turn]] = []  # A heap, by the time at which each is ready.
        self._serials = itertools.count()
        self._retried = 0  # Turns that are under way.

    def has_untried(self) -> bool:
        return bool(self._ready) and not self._ready[0][0]

    def relist(self, open_epoch: OpenEpoch, listed: Table) -> None:
        """Takes an epoch's WINDOWs from the ledger, and queues those that differ from what is merged."""
        size = max(len(listed), len(open_epoch.merged))  # A ledger that has taken over may know fewer.
        open_epoch.listed, open_epoch.merged = listed, merged = [
            np.append(windows, np.zeros(size - len(windows), WINDOW))
            for windows in (listed, open_epoch.merged)
        ]
        differs = (listed["count"] != merged["count"]) | (listed["digest"] != merged["digest"]) & (
            listed["count"] > 0
        )
        for window in set(np.flatnonzero(differs).tolist()) - open_epoch.queued:
            open_epoch.queued.add(window)
            self._push(Turn(open_epoch, window, 0.0))

    def take(self, now: float) -> Turn | None:
        while self._resting and self._resting[0][0] <= now:
            self._push(heapq.heappop(self._resting)[-1])
        while self._ready and (self._retried < MOST_RETRIED or self.has_untried()):
            if not (turn := heapq.heappop(self._ready)[-1]).open_epoch.is_superseded:
                self._retried += turn.pause_s > 0
                return turn
        return None

    def finish(self, turn: Turn, now: float, *, has_failed: bool) -> None:
        """The window is queued again unless it is merged as the ledger last listed it."""
        open_epoch, window = turn.open_epoch, turn.window
        self._retried -= turn.pause_s > 0
        if has_failed:
            pause_s = min(RETRY_GROWTH * turn.pause_s, LONGEST_RETRY_S) or FIRST_RETRY_S
            again = Turn(open_epoch, window, pause_s)
            heapq.heappush(self._resting, (now + pause_s - FIRST_RETRY_S, next(self._serials), again))
        elif open_epoch.merged[window] != open_epoch.listed[window]:
            self._push(Turn(open_epoch, window, 0.0))
        else:
            open_epoch.queued.remove(window)

    def _push(self, turn: Turn) -> None:
        rank = turn.pause_s, turn.open_epoch.epoch.number, turn.window, next(self._serials)
        heapq.heappush(self._ready, (*rank, turn))
