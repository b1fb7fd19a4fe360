"""How `beamloop export` and `audit` grow with a shift, on made-up logs of real 4-megapixel hits.

    python -m benchmarks.export.export_shift make FOLDER [--epochs 64] [--frames 62500] [--whole 4] [--whole-hits 600]
    python -m benchmarks.export.export_shift time FOLDER export --epoch 4 --no-pixels
    python -m benchmarks.export.export_shift time FOLDER --served --tasks 4 --cores-each 1 export --no-pixels
    python -m benchmarks.export.export_shift time FOLDER audit

Each batch has five frames, of which three are hits, and lies on two of four edge nodes. The first `--whole` epochs have
their pixels, and the next has 4,638 hits. All but those first ones are trimmed, so export them with --no-pixels.
Without `--served` the cluster is stopped, so the time and the CPU include the nodes that the command starts.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from itertools import count, cycle
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.adapters.winners import Winners, crystals_of
from beamloop.config.file import read_cluster, write_cluster
from beamloop.control.epoch_map import WATERMARK_KEY, epoch_key
from beamloop.control.store.sqlite import SqliteFile
from beamloop.ledger.publishing.published import result_key
from beamloop.model.records import OUTCOME, ROW, BatchId, Kind, Records, Status
from beamloop.net.access import folder_of
from beamloop.storage.batch import select_rows
from beamloop.storage.offline import read_folder
from benchmarks.export.made_up_logs import Holders, machine_ticks, run_drill

SCENARIO = """
seed = 7
duration_s = 5
drain_s = 60
nodes = { edge = 4, remote = 1, archive = 0 }
viewers = { subscribers = 2, pollers = 0 }
detector = { shape = [2048, 2048], pixel_mm = 0.075, rate_hz = 6, masked_frac = 0.003 }
sample = { hit_prob = 0.6, background_photons = 0.5, solvent_ring_photons = 2.0 }
"""
BATCH_FRAMES, BATCH_HITS, BATCHES_AN_OUTCOME = 5, 3, 10
SHORT_EPOCH_FRAMES = 7730
SERVED_HOST, FIRST_PORT = "127.0.20.1", 20000


def real_batches(cluster):
    """Batches of the drill's hits, each with its outcomes. Frames count from 0."""
    stored = {
        it.id: it.records
        for node in cluster.nodes("edge")
        for it in read_folder(folder_of(cluster, node.name))
    }
    winners = Winners()
    for name, records in stored.items():
        if records.kind != Kind.CONTROL_LOG:
            hits = (
                records.rows["n_peaks"] > 0
                if records.kind == Kind.FRAMES
                else np.ones(len(records.rows), bool)
            )
            winners.add(name, records, hits)
    frames, crystals = winners.tables()
    for three in np.split(frames, range(BATCH_HITS, len(frames), BATCH_HITS))[:-1]:
        hits = [select_rows(stored[BatchId(it["stream"], it["sequence"])], [it["place"]]) for it in three]
        rows, outcomes = np.zeros(BATCH_FRAMES, ROW), np.zeros(BATCH_HITS, OUTCOME)
        rows[:BATCH_HITS], outcomes["n_crystals"] = three["row"], three["n_crystals"]
        rows["frame"], outcomes["frame"] = np.arange(BATCH_FRAMES), np.arange(BATCH_HITS)
        outcomes["status"] = np.where(three["n_crystals"], Status.INDEXED, Status.FAILED)
        peaks, pixels = np.concatenate([it.details for it in hits]), b"".join(it.bulk for it in hits)
        lattices = np.concatenate([crystals_of(it, crystals) for it in three])
        yield Records(Kind.FRAMES, 1, rows, peaks, pixels), Records(Kind.OUTCOMES, 1, outcomes, lattices)


def make(folder, options):
    run_drill(SCENARIO, folder)
    cluster = read_cluster(folder / "cluster/cluster.toml")
    nodes = (
        replace(it, address=it.address and f"{SERVED_HOST}:{port}")
        for it, port in zip(cluster.node, count(FIRST_PORT, 2))
    )
    write_cluster(replace(cluster, node=tuple(nodes)), folder / "cluster/cluster.toml")
    batches, edges = (
        list(real_batches(cluster)),
        [folder_of(cluster, it.name) for it in cluster.nodes("edge")],
    )
    pairs, first_frame = [Holders(edges[:2], 2), Holders(edges[2:], 2)], 0
    store = SqliteFile(folder_of(cluster, "store0") / "control.sqlite")
    entries = store.load()
    epoch, result = msgspec.json.decode(entries[epoch_key(0)]), msgspec.msgpack.decode(entries[result_key(0)])
    if epoch.get("setup"):
        epoch["setup"]["files"] = {}  # The mask was stored in the logs that have just been replaced.
    lengths = [options.whole_hits // BATCH_HITS * BATCH_FRAMES] * options.whole + [SHORT_EPOCH_FRAMES]
    for number, length in enumerate(lengths + [options.frames] * options.epochs):
        span = range(first_frame, first_frame + length, BATCH_FRAMES)
        indexed, hits = (
            write_epoch(pairs, batches, span, whole=number < options.whole),
            len(span) * BATCH_HITS,
        )
        first_frame += len(span) * BATCH_FRAMES
        bounds = {"first_frame": span.start, "end_frame": first_frame}
        coverage = dict.fromkeys(("included", "captured"), first_frame - span.start) | {"fraction": 1.0}
        result["edge"] |= {"coverage": coverage, "hits": hits}
        result["remote"] |= {"coverage": coverage, "hits_refined": hits, "indexed": indexed}
        entries[epoch_key(number)] = msgspec.json.encode(epoch | bounds | {"number": number})
        entries[result_key(number)] = msgspec.msgpack.encode(result | bounds | {"epoch": number})
    watermark = msgspec.json.decode(entries[WATERMARK_KEY]) | {"frame": first_frame, "captured": first_frame}
    store.write(entries | {WATERMARK_KEY: msgspec.json.encode(watermark)})
    store.close()
    for holders in pairs:
        holders.flush()


def write_epoch(pairs, batches, span, whole):
    """Returns how many of its hits are indexed."""
    indexed, waiting = 0, []
    for turn, (first, (frames, answers)) in enumerate(zip(span, cycle(batches))):
        rows, outcomes = (
            np.frombuffer(bytearray(it.rows.tobytes()), it.rows.dtype) for it in (frames, answers)
        )
        rows["frame"] += first
        outcomes["frame"] += first
        pairs[turn % 2].save(
            turn // 2 % 2, Records(Kind.FRAMES, 1, rows, frames.details, frames.bulk * whole)
        )
        waiting.append((outcomes.tobytes(), answers.details.tobytes()))
        indexed += int(np.count_nonzero(outcomes["n_crystals"]))
        if len(waiting) == BATCHES_AN_OUTCOME or first == span[-1]:
            outcomes, lattices = (b"".join(parts) for parts in zip(*waiting, strict=True))
            tables = np.frombuffer(outcomes, OUTCOME), np.frombuffer(lattices, answers.details.dtype)
            pairs[turn // BATCHES_AN_OUTCOME % 2].save(0, Records(Kind.OUTCOMES, 1, *tables))
            waiting = []
    return indexed


def family_of(pid):
    try:
        tasks = Path(f"/proc/{pid}/task").glob("*/children")
        return [
            pid,
            *(it for task in tasks for child in task.read_text().split() for it in family_of(int(child))),
        ]
    except OSError:
        return []


def cpu_times(pids):
    """By process, of those that are still there."""
    found = {}
    for pid in pids:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        found[pid] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return found


def measure(folder, options, arguments):
    site, out, beamloop = (
        folder / "cluster",
        options.out or folder / "export",
        [sys.executable, "-m", "beamloop"],
    )
    shutil.rmtree(out, ignore_errors=True)
    arguments += ["--out", str(out.resolve())] * (arguments[0] == "export")
    with ExitStack() as stack:
        nodes = []
        if options.served:
            serve = [*beamloop, "experiment", "serve", "default"]
            server = stack.enter_context(subprocess.Popen(serve, cwd=site, stdout=subprocess.PIPE))
            stack.callback(server.terminate)
            server.stdout.readline()
            nodes = family_of(server.pid)
        cores, tasks, idle = cycle(sorted(os.sched_getaffinity(0))), [], cpu_times(nodes)
        began, stolen, ticks = machine_ticks()
        for _ in range(options.tasks):
            pin = ["taskset", "-c", ",".join(str(next(cores)) for _ in range(options.cores_each))]
            command = [*pin * bool(options.cores_each), *beamloop, *arguments]
            tasks.append(subprocess.Popen(command, cwd=site, stdout=subprocess.DEVNULL).pid)
        cpu, peak_kb, first_s = {}, 0, None
        while tasks:
            time.sleep(0.05)
            if first_s is None and any(out.glob("*.stream")):
                first_s = time.monotonic() - began
            for task in tasks.copy():
                cpu |= cpu_times(family_of(task))
                pid, status, usage = os.wait4(task, os.WNOHANG)
                if pid:
                    tasks.remove(task)
                    peak_kb = max(peak_kb, usage.ru_maxrss)
                    if status:
                        sys.exit("The command failed.")
        ended, stolen_now, ticks_now = machine_ticks()
        nodes_s = sum(cpu_times(nodes).values()) - sum(idle.values())
    size_bytes = sum(path.stat().st_size for path in out.glob("epoch_*"))
    shutil.rmtree(out, ignore_errors=True)
    print(
        f"{ended - began:.1f} s; first stream after {first_s or 0:.1f} s; CPU {sum(cpu.values()):.1f} s, and "
        f"{nodes_s:.1f} s in served nodes; largest process {peak_kb / 1e3:.0f} MB; wrote {size_bytes / 1e6:,.0f} MB; "
        f"steal {(stolen_now - stolen) / (ticks_now - ticks):.1%}"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("step", choices=["make", "time"])
    parser.add_argument("folder", type=Path)
    numbers = {"epochs": 64, "frames": 62_500, "whole": 4, "whole-hits": 600, "tasks": 1, "cores-each": 0}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--served", action="store_true", help="Start the nodes before the clock.")
    parser.add_argument("--out", type=Path, help="For the exported files. It is emptied.")
    options, arguments = parser.parse_known_args()
    if options.step == "make":
        make(options.folder, options)
    else:
        measure(options.folder, options, arguments)


if __name__ == "__main__":
    main()
