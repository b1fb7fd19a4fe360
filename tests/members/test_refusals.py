"""Changes of nodes that would stop the cluster or put copies at risk."""

import asyncio

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from beamloop.cli import cluster as command
from beamloop.config.instrument import InstrumentConfig
from beamloop.config.members import Member, Stage
from beamloop.control.members import rules
from beamloop.control.members.client import begin
from beamloop.control.members.protocol import AddNode, ChangeBegun, MembersTold, RetireNode, Room
from beamloop.edge.settings.reduction import LiveReducer
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.net.real import RealHost
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import Holdings
from tests.members.test_changes import ChangingSite, node_of
from tests.members.test_rules import CLUSTER, EDGES, NEW, NONE, answers
from tests.storage.site import cluster_of


@pytest.mark.parametrize(
    ("address", "words"),
    [
        ("127.0..1:7000", "neither a host name"),
        ("a" * 64 + ":7000", "neither a host name"),
        ("localhost:7399", "where the instrument answers"),
        ("gateway:7500", "where the instrument answers"),
    ],
)
def test_an_address_that_cannot_work_is_refused(address, words):
    cluster = replace(CLUSTER, instrument=InstrumentConfig("127.0.0.1:7400", "gateway:7500"))
    with pytest.raises(InputError, match=words):
        rules.added(cluster, NONE, replace(NEW, address=address))


def test_such_an_address_in_a_stored_list_is_only_out_of_reach():
    host = RealHost("lane")
    assert not asyncio.run(host.is_local("127.0..1:7000"))
    with pytest.raises(Unreachable, match="no host name"):
        asyncio.run(host.connect("127.0..1:7000"))


def test_an_edge_node_does_not_join_before_it_listens_for_frames(monkeypatch):
    site = ChangingSite()

    async def story():
        await site.start()
        monkeypatch.setattr(LiveReducer, "run", lambda _: asyncio.Event().wait())
        site.world.start("edge3", lambda host: site._run(node_of("edge3"), host))
        await begin(site.world.host("operator"), site.cluster, AddNode(node_of("edge3")))
        await asyncio.sleep(10)
        return site.world.hosts["agent0"].membership.members.known.stage("edge3")

    assert site.world.run(story()) == Stage.INVITED


def test_the_last_node_of_the_other_rack_is_retired_only_on_request():
    cluster = cluster_of([replace(node, rack=rack) for node, rack in zip(EDGES, "aab", strict=True)])
    with pytest.raises(Refused, match="every edge node in a"):
        rules.retired(cluster, NONE, RetireNode("edge2"), answers())
    for request in RetireNode("edge2", one_rack=True), RetireNode("edge0"):
        assert rules.retired(cluster, NONE, request, answers()).stage == Stage.DRAINING


def test_two_copies_in_one_rack_do_not_let_a_node_go():
    staying = [replace(node, rack=rack) for node, rack in zip(EDGES, "aab", strict=True)]
    batch, none = BatchSet({5: [0, 1]}), BatchSet()
    held = {"edge0": batch, "edge1": batch, "edge2": none, "edge3": batch}
    said = {name: Holdings(name, its, its, none, accepting=True) for name, its in held.items()}
    assert rules.short_of_copies("edge3", batch, said, staying) == batch


def test_free_space_that_nodes_share_is_counted_once():
    nodes = [replace(node_of(f"edge{n}"), machine="one") for n in range(6)]

    def retire(devices):
        rooms = (Room(28 + 16, 28, used_bytes=28, free_bytes=16, device=device) for device in devices)
        said = {
            it.name: MembersTold(it.name, NONE, NONE, room) for it, room in zip(nodes, rooms, strict=True)
        }
        return rules.retired(cluster_of(nodes), NONE, RetireNode("edge0"), said)

    assert retire("abcdef").stage == Stage.DRAINING
    with pytest.raises(Refused, match="can take only"):
        retire("aaaaaa")


def test_a_second_silent_edge_node_is_retired_only_on_the_word_that_it_is_off():
    cluster, heard = cluster_of([*EDGES, NEW]), answers(["edge0", "edge1"])
    known = NONE.merged([rules.retired(cluster, NONE, RetireNode("edge3", dead=True), heard)])
    with pytest.raises(Refused, match="--powered-off"):
        rules.retired(cluster, known, RetireNode("edge2", dead=True), heard)
    assert rules.retired(cluster, known, RetireNode("edge2", powered_off=True), heard).stage == Stage.DEAD


@pytest.mark.parametrize(("options", "earlier"), [(["--dead"], ()), (["--powered-off"], ()), ([], ("last",))])
def test_a_disk_that_was_not_drained_is_never_called_safe(monkeypatch, options, earlier):
    monkeypatch.setattr(command, "_change", lambda *_: ChangeBegun(Member(NEW, Stage.RETIRED, 0, earlier)))
    said = CliRunner().invoke(command.cluster, ["retire", "edge3", *options]).output
    assert "Keep its disk" in said and "safe" not in said


@pytest.mark.xfail(strict=True, reason="Nodes that are cut off cannot tell their retirement from an outage.")
def test_nodes_that_are_wrongly_said_to_be_off_acknowledge_nothing():
    site = ChangingSite(edges=4)

    async def story():
        await site.start()
        rest = ["edge0", "edge1", "store0", "agent0", "agent1", "operator"]
        site.world.partition(["edge2", "edge3", "detector"], rest)
        await asyncio.gather(*(site.change(RetireNode(f"edge{n}", powered_off=True)) for n in (2, 3)))
        await site.beam(1)

    site.world.run(story())
    assert not site.saved_at
