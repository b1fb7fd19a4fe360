"""Every epoch's sample and evidence, and from them the intervals and verdicts that the ledger publishes.

An epoch that still has work keeps a `Sample`. A retired one keeps only its `Evidence`, so any two epochs of a shift can
be compared at once.
"""

import dataclasses
import gc
from collections.abc import Callable, Collection, Iterable, MutableMapping
from functools import cache, partial
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging.calculations import Calculations
from beamloop.ledger.judging.long_epochs import KeptSlices
from beamloop.ledger.judging.sample import Sample, SampledEntries, compile_kernels, pending_hits
from beamloop.ledger.judging.so_far_review import indexed_rate, statements
from beamloop.ledger.judging.tag_review import TagReview
from beamloop.ledger.judging.weighing import Case, weigh_epoch
from beamloop.model.clock_time import unix_time_of
from beamloop.model.entries import Grid
from beamloop.model.records import Table
from beamloop.model.results import IndexedRate, Interval, JetStep, SoFar, Verdict
from beamloop.model.trials import command_id, trial_behind
from beamloop.net.epoch_store import EpochStore
from beamloop.verdicts.comparison import Pair, Terms, judge
from beamloop.verdicts.contrast import tag_ratios
from beamloop.verdicts.counts.dropouts import dropouts_of_stay
from beamloop.verdicts.counts.empty_end import EmptyEnd, empty_end_of
from beamloop.verdicts.counts.outcomes import SENT
from beamloop.verdicts.counts.stoppage import Stoppage, stoppage_of
from beamloop.verdicts.counts.tally import with_screened
from beamloop.verdicts.estimate import CHANGE_ODDS, least_deviations
from beamloop.verdicts.evidence import Evidence, Step, weigh
from beamloop.verdicts.headline import TOO_EARLY
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.shams import with_shams
from beamloop.verdicts.shift.best import Search, finish
from beamloop.verdicts.shift.by_epoch import in_order
from beamloop.verdicts.shift.comparability import Indexed
from beamloop.verdicts.shift.knob_memory import KnobMemory, Moves
from beamloop.verdicts.shift.shift_evidence import ShiftEvidence, Span
from beamloop.verdicts.so_far import Stay, compile_so_far
from beamloop.verdicts.whole_epochs import Figures, with_whole_epochs

# An epoch is weighed again once its frames or its outcomes have grown by this share. Less than that changes little, so
# it may wait for this many updates, or for one update for every so many slices and sent hits that must be read.
WORTH_WEIGHING = 0.05
UPDATES_PUT_OFF, SLICES_AN_UPDATE, SENT_AN_UPDATE = 10, 2000, 2000
UPDATE_S = 0.05  # The usual time between updates. Rarer ones count by their time.
SHOWN_STEPS = 8
AFTER_A_STAY = Verdict(
    headline="No verdict: the knobs came here from a short stay of a trial",
    detail="Nobody chose that setting. To judge this one, compare this epoch with the one from before the trial.",
)


@dataclasses.dataclass(frozen=True, slots=True)
class Report:
    hit_rate: Interval | None
    index_rate: Interval | None
    yield_: Interval | None
    resolution_a: Interval | None
    pending: int
    verdict: Verdict
    jet_steps: tuple[JetStep, ...] = ()


class _Checkpoint(msgspec.Struct, frozen=True):
    version: Literal[4]  # Raise it when a tally, the evidence or a grid of wander changes.
    span: Span
    evidence: bytes
    verdict: Verdict
    tallies: bytes = b""
    tags: bytes = b""
    moves: Moves = {}


class _Weighed(NamedTuple):
    """How far an epoch had got when it was last weighed."""

    counts: tuple[int, int] = (0, 0)  # Of frames and outcomes.
    seconds: float = 0.0
    updates_since: int = 0


class VerdictState:
    """Keeps a sample for each unfinished epoch, and weighs its tallies when they are next asked for."""

    def __init__(
        self,
        grid: Grid,
        config: VerdictConfig | None = None,
        new_sample: Callable[[SampledEntries], Sample] = Sample,
        *,
        own_indexer: bool = False,
        memory: KnobMemory | None = None,
        store: EpochStore | None = None,
        calculations: Calculations | None = None,
    ) -> None:
        """With `own_indexer`, its samples' outcomes are not from the indexer that their epochs name.

        `memory` says how long each knob may upset the jet, and learns from the moves. By default none is declared.
        """
        self.memory = memory or KnobMemory()
        self.calculations = calculations = calculations or Calculations()
        self._own_indexer = own_indexer
        self._new_sample = new_sample
        self.grid = grid
        self.samples: dict[int, Sample] = {}
        self.resting: MutableMapping[
            int, SampledEntries
        ] = {}  # Epochs with shed hits that have no sample for now.
        self.newest = -1
        store, name = store or EpochStore(), "hutch" if own_indexer else "centre"
        config, compare = config or VerdictConfig(), calculations.remembering(judge)
        self._history = ShiftEvidence(config, self.memory, store, name, compare)
        packed = store.mapping(f"{name} tags", bytes)
        self._tags = TagReview(self._history, self.samples, config, packed, calculations)
        self._outdated: set[int] = set()
        self._hurried: set[int] = set()  # Those of them that stay so until no update is left unweighed.
        self._without_end: int | None = None  # The epoch that was running when it was last weighed.
        self._stated: tuple[object, SoFar] = None, SoFar()  # Of the running epoch, and what they rest on.
        self._weighed: dict[int, _Weighed] = {}
        self._restored: dict[int, _Checkpoint] = {}

    def update(self, epoch_entries: SampledEntries, changed: Collection[int]) -> None:
        """Take in the slices of an epoch that changed. Call it again, changes or not, until `is_current`."""
        number = epoch_entries.epoch.number
        if self.is_superseded(epoch_entries):
            self.forget(number)
        self.enter(epoch_entries)
        if number not in self.samples:
            self.resting.pop(number, None)
            self.samples[number], self._weighed[number] = self._new_sample(epoch_entries), _Weighed()
            known = self._restored.pop(number, None)
            self.samples[number].adopt(known.tallies if known else b"")
        sample, then = self.samples[number], self._weighed[number]
        sample.epoch_entries = epoch_entries
        is_weighed = then.counts == _counts(epoch_entries) != (0, 0) and not then.updates_since
        # Outcomes of its own indexer come without any change of the epoch's entries.
        if is_weighed and sample.is_current and not changed and not self._own_indexer:
            return
        sample.refresh(changed)
        self._weighed[number] = then._replace(updates_since=then.updates_since + 1)
        if self._is_worth_weighing(number) or not self._history.has_evidence(number):
            self._outdated.add(number)

    def enter(self, epoch_entries: SampledEntries) -> None:
        """The part of `update` that does not concern the sample."""
        self._enter(epoch_entries.epoch.number, self._span_of(epoch_entries))

    def _is_worth_weighing(self, number: int) -> bool:
        sample, then = self.samples[number], self._weighed[number]
        counts = zip(_counts(sample.epoch_entries), then.counts, strict=True)
        grown = any(abs(now - before) > WORTH_WEIGHING * before for now, before in counts)
        put_off = max(
            UPDATES_PUT_OFF, len(sample.tallies) / SLICES_AN_UPDATE + len(sample.sent) / SENT_AN_UPDATE
        )
        return (
            grown or then.updates_since >= put_off or self._has_aged(number, then.seconds, put_off * UPDATE_S)
        )

    def _has_aged(self, number: int, then_s: float, most_s: float) -> bool:
        """Whether it has run on for long enough. Just after its verdict's wait, every slice tells much."""
        if not self._is_running(number):
            return False
        now_s, wait_s = self._history.spans[number].seconds, self._history.evidence(number).wait_s
        return now_s - then_s > (
            min(WORTH_WEIGHING * (now_s - wait_s), most_s) if now_s >= wait_s else most_s
        )

    def wait_s(self, number: int) -> float:
        """How long the verdict on this epoch must wait for an upset."""
        return self._history.upset_bound(number).wait_s

    def version_of(self, number: int) -> int:
        """The indexing version of the epoch's sample and evidence."""
        return span.indexed.indexing.version if (span := self._history.spans.get(number)) else 0

    def is_superseded(self, epoch_entries: SampledEntries) -> bool:
        """Whether its next `update` starts again, under a new indexing version."""
        number = epoch_entries.epoch.number
        return (
            number in self._history.spans and self.version_of(number) != epoch_entries.epoch.indexing.version
        )

    def forget(self, number: int) -> None:
        for known in self.samples, self._weighed, self._restored:
            known.pop(number, None)
        self._outdated.discard(number)
        self._hurried.discard(number)
        self._history.forget(number)
        self._tags.forget(number)

    def differences(self, number: int, other: int) -> list[str]:
        return self._history.differences(number, other)

    def is_current(self, number: int) -> bool:
        """False while the epoch's report waits for entries from disk."""
        return number not in self.samples or self.samples[number].is_current

    def report(self, number: int) -> Report:
        evidence, sample = self.evidence(number), self.samples[number]
        hit_rate, index_rate, yield_, resolution_a = self._history.intervals(number, evidence)
        verdict, pending = self.own_verdict(number), pending_hits(sample.sent)
        return Report(hit_rate, index_rate, yield_, resolution_a, pending, verdict, self.jet_steps(number))

    def indexed_rate(self, number: int) -> IndexedRate | None:
        """It weighs nothing, so that a commit can ask."""
        sample = self.samples.get(number)
        return indexed_rate(sample, self._history.evidence(number)) if sample else None

    def jet_steps(self, number: int) -> tuple[JetStep, ...]:
        first_frame, slice_frames = self._history.spans[number].first_frame, self.grid.slice_frames
        return tuple(
            JetStep(metric, first_frame + place * slice_frames, factor)
            for place, metric, factor in self.evidence(number).steps
            if metric and factor
        )[-SHOWN_STEPS:]

    def own_verdict(self, number: int) -> Verdict:
        """Against the last steady epoch before it that had any beam and jet. Also for a retired epoch.

        There is none against a stay of a trial, since beating that says nothing of the setting that its user had.
        """
        self.evidence(number)
        verdict = self.awaited_verdict(number)
        if verdict.against is not None:
            verdict = self.verdict(number, verdict.against)
        self._history.standing[number] = verdict
        return verdict

    def awaited_verdict(self, number: int) -> Verdict:
        """What can be said of `own_verdict` without any evidence."""
        against = self._history.reference_of(number) if self._history.is_steady(number) else None
        if against is None:
            return Verdict()
        if self._history.is_stay_of_a_trial(against, number):
            return AFTER_A_STAY
        versions = self.version_of(number), self.version_of(against)
        return Verdict(against, headline=TOO_EARLY, indexing_versions=versions, settled_by="waiting")

    def verdict(self, number: int, against: int) -> Verdict:
        self.evidence(max(number, against))
        compare = partial(self._history.verdict, number, against)
        if self.is_steady(number) and against == self.reference_of(number):
            verdict, so_far = self.calculations.together(compare, partial(self._so_far, number, against))
            verdict = replace(verdict, so_far=so_far)
        else:
            verdict = compare()
        return with_whole_epochs(verdict, self._figures(number), self._figures(against))

    def _so_far(self, number: int, against: int) -> SoFar:
        """Like the verdict, the statements wait for new evidence."""
        history, sample = self._history, self.samples.get(number)
        verdict = Verdict(against, indexing_versions=(self.version_of(number), self.version_of(against)))
        if sample is None or not self._is_running(number):
            return statements(self.calculations, history, sample, number, verdict)
        basis = history.evidence(number), history.evidence(verdict.against), sample.is_current
        if (
            self._stated != (basis, (last := self.last_verdict(number)).so_far)
            or last.against != verdict.against
        ):
            self._stated = basis, statements(self.calculations, history, sample, number, verdict)
        return self._stated[1]

    def _figures(self, number: int) -> Figures:
        """The epoch's figures as its result shows them. Only those of a steady epoch are ever compared."""
        if not self.is_steady(number):
            return dict.fromkeys(STANDARDS)
        return dict(zip(STANDARDS, self._history.intervals(number, self.evidence(number)), strict=True))

    def tags_of(self, number: int) -> TagReview:
        """The review of the tags, once it knows of all that this epoch holds."""
        self._weigh_up_to(number)
        return self._tags

    def uphold(self, number: int, published: Verdict, jet_steps: Iterable[JetStep] = ()) -> None:
        """Take over what another ledger published. It stands for as long as it would have there."""
        self._history.standing[number] = published
        if jet_steps and (span := self._history.spans.get(number)):
            evidence, near = self.evidence(number), self.grid.window_slices
            theirs = [
                Step((each.frame - span.first_frame) // self.grid.slice_frames, each.metric, each.factor)
                for each in jet_steps
            ]
            own = [step for step in evidence.steps if all(abs(step.place - it.place) > near for it in theirs)]
            self._history.record(number, dataclasses.replace(evidence, steps=tuple(sorted(own + theirs))))
            if number not in self.samples:
                self._history.pack(number)

    def last_verdict(self, number: int) -> Verdict:
        return self._history.standing.get(number, Verdict())

    def best(self, among: Iterable[int]) -> int | None:
        return finish(self.search_best(among))

    def search_best(self, among: Iterable[int]) -> Search:
        self._weigh_up_to(int((among := in_order(among)).max(initial=0)))
        return self._history.search_best(among)

    def is_steady(self, number: int) -> bool:
        return self._history.is_steady(number)

    @property
    def current(self) -> int | None:
        """The newest steady epoch. During a transition that is the one before it."""
        return self._history.steady_before(self.newest + 1)

    def reference_of(self, number: int | None) -> int | None:
        return None if number is None else self._history.reference_of(number)

    def with_reference(self, number: int) -> tuple[int, int | None]:
        """The epochs whose evidence its verdict rests on."""
        return number, self.reference_of(number)

    def judged_against_any(self, numbers: Iterable[int]) -> list[int]:
        return self._history.judged_against_any(numbers)

    def is_pending(self, number: int, frame: int) -> bool:
        return number in self.samples and self.samples[number].is_pending(frame)

    def pending_among(self, number: int, frames: list[int]) -> list[int]:
        sample = self.samples.get(number)
        return sample.pending_among(frames) if sample else []

    def answered(self, number: int, first: int, end: int) -> Table | None:
        """The tallied candidates with an outcome in each of these slices. None if all the epoch's hits have one."""
        if (sample := self.samples.get(number)) and (sample.is_current or number >= self.newest - 2):
            return with_screened(sample.tallies_of(first, end), "answered")
        epoch_entries = sample.epoch_entries if sample else self.resting.get(number)
        return None if epoch_entries is None else epoch_entries.slices["usable_refined"][first:end]

    def catch_up(self, number: int) -> None:
        """Let no update of this epoch be put off any longer."""
        if number in self.samples and self._weighed[number].updates_since:
            self._outdated.add(number)
            self._hurried.add(number)

    def is_whole(self, number: int) -> bool:
        """Whether it is closed, and its evidence takes in its end and every update."""
        if number not in self.samples:
            return True
        is_behind = self._weighed[number].updates_since or self._lacks_end(number)
        return self.is_current(number) and not (is_behind or self._is_running(number))

    def settle(self, number: int) -> None:
        """Make every calculation that `retire` needs."""
        self.catch_up(number)
        self._weigh_up_to(number, surely=True)
        self._tags.weigh(number, whole=True)

    def retire(self, number: int) -> None:
        """Keep only the evidence. A later `update` reads the whole epoch again."""
        if number in self.samples:
            self.settle(number)
            self._history.pack(number)
            self._tags.retire(number)
            del self.samples[number], self._weighed[number]

    def sum_up(self, number: int) -> None:
        """Work out now what searches and distant comparisons need of an epoch, so that they need not read it."""
        self._weigh_up_to(number)
        self._history.sum_up(number)

    def contenders(self, numbers: Table) -> Table:
        return self._history.contenders(numbers)

    def without_yield(self, numbers: Table) -> Table:
        self._weigh_up_to(int(numbers.max(initial=0)))
        return self._history.without_yield(numbers)

    def checkpoint(self, number: int) -> bytes:
        self._weigh_up_to(number)
        saved = self._restored.get(number) or _Checkpoint(
            4, self._history.spans[number], self._history.packed(number), self.last_verdict(number)
        )
        if sample := self.samples.get(number):
            saved = replace(saved, tallies=sample.saved_tallies())
        tags = self._tags.checkpoint(number)
        return msgspec.msgpack.encode(replace(saved, tags=tags, moves=self.memory.of_epoch(number)))

    def restore(self, number: int, checkpoint: bytes) -> None:
        saved = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        self._enter(number, saved.span)
        self._history.record(number, saved.evidence)
        self._history.standing[number] = saved.verdict
        self._tags.restore(number, saved.tags)
        if saved.span.is_open:
            self._without_end = number
        self.memory.learn(saved.moves)
        if saved.tallies:
            self._restored[number] = saved

    def evidence(self, number: int) -> Evidence:
        self._weigh_up_to(number)
        return self._history.evidence(number)

    def weigh_all(self) -> None:
        self._weigh_up_to(self.newest)

    def lacks_evidence(self) -> bool:
        """Whether any question would have to weigh first."""
        return (self._without_end in self.samples and self._lacks_end(self._without_end)) or not all(
            map(self._history.has_evidence, self._outdated)
        )

    def has_yield(self, number: int) -> bool:
        self._weigh_up_to(number)
        return self._history.has_yield(number)

    def _weigh_up_to(self, number: int, *, surely: bool = False) -> None:
        """Evidence that is merely behind may be left so, unless this epoch's is `surely` needed."""
        if self._without_end in self.samples and self._lacks_end(self._without_end):
            self._outdated.add(self._without_end)
        # Oldest first, since each epoch starts from what the one before taught.
        for each in sorted(n for n in self._outdated if n <= number):
            is_new = not self._history.has_evidence(each)
            is_needed = is_new or self._lacks_end(each) or (surely and each == number)
            if not (is_new or self.samples[each].is_current):
                self._outdated.remove(each)
            elif is_needed or self.calculations.may_renew(each, (self, each)):
                self._weigh(each)

    def _lacks_end(self, number: int) -> bool:
        return number == self._without_end and not self._is_running(number)

    def _weigh(self, number: int) -> None:
        history, sample, is_running = self._history, self.samples[number], self._is_running(number)
        epoch_entries, known = sample.epoch_entries, history.evidence(number)
        slices, slice_s, steady = epoch_entries.slices, epoch_entries.slice_s, history.is_steady(number)
        reached = (
            _Weighed(_counts(epoch_entries), history.spans[number].seconds)
            if sample.is_current
            else _Weighed()
        )
        updates = self._weighed[number].updates_since

        def take(evidence: Evidence) -> None:
            if self.samples.get(number) is not sample or history.evidence(number) is not known:
                return
            since = self._weighed[number].updates_since - updates
            self._weighed[number] = reached._replace(updates_since=since)
            if is_running or number == self._without_end:
                self._without_end = number if is_running else None
            history.learn_from(number, evidence)
            history.record(number, evidence)
            self._tags.outdate(number)
            if not (since and (number in self._hurried or self._is_worth_weighing(number))):
                self._outdated.discard(number)
                self._hurried.discard(number)

        before, ending = history.evidence(history.reference_of(number)), (Stoppage(), EmptyEnd())
        dropouts = dropouts_of_stay(slices, sample.kept.spread_of(slices), slice_s, before.end.dropouts)
        if steady:
            ends, dark = sample.kept.ends_of(slices), epoch_entries.dark
            ending = stoppage_of(ends, dark, slice_s, before.stoppage), empty_end_of(ends, dark, slice_s)
        tables, past = (
            (sample.kept, sample.tallies, sample.sent),
            (history.lessons_before(number), known.steps),
        )
        case = Case(*tables, *past, slice_s, steady, history.upset_bound(number), is_running)
        tags = epoch_entries.epoch.tagging, sample.tag_tallies
        self.calculations.make((self, number), partial(weigh_epoch, case, *tags, dropouts, ending), take)

    def _is_running(self, number: int) -> bool:
        return number == self.newest and self._history.spans[number].is_open

    def _enter(self, number: int, span: Span) -> None:
        self.newest = max(self.newest, number)
        self._history.enter(number, span)

    def _span_of(self, epoch_entries: SampledEntries) -> Span:
        epoch, rate_hz, totals = epoch_entries.epoch, epoch_entries.rate_hz, epoch_entries.totals
        first, last = (
            unix_time_of(epoch.frame_times, epoch.first_frame + offset, rate_hz)
            for offset in (0, max(epoch_entries.captured - 1, 0))
        )
        return Span(
            epoch.kind == "steady",
            epoch.first_frame,
            (epoch_entries.included if epoch_entries.sparse else epoch_entries.captured) / rate_hz,
            epoch.end_frame is None,
            None if first is None or last is None else (first, last),
            epoch.resolution_doubt,
            epoch.header,
            Indexed.of(epoch).by_any_indexer() if self._own_indexer else Indexed.of(epoch),
            bool(totals["usable"]),
            epoch.setting,
            epoch.waits or {},
            _leaves_a_stay(epoch.cause),
        )


def _leaves_a_stay(cause: str) -> bool:
    """Whether this is a trial's move from one of its own stays. The first leaves the setting that it began from."""
    return (trial_id := trial_behind(cause)) is not None and cause != command_id(trial_id, 1)


def _counts(epoch_entries: SampledEntries) -> tuple[int, int]:
    totals = epoch_entries.totals
    return totals["usable"], totals["usable_refined"]


@cache
def warm_up() -> None:
    """Compile or load every kernel, so that the first result does not wait for them."""
    evidence = weigh(tallies := compile_kernels(), np.zeros(0, SENT), Lessons(), (), 1.0)
    with_shams(evidence.lessons, tallies.repeat(4), (), 1.0)
    least_deviations(CHANGE_ODDS)
    (lossy := tallies.copy())["scattered"] = 0.1
    weigh(lossy, np.zeros(0, SENT), Lessons(), (), 1.0)
    tag_ratios(tallies, tallies)
    KeptSlices()
    compile_so_far(Stay(evidence, tallies, 1.0))
    judge(Pair(evidence, evidence, 1.0), Terms(0), VerdictConfig())
    # Loading the kernels leaves many objects, and each full collection would walk them for 20 ms.
    gc.freeze()
