"""False verdicts on jets that were invented by a model that had not written or tuned the verdicts.

python -m benchmarks.verdicts.outside_jets [--shifts N] [--only WORD] [--seed N]

No move changes anything. Unlike the other suites' jets, some of these also wander in indexing rate and resolution.
A knob that upsets the jet is first measured, as `beamloop commission` does it.
"""

import argparse
import os
import re
import secrets
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np
from scipy.signal import lfilter

from beamloop.api.commissioning.plan import DEFAULT_MOVES, DEFAULT_STAY_S
from beamloop.api.commissioning.procedure import LONGER_STAYS
from beamloop.ledger.judging.verdict_state import warm_up
from beamloop.verdicts.commissioning import LOOKED_AT_SHARE, upset_length_s
from beamloop.verdicts.risk import ALLOWED
from beamloop.verdicts.shift.knob_memory import Measured
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import MAX_HIT_PROB, STEP_S, Jet, Setting
from benchmarks.verdicts.watch import METRICS, Change, watch

MOVES, STAY_S, RATE_HZ, HIT_PROBS = 25, (10.0, 40.0), 10_000, (0.03, 0.1, 0.3)
TIMES_S = np.arange(0, (MOVES + 2) * (STAY_S[1] + 1), STEP_S)


def wander(random, tau_s, kicks=None):
    """With a deviation of 1."""
    memory = np.exp(-STEP_S / tau_s)
    kicks = random.normal(size=len(TIMES_S)) if kicks is None else kicks
    return lfilter([1], [1, -memory], np.sqrt(1 - memory**2) * kicks, zi=[random.normal()])[0]


def smooth(random, tau_s):
    """A wander without roughness."""
    return np.sqrt(2 * STEP_S / tau_s / 2) * wander(random, tau_s, wander(random, tau_s))


def spells(lengths_s):
    """For each time: the number of its spell, and the time since that began."""
    starts_s = np.r_[0, np.cumsum(lengths_s)]
    numbers = np.searchsorted(starts_s, TIMES_S, "right") - 1
    return numbers, TIMES_S - starts_s[numbers]


def jolts(random):
    kicks = (random.random(len(TIMES_S)) < STEP_S / 4) * random.standard_t(3, len(TIMES_S))
    return lfilter([1], [1, -np.exp(-STEP_S / 3)], 0.15 * kicks)


def moods(random):
    is_rough = spells(random.exponential(40, 1000))[0] % 2
    return np.where(is_rough, 0.35, 0.03) * wander(random, 1.5)


def patches(random):
    numbers = spells(random.lognormal(0.7, 0.8, 5000))[0]
    return 0.4 * random.normal(size=5001)[numbers]


def bubbles(random):
    numbers, ages_s = spells(random.exponential(20, 1000))
    return -1.0 * (ages_s < random.uniform(0.5, 3, 1001)[numbers])


def swing(random, period_s):
    return np.sin(2 * np.pi * (TIMES_S / period_s + random.random()))


def clumps(random):
    return (level := 0.2 * wander(random, 6), -level)


# Each gives the logarithms of the factors on the hit rate, the indexing rate and the resolution, or the first of them.
JETS = {
    "1/f noise": lambda r: [sum(0.08 * wander(r, tau_s) for tau_s in np.geomspace(0.03, 300, 9))],
    "jolts with heavy tails": lambda r: [jolts(r)],
    "smooth, 25% over 4 s": lambda r: [0.25 * smooth(r, 4)],
    "a syringe that sticks and slips": lambda r: [-0.04 * spells(r.uniform(3, 12, 1000))[1]],
    "a piston that dips every 12 s": lambda r: [-0.5 * ((TIMES_S + r.uniform(0, 12)) % 12 < 1)],
    "a reservoir that is rocked in 40 s": lambda r: [0.25 * swing(r, 40)],
    "calm and rough in turn": lambda r: [moods(r)],
    "a chip with rich and poor patches": lambda r: [patches(r)],
    "bubbles": lambda r: [bubbles(r) + 0.05 * wander(r, 0.5)],
    "indexing wanders by 15% over 5 s": lambda r: [0.1 * wander(r, 0.5), 0.15 * wander(r, 5)],
    "clumps come and go": clumps,
    "resolution wanders by 2% over 10 s": lambda r: [0.1 * wander(r, 0.5), 0 * TIMES_S, 0.02 * wander(r, 10)],
    "two pumps that beat": lambda r: [0.2 * (swing(r, 1.0) + swing(r, 1.12))],
    "a slurry that settles, and is shaken each minute": lambda r: [
        -0.015 * ((TIMES_S + r.uniform(0, 60)) % 60)
    ],
    "a staircase of small steps": lambda r: [0.12 * r.normal(size=1001)[spells(r.exponential(6, 1000))[0]]],
    "indexing steps by a third": lambda r: [
        0.1 * wander(r, 0.5),
        0.3 * (spells(r.exponential(25, 1000))[0] % 2),
    ],
    "smooth, 30% over 1.5 s": lambda r: [0.3 * smooth(r, 1.5)],
    "resolution swings by 3% in 20 s": lambda r: [0.1 * wander(r, 0.5), 0 * TIMES_S, 0.03 * swing(r, 20)],
}

# Each draws the upset of one move.
_HELD = {"upset": -0.69, "upset_shape": "holds"}
UPSETS = {
    "lengths with a long tail": lambda r: _HELD | {"upset_s": (r.lognormal(-0.5, 1.0),) * 2},
    "halved for 5 s at one move in 30": lambda r: _HELD | {"upset_s": (5, 5), "upset_share": 1 / 30},
    "down 20%, back over 3 s": lambda r: {"upset": -0.22, "upset_s": (3, 3)},
    "down 30% after a delay": lambda r: {"upset": -0.36, "upset_shape": "lags", "upset_s": (2, 4)},
    "only indexing is halved, for 1 to 2 s": lambda r: _HELD | {"upset_s": (1, 2), "upsets_indexing": True},
}


class OutsideJet(Jet):
    def __init__(self, random, logs):
        super().__init__(random, RATE_HZ)
        self._factors, self._place = np.exp([*logs, *np.zeros((3 - len(logs), len(TIMES_S)))]), 0

    def _crystals(self, setting, chance):
        random, count = self.random, len(chance)
        steps = self._place + (np.arange(count) / RATE_HZ / STEP_S).astype(np.intp)
        self._place = steps[-1] + 1
        hit = random.random(count) < np.minimum(chance * self._factors[0].take(steps), MAX_HIT_PROB)
        indexing, resolution = self._factors[1:, steps[hit]]
        indexable, resolution_a = np.zeros(count, bool), np.ones(count, np.float32)
        indexable[hit] = random.random(len(indexing)) < setting.index_prob * indexing
        resolution_a[hit] = (
            setting.resolution_a * resolution * np.exp(0.1 * random.normal(size=len(indexing)))
        )
        return hit, indexable, resolution_a


def commissioned(shift, next_setting):
    """What idle moves show of the knob. None if an upset had no end."""

    def stay(seconds, setting):
        hits = shift.jet.frames(setting, seconds).hit.reshape(-1, shift.grid.slice_frames).sum(axis=1)
        return np.array([hits, np.full(len(hits), shift.grid.slice_frames)])

    before, longest_s = stay(DEFAULT_STAY_S, replace(next_setting(), upset=0.0)), 0.0
    for _ in range(DEFAULT_MOVES):
        whole = stay(LONGER_STAYS[-1] * DEFAULT_STAY_S, next_setting())
        for stay_s in np.multiply(LONGER_STAYS, DEFAULT_STAY_S):
            after = whole[:, : round(stay_s / shift.grid.slice_s)]
            if (
                seconds := upset_length_s(before, after, shift.grid.slice_s).seconds
            ) <= LOOKED_AT_SHARE**2 * stay_s:
                break
        else:
            return None
        before, longest_s = (
            whole[:, -round(0.75 * DEFAULT_STAY_S / shift.grid.slice_s) :],
            max(longest_s, seconds),
        )
    return Measured(longest_s, DEFAULT_MOVES)


def count(name, declared_s, run, seed):
    """The moves of one shift with a false verdict on any metric, and on each."""
    random = np.random.default_rng([seed, run, *name.encode()])
    shift = DirectShift(int(random.integers(1 << 62)), RATE_HZ, declared_s=declared_s)
    shift.watching, shift.sparing = False, True
    calm = Setting(HIT_PROBS[run % len(HIT_PROBS)], *STAY_S, index_prob=0.5, sigma=0.1 * (name in UPSETS))

    def next_setting():
        return replace(calm, **UPSETS[name](random)) if name in UPSETS else calm

    if name in JETS:
        shift.jet = OutsideJet(random, JETS[name](random))
    elif measured := commissioned(shift, next_setting):
        shift.memory.measured["knob"] = measured
    list(shift.run(calm))
    changes = [Change(calm, next_setting()) for _ in range(MOVES)]
    for change in changes:
        watch(shift, change)
    return np.sum([[bool(it.wrong), *(metric in it.wrong for metric in METRICS)] for it in changes], axis=0)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.outside_jets")
    parser.add_argument("--shifts", type=int, default=40, help=f"of {MOVES} moves, for each jet and knob")
    parser.add_argument("--only", default="", help="the cases whose name has a match of this expression")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    options = parser.parse_args()
    print(f"seed {options.seed}. False verdicts are also given by {' / '.join(METRICS)}.", flush=True)
    warm_up()
    cases = {f"{name} (measured)": (name, None) for name in UPSETS}
    for name in JETS:
        cases |= {f"{name} (no wait)": (name, 0.0), f"{name} (default wait)": (name, None)}
    most, moves = 0.0, options.shifts * MOVES
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = {
            label: [pool.submit(count, *case, run, options.seed) for run in range(options.shifts)]
            for label, case in cases.items()
            if re.search(options.only, label)
        }
        for label, shifts in jobs.items():
            false, *by_metric = sum(shift.result() for shift in shifts).tolist()
            most, each = max(most, false / moves), "/".join(map(str, by_metric))
            print(f"{false / moves:5.1%} {false:3} of {moves:4} {each:12} {label}", flush=True)
    return int(most > ALLOWED)


if __name__ == "__main__":
    sys.exit(main())
