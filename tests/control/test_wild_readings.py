"""No value in any field of a gateway's reading ends an agent, or is stored so that it cannot be read or shown."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from beamloop.api.wording.wording import clock_time
from beamloop.control.instrument import KnobReading, Series
from beamloop.errors import Corrupt
from beamloop.model.clock_time import unix_time_of
from beamloop.model.header import DetectorHeader
from beamloop.sim.virtual import world
from beamloop.sim.virtual.network import VirtualConnection
from tests.control.bench import START, Bench
from tests.control.test_one_history import stored_map

NUMBERS = math.nan, math.inf, -math.inf, 1e300, -1e300, 2**63 - 1, 2**64 - 1, -(2**63)
WILD = *NUMBERS, "text", None, [[]]


def spoiled(kind, field):
    """The changes to try, one after another."""
    if kind is DetectorHeader:
        return [
            {"header": DetectorHeader(**{field: it})} for it in (*WILD, *zip(NUMBERS, NUMBERS, strict=True))
        ]
    within = {
        "frame_age": [pair for it in NUMBERS for pair in ((it, 0.1), (5, it))],
        "values": [START | {knob: it} for it in NUMBERS for knob in START],
    }
    return [{field: it} for it in (*WILD, *within.get(field, ()))]


@pytest.fixture(autouse=True)
def a_gateways_errors_end_only_their_connection(monkeypatch):
    """As on a real network. The virtual one takes them for a fault of the test."""
    deliver, serve = VirtualConnection.deliver, world._serve

    async def serve_or_end(handler, connection):
        try:
            await serve(handler, connection)
        except* (TypeError, AttributeError):
            if connection.host != "instrument":
                raise

    def deliver_or_end(connection):
        try:
            deliver(connection)
        except Corrupt:
            connection.peer.reset()
            connection.reset()

    monkeypatch.setattr(VirtualConnection, "deliver", deliver_or_end)
    monkeypatch.setattr(world, "_serve", serve_or_end)


@pytest.mark.parametrize(
    ("kind", "field"),
    [(it, field) for it in (Series, DetectorHeader, KnobReading) for field in it.__struct_fields__],
)
def test_a_wild_value_ends_nothing_and_the_map_stays_readable(kind, field):
    bench, change = Bench(agents=1, edges=2), {}
    if kind is KnobReading:
        read = bench.instrument.read
        bench.instrument.read = lambda: replace(read(), **change)
    else:
        bench.instrument.extra = lambda series: replace(series, **change)

    async def story():
        bench.start()
        await asyncio.sleep(3)
        for it in spoiled(kind, field):
            change.update(it)
            await asyncio.sleep(0.3)
        change.clear()
        bench.instrument.restart()
        await asyncio.sleep(5)
        known = await stored_map(bench.store)
        assert known.watermark.run == bench.instrument.armings[-1].run
        for epoch in known.epochs:
            assert clock_time(unix_time_of(epoch.frame_times, epoch.first_frame, epoch.rate_hz or 1) or 0)

    bench.world.run(story())
