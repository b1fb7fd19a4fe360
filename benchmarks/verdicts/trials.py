"""False verdicts and time to verdict of `beamloop try`, in virtual time.

    python -m benchmarks.verdicts.trials [--quick]

The turns and the verdicts are the product's. The jet is that of `benchmarks.verdicts`, and both settings see the same
swings of it. The way from a frame to a stay's counts is modelled, and the verdict is looked at after every stay.
"""

import argparse
import math
import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from beamloop.config.instrument import KnobConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.model.trials import DEFAULT_SECONDS, Stay, TrialRequest
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET_S, KnobMemory, Move
from beamloop.verdicts.trial.alternation import Alternation
from benchmarks.verdicts.cases import REAL_JETS
from benchmarks.verdicts.jet import MAX_HIT_PROB, STEP_S, Jet, Setting

HIT_PROBS = (0.02, 0.0375, 0.08, 0.15, 0.32, 0.6)
COMMAND_S = (
    0.2  # Beyond the motion: from a stay's last frame to the command, and from rest to the next epoch.
)


@dataclass(frozen=True)
class Row:
    """An old setting, how the new one differs from it, and what else goes on."""

    name: str
    jet: Setting
    new: dict = field(default_factory=dict)
    factor: float = 1.0  # The true change of yield: up in one trial, and down in the next.
    hit_probs: tuple[float, ...] = HIT_PROBS
    rate_hz: float = 10_000
    read_s: float = 0.3  # From the end of a stay until its counts are read.
    sampled: int = 1 << 30  # The most hits of a stay that are sent for indexing.
    failures_unanswered: float = 0.0  # At the new setting, when a stay is read.
    after_a_move: float = 1.0  # A factor on the first stay after any move.
    halves_in_s: float = math.inf
    richer: float = 1.0  # A factor on the new setting's hits while its jet runs.
    salt: float = 0.0  # The share of the new setting's frames that become hits, and never index.
    lost: float = 0.0  # The share of frames that either setting loses one by one, whatever is in them.
    upsets_at: tuple[bool, ...] = (
        False,
        True,
    )  # The settings whose moves upset the jet. True is the new one.
    declared_s: float | None = 0.0  # The knob's `upset_s`.
    touches_jet: bool = False  # The knob is of the kind `jet`. That matters only if it declares 0.
    earlier_moves: int = 0  # To and fro between the two settings, in the shift before the trial.


def running_share(setting: Setting) -> float:
    """Of the time. Drop-outs may overlap, and their lengths are log-normal."""
    gap_s = setting.dropout_gap_s or math.inf
    return math.exp(-setting.dropout_s * math.exp(0.125) / gap_s)


class Beam:
    """The counts that either setting would give at any time of one trial."""

    def __init__(self, row: Row, number: int, seed: int) -> None:
        self._row, self._random = row, np.random.default_rng([seed, number, 1])
        old = replace(row.jet, hit_prob=row.hit_probs[number // 2 % len(row.hit_probs)])
        self.factor = row.factor ** (1 if number % 2 else -1)
        new = replace(old, hit_prob=old.hit_prob * row.richer, **row.new)
        lower = min(self.factor, 1 / self.factor)
        self._settings = [
            replace(it, hit_prob=it.hit_prob * (lower if is_lower else 1))
            for it, is_lower in ((old, self.factor > 1), (new, self.factor < 1))
        ]
        self.factor *= row.richer * running_share(new) / running_share(old)
        steps = int((DEFAULT_SECONDS + 20) / STEP_S)
        decline = 0.5 ** (np.arange(steps) * STEP_S / row.halves_in_s)
        self._paths = []
        for setting in self._settings:
            jet = Jet(np.random.default_rng([seed, number]), row.rate_hz)
            factor, runs, _ = jet.history(setting, steps)
            factor = factor * jet._habits(setting, steps)
            self._paths.append((np.minimum(setting.hit_prob * factor * decline, MAX_HIT_PROB), runs))
        self._trace = np.load(old.trace)["hit"] if old.trace else None
        self._trace_start = int(self._random.integers(1 << 30))
        self._upsets = Jet(np.random.default_rng([seed, number, 2]), row.rate_hz)
        self._upset, self._moved_at = np.ones(steps), 0
        self._are_alike = not row.new and self.factor == 1

    def gave_more(self, until_s: float) -> str | None:
        """The setting that would have given more, had it been kept from the start. None if they are alike."""
        old, new = ((chances * runs)[: int(until_s / STEP_S)].sum() for chances, runs in self._paths)
        return None if self._are_alike or old == new else "new" if new > old else "old"

    def stay(self, is_new: bool, from_s: float, stay_s: float, moved: bool) -> Stay:
        row, random, setting = self._row, self._random, self._settings[is_new]
        span = slice(int(from_s / STEP_S), int((from_s + stay_s) / STEP_S))
        chances, runs = (each[span] for each in self._paths[is_new])
        if (setting.upset or setting.upset_sigma) and is_new in row.upsets_at:
            if moved:
                self._upset = self._upsets._upset(setting, len(self._upset))
                self._moved_at = span.start
            upset = self._upset[span.start - self._moved_at :][: len(chances)]
            chances = np.minimum(chances * upset, MAX_HIT_PROB)
        if setting.train_hz:  # Its frames see the jet only at the instants of their trains.
            gap = round(1 / setting.train_hz / STEP_S)
            chances, runs = (each[-span.start % gap :: gap] for each in (chances, runs))
        captured = round(stay_s * row.rate_hz)
        usable = crystals = round(captured * runs.mean())
        if self._trace is not None:
            first = self._trace_start + int(from_s * row.rate_hz)
            crystals = int(self._trace.take(first + np.arange(usable), mode="wrap").sum())
        chance = chances[runs].mean() * (row.after_a_move if moved else 1) if usable else 0
        repeats = round(setting.repeat_frames)  # The frames for which one crystal stays in the beam.
        hits = repeats * random.binomial(crystals // repeats, chance)
        salt = random.binomial(usable - hits, row.salt * is_new)
        index_prob, hits = setting.index_prob * (hits / (hits + salt) if salt else 1), hits + salt
        lost = random.binomial(hits, setting.lost_hits + row.lost)
        gone = lost + random.binomial(usable - hits, row.lost)
        sampled = min(hits - lost, row.sampled)
        indexed = random.binomial(sampled, index_prob)
        answered = sampled - random.binomial(sampled - indexed, row.failures_unanswered * is_new)
        median_a = setting.resolution_a * math.exp(0.125 * random.normal() / math.sqrt(max(indexed, 1)))
        arrived = captured - gone, gone, usable - gone, hits - lost
        outcomes = sampled, answered, indexed, median_a if indexed else None
        return Stay(captured, *arrived, *outcomes, no_jet=captured - usable)


class Outcome(NamedTuple):
    """Of one trial. In a quick one, `right` and `seconds` are those of "gave more"."""

    false: bool  # It ever had a false verdict.
    right: bool
    same: bool
    covered: bool
    seconds: float
    moves: int
    untrue: bool  # It ever said that a setting gave more, which had not up to then.


def wait_s_of(row: Row) -> float:
    """This is the worst case, in which none of the earlier moves has shown its upset."""
    memory = KnobMemory({"knob": KnobConfig(upset_s=row.declared_s)})
    memory.learn({"knob": dict.fromkeys(range(row.earlier_moves), Move(2 * PRESUMED_UPSET_S + 1))})
    return memory.trial_wait_s(["knob"])


def run_trial(design: Callable, row: Row, seed: int, number: int, *, quick: bool = False) -> Outcome:
    beam, move_s = Beam(row, number, seed), row.jet.move_s + COMMAND_S
    request, wait_s = TrialRequest("benchmark", 0, quick=quick), wait_s_of(row)
    trial = design(request, VerdictConfig(), Random(seed * 1_000_003 + number), touches_jet=row.touches_jet)
    truth = "same" if beam.factor == 1 else "better" if beam.factor > 1 else "worse"
    untrue = {"better", "worse"} - {truth}
    unread = deque()
    now_s, read_s, moves, at_new, false, misnamed = 0.0, 0.0, 0, False, False, False
    while not trial.ending:
        turn = trial.next_turn(now_s, moves, move_s, wait_s)
        if turn:
            moved, at_new = turn.is_new != at_new, turn.is_new
            now_s += move_s if moved or getattr(trial, "waits_without_a_move", True) else 0
            wait = beam.stay(at_new, now_s, wait_s, moved) if wait_s else None
            stay = beam.stay(at_new, now_s + wait_s, turn.stay_s, moved and not wait_s)
            now_s, moves = now_s + wait_s + turn.stay_s, moves + moved
            unread.append((now_s + row.read_s, turn, stay, wait))
        while unread and not trial.ending and (turn is None or unread[0][0] <= now_s):
            read_s, *read = unread.popleft()
            trial.record(*read)
            false |= trial.verdict.yield_ in untrue or trial.verdict.resolution in ("better", "worse")
            if trial.gave_more:
                misnamed |= trial.gave_more != beam.gave_more(read_s - row.read_s)
        if turn is None:
            break
    call, ratio = trial.verdict.yield_, trial.verdict.change.get("yield")
    covered = ratio is None or ratio.low <= beam.factor <= ratio.high
    right = {"new": "better", "old": "worse"}.get(trial.gave_more, call) == truth if quick else call == truth
    return Outcome(false, right, call == "same", covered, read_s if right else math.inf, moves, misnamed)


def rows(traces: list[Path]) -> list[Row]:
    jets = {name: jet for name, (jet, _, _) in REAL_JETS.items()}
    drifting, usual = jets["16% over 29 s"], Setting(0.0, move_s=0.4)
    jets["10% over 0.5 s"] = usual
    rough = {"sigma": 0.3, "tau_s": 3.0}
    extruder = replace(usual, sigma=0.5, tau_s=2.0, repeat_frames=4, dropout_gap_s=20, dropout_s=2.0)
    slowly = {"rate_hz": 200, "hit_probs": (0.05, 0.15, 0.3)}
    found = [Row(name, jet) for name, jet in jets.items()]
    for path in traces:
        jet = replace(usual, sigma=0.0, trace=str(path), index_prob=1.0)
        trace = Row(path.stem, jet, hit_probs=(1.0,), rate_hz=float(np.load(path)["rate_hz"]))
        found += [trace, replace(trace, name=f"{path.stem}: twofold", factor=2)]
    one_sided = {
        "halved, back over 1 s": replace(usual, upset=-0.69),
        "halved, back over 3 s": replace(usual, upset=-0.69, upset_s=(3, 3)),
        "halved for 3 s": replace(usual, upset=-0.69, upset_s=(3, 3), upset_shape="holds"),
        "down 20%, back over 2 s": replace(usual, upset=-0.22, upset_s=(2, 2)),
        "down 20%, back over 6 s": replace(usual, upset=-0.22, upset_s=(6, 6)),
        "down 20%, back over 15 s": replace(usual, upset=-0.22, upset_s=(15, 15)),
        "down 30%, back over 30 s": replace(usual, upset=-0.36, upset_s=(30, 30)),
        "down 10%, back over 30 s": replace(usual, upset=-0.105, upset_s=(30, 30)),
        "halved, back over 15 s": replace(usual, upset=-0.69, upset_s=(15, 15)),
        "halved, back over 30 s": replace(usual, upset=-0.69, upset_s=(30, 30)),
        "halved, back over 30 s, on 16% over 29 s": replace(drifting, upset=-0.69, upset_s=(30, 30)),
        "sinks by 30% in 5 s, and returns": replace(usual, upset=-0.36, upset_s=(5, 5), upset_shape="swells"),
        "sinks to half in 15 s, and returns": replace(
            usual, upset=-0.69, upset_s=(15, 15), upset_shape="swells"
        ),
        "down to a third for 5 to 30 s": replace(usual, upset=-1.1, upset_s=(5, 30), upset_shape="holds"),
        "down to a third for 22 s": replace(usual, upset=-1.1, upset_s=(22, 22), upset_shape="holds"),
        "down 10%, back over 2 s": replace(usual, upset=-0.105, upset_s=(2, 2)),
        "down 5%, back over 2 s": replace(usual, upset=-0.05, upset_s=(2, 2)),
        "down 20% for 3 s": replace(usual, upset=-0.22, upset_s=(3, 3), upset_shape="holds"),
        "sinks by 20% in 1.3 s, and returns": replace(
            usual, upset=-0.22, upset_s=(1.3, 1.3), upset_shape="swells"
        ),
        "down 20% from 0.5 to 2 s": replace(usual, upset=-0.22, upset_s=(2, 2), upset_shape="lags"),
        "halved for 1 s": replace(usual, upset=-0.69, upset_shape="holds"),
        "halved for 4 s": replace(usual, upset=-0.69, upset_s=(4, 4), upset_shape="holds"),
        "halved, back over 0.1 s": replace(usual, upset=-0.69, upset_s=(0.1, 0.1)),
        "halved, back over 6 s": replace(usual, upset=-0.69, upset_s=(6, 6)),
        "up 40%, back over 2 s": replace(usual, upset=0.34, upset_s=(2, 2)),
        "halved, back over 2 s, on 38% over 18 s": replace(
            jets["38% over 18 s"], upset=-0.69, upset_s=(2, 2)
        ),
    }
    knobs = {
        "undeclared": {"declared_s": None},
        "after 50 moves": {"declared_s": None, "earlier_moves": 50},
        "declares 0": {"declared_s": 0.0, "touches_jet": True},
        "declares 0.3 s": {"declared_s": 0.3},
        "declares 1.2 s": {"declared_s": 1.2},
        "declares 1.2 s and has made 50 moves": {"declared_s": 1.2, "earlier_moves": 50},
    }
    for_each_knob = [
        *(
            Row(f"to {side} only, {name}", jet, upsets_at=(side == "new",))
            for name, jet in one_sided.items()
            for side in ("new", "old")
        ),
        Row("calm: twofold", usual, factor=2),
        Row("calm: 50%", usual, factor=1.5),
        Row("to new only, halved: 20%", one_sided["halved, back over 1 s"], factor=1.2, upsets_at=(True,)),
        *(Row(f"calm, moves of {it} s: 20%", replace(usual, move_s=it), factor=1.2) for it in (0.1, 0.5)),
        Row("16% over 29 s: 20%", drifting, factor=1.2),
        Row("38% over 18 s: twofold", jets["38% over 18 s"], factor=2),
    ]
    return [
        *found,
        *(
            replace(it, name=f"{name}, {it.name}", **knob)
            for name, knob in knobs.items()
            for it in for_each_knob
        ),
        Row("10% over 0.5 s, overloaded centre", usual, read_s=3.0, sampled=200),
        Row("new is rough and slow: 30% over 3 s", usual, rough),
        Row("new is rough: 10% to 30%, both over 3 s", replace(usual, tau_s=3.0), rough),
        *(
            Row(
                f"new swings by 30% over {tau_s} s{name}",
                replace(usual, sigma=0.0),
                {"slow_sigma": 0.3, "slow_tau_s": tau_s},
                **rate,
            )
            for tau_s in (10, 30)
            for name, rate in (("", {}), (", at 700 Hz", {"rate_hz": 700, "hit_probs": (0.3,)}))
        ),
        Row("new is rough: 80% over 26 ms", usual, {"sigma": 0.8, "tau_s": 0.026}, hit_probs=HIT_PROBS[:3]),
        Row("every move costs 30% for a stay", drifting, after_a_move=0.7),
        Row("the jet halves every 20 s", drifting, halves_in_s=20),
        Row("new drops out half the time", drifting, {"dropout_gap_s": 1.5, "dropout_s": 1.0}),
        Row(
            "new hits twice as often, and clogs",
            drifting,
            {"dropout_gap_s": 0.1, "dropout_s": 0.11},
            hit_probs=HIT_PROBS[:5],
            richer=2.0,
        ),
        Row("both drop out half the time", replace(drifting, dropout_gap_s=1.5, dropout_s=1.0)),
        Row("both drop out briefly", replace(drifting, dropout_gap_s=2.0)),
        Row("both drop out briefly: 50%", replace(drifting, dropout_gap_s=2.0), factor=1.5),
        Row("new loses half its hits", drifting, {"lost_hits": 0.5}),
        Row("new leaves its failures unanswered", drifting, failures_unanswered=0.8),
        Row("both lose 5% of their frames", drifting, lost=0.05),
        Row("new adds salt to 30% of frames", usual, salt=0.3),
        Row("new adds salt, overloaded centre", usual, salt=0.3, read_s=3.0, sampled=200),
        Row("extruder at 200 Hz, 4 frames a crystal", extruder, **slowly),
        Row("extruder at 200 Hz, new has 12 frames a crystal", extruder, {"repeat_frames": 12}, **slowly),
        Row("extruder at 200 Hz: twofold", extruder, factor=2, **slowly),
        Row("trains at 10 Hz, 80% over 26 ms", replace(jets["80% over 26 ms"], train_hz=10), rate_hz=3520),
        Row("moves halve it, back over 1 s", replace(usual, upset=-0.69)),
        Row("moves upset it either way, and it rings", replace(usual, upset_sigma=0.7, upset_shape="rings")),
        Row("a pump, clogs and bursts", replace(usual, pump=0.3, clog=0.05, burst_gap_s=2)),
        Row("a raster in step with the pairs", replace(usual, raster_s=1.8)),
        *(
            Row(f"calm, moves of {move_s} s: {factor - 1:.0%}", replace(usual, move_s=move_s), factor=factor)
            for move_s in (0.1, 0.5)
            for factor in (1, 1.1, 1.2, 1.3)
        ),
        Row("16% over 29 s: 20%", drifting, factor=1.2),
        Row("16% over 29 s: 20%, at 2% hits", drifting, factor=1.2, hit_probs=(0.02,)),
        Row("16% over 29 s and 10% over 0.5 s: 20%", jets["16% over 29 s and 10% over 0.5 s"], factor=1.2),
        Row("16% over 29 s, steps: 20%", jets["16% over 29 s, steps"], factor=1.2),
        Row("38% over 18 s: 20%", jets["38% over 18 s"], factor=1.2),
        Row("38% over 18 s: twofold", jets["38% over 18 s"], factor=2),
        Row("38% over 18 s, moves of 7 s: twofold", replace(jets["38% over 18 s"], move_s=7.0), factor=2),
    ]


def main(designs: dict[str, Callable]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trace", type=Path, action="append", default=[], help="An .npz file of real hits.")
    parser.add_argument("--only", action="append", help="Only the rows whose name holds this.")
    parser.add_argument("--design", action="append", choices=designs)
    parser.add_argument("--quick", action="store_true", help="End when a setting has given more.")
    options = parser.parse_args()
    print(
        "| Row | Design | False | Right | Same | Covered | Median s | p95 s | Median moves | Untrue 'gave more' |"
    )
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for row in rows(options.trace):
            if options.only and not any(part in row.name for part in options.only):
                continue
            for name in options.design or designs:
                run = partial(run_trial, designs[name], row, options.seed, quick=options.quick)
                table = np.array(list(pool.map(run, range(options.trials), chunksize=20)))
                shares = " | ".join(f"{share:.1%}" for share in table[:, :4].mean(axis=0))
                median_s, late_s = np.quantile(table[:, 4], [0.5, 0.95], method="higher")
                times = (
                    f"{median_s:.1f} | {late_s:.1f} | {np.median(table[:, 5]):.0f} | {table[:, 6].mean():.1%}"
                )
                print(f"| {row.name} | {name} | {shares} | {times} |", flush=True)


if __name__ == "__main__":
    main({"pairs": Alternation})
