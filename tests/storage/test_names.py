"""Two copies lie on two nodes that have named themselves, wherever their addresses lead."""

import asyncio
from contextlib import aclosing

import pytest
from msgspec.structs import replace

from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members import rules
from beamloop.errors import BeamloopError
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow
from beamloop.storage.service import Storage
from tests.storage.site import cluster_of, records_for
from tests.storage.test_writer import Tier


async def lone_node_under_two_names(tier):
    world, (node, absent) = tier.world, tier.nodes
    world.start(node.name, lambda host: tier._run(host, node))
    await asyncio.sleep(0.1)
    world.listeners[absent.address], world.owners[absent.address] = world.listeners[node.address], node.name
    await asyncio.sleep(1)
    return tier.storages[node.name]


def test_a_node_whose_partners_address_leads_to_itself_saves_nothing():
    tier = Tier(2)

    async def story():
        storage = await lone_node_under_two_names(tier)
        with pytest.raises(BeamloopError):
            await storage.writer.save([records_for(0, 4)])
        assert any("the address of edge1, leads to edge0" in alarm for alarm in storage.alarms())

    tier.world.run(story())


def test_readers_take_no_node_for_another():
    tier = Tier(2)

    async def story():
        await lone_node_under_two_names(tier)
        host = tier.world.host("ledger")
        holdings = await LogClient(host, tier.nodes).holdings()
        assert holdings["edge1"] is None and holdings["edge0"].name == "edge0"
        with pytest.raises(BeamloopError, match="leads to edge0"):
            async with aclosing(follow(host, tier.nodes[1], BatchSet())) as deliveries:
                await anext(deliveries)

    tier.world.run(story())


def test_a_node_that_is_added_again_with_other_options_is_not_its_own_peer():
    tier = Tier(3)
    *listed, added = tier.nodes
    host = tier.world.host(added.name)
    host.membership.members.learn(MemberList((Member(added, Stage.ACTIVE, 1),)))
    storage = Storage(host, added, listed)
    host.membership.members.learn(MemberList((Member(replace(added, threads=4), Stage.ACTIVE, 2),)))
    assert sorted(storage.peers.partners()) == ["edge0", "edge1"]
    tier.world.run(asyncio.sleep(0))


def test_a_node_that_is_added_again_at_its_address_keeps_its_rack():
    tier = Tier(3)
    *listed, added = tier.nodes
    known = MemberList((Member(replace(added, rack="b"), Stage.RETIRED, 1),))
    assert rules.added(cluster_of(listed), known, added).node.rack == "b"
    tier.world.run(asyncio.sleep(0))
