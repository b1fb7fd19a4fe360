"""What a move may have done to the jet, before the new epoch can show it.

The first swing of a jet that has turned rough looks like a change of its level, and so does the start of an upset.
Only what follows tells them apart, so a call must hold even then. A *fear* is the weight of such a jet, where one that
stays as it was has 1. Only the slices of its own stay can allay a fear. Earlier calm moves cannot, since the moves
without effect may be just those that are not calm: see journal/ordinary-changes.md.

The constants were chosen together, on the jets of the benchmark: see journal/bugs/5.1-upset-jet-gets-false-verdicts.md.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.jet.upset import FEARS, USUAL, Upsets
from beamloop.verdicts.jet.wander import CRYSTALS, JET, SLOW_WANDER_S
from beamloop.verdicts.mixture import Floats

ROUGH_SIZE = 0.3  # A rough jet wanders by this much, or by `ROUGHER` times what it did before.
ROUGHER = 1.6
# That the jet turns rough and slow. Without it, 8% of first such moves are called, against 3%. A jet that turns rough
# and stays fast shows that within the least wait, and needs no fear.
SLOW_FEAR = 0.1
# No stay tells a slow upset from a strong drift, so fearing both would silence most verdicts. With a drift or a slow
# wander of this size the fear of an upset is halved, and `verdicts.shift.knob_memory` has to learn it from the moves.
STRONG_DRIFT = 0.16
CRYSTAL_SHARE = (
    0.1  # A move upsets the indexing rate or the resolution this much less often than the hit rate.
)
# A real change comes with a rough jet this much less often than is feared.
EXPECTED_SHARE = 0.005
# Of what earlier moves did and of what the newest did, in what the next is expected to do. They add up to less than 1,
# so that a habit fades unless it is seen again.
EARLIER_WEIGHT, NEWEST_WEIGHT = 0.35, 0.6

_SLOW_SIZE = np.maximum(JET.drift, JET.size * (JET.time_s >= SLOW_WANDER_S))
_HAS_NO_DRIFT = 1 / (1 + (_SLOW_SIZE / STRONG_DRIFT) ** 6)


class Memory(NamedTuple):
    """What the last steady epoch showed of the wander, and what shares of the recent moves did what."""

    belief: Floats
    spare: float = 0.0  # Checkpoints of 0.3.0 have a number here.
    upsets: Floats = np.zeros(3 * len(FEARS))  # Made each kind: of hit rate, indexing rate and resolution.


class Beliefs(NamedTuple):
    """Three sets of weights, for each kind of upset (a row) and each point of a grid of wander."""

    expected: Floats
    feared: Floats  # For a call. They may add up to more than 1.
    cautious: (
        Floats  # For an epoch's own intervals. Nobody waits for those, so they allow for a rough jet in full.
    )

    def after(self, upsets: Upsets) -> "Beliefs":
        likelihood = np.exp(upsets.log_likelihood - upsets.log_likelihood.max())
        expected, feared, cautious = (weights * likelihood for weights in self)
        total = expected.sum()
        return Beliefs(expected / total, feared / total, cautious / cautious.sum())

    @property
    def wander(self) -> Floats:
        return np.asarray(self.expected.sum(axis=0))


def priors(memory: Memory, index_rate: Floats, resolution: Floats) -> list[Beliefs]:
    """For the three metrics, before any slice of the new epoch. The last two arguments are beliefs about wander."""
    return _priors(*(each.tobytes() for each in (memory.belief, index_rate, resolution, memory.upsets)))


def remember(memory: Memory, jet: Beliefs, at_start: Sequence[Beliefs]) -> Memory:
    """What the next epoch starts from, given the beliefs about the jet at the end and each metric at the start."""
    chances = np.array([each.expected.sum(axis=1) for each in at_start])
    chances = np.maximum(chances - USUAL, 0)  # So that stays which are too short to tell teach nothing.
    return Memory(jet.wander, upsets=EARLIER_WEIGHT * memory.upsets + NEWEST_WEIGHT * chances.ravel())


@lru_cache(maxsize=8)
def _priors(*packed: bytes) -> list[Beliefs]:
    jet, *crystals, upsets = map(np.frombuffer, packed)
    habits = upsets.reshape(3, -1, 1)
    learned, shape = habits / (1 - habits.sum(axis=1, keepdims=True)), (len(_TO_ROUGH), -1)
    rough = (_TO_ROUGH.T @ jet.reshape(shape)).ravel()
    slow = (_TO_SLOW.T @ jet.reshape(shape)).ravel()
    unchanged, feared = JET.after_move(jet), SLOW_FEAR * slow
    usual = USUAL[:, None] + learned[0]
    wary = usual * (unchanged + feared) + (FEARS - USUAL)[:, None] * _HAS_NO_DRIFT * unchanged
    found = [Beliefs(usual * (unchanged + EXPECTED_SHARE * feared), wary, wary + usual * rough)]
    for wander, known in zip(crystals, learned[1:], strict=True):
        weights = (np.r_[1, CRYSTAL_SHARE * USUAL[1:]][:, None] + known) * CRYSTALS.after_move(wander)
        found.append(Beliefs(weights, weights, weights))
    return found


def _near(points: Floats, centres: Floats, log_width: float) -> Floats:
    return np.asarray(np.exp(-0.5 * (np.log(points / centres[:, None]) / log_width) ** 2))


def _chances(weights: Floats) -> Floats:
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))


# From each size and time of wander (a row) to each (a column).
_SIZE, _TIME_S = (each[:: len(JET.drifts)] for each in (JET.size, JET.time_s))
_ROUGH = _near(_SIZE, np.maximum(ROUGHER * _SIZE, ROUGH_SIZE), 0.16)
_TO_ROUGH = _chances(_ROUGH * _near(_TIME_S, np.maximum(_TIME_S, 0.5), 0.9))
_TO_SLOW = _chances(_ROUGH * (_TIME_S >= SLOW_WANDER_S))
