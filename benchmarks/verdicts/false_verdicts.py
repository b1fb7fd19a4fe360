"""The share of false verdicts on every jet of the suites, in virtual time.

python -m benchmarks.verdicts.false_verdicts [NUMBER ...] [--moves N] [--trace FILE] [--only WORD] [--seed N]

Each jet is played with the `upset_s` that its case declares, with the default wait, and with no wait unless its moves
upset it or make it rougher. It fails if the upper 95% limit of any share exceeds what is allowed.

`--record` plays only the cases that `RECORD` lacks, and adds each as it ends. Empty that file if the model changes.
"""

import argparse
import math
import os
import re
import secrets
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from multiprocessing import Pipe, get_context
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from scipy.stats import beta

from beamloop.ledger.judging.hutch_sample import compile_kernels
from beamloop.ledger.judging.verdict_state import warm_up
from beamloop.verdicts.risk import ALLOWED
from benchmarks.verdicts import cases
from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.looking import WatchedShift
from benchmarks.verdicts.watch import METRICS, Change, begin, play, watch

RECORD = Path(__file__).parents[2] / "docs/reference/false-verdicts.txt"


def all_cases(traces: list[Path]) -> list[Case]:
    found = [
        *cases.TRUST,
        *cases.REAL_TRUST,
        *(cases.trace_cases(path)[1] for path in traces),
        *cases.ODD_TRUST,
        *cases.SHIFT_TRUST,
        *cases.HARD_TRUST,
        *(case for case in cases.DIPS if case.name.endswith("idle")),
        *(case for case in cases.LONG_LAGS if case.step is cases.no_effect),
        *cases.WITHOUT_CENTRE_TRUST,
    ]
    calm = [case for case in found if case.tests_only_the_jet and not _moves_touch_the_jet(case)]
    declared = [case for case in found if case.tests_only_the_jet and case.declared_s]
    return [
        *found,
        *(replace(case, declared_s=0.0) for case in calm),
        *(replace(case, declared_s=None) for case in declared),
    ]


def _moves_touch_the_jet(case: Case) -> bool:
    random = np.random.default_rng(0)
    return any(
        it.upset or it.upset_sigma or it.sigma != case.start.sigma
        for it in (case.step(replace(case.start, hit_prob=0.1), random) for _ in range(100))
    )


def name_of(case: Case) -> str:
    wait = {None: "default wait", 0.0: "no wait"}.get(case.declared_s, f"upset_s = {case.declared_s}")
    return f"{case.name} ({wait})"


def is_idle(change: Change) -> bool:
    """Of a roughening and the calm that follows it, only the first is hard."""
    return not change.due("yield_") and change.after.sigma >= change.before.sigma


def first_moves(case: Case, run: int, seed: int, every_look: bool) -> list[Change]:
    """The case's one move, after each number of quiet moves that it allows.

    Each is played in a fork of one quiet shift, which saves playing that shift anew for every move.
    """
    shift, setting, random = begin(case, run, seed, True, every_look, direct=True, sparing=not every_look)
    changes = []
    for quiet_moves, luck in enumerate(random.spawn(1 + case.least_quiet_moves + case.quiet_moves)):
        for _ in shift.run(setting):
            pass
        if quiet_moves < case.least_quiet_moves:
            continue
        reader, writer = Pipe(duplex=False)
        fork = get_context("fork").Process(target=_branch, args=(shift, case, setting, luck, writer))
        fork.start()
        writer.close()
        changes.append(reader.recv())
        fork.join()
    return changes


def _branch(
    shift: WatchedShift, case: Case, setting: Setting, luck: np.random.Generator, writer: Connection
) -> None:
    shift.jet.branch(luck)
    watch(shift, change := Change(setting, case.step(setting, luck)))
    writer.send(change)


def count(case: Case, run: int, seed: int, every_look: bool) -> np.ndarray:
    """The idle moves of one shift, those with a false verdict on any metric and on each, and the seconds taken."""
    started_s = sum(os.times()[:4])
    if case.quiet_moves:
        changes = first_moves(case, run, seed, every_look)
    else:
        changes = play(case, run, seed, every_look=every_look, direct=True, sparing=not every_look)
    wrong = [change.wrong for change in changes if is_idle(change)]
    by_metric = (sum(metric in it for it in wrong) for metric in METRICS)
    return np.array([len(wrong), sum(map(bool, wrong)), *by_metric, sum(os.times()[:4]) - started_s])


def runs_for(case: Case, moves: int) -> int:
    """So many shifts have about that many idle moves."""
    random, setting, idle = np.random.default_rng(0), replace(case.start, hit_prob=0.15), 0
    for _ in range(shifts := 200):
        before = setting
        for _ in range(case.changes_a_run):
            idle += is_idle(Change(before, before := case.step(before, random))) * (1 + case.quiet_moves)
    is_drawn = idle % shifts > 0  # Then a few more shifts make up for bad luck.
    return math.ceil(moves * shifts / idle * (1.07 if is_drawn else 1))


def upper_limit(moves: np.ndarray, false: np.ndarray) -> float:
    """The one-sided 95% limit of the share of false verdicts, from each shift's counts.

    It is Clopper and Pearson's. The moves of a shift share what it has learnt, so they count as fewer if the shifts
    differ by more than chance.
    """
    total, share = moves.sum(), false.sum() / moves.sum()
    if share == 1:
        return 1.0
    scatter = ((false - share * moves) ** 2).sum() * len(moves) / max(len(moves) - 1, 1)
    worth = total / max(scatter / (total * share * (1 - share)), 1) if share else total
    return float(beta.ppf(0.95, worth * share + 1, worth * (1 - share)))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.false_verdicts")
    parser.add_argument("numbers", nargs="*", type=int, help="the cases to play, in this order")
    parser.add_argument("--record", action="store_true", help="go on with the published sweep")
    parser.add_argument("--moves", type=int, default=1000, help="idle ones, for each jet and knob")
    parser.add_argument("--trace", type=Path, action="append", default=[], help="a run's hits")
    parser.add_argument("--only", default="", help="the cases whose name has a match of this expression")
    parser.add_argument("--shard", default="0/1", help="I/N: every Nth case, from number I")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument(
        "--every-look", action="store_true", help="see all 20 results a second, which is slower"
    )
    options = parser.parse_args()
    print(f"seed {options.seed}. False verdicts are also given by {' / '.join(METRICS)}.", flush=True)
    shard, shards = map(int, options.shard.split("/"))
    numbered = [it for it in enumerate(all_cases(options.trace)) if re.search(options.only, name_of(it[1]))]
    if options.numbers:
        numbered = [(number, dict(numbered)[number]) for number in options.numbers]
    if options.record:
        numbered = [it for it in numbered if f"  {name_of(it[1])}\n" not in RECORD.read_text()]
    warm_up()
    compile_kernels()
    play(
        replace(cases.TRUST[0], changes_a_run=1), 0, 0, direct=True
    )  # Compiled here, and not in every process.
    most = 0.0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [
            [
                pool.submit(count, case, run, options.seed, options.every_look)
                for run in range(runs_for(case, options.moves))
            ]
            for _, case in numbered[shard::shards]
        ]
        for (number, case), shifts in zip(numbered[shard::shards], jobs, strict=True):
            counts = np.array([shift.result() for shift in shifts])
            moves, false, *by_metric, cpu_s = counts.sum(axis=0).astype(int).tolist()
            limit, each = upper_limit(*counts.T[:2]), "/".join(map(str, by_metric))
            most = max(most, limit)
            figures = f"{false / moves:5.1%} (under {limit:5.1%}) {false:3} of {moves:4} {each:12}"
            print(f"{number:3} {figures} {cpu_s:4} s  {name_of(case)}", flush=True)
            if options.record:
                with RECORD.open("a") as record:
                    print(f"{figures} seed {options.seed:<10}  {name_of(case)}", file=record)
    return int(most > ALLOWED)


if __name__ == "__main__":
    sys.exit(main())
