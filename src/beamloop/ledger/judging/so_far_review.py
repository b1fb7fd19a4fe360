"""Keeps the sham moves of one review's newest stays, and makes the quick statement on each move from them."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np

from beamloop.ledger.judging.long_epochs import END_SLICES
from beamloop.ledger.judging.sample import Sample
from beamloop.model.results import IndexedRate, SoFar, Verdict
from beamloop.verdicts.band import FACTORS, Sums, motion_of
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.jet.upset import UNSETTLED_S
from beamloop.verdicts.shams import Record, Shams
from beamloop.verdicts.shift.comparability import comparable
from beamloop.verdicts.shift.shift_evidence import ShiftEvidence
from beamloop.verdicts.so_far import STATED_BY_S, Before, Stay, state

REMEMBERED_S = 600.0  # Of steady time. That is about 100 independent shams of the longest span.
WORTH_SCORING = 0.05  # A stay is scored again once late frames have made it longer by this share.
SETTLING_S = 1.0  # After a change has gone back, before the stay is taken for steady.

NOW_S, ARRIVING_SLICES = (
    3.0,
    2,
)  # The time that counts as now, without the newest slices, which may still lack frames.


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


class SoFarReview:
    """Serves one review, whose history and samples it reads.

    It holds the shams of the newest stays that add up to `REMEMBERED_S`. Each is at least `UNSETTLED_S` long.
    """

    def __init__(self, history: ShiftEvidence, samples: dict[int, Sample]) -> None:
        self._history = history
        self._samples = samples
        self._shams: dict[int, Shams] = {}
        self._scored_s: dict[int, float] = {}  # How long each stay with a sample was when it was last scored.
        self._record: tuple[int, Record] | None = None  # Of the stays up to this one.

    def statements(self, number: int, verdict: Verdict) -> SoFar:
        """On the move that led to this epoch, whose own `verdict` this is. The last statements stand if they can."""
        history, against = self._history, verdict.against
        last = history.standing.get(number, Verdict())
        stands = (last.against, last.indexing_versions) == (against, verdict.indexing_versions)
        so_far, sample = last.so_far if stands else SoFar(), self._samples.get(number)
        if against is None or sample is None or not sample.is_current:
            return so_far
        self.score(against)
        if self._record is None or self._record[0] != against:
            self._record = against, Record.of([it for n, it in self._shams.items() if n <= against])
        stay = Stay(history.evidence(number), sample.tallies, sample.epoch_entries.slice_s)
        metrics = comparable(history.spans[against].indexed, history.spans[number].indexed, FACTORS)
        return state(stay, self._befores(number), self._record[1], so_far, metrics)

    def score(self, number: int) -> None:
        """Take in the shams of a stay that has ended and been weighed, while it still has its sample."""
        history, sample = self._history, self._samples.get(number)
        if sample is None or not sample.is_current or not history.is_steady(number):
            return
        evidence, slice_s = history.evidence(number), sample.epoch_entries.slice_s
        if evidence.seconds < max(UNSETTLED_S, (1 + WORTH_SCORING) * self._scored_s.get(number, 0.0)):
            return
        self._scored_s[number] = evidence.seconds
        so_far = history.standing.get(number, Verdict()).so_far
        returns_s = [so_far[it].held_s for it in FACTORS if so_far[it].call == "gone_back"]
        returns_s += [jump.held_s for jump in evidence.jumps if jump.held_s]
        # An upset that is only feared must leave a short stay some shams.
        feared_s = min(evidence.wait_s, max(evidence.seconds / 4, evidence.seconds - 2 * STATED_BY_S))
        upset_s = max([feared_s, *(it + SETTLING_S for it in returns_s)])
        tallies = sample.tallies[-END_SLICES:]
        first = max(int(np.ceil(upset_s / slice_s)) - (len(sample.tallies) - len(tallies)), 0)
        if tallies["frames"].any():
            self._keep(
                number, Shams.of(Sums.of(tallies, evidence.lessons), first, motion_of(evidence), slice_s)
            )

    def retire(self, number: int) -> None:
        self.score(number)
        self._scored_s.pop(number, None)

    def checkpoint(self, number: int) -> bytes:
        return msgspec.msgpack.encode(self._shams[number]) if number in self._shams else b""

    def restore(self, number: int, checkpoint: bytes) -> None:
        if checkpoint:
            self._keep(number, msgspec.msgpack.decode(checkpoint, type=Shams))

    def _keep(self, number: int, shams: Shams) -> None:
        self._shams[number], self._record = shams, None
        seconds = sum(it.seconds for it in self._shams.values())
        while (seconds := seconds - self._shams[oldest := min(self._shams)].seconds) >= REMEMBERED_S:
            del self._shams[oldest]

    def _befores(self, number: int) -> Iterator[Before]:
        history, earlier = self._history, number
        while (reference := history.reference_of(earlier)) is not None:
            gap_s = history.gap_s(reference, number)
            yield Before(history.evidence(reference), gap_s, history.upset_is_declared(reference))
            earlier = reference
