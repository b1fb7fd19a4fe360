"""How `compare` and the best setting do on epochs that lie far apart.

    python -m benchmarks.verdicts.far_apart

Each shift has 20 stays of 15 s. One move in the middle doubles the yield, and the others change nothing.
"""

import argparse
import os
import secrets
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import combinations

import numpy as np

from beamloop.verdicts.ratios import STANDARDS
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import Setting

STAYS, RATE_HZ = 20, 2000
JETS = {
    "10% over 0.5 s": Setting(0.1),
    "16% over 29 s": Setting(0.1, sigma=0, slow_sigma=0.16, slow_tau_s=29),
    "the same, with steps": Setting(0.1, sigma=0, slow_sigma=0.16, slow_tau_s=29, step_gap_s=120),
    "38% over 18 s": Setting(0.1, sigma=0, slow_sigma=0.38, slow_tau_s=18),
    "drift of 40% a minute": Setting(0.1, drift=0.05),
}


def play(jet: Setting, seed: int) -> tuple[float, float, bool, bool]:
    """The shares of equal pairs with a direction and of unequal ones called, and if the best is wrong or lacking."""
    shift = DirectShift(seed, RATE_HZ)
    shift.watching = False
    for stay in range(STAYS):
        for _ in shift.run(replace(jet, hit_prob=jet.hit_prob * (1 + (stay >= STAYS / 2)))):
            pass
    epochs, false, called = range(0, 2 * STAYS, 2), [], []
    for earlier, later in combinations(epochs, 2):
        verdict = shift.review.verdict(later, earlier)
        if earlier < STAYS <= later:
            called.append(verdict.yield_ == "better")
        else:
            false.append(any(verdict[metric] in ("better", "worse") for metric in STANDARDS))
    best = shift.review.best(epochs)
    return np.mean(false), np.mean(called), best is not None and best < STAYS, best is None


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.far_apart")
    parser.add_argument("--shifts", type=int, default=40, help="for each jet")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    options = parser.parse_args()
    print(f"seed {options.seed}")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, jet in JETS.items():
            runs = pool.map(partial(play, jet), range(options.seed, options.seed + options.shifts))
            false, called, wrong, none = np.mean(list(runs), axis=0)
            print(
                f"{name:24} false {false:.1%}, twofold called {called:.0%}; best wrong {wrong:.0%}, none {none:.0%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
