"""What is believed of a metric's noise after a move, before the new epoch can show it.

The first swing of a jet that has turned rough looks like a change of its level. Only what follows tells them apart,
so a call must hold even then. A *fear* is the weight of such a jet, where one that stays as it was has 1. Only the
slices of its own stay can allay a fear. Earlier calm moves cannot, since the moves without effect may be just those
that are not calm: see journal/ordinary-changes.md. A knob that cannot touch the jet cannot roughen it.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.jet.upset import BRIEF_S, HEIGHTS, KIND_VARIANCES, Upsets
from beamloop.verdicts.jet.wander import CRYSTALS, JET, SLOW_WANDER_S
from beamloop.verdicts.mixture import Floats

# A real jet may hold steady for minutes and then drift. So its drift may grow to any size once in this time, but no
# stay counts as longer than the second.
NEW_DRIFT_S, LONGEST_STAY_S = 240.0, 60.0
ROUGH_SIZE = 0.3  # A rough jet wanders by this much, or by `ROUGHER` times what it did before.
ROUGHER = 1.6
# That the jet turns rough and slow. One that turns rough and stays fast soon shows that, and needs no fear.
ROUGH_FEAR = 0.28
# Most real changes are called early, while a rough jet gets a new chance with each of its swings. So that fear grows
# with the stay's age: from the first of these times on, to double within the second, and up to this factor.
ROUGH_GROWTH = BRIEF_S, 2.5, 8.0
# A large, slow wander may start afresh at any move, as when a scan begins again. For minutes it looks like drift, which
# carries on through a move. So where no rough jet is feared, such wander is feared this much more than it is believed.
RESTART_FEAR, LARGE_WANDER = 12.0, 0.14
RESTART_GROWTH = 0.0, 5.0, 2.5
EXPECTED_SHARE = 0.002  # A real change comes with a rough jet this much less often than is feared.
# While the noise is learnt, the weight of each kind of upset: after a move that may make one, and after any other.
UPSET_WEIGHT, STRAY_UPSET_WEIGHT = 0.1, 0.003
# Of an upset of no particular shape: for the stay's own verdict, and for what the stay teaches. The first is small,
# since a jet that has turned rough looks the same at first. The second is large, since a wrong lesson lasts.
SHAPELESS_WEIGHT, UNTAUGHT_WEIGHT = 0.005, 2.0
# Of what earlier moves did and of what the newest did, in what the next is expected to do. They add up to less than 1,
# so that a habit fades unless it is seen again.
EARLIER_WEIGHT, NEWEST_WEIGHT = 0.35, 0.6
LARGE_UPSET_WEIGHT = (
    0.01  # At most, in an epoch's own intervals. More leaves a young one without a lower limit.
)
CRYSTAL_UPSET_WEIGHT = 0.001  # A move seldom upsets the indexing rate or the resolution.


class Memory(NamedTuple):
    """What the last steady epoch showed of the jet's wander."""

    belief: Floats
    seconds: float = (
        0.0  # How long that epoch lasted. Up to release 0.3.0 a share stood here, which does no harm.
    )
    # The share of the recent moves that made each kind of upset. Releases up to 0.6.0 had other kinds, and read 24.
    upsets: Floats = np.zeros(24)

    @property
    def habits(self) -> Floats:
        """The weight that those moves add to each kind, where a stay without an upset has 1."""
        shares = self.upsets[: len(KIND_VARIANCES)] * (KIND_VARIANCES > 0)
        return np.asarray(shares / (1 - shares.sum()))

    def after(self, at_start: "Beliefs", wander: Floats, seconds: float) -> "Memory":
        """What the next epoch starts from, given the beliefs `at_start` and the `wander` of one that lasted so long."""
        # A stay that is too short to tell teaches nothing.
        made = np.maximum(at_start.expected.sum(axis=1) - UPSET_WEIGHT, 0) * (KIND_VARIANCES > 0)
        upsets = EARLIER_WEIGHT * self.upsets + NEWEST_WEIGHT * np.pad(
            made, (0, len(self.upsets) - len(made))
        )
        return Memory(wander, seconds, upsets)


class Beliefs(NamedTuple):
    """Two sets of weights, for each kind of upset (a row) and each point of a grid of wander."""

    expected: Floats
    cautious: (
        Floats  # For an epoch's own intervals. Nobody waits for those, so they allow for a rough jet in full.
    )

    def after(self, upsets: Upsets) -> "Beliefs":
        expected, cautious = (weights * upsets.likelihood for weights in self)
        return Beliefs(expected / expected.sum(), cautious / cautious.sum())

    @property
    def wander(self) -> Floats:
        return np.asarray(self.expected.sum(axis=0))


class Prior(NamedTuple):
    """For one metric, before any slice of the new epoch."""

    expected: Floats  # For each point of its grid.
    feared: Floats  # For a call. They may add up to more than 1.
    beliefs: Beliefs
    habits: Floats = np.zeros(len(KIND_VARIANCES))


def priors(
    memory: Memory, index_rate: Floats, resolution: Floats, *, may_upset: bool, age_s: float = 0.0
) -> list[Prior]:
    """For the three metrics, from the beliefs about their wander that the epoch before has left."""
    jet = JET.with_new_drift(memory.belief, min(memory.seconds, LONGEST_STAY_S) / NEW_DRIFT_S)
    beliefs = memory.habits * may_upset, jet, index_rate, resolution
    hits, *crystals = _priors(may_upset, *(belief.tobytes() for belief in beliefs))
    from_s, doubled_s, most = ROUGH_GROWTH if may_upset else RESTART_GROWTH
    growth = min(1 + (max(age_s - from_s, 0.0) / doubled_s) ** 2, most)
    return [hits._replace(feared=hits.expected + growth * (hits.feared - hits.expected)), *crystals]


@lru_cache(maxsize=8)
def _priors(may_upset: bool, *packed: bytes) -> list[Prior]:
    habits, jet, *crystals = map(np.frombuffer, packed)
    kinds = (
        np.where(KIND_VARIANCES, UPSET_WEIGHT if may_upset else STRAY_UPSET_WEIGHT, 1.0)[:, None]
        + habits[:, None]
    )
    rough, slow = ((chances.T @ jet.reshape(len(chances), -1)).ravel() for chances in (_TO_ROUGH, _TO_SLOW))
    unchanged = JET.after_move(jet)
    fear = ROUGH_FEAR * slow if may_upset else RESTART_FEAR * unchanged * _IS_LARGE_AND_SLOW
    for_intervals = np.where(HEIGHTS[0] ** 2 < KIND_VARIANCES, LARGE_UPSET_WEIGHT + habits, np.inf)[
        :, None
    ].clip(max=kinds)
    expected = unchanged + EXPECTED_SHARE * fear
    found = [
        Prior(
            expected,
            unchanged + fear,
            Beliefs(kinds * expected, for_intervals * (unchanged + rough)),
            habits,
        )
    ]
    kinds = np.where(KIND_VARIANCES, CRYSTAL_UPSET_WEIGHT, 1.0)[:, None]
    for belief in map(CRYSTALS.after_move, crystals):
        found.append(Prior(belief, belief, Beliefs(kinds * belief, kinds * belief)))
    return found


def _near(points: Floats, centres: Floats, log_width: float) -> Floats:
    return np.asarray(np.exp(-0.5 * (np.log(points / centres[:, None]) / log_width) ** 2))


def _chances(weights: Floats) -> Floats:
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))


_IS_LARGE_AND_SLOW = (JET.size >= LARGE_WANDER) & (JET.time_s >= SLOW_WANDER_S)
# From each size and time of wander (a row) to each (a column).
_SIZE, _TIME_S = (each[:: len(JET.drifts)] for each in (JET.size, JET.time_s))
_ROUGH = _near(_SIZE, np.maximum(ROUGHER * _SIZE, ROUGH_SIZE), 0.16)
_TO_ROUGH = _chances(_ROUGH * _near(_TIME_S, np.maximum(_TIME_S, 0.5), 0.9))
_TO_SLOW = _chances(_ROUGH * (_TIME_S >= SLOW_WANDER_S))
