"""Checks each steady epoch's geometry against the header of its series. Pure.

Either may be the wrong one, so the epoch keeps its geometry, and gets a warning and a doubt about its resolution.
A header is written when the detector is armed. A later move of the knob `distance_mm` or `photon_ev` is therefore no
disagreement: the header's value moves with it.
"""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from beamloop.control.instrument import Setting
from beamloop.model.epochs import Epoch
from beamloop.model.header import DetectorHeader
from beamloop.science.energies import knob_energy
from beamloop.science.geometry import Geometry, Panel

SAME_LENGTH = 0.002  # Relative. Closer lengths differ only in their rounding.
SAME_CENTRE_PX = 1.0  # Programs disagree by half a pixel on each axis about where a pixel is.
# A wrong centre matters most near the beam. Crystals are taken to reach this share of the way to the farthest corner.
LEAST_REACH = 0.25

_WARNING = "detector: its header gives "


class _BeamPoint(NamedTuple):
    """Where the beam meets the plane of a panel, in the header's terms."""

    outside_px: float  # How far that is from the panel.
    centre_px: tuple[float, float]
    pixel_mm: tuple[float, float]
    offset_mm: float  # Added to the camera length.


class HeaderCheck:
    """Is shown each epoch as it opens. `setting` is that of the last steady one."""

    def __init__(self, geometry_of: Callable[[Epoch], Geometry | None], setting: Setting) -> None:
        self.seen: tuple[int, DetectorHeader] | None = None  # The newest header, after its run.
        self._geometry_of = geometry_of
        self._steady_mm = _knob_mm(setting)
        self._steady_ev = setting.get("photon_ev")

    def opened(self, epoch: Epoch, previous: Epoch | None) -> Epoch:
        """The new epoch with the header of its run, as far as that is known."""
        if previous and previous.run == epoch.run and previous.header:
            epoch = replace(
                epoch, header_knob_mm=previous.header_knob_mm, header_knob_ev=previous.header_knob_ev
            )
            return self.checked(replace(epoch, header=previous.header))
        seen = self.seen[1] if self.seen and self.seen[0] == epoch.run else None
        return self.checked(replace(epoch, header=seen, header_knob_mm=None, header_knob_ev=UNSET))

    def checked(self, epoch: Epoch) -> Epoch:
        """With the doubt and the warning that follow from its `header`."""
        others = tuple(warning for warning in epoch.warnings if not warning.startswith(_WARNING))
        epoch = replace(epoch, warnings=others, resolution_doubt=0.0)
        if epoch.kind != "steady":
            return epoch
        before_mm, self._steady_mm = self._steady_mm, _knob_mm(epoch.setting)
        before_ev, self._steady_ev = self._steady_ev, knob_energy(epoch)
        if epoch.header is None or (geometry := self._geometry_of(epoch)) is None:
            return epoch
        beam = min(map(_beam_point, geometry.panels))
        if epoch.header_knob_mm is None and epoch.header.distance_mm and self._steady_mm is not None:
            # The detector may have been armed at any point of the move that led here.
            low, high = sorted([self._steady_mm, self._steady_mm if before_mm is None else before_mm])
            epoch = replace(
                epoch, header_knob_mm=min(max(epoch.header.distance_mm - beam.offset_mm, low), high)
            )
        if epoch.header_knob_ev is UNSET and epoch.header and epoch.header.photon_ev and self._steady_ev:
            low, high = sorted(
                [self._steady_ev, before_ev if isinstance(before_ev, float) else self._steady_ev]
            )
            epoch = replace(epoch, header_knob_ev=min(max(epoch.header.photon_ev, low), high))
        if not (differences := list(_differences(epoch, geometry, beam))):
            return epoch
        doubt = math.prod(factor for factor, _ in differences) - 1
        warning = (
            f"{_WARNING}{'; '.join(words for _, words in differences)}. Resolution may be off by up to "
            f"{doubt:.1%}, and no smaller change gets a verdict. Correct whichever is wrong."
        )
        return replace(epoch, warnings=(warning, *others), resolution_doubt=doubt)


def _differences(epoch: Epoch, geometry: Geometry, beam: _BeamPoint) -> Iterator[tuple[float, str]]:
    """For each, the largest factor by which it can change a resolution, and its description."""
    header, knob_mm = epoch.header or DetectorHeader(), _knob_mm(epoch.setting)
    length_mm = geometry.distance_mm if knob_mm is None else knob_mm
    if header.distance_mm and length_mm is not None:
        ours_mm = length_mm + beam.offset_mm
        travel_mm = 0.0 if knob_mm is None or epoch.header_knob_mm is None else knob_mm - epoch.header_knob_mm
        factor = _factor(header.distance_mm + travel_mm, ours_mm)
        # A person who sets the knob to the header's distance is only reporting a move that was made before.
        if min(factor, _factor(header.distance_mm, ours_mm)) > 1 + SAME_LENGTH:
            yield (
                factor,
                f"a distance of {header.distance_mm:.5g} mm where beamloop had {ours_mm - travel_mm:.5g}",
            )
    if (
        header.beam_centre_px
        and (shift_px := math.dist(header.beam_centre_px, beam.centre_px)) > SAME_CENTRE_PX
    ):
        (column, row), (rows, columns) = beam.centre_px, geometry.shape
        corner_px = math.hypot(max(column, columns - column), max(row, rows - row))
        yield (
            1 + shift_px / (LEAST_REACH * corner_px),
            f"a beam centre of {_pair(header.beam_centre_px)} px where the geometry has {_pair(beam.centre_px)}",
        )
    if header.pixel_mm and (factor := max(map(_factor, header.pixel_mm, beam.pixel_mm))) > 1 + SAME_LENGTH:
        yield factor, f"pixels of {_pair(header.pixel_mm)} mm where the geometry has {_pair(beam.pixel_mm)}"
    knob_ev = knob_energy(epoch)
    if header.photon_ev and (ours_ev := knob_ev or geometry.photon_ev):
        armed_ev = epoch.header_knob_ev if knob_ev and epoch.header_knob_ev is not UNSET else ours_ev
        factor = _factor(header.photon_ev, armed_ev)
        if min(factor, _factor(header.photon_ev, ours_ev)) > 1 + SAME_LENGTH:
            yield factor, f"a photon energy of {header.photon_ev:.5g} eV where beamloop has {armed_ev:.5g}"


def _beam_point(panel: Panel) -> _BeamPoint:
    steps, pixel_mm = np.array([panel.fs, panel.ss]), 1000 / panel.pixels_per_m
    across, down = np.linalg.lstsq(steps[:, :2].T, -np.array(panel.corner), rcond=None)[0].tolist()
    return _BeamPoint(
        math.hypot(max(-across, across - len(panel.columns), 0), max(-down, down - len(panel.rows), 0)),
        (panel.columns.start + across, panel.rows.start + down),
        (math.hypot(*panel.fs) * pixel_mm, math.hypot(*panel.ss) * pixel_mm),
        1000 * panel.offset_m + (across * panel.fs[2] + down * panel.ss[2]) * pixel_mm,
    )


def _knob_mm(setting: Setting) -> float | None:
    value = setting.get("distance_mm")
    return None if value is None or isinstance(value, str) else value


def _factor(first: float, second: float) -> float:
    """The larger over the smaller. It is finite, so that it can be stored, even if a length is not positive."""
    return max(first, second, 1e-6) / max(min(first, second), 1e-6)


def _pair(values: tuple[float, float]) -> str:
    return f"({values[0]:.5g}, {values[1]:.5g})"
