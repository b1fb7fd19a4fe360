"""Notices when an epoch's frames come with another photon energy than its geometry or its knob gives. Pure.

It also notices frames without an energy that a calibration has counted at too high a one.
"""

from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.model.epochs import Epoch
from beamloop.model.records import Table
from beamloop.science.energies import SAME_GAIN, knob_energy
from beamloop.science.geometry.layout import PHOTON_EV

# Shots jitter by up to 0.3%. The mean of a group is then good to 0.04%, a fifth of what counts as a disagreement.
GROUP_FRAMES = 50
AGREEMENT = 0.002


class SentEnergies(msgspec.Struct, frozen=True, omit_defaults=True):
    """The range of the mean energy over groups of at least `GROUP_FRAMES` frames, in the order of their counting.

    It gives only a warning, and never decides which energy counts.
    """

    given_ev: float | None = None  # By the epoch's knob or its present geometry.
    extremes_ev: tuple[float, ...] = ()  # The lowest and the highest mean, once a group is complete.
    count: int = 0  # With `sum_ev`: the group that is not complete yet.
    sum_ev: float = 0.0
    calibrated_ev: float | None = (
        None  # At which a calibration has counted frames that came without an energy.
    )

    def with_frames(
        self, photon_ev: Table, given_ev: Callable[[], float | None], calibrated_ev: float | None = None
    ) -> "SentEnergies":
        """With these frames' own energies taken in. `given_ev` is called only if there is one to compare it with.

        `calibrated_ev` is the energy at which the epoch's calibration counts a frame that has none.
        """
        own = photon_ev[(PHOTON_EV[0] <= photon_ev) & (photon_ev <= PHOTON_EV[1])]
        calibrated_ev = self.calibrated_ev or (calibrated_ev if len(own) < len(photon_ev) else None)
        if not (len(own) or self.extremes_ev or calibrated_ev):
            return self
        count, sum_ev = self.count + len(own), self.sum_ev + float(own.sum(dtype=np.float64))
        if count < GROUP_FRAMES:
            return replace(self, given_ev=given_ev(), count=count, sum_ev=sum_ev, calibrated_ev=calibrated_ev)
        means = *self.extremes_ev, sum_ev / count
        return SentEnergies(given_ev(), (min(means), max(means)), calibrated_ev=calibrated_ev)

    def warnings(self, epoch: Epoch) -> list[str]:
        """Those of a steady epoch. One that an earlier release stored has none."""
        if not (self.given_ev and epoch.indexing.energy_from and epoch.kind == "steady"):
            return []
        return self._too_few_photons(self.given_ev) or self._disagreement(self.given_ev, epoch)

    def _too_few_photons(self, given_ev: float) -> list[str]:
        if not self.calibrated_ev or given_ev >= (1 - SAME_GAIN) * self.calibrated_ev:
            return []
        return [
            f"energy: the calibration counts photons of {self.calibrated_ev:.0f} eV where the beam has {given_ev:.0f}, "
            "so some weak hits are stored as blanks. Send each frame's `photon_ev`, or have the edge nodes load a "
            "geometry with the lowest energy that you will use."
        ]

    def _disagreement(self, given_ev: float, epoch: Epoch) -> list[str]:
        source = epoch.indexing.energy_from
        if not self.extremes_ev:
            return []
        sent_ev = max(self.extremes_ev, key=lambda mean: abs(mean - given_ev))
        if abs(sent_ev / given_ev - 1) <= AGREEMENT:
            return []
        giver = "the knob" if knob_energy(epoch) else "the geometry"
        used, other = ("their own", "geometry") if source == "frames" else (f"that of {giver}", "frames")
        return [
            f"energy: frames came with a photon energy of {sent_ev:.0f} eV where {giver} gives {given_ev:.0f}, and "
            f"are indexed with {used}. If that is the wrong one, run `beamloop reindex --energy-from {other} "
            f"--epochs {epoch.number}`."
        ]
