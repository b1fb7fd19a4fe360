"""What a node's process does with its folder before it starts, and which errors end it."""

import ctypes
import errno
import os
import subprocess
import sys

import pytest

from beamloop.deploy import process
from beamloop.errors import InputError


def test_a_folder_that_was_copied_into_place_is_synced_before_it_is_used(tmp_path, monkeypatch):
    synced, syncfs = [], process._LIBC.syncfs
    monkeypatch.setattr(process._LIBC, "syncfs", lambda it: synced.append(os.fstat(it).st_ino) or syncfs(it))
    (tmp_path / "restored").write_bytes(b"only in memory")
    process._claim(tmp_path)
    assert synced == [tmp_path.stat().st_ino]


def test_a_folder_that_cannot_be_synced_is_not_used(tmp_path, monkeypatch):
    def failing(_):
        ctypes.set_errno(errno.EIO)
        return -1

    monkeypatch.setattr(process._LIBC, "syncfs", failing)
    (tmp_path / "restored").touch()
    with pytest.raises(InputError, match="Input/output error"):
        process._claim(tmp_path)


CLOSED = "unable to perform operation on <TCPTransport closed=True reading=False 0x1>; the handler is closed"


@pytest.mark.parametrize(
    ("message", "error", "ends"),
    [
        ("Fatal error on SSL protocol", RuntimeError(CLOSED), False),
        ("Fatal error on SSL protocol", RuntimeError("dictionary changed size during iteration"), True),
        ("Task exception was never retrieved", RuntimeError(CLOSED), True),
    ],
)
def test_a_tls_peer_that_leaves_is_no_bug(message, error, ends, monkeypatch):
    exits = []
    monkeypatch.setattr(process.os, "_exit", exits.append)
    process._end_on_bug(None, {"message": message, "exception": error})
    assert bool(exits) == ends


@pytest.mark.parametrize(("role", "runs_behind"), [("worker", True), ("ledger", False)])
def test_a_worker_runs_behind_the_other_roles(role, runs_behind):
    script = f"import os; from beamloop.deploy.process import tune_for; tune_for({role!r}); print(os.nice(0))"
    niceness = int(subprocess.check_output([sys.executable, "-c", script]))
    assert (niceness >= process.WORKER_NICENESS) == runs_behind


def test_an_edge_node_runs_ahead_of_its_own_reducers():
    script = (
        "import os; from beamloop.deploy.process import tune_for; from beamloop.net.computing import compute;"
        "tune_for('edge'); print(os.nice(0), compute(os.nice, 0).result(), compute(os.sched_getscheduler, 0).result())"
    )
    node, reducer, policy = map(int, subprocess.check_output([sys.executable, "-c", script]).split())
    assert node <= reducer == max(os.nice(0), 0) and policy == os.SCHED_BATCH


def test_a_ledgers_loop_runs_as_far_ahead_as_an_edge_node_and_its_children_do_not():
    script = (
        "import os; from beamloop.deploy.process import tune_for; tune_for(%r);"
        "print(os.nice(0), flush=True); os.system('nice')"
    )
    (edge, _), (ledger, child) = (
        map(int, subprocess.check_output([sys.executable, "-c", script % it]).split())
        for it in ("edge", "ledger")
    )
    assert ledger == edge and child == max(os.nice(0), 0)


def test_the_agent_and_the_store_do_not_wait_behind_an_edge_node():
    script = "import os; from beamloop.deploy.process import tune_for; tune_for(%r); print(os.nice(0))"
    edge, agent, store = (
        subprocess.check_output([sys.executable, "-c", script % it]) for it in ("edge", "agent", "store")
    )
    assert edge == agent == store
