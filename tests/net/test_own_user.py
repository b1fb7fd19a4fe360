"""A node without credentials calls a peer another user's only when the kernel says so."""

import socket

import pytest
import uvloop

from beamloop.errors import Unreachable
from beamloop.net.real import RealHost
from beamloop.net.trust import handshake, local_user


@pytest.mark.skipif(not local_user.kernel_tells_users(), reason="this kernel does not tell")
def test_a_dialler_that_gave_up_on_a_busy_node_is_no_stranger():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as dialler:
            dialler.sendall(next(iter(handshake._GREETINGS)) + bytes(handshake._NONCE_BYTES))
        with listener.accept()[0] as accepted, pytest.raises(Unreachable, match="closed the connection"):
            accepted.setblocking(False)
            uvloop.run(RealHost("busy")._admit(accepted, "dialler", None))
