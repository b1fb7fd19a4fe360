"""The compiled TLS loop is used only with a pointer that is known to be the connection's."""

import socket
import ssl
import sys
from importlib import reload

import pytest

if sys.version_info >= (3, 15):
    pytest.skip("this Python does without the loop", allow_module_level=True)

from beamloop.net.compiled import tls_loop


@pytest.fixture
def sock():
    near, far = socket.socketpair()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with far, context.wrap_socket(near, server_side=True, do_handshake_on_connect=False) as wrapped:
        yield wrapped


def test_a_socket_that_has_dropped_its_tls_state_raises_an_error(sock):
    sock.shutdown(socket.SHUT_RDWR)
    with pytest.raises(ConnectionError):
        tls_loop.take_over(sock)


@pytest.mark.parametrize("shift", [-8, 8, 16])
def test_another_layout_is_noticed(monkeypatch, shift):
    assert tls_loop._layout_fits()
    monkeypatch.setattr(tls_loop, "_CONNECTION_AT", tls_loop._CONNECTION_AT + shift)
    assert not tls_loop._layout_fits()


def test_another_openssl_than_python_s_is_not_called(monkeypatch):
    monkeypatch.setattr(ssl, "OPENSSL_VERSION", "OpenSSL 0.9.8")
    with pytest.raises(ImportError, match="OpenSSL"):
        reload(tls_loop)
