"""Why a node's commits take long: because each sync does, or because there is much to write. No I/O.

From outside the two look alike, and they need opposite things. A slow sync needs large groups and many blocks in
flight. A disk that is short of bandwidth needs few blocks, and small groups so that it never runs dry. So after commits
that are slower than expected, the log times a sync of next to nothing. journal/overload.md has what else was tried.
"""

import math

QUICK_S = 0.025  # A commit within this needs no explanation.
EXPLAINED_FACTOR = 2.0  # Nor does one within this many times the sync alone.
SATURATED_FACTOR = 4.0  # Commits of this many times the sync alone are mostly writing.
LATELY_S = 1.0
BETWEEN_PROBES_S, BETWEEN_PROBES_FACTOR = 0.5, 5  # At least so long, and so many times the last probe.


class CommitTimes:
    """Hears how long each commit and each probe takes."""

    def __init__(self) -> None:
        self.mean_s = 0.0
        self._recent_s = self._sync_s = 0.0
        self._probe_began: float | None = None
        self._next_probe_at = self._saturated_at = -math.inf

    @property
    def saturated(self) -> bool:
        """Whether the time goes into writing, so that smaller groups would cost little."""
        return self._recent_s > max(QUICK_S / 2, SATURATED_FACTOR * self._sync_s) and self._sync_s > 0

    def saturated_lately(self, now: float) -> bool:
        """A slow probe shows that it was not, after all."""
        slow_sync = SATURATED_FACTOR * self.sync_alone_s(now) > max(self._recent_s, QUICK_S)
        return now < self._saturated_at + LATELY_S and not slow_sync

    def sync_alone_s(self, now: float) -> float:
        """What a commit takes however small it is. A probe counts while it runs, since lanes are waiting to hear."""
        return self._sync_s if self._probe_began is None else max(self._sync_s, now - self._probe_began)

    def committed(self, took_s: float, now: float) -> None:
        self.mean_s += 0.1 * (took_s - self.mean_s)
        self._recent_s += 0.5 * (took_s - self._recent_s)
        self._sync_s = min(self._sync_s, EXPLAINED_FACTOR * self._recent_s)
        if self.saturated:
            self._saturated_at = now

    def probe_due(self, now: float) -> bool:
        return now >= self._next_probe_at and self._recent_s >= QUICK_S + EXPLAINED_FACTOR * self._sync_s

    def begin_probe(self, now: float) -> bool:
        """False if none is needed."""
        if not self.probe_due(now):
            return False
        self._probe_began = now
        return True

    def end_probe(self, now: float) -> None:
        if self._probe_began is not None:
            self._sync_s, self._probe_began = now - self._probe_began, None
            self._next_probe_at = now + max(BETWEEN_PROBES_S, BETWEEN_PROBES_FACTOR * self._sync_s)
