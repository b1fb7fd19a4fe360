"""The wide pixels along the seams between the chips of one sensor, as on a JUNGFRAU, an AGIPD or a CSPAD.

They collect two or more times the background, unless the facility has corrected for that, and nothing says whether it
has. So they are stored, but take no part in peak finding.
"""

import numpy as np

from beamloop.science.geometry import Geometry
from beamloop.science.reduction.masks import Mask

# From centre to centre, in pixels. Panels that touch give 1, and the gaps between sensors are wider.
_LEAST_STEP, _MOST_STEP = 2.4, 4.6
_CHIP, _MODULE, _PIXEL_MM = 256, (512, 1024), 0.075  # Of a JUNGFRAU.


def wide_pixels(geometry: Geometry) -> Mask:
    return _between_panels(geometry) | _within_modules(geometry)


def _within_modules(geometry: Geometry) -> Mask:
    """A panel of exactly a JUNGFRAU module's raw pixels holds all its chips. Filling the gaps makes it larger."""
    wide = np.zeros(geometry.shape, bool)
    for panel in geometry.panels:
        module = wide[panel.area]
        if sorted(module.shape) == sorted(_MODULE) and abs(1000 / panel.pixels_per_m / _PIXEL_MM - 1) < 0.01:
            for side in module, module.T:
                side[_CHIP - 1 : -1 : _CHIP] = side[_CHIP::_CHIP] = True
    return wide


def _between_panels(geometry: Geometry) -> Mask:
    """Those on both sides of a border between panels, where the geometry leaves room for their extra width."""
    panels, wide = geometry.panel_map, np.zeros(geometry.shape, bool)
    pixel_mm = np.array([1000 / panel.pixels_per_m for panel in geometry.panels])
    for down, across in (0, 1), (1, 0):
        one, other = panels[: len(panels) - down, : panels.shape[1] - across], panels[down:, across:]
        ss, fs = np.nonzero((one != other) & (one >= 0) & (other >= 0))
        step_mm = geometry.xy_mm(fs + across, ss + down, other[ss, fs]) - geometry.xy_mm(fs, ss, one[ss, fs])
        step = np.hypot(*step_mm.T) / pixel_mm[one[ss, fs]]
        seam = (step > _LEAST_STEP) & (step < _MOST_STEP)
        wide[ss[seam], fs[seam]] = wide[ss[seam] + down, fs[seam] + across] = True
    return wide
