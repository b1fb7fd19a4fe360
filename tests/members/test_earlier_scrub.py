"""Damage to one copy of an earlier experiment, while the next one runs."""

import asyncio
import fcntl
import os

import pytest

from beamloop.storage.offline import read_folder, segment_names
from tests.archive.test_trimming import health_of
from tests.members.test_changes import node_of
from tests.members.test_earlier_experiments import SecondBeamTime
from tests.members.test_earlier_repair import gauges, repaired


def largest_segment(site, name):
    folder = site.folder(name)
    return max((folder / it for it in segment_names(folder)), key=lambda it: it.stat().st_size)


def spoil(path, share):
    """Returns what the file then holds."""
    data = bytearray(path.read_bytes())
    first, count = len(data) // 4, max(int(len(data) * share), 1)
    data[first : first + count] = bytes(it ^ 0xFF for it in data[first : first + count])
    path.write_bytes(data)
    return bytes(data)


async def alarms(site, name):
    return " ".join((await health_of(site, node_of(name))).alarms)


@pytest.mark.parametrize("role", ["edge", "archive"])
@pytest.mark.parametrize("damage", ["one byte", "beyond parity", "deleted"])
def test_damage_to_one_copy_of_an_earlier_experiment_is_mended(tmp_path, monkeypatch, role, damage):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=2), [f"{role}0", f"{role}1"]

    async def story():
        await site.start()
        await asyncio.sleep(30)
        path = largest_segment(site, names[0])
        path.unlink() if damage == "deleted" else spoil(path, 0.5 * (damage == "beyond parity"))
        assert site.copies_of_the_first(*names) == 1 + (damage == "one byte")
        await asyncio.sleep(90)
        await repaired(site, names)
        assert not path.exists() and "earlier" not in await alarms(site, names[0])

    site.world.run(story())
    assert site.copies_of_the_first(*names) == 2


def test_a_damaged_last_copy_is_reported_and_left_as_it_is(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=2)

    async def story():
        await site.start()
        await asyncio.sleep(30)
        site.world.kill("edge1")
        spoilt = spoil(path := largest_segment(site, "edge0"), 0.5)
        await asyncio.sleep(90)
        assert path.read_bytes() == spoilt and "first are damaged" in await alarms(site, "edge0")
        site.world.start("edge1")
        await asyncio.sleep(60)
        assert not path.exists()

    site.world.run(story())
    assert site.copies_of_the_first("edge0", "edge1") == 2


def test_a_served_experiment_gets_its_second_copy_back_but_loses_no_file(tmp_path, monkeypatch):
    site, names = SecondBeamTime(tmp_path, monkeypatch, edges=2), ["edge0", "edge1"]

    async def story():
        await site.start()
        await asyncio.sleep(30)
        fcntl.flock(served := os.open(site.folder("edge0"), os.O_RDONLY), fcntl.LOCK_EX)
        spoil(path := largest_segment(site, "edge0"), 0.5)
        await asyncio.sleep(90)
        assert path.exists() and site.copies_of_the_first(*names) == 2 and await gauges(site, names) == [0, 0]
        os.close(served)
        await asyncio.sleep(60)
        assert not path.exists()

    site.world.run(story())
    assert site.copies_of_the_first(*names) == 2


def test_sound_files_are_left_alone_and_lost_parity_is_made_again(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=2, disk_gib=0.0005)
    folder = site.folder("edge0")
    before, stored = segment_names(folder), [it.id for it in read_folder(folder)]
    (parity := min(folder.glob("*.parity"))).unlink()

    async def story():
        await site.start()
        await asyncio.sleep(60)

    site.world.run(story())
    assert parity.exists() and segment_names(folder) == before
    assert [it.id for it in read_folder(folder)] == stored
