"""Undo two changes of priority by turns within one drill, so that a noisy host affects all variants alike.

    PYTHONPATH=OLD/src python journal/tools/take_turns_in_a_drill.py SCENARIO.toml FOLDER

The scenario should keep one hit rate for at least a minute. It needs the privilege to lower a niceness.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np

TURN_S, SETTLES_S, TURNS = 4.0, 1.5, 15
VARIANTS = {"as built": (-15, False), "advice idle": (-15, True), "also edge at 0": (0, True)}


def threads(pid):
    """Each thread below this process, with its process's command."""
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in listing.read_text().split():
                command = Path(f"/proc/{child}/cmdline").read_text().replace("\0", " ")
                yield from ((it, command) for it in Path(f"/proc/{child}/task").iterdir())
                yield from threads(child)


def ran_s(found):
    total = Counter()
    for role, task in found:
        with suppress(OSError):
            total[role] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return total


def role_of(command):
    if "net.background" in command and "--only-idle" not in command:
        return "advice"
    return "edge" if " edge" in command else "lane" if "sim.beamline" in command else "other"


with tempfile.TemporaryDirectory(dir=sys.argv[2]) as out:
    command = [sys.executable, "-m", "beamloop", "drill", sys.argv[1], "--out", out]
    drill = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not any(Path(out).rglob("clock.json")):
        time.sleep(0.05)
    began, cores = time.monotonic(), {name: Counter() for name in VARIANTS}
    for turn in range(TURNS):
        name = list(VARIANTS)[turn % len(VARIANTS)]
        (niceness, idle), found = VARIANTS[name], []
        for task, words in threads(drill.pid):
            with suppress(OSError):
                found.append((role := role_of(words), task))
                if role == "edge" and os.sched_getscheduler(int(task.name)) == os.SCHED_OTHER:
                    os.setpriority(os.PRIO_PROCESS, int(task.name), niceness)
                if role == "advice":
                    os.sched_setscheduler(int(task.name), os.SCHED_IDLE * idle, os.sched_param(0))
        before = ran_s(found)
        time.sleep(began + (turn + 1) * TURN_S - time.monotonic())
        cores[name] += ran_s(found) - before
    drill.wait()
    truth = np.load(f"{out}/truth.npy")
waits_s, (turns, into_s) = np.nan_to_num(truth["acked_t"] - truth["t"], nan=9), np.divmod(truth["t"], TURN_S)
for first, name in enumerate(VARIANTS):
    own = range(first, TURNS, len(VARIANTS))
    slow_s = [np.percentile(waits_s[(turns == it) & (into_s > SETTLES_S)], 99) for it in own]
    used = {role: round(seconds / len(own) / TURN_S, 2) for role, seconds in sorted(cores[name].items())}
    print(f"{name}: p99 by turn {np.round(slow_s, 2)}, cores {used}")
