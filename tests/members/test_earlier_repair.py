"""The second copies of an earlier experiment, when disks are replaced during the next."""

import asyncio
import shutil
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from beamloop.config.file import read_cluster
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.earlier import service
from beamloop.control.members.protocol import RetireNode
from beamloop.deploy.experiments import delete
from beamloop.errors import NotListening
from beamloop.net.disk import FolderDisk
from beamloop.net.members_file import FILE, encode_members
from tests.archive.test_trimming import health_of
from tests.members.test_changes import node_of
from tests.members.test_earlier_experiments import SecondBeamTime


async def replace_disk(site, name):
    site.world.kill(name)
    shutil.rmtree(site.root / name / "data")
    site.world.start(name, partial(site._run, site.cluster.named(name)))
    await asyncio.sleep(0.2)


async def gauge(site, name):
    with suppress(NotListening):  # It is still starting.
        return (await health_of(site, node_of(name))).gauges.get("single_copy_batches")


async def gauges(site, names):
    return [await gauge(site, it) for it in names]


async def repaired(site, names):
    async with asyncio.timeout(60):
        while {*await gauges(site, names)} != {0}:
            await asyncio.sleep(0.05)


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("role", ["edge", "archive"])
def test_an_earlier_experiment_outlasts_the_replacement_of_each_disk_in_turn(
    tmp_path, monkeypatch, role, count
):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=count, archives=count)
    names = [f"{role}{n}" for n in range(count)]

    async def story():
        await site.start()
        for name in names:
            await replace_disk(site, name)
            await repaired(site, names)
            assert site.copies_of_the_first(*filter(lambda it: site.folder(it).exists(), names)) == 2

    site.world.run(story())
    assert site.nodes_of_the_first(names[0], role) == names


def test_the_gauge_is_not_0_until_there_is_room_for_the_second_copy(tmp_path, monkeypatch):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=2), ["edge0", "edge1"]

    async def story():
        await site.start()
        with monkeypatch.context() as patch:
            patch.setattr(FolderDisk, "free_bytes", lambda _: 1000)
            await replace_disk(site, "edge0")
            await asyncio.sleep(1)
            for _ in range(100):
                assert 0 not in await gauges(site, names)
                await asyncio.sleep(0.2)
            assert "edge0 has no room" in " ".join((await health_of(site, node_of("edge1"))).alarms)
        await repaired(site, names)

    site.world.run(story())
    assert site.copies_of_the_first(*names) == 2


def test_the_second_copy_goes_to_a_new_node_in_place_of_a_dead_one(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=2)

    async def story():
        await site.start()
        await site.add("edge2")
        site.world.kill("edge0")
        await site.retire("edge0", dead=True)
        await repaired(site, ["edge1", "edge2"])

    site.world.run(story())
    assert site.copies_of_the_first("edge1", "edge2") == 2
    assert "edge2" in site.nodes_of_the_first("edge1", "edge")


def test_an_experiment_that_was_deleted_on_one_machine_does_not_come_back(tmp_path, monkeypatch):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=2), ["edge0", "edge1"]

    async def story():
        await site.start()
        delete(read_cluster(tmp_path / "edge0/cluster.toml"), "first")
        await asyncio.sleep(20)
        assert not site.folder("edge0").exists()
        assert all(await gauges(site, names))
        assert "deleted on edge0" in " ".join((await health_of(site, node_of("edge1"))).alarms)
        delete(read_cluster(tmp_path / "edge1/cluster.toml"), "first")
        await repaired(site, names)

    site.world.run(story())


def test_the_hutch_knows_the_archive_node_that_repair_has_given_an_earlier_experiment(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch)

    async def story():
        await site.start()
        await site.add("archive2")
        site.world.kill("archive0")
        await site.retire("archive0", dead=True)
        await repaired(site, ["archive1", "archive2"])
        await asyncio.sleep(20)

    site.world.run(story())
    assert "archive2" in site.nodes_of_the_first("edge0", "archive")


def test_a_replaced_disk_gets_a_folder_of_the_earlier_experiment(tmp_path, monkeypatch):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=6), [f"edge{n}" for n in range(6)]

    async def story():
        await site.start()
        for name in names:
            await replace_disk(site, name)
            await repaired(site, names)
            assert site.folder(name).exists()

    site.world.run(story())


def stored_bytes(folder):
    return sum(it.stat().st_size for it in folder.glob("*.segment"))


def test_the_copies_of_an_earlier_experiment_keep_to_the_quota(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "CHUNK_BYTES", 4096)
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=2, hit_bytes=4000), ["edge0", "edge1"]
    quota_bytes = stored_bytes(site.folder("edge0")) // 2
    nodes = (
        replace(it, disk_gib=quota_bytes / 2**30) if it.name == "edge0" else it for it in site.cluster.node
    )
    site.cluster = replace(site.cluster, node=tuple(nodes))

    async def story():
        await site.start()
        await replace_disk(site, "edge0")
        await asyncio.sleep(60)
        assert 0 not in await gauges(site, names)

    site.world.run(story())
    assert quota_bytes / 4 < stored_bytes(site.folder("edge0")) <= quota_bytes


def test_half_of_the_free_space_stays_however_often_repair_begins_again(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "CHUNK_BYTES", 4096)
    site = SecondBeamTime(tmp_path, monkeypatch, edges=2, hit_bytes=4000)
    disk_bytes = stored_bytes(site.folder("edge0"))
    monkeypatch.setattr(FolderDisk, "free_bytes", lambda it: disk_bytes - stored_bytes(it.folder))

    async def story():
        await site.start()
        await replace_disk(site, "edge0")
        for name in "edge1", "edge0", "edge1":
            await asyncio.sleep(20)
            site.world.kill(name)
            site.world.start(name)
        await asyncio.sleep(20)

    site.world.run(story())
    assert disk_bytes / 4 < stored_bytes(site.folder("edge0")) <= disk_bytes / 2


def test_the_hutch_takes_no_other_change_to_an_earlier_experiment_from_the_centre(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch)
    made_up = (
        Member(node_of("archive1"), Stage.RETIRED),
        Member(node_of("archive9"), Stage.ACTIVE, 1),
        Member(node_of("edge0"), Stage.RETIRED),
        Member(node_of("edge9"), Stage.ACTIVE, 1),
    )
    FolderDisk(site.folder("archive0")).replace(FILE, encode_members(MemberList(made_up)))

    async def story():
        await site.start()
        await asyncio.sleep(20)

    site.world.run(story())
    assert site.nodes_of_the_first("edge1", "edge") == ["edge0", "edge1", "edge2"]
    assert site.nodes_of_the_first("edge1", "archive") == ["archive0", "archive1"]


@pytest.mark.parametrize("room", [True, False])
def test_copies_that_were_made_in_one_rack_get_another_once_the_experiment_has_ended(
    tmp_path, monkeypatch, room
):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=2), ["edge0", "edge1", "edge2"]
    nodes = [replace(it, rack="A") if it.role == "edge" else it for it in site.cluster.node]
    site.cluster = replace(site.cluster, node=(*nodes, replace(node_of("edge2"), rack="B")))

    async def story():
        if not room:
            monkeypatch.setattr(FolderDisk, "free_bytes", lambda _: 1000)
        await site.start()
        if room:
            await repaired(site, names)
            assert site.copies_of_the_first("edge2") == 1
        else:
            assert 0 not in await gauges(site, names)
            assert "lie in one rack" in str((await health_of(site, node_of("edge0"))).alarms)

    site.world.run(story())


@pytest.mark.parametrize("together", [False, True])
def test_dead_nodes_leave_an_earlier_experiment_unless_they_may_have_shared_batches(
    tmp_path, monkeypatch, together
):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=4), ["edge0", "edge1", "edge2", "edge3"]

    async def story():
        await site.start()
        for dying in [names[:2]] if together else [names[:1], names[1:2]]:
            for name in dying:
                site.world.kill(name)
            await asyncio.gather(*(site.change(RetireNode(name, powered_off=True)) for name in dying))
            await repaired(site, names[names.index(dying[-1]) + 1 :])
        await asyncio.sleep(6)

    site.world.run(story())
    for machine in "edge2", "agent0", "archive0":
        assert site.nodes_of_the_first(machine, "edge") == (names if together else names[2:])
    assert together or site.copies_of_the_first("edge2", "edge3") == 2


def test_a_dead_node_leaves_an_earlier_experiment_though_the_others_have_restarted(tmp_path, monkeypatch):
    site, others = SecondBeamTime(tmp_path, monkeypatch), ["edge1", "edge2"]

    async def story():
        await site.start()
        await repaired(site, others)
        for name in "edge0", *others:
            site.world.kill(name)
        for name in others:
            site.world.start(name)
        await asyncio.sleep(3)
        await site.change(RetireNode("edge0", powered_off=True))
        await repaired(site, others)
        await asyncio.sleep(1)

    site.world.run(story())
    assert site.nodes_of_the_first("edge2", "edge") == others


def test_a_dead_node_stays_in_an_earlier_experiment_that_has_run_again_since_it_was_seen(
    tmp_path, monkeypatch
):
    site, others = SecondBeamTime(tmp_path, monkeypatch), ["edge1", "edge2"]
    again = SecondBeamTime(tmp_path / "again", monkeypatch, seed=1)

    async def story():
        await site.start()
        await repaired(site, others)
        for name in "edge0", *others:
            site.world.kill(name)
        for name in "edge0", *others:
            for segment in again.folder(name).glob("*.segment"):
                shutil.copy(segment, site.folder(name))
        for name in others:
            site.world.start(name)
        await asyncio.sleep(3)
        await site.change(RetireNode("edge0", powered_off=True))
        await repaired(site, others)
        await asyncio.sleep(1)

    site.world.run(story())
    assert "edge0" in site.nodes_of_the_first("edge2", "edge")


def test_a_dead_node_stays_in_an_earlier_experiment_if_its_partners_disk_was_replaced(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch)

    async def story():
        await site.start()
        site.world.kill("edge0")
        await replace_disk(site, "edge1")
        await site.change(RetireNode("edge0", dead=True))
        await asyncio.sleep(30)

    site.world.run(story())
    assert "edge0" in site.nodes_of_the_first("edge2", "edge")
