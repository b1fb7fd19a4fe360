"""What a move may have done to the jet's wander, before the new epoch can show it.

The first swing of a jet that has turned rough looks like a change of its level. Only its later swings tell the two
apart, so an early call must hold even if the jet is now rough. That demand fades as the epoch's own slices come in,
because a twofold change has a deadline. An epoch's own intervals have none, and never drop it.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.wander import JET, Errors, Floats, posterior

ROUGH_SIZE = 0.3  # A rough jet wanders by this much, or by `ROUGHER` times what it did before.
ROUGHER = 1.6
SLOW_S = 2.0  # A rough jet that is this slow does not show itself before a deadline.
FULL_RATE_HZ = 100  # With fewer hits a second than this, a second shows less of the jet, and counts for less.
MOST_FEAR = 5.0  # So that a change of threefold or more need not wait.
EXPECTED_OF_FEARED = 0.15  # A real change comes with a rough jet this much less often than is feared.
NEWEST_WEIGHT = 0.15  # Of one epoch, among the recent ones.


class Memory(NamedTuple):
    belief: Floats  # About the wander in the last steady epoch.
    deceptive: float = 0.0  # The share of recent epochs whose jet was rough and slow.


@dataclass(eq=False)
class Moves:
    """A *fear* is the weight of a jet that has turned rough, where one that stays as it was has 1."""

    least_fear: float = 0.02  # Once patience has run out.
    haste: float = 6.0  # Before then, the fear is larger by this power of the time.
    patience_s: tuple[float, float] = (
        1.05,
        1.7,
    )  # For a jet that wanders over 0.5 s or less, and 3 s or more.
    wariness: float = 3.0  # Further fear, times `Memory.deceptive`.

    def __post_init__(self) -> None:
        time_s = np.maximum(JET.time_s, 0.5)
        self._patience_s = np.interp(np.log(time_s), np.log([0.5, 3]), self.patience_s)
        self._is_calm = JET.size < ROUGH_SIZE
        self._is_deceptive = ~self._is_calm & (JET.time_s >= SLOW_S)
        # From each point of the grid (a row) to each point (a column). A jet that turns rough keeps about its pace.
        rough = _near(JET.size, np.maximum(ROUGHER * JET.size, ROUGH_SIZE), 0.16) * _near(
            JET.time_s, time_s, 0.9
        )
        rough *= JET.drift == JET.drift[:, None]
        self._to_rough = rough / rough.sum(axis=1, keepdims=True)

    def learn(
        self, memory: Memory, likelihood: Floats, hits: float, n_slices: float, slice_s: float
    ) -> tuple[Errors, Memory]:
        """The errors of the new epoch's mean, and what the next epoch starts from."""
        shown_s = max(min(n_slices * slice_s, hits / FULL_RATE_HZ), slice_s)
        lasting = self.least_fear + self.wariness * memory.deceptive * self._is_calm
        fear = np.minimum(lasting * np.maximum(self._patience_s / shown_s, 1) ** self.haste, MOST_FEAR)
        weights = np.array([np.ones_like(fear), EXPECTED_OF_FEARED * lasting, fear])
        priors = JET.after_move(memory.belief) + (weights * memory.belief) @ self._to_rough
        cautious, expected, feared = priors
        belief = posterior(expected, likelihood)
        errors = Errors(
            JET.errors(posterior(cautious, likelihood), n_slices, slice_s).of_level,
            JET.errors(belief, n_slices, slice_s).at_move,
            JET.errors(feared * likelihood / (expected @ likelihood), n_slices, slice_s).at_move,
        )
        news = float(belief[self._is_deceptive].sum()) - memory.deceptive
        return errors, Memory(belief, memory.deceptive + NEWEST_WEIGHT * news)


def _near(points: Floats, centres: Floats, log_width: float) -> Floats:
    return np.asarray(np.exp(-0.5 * (np.log(points / centres[:, None]) / log_width) ** 2))


MOVES = Moves()
