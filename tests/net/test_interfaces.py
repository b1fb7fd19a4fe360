"""Where a node listens, by what its name resolves to on its own machine."""

import socket

import pytest

from beamloop.net.transport.sockets import listening_socket


@pytest.mark.parametrize(
    ("host", "resolves_to", "interface"),
    [
        ("edge1", "127.0.1.1", "0.0.0.0"),
        ("edge1.example.org", "127.0.0.1", "0.0.0.0"),
        ("edge1", "192.0.2.7", "192.0.2.7"),
        ("localhost", "127.0.0.1", "127.0.0.1"),
        ("localhost.localdomain", "127.0.0.1", "127.0.0.1"),
        ("127.0.1.1", "127.0.1.1", "127.0.1.1"),
    ],
)
def test_loopback_is_taken_only_where_it_is_meant(monkeypatch, caplog, host, resolves_to, interface):
    asked = []
    monkeypatch.setattr(socket, "gethostbyname", {host: resolves_to}.get)
    monkeypatch.setattr(
        socket, "create_server", lambda address, **_: asked.append(address) or socket.socket()
    )
    listening_socket(f"{host}:7400").close()
    assert asked == [(interface, 7400)]
    assert ("every interface" in caplog.text) == (interface == "0.0.0.0")
