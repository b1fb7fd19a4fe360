"""A stopped experiment's store has lost its disks, or its machine. On real processes."""

import shutil
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from beamloop.config.file import read_cluster, write_cluster
from beamloop.control.kept_settings import KEPT_FILE
from tests.adapters.test_export_whole import served
from tests.releases.test_opening import RELEASES, expected, exported_hits, folder, run  # noqa: F401

pytestmark = [
    pytest.mark.system,
    pytest.mark.parametrize("folder", [it for it in RELEASES if "0.3.0" in it.name], indirect=True),
]
# ruff: noqa: F811


@pytest.mark.parametrize("reading", [nullcontext, served])
def test_the_epochs_come_from_the_control_log(folder, expected, reading):
    shutil.rmtree(folder / "data/store0")
    with reading(folder):
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]


@pytest.mark.parametrize("reading", [nullcontext, served])
def test_they_do_when_the_disks_of_etcd_were_replaced(folder, expected, reading):
    cluster = read_cluster(folder / "cluster.toml")
    (first,) = cluster.nodes("store")
    port = first.address.rpartition(":")[2]  # Its own, or it would find the stores that another test serves.
    others = (replace(first, name=f"store{it}", address=f"127.0.0.{it + 1}:{port}") for it in (1, 2))
    etcd = replace(cluster.store, kind="etcd")
    write_cluster(replace(cluster, node=(*cluster.node, *others), store=etcd), folder / "cluster.toml")
    shutil.rmtree(folder / "data/store0")
    with reading(folder):
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]


@pytest.mark.parametrize("reading", [nullcontext, served])
def test_they_do_when_the_stores_machine_has_left_the_cluster(folder, expected, reading):
    cluster = read_cluster(folder / "cluster.toml")
    nodes = (replace(it, address="gone.invalid:7001") if it.role == "store" else it for it in cluster.node)
    write_cluster(replace(cluster, node=tuple(nodes)), folder / "data" / KEPT_FILE)
    write_cluster(replace(cluster, experiment="next"), folder / "cluster.toml")
    shutil.rmtree(folder / "data/store0")
    with reading(folder):
        run(folder, "export", "--experiment", "default")
    assert exported_hits(folder / "export") == expected["hits"]
