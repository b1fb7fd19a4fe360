"""What a result takes from the reviews."""

from typing import NamedTuple

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.publishing.published_high_water import coverage
from beamloop.model.results import HutchResult, Interval, JetStep, RemoteResult, Verdict


class Assessment(NamedTuple):
    hit_rate: Interval | None
    remote: RemoteResult
    verdict: Verdict
    jet_steps: tuple[JetStep, ...] = ()


class Shown(NamedTuple):
    """An assessment, with the hutch's figures, and with the verdict of whichever indexer is to be shown."""

    hit_rate: Interval | None
    remote: RemoteResult
    hutch: HutchResult | None
    verdict: Verdict
    jet_steps: tuple[JetStep, ...]


def remote_result(
    epoch_entries: EpochEntries,
    pending: int,
    index_rate: Interval | None,
    yield_: Interval | None,
    resolution_a: Interval | None,
) -> RemoteResult:
    totals = epoch_entries.totals
    unanswered = totals["hits"] - totals["refined"]
    pending = min(pending, unanswered)
    covered = coverage(totals["covered"], epoch_entries.captured, closed=epoch_entries.fixed)
    counts = totals["refined"], pending, unanswered - pending, totals["indexed"]
    return RemoteResult(covered, *counts, index_rate, yield_, resolution_a)
