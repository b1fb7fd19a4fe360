"""The plots by resolution of an epoch that is indexed again."""

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.detector import DetectorConfig
from beamloop.ledger import plots
from beamloop.ledger.pages import PLOTS
from beamloop.ledger.reading import Reader
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.records import PEAK, ROW, Kind, Records
from beamloop.science.geometry import tiled_geometry
from beamloop.science.geometry.shifting import shifted


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Peaks are drawn once, with the first geometry."
)
@pytest.mark.parametrize("plot", ["radial", "peakogram"])
def test_a_peak_lies_at_the_resolution_that_the_corrected_geometry_gives(plot):
    geometry = tiled_geometry((256, 256), 0.2, 100.0, 9537.0)
    reader = Reader(geometry, "", DetectorConfig("g", 100.0))
    reader.geometries = {"corrected": shifted(geometry, (2.0, 2.0, 0.0)).text()}
    first = Epoch(0, "steady", 1, 0, 100, {})
    corrected = replace(first, indexing=Indexing(1, geometry="corrected"), superseded=((Indexing(), ""),))
    rows, page = np.zeros(1, ROW), np.zeros(1, PLOTS)
    rows["n_peaks"], rows["photon_ev"] = 1, 9537.0
    records = Records(Kind.FRAMES, 1, rows, np.array([(200, 200, 100)], PEAK))

    plots.draw_peaks(page, records, reader, first)
    shown = getattr(plots.plots_of(page, corrected, axes := plots.axes_of(reader, corrected)), plot)

    counts = np.atleast_2d(shown.counts).sum(axis=0)
    width = axes.inverse_d[1] / len(counts)
    inverse_d = np.linalg.norm(reader.vectors(records, corrected))
    assert (counts.argmax() + 0.5) * width == pytest.approx(inverse_d, abs=width)
