"""A node without credentials calls a peer another user's only when the kernel says so."""

import socket
from types import SimpleNamespace

import pytest
import uvloop

from beamloop.deploy.layout import free_addresses
from beamloop.errors import Unreachable
from beamloop.net.real import RealHost
from beamloop.net.trust import handshake, local_user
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
