"""A node without credentials calls a peer another user's only when the kernel says so."""

import os
import socket
from types import SimpleNamespace

import pytest
import uvloop

from beamloop.cli.up import up
from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Unreachable
from beamloop.net.access import credentials_of, host_in
from beamloop.net.real import RealHost
from beamloop.net.trust import handshake, local_user
from tests.control.bench import Bench
from tests.members.test_earlier_experiments import write_whole
from tests.net.test_ranks import ASKS, answered


@pytest.mark.skipif(not local_user.kernel_tells_users(), reason="this kernel does not tell")
def test_a_dialler_that_gave_up_on_a_busy_node_is_no_stranger():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as dialler:
            dialler.sendall(next(iter(handshake._GREETINGS)) + bytes(handshake._NONCE_BYTES))
        with listener.accept()[0] as accepted, pytest.raises(Unreachable, match="closed the connection"):
            accepted.setblocking(False)
            uvloop.run(RealHost("busy")._admit(accepted, "dialler", None))


@pytest.mark.parametrize(("listener", "count"), [(1000, len(ASKS)), (1001, 0)])
def test_nothing_is_sent_to_a_port_that_another_user_has_taken(monkeypatch, listener, count):
    address = next(free_addresses())
    for module in handshake, local_user:
        monkeypatch.setattr(module, "os", SimpleNamespace(geteuid=lambda: 1000), raising=False)
    monkeypatch.setattr(local_user, "kernel_tells_users", lambda: True)
    monkeypatch.setattr(
        local_user, "_user_of", lambda peer, _: listener if address.endswith(f":{peer[1]}") else 1000
    )
    assert uvloop.run(answered(RealHost("a"), RealHost("b"), address)) == count


@pytest.mark.parametrize(("is_owner", "count"), [(True, len(ASKS)), (False, 0)])
def test_root_sends_only_to_the_user_whose_cluster_it_is(monkeypatch, tmp_path, is_owner, count):
    if os.geteuid() == 0:
        os.chown(tmp_path, 1000, -1)
    address, listener = next(free_addresses()), tmp_path.stat().st_uid + (not is_owner)
    for module in handshake, local_user:
        monkeypatch.setattr(module, "os", SimpleNamespace(geteuid=lambda: 0))
    monkeypatch.setattr(local_user, "kernel_tells_users", lambda: True)
    monkeypatch.setattr(
        local_user, "_user_of", lambda peer, _: listener if address.endswith(f":{peer[1]}") else 0
    )
    assert uvloop.run(answered(RealHost("a"), RealHost("b", tmp_path / "b"), address)) == count


def test_up_makes_a_secret_where_the_kernel_cannot_tell_users_apart(monkeypatch, tmp_path):
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: None)
    monkeypatch.setenv("HOME", str(tmp_path))
    write_whole(Bench().cluster, path := tmp_path / "cluster.toml")
    cluster = read_cluster(path)
    monkeypatch.setattr(local_user, "kernel_tells_users", lambda: True)
    up(path, machine="edge0")
    assert credentials_of(cluster) is None
    monkeypatch.setattr(local_user, "_user_of", lambda *_: None)
    monkeypatch.setattr(local_user, "kernel_tells_users", lambda: False)
    up(path, machine="edge0")
    folder = credentials_of(cluster).folder
    assert {file.stat().st_mode & 0o077 for file in (folder, *folder.iterdir())} == {0}
    for client, count in (RealHost("stranger"), 0), (host_in(cluster, "owner"), len(ASKS)):
        assert uvloop.run(answered(host_in(cluster, "edge0"), client, next(free_addresses()))) == count
