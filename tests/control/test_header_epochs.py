"""A header's way from the detector into the epoch map and the results, in virtual time."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.control.agent.catalogue import Catalogue
from beamloop.model.header import DetectorHeader
from beamloop.science.geometry import tiled_geometry
from tests.adapters.stream2 import end, start
from tests.adapters.test_dectris import Beamline
from tests.control.test_reduction import Hutch


def test_an_unannounced_move_is_doubted_for_its_series_alone_also_by_the_next_agent(tmp_path):
    hutch = Hutch(tmp_path, more_knobs={"distance_mm": KnobConfig((50.0, 200.0), manual=True, start=100.0)})
    distances_mm = {"0": 100.0, "1": 103.0, "2": 100.0}
    hutch.instrument.extra = lambda it: replace(it, header=DetectorHeader(distances_mm.get(it.id), (64, 64)))

    async def next_series():
        run = hutch.map.current.run
        hutch.instrument.restart()
        await hutch.until(lambda: hutch.map.current.run > run and hutch.map.current.kind == "steady")
        await asyncio.sleep(0.5)
        return hutch.map.current

    async def story():
        first = hutch.map.current
        assert (first.header.distance_mm, first.resolution_doubt, first.warnings) == (100, 0, ())
        moved = await next_series()
        assert moved.resolution_doubt == pytest.approx(0.03) and "103 mm" in moved.warnings[0]

        hutch.instrument.extra, extra = lambda it: it, hutch.instrument.extra
        hutch.world.kill(await hutch.active_agent())
        await asyncio.sleep(5)
        later = await hutch.change(set={"jet_um": 1.0})
        assert (later.header, later.resolution_doubt) == (moved.header, moved.resolution_doubt)

        hutch.instrument.extra = extra
        back = await next_series()
        assert (back.resolution_doubt, back.warnings) == (0, ())
        assert hutch.map.epochs[moved.number].resolution_doubt == moved.resolution_doubt

    hutch.run(story)


def test_the_distance_of_a_start_message_that_disagrees_is_a_warning_of_the_result(monkeypatch):
    geometry, beamline = tiled_geometry((1, 1), 0.075, 100.0, 9500.0), Beamline()
    monkeypatch.setattr(Catalogue, "geometry_of", lambda *_: geometry)

    async def story():
        for series, metres in ((1, -0.1), (2, -0.103)):
            beamline.number = 0
            beamline.queue.append(start(series, detector_translation=[0, 0, metres]))
            await beamline.expose(200, series=series)
            beamline.queue.append(end(series))
            await beamline.counts_when_final()
        warned = {it.run for it in beamline.results if any("103 mm" in text for text in it.warnings)}
        assert warned == {beamline.results[-1].run}
        assert not any("header" in text for it in beamline.results if it.run == 1 for text in it.warnings)

    beamline.run(story)
