"""Motors that take time, and what their moves do to the truth. No I/O: every call is given the time.

Lanes make frames up to a horizon that lies a little ahead, so no move may take effect before it.
"""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

from beamloop.control.instrument import KnobReading
from beamloop.control.instrument import Setting as Knobs
from beamloop.model.trials import tune_behind
from beamloop.science.cell import Cell
from beamloop.sim.physics.truth import MOVING, Phase, Truth
from beamloop.sim.scenario import Sample, Scenario

FIRST_SAMPLE = "first"
UNLISTED_MOVE_S = 0.3
_MOVES_KEPT = 64


class Plan(NamedTuple):
    """How one move goes."""

    setting: int
    sample: Sample
    move_s: float = UNLISTED_MOVE_S
    lag_s: float = 0.0
    stalls_at: float | None = None


Planner: TypeAlias = Callable[[str, Knobs, Knobs, Sample], Plan]
"""From a command's id, its targets, all knobs before it and the sample before it."""


class Move(NamedTuple):
    number: int
    command: str
    start_s: float
    end_s: float
    before: Knobs
    after: Knobs
    plan: Plan
    cell: str
    stamps: dict[str, str]  # By knob: the number of the last move that named it.

    @property
    def settled_s(self) -> float:
        return self.end_s + self.plan.lag_s

    def at(self, t: float) -> Knobs:
        if t >= self.end_s:
            return self.after
        share = (t - self.start_s) / (self.end_s - self.start_s)
        return {knob: _between(value, self.after[knob], share) for knob, value in self.before.items()}


def _between(start: float | str, end: float | str, share: float) -> float | str:
    return start if isinstance(start, str) or isinstance(end, str) else start + share * (end - start)


def cell_text(sample: Sample) -> str:
    return Cell.from_space_group(sample.cell, sample.space_group).text()


def starting_knobs(scenario: Scenario) -> Knobs:
    knobs: Knobs = {knob: float(value) for knob, value in scenario.instrument.knobs().items()}
    if any(setting.knob == "sample" for setting in scenario.setting):
        knobs["sample"] = FIRST_SAMPLE
    return knobs


class Motors:
    def __init__(self, truth: Truth, planner: Planner) -> None:
        self._truth, self._planner = truth, planner
        knobs = starting_knobs(truth.scenario)
        plan = Plan(0, truth.phases[0].sample)
        at_rest = Move(0, "", -math.inf, -math.inf, knobs, knobs, plan, "", dict.fromkeys(knobs, "0"))
        self.moves = deque([at_rest], _MOVES_KEPT)

    def read(self, t: float) -> KnobReading:
        move = next((move for move in reversed(self.moves) if move.start_s <= t), self.moves[0])
        return KnobReading(
            move.at(t), t < move.end_s, str(move.number), move.plan.lag_s, move.cell, stamps=move.stamps
        )

    def move(self, command: str, targets: Knobs, now_s: float, horizon_s: float) -> Move:
        """Motors that are still on their way carry on to their targets, and arrive with this one."""
        last = self.moves[-1]
        plan = self._planner(command, targets, last.after, last.plan.sample)
        if plan.stalls_at is not None:
            targets = dict.fromkeys(targets, plan.stalls_at)
        end_s = max(now_s + plan.move_s, horizon_s - plan.lag_s, last.settled_s - plan.lag_s, last.end_s)
        cell = cell_text(plan.sample) if "sample" in targets else last.cell
        number = last.number + 1
        stamps = last.stamps | dict.fromkeys(targets, str(number))
        move = Move(number, command, now_s, end_s, last.at(now_s), last.after | targets, plan, cell, stamps)
        self.moves.append(move)
        self._truth.label(now_s, MOVING)
        self._settle(move)
        return move

    def stop(self, horizon_s: float) -> None:
        """Stop the motors, which coast until the horizon."""
        move = self.moves[-1]
        if move.end_s > horizon_s:
            after, earlier = move.at(horizon_s), self.moves[-2]
            plan = self._planner(move.command, after, earlier.after, earlier.plan.sample)
            self.moves[-1] = move._replace(end_s=horizon_s, after=after, plan=plan)
            self._truth.phases[:] = [phase for phase in self._truth.phases if phase.start_s <= horizon_s]
            self._settle(self.moves[-1])

    def _settle(self, move: Move) -> None:
        self._truth.label(move.settled_s, move.plan.setting)
        knobs = float(move.after["distance_mm"]), float(move.after["jet_um"])
        self._truth.add(Phase(move.settled_s, move.plan.sample, *knobs))


class Script:
    """The `Planner` of a drill. A move is the setting whose id it carries, or else the next one that it equals.

    Any other move changes nothing in the sample. Its frames keep the number of the setting before, unless it is a
    tune's: each of those gets a further number.
    """

    def __init__(self, scenario: Scenario) -> None:
        self._settings, self._first = scenario.setting, scenario.sample
        self._current = self._label = 0
        self._tuned: dict[str, int] = {}

    def __call__(self, command: str, targets: Knobs, knobs: Knobs, sample: Sample) -> Plan:
        if tune_behind(command):
            self._label = self._tuned.setdefault(command, len(self._settings) + len(self._tuned))
            return Plan(self._label, sample.after_move({}, self._first))
        ids = [setting.id for setting in self._settings]
        name = command if command in ids else command.rpartition("/")[0]
        place = ids.index(name) if name in ids else self._current + 1
        setting = self._settings[place] if place < len(ids) else None
        if setting is None or (name not in ids and targets != {setting.knob: setting.value}):
            return Plan(self._label, sample.after_move({}, self._first))
        self._current, sample = place, sample.after_move(setting.truth, self._first)
        self._label = place
        return Plan(place, sample, setting.move_s, setting.lag_s, setting.stalls_at)
