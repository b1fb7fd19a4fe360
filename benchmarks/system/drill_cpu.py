"""Processor time of one drill by role, before its first saved frame and after it.

    python -m benchmarks.system.drill_cpu SCENARIO.toml --data /dev/shm

A node's children, such as its indexer, are given apart. It runs on any release.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def note(pid, above, times):
    with suppress(OSError):
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        if fields[0] == "Z" or not words[0]:
            return
        if "beamloop.sim.launch" in words:
            role = re.sub(r"\d+$", "", words[words.index("beamloop.sim.launch") + 3])
        elif "beamloop.sim.beamline" in words:
            role = "detector"
        else:
            role = (
                f"{above}>{'idle' if fields[38] != '0' or int(fields[16]) > 15 else 'child'}"
                if above
                else "drill"
            )
        times[pid] = role, (int(fields[11]) + int(fields[12])) / TICKS_PER_S
        for child, parent in PARENTS.items():
            if parent == pid:
                note(child, role, times)


PARENTS = {}


def main(options):
    times, before = {}, None
    with TemporaryDirectory(dir=options.data) as out:
        command = [sys.executable, "-m", "beamloop", "drill", options.scenario, "--out", out]
        drill = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        while drill.poll() is None:
            time.sleep(0.4)
            PARENTS.clear()
            for path in Path("/proc").glob("[0-9]*"):
                with suppress(OSError):
                    PARENTS[int(path.name)] = int((path / "stat").read_text().rsplit(")", 1)[1].split()[1])
            note(drill.pid, "", times)
            with suppress(OSError):
                if (
                    not before
                    and sum(it.stat().st_size for it in Path(out).glob("cluster/data/edge*/*.segment"))
                    > 1 << 20
                ):
                    before = dict(times)
        said = drill.stdout.read()
    total, start = Counter(), Counter()
    for sums, seen in ((total, times), (start, before or {})):
        for role, seconds in seen.values():
            sums[role] += seconds
    print(*(line.strip()[:150] for line in said.splitlines() if "p99" in line), sep="\n")
    for role, seconds in total.most_common():
        print(
            f"{role} x{sum(it[0] == role for it in times.values())}: {seconds:.1f} (start {start[role]:.1f})"
        )
    print(f"exit {drill.returncode}, start {start.total():.1f}, total {total.total():.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--data")
    main(parser.parse_args())
