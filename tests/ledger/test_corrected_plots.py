"""The powder pattern of an epoch that is indexed again lies about the corrected beam centre."""

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.detector import DetectorConfig
from beamloop.ledger import plots
from beamloop.ledger.pages import PLOTS
from beamloop.ledger.reading import Reader
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.science.geometry import tiled_geometry
from beamloop.science.geometry.shifting import shifted


def test_the_powder_pattern_moves_with_a_correction_and_the_other_axes_stay():
    geometry = tiled_geometry((256, 256), 0.2, 100.0, 9537.0)
    reader = Reader(geometry, "", DetectorConfig("g", 100.0))
    reader.geometries = {"corrected": shifted(geometry, (1.0, -2.0, 5.0)).text()}
    first = Epoch(0, "steady", 1, 0, 100, {})
    corrected = replace(first, indexing=Indexing(1, geometry="corrected"), superseded=((Indexing(), ""),))
    before, after = (
        plots.plots_of(np.zeros(1, PLOTS), it, plots.axes_of(reader, it)) for it in (first, corrected)
    )
    assert np.subtract(after.powder.x_range, before.powder.x_range) == pytest.approx([1, 1])
    assert np.subtract(after.powder.y_range, before.powder.y_range) == pytest.approx([-2, -2])
    assert after.radial == before.radial
