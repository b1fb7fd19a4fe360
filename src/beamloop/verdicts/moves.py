"""What a move may have done to the jet's wander, before the new epoch can show it.

The first swing of a jet that has turned rough looks like a change of its level, and only its later swings tell the two
apart. So a call must hold even if the jet is now rough. A *fear* is the weight of such a jet, where one that stays as
it was has 1. The fear starts high, so that only a large difference is called at once. It fades by the deadline for a
twofold change, and never grows again, since smaller changes are called after that. An epoch's own intervals have no
deadline, and always allow for a rough jet in full.

The constants were chosen together, on all the jets of the benchmark: see journal/fear-and-the-deadline.md.
"""

from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.model.entries import SLICE_S
from beamloop.verdicts.wander import JET, SLOW_WANDER_S, Floats

ROUGH_SIZE = 0.3  # A rough jet wanders by this much, or by `ROUGHER` times what it did before.
ROUGHER = 1.6
FULL_RATE_HZ = 20  # With fewer hits a second than this, a second shows less of the jet, and counts for less.
NEWEST_WEIGHT = 0.15  # Of one epoch, among the recent ones.
USUAL_STAY_S, USUAL_GAP_S = 1.5, 0.5  # What is seen of a setting by a deadline, and the move before it.

_AT_DEADLINE = JET.variances_at_move(np.ones(round(USUAL_STAY_S / SLICE_S)), SLICE_S) + JET.walk * USUAL_GAP_S
_IS_CALM = JET.size < ROUGH_SIZE
_IS_SLOW = (JET.time_s >= SLOW_WANDER_S) & (JET.size > 0.03)  # A wander that is too small to see has no pace.


class Memory(NamedTuple):
    belief: Floats  # About the wander in the last steady epoch.
    deceptive: float = 0.0  # The share of recent epochs whose jet was rough and slow.

    @property
    def variance(self) -> float:
        """What such a jet leaves in the level after a usual move, by a deadline."""
        return float(self.belief.dot(_AT_DEADLINE))


class Beliefs(NamedTuple):
    """Three sets of weights on one grid, after one epoch's slices."""

    cautious: Floats  # For the epoch's own intervals.
    expected: Floats
    feared: Floats  # For a call on the move that began the epoch. They may add up to more than 1.


@dataclass(eq=False)
class Moves:
    """The fears of a move: that any jet turns rough at its own pace, and that a calm one turns rough and slow."""

    # At its own pace. The first holds for `first_s`, and then fades by the cube of the time to the second.
    # A quiet jet has most to lose by turning rough, and starts from `most_fear`.
    first_fear: float = 0.15
    first_s: float = 0.3
    lasting_fear: float = 0.003
    wariness: float = 4.0  # Further fear, times `Memory.deceptive`.
    # Rough and slow. Each pair is for a jet that wandered fast, and for one that wandered slowly.
    patience_s: tuple[float, float] = (1.57, 1.65)
    least_fear: tuple[float, float] = (0.003, 0.3)  # Once patience has run out.
    # Until then the fear is larger by this power of the time, up to this weight.
    haste: float = 6.0
    most_fear: float = 0.7
    # With this error at the deadline it is halved. With much more, a twofold change could not meet the deadline.
    quiet_error: float = 0.105
    counted_s: float = 1.25  # The hits of this time set that error's share from counting.

    def __post_init__(self) -> None:
        # From each size and time (a row) to each (a column).
        size, time_s = (each[:: len(JET.drifts)] for each in (JET.size, JET.time_s))
        rough = _near(size, np.maximum(ROUGHER * size, ROUGH_SIZE), 0.16)
        self._at_own_pace = _chances(rough * _near(time_s, np.maximum(time_s, 0.5), 0.9))
        self._to_slow = _chances(rough * (time_s >= SLOW_WANDER_S))
        # A jet of 0.5 to 1 s shows its roughness sooner, so it needs less of the fear.
        self._to_slow += 0.6 * _chances(rough * (time_s >= 0.5) * (time_s < SLOW_WANDER_S))
        self._outlook = lru_cache(maxsize=8)(self._outlook_from)

    def prior(self, memory: Memory) -> Floats:
        """The cautious belief before any slice of the new epoch."""
        unchanged, rough, *_ = self._outlook(memory.belief.tobytes())
        return np.asarray(unchanged + rough)

    def beliefs(
        self, memory: Memory, likelihood: Floats, hits: float, frames: float, seconds: float
    ) -> Beliefs:
        shown_s = max(min(seconds, hits / FULL_RATE_HZ), 0.01)
        counting = max(1 - hits / frames, 0.0) / (hits / seconds * self.counted_s + 1)
        quiet = 1 / (1 + ((memory.variance + counting) / self.quiet_error**2) ** 1.5)
        wary = self.wariness * memory.deceptive
        slow = (
            quiet * (wary + min(least * max(patience_s / shown_s, 1) ** self.haste, self.most_fear))
            for patience_s, least in zip(self.patience_s, self.least_fear, strict=True)
        )
        first_fear = max(self.first_fear, quiet * self.most_fear)
        fear = max(first_fear * min(self.first_s / shown_s, 1) ** 3, self.lasting_fear)
        # A real change comes with a rough jet much less often than is feared.
        weights = [1, 1, 0, 0, 0], [1, self.lasting_fear, wary / 9, 0, 0], [1, fear, wary, *slow]
        beliefs = np.dot(weights, self._outlook(memory.belief.tobytes())) * likelihood
        cautious, expected, feared = beliefs / beliefs.sum(axis=1)[[0, 1, 1], None]
        return Beliefs(cautious, expected, feared)

    def remember(self, memory: Memory, belief: Floats) -> Memory:
        """What the next epoch starts from."""
        news = float(belief.dot(_IS_SLOW & ~_IS_CALM)) - memory.deceptive
        return Memory(belief, memory.deceptive + NEWEST_WEIGHT * news)

    def _outlook_from(self, packed: bytes) -> Floats:
        """The jet unchanged; rough at its own pace; the same if it was calm; and rough and slow if it was calm and
        fast, or calm and slow."""
        belief = np.frombuffer(packed)
        calm = belief * _IS_CALM
        changes = (
            (self._at_own_pace, belief),
            (self._at_own_pace, calm),
            (self._to_slow, calm * ~_IS_SLOW),
            (self._to_slow, calm * _IS_SLOW),
        )
        changed = [(chances.T @ weights.reshape(len(chances), -1)).ravel() for chances, weights in changes]
        return np.array([JET.after_move(belief), *changed])


def _near(points: Floats, centres: Floats, log_width: float) -> Floats:
    return np.asarray(np.exp(-0.5 * (np.log(points / centres[:, None]) / log_width) ** 2))


def _chances(weights: Floats) -> Floats:
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))


MOVES = Moves()
