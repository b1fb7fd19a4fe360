"""Rival designs for the hit-rate verdict, on the same jets. Counts go straight into tallies, with no ledger between.

python -m experiments.verdict_designs [DESIGN ...] [--changes N] [--seed N]

Every slice is looked at for 2.4 s, and after that the looks are at most 4% of the epoch's length apart.
"""

import argparse
import math
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from beamloop.verdicts import moves, rates, wander
from beamloop.verdicts.estimate import Standard
from beamloop.verdicts.evidence import STANDARDS
from beamloop.verdicts.tally import TALLY
from benchmarks.verdicts.cases import OPEN, SPEED, TRUST, Case
from benchmarks.verdicts.jet import MAX_HIT_PROB, STEP_S, Jet, Setting
from benchmarks.verdicts.shift import EDGE_S, MOVE_S, PUBLISH_S, SETTLE_S, TICK_S

SLICE_FRAMES = 500


class Binomial:
    """Two proportions at 95%, as if frames were independent."""

    def study(self, tallies, earlier):
        hits = tallies["hits"].sum() + 0.5
        return math.log(hits / tallies["frames"].sum()), 1 / hits - 1 / (tallies["frames"].sum() + 1)

    def direction(self, new, old):
        return np.sign(new[0] - old[0]) * (abs(new[0] - old[0]) > 1.96 * math.sqrt(new[1] + old[1]))


class BatchMeans:
    """A confidence sequence on the means of batches, for each epoch at 2.5%, with no call before ten batches."""

    def __init__(self, batch_s):
        self.size = round(batch_s / TICK_S)

    def study(self, tallies, earlier):
        count = len(tallies) // self.size
        if count < 10:
            return 0.0, math.inf
        means = tallies["hits"][: count * self.size].reshape(count, -1).mean(axis=1)
        level = 2 * math.log(40)
        tuning = 20 / (level + math.log1p(level))
        return means.mean(), means.std(ddof=1) * math.sqrt(
            (count + tuning) * (math.log1p(count / tuning) + level)
        ) / count

    def direction(self, new, old):
        return np.sign(new[0] - old[0]) * (abs(new[0] - old[0]) > new[1] + old[1])


class Learned:
    """The product's design, with other settings."""

    def __init__(self, odds=STANDARDS["hit_rate"].odds, best_fit=False, jet=None, **settings):
        self.standard, self.best_fit = Standard(odds, 0.7), best_fit
        self.jet, self.settings, self.moves = jet or {}, settings, None

    def study(self, tallies, earlier):
        if self.moves is None:
            rates.JET = moves.JET = replace(wander.JET, **self.jet)
            rates.MOVES = self.moves = moves.Moves(**self.settings)
        memory = earlier.memory if earlier else moves.Memory(moves.JET.first_belief)
        jet = rates.study_jet(tallies, memory, 0.0, TICK_S)
        if self.best_fit:
            errors = moves.JET.errors(
                1.0 * (jet.memory.belief == jet.memory.belief.max()), len(tallies), TICK_S
            )
            return jet._replace(hit_rate=replace(jet.hit_rate, errors=errors))
        return jet

    def direction(self, new, old):
        call, _ = self.standard.call(new.hit_rate.over(old.hit_rate), 0.1, "undecided")
        return {"better": 1, "worse": -1}.get(call, 0)


DESIGNS = {
    "binomial test": Binomial(),
    "batch means, 0.25 s": BatchMeans(0.25),
    "batch means, 1 s": BatchMeans(1.0),
    "ours": Learned(),
    "best fit only": Learned(best_fit=True),
    "nothing kept across moves": Learned(jet={"fresh_start": 1.0}, wariness=0.0),
    "no drift": Learned(jet={"drifts": {0.0: 1}}),
    "no roughening": Learned(least_fear=0.0, wariness=0.0),
    "a fixed fear of 0.02": Learned(haste=0.0, wariness=0.0),
    "a fixed fear of 0.1": Learned(haste=0.0, least_fear=0.1, wariness=0.0),
    "a fixed fear of 0.5": Learned(haste=0.0, least_fear=0.5, wariness=0.0),
    "no wariness": Learned(wariness=0.0),
    "patience 0.6 and 1 s": Learned(patience_s=(0.6, 1.0)),
    "patience 1.5 and 2.5 s": Learned(patience_s=(1.5, 2.5)),
    "patience 3 and 5 s, fear 0.2": Learned(patience_s=(3.0, 5.0), least_fear=0.2),
}


def _a_third_more(setting: Setting, _) -> Setting:
    """Up from one of the starting rates, and back."""
    rate = round(setting.hit_prob, 6)
    return replace(setting, hit_prob=rate * 1.3 if rate in _STARTS else rate / 1.3)


_STARTS = (0.02, 0.08, 0.3)
_NAMED = {case.name: case for case in TRUST}
CASES = [
    *(case for case in SPEED if case.name in ("10% over 0.5 s", "10% over 3 s", "30% over 0.5 s")),
    Case("a change of 30%", Setting(0.0, seconds=30), _a_third_more, hit_probs=_STARTS, share=0.2),
    *(
        replace(_NAMED[name], name=f"no effect, {name}")
        for name in ("10% over 0.5 s", "30% over 3 s, afresh")
    ),
    *OPEN,
]


def tallies_of(jet: Jet, setting: Setting):
    n_slices, steps = round(setting.seconds / TICK_S), round(TICK_S / STEP_S)
    jet.history(setting, round((MOVE_S + SETTLE_S) / STEP_S))
    chances = np.minimum(setting.hit_prob * jet.history(setting, n_slices * steps)[0], MAX_HIT_PROB)
    hits = jet.random.binomial(SLICE_FRAMES // steps, chances).reshape(-1, steps).sum(axis=1)
    tallies = np.zeros(n_slices, TALLY)
    tallies["frames"], tallies["hits"], tallies["followed"] = SLICE_FRAMES, hits, hits
    tallies["repeats"] = jet.random.binomial(hits, hits / SLICE_FRAMES)
    return tallies


def play(design, case: Case, run: int, seed: int) -> list[tuple[float | None, bool]]:
    """For each change: the time to its verdict if one is due, and whether a wrong one was ever given."""
    random = np.random.default_rng([seed, run, *case.name.encode()])
    jet, setting = (
        Jet(random, SLICE_FRAMES / TICK_S),
        replace(case.start, hit_prob=case.hit_probs[run % len(case.hit_probs)]),
    )
    old, changes = None, []
    for _ in range(1 + run % (case.quiet_moves + 1)):
        old = design.study(tallies_of(jet, setting), old)
    for _ in range(case.changes_a_run):
        before, setting = setting, case.step(setting, random)
        tallies, due, calls, count = (
            tallies_of(jet, setting),
            np.sign(setting.hit_prob - before.hit_prob),
            {},
            0,
        )
        while count < len(tallies) and not (due and due in calls) and setting.sigma >= before.sigma:
            count = min(count + max(count // 24, 1), len(tallies))
            calls.setdefault(design.direction(design.study(tallies[:count], old), old), count * TICK_S)
        old = design.study(tallies, old)
        if calls:
            time_s = SETTLE_S + EDGE_S + PUBLISH_S + calls.get(due, math.inf) if due else None
            changes.append((time_s, bool(calls.keys() - {0, due})))
    return changes


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m experiments.verdict_designs")
    parser.add_argument("--changes", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("designs", nargs="*", default=list(DESIGNS))
    options = parser.parse_args()
    print("| Design |", " | ".join(case.name for case in CASES), "|", flush=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name in options.designs:
            design, cells = DESIGNS[name], []
            for case in CASES:
                runs = range(math.ceil(options.changes * case.share / case.changes_a_run))
                jobs = [pool.submit(play, design, case, run, options.seed) for run in runs]
                times_s, wrong = zip(*(change for job in jobs for change in job.result()), strict=True)
                if times_s[0] is None:
                    cells.append(f"{np.mean(wrong):.1%}")
                else:
                    median, p99 = np.quantile(times_s, [0.5, 0.99], method="higher")
                    cells.append(
                        f"{median:.2f} / {p99:.2f}"
                        + f" ({np.isinf(times_s).mean():.0%} never)" * math.isinf(p99)
                    )
            print(f"| {name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
