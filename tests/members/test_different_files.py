"""Some machines missed a change of nodes in the experiment before, so their cluster files differ."""

import asyncio
from copy import copy

import pytest
from msgspec.structs import replace

from tests.control.test_lost_hutch import EDGES, Site
from tests.control.test_one_history import CENTRE
from tests.members.test_changes import ChangingSite, node_of


class SiteWithOldFiles(ChangingSite):
    def __init__(self, behind, old_edges):
        super().__init__(edges=4, archives=2)
        others = (node for node in self.cluster.node if node.role != "edge")
        self.behind, self.old = behind, replace(self.cluster, node=(*old_edges(self.edges), *others))

    async def _run(self, node, host):
        site = copy(self)
        site.cluster = self.old if node.name in self.behind else self.cluster
        host.membership.members.listed = (*site.cluster.nodes("edge"), *site.cluster.nodes("archive"))
        await ChangingSite._run(site, node, host)


@pytest.mark.parametrize("behind", [["archive0", "archive1"], ["archive0", "archive1", "agent0", "agent1"]])
def test_the_archive_pulls_from_edge_nodes_that_its_file_lacks(behind):
    site = SiteWithOldFiles(behind, lambda edges: edges[:2])

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.fewest_copies(site.archives) == 2


def test_a_node_that_is_gone_does_not_come_back_through_an_old_file():
    site = SiteWithOldFiles(["edge0"], lambda edges: [*edges, node_of("edge9")])

    async def story():
        await site.start()
        await asyncio.sleep(15)
        return site.world.host("agent0").membership.members.known.entries

    assert not site.world.run(story())


@pytest.mark.xfail(strict=True, reason="Nothing tells a node that was retired before from one that is down.")
def test_an_experiment_begins_though_the_agents_file_lists_a_node_that_was_retired_before():
    site = Site()

    async def story():
        site.up("store0", *EDGES, *CENTRE)
        site.arm()
        site.cluster = replace(site.cluster, node=(*site.cluster.node, node_of("edge9")))
        site.up("agent0", "agent1")
        await asyncio.sleep(30)

    site.world.run(story())
    assert site.run_given
