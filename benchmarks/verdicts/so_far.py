"""How quick and how true the quick statement is.

    python -m benchmarks.verdicts.so_far [speed] [trust] [upsets] [ledger]

Shifts have 50 moves, and mostly declare no upset. Figures for the first five moves come from further, short shifts.
Beside each share stands that of an observer who knows the jet, looks once, and may be wrong 5% of the time.
"""

import argparse
import math
import os
import re
import secrets
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import numpy as np
from scipy.special import ndtr

from beamloop.ledger.judging.hutch_sample import compile_kernels
from beamloop.ledger.judging.verdict_state import warm_up
from beamloop.verdicts.risk import ALLOWED
from benchmarks.verdicts import cases
from benchmarks.verdicts.cases import ODD_JETS, Case, no_effect, scale_hits, twofold_hits
from benchmarks.verdicts.centre import BUILT_IN, EXPENSIVE, SLOW_FAILURES, SLOW_SUCCESSES
from benchmarks.verdicts.direct import ANSWER_SLICES, DirectShift
from benchmarks.verdicts.jet import STEP_S, UPSET_SHAPES, Jet, Setting
from benchmarks.verdicts.looking import EDGE_S, PUBLISH_S, SETTLE_S, TICK_S, WatchedShift
from benchmarks.verdicts.shift import Shift

RATES = ("hit_rate", "index_rate", "yield")
MOVES, FIRST_MOVES = 50, 5
WIRES_S = SETTLE_S + EDGE_S + PUBLISH_S
STATED_BY_S = 5.1  # No direction is stated later, so only a change that may go back is watched on.


@dataclass(frozen=True)
class Odd(Setting):
    """A setting with further habits of the jet."""

    carries_upset: bool = False  # This move does nothing, and the upset of the one before goes on.
    scan_s: float = 0.0  # The time for a row along which the crystals thin out threefold. Then it flies back.
    spell_s: float = 0.0  # Mean length of the spells in which the jet is full, or gives a tenth.


class OddJet(Jet):
    upset_setting, upset_age_s, is_poor = Odd(0.0), 0.0, 0

    def _upset(self, setting: Odd, steps: int) -> np.ndarray:
        if not setting.carries_upset:
            self.upset_setting, self.upset_age_s = setting, steps * STEP_S
            return super()._upset(setting, steps)
        first, ages_s = self.upset_setting, self.upset_age_s + np.arange(steps) * STEP_S
        self.upset_age_s = ages_s[-1]
        return np.exp(first.upset * UPSET_SHAPES[first.upset_shape](ages_s / first.upset_s[0]))

    def _habits(self, setting: Odd, steps: int) -> np.ndarray:
        times_s, factor = self.clock_s + np.arange(steps) * STEP_S, super()._habits(setting, steps)
        if setting.scan_s:
            factor *= 1.5 - times_s / setting.scan_s % 1
        if setting.spell_s:
            poor = self.is_poor + np.cumsum(self.habit_random.random(steps) < STEP_S / setting.spell_s)
            self.is_poor, factor = int(poor[-1]), factor * 0.1 ** (poor % 2)
        return factor


def odd(setting: Setting = Setting(0.0), **fields) -> Odd:  # noqa: B008
    return Odd(**vars(setting) | fields)


def behind(upset: Odd, setting: Odd, _: np.random.Generator) -> Odd:
    """A short stay after a move that upsets the jet, and a long one after a move that does nothing, in turn."""
    return replace(odd(carries_upset=True) if setting.upset else upset, hit_prob=setting.hit_prob)


def _case(name: str, start: Setting, step=no_effect, **fields) -> Case:
    return Case(name, odd(start), step, **fields | {"declared_s": None, "changes_a_run": MOVES})


def _from(name: str) -> Case:
    """One of the verdicts' own cases, with stays of 15 s."""
    case = next(it for it in (*cases.TRUST, *cases.ODD_TRUST, *cases.REAL_TRUST) if it.name == name)
    start = odd(case.start, seconds=min(case.start.seconds, 15), longest_s=0.0)
    return replace(case, start=start, declared_s=None, changes_a_run=MOVES)


CALM, DRIFTING = odd(), odd(sigma=0.0, slow_sigma=0.38, slow_tau_s=18.0)
_LINK_DOWN, _FEW = replace(BUILT_IN, slots=0), {"hit_probs": (0.05, 0.1, 0.2)}
# Each has the share of its moves that must be stated, and the time for that.
SPEED = {
    _case("twofold, calm", CALM, twofold_hits): (0.99, 1.0),
    _case("twofold, 38% over 18 s", DRIFTING, twofold_hits): (0.9, 1.0),
    _case("1.5 times, calm", CALM, partial(scale_hits, 1.5)): (0.9, 1.5),
    _case("1.3 times, calm", CALM, partial(scale_hits, 1.3)): (0.85, 5.0),
    _case("twofold, an extruder at 300 Hz", CALM, twofold_hits, rate_hz=300, hit_probs=(0.1, 0.2, 0.3)): (
        0,
        3.0,
    ),
    replace(_case("twofold, declares 1.2 s, stays of 5 s", odd(seconds=5), twofold_hits), declared_s=1.2): (
        0,
        1.0,
    ),
    _case("twofold, steps", odd(step_gap_s=120), twofold_hits): (0, 1.0),
    _case("twofold indexing, calm", CALM, cases.twofold_indexing): (0, 1.0),
}
_BEHIND = {
    "halved, back over 1 s, 3 s before": {"seconds": 3},
    "halved, back over 3 s, 3 s before": {"seconds": 3, "upset_s": (3, 3)},
    "halved, back over 3 s, 4.7 s before": {"seconds": 4.7, "upset_s": (3, 3)},
    "halved, back over 6 s, 4.7 s before": {"seconds": 4.7, "upset_s": (6, 6)},
    "halved, back over 3 s, 8 s before": {"seconds": 8, "upset_s": (3, 3)},
    "halved for 6 s, 3 s before": {"seconds": 3, "upset_s": (6, 6), "upset_shape": "holds"},
    "halved for 6 s, 5.5 s before": {"seconds": 5.5, "upset_s": (6, 6), "upset_shape": "holds"},
    "halved for 10 s, 8 s before": {"seconds": 8, "upset_s": (10, 10), "upset_shape": "holds"},
    "sinking to half by 1.5 s, 1 s before": {"seconds": 1, "upset_s": (1.5, 1.5), "upset_shape": "swells"},
}
TRUST = [
    _case("calm", CALM),
    _case("38% over 18 s", DRIFTING),
    _case("38% over 18 s and 10% over 0.5 s", odd(DRIFTING, sigma=0.1)),
    *map(
        _from,
        [
            "steady",
            "30% over 0.5 s",
            "30% over 3 s",
            "30% over 3 s, afresh",
            "80% over 26 ms",
            "16% over 29 s, steps",
            "16% over 29 s, steps, moves of 7 s",
            "38% over 18 s, moves of 7 s",
            "97% over 26 ms, at 1 kHz",
            "50% over 2 s, at 120 Hz",
            "on or off, stays of 2.5 s",
            "drop-outs",
            "repeated crystals",
            "pulse trains that fade",
            "only hits go missing",
            "the richer lanes go dark",
            "overload comes and goes, trains",
        ],
    ),
    *(_case(name, jet) for name, jet in ODD_JETS.items() if not (jet.upset or jet.upset_sigma)),
    _case("an extruder at 300 Hz", odd(sigma=0.3, tau_s=2, repeat_frames=4), rate_hz=300, **_FEW),
    _case("full or a tenth, for spells of 2 s", odd(spell_s=2), rate_hz=2000),
    _case("a scan that flies back each 3 s", odd(scan_s=3), rate_hz=2000),
    _case("a scan that flies back each 20 s", odd(scan_s=20), rate_hz=2000),
    _case("a raster, moves of 0.9 s", odd(raster_s=2, move_s=0.9), rate_hz=2000),
    _case("eight kinds of frame in turn", odd(slot_factors=(2.0, 1.6, 1.3, 1.0, 0.8, 0.6, 0.4, 0.3)), **_FEW),
    _case("calm, stays of 2 s", odd(seconds=2)),
    *(
        _case(f"behind: {name}", CALM, partial(behind, odd(upset=-0.69, **it)))
        for name, it in _BEHIND.items()
    ),
    *(
        replace(_case(f"declares 1.2 s, behind: {name}", CALM, step), declared_s=1.2)
        for name, it in _BEHIND.items()
        if "upset_shape" not in it
        for step in [partial(behind, odd(upset=-0.69, **it))]
    ),
]
UPSETS = [
    _case(f"halved for {low} to {high} s", odd(upset=-0.69, upset_shape="holds", upset_s=(low, high)))
    for low, high in [(1.5, 3), (5, 7)]
] + [_case("halved, back over 1 s", odd(upset=-0.69))]
# These go through the fold, the scheduler and the hutch's sample.
LEDGER = [
    _case("twofold, link down", CALM, twofold_hits, indexer=_LINK_DOWN),
    _case("twofold, an edge machine dies", odd(late_share=0.4), twofold_hits),
    _case("twofold, ledger failover", odd(failover=True), twofold_hits, indexer=EXPENSIVE),
    _case("link down", CALM, indexer=_LINK_DOWN),
    _case("link fails after the move", CALM, indexer=replace(BUILT_IN, link_down_s=(0.1, 1.2))),
    _case("an edge machine dies", odd(late_share=0.4)),
    _case("slow successes", CALM, indexer=SLOW_SUCCESSES),
    _case("slow failures, ledger failover", odd(failover=True), indexer=SLOW_FAILURES),
]


@dataclass
class Move:
    """What a viewer saw of the statements on one move. Times are from the setting having settled."""

    before: Odd
    after: Odd
    stated_s: float = math.inf  # When the yield first had its true direction.
    back_s: float = math.inf  # When it was first said to have gone back.
    returns_s: float = math.inf  # When a held upset really ended.
    wrong: set[str] = field(default_factory=set)

    def due(self, rate: str) -> str:
        """The true direction. An upset makes one true as well."""
        hits = self.after.hit_prob / self.before.hit_prob * math.exp(self.after.upset)
        indexing = self.after.index_prob / self.before.index_prob
        ratio = {"hit_rate": hits, "index_rate": indexing, "yield": hits * indexing}[rate]
        return "undecided" if math.isclose(ratio, 1) else "higher" if ratio > 1 else "lower"


def _looks(elapsed_s: float, *, every_look: bool, may_go_back: bool) -> bool:
    tick = round(elapsed_s / TICK_S)
    if every_look or elapsed_s < 1.3:
        return True
    return tick % (2 if may_go_back else 4) == 0 and (may_go_back or elapsed_s < STATED_BY_S)


def play(case: Case, run: int, seed: int, every_look: bool = False, whole: bool = False) -> list[Move]:
    """One shift. Only with `whole` is a lasting change watched to the end of its stay."""
    random = np.random.default_rng([seed, run, case.changes_a_run, *case.name.encode()])
    if case.tests_only_the_jet:
        shift: WatchedShift = DirectShift(0, case.rate_hz, declared_s=case.declared_s)
    else:
        shift = Shift(case.indexer, int(random.integers(1 << 62)), case.rate_hz, declared_s=case.declared_s)
    shift.jet = OddJet(random.spawn(1)[0], case.rate_hz)
    setting, moves = replace(case.start, hit_prob=case.hit_probs[run % len(case.hit_probs)]), []
    shift.watching = False
    for _ in shift.run(replace(setting, upset=0.0)):
        pass
    for _ in range(case.changes_a_run):
        moves.append(move := Move(setting, setting := case.step(setting, random)))
        if held_s := (setting.upset_shape == "holds") * float(random.uniform(*setting.upset_s)):
            move.returns_s = SETTLE_S + held_s
        shift._is_busy = partial(_looks, every_look=every_look, may_go_back=bool(setting.upset))
        played = replace(setting, upset_s=(held_s, held_s)) if held_s else setting
        for time_s, so_far in _statements(shift, played):
            _note(move, time_s, so_far)
            if move.due("yield") == "undecided":
                shift.watching = time_s < STATED_BY_S + WIRES_S
            elif setting.upset:
                shift.watching = move.back_s == math.inf
            else:
                shift.watching = whole or (move.stated_s == math.inf and time_s < STATED_BY_S + WIRES_S)
    return moves


def _statements(shift: WatchedShift, setting: Odd) -> Iterator:
    shift.watching = True
    return ((time_s, report.verdict.so_far) for time_s, report in shift.run(setting))


def _note(move: Move, time_s: float, so_far) -> None:
    for rate in RATES:
        call, due = so_far[rate].call, move.due(rate)
        if call == "gone_back":
            if not move.after.upset or time_s < move.returns_s < math.inf:
                move.wrong.add(rate)
            move.back_s = min(move.back_s, time_s) if rate == "yield" else move.back_s
        elif call not in (due, "undecided"):
            move.wrong.add(rate)
        elif rate == "yield" and call != "undecided":
            move.stated_s = min(move.stated_s, time_s)


def observer(moves: list[Move], rate_hz: float, by_s: float) -> float:
    """The share of these changes that one look at the yield shows by then, to whoever knows the jet's wander."""
    jet, bin_s = moves[0].after, TICK_S
    seen = int((by_s - WIRES_S) / bin_s + 1e-9) - ANSWER_SLICES
    times_s = np.r_[np.arange(-300, 0) * bin_s - jet.move_s - SETTLE_S, np.arange(seen) * bin_s]
    apart_s, is_new, powers = abs(times_s[:, None] - times_s), times_s >= 0, {}
    wander = (
        1
        + jet.sigma**2 * np.exp(-apart_s / jet.tau_s)
        + jet.slow_sigma**2 * np.exp(-apart_s / jet.slow_tau_s)
    )
    pairs = [tuple(round(it.hit_prob * it.index_prob, 6) for it in (m.before, m.after)) for m in moves]
    for old, new in set(pairs):
        yields = np.where(is_new, new, old)
        sureness = is_new @ np.linalg.solve(
            wander + np.diag((1 - yields) / (yields * rate_hz * bin_s)), is_new
        )
        powers[old, new] = ndtr(abs(math.log(new / old)) * math.sqrt(sureness) - 1.96)
    return float(np.mean([powers[it] for it in pairs]))


def row(case: Case, moves: list[Move]) -> tuple[str, bool]:
    moves = [it for it in moves if it.after.carries_upset] or moves
    wrong = np.mean([bool(it.wrong) for it in moves])
    words = f"wrong {wrong:.1%} of {len(moves)} ({'/'.join(str(sum(r in it.wrong for it in moves)) for r in RATES)})"
    met, times_s = wrong <= ALLOWED, np.array([it.stated_s for it in moves if it.due("yield") != "undecided"])
    if len(times_s):
        share, by_s = SPEED.get(replace(case, changes_a_run=MOVES), (0, 1.0))
        words += f"; {np.mean(times_s <= by_s):.1%} in {by_s:g} s"
        if not moves[0].after.upset:
            words += f" (observer {observer(moves, case.rate_hz, by_s):.1%})"
        words += ", median / p90 / p99 {:.2f} / {:.2f} / {:.2f} s".format(
            *np.quantile(times_s, [0.5, 0.9, 0.99], method="higher")
        )
        met &= np.mean(times_s <= by_s) >= share or case.changes_a_run < MOVES
    if stated := [it for it in moves if it.after.upset and it.stated_s < math.inf]:
        words += f"; gone back {np.mean([it.back_s < math.inf for it in stated]):.1%}"
        if stated[0].returns_s < math.inf:
            after_s = np.array([it.back_s - it.returns_s for it in stated])
            words += f", {np.mean(after_s <= 1):.1%} within 1 s, median {np.median(after_s):.2f} s"
    return words, bool(met)


def main() -> int:
    suites = {"speed": list(SPEED), "trust": TRUST, "upsets": UPSETS, "ledger": LEDGER}
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.so_far")
    parser.add_argument("suites", nargs="*", default=list(suites), help=" ".join(suites))
    parser.add_argument("--moves", type=int, default=1000, help="for each case")
    parser.add_argument("--first", type=int, default=500, help="moves among the first five of a shift")
    parser.add_argument("--trace", type=Path, action="append", default=[], help="a run's hits, for `trust`")
    parser.add_argument(
        "--only", default="", help="the cases whose name has a match of this regular expression"
    )
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument(
        "--every-look", action="store_true", help="see 20 results a second after 1.3 s too, not 5"
    )
    parser.add_argument("--whole", action="store_true", help="watch lasting changes for a false `gone_back`")
    options = parser.parse_args()
    for path in options.trace:
        rate_hz = float(np.load(path)["rate_hz"])
        jet = odd(trace=str(path), sigma=0.0, index_prob=1.0, longest_s=20.0)
        TRUST.append(_case(f"trace {path.stem}", jet, rate_hz=rate_hz, hit_probs=(1.0,)))
    print(f"seed {options.seed}. Wrong statements by {' / '.join(RATES)}. Times are the yield's.", flush=True)
    warm_up()
    compile_kernels()
    play(replace(TRUST[0], changes_a_run=1), 0, 0)  # Compiled here, and not in every process.
    how, all_met = (options.seed, options.every_look, options.whole), True
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [
            (part, [pool.submit(play, part, run, *how) for run in range(math.ceil(moves / size))])
            for suite in options.suites
            for case in suites[suite]
            if re.search(options.only, case.name)
            for size, moves in [(MOVES, options.moves), (FIRST_MOVES, options.first)]
            if moves and (part := replace(case, changes_a_run=size))
        ]
        for case, runs in jobs:
            words, met = row(case, [move for run in runs for move in run.result()])
            name = case.name if case.changes_a_run == MOVES or not options.moves else "  its first five moves"
            print(f"{'ok  ' if met else 'MISS'} {name:44} {words}", flush=True)
            all_met &= met
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
