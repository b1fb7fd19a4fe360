"""Keeps the energy at which a calibration counts photons in step with the knob `photon_ev`. Pure.

Counting at too high an energy finds too few photons, so that a weak hit is stored as a blank. Too low an energy loses
nothing. So until the knob has settled, frames are counted at the lowest energy that it may pass through.
"""

import math

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.state import AgentState
from beamloop.control.instrument import Setting
from beamloop.science.energies import energy_in

# A knob whose goal is not known is counted at the first share of its readback, whenever the count is over the second.
# Its lower limit would be safer still, but far from it blanks become hits: see journal/photon-energy.md.
AHEAD, LEAST_AHEAD = 0.8, 0.9


class KnobEnergy:
    """The sequencer says here what the edge nodes must be told, and the mover says when it has told them.

    While an energy is due, no steady epoch begins and no move of the knob is sent. No steady epoch holds a frame from
    before `told_at`. Energies are in eV, and 0 stands for the geometry's.
    """

    def __init__(self, config: InstrumentConfig, head: AgentState, *, steady: bool) -> None:
        self._head = head
        self._tolerance_ev = knob.tolerance if (knob := config.knobs.get("photon_ev")) else 0.0
        self.due_ev: float | None = None
        self.is_ahead = False  # The knob is astray, and has not yet come down to the energy in force.
        # In a transition, a predecessor may have committed an energy and told nobody.
        self.told_at = math.inf if head.reduction.energies and not steady else -math.inf

    def follows(self, setting: Setting) -> bool:
        """Whether the edge nodes count at the energy of this settled setting. If not, that energy becomes due."""
        self.is_ahead = False
        return self._require(energy_in(setting))

    def is_low_enough(self, readback: Setting) -> bool:
        """Whether the edge nodes count at an energy that the knob will not go below. If not, one becomes due."""
        head, read_ev = self._head, energy_in(readback)
        start_ev, target_ev = energy_in(head.setting), energy_in(head.move.targets if head.move else {})
        lowest_ev = min(filter(None, (head.reduction.knob_ev or start_ev, target_ev)), default=0.0)
        self.is_ahead = False
        if read_ev and start_ev:
            low_ev, high_ev = sorted((start_ev, target_ev or start_ev))
            is_astray = not low_ev - self._tolerance_ev <= read_ev <= high_ev + self._tolerance_ev
            if is_astray and lowest_ev > LEAST_AHEAD * read_ev:
                self.is_ahead = head.reduction.knob_ev < read_ev
                lowest_ev = energy_in({"photon_ev": AHEAD * read_ev}) or min(lowest_ev, read_ev)
        return self._require(lowest_ev)

    def is_counted_at(self, setting: Setting) -> bool:
        """Whether the energy that was committed last is that of this setting."""
        return self._applied(energy_in(setting)) == self._head.reduction.knob_ev

    def take_due(self) -> float | None:
        """The energy that must be committed and told, if any. `on_told` must then follow."""
        if self.due_ev is not None:
            self.told_at = math.inf
        return self.due_ev

    def on_told(self, now: float) -> None:
        self.due_ev, self.told_at = None, now

    def _require(self, energy_ev: float | None) -> bool:
        wanted_ev = self._applied(energy_ev)
        in_force = wanted_ev == self._head.reduction.knob_ev and self.told_at < math.inf
        self.due_ev = None if in_force else wanted_ev
        return in_force

    def _applied(self, energy_ev: float | None) -> float:
        """Only a calibration needs an energy."""
        setup = self._head.reduction.setup
        return energy_ev if energy_ev and setup and "calibration.npz" in setup.files else 0.0
