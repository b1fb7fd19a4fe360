"""The jet over time: its wander, its slow drift, its steps, its drop-outs and its place.

All are followed on one grid of times, and carry on across settings. A step of the grid is drawn once, under the sample
that was in force at its start.
"""

import math
from array import array
from collections.abc import Callable
from typing import TypeVar

import numpy as np
import numpy.typing as npt

from beamloop.sim.physics.chance import Chance, Floats
from beamloop.sim.scenario import Sample

Noise = TypeVar("Noise", float, Floats)

JET_STEP_S = 0.005
LEAST_OVERLAP = 0.03


class Jet:
    """`sample_at` gives the sample that is in force at a time."""

    def __init__(self, chance: Chance, sample_at: Callable[[float], Sample]) -> None:
        self._chance = chance
        self._sample_at = sample_at
        self._wander = array("f", chance.normal("wander", -1))  # Unit noise.
        self._drift = float(chance.normal("drift", -1)[0])  # Unit noise, at the newest step.
        self._level = float(chance.normal("jump level", -1)[0])  # Unit noise, as drawn at the last jump.
        self._log_slow = array("f", [self._log_slow_factor(sample_at(0.0))])
        self._runs = array("b", [True])
        self._dropout_until_s = 0.0
        self._shifts_um = array("d", [0.0])  # Of the optimum, from `jet_at_um`. Drawn only if somebody asks.

    def at(self, t: Floats, sample: Sample) -> tuple[Floats, npt.NDArray[np.bool_]]:
        """The factor on the hit probability, whose mean is 1, and whether the jet runs. The times must rise."""
        steps = (t / JET_STEP_S).astype(np.int64)
        if len(new := np.arange(len(self._wander), steps[-1] + 1)):
            kicks = (self._chance.normal(purpose, new).tolist() for purpose in ("wander", "drift"))
            odds = (self._chance.uniform(purpose, new).tolist() for purpose in ("jump", "dropout"))
            for draws in zip(new.tolist(), *kicks, *odds, strict=True):
                self._advance(*draws)
        span, places = slice(steps[0], steps[-1] + 1), steps - steps[0]
        log_factor = _log_factor(sample.wander_sigma, np.array(self._wander[span], np.float64))
        return np.exp(log_factor + self._log_slow[span])[places], np.array(self._runs[span], bool)[places]

    def overlap(self, t: Floats, sample: Sample, jet_um: float) -> Floats:
        """The factor on hits and solvent ring with the knob at `jet_um`, for a sample with a width. Times must rise."""
        steps, chance = (t / JET_STEP_S).astype(np.int64), self._chance
        if len(new := np.arange(len(self._shifts_um), steps[-1] + 1)):
            draws = chance.normal("walk", new), chance.uniform("leap", new), chance.uniform("leap size", new)
            for step, kick, odds, size in zip(new.tolist(), *(it.tolist() for it in draws), strict=True):
                then = self._sample_at(step * JET_STEP_S)
                shift_um = self._shifts_um[-1] + then.jet_walk_um * math.sqrt(JET_STEP_S) * kick
                if then.jet_jump_gap_s and odds < JET_STEP_S / then.jet_jump_gap_s:
                    shift_um += then.jet_width_um * (2 * size if size > 0.5 else 2 * size - 2)
                self._shifts_um.append(shift_um)
        optimum_um = sample.jet_at_um + np.array(self._shifts_um[steps[0] : steps[-1] + 1])[steps - steps[0]]
        widths = (jet_um - optimum_um) / sample.jet_width_um
        return np.asarray(LEAST_OVERLAP + (1 - LEAST_OVERLAP) * np.exp(-0.5 * widths**2))

    def _advance(self, step: int, wander_kick: float, drift_kick: float, jump: float, stop: float) -> None:
        t = step * JET_STEP_S
        sample = self._sample_at(t)
        self._wander.append(_relaxed(self._wander[-1], sample.wander_tau_s, wander_kick))
        self._drift = _relaxed(self._drift, sample.slow_tau_s, drift_kick)
        if sample.step_gap_s and jump < JET_STEP_S / sample.step_gap_s:
            self._level = float(self._chance.normal("jump level", step)[0])
        self._log_slow.append(self._log_slow_factor(sample))
        if t >= self._dropout_until_s and sample.dropout_gap_s and stop < JET_STEP_S / sample.dropout_gap_s:
            self._dropout_until_s = t + self._chance.quantity("dropout length", step, sample.dropout_s)[0]
        self._runs.append(bool(t >= self._dropout_until_s))

    def _log_slow_factor(self, sample: Sample) -> float:
        step_sigma = sample.step_sigma if sample.step_gap_s else 0.0
        return _log_factor(sample.slow_sigma, self._drift) + _log_factor(step_sigma, self._level)


def _relaxed(noise: float, tau_s: float, kick: float) -> float:
    """Unit noise with this correlation time, one step of the grid later."""
    memory = math.exp(-JET_STEP_S / tau_s)
    return memory * noise + math.sqrt(1 - memory**2) * kick


def _log_factor(sigma: float, noise: Noise) -> Noise:
    return sigma * noise - sigma**2 / 2
