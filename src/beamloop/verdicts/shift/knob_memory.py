"""How long each knob may upset the jet: what the site has declared, and what the knob's own moves have shown.

Until it ends, an upset looks just like a real change. So a verdict waits for the longest upset that its move may have
made. A knob without a declaration is presumed to make upsets until enough of its moves have made none.

A trial adds up many moves, so it is misled by upsets that are too small or too brief for a verdict to notice, if they
differ between the two directions. It takes a knob for calm only if the onsets of its moves bound that difference too.
A short declared length does not bound it, since a smooth upset has a tail that nobody sees in one move. Only 0, which
says that the knob cannot upset the jet at all, is taken on trust.

journal/upsets-by-knob.md and journal/upsets-in-trials.md give the reasons for the constants.
"""

import math
import statistics
import sys
from bisect import bisect_left, insort
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from beamloop.config.instrument import KnobConfig

PRESUMED_UPSET_S = 3.2  # Of a knob that is not known to be calm.
# A first upset after so many calm moves is called. `risk.FIRST_UPSETS_SHARE` bounds the share of such moves.
# For any chance p of an upset, p (1 - p)^10 is under 3.6%.
MOVES_TO_TRUST, REMEMBERED_MOVES = 10, 22
# A jet seldom undoes a jump by itself within the first of these times, now and then within the second, and often later.
PROMPT_S, LATE_S = 10.0, 30.0
# Two holds are alike within this factor. Those over `LATE_S` need the second.
ALIKE, CLOSELY_ALIKE = 1.5, 1.25
EXCESS_RETURNS = (
    0.75  # Returns are the knob's doing if they are this many more than the jet alone would make.
)
# The onsets of the two directions may differ by this many standard errors more than they did. A trial waits if that
# comes to over `MOST_DOUBT` in log yield, or if a direction has fewer than `FEWEST_ONSETS`.
ONSET_ERRORS, MOST_DOUBT, FEWEST_ONSETS = 2.5, 0.15, 5
UNSEEN_ONSET = 1.5  # An upset is up to this much larger than its onset, which misses its peak and its tail.
NO_KNOB = ""  # Stands for the cause of a move that has left every knob where it was.

Setting = Mapping[str, float | str]


class Move(NamedTuple):
    """What the stay after one move has shown."""

    watched_s: float  # The length of the stay, up to `LATE_S`.
    jumped: bool = False  # Some metric made a jump that could be called.
    held_s: float = 0.0  # When that jump had gone back. 0 if it has not.
    sudden: bool = False  # It went back in a step that has lasted. No later look takes that back.
    rose: bool = False  # The direction of the jump that went back.
    chance: float = 0.0  # That the jet alone undoes such a jump as soon.
    onset: tuple[float, ...] = ()  # As `jet.onset.onset_of` gives it.
    upward: bool = False  # The direction of the knob's move.


class Caution(NamedTuple):
    """How a trial allows for the upsets that its moves may make."""

    wait_s: float = 0.0  # No frame counts that comes sooner after a move.
    # The log ratios between two settings that an upset may make in the frames that count.
    yield_doubt: float = 0.0
    resolution_doubt: float = 0.0


Moves = dict[str, dict[int, Move]]
"""By knob, and by the number of the steady epoch that followed. Those of earlier experiments are negative."""


class KnobMemory:
    """The moves of every knob, from which `upset_s` follows.

    Of two accounts of one move it keeps the one that saw the jump go back in a step, or else the longer,
    with the onset that has more weight.
    So accounts from both indexers, from a checkpoint and from another ledger can be given in any order, and again.
    """

    def __init__(self, knobs: Mapping[str, KnobConfig] | None = None) -> None:
        self._knobs = knobs or {}
        self._moves: Moves = {}
        self._epochs: dict[str, list[int]] = {}  # Of each knob's moves, in rising order.

    def moved(self, before: Setting, after: Setting) -> tuple[str, ...]:
        """The knobs and thresholds that differ between two settings beyond their tolerance, or else `NO_KNOB` alone."""

        def differs(name: str) -> bool:
            old, new = before.get(name), after.get(name)
            if isinstance(old, int | float) and isinstance(new, int | float):
                return abs(new - old) > self._knobs.get(name, KnobConfig()).tolerance
            return old != new

        return tuple(filter(differs, sorted({*before, *after}))) or (NO_KNOB,)

    def upset_s(self, knobs: Sequence[str], epoch: int) -> float:
        """The longest upset that a move of these knobs may have made, by the moves that came before this epoch."""
        if NO_KNOB in knobs:  # Any of them may have gone away and come back.
            knobs = [NO_KNOB, *(self._knobs or self._moves)]
        return max(self._upset_s(knob, epoch) for knob in knobs)

    def _upset_s(self, knob: str, epoch: int) -> float:
        known = self._moves.get(knob, {})
        end = bisect_left(epochs := self._epochs.get(knob, []), epoch)
        moves = tuple(known[each] for each in epochs[max(end - REMEMBERED_MOVES, 0) : end])
        declared_s, shown_s = self._declared_s(knob), _longest_shown_s(moves)
        is_calm = not shown_s and (declared_s is not None or len(moves) >= MOVES_TO_TRUST)
        return max(declared_s or 0.0, shown_s, 0.0 if is_calm else PRESUMED_UPSET_S)

    def caution(self, knobs: Sequence[str]) -> Caution:
        """How a trial that moves these knobs to and fro must allow for upsets, by all the moves so far."""
        wait_s = self.upset_s(knobs, sys.maxsize)
        newest = self.newest()
        doubts = [_doubts([*newest.get(it, {}).values()]) for it in knobs if self._declared_s(it) != 0]
        caution = Caution(0.0, *map(sum, zip(*doubts, strict=True)))
        if wait_s >= PRESUMED_UPSET_S or caution.yield_doubt > MOST_DOUBT:
            return Caution(max(wait_s, PRESUMED_UPSET_S))
        return caution

    def is_declared(self, knob: str) -> bool:
        """Whether it has an `upset_s`. `NO_KNOB` has one if all knobs do."""
        knobs = [knob, *self._knobs] if knob == NO_KNOB else [knob]
        return None not in map(self._declared_s, knobs)

    def _declared_s(self, knob: str) -> float | None:
        return self._knobs[knob].upset_s if knob in self._knobs else 0.0 if self._knobs else None

    def learn(self, moves: Moves) -> None:
        for knob, of_knob in moves.items():
            known = self._moves.setdefault(knob, {})
            for epoch, move in of_knob.items():
                if epoch not in known:
                    insort(self._epochs.setdefault(knob, []), epoch)
                other = known.get(epoch, move)
                known[epoch] = max(other, move, key=_rank)._replace(onset=max(other.onset, move.onset))

    def of_epoch(self, epoch: int) -> Moves:
        return {knob: {epoch: known[epoch]} for knob, known in self._moves.items() if epoch in known}

    def newest(self) -> Moves:
        """All that the verdicts on the next moves, and on the last few, depend on."""
        return {
            knob: {epoch: known[epoch] for epoch in self._epochs.get(knob, [])[-2 * REMEMBERED_MOVES :]}
            for knob, known in self._moves.items()
        }


def for_next_experiment(moves: Moves) -> Moves:
    """The same moves, numbered so that they come before epoch 0."""
    return {
        knob: dict(enumerate((known[epoch] for epoch in sorted(known)), -len(known)))
        for knob, known in moves.items()
    }


def _doubts(moves: Sequence[Move]) -> list[float]:
    """For yield and for resolution, the most by which the onsets of upward and downward moves may differ."""
    ups, downs = ([it.onset[1:] for it in moves if it.onset and it.upward == up] for up in (True, False))
    if min(len(ups), len(downs)) < FEWEST_ONSETS:
        return [math.inf, math.inf]
    doubts = [
        UNSEEN_ONSET * abs(statistics.fmean(up) - statistics.fmean(down))
        + ONSET_ERRORS * math.sqrt(sum(statistics.variance(it) / len(it) for it in (up, down)))
        for up, down in zip(zip(*ups, strict=True), zip(*downs, strict=True), strict=True)
    ]
    return [max(doubts[::2]), max(doubts[1::2])]  # A trial's stays may lie in either part of the onset.


def _rank(move: Move) -> tuple[bool, float, bool, Move]:
    """The higher of two accounts of a move is kept. A smooth return that a longer look no longer shows was a swing."""
    return move.sudden, move.watched_s, move.held_s > 0, move


@lru_cache(maxsize=64)
def _longest_shown_s(moves: tuple[Move, ...]) -> float:
    return max(
        (move.held_s for move in moves if move.held_s and _is_the_knobs_doing(move, moves)), default=0.0
    )


def _is_the_knobs_doing(move: Move, moves: Sequence[Move]) -> bool:
    """Whether this jump's return was the end of an upset.

    A jet that drifts or steps undoes some real changes by itself, but at no particular time, and rises as often as
    falls. So the moves that jumped the same way and went back at about the same time must be more than the jet
    alone would give.
    """
    factor = ALIKE if move.held_s <= LATE_S else CLOSELY_ALIKE
    alike = [
        it
        for it in moves
        if it.held_s
        and it.rose == move.rose
        and max(it.held_s, move.held_s) <= max(PROMPT_S, factor * min(it.held_s, move.held_s))
    ]
    jumps = sum(it.jumped and it.watched_s >= min(int(move.held_s), LATE_S) for it in moves)
    if move.held_s > LATE_S:
        return len(alike) >= max(3, 2 * jumps / 3)
    if move.held_s > PROMPT_S and len(alike) < 2 * sum(it.held_s > PROMPT_S for it in moves) / 3:
        return False
    return len(alike) > jumps * move.chance + EXCESS_RETURNS
