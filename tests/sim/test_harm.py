import asyncio
import errno
import itertools
from pathlib import Path
from random import Random

import pytest

from beamloop.errors import InputError
from beamloop.sim.drill.machines import Placement
from beamloop.sim.launch import Conditions
from beamloop.sim.launch.disk import FaultyDisk, lose_power
from beamloop.sim.launch.harm import Harm
from beamloop.sim.scenario import Fault, parse_scenario, read_scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import rig_for
from beamloop.sim.virtual import World
from beamloop.storage.segment import SEGMENT_SUFFIX


def addresses():
    return (f"127.0.0.1:{2 * number}" for number in itertools.count(1))


@pytest.mark.parametrize("torn_tail", [False, True])
def test_power_loss_drops_what_was_not_synced_and_nothing_else(tmp_path, torn_tail):
    folder, journal = tmp_path / "disk", tmp_path / "journal"
    disk = FaultyDisk(folder, journal, Conditions)
    disk.append("log", b"s" * 100)
    disk.sync("log")
    disk.append("log", b"u" * 1000)
    disk.append("new", b"u" * 1000)
    disk.replace("whole", b"w" * 10)
    dropped = lose_power(folder, journal, torn_tail, Random(1))
    sizes = {path.name: path.stat().st_size for path in folder.iterdir()}
    assert sum(sizes.values()) + dropped == 2110 and sizes["whole"] == 10
    assert 100 < sizes["log"] < 1100 if torn_tail else sizes == {"log": 100, "whole": 10}


def test_a_torn_power_loss_leaves_holes_in_what_was_not_synced(tmp_path):
    folder, journal = tmp_path / "disk", tmp_path / "journal"
    disk = FaultyDisk(folder, journal, Conditions)
    disk.append("log", b"s" * 100)
    disk.sync("log")
    disk.append("log", b"u" * 1_000_000)
    lose_power(folder, journal, True, Random(1))
    data = (folder / "log").read_bytes()
    assert data[:100] == b"s" * 100 and b"\0u" in data


def test_a_failing_disk_fails_syncs_and_a_full_one_only_writes(tmp_path):
    conditions = [Conditions()]
    disk = FaultyDisk(tmp_path / "disk", tmp_path / "journal", lambda: conditions[-1])
    disk.append("log", b"x")
    conditions.append(Conditions(disk_full=True))
    disk.sync("log")
    with pytest.raises(OSError, match=str(errno.ENOSPC)):
        disk.append("log", b"x")
    conditions.append(Conditions(disk_error=True))
    with pytest.raises(OSError, match=str(errno.EIO)):
        disk.sync("log")


@pytest.fixture
def rig(tmp_path):
    """One that starts no process, and lists the names that it would have started."""
    scenario, free = parse_scenario("link.mbit_s = 100"), addresses()
    cluster_file = write_site(tmp_path, Secrets(scenario), scenario_nodes(scenario, free), next(free))
    rig = rig_for(cluster_file, free, emulate_link=True)
    rig.folder.mkdir(parents=True)
    rig.started = []
    rig.start = rig.started.append
    return rig


def test_overlapping_faults_each_last_their_own_time(rig):
    harm, seen = Harm(rig, Random(0)), []

    async def watch():
        for _ in range(4):
            await asyncio.sleep(0.9)
            cut = rig.conditions["edge1"]
            seen.append((rig.link.mbit_s, rig.link.down, cut.cut_in, cut.cut_out, list(rig.started)))

    async def story():
        await asyncio.gather(
            harm.inflict(Fault(for_s=1, kind="link_rate", factor=0.25), "link"),
            harm.inflict(Fault(for_s=2, kind="link_down"), "link"),
            harm.inflict(Fault(for_s=1, kind="partition", one_way="outbound"), "edge1"),
            harm.inflict(Fault(for_s=1, kind="kill"), "edge0"),
            harm.inflict(Fault(for_s=3, kind="restart"), "edge0"),
            watch(),
        )

    World().run(story())
    assert seen == [
        (25, True, False, True, []),
        (100, True, False, False, []),
        (100, False, False, False, []),
        (100, False, False, False, ["edge0"]),
    ]


def test_rollback_restores_the_old_disk_and_corrupt_flips_bits(rig):
    harm, folder = Harm(rig, Random(0)), rig.folder.parent / "edge0"
    folder.mkdir()
    segment, note = folder / f"a{SEGMENT_SUFFIX}", folder / "note"
    segment.write_bytes(bytes(1000))
    note.write_bytes(bytes(10))

    async def roll_back():
        old_disk = await harm.copy_disk("edge0", "old")
        with segment.open("ab") as file:
            file.write(b"later")
        note.write_text("later")
        (folder / "extra").touch()
        await harm.inflict(Fault(for_s=0, kind="rollback"), "edge0", old_disk)

    asyncio.run(roll_back())
    assert {path: path.read_bytes() for path in folder.iterdir()} == {segment: bytes(1000), note: bytes(10)}
    asyncio.run(harm.inflict(Fault(kind="corrupt", flips=7), "edge0"))
    assert int.from_bytes(segment.read_bytes() + note.read_bytes()).bit_count() == 7


def test_roles_are_dealt_out_over_their_machines():
    placement = Placement(["drill=d", "control=c[1-3]", "edge=e1,e2", "archive=a"])
    nodes = placement.place(scenario_nodes(parse_scenario("nodes.edge = 3"), addresses(), "etcd"), 9000)
    machines = {node.name: node.machine for node in nodes}
    wanted = {"store2": "c3", "ledger1": "c2", "edge1": "e2", "edge2": "e1", "archive1": "a", "worker0": "d"}
    assert wanted.items() <= machines.items()
    assert all(node.address.startswith(f"{node.machine}:9") for node in nodes if node.role != "worker")
    with pytest.raises(InputError, match="c1, c2, c3"):
        placement.check("c4")
    with pytest.raises(InputError, match="--on drill="):
        Placement(["edge=e1"])


@pytest.mark.parametrize(
    "path", sorted(Path(__file__).parents[2].glob("scenarios/*.toml")), ids=lambda p: p.stem
)
def test_each_drill_that_ships_can_be_read(path):
    assert read_scenario(path).name == path.stem
