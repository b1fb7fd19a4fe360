"""What commissioning a knob will do, and how long that takes. Pure."""

import math
import random
from collections.abc import Sequence
from typing import NamedTuple

from beamloop.api.documents import Instrument
from beamloop.control.commissioned import FEWEST_MOVES
from beamloop.errors import InputError
from beamloop.model.results import Result

DEFAULT_MOVES = 59
DEFAULT_STAY_S = 8.0
SHORTEST_STAY_S, LONGEST_STAY_S = 2.0, 120.0
DEFAULT_SHARE = 0.05  # Of the knob's range: how far it goes to either side.
STEPS = 4  # There, back, there and back. Each is followed by twice the usual stay.
LONGER_STAYS = (1, 2, 4)  # A stay is drawn out so while the hit rate has not come back.
ASSUMED_MOVE_S = 1.0

Value = float | str


class Way(NamedTuple):
    """A move there and back. The jet is watched at `rest`, so it shows the upset of the motion from `via` to there."""

    rest: Value
    via: Value


class Plan(NamedTuple):
    knob: str
    home: Value
    away: tuple[Value, ...]
    moves: int
    stay_s: float
    lag_s: float  # As declared.
    tolerance: float = 0.0

    @property
    def rests(self) -> list[Value]:
        """The places besides `home` at which the jet is watched: those to which no way back is a like motion."""
        home = self.home
        if isinstance(home, str):
            return list(self.away)
        mirrored = [2 * home - float(value) for value in self.away]
        return [value for value in self.away if not any(self.is_at(it, value) for it in mirrored)]

    def is_at(self, position: Value, value: Value) -> bool:
        if isinstance(position, str) or isinstance(value, str):
            return position == value
        return math.isclose(position, value, abs_tol=self.tolerance)

    def draw_ways(self) -> list[Way]:
        """One for each move, and as many of each kind. Those that rest at `home` come first, in a random order."""
        kinds = [*(Way(self.home, it) for it in self.away), *(Way(it, self.home) for it in self.rests)]
        ways = [kinds[number % len(kinds)] for number in range(self.moves)]
        random.shuffle(ways)
        return sorted(ways, key=lambda way: [self.home, *self.rests].index(way.rest))

    @property
    def seconds(self) -> float:
        """If each motion takes `ASSUMED_MOVE_S`, and no upset outlasts its stay."""
        motions = STEPS + 2 * (self.moves + len(self.rests))
        stays = 2 * STEPS + LONGER_STAYS[-1] * (1 + len(self.rests)) + self.moves
        return motions * (ASSUMED_MOVE_S + self.lag_s) + stays * self.stay_s

    def __str__(self) -> str:
        away = " or ".join(map(shown, self.away))
        times = self.moves + STEPS // 2 + len(self.rests)
        return (
            f"{self.knob} goes from {shown(self.home)} to {away} and back {times} times. That "
            f"takes about {math.ceil(self.seconds / 60)} min, and longer if one motion takes over {ASSUMED_MOVE_S:g} s."
        )


def shown(value: Value) -> str:
    return value if isinstance(value, str) else f"{value:.6g}"


def plan_for(
    knob: str, instrument: Instrument, current: Result, to: Sequence[Value], moves: int, stay_s: float
) -> Plan:
    """Raises `InputError` if this knob cannot be measured so."""
    if knob not in instrument.knobs:
        raise InputError(
            f"There is no knob {knob!r}. The knobs are: {', '.join(instrument.knobs) or 'none'}."
        )
    if knob in instrument.manual:
        raise InputError(f"A person sets {knob}, so it cannot be moved to and fro. Declare its `upset_s`.")
    if not FEWEST_MOVES <= moves <= 1000:
        raise InputError(
            f"Make {FEWEST_MOVES} to 1,000 moves. Fewer leave too great a chance of a longer upset."
        )
    if not SHORTEST_STAY_S <= stay_s <= LONGEST_STAY_S:
        raise InputError(f"A stay lasts {SHORTEST_STAY_S:g} to {LONGEST_STAY_S:g} s.")
    if current.kind != "steady" or current.state != "open" or knob not in current.setting:
        raise InputError("Commissioning needs a steady epoch in which the detector takes frames.")
    home, limits = current.setting[knob], instrument.knobs[knob]
    away = _names(knob, to) if limits is None else _positions(knob, float(home), limits, to)
    tolerance = instrument.tolerances.get(knob, 0.0)
    if any(value == home or (limits and abs(float(value) - float(home)) <= tolerance) for value in away):
        raise InputError(f"{knob} is at {shown(home)} already. Name another value to go to.")
    return Plan(
        knob, home, tuple(dict.fromkeys(away)), moves, stay_s, instrument.lags_s.get(knob, 0.0), tolerance
    )


def _names(knob: str, to: Sequence[Value]) -> tuple[Value, ...]:
    if not to:
        raise InputError(f"{knob} takes a name, so say which one it is to go to.")
    return tuple(map(shown, to))


def _positions(knob: str, home: float, limits: tuple[float, float], to: Sequence[Value]) -> tuple[Value, ...]:
    low, high = limits
    try:
        positions = [float(value) for value in to]
    except ValueError:
        raise InputError(f"{knob} takes a number from {low:g} to {high:g}.") from None
    if not all(low <= position <= high for position in positions):
        raise InputError(f"{knob} takes a number from {low:g} to {high:g}.")
    step = DEFAULT_SHARE * (high - low)
    positions = positions or [
        side for side in (home + step, home - step) if low <= side <= high and step < 1e300
    ]
    if not positions:
        raise InputError(f"The limits of {knob} suggest no step, so say where it is to go.")
    return tuple(positions)
