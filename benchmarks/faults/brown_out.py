"""Real peak lists on a link that is full of pixels and runs at a third for 20 s, in a whole drill at 10 kHz.

    python -m benchmarks.faults.brown_out [--expensive] [--hit-prob 0.6] [--mbit-s 1638] [--folder DIR] [--seed N]

Every hit is timed as it leaves the ledger, reaches its broker, and as its outcome does the reverse. A fresh hit is one
that was sent ahead of backfill. The link's use counts only pixels that the archive stored.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from beamloop.ledger.indexing import dispatch
from beamloop.model.results import Result
from beamloop.refine import intake, protocol
from beamloop.sim.beamline import slots
from beamloop.sim.drill.judge import judge_drill
from beamloop.sim.drill.runner import run_drill
from beamloop.sim.record import Reported, Seen, read_lines
from benchmarks.system.substitution import substitute_in_every_node
from benchmarks.verdicts.verdict_drill import drill_options, move_to, scenario_of

BEGINS_S, ENDS_S, FACTOR = 12.0, 32.0, 1 / 3
ROUND_TRIP_S, LINK_USE, SLOT_USE = 0.15, 0.85, 0.9  # The targets.
STAMP = np.dtype([("frame", "<i8"), ("unix_s", "<f8"), ("note", "<f8")])


def substitutes(host, cluster, node):
    def stamp(event, frames, notes=0.0):
        stamps = np.zeros(len(frames), STAMP)
        stamps["frame"], stamps["unix_s"], stamps["note"] = frames, time.time(), notes
        with Path(os.environ["STAMPS"], f"{node.name}.{event}").open("ab") as file:
            file.write(stamps.tobytes())

    def pack_hits(hits, priority):
        stamp("sent", hits.frames, priority)
        return protocol.pack_hits(hits, priority)

    def unpack_work(work, payload):
        stamp("arrived", work.frames)
        return protocol.unpack_work(work, payload)

    def pack_answers(run, answers):
        stamp("answered", [answer.frame for answer in answers])
        return protocol.pack_answers(run, answers)

    def unpack_outcomes(done, payload):
        records = protocol.unpack_outcomes(done, payload)
        stamp("back", records.rows["frame"], done.held_s)
        return records

    if node.role == "ledger":
        dispatch.pack_hits, dispatch.unpack_outcomes = pack_hits, unpack_outcomes
    elif node.role == "broker":
        intake.unpack_work, intake.pack_answers = unpack_work, pack_answers
    return slots.substitutes(host, cluster, node)


def journeys(stamps: Path, began_unix_s: float) -> list[np.ndarray]:
    """The first stamp of each of the four events, for every hit that was answered. Times are the drill's."""
    events = []
    for event in ("sent", "arrived", "answered", "back"):
        table = np.concatenate([np.fromfile(file, STAMP) for file in stamps.glob(f"*.{event}")])
        table["unix_s"] -= began_unix_s
        table.sort(order=["frame", "unix_s"])
        events.append(table[np.unique(table["frame"], return_index=True)[1]])
    return [table[np.isin(table["frame"], events[-1]["frame"])] for table in events]


def link_use(out: Path, mbit_s: float) -> float:
    bytes_a_second = 0.0
    reports = [
        line for line in read_lines(out, "health", Reported) if BEGINS_S < line.t < ENDS_S and line.health
    ]
    for node in {line.node for line in reports if "pulled_bytes_total" in line.health.gauges}:
        first, *_, last = (line for line in reports if line.node == node)
        pulled = last.health.gauges["pulled_bytes_total"] - first.health.gauges["pulled_bytes_total"]
        bytes_a_second += pulled / (last.t - first.t)
    return bytes_a_second / (mbit_s * FACTOR * 125_000)


def slot_use(out: Path, ended_s: np.ndarray, held_s: np.ndarray, n_slots: int) -> float | None:
    """Over the seconds in which more hits were shed than there are slots. A try that was stopped counts as idle."""
    latest, least_shed = {}, {}
    for seen in read_lines(out, "history", Seen):
        latest[seen.result.epoch] = seen.result.remote.hits_shed
        least_shed[int(seen.t)] = min(least_shed.get(int(seen.t), np.inf), sum(latest.values()))
    busy = [
        (ended_s.clip(second, second + 1) - (ended_s - held_s).clip(second, second + 1)).sum()
        for second, shed in least_shed.items()
        if shed > max(n_slots, 2000)
    ]
    return float(np.mean(busy)) / n_slots if busy else None


def in_ms(times_s: np.ndarray) -> str:
    return "median {:.0f}, p99 {:.0f}, worst {:.0f} ms".format(*1000 * np.quantile(times_s, [0.5, 0.99, 1]))


def main() -> int:
    parser = drill_options(__doc__)
    parser.add_argument("--hit-prob", type=float, default=0.6)
    parser.add_argument("--mbit-s", type=float, default=1638.0)
    options = parser.parse_args()
    brown_out = {
        "at_s": BEGINS_S,
        "for_s": ENDS_S - BEGINS_S,
        "kind": "link_rate",
        "target": "link",
        "factor": FACTOR,
    }
    scenario = scenario_of(
        options,
        options.hit_prob,
        [move_to(number, at_s, options.hit_prob) for number, at_s in enumerate([16.0, 24.0], 1)],
        duration_s=ENDS_S + 2,
        link={"mbit_s": options.mbit_s, "round_trip_ms": 40},
        fault=[brown_out],
    )
    substitute_in_every_node("benchmarks.faults.brown_out:substitutes")
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        out, stamps = Path(folder, "record"), Path(folder)
        os.environ["STAMPS"] = folder
        uvloop.run(run_drill(scenario, out))
        report = judge_drill(scenario, out)
        began_unix_s = msgspec.json.decode((out / "clock.json").read_bytes())["first_frame_unix_s"]
        sent, arrived, answered, back = journeys(stamps, began_unix_s)
        link = link_use(out, options.mbit_s)
        n_slots = scenario.nodes.remote * scenario.nodes.slots_per_remote
        busy = slot_use(out, answered["unix_s"], back["note"], n_slots)
        states = {
            each.state for each in msgspec.json.decode((out / "final.json").read_bytes(), type=list[Result])
        }
    fresh = (
        (sent["note"] < protocol.Priority.BACKFILL) & (sent["unix_s"] > BEGINS_S) & (sent["unix_s"] < ENDS_S)
    )
    whole_s = (back["unix_s"] - sent["unix_s"])[fresh]
    crossing_s = whole_s - (answered["unix_s"] - arrived["unix_s"])[fresh]
    print(f"seed {options.seed}", *(line for line in report.lines() if " passed " not in line), sep="\n")
    print(f"{fresh.sum():,} fresh hits. To the broker and back: {in_ms(crossing_s)}")
    print(
        f"With the wait for a slot: {in_ms(whole_s - back['note'][fresh])}. With indexing: {in_ms(whole_s)}"
    )
    print(f"Link used: {link:.1%}. Epochs ended {', '.join(states)}.")
    print("No backlog of hits formed." if busy is None else f"Slots busy while hits were shed: {busy:.1%}")
    met = np.quantile(crossing_s, 0.99) < ROUND_TRIP_S and link >= LINK_USE and (busy or 1) >= SLOT_USE
    return 0 if report.passed and met and states == {"final"} else 1


if __name__ == "__main__":
    sys.exit(main())
