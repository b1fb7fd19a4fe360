"""Designs for `beamloop try` that lost: python -m journal.experiments.trial_designs. See journal/trials.md."""

import math

import numpy as np

from beamloop.verdicts.trial import alternation
from beamloop.verdicts.trial.alternation import RESOLUTION_RISK, YIELD_RISK, Alternation, Turn
from beamloop.verdicts.trial.randomisation import LOG_RATIOS, RatioTest
from benchmarks.verdicts.trials import main

GAINS = np.array([0.1, 0.25, 0.5, 0.9])  # The weight of the newest stay in each rival forecast.


class Forecast:
    """Moving averages of the log of the value, less the setting's effect. The one that has erred least is used."""

    def __init__(self, usual_error: float) -> None:
        self._usual_error = usual_error
        self._count = 0
        self._means = np.zeros((2, len(GAINS)))  # Of the log, and of the side.
        self._products = np.zeros((2, 2, len(GAINS)))  # Of their surprises.
        self.level = self.effect = 0.0  # The log halfway between the settings, and that of new over old.
        self.error = usual_error

    def add(self, side: float, log_value: float) -> None:
        self._count += 1
        surprises = np.array([[log_value], [side]]) - self._means
        self._means += np.maximum(GAINS, 1 / self._count) * surprises
        if self._count > 1:
            self._products += surprises * surprises[:, None]
        (logs, both), (_, sides) = self._products
        effects = both / np.maximum(sides, 1e-9)
        squares = np.maximum(logs - effects * both, 0)
        best = int(squares.argmin())
        self.effect = float(effects[best])
        self.level = float(self._means[0, best] - self.effect * self._means[1, best])
        self.error = math.sqrt((self._usual_error**2 + squares[best]) / max(self._count - 1, 1))


class CoinTest(RatioTest):
    """Bets on each stay's own coin, from how far the stay lies above or below a forecast."""

    def __init__(self, risk, usual_error):
        super().__init__(risk, usual_error)
        self._forecast = Forecast(usual_error)
        self._values = [], []

    def add_stay(self, is_new, reading):
        side, forecast = 0.5 if is_new else -0.5, self._forecast
        if any(self._values):
            expected = np.exp(forecast.level + side * LOG_RATIOS)
            low, high = reading.low / expected - 1, reading.high / expected - 1
            self._bet(np.array([low, -high] if is_new else [-high, low]) / forecast.error)
        forecast.add(side, math.log(reading.value))
        self._values[is_new].append(reading.value)
        self._pairs = np.array(list(zip(*self._values, strict=False)))
        self._lengths_s = [2.0] * len(self._pairs)


class Coins(Alternation):
    """A coin for every stay, which needs a third fewer moves."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self._yields, self._resolutions = CoinTest(YIELD_RISK, 0.1), CoinTest(RESOLUTION_RISK, 0.02)

    def next_turn(self, *progress):
        self._second = None
        return super().next_turn(*progress)

    def record(self, turn: Turn, stay, wait=None):
        self._indexed += stay.hits * stay.indexed / max(stay.answered, 1)
        self._seconds += turn.stay_s
        if stay.usable > alternation.LEAST_USABLE_SHARE * stay.captured:
            self._yields.add_stay(turn.is_new, alternation.yield_of(stay))
            if resolution := alternation.resolution_of(stay):
                self._resolutions.add_stay(turn.is_new, resolution)
            self._judge()


class PlainTest(RatioTest):
    def _means_of_a_swing(self):
        return []


class Plain(Alternation):
    """The randomisation test alone, with no allowance for a setting that is rougher."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self._yields, self._resolutions = PlainTest(YIELD_RISK, 0.1), PlainTest(RESOLUTION_RISK, 0.02)


class Hurried(Alternation):
    """Does not wait when the coin asks for no move, so a pair's time depends on its coin."""

    waits_without_a_move = False


if __name__ == "__main__":
    main({"pairs": Alternation, "coins": Coins, "plain": Plain, "hurried": Hurried})
