"""How often commissioning finds a bound, and how often the next upset outlasts it, on made-up jets at 10 kHz.

    python -m benchmarks.system.commissioning --runs 20

The real procedure runs against a stand-in for the client, in which no time passes. Each move takes the jet 1 s on.
"""

import argparse
import math
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from scipy.signal import lfilter

from beamloop.api.commissioning import procedure
from beamloop.api.commissioning.plan import DEFAULT_MOVES, DEFAULT_STAY_S, Plan
from beamloop.ledger.queries.slices import Slices

SLICE_S, FRAMES_A_SLICE, MOVE_SLICES, ALL_SLICES = 0.1, 1000, 10, 40_000
LATE_S = 0.8  # The sample's undeclared lag, where the run has one.
# Each part of the noise: its deviation, and its correlation time in seconds.
JETS = {"calm": [(0.1, 0.5)], "wandering": [(0.1, 0.5), (0.16, 29.0)], "drifting": [(0.1, 0.5), (0.38, 18.0)]}
# Draws the length of one upset, during which the hit rate is halved. A weak one lowers it by a fifth.
UPSETS = {
    "none": lambda random: 0.0,
    "weak, 1.5 s": lambda random: 1.5,
    "about 1 s": lambda random: random.lognormal(0.0, 0.3),
    "rare, 0.3 to 4 s": lambda random: random.uniform(0.3, 4.0) * (random.random() < 0.1),
}


class Beamline:
    def __init__(self, jet, upset, late_s, random):
        self.depth = 0.8 if upset is UPSETS["weak, 1.5 s"] else 0.5
        self.random, self.upset, self.late_s = random, upset, late_s
        noise = 0.0
        for deviation, correlation_s in jet:
            kept = math.exp(-SLICE_S / correlation_s)
            kicks = random.normal(0, deviation * math.sqrt(1 - kept**2), ALL_SLICES + 2000)
            noise = noise + lfilter([1], [1, -kept], kicks)[2000:]
        self.level = random.choice([0.02, 0.1, 0.25]) * np.exp(noise)
        self.positions, self.start, self.now, self.hits = [0.0], 0, 0, None
        self.begin_stay(0.0)

    def begin_stay(self, upset_s):
        times_s = np.arange(4 * DEFAULT_STAY_S / SLICE_S + 10) * SLICE_S
        old, new = (2.0 if position else 1.0 for position in (self.positions * 2)[-2:])
        is_step = len(self.positions) <= 5
        factor = np.where(times_s < self.late_s * is_step, old, new) * np.where(
            times_s < upset_s, self.depth, 1.0
        )
        rates = self.level[self.now : self.now + len(times_s)] * factor
        self.start, self.hits = self.now, self.random.binomial(FRAMES_A_SLICE, rates.clip(0, 1)).tolist()

    def monotonic(self):
        return self.now * SLICE_S

    def sleep(self, seconds):
        self.now += round(seconds / SLICE_S)

    def count_decisions(self):
        return 0

    def epoch(self, _=None):
        return SimpleNamespace(epoch=len(self.positions), warnings=())

    current = epoch

    def follow(self, timeout_s):
        yield self.epoch()

    def prepare_move(self, targets, *_):
        self.positions.append(targets["knob"])
        self.now += MOVE_SLICES
        self.begin_stay(self.upset(self.random))
        return lambda: None

    def wait_for_move(self, _):
        pass

    def get(self, *_):
        hits = self.hits[: self.now - self.start]
        return Slices(SLICE_S, hits, [FRAMES_A_SLICE] * len(hits), len(hits), False)


def main(runs, seed):
    random = np.random.default_rng(seed)
    plan = Plan("knob", 0.0, (1.0,), DEFAULT_MOVES, DEFAULT_STAY_S, 0.0)
    for jet_name, jet in JETS.items():
        for upset_name, upset in UPSETS.items():
            outcomes, lengths = [], np.array([upset(random) for _ in range(20_000)])
            for run in range(runs):
                beamline = Beamline(jet, upset, LATE_S * (run % 2), random)
                with patch.object(procedure, "time", beamline):
                    outcomes.append(procedure.Procedure(beamline, plan, lambda _: None).run())
            bounds = [outcome.upset_s for outcome in outcomes if outcome.holds]
            longer = np.mean([(lengths > bound).mean() for bound in bounds] or [0])
            lags = [[outcome.lag_s for outcome in outcomes[parity::2]] for parity in (0, 1)]
            print(
                f"{jet_name}, upsets {upset_name}: {len(bounds)} of {runs} bounded, next is longer {longer:.1%}"
            )
            print(
                f"  bounds {sorted(bounds)}\n  lags for 0 s {lags[0]}, for {LATE_S} s {lags[1]}", flush=True
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    main(**vars(parser.parse_args()))
