"""`beamloop demo`, as a person runs it."""

import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

import beamloop
from tests.api.support import free_address


def start_demo(folder, port):
    return subprocess.Popen(
        [sys.executable, "-m", "beamloop", "demo", "--port", str(port)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | {"TMPDIR": str(folder)},
        preexec_fn=lambda: os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:]),
    )


def children_of(process):
    lists = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(pid) for listed in lists for pid in listed.read_text().split()]


@pytest.mark.system
def test_on_two_cores_it_shows_a_verdict_and_ctrl_c_leaves_nothing_behind(tmp_path):
    address = free_address()
    with start_demo(tmp_path, address.split(":")[1]) as demo:
        try:
            printed = ""
            while "Better" not in printed:
                line = demo.stdout.readline()
                assert line, printed
                printed += line
            with beamloop.connect(address) as client:
                assert client.epoch(2).setting["jet_um"] == 12
                assert client.get("frames/1/10")["state"] == "included"
            children = children_of(demo)
            demo.send_signal(signal.SIGINT)
            last_words = demo.communicate(timeout=120)[0]
        finally:
            with suppress(ProcessLookupError):
                demo.kill()
    assert demo.returncode == 0
    assert "Traceback" not in last_words
    assert len(children) > 8
    assert not [pid for pid in children if Path(f"/proc/{pid}").exists()]
    assert not list(tmp_path.iterdir())


@pytest.mark.system
def test_a_port_in_use_is_named(tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as taken,
        start_demo(tmp_path, taken.getsockname()[1]) as demo,
    ):
        printed = demo.communicate(timeout=120)[0]
    assert demo.returncode == 1
    assert "is in use" in printed
    assert "Traceback" not in printed
