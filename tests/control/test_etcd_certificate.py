"""Credentials that were made for other machines are named as the cause, before etcd starts."""

import shutil

import pytest
from msgspec.structs import replace

from beamloop.control.store.etcd.process import EtcdProcess
from beamloop.errors import InputError
from tests.control.stores import RealStores


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
def test_a_store_node_refuses_a_certificate_that_does_not_name_its_host(tmp_path):
    cluster = RealStores("etcd", tmp_path, credentials=True).cluster
    node = cluster.nodes("store")[0]
    EtcdProcess(cluster, node, tmp_path / "named").close()
    with pytest.raises(InputError, match=r"to name 127\.0\.0\.2, .* it names 127\.0\.0\.1, localhost"):
        EtcdProcess(cluster, replace(node, address="127.0.0.2:7400"), tmp_path / "unnamed")
