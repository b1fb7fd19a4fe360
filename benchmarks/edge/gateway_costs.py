"""Where a machine's time goes while a gateway runs on it."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_STATES = "user", "kernel", "queued"


def children_of(pid):
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def seconds_so_far(supervisor, detector_pids):
    """By role and state. A thread is queued while it could run, but has no core."""
    roles = dict.fromkeys(detector_pids, "detector")
    for name, process in supervisor.processes.items():
        roles[process.pid] = role = next((it for it in ("gateway", "edge") if name.startswith(it)), "others")
        for child in children_of(process.pid):
            is_port = "sls.port" in Path(f"/proc/{child}/cmdline").read_text()
            roles[child] = "ports" if is_port else "lanes" if role == "gateway" else role
    seconds = Counter()
    for pid, role in roles.items():
        with suppress(OSError):  # It may just have ended.
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            seconds[role, "user"] += int(fields[11]) * _TICK_S
            seconds[role, "kernel"] += int(fields[12]) * _TICK_S
            for thread in Path(f"/proc/{pid}/task").iterdir():
                seconds[role, "queued"] += int((thread / "schedstat").read_text().split()[1]) / 1e9
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name.startswith("cpu") and name[3:].isdigit() and int(name[3:]) in os.sched_getaffinity(0):
            seconds["idle"] += (int(ticks[3]) + int(ticks[4])) * _TICK_S
    return seconds


def print_costs(seconds, n_frames, elapsed_s):
    """`seconds` is a difference of two results of `seconds_so_far`."""
    roles = sorted({key[0] for key in seconds if key != "idle"})
    costs = (
        f"{role} " + "/".join(f"{1000 * seconds[role, state] / n_frames:.2f}" for state in _STATES)
        for role in roles
    )
    print(
        f"ms a frame, {'/'.join(_STATES)}: {', '.join(costs)}. Idle cores: {seconds['idle'] / elapsed_s:.1f}"
    )
