"""One experiment is read while the next runs on its ports."""

import asyncio
import json
import shutil
import subprocess
import sys
from contextlib import closing

import pytest
from msgspec.structs import replace

from beamloop.adapters.snapshot import open_cluster
from beamloop.config.file import read_cluster, write_cluster
from beamloop.control.kept_settings import KEPT_FILE
from beamloop.control.store import Store
from beamloop.control.store.etcd.stored import serve_stored
from beamloop.deploy.experiments import keep_cluster_file
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.supervisor import Supervisor
from beamloop.deploy.waking import keepers_of, moved
from beamloop.net.access import host_in
from tests.api.support import read_until
from tests.control.stores import RealStores, needs_etcd, patiently
from tests.releases.test_opening import RELEASES, expected, exported_hits, folder, run  # noqa: F401

pytestmark = pytest.mark.system
before_identities = pytest.mark.parametrize(
    "folder", RELEASES[2:3], ids=lambda path: path.name, indirect=True
)


def while_the_next_runs(cluster_file, check, also=()):
    async def serve():
        async with Supervisor(cluster_file) as supervisor:
            supervisor.start_all([*keepers_of(supervisor.cluster), *also])
            await supervisor.wait_ready()
            await asyncio.to_thread(check)
            assert not supervisor.crashes
            health = await supervisor.health(supervisor.cluster.named("edge0"))
            assert not [alarm for alarm in health.alarms if alarm.startswith("experiment:")]

    asyncio.run(serve())


@before_identities
def test_an_earlier_experiment_is_exported_while_the_next_runs(folder, expected):  # noqa: F811
    def check():
        run(folder, "export", "--experiment", "default")
        assert exported_hits(folder / "export") == expected["hits"]
        assert len(list(folder.glob("export/data-upgraded-*.experiment"))) == 1

    run(folder, "experiment", "new", "next")
    while_the_next_runs(folder / "cluster.toml", check)


@before_identities
def test_one_that_lies_on_several_machines_is_served_from_each(folder, expected):  # noqa: F811
    cluster = read_cluster(folder / "cluster.toml")
    write_cluster(replace(cluster, data="data-b"), folder / "b.toml")
    (laptop := folder / "laptop").mkdir()
    for path in folder.iterdir():
        if path.name not in ("data", "laptop"):
            (shutil.copytree if path.is_dir() else shutil.copy)(path, laptop / path.name)
    write_cluster(replace(cluster, folder="."), laptop / "cluster.toml")

    def check():
        with pytest.raises(AssertionError, match=r"Another experiment is running.*'data-b'.*'data'"):
            run(laptop, "export")
        command = [sys.executable, "-m", "beamloop", "experiment", "serve", "default"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as serving:
            try:
                read_until(serving, "Serving")
                run(laptop, "export")
            finally:
                serving.terminate()
        assert exported_hits(laptop / "export") == expected["hits"]

    while_the_next_runs(folder / "b.toml", check)


@needs_etcd
def test_a_stopped_etcd_member_is_read_alone_on_other_ports(tmp_path):
    stores = RealStores("etcd", tmp_path)

    async def write(store):
        await patiently(lambda: store.commit({}, {"map/head": b"kept"}))
        await stores.all_serving()
        await asyncio.sleep(0.5)

    async def read():
        cluster = moved(stores.cluster, dict(zip(stores.names, free_addresses(), strict=False)))
        host, node = host_in(cluster, "store1"), cluster.named("store1")
        serving = asyncio.create_task(serve_stored(host, cluster, node))
        with closing(Store(host, [node.address], restoring=True)) as store:
            assert await patiently(lambda: store.get("map/head")) == b"kept"
        serving.cancel()

    def files():
        return {path: path.read_bytes() for path in tmp_path.glob("data/store1/**/*") if path.is_file()}

    stores.run(write)
    before = files(), (tmp_path / "data/store1").stat().st_mtime_ns  # The folder may be full or read-only.
    asyncio.run(read())
    assert (files(), (tmp_path / "data/store1").stat().st_mtime_ns) == before


@before_identities
def test_an_export_on_another_machine_has_the_settings_of_the_earlier_team(folder):  # noqa: F811
    def name_proposal(proposal):
        write_cluster(replace(read_cluster(file), metadata={"proposal": proposal}, folder="."), file)

    file = folder / "cluster.toml"
    name_proposal("first team")
    run(folder, "experiment", "new", "next")
    name_proposal("next team")
    laptop = shutil.copytree(folder, folder / "laptop", ignore=shutil.ignore_patterns("data", "laptop"))
    command = [sys.executable, "-m", "beamloop", "experiment", "serve", "default"]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as serving:
        try:
            read_until(serving, "Serving")
            run(laptop, "export", "--experiment", "default")
            (folder / "data" / KEPT_FILE).unlink()
            with pytest.raises(AssertionError, match="The settings of default are not known"):
                run(laptop, "export", "--experiment", "default", "--out", "again")
        finally:
            serving.terminate()
    assert json.loads((laptop / "export/manifest.json").read_text())["metadata"] == {"proposal": "first team"}


@before_identities
def test_a_stopped_cluster_is_exported_without_a_node_whose_folder_is_gone(folder, expected):  # noqa: F811
    shutil.rmtree(folder / "data/edge1")
    with pytest.raises(AssertionError, match="edge1"):
        run(folder, "export")
    run(folder, "export", "--without", "edge1")
    assert exported_hits(folder / "export") == expected["hits"]


@pytest.mark.parametrize("folder", RELEASES[-1:], ids=lambda path: path.name, indirect=True)
def test_a_resumed_experiment_is_exported_on_another_machine_with_its_own_metadata(folder):  # noqa: F811
    async def metadata_seen():
        async with open_cluster(laptop / "cluster.toml", "export") as snapshot:
            return snapshot.is_running, snapshot.cluster.metadata

    def name_proposal(proposal):
        cluster = replace(read_cluster(file), experiment="default", metadata={"proposal": proposal})
        write_cluster(replace(cluster, folder="."), file)

    file, seen = folder / "cluster.toml", []
    name_proposal("first team")
    keep_cluster_file(read_cluster(file))
    run(folder, "experiment", "new", "next")
    name_proposal("next team")
    laptop = shutil.copytree(folder, folder / "laptop", ignore=shutil.ignore_patterns("data", "laptop"))
    agents = read_cluster(file).nodes("agent")
    while_the_next_runs(file, lambda: seen.append(asyncio.run(metadata_seen())), agents)
    assert seen == [(True, {"proposal": "first team"})]
