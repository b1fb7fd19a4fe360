"""Records what this machine is busy with, for `time_table`. Run it on every machine of a drill, until the drill ends.

    python -m benchmarks.system.machine_use --data /scratch/drill --device eth0 >> use/MACHINE.jsonl

Each line has the Unix time and the kernel's running totals: for the cores, the network, the disks and each role.
"""

import argparse
import json
import os
import re
import shutil
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CORE_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


def core_seconds():
    ticks = Path("/proc/stat").read_text().split()[1:9]
    return {state: int(count) / TICKS_PER_S for state, count in zip(CORE_STATES, ticks, strict=True)}


def network_bytes(device):
    counts = Path("/sys/class/net", device, "statistics")
    return {
        "received": int((counts / "rx_bytes").read_text()),
        "sent": int((counts / "tx_bytes").read_text()),
    }


def disk_use():
    disks = [path.read_text().split() for path in Path("/sys/block").glob("[nsvx]*/stat")]
    return {
        "written": 512 * sum(int(fields[6]) for fields in disks),
        "disk_busy_s": sum(int(fields[9]) for fields in disks) / 1000,
    }


def role_of(process):
    words = (process / "cmdline").read_text().split("\0")
    if "beamloop.sim.launch" in words:
        return re.sub(r"\d+$", "", words[words.index("beamloop.sim.launch") + 3])
    if "beamloop.sim.beamline" in words:
        return "lane"
    return "drill" if "drill" in words else Path(words[0]).name


def note_roles(threads):
    """Updates how long each thread has run, and has waited for a core. A thread that has ended keeps its last times."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if not (role := role_of(process)):
                continue
            for task in (process / "task").iterdir():
                ran_ns, waited_ns, _ = map(int, (task / "schedstat").read_text().split())
                threads[task.name] = role, task.name == process.name, ran_ns / 1e9, waited_ns / 1e9


def role_seconds(threads):
    ran, loop, waited = Counter(), Counter(), Counter()
    for role, is_main, ran_s, waited_s in threads.values():
        ran[role] += ran_s
        loop[role] += ran_s * is_main
        waited[role] += waited_s
    return {role: [round(sums[role], 2) for sums in (ran, loop, waited)] for role in ran if ran[role] > 0.3}


def main(options):
    threads = {}
    while True:
        note_roles(threads)
        line = {"t": time.time(), "cores": os.cpu_count(), "free": shutil.disk_usage(options.data).free}
        line |= core_seconds() | network_bytes(options.device) | disk_use() | {"roles": role_seconds(threads)}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(options.every_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", required=True, help="A folder on the nodes' disk.")
    parser.add_argument("--device", required=True, help="The network device that the nodes talk through.")
    parser.add_argument("--every-s", type=float, default=1.0)
    main(parser.parse_args())
