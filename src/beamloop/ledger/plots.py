"""An epoch's histograms: powder, radial profile, peakogram and unit cell.

Each frame is drawn at most once, when its first record or first lattice arrives. A record that later wins over that one
is not drawn again: these are pictures, and no count or verdict rests on them.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from beamloop.ledger.reading import Floats, Reader, distance_of
from beamloop.model.epochs import Epoch
from beamloop.model.insights import CELL_PARAMETERS, Histogram, Histogram2D, Plots
from beamloop.model.records import Records, Table
from beamloop.model.results import Interval
from beamloop.science.cell import cell_parameters, parse_cell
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


def axes_of(reader: Reader, epoch: Epoch) -> Axes:
    return _axes(reader, distance_of(epoch), reader.cell_of(epoch))


@lru_cache(maxsize=16)
def _axes(reader: Reader, distance_mm: float | None, cell: str) -> Axes:
    fs, ss = _corners(geometry := reader.geometry)
    across_mm = float(np.abs(geometry.xy_mm(fs, ss)).max())
    inverse_d = float(np.linalg.norm(geometry.q(fs, ss, distance_mm), axis=1).max())
    given = parse_cell(cell).parameters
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


def draw_peaks(page: Table, records: Records, reader: Reader, epoch: Epoch) -> None:
    axes, peaks = axes_of(reader, epoch), records.details
    inverse_d = np.linalg.norm(reader.vectors(records, epoch), axis=1)
    x_mm, y_mm = reader.geometry.xy_mm(peaks["fs"], peaks["ss"]).T
    log_photons = np.log10(np.maximum(peaks["intensity"], 1))
    page["frames"] += len(records.rows)
    _add(page["powder"][0], (y_mm, axes.across_mm), (x_mm, axes.across_mm))
    _add(page["radial"][0], (inverse_d, axes.inverse_d))
    _add(page["peakogram"][0], (log_photons, LOG_PHOTONS), (inverse_d, axes.inverse_d))


def draw_crystals(page: Table, crystals: Table, axes: Axes) -> None:
    low, high = np.array(axes.cell).T
    shares = (cell_parameters(crystals["basis"]) - low) / (high - low)
    parameters = np.tile(np.arange(len(low)) + 0.5, len(shares))
    _add(page["cell"][0], (parameters, (0, len(low))), (shares.ravel(), (0, 1)))


def _add(counts: Table, *columns: tuple[Floats, Range]) -> None:
    """Values outside their range are left out."""
    shares = np.array([(values - low) / (high - low) for values, (low, high) in columns])
    inside = shares[:, ((shares >= 0) & (shares < 1)).all(axis=0)]
    np.add.at(counts, tuple((inside * np.array(counts.shape)[:, None]).astype(np.intp)), np.uint32(1))


def plots_of(page: Table, epoch: Epoch, axes: Axes) -> Plots:
    drawn = page[0]
    cell = zip(CELL_PARAMETERS, axes.cell, drawn["cell"].tolist(), strict=True)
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


def second_form_share(page: Table) -> float:
    """The share of crystals beyond a clear dip in any parameter's histogram. 0 if there is none."""
    best = 0.0
    for counts in page["cell"][0]:
        smooth = np.convolve(counts, _SMOOTHING, "same")
        top = int(smooth.argmax())
        for outwards, raw in ((smooth[top:], counts[top:]), (smooth[top::-1], counts[top::-1])):
            dips = np.minimum.accumulate(outwards)
            # Twice the dip, and five standard deviations of the counts above it.
            risen = np.flatnonzero((outwards > 2 * dips) & ((outwards - dips) ** 2 > 25 * (outwards + dips)))
            if len(risen):
                best = max(best, float(raw[outwards[: risen[0]].argmin() :].sum() / counts.sum()))
    return best if best >= LEAST_SECOND_FORM_SHARE else 0.0
