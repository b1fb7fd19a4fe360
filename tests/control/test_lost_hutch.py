"""A hutch that has lost its records, but has its identity, begins nothing anew. A new experiment needs no link."""

import asyncio
import errno
import fcntl
import os
import shutil
import stat
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from beamloop.adapters.set_apart import other_pasts
from beamloop.adapters.snapshot import Snapshot
from beamloop.archive import node as archive
from beamloop.cli.node import node as node_command
from beamloop.config.file import read_cluster, write_cluster
from beamloop.control import agent_node
from beamloop.control.log import control_log
from beamloop.control.store import open_store
from beamloop.deploy import joining
from beamloop.deploy.joining import found_if_alone
from beamloop.net.access import folder_of, membership_of
from beamloop.net.stamps import DRAWN_SUFFIX, FOUNDED_SUFFIX, STAMP_SUFFIX, stamp_among
from beamloop.sim.seeded.strangers import run_stamped
from beamloop.sim.store import run_store
from beamloop.storage.endorsing import Endorser
from tests.control.bench import Bench
from tests.control.test_one_history import CENTRE, HUTCH, alarms_of, stored_map
from tests.members.test_earlier_experiments import write_whole

EDGES = "edge0", "edge1", "edge2"


class Site(Bench):
    """Its nodes join their experiment as real ones do."""

    def __init__(self):
        super().__init__(archives=2)

    def up(self, *names):
        programs = {"store": run_store, "agent": agent_node.run, "edge": self.edge, "archive": archive.run}
        for node in map(self.cluster.named, names):
            program = partial(run_stamped, self.world, programs[node.role], cluster=self.cluster, node=node)
            self.world.start(node.name, program)

    def arm(self):
        """With a gateway that has been restarted."""
        self.world.kill("instrument")
        self.instrument.restart()
        newest = len(self.instrument.armings) - 1
        self.instrument.series = lambda: type(self.instrument).series(self.instrument)[newest:]
        self.world.start("instrument", self.instrument.serve)
        self.start_lane()

    @property
    def run_given(self):
        return self.instrument.armings[-1].run

    async def epochs(self):
        return (await stored_map(open_store(self.world.host("reader"), self.cluster))).epochs

    async def take_a_run(self, first_start=True):
        self.up(*HUTCH, *CENTRE)
        self.arm()
        await asyncio.sleep(5)
        self.instrument.turn("jet_um", 1.0)
        await asyncio.sleep(5)
        assert self.run_given == 1 if first_start else self.run_given
        return await self.epochs()

    def lose_hutch(self, stamped):
        stamp = stamp_among(self.world.disks["archive0"].files, "archive0") + STAMP_SUFFIX
        for name in CENTRE:
            self.world.kill(name)
        for name in HUTCH:
            self.world.wipe(name)
        for name in stamped:
            self.world.rollback(name, {stamp: b""})
        self.arm()


@pytest.mark.parametrize("back", [CENTRE, CENTRE[:1]], ids=["both archive nodes", "one archive node"])
@pytest.mark.parametrize("stamped", [EDGES, ["agent1"]], ids=["copied to the edge", "left on an agent"])
def test_a_recovery_that_starts_with_the_link_down_waits_for_the_archive(stamped, back):
    site = Site()

    async def story():
        before = await site.take_a_run()
        site.lose_hutch(stamped)
        site.up(*HUTCH)
        await asyncio.sleep(30)
        assert site.run_given is None
        assert "waits for the archive" in str(await alarms_of(site, "agent0"))
        site.up(*back)
        await asyncio.sleep(20)
        assert site.run_given > 1
        assert (await site.epochs())[: len(before) - 1] == before[:-1]
        assert await alarms_of(site, "agent0") == ()

    site.world.run(story())


@pytest.mark.parametrize("restarted", [EDGES[:2], EDGES], ids=["one edge node ran on", "a cold start"])
def test_a_series_needs_the_store_only_after_a_cold_start(restarted):
    site = Site()
    site.instrument.edges = site.cluster.nodes("edge")

    async def story():
        await site.take_a_run()
        for name in *restarted, *(others := [it for it in HUTCH if it not in EDGES]):
            site.world.kill(name)
        site.up(*restarted)
        await asyncio.sleep(2)
        site.arm()
        await asyncio.sleep(10)
        assert (site.run_given is None) == (restarted == EDGES)
        site.up(*others)
        await asyncio.sleep(10)
        assert site.run_given > 1

    site.world.run(story())


OTHER_PAST = pytest.mark.xfail(strict=True, reason="The hutch has gone on, and the map holds only one past.")


async def put_a_backup_back(site, away, is_old=True):
    """An old one has the knob at 1. It then stood at 2, and stands at 3 now."""
    await site.take_a_run()
    backup = {name: site.world.disks[name].snapshot() for name in HUTCH}
    await asyncio.sleep(3)
    site.instrument.turn("jet_um", 2.0)
    await asyncio.sleep(8)
    backup = backup if is_old else {name: site.world.disks[name].snapshot() for name in HUTCH}
    site.lose_hutch([])
    site.instrument.turn("jet_um", 3.0)
    for name, files in backup.items():
        site.world.rollback(name, files)
    site.up(*HUTCH, *(it for it in CENTRE if it not in away))
    await asyncio.sleep(8)
    site.up(*away)
    await asyncio.sleep(15)


@pytest.mark.parametrize("away", [(), pytest.param(CENTRE, marks=OTHER_PAST)], ids=["link up", "link down"])
def test_the_epochs_after_a_backup_come_back_with_the_archive(away):
    site = Site()

    async def story():
        await put_a_backup_back(site, away)
        assert 2.0 in [it.setting.get("jet_um") for it in await site.epochs() if it.kind == "steady"]

    site.world.run(story())


@pytest.mark.parametrize("ending", ["link down", "link down until the stop", "link up", "plain restart"])
def test_an_export_finds_the_epochs_that_a_backup_has_set_apart(ending, monkeypatch):
    site = Site()
    if ending == "link down until the stop":
        monkeypatch.setattr(Endorser, "admitted", lambda *_: asyncio.sleep(1, []))

    async def story():
        await put_a_backup_back(site, CENTRE * (ending != "link up"), is_old=ending != "plain restart")
        today = await stored_map(open_store(host := site.world.host("reader"), site.cluster))
        return today, await other_pasts(Snapshot(host, site.cluster, today, {}), 1.0)

    today, pasts = site.world.run(story())
    apart = [past.map.epochs[number] for past in pasts for number in past.numbers]
    assert [it.setting["jet_um"] for it in apart] == ([1.0, 2.0] if "link down" in ending else [])
    if apart:
        assert apart[0].first_frame == today.final_end(apart[0])


def test_an_export_finds_the_later_epochs_of_a_backup_that_was_put_back_and_never_started(monkeypatch):
    site = Site()
    # Nodes that are only woken to be read take nothing back from the archive.
    monkeypatch.setattr(Endorser, "admitted", lambda *_: asyncio.sleep(1, []))

    async def story():
        await site.take_a_run()
        host = site.world.host("reader")
        then = await stored_map(open_store(host, site.cluster))
        backup = {name: site.world.disks[name].snapshot() for name in EDGES}
        site.instrument.turn("jet_um", 2.0)
        await asyncio.sleep(8)
        site.lose_hutch([])
        for name, files in backup.items():
            site.world.rollback(name, files)
        site.up(*EDGES, *CENTRE)
        await asyncio.sleep(3)
        snapshot = Snapshot(host, site.cluster, then, {}, may_be_backup=True)
        assert snapshot.may_have_other_pasts
        return await other_pasts(snapshot, 5.0)

    (past,) = site.world.run(story())
    assert 2.0 in [past.map.epochs[number].setting["jet_um"] for number in past.numbers]


def test_an_old_store_among_empty_edge_nodes_uses_no_run_again():
    site = Site()

    async def story():
        await site.take_a_run()
        backup = site.world.disks["store0"].snapshot()
        site.arm()
        await asyncio.sleep(5)
        assert site.run_given == 2
        site.lose_hutch(EDGES)
        site.world.rollback("store0", backup)
        site.up(*HUTCH)
        await asyncio.sleep(15)
        assert site.run_given > 2

    site.world.run(story())


@pytest.mark.parametrize("false_start", [False, True])
def test_a_new_experiment_starts_with_the_link_down(false_start):
    site = Site()

    async def story():
        if false_start:
            site.up("store0", *EDGES)
            await asyncio.sleep(5)
            for name in "store0", *EDGES:
                site.world.power_loss(name)
        site.up(*HUTCH)
        site.arm()
        await asyncio.sleep(6)
        # After a false start, the folders are those of a backup from before the first agent.
        assert site.run_given > 1 if false_start else site.run_given == 1

    site.world.run(story())


def test_a_backup_from_before_the_first_agent_uses_no_run_again():
    site = Site()

    async def story():
        site.up("store0", *EDGES)
        await asyncio.sleep(5)
        backup = {name: site.world.disks[name].snapshot() for name in ("store0", *EDGES)}
        for name in backup:
            site.world.kill(name)
        await site.take_a_run(first_start=False)
        used = site.run_given
        site.lose_hutch([])
        for name, files in backup.items():
            site.world.rollback(name, files)
        site.up(*HUTCH)
        await asyncio.sleep(15)
        assert site.run_given > used

    site.world.run(story())


@pytest.mark.parametrize("put_back", [True, False])
def test_a_backup_from_before_the_first_edge_node_uses_no_run_again(tmp_path, monkeypatch, put_back):
    site = Site()
    nodes = tuple(replace(it, machine="one") for it in site.cluster.node)
    cluster = replace(site.cluster, node=nodes, folder=str(tmp_path / "hutch"))

    async def story():
        monkeypatch.setattr(joining, "time", SimpleNamespace(time=site.world.host("clock").unix_time))
        found_if_alone(cluster, cluster.named("store0"))
        backup = replace(cluster, folder=str(shutil.copytree(tmp_path / "hutch", tmp_path / "backup")))
        await site.take_a_run()
        identity = stamp_among(site.world.disks["edge0"].files, "edge0")
        site.lose_hutch(["store0"])
        found_if_alone(started := backup if put_back else cluster, cluster.named("edge0"))
        [founded] = folder_of(started, "edge0").glob(f"*{FOUNDED_SUFFIX}")
        site.world.rollback("edge0", {identity + FOUNDED_SUFFIX: founded.read_bytes()})
        site.up(*HUTCH)
        await asyncio.sleep(15)
        return site.run_given

    run = site.world.run(story())
    assert run > 1 if put_back else run == 1


def test_an_earlier_releases_backup_from_before_the_first_edge_node_uses_no_run_again(tmp_path):
    site = Site()
    nodes = tuple(replace(it, machine="one") for it in site.cluster.node)
    cluster = replace(site.cluster, node=nodes, folder=str(tmp_path / "hutch"))
    found_if_alone(cluster, cluster.named("store0"))
    newer_files = shutil.ignore_patterns(f"*{DRAWN_SUFFIX}")
    copy = shutil.copytree(tmp_path / "hutch", tmp_path / "backup", ignore=newer_files)

    async def story():
        await site.take_a_run()
        identity = stamp_among(site.world.disks["edge0"].files, "edge0")
        site.lose_hutch(["store0"])
        found_if_alone(backup := replace(cluster, folder=str(copy)), cluster.named("edge0"))
        [founded] = folder_of(backup, "edge0").glob(f"*{FOUNDED_SUFFIX}")
        site.world.rollback("edge0", {identity + FOUNDED_SUFFIX: founded.read_bytes()})
        site.up(*HUTCH)
        await asyncio.sleep(15)
        return site.run_given

    assert site.world.run(story()) != 1


def test_whoever_founds_a_hutch_of_one_machine_says_so_in_the_first_edge_nodes_folder(tmp_path):
    cluster = Site().cluster
    nodes = tuple(replace(it, machine="one") for it in cluster.node)
    cluster = replace(cluster, node=nodes, folder=str(tmp_path))
    found_if_alone(cluster, cluster.named("agent0"))
    mark = membership_of(cluster, "edge0").experiment + FOUNDED_SUFFIX
    assert list(tmp_path.glob(f"*/*/*{FOUNDED_SUFFIX}")) == [folder_of(cluster, "edge0") / mark]


def test_a_hutch_is_founded_on_a_file_system_that_locks_as_nfs_does(tmp_path, monkeypatch):
    def flock(file, operation, real=fcntl.flock):
        is_file = stat.S_ISREG(os.fstat(file if isinstance(file, int) else file.fileno()).st_mode)
        read_only = fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        if is_file and read_only and operation & fcntl.LOCK_EX:
            raise OSError(errno.EBADF, "Bad file descriptor")
        real(file, operation)

    monkeypatch.setattr(fcntl, "flock", flock)
    cluster = Site().cluster
    nodes = tuple(replace(it, machine="one") for it in cluster.node)
    cluster = replace(cluster, node=nodes, folder=str(tmp_path / "hutch"))
    found_if_alone(cluster, cluster.named("store0"))
    backup = replace(cluster, folder=str(shutil.copytree(tmp_path / "hutch", tmp_path / "backup")))
    for started in cluster, backup:
        found_if_alone(started, cluster.named("edge0"))
        [founded] = folder_of(started, "edge0").glob(f"*{FOUNDED_SUFFIX}")
        assert bool(founded.read_bytes()) == (started is backup)


def test_a_backup_is_not_opened_before_the_agent_has_read_what_a_late_edge_node_got_back(monkeypatch):
    site, follow = Site(), control_log.follow

    async def slowly(host, node, *arguments):
        await asyncio.sleep(0.1 * (node.name == "edge0"))
        async for delivery in follow(host, node, *arguments):
            yield delivery

    async def story():
        await site.take_a_run()
        backup = {name: site.world.disks[name].snapshot() for name in HUTCH}
        site.arm()
        await asyncio.sleep(5)
        before = await site.epochs()
        for name in HUTCH:
            site.world.kill(name)
            site.world.rollback(name, backup[name])
        site.arm()
        # So the archive gives all to edge0, and no second copy is made.
        site.world.partition(EDGES[1:], ["edge0", *CENTRE])
        monkeypatch.setattr(control_log, "follow", slowly)
        site.up(*(name for name in HUTCH if name != "edge0"))
        await asyncio.sleep(1.5)
        site.up("edge0")
        await asyncio.sleep(15)
        assert site.run_given > 2
        assert (await site.epochs())[: len(before) - 1] == before[:-1]

    site.world.run(story())


@pytest.mark.parametrize("log_only", [False, True])
def test_a_node_that_is_only_woken_for_reading_founds_no_experiment(tmp_path, monkeypatch, log_only):
    write_whole(Site().cluster, path := tmp_path / "cluster.toml")
    cluster = read_cluster(path)
    write_cluster(replace(cluster, node=tuple(replace(it, machine="one") for it in cluster.node)), path)
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: None)
    node_command("store", path, log_only=log_only)
    assert bool(list(tmp_path.rglob(f"*{FOUNDED_SUFFIX}"))) != log_only
