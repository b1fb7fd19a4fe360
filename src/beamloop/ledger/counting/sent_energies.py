"""Notices when an epoch's frames come with another photon energy than its geometry or its knob gives. Pure."""

from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.model.epochs import Epoch
from beamloop.model.records import Table
from beamloop.science.energies import knob_energy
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

    def with_frames(self, photon_ev: Table, given_ev: Callable[[], float | None]) -> "SentEnergies":
        """With these frames' own energies taken in. `given_ev` is called only if any frame has ever had one."""
        own = photon_ev[(PHOTON_EV[0] <= photon_ev) & (photon_ev <= PHOTON_EV[1])]
        if not (len(own) or self.extremes_ev):
            return self
        count, sum_ev = self.count + len(own), self.sum_ev + float(own.sum(dtype=np.float64))
        if count < GROUP_FRAMES:
            return replace(self, given_ev=given_ev(), count=count, sum_ev=sum_ev)
        means = *self.extremes_ev, sum_ev / count
        return SentEnergies(given_ev(), (min(means), max(means)))

    def warnings(self, epoch: Epoch) -> list[str]:
        """One if they disagree. An epoch that an earlier release stored has none."""
        given_ev, source = self.given_ev, epoch.indexing.energy_from
        if not (given_ev and self.extremes_ev and source and epoch.kind == "steady"):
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
