"""Some machines missed a change of nodes in the experiment before, so their cluster files differ."""

import asyncio
from copy import copy
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from beamloop.archive import node as archive
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control import agent_node
from beamloop.control.earlier.folders import RealEarlierFolders
from beamloop.control.kept_settings import KEPT_FILE
from beamloop.deploy.experiments import delete
from beamloop.edge import node as edge
from beamloop.net.disk import FolderDisk
from beamloop.net.members import EarlierList
from beamloop.net.members_file import FILE, encode_members
from tests.control.test_lost_hutch import Site, run_stamped, run_store
from tests.control.test_one_history import CENTRE, HUTCH
from tests.members.test_changes import ChangingSite, node_of
from tests.storage.site import EveryThirdHits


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


class SiteAfterARetirement(Site):
    """Only the files of the nodes that are `behind` list the `surplus` ones, which do not run."""

    def __init__(self, behind, surplus, retired):
        super().__init__()
        self.behind, self.old = (
            behind,
            replace(self.cluster, node=(*self.cluster.node, *map(node_of, surplus))),
        )
        members = MemberList(tuple(Member(node_of(name), Stage.RETIRED) for name in retired))
        self.folders = SimpleNamespace(
            lists=lambda: [EarlierList("first", "first-1", members)],
            names=list,
            deleted=list,
            lists_of_deleted=list,
        )

    def up(self, *names):
        programs = {"store": run_store, "agent": agent_node.run, "archive": archive.run}
        programs["edge"] = partial(edge.run, reducer=EveryThirdHits())

        async def program(host, cluster, node):
            host.membership.members.listed = (*cluster.nodes("edge"), *cluster.nodes("archive"))
            host.earlier_folders = self.folders if node.role == "edge" else None
            await programs[node.role](host, cluster, node)

        for name in names:
            cluster = self.old if name in self.behind else self.cluster
            self.world.start(
                name, partial(run_stamped, self.world, program, cluster=cluster, node=cluster.named(name))
            )

    def known_after_a_start(self):
        async def story():
            self.up(*HUTCH, *CENTRE)
            self.arm()
            await asyncio.sleep(30)
            return self.world.host("archive0").membership.members.known

        return self.world.run(story())


@pytest.mark.parametrize("behind", [["agent0", "agent1"], CENTRE], ids=["agents", "archive"])
@pytest.mark.parametrize("surplus", [["edge9"], ["edge8", "edge9"]])
def test_an_experiment_begins_though_the_agents_file_lists_a_node_that_was_retired_before(behind, surplus):
    site = SiteAfterARetirement(behind, surplus, retired=surplus)
    known = site.known_after_a_start()
    assert site.run_given == 1
    assert {it.node.name: it.stage for it in known.entries} == dict.fromkeys(surplus, Stage.RETIRED)


@pytest.mark.parametrize(("behind", "retired"), [(["agent0", "agent1"], []), (HUTCH, ["edge9"])])
def test_a_silent_node_that_was_never_retired_or_that_the_edge_lists_again_is_waited_for(behind, retired):
    site = SiteAfterARetirement(behind, ["edge9"], retired)
    assert not site.known_after_a_start().entries
    assert not site.run_given


def test_an_experiment_begins_though_an_edge_nodes_file_lists_it_too():
    site = SiteAfterARetirement(["agent0", "agent1", "edge0"], ["edge9"], retired=["edge9"])
    site.known_after_a_start()
    assert site.run_given


def test_an_experiment_begins_though_the_one_with_the_retirement_was_deleted(tmp_path):
    site = SiteAfterARetirement(["agent0", "agent1"], ["edge9"], retired=["edge9"])
    disk, second = (
        FolderDisk(tmp_path / "data/edge0"),
        replace(site.cluster, folder=str(tmp_path), experiment="b"),
    )
    disk.replace("data-1.experiment")
    disk.replace(FILE, encode_members(site.folders.lists()[0].members))
    delete(second, "default")
    site.folders = RealEarlierFolders(second, "edge0", lambda it: replace(second, experiment=it), KEPT_FILE)
    assert not site.folders.lists()
    site.known_after_a_start()
    assert site.run_given
