"""Lost and damaged disks in the whole pipeline, at 256 x 256. Confine it to a few cores for an overload.

    python -m benchmarks.faults.repair_drills lost-disk --data /dev/shm
    taskset -c 0-1 python -m benchmarks.faults.repair_drills two-disks --rate 7000 --first-s 12 --data /dev/shm
    taskset -c 0-1 python -m benchmarks.faults.repair_drills archive --rate 1500 --first-s 60 --data /dev/shm

lost-disk  With the link down from the start, the busiest edge node is wiped.
two-disks  With the link down, it is rolled back, and its partner is wiped 10 s later.
archive    Bits flip on one archive node, and the other is wiped 4 s later. The edge has trimmed its copies.

The columns are those of the fault matrix.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import tomli_w

from benchmarks.faults.fault_matrix import COLUMNS, FIRST_S, STEER_AFTER_S, measure, scenario

# The role, the time between faults, and each fault's kind and node.
DRILLS = {
    "lost-disk": ("edge", 18.0, {"wipe": 0}),
    "two-disks": ("edge", 10.0, {"rollback": 0, "wipe": 1}),
    "archive": ("archive", 4.0, {"corrupt": 0, "wipe": 1}),
}


def table_for(options):
    role, options.gap_s, faults = DRILLS[options.drill]
    table, later_s = scenario(options, role, list(faults)), options.first_s - FIRST_S
    table["duration_s"] += later_s
    for entry in table["fault"] + table["setting"]:
        entry["at_s"] += later_s
    for fault, node in zip(table["fault"], faults.values(), strict=True):
        fault["target"] = f"{role}:{node}"
    table["nodes"]["edge_disk_gib"] = 0.5 if role == "archive" else 64.0
    if role == "edge":
        down = {"at_s": 1.0, "for_s": table["duration_s"] - 1, "kind": "link_down", "target": "link"}
        table["fault"].insert(0, down | {"blocks": "remote"})
        table["setting"].insert(0, table["setting"][0] | {"at_s": down["at_s"] + STEER_AFTER_S})
    return table, [fault["kind"] for fault in table["fault"]]


def main(options, out):
    table, kinds = table_for(options)
    (out / "drill.toml").write_text(tomli_w.dumps(table))
    command = [sys.executable, "-m", "beamloop", "drill", str(out / "drill.toml"), "--out", str(out)]
    ran = subprocess.run([*command, "--store", options.store], capture_output=True, text=True)
    if not (out / "report.json").exists():
        sys.exit(ran.stderr[-1500:])
    print(f"{options.drill}, {options.rate:g} Hz, {options.hits:.0%} hits, seed {options.seed}")
    for kind, figures, missing in measure(out, table, kinds):
        print(
            kind,
            *(f"{name} {it:.2f}," for name, it in zip(COLUMNS, figures, strict=True)),
            missing,
            "missing",
        )
    failed = [
        it for it in json.loads((out / "report.json").read_text())["checks"] if it["status"] == "failed"
    ]
    for check in failed:
        print(f"failed: {check['name']}: {check['detail'][:120]}")
    truth, saved = np.load(out / "truth.npy"), np.load(out / "saved.npy")
    acknowledged = truth["frame"][~np.isnan(truth["acked_t"])]
    n_lost = len(np.setdiff1d(acknowledged, saved["frame"]))
    print(f"{len(truth)} frames, {len(acknowledged)} acknowledged, {n_lost} of those lost")
    return n_lost or failed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("drill", choices=list(DRILLS))
    defaults = {
        "rate": 10_000.0,
        "hits": 0.6,
        "workers": 8,
        "first_s": 20.0,
        "drain_s": 60.0,
        "store": "sqlite",
    }
    for name, default in (
        defaults | {"seed": random.randrange(1 << 30), "data": tempfile.gettempdir()}
    ).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        sys.exit(bool(main(options, Path(folder))))
