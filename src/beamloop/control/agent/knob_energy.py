"""Keeps the energy at which a calibration counts photons in step with the knob `photon_ev`. Pure."""

import math

from beamloop.control.instrument import Setting
from beamloop.control.reduction import Reduction
from beamloop.science.energies import energy_in


class KnobEnergy:
    """The sequencer says here what the edge nodes must be told, and the mover says when it has told them.

    No steady epoch begins while an energy is due, and none holds a frame from before `told_at`.
    """

    def __init__(self, inherited: Reduction, *, steady: bool) -> None:
        self.due_ev: float | None = None  # 0: the geometry's energy is to count again.
        # In a transition, a predecessor may have committed an energy and told nobody.
        self.told_at = math.inf if inherited.energies and not steady else -math.inf

    def is_in_force(self, reduction: Reduction, setting: Setting) -> bool:
        """Whether the edge nodes count at the energy of this setting. If not, that energy becomes due."""
        calibrated = reduction.setup and "calibration.npz" in reduction.setup.files
        wanted_ev = (energy_in(setting) if calibrated else None) or 0.0
        in_force = wanted_ev == reduction.knob_ev and self.told_at < math.inf
        self.due_ev = None if in_force else wanted_ev
        return in_force

    def take_due(self) -> float | None:
        """The energy in eV that must be committed and told, if any. `on_told` must then follow."""
        if self.due_ev is not None:
            self.told_at = math.inf
        return self.due_ev

    def on_told(self, now: float) -> None:
        self.due_ev, self.told_at = None, now
