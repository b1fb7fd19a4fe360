"""What comes before a verdict, or in place of a result: `verdict.so_far` and glimpses."""

import itertools
import math
from collections import Counter, defaultdict

import numpy as np
from scipy.stats import binom

from audit.detector import UPSETTING_VALVE, chance_at, true_change
from audit.instrument import Move
from audit.runs import armings_by_run, versions_shown

METRICS, DIRECTIONS = ("hit_rate", "index_rate", "yield"), {"better": "higher", "worse": "lower"}
WRONG_SHARE, BY_CHANCE = 0.05, 0.001
LONGEST_HELD_S, SLICE_S = 60, 0.05
WAY_S = 0.5  # For a frame to get from its lane to a ledger.
LONGEST_GAP_S = 2.0  # Between fresh glimpses. One is asked for four times a second.


def _calls(record):
    """For each move whose effect is known: what it truly did, and the calls that each metric got."""
    for results in versions_shown(record).values():
        last = results[-1]
        if last["kind"] == "steady" and (against := last["verdict"]["against"]) is not None:
            before = record["final"][against]["setting"]
            is_upset = last["setting"]["valve"] == UPSETTING_VALVE
            if truth := "upset" if is_upset else true_change(before, last["setting"], 3):
                calls = {name: {it["verdict"]["so_far"][name]["call"] for it in results} for name in METRICS}
                yield last["epoch"], truth, calls


def _is_wrong(truth, calls):
    """No move changes the indexing rate."""
    true = {"lower", "gone_back"} if truth == "upset" else {DIRECTIONS.get(truth)}
    return bool(((calls["hit_rate"] | calls["yield"]) - true | calls["index_rate"]) - {"undecided"})


def summary(record):
    moves = list(_calls(record))
    stated = Counter(
        f"{truth}: {'+'.join(sorted(it['yield'] - {'undecided'})) or 'none'}" for _, truth, it in moves
    )
    wrong = sum(_is_wrong(truth, calls) for _, truth, calls in moves)
    yield f"Quick statements were wrong for {wrong} of {len(moves)} moves. Of the yield, by the truth: {dict(stated)}"
    if record["glimpses"]:
        gaps_s = [end_t - begin_t for begin_t, end_t in gaps_without_a_store(record)]
        yield f"Glimpses: {len(record['glimpses'])}. Without a store, at most {max(gaps_s, default=0):.2f} s apart"


def quick_statements_are_true(record):
    """None points away from a threefold change, and no more are wrong than 5% of the moves can explain."""
    moves = list(_calls(record))
    for epoch, truth, calls in moves:
        opposite = {"better": "lower", "worse": "higher"}.get(truth)
        if opposite in calls["hit_rate"] | calls["yield"]:
            yield f"epoch {epoch} is three times {truth}, but so far it was {calls}"
    wrong = [(epoch, truth, calls) for epoch, truth, calls in moves if _is_wrong(truth, calls)]
    if binom.sf(len(wrong) - 1, len(moves), WRONG_SHARE) < BY_CHANCE:
        yield f"{len(wrong)} of {len(moves)} moves got a wrong statement: {wrong}"


def quick_statements_keep_their_rules(record):
    armings = armings_by_run(record)
    for (epoch, results), name in itertools.product(versions_shown(record).items(), METRICS):
        has_gone_back = False
        for result in results:
            call, held_s = (result["verdict"]["so_far"][name][it] for it in ("call", "held_s"))
            captured = result["edge"]["coverage"]["captured"]
            stay_s = captured and captured / armings[result["run"]].rate_hz
            rules = {
                "is a known call": call in ("higher", "lower", "gone_back", "undecided"),
                "is made only after a move": call == "undecided"
                or (result["kind"] == "steady" and result["verdict"]["against"] is not None),
                "has held for no time if undecided": call != "undecided" or not held_s,
                "has held no longer than the stay": 0 <= held_s <= min(stay_s + SLICE_S, LONGEST_HELD_S),
                "stays gone back": call == "gone_back" or not has_gone_back,
            }
            has_gone_back |= call == "gone_back"
            for rule in (rule for rule, holds in rules.items() if not holds):
                yield f"not so: the {name} of epoch {epoch} {rule}. It is {call} for {held_s} of {stay_s:.2f} s"


def glimpses_are_true(record):
    """Each has at most a second of frames, each once, a hit rate that the jet has had, and an honest age."""
    moves, blocks = [Move(**it) for it in record["moves"]], record["blocks"]
    rate_hz = record["armings"][0]["rate_hz"]
    for view in record["glimpses"]:
        glimpse, asked_t, got_t = view["glimpse"], view["asked_t"], view["got_t"]
        sent = [it for it in blocks if it["offered_t"] < got_t]
        heard_t = max((min(it.get("acked_t", got_t), got_t) for it in sent), default=-math.inf)
        hit_rate, yield_, frames = glimpse["hit_rate"], glimpse["yield"], glimpse["frames"]
        rules = {
            "names no epoch": "epoch" not in glimpse,
            "has at most a second of frames": frames <= 1.03 * max(rate_hz, record["rate_hz"]),
            "is no younger than the last frame": glimpse["age_s"] + WAY_S >= asked_t - heard_t or not frames,
            "tries at most 128 hits": glimpse["hits_tried"] <= min(128, frames),
            "indexes only hits": (yield_ or 0) <= (hit_rate or 0) + 1e-9,
        }
        if frames > rate_hz / 2 and glimpse["age_s"] < 1:
            chances = [chance_at(moves, t) for t in np.arange(asked_t - glimpse["age_s"] - 2, got_t, 0.05)]
            error = 5 * math.sqrt(max(chances) * (1 - max(chances)) / frames)
            rules["has the jet's hit rate"] = min(chances) - error <= hit_rate <= max(chances) + error
        if tried := glimpse["hits_tried"]:  # Three hits in four have a lattice.
            rules["has the true yield"] = abs(yield_ / hit_rate - 0.75) <= 0.04 + 5 * math.sqrt(0.19 / tried)
        for rule in (rule for rule, holds in rules.items() if not holds):
            yield f"not so: the glimpse at t={got_t:.2f} {rule}: {glimpse}"


def gaps_without_a_store(record):
    """The times between fresh glimpses, while a plan has taken stores away and nothing else has failed of late."""
    fresh = [
        it["got_t"] for it in record["glimpses"] if it["glimpse"]["age_s"] < 1 and it["glimpse"]["frames"]
    ]
    faults = defaultdict(list)
    for fault in record["faults"]:
        faults[all(name.startswith("store") for name in fault["names"])].append(fault)
    for fault in faults[True] if record["glimpsing"] else []:
        begin_t, end_t = fault["t"], fault["until_t"]
        if not any(it["t"] < end_t and begin_t < it["until_t"] + 10 for it in faults[False]):
            yield from itertools.pairwise([begin_t, *(t for t in fresh if begin_t < t < end_t), end_t])


def glimpses_need_no_store(record):
    for begin_t, end_t in gaps_without_a_store(record):
        if end_t - begin_t > LONGEST_GAP_S:
            yield f"no fresh glimpse came for {end_t - begin_t:.2f} s from t={begin_t:.2f}, with only the store away"


CHECKS = [
    quick_statements_are_true,
    quick_statements_keep_their_rules,
    glimpses_are_true,
    glimpses_need_no_store,
]
