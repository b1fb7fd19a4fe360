import asyncio
import os
import shutil
import signal
import socket
import subprocess
import sys

import pytest

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import GATEWAY, Supervisor
from beamloop.errors import BeamloopError, InputError
from beamloop.model.addresses import split_address
from beamloop.net.health import Health


@pytest.fixture
def cluster_file(tmp_path):
    addresses = free_addresses()
    cluster = Cluster(
        DetectorConfig("detector.geom", 100.0),
        InstrumentConfig(next(addresses)),
        IndexingConfig("protein.cell"),
        local_nodes({}, addresses),
    )
    write_cluster(cluster, tmp_path / "cluster.toml")
    return tmp_path / "cluster.toml"


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("rate_hz", "rate", "unknown field `rate`"),
        ('"edge1"', '"edge0"', "2 nodes are called edge0"),
        ('"edge1"', '"../edge1"', "cannot name a node"),
        ('role = "agent"', 'role = "worker"', 'role = "agent"'),
        ('address = "127.0.0.1:', 'address = "127.0.0.1;', "is not an address"),
        ("[detector]", "[detector", "line"),
        ("rate_hz = ", "rate_hz = -", "rate_hz"),
        ("[detector]", "[detector]\nresend_window_s = nan", "resend_window_s"),
        ('"edge1"', '"edge1", disk_gib = 0', "disk_gib"),
        ("[instrument]", '[instrument]\nstandby_counters = ["no port"]', "is not an address"),
    ],
)
def test_a_mistake_in_the_cluster_file_is_named(cluster_file, old, new, cause):
    cluster_file.write_text(cluster_file.read_text().replace(old, new))
    with pytest.raises(InputError, match=cause):
        read_cluster(cluster_file)


def test_paths_start_from_the_cluster_file_however_it_was_saved(cluster_file):
    clean = read_cluster(cluster_file)
    cluster_file.write_bytes(b"\xef\xbb\xbf" + cluster_file.read_bytes().replace(b"\n", b"\r\n"))
    assert read_cluster(cluster_file) == clean
    assert clean.path("detector.geom") == cluster_file.parent / "detector.geom"


@pytest.mark.system
def test_a_killed_node_is_started_again_and_none_is_left_behind(cluster_file):
    async def story():
        async with Supervisor(cluster_file) as supervisor:
            supervisor.start_all(supervisor.cluster.nodes("store"))
            await supervisor.wait_ready()
            first = supervisor.processes["store0"].pid
            supervisor.signal("store0", signal.SIGKILL)
            while supervisor.processes["store0"].pid == first:
                await asyncio.sleep(0.05)
            await supervisor.wait_ready()
            twin = subprocess.run(
                [sys.executable, "-m", "beamloop", "node", "store", cluster_file],
                capture_output=True,
                text=True,
            )
            assert (twin.returncode, "running already" in twin.stderr) == (1, True)
            return supervisor.processes["store0"].pid

    with pytest.raises(ProcessLookupError):
        os.kill(asyncio.run(story()), 0)


@pytest.mark.system
def test_a_port_in_use_stops_the_start_with_its_name(cluster_file):
    async def story():
        async with Supervisor(cluster_file) as supervisor:
            supervisor.start_all([store])
            await supervisor.wait_ready()

    store = read_cluster(cluster_file).named("store0")
    with socket.create_server(split_address(store.address)), pytest.raises(BeamloopError, match="is in use"):
        asyncio.run(story())


@pytest.mark.system
def test_a_node_whose_disk_is_gone_is_waited_for_while_the_others_run(cluster_file, caplog):
    async def story():
        async with Supervisor(cluster_file) as supervisor:
            store, ledger = map(supervisor.cluster.named, ("store0", "ledger0"))
            (folder := supervisor.cluster.experiment_folder / "ledger0").symlink_to("unmounted/ledger0")
            supervisor.start_all([store, ledger])
            starting = asyncio.create_task(supervisor.wait_ready(outlast_disks=True))
            async with asyncio.timeout(120):
                while len(supervisor.crashes) < 2 or not await supervisor.health(store):
                    await asyncio.sleep(0.1)
            assert not starting.done() and f"Cannot use the folder {folder}" in caplog.text
            starting.cancel()

    read_cluster(cluster_file).experiment_folder.mkdir(exist_ok=True)
    asyncio.run(story())


@pytest.mark.system
@pytest.mark.parametrize("name", [GATEWAY, "edge0"])
def test_a_gateway_or_a_node_that_has_run_ends_only_itself_while_another_is_awaited(cluster_file, name):
    async def story():
        async with Supervisor(cluster_file) as supervisor:
            supervisor.health = lambda node: asyncio.sleep(0, Health(ready=node.name == "edge0"))
            supervisor.start("store0", ["sleep", "600"])
            supervisor.start(name, ["sh", "-c", f"until [ -e {fail} ]; do sleep 0.05; done; exit 1"])
            rounds = []
            starting = asyncio.create_task(supervisor.wait_ready(progress=rounds.append))
            while len(supervisor.crashes) < 2 and not starting.done():
                if len(rounds) > 1:
                    fail.touch()
                await asyncio.sleep(0.05)
            assert starting.cancel(), starting.exception()

    fail = cluster_file.with_name("fail")
    asyncio.run(story())


@pytest.mark.system
def test_what_a_process_prints_is_in_its_log_while_it_runs(cluster_file, monkeypatch):
    async def story():
        async with Supervisor(cluster_file) as supervisor, asyncio.timeout(60):
            supervisor.start(
                "mine", [sys.executable, "-c", "print('connecting'); import time; time.sleep(600)"]
            )
            while not (said := supervisor.log_of("mine").read_text()):
                await asyncio.sleep(0.05)
        return said

    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    assert asyncio.run(story()).startswith("connecting")


@pytest.mark.system
@pytest.mark.parametrize("can_be_made", [True, False])
def test_a_process_is_started_again_though_the_folder_of_logs_was_removed(cluster_file, can_be_made):
    async def story():
        async with Supervisor(cluster_file) as supervisor, asyncio.timeout(60):
            supervisor.start("mine", ["sleep", "600"])
            first = supervisor.processes["mine"]
            shutil.rmtree(supervisor.logs)
            if not can_be_made:
                supervisor.logs.touch()
            first.kill()
            while supervisor.processes["mine"] is first:
                await asyncio.sleep(0.05)
            assert supervisor.log_of("mine").exists() == can_be_made

    asyncio.run(story())


SUPERVISING = """
import asyncio, pathlib, sys
from beamloop.deploy.process import run_process
from beamloop.deploy.supervisor import Supervisor

async def busy():
    print("busy", flush=True)
    await asyncio.to_thread(__import__("time").sleep, 60)

async def supervise():
    async with Supervisor(pathlib.Path(sys.argv[1])) as supervisor:
        supervisor.start("busy", [sys.executable, __file__])
        while "busy" not in supervisor.log_of("busy").read_text():
            await asyncio.sleep(0.05)
        print("started", flush=True)
        await asyncio.Future()

run_process("test", supervise if sys.argv[1:] else busy)
"""


@pytest.mark.system
def test_a_supervisor_outlasts_a_node_that_is_slow_to_stop(cluster_file):
    (script := cluster_file.with_name("supervising.py")).write_text(SUPERVISING)
    with subprocess.Popen([sys.executable, script, cluster_file], stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"started\n"
        process.terminate()
        assert process.wait(30) == 0


def test_the_alarms_of_a_node_that_is_starting_are_told_once_and_not_as_the_cause(
    cluster_file, caplog, monkeypatch
):
    answers = iter([*[Health(ready=False, alarms=("one disk: Move it.",))] * 3, Health()])

    async def health(_):
        return next(answers)

    async def story():
        supervisor = Supervisor(cluster_file)
        supervisor.processes["edge0"], supervisor.health = None, health
        await supervisor.wait_ready()

    monkeypatch.setattr("beamloop.deploy.supervisor._EXPLAIN_EVERY_S", 0.0)
    asyncio.run(story())
    assert caplog.messages == ["edge0 is still starting. Its alarms: one disk: Move it."]
