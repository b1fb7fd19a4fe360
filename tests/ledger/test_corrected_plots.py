"""The plots of an epoch that is indexed again rest on the corrected geometry."""

import dataclasses
from contextlib import closing

import numpy as np
import pytest

from beamloop.ledger.queries import redrawing
from beamloop.ledger.queries.messages import PlotsAnswer, PlotsQuery
from beamloop.net.calls import Caller
from beamloop.science.geometry.shifting import shifted
from beamloop.sim.seeded.standins import GEOMETRY, PEAKS
from tests.ledger.corrections import Shift

CORRECTIONS = {
    "centre and distance": shifted(GEOMETRY, (2.0, -1.0, 5.0)),
    "photon energy": dataclasses.replace(GEOMETRY, photon_ev=1.1 * GEOMETRY.photon_ev),
}


async def plots_of(shift, epoch):
    with closing(Caller(shift.world.host("scientist"), f"{await shift.active('ledger')}:1")) as ledger:
        return (await ledger.call(PlotsQuery(epoch), PlotsAnswer, timeout_s=5)).plots


def check(plots, geometry):
    """Every hit of these shifts has the same peaks."""
    inverse_d = np.linalg.norm(geometry.q(PEAKS["fs"], PEAKS["ss"]), axis=1)
    x_mm, y_mm = geometry.xy_mm(PEAKS["fs"], PEAKS["ss"]).T
    powder, radial, peakogram = plots.powder, plots.radial, plots.peakogram
    assert plots.frames_drawn > 0
    for counts, span, values in (
        (radial.counts, (radial.low, radial.high), inverse_d),
        (np.sum(peakogram.counts, axis=0), peakogram.x_range, inverse_d),
        (np.sum(powder.counts, axis=0), powder.x_range, x_mm),
        (np.sum(powder.counts, axis=1), powder.y_range, y_mm),
    ):
        assert sum(counts) == plots.frames_drawn * len(PEAKS)
        assert list(counts) == list(plots.frames_drawn * np.histogram(values, len(counts), span)[0])


@pytest.mark.parametrize(("correction", "about_hits"), [("centre and distance", 4000), ("photon energy", 10)])
def test_a_peak_lies_where_the_corrected_geometry_puts_it(monkeypatch, correction, about_hits):
    monkeypatch.setattr(redrawing, "ABOUT_HITS", about_hits)

    async def story(shift):
        await shift.moves(1, 3)
        first = next(it for it in (await shift.results()).values() if it.kind == "steady" and it.edge.hits)
        check(await plots_of(shift, first.epoch), GEOMETRY)
        source = "geometry" if correction == "photon energy" else None
        assert await shift.reindex(geometry=CORRECTIONS[correction].text(), energy_from=source)
        results = await shift.until(lambda it: it[first.epoch].indexing.version)
        check(plots := await plots_of(shift, first.epoch), CORRECTIONS[correction])
        hits = results[first.epoch].edge.hits
        assert plots.frames_drawn == hits if hits < about_hits else plots.frames_drawn < hits
        assert sum(plots.cell["a"].counts) == results[first.epoch].remote.indexed

    Shift(4, story).play()
