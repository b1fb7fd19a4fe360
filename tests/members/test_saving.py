"""`cluster save` and `experiment new` write the nodes as they now are."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.config.file import read_cluster, write_cluster, write_nodes
from beamloop.config.members import MemberList, Stage
from beamloop.control.members import rules
from beamloop.control.members.client import discover
from beamloop.deploy.layout import local_nodes
from beamloop.deploy.members import nodes_in_service
from tests.members.test_changes import ChangingSite
from tests.storage.site import cluster_of


@pytest.mark.parametrize("name", ["edge0", "archive0"])
@pytest.mark.parametrize("wait_s", [0, 1, 2])
def test_a_node_that_has_just_been_retired_is_left_out(name, wait_s):
    site = ChangingSite(archives=3)

    async def story():
        await site.start()
        await asyncio.sleep(wait_s)
        await site.retire(name)
        await asyncio.sleep(0.1)  # Less than a command needs to start.
        await discover(host := site.world.host("laptop"), site.cluster)
        return nodes_in_service(site.cluster, host.membership.members.known)

    assert name not in [node.name for node in site.world.run(story())]


def test_a_node_that_came_back_in_another_rack_is_written_with_it(tmp_path):
    nodes = local_nodes({"edge": 3}, (f"127.0.0.1:{port}" for port in range(7400, 7500, 2)))
    write_cluster(cluster_of(nodes), path := tmp_path / "cluster.toml")
    listed = read_cluster(path)
    edge = listed.named("edge1")
    known = MemberList().merged([replace(rules.added(listed, MemberList(), edge), stage=Stage.RETIRED)])
    back = rules.added(listed, known, replace(edge, rack="C", disk_gib=7.0))
    write_nodes(nodes_in_service(listed, known.merged([replace(back, stage=Stage.ACTIVE)])), path)
    assert read_cluster(path).node == tuple(back.node if it == edge else it for it in listed.node)
