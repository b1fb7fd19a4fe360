import asyncio
import itertools
import sys

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.file import read_cluster, write_cluster, write_nodes
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members import rules
from beamloop.control.members.protocol import MembersTold, RetireNode, Room
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.members import to_run
from beamloop.deploy.starter import Machines, starter_file
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.sending.ranking import ranked
from beamloop.errors import InputError, Refused
from tests.storage.site import cluster_of

EDGES = [Node(f"edge{n}", "edge", f"edge{n}:1") for n in range(3)]
CLUSTER = cluster_of([*EDGES, Node("ledger0", "ledger", "ledger0:1")])
NEW, NONE = Node("edge3", "edge", "edge3:1"), MemberList()


def answers(names=("edge0", "edge1", "edge2"), capacities=(100, 100, 100), known=NONE, saved=NONE):
    return {
        it: MembersTold(it, known, saved, Room(size, 20)) for it, size in zip(names, capacities, strict=False)
    }


def test_lists_merge_to_the_same_in_any_order():
    entries = [Member(NEW, Stage.ACTIVE, 1), Member(NEW, Stage.RETIRED, 1), Member(NEW, Stage.INVITED, 2)]
    entries += [Member(EDGES[0], Stage.DRAINING), Member(replace(NEW, rack="b"), Stage.INVITED, 2)]
    (merged,) = {NONE.merged(order) for order in itertools.permutations(entries)}
    assert [merged.stage(f"edge{n}") for n in (0, 1, 3)] == [Stage.DRAINING, Stage.ACTIVE, Stage.INVITED]


@pytest.mark.parametrize(
    ("node", "words"),
    [
        (replace(NEW, name="edge0"), "belongs to the edge node at edge0:1"),
        (replace(EDGES[0], role="archive"), "belongs to the edge node"),
        (replace(NEW, name="ledger0"), "belongs to the ledger node"),
        (replace(NEW, address="edge1:2"), "the address of edge1"),
        (replace(NEW, role="ledger"), "Only edge and archive"),
        (replace(NEW, name="../x"), "cannot name"),
    ],
)
def test_a_slip_in_adding_is_named(node, words):
    with pytest.raises(InputError, match=words):
        rules.added(CLUSTER, NONE, node)


def test_a_mistyped_address_is_taken_back_at_once_and_corrected():
    known = NONE.merged([rules.added(CLUSTER, NONE, replace(NEW, address="egde3:1"))])
    assert known.read(EDGES) == EDGES
    known = known.merged([rules.retired(CLUSTER, known, RetireNode("edge3"), {})])
    assert known.merged([rules.added(CLUSTER, known, NEW)]).entries == (Member(NEW, Stage.INVITED, 2),)


@pytest.mark.parametrize(
    ("name", "dead", "heard", "words"),
    [
        ("egde0", False, answers(), "No node is called"),
        ("ledger0", False, answers(), "is a ledger"),
        ("edge0", True, answers(), "is not dead"),
        ("edge0", False, answers(["edge1", "edge2"]), "add --dead"),
        ("edge0", False, answers(["edge0", "edge1"]), "no word from edge2"),
        ("edge0", False, answers(capacities=(100, 1000, 30)), "can take only"),
    ],
)
def test_a_retirement_is_refused(name, dead, heard, words):
    with pytest.raises((InputError, Refused), match=words):
        rules.retired(CLUSTER, NONE, RetireNode(name, dead), heard)


def test_a_node_that_is_leaving_is_not_counted_among_those_that_stay():
    known = NONE.merged([first := rules.retired(CLUSTER, NONE, RetireNode("edge0", False), answers())])
    assert rules.retired(CLUSTER, known, RetireNode("edge0", False), answers()) == first
    with pytest.raises(Refused, match="would leave edge2"):
        rules.retired(CLUSTER, known, RetireNode("edge1", False), answers())


def test_a_node_waits_until_all_that_answer_know_it_and_most_have_saved_that():
    known = NONE.merged([entry := Member(NEW, Stage.JOINING, 1)])
    saved = answers(["edge0", "edge1"], known=known, saved=known)
    assert rules.unaware_of(entry, EDGES, saved) == []
    assert rules.unaware_of(entry, EDGES, saved | answers(["ledger0"])) == ["ledger0"]
    assert rules.unaware_of(entry, EDGES, saved | answers(["edge1"], known=known)) == ["edge1", "edge2"]


def test_only_the_lanes_of_a_node_that_comes_or_goes_change_their_home():
    known = NONE.merged([Member(NEW, Stage.ACTIVE, 1), Member(EDGES[0], Stage.DRAINING)])
    assert [ranked(known, EDGES, number)[0].name for number in range(4)] == [
        "edge1",
        "edge1",
        "edge2",
        "edge3",
    ]


@pytest.mark.parametrize("by_hand", [True, False])
def test_the_cluster_file_is_brought_up_to_date(tmp_path, by_hand):
    path = tmp_path / "cluster.toml"
    path.write_text(
        text := starter_file(Machines(["a", "b", "c"], [], [], []), "a.geom", "a.cell", 10, 4, 7400)
    )
    if not by_hand:
        write_cluster(read_cluster(path), path)
    before = read_cluster(path)
    nodes = (*(it for it in before.node if it.name != "edge1"), replace(NEW, name="new", rack="r"))
    write_nodes(nodes, path)
    assert read_cluster(path) == replace(before, node=nodes)
    assert not by_hand or {it for it in text.splitlines() if it.startswith("#")} <= set(
        path.read_text().splitlines()
    )


def test_a_node_added_at_a_port_in_use_does_not_stop_up_from_starting(tmp_path):
    path = tmp_path / "cluster.toml"
    write_cluster(replace(CLUSTER, node=local_nodes({}, free_addresses())), path)

    async def start():
        async with Supervisor(path) as supervisor:
            supervisor.members.learn(
                NONE.merged([Member(replace(NEW, address=next(free_addresses())), Stage.INVITED, 1)])
            )
            supervisor.start(NEW.name, [sys.executable, "-c", "raise SystemExit('The port is in use.')"])
            while not supervisor.crashes:
                await asyncio.sleep(0.05)
            await supervisor.wait_ready(timeout_s=1)
            return supervisor.crashes[0][0]

    assert asyncio.run(start()) == NEW.name
    known = NONE.merged([Member(NEW, Stage.RETIRED, 1)])
    assert NEW not in to_run(read_cluster(path), known).node


@pytest.mark.parametrize("changed", [0, 1, -1])
@pytest.mark.parametrize("stays", [True, False])
def test_an_edit_keeps_the_comments_between_nodes_and_needs_no_last_newline(tmp_path, changed, stays):
    path = tmp_path / "cluster.toml"
    spare = (replace(NEW, name=f"spare{it}", address=f"127.0.0.1:{7300 + 2 * it}") for it in range(3))
    first, second, last = spare
    listed = [first, second, *local_nodes({}, free_addresses()), last]
    tables = [f"# No. {n}.\n[[node]]\n{msgspec.toml.encode(it).decode()}" for n, it in enumerate(listed)]
    head = starter_file(Machines([], [], [], []), "a.geom", "a.cell", 10, 4, 7400).split("\n[[node]]")[0]
    path.write_text("\n".join([head, *tables]).rstrip())
    old = listed.pop(changed)
    nodes = [*listed, *[replace(old, rack="r")] * stays, replace(NEW, name="new")]
    write_nodes(nodes, path)
    assert set(read_cluster(path).node) == set(nodes)
    assert all(f"# No. {n}.\n" in path.read_text() for n in range(len(tables)))
