"""The choice of ports for nodes on one machine."""

import subprocess
import sys
from contextlib import ExitStack, nullcontext

from beamloop.config.cluster import Node
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.waking import reading_address


def test_no_node_gets_the_port_at_which_another_is_served(monkeypatch):
    monkeypatch.setenv("BEAMLOOP_PORT_SHARE", "0/1")
    monkeypatch.setattr("socket.create_server", lambda _: nullcontext())
    addresses = set(free_addresses())
    assert len(addresses) > 1000
    assert not addresses & {reading_address(Node("edge0", "edge", address)) for address in addresses}


def test_callers_that_do_not_know_of_each_other_get_different_ports(monkeypatch):
    monkeypatch.setenv("BEAMLOOP_PORT_SHARE", "0/8")
    monkeypatch.setattr("socket.create_server", lambda _: nullcontext())
    addresses = [next(free_addresses()) for _ in range(200)]
    assert len(set(addresses)) == len(addresses)


def test_programs_that_start_together_get_different_ports(monkeypatch):
    monkeypatch.setenv("BEAMLOOP_PORT_SHARE", "0/1")
    program = (
        "import contextlib, itertools, socket, sys; from beamloop.deploy.layout import free_addresses\n"
        "socket.create_server = contextlib.nullcontext\n"
        "print(*itertools.islice(free_addresses(), 40), flush=True); sys.stdin.read()"
    )
    with ExitStack() as stack:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        started = [
            stack.enter_context(subprocess.Popen([sys.executable, "-c", program], **pipes)) for _ in range(6)
        ]
        assert len({address for it in started for address in it.stdout.readline().split()}) == 6 * 40
