"""A node's small files outlast a change of their format, and damage costs only its own line."""

import asyncio

import pytest

from beamloop.control.log.watermarks import AskKept, FenceAgents, Kept, WatermarkReplica
from beamloop.errors import InputError
from beamloop.net import checked_file
from beamloop.net.calls import Caller, Router
from beamloop.sim.virtual import World


def test_the_fencing_term_outlasts_a_raised_format(monkeypatch):
    world = World(seed=1)

    async def edge(host):
        WatermarkReplica(host, router := Router())
        async with host.listen("edge:1", router):
            await asyncio.Future()

    async def story():
        caller = Caller(world.host("agent"), "edge:1")
        world.start("edge", edge)
        await asyncio.sleep(1)
        await caller.call(FenceAgents(7, b"seal"), Kept, timeout_s=1)
        world.kill("edge")
        monkeypatch.setattr(checked_file, "FORMAT_VERSION", 2)
        world.start("edge")
        await asyncio.sleep(1)
        return await caller.call(AskKept(), Kept, timeout_s=1)

    assert world.run(story()).term == 7


def test_a_line_of_a_later_format_is_refused_and_not_taken_for_damage(monkeypatch):
    with monkeypatch.context() as later:
        later.setattr(checked_file, "FORMAT_VERSION", 2)
        line = checked_file.encode_line({"term": 7})
    with pytest.raises(InputError, match="format 2"):
        checked_file.decode_lines(line, dict)


def test_a_damaged_line_is_left_out():
    first, second = (checked_file.encode_line({"term": term}) for term in (7, 8))
    data = b"\n".join([first.replace(b"term", b"team"), second, first[:-1]])
    assert [it["term"] for it in checked_file.decode_lines(data, dict)] == [8]
