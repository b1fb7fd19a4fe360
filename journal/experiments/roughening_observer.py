"""The fewest false verdicts that any method can give when a move leaves the jet rough and slow, and changes no mean.

python -m journal.experiments.roughening_observer [--changes N] [--seed N]

The observer knows both jets, and that only two things can have happened: that roughening, or a twofold change on the
jet as it was. It looks once, at the deadline, and calls by the exact likelihood ratio, at the threshold that finds 99%
of the twofold changes. By the lemma of Neyman and Pearson no rule that meets the deadline is wrong less often. Slices
are normal on the log scale.
"""

import argparse
import math

import numpy as np
from scipy.linalg import solve_triangular

from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.looking import EDGE_S, PUBLISH_S, SETTLE_S, TICK_S

STAY_S, GAP_S, FRAMES_A_SLICE = 15.0, 0.4, 500
CALM, ROUGH = 0.1, 0.3
TIMES_S = {
    "fast, and stays so": (0.5, 0.5),
    "slow, and stays so": (3.0, 3.0),
    "fast, and turns slow": (0.5, 3.0),
}
DEADLINES_S = (1.5, 2.0, 3.0, 4.0)


class Jets:
    """The slices before and after a move, as one normal vector with an unknown level."""

    def __init__(self, hit_prob, factor, sizes, times_s, seen_s, afresh):
        is_new = np.arange(round((STAY_S + seen_s) / TICK_S)) >= round(STAY_S / TICK_S)
        from_move_s = (np.arange(len(is_new)) + 0.5) * TICK_S - STAY_S + GAP_S * is_new
        swings, size = from_move_s / np.where(is_new, *times_s[::-1]), np.where(is_new, *sizes[::-1])
        wander = np.outer(size, size) * np.exp(-np.abs(np.subtract.outer(swings, swings)))
        if afresh:
            wander *= np.equal.outer(is_new, is_new)
        share = hit_prob * factor**is_new
        self.mean = np.log(share) - size**2 / 2
        self.root = np.linalg.cholesky(wander + np.diag((1 / share - 1) / FRAMES_A_SLICE) + 100.0)

    def draw(self, random, count):
        return self.mean[:, None] + self.root @ random.normal(size=(len(self.mean), count))

    def log_density(self, slices):
        errors = solve_triangular(self.root, slices - self.mean[:, None], lower=True)
        return -0.5 * (errors**2).sum(axis=0) - np.log(self.root.diagonal()).sum()


def false_share(times_s, deadline_s, afresh, changes, random):
    seen_s, of_changes, of_roughenings = deadline_s - SETTLE_S - EDGE_S - PUBLISH_S, [], []
    for hit_prob in Case.hit_probs:
        rough = Jets(hit_prob, 1.0, (CALM, ROUGH), times_s, seen_s, afresh)
        factors = [factor for factor in (0.5, 2.0) if 0.018 < hit_prob * factor < 0.65]
        twofold = [Jets(hit_prob, each, (CALM, CALM), times_s[:1] * 2, seen_s, afresh) for each in factors]
        count = math.ceil(changes / len(Case.hit_probs) / len(twofold))
        for scores, sources in ((of_changes, twofold), (of_roughenings, [rough] * len(twofold))):
            slices = np.hstack([each.draw(random, count) for each in sources])
            changed = np.logaddexp.reduce([each.log_density(slices) for each in twofold]) - math.log(
                len(twofold)
            )
            scores.extend(changed - rough.log_density(slices))
    return np.mean(np.array(of_roughenings) > np.quantile(of_changes, 0.01))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m journal.experiments.roughening_observer")
    parser.add_argument("--changes", type=int, default=30_000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    random = np.random.default_rng(options.seed)
    print("| The jet is | At the move its wander |", " | ".join(f"{each:g} s" for each in DEADLINES_S), "|")
    for name, times_s in TIMES_S.items():
        for afresh in (False, True):
            shares = (false_share(times_s, each, afresh, options.changes, random) for each in DEADLINES_S)
            cells = " | ".join(f"{share:.1%}" for share in shares)
            print(f"| {name} | {'starts afresh' if afresh else 'goes on'} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
