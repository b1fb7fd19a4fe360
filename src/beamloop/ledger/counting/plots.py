"""An epoch's histograms: powder, radial profile, peakogram and unit cell.

Each frame is drawn at most once, when its first record or first lattice arrives. A record that later wins over that one
is not drawn again: these are pictures, and no count or verdict rests on them.

The fold draws peaks with the epoch's first geometry. For a corrected one, or after a dispute, see `redrawing`.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.ledger.counting.frame_classifier import Floats, FrameClassifier, distance_of
from beamloop.model.epochs import Epoch
from beamloop.model.insights import CELL_PARAMETERS, Histogram, Histogram2D, Plots
from beamloop.model.records import Records, Table
from beamloop.model.results import Interval
from beamloop.science.cell import cell_parameters, parse_cell
from beamloop.science.compile.jit import kernel, step
from beamloop.science.first_cell import ANY_CELL
from beamloop.science.geometry import Geometry

EDGE_SPAN = 0.08  # Each way from the given cell, relative.
ANGLE_SPAN_DEGREES = 4.0
LOG_PHOTONS = (0.0, 6.0)
LEAST_SECOND_FORM_SHARE = 0.05
_SMOOTHING = np.array([1, 2, 3, 4, 3, 2, 1]) / 4

Range = tuple[float, float]


class Axes(NamedTuple):
    across_mm: Range
    inverse_d: Range
    cell: tuple[Range, ...]


def axes_of(reader: FrameClassifier, epoch: Epoch) -> Axes:
    return _axes(reader, reader.geometry_text(epoch), distance_of(epoch), reader.cell_of(epoch))


@lru_cache(maxsize=16)
def _axes(reader: FrameClassifier, geometry_text: str, distance_mm: float | None, cell: str) -> Axes:
    fs, ss = _corners(geometry := reader.geometry_from(geometry_text))
    across_mm = float(np.abs(geometry.xy_mm(fs, ss)).max())
    inverse_d = float(np.linalg.norm(geometry.q(fs, ss, distance_mm), axis=1).max())
    given = (parse_cell(cell) if cell else ANY_CELL).parameters  # Without a cell, nothing is drawn on them.
    spans = [edge * EDGE_SPAN for edge in given[:3]] + [ANGLE_SPAN_DEGREES] * 3
    ranges = tuple((value - span, value + span) for value, span in zip(given, spans, strict=True))
    return Axes((-across_mm, across_mm), (0.0, inverse_d), ranges)


def _corners(geometry: Geometry) -> Floats:
    corners = [
        (fs, ss)
        for panel in geometry.panels
        for fs in (panel.columns.start, panel.columns.stop - 1)
        for ss in (panel.rows.start, panel.rows.stop - 1)
    ]
    return np.array(corners, float).T


def draw_peaks(page: Table, records: Records, reader: FrameClassifier, epoch: Epoch) -> None:
    axes, peaks = axes_of(reader, epoch), records.details
    q, xy_mm = reader.vectors(records, epoch), reader.geometry_of(epoch).xy_mm(peaks["fs"], peaks["ss"])
    page["frames"] += len(records.rows)
    _draw_peaks(page, q, xy_mm, peaks, axes.across_mm, axes.inverse_d)


def draw_crystals(page: Table, crystals: Table, axes: Axes) -> None:
    _draw_cells(
        page, np.ascontiguousarray(cell_parameters(crystals["basis"]), np.float64), np.array(axes.cell)
    )


@kernel()
def _draw_peaks(
    page: Table, q: Floats, xy_mm: Floats, peaks: Table, across_mm: Range, inverse_d: Range
) -> None:
    powder, radial, peakogram = page[0]["powder"], page[0]["radial"], page[0]["peakogram"]
    for i in range(len(peaks)):
        x, y = _bin(xy_mm[i, 0], across_mm, powder.shape[1]), _bin(xy_mm[i, 1], across_mm, powder.shape[0])
        if x >= 0 and y >= 0:
            powder[y, x] += 1
        radius = math.sqrt(q[i, 0] ** 2 + q[i, 1] ** 2 + q[i, 2] ** 2)
        log_photons = math.log10(max(peaks[i]["intensity"], 1.0))
        ring, row = _bin(radius, inverse_d, len(radial)), _bin(log_photons, LOG_PHOTONS, len(peakogram))
        column = _bin(radius, inverse_d, peakogram.shape[1])
        if ring >= 0:
            radial[ring] += 1
        if row >= 0 and column >= 0:
            peakogram[row, column] += 1


@kernel()
def _draw_cells(page: Table, parameters: Floats, ranges: Floats) -> None:
    counts = page[0]["cell"]
    for i in range(len(parameters)):
        for k in range(len(counts)):
            place = _bin(parameters[i, k], (ranges[k, 0], ranges[k, 1]), counts.shape[1])
            if place >= 0:
                counts[k, place] += 1


@step()
def _bin(value: float, span: Range, bins: int) -> int:
    """-1 for a value outside the range."""
    share = (value - span[0]) / (span[1] - span[0])
    return min(int(share * bins), bins - 1) if 0 <= share < 1 else -1


def plots_of(of_peaks: Table, of_cells: Table, epoch: Epoch, axes: Axes) -> Plots:
    drawn = of_peaks[0]
    cell = zip(CELL_PARAMETERS, axes.cell, of_cells[0]["cell"].tolist(), strict=True)
    return Plots(
        epoch.number,
        int(drawn["frames"]),
        Histogram2D(axes.across_mm, axes.across_mm, drawn["powder"].tolist()),
        Histogram(*axes.inverse_d, drawn["radial"].tolist()),
        Histogram2D(axes.inverse_d, LOG_PHOTONS, drawn["peakogram"].tolist()),
        {name: Histogram(*span, counts) for name, span, counts in cell},
    )


def cell_of(page: Table, axes: Axes) -> dict[str, Interval]:
    """The median of each parameter, and the range of the middle 68%."""
    found = {}
    for name, span, counts in zip(CELL_PARAMETERS, axes.cell, page["cell"][0], strict=True):
        if total := int(counts.sum()):
            bins = np.searchsorted(np.cumsum(counts), total * np.array([0.5, 0.16, 0.84]))
            values = span[0] + (bins + 0.5) * (span[1] - span[0]) / len(counts)
            found[name] = Interval(*values.round(3).tolist())
    return found


@kernel(nogil=False)
def second_form_share(page: Table) -> float:
    """The share of crystals beyond a clear dip in any parameter's histogram. 0 if there is none."""
    best = 0.0
    for counts in page[0]["cell"]:
        smooth, reach = np.zeros(len(counts)), len(_SMOOTHING) // 2
        for place in range(len(counts)):
            for other in range(max(place - reach, 0), min(place + reach + 1, len(counts))):
                smooth[place] += counts[other] * _SMOOTHING[other - place + reach]
        top = int(smooth.argmax())
        for way, end in ((1, len(counts)), (-1, -1)):
            dip = top
            for place in range(top, end, way):
                dip = place if smooth[place] < smooth[dip] else dip
                high, low = smooth[place], smooth[dip]
                # Twice the dip, and five standard deviations of the counts above it.
                if high > 2 * low and (high - low) ** 2 > 25 * (high + low):
                    beyond = counts[dip:] if way > 0 else counts[: dip + 1]
                    best = max(best, beyond.sum() / counts.sum())
                    break
    return best if best >= LEAST_SECOND_FORM_SHARE else 0.0
