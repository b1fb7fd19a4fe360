"""A sequential randomisation test of the ratio between two settings, which may be looked at after every pair of stays.

A fair coin picks the order within each pair. A gambler bets that the new setting gave the higher value, and wins or
loses by an odd function of the difference. If the setting makes no difference, the other order would have given the
opposite difference. So every bet is fair whatever the jet does, and the gambler's wealth ever reaches 1/a with a chance
of at most a (Ville's inequality). The stakes affect only how soon a real change is found.

There is a gambler for each direction and each candidate ratio, who first divides that ratio out. The interval holds the
ratios whose gamblers have not grown rich.

The coins cannot tell a change from an upset that follows the moves in one direction only. That is left to `fading`.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.model.results import Interval
from beamloop.verdicts.mixture import Floats

LOG_RATIOS = np.sinh(np.linspace(-6.0, 6.0, 481)) / 50  # From 1/56 to 56, and finest near 1.
_EQUAL = len(LOG_RATIOS) // 2  # The place of the ratio 1.
BOLDNESS = np.array([0.4, 1.0, 2.5])[:, None]  # A gambler's purses: the stake for each standard deviation.
MOST_STAKED = 0.95  # So that one step of the jet cannot ruin a gambler.
ONE_SIDED_DEVIATIONS = 6.0
# The ratio itself may swing about its mean, by this many usual errors and over one of these times.
SWING_ERRORS, SWING_TIMES_S = 3.0, (3.0, 30.0)
SWING_ODDS = 15.0  # How much likelier the pairs must be if the mean lies elsewhere, to rule a ratio out.
SWING_WITH_EFFECT = 0.1  # The weight of each such swing beside a real effect, where none has 1.
_SCATTERS = np.geomspace(0.1, 10, 14)  # Of one pair, in usual errors.


class Reading(NamedTuple):
    """A stay's value, above 0, and the least and most that it may prove to be once all its frames are known."""

    value: float
    low: float
    high: float


class RatioTest:
    """The ratio of a value at the new setting to that at the old. Its interval ever misses with at most `risk`."""

    def __init__(self, risk: float, usual_error: float) -> None:
        self._bar = 2 / risk * len(BOLDNESS)
        self._usual_error = usual_error
        # Of those who bet that the ratio is higher, and of those who bet that it is lower.
        self._log_wealth = np.zeros((2, len(BOLDNESS), len(LOG_RATIOS)))
        self._pairs = np.zeros((0, 2))  # Old, new.
        self._lengths_s: list[float] = []

    def add(self, old: Reading, new: Reading, seconds: float = 2.0) -> None:
        """Give the pairs in their order, each with the time that it took."""
        self._lengths_s.append(seconds)
        half = np.exp(LOG_RATIOS / 2)
        before = self._pairs[-1] if len(self._pairs) else (old.value, new.value)
        # A difference over an earlier level, and not a log: a rougher jet of the same mean has a lower mean log.
        unit = self._error() * (before[0] * half + before[1] / half) / 2
        # Each gambler takes what is not yet known to turn out against them.
        self._bet(np.array([new.low / half - old.high * half, old.low * half - new.high / half]) / unit)
        self._pairs = np.vstack([self._pairs, (old.value, new.value)])

    def interval(self) -> Interval | None:
        """An end that is still open is that of `LOG_RATIOS`."""
        if not len(self._pairs):
            return None
        too_low, too_high = np.exp(np.minimum(self._log_wealth, 50)).sum(axis=1) >= self._bar
        # The ends are ratios that have been ruled out themselves.
        low = LOG_RATIOS[np.flatnonzero(too_low).max(initial=0)] + 1e-9
        high = LOG_RATIOS[np.flatnonzero(too_high).min(initial=len(LOG_RATIOS) - 1)] - 1e-9
        old, new = self._pairs.sum(axis=0).tolist()
        reached = np.r_[low, high, math.log(new / old), self._means_of_a_swing()]
        return Interval(new / old, math.exp(reached.min()), math.exp(reached.max()))

    @property
    def measured(self) -> float | None:
        """The sum of the new setting's values over that of the old one's."""
        old, new = self._pairs.sum(axis=0).tolist()
        return new / old if old else None

    @property
    def is_one_sided(self) -> bool:
        """Whether one setting leads by so much more than the pairs scatter that it wins each of them."""
        leads = np.diff(np.log(self._pairs))
        return bool(len(leads) > 1 and abs(leads.mean()) > ONE_SIDED_DEVIATIONS * leads.std(ddof=1))

    def direction(self, risk: float) -> int:
        """1 if the new setting has surely had the higher values in these pairs, -1 if the old one has, or else 0.

        Between settings that are alike, it is ever other than 0 with at most `risk`. Unlike `interval`, it says nothing
        of later pairs, and so need not rule out a swing. The bets favour the setting that leads more often, which
        need not be the one with the larger sum. So the sums must agree.
        """
        if (ratio := self.measured) is None:
            return 0
        higher, lower = np.exp(np.minimum(self._log_wealth[:, :, _EQUAL], 50)).mean(axis=1) >= 2 / risk
        return int(higher and ratio > 1) - int(lower and ratio < 1)

    def _bet(self, leads: np.ndarray) -> None:
        self._log_wealth += np.log1p(MOST_STAKED * np.tanh(BOLDNESS * leads[:, None]))

    def _error(self) -> float:
        """The scatter of the log ratio within a pair."""
        count = len(self._pairs)
        squares = count * np.var(np.diff(np.log(self._pairs))) if count else 0.0
        return math.sqrt((self._usual_error**2 + squares) / max(count, 1))

    def _means_of_a_swing(self) -> Floats:
        """The log ratios that the pairs may only be swinging about.

        During an upward swing a setting really is the better one, and the coins would prove it. That does not last, so
        the interval takes these in until the ratio has shown that it holds still. That can only make calls rarer.
        """
        logs, times_s = np.diff(np.log(self._pairs))[:, 0], np.cumsum(self._lengths_s)
        apart_s, size = abs(times_s[:, None] - times_s), SWING_ERRORS * self._usual_error
        scatters = (_SCATTERS[:, None] * self._usual_error) ** 2
        fits = []
        for swing in 0 * apart_s, *(size**2 * np.exp(-apart_s / time_s) for time_s in SWING_TIMES_S):
            # Generalised least squares for the mean, under each scatter.
            variances, axes = np.linalg.eigh(swing)
            weights, values, ones = 1 / (variances + scatters), logs @ axes, axes.sum(axis=0)
            information = weights @ ones**2
            mean = weights @ (ones * values) / information
            misfit = weights @ values**2 - information * mean**2
            fits.append(
                ((np.log(weights).sum(axis=1) - np.log(information) - misfit) / 2, mean, 1 / information)
            )
        fit, means, variances = np.array(fits).transpose(1, 0, 2)
        likelihood, swings = np.exp(fit - fit.max()), np.arange(len(fit))[:, None] > 0

        def density(weights: Floats, more_variance: float) -> Floats:
            kept = weights > 1e-3 * weights.max()
            total = variances[kept][:, None] + more_variance
            squares = (means[kept][:, None] - LOG_RATIOS) ** 2 / total
            return np.asarray(weights[kept] @ (np.exp(-np.minimum(squares / 2, 300)) / np.sqrt(total)))

        elsewhere = density(likelihood * np.where(swings, SWING_WITH_EFFECT, 1), (2 * size) ** 2)
        return np.asarray(LOG_RATIOS[SWING_ODDS * density(likelihood * swings, 0.0) > elsewhere])
