"""The quick statements (`verdict.so_far`) that follow from what the scenario expects of each setting."""

import math
from collections.abc import Iterator

from msgspec.structs import replace
from scipy.stats import binom

from beamloop.sim.checks.check import Check, breaches
from beamloop.sim.checks.record import Json
from beamloop.sim.scenario import Expectation, Sample

DIRECTIONS = {"better": "higher", "worse": "lower"}
ALLOWED_SHARE, UNLUCKY = 0.05, 0.99  # A drill fails if more are wrong than this percentile of that share.

_FORBIDDEN = {
    "better": {"lower"},
    "worse": {"higher"},
    "none": {"higher", "lower"},
    "not_worse": {"lower"},
    "not_better": {"higher"},
    "unscored": set(),
}


def call_of(line: Json, metric: str) -> str:
    """The record of a release before 0.5 has no statements."""
    so_far = line["result"]["verdict"].get("so_far")
    return str(so_far[metric]["call"]) if so_far else "undecided"


def check_first_direction(name: str, lines: list[Json], metric: str, wanted: str) -> Check:
    """`lines` are in the order in which they were seen. Whether a direction came in time is another check."""
    stated = ((line["t"], call) for line in lines if (call := call_of(line, metric)) in DIRECTIONS.values())
    t, first = next(stated, (math.inf, wanted))
    return breaches(
        f"{name}: {metric} is first {wanted} so far", [f"it was {first} at {t:.2f} s"] * (first != wanted)
    )


def wrong_statements(
    lines: list[Json], metric: str, wanted: Expectation, before: Sample, after: Sample
) -> Iterator[str]:
    """An upset makes its own direction true. A move that changes how the jet varies may make either true."""
    forbidden = _FORBIDDEN[wanted.verdict]
    if metric != "index_rate" and after.upset:
        forbidden = forbidden - {"higher" if after.upset > 0 else "lower"}
    if _habits(before) == _habits(after):
        for line in lines:
            if (call := call_of(line, metric)) in forbidden:
                yield f"{metric} was {call} so far at {line['t']:.2f} s"


def check_share_wrong(wrong: list[str], moves: int) -> Check:
    """`wrong` has one entry for each of the scored `moves` that had any wrong statement."""
    allowed = int(binom.ppf(UNLUCKY, moves, ALLOWED_SHARE))
    return breaches("Quick statements are wrong for at most 5% of moves", wrong, f"none of {moves}", allowed)


def _habits(sample: Sample) -> Sample:
    """Without the levels that an expectation speaks of, and without the upset."""
    return replace(sample, hit_prob=0.0, index_ok=(0.0, 0.0), d_min_a=1.0, upset=0.0, upset_tau_s=1.0)
