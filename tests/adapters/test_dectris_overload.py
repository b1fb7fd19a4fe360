"""A gateway whose edge nodes save half as many images as the detector takes."""

import asyncio
from collections import defaultdict

import pytest

from beamloop.model.records import Kind
from beamloop.storage.writer import Writer
from tests.adapters.stream2 import end, start
from tests.adapters.test_dectris import Beamline


@pytest.fixture(autouse=True)
def slow_nodes(monkeypatch):
    save, turns = Writer.save, defaultdict(asyncio.Lock)

    async def slowly(writer, pieces, **how):
        if pieces[0].kind == Kind.FRAMES:
            async with turns[writer]:
                await asyncio.sleep(0.04 * sum(len(piece.rows) for piece in pieces))
        return await save(writer, pieces, **how)

    monkeypatch.setattr(Writer, "save", slowly)


def test_a_burst_waits_in_the_detector_and_is_saved_whole():
    beamline = Beamline(buffer_bytes=200)

    async def story():
        beamline.queue.append(start())
        await beamline.expose(800)
        assert len(beamline.queue) > 200
        beamline.queue.append(end())
        # Saving takes 16 s. The epoch may be final before that, since the oldest images go last and are overdue.
        await asyncio.sleep(800 / 50 - 800 / 100)
        assert await beamline.counts_when_final() == [[800, 800]]

    beamline.run(story)


def test_a_lasting_overload_costs_images_and_results_are_fresh_again():
    beamline = Beamline(buffer_bytes=200)

    async def story():
        beamline.queue.append(start())
        await beamline.expose(2800)
        before = beamline.seen.current.edge.coverage.included
        for _ in range(50):
            await beamline.expose(10)
            assert len(beamline.queue) < 10 and not beamline.seen.current.edge.stale
        assert beamline.seen.current.edge.coverage.included - before > 0.9 * 250
        assert "newer ones went first" in await beamline.alarms()

    beamline.run(story)
