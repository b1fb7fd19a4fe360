"""Rival ways to treat hits that are still being indexed, in the real ledger and scheduler under virtual time.

python -m journal.experiments.sample_designs [--changes N] [--shard I/N]
"""

import argparse
import math
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from unittest.mock import patch

import numpy as np

from beamloop.ledger.indexing import scheduler
from beamloop.ledger.judging import verdict_state
from beamloop.verdicts.counts import outcomes
from beamloop.verdicts.evidence import weigh
from benchmarks.verdicts.cases import SPEED, TRUST
from benchmarks.verdicts.watch import play

_best_lengths = outcomes._best_lengths

DESIGNS = {
    "ours": {},
    "whatever has finished": {
        (verdict_state, "weigh"): lambda tallies, sent, *rest, **named: weigh(
            tallies, sent[sent["status"] != 0], *rest, **named
        )
    },
    "only the unbroken finished prefix": {
        (verdict_state, "weigh"): lambda tallies, sent, *rest, **named: weigh(
            tallies, sent[:0], *rest, **named
        )
    },
    "limits over all that was sent": {(outcomes, "_best_lengths"): lambda sent, *_: (len(sent),) * 3},
    "one prefix for both limits": {
        (outcomes, "_best_lengths"): lambda *arguments: _best_lengths(*arguments)[1:2] * 3
    },
    "no urgency, only the steady share": {(scheduler.Scheduler, "urgent_epochs"): lambda _: []},
}
_TIMED = ("10% over 0.5 s, expensive", "indexing rate alone, expensive", "a small, expensive centre")
CASES = [
    *(case for case in SPEED if case.name in _TIMED),
    *(
        replace(case, start=replace(case.start, seconds=10))
        for case in TRUST
        if case.name in ("slow failures", "slow successes")
    ),
]


def play_with(design: str, place: int, run: int):
    patches = [patch.object(*target, value) for target, value in DESIGNS[design].items()]
    try:
        for each in patches:
            each.start()
        return play(CASES[place], run, seed=1)
    finally:
        patch.stopall()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m journal.experiments.sample_designs")
    parser.add_argument("--changes", type=int, default=300)
    parser.add_argument("--shard", default="0/1", help="I/N: every Nth design, from number I")
    options = parser.parse_args()
    shard, shards = map(int, options.shard.split("/"))
    print("| Design |", " | ".join(case.name for case in CASES), "|", flush=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for design in list(DESIGNS)[shard::shards]:
            cells = []
            for place, case in enumerate(CASES):
                runs = range(math.ceil(options.changes / case.changes_a_run))
                jobs = [pool.submit(play_with, design, place, run) for run in runs]
                changes = [change for job in jobs for change in job.result()]
                cells.append(f"{np.mean([bool(change.wrong) for change in changes]):.1%} wrong")
                if changes[0].due("yield_"):
                    times_s = np.quantile(
                        [change.time_s("yield_") for change in changes], [0.5, 0.99], method="higher"
                    )
                    cells[-1] = "{:.2f} / {:.2f} s, ".format(*times_s) + cells[-1]
            print(f"| {design} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
