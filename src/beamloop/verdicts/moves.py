"""What a move may have done to the jet's wander, before the new epoch can show it.

The first swing of a jet that has turned rough looks like a change of its level. Only its later swings tell the two
apart, so an early call must hold even if the jet is now rough. That demand fades as the epoch's own slices come in,
because a twofold change has a deadline. An epoch's own intervals have none, and never drop it.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.wander import JET, Floats

ROUGH_SIZE = 0.3  # A rough jet wanders by this much, or by `ROUGHER` times what it did before.
ROUGHER = 1.6
SLOW_S = 2.0  # A rough jet that is this slow does not show itself before a deadline.
FULL_RATE_HZ = 20  # With fewer hits a second than this, a second shows less of the jet, and counts for less.
MOST_FEAR = 5.0  # So that a change of threefold or more need not wait.
EXPECTED_OF_FEARED = 0.15  # A real change comes with a rough jet this much less often than is feared.
NEWEST_WEIGHT = 0.15  # Of one epoch, among the recent ones.


class Memory(NamedTuple):
    belief: Floats  # About the wander in the last steady epoch.
    deceptive: float = 0.0  # The share of recent epochs whose jet was rough and slow.


class Beliefs(NamedTuple):
    """Three sets of weights on one grid, after one epoch's slices."""

    cautious: Floats  # For the epoch's own intervals.
    expected: Floats
    feared: Floats  # For a call on the move that began the epoch. They may add up to more than 1.


@dataclass(eq=False)
class Moves:
    """A *fear* is the weight of a jet that has turned rough, where one that stays as it was has 1."""

    least_fear: float = 0.02  # Once patience has run out.
    haste: float = 6.0  # Before then, the fear is larger by this power of the time.
    # For a jet that wanders over 0.5 s or less, and 3 s or more.
    patience_s: tuple[float, float] = (1.05, 1.7)
    wariness: float = 3.0  # Further fear, times `Memory.deceptive`.

    def __post_init__(self) -> None:
        time_s = np.maximum(JET.time_s, 0.5)
        self._patience_s = np.interp(np.log(time_s), np.log([0.5, 3]), self.patience_s)
        self._is_calm = JET.size < ROUGH_SIZE
        self._is_deceptive = ~self._is_calm & (JET.time_s >= SLOW_S)
        # From each size and time (a row) to each (a column). A jet that turns rough keeps about its pace.
        size, pace_s, time_s = (each[:: len(JET.drifts)] for each in (JET.size, time_s, JET.time_s))
        rough = _near(size, np.maximum(ROUGHER * size, ROUGH_SIZE), 0.16) * _near(time_s, pace_s, 0.9)
        self._to_rough = rough / rough.sum(axis=1, keepdims=True)

    def prior(self, memory: Memory) -> Floats:
        """The cautious belief before any slice of the new epoch."""
        return JET.after_move(memory.belief) + self._roughened(memory.belief)

    def beliefs(self, memory: Memory, likelihood: Floats, hits: float, seconds: float) -> Beliefs:
        shown_s = max(min(seconds, hits / FULL_RATE_HZ), 0.01)
        lasting = self.least_fear + self.wariness * memory.deceptive * self._is_calm
        fear = np.minimum(lasting * np.maximum(self._patience_s / shown_s, 1) ** self.haste, MOST_FEAR)
        unchanged = JET.after_move(memory.belief)
        cautious, expected, feared = (
            (unchanged + self._roughened(weight * memory.belief)) * likelihood
            for weight in (1.0, EXPECTED_OF_FEARED * lasting, fear)
        )
        return Beliefs(cautious / cautious.sum(), expected / expected.sum(), feared / expected.sum())

    def remember(self, memory: Memory, belief: Floats) -> Memory:
        """What the next epoch starts from."""
        news = float(belief[self._is_deceptive].sum()) - memory.deceptive
        return Memory(belief, memory.deceptive + NEWEST_WEIGHT * news)

    def _roughened(self, weights: Floats) -> Floats:
        return np.asarray((self._to_rough.T @ weights.reshape(len(self._to_rough), -1)).ravel())


def _near(points: Floats, centres: Floats, log_width: float) -> Floats:
    return np.asarray(np.exp(-0.5 * (np.log(points / centres[:, None]) / log_width) ** 2))


MOVES = Moves()
