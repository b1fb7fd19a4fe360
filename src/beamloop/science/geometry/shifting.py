"""Moving a whole detector."""

from dataclasses import replace

from beamloop.science.geometry.layout import Geometry
from beamloop.science.geometry.panel import BadArea, Panel


def shifted(geometry: Geometry, shift_mm: tuple[float, float, float]) -> Geometry:
    """Along x, y and the beam. The last goes into `coffset`, so that it also holds where a knob gives the distance."""

    def moved(pixels: float, axis: int, panel: Panel = geometry.panels[0]) -> float:
        return round(pixels + shift_mm[axis] * panel.pixels_per_m / 1000, 6)

    panels = tuple(
        replace(
            it,
            corner=(moved(it.corner[0], 0, it), moved(it.corner[1], 1, it)),
            offset_m=round(it.offset_m + shift_mm[2] / 1000, 9),
        )
        for it in geometry.panels
    )
    # These stay on their pixels.
    regions = tuple(
        replace(it, x=(moved(it.x[0], 0), moved(it.x[1], 0)), y=(moved(it.y[0], 1), moved(it.y[1], 1)))
        if isinstance(it, BadArea)
        else it
        for it in geometry.bad_regions
    )
    return replace(geometry, panels=panels, bad_regions=regions)
