"""Retiring nodes that cannot be drained."""

import asyncio

import pytest

from beamloop.control.members.protocol import RetireNode
from beamloop.errors import Refused
from tests.members.test_changes import ChangingSite


def test_a_node_whose_disk_hangs_is_retired_as_dead():
    site = ChangingSite()

    async def story():
        await site.start()
        await site.beam(1)
        site.world.disks["edge2"].sync_s = 1e6
        await site.beam(1)
        await asyncio.sleep(12)
        with pytest.raises(Refused, match="add --dead"):
            await site.change(RetireNode("edge2"))
        await site.retire("edge2", dead=True)
        assert site.world.hosts["agent0"].membership.members.known.entry("edge2").undrained

    site.world.run(story())
    assert site.copies_on("edge0", "edge1") == 2


def test_the_retirement_of_one_of_two_dead_nodes_says_that_the_other_must_go_too():
    site = ChangingSite(edges=4)

    async def story():
        await site.start()
        site.world.kill("edge2")
        site.world.kill("edge3")
        first = asyncio.create_task(site.change(RetireNode("edge2", dead=True)))
        await asyncio.sleep(15)
        assert site.stewards["agent0"].progress["edge2"].waits_for == "edge3 to answer, or to be retired too"
        await site.change(RetireNode("edge3", powered_off=True))
        await first

    site.world.run(story())


def test_a_node_whose_disk_gives_errors_is_retired():
    site = ChangingSite()

    async def story():
        await site.start()
        await site.beam(1)
        site.world.disks["edge2"].failing = True
        await site.beam(1)
        await asyncio.sleep(12)
        await site.retire("edge2")

    site.world.run(story())
    assert site.copies_on("edge0", "edge1") == 2
