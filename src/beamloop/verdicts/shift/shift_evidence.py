"""The evidence of every epoch of a shift, and the verdicts between any two of them."""

import dataclasses
from collections.abc import Callable, Hashable, Iterable, Iterator, MutableMapping
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.epochs import Wait
from beamloop.model.header import DetectorHeader
from beamloop.model.indexing import NO_CELL
from beamloop.model.records import Table
from beamloop.model.results import Call, Interval, Verdict
from beamloop.net.epoch_store import EpochStore
from beamloop.verdicts.comparison import Pair, Terms, judge
from beamloop.verdicts.evidence import CONFIRM_S, Evidence, pack, unpack
from beamloop.verdicts.jet.reversals import Jump
from beamloop.verdicts.jet.upset import BRIEF_S, UpsetBound
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.shift.best import (
    EVIDENCE_WORK,
    MERIT,
    Field,
    Ranking,
    Search,
    contenders,
    finish,
    merit_of,
)
from beamloop.verdicts.shift.between import NOTHING_BETWEEN, Between
from beamloop.verdicts.shift.by_epoch import in_order
from beamloop.verdicts.shift.comparability import Indexed, as_far_as_alike, with_unscreened_ice
from beamloop.verdicts.shift.knob_memory import LATE_S, NO_KNOB, PRESUMED_UPSET, KnobMemory, Move
from beamloop.verdicts.shift.running_totals import RunningTotals

UNPACKED_EPOCHS = 96

_MIRRORED: dict[Call, Call] = {"better": "worse", "worse": "better"}
_NO_EVIDENCE = Evidence()
_COLUMNS = Between.of_row(range(len(NOTHING_BETWEEN.as_row())))  # Where each sum lies in a row.
_STATE = np.dtype(
    [
        ("indexed", np.int32),  # The number of its `Indexed`. 0 unless it is steady and has a cell.
        ("has_merit", bool),
        ("stay_is_due", bool),
        ("holds_is_known", bool),  # The next two are as its evidence has them.
        ("has_yield", bool),
        ("has_end", bool),
        ("seconds", float),
        ("certain_yield", float),  # As its merit last had it.
        ("changed_at", np.int64),  # By a count of all changes to spans and evidence.
    ]
)
_COUNTERS = np.dtype(
    [
        ("changes", np.int64),
        ("summed", np.int64),  # The stays are right up to this epoch.
        ("timed", np.int64),  # And so are the starts up to this one.
    ]
)


class Span(msgspec.Struct, frozen=True):
    """What comparisons need of an epoch besides its evidence."""

    steady: bool
    first_frame: int
    seconds: float
    is_open: bool
    unix_s: tuple[float, float] | None  # Of its first frame and its last.
    resolution_doubt: float
    header: DetectorHeader | None
    indexed: Indexed = Indexed()
    has_frames: bool | None = None  # With beam and jet. Checkpoints of 0.3.0 leave that to the evidence.
    setting: dict[str, float | str] = {}
    waits: dict[str, Wait] = {}
    leaves_a_stay: bool = False  # A trial has opened it, coming from one of its own stays.


class Part(NamedTuple):
    """Some of the frames of two epochs, such as those with one tag."""

    earlier: Evidence
    later: Evidence
    last: Verdict
    strictness: float


class ShiftEvidence:
    """Judges epochs against each other, and remembers each one's own verdict so that its calls can stand."""

    def __init__(
        self,
        config: VerdictConfig,
        memory: KnobMemory | None = None,
        store: EpochStore | None = None,
        name: str = "",
        compare: Callable[[Pair, Terms, VerdictConfig], Verdict] = judge,
    ) -> None:
        """It keeps what it knows of each epoch in the `store`, under this `name`. `compare` may remember answers."""
        store = store or EpochStore()
        self.memory = memory or KnobMemory()
        self.spans: MutableMapping[int, Span] = store.mapping(f"{name} spans", Span)
        self.standing: MutableMapping[int, Verdict] = store.mapping(f"{name} verdicts", Verdict)
        self._config = config
        self._steady = store.numbers(f"{name} steady")
        self._with_frames = store.numbers(f"{name} with frames")  # Those of them whose span does not deny it.
        self._after_stays = store.numbers(f"{name} after stays")  # The epochs with `leaves_a_stay`.
        self._evidence: dict[int, Evidence] = {}  # Until it is packed.
        self._packed: MutableMapping[int, bytes] = store.mapping(f"{name} evidence", bytes, UNPACKED_EPOCHS)
        # Of a superseded version, for its lessons, until the epoch is packed with the outcomes of the new one.
        self._former: MutableMapping[int, bytes] = store.mapping(f"{name} former", bytes, UNPACKED_EPOCHS)
        self._unpack = lru_cache(maxsize=UNPACKED_EPOCHS)(_unpack)
        self._kinds = store.sequence(f"{name} kinds", Indexed)
        self._states, self._merits = (
            store.column(f"{name} states", _STATE),
            store.paged_column(f"{name} merits", MERIT),
        )
        self._counters = store.column(f"{name} counters", _COUNTERS)
        self._ranking = Ranking(config)
        self._starts_s = store.column(
            f"{name} starts", float
        )  # For each epoch, the seconds of all before it.
        self._stays = RunningTotals(store, f"{name} stays", len(NOTHING_BETWEEN.as_row()))  # Of `Between`.
        self._changed = store.numbers(f"{name} changed")  # Since stays were last marked as due.
        self._judge = compare

    def enter(self, number: int, span: Span) -> None:
        if (known := self.spans.get(number)) == span:
            return
        if span.steady and known is None:
            self._steady.add(number)
        if span.leaves_a_stay:
            self._after_stays.add(number)
        self.spans[number] = span
        self._with_frames.mask(number + 1)[number] = span.steady and span.has_frames is not False
        counters, state = self._counters.rows(1)[0], self._note_change(number)
        counters["timed"], state["seconds"] = min(counters["timed"], number), span.seconds
        if known is None or known.indexed != span.indexed:
            competes = span.steady and span.indexed.cell != NO_CELL
            state["indexed"] = competes and self._number_of(span.indexed)

    def _number_of(self, indexed: Indexed) -> int:
        for place in reversed(range(len(self._kinds))):
            if self._kinds[place] == indexed:
                return place + 1
        self._kinds.append(indexed)
        return len(self._kinds)

    def record(self, number: int, evidence: Evidence | bytes) -> None:
        """Bytes are what `packed` gave."""
        if not isinstance(evidence, bytes):
            self._evidence[number] = evidence
        elif self._evidence.pop(number, None) or self._packed.get(number) != evidence:
            self._packed[number] = evidence
        else:
            return
        state = self._note_change(number)
        state["has_merit"] = state["holds_is_known"] = False

    def _note_change(self, number: int) -> Table:
        """Returns the epoch's state."""
        counters, state = self._counters.rows(1)[0], self._states.rows(number + 1)[number]
        state["changed_at"] = counters["changes"] = counters["changes"] + 1
        counters["summed"] = min(counters["summed"], number)
        self._changed.add(number)
        return state  # type: ignore[no-any-return]

    def forget(self, number: int) -> None:
        """Its evidence is of a superseded indexing version."""
        if self.has_evidence(number) and number not in self._former:
            self._former[number] = self.packed(number)
        self.record(number, _NO_EVIDENCE)
        del self._evidence[number]
        self._packed.pop(number, None)

    def differences(self, number: int, other: int) -> list[str]:
        """What the two were not indexed alike with."""
        known = number in self.spans and other in self.spans
        return self.spans[number].indexed.differences(self.spans[other].indexed) if known else []

    def packed(self, number: int) -> bytes:
        is_packed = number in self._packed and number not in self._evidence
        return self._packed[number] if is_packed else pack(self.evidence(number))

    def pack(self, number: int) -> None:
        """Keep an epoch's evidence in a fraction of the room, since it will seldom be needed again."""
        if (evidence := self._evidence.get(number)) and not self.is_steady(number):
            # No epoch starts from a transition's lessons, which are most of its evidence.
            names = (it.name for it in dataclasses.fields(evidence) if it.name != "lessons")
            self._packed[number] = pack({name: getattr(evidence, name) for name in names})
        else:
            self._packed[number] = self.packed(number)
        self._evidence.pop(number, None)
        self._former.pop(number, None)

    def sum_up(self, number: int) -> None:
        """Work out now what searches and distant comparisons need of an epoch, so that they need not read it."""
        if self.is_steady(number):
            self._holds(number)
            self._note_merit(number)
        self._sum_up_to(number + 1)
        self.seconds_between(-1, number + 1)

    def has_yield(self, number: int) -> bool:
        return bool(self._holds(number)["has_yield"])

    def without_yield(self, numbers: Table) -> Table:
        states = self._states.rows(numbers.max(initial=0) + 1)
        for number in numbers[~states["holds_is_known"][numbers]].tolist():
            self._holds(number)
        return np.asarray(numbers[~states["has_yield"][numbers]])

    def has_evidence(self, number: int) -> bool:
        return number in self._evidence or number in self._packed

    def evidence(self, number: int | None) -> Evidence:
        if number is None or number in self._evidence:
            return _NO_EVIDENCE if number is None else self._evidence[number]
        return self._unpack(self._packed[number]) if number in self._packed else _NO_EVIDENCE

    def intervals(self, number: int, evidence: Evidence) -> list[Interval | None]:
        """For each metric, from the evidence of this epoch or of a part of it."""
        found = _intervals(evidence)
        return with_unscreened_ice(found) if self.spans[number].indexed.screened.is_superseded else found

    def lessons_before(self, number: int) -> Lessons:
        if (reference := self.reference_of(number)) is None:
            return _NO_EVIDENCE.lessons
        former = self._former.get(reference)
        lessons = (self._unpack(former) if former else self.evidence(reference)).lessons
        if lessons.unreturned and self._moved(number) != self._moved(reference):
            return dataclasses.replace(lessons, unreturned=None)  # It says nothing of these knobs.
        return lessons

    def upset_bound(self, number: int) -> UpsetBound:
        """For how long the moves before this epoch may upset the jet, from its start on."""
        knobs, waits = self._moved(number), self._waits(number)
        if not waits and number > 1 and self.is_steady(number) and self.steady_before(number) is None:
            knobs = (
                NO_KNOB,
            )  # The epochs before it are still to be read, and an earlier release stored no waits.
        return self.memory.bound(knobs, number, waits)

    def _waits(self, number: int) -> dict[str, Wait]:
        return self.spans[number].waits if self.is_steady(number) else {}

    def _still_waited_for(self, earlier: int, later: int) -> set[str]:
        """The knobs within whose wait the earlier stay ended. What their moves did may show only in the later one."""
        if (stay := self.evidence(earlier)).has_settled:
            return set()
        knobs = [knob for knob in self._moved(earlier) if knob != NO_KNOB]
        bounds = self.memory.bounds(knobs, earlier, self._waits(earlier))
        waited = {knob for knob, bound in bounds.items() if bound.reach_s > stay.seconds}
        if self.reference_of(later) != earlier:
            return waited
        # A knob that moves again may have been measured by just that earlier move.
        again = [knob for knob in self._moved(later) if knob in waited]
        newer = self.memory.bounds(again, later, self._waits(later))
        return waited - {knob for knob in again if newer[knob].reach_s <= stay.seconds}

    def follows_another_wait(self, number: int, against: int) -> bool:
        """Whether its move was made within the wait of a knob that had no part in it."""
        return bool(knobs := self._still_waited_for(against, number)) and not knobs <= {*self._moved(number)}

    def upset_is_declared(self, number: int) -> bool:
        """Whether each knob whose move led to this epoch has an `upset_s`."""
        return all(map(self.memory.is_declared, self._just_moved(number)))

    def learn_from(self, number: int, evidence: Evidence) -> None:
        """Tell the memory what became of this epoch's jumps. A short stay teaches nothing unless one went back.

        Of knobs that moved together, it speaks only of those that were waited for, unless a jump outlasted that wait.
        """
        last = max(evidence.jumps, key=lambda jump: (jump.held_s, jump.sudden), default=Jump(""))
        if not last.held_s and evidence.seconds < PRESUMED_UPSET.wait_s:
            return
        knobs: Iterable[str] = self._just_moved(number)
        if last.held_s <= evidence.wait_s:
            knobs = [it for it in knobs if self.memory.bound([it], number).wait_s >= evidence.wait_s]
        watched_s = min(evidence.seconds // 1, LATE_S)
        # A young step may be a burst, so a longer look must be able to take it back.
        is_sure_step = last.sudden and evidence.seconds - last.held_s >= CONFIRM_S
        move = Move(watched_s, bool(evidence.jumps), last.held_s, is_sure_step, last.rose, last.chance)
        for knob in knobs:
            self.memory.learn({knob: {number: move}})

    def _just_moved(self, number: int) -> tuple[str, ...]:
        """`_moved`, and the knobs that have only now come back to where the reference had them."""
        back = (knob for knob, wait in self._waits(number).items() if not wait.ago_s)
        return tuple(dict.fromkeys([*self._moved(number), *back]))

    def _moved(self, number: int) -> tuple[str, ...]:
        """The knobs whose move led to this epoch. None for a transition, or for the first epoch with frames."""
        if not self.is_steady(number) or (reference := self.reference_of(number)) is None:
            return ()
        return self.memory.moved(self.spans[reference].setting, self.spans[number].setting)

    def is_steady(self, number: int) -> bool:
        return number in self._steady

    def steady_before(self, number: int) -> int | None:
        return self._steady.before(number)

    def reference_of(self, number: int) -> int | None:
        """The last steady epoch before it that had any beam and jet, unless it takes over that one's move."""
        against = self._last_with_frames(number)
        if against is not None and self._successor_of(against) == number:
            return self._last_with_frames(against)
        return against

    def is_stay_of_a_trial(self, earlier: int, later: int) -> bool:
        """Whether a trial has both come to the earlier epoch and left it, by the time of the later one."""
        return (left := self._after_stays.after(earlier)) is not None and left <= later

    def _successor_of(self, number: int) -> int | None:
        """The epoch that is judged on this one's move too, since this one ended just after it without another move."""
        if self.spans[number].seconds >= BRIEF_S:
            return None
        earlier, later = self._last_with_frames(number), self._steady.after(number)
        if earlier is None or later is None or self.is_same_setting(earlier, number):
            return None
        return later if self.is_same_setting(number, later) else None

    def _last_with_frames(self, number: int) -> int | None:
        against = self._with_frames.before(number)
        while against is not None and not self._has_frames(against):
            against = self._with_frames.before(against)
        return against

    def judged_against_any(self, numbers: Iterable[int]) -> list[int]:
        """The steady epochs whose reference is one of these, or would be if that had frames."""
        later: list[int] = []
        for number in sorted(filter(self.is_steady, numbers)):
            if not later or later[-1] <= number:
                later += self._steady_up_to_frames(number)
        return later

    def _steady_up_to_frames(self, after: int) -> Iterator[int]:
        while (number := self._steady.after(after)) is not None:
            yield (after := number)
            if (
                number in self._with_frames
                and self._has_frames(number)
                and self._successor_of(number) is None
            ):
                return

    def _has_frames(self, number: int) -> bool:
        known = self.spans[number].has_frames
        return bool(self._holds(number)["has_end"]) if known is None else known

    def _holds(self, number: int) -> Table:
        """The epoch's state, which says what its evidence has, so that that need not be unpacked again."""
        if not (state := self._states.rows(number + 1)[number])["holds_is_known"]:
            evidence = self.evidence(number)
            state["has_yield"], state["has_end"] = (
                "yield" in evidence.mean.estimates,
                bool(evidence.end.estimates),
            )
            state["holds_is_known"] = True
        return state  # type: ignore[no-any-return]

    def verdict(self, number: int, against: int, part: Part | None = None) -> Verdict:
        """Undecided throughout unless the epochs are two, and both steady. Swapping them mirrors the verdict."""
        if number == against or not (self.is_steady(number) and self.is_steady(against)):
            return Verdict(against)
        earlier, later = sorted((number, against))
        last = part.last if part else self.standing.get(later, Verdict())
        first, second = self.spans[earlier], self.spans[later]
        versions = second.indexed.indexing.version, first.indexed.indexing.version
        stands = (last.against, last.indexing_versions) == (earlier, versions)
        calls: list[Call] = [last[metric] if stands else "undecided" for metric in STANDARDS]
        # An error of the geometry that is the same in both epochs cancels.
        same_error = (first.header, first.resolution_doubt) == (second.header, second.resolution_doubt)
        terms = Terms(
            against,
            tuple(_MIRRORED.get(call, call) if number < against else call for call in calls),
            resolution_doubt=0.0 if same_error else first.resolution_doubt + second.resolution_doubt,
            backwards=number < against,
            is_open=second.is_open,
            hits_differ=first.indexed.screened.differs_from(second.indexed.screened),
        )
        pair = self._pair(earlier, later)
        if part:
            pair = pair._replace(earlier=part.earlier, later=part.later)
            terms = terms._replace(strictness=part.strictness)
        verdict = self._judge(pair, terms, self._config)
        verdict = as_far_as_alike(verdict, first.indexed, second.indexed)
        if any(versions):
            verdict = replace(
                verdict, indexing_versions=versions if number == later else (versions[1], versions[0])
            )
        return verdict

    def best(self, among: Iterable[int]) -> int | None:
        """The best epoch of those that were indexed like the newest."""
        return finish(self.search_best(among))

    def search_best(self, among: Iterable[int]) -> Search:
        """`best` in steps."""
        numbers = in_order(among)
        kinds = self._states.rows(numbers.max(initial=0) + 1)["indexed"][numbers]
        if not kinds.any():
            return None
        newest = self._kinds[kinds[kinds > 0][-1] - 1]
        numbers = numbers[np.array([False, *(not it.differences(newest) for it in self._kinds)])[kinds]]
        end = int(numbers[-1]) + 1
        for number in numbers[~self._states.rows(end)["has_merit"][numbers]].tolist():
            yield EVIDENCE_WORK
            self._note_merit(number)
            self._sum_up_to(number)  # While its evidence is unpacked, and not all in one later step.
        numbers = self.contenders(numbers[self._states.rows(end)["certain_yield"][numbers] > 0])
        self._sum_up_to(end)
        self.seconds_between(-1, end)
        starts_s, sides = self._starts_s.rows(end + 1), (numbers, numbers + 1)
        totals = np.stack([self._stays.before(side) for side in sides], axis=1)
        within, variance = (totals[..., int(column)] for column in _COLUMNS.of("yield")[:2])
        field = Field(
            numbers, self._merits.take(numbers), within, variance, starts_s[np.stack(sides, axis=1)]
        )
        return (yield from self._ranking.search(field, self))

    def contenders(self, numbers: Table) -> Table:
        """Those of these epochs, which are in rising order, that a search would look at."""
        return contenders(numbers, self._states.rows(numbers.max(initial=0) + 1)["certain_yield"])

    def _note_merit(self, number: int) -> None:
        if not (state := self._states.rows(number + 1)[number])["has_merit"]:
            self._merits[number] = merit = merit_of(self.evidence(number))
            state["certain_yield"], state["has_merit"] = merit["certain_yield"], True

    def is_same_setting(self, number: int, other: int) -> bool:
        """False if their knobs are not known."""
        one, two = self.spans[number].setting, self.spans[other].setting
        return bool(one and two) and self.memory.moved(one, two) == (NO_KNOB,)

    def between(self, earlier: int, later: int) -> Between:
        """The sums over the stays that lie between two epochs."""
        if (
            self.reference_of(later) or 0
        ) <= earlier:  # A live verdict must not wait for old epochs to be unpacked.
            return NOTHING_BETWEEN
        self._sum_up_to(later)
        before, after = self._stays.before(np.array([earlier + 1, later]))
        return Between.of_row((after - before).tolist())

    def _sum_up_to(self, end: int) -> None:
        counters = self._counters.rows(1)[0]
        if end <= (first := int(counters["summed"])):
            return
        changed = list(self._changed)
        for number in *filter(self.is_steady, changed), *self.judged_against_any(changed):
            self._states.rows(number + 1)["stay_is_due"][number] = True
        self._changed.clear()
        due = self._states.rows(end)["stay_is_due"]
        for number in (first + np.flatnonzero(due[first:])).tolist():
            stay = Between.of_stay(self.evidence(number), self.evidence(self.reference_of(number)))
            self._stays[number], due[number] = stay.as_row(), False
        counters["summed"] = end

    def seconds_between(self, earlier: int, later: int) -> float:
        counters, end = self._counters.rows(1)[0], max(earlier + 1, later)
        starts_s = self._starts_s.rows(end + 1)
        if (first := int(counters["timed"])) < end:
            starts_s[first + 1 :] = self._states.rows(end)["seconds"][first:]
            np.cumsum(starts_s[first:], out=starts_s[first:])
            counters["timed"] = end
        return round(float(starts_s[later] - starts_s[earlier + 1]), 6)

    def basis(self, earlier: int, later: int) -> Hashable:
        """A key that changes with anything that their comparison rests on."""
        last = self.standing.get(later)
        calls = [last[metric] for metric in STANDARDS] if last and last.against == earlier else []
        changed_at = int(self._states.rows(later + 1)["changed_at"][[earlier, later]].max())
        return changed_at, self.seconds_between(earlier, later), self.between(earlier, later), *calls

    def gap_s(self, earlier: int, later: int) -> float:
        """The longer of what the frames and the clock say: a detector may pause, or a clock be wrong."""
        gap_s = self.seconds_between(earlier, later)
        if (before := self.spans[earlier].unix_s) and (after := self.spans[later].unix_s):
            gap_s = max(gap_s, after[0] - before[1])
        return gap_s

    def _pair(self, earlier: int, later: int) -> Pair:
        gap_s, between = self.gap_s(earlier, later), self.between(earlier, later)
        is_one_move = self.steady_before(later) == earlier and not self.is_same_setting(earlier, later)
        move_s = self.seconds_between(earlier, later) if is_one_move else None
        in_doubt = bool(self._still_waited_for(earlier, later))
        return Pair(self.evidence(earlier), self.evidence(later), gap_s, between, move_s, in_doubt)


@lru_cache(maxsize=64)
def _intervals(evidence: Evidence) -> list[Interval | None]:
    return list(map(evidence.interval, STANDARDS))


def _unpack(packed: bytes) -> Evidence:
    return unpack(packed, Evidence)
