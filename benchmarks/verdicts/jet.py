"""What is in each frame of one setting. It shares no code and no assumption with the estimates that it tests."""

from dataclasses import dataclass
from functools import cache

import numpy as np
from scipy.signal import lfilter

from beamloop.edge.sending.periods import PERIOD_S

STEP_S = 0.005
MAX_HIT_PROB = 0.98
LANES = 16
# Of the time since the move, in units of the time constant.
UPSET_SHAPES = {
    "decays": lambda t: np.exp(-t),
    "holds": lambda t: t < 1,
    "lags": lambda t: (t > 0.25) & (t < 1),
    "twice": lambda t: (t < 0.3) | (t > 0.65) & (t < 1),
    "ramps": lambda t: np.maximum(1 - t, 0),
    "rings": lambda t: np.exp(-t) * np.cos(2.5 * t),
    "swells": lambda t: t * np.exp(1 - t),
}


@dataclass(frozen=True)
class Setting:
    hit_prob: float
    seconds: float = 15.0
    longest_s: float = 0.0  # If set, each stay is drawn evenly from between `seconds` and this.
    move_s: float = 0.3
    index_prob: float = 0.65
    resolution_a: float = 2.0  # Median; crystals scatter by 10% around it.
    sigma: float = 0.1
    tau_s: float = 0.5
    afresh: bool = False  # The wander forgets its past at the move.
    drift: float = 0.0  # Random walk of the log hit rate, for each square root of a second.
    slow_sigma: float = 0.0  # A second wander, which never starts afresh.
    slow_tau_s: float = 20.0
    step_gap_s: float = 0.0  # Mean time between two moments at which a third factor is drawn anew.
    step_sigma: float = 0.5
    twofold_step_s: float = 0.0  # If set, the jet halves or doubles by itself this long into each stay.
    trace: str = ""  # A file of real hits. Only its frames can hold a crystal, and then do with `hit_prob`.
    upset: float = 0.0  # On the log scale, how far off the hit rate starts after each move.
    upset_sigma: float = 0.0  # The deviation of that, from move to move.
    upset_s: tuple[float, float] = (1.0, 1.0)  # Its time constant is drawn evenly from this range.
    upset_shape: str = "decays"  # One of `UPSET_SHAPES`.
    upset_share: float = 1.0  # Of the moves.
    upsets_indexing: bool = False  # It is the indexing rate that is upset.
    burst_gap_s: float = 0.0  # Mean time between bursts of about 0.1 s, whose height has a Pareto tail.
    flicker_s: float = 0.0  # For each such time, a coin gives twice the hits or none.
    flip_gap_s: float = 0.0  # Mean time between two flips of a jet that has two levels.
    flip_factor: float = 0.5  # Of the second level.
    pump: float = 0.0  # The amplitude of a swing at 0.3 Hz.
    clog: float = 0.0  # The loss in a second, of a nozzle that clears every 15 s.
    raster_s: float = 0.0  # The time for a row that is three times as dense in its middle.
    flyback_s: float = 0.0  # The time for a row whose density rises threefold, before the scan flies back.
    restarts: bool = False  # Pump, clog and scan begin anew at each move.
    dropout_gap_s: float = 0.0
    dropout_s: float = 0.3
    repeat_frames: float = 1.0
    train_hz: float = 0.0  # All frames of a train see the jet at one instant.
    slot_factors: tuple[float, ...] = (1.0,)
    lost_hits: float = 0.0  # Chance that a hit never arrives.
    lost_blanks: float = 0.0
    block_frames: int = 16
    dark_share: float = 0.0  # Of the blocks, which never arrive.
    # With `lanes_in_turn`, these multiply the hit rate by lane. The last lanes are the first to go dark.
    lane_factors: tuple[float, ...] = ()
    lanes_in_turn: bool = False  # Otherwise each block goes to one of the `LANES` at random.
    shed_share: float = 0.0  # Of each period of an overloaded lane, which is dropped from its end.
    late_share: float = 0.0  # Of the blocks in the first `late_s`, which arrive only when that has passed.
    late_s: float = 0.6
    failover: bool = False  # The ledger dies in the first two seconds.

    @property
    def has_one_rate(self) -> bool:
        """Whether `true_hit_rate` is what its intervals should hold."""
        habits = self.burst_gap_s, self.flicker_s, self.clog, self.pump, self.upset, self.upset_sigma
        return not any((self.drift, self.slow_sigma, self.trace, self.flip_gap_s, self.flyback_s, *habits))


@dataclass(frozen=True)
class Frames:
    jet: np.ndarray
    hit: np.ndarray
    indexable: np.ndarray
    resolution_a: np.ndarray
    lane: np.ndarray
    slot: np.ndarray
    steps: list[tuple[float, float]]  # When the jet jumped by itself, and by what factor.
    ready_s: np.ndarray  # When the frame leaves the detector, from the start of the setting. Infinite: never.


class Jet:
    def __init__(self, random: np.random.Generator, rate_hz: float) -> None:
        self.random, self.rate_hz = random, rate_hz
        self.wander, self.drifted = random.normal(), 0.0
        self.lots_in_turn = (random.spawn(1)[0].permutation(LANES) + 0.5) / LANES
        self.slow_random = random.spawn(1)[0]  # For all that changes over many seconds.
        self.slow, self.stepped, self.halved = self.slow_random.normal(), self.slow_random.normal(), 0
        self.trace_place = int(self.slow_random.integers(1 << 30))
        self.habit_random = random.spawn(1)[0]  # For upsets, and all that is not wander.
        self.clock_s = self.habit_random.uniform(0, 100)
        self.flips = 0

    def branch(self, random: np.random.Generator) -> None:
        """Go on from the present state with other luck."""
        self.random, self.slow_random, self.habit_random = random.spawn(3)

    def frames(self, setting: Setting, seconds: float) -> Frames:
        random, count = self.random, round(seconds * self.rate_hz)
        numbers = np.arange(count, dtype=np.int32)
        ready_s = seen_s = numbers / self.rate_hz
        if setting.train_hz:
            seen_s = np.floor(seen_s * setting.train_hz) / setting.train_hz
            ready_s = seen_s + 0.5 * (ready_s - seen_s)
        factor, runs, jumps = self.history(setting, int(seconds / STEP_S) + 1)
        steps, blocks = (seen_s / STEP_S).astype(np.intp), numbers // setting.block_frames
        upset = self._upset(setting, len(factor))
        factor = factor * self._habits(setting, len(factor)) * (1.0 if setting.upsets_indexing else upset)
        chance, running = (setting.hit_prob * factor).take(steps), runs.take(steps)
        if setting.slot_factors != (1.0,):
            chance *= np.take(setting.slot_factors, numbers % len(setting.slot_factors))
        if setting.trace:
            chance *= _trace(setting.trace).take(self.trace_place + numbers, mode="wrap")
            self.trace_place = (self.trace_place + count) % len(_trace(setting.trace))
        if setting.lane_factors:
            chance *= np.take(setting.lane_factors, (self.lots_in_turn * LANES).astype(int))[blocks % LANES]
        hit, indexable, resolution_a = self._crystals(setting, chance)
        hit &= running
        if setting.upsets_indexing:
            indexable &= self.habit_random.random(count) < upset.take(steps)
        # A block's lot decides its lane, and whether it is late or dark.
        size = int(blocks[-1]) + 1
        lots = np.resize(self.lots_in_turn, size) if setting.lanes_in_turn else random.random(size)
        if setting.late_share:
            ready_s = np.where(
                lots[blocks] < setting.late_share, np.maximum(ready_s, setting.late_s), ready_s
            )
        ready_s[self._lost(setting, hit) | (lots > 1 - setting.dark_share).take(blocks)] = np.inf
        lane = (lots * LANES).astype(np.uint16).take(blocks)
        slots = round(self.rate_hz / setting.train_hz) if setting.train_hz else 1
        slot = numbers % slots if slots > 1 else np.zeros_like(numbers)
        return Frames(running, hit, indexable, resolution_a, lane, slot, jumps, ready_s)

    def _upset(self, setting: Setting, steps: int) -> np.ndarray:
        """For each `STEP_S` after a move, a factor."""
        random = self.habit_random
        height = random.normal(setting.upset, setting.upset_sigma) * (random.random() < setting.upset_share)
        ages = np.arange(steps) * STEP_S / random.uniform(*setting.upset_s)
        return np.exp(height * UPSET_SHAPES[setting.upset_shape](ages))

    def _habits(self, setting: Setting, steps: int) -> np.ndarray:
        """For each `STEP_S`, the factor from what the jet does whether or not anything is moved."""
        random = self.habit_random
        times_s = (0.0 if setting.restarts else self.clock_s) + np.arange(steps) * STEP_S
        self.clock_s = times_s[-1]
        factor = np.exp(setting.pump * np.sin(2 * np.pi * 0.3 * times_s) - setting.clog * (times_s % 15))
        if setting.raster_s:
            factor *= 1 - 0.5 * np.cos(2 * np.pi * times_s / setting.raster_s)
        if setting.flyback_s:
            factor *= 0.5 + times_s / setting.flyback_s % 1
        if setting.flicker_s:
            tosses = (times_s / setting.flicker_s).astype(int)
            factor *= 2.0 * random.integers(2, size=tosses[-1] - tosses[0] + 1)[tosses - tosses[0]]
        if setting.flip_gap_s:
            flips = self.flips + np.cumsum(random.random(steps) < STEP_S / setting.flip_gap_s)
            self.flips = int(flips[-1])
            factor *= setting.flip_factor ** (flips % 2)
        if setting.burst_gap_s:
            kicks = (random.random(steps) < STEP_S / setting.burst_gap_s) * (1 + random.pareto(1.5, steps))
            factor *= 1 + lfilter([1], [1, -np.exp(-STEP_S / 0.1)], kicks)
        return factor

    def _crystals(self, setting: Setting, chance: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """For each frame: whether it holds a crystal, whether that can be indexed, and its resolution."""
        random, count = self.random, len(chance)
        hit = random.random(count) < np.minimum(chance, MAX_HIT_PROB)
        places, indexable, resolution_a = (
            np.flatnonzero(hit),
            np.zeros(count, bool),
            np.ones(count, np.float32),
        )
        indexable[places] = random.random(len(places)) < setting.index_prob
        resolution_a[places] = setting.resolution_a * np.exp(0.1 * random.normal(size=len(places)))
        if setting.repeat_frames == 1:
            return hit, indexable, resolution_a
        begins = random.random(count) < 1 / setting.repeat_frames
        crystal = np.maximum.accumulate(np.where(begins, np.arange(count), 0))
        return hit[crystal], indexable[crystal], resolution_a[crystal]

    def _lost(self, setting: Setting, hit: np.ndarray) -> np.ndarray:
        random, lost = self.random, np.zeros(len(hit), bool)
        if setting.lost_hits or setting.lost_blanks:
            lost = random.random(len(hit)) < np.where(hit, setting.lost_hits, setting.lost_blanks)
        if setting.shed_share:
            place = np.arange(len(hit)) / (PERIOD_S * self.rate_hz) + random.random()
            lost |= place % 1 > 1 - setting.shed_share
        return lost

    def history(
        self, setting: Setting, steps: int
    ) -> tuple[np.ndarray, np.ndarray, list[tuple[float, float]]]:
        """For each `STEP_S`, the factor on the hit rate and whether the jet runs. Then the jet's own jumps."""
        random = self.random
        wander = _wander(random, random.normal() if setting.afresh else self.wander, setting.tau_s, steps)
        slow = _wander(self.slow_random, self.slow, setting.slow_tau_s, steps)
        level, jumps = self._level(setting, steps)
        # Pulled back over minutes, so that a long shift stays near its hit rate.
        pull = np.exp(-STEP_S / 300)
        walk = setting.drift * np.sqrt(STEP_S) * random.normal(size=steps)
        drifted = lfilter([1], [1, -pull], walk, zi=[self.drifted])[0]
        self.wander, self.slow, self.drifted = wander[-1], slow[-1], drifted[-1]
        runs = np.ones(steps, bool)
        if setting.dropout_gap_s:
            for first in np.flatnonzero(random.random(steps) < STEP_S / setting.dropout_gap_s):
                runs[first : first + round(setting.dropout_s * np.exp(0.5 * random.normal()) / STEP_S)] = (
                    False
                )
        logs = setting.sigma * wander + setting.slow_sigma * slow + drifted + level
        return np.exp(logs - (setting.sigma**2 + setting.slow_sigma**2) / 2), runs, jumps

    def _level(self, setting: Setting, steps: int) -> tuple[np.ndarray, list[tuple[float, float]]]:
        sigma = setting.step_sigma * bool(setting.step_gap_s)

        def now() -> float:
            return sigma * self.stepped - sigma**2 / 2 - self.halved * np.log(2)

        level, jumps = np.full(steps, now()), []
        planned = round(setting.twofold_step_s / STEP_S)
        drawn = np.flatnonzero(self.slow_random.random(steps) * setting.step_gap_s < STEP_S * bool(sigma))
        for place in [planned] if 0 < planned < steps else drawn:
            if planned:
                self.halved = 1 - self.halved
            else:
                self.stepped = self.slow_random.normal()
            jumps.append((place * STEP_S, float(np.exp(now() - level[place]))))
            level[place:] = now()
        return level, jumps


def _wander(random: np.random.Generator, start: float, tau_s: float, steps: int) -> np.ndarray:
    memory = np.exp(-STEP_S / tau_s)
    kicks = np.sqrt(1 - memory**2) * random.normal(size=steps)
    return lfilter([1], [1, -memory], kicks, zi=[memory * start])[0]


@cache
def _trace(path: str) -> np.ndarray:
    return np.load(path)["hit"]


@cache
def true_hit_rate(setting: Setting) -> float:
    """The long-run share of hits, which the cap lowers a little on a rough, rich jet."""
    points, weights = np.polynomial.hermite_e.hermegauss(61)
    factors = np.outer(setting.slot_factors, np.exp(setting.sigma * points - setting.sigma**2 / 2))
    return float((np.minimum(setting.hit_prob * factors, MAX_HIT_PROB) @ weights).mean() / weights.sum())
