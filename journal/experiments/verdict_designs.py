"""Rival designs for the hit-rate verdict, on the same jets. Counts go straight into tallies, with no ledger between.

python -m journal.experiments.verdict_designs [DESIGN ...] [--trace FILE] [--changes N] [--seed N] [--only WORD]

Every slice is looked at for 3 s, and after that each look waits until the epoch has grown by a sixth. The design
"observer" is a bound: it knows the noise, looks only once, at the deadline, and spends all 5% there.
"""

import argparse
import math
import os
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from beamloop.config.verdicts import VerdictConfig
from beamloop.verdicts import comparison
from beamloop.verdicts.counts import strata
from beamloop.verdicts.counts.outcomes import SENT
from beamloop.verdicts.counts.tally import TALLY
from beamloop.verdicts.evidence import Evidence, weigh
from beamloop.verdicts.jet import moves, steps, wander
from benchmarks.verdicts.cases import (
    OPEN,
    REAL_SPEED,
    REAL_TRUST,
    SPEED,
    TRUST,
    Case,
    no_effect,
    trace_cases,
)
from benchmarks.verdicts.jet import MAX_HIT_PROB, STEP_S, Jet, Setting
from benchmarks.verdicts.looking import EDGE_S, PUBLISH_S, SETTLE_S, TICK_S
from journal.experiments.verdict_contrasts import BatchMeans, Binomial, Contrasts

DELAY_S = SETTLE_S + EDGE_S + PUBLISH_S


class Filtered:
    """The product's design. `patches` maps (module, name) to another value."""

    def __init__(self, patches=None):
        self.patches, self.old, self.steps = patches or {}, Evidence(), ()

    def weigh(self, tallies):
        evidence = weigh(tallies, np.zeros(0, SENT), self.old.lessons, self.steps, TICK_S)
        self.steps = evidence.steps
        return evidence

    def finish(self, tallies):
        self.old, self.steps = self.weigh(tallies), ()

    def direction(self, tallies, gap_s):
        pair = comparison.Pair(self.old, self.weigh(tallies), gap_s)
        verdict = comparison.judge(pair, comparison.Terms(0), VerdictConfig())
        return {"better": 1, "worse": -1}.get(verdict.hit_rate, 0)


DESIGNS = {
    "binomial test": Binomial,
    "batch means, 1 s": partial(BatchMeans, 1.0),
    "contrasts, 2 s before": partial(Contrasts, 0.005, 2.0),
    "contrasts, 2 s before, stricter": partial(Contrasts, 0.0005, 2.0),
    "contrasts, 4 s before": partial(Contrasts, 0.005, 4.0),
    "ours": Filtered,
    "no steps": partial(Filtered, {(steps, "STEP_ODDS"): 1e300}),
    "no roughening": partial(Filtered, {(moves, "ROUGH_FEAR"): 0.0, (moves, "SLOW_FEAR"): 0.0}),
}


def tallies_of(jet: Jet, setting: Setting):
    """A move, and then one stay."""
    seconds = jet.random.uniform(setting.seconds, max(setting.seconds, setting.longest_s))
    size, skipped = round(jet.rate_hz * TICK_S), round((setting.move_s + SETTLE_S) / TICK_S)
    n_slices, parts = skipped + round(seconds / TICK_S), round(TICK_S / STEP_S)
    if setting.trace:
        hits = jet.frames(setting, n_slices * TICK_S).hit.reshape(-1, size).sum(axis=1)
    else:
        chances = np.minimum(setting.hit_prob * jet.history(setting, n_slices * parts)[0], MAX_HIT_PROB)
        hits = jet.random.binomial(size // parts, chances).reshape(-1, parts).sum(axis=1)
    tallies = np.zeros(n_slices, TALLY)
    tallies["frames"], tallies["hits"], tallies["followed"] = size, hits, hits
    tallies["repeats"] = jet.random.binomial(hits, hits / size)
    for first in strata.BOUNDS[:-1]:
        tallies["strata"][:, strata.FRAMES, first], tallies["strata"][:, strata.HITS, first] = size, hits
    return tallies[skipped:]


def stays(case: Case, run: int, seed: int):
    """Each stay's tallies, with its setting and the one before. That is None while nobody watches."""
    random = np.random.default_rng([seed, run, *case.name.encode()])
    jet = Jet(random, case.rate_hz)
    setting = replace(case.start, hit_prob=case.hit_probs[run % len(case.hit_probs)])
    for _ in range(1 + run % (case.quiet_moves + 1)):
        yield tallies_of(jet, setting), setting, None
    for _ in range(case.changes_a_run):
        before, setting = setting, case.step(setting, random)
        # Of a roughening and the calm that follows it, only the first is hard.
        yield tallies_of(jet, setting), setting, before if setting.sigma >= before.sigma else None


def play(name: str, case: Case, run: int, seed: int) -> list[tuple[float | None, bool]]:
    """For each change: the time to its verdict if one is due, and whether a wrong one was ever given."""
    design, changes = DESIGNS[name](), []
    with ExitStack() as stack:
        for target, value in getattr(design, "patches", {}).items():
            stack.enter_context(patch.object(*target, value))
        for tallies, setting, before in stays(case, run, seed):
            if before:
                due, calls, count = np.sign(setting.hit_prob - before.hit_prob), {}, 0
                while count < len(tallies) and not (due and due in calls):
                    count = min(count + (1 if count < 60 else count // 6), len(tallies))
                    calls.setdefault(
                        design.direction(tallies[:count], setting.move_s + SETTLE_S), count * TICK_S
                    )
                changes.append(
                    (DELAY_S + calls.get(due, math.inf) if due else None, bool(calls.keys() - {0, due}))
                )
            design.finish(tallies)
    return changes


def observe(case: Case, run: int, seed: int) -> list[float]:
    """Each change's deviations at the deadline, in the direction that is due, for the best linear weights."""
    jet, scores, old = case.start, [], None
    # The model's drift has a correlation time of its own, so its size is scaled to walk as fast as this jet's.
    drift = jet.slow_sigma * math.sqrt(wander.DRIFT_TIME_S / jet.slow_tau_s)
    size = math.sqrt(math.expm1(jet.sigma**2))
    model = wander.WanderModel({size: 1}, {jet.tau_s: 1}, {drift: 1}, 0.0)

    def level(tallies):
        hits, frames = (tallies[name].astype(float) for name in ("hits", "frames"))
        noise = frames[:60].sum() / (hits[:60].sum() + 0.5) - 1
        weights = model.fading(model.first_belief, frames, noise, TICK_S)[0]
        counting = noise * (weights**2 @ frames) / (weights @ frames) ** 2
        variance = counting + model.variances_at_move(weights, TICK_S)[0]
        return math.log((weights @ hits + 0.5) / (weights @ frames)), variance

    for tallies, setting, before in stays(case, run, seed):
        if before:
            new = level(tallies[: int((case.targets_s[1] - DELAY_S) / TICK_S)])
            deviation = math.sqrt(new[1] + old[1] + model.walk[0] * (setting.move_s + SETTLE_S))
            scores.append((new[0] - old[0]) / deviation * (np.sign(setting.hit_prob - before.hit_prob) or 1))
        old = level(tallies[::-1])
    return scores


def cell(pool, name: str, case: Case, changes: int, seed: int) -> str:
    def gather(job, *arguments):
        runs = range(math.ceil(changes * case.share / case.changes_a_run))
        return [
            each
            for done in [pool.submit(job, *arguments, run, seed) for run in runs]
            for each in done.result()
        ]

    if name == "observer":
        if not case.targets_s or case.start.trace:
            return ""
        limit = np.quantile(np.abs(gather(observe, replace(case, step=no_effect))), 0.95)
        return f"{np.mean(np.array(gather(observe, case)) > limit):.1%} in time"
    times_s, wrong = zip(*gather(play, name, case), strict=True)
    if times_s[0] is None:
        return f"{np.mean(wrong):.1%} false"
    return f"{np.median(times_s):.2f} s, {np.mean(np.array(times_s) <= case.targets_s[1]):.1%} in time"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m journal.experiments.verdict_designs")
    parser.add_argument("--changes", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", default="", help="the cases whose name contains this")
    parser.add_argument("--trace", type=Path, action="append", default=[])
    parser.add_argument("designs", nargs="*", default=[*DESIGNS, "observer"])
    options = parser.parse_args()
    cases = [
        *REAL_SPEED,
        *(case for case in SPEED if case.name in ("10% over 0.5 s", "10% over 3 s", "30% over 0.5 s")),
        *(case for path in options.trace for case in trace_cases(path)),
        *(case for case in REAL_TRUST if not case.start.twofold_step_s),
        *(case for case in TRUST if case.name in ("30% over 0.5 s, afresh", "30% over 3 s, afresh")),
        *(case for case in OPEN if not case.start.drift),
    ]
    print("| Case |", " | ".join(options.designs), "|", flush=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for case in (case for case in cases if options.only in case.name):
            cells = [cell(pool, name, case, options.changes, options.seed) for name in options.designs]
            print(f"| {case.name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
