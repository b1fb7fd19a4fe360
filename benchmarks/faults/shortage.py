"""A surge with more pixels than the edge's network or disks carry.

    python -m benchmarks.faults.shortage network|disk TIMES

It runs a drill of 1024 x 1024 frames at 2,500 Hz on four uneven lanes, which needs over 16 cores and 10 GB of disk.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

SURGE_S, CALM_S, END_S, EDGES = 4, 18, 24, 4
HIT_BYTES = 287_000  # As this background is stored.
SURGE_BYTES_S = 2500 * 0.6 * HIT_BYTES / EDGES
SCENARIO = f"""
name = "shortage"
seed = 71
duration_s = {END_S}
drain_s = 4
detector = {{ shape = [1024, 1024], pixel_mm = 0.1, rate_hz = 2500, gain_stages = 3, adu_per_photon = 400, \
pedestal_adu = [2500, 150], read_noise_adu = 15, gain_spread = 0.03, resend_window_s = 1.0 }}
nodes = {{ edge = {EDGES}, remote = 2, archive = 2, edge_cores = 3, slots_per_remote = 2, LIMIT }}
traffic = {{ routing = "weighted", lane_weights = [1.3, 1.1, 0.9, 0.7] }}
sample = {{ hit_prob = 0.005, wander_sigma = 0.1 }}
setting = [
  {{ id = "S0", at_s = 0.0 }},
  {{ id = "S1", at_s = {SURGE_S}, knob = "jet_um", value = 1.0, truth = {{ hit_prob = 0.6 }} }},
  {{ id = "S2", at_s = 11, knob = "jet_um", value = 2.0 }},
  {{ id = "S3", at_s = {CALM_S}, knob = "jet_um", value = 3.0, truth = {{ hit_prob = 0.005 }} }},
]
checks = {{ min_saved_share = 0.0, backfill_complete = false }}
"""


def figures(out: Path, times: float) -> str:
    truth, saved = np.load(out / "truth.npy"), np.load(out / "saved.npy")
    views = [json.loads(line) for line in (out / "results.jsonl").read_text().splitlines()]
    views = [it for it in views if it["viewer"] == "steady"]
    at = np.searchsorted([it["t"] for it in views], np.arange(2, END_S, 0.05), "right") - 1
    fresh = np.mean([not views[place]["result"]["edge"]["stale"] for place in at])
    edges = [it["edge"] for it in json.loads((out / "final.json").read_text())]
    counted = sum(it["coverage"]["included"] for it in edges) / len(truth)
    hit = truth["crystals"] > 0
    acked = np.count_nonzero(hit & (truth["acked_t"] > SURGE_S) & (truth["acked_t"] <= CALM_S))
    kept = np.count_nonzero((saved["hit"] > 0) & (saved["copies"] > 0)) / hit.sum()
    after = truth[truth["t"] > CALM_S + 2]
    p99_s = (
        json.loads((out / "report.json").read_text()).get("figures", {}).get("capture_to_viewer_p99_s")
        or np.inf
    )
    pixels = {state: sum(it["pixels"][state] for it in edges) for state in edges[0]["pixels"]}
    return (
        f"fresh {fresh:.1%}, counted {counted:.2%}, p99 {p99_s:.2f} s, "
        f"bottleneck used {acked * times / (1500 * (CALM_S - SURGE_S)):.0%}, kept {kept:.1%}, "
        f"prompt after {np.mean(after['acked_t'] - after['t'] < 1):.1%}, {pixels}"
    )


def main(bottleneck: str, times: float) -> None:
    limit = {
        "network": f"edge_mbit_s = {SURGE_BYTES_S / times / 125_000}",
        "disk": f"edge_disk_mb_s = {2 * SURGE_BYTES_S / times / 1e6}",
    }[bottleneck]
    with tempfile.TemporaryDirectory() as name:
        (scenario := Path(name, "shortage.toml")).write_text(SCENARIO.replace("LIMIT", limit))
        program, out = Path(sys.executable).with_name("beamloop"), Path(name, "out")
        command = [program, "drill", scenario, "--data", Path(name, "data"), "--out", out]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        for line in (done.stdout + done.stderr).splitlines():
            if line.startswith((" failed", "beamloop:")):
                print(line[:200])
        print(f"{bottleneck} x {times:g}: {figures(out, times)}")


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
