"""What a result says before any verdict: the quick statement on a move, and the rate of indexed frames."""

import math
from collections.abc import Collection, Iterator
from functools import partial
from itertools import islice

from beamloop.ledger.judging.calculations import Calculations
from beamloop.ledger.judging.sample import Sample
from beamloop.model.results import IndexedRate, SoFar, Verdict
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.shift.comparability import comparable
from beamloop.verdicts.shift.shift_evidence import ShiftEvidence
from beamloop.verdicts.so_far import Before, Stay, may_change, state
from beamloop.verdicts.stretch_means import FACTORS

NOW_S, ARRIVING_SLICES = (
    3.0,
    2,
)  # The time that counts as now, without the newest slices, which may still lack frames.
FIRST_BEFORES = 6


def indexed_rate(sample: Sample, evidence: Evidence) -> IndexedRate | None:
    """None while none of the newest hits has an outcome."""
    epoch_entries, mean = sample.epoch_entries, evidence.mean
    newest = sample.tallies[-round(NOW_S / epoch_entries.slice_s) - ARRIVING_SLICES : -ARRIVING_SLICES]
    if not len(newest) or "yield" not in mean.estimates:
        return None
    indexed = 0.0
    for of_kind in newest, newest["screened"]:
        settled = of_kind["unanswered"] == 0
        if answered := int(of_kind["answered"].dot(settled)):
            indexed += int(of_kind["hits"].sum()) * int(of_kind["indexed"].dot(settled)) / answered
        elif of_kind is newest and newest["hits"].any():
            return None
    yield_, over_s = mean.estimates["yield"], len(newest) * epoch_entries.slice_s
    usable_hz = epoch_entries.totals["usable"] / (
        len(epoch_entries.slices) * epoch_entries.slice_s
        if epoch_entries.sparse
        else epoch_entries.captured / epoch_entries.rate_hz
    )
    whole = 0.0 if yield_.none_seen else math.exp(yield_.log_value) * usable_hz
    return IndexedRate(round(indexed / over_s, 2), round(whole, 2), round(over_s, 2))


def statements(
    calculations: Calculations, history: ShiftEvidence, sample: Sample | None, number: int, verdict: Verdict
) -> SoFar:
    """On the move that led to this epoch, whose own `verdict` this is. The last statements stand if they can."""
    against, last = verdict.against, history.standing.get(number, Verdict())
    stands = (last.against, last.indexing_versions) == (against, verdict.indexing_versions)
    so_far = last.so_far if stands else SoFar()
    if against is None or sample is None or not sample.is_current:
        return so_far
    if history.follows_another_wait(number, against):
        return SoFar()
    stay = Stay(history.evidence(number), sample.tallies, sample.epoch_entries.slice_s)
    metrics = comparable(history.spans[against].indexed, history.spans[number].indexed, FACTORS)
    if not may_change(stay, so_far):
        return state(stay, _befores(history, number), so_far, metrics)

    def with_befores(most: int) -> partial[SoFar | None]:
        return partial(_state, stay, [*islice(_befores(history, number), most)], most, so_far, metrics)

    # Hundreds of short stays may be within reach, but few are usually read.
    key, most = (stay.evidence, history.evidence(against), so_far, *metrics), FIRST_BEFORES
    while (found := calculations.recall((*key, most), partial(with_befores, most))) is None:
        most *= FIRST_BEFORES
    return found


def _state(
    stay: Stay, befores: list[Before], most: int, last: SoFar, metrics: Collection[str]
) -> SoFar | None:
    """None if it has read all of the `most` stays that it could be given, and so may need more."""
    found = state(stay, unread := iter(befores), last, metrics)
    return found if len(befores) < most or next(unread, None) else None


def _befores(history: ShiftEvidence, number: int) -> Iterator[Before]:
    earlier = number
    while (reference := history.reference_of(earlier)) is not None:
        gap_s = history.gap_s(reference, number)
        yield Before(history.evidence(reference), gap_s, history.upset_is_declared(reference))
        earlier = reference
