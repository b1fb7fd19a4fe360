"""A hutch whose folders are copies may be a backup that was put back, so it begins no second past."""

import asyncio
import shutil
import subprocess

import pytest
import uvloop

from beamloop.control.lease import holder_in
from beamloop.control.log.origin import NOTE_FILE, FolderOrigin
from beamloop.control.store import open_store
from beamloop.net.real import RealHost
from beamloop.sim.virtual.world import VirtualHost
from tests.control.test_forgotten_runs import backup_of
from tests.control.test_lost_hutch import EDGES, Site
from tests.control.test_one_history import CENTRE, HUTCH, alarms_of


def start_with_the_link_down(site, copies):
    """The whole hutch restarts. `copies` has the files that are copied into some of its folders before."""
    for name in *HUTCH, *CENTRE:
        site.world.power_loss(name)
    for name, files in copies.items():
        site.world.disks[name].copy_files(files)
    site.arm()
    site.up(*HUTCH)


async def term_of(site):
    return holder_in(await open_store(site.world.host("reader"), site.cluster).get("lease/agent")).term


@pytest.mark.parametrize("back", [CENTRE, CENTRE[:1]], ids=["both archive nodes", "one archive node"])
@pytest.mark.parametrize("empty", [None, "edge1"])
def test_a_backup_waits_for_the_archive_and_gets_the_later_epochs(back, empty):
    site = Site()

    async def story():
        await site.take_a_run()
        backup = backup_of(site) | ({empty: {}} if empty else {})
        site.instrument.turn("jet_um", 2.0)
        await asyncio.sleep(8)
        before = await site.epochs()
        start_with_the_link_down(site, backup)
        await asyncio.sleep(15)
        start_with_the_link_down(site, {})  # A second start does not make the copies pass for originals.
        await asyncio.sleep(15)
        assert site.run_given is None
        assert "folders are copies" in str(await alarms_of(site, "agent0"))
        site.up(*back)
        await asyncio.sleep(20)
        assert site.run_given > 1
        epochs = await site.epochs()
        assert epochs[: len(before) - 1] == before[:-1]
        assert 2.0 in [epoch.setting.get("jet_um") for epoch in epochs if epoch.run == 1]
        assert await alarms_of(site, "agent0") == ()

    site.world.run(story())


def test_a_backup_that_is_put_back_with_its_clock_uses_no_run_again(monkeypatch):
    site, unix_time = Site(), VirtualHost.unix_time

    async def story():
        await site.take_a_run()
        backup = backup_of(site)
        for _ in range(90):
            site.instrument.restart()
            await asyncio.sleep(0.2)
        used = site.run_given
        await asyncio.sleep(3)
        monkeypatch.setattr(VirtualHost, "unix_time", lambda host: unix_time(host) - 21)
        start_with_the_link_down(site, backup)
        await asyncio.sleep(10)
        site.up(*CENTRE)
        await asyncio.sleep(20)
        assert site.run_given > used

    site.world.run(story())


def test_a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again(monkeypatch):
    site, unix_time = Site(), VirtualHost.unix_time

    async def story():
        await site.take_a_run()
        monkeypatch.setattr(VirtualHost, "unix_time", lambda host: unix_time(host) + 100 * 86_400)
        backup = backup_of(site)
        for _ in range(3):
            start_with_the_link_down(site, {})
            site.up(*CENTRE)
            await asyncio.sleep(15)
        forgotten = await term_of(site)
        start_with_the_link_down(site, backup)
        await asyncio.sleep(10)
        site.up(*CENTRE)
        await asyncio.sleep(20)
        assert await term_of(site) > forgotten

    site.world.run(story())


@pytest.mark.parametrize("copied", [[], ["store0", "agent0", "edge0"], ["edge0", "edge1"]], ids=str)
def test_a_hutch_with_one_original_edge_folder_starts_with_the_link_down(copied):
    site = Site()

    async def story():
        await site.take_a_run()
        start_with_the_link_down(site, {name: site.world.disks[name].snapshot() for name in copied})
        await asyncio.sleep(10)
        assert site.run_given

    site.world.run(story())


def test_folders_that_were_moved_one_by_one_under_beam_start_with_the_link_down():
    site = Site()

    async def story():
        await site.take_a_run()
        for name in EDGES:
            site.world.kill(name)
            (disk := site.world.disks[name]).copy_files(disk.snapshot())
            site.up(name)
            await asyncio.sleep(3)
        start_with_the_link_down(site, {})
        await asyncio.sleep(10)
        assert site.run_given

    site.world.run(story())


def test_folders_that_were_moved_together_start_with_the_link_down_once_their_notes_are_deleted():
    site = Site()

    async def story():
        await site.take_a_run()
        moved = backup_of(site)
        for name in EDGES:
            del moved[name][NOTE_FILE]
        start_with_the_link_down(site, moved)
        await asyncio.sleep(10)
        assert site.run_given

    site.world.run(story())


async def found_in(folder):
    await (found := FolderOrigin(RealHost("edge0", folder))).load()
    return found


async def run_in(folder):
    """As a node does in a few seconds."""
    (await found_in(folder)).mark()
    await asyncio.sleep(0.02)  # A file system's clock may tick only every 10 ms.


@pytest.mark.parametrize(
    ("command", "is_copy"),
    [
        ("true", False),
        ("mv edge0 renamed && mv renamed edge0", False),
        ("rm -r edge0 && cp -a backup edge0", True),
        ("rm -r edge0 && mv backup edge0", True),
        ("cp -a backup/. edge0", True),
        ("rm edge0/origin", None),
        ("cp -al edge0 links", False),
        ("chmod -R g+w edge0", False),
        ("cp -al edge0 links && rm -r edge0 && mv links edge0", True),
        ("cp -al edge0 links && rm -r edge0/* && mv links/* edge0", True),
    ],
)
def test_a_real_folder_is_told_from_its_copy(tmp_path, command, is_copy):
    folder = tmp_path / "edge0"

    async def story():
        await run_in(folder)
        shutil.copytree(folder, tmp_path / "backup")
        await run_in(folder)
        await asyncio.to_thread(subprocess.run, command, shell=True, cwd=tmp_path, check=True)
        return (await found_in(folder)).is_copy

    assert uvloop.run(story()) is is_copy
