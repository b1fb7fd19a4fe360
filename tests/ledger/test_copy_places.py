"""The current result says when the two copies of frames could be lost together."""

import asyncio

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from beamloop.sim.virtual.disk import VirtualDisk
from tests.ledger.hutch import Hutch


def hutch_with(**places):
    """Each keyword is a field of the edge nodes, with one letter for each."""
    (field, letters), *_ = places.items()
    hutch = Hutch(edges=len(letters), ledgers=1)
    values = {f"edge{number}": letter for number, letter in enumerate(letters)}
    nodes = tuple(replace(node, **{field: values.get(node.name)}) for node in hutch.cluster.node)
    hutch.cluster = replace(hutch.cluster, node=nodes)
    return hutch


def conditions(result):
    return [warning.partition(":")[0] for warning in result.warnings]


@pytest.mark.parametrize(("machines", "expected"), [("aa", ["one disk"]), ("ab", [])])
def test_the_current_result_warns_of_edge_nodes_on_one_disk(monkeypatch, machines, expected):
    monkeypatch.setattr(VirtualDisk, "device", lambda _: "1@sda")
    hutch = hutch_with(machine=machines)

    async def story():
        await asyncio.sleep(0.5)
        assert conditions(hutch.seen.head.current) == expected
        hutch.change()
        await asyncio.sleep(1)
        assert conditions(hutch.seen.results[0]) == []
        assert conditions(current := hutch.seen.results[1]) == expected
        assert current.edge.batches_in_one_rack == (UNSET if expected else 0)

    hutch.run(story)


@pytest.mark.parametrize("place", ["rack", "disk"])
def test_batches_in_one_place_are_counted_until_the_other_has_them(monkeypatch, place):
    hutch = hutch_with(rack="aab") if place == "rack" else hutch_with(machine="aaa")
    if place == "disk":
        disks = hutch.world.disks
        monkeypatch.setattr(VirtualDisk, "device", lambda it: "2@sdb" if it is disks["edge2"] else "1@sda")

    def count():
        return hutch.seen.head.current.edge.batches_in_one_rack

    async def story():
        await asyncio.sleep(5)
        assert count() == 0
        hutch.world.kill("edge2")
        await asyncio.sleep(8)
        assert count() > 0
        assert any(f"of {count():,} batches" in warning for warning in hutch.seen.head.current.warnings)
        hutch.world.start("edge2")
        await hutch.until(lambda: count() == 0, 20)
        assert "one rack" not in conditions(hutch.seen.head.current)

    hutch.run(story)
