"""A second review of the same frames, with the outcomes of the hutch's own indexer, and the choice between the two.

Each review holds one indexer's outcomes and nothing else, and a verdict comes whole from one of them. So no comparison
mixes two indexers. The centre's verdict is shown once its sample on both sides of the move takes in the hutch's. That
choice counts answers and never looks at what they say, so it does not pick the luckier of two tests.

The hutch's outcomes are not records: they count towards no coverage, and their hits are still sent to the centre.
"""

from collections.abc import Iterable, MutableMapping, Sequence
from functools import partial
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging.hutch_sample import NEAR_S, HutchSample
from beamloop.ledger.judging.sample import SampledEntries
from beamloop.ledger.judging.tag_review import TagReview
from beamloop.ledger.judging.verdict_state import SHOWN_STEPS, VerdictState
from beamloop.model.records import Table
from beamloop.model.results import HutchResult, IndexedRate, Interval, JetStep, Verdict
from beamloop.net.epoch_store import EpochStore
from beamloop.verdicts.counts.tally import TALLY, with_screened
from beamloop.verdicts.shift.best import Search, finish
from beamloop.verdicts.shift.by_epoch import in_order

# The share of the hutch's sample that the centre must have answered to take over, and then to stay.
TAKES_OVER, STAYS = 0.9, 0.75
ENOUGH_HITS = (
    100  # A smaller sample of the hutch's is not worth preferring to what the centre has, or soon will.
)
# A trial reads a stay up to 8 s after its end. So the newest retired epochs keep the tallies of their last slices.
KEPT_TAILS, TAIL_SLICES = 32, 400
MOST_LOOKED_AT = 500  # Of the newest epochs, to tell whether the hutch has a say in the best setting.


class ExpiringEntries(SampledEntries, Protocol):
    @property
    def expired(self) -> int:
        """How many of its first frames can no longer be resent."""


class Findings(NamedTuple):
    """What a result gets from the hutch."""

    result: HutchResult
    jet_steps: tuple[JetStep, ...]


class _Ends(msgspec.Struct, frozen=True):
    """The hutch's answered hits in each of an epoch's first slices and its last, a byte for each."""

    first: bytes = b""
    last: bytes = b""
    slices: int = 0


class _Checkpoint(msgspec.Struct, frozen=True):
    review: bytes
    retired: tuple[_Ends, Findings] | None


class HutchReview:
    """Samples the newest steady epoch and its reference. Older ones keep only their evidence."""

    def __init__(
        self, centre: VerdictState, config: VerdictConfig | None = None, store: EpochStore | None = None
    ) -> None:
        store = store or EpochStore()
        self._centre = centre
        self._review = VerdictState(
            centre.grid,
            config,
            self._new_sample,
            own_indexer=True,
            memory=centre.memory,
            store=store,
            calculations=centre.calculations,
        )
        self._samples: dict[int, HutchSample] = {}
        self._entries_by_epoch: dict[int, ExpiringEntries] = {}
        self._retired: MutableMapping[int, tuple[_Ends, Findings]] = store.mapping(
            "hutch retired", tuple[_Ends, Findings]
        )
        self._counts = store.column(
            "hutch counts", (np.int32, 2)
        )  # The retired ones' sampled and indexed hits.
        self._tails: dict[int, tuple[int, Table]] = {}  # With the first slice of each.
        self._unsettled: set[int] = set()  # Epochs with outcomes or slices that are not tallied yet.
        self._findings: dict[int, tuple[int, Findings]] = {}  # With the window in which they were worked out.
        self._shown: MutableMapping[int, Verdict] = store.mapping("shown verdicts", Verdict)
        self._shown_from_here = store.numbers("shown from the hutch")
        self._restored: set[int] = set()  # Epochs whose sample is in a checkpoint, until their next update.
        self._oldest_sampled = 0
        self._retiring: set[int] = set()  # They take in no more changes.
        self._just_retired: set[int] = set()  # Since the last update.

    def update(self, entries_by_epoch: Iterable[tuple[ExpiringEntries, list[int]]]) -> list[int]:
        """Call it after the centre's review has had the same changes. Returns the epochs with news from here."""
        news, sampled = sorted(self._unsettled), self._sampled_epochs()
        oldest = sampled[-1] if sampled else 0
        overtaken = [n for n in sorted(self._samples) if self._oldest_sampled <= n < oldest]
        self._oldest_sampled = oldest
        changes = {n: (self._entries_by_epoch[n], list[int]()) for n in news + overtaken}
        for number, (epoch_entries, changed) in sorted(
            (changes | {it[0].epoch.number: it for it in entries_by_epoch}).items()
        ):
            is_over = number < oldest and (
                number not in self._centre.samples or epoch_entries.expired >= epoch_entries.captured
            )
            if number in self._retiring:
                self._unsettled.discard(number)
                continue
            if number in self._retired or (
                is_over and number not in self._samples and number not in self._restored
            ):
                continue
            self._entries_by_epoch[number] = epoch_entries
            sample = self._samples.get(number)
            is_whole = sample and sample.epoch_entries is epoch_entries and self._review.is_whole(number)
            if sample and is_whole and not sample.differs_in(changed):
                self._review.enter(epoch_entries)
            else:
                self._review.update(epoch_entries, changed)
            self._unsettled.discard(number)
            if epoch_entries.epoch.end_frame is not None and number in news:
                self._review.catch_up(number)
            if not self._review.is_current(number):
                self._unsettled.add(number)
            elif is_over:
                self._retiring.add(number)
                self._review.calculations.soon(
                    (self, number), partial(self._retire, number), self._review.with_reference(number)
                )
        retired, self._just_retired = self._just_retired, set()
        return sorted({*news, *overtaken, *retired})

    @property
    def review(self) -> VerdictState:
        """Of the hutch's outcomes alone."""
        return self._review

    def prepare(self, number: int) -> None:
        """Unless the centre's verdict on this epoch is shown, make both reviews' calculations in one request."""
        last, reviews = self._shown.get(number), (self._centre, self._review)
        if number not in self._samples or (last and last.indexer == "centre"):
            return
        together = self._centre.calculations.together
        together(*(partial(review.evidence, number) for review in reviews))
        if (against := self._centre.awaited_verdict(number).against) is not None:
            self._review.uphold(number, last or Verdict())
            together(*(partial(review.verdict, number, against) for review in reviews))

    def forget(self, number: int) -> None:
        """The epoch has a new indexing version. It is sampled anew only if the current verdict needs it."""
        self._review.forget(number)
        for known in self._entries_by_epoch, self._samples, self._retired, self._tails, self._findings:
            known.pop(number, None)
        for numbers in self._restored, self._unsettled, self._retiring:
            numbers.discard(number)
        self._counts.rows(number + 1)[number] = 0

    def is_sampling(self, number: int) -> bool:
        return number in self._samples or number in self._restored

    def sum_up(self, number: int) -> None:
        """As `VerdictState.sum_up`."""
        self._review.sum_up(number)

    def choose(self, room: int) -> tuple[int, list[int]] | None:
        """An epoch, and at most `room` of its hits. Those that are never noted stay out of the sample."""
        for number in self._sampled_epochs():
            sample = self._samples.get(number)
            if sample and sample.epoch_entries.epoch.has_cell and (frames := sample.choose(room)):
                return number, frames
        return None

    def is_awaited(self, number: int) -> bool:
        """Whether people have just moved to this epoch, and wait for a verdict that rests on the hutch's sample."""
        sample, shown = self._samples.get(number), self._shown.get(number)
        if sample is None or sample.epoch_entries.captured > sample.awaited_s * sample.epoch_entries.rate_hz:
            return False
        return shown is not None and (shown.indexer, shown.yield_) == ("hutch", "undecided")

    def note(
        self, number: int, frames: list[int], resolutions_a: Sequence[float | None], version: int = 0
    ) -> None:
        """As `HutchSample.note`. `version` is the indexing version that the hits came with."""
        is_sampled = number in self._samples and number not in self._retiring
        if frames and is_sampled and version == self._review.version_of(number):
            self._samples[number].note(frames, resolutions_a)
            self._unsettled.add(number)

    def tallies(self, number: int, first: int, end: int) -> Table:
        """The tallies of these slices of an epoch that is being sampled, or was lately."""
        if number in self._samples:
            return self._samples[number].tallies_of(first, end)
        start, tail = self._tails.get(number, (0, np.zeros(0, TALLY)))
        return tail[max(first - start, 0) : max(end - start, 0)]

    def own_verdict(self, number: int, of_centre: Verdict) -> Verdict:
        """The verdict to publish for an epoch, given the centre's."""
        last, against = self._shown.get(number), of_centre.against
        if self._centre_leads(number, against):
            if last and last.indexer == "hutch" and against is not None:
                # The calls that people have seen stand for as long as the other indexer leans their way.
                self._centre.uphold(number, last)
                of_centre = self._centre.own_verdict(number)
            shown = of_centre
        else:
            self._review.uphold(number, last or Verdict())
            found = of_centre if against is None else self._review.verdict(number, against)
            shown = replace(found, indexer="hutch")
        self.uphold(number, shown)
        return shown

    def verdict(self, number: int, against: int) -> Verdict:
        earlier, later = sorted((number, against))
        if self._centre_leads(later, earlier):
            return self._centre.verdict(number, against)
        return replace(self._review.verdict(number, against), indexer="hutch")

    def indexed_rate(self, number: int) -> IndexedRate | None:
        return self._review.indexed_rate(number)

    def tags_of(self, number: int) -> TagReview:
        return self._review.tags_of(number)

    def uphold(self, number: int, published: Verdict) -> None:
        """Take over what another ledger published."""
        self._shown[number] = published
        (self._shown_from_here.add if published.indexer == "hutch" else self._shown_from_here.discard)(number)

    def best(self, among: Iterable[int]) -> int | None:
        """The centre's choice, unless the hutch prefers a setting for which the centre has no figures."""
        return finish(self.search_best(among))

    def has_yield(self, number: int) -> bool:
        """Whether either indexer knows enough of it to set it against other settings."""
        return self._centre.has_yield(number) or self._has_enough(number)

    def _has_enough(self, number: int) -> bool:
        return bool((found := self.findings(number)) and found.result.hits_sampled >= ENOUGH_HITS)

    def contenders(self, numbers: Table) -> Table:
        return np.union1d(self._centre.contenders(numbers), self._review.contenders(numbers))

    def search_best(self, among: Iterable[int]) -> Search:
        """`best` in steps."""
        among, centre, own = in_order(among), self._centre, self._review
        chosen = yield from centre.search_best(among)
        at_hutch = among[self._shown_from_here.mask(among.max(initial=0) + 1)[among]]
        unknown = centre.without_yield(at_hutch)[::-1][:MOST_LOOKED_AT].tolist()
        if not any(map(self._has_enough, unknown)):
            return chosen
        ours = yield from own.search_best(among)
        if ours is None or chosen is None or own.has_yield(chosen):
            return chosen if ours is None else ours
        if centre.has_yield(ours):
            return chosen
        # No one indexer has seen both. The newest setting that both have indexed says how the two differ.
        shared = (
            n
            for n in among[::-1][:MOST_LOOKED_AT].tolist()
            if _has_indexed(own, n) and _has_indexed(centre, n)
        )
        factor = next((_yield(centre, n).value / _yield(own, n).value for n in shared), 1.0)
        return ours if factor * _yield(own, ours).low > _yield(centre, chosen).low else chosen

    def findings(self, number: int) -> Findings | None:
        """While the centre's verdict on an open epoch is shown, these are worked out only once a window."""
        if (sample := self._samples.get(number)) is None:
            return self._retired[number][1] if number in self._retired else None
        tallies, is_open = sample.tallies, sample.epoch_entries.epoch.end_frame is None
        window, known = len(sample.waiting) // self._centre.grid.window_slices, self._findings.get(number)
        if (
            known
            and known[0] == window
            and (window or known[1].result.yield_)
            and is_open
            and self._shown.get(number, Verdict()).indexer != "hutch"
        ):
            return known[1]
        near = round(NEAR_S / sample.epoch_entries.slice_s) or 1
        report, recent = self._review.report(number), tallies[-near:]
        result = HutchResult(
            *sample.totals(),
            report.index_rate,
            report.yield_,
            report.resolution_a,
            stale=bool(
                is_open
                and len(recent) == near
                and recent["hits"][: near // 2].any()
                and not recent["answered"].any()
            ),
        )
        self._findings[number] = window, Findings(result, report.jet_steps)
        return self._findings[number][1]

    def counts(self, numbers: Table) -> Table:
        """For each of these epochs, its sampled hits and the indexed ones among them."""
        counts = self._counts.rows(numbers.max(initial=0) + 1)[numbers]
        for place in np.flatnonzero(np.isin(numbers, list(self._samples))).tolist():
            counts[place] = self._samples[int(numbers[place])].totals()
        return np.asarray(counts)

    def jet_steps(self, number: int, of_centre: tuple[JetStep, ...]) -> tuple[JetStep, ...]:
        """The steps that either review has found, each once. Only one of them may know what it did to the yield."""
        found, near = self.findings(number), 2 * self._centre.grid.window_frames
        steps = list(of_centre)
        for own in found.jet_steps if found else ():
            same = [step for step in of_centre if abs(step.frame - own.frame) <= near]
            if not same or (own.metric == "yield" and all(step.metric != "yield" for step in same)):
                steps = [own, *(step for step in steps if step not in same)]
        return tuple(sorted(steps, key=lambda step: step.frame)[-SHOWN_STEPS:])

    def checkpoint(self, number: int) -> bytes:
        if number not in self._samples and number not in self._retired:
            return b""
        return msgspec.msgpack.encode(_Checkpoint(self._review.checkpoint(number), self._retired.get(number)))

    def restore(self, number: int, checkpoint: bytes) -> None:
        if checkpoint:
            saved = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
            self._review.restore(number, saved.review)
            if saved.retired:
                self._retired[number] = saved.retired
            else:
                self._restored.add(number)

    def _new_sample(self, epoch_entries: SampledEntries) -> HutchSample:
        self._restored.discard(number := epoch_entries.epoch.number)
        sample = HutchSample(epoch_entries, self._centre.grid, self._centre.wait_s(number))
        self._samples[number] = sample
        return sample

    def _sampled_epochs(self) -> list[int]:
        """Newest first."""
        current = self._centre.current
        return [number for number in (current, self._centre.reference_of(current)) if number is not None]

    def _retire(self, number: int) -> None:
        if number not in self._retiring:
            return
        self._review.settle(number)
        if findings := self.findings(number):
            self._retired[number] = self._ends(number), findings
            self._counts.rows(number + 1)[number] = findings.result.hits_sampled, findings.result.indexed
        size = len(self._samples[number].waiting)
        start = max(size - TAIL_SLICES, 0)
        self._tails[number] = start, self._samples[number].tallies_of(start, size).copy()
        if len(self._tails) > KEPT_TAILS:
            del self._tails[min(self._tails)]
        self._review.retire(number)
        del self._entries_by_epoch[number], self._samples[number], self._findings[number]
        self._retiring.remove(number)
        self._just_retired.add(number)

    def _ends(self, number: int) -> _Ends:
        if (sample := self._samples.get(number)) is None:
            return self._retired[number][0] if number in self._retired else _Ends()
        answered, near = (
            with_screened(sample.tallies, "answered"),
            round(NEAR_S / sample.epoch_entries.slice_s) or 1,
        )
        first, last = (each.astype(np.uint8).tobytes() for each in (answered[:near], answered[-near:]))
        return _Ends(first, last, len(sample.waiting))

    def _share_answered(self, number: int, *, at_end: bool) -> float:
        """How much of the hutch's sample near one end of an epoch the centre has tallied too."""
        ends = self._ends(number)
        own = np.frombuffer(ends.last if at_end else ends.first, np.uint8)
        first = (ends.slices - len(own)) * at_end
        if (theirs := self._centre.answered(number, first, first + len(own))) is None:
            return 1.0
        # On a starved machine the hutch has a few hits, perhaps just those that the centre has not reached.
        if (size := int(own.sum())) < ENOUGH_HITS and theirs.sum() >= 2 * size:
            return 1.0
        return float(np.minimum(own[: len(theirs)], theirs).sum() / size)

    def _centre_leads(self, later: int, earlier: int | None) -> bool:
        if (
            earlier is not None
            and self._centre.differences(later, earlier)
            and not self._review.differences(later, earlier)
        ):
            return not (self._review.has_yield(later) and self._review.has_yield(earlier))
        last = self._shown.get(later)
        has_led = last and (last.indexer, last.against) == ("centre", earlier) and "yield" in last.change
        shares = [self._share_answered(later, at_end=False)]
        shares += [] if earlier is None else [self._share_answered(earlier, at_end=True)]
        if min(shares) >= (STAYS if has_led else TAKES_OVER):
            return True
        numbers = [later] if earlier is None else [earlier, later]
        if not all(self._review.has_yield(number) for number in numbers):
            return True
        # A sample on which the built-in indexer fails altogether is left to a plug-in that does not.
        return not any(_has_indexed(self._review, n) for n in numbers) and any(
            _has_indexed(self._centre, n) for n in numbers
        )


def _yield(review: VerdictState, number: int) -> Interval:
    return review.evidence(number).interval("yield") or Interval(0.0, 0.0, 1.0)


def _has_indexed(review: VerdictState, number: int) -> bool:
    return review.has_yield(number) and not review.evidence(number).mean.estimates["yield"].none_seen
