"""How long each knob may upset the jet: what the site has declared or measured, and what the knob's moves have shown.

Until it ends, an upset looks just like a real change. So a verdict waits for the longest upset that its move may have
made. A knob with neither is presumed to make upsets, however many of its moves have made none: those say
little about a move of another size or direction.

A trial adds up many moves, so it is misled by upsets that are too small or too brief for a verdict to notice, if they
differ between the two directions. Earlier moves cannot rule those out, since one that fades slowly hardly shows within
a stay. Nor does a short declared length, since a smooth upset has a tail that nobody sees in one move. So a trial
always waits, unless the knob declares 0. Even then it fears slow upsets, if the knob is of the kind `jet`.

journal/upsets-by-knob.md and journal/upsets-in-trials.md give the reasons for the constants.
"""

import sys
from bisect import bisect_left, bisect_right, insort
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace
from scipy.special import bdtrc

from beamloop.config.instrument import KnobConfig, touches_the_jet
from beamloop.model.epochs import Wait
from beamloop.verdicts.jet.upset import NO_UPSET, UpsetBound
from beamloop.verdicts.risk import MOST_WAIT_RISK

PRESUMED_UPSET_S = 3.2  # Of a knob that is neither declared nor measured.
PRESUMED_UPSET = UpsetBound(PRESUMED_UPSET_S, is_known=False)
REMEMBERED_MOVES = 22
KEPT_MOVES = (
    500  # Of each knob. An older epoch that is judged again waits for the longest upset of all older moves.
)
TIMING_S = 0.15  # The end of an upset is known to within this time.
# A jet seldom undoes a jump by itself within the first of these times, now and then within the second, and often later.
PROMPT_S, LATE_S = 10.0, 30.0
# Two holds are alike within this factor. Those over `LATE_S` need the second.
ALIKE, CLOSELY_ALIKE = 1.5, 1.25
# Sudden returns are the knob's doing if they are this many more than the jet alone would make.
EXCESS_RETURNS = 0.75
# Smooth ones are, if the jet alone would make as many with less than this chance. It takes more to believe that of a
# knob whose kind cannot touch the jet, and less of one whose declared wait may be far too short.
RARE_RETURNS, RARE_WITHOUT_TOUCH, RARE_IF_DECLARED = 0.1, 0.01, 0.18
# Drift undoes rises and falls alike. So it takes still less while all that knob's returns have gone one way.
RARE_IF_ONE_WAY = 0.4
NO_KNOB = ""  # Stands for the cause of a move that has left every knob where it was.

Setting = Mapping[str, float | str]
Waits = Mapping[str, Wait]
_NONE: Waits = {}


class Move(NamedTuple):
    """What the stay after one move has shown."""

    watched_s: float  # The length of the stay, up to `LATE_S`.
    jumped: bool = False  # Some metric made a jump that could be called.
    held_s: float = 0.0  # When that jump had gone back. 0 if it has not.
    sudden: bool = False  # It went back in a step that has lasted. No later look takes that back.
    rose: bool = False  # The direction of the jump that went back.
    chance: float = 0.0  # That the jet alone undoes such a jump as soon.
    # Unused. Moves are stored as arrays, and those of release 0.5.0 have these two places.
    onset: tuple[float, ...] = ()
    upward: bool = False


Moves = dict[str, dict[int, Move]]
"""By knob, and by the number of the steady epoch that followed. Those of earlier experiments are negative."""


class Measured(NamedTuple):
    """What commissioning has found of a knob."""

    upset_s: float  # The longest upset after any of its moves.
    moves: int  # The next upset is longer than all of theirs with a chance of at most 1 / (moves + 1).
    after_epoch: int = -1  # The knob's moves up to this epoch cannot revoke it.


class KnobMemory:
    """The moves of every knob, from which `upset_s` follows.

    Of two accounts of one move it keeps the one that saw the jump go back in a step, or else the longer.
    So accounts from both indexers, from a checkpoint and from another ledger can be given in any order, and again.
    """

    def __init__(self, knobs: Mapping[str, KnobConfig] | None = None) -> None:
        self._knobs = knobs or {}
        self.measured: dict[str, Measured] = {}  # By knob, the newest. A declaration goes before it.
        self._moves: Moves = {}
        self._epochs: dict[str, list[int]] = {}  # Of each knob's moves, in rising order.
        # By knob: the last epoch that lacks some of its moves, and the longest upset that they showed.
        self._forgotten: dict[str, tuple[int, float]] = {}

    def moved(self, before: Setting, after: Setting) -> tuple[str, ...]:
        """The knobs and thresholds that differ between two settings beyond their tolerance, or else `NO_KNOB` alone."""

        def differs(name: str) -> bool:
            old, new = before.get(name), after.get(name)
            if isinstance(old, int | float) and isinstance(new, int | float):
                return abs(new - old) > self._knobs.get(name, KnobConfig()).tolerance
            return old != new

        return tuple(filter(differs, sorted({*before, *after}))) or (NO_KNOB,)

    def bound(self, knobs: Sequence[str], epoch: int, waits: Waits = _NONE) -> UpsetBound:
        """For how long the jet may be upset from the start of this epoch on: until the last of `bounds` has ended."""
        bounds = self.bounds(knobs, epoch, waits).values()
        longest = max(bounds, key=lambda bound: bound.wait_s, default=NO_UPSET)
        risk = sum(bound.risk for bound in bounds)
        if risk > MOST_WAIT_RISK or not all(bound.is_known for bound in bounds):
            least_s = PRESUMED_UPSET_S if risk > MOST_WAIT_RISK else 0.0
            return UpsetBound(max(least_s, *(bound.seconds for bound in bounds)), is_known=False)
        return longest._replace(risk=risk)

    def bounds(self, knobs: Sequence[str], epoch: int, waits: Waits = _NONE) -> dict[str, UpsetBound]:
        """By knob, what is left of each of an epoch's `waits`. What the knob's earlier moves have shown may add to it.

        The `knobs` on whose move it is judged get the whole of theirs, or the one in force if the epoch has none.
        """
        if NO_KNOB in knobs:  # Any of them may have gone away and come back.
            knobs = [NO_KNOB, *(self._knobs or self._moves)]
            waits = {knob: wait for knob, wait in waits.items() if not wait.ago_s}
        whole = {knob: replace(waits.get(knob) or self._in_force(knob, epoch), ago_s=0.0) for knob in knobs}
        waits = {**waits, **whole}
        left = {knob: self._bound(knob, epoch, wait).after(wait.ago_s) for knob, wait in waits.items()}
        return {knob: bound for knob, bound in left.items() if bound is not None}

    def upset_s(self, knobs: Sequence[str], epoch: int) -> float:
        return self.bound(knobs, epoch).seconds

    def revoked(self, knob: str) -> float | None:
        """The length of an upset that has outlasted what was measured of this knob, if there has been one."""
        if (measured := self.measured.get(knob)) is None:
            return None
        shown_s = self._shown_s(knob, sys.maxsize)
        return shown_s if shown_s > measured.upset_s + TIMING_S else None

    def _in_force(self, knob: str, epoch: int) -> Wait:
        declared_s, measured = self._declared_s(knob), self._measured_before(knob, epoch)
        return Wait(measured.upset_s, measured.moves) if measured and declared_s is None else Wait(declared_s)

    def _measured_before(self, knob: str, epoch: int) -> Measured | None:
        """A measurement says nothing of earlier moves, which may have had another nozzle."""
        measured = self.measured.get(knob)
        return measured if measured and measured.after_epoch < epoch else None

    def _bound(self, knob: str, epoch: int, wait: Wait) -> UpsetBound:
        shown_s = self._shown_s(knob, epoch)
        if wait.upset_s is not None and shown_s <= wait.upset_s + TIMING_S:
            return UpsetBound(wait.upset_s, risk=1 / (wait.moves + 1) if wait.moves else 0.0)
        return UpsetBound(max(shown_s, wait.upset_s or 0.0, PRESUMED_UPSET_S), is_known=False)

    def _shown_s(self, knob: str, epoch: int) -> float:
        """The longest upset that the knob's newest moves before this epoch have made."""
        epochs, measured = self._epochs.get(knob, []), self._measured_before(knob, epoch)
        first = bisect_right(epochs, measured.after_epoch) if measured else 0
        end = bisect_left(epochs, epoch)
        newest = epochs[max(end - REMEMBERED_MOVES, first) : end]
        declared_s = None if knob == NO_KNOB else self._declared_s(knob)
        may_be_short = declared_s or (
            declared_s == 0 and knob in self._knobs and touches_the_jet(knob, self._knobs[knob])
        )
        rare = (
            RARE_IF_DECLARED if may_be_short else RARE_RETURNS if declared_s is None else RARE_WITHOUT_TOUCH
        )
        moves = tuple(self._moves[knob][number] for number in newest)
        if may_be_short and len({move.rose for move in moves if move.held_s}) == 1:
            rare = RARE_IF_ONE_WAY
        shown_s = _longest_shown_s(moves, rare)
        last_lacking, forgotten_s = self._forgotten.get(knob, (-sys.maxsize, 0.0))
        return max(shown_s, forgotten_s) if epoch <= last_lacking else shown_s

    def trial_wait_s(self, knobs: Sequence[str]) -> float:
        """In a trial that moves these knobs to and fro, no frame counts that comes sooner after a move."""
        may_upset = any(self._declared_s(knob) != 0 for knob in knobs)
        return max(self.upset_s(knobs, sys.maxsize), PRESUMED_UPSET_S if may_upset else 0.0)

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
                known[epoch] = max(known.get(epoch, move), move, key=_rank)
            while len(epochs := self._epochs.get(knob, [])) > KEPT_MOVES:
                shown_s = max(self._shown_s(knob, epochs[REMEMBERED_MOVES]), self._shown_s(knob, epochs[0]))
                self._forgotten[knob] = epochs[REMEMBERED_MOVES], shown_s
                del known[epochs.pop(0)]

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


def _rank(move: Move) -> tuple[bool, float, bool, Move]:
    """The higher of two accounts of a move is kept. A smooth return that a longer look no longer shows was a swing."""
    return move.sudden, move.watched_s, move.held_s > 0, move


@lru_cache(maxsize=64)
def _longest_shown_s(moves: tuple[Move, ...], rare: float) -> float:
    return max(
        (move.held_s for move in moves if move.held_s and _is_the_knobs_doing(move, moves, rare)), default=0.0
    )


def _is_the_knobs_doing(move: Move, moves: Sequence[Move], rare: float) -> bool:
    """Whether this jump's return was the end of an upset.

    A jet that drifts or steps undoes some real changes by itself, but at no particular time, and rises as often as
    falls. So the moves that jumped the same way and went back at about the same time must be more than the jet
    alone would give. Drift turns both ways far more often than a jet steps, so only against a smooth return do those
    of the other direction count.
    """
    returns = [it for it in moves if it.held_s and (it.rose == move.rose or not move.sudden)]
    alike = [it for it in returns if it.rose == move.rose and _held_alike(it, move)]
    jumps = sum(it.jumped and it.watched_s >= min(int(move.held_s), LATE_S) for it in moves)
    if move.held_s > LATE_S:
        return len(alike) >= max(3, 2 * jumps / 3)
    if move.held_s > PROMPT_S and len(alike) < 2 * sum(it.held_s > PROMPT_S for it in returns) / 3:
        return False
    if move.sudden:
        return len(alike) > jumps * move.chance + EXCESS_RETURNS
    return bool(bdtrc(len(alike) - 1, max(jumps, len(alike)), move.chance) < rare)


def _held_alike(other: Move, move: Move) -> bool:
    shorter_s, longer_s = sorted((other.held_s, move.held_s))
    factor = ALIKE if move.held_s <= LATE_S else CLOSELY_ALIKE
    if other.sudden and move.sudden and longer_s <= LATE_S:
        factor = LATE_S / PROMPT_S
    return longer_s <= max(PROMPT_S, factor * shorter_s)
