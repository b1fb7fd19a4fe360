"""Keeps `VerdictState` in step with the epochs' entries, and reads each epoch's intervals and verdict from it. No I/O.

An epoch that can get no more work is retired from the review, and only its last intervals are kept. A late record
brings it back. An epoch whose shed hits are not yet next in line *rests* in the same way, until backfill comes near.
"""

import asyncio
import heapq
from collections.abc import Callable, Container, Iterator, Mapping, MutableMapping
from functools import partial
from itertools import islice, takewhile
from typing import NoReturn

import msgspec
import numpy as np

from beamloop.config.instrument import KnobConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import Changes, EpochJoin
from beamloop.ledger.counting.rules import answered_in, candidates_in
from beamloop.ledger.judging.assessment import Assessment, Shown, remote_result
from beamloop.ledger.judging.best_setting import BestSetting
from beamloop.ledger.judging.calculations import ALL_EPOCHS, Calculations
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.sample import SampledEntries, pending_hits
from beamloop.ledger.judging.tag_review import judged_tags
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.records import Table
from beamloop.model.results import IndexedRate, Result, Site, TagResult, Verdict
from beamloop.net.database import CheckpointDamaged
from beamloop.verdicts.shift.knob_memory import KnobMemory

# Backfill goes oldest first. So many epochs with shed hits stay in the review, and more until they have so many hits.
LEAST_AWAKE, AWAKE_HITS, MOST_AWAKE_SLICES = 3, 300_000, 40_000
MOST_AWAKE = 100
# Waking an epoch reads its pages. So many are woken at once, and more while they have few slices.
LEAST_WAKES, MOST_WAKES, WAKE_SLICES = 2, 10, 1000
WEIGH_ALL_EVERY_S = 2.0


class _Saved(msgspec.Struct, frozen=True):
    """What the reviews need to go on with a recent epoch."""

    review: bytes
    hutch: bytes


class _Resting(MutableMapping[int, SampledEntries]):
    """The resting epochs. It holds only their numbers, so that they can be put away."""

    def __init__(self, join: EpochJoin) -> None:
        self._numbers, self._entries_by_epoch = join.store.numbers("resting epochs"), join.entries_by_epoch

    def __contains__(self, number: object) -> bool:
        return number in self._numbers

    def __iter__(self) -> Iterator[int]:
        return iter(self._numbers)

    def __len__(self) -> int:
        return len(self._numbers)

    def __getitem__(self, number: int) -> SampledEntries:
        if number not in self._numbers:
            raise KeyError(number)
        return self._entries_by_epoch[number]

    def __setitem__(self, number: int, epoch_entries: SampledEntries) -> None:
        self._numbers.add(number)

    def __delitem__(self, number: int) -> None:
        self._numbers.remove(number)


def _backlog(epoch_entries: EpochEntries) -> tuple[int, int]:
    """Its hits without an outcome, and its slices."""
    totals = epoch_entries.totals
    return candidates_in(totals) - answered_in(totals), epoch_entries.slice_count


class Judge:
    """The centre's review and the hutch's, and each epoch's state in them: withheld, awake, resting or retired."""

    def __init__(
        self,
        join: EpochJoin,
        config: VerdictConfig,
        *,
        at_hutch: bool = False,
        knobs: Mapping[str, KnobConfig] | None = None,
        calculations: Calculations | None = None,
    ) -> None:
        tolerances = {name: knob.tolerance for name, knob in (knobs or {}).items()}
        self.calculations = calculations or Calculations()
        self.review = VerdictState(
            join.grid, config, memory=KnobMemory(knobs), store=join.store, calculations=self.calculations
        )
        self.review.resting = _Resting(join)
        self.hutch = HutchReview(self.review, config, join.store) if at_hutch else None
        self.best = BestSetting(join, self.review, self.hutch, tolerances)
        self.retired: MutableMapping[int, Assessment] = join.store.mapping(
            "retired", Assessment
        )  # Or resting.
        self._saved: MutableMapping[int, _Saved | None] = join.store.mapping(
            "judged", _Saved | None, cached=0
        )
        join.columns.of(_backlog, (np.int32, 2))
        self._active: set[int] = set()  # Epochs whose slices have changed since `rest_and_wake`.
        self.withheld: set[int] = set()  # Unread epochs before `first_recent`, until they are admitted.
        self.first_recent = 0  # The older epoch of the verdict that was current when reading began.
        self.columns = join.columns
        self._join = join
        self._entries_by_epoch = join.entries_by_epoch
        self._unjudged: set[int] = set()  # Epochs whose entries have changed since the review last saw them.
        self._restored: set[int] = set()
        self._loading: set[int] = set()  # Epochs whose review is waiting for pages.
        self._pending: dict[int, int] = {}  # As last shown.
        self._just_retired: set[int] = set()  # Since the last `note`.

    async def run(self, is_assessed: Callable[[], bool]) -> NoReturn:
        """Retires epochs. Unless it `is_assessed` anyway, it keeps evidence recent for checkpoints and a takeover."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.calculations.run())
            while True:
                await asyncio.sleep(WEIGH_ALL_EVERY_S)
                if not is_assessed():
                    await self.weigh_all(ALL_EPOCHS)

    async def weigh_all(self, renews: Container[int] = ()) -> None:
        """Make the evidence that it `lacks_evidence` for, and renew that of these epochs."""
        parts = [review.weigh_all for review in self._reviews()]
        await self.calculations.finish(partial(self.calculations.together, *parts), renews)

    def lacks_evidence(self) -> bool:
        """Whether a checkpoint would have to weigh on the spot."""
        return any(review.lacks_evidence() for review in self._reviews())

    def _reviews(self) -> list[VerdictState]:
        return [self.review, *([self.hutch.review] if self.hutch else [])]

    def withhold(self) -> None:
        """Keep all epochs before those of the current verdict from the review. Call it before any `note`."""
        steady = [
            epoch_entries.epoch.number
            for epoch_entries in self._entries_by_epoch.recent_from()
            if epoch_entries.epoch.kind == "steady"
        ]
        self.first_recent = next(
            (n for n in steady[-2::-1] if _may_have_frames(self._entries_by_epoch[n])), 0
        )
        self.withheld = {number for number in self._entries_by_epoch.recent if number < self.first_recent}

    def admit(self, number: int) -> None:
        """The next `note` of this epoch takes it into the review."""
        self.withheld.remove(number)

    def save(self, number: int) -> None:
        """Have the store's next save take what is known of this recent epoch."""
        self._saved[number] = (
            None
            if number in self._unjudged
            else _Saved(self.review.checkpoint(number), self.hutch.checkpoint(number) if self.hutch else b"")
        )

    def restore(self) -> None:
        """Go on with the recent epochs of a store that has just been opened."""
        for number in sorted(self._entries_by_epoch.recent):
            if (saved := self._saved.get(number)) is None:
                if number not in self.retired:
                    self._unjudged.add(number)
                continue
            try:
                self.review.restore(number, saved.review)
                if self.hutch:
                    self.hutch.restore(number, saved.hutch)
            except (msgspec.DecodeError, ValueError) as error:
                raise CheckpointDamaged(f"its verdicts were written by another release: {error}") from None
            self._restored.add(number)

    def put_away(self, published: Result) -> bool:
        """Take over an old epoch's last result, unless its review is not over. Returns whether it is."""
        if (number := published.epoch) not in self.retired or number in self.withheld:
            return False
        if self.hutch and self.hutch.is_sampling(number):
            return False
        self.uphold(published)
        self.review.sum_up(number)
        if self.hutch:
            self.hutch.sum_up(number)
        self._saved[number] = None
        self._restored.discard(number)
        return True

    def is_final(self, number: int) -> bool:
        return number in self.retired and number not in self.review.resting

    def rest_and_wake(self, stuck: Container[int] = ()) -> None:
        """Keep samples only for the epochs of the current verdict, and for those that backfill takes next.

        The `stuck` ones have hits that cannot be indexed for now, and must not keep later epochs resting.
        """
        review, hits, slices, woken = self.review, 0, 0, list[int]()
        recent, backlog = self._first_of_verdict(), self.columns.of(_backlog, (np.int32, 2))
        sampled = [number for number in sorted(review.samples) if number < recent]
        older = takewhile(recent.__gt__, heapq.merge(sampled, review.resting))
        awake = set[int]()
        for number in islice((n for n in older if n not in self.withheld and n not in stuck), MOST_AWAKE):
            if len(awake) >= LEAST_AWAKE and (hits >= AWAKE_HITS or slices >= MOST_AWAKE_SLICES):
                break
            awake.add(number)
            hits, slices = hits + backlog.item(number, 0), slices + backlog.item(number, 1)
            may_wake = len(woken) < (MOST_WAKES if sum(woken) < WAKE_SLICES else LEAST_WAKES)
            if number in self.retired and may_wake:
                del self.retired[number]
                self._join.touch(number)
                woken.append(backlog.item(number, 1))
        for number in sampled:
            if number in awake or number in self.withheld or number in stuck:
                continue
            if self._is_idle(self._entries_by_epoch[number]):
                self.calculations.soon(
                    ("rest", number), partial(self._rest, number), review.with_reference(number)
                )
        self._active = set()

    def _rest(self, number: int) -> None:
        if self._is_in_step(number) and self._is_idle(epoch_entries := self._entries_by_epoch[number]):
            self._retire(epoch_entries)
            self.review.resting[number] = epoch_entries
            self._join.touch(number)

    def _retire_if_final(self, number: int) -> None:
        if self._is_in_step(number) and (epoch_entries := self._entries_by_epoch[number]).final:
            self._retire(epoch_entries)
            self._just_retired.add(number)

    def _is_in_step(self, number: int) -> bool:
        """Whether it has a sample, with all of its entries."""
        review = self.review
        has_sample = number in review.samples and review.is_current(number)
        return has_sample and not review.is_superseded(self._entries_by_epoch[number])

    def _is_idle(self, epoch_entries: EpochEntries) -> bool:
        number = epoch_entries.epoch.number
        if (
            number in self._active
            or epoch_entries.expired < epoch_entries.captured
            or self._join.is_unread(number)
        ):
            return False
        return self.review.is_current(number) and not self.review.samples[number].pending.any()

    def _retire(self, epoch_entries: EpochEntries) -> None:
        number = epoch_entries.epoch.number
        self.review.settle(number)
        self.retired[number] = self.assess(epoch_entries)
        self.review.retire(number)
        self._pending.pop(number)

    def _supersede(self, epoch_entries: EpochEntries) -> None:
        """Set aside what was judged of an epoch.

        It has a new indexing version. Unless the current verdict needs it, it rests until backfill comes near.
        """
        review, number = self.review, epoch_entries.epoch.number
        if self.hutch:
            self.hutch.forget(number)
        if number in review.resting and number not in self.retired:
            return  # Its turn has come.
        if number >= self._first_of_verdict():
            self.retired.pop(number, None)
        elif number in self.retired or number in review.samples:
            hit_rate, _, verdict, steps = self.retired.get(number) or self.assess(epoch_entries)
            self.retired[number] = Assessment(
                hit_rate, remote_result(epoch_entries, 0, None, None, None), verdict, steps
            )
            review.retire(number)
            review.resting[number] = epoch_entries
            self._pending.pop(number, None)
            self._loading.discard(number)

    def _first_of_verdict(self) -> int:
        return self.review.reference_of(self.review.current) or 0

    def knows(self, number: int) -> bool:
        """Whether it can `show` this epoch. Otherwise a later `note` takes that in."""
        return number not in self.withheld and (number in self.retired or number in self.review.samples)

    def prepare(self, epoch_entries: EpochEntries) -> None:
        """For `show`. An epoch that has been indexed again is weighed at once, since its result waits for that."""
        number, totals = epoch_entries.epoch.number, epoch_entries.totals
        if epoch_entries.epoch.superseded and answered_in(totals) == candidates_in(totals):
            self.review.catch_up(number)
        if self.hutch:
            self.hutch.prepare(number)

    def note(self, changes: Changes) -> Changes:
        """Returns the changes, with every other epoch whose assessment may differ because of them."""
        changes = {number: [] for number in sorted(self._loading | self._just_retired)} | changes
        affected = dict(changes)
        for number in self.withheld.intersection(changes):
            if changes.pop(number) or number not in self._restored:
                self._unjudged.add(number)
                self.retired.pop(number, None)
        for number in (self._join.unread or set()).intersection(changes):
            # Hours of slices may have just been charted, of which nothing is read yet.
            indices = np.array(changes[number], np.int64)
            with_frames = self._entries_by_epoch[number].slices["included"][indices] > 0
            changes[number] = affected[number] = indices[with_frames].tolist()
        for number in self._unjudged.intersection(changes):
            self._unjudged.remove(number)
            changes[number] = affected[number] = list(range(self._entries_by_epoch[number].slice_count))
        updated = []
        for number, slices in changes.items():
            if self.review.is_superseded(self._entries_by_epoch[number]):
                self._supersede(self._entries_by_epoch[number])
            if number in self.retired and not slices:
                continue
            self.retired.pop(number, None)
            if slices:
                self._active.add(number)
            self.review.update(epoch_entries := self._entries_by_epoch[number], slices)
            self._loading.discard(number)
            if not self.review.is_current(number):
                self._loading.add(number)
            elif epoch_entries.final:
                self.calculations.soon(
                    ("retire", number),
                    partial(self._retire_if_final, number),
                    self.review.with_reference(number),
                )
            updated.append(number)
        retired, self._just_retired = sorted(self._just_retired), set()
        updated += retired
        for number in filter(
            self.review.is_steady, retired
        ):  # It may have changed which setting is the best.
            affected.setdefault(self.best.newest_steady_like(self._entries_by_epoch[number]), [])
        if self.hutch:
            recent = (
                (self._entries_by_epoch[n], slices) for n, slices in changes.items() if n >= self.first_recent
            )
            updated += self.hutch.update(recent)
        for each in *updated, *self.review.judged_against_any(updated):
            affected.setdefault(each, [])
        return affected

    def dispatched(self) -> Changes:
        """The epochs that have more or fewer hits on their way than when they were last assessed."""
        samples = self.review.samples
        return {n: [] for n, known in self._pending.items() if pending_hits(samples[n].sent) != known}

    def show(self, epoch_entries: EpochEntries) -> Shown:
        number, (hit_rate, remote, verdict, steps) = epoch_entries.epoch.number, self.assess(epoch_entries)
        if self.hutch is None or epoch_entries.epoch.kind != "steady" or not epoch_entries.epoch.has_cell:
            return Shown(hit_rate, remote, None, verdict, steps)
        verdict, found = self.hutch.own_verdict(number, verdict), self.hutch.findings(number)
        return Shown(
            hit_rate, remote, found.result if found else None, verdict, self.hutch.jet_steps(number, steps)
        )

    def with_counts(self, shown: Shown, epoch_entries: EpochEntries) -> Shown:
        """An earlier assessment of this epoch, with the centre's counts as they are now."""
        number, remote, pending = epoch_entries.epoch.number, shown.remote, 0
        if kept := self.retired.get(number):
            return shown._replace(remote=kept.remote)
        if sample := self.review.samples.get(number):
            self._pending[number] = pending = pending_hits(sample.sent)
        intervals = remote.index_rate, remote.yield_, remote.resolution_a
        return shown._replace(
            remote=remote_result(epoch_entries, pending * epoch_entries.epoch.has_cell, *intervals)
        )

    def unassessed(self, epoch_entries: EpochEntries) -> Shown:
        """What can be shown of an epoch before any of it is weighed."""
        number, verdict = epoch_entries.epoch.number, self.review.awaited_verdict(epoch_entries.epoch.number)
        if verdict.against is not None:
            verdict = msgspec.structs.replace(verdict, wait_s=round(self.review.wait_s(number), 1))
        return self.with_counts(
            Shown(None, remote_result(epoch_entries, 0, None, None, None), None, verdict, ()), epoch_entries
        )

    def tags(
        self, epoch_entries: EpochEntries, indexer: Site, verdict: Verdict, old: Result | None
    ) -> list[TagResult]:
        """Each tag's figures by this `indexer`, and its verdict by that of the epoch's. Calls of `old` may stand."""
        number = epoch_entries.epoch.number
        is_superseded = self.review.is_superseded(epoch_entries)
        last = (
            old.tags
            if old and old.indexing.version == epoch_entries.epoch.indexing.version and not is_superseded
            else ()
        )
        reviews = {"centre": self.review, "hutch": self.hutch or self.review}
        shown, judging = (reviews[site].tags_of(number) for site in (indexer, verdict.indexer))
        return judged_tags(number, verdict, last, shown=shown, judging=judging)

    def indexed_rate(self, result: Result) -> IndexedRate | None:
        """The indexed rate of an open, steady epoch, by the indexer whose figures the result shows."""
        if (result.state, result.kind) != ("open", "steady") or not result.indexing.has_cell:
            return None
        return (self.hutch if self.hutch and result.indexer == "hutch" else self.review).indexed_rate(
            result.epoch
        )

    def uphold(self, published: Result) -> None:
        """Take over what another ledger published."""
        self.review.uphold(published.epoch, published.verdict, published.jet_steps)
        if self.hutch:
            self.hutch.uphold(published.epoch, published.verdict)

    def settled_outcomes(self, number: int, first: int, end: int) -> Table:
        """These slices' answered hits and their indexed ones, in two rows, by the indexer that has done more slices.

        A slice whose sample still lacks an outcome counts as empty, since successes may come sooner than failures.
        """
        sample, found = self.review.samples.get(number), [np.zeros((2, end - first), np.int64)]
        of_centre = [sample.tallies_of(first, end)] if sample else []
        for tallies in of_centre + ([self.hutch.tallies(number, first, end)] if self.hutch else []):
            if len(tallies) == end - first:
                found.append(
                    np.array([tallies["answered"], tallies["indexed"]]) * (tallies["unanswered"] == 0)
                )
        return max(found, key=lambda counts: np.count_nonzero(counts[0]))

    def compare(self, number: int, against: int) -> Verdict:
        return (self.hutch or self.review).verdict(number, against)

    def assess(self, epoch_entries: EpochEntries) -> Assessment:
        """By the centre's outcomes."""
        number = epoch_entries.epoch.number
        if kept := self.retired.get(number):
            return kept._replace(verdict=self.review.own_verdict(number))
        report = self.review.report(number)
        self._pending[number] = report.pending
        if not epoch_entries.epoch.has_cell:  # Slices without a hit would make up a yield of zero.
            steps = tuple(step for step in report.jet_steps if step.metric != "yield")
            return Assessment(
                report.hit_rate, remote_result(epoch_entries, 0, None, None, None), report.verdict, steps
            )
        remote = remote_result(
            epoch_entries, report.pending, report.index_rate, report.yield_, report.resolution_a
        )
        return Assessment(report.hit_rate, remote, report.verdict, report.jet_steps)


def _may_have_frames(epoch_entries: EpochEntries) -> bool:
    """With beam and jet. Of an epoch that has not been read yet, only the map tells."""
    return bool(epoch_entries.totals["usable"] or (epoch_entries.captured and not epoch_entries.included))
