"""How long a half-hour drill takes to read back and check, on made-up logs and a made-up record.

    python -m benchmarks.system.drill_readback make FOLDER [--minutes 30] [--rate 5000]
    python -m benchmarks.system.drill_readback time FOLDER

A tenth of the frames are hits, the setting changes every 20 s, and hot pixels light up throughout. Two edge and two
archive nodes hold every batch. Three viewers record 30 results a second each, of the size that a real drill gives.
Every hit has the pixels of one real hit, so the checks of sampled pixels and peaks take their usual time, and fail.
So does the check that every setting was carried out, since the record has no moves.
"""

import argparse
import json
import resource
import shutil
import time
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from beamloop.config.file import read_cluster
from beamloop.model.records import CRYSTAL, OUTCOME, ROW, Kind, Records, RowFlag, Status
from beamloop.net.access import folder_of
from beamloop.sim.beamline.protocol import DELIVERY
from beamloop.sim.drill.judge import judge_drill
from beamloop.sim.drill.tables import Tables
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import read_scenario
from beamloop.storage.batch import select_rows
from beamloop.storage.offline import read_folder
from benchmarks.export.made_up_logs import Holders, machine_ticks, run_drill

SCENARIO = """
seed = 5
duration_s = {seconds}
detector = {{ shape = [128, 128], pixel_mm = 0.8, rate_hz = {rate} }}
sample = {{ hit_prob = 0.1 }}
event = [{{ at_s = 0, kind = "hot_pixels", count = 3 }}]
"""
SETTING = '[[setting]]\nat_s = {at_s}\nknob = "jet_um"\nvalue = {value}\nexpect.yield.verdict = "none"\n'
BATCH_S, RESULTS_A_SECOND = 0.0075, 30


def make(folder, minutes, rate):
    run_drill(SCENARIO.format(seconds=3, rate=500), folder)
    changes = (SETTING.format(at_s=at_s, value=at_s % 7) for at_s in range(20, 60 * minutes, 20))
    text = SCENARIO.format(seconds=60 * minutes, rate=rate) + '[[setting]]\nid = "start"\n' + "".join(changes)
    (folder / "long.toml").write_text(text)
    frames = Truth.scripted(read_scenario(folder / "long.toml")).frames(0, 60 * minutes * rate)
    write_logs(read_cluster(folder / "cluster/cluster.toml"), frames, round(rate * BATCH_S))
    write_record(folder, frames, rate)


def write_logs(cluster, frames, batch_frames):
    real = (it.records for it in read_folder(folder_of(cluster, "edge0"), [Kind.FRAMES]))
    hit = next(select_rows(it, [it.rows["n_peaks"].argmax()]) for it in real if len(it.details))
    rows = np.zeros(len(frames), ROW)
    rows[frames["crystals"] > 0] = hit.rows[0]
    rows["frame"], rows["flags"] = frames["frame"], (frames["crystals"] > 0) * RowFlag.HIT.value
    holders = Holders(
        [folder_of(cluster, it.name) for it in cluster.nodes("edge") + cluster.nodes("archive")], 2
    )
    for number, first in enumerate(range(0, len(rows), batch_frames)):
        some = rows[first : first + batch_frames]
        outcomes = np.zeros(count := np.count_nonzero(some["flags"]), OUTCOME)
        outcomes["frame"], outcomes["status"] = some["frame"][some["flags"] > 0], Status.FAILED
        peaks = np.frombuffer(hit.details.tobytes() * count, hit.details.dtype)
        holders.save(number % 2, Records(Kind.FRAMES, 1, some, peaks, hit.bulk * count))
        if count:
            holders.save(number % 2, Records(Kind.OUTCOMES, 1, outcomes, np.empty(0, CRYSTAL)))
    holders.flush()


def write_record(folder, frames, rate):
    result = json.loads((folder / "final.json").read_text())[0]
    bounds = [0, *(np.flatnonzero(np.diff(frames["setting"])) + 1).tolist(), len(frames)]
    hits_before, final = np.append(0, np.cumsum(frames["crystals"] > 0)), []
    with (folder / "results.jsonl").open("w") as lines, (folder / "commands.jsonl").open("w") as commands:
        for epoch, (first, end) in enumerate(pairwise(bounds)):
            steady = frames["setting"][first] >= 0
            setting = result["setting"] | {"jet_um": 20 * int(frames["setting"][first]) % 7}
            result |= {"epoch": epoch, "first_frame": first, "kind": "steady" if steady else "transition"}
            for reached in (*range(first, end, rate // RESULTS_A_SECOND), end):
                ended, hits = reached == end, int(hits_before[reached] - hits_before[first])
                coverage = {
                    "included": reached - first,
                    "captured": reached - first,
                    "fraction": ended or None,
                }
                result |= {"version": reached, "state": "final" if ended else "open", "setting": setting}
                result["end_frame"] = end if ended else None
                result["edge"] |= {"coverage": coverage, "hits": hits, "stale": False}
                result["remote"] |= {"coverage": coverage, "hits_refined": hits, "indexed": 0}
                text = json.dumps(result)
                for viewer in "steady", "reconnecting", "remote":
                    lines.write(f'{{"viewer":"{viewer}","t":{reached / rate + 0.05},"result":{text}}}\n')
            final.append(json.loads(text))
            if steady and end < len(frames):
                request, reply = {"id": f"c{epoch}", "epoch": epoch}, {"status": "accepted", "order": epoch}
                times = {"sent_t": end / rate, "reply_t": end / rate + 0.01}
                request["set"] = {"min_peaks": 8}  # So that no motor is expected to move.
                print(json.dumps({"client": "a", **times, "request": request, "reply": reply}), file=commands)
    (folder / "final.json").write_text(json.dumps(final))
    shutil.copy(folder / "faults.jsonl", folder / "history.jsonl")


def measure(folder):
    scenario = read_scenario(folder / "long.toml")
    instrument = SimpleNamespace(truth=Truth.scripted(scenario), runs=[1])
    tables = Tables(read_cluster(folder / "cluster/cluster.toml"), instrument)
    deliveries = np.zeros(instrument.truth.timing.end_tick, DELIVERY)
    deliveries["tick"] = np.arange(len(deliveries))
    deliveries["acked_t"] = deliveries["tick"] / scenario.detector.rate_hz + 0.02
    instrument.on_delivery(deliveries)
    began, stolen, ticks = machine_ticks()
    tables.close()
    tables.write(folder, tables.read_folders())
    read_s = time.monotonic() - began
    report = judge_drill(scenario, folder)
    ended, stolen_now, ticks_now = machine_ticks()
    print(*(line[:150] for line in report.lines() if "Saved hits" in line or "failed" in line[:8]), sep="\n")
    print(
        f"{len(deliveries):,} frames: read back in {read_s:.1f} s, checked in {ended - began - read_s:.1f} s, "
        f"{ended - began:.1f} s in all; {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.1f} GB; "
        f"steal {(stolen_now - stolen) / (ticks_now - ticks):.1%}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=["make", "time"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--rate", type=int, default=5000)
    options = parser.parse_args()
    if options.step == "make":
        make(options.folder, options.minutes, options.rate)
    else:
        measure(options.folder)


if __name__ == "__main__":
    main()
