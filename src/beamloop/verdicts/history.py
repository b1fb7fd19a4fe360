"""The evidence of every epoch of a shift, and the verdicts between any two of them."""

import math
from bisect import bisect_left, insort
from collections.abc import Iterable
from functools import cache, lru_cache
from itertools import pairwise

import msgspec
import zstandard
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.header import DetectorHeader
from beamloop.model.results import Call, Verdict
from beamloop.verdicts.best import Merit, best_of, merit_of
from beamloop.verdicts.comparison import MOST_JUMPS, Pair, Terms, judge, jump
from beamloop.verdicts.evidence import Evidence, Lessons
from beamloop.verdicts.likeness import Indexed, on_hit_rate_alone
from beamloop.verdicts.ratios import STANDARDS

UNPACKED_EPOCHS = 96
CONTENDERS = 16  # Of each kind, for the best setting.

_MIRRORED: dict[Call, Call] = {"better": "worse", "worse": "better"}
_NO_EVIDENCE = Evidence()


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


class History:
    """Judges epochs against each other, and remembers each one's own verdict so that its calls can stand."""

    def __init__(self, config: VerdictConfig) -> None:
        self.spans: dict[int, Span] = {}
        self.standing: dict[int, Verdict] = {}
        self._config = config
        self._steady: list[int] = []  # In rising order.
        self._evidence: dict[int, Evidence | bytes] = {}
        self._unpack = lru_cache(maxsize=UNPACKED_EPOCHS)(_unpack)
        self._has_yield: dict[int, bool] = {}
        self._has_end: dict[int, bool] = {}
        self._merits: dict[int, Merit | None] = {}
        self._judge = lru_cache(maxsize=128)(judge)

    def enter(self, number: int, span: Span) -> None:
        if span.steady and number not in self.spans:
            insort(self._steady, number)
        self.spans[number] = span

    def record(self, number: int, evidence: Evidence | bytes) -> None:
        """Bytes are what `packed` gave."""
        self._evidence[number] = evidence
        self._merits.pop(number, None)
        self._has_yield.pop(number, None)
        self._has_end.pop(number, None)

    def forget(self, number: int) -> None:
        """Its evidence is of a superseded indexing version."""
        self.record(number, _NO_EVIDENCE)
        del self._evidence[number]

    def differences(self, number: int, other: int) -> list[str]:
        """What the two were not indexed alike with."""
        known = number in self.spans and other in self.spans
        return self.spans[number].indexed.differences(self.spans[other].indexed) if known else []

    def packed(self, number: int) -> bytes:
        evidence = self._evidence.get(number, _NO_EVIDENCE)
        # Copied, because zstandard keeps the room that the worst case would have needed.
        return (
            evidence
            if isinstance(evidence, bytes)
            else bytes(memoryview(zstandard.compress(evidence.encode(), 1)))
        )

    def pack(self, number: int) -> None:
        """Keep an epoch's evidence in a fraction of the room, since it will seldom be needed again."""
        self._evidence[number] = self.packed(number)

    def has_yield(self, number: int) -> bool:
        if number not in self._has_yield:
            self._has_yield[number] = "yield" in self.evidence(number).mean.estimates
        return self._has_yield[number]

    def has_evidence(self, number: int) -> bool:
        return number in self._evidence

    def evidence(self, number: int | None) -> Evidence:
        evidence = _NO_EVIDENCE if number is None else self._evidence.get(number, _NO_EVIDENCE)
        return self._unpack(evidence) if isinstance(evidence, bytes) else evidence

    def lessons_before(self, number: int) -> Lessons:
        return self.evidence(self.steady_before(number)).lessons

    def is_steady(self, number: int) -> bool:
        return number in self.spans and self.spans[number].steady

    def steady_before(self, number: int) -> int | None:
        place = bisect_left(self._steady, number)
        return self._steady[place - 1] if place else None

    def reference_of(self, number: int) -> int | None:
        """The last steady epoch before it that had any beam and jet."""
        against = self.steady_before(number)
        while against is not None and not self._had_data(against):
            against = self.steady_before(against)
        return against

    def _had_data(self, number: int) -> bool:
        if number not in self._has_end:
            self._has_end[number] = bool(self.evidence(number).end.estimates)
        return self._has_end[number]

    def verdict(self, number: int, against: int) -> Verdict:
        """Undecided throughout unless the epochs are two, and both steady. Swapping them mirrors the verdict."""
        if number == against or not (self.is_steady(number) and self.is_steady(against)):
            return Verdict(against)
        earlier, later = sorted((number, against))
        last = self.standing.get(later, Verdict())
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
        )
        moves = self._moves(earlier, later)
        verdict = self._judge(
            self._pair(earlier, later), moves if len(moves) > 1 else (), terms, self._config
        )
        if differences := self.differences(earlier, later):
            verdict = on_hit_rate_alone(verdict, differences)
        if any(versions):
            verdict = replace(
                verdict, indexing_versions=versions if number == later else (versions[1], versions[0])
            )
        return verdict

    def best(self, among: Iterable[int]) -> int | None:
        """Of those that were indexed like the newest."""
        merits, steady = {}, sorted(filter(self.is_steady, among))
        unlike = cache(lambda indexed: indexed.differences(self.spans[steady[-1]].indexed))
        for number in (n for n in steady if not unlike(self.spans[n].indexed)):
            if number not in self._merits:
                self._merits[number] = merit_of(self.evidence(number))
            if merit := self._merits[number]:
                merits[number] = merit
        return best_of(_contenders(merits, self._config), self.verdict, self._lead, self._config)

    def _lead(self, number: int, against: int) -> float:
        """The log ratio of two yields, along the moves between them. Minus infinity if there is no such route."""
        jumps = [jump(move).get("yield") for move in self._moves(*sorted((number, against)))]
        if not jumps or None in jumps:
            return -math.inf
        return sum(each.log_value for each in jumps if each) * (1 if number > against else -1)

    def _moves(self, earlier: int, later: int) -> tuple[Pair, ...]:
        """From one epoch to the other, by way of the steady ones with data. Nothing if they are too many or unlike."""
        route = [later]
        while route[0] > earlier and len(route) <= MOST_JUMPS:
            route.insert(0, max(self.reference_of(route[0]) or 0, earlier))
        if route[0] != earlier or any(self.differences(*ends) for ends in pairwise(route)):
            return ()
        return tuple(self._pair(*ends) for ends in pairwise(route))

    def _pair(self, earlier: int, later: int) -> Pair:
        """The gap is the longer of what the frames and the clock say: a detector may pause, or a clock be wrong."""
        gap_s = sum(self.spans[n].seconds for n in range(earlier + 1, later) if n in self.spans)
        if (before := self.spans[earlier].unix_s) and (after := self.spans[later].unix_s):
            gap_s = max(gap_s, after[0] - before[1])
        return Pair(self.evidence(earlier), self.evidence(later), gap_s)


def _contenders(merits: dict[int, Merit], config: VerdictConfig) -> dict[int, Merit]:
    """A shift has hundreds of settings, and comparing the best with each would hold up results.

    So only these compete: the highest certain yields, the highest levels at a move, the sharpest of those with about
    such a yield, and the newest.
    """
    if len(merits) <= 4 * CONTENDERS:
        return merits
    surest = sorted(merits, key=lambda n: -merits[n].yield_.low)[:CONTENDERS]
    highest = sorted(merits, key=lambda n: -merits[n].log_yields[1])[:CONTENDERS]
    least = min(merits[n].log_yields[0] for n in surest) - 2 * config.rate_margin
    sharpest = sorted(
        (it.log_resolutions, n) for n, it in merits.items() if it.log_resolutions and it.log_yields[1] > least
    )
    chosen = {*surest, *highest, *(n for _, n in sharpest[:CONTENDERS]), *list(merits)[-CONTENDERS:]}
    return {n: merits[n] for n in sorted(chosen)}


def _unpack(packed: bytes) -> Evidence:
    return Evidence.decode(zstandard.decompress(packed))
