"""A ledger takes geometry and cell from each epoch, whatever its own files say."""

import asyncio

import pytest

from beamloop.control.epoch_map import geometry_writes
from beamloop.ledger.queries.messages import LatestHitAnswer, LatestHitQuery, PlotsAnswer, PlotsQuery
from beamloop.model.results import UnitCell
from beamloop.model.setups import Setup
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from tests.ledger.hutch import Hutch


def test_results_plots_and_pictures_follow_the_epoch():
    hutch, halved = Hutch(), tiled_geometry((256, 256), 0.2, 100.0, 9537.0).text()
    hutch.indexing = False  # Its indexer knows only one geometry.

    async def story():
        await hutch.store.commit({}, geometry_writes("halved", halved))
        hutch.change(cell=Cell(58, 58, 150).text(), setup=Setup("halved", 12, 0.05, False))
        await asyncio.sleep(2)
        old, new = hutch.seen.results[0], hutch.seen.results[1]
        assert (old.geometry, old.cell.c) == ("", 38)
        assert (new.geometry, new.cell) == ("halved", UnitCell(58, 58, 150, 90, 90, 90, "triclinic", "P"))
        plots = [(await hutch.ask(PlotsQuery(number), PlotsAnswer)).plots for number in (0, 1)]
        assert plots[1].powder.x_range[1] == pytest.approx(plots[0].powder.x_range[1] / 2)
        assert (await hutch.ask(LatestHitQuery(1), LatestHitAnswer)).hit.geometry == halved

    hutch.run(story)
