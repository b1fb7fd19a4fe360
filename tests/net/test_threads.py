"""A thread that dies before it has begun, as one does that finds no memory."""

import threading
from contextlib import closing

import pytest
import uvloop

from beamloop.deploy.layout import free_addresses
from beamloop.errors import Unreachable
from beamloop.net import threads
from beamloop.net.calls import Done
from beamloop.net.real import RealHost


def test_a_lane_whose_writer_never_starts_loses_only_that_connection(monkeypatch):
    address, bootstrap, dying = next(free_addresses()), threading.Thread._bootstrap, []

    def die_once(thread):
        if thread.name == f"write {address}" and not dying:
            dying.append(threading._limbo.pop(thread))
        else:
            bootstrap(thread)

    async def greet(connection):
        connection.send((await connection.receive()).message)
        await connection.receive()

    async def story():
        lane = RealHost("lane")
        async with RealHost("edge").listen(address, greet):
            with monkeypatch.context() as briefly, pytest.raises(Unreachable):
                briefly.setattr(threads, "START_WITHIN_S", 0.05)
                await (await lane.connect(address, threaded=True)).receive()
            with closing(await lane.connect(address, threaded=True)) as connection:
                connection.send(Done(), bytes(1 << 20))
                assert (await connection.receive()).message == Done()

    monkeypatch.setattr(threading.Thread, "_bootstrap", die_once)
    uvloop.run(story())
    assert dying
