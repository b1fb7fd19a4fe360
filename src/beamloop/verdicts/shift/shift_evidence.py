"""The evidence of every epoch of a shift, and the verdicts between any two of them."""

import dataclasses
from bisect import bisect_left, bisect_right, insort
from collections.abc import Hashable, Iterable
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.header import DetectorHeader
from beamloop.model.indexing import NO_CELL
from beamloop.model.results import Call, Interval, Verdict
from beamloop.verdicts.comparison import Pair, Terms, judge
from beamloop.verdicts.evidence import CONFIRM_S, Evidence, Lessons, pack, unpack
from beamloop.verdicts.jet.reversals import Jump
from beamloop.verdicts.jet.upset import wait_for
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.shift.best import EVIDENCE_WORK, MERIT, Field, Ranking, Search, finish, merit_of
from beamloop.verdicts.shift.between import NOTHING_BETWEEN, Between
from beamloop.verdicts.shift.by_epoch import in_order, with_room
from beamloop.verdicts.shift.comparability import Indexed, as_far_as_alike, with_unscreened_ice
from beamloop.verdicts.shift.knob_memory import LATE_S, NO_KNOB, PRESUMED_UPSET_S, KnobMemory, Move

UNPACKED_EPOCHS = 96

_MIRRORED: dict[Call, Call] = {"better": "worse", "worse": "better"}
_NO_EVIDENCE = Evidence()
_COLUMNS = Between.of_row(range(len(NOTHING_BETWEEN.as_row())))  # Where each sum lies in a row.
_STATE = np.dtype(
    [
        ("indexed", np.int32),  # The number of its `Indexed`. 0 unless it is steady and has a cell.
        ("has_merit", bool),
        ("stay_is_due", bool),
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


class Part(NamedTuple):
    """Some of the frames of two epochs, such as those with one tag."""

    earlier: Evidence
    later: Evidence
    last: Verdict
    strictness: float


class _Holds(NamedTuple):
    """What an epoch's evidence has, so that it need not be unpacked to find out."""

    yield_: bool
    end: bool


class ShiftEvidence:
    """Judges epochs against each other, and remembers each one's own verdict so that its calls can stand."""

    def __init__(self, config: VerdictConfig, memory: KnobMemory | None = None) -> None:
        self.memory = memory or KnobMemory()
        self.spans: dict[int, Span] = {}
        self.standing: dict[int, Verdict] = {}
        self._config = config
        self._steady: list[int] = []  # In rising order.
        self._with_frames: list[int] = []  # Those of them whose span does not deny it.
        self._evidence: dict[int, Evidence | bytes] = {}
        # Of a superseded version, for its lessons, until the epoch is packed with the outcomes of the new one.
        self._former: dict[int, Evidence | bytes] = {}
        self._unpack = lru_cache(maxsize=UNPACKED_EPOCHS)(_unpack)
        self._holdings: dict[int, _Holds] = {}
        self._kinds: dict[Indexed, int] = {}
        self._states, self._merits = np.zeros(0, _STATE), np.zeros(0, MERIT)
        self._ranking = Ranking(config)
        self._changed_at: dict[int, int] = {}  # By a count of all changes to spans and evidence.
        self._changes = 0
        self._starts_s = [0.0]  # For each of the first epochs, the seconds of all before it.
        self._stays = np.zeros((0, len(NOTHING_BETWEEN.as_row())))  # Each epoch's own `Between`.
        self._totals = with_room(self._stays, 1)  # For each epoch, the sums over all stays before it.
        self._summed = 0  # The totals are right up to this epoch.
        self._changed: set[int] = set()  # Since stays were last marked as due.
        self._judge = lru_cache(maxsize=128)(judge)

    def enter(self, number: int, span: Span) -> None:
        if span.steady and number not in self.spans:
            insort(self._steady, number)
        if self.spans.get(number) != span:
            self.spans[number] = span
            place = bisect_left(self._with_frames, number)
            listed = slice(place, bisect_right(self._with_frames, number, place))
            self._with_frames[listed] = [number] * (span.steady and span.has_frames is not False)
            del self._starts_s[number + 1 :]
            self._note_change(number)
            competes = span.steady and span.indexed.cell != NO_CELL
            self._states["indexed"][number] = competes and self._kinds.setdefault(
                span.indexed, len(self._kinds) + 1
            )

    def record(self, number: int, evidence: Evidence | bytes) -> None:
        """Bytes are what `packed` gave."""
        self._evidence[number] = evidence
        self._holdings.pop(number, None)
        self._note_change(number)
        self._states["has_merit"][number] = False

    def _note_change(self, number: int) -> None:
        self._changed_at[number] = self._changes = self._changes + 1
        self._states, self._summed = with_room(self._states, number + 1), min(self._summed, number)
        self._changed.add(number)

    def forget(self, number: int) -> None:
        """Its evidence is of a superseded indexing version."""
        if number in self._evidence:
            self._former.setdefault(number, self._evidence[number])
        self.record(number, _NO_EVIDENCE)
        del self._evidence[number]

    def differences(self, number: int, other: int) -> list[str]:
        """What the two were not indexed alike with."""
        known = number in self.spans and other in self.spans
        return self.spans[number].indexed.differences(self.spans[other].indexed) if known else []

    def packed(self, number: int) -> bytes:
        evidence = self._evidence.get(number, _NO_EVIDENCE)
        return evidence if isinstance(evidence, bytes) else pack(evidence)

    def pack(self, number: int) -> None:
        """Keep an epoch's evidence in a fraction of the room, since it will seldom be needed again."""
        if isinstance(evidence := self._evidence.get(number), Evidence) and not self.is_steady(number):
            # No epoch starts from a transition's lessons, which are most of its evidence.
            names = (it.name for it in dataclasses.fields(evidence) if it.name != "lessons")
            self._evidence[number] = pack({name: getattr(evidence, name) for name in names})
        self._evidence[number] = self.packed(number)
        self._former.pop(number, None)

    def has_yield(self, number: int) -> bool:
        return self._holds(number).yield_

    def has_evidence(self, number: int) -> bool:
        return number in self._evidence

    def evidence(self, number: int | None) -> Evidence:
        return self._unpacked(_NO_EVIDENCE if number is None else self._evidence.get(number, _NO_EVIDENCE))

    def _unpacked(self, evidence: Evidence | bytes) -> Evidence:
        return self._unpack(evidence) if isinstance(evidence, bytes) else evidence

    def intervals(self, number: int, evidence: Evidence) -> list[Interval | None]:
        """For each metric, from the evidence of this epoch or of a part of it."""
        found = _intervals(evidence)
        return with_unscreened_ice(found) if self.spans[number].indexed.screened.is_superseded else found

    def lessons_before(self, number: int) -> Lessons:
        if (reference := self.reference_of(number)) is None:
            return _NO_EVIDENCE.lessons
        lessons = self._unpacked(self._former.get(reference) or self.evidence(reference)).lessons
        if lessons.unreturned and self._moved(number) != self._moved(reference):
            return dataclasses.replace(lessons, unreturned=None)  # It says nothing of these knobs.
        return lessons

    def upset_s(self, number: int) -> float:
        """For how long the move that led to this epoch may have upset the jet."""
        return self.memory.upset_s(knobs, number) if (knobs := self._moved(number)) else 0.0

    def upset_is_declared(self, number: int) -> bool:
        """Whether each knob whose move led to this epoch has an `upset_s`."""
        return all(map(self.memory.is_declared, self._moved(number)))

    def learn_from(self, number: int, evidence: Evidence) -> None:
        """Tell the memory what became of this epoch's jumps. A short stay teaches nothing unless one went back.

        Of knobs that moved together, it speaks only of those that were waited for, unless a jump outlasted that wait.
        """
        last = max(evidence.jumps, key=lambda jump: (jump.held_s, jump.sudden), default=Jump(""))
        if not last.held_s and evidence.seconds < wait_for(PRESUMED_UPSET_S):
            return
        knobs: Iterable[str] = self._moved(number)
        if last.held_s <= evidence.wait_s:
            knobs = [it for it in knobs if wait_for(self.memory.upset_s([it], number)) >= evidence.wait_s]
        watched_s = min(evidence.seconds // 1, LATE_S)
        # A young step may be a burst, so a longer look must be able to take it back.
        is_sure_step = last.sudden and evidence.seconds - last.held_s >= CONFIRM_S
        move = Move(watched_s, bool(evidence.jumps), last.held_s, is_sure_step, last.rose, last.chance)
        for knob in knobs:
            self.memory.learn({knob: {number: move}})

    def _moved(self, number: int) -> tuple[str, ...]:
        """The knobs whose move led to this epoch. None for a transition, or for the first epoch with frames."""
        if not self.is_steady(number) or (reference := self.reference_of(number)) is None:
            return ()
        return self.memory.moved(self.spans[reference].setting, self.spans[number].setting)

    def is_steady(self, number: int) -> bool:
        return number in self.spans and self.spans[number].steady

    def steady_before(self, number: int) -> int | None:
        place = bisect_left(self._steady, number)
        return self._steady[place - 1] if place else None

    def reference_of(self, number: int) -> int | None:
        """The last steady epoch before it that had any beam and jet."""
        for place in reversed(range(bisect_left(self._with_frames, number))):
            if self._has_frames(against := self._with_frames[place]):
                return against
        return None

    def judged_against_any(self, numbers: Iterable[int]) -> list[int]:
        """The steady epochs whose reference is one of these, or would be if that had frames."""
        later: list[int] = []
        steady, with_frames = self._steady, self._with_frames
        for number in sorted(filter(self.is_steady, numbers)):
            if not later or later[-1] <= number:
                following = (
                    with_frames[at] for at in range(bisect_right(with_frames, number), len(with_frames))
                )
                last = next(filter(self._has_frames, following), steady[-1])
                later += steady[bisect_right(steady, number) : bisect_right(steady, last)]
        return later

    def _has_frames(self, number: int) -> bool:
        known = self.spans[number].has_frames
        return self._holds(number).end if known is None else known

    def _holds(self, number: int) -> _Holds:
        if number not in self._holdings:
            evidence = self.evidence(number)
            self._holdings[number] = _Holds("yield" in evidence.mean.estimates, bool(evidence.end.estimates))
        return self._holdings[number]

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
        kinds = with_room(self._states, numbers.max(initial=0) + 1)["indexed"][numbers]
        if not kinds.any():
            return None
        newest = list(self._kinds)[kinds[kinds > 0][-1] - 1]
        numbers = numbers[np.array([False, *(not it.differences(newest) for it in self._kinds)])[kinds]]
        self._merits = with_room(self._merits, end := int(numbers[-1]) + 1)
        for number in numbers[~self._states["has_merit"][numbers]].tolist():
            yield EVIDENCE_WORK
            self._merits[number], self._states["has_merit"][number] = merit_of(self.evidence(number)), True
            self._sum_up_to(number)  # While its evidence is unpacked, and not all in one later step.
        self._sum_up_to(end - 1)
        self.seconds_between(-1, end - 1)
        within, variance = (self._totals[:end, int(column)].copy() for column in _COLUMNS.of("yield")[:2])
        numbers = numbers[self._merits["certain_yield"][numbers] > 0]
        field = Field(numbers, self._merits, within, variance, np.array(self._starts_s[:end]))
        return (yield from self._ranking.search(field, self))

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
        return Between.of_row((self._totals[later] - self._totals[earlier + 1]).tolist())

    def _sum_up_to(self, end: int) -> None:
        if end <= (first := self._summed):
            return
        due = self._states["stay_is_due"]
        due[[*filter(self.is_steady, self._changed), *self.judged_against_any(self._changed)]] = True
        self._changed = set()
        self._stays, self._totals = with_room(self._stays, end), with_room(self._totals, end + 1)
        for number in (first + np.flatnonzero(due[first:end])).tolist():
            stay = Between.of_stay(self.evidence(number), self.evidence(self.reference_of(number)))
            self._stays[number], due[number] = stay.as_row(), False
        self._totals[first + 1 : end + 1] = self._stays[first:end]
        self._totals[first : end + 1] = self._totals[first : end + 1].cumsum(axis=0)
        self._summed = end

    def seconds_between(self, earlier: int, later: int) -> float:
        starts_s = self._starts_s
        for number in range(len(starts_s) - 1, later):
            starts_s.append(starts_s[-1] + (self.spans[number].seconds if number in self.spans else 0.0))
        return round(starts_s[later] - starts_s[earlier + 1], 6)

    def basis(self, earlier: int, later: int) -> Hashable:
        """A key that changes with anything that their comparison rests on."""
        last = self.standing.get(later)
        calls = [last[metric] for metric in STANDARDS] if last and last.against == earlier else []
        changed_at = max(self._changed_at.get(n, 0) for n in (earlier, later))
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
        return Pair(self.evidence(earlier), self.evidence(later), gap_s, between, move_s)


@lru_cache(maxsize=64)
def _intervals(evidence: Evidence) -> list[Interval | None]:
    return list(map(evidence.interval, STANDARDS))


def _unpack(packed: bytes) -> Evidence:
    return unpack(packed, Evidence)
