"""Narrow networks and slow disks on one machine. As a program, it runs `beamloop` with a disk that can be slowed."""

import os
import re
import runpy
import subprocess
import sys
import threading
import time
from pathlib import Path

from beamloop.net.disk import FolderDisk
from beamloop.net.scheduling import waiting_for_device

SLOW_FILE, _INSIDE = "AUDIT_SLOW_FILE", "AUDIT_OWN_NETWORK"
QUEUE_S = 0.08  # What a switch holds before it drops packets.


def enter_own_network():
    """Starts the audit again in a network namespace of its own, so that no other program's traffic is slowed."""
    if os.environ.get(_INSIDE) != str(os.getpid()):
        command = ["unshare", "--map-root-user", "--net", sys.executable, "-m", "audit", *sys.argv[1:]]
        os.execvpe(command[0], command, os.environ | {_INSIDE: str(os.getpid())})
    _run("ip link set lo up mtu 4000 gso_max_size 4000")
    _run("tc qdisc add dev lo root handle 1: htb")


def narrow(port, mbit_s):
    """Limits each way of a node's first port, which second copies and the archive use. None ends the limit."""
    for place, end in enumerate(("dport", "sport")):
        number, handle = port + place, f"{port + place:x}"
        if mbit_s is None:
            _run(f"tc filter del dev lo parent 1: prio {number}")
            continue
        _run(f"tc class replace dev lo parent 1: classid 1:{handle} htb rate {mbit_s}mbit quantum 4000")
        _run(f"tc qdisc replace dev lo parent 1:{handle} bfifo limit {round(QUEUE_S * mbit_s * 125_000)}")
        match = f"u32 match ip {end} {port} 0xffff flowid 1:{handle}"
        _run(f"tc filter add dev lo parent 1: prio {number} protocol ip {match}")


def _run(command):
    subprocess.run(command.split(), check=True)


class _SlowSync:
    """While the file holds a number of MB/s, a sync lasts as long as what was written before it would take."""

    def __init__(self, file):
        self._file, self._sync, self._lock, self._written = file, os.fdatasync, threading.Lock(), 0

    def __call__(self, descriptor):
        self._wait()
        self._sync(descriptor)

    def around(self, commit):
        """A node's commit syncs in compiled code, which does not call Python's `fdatasync`."""

        def slowed(disk, name, parts):
            yield from commit(disk, name, parts)
            yield waiting_for_device()(self._wait)

        return slowed

    def _wait(self):
        with self._lock:
            written = int(re.search(r"^write_bytes: (\d+)", Path("/proc/self/io").read_text(), re.M)[1])
            new_bytes, self._written = written - self._written, written
            if self._file.exists() and (mb_s := self._file.read_text()):
                time.sleep(new_bytes / 1e6 / float(mb_s))


if __name__ == "__main__":
    os.fdatasync = _SlowSync(Path(os.environ[SLOW_FILE]))
    FolderDisk.commit = os.fdatasync.around(FolderDisk.commit)
    runpy.run_module("beamloop", run_name="__main__")
