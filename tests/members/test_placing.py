"""Changes of nodes keep the two copies apart, by racks, machines and the archive's disks."""

import asyncio
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members import rules
from beamloop.control.members.client import begin
from beamloop.control.members.protocol import AddNode, MembersTold, RetireNode, Room
from beamloop.errors import InputError, Refused
from tests.members.test_changes import ChangingSite, node_of
from tests.storage.site import cluster_of

NONE = MemberList()


@pytest.mark.parametrize(
    ("role", "machines", "devices"),
    [("edge", "aab", "111"), ("archive", "aab", "111"), ("archive", "aaa", "112")],
)
def test_retiring_the_only_node_on_another_machine_or_disk_is_refused(role, machines, devices):
    nodes = [Node(f"{role}{n}", role, f"{machine}:{7400 + 2 * n}") for n, machine in enumerate(machines)]
    rooms = (Room(1 << 30, 0, 0, 1 << 30, device) for device in devices)
    told = {it.name: MembersTold(it.name, NONE, NONE, room) for it, room in zip(nodes, rooms, strict=True)}
    with pytest.raises(Refused, match="whose loss would take both copies"):
        rules.retired(cluster_of(nodes), NONE, RetireNode(f"{role}2"), told)
    for request in RetireNode(f"{role}2", one_rack=True), RetireNode(f"{role}1"):
        assert rules.retired(cluster_of(nodes), NONE, request, told).stage == Stage.DRAINING


def test_an_archive_on_one_machine_is_drained_onto_two_disks():
    site = ChangingSite(archives=4)
    nodes = (replace(it, machine="centre") if it.role == "archive" else it for it in site.cluster.node)
    site.cluster = replace(site.cluster, node=tuple(nodes))
    for name, device in zip(("archive0", "archive1", "archive2", "archive3"), "XYXY", strict=True):
        site.world.disks[name].device = lambda device=device: device

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(5)
        await site.retire("archive3")

    site.world.run(story())
    assert site.copies_on("archive1") == 1 and site.copies_on("archive0", "archive2") >= 1


@pytest.mark.parametrize("retired", [True, False], ids=["retired", "draining"])
def test_a_node_of_the_cluster_file_comes_back_in_the_rack_that_is_given(retired):
    site = ChangingSite(racks="ABC")

    async def story():
        await site.start()
        await site.beam(0.5)
        if retired:
            await site.change(RetireNode("edge1"))
        else:
            await begin(site.world.host("operator"), site.cluster, RetireNode("edge1"))
        await site.change(AddNode(replace(node_of("edge1"), rack="A")))
        await asyncio.sleep(5)
        await site.beam(1)
        await site.flush()

    site.world.run(story())
    assert site.copies_on("edge2") == 1


def test_a_later_edit_of_the_cluster_file_counts():
    listed = replace(node_of("edge1"), rack="B")
    known = MemberList((Member(listed, Stage.RETIRED),))
    known = known.merged([rules.added(cluster_of([listed]), known, replace(listed, rack="A"))])
    assert [known.ever([replace(listed, rack=rack)])[0].rack for rack in "BC"] == ["A", "C"]


def test_another_rack_for_a_node_in_service_is_not_dropped_in_silence():
    listed = replace(node_of("edge1"), rack="B")
    assert rules.added(cluster_of([listed]), NONE, node_of("edge1")).node == listed
    with pytest.raises(InputError, match="retire it first"):
        rules.added(cluster_of([listed]), NONE, replace(listed, rack="A"))


@pytest.mark.parametrize(("last_gib", "fits"), [(0.5, False), (2, True)])
def test_the_room_that_counts_is_that_of_two_racks(last_gib, fits):
    nodes = [replace(node_of(f"edge{n}"), rack=rack) for n, rack in enumerate("AABB")]
    rooms = [Room(int(gib * 2**30), 2**29) for gib in (9, 9, 9, last_gib)]
    told = {it.name: MembersTold(it.name, NONE, NONE, room) for it, room in zip(nodes, rooms, strict=True)}
    with nullcontext() if fits else pytest.raises(Refused, match="keep the two apart"):
        assert rules.retired(cluster_of(nodes), NONE, RetireNode("edge2"), told).stage == Stage.DRAINING
