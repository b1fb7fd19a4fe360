"""A retired node is called safe only if it has handed over its folders, and those are named."""

import asyncio

import pytest
from rich.console import Console
from typer.testing import CliRunner

from beamloop.api.monitor import Monitor
from beamloop.cli import cluster as command
from beamloop.cli._nodes import node_view
from beamloop.control.members.client import begin
from beamloop.control.members.protocol import AddNode, RetireNode
from beamloop.storage.upkeep.drain import Drain
from tests.members.test_changes import ChangingSite, node_of


async def drained(site, name):
    await site.retire(name)


async def dead(site, name):
    site.world.kill(name)
    await site.change(RetireNode(name, dead=True))


async def powered_off(site, name):
    site.world.kill(name)
    await site.change(RetireNode(name, powered_off=True))


async def kept(site, name):
    site.world.hosts[name].membership.members.earlier_experiments = ("last-team",)
    await site.change(RetireNode(name, keep_disk=True))
    site.world.kill(name)


async def added_in_vain(site, name):
    await begin(site.world.host("operator"), site.cluster, AddNode(node_of(name)))
    await site.change(RetireNode(name))


async def back_and_drained(site, name):
    site.world.start(name)
    await site.change(AddNode(node_of(name)))
    await site.retire(name)


@pytest.mark.parametrize("name", ["edge0", "archive0"])
@pytest.mark.parametrize(
    ("steps", "safe"),
    [
        ([drained], True),
        ([dead], False),
        ([powered_off], False),
        ([kept], False),
        ([dead, added_in_vain], False),
        ([kept, added_in_vain], False),
        ([drained, added_in_vain], True),
        ([dead, back_and_drained], True),
    ],
    ids=lambda it: "-".join(step.__name__ for step in it) if isinstance(it, list) else None,
)
def test_status_and_a_repeated_retire_say_whether_to_keep_the_disk(monkeypatch, name, steps, safe):
    site = ChangingSite(archives=3)

    async def story():
        await site.start()
        await site.beam(1)
        for step in steps:
            await step(site, name)
        await asyncio.sleep(5)
        monitor = Monitor(host := site.world.host("api"), site.cluster)
        host.spawn(monitor.run())
        return await monitor.reports(), await begin(host, site.cluster, RetireNode(name))

    reports, begun = site.world.run(story())
    with (console := Console(width=200)).capture() as status:
        console.print(node_view(reports))
    monkeypatch.setattr(command, "_change", lambda *_: begun)
    monkeypatch.setattr("beamloop.config.file.read_cluster", lambda _: site.cluster)
    for said in status.get(), CliRunner().invoke(command.cluster, ["retire", name]).output:
        assert ("safe to switch off" in said, "Keep" in said) == (safe, not safe), said
        # After a change of `data`, the disk has folders that nobody has looked at.
        covered = f"records in {site.cluster.data}/{name}, {site.cluster.data}/experiments/*/{name}. No other folder"
        assert (covered in said) == safe, said


@pytest.fixture
def alarms_of(monkeypatch):
    """The drain's alarms of a node, every 20 ms for ten seconds. A monitor looks too seldom to see a short one."""
    drains, run = {}, Drain.run
    monkeypatch.setattr(Drain, "run", lambda it: drains.update({it._host.name: it}) or run(it))

    async def watch(name):
        return [await asyncio.sleep(0.02) or drains[name].alarms() for _ in range(500)]

    return watch


@pytest.mark.parametrize("name", ["edge0", "archive0"])
def test_a_node_that_was_drained_is_safe_from_the_moment_that_it_is_retired(alarms_of, name):
    site = ChangingSite(archives=3)

    async def story():
        await site.start()
        await site.beam(3)
        await asyncio.sleep(5)
        return (await asyncio.gather(alarms_of(name), site.change(RetireNode(name))))[0]

    assert not any(site.world.run(story()))


def test_a_retired_node_that_comes_back_with_the_only_copies_says_so_until_it_has_handed_them_over(alarms_of):
    site = ChangingSite(edges=2)

    async def story():
        await site.start()
        await site.beam(1)
        await site.add("edge2")
        await site.add("edge3")
        for name in "edge0", "edge1":
            site.world.kill(name)
        await asyncio.gather(
            *(site.change(RetireNode(name, powered_off=True)) for name in ("edge0", "edge1"))
        )
        site.world.start("edge0")
        return await alarms_of("edge0")

    alarms = site.world.run(story())
    assert any(alarms) and not alarms[-1]
