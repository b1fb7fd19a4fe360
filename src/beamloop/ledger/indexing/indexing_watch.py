"""Whether indexing keeps up: the age of the remote results, and the alarm when it has stopped. No I/O."""

import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from beamloop.ledger.counting.capture_clock import CaptureClock
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.rules import answered_in, candidates_in
from beamloop.ledger.indexing.scheduler import RECENT_SLICES
from beamloop.refine.protocol import patience_s

UNAVAILABLE_SHOWN_S = 15.0


class RemoteAge:
    """Finds the oldest hit of the open epoch that is newer than every answered one. The yield says nothing of the
    time since. Only recent slices are searched, so the work does not grow with the epoch."""

    def __init__(self, clock: CaptureClock) -> None:
        self._clock = clock
        self._epoch = -1
        self._unanswered = 0  # The slice after the newest that has an answer.
        self._waiting: int | None = None  # That hit's slice.

    def age_s(self, epoch_entries: EpochEntries, edge_age_s: float, now: float) -> float:
        if epoch_entries.epoch.end_frame is not None or not epoch_entries.epoch.has_cell:
            return edge_age_s
        slices, end = epoch_entries.slices, epoch_entries.newest_full_slice + 1
        first = max(self._unanswered, end - RECENT_SLICES)
        if epoch_entries.epoch.number != self._epoch:
            self._epoch, self._unanswered, self._waiting, first = epoch_entries.epoch.number, 0, None, 0
        if len(answered := np.flatnonzero(slices["refined"][first:])):
            first = self._unanswered = first + int(answered[-1]) + 1
            self._waiting = None
        # A hit may be saved long after the blanks around it.
        if len(
            with_hits := np.flatnonzero(
                slices["hits"][first : end if self._waiting is None else self._waiting]
            )
        ):
            self._waiting = first + int(with_hits[0])
        if self._waiting is None:
            return edge_age_s
        age_s = self._clock.age_s(
            epoch_entries.epoch.run, epoch_entries.first_frame_of(self._waiting) + 1, now
        )
        if math.isinf(age_s):  # The clock does not reach back so far.
            age_s = edge_age_s + (end - self._waiting) * epoch_entries.slice_s
        return round(max(age_s, edge_age_s), 4)


def unavailable_alarm(
    said_at: Mapping[int, float], entries_by_epoch: Sequence[EpochEntries], now: float
) -> str:
    """`said_at` has, by epoch, when workers last said that they cannot run its indexer."""
    if not (numbers := sorted(number for number, at in said_at.items() if now < at + UNAVAILABLE_SHOWN_S)):
        return ""
    return (
        f"indexing: the workers cannot run `{entries_by_epoch[numbers[0]].epoch.indexing.indexer}`, the indexer of "
        f"epoch {numbers[0]}, so its hits wait. It is not installed, or refuses that epoch's cell: their logs say "
        "which. Mend it and restart them. Or name another in the cluster file, restart the agents, and run: "
        "beamloop reindex"
    )


class IndexingWatch:
    """Goes by the outcomes that are counted, so it notices a fault anywhere between the ledger and the indexer."""

    def __init__(self) -> None:
        self._refined: dict[int, int] = {}
        self._waiting = 0
        self._since = math.inf  # Hits have waited, with no outcome, from this time on.

    def look(self, unfinished: Iterable[EpochEntries], now: float) -> None:
        totals = {
            epoch_entries.epoch.number: epoch_entries.totals
            for epoch_entries in unfinished
            if epoch_entries.epoch.has_cell
        }
        answered = {number: answered_in(it) for number, it in totals.items()}
        refined = {number: count for number, count in answered.items() if count}
        self._waiting = sum(map(candidates_in, totals.values())) - sum(answered.values())
        if not self._waiting or refined != self._refined:
            self._since = math.inf
        if self._waiting:
            self._since = min(self._since, now)
        self._refined = refined

    def stalled_s(self, now: float) -> float:
        return max(now - self._since, 0.0)

    def alarm(self, dispatch: Mapping[str, float], now: float) -> str:
        """`dispatch` holds the dispatcher's gauges. Empty if all is well."""
        if (stalled_s := self.stalled_s(now)) <= patience_s(dispatch["hit_cost_s"]):
            return ""
        if not dispatch["brokers"]:
            advice = "No broker is connected. Check the link and the brokers."
        elif not dispatch["slots"]:
            advice = "No worker is connected. Start one."
        elif dispatch["outcomes_unsaved"]:
            advice = (
                "The workers answer, but the edge nodes cannot store the answers. No frame is lost by that."
            )
        else:
            advice = "The workers do not answer. Check their logs, or restart them."
        return f"indexing: {self._waiting:,} hits wait, and none has been indexed for {stalled_s:.0f} s. {advice}"
