"""How much of the best possible yield a tune keeps, in virtual time.

    python -m benchmarks.verdicts.tune [table|find|others|limits]

The yield is jet x (0.03 + 0.97 exp(-u^2/2)), where u is the distance from the optimum in widths. The jet drifts by 38%
over 18 s, 2 to 60% of frames are hits, and 65% of those index. A move loses 0.35 s, and readings come 0.25 s late.
The ring has the same curve, drifts by 5% over 18 s, and scatters by 30% from frame to frame.
"""

import argparse
import math
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from copy import deepcopy
from functools import partial
from typing import NamedTuple

import numpy as np
from scipy.signal import lfilter

from beamloop.model.trials import DEFAULT_MOVES_A_MINUTE
from beamloop.verdicts.tune.peak import Count, Reading
from beamloop.verdicts.tune.ranges import Ranges
from beamloop.verdicts.tune.tracker import Tracker

SLICE_S, LAG_SLICES = 0.05, 5
HIT_RATES = 0.02, 0.0375, 0.08, 0.15, 0.32, 0.6


class World(NamedTuple):
    """Lengths are in micrometres. The knobs start at 0, and their ranges are -`reach` to `reach`."""

    walk: float = 0.0
    jump_gap_s: float = math.inf
    ring: bool = True
    seconds: float = 600.0
    start: float = 0.0
    width: float = 4.0
    reach: float = 48.0
    power: float = 2.0
    skew: float = 1.0  # One flank is so many times as wide.
    floor: float = 0.03
    backlash: float = 0.0
    rate_hz: float = 10_000.0
    move_s: float = 0.35
    upset: float = 0.0  # Of the log of the yield after a move. It fades over 1 s.
    ring_offset: float = 0.0
    ring_drift: float = 0.05
    wander: float = 0.0  # Of the jet, over 0.5 s.
    dropout_gap_s: float = math.inf  # Each lasts 0.5 s.
    off_s: tuple[float, float] = (0.0, 0.0)  # The jet stops at the first time, and starts at the second.
    knobs: int = 1
    hold: bool = True


class Outcome(NamedTuple):
    share: float  # Of the indexed frames that a knob always at the optimum would have given.
    found_s: (
        float  # The start of the first 5 s that begin above 80% of the best, and keep 75% with their moves.
    )
    moves: int
    ended_s: float
    last_share: float  # At its last place. NaN if it says that it found no peak.


class Look(NamedTuple):
    """What the first knob's limits were worth after one reading."""

    since_jump_s: float
    is_confirmed: bool  # Otherwise they span the range.
    is_right: bool


def play(world: World, seed: int, looks: list[Look] | None = None) -> Outcome:
    random, size = np.random.default_rng([seed, 1]), round(world.seconds / SLICE_S)

    def drift(sigma, tau_s):
        memory = math.exp(-SLICE_S / tau_s)
        kicks = random.normal(size=size) * np.r_[1, np.full(size - 1, math.sqrt(1 - memory**2))]
        return np.exp(sigma * lfilter([1], [1, -memory], kicks) - sigma**2 / 2)

    def curve(away):
        widths = np.linalg.norm(away / world.width / np.where(away > 0, world.skew, 1), axis=-1)
        return world.floor + (1 - world.floor) * np.exp(-0.5 * widths**world.power)

    runs = np.convolve(random.random(size) < SLICE_S / world.dropout_gap_s, np.ones(10))[:size] == 0
    runs[round(world.off_s[0] / SLICE_S) : round(world.off_s[1] / SLICE_S)] = False
    jet = (
        0.65 * np.minimum(HIT_RATES[seed // 2 % 6] * drift(0.38, 18) * drift(world.wander, 0.5), 0.98) * runs
    )
    ring, shape = 2 * drift(world.ring_drift, 18) * runs, (size, world.knobs)
    jumps = (random.random(shape) < SLICE_S / world.jump_gap_s) * random.choice([-1, 1], shape)
    kicks = world.walk * SLICE_S**0.5 * random.normal(size=shape) + jumps * world.width * random.uniform(
        1, 2, shape
    )
    wall = world.reach * 5 / 6
    optimum = abs((world.start * (-1) ** seed + kicks.cumsum(axis=0) - wall) % (4 * wall) - 2 * wall) - wall

    place, actual = np.full(world.knobs, 0.5), np.zeros(world.knobs)
    tracker = Tracker(place, (True,) * world.knobs, np.random.default_rng([seed, 2]), hold=world.hold)
    got, now, read, settled, moves = np.zeros(size), 0, 0, -1000, 0
    recent = deque([-math.inf], DEFAULT_MOVES_A_MINUTE - 1)
    while now < size and not tracker.has_ended:
        end = min(now + round(tracker.reading_s / SLICE_S), size)
        span = np.arange(now, min(end + LAG_SLICES, size))
        got[span] = curve(actual - optimum[span]) * np.exp(world.upset * np.exp((settled - span) * SLICE_S))
        frames = (end - now) * SLICE_S * world.rate_hz
        crystals = Count(random.poisson((got * jet)[now:end].mean() * frames), frames)
        height = (ring[now:end] * curve(actual - optimum[now:end] - world.ring_offset)).mean() * world.ring
        error = (0.3 * height + 0.02) / math.sqrt(frames)
        seen = Count.of(max(random.normal(height, error), 0) + 0.02, error)
        since_s = ((now + end) / 2 - settled) * SLICE_S
        tracker.take(
            Reading(tuple(place), (end - now) * SLICE_S, since_s, crystals, seen), (end - read) * SLICE_S
        )
        now = read = end
        if looks is not None and tracker.home is not None:
            jumped = np.flatnonzero(jumps[:now, 0]).max(initial=-size)
            ranges = Ranges({str(it): (-world.reach, world.reach) for it in range(world.knobs)})
            best = ranges.curves(deepcopy(tracker.peak))["0"].best if tracker.is_confirmed else None
            is_right = best is None or best.low <= optimum[now - 1, 0] <= best.high
            looks.append(Look((now - jumped) * SLICE_S, tracker.is_confirmed, is_right))
        may_move = len(recent) < recent.maxlen or now * SLICE_S > recent[0] + 60
        left = DEFAULT_MOVES_A_MINUTE - 1 - sum(now * SLICE_S <= it + 60 for it in recent)
        if may_move and (target := tracker.next_place(world.move_s, left)) is not None:
            place, asked = target, (2 * target - 1) * world.reach
            actual = actual.clip(asked - world.backlash / 2, asked + world.backlash / 2)
            recent.append(now * SLICE_S)
            now = settled = now + LAG_SLICES + round(world.move_s / SLICE_S)
            moves += 1
    if not (
        world.hold or tracker.has_ended or tracker.home is None
    ):  # At its limit, it goes to the best place.
        asked = (2 * tracker.home - 1) * world.reach
        actual = actual.clip(asked - world.backlash / 2, asked + world.backlash / 2)
    good = np.flatnonzero((np.convolve(got, np.ones(100), "valid") > 75) & (got[:-99] > 0.8))
    last = math.nan if tracker.home is None else float(curve(actual - optimum[min(now, size - 1)]))
    return Outcome(
        (got * jet).sum() / jet.sum(), (good * SLICE_S).min(initial=math.inf), moves, now * SLICE_S, last
    )


def looks_of(world: World, seed: int) -> list[Look]:
    play(world, seed, looks := [])
    return looks


WALKS, FAR = World(0.25, 120), World(start=12, seconds=40)
ONCE = FAR._replace(hold=False, seconds=120)
CASES = {
    "table": {"stands still": World(), "walks, jumps": WALKS, "twice as fast": World(0.5, 60)},
    "find": {
        "three widths away": FAR,
        "the same, range of 10 widths": FAR._replace(reach=20),
        "without hold": ONCE,
        "range of 100 widths": ONCE._replace(reach=200, start=90),
        "500 Hz": ONCE._replace(rate_hz=500),
        "ring one width off": ONCE._replace(ring_offset=4),
        "moves halve the yield": ONCE._replace(upset=-0.69),
        "wide peak": ONCE._replace(width=30, start=25),
        "two knobs": ONCE._replace(knobs=2, start=8, reach=24),
        "jet off from 3 to 7 s": ONCE._replace(off_s=(3, 7)),
        "no peak": ONCE._replace(floor=1, wander=0.1),
    },
    "limits": {
        "walks, jumps every 60 s": World(0.25, 60, seconds=200),
        "only jumps": World(0, 60, seconds=200),
        "twice as fast": World(0.5, 60, seconds=200),
        "jet off for 10 s": World(0.25, seconds=90, off_s=(30, 40)),
    },
    "others": {
        "width 2": WALKS._replace(width=2, walk=0.125),
        "width 10": WALKS._replace(width=10, walk=0.625),
        "flat top": WALKS._replace(power=4),
        "pointed": WALKS._replace(power=1),
        "one flank twice as wide": WALKS._replace(skew=2),
        "backlash of 1": WALKS._replace(backlash=1),
        "500 Hz": WALKS._replace(rate_hz=500),
        "moves halve the yield": WALKS._replace(upset=-0.69),
        "moves take 2 s": WALKS._replace(move_s=2),
        "ring one width off": WALKS._replace(ring_offset=4),
        "ring drifts by 38%": WALKS._replace(ring_drift=0.38),
        "jet off for 10 s": WALKS._replace(off_s=(30, 40)),
        "rough, drops out": WALKS._replace(wander=0.2, dropout_gap_s=15),
        "two knobs": WALKS._replace(knobs=2, reach=24),
    },
}


def summary(world: World, outcomes: list[Outcome]) -> str:
    share, found_s, moves, ended_s, last = np.array(outcomes).T
    if world.hold and not world.start:
        return (
            f"{share.mean():.1%} (worst {share.min():.0%}), {moves.mean() * 60 / world.seconds:.0f} moves/min"
        )
    median, late = np.quantile(found_s if world.hold else ended_s, [0.5, 0.9], method="higher")
    if world.hold:
        return f"found in {median:.1f}/{late:.1f} s"
    kept = last[~np.isnan(last)]
    at = f", at {kept.mean():.1%} (worst {kept.min():.0%})" if len(kept) else ""
    return f"ends in {median:.0f}/{late:.0f} s, {len(kept)} found{at}"


def coverage(_: World, runs: list[list[Look]]) -> str:
    since_s, is_confirmed, is_right = np.array([look for run in runs for look in run]).T
    spans = [(since_s > low) & (since_s <= high) for low, high in ((0, 2), (2, 5), (5, 20))]
    after = " / ".join(f"{is_right[it].mean():.0%}" for it in spans if it.any())
    return f"{is_right[is_confirmed > 0].mean():.0%}{f' ({after})' * bool(after)}, stated {is_confirmed.mean():.0%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", default=["table"])
    parser.add_argument("--runs", type=int, default=24)
    parser.add_argument(
        "--first", type=int, default=1200, help="The first seed. Those below were for design."
    )
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.runs)
    print("| Case | With the ring | Without |\n|---|---|---|")
    with ProcessPoolExecutor(options.processes) as pool:
        for group, name, world in ((it, *case) for it in options.groups for case in CASES[it].items()):
            run, words = (looks_of, coverage) if group == "limits" else (play, summary)
            both = world, world._replace(ring=False)
            cells = [words(it, list(pool.map(partial(run, it), seeds))) for it in both]
            print("|", " | ".join([name, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
