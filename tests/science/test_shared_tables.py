"""Equal tables share their memory, which goes with its last user. Trouble costs only the sharing."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xxhash

from beamloop.science.reduction.shared_tables import shared

OWNER = """
import sys
import numpy as np
from beamloop.science.reduction.shared_tables import shared
table = shared(np.load(sys.argv[1]))
print("mapped", flush=True)
input()
"""


@pytest.fixture
def table():
    return np.random.default_rng().random((2, 1 << 15), np.float32)


@pytest.fixture
def owner(table, tmp_path):
    np.save(tmp_path / "table.npy", table)
    command = [sys.executable, "-c", OWNER, tmp_path / "table.npy"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"mapped\n"
        yield process
        process.kill()


def inodes(table, process="self"):
    lines = Path(f"/proc/{process}/maps").read_text().splitlines()
    return {line.split()[4] for line in lines if xxhash.xxh3_128_hexdigest(table) in line}


def is_left_behind(table):
    names = " ".join([*map(str, Path("/dev/shm").iterdir()), Path("/proc/net/unix").read_text()])
    return xxhash.xxh3_128_hexdigest(table) in names


def test_equal_tables_have_one_file_which_goes_once_nobody_uses_it(table):
    first, second = shared(table), shared(table.copy())
    assert len(inodes(table)) == 1
    first[0, 0] = 7
    assert np.array_equal(second, table) and not second.flags.owndata
    del first, second
    assert not inodes(table) and not is_left_behind(table)


def test_a_paused_process_shares_its_table_and_a_killed_one_leaves_nothing(table, owner):
    owner.send_signal(signal.SIGSTOP)
    mapped = shared(table)
    assert inodes(table) == inodes(table, owner.pid) != set()
    owner.kill()
    owner.wait()
    assert np.array_equal(mapped, table)
    assert not is_left_behind(table)


@pytest.mark.parametrize("size_bytes", [10, 1 << 18])
def test_a_spoilt_file_is_never_used(table, owner, size_bytes):
    [file] = (link for link in Path(f"/proc/{owner.pid}/fd").iterdir() if "memfd" in link.readlink().name)
    file.write_bytes(bytes(size_bytes))
    assert shared(table) is table


def test_without_anonymous_files_the_table_stays_as_it_is(table, monkeypatch):
    monkeypatch.setattr(os, "memfd_create", lambda name: os.open("/nonexistent", os.O_RDWR))
    assert shared(table) is table
