"""A belief about where the yield peaks over one or two knobs, as a particle filter. No I/O.

Places are scaled so that each knob's range is 0 to 1. A particle is a bell curve on a floor for the yield, another for
the solvent ring, and how fast things drift. The heights of its two curves, and how much a move upsets them, are not
drawn: each particle has a Kalman filter for their logs. journal/tune.md has the reasons for the numbers.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

Floats = npt.NDArray[np.float64]

YIELD, RING = 0, 1
MANY, FEW = 16_000, 1500  # Particles while the peak is looked for, and while it is followed.
JUMP_GAP_S = 120.0
JUMPERS = 0.05  # The share of particles that try a jump at each reading. Their weights make up for it.
DOUBT_S = 1500.0  # The ring's peak may part from the crystals' once in so long.
MISFIT = 0.1  # Of the change that a particle predicts for a move, since no real curve is a bell.
# With two knobs, the ring counts as so much noisier. An exact one would leave too few particles for the crystals to
# choose among.
RING_DOUBT = 0.2
WIDE = 0.25  # A width above this may only be that of a ring which the knob does not move.
SLACK = 0.1  # Of a move, up to two widths: by so much it may miss, as through backlash.
SPREAD = 0.3  # In widths: how far copies are spread if only 15 particles have survived, as after a jump.
HABIT_JITTER, OFFSET_JITTER = 0.12, 0.003  # How much the copies of one particle are made to differ.
# The lowest and highest values of what each particle draws evenly in the log.
_HABITS = np.log(
    [
        (0.04, 0.4),  # The relative noise of the yield over half a second, beyond that of counting.
        (0.015, 0.15),  # The same for the ring.
        (0.04, 0.2),  # The relative walk of the yield's height in a second.
        (0.002, 0.1),  # The same for the ring.
        (0.004, 0.2),  # The peak's walk in a second, in widths.
    ]
)
_NOISES, _DRIFTS, _WALK = slice(0, 2), slice(2, 4), 4


class Count(NamedTuple):
    """A rate of `events / exposure`, which is as exact as a count of so many independent events."""

    events: float
    exposure: float

    @classmethod
    def of(cls, value: float, error: float) -> "Count":
        """For a positive measurement with this standard error."""
        events = (value / max(error, value / 300)) ** 2
        return cls(events, events / value)


class Reading(NamedTuple):
    """What some consecutive frames at one place gave."""

    place: tuple[float, ...]
    seconds: float
    since_move_s: float  # From the end of the last move to their middle.
    crystals: Count  # Indexed frames, among frames with beam.
    ring: Count | None = None


class Peak:
    """Every array has the particles on its last axis. The weights sum to 1, and the heights refer to `_place`."""

    def __init__(
        self,
        start: Floats,
        moves_ring: tuple[bool, ...],
        random: np.random.Generator,
        upset_s: float = 1.0,
        widths: Floats | None = None,
    ) -> None:
        """`moves_ring` marks the knobs that may carry the jet through the beam. An upset fades by 1/e in `upset_s`.

        The peak is more likely near `start`, and near `widths` if those are given.
        """
        self._random, self._place, self._upset_s = random, start, upset_s
        self._moves_ring = np.array(moves_ring)
        shape = len(start), MANY
        likely, doubt = (0.067, 0.5) if widths is None else (widths[:, None], 0.15)
        near = start[:, None] + 2.2 * likely * random.normal(size=shape)
        self._centre = np.where(random.random(MANY) < 0.6, near, random.uniform(-0.1, 1.1, shape))
        usual, any_ = random.normal(np.log(likely), doubt, shape), random.uniform(math.log(0.008), 0.0, shape)
        self._width = np.exp(np.where(random.random(shape) < 0.5, usual, any_))
        self._offset = self._offsets(MANY)  # From the crystals' peak to the ring's, in widths.
        self._floor = np.exp(random.normal(-3.5, 0.8, (2, MANY))).clip(max=1)
        kind = random.random(MANY)
        self._floor[RING, kind < 0.5] = random.random(np.count_nonzero(kind < 0.5))
        self._floor[RING, (kind < 0.35) | (not any(moves_ring))] = 1  # A floor of 1 is no peak at all.
        self._floor[YIELD, kind < 0.1] = 1
        self._habits = random.uniform(_HABITS[:, :1], _HABITS[:, 1:], (len(_HABITS), MANY))
        self._ring_follows = np.repeat(self._moves_ring[:, None], MANY, axis=1)
        self._doubt_what_the_ring_follows(1.0)
        # For each curve: the means of its log at `_place` and of the upset, their variances, and their covariance.
        self._heights = np.zeros((5, 2, MANY))
        self._heights[0] = np.log([[0.07], [1.0]]) + (logs := np.log(self._curves(start)))
        self._heights[2], self._heights[3] = [[1.5**2], [10.0**2]], [[0.3**2], [0.1**2]]
        self._lowest = logs[YIELD]  # The log of the yield's curve at the worst place that was read.
        self._weights = np.full(MANY, 1 / MANY)
        self.size = MANY  # How many particles the next resampling leaves.

    def pass_time(self, seconds: float, *, may_jump: bool = True) -> None:
        """Lets the peak and the heights drift."""
        if len(self._weights) != self.size or 1 / np.square(self._weights).sum() < min(self.size / 2, FEW):
            self._resample()
        random, size, before = self._random, len(self._weights), self._curves(self._place)
        walk = np.exp(self._habits[_WALK]) * math.sqrt(seconds)
        self._centre += self._width * walk * random.normal(size=self._centre.shape)
        if may_jump:
            jumpers = np.flatnonzero(random.random(size) < JUMPERS)
            knobs = random.integers(len(self._place), size=len(jumpers))
            widths = random.choice([-1, 1], len(jumpers)) * random.lognormal(0.35, 0.5, len(jumpers))
            self._centre[knobs, jumpers] += widths * self._width[knobs, jumpers]
            self._weights[jumpers] *= seconds / JUMP_GAP_S / JUMPERS
            self._weights /= self._weights.sum()
        self._doubt_what_the_ring_follows(0.03)
        if len(self._place) > 1 and self._moves_ring.any():
            doubted = (self._width > WIDE) & (random.random(self._width.shape) < 0.03)
            self._width[doubted] *= random.lognormal(0, 0.7, np.count_nonzero(doubted))
        self._centre = self._centre.clip(-2 * self._width, 1 + 2 * self._width)
        self._heights[0] += np.log(self._curves(self._place) / before)
        self._heights[2] += np.exp(2 * self._habits[_DRIFTS]) * seconds
        doubters = np.flatnonzero((random.random(size) < seconds / DOUBT_S) & (self._floor[RING] < 1))
        self._set_offsets(doubters, self._offsets(len(doubters)))

    def take(self, reading: Reading) -> None:
        self._go_to(np.array(reading.place))
        upset = math.exp(-reading.since_move_s / self._upset_s)
        for curve, count in (YIELD, reading.crystals), (RING, reading.ring):
            if count and (curve == YIELD or self._moves_ring.any()):
                noise = np.exp(2 * self._habits[_NOISES][curve]) * math.sqrt(0.5 / reading.seconds)
                noise += RING_DOUBT**2 * (curve == RING and len(self._place) > 1)
                self._weights *= _update(self._heights[:, curve], count, upset, noise)
                self._weights /= self._weights.sum()

    def rule_out_flat(self) -> None:
        """Once a peak has been seen. A flat curve would explain any loss of it, and would never ask for a move."""
        self._weights *= self._floor[YIELD] < 1
        self._weights /= self._weights.sum()

    def shares(self, places: Floats) -> Floats:
        """For each row of `places`, the expected share of the most that the ranges allow."""
        return np.asarray(self._shares(places, self._draw(400)).mean(axis=1))

    def most_promising(self) -> Floats:
        """The place that is expected to gain most on the present one, if losses are not counted."""
        places = self._centre[:, self._draw(40)].T.clip(0, 1)
        shares = self._shares(np.vstack([self._place, places]), self._draw(400))
        return np.asarray(places[np.maximum(shares[1:] - shares[0], 0).sum(axis=1).argmax()])

    def best(self) -> Floats:
        """By knob: the lower limit, the median and the upper limit of the best place."""
        return np.asarray(
            np.quantile(self._centre[:, self._draw(400)].clip(0, 1), [0.05, 0.5, 0.95], axis=1).T
        )

    def yields(self, places: Floats) -> Floats:
        """For each row of `places`: the lower limit, the median and the upper limit of the yield."""
        shares = self._shares(np.vstack([self._place, places]), drawn := self._draw(400))
        here = self._random.normal(self._heights[0, YIELD, drawn], np.sqrt(self._heights[2, YIELD, drawn]))
        return np.asarray(np.quantile(shares[1:] / shares[0] * np.exp(here), [0.05, 0.5, 0.95], axis=1).T)

    def expected(self, curve: int) -> float:
        """The rate at the place of the last reading."""
        return math.exp(self._mean(self._heights[0, curve]))

    @property
    def widths(self) -> Floats:
        return np.asarray(np.exp((np.log(self._width) * self._weights).sum(axis=1)))

    @property
    def chance_of_a_rise(self) -> float:
        """That the place of the last reading gives notably more than the worst one that was read."""
        return self._mean(np.log(self._curves(self._place)[YIELD]) > self._lowest + 0.15)

    @property
    def uses_ring(self) -> bool:
        return self._mean(self._floor[RING] < 0.9) > 0.9

    @property
    def upset_cost_s(self) -> float:
        """The beam time that the upset of one move loses."""
        return max(-self._mean(self._heights[1, YIELD]), 0.0) * self._upset_s

    def _mean(self, values: Floats | npt.NDArray[np.bool_]) -> float:
        return float((values * self._weights).sum())

    def _curves(self, place: Floats) -> Floats:
        away = (place[:, None] - self._centre) / self._width
        squares = (
            np.square(away).sum(axis=0),
            np.square((away - self._offset) * self._ring_follows).sum(axis=0),
        )
        return _bell(np.array(squares), self._floor)

    def _shares(self, places: Floats, drawn: npt.NDArray[np.intp]) -> Floats:
        centre, width, floor = self._centre[:, drawn], self._width[:, drawn], self._floor[YIELD, drawn]
        most = _bell(np.square((centre.clip(0, 1) - centre) / width).sum(axis=0), floor)
        return _bell(np.square((places[:, :, None] - centre) / width).sum(axis=1), floor) / most

    def _go_to(self, place: Floats) -> None:
        if (moved := place != self._place).any():
            before, steps = np.log(self._curves(self._place)), np.abs(place - self._place)[:, None]
            self._centre += self._random.normal(0, SLACK * np.minimum(steps, 2 * self._width))
            change = (logs := np.log(self._curves(place))) - before
            self._heights[0] += change
            self._heights[2] += np.square(MISFIT * change) + 0.01**2
            self._heights[2, RING] += (moved & ~self._moves_ring).any()  # Such a knob may do anything to it.
            self._place, self._lowest = place, np.minimum(self._lowest, logs[YIELD])

    def _offsets(self, count: int) -> Floats:
        differs = self._random.random(count) < 0.5
        return np.asarray(self._random.normal(size=(len(self._place), count)) * np.where(differs, 0.7, 0.05))

    def _set_offsets(self, which: npt.NDArray[np.intp] | slice, offsets: Floats) -> None:
        """The ring's peak stays where it is, since it is known far better than the crystals'."""
        self._centre[:, which] += (self._offset[:, which] - offsets) * self._width[:, which]
        self._offset[:, which] = offsets

    def _doubt_what_the_ring_follows(self, share: float) -> None:
        """Of two knobs, it may follow both or either alone. Each of these must last until readings tell them apart."""
        if self._moves_ring.sum() == 2:
            which = np.flatnonzero(self._random.random(self._ring_follows.shape[1]) < share)
            self._ring_follows[:, which] = self._random.choice([[1, 1], [1, 0], [0, 1]], len(which)).T

    def _draw(self, count: int) -> npt.NDArray[np.intp]:
        marks = (np.arange(count) + self._random.random()) / count
        return np.searchsorted(np.cumsum(self._weights), marks).clip(max=len(self._weights) - 1)

    def _resample(self) -> None:
        """Copies of one particle are made to differ a little, or the filter could learn nothing more."""
        drawn, normal = self._draw(self.size), self._random.normal
        spread = SPREAD * min(15 * np.square(self._weights).sum(), 1)
        self._centre, self._offset = self._centre.take(drawn, -1), self._offset.take(drawn, -1)
        self._heights, self._lowest = self._heights.take(drawn, -1), self._lowest[drawn]
        self._ring_follows = self._ring_follows.take(drawn, -1)
        self._width = (
            self._width.take(drawn, -1) * np.exp(normal(0, 0.03 + spread / 2, self._centre.shape))
        ).clip(0.002, 1)
        floor = self._floor.take(drawn, -1)
        self._floor = (floor ** np.exp(normal(0, 0.03, floor.shape))).clip(min=1e-3)
        self._floor[YIELD] = np.where(floor[YIELD] < 1, self._floor[YIELD].clip(max=0.5), 1)
        habits = self._habits.take(drawn, -1) + normal(0, HABIT_JITTER, (len(_HABITS), self.size))
        self._habits = habits.clip(_HABITS[:, :1], _HABITS[:, 1:])
        self._set_offsets(slice(None), self._offset + normal(0, OFFSET_JITTER, self._offset.shape))
        self._centre += normal(0, spread * self._width)
        self._weights = np.full(self.size, 1 / self.size)


def _bell(squares: Floats, floor: Floats) -> Floats:
    return np.asarray(floor + (1 - floor) * np.exp(-0.5 * np.minimum(squares, 100)))


def _update(heights: Floats, count: Count, upset: float, noise: Floats) -> Floats:
    """One step of a curve's Kalman filters, in place. Returns each particle's likelihood, which has heavy tails.

    `upset` is the share of an upset that is left. The Poisson likelihood is expanded about the most likely rate.
    """
    level, size, level_var, size_var, both = heights
    with_level, with_size = level_var + upset * both, both + upset * size_var
    spread, events = with_level + upset * with_size + noise, count.events
    forecast = level + upset * size + math.log(count.exposure)
    news = (math.log(events + 0.5) - forecast) * spread / (spread + 1 / (events + 0.5))
    for _ in range(2):
        mean = np.exp((forecast + news).clip(-30, 30))
        news += (events - mean - news / spread) / (mean + 1 / spread)
    mean = np.exp((forecast + news).clip(-30, 30))
    deviance = 2 * (mean - events + events * np.log(max(events, 1e-9) / mean)) + news * news / spread
    precision = mean / (1 + spread * mean)
    level += with_level * news / spread
    size += with_size * news / spread
    level_var -= with_level * with_level * precision
    size_var -= with_size * with_size * precision
    both -= with_level * with_size * precision
    return np.asarray(1 / np.sqrt(1 + spread * mean) / np.square(np.square(1 + deviance / 7)))
