"""How far the pedestal has moved, in photons, from the sample that gave a frame's background.

Photons come whole, so the phase of the pixels' values gives the fraction. The rest is where those values begin. A drift
is zero unless the frame shows it beyond doubt.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, filled, load, magnitude, rounded, total, where
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.peaks.background import MOST_DRIFT, Background, fit_profile, pooled
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.photons import Array
from beamloop.science.screening.screening import DRIFT_PHOTONS

_SAMPLES, _SAMPLES_A_PANEL, _LEAST_SAMPLES = 4096, 384, 128
_LEAST_DRIFT = 0.04
_FEW_PHOTONS = 2.5  # Beyond these, an error in a panel's gain would shift the phase too.
_SPILL = 0.07  # Noise puts up to this share of the pixels with no photon into the count below.
_STEEP = (
    0.4  # Light that leaves under `_SPILL` of the pixels empty leaves far fewer than this with one photon.
)


class PanelSamples(NamedTuple):
    slots: Array  # (panels, samples): places in the background's sample, or -1.
    photons: Array  # Room for one panel's.
    panel: Array  # Of each place in the background's sample, or -1.


def panel_samples(geometry: Geometry, plan: Plan) -> PanelSamples:
    panel = np.where(plan.slot_pixel >= 0, geometry.panel_map.ravel()[plan.slot_pixel], -1)
    slots = np.full((len(geometry.panels), _SAMPLES_A_PANEL), -1, np.int32)
    for number, own in enumerate(slots):
        first = np.flatnonzero(panel == number)[:_SAMPLES_A_PANEL]
        own[: len(first)] = first
    return PanelSamples(slots, np.zeros(_SAMPLES_A_PANEL, np.float32), panel.astype(np.int32))


@step()
def pedestal_offset(background: Background, panels: PanelSamples) -> float:
    """That of most of the frame."""
    samples = background.samples[:_SAMPLES]
    fraction, count = _phase(samples, MOST_DRIFT)
    if not count:
        return 0.0
    # Only on a faint background are there sure to be pixels with no photon.
    _, _, variance = pooled(background.running, 0, len(background.mean))
    if variance > 2:
        return fraction
    whole, spill = 0, _SPILL * count
    while whole > -MOST_DRIFT and _count_below(samples, whole + fraction - 0.5) > spill:
        whole -= 1
    while whole < MOST_DRIFT and _count_below(samples, whole + fraction + 0.5) < spill:
        whole += 1
    # The lowest values may all be one module's.
    while (
        len(panels.slots) > 1
        and whole < MOST_DRIFT
        and _most_begin_above(background, panels, whole + fraction)
    ):
        whole += 1
    return whole + fraction if abs(whole) < MOST_DRIFT else fraction


@step()
def find_panel_drifts(background: Background, offset: float, panels: PanelSamples, drifts: Array) -> bool:
    """Fill in each panel's drift on top of `offset`. True if any is worth a warning."""
    drifted, photons = False, panels.photons
    for panel in range(len(panels.slots)):
        _gather_panel(background, panels, panel, offset)
        drift, count = _phase(photons, _FEW_PHOTONS)
        if drift < -DRIFT_PHOTONS and _count_below(photons, drift + 0.5) < _SPILL * _count_below(
            photons, drift + 1.5
        ):
            drift += 1  # No pixels lie that low: the panel is more than half a photon high.
        # Further whole photons count only downwards, since a panel that begins higher may have more light.
        while count and _count_below(photons, drift - 0.5) > max(
            _SPILL * count, 3 * _SPILL * _count_below(photons, drift + 0.5)
        ):
            drift -= 1
            if drift < -MOST_DRIFT:
                drift = count = 0.0
        drifts[panel] = drift
        drifted |= abs(drifts[panel]) > DRIFT_PHOTONS
    return drifted


@step()
def lift_low_panels(background: Background, panels: PanelSamples, drifts: Array) -> None:
    """Left low, their samples would pass for noise in every ring that they share with sound panels.

    The pixels that are searched keep their panel's drift, so lowering a high one's samples would give false peaks.
    """
    for slot, panel in enumerate(panels.panel):
        if panel >= 0 and drifts[panel] < -DRIFT_PHOTONS:
            background.samples[slot] -= drifts[panel]
    fit_profile(background)


@step()
def _most_begin_above(background: Background, panels: PanelSamples, offset: float) -> bool:
    """Whether most panels have no pixels at `offset`, and light cannot be the reason."""
    votes, voters, photons = 0, 0, panels.photons
    for panel in range(len(panels.slots)):
        _gather_panel(background, panels, panel, offset)
        count = _count_below(photons, np.inf)
        if count >= _LEAST_SAMPLES:
            above = _count_below(photons, 0.5) < _SPILL * count
            votes += above and (offset < -0.5 or _count_below(photons, 1.5) > _STEEP * count)
            voters += 1
    # A tie goes to the smaller drift.
    return votes > 0 and 2 * votes + (offset < -0.5) > voters


@step()
def _gather_panel(background: Background, panels: PanelSamples, panel: int, offset: float) -> None:
    for i, slot in enumerate(panels.slots[panel]):
        panels.photons[i] = background.samples[slot] - offset if slot >= 0 else np.nan


@step()
def _phase(samples: Array, most_photons: float) -> tuple[float, float]:
    """The fraction of a photon at which the values gather, and how many show it. Zeros if they do not."""
    counts = cosine = sine = filled(0)
    for slot in range(0, len(samples), WIDTH):
        photons = load(samples, slot)
        known = magnitude(photons) < most_photons
        # Triangle waves stand in for the cosine and the sine of the phase.
        counts += where(known, 1, 0)
        cosine += where(known, 1 - 4 * magnitude(photons - rounded(photons)), 0)
        sine += where(known, 1 - 4 * magnitude(photons - 0.25 - rounded(photons - 0.25)), 0)
    count, length = total(counts) + 0.0, math.hypot(total(cosine), total(sine))
    # The second bound is six times what chance gives.
    if count < _LEAST_SAMPLES or length < max(0.15 * count, 3.5 * math.sqrt(count)):
        return 0.0, 0.0
    fraction = math.atan2(total(sine), total(cosine)) / (2 * math.pi)
    return fraction if abs(fraction) > _LEAST_DRIFT else 0.0, count


@step()
def _count_below(samples: Array, photons: float) -> float:
    counts = filled(0)
    for slot in range(0, len(samples), WIDTH):
        counts += where(load(samples, slot) < photons, 1, 0)
    return float(total(counts))
