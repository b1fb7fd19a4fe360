"""Between the knobs' own units and places, which run from 0 to 1 over each knob's range."""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from beamloop.model.results import Interval
from beamloop.model.trials import TuneCurve
from beamloop.verdicts.tune.peak import Floats, Peak

CURVE_POINTS = 81
# In widths. A hold seldom reads the flanks, so its fit grows surer than it should. See journal/tune.md.
MARGIN = 0.4


class Ranges:
    def __init__(self, ranges: Mapping[str, tuple[float, float]]) -> None:
        """By knob: its lowest and its highest value."""
        self._ranges = ranges

    def hold(self, setting: Mapping[str, float]) -> bool:
        return all(low <= setting[knob] <= high for knob, (low, high) in self._ranges.items())

    def place(self, setting: Mapping[str, float]) -> Floats:
        return np.array([(setting[knob] - low) / (high - low) for knob, (low, high) in self._ranges.items()])

    def setting(self, place: Floats) -> dict[str, float]:
        """Always within the ranges, and rounded to a thousandth of each or finer."""
        return {
            knob: self._value(knob, share) for knob, share in zip(self._ranges, place.tolist(), strict=True)
        }

    def widths(self, curves: Mapping[str, TuneCurve]) -> Floats:
        return np.array([curves[knob].width / (high - low) for knob, (low, high) in self._ranges.items()])

    def curves(self, peak: Peak) -> dict[str, TuneCurve]:
        """The yield along each knob, with any other at its best. Its limits let the peak be `MARGIN` further off."""
        best, curves = peak.best(), {}
        for axis, (knob, (low, high)) in enumerate(self._ranges.items()):
            places = np.tile(best[:, 1], (CURVE_POINTS, 1))
            places[:, axis] = np.linspace(0, 1, CURVE_POINTS)
            least, middle, most = (self._value(knob, share) for share in best[axis].tolist())
            points = tuple(map(tuple, peak.yields(places).clip(max=1).round(5).tolist()))
            width = float(f"{peak.widths[axis] * (high - low):.2g}")
            curves[knob] = TuneCurve(Interval(middle, least, most), width, points)
        return {knob: self._widened(knob, it, MARGIN * it.width) for knob, it in curves.items()}

    def unconfirmed(self, curves: Mapping[str, TuneCurve]) -> dict[str, TuneCurve]:
        """The same curves, with limits that let the peak lie anywhere in the ranges."""
        return {knob: self._widened(knob, it, math.inf) for knob, it in curves.items()}

    def _widened(self, knob: str, curve: TuneCurve, margin: float) -> TuneCurve:
        """The curve with limits that still hold if it is shifted by up to `margin`, in the knob's unit."""
        (low, high), best, points = self._ranges[knob], curve.best, np.array(curve.points)
        ends = (np.array([best.low - margin, best.high + margin]) - low) / (high - low)
        least, most = (self._value(knob, share) for share in ends.clip(0, 1).tolist())
        values = np.linspace(low, high, len(points))
        near = abs(values[:, None] - values) <= margin
        points[:, 0] = np.where(near, points[:, 0], 1).min(axis=1)
        points[:, 2] = np.where(near, points[:, 2], 0).max(axis=1)
        return replace(
            curve, best=Interval(best.value, least, most), points=tuple(map(tuple, points.tolist()))
        )

    def _value(self, knob: str, share: float) -> float:
        low, high = self._ranges[knob]
        if share in (0, 1):  # A report tells by the exact ends that a limit is open.
            return high if share else low
        value = round(low + share * (high - low), 3 - math.floor(math.log10(high - low)))
        return max(low, min(value, high)) + 0.0
