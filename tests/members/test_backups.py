"""The hutch is put back from a backup that is older than a change of its nodes, which the archive remembers."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members.protocol import AddNode
from beamloop.net.calls import keep_trying
from tests.archive.test_trimming import health_of
from tests.members.test_changes import ChangingSite, node_of


class BackedUpSite(ChangingSite):
    async def back_up(self):
        await self.start()
        await self.beam(1)
        await self.flush()
        hutch = (node.name for node in self.cluster.node if node.role != "archive")
        self.backup = {name: self.world.disks[name].snapshot() for name in hutch}

    async def put_back(self):
        await asyncio.sleep(5)
        for name in [*self.backup, "detector", "operator"]:
            self.world.kill(name)
        for name, snapshot in self.backup.items():
            self.world.rollback(name, snapshot)
            self.world.start(name)
        await asyncio.sleep(1)
        for name, control_log in self.control_logs.items():  # As an agent reads ahead.
            self.world.host(name).spawn(keep_trying(partial(read_ahead, control_log)))

    def active(self, seen_from, role):
        known = self.world.host(seen_from).membership.members.known
        return [node.name for node in known.active(self.cluster.nodes(role))]


async def read_ahead(control_log):
    await control_log.gather()
    await asyncio.sleep(5)


def test_the_archive_pulls_again_from_retired_edge_nodes_that_the_backup_brings_back():
    site = BackedUpSite(edges=4, archives=2)

    async def story():
        await site.back_up()
        await site.retire("edge0")
        await site.retire("edge1")
        await site.put_back()
        await asyncio.sleep(20)
        return [site.active(name, "edge") for name in ("archive0", "archive1", "edge0", "agent0")]

    assert site.world.run(story()) == [["edge0", "edge1", "edge2", "edge3"]] * 4


@pytest.mark.parametrize("in_service_again", [[], ["archive0"]])
def test_the_hutch_learns_of_the_archive_nodes_that_came_after_the_backup(in_service_again):
    site = BackedUpSite(archives=2)

    async def story():
        await site.back_up()
        await site.add("archive2")
        await site.add("archive3")
        await site.retire("archive0")
        await site.retire("archive1")
        await site.put_back()
        for name in in_service_again:
            site.world.wipe(name)
            site.world.start(name)
        await asyncio.sleep(20)
        return [site.active(name, "archive") for name in ("edge0", "agent0", "archive2")]

    assert site.world.run(story()) == [[*in_service_again, "archive2", "archive3"]] * 3


def test_the_hutch_does_not_take_the_word_of_an_archive_node():
    site = BackedUpSite(archives=2)
    made_up = MemberList(
        (Member(node_of("archive9"), Stage.ACTIVE, 1), Member(node_of("edge0"), Stage.RETIRED))
    )

    async def story():
        await site.back_up()
        await site.add("archive2")
        await site.put_back()
        site.world.host("archive0").membership.members.learn(made_up)
        await asyncio.sleep(20)
        return [it.node.name for it in site.world.host("agent0").membership.members.known.entries]

    assert site.world.run(story()) == ["archive2"]


def test_the_archive_finds_a_hutch_whose_edge_nodes_were_all_replaced_after_the_backup():
    site = BackedUpSite(edges=2, archives=2)

    async def story():
        await site.back_up()
        await site.add("edge2")
        await site.add("edge3")
        await site.retire("edge0")
        await site.retire("edge1")
        await asyncio.sleep(5)
        site.world.kill("edge2")
        site.world.kill("edge3")
        await site.put_back()
        await asyncio.sleep(20)
        return site.active("archive0", "edge")

    assert site.world.run(story()) == ["edge0", "edge1"]


def test_an_edge_node_that_came_after_the_backup_is_retired_and_can_be_added_again():
    site = BackedUpSite(edges=2, archives=2)

    async def story():
        await site.back_up()
        await site.add("edge2")
        await asyncio.sleep(5)
        site.world.kill("edge2")
        await site.put_back()
        await asyncio.sleep(40)
        assert not (await health_of(site, site.archives[0])).alarms
        await site.add("edge2")
        await asyncio.sleep(5)
        return [site.active(name, "edge") for name in ("archive0", "edge0", "edge2")]

    assert site.world.run(story()) == [["edge0", "edge1", "edge2"]] * 3


def test_a_new_node_may_have_the_address_of_one_that_the_hutch_has_forgotten():
    site, edge3 = (
        BackedUpSite(edges=2, archives=2),
        replace(node_of("edge3"), address=node_of("edge2").address),
    )

    async def story():
        await site.back_up()
        await site.add("edge2")
        await asyncio.sleep(5)
        for name in "edge2", "archive0", "archive1":
            site.world.kill(name)
        await site.put_back()
        site.world.start("edge3", partial(site._run, edge3))
        await site.change(AddNode(edge3))
        for node in site.archives:
            site.world.start(node.name)
        await asyncio.sleep(40)
        lists = (site.world.host(name).membership.members.known for name in ("archive0", "edge0", "agent0"))
        return [known.applied_to(site.cluster).nodes("edge") for known in lists]

    assert site.world.run(story()) == [[*site.edges, edge3]] * 3
