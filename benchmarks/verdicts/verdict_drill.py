"""Time to verdict on real processes, sockets and disks: drills of twofold changes, with one in six of no effect.

    python -m benchmarks.verdicts.verdict_drill [--expensive] [--link-down] [--drifting] [--centre-only] [--small]
        [--no-wait] [--edge-dies] [--changes N] [--stay-s S] [--drills N] [--pool FILE] [--folder DIR] [--seed N]

Each drill adds a line to the --pool file, and the figures are of all its lines. So files from several machines can be
joined with `cat`, and read with `--drills 0`. A drill needs about 12 cores, and 1 GB in the folder for each change.
"""

import argparse
import math
import secrets
import sys
import tempfile
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import tomli_w
import uvloop
from msgspec.structs import replace

from beamloop.sim.checks.expectations import Timing
from beamloop.sim.checks.record import Record
from beamloop.sim.drill.judge import judge_drill
from beamloop.sim.drill.runner import run_drill
from beamloop.sim.record import Seen, read_lines
from beamloop.sim.scenario import Scenario, parse_scenario

FIRST_S = 15.0
LADDERS = ((0.02, 0.04, 0.08, 0.16, 0.32), (0.0375, 0.075, 0.15, 0.3, 0.6))  # Of hit rates.
COSTS = {"cost_ok_s": [0.4, 0.5], "cost_fail_s": [1.2, 0.5]}
DRIFTING = {"wander_sigma": 0.0, "slow_sigma": 0.38, "slow_tau_s": 18.0}
MODES = {
    "link_down": "the link fails at about the first move, and stays down until the last frame",
    "drifting": "a jet of 38%% over 18 s, and moves of 0.4 s. It is judged at p95",
    "centre_only": "index nothing at the hutch",
    "no_wait": "the knob declares that it cannot upset the jet, in place of 1.2 s",
    "edge_dies": "an edge node loses its power at every fifth move, and is back two moves later",
    "small": "2 kHz with 8 to 32%% hits, two edge nodes and one indexer, which fits four cores",
}


class Budget(msgspec.Struct, array_like=True):
    """Where the time to one verdict on yield went, in seconds."""

    settling: float  # Frames at the new setting that the transition took in.
    frames: float  # Those that the verdict rests on.
    counting: float  # From the capture of the last of them until a viewer had the verdict.


class Drill(msgspec.Struct):
    seed: int
    expensive: bool
    timings: list[Timing]
    without_effect: int
    false: int
    remarks: list[str]  # Checks that failed, and what each late verdict waited for.
    promises_kept: bool
    modes: tuple[str, ...] = ()
    budgets: list[Budget] = []
    so_far: list[Timing] = []  # Of the quick statement on the yield.


def drill_options(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--expensive", action="store_true", help="1,024 slots that each take about 0.7 s a hit"
    )
    parser.add_argument("--folder", type=Path, help="where the temporary files go")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    return parser


def move_to(number: int, at_s: float, hit_prob: float) -> dict:
    move = {"by": "operator", "knob": "jet_um", "value": float(number % 100), "move_s": 0.3}
    return {"id": f"S{number}", "at_s": at_s, "truth": {"hit_prob": hit_prob}} | move


def scenario_of(options: argparse.Namespace, hit_prob: float, moves: list[dict], **more) -> Scenario:
    sample = {"hit_prob": hit_prob, "wander_sigma": 0.1, "wander_tau_s": 0.5, "index_ok": [0.7, 0.5]}
    fields = {
        "name": "changes",
        "seed": options.seed,
        "drain_s": 400,
        "detector": {
            "rate_hz": 10_000,
            "adu_per_photon": 30,
            "pedestal_adu": [1000, 40],
            "read_noise_adu": 4.0,
        },
        "nodes": {"edge": 4, "remote": 8, "slots_per_remote": 128 if options.expensive else 1},
        "traffic": {"lane_weights": [4, 3, 2, 1]},
        "link": {"mbit_s": 1638, "round_trip_ms": 40},
        "sample": sample | (COSTS if options.expensive else {}),
        "setting": [{"id": "S0", "at_s": 0.0}, *moves],
    }
    return parse_scenario(tomli_w.dumps(fields | more))


def twofold_changes(options: argparse.Namespace) -> Scenario:
    random, moves = Random(options.seed), []
    ladder = LADDERS[0][2:] if options.small else random.choice(LADDERS)
    level = first = random.randrange(len(ladder))
    for number in range(1, options.changes + 1):
        step = random.choice([s for s in (-1, 1) if 0 <= level + s < len(ladder)]) if number % 6 else 0
        level += step
        expect = {name: {"verdict": "none"} for name in ("hit", "index", "yield")}
        if step:
            call = "better" if step > 0 else "worse"
            expect["hit"] = {"verdict": call, "by_s": 2.0 if options.drifting else 1.5}
            expect["yield"] = {"verdict": call, "by_s": yield_deadline_s(options), "so_far_by_s": 1.0}
        move = move_to(number, FIRST_S + options.stay_s * (number - 1), ladder[level])
        moves.append(move | {"expect": expect} | ({"move_s": 0.4} if options.drifting else {}))
    # The shares of late and of false verdicts are judged over the pool.
    checks = {"max_wrong_verdicts": 3 * options.changes, "min_on_time_share": 0.0}
    duration_s, down_s = FIRST_S + options.stay_s * options.changes, FIRST_S + random.uniform(-0.5, 1.0)
    faults = [{"at_s": down_s, "kind": "link_down", "for_s": duration_s - down_s}] * options.link_down
    for number, move in enumerate(moves[2:-2:5] * options.edge_dies):
        at_s, target = move["at_s"] + random.uniform(-0.3, 0.7), f"edge:{number % 4}"
        faults.append({"at_s": at_s, "kind": "power_loss", "target": target, "for_s": 2 * options.stay_s})
    more = {"instrument": {"upset_s": 0.0}} if options.no_wait else {}
    scenario = scenario_of(
        options, ladder[first], moves, duration_s=duration_s, checks=checks, fault=faults, **more
    )
    if options.small:
        detector, nodes = (
            replace(scenario.detector, rate_hz=2000.0),
            replace(scenario.nodes, edge=4 if options.edge_dies else 2, remote=1),
        )
        traffic = replace(scenario.traffic, lane_weights=(3, 2, 2, 1)[: nodes.edge])
        scenario = replace(scenario, detector=detector, nodes=nodes, traffic=traffic)
    return replace(
        scenario,
        nodes=replace(scenario.nodes, hutch_indexing=not options.centre_only),
        sample=replace(scenario.sample, **DRIFTING) if options.drifting else scenario.sample,
    )


def yield_deadline_s(options: argparse.Namespace) -> float:
    if options.centre_only and options.expensive:
        return 4.0
    return (
        1.5 if (options.link_down or options.expensive or options.no_wait) and not options.drifting else 2.0
    )


def run_one(options: argparse.Namespace) -> Drill:
    scenario = twofold_changes(options)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        uvloop.run(run_drill(scenario, out := Path(folder)))
        report, record = judge_drill(scenario, out), Record.read(out)
        results = read_lines(out, "results", Seen)
    remarks = [f"{check.name}: {check.detail}" for check in report.checks if check.status == "failed"]
    false, budgets = 0, []
    for place, setting in enumerate(scenario.setting[1:], 1):
        own = [seen for seen in results if record.setting_of.get(seen.result.epoch) == place]
        calls = {
            seen.result.verdict[name]
            for seen in own
            for name in ("hit_rate", "index_rate", "yield", "resolution")
        }
        false += setting.expect.hit.verdict == "none" and bool(calls & {"better", "worse"})
        settled_t = record.truth["t"][record.truth["setting"] == place].min(initial=math.inf)
        if called := [seen for seen in own if seen.result.verdict.yield_ == setting.expect.yield_.verdict]:
            budgets.append(budget_of(min(called, key=lambda seen: seen.t), record, settled_t))
        for timing in report.verdicts:
            if timing.setting == setting.id and seconds(timing) > timing.deadline_s:
                held = [seen for seen in own if seen.t <= settled_t + timing.deadline_s]
                remarks.append(
                    f"{timing.setting} {timing.metric} took {seconds(timing):.2f} s. {state(held, timing)}"
                )
    modes = tuple(mode for mode in MODES if getattr(options, mode))
    return Drill(
        options.seed,
        options.expensive,
        report.verdicts,
        options.changes // 6,
        false,
        remarks,
        report.passed,
        modes,
        budgets,
        report.so_far,
    )


def budget_of(seen: Seen, record: Record, settled_t: float) -> Budget:
    result, truth = seen.result, record.truth
    times = truth["t"][(truth["run"] == result.run) & (truth["frame"] >= result.first_frame)]
    first_t, last_t = np.sort(times)[[0, result.edge.coverage.included - 1]].tolist()
    return Budget(first_t - float(settled_t), last_t - first_t, seen.t - last_t)


def state(held: list[Seen], timing: Timing) -> str:
    """Tells a verdict that waited for frames or outcomes from one that waited for the jet."""
    if not held:
        return "At its deadline the epoch had no result."
    edge, remote, verdict = held[-1].result.edge, held[-1].result.remote, held[-1].result.verdict
    return (
        f"At its deadline {edge.coverage.included:,} of {edge.coverage.captured:,} frames were in, {edge.age_s:.2f} s "
        f"old, with {edge.hits:,} hits and {remote.hits_refined:,} outcomes, "
        f"{held[-1].result.hutch.hits_sampled if held[-1].result.hutch else 0:,} at the hutch; "
        f"by the {verdict.indexer}, {verdict.change.get(timing.metric)}"
    )


def seconds(timing: Timing) -> float:
    return math.inf if timing.seconds is None else timing.seconds


def summarise(drills: list[Drill]) -> bool:
    """For drills of one kind. Returns whether they met the targets."""
    modes = "".join(f", {mode.replace('_', ' ')}" for mode in drills[0].modes)
    print(
        f"{len(drills)} drills with the {'expensive' if drills[0].expensive else 'built-in'} indexer{modes}"
    )
    for drill in drills:
        for remark in drill.remarks:
            print(f"  seed {drill.seed}: {remark}")
    met = all(drill.promises_kept for drill in drills)
    for metric in ("hit_rate", "yield"):
        timings = [timing for drill in drills for timing in drill.timings if timing.metric == metric]
        times_s, deadline_s = np.array([seconds(timing) for timing in timings]), timings[0].deadline_s
        median, p95, p99, worst = np.quantile(times_s, [0.5, 0.95, 0.99, 1], method="higher")
        print(
            f"  {metric}: median {median:.2f}, p95 {p95:.2f}, p99 {p99:.2f}, worst {worst:.2f} s; "
            f"{(times_s > deadline_s).sum()} of {len(times_s)} over {deadline_s:g} s"
        )
        met &= (p95 if "drifting" in drills[0].modes else p99) <= deadline_s
    if so_far_s := [seconds(timing) for drill in drills for timing in drill.so_far]:
        median, p90, worst = np.quantile(so_far_s, [0.5, 0.9, 1], method="higher")
        late = f"{sum(it > 1 for it in so_far_s)} of {len(so_far_s)} over 1 s"
        print(f"  yield so far: median {median:.2f}, p90 {p90:.2f}, worst {worst:.2f} s; {late}")
    if budgets := [msgspec.structs.astuple(each) for drill in drills for each in drill.budgets]:
        parts = zip(Budget.__struct_fields__, *np.quantile(budgets, [0.5, 0.95], axis=0), strict=True)
        print("  yield, median / p95:", ", ".join(f"{name} {a:.3f} / {b:.3f} s" for name, a, b in parts))
    false, without_effect = (
        sum(drill.false for drill in drills),
        sum(drill.without_effect for drill in drills),
    )
    print(f"  false verdicts on {false} of {without_effect} changes without effect")
    return met and false <= math.ceil(0.05 * without_effect)


def main() -> int:
    parser = drill_options(__doc__)
    parser.add_argument("--changes", type=int, default=18, help="in each drill")
    parser.add_argument("--stay-s", type=float, default=7.0, help="from one move to the next")
    parser.add_argument("--drills", type=int, default=1)
    parser.add_argument("--pool", type=Path)
    for mode, meaning in MODES.items():
        parser.add_argument(f"--{mode.replace('_', '-')}", action="store_true", help=meaning)
    options = parser.parse_args()
    drills = []
    for _ in range(options.drills):
        drills.append(run_one(options))
        options.seed += 1
        if options.pool:
            with options.pool.open("ab") as pool:
                pool.write(msgspec.json.encode(drills[-1]) + b"\n")
    if options.pool:
        drills = msgspec.json.Decoder(Drill).decode_lines(options.pool.read_bytes())
    kinds = sorted({(drill.expensive, drill.modes) for drill in drills})
    met = [summarise([drill for drill in drills if (drill.expensive, drill.modes) == kind]) for kind in kinds]
    return 0 if met and all(met) else 1


if __name__ == "__main__":
    sys.exit(main())
