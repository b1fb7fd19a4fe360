"""`init` and `up` with edge nodes whose folders lie on one disk."""

import asyncio
import errno
import sys
import threading
from contextlib import nullcontext
from pathlib import Path

import pytest
from msgspec.structs import replace

from beamloop.cli.init import init
from beamloop.cli.up import up
from beamloop.config.cluster import Node
from beamloop.config.file import read_cluster, write_cluster
from beamloop.deploy import edge_disks
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.net.disk import FolderDisk
from beamloop.net.health import Health, answer_health
from beamloop.net.stamps import STAMP_SUFFIX
from beamloop.science.geometry import tiled_geometry
from tests.storage.site import cluster_of

HERE, ELSEWHERE = "127.0.0.1", "192.0.2.1"  # Nothing is sent to either.


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Runs `init` with these machines, and returns what runs `up` as far as the start of the nodes."""
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: None)
    monkeypatch.setattr("beamloop.deploy.members.ask_health", lambda *_: asyncio.sleep(0))  # Nobody answers.

    def start(**machines):
        init(tmp_path, **machines)
        (tmp_path / "detector.geom").write_text(tiled_geometry((64, 64), 0.2, 100.0, 12000.0).text())
        return lambda: up(tmp_path / "cluster.toml", machine=HERE)

    return start


@pytest.mark.parametrize(("edge", "is_said"), [(None, True), ([HERE], True), ([HERE, ELSEWHERE], False)])
def test_init_says_when_both_copies_will_lie_on_one_disk(tmp_path, capsys, edge, is_said):
    init(tmp_path, edge=edge)
    assert ("both copies of every frame will lie on one disk" in capsys.readouterr().out) == is_said


@pytest.mark.parametrize("role", ["control", "centre"])
def test_a_cluster_of_several_machines_begins_no_experiment_on_one_disk(start, tmp_path, role):
    with pytest.raises(InputError, match=f"one disk.*Make {tmp_path}/data/edge1 a symbolic link"):
        start(edge=[HERE], **{role: [ELSEWHERE]})()


@pytest.mark.parametrize(
    "machines", [{}, {"edge": [HERE], "centre": ["127.0.0.2"]}, {"edge": [HERE, ELSEWHERE]}]
)
def test_a_cluster_of_one_machine_starts_and_so_do_edge_nodes_on_two(start, machines):
    assert start(**machines)() is None


def test_an_experiment_that_has_begun_on_one_disk_starts_again_but_the_next_does_not(start, tmp_path):
    run_up = start(edge=[HERE], centre=[ELSEWHERE])
    FolderDisk(tmp_path / "data/edge0").replace(f"data-1{STAMP_SUFFIX}")
    run_up()
    write_cluster(replace(read_cluster(path := tmp_path / "cluster.toml"), experiment="next"), path)
    with pytest.raises(InputError, match="experiments/next/edge1"):
        run_up()


@pytest.mark.parametrize("role", ["store", "agent"])
@pytest.mark.parametrize(("store_runs", "starts"), [("default", True), ("earlier", False)])
def test_an_edge_machine_with_a_new_disk_rejoins_only_an_experiment_that_has_begun(
    tmp_path, monkeypatch, store_runs, starts, role
):
    monkeypatch.setattr(edge_disks, "is_own", lambda _: False)
    addresses = free_addresses()
    edges = [Node(name, "edge", next(addresses), machine="e") for name in ("edge0", "edge1")]
    store = Node("store0", role, next(addresses), machine="c")
    cluster = replace(cluster_of([]), node=(*edges, store), folder=str(tmp_path / "e"))
    on_the_other_machine = replace(cluster, folder=str(tmp_path / "c"), experiment=store_runs)

    async def check_beside_a_running_store():
        host, router = host_in(on_the_other_machine, store.name), Router()
        host.membership.enter(f"{store_runs}-1")
        answer_health(router, Health)
        async with host.listen(store.health_address, router):
            await asyncio.to_thread(edge_disks.check_edge_disks, cluster, edges)

    with nullcontext() if starts else pytest.raises(InputError, match="one disk"):
        asyncio.run(check_beside_a_running_store())


@pytest.mark.parametrize(
    ("first", "second", "starts"),
    [
        ("1@sda", "2@sdb", True),
        ("1@sda", "2@sda", False),
        ("1@behind the hypervisor+vda", "2@behind the hypervisor+vdb", True),
        ("1@behind the hypervisor+vda", "2@behind the hypervisor+vda", False),
    ],
)
def test_a_link_to_another_disk_lets_it_begin(start, tmp_path, monkeypatch, first, second, starts):
    run_up = start(edge=[HERE], centre=[ELSEWHERE])
    (other := tmp_path / "other").mkdir()
    (tmp_path / "data").mkdir()
    (tmp_path / "data/edge1").symlink_to(other)
    monkeypatch.setattr(edge_disks, "device_of", lambda folder: second if folder == other else first)
    if starts:
        run_up()
    else:
        with pytest.raises(InputError, match="one disk"):
            run_up()


@pytest.mark.parametrize("fault", ["fails", "hangs"])
@pytest.mark.parametrize("call", ["os.stat", "os.listdir", "os.fdatasync", "io.open"])
def test_a_bad_edge_disk_does_not_keep_up_from_starting_the_nodes(start, tmp_path, monkeypatch, fault, call):
    run, disk, over = start(), tmp_path / "data/edge0", threading.Event()
    disk.mkdir(parents=True)
    module, name = call.split(".")
    sound = getattr(sys.modules[module], name)

    def faulty(path, *arguments, **keywords):
        if str(Path(f"/proc/self/fd/{path.fileno()}").readlink() if name == "fdatasync" else path).startswith(
            str(disk)
        ):
            assert fault == "fails" or over.wait(60), "`up` has waited for the disk"
            raise OSError(errno.EIO, "Input/output error")
        return sound(path, *arguments, **keywords)

    started = []
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: started.append(True))
    monkeypatch.setattr("beamloop.net.hanging_disks.PATIENCE_S", 0.1)
    monkeypatch.setattr(call, faulty)
    try:
        run()
    finally:
        over.set()
    assert started
