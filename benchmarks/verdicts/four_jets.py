"""Twofold, ordinary and idle moves on a calm, a wandering, a drifting and a recorded jet, with stays of 30 s.

python -m benchmarks.verdicts.four_jets [--trace FILE] [--declared SECONDS] [--moves N] [--only WORD] [--seed N]

It runs on slice tallies in virtual time. Every move counts, the first of each shift too.
"""

import argparse
import math
import os
import re
import secrets
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from beamloop.ledger.judging.verdict_state import warm_up
from benchmarks.verdicts.cases import Case, no_effect, scale_hits, twofold_hits, twofold_trace
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import METRICS, Change, play

MOVES_A_SHIFT = 25
JETS = {
    "calm": {},  # 10% over 0.5 s
    "wandering": {"slow_sigma": 0.16, "slow_tau_s": 29.0},
    "drifting": {"sigma": 0.0, "slow_sigma": 0.38, "slow_tau_s": 18.0},
}


def _ordinary_factor(random: np.random.Generator) -> float:
    return math.exp(random.uniform(math.log(1.2), math.log(1.6)))


def ordinary(setting: Setting, random: np.random.Generator) -> Setting:
    """A change of 20 to 60%, up or down."""
    return scale_hits(_ordinary_factor(random), setting, random)


def ordinary_trace(setting: Setting, random: np.random.Generator) -> Setting:
    """Some crystals of the trace are taken away, or come back."""
    return replace(setting, hit_prob=1 / _ordinary_factor(random) if setting.hit_prob == 1 else 1.0)


def cases(traces: list[Path], declared_s: float | None) -> list[Case]:
    shift, stay = {"changes_a_run": MOVES_A_SHIFT, "declared_s": declared_s}, {"seconds": 30.0, "move_s": 0.4}
    found = [
        Case(f"{name} {kind}", Setting(0.0, **stay, **jet), step, **shift)
        for name, jet in JETS.items()
        for kind, step in {"twofold": twofold_hits, "ordinary": ordinary, "idle": no_effect}.items()
    ]
    for path in traces:
        # Stays vary, so that the moves do not keep step with the trace as it repeats.
        jet = Setting(0.0, **stay, longest_s=40.0, sigma=0.0, trace=str(path), index_prob=1.0)
        rate_hz = float(np.load(path)["rate_hz"])
        found += [
            Case(f"{path.stem} {kind}", jet, step, hit_probs=(1.0,), rate_hz=rate_hz, **shift)
            for kind, step in {
                "twofold": twofold_trace,
                "ordinary": ordinary_trace,
                "idle": no_effect,
            }.items()
        ]
    return found


def row(changes: list[Change]) -> str:
    each = "/".join(str(sum(metric in change.wrong for change in changes)) for metric in METRICS)
    text = f"{len(changes)} moves, wrong {np.mean([bool(change.wrong) for change in changes]):.1%} ({each})"
    if times_s := [change.time_s("yield_") for change in changes if change.due("yield_")]:
        p50, p90, p99 = np.quantile(times_s, [0.5, 0.9, 0.99], method="higher")
        text += f", called {np.isfinite(times_s).mean():.1%}, p50/p90/p99 {p50:.2f}/{p90:.2f}/{p99:.2f} s"
    return text


def calibration(changes: list[Change]) -> str:
    """For each range of `chance_better`: its mean, and how often the yield was truly better. Each look counts."""
    said = np.array([chance for change in changes for chance in change.chances])
    helped = np.array([change.due("yield_") == "better" for change in changes for _ in change.chances])
    ranges = np.digitize(said, [0.05, 0.2, 0.4, 0.6, 0.8])
    cells = (f"{said[ranges == n].mean():.0%}: {helped[ranges == n].mean():.0%}" for n in np.unique(ranges))
    return f"chance said: true {', '.join(cells)}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.four_jets")
    parser.add_argument("--trace", type=Path, action="append", default=[], help="a run's hits")
    parser.add_argument("--declared", type=float, help="the knob's upset_s. By default it has none")
    parser.add_argument("--moves", type=int, default=600, help="for each case")
    parser.add_argument("--only", default="", help="the cases whose name has a match of this expression")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument(
        "--every-look", action="store_true", help="see all 20 results a second, which is slower"
    )
    options = parser.parse_args()
    print(f"seed {options.seed}, upset_s {options.declared}. Wrong calls are by {' / '.join(METRICS)}.")
    chosen = [case for case in cases(options.trace, options.declared) if re.search(options.only, case.name)]
    warm_up()
    play(replace(chosen[0], changes_a_run=1), 0, 0, direct=True)  # Compiled here, and not in every process.
    watched = partial(play, direct=True, every_look=options.every_look, sparing=not options.every_look)
    runs = range(math.ceil(options.moves / MOVES_A_SHIFT))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [[pool.submit(watched, case, run, options.seed) for run in runs] for case in chosen]
        played = []
        for case, shifts in zip(chosen, jobs, strict=True):
            changes = [change for shift in shifts for change in shift.result()]
            print(f"{case.name:22}", row(changes), flush=True)
            played += changes
    print(calibration(played))


if __name__ == "__main__":
    main()
