"""Why a node's commits take long: because each sync does, or because there is much to write. No I/O.

From outside the two look alike, and they need opposite things. A slow sync needs large groups and many blocks in
flight. A disk that is short of bandwidth needs few blocks, and small groups so that it never runs dry. So after commits
that are slower than expected, the log times a sync of next to nothing. journal/overload.md has what else was tried.

A sync waits for all that a disk was given before it. So a saturated disk gets its pixels in steps, each with a sync of
its own, and what is urgent waits for one step only.
"""

import math

QUICK_S = 0.025  # A commit within this needs no explanation.
EXPLAINED_FACTOR = 2.0  # Nor does one within this many times the sync alone.
SATURATED_FACTOR = 4.0  # Commits of this many times the sync alone are mostly writing.
LATELY_S = 1.0
LATE_S = 0.1  # A saturated disk is behind once a batch has waited so long for it.
BETWEEN_PROBES_S, BETWEEN_PROBES_FACTOR = 0.5, 5  # At least so long, and so many times the last probe.
STEP_S, STEP_SYNCS = 0.04, 8  # A step takes so long, and at least so many times the sync alone.
LEAST_STEP_BYTES, MOST_STEP_BYTES = 16 << 10, 1 << 20  # A disk that manages more in a step needs none.
LATE_STEPS = 4  # A write is overdue after the time of so many steps.


class CommitTimes:
    """Hears how long the device itself takes for each commit and each probe."""

    def __init__(self) -> None:
        self.mean_s = 0.0
        self._recent_s = self._sync_s = 0.0
        self._written_bytes = self._writing_s = 0.0  # Of the latest few writes of pixels.
        self._least_sync_s = math.inf  # Of any write. Each probe lets it double.
        self._probe_began: float | None = None
        self._next_probe_at = self._saturated_at = self._late_at = -math.inf

    @property
    def saturated(self) -> bool:
        """Whether the time goes into writing, so that smaller groups would cost little."""
        return self._recent_s > max(QUICK_S / 2, SATURATED_FACTOR * self._sync_s) and self._sync_s > 0

    def saturated_lately(self, now: float) -> bool:
        """A slow probe shows that it was not, after all."""
        slow_sync = SATURATED_FACTOR * self.sync_alone_s(now) > max(self._recent_s, QUICK_S)
        return now < self._saturated_at + LATELY_S and not slow_sync

    def behind(self, now: float) -> bool:
        """Whether batches have lately queued because there was more to write than the disk could."""
        return now < self._late_at + LATELY_S and self.saturated_lately(now)

    def sync_alone_s(self, now: float) -> float:
        """What a commit takes however small it is. A probe counts while it runs, since lanes are waiting to hear."""
        return self._sync_s if self._probe_began is None else max(self._sync_s, now - self._probe_began)

    def committed(self, took_s: float, waited_s: float, now: float) -> None:
        """`waited_s` is the age of the oldest batch that is not settled."""
        if waited_s > LATE_S:
            self._late_at = now
        self.mean_s += 0.1 * (took_s - self.mean_s)
        self._recent_s += 0.5 * (took_s - self._recent_s)
        self._sync_s = min(self._sync_s, EXPLAINED_FACTOR * self._recent_s)
        if self.saturated:
            self._saturated_at = now

    def first_step_bytes(self, now: float) -> float:
        """How much of a commit of pixels to write before a sync. Infinite unless the disk is saturated and slow."""
        if not (self.slow and self.saturated_lately(now)):
            return math.inf
        return max(self._step_s * self._written_bytes / self._writing_s, LEAST_STEP_BYTES)

    @property
    def slow(self) -> bool:
        """Whether the pace of its latest writes calls for steps."""
        return self._step_s * self._written_bytes < MOST_STEP_BYTES * self._writing_s

    def next_step_bytes(self, size_bytes: int, took_s: float, now: float) -> float:
        """After a step. One that was overdue is doubled, since it may be the sync that has become slow."""
        self._saturated_at = self._late_at = now
        return size_bytes * (2 if took_s < self._step_s / 2 or self.overdue(took_s) else 1)

    def overdue(self, took_s: float) -> bool:
        return took_s > LATE_STEPS * max(self._step_s, self._sync_s)

    def wrote(self, size_bytes: int, took_s: float, *, urgent: bool) -> None:
        """A step or a whole commit was synced. A quick one shows that a slow probe had only waited for other work."""
        self._sync_s = min(self._sync_s, EXPLAINED_FACTOR * took_s)
        self._least_sync_s = min(self._least_sync_s, took_s)
        if not urgent:
            self._written_bytes += 0.3 * (size_bytes - self._written_bytes)
            self._writing_s += 0.3 * (took_s - self._writing_s)

    @property
    def _step_s(self) -> float:
        return max(STEP_S, STEP_SYNCS * min(self._least_sync_s, self._sync_s))

    def probe_due(self, now: float) -> bool:
        return now >= self._next_probe_at and self._recent_s >= QUICK_S + EXPLAINED_FACTOR * self._sync_s

    def begin_probe(self, now: float) -> bool:
        """False if none is needed."""
        if not self.probe_due(now):
            return False
        self._probe_began = now
        return True

    def end_probe(self, took_s: float, now: float) -> None:
        if self._probe_began is not None:
            self._sync_s, self._probe_began = took_s, None
            self._next_probe_at = now + max(BETWEEN_PROBES_S, BETWEEN_PROBES_FACTOR * self._sync_s)
            self._least_sync_s = min(2 * self._least_sync_s, self._sync_s)
            if self.saturated:
                self._saturated_at = now
