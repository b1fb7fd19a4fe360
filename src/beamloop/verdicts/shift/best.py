"""The one rule for the best setting: the highest yield that is certain, among the settings that no other beats.

A jet that fades gives its highest yield at the first setting, whatever that is worth. So no setting is named while the
moves themselves put an undecided rival ahead of the one with the highest yield. And an old stay does not compete once
its setting has lost a later move.

In a long shift, the newest epochs compete, and those with the highest certain yields. A comparison is made only if it
could end in the rival's favour, and is not made again until something that it rests on has changed.
"""

import math
from collections.abc import Generator, Hashable, Iterator
from typing import Literal, NamedTuple, Protocol

import numpy as np

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.records import Table
from beamloop.model.results import Verdict
from beamloop.verdicts.comparison import least_drift
from beamloop.verdicts.estimate import CHANGE_ODDS, least_deviations
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.jet.levels import Levels
from beamloop.verdicts.jet.wander import JET
from beamloop.verdicts.ratios import STANDARDS, YIELD_AFTER_A_FACTOR
from beamloop.verdicts.shift.by_epoch import with_room

_LOWEST_YIELD = 0.5  # That the limits of a sharper setting may allow, relative to the one that it beats.
_FIRST_TRIED = (
    24  # The rivals within so many epochs are the likeliest to win, since the jet has drifted least.
)
_NEAR = np.array([side * distance for distance in range(1, _FIRST_TRIED + 1) for side in (-1, 1)])

NEWEST_CONTENDERS, HIGHEST_CONTENDERS = 1000, 64
_MOST_OUTCOMES = 10_000  # When full, the older half is forgotten.
EVIDENCE_WORK = 100  # Of unpacking evidence, in units of about 5 microseconds.
COMPARISON_WORK = 500  # Of comparing two epochs on both routes.
_LOOK_WORK, _RIVALS_A_WORK, _MOST_AT_ONCE = 20, 20, 8192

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


_END = np.dtype([(name, float) for name in _End._fields])
MERIT = np.dtype(
    [
        ("certain_yield", float),  # 0 if none is. Such an epoch does not compete.
        ("start", _END),
        ("end", _END),
        ("walk", float),  # The median of the variance that drift adds in a second.
    ]
)


def merit_of(evidence: Evidence) -> Table:
    """One MERIT."""
    if not ((yield_ := evidence.interval("yield")) and yield_.low):
        return np.zeros((), MERIT)
    walk = JET.walk_at(evidence.lessons.jet.belief, 0.5)
    return np.array((yield_.low, _End.of(evidence.start), _End.of(evidence.end), walk), MERIT)


class Field(NamedTuple):
    """The epochs that compete in one search, in rising order. The other arrays have a row for each of them."""

    numbers: Table
    merits: Table
    within: Table  # The yield's `Course.within`, summed over the stays before its start, and before its end.
    variance: Table  # Likewise.
    starts_s: Table  # Likewise, the seconds of all epochs.


class _Pairs:
    """Pairs of a rival and the epoch that it may beat. Either may be one epoch for all pairs."""

    def __init__(self, rivals: Table, numbers: Table | int, field: Field) -> None:
        # Their rows in the field.
        self.earlier = field.numbers.searchsorted(np.minimum(rivals, numbers))
        self.later = field.numbers.searchsorted(np.maximum(rivals, numbers))
        self.sign = np.sign(rivals - numbers)
        self.before, self.after = (
            field.merits.take(self.earlier)["end"],
            field.merits.take(self.later)["start"],
        )
        self.rise = self.after["log_yield"] - self.before["log_yield"]

    def between(self, totals: Table) -> Table:
        return np.asarray(totals[self.later, 0] - totals[self.earlier, 1])


class Shift(Protocol):
    def verdict(self, number: int, against: int) -> Verdict: ...

    def is_same_setting(self, number: int, other: int) -> bool: ...

    def basis(self, earlier: int, later: int) -> Hashable:
        """A key that changes with anything that their comparison rests on."""


class Ranking:
    """Finds the best of some epochs, and remembers the comparisons that it took."""

    def __init__(self, config: VerdictConfig) -> None:
        self._least_yield = 1 - config.rate_margin  # Of a sharper setting, relative to the one that it beats.
        self._yield_deviations = least_deviations(YIELD_AFTER_A_FACTOR.odds)
        self._limit_deviations = least_deviations(CHANGE_ODDS)
        self._resolution_deviations = least_deviations(STANDARDS["resolution"].odds)
        self._outcomes: dict[tuple[int, int], tuple[Hashable, _Outcome]] = {}
        self._victors = np.zeros(0, np.int32)  # How far from each epoch the one lies that has last beaten it.

    def search(self, field: Field, shift: Shift) -> Search:
        """None if an undecided rival may be better. In a circle of comparisons, the highest certain yield decides."""
        ranked = field.numbers[np.argsort(-field.merits["certain_yield"], kind="stable")]
        if len(self._outcomes) > _MOST_OUTCOMES:
            self._outcomes = dict(list(self._outcomes.items())[_MOST_OUTCOMES // 2 :])
        self._victors = with_room(self._victors, field.numbers.max(initial=0) + 1)
        while len(ranked):
            unbeaten = yield from self._first_unbeaten(ranked, field, shift)
            best = int(ranked[0]) if unbeaten is None else unbeaten
            if (loser := (yield from self._later_loser(best, field, shift))) is None:
                is_in_doubt = unbeaten is not None and (
                    yield from self._is_in_doubt(best, ranked, field, shift)
                )
                return None if is_in_doubt else best
            yield len(ranked)
            ranked = ranked[[it >= loser or not shift.is_same_setting(it, best) for it in ranked.tolist()]]
        return None

    def _first_unbeaten(self, ranked: Table, field: Field, shift: Shift) -> Search:
        competes = np.zeros(len(self._victors) + _FIRST_TRIED, bool)
        competes[ranked] = True
        for some in _in_parts(ranked):
            victors = some + self._victors[some]
            stand = (victors != some) & competes.take(victors, mode="clip")
            stand[stand] = self._could_win(victors[stand], some[stand], field)
            for number, victor, may_stand in zip(
                some.tolist(), victors.tolist(), stand.tolist(), strict=True
            ):
                if may_stand and (yield from self._outcome(victor, number, shift)) == "wins":
                    continue
                near = (number + _NEAR)[competes[number + _NEAR]]
                if not (yield from self._is_beaten(number, [near, *_in_parts(ranked)], field, shift)):
                    return int(number)
        return None

    def _later_loser(self, number: int, field: Field, shift: Shift) -> Search:
        """The newest later stay at its setting that is beaten by the stay just before or after it, at another."""
        later = field.numbers[field.numbers >= number][::-1]
        stays, rivals = np.stack([later[:-1], later[1:]], axis=1), np.stack([later[1:], later[:-1]], axis=1)
        may_lose = self._could_win(rivals.ravel(), stays.ravel(), field) & (stays.ravel() > number)
        for stay, rival in zip(
            stays.ravel()[may_lose].tolist(), rivals.ravel()[may_lose].tolist(), strict=True
        ):
            yield 1
            is_move = shift.is_same_setting(stay, number) and not shift.is_same_setting(rival, number)
            if is_move and (yield from self._outcome(rival, stay, shift)) == "wins":
                return int(stay)
        return None

    def _is_beaten(
        self, number: int, parts: list[Table], field: Field, shift: Shift
    ) -> Generator[int, None, bool]:
        for rivals in (part[part != number] for part in parts):
            yield _LOOK_WORK + len(rivals) // _RIVALS_A_WORK
            for rival in rivals[self._could_win(rivals, number, field)].tolist():
                if (yield from self._outcome(rival, number, shift)) == "wins":
                    self._victors[number] = rival - number
                    return True
        return False

    def _is_in_doubt(
        self, number: int, ranked: Table, field: Field, shift: Shift
    ) -> Generator[int, None, bool]:
        for rivals in _in_parts(ranked[ranked != number]):
            yield _LOOK_WORK + len(rivals) // _RIVALS_A_WORK
            for rival in rivals[self._is_ahead(rivals, number, field)].tolist():
                yield 1
                if (
                    not shift.is_same_setting(rival, number)
                    and (yield from self._outcome(rival, number, shift)) == "undecided"
                ):
                    return True
        return False

    def _is_ahead(self, rivals: Table, number: int, field: Field) -> Table:
        """For each rival, whether the moves in between give it more yield, by the margin and a standard error."""
        pairs = _Pairs(rivals, number, field)
        with np.errstate(invalid="ignore"):
            lead = pairs.sign * (pairs.rise - pairs.between(field.within))
            variance = pairs.before["variance"] + pairs.after["variance"] + pairs.between(field.variance)
            return np.asarray(lead > np.sqrt(variance) - math.log(self._least_yield))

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
            yield COMPARISON_WORK
        yield 3
        return known[1]

    def _could_win(self, rivals: Table, numbers: Table | int, field: Field) -> Table:
        """For each rival, False only if its lead is within the narrowest limits that their comparison can have."""
        pairs = _Pairs(rivals, numbers, field)
        before, after, along = pairs.before, pairs.after, pairs.between(field.variance)
        with np.errstate(invalid="ignore", over="ignore"):
            lead = pairs.sign * pairs.rise + before["slack"] + after["slack"]
            counting = np.where(
                pairs.sign > 0,
                after["variance_below"] + before["variance_above"],
                before["variance_below"] + after["variance_above"],
            )
            error = np.sqrt(before["resolution_variance"] + after["resolution_variance"])
            sharpening = pairs.sign * (before["log_resolution"] - after["log_resolution"])
            is_sharper = sharpening > self._resolution_deviations * error
            has_enough = lead - self._limit_deviations * np.sqrt(counting) >= math.log(_LOWEST_YIELD)
            drift = least_drift(field.merits["walk"][pairs.later], pairs.between(field.starts_s).round(6))
            has_more = lead > self._yield_deviations * np.sqrt(np.minimum(drift, along) + counting)
            # Without a stay in between they are neighbours, and a call on a move stands on less than it took.
            return np.asarray(
                (np.exp(lead) >= self._least_yield) & ((along == 0) | (is_sharper & has_enough) | has_more)
            )


def contenders(numbers: Table, certain_yields: Table) -> Table:
    """Those of these epochs that compete, in rising order as they are. `certain_yields` has every epoch's."""
    older, newest = numbers[:-NEWEST_CONTENDERS], numbers[-NEWEST_CONTENDERS:]
    if len(older) > HIGHEST_CONTENDERS:
        highest = np.argpartition(-certain_yields[older], HIGHEST_CONTENDERS)[:HIGHEST_CONTENDERS]
        older = np.sort(older[highest])
    return np.concatenate([older, newest])


def _in_parts(numbers: Table) -> Iterator[Table]:
    """The first parts are short, since most looks end early."""
    first, size = 0, 128
    while first < len(numbers):
        yield numbers[first : first + size]
        first, size = first + size, min(8 * size, _MOST_AT_ONCE)
