"""The kinds of change and of jet that verdicts are measured on."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.verdicts.centre import BUILT_IN, EXPENSIVE, SLOW_FAILURES, SLOW_SUCCESSES, Indexer
from benchmarks.verdicts.jet import Setting

Step = Callable[[Setting, np.random.Generator], Setting]


def no_effect(setting: Setting, _: np.random.Generator) -> Setting:
    return setting


def scale_hits(factor: float, setting: Setting, random: np.random.Generator) -> Setting:
    choices = [it for it in (setting.hit_prob / factor, setting.hit_prob * factor) if 0.0199 < it < 0.6001]
    return replace(setting, hit_prob=float(random.choice(choices)))


twofold_hits = partial(scale_hits, 2)


def twofold_or_upset(share: float, setting: Setting, random: np.random.Generator) -> Setting:
    """Half of the moves make a twofold change. This share of the others upsets the jet."""
    if random.random() < 0.5:
        return replace(twofold_hits(setting, random), upset_share=0.0)
    return replace(setting, upset_share=share)


def twofold_indexing(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, index_prob=0.975 - setting.index_prob)


def clumps(setting: Setting, _: np.random.Generator) -> Setting:
    """Twice the hits and half the yield, and back."""
    factor = 2 if setting.index_prob > 0.5 else 0.5
    return replace(setting, hit_prob=setting.hit_prob * factor, index_prob=setting.index_prob / factor**2)


def more_hits_only(setting: Setting, _: np.random.Generator) -> Setting:
    """Twice the hits and the same yield, and back."""
    factor = 2 if setting.index_prob > 0.5 else 0.5
    return replace(setting, hit_prob=setting.hit_prob * factor, index_prob=setting.index_prob / factor)


def roughen(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, sigma=0.3 if setting.sigma == 0.1 else 0.1)


def roughen_and_slow(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, sigma=0.3, tau_s=3)


def roughen_now_and_then(setting: Setting, random: np.random.Generator) -> Setting:
    is_rough = random.random() < 1 / 8
    return replace(setting, sigma=0.3 if is_rough else 0.1, tau_s=3 if is_rough else 0.5)


def dip(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, upset=-0.69)


def start_off(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, upset_sigma=0.3)


def other_knob(setting: Setting, _: np.random.Generator) -> Setting:
    """A knob that upsets the jet takes turns with one that does not."""
    return replace(setting, upset=-0.92 - setting.upset)


def twofold_and_rough(setting: Setting, random: np.random.Generator) -> Setting:
    return roughen(twofold_hits(setting, random), random)


def lose_hits(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, lost_hits=0.5 - setting.lost_hits)


def darken_lane(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, dark_share=0.4 - setting.dark_share)


def overload(setting: Setting, _: np.random.Generator) -> Setting:
    """An overload of ten times begins at one move, and ends at the next."""
    return replace(setting, shed_share=0.9 - setting.shed_share)


def lose_most_hits(setting: Setting, _: np.random.Generator) -> Setting:
    return replace(setting, lost_hits=0.9 - setting.lost_hits)


def lose_hits_and_lanes(setting: Setting, random: np.random.Generator) -> Setting:
    return replace(lose_hits(setting, random), dark_share=0.125 - setting.dark_share)


def twofold_as_lanes_fail(setting: Setting, random: np.random.Generator) -> Setting:
    """Two lanes of sixteen go dark at one move, and come back at the next."""
    return replace(twofold_hits(setting, random), dark_share=0.125 - setting.dark_share)


@dataclass(frozen=True)
class Case:
    name: str
    start: Setting  # Each run starts from this, at the next of `hit_probs`.
    step: Step = no_effect
    indexer: Indexer = BUILT_IN
    hit_probs: tuple[float, ...] = (0.02, 0.0375, 0.08, 0.15, 0.32, 0.6)
    rate_hz: float = 10_000
    changes_a_run: int = 14
    quiet_moves: int = 0  # Up to this many moves that change nothing come first, unwatched.
    least_quiet_moves: int = 0  # So many more.
    share: float = 1.0  # Of the number of changes that its suite asks for.
    targets_s: tuple[float, float] | None = None  # For hit rate and yield.
    quantile: float = 0.99
    declared_s: float | None = 1.2  # The knob's `upset_s`. Cases with longer upsets test a wrong declaration.

    @property
    def tests_only_the_jet(self) -> bool:
        """Its frames come on time or never, and its centre keeps up."""
        return self.indexer == BUILT_IN and not (self.start.late_share or self.start.failover)


def twofold_trace(setting: Setting, _: np.random.Generator) -> Setting:
    """Every other crystal of the trace is taken away, or comes back."""
    return replace(setting, hit_prob=1.5 - setting.hit_prob)


def _jet(**fields) -> Setting:
    return Setting(0.0, **fields)


_USUAL, _SLOW, _ROUGH = _jet(), _jet(tau_s=3), _jet(seconds=30, sigma=0.3)
_BROWN_OUT = replace(EXPENSIVE, round_trip_s=0.15)
_BELOW_HALF = (0.02, 0.04, 0.08, 0.15, 0.3)
_RICH_START = {"train_hz": 10.0, "slot_factors": (2.0,) * 250 + (0.5,) * 750}
_RICH_LANES = {"block_frames": 1, "lanes_in_turn": True, "lane_factors": (0.64,) * 10 + (1.6,) * 6}


def _real(**fields) -> Setting:
    return _jet(**{"sigma": 0.0, "longest_s": 90.0, "move_s": 0.4} | fields)


_LCLS, _EUXFEL = {"slow_sigma": 0.38, "slow_tau_s": 18.0}, {"slow_sigma": 0.16, "slow_tau_s": 29.0}
# Jets like those measured on public runs, each with its quantile and target for a twofold change in yield.
REAL_JETS = {
    "38% over 18 s": (_real(**_LCLS), 0.95, 2.0),
    "16% over 29 s": (_real(**_EUXFEL), 0.99, 1.5),
    "16% over 29 s and 10% over 0.5 s": (_real(**_EUXFEL, sigma=0.1), 0.99, 1.5),
    "16% over 29 s, steps": (_real(**_EUXFEL, step_gap_s=120), 0.95, 2.0),
    "16% over 29 s and 10% over 0.5 s, steps": (_real(**_EUXFEL, sigma=0.1, step_gap_s=120), 0.95, 2.0),
    "80% over 26 ms": (_real(sigma=0.8, tau_s=0.026), 0.99, 2.5),
}
REAL_SPEED = [
    Case(name, jet, twofold_hits, targets_s=(math.inf, target_s), quantile=quantile)
    for name, (jet, quantile, target_s) in REAL_JETS.items()
]
REAL_TRUST = [
    *(Case(name, jet) for name, (jet, _, _) in REAL_JETS.items()),
    Case("10% over 18 s", _real(slow_sigma=0.1, slow_tau_s=18.0)),
    Case("97% over 26 ms, at 1 kHz", _real(sigma=0.97, tau_s=0.026), hit_probs=(0.3,), rate_hz=1000),
    Case("50% over 2 s, at 120 Hz", _real(sigma=0.5, tau_s=2), hit_probs=(0.15, 0.3, 0.47), rate_hz=120),
    Case("38% over 18 s, moves of 7 s", _real(**_LCLS, move_s=7.0, longest_s=30)),
    Case("16% over 29 s, steps, moves of 7 s", _real(**_EUXFEL, step_gap_s=120, move_s=7.0, longest_s=30)),
    Case(
        "16% over 29 s, a twofold step",
        _real(**_EUXFEL, twofold_step_s=8, longest_s=0),
        hit_probs=(0.04, 0.08, 0.15, 0.32, 0.6),
        share=0.5,
    ),
    Case(
        "16% over 29 s and 10% over 0.5 s, a twofold step",
        _real(**_EUXFEL, sigma=0.1, twofold_step_s=8, longest_s=0),
        hit_probs=(0.04, 0.08, 0.15, 0.32, 0.6),
        share=0.5,
    ),
]


def trace_cases(path: Path) -> tuple[Case, Case]:
    """Twofold changes, and moves without effect, cut at random into a recorded run. Every hit is taken as indexed."""
    jet = _real(trace=str(path), index_prob=1.0)
    fields = {"hit_probs": (1.0,), "rate_hz": float(np.load(path)["rate_hz"]), "changes_a_run": 8}
    speed = Case(path.stem, jet, twofold_trace, targets_s=(math.inf, 2.0), quantile=0.5, **fields)
    return speed, Case(path.stem, jet, **fields)


SPEED = [
    Case("10% over 0.5 s", _USUAL, twofold_hits, targets_s=(1.5, 2)),
    Case("10% over 0.5 s, expensive", _USUAL, twofold_hits, EXPENSIVE, targets_s=(1.5, 4)),
    Case("10% over 3 s", _SLOW, twofold_hits, targets_s=(2, 3)),
    Case("10% over 3 s, expensive", _SLOW, twofold_hits, EXPENSIVE, targets_s=(2, 5)),
    Case("30% over 0.5 s", _ROUGH, twofold_hits, targets_s=(3, 3), quantile=0.5),
    Case("10% and 30% in turn", _jet(seconds=30), twofold_and_rough),
    Case("10% over 0.5 s, drop-outs", _jet(dropout_gap_s=2), twofold_hits),
    Case("indexing rate alone", _USUAL, twofold_indexing, targets_s=(1.5, 2)),
    Case("indexing rate alone, expensive", _USUAL, twofold_indexing, EXPENSIVE, targets_s=(1.5, 4)),
    Case("hits up, yield down", _USUAL, clumps, hit_probs=_BELOW_HALF, targets_s=(1.5, 2)),
    Case("hits up, yield down, expensive", _USUAL, clumps, EXPENSIVE, _BELOW_HALF, targets_s=(1.5, 4)),
    Case("a small, expensive centre", _USUAL, twofold_hits, replace(EXPENSIVE, slots=128)),
    Case("brown-out, expensive", _USUAL, twofold_hits, _BROWN_OUT, targets_s=(2.5, 5)),
    Case("dark lanes, blocks of 4", _jet(block_frames=4), twofold_as_lanes_fail),
    Case("dark lanes, frames in turn", _jet(block_frames=1, lanes_in_turn=True), twofold_as_lanes_fail),
    Case("dark lanes, frames at random", _jet(block_frames=1), twofold_as_lanes_fail),
    Case("dark lanes that were richer", _jet(**_RICH_LANES), twofold_as_lanes_fail),
    Case("overload of three times", _jet(shed_share=2 / 3), twofold_hits),
    Case("edge crash", replace(_USUAL, late_share=0.4), twofold_hits, targets_s=(2.5, 3)),
    Case("ledger failover, expensive", replace(_USUAL, failover=True), twofold_hits, EXPENSIVE),
]

# Changes of other sizes. A small one may never be called, so these have no target.
SIZES = [
    Case(f"{name}, {factor:g} times", jet, partial(scale_hits, factor), share=0.5)
    for name, jet in {
        "steady": _jet(sigma=0),
        "10% over 0.5 s": _USUAL,
        "10% over 3 s": _SLOW,
        "16% over 29 s": _real(**_EUXFEL, longest_s=20),
        "38% over 18 s": _real(**_LCLS, longest_s=20),
    }.items()
    for factor in (1.3, 1.5, 2, 3)
]

TRUST = [
    Case("steady", _jet(sigma=0)),
    *(
        Case(
            f"{sigma:.0%} over {tau_s:g} s{', afresh' * afresh}",
            _jet(sigma=sigma, tau_s=tau_s, afresh=afresh),
        )
        for sigma in (0.1, 0.3)
        for tau_s in (0.05, 0.5, 3)
        for afresh in (False, True)
    ),
    Case("the same yield, 10% over 3 s", _SLOW, more_hits_only, hit_probs=_BELOW_HALF),
    Case("the same yield, 30% over 3 s", _jet(sigma=0.3, tau_s=3), more_hits_only, hit_probs=_BELOW_HALF),
    Case("drop-outs", _jet(dropout_gap_s=2)),
    Case("short drop-outs, half the time", _jet(dropout_gap_s=0.15, dropout_s=0.1)),
    Case("long drop-outs", _jet(dropout_gap_s=5, dropout_s=2)),
    Case("repeated crystals", _jet(repeat_frames=8)),
    Case("pulse trains", _jet(train_hz=10, slot_factors=(1.5, 1.2, 1.0, 0.8, 0.5))),
    Case("pulse trains that fade", _jet(train_hz=10, slot_factors=tuple(np.linspace(1.6, 0.4, 1000)))),
    Case("120 frames a second", _jet(seconds=30), rate_hz=120),
    Case("slow failures", _jet(), indexer=SLOW_FAILURES),
    Case("slow successes", _jet(), indexer=SLOW_SUCCESSES),
    Case("slow failures, ledger failover", _jet(failover=True), indexer=SLOW_FAILURES),
    Case("only hits go missing", _jet(), lose_hits),
    Case("most hits go missing, frames at random", _jet(block_frames=1), lose_most_hits),
    Case("hits go missing as lanes go dark", _jet(block_frames=1), lose_hits_and_lanes),
    Case("a lane goes dark", _jet(), darken_lane),
    Case("the richer lanes go dark", _jet(**_RICH_LANES), darken_lane, hit_probs=_BELOW_HALF),
    Case("overload, trains", _jet(shed_share=0.9, **_RICH_START), hit_probs=_BELOW_HALF),
    Case("overload comes and goes, trains", _jet(**_RICH_START), overload, hit_probs=_BELOW_HALF),
    Case("60 s epochs", _jet(seconds=60), changes_a_run=7, share=0.4),
]

_DIP = {"upset": -0.69}
_HELD = {**_DIP, "upset_shape": "holds"}
_MIDDLING = {"hit_probs": (0.08, 0.15, 0.32)}
_FIRST = {"changes_a_run": 1, "quiet_moves": 4}
# Moves that upset the jet for a moment, and jets that are nothing like a normal wander. Most lie on 10% over 0.5 s.
ODD_JETS = {
    "halved, back over 1 s": _jet(**_DIP),
    "halved, back over 0.33 s": _jet(**_DIP, upset_s=(0.33, 0.33)),
    "halved, back over 3 s": _jet(**_DIP, upset_s=(3, 3)),
    "0.36 low, back over 1 s": _jet(upset=-0.36),
    "a tenth, back over 1 s": _jet(upset=-2.3),
    "trebled, back over 1 to 2 s": _jet(upset=1.1, upset_s=(1, 2)),
    "off by 30%, over 0.3 to 1 s": _jet(upset_sigma=0.3, upset_s=(0.3, 1)),
    "off by 30%, over 1 to 3 s": _jet(upset_sigma=0.3, upset_s=(1, 3)),
    "halved at one move in four": _jet(**_DIP, upset_share=0.25),
    "halved for 1 s": _jet(**_DIP, upset_shape="holds"),
    "halved for 1 to 3 s": _jet(**_DIP, upset_shape="holds", upset_s=(1, 3)),
    "no hits for 0.5 to 1 s": _jet(upset=-20, upset_shape="holds", upset_s=(0.5, 1)),
    "halved, back along a ramp of 3 s": _jet(**_DIP, upset_shape="ramps", upset_s=(3, 3)),
    "halved, and rings": _jet(**_DIP, upset_shape="rings"),
    "sinks to half by 0.7 s, and back": _jet(**_DIP, upset_shape="swells", upset_s=(0.7, 0.7)),
    "indexing halved, back over 1 s": _jet(**_DIP, upsets_indexing=True),
    "halved, on 38% over 18 s": _jet(**_DIP, **_LCLS),
    "halved, stays of 4 s": _jet(**_DIP, seconds=4),
    "bursts": _jet(burst_gap_s=2),
    "on or off for each 0.1 s": _jet(flicker_s=0.1),
    "a pump": _jet(pump=0.3),
    "a nozzle that clogs": _jet(clog=0.05),
    "a raster": _jet(raster_s=2),
    "two levels, a flip in 15 s": _jet(sigma=0.03, flip_gap_s=15),
    "two levels, a flip in 10 s, moves of 1.5 s": _jet(sigma=0.03, flip_gap_s=10, move_s=1.5),
}
# The first few such moves of a shift are just like changes, so these are played in shifts of 50.
_LONG_UPSETS = [
    Case("halved for 12 to 18 s", _jet(**_HELD, upset_s=(12, 18), seconds=30), **_MIDDLING, rate_hz=2000),
    Case("halved, back over 15 s", _jet(**_DIP, upset_s=(15, 15), seconds=40), **_MIDDLING, rate_hz=2000),
    Case("halved for 5 to 7 s, at 400 Hz", _jet(**_HELD, upset_s=(5, 7)), **_MIDDLING, rate_hz=400),
    Case("two knobs in turn, one down to 0.4 for 2 s", _jet(upset_shape="holds", upset_s=(2, 2)), other_knob),
    Case("halved for 5 to 7 s", _jet(**_DIP, upset_shape="holds", upset_s=(5, 7))),
    Case("halved, back over 6 s", _jet(**_DIP, upset_s=(6, 6))),
    Case("sinks to half by 1.5 s, and back", _jet(**_DIP, upset_shape="swells", upset_s=(1.5, 1.5))),
    Case("halved, back over 3 s, on 38% over 18 s", _jet(**_DIP, **_LCLS, upset_s=(3, 3))),
]
_MIXED_KNOBS = [
    Case(
        f"mixed: {name}, at {share:.0%} of idle moves",
        _jet(**_DIP, **jet, upset_share=0.0),
        partial(twofold_or_upset, share),
        **_MIDDLING,
        rate_hz=2000,
        changes_a_run=24,
    )
    for name, jet, share in [
        ("back over 6 s", {"upset_s": (6, 6)}, 0.5),
        ("back over 6 s", {"upset_s": (6, 6)}, 0.25),
        ("a ramp of 8 s", {"upset_s": (8, 8), "upset_shape": "ramps"}, 0.5),
        ("sinks by 1.5 s", {"upset_s": (1.5, 1.5), "upset_shape": "swells"}, 0.5),
        ("back over 6 s, on 16% over 29 s", {"upset_s": (6, 6), **_EUXFEL}, 0.5),
        ("back over 3 s, on 38% over 18 s", {"upset_s": (3, 3), **_LCLS}, 0.5),
    ]
]
ODD_TRUST = [
    *_MIXED_KNOBS,
    *(replace(case, changes_a_run=50) for case in _LONG_UPSETS),
    *(Case(name, jet) for name, jet in ODD_JETS.items()),
    Case("on or off, stays of 2.5 s", _jet(flicker_s=0.1, seconds=2.5), hit_probs=(0.2,), rate_hz=2000),
    Case("the same yield, behind the dip", _jet(**_DIP), more_hits_only, hit_probs=_BELOW_HALF),
    Case("the first move to halve it for a moment", _jet(), dip, **_FIRST),
    Case("the first move to start it off by 30%", _jet(upset_s=(1, 3)), start_off, **_FIRST),
    Case("20% over 4 s, afresh", _jet(sigma=0.2, tau_s=4, afresh=True)),
    Case("the first move to halve it for 3 s", _jet(upset_s=(3, 3)), dip, **_FIRST),
    Case(
        "the first move to hold it halved",
        _jet(upset_shape="holds", upset_s=(1.5, 3), seconds=10),
        dip,
        **_FIRST,
        declared_s=None,
    ),
    Case("the first move to roughen a drifting jet", _real(**_LCLS, longest_s=0), roughen_and_slow, **_FIRST),
    Case("the move roughens the jet", _jet(), roughen, share=2),
    Case("the move roughens a slow jet", _jet(tau_s=3), roughen, share=2),
    *(
        Case(f"the first move to {name}", _jet(tau_s=tau_s), step, **_FIRST)
        for name, tau_s, step in [
            ("roughen the jet", 0.5, roughen),
            ("roughen a slow jet", 3, roughen),
            ("roughen and slow it", 0.5, roughen_and_slow),
        ]
    ),
    Case("drift of 15% a minute, at random", _jet(seconds=30, drift=0.02)),
    Case("drift of 40% a minute, at random", _jet(seconds=30, drift=0.05)),
]
ODD_SPEED = [
    Case("behind the dip", _jet(**_DIP), twofold_hits, targets_s=(6, 6), quantile=0.9),
    Case(
        "38% over 18 s, stays of 15 s",
        _real(**_LCLS, longest_s=0),
        twofold_hits,
        targets_s=(5, 5),
        quantile=0.9,
    ),
]

# Sharp upsets within the default wait, which every move makes: with a twofold change behind them, and without.
_DIPS = {
    "a dip to a quarter for 1 s": (-1.39, "holds", 1.0),
    "a dip to a fifth for 2.8 s": (-1.54, "holds", 2.8),
    "a threefold burst for 1.5 s": (1.1, "holds", 1.5),
    "two dips within 3 s": (-1.2, "twice", 3.0),
    "a dip from 0.6 to 2.5 s": (-0.92, "lags", 2.5),
}


def behind(upset: float, step: Step, setting: Setting, random: np.random.Generator) -> Setting:
    """The shift's first stay follows no move, so it has no upset."""
    return replace(step(setting, random), upset=upset)


DIPS = [
    Case(
        f"{name}, {kind}",
        _jet(upset_shape=shape, upset_s=(seconds, seconds)),
        partial(behind, upset, step),
        hit_probs=(0.08, 0.15),
        rate_hz=1000,
        declared_s=None,
    )
    for name, (upset, shape, seconds) in _DIPS.items()
    for kind, step in [("idle", no_effect), ("2 times", twofold_hits)]
]

# Whole shifts with nothing declared.
_SHIFT = {"changes_a_run": 50, "declared_s": None}
_EXTRUDER = {"rate_hz": 300, "hit_probs": (0.1, 0.3), **_SHIFT}
_TRAINS = {"train_hz": 10.0, "slot_factors": tuple(np.linspace(1.6, 0.4, 1000))}
SHIFT_SPEED = [
    Case("calm, 2 times", _USUAL, twofold_hits, targets_s=(3, 3), **_SHIFT),
    Case("calm, 1.5 times", _USUAL, partial(scale_hits, 1.5), targets_s=(16, 16), quantile=0.9, **_SHIFT),
    Case("calm, 1.3 times", _USUAL, partial(scale_hits, 1.3), targets_s=(16, 16), quantile=0.6, **_SHIFT),
    replace(ODD_SPEED[1], name="38% over 18 s, 2 times", **_SHIFT),
    Case("link down, 2 times", _USUAL, twofold_hits, replace(BUILT_IN, slots=0), targets_s=(3, 3), **_SHIFT),
    Case("edge crash, 2 times", _jet(late_share=0.4), twofold_hits, targets_s=(3, 3), **_SHIFT),
]
SHIFT_TRUST = [
    Case("extruder, 30% over 4 s", _jet(sigma=0.3, tau_s=4, afresh=True, repeat_frames=3), **_EXTRUDER),
    Case("extruder that slips", _jet(tau_s=2, step_gap_s=20, repeat_frames=6, move_s=1.0), **_EXTRUDER),
    Case("extruder that lags", _jet(upset_sigma=0.4, upset_s=(2, 8), repeat_frames=3), **_EXTRUDER),
    Case("trains that differ by 40%", _jet(sigma=0.4, tau_s=0.05, **_TRAINS), **_SHIFT),
    Case("trains, and a drift", _jet(**_TRAINS, **_LCLS), **_SHIFT),
    *(Case(f"a scan that flies back after {it} s", _jet(flyback_s=it), **_SHIFT) for it in (1.3, 7, 37)),
    *(
        Case(f"a scan of {it} s that restarts at each move", _jet(flyback_s=it, restarts=True), **_SHIFT)
        for it in (4, 20)
    ),
    *(
        Case(f"halved at one move in {1 / share:.0f}, back over {it} s", jet, **_SHIFT)
        for it, share in [(2, 0.125), (3, 0.05)]
        for jet in [_jet(**_DIP, upset_s=(it, it), upset_share=share)]
    ),
    Case("one move in eight makes it rough and slow", _USUAL, roughen_now_and_then, **_SHIFT),
    *(
        Case(
            f"after 20 calm moves, the first to {name}",
            jet,
            step,
            changes_a_run=1,
            least_quiet_moves=20,
            quiet_moves=19,
        )
        for name, jet, step in [
            ("roughen and slow it", _USUAL, roughen_and_slow),
            ("halve it for 3 s", _jet(upset_s=(3, 3)), dip),
        ]
    ),
]

# Chosen to break the rule, by a model that had not written it.
HARD_TRUST = [
    Case(name, jet, **_MIDDLING, rate_hz=2000, **_SHIFT)
    for name, jet in {
        "halved for 2 to 14 s": _jet(**_HELD, upset_s=(2, 14)),
        "halved for 6 to 28 s": _jet(**_HELD, upset_s=(6, 28), seconds=35),
        "off either way for 6 to 28 s": _jet(
            upset_sigma=0.8, upset_shape="holds", upset_s=(6, 28), seconds=35
        ),
        "down 30% for 8 s": _jet(upset=-0.36, upset_shape="holds", upset_s=(8, 8)),
        "indexing halved for 6 to 10 s": _jet(**_HELD, upset_s=(6, 10), upsets_indexing=True),
        "doubled, and rings over 10 s": _jet(upset=0.69, upset_shape="rings", upset_s=(10, 10)),
        "a fourfold flip in 60 s, moves of 3 s": _jet(flip_gap_s=60, flip_factor=0.25, move_s=3.0),
    }.items()
]

# A new slurry takes a minute to reach the beam.
_LAG, _FEW_HITS = {"move_s": 60.0, "seconds": 30, "longest_s": 0}, {"rate_hz": 400, "hit_probs": (0.08, 0.15)}
LONG_LAGS = [
    *(
        Case(f"a lag of 60 s, {name}", _real(**_LAG, **jet), changes_a_run=4, **_FEW_HITS)
        for name, jet in {
            "38% over 18 s": _LCLS,
            "16% over 29 s, steps": {**_EUXFEL, "step_gap_s": 120},
            "drift of 40% a minute": {"drift": 0.05},
        }.items()
    ),
    *(
        Case(
            f"a lag of 60 s, steady, {factor} times",
            _real(**_LAG),
            partial(scale_hits, factor),
            changes_a_run=1,
            **_FEW_HITS,
        )
        for factor in (2, 3)
    ),
]

# At 60% hits, 6,000 a second meet slots that index 1,200.
_ABSENT_CENTRES = {
    "link down": replace(BUILT_IN, slots=0),
    "link fails at the move": replace(BUILT_IN, link_down_s=(-0.4, 0.2)),
    "link fails after the move": replace(BUILT_IN, link_down_s=(0.1, 1.2)),
    "link fails, expensive": replace(EXPENSIVE, link_down_s=(-0.4, 1.2)),
    "overloaded fivefold": replace(EXPENSIVE, slots=960),
    "overloaded fivefold at 2%": replace(EXPENSIVE, slots=32),
}
WITHOUT_CENTRE_SPEED = [
    *(
        Case(name, _USUAL, twofold_hits, centre, targets_s=(1.5, 1.5))
        for name, centre in _ABSENT_CENTRES.items()
    ),
    *(
        Case(f"{name}, {kind}", _USUAL, step, _ABSENT_CENTRES[name], hit_probs, targets_s=(1.5, 1.5))
        for name in ("link down", "overloaded fivefold")
        for kind, step, hit_probs in [
            ("indexing rate alone", twofold_indexing, Case.hit_probs),
            ("hits up, yield down", clumps, _BELOW_HALF),
        ]
    ),
]
WITHOUT_CENTRE_TRUST = [Case(name, _USUAL, no_effect, centre) for name, centre in _ABSENT_CENTRES.items()]

OPEN = [Case("overload of ten times", _jet(shed_share=0.9), twofold_hits)]
