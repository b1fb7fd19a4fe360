"""The one rule for the best setting: the highest yield that is certain, among the settings that no other beats.

A jet that fades gives its highest yield at the first setting, whatever that is worth. So no setting is named while the
moves themselves put an undecided rival ahead of the one with the highest yield.

Every setting competes. The work stays small because a comparison is made only if it could end in the rival's favour,
and is not made again until something that it rests on has changed.
"""

import math
from collections.abc import Generator, Hashable, Mapping
from itertools import chain
from typing import Literal, NamedTuple, Protocol

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.results import Verdict
from beamloop.verdicts.comparison import least_drift
from beamloop.verdicts.estimate import CHANGE_ODDS, least_deviations
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.jet.levels import Levels
from beamloop.verdicts.jet.wander import JET
from beamloop.verdicts.ratios import STANDARDS, YIELD_AFTER_A_FACTOR
from beamloop.verdicts.shift.between import Course

_LOWEST_YIELD = 0.5  # That the limits of a sharper setting may allow, relative to the one that it beats.
_FIRST_TRIED = (
    24  # The rivals within so many epochs are the likeliest to win, since the jet has drifted least.
)

EVIDENCE_WORK = 100  # Of unpacking or comparing evidence, where a look at one rival is 1.

_Outcome = Literal["wins", "undecided", "does not win"]
Search = Generator[int, None, int | None]
"""Yields the work of each step, and returns the best epoch. Between two steps, the shift may go on."""


def finish(search: Search) -> int | None:
    """Run a search to its end without a pause."""
    while True:
        try:
            next(search)
        except StopIteration as end:
            best: int | None = end.value
            return best


class _End(NamedTuple):
    """What a comparison straight across a gap starts from, at one end of an epoch. NaN where nothing is known."""

    log_yield: float  # With recurring drop-outs counted.
    slack: float  # A comparison corrects the yield for missing frames and for drop-outs, by less than this.
    variance_below: float  # Of counting, for the yield.
    variance_above: float
    variance: float  # Of the yield, from all causes.
    log_resolution: float
    resolution_variance: float  # At least.

    @classmethod
    def of(cls, levels: Levels) -> "_End":
        yield_, resolution = levels.estimates.get("yield"), levels.estimates.get("resolution")
        return cls(
            yield_.log_value + levels.dropouts.log_factor if yield_ else math.nan,
            -3 * math.log1p(-levels.delivery.blocked - levels.delivery.scattered)
            - levels.dropouts.log_factor,
            yield_.below.variance if yield_ else math.nan,
            yield_.above.variance if yield_ else math.nan,
            yield_.variance if yield_ else math.nan,
            resolution.log_value if resolution else math.nan,
            min(resolution.below.variance, resolution.above.variance) if resolution else math.nan,
        )


class Merit(NamedTuple):
    certain_yield: float
    start: _End
    end: _End
    walk: float  # The median of the variance that drift adds in a second.


def merit_of(evidence: Evidence) -> Merit | None:
    """None if no yield is certain."""
    if not ((yield_ := evidence.interval("yield")) and yield_.low):
        return None
    walk = JET.walk_at(evidence.lessons.jet.belief, 0.5)
    return Merit(yield_.low, _End.of(evidence.start), _End.of(evidence.end), walk)


class Shift(Protocol):
    def verdict(self, number: int, against: int) -> Verdict: ...

    def is_same_setting(self, number: int, other: int) -> bool: ...

    def yield_between(self, earlier: int, later: int) -> Course: ...

    def seconds_between(self, earlier: int, later: int) -> float: ...

    def basis(self, earlier: int, later: int) -> Hashable:
        """It changes with anything that their comparison rests on."""


class Ranking:
    """Finds the best of some epochs, and remembers the comparisons that it took."""

    def __init__(self, config: VerdictConfig) -> None:
        self._least_yield = 1 - config.rate_margin  # Of a sharper setting, relative to the one that it beats.
        self._yield_deviations = least_deviations(YIELD_AFTER_A_FACTOR.odds)
        self._limit_deviations = least_deviations(CHANGE_ODDS)
        self._resolution_deviations = least_deviations(STANDARDS["resolution"].odds)
        self._outcomes: dict[tuple[int, int], tuple[Hashable, _Outcome]] = {}
        self._victors: dict[int, int] = {}  # Over each epoch, when it was last looked at.

    def search(self, merits: Mapping[int, Merit], shift: Shift) -> Search:
        """None if an undecided rival may be better. In a circle of comparisons, the highest certain yield decides."""
        ranked = sorted(merits, key=lambda n: -merits[n].certain_yield)
        for number in ranked:
            near = (number + side * distance for distance in range(1, _FIRST_TRIED + 1) for side in (-1, 1))
            for rival in chain([self._victors.get(number, number)], near, ranked):
                if rival == number or rival not in merits:
                    continue
                yield 1
                could_win = self._could_win(rival, number, merits, shift)
                if could_win and (yield from self._outcome(rival, number, shift)) == "wins":
                    self._victors[number] = rival
                    break
            else:
                for rival in ranked:
                    yield 1
                    is_ahead = rival != number and self._is_ahead(rival, number, merits, shift)
                    if is_ahead and (yield from self._outcome(rival, number, shift)) == "undecided":
                        return None
                return number
        return next(iter(ranked), None)

    def _is_ahead(self, rival: int, number: int, merits: Mapping[int, Merit], shift: Shift) -> bool:
        """Whether the moves between the two give the rival more yield, by the margin and a standard error."""
        earlier, later, sign = (rival, number, -1) if rival < number else (number, rival, 1)
        before, after = merits[earlier].end, merits[later].start
        within, variance, _ = shift.yield_between(earlier, later)
        lead = sign * (after.log_yield - before.log_yield - within)
        least = math.sqrt(before.variance + after.variance + variance) - math.log(self._least_yield)
        return lead > least and not shift.is_same_setting(rival, number)

    def _outcome(self, rival: int, number: int, shift: Shift) -> Generator[int, None, _Outcome]:
        """A rival wins by a higher yield, or by being sharper with about the same yield."""
        basis, known = shift.basis(*sorted((rival, number))), self._outcomes.get((rival, number))
        if known is None or known[0] != basis:
            verdict = shift.verdict(rival, number)
            yields = verdict.change.get("yield")
            is_sharper = verdict.resolution == "better" and "resolution" in verdict.change
            as_many = bool(yields and yields.value >= self._least_yield and yields.low >= _LOWEST_YIELD)
            wins = verdict.yield_ == "better" or (is_sharper and as_many and verdict.yield_ != "worse")
            is_open = verdict.yield_ == "undecided" and yields is not None
            outcome: _Outcome = "wins" if wins else "undecided" if is_open else "does not win"
            known = self._outcomes[rival, number] = basis, outcome
            yield EVIDENCE_WORK
        return known[1]

    def _could_win(self, rival: int, number: int, merits: Mapping[int, Merit], shift: Shift) -> bool:
        """False only if its lead is within the narrowest limits that their comparison can have."""
        earlier, later = (rival, number) if rival < number else (number, rival)
        before, after, sign = merits[earlier].end, merits[later].start, 1 if rival == later else -1
        lead = sign * (after.log_yield - before.log_yield) + before.slack + after.slack
        if not math.exp(lead) >= self._least_yield:
            return False
        along = shift.yield_between(earlier, later).variance
        if not along:  # They are neighbours, and a call on a move stands on less than it took.
            return True
        theirs, own = (after, before) if rival == later else (before, after)
        counting = theirs.variance_below + own.variance_above
        error = math.sqrt(before.resolution_variance + after.resolution_variance)
        is_sharper = own.log_resolution - theirs.log_resolution > self._resolution_deviations * error
        if is_sharper and lead - self._limit_deviations * math.sqrt(counting) >= math.log(_LOWEST_YIELD):
            return True
        drift = least_drift(merits[later].walk, shift.seconds_between(earlier, later))
        return lead > self._yield_deviations * math.sqrt(min(drift, along) + counting)
