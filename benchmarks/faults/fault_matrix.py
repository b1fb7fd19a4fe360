"""Each kind of fault on each role, under load, with every promise checked. Prints the table of recovery times.

python -m benchmarks.faults.fault_matrix --data /dev/shm
python -m benchmarks.faults.fault_matrix --roles edge,ledger --kinds kill,pause --rate 2000 --store sqlite

A role's faults follow one another in one drill, and a setting is changed during each. Columns, all in seconds:
  fresh   from the fault until no local viewer is stale any more; 0 if none ever was
  stale   how long a local viewer was stale in all
  age     the oldest result that a local viewer held, stale ones included
  ack     the longest time from capture to acknowledgement
  steer   from the moment that the change was due until the motor moved
  refine  the longest time without a new indexing outcome in the current result
  whole   from the end of the fault until the node is ready, and no edge node knows of a batch with one copy

A rollback's old disk is copied 4 s beforehand, with the node paused. That falls 5 s into the row above it.
"""

import argparse
import json
import math
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import tomli_w

from beamloop.sim.record import Faulted, Moved, Reported, Seen, read_lines

NODE_FAULTS = {
    "kill": {},
    "restart": {},
    "pause": {},
    "power_loss": {"torn_tail": True},
    "partition": {},
    "partition_in": {"kind": "partition", "one_way": "in"},
    "partition_out": {"kind": "partition", "one_way": "out"},
    "cpu_slow": {"factor": 0.2},
    "clock": {"offset_s": -3600, "drift_ppm": 500},
}
DISK_FAULTS = {
    "corrupt": {"flips": 10},
    "disk_full": {},
    "disk_error": {},
    "disk_slow": {"sync_ms": 500},
    "rollback": {"age_s": 4},
    "wipe": {},
}
LINK_FAULTS = {
    "link_down": {},
    "link_rate": {"factor": 0.1},
    "link_quality": {"round_trip_ms": 300, "jitter_ms": 100, "loss_prob": 0.01},
}
FAULTS = {
    **dict.fromkeys(("edge", "ledger", "store", "archive"), NODE_FAULTS | DISK_FAULTS),
    **dict.fromkeys(("agent", "api", "broker", "worker"), NODE_FAULTS),
    "link": LINK_FAULTS,
}
FIRST_S, FAULT_S, STEER_AFTER_S = 6.0, 3.0, 0.5
EDGE_DISK_GIB = 4.0  # Small enough that archived pixels are trimmed during a drill.
REPAIR_S = 15.0  # More beam time after a wipe, so that its repair is timed under load.
FRESH_WITHIN_S = {"edge": 0.0, "ledger": 2.0, "store": 2.0}
COLUMNS = ("fresh", "stale", "age", "ack", "steer", "refine", "whole")


def scenario(options, role, kinds):
    starts = [FIRST_S + place * options.gap_s for place in range(len(kinds))]
    target = "link" if role == "link" else f"role:{role}"
    return {
        "name": role,
        "seed": options.seed,
        "duration_s": starts[-1] + options.gap_s + REPAIR_S * (kinds[-1] == "wipe"),
        "drain_s": options.drain_s,
        "detector": {
            "rate_hz": options.rate,
            "adu_per_photon": 30,
            "pedestal_adu": [1000, 40],
            "read_noise_adu": 4.0,
            "gain_spread": 0.03,
            "masked_frac": 0.003,
        },
        "nodes": {"edge": 4, "remote": options.workers, "edge_disk_gib": EDGE_DISK_GIB},
        "traffic": {"lane_weights": [4, 3, 2, 1]},
        "sample": {"hit_prob": options.hits, "wander_sigma": 0.1},
        "viewers": {"subscribers": 8, "pollers": 4},
        "setting": [
            {"at_s": at_s + STEER_AFTER_S, "knob": "jet_um", "value": 1, "relative": True} for at_s in starts
        ],
        "fault": [
            {"at_s": at_s, "for_s": FAULT_S, "kind": kind, "target": target} | FAULTS[role][kind]
            for at_s, kind in zip(starts, kinds, strict=True)
        ],
        "checks": {"min_fresh_share": 0.0},  # The table has the time that each fault cost.
    }


def viewer_figures(lines, begin_s, end_s):
    fresh = stale = age = refine = 0.0
    refined, refined_s = None, begin_s
    for line, until_s in zip(lines, [line.t for line in lines[1:]] + [math.inf], strict=True):
        until_s, edge = min(until_s, end_s), line.result.edge
        if line.t < end_s and until_s > begin_s:
            # An epoch with no frame counted yet has no age to speak of.
            age = max(age, edge.age_s + until_s - line.t if edge.coverage.included else 0.0)
            fresh = until_s - begin_s if edge.stale else fresh
            stale += (until_s - max(line.t, begin_s)) * edge.stale
            if (line.result.epoch, line.result.remote.hits_refined) != refined:
                refined, refined_s = (
                    (line.result.epoch, line.result.remote.hits_refined),
                    max(line.t, begin_s),
                )
            refine = max(refine, until_s - refined_s)
    return fresh, stale, age, refine


def whole_s(health, fault, end_s):
    """NaN if it had not happened when the next fault came."""
    during = [line for line in health if fault.until_t <= line.t < end_s]
    latest = {line.node: line for line in during}

    def lacking(line):
        if line.health is None or not line.health.ready:
            return line.node in fault.nodes
        return line.health.gauges.get("single_copy_batches", 0) > 0

    if any(map(lacking, latest.values())):
        return math.nan
    return max((line.t - fault.until_t for line in during if lacking(line)), default=0.0)


def measure(out, table, kinds):
    truth, seen = np.load(out / "truth.npy"), read_lines(out, "results", Seen)
    health = read_lines(out, "health", Reported)
    moved_s = {move.setting: move.t for move in read_lines(out, "moves", Moved)}
    ends = [fault["at_s"] for fault in table["fault"][1:]] + [table["duration_s"]]
    for fault in sorted(read_lines(out, "faults", Faulted), key=lambda fault: fault.t):
        end_s = ends[fault.fault]
        frames = truth[(fault.t - 0.1 <= truth["t"]) & (truth["t"] < end_s - 0.1)]
        fresh, stale, age, refine = np.max(
            [
                viewer_figures([line for line in seen if line.viewer == viewer], fault.t, end_s)
                for viewer in ("steady", "reconnecting")
            ],
            axis=0,
        )
        steer = moved_s.get(fault.fault + 1, math.nan) - table["setting"][fault.fault]["at_s"]
        ack = np.fmax.reduce(frames["acked_t"] - frames["t"], initial=0.0)
        figures = fresh, stale, age, ack, steer, refine, whole_s(health, fault, end_s)
        yield kinds[fault.fault], figures, int(np.isnan(frames["acked_t"]).sum())


def run(options, role, kinds):
    """Prints the role's rows, and returns what went wrong."""
    table = scenario(options, role, kinds)
    out = Path(tempfile.mkdtemp(prefix=f"{role}-", dir=options.data))
    (out / "drill.toml").write_text(tomli_w.dumps(table))
    command = [sys.executable, "-m", "beamloop", "drill", str(out / "drill.toml"), "--out", str(out)]
    ran = subprocess.run([*command, "--store", options.store], capture_output=True, text=True)
    if not (out / "report.json").exists():
        return [f"{role}: the drill broke off in {out}: {ran.stderr[-1500:]}"]
    checks = json.loads((out / "report.json").read_text())["checks"]
    wrong = [f"{role}: {it['name']}: {it['detail'][:400]}" for it in checks if it["status"] == "failed"]
    # One SQLite store has no standby, so results wait for it.
    limit_s = math.inf if (role, options.store) == ("store", "sqlite") else FRESH_WITHIN_S.get(role, math.inf)
    for kind, figures, missing in measure(out, table, kinds):
        print(f"| {role} | {kind} | {' | '.join(f'{it:.2f}' for it in figures)} | {missing} |", flush=True)
        if figures[0] > limit_s:
            wrong.append(
                f"{role}: {kind} left viewers stale until {figures[0]:.2f} s; the target is {limit_s:g} s"
            )
    for segment in out.rglob("cluster/data/[ea]*/*"):
        if segment.is_file():
            segment.unlink()
    if not wrong and not options.keep:
        shutil.rmtree(out)
    return wrong and [*wrong, f"{role}: the record and the logs are in {out}"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--roles", default=",".join(FAULTS))
    parser.add_argument("--kinds", default="", help="by default, all that apply to the role")
    parser.add_argument("--store", default="etcd", choices=["etcd", "sqlite"])
    parser.add_argument("--rate", type=float, default=10_000)
    parser.add_argument("--hits", type=float, default=0.6)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--gap-s", type=float, default=9.0, help="from one fault to the next")
    parser.add_argument("--drain-s", type=float, default=60.0)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--shard", default="0/1", help="I/N: run every Nth role, from the Ith")
    parser.add_argument("--data", help="a folder for the nodes' disks: up to 50 GB at the defaults")
    parser.add_argument("--keep", action="store_true", help="keep the records of drills that pass, too")
    options = parser.parse_args()
    shard, shards = map(int, options.shard.split("/"))
    print(f"{options.rate:g} Hz, 256 x 256, {options.hits:.0%} hits, {options.store}, seed {options.seed}")
    print(
        f"| Role | Fault | {' | '.join(COLUMNS)} | frames missing |\n{'|---' * (len(COLUMNS) + 3)}|",
        flush=True,
    )
    wrong = []
    for role in options.roles.split(",")[shard::shards]:
        if kinds := [kind for kind in FAULTS[role] if not options.kinds or kind in options.kinds.split(",")]:
            wrong += run(options, role, kinds)
    print(*wrong or ["Every promise held, and every target was met."], sep="\n")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
