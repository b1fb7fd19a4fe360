"""The most that any rule can call in a given time.

    python -m benchmarks.verdicts.observer

An observer is told that a move either made one given change, up or down, or did one given harmless thing. It knows the
jet, looks once, and may be wrong about the harmless thing 5% of the time. Its best test is the likelihood ratio (Neyman
and Pearson), and no rule that watches all along calls more by then. The log of the hit rate is taken as normal.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.stats import multivariate_normal

from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.looking import EDGE_S, PUBLISH_S, SETTLE_S

BIN_S, GAP_S, DRAWS, RISK = 0.1, 0.4, 10_000, 0.05
CALM, DRIFTING = (0.1, 0.5), (0.38, 18.0)  # A wander's size and its time.


class Question(NamedTuple):
    name: str
    jet: tuple[float, float]
    upset: Callable[[np.ndarray], np.ndarray] = np.zeros_like  # Of the time since the move.
    swings: tuple[float, float] = (0.0, 1.0)  # A wander that the move adds.
    before_s: float = 15.0
    factor: float = 2.0  # Of the change.


QUESTIONS = [
    *(Question(f"nothing, against {it} times", CALM, factor=it) for it in (2, 1.5, 1.3)),
    Question("on 38% over 18 s, nothing", DRIFTING),
    Question("halved for 2 s", CALM, lambda t: np.log(0.5) * (t < 2)),
    Question("halved for 3 s", CALM, lambda t: np.log(0.5) * (t < 3)),
    Question("halved, back over 3 s", CALM, lambda t: np.log(0.5) * np.exp(-t / 3)),
    Question("down to 0.4, back over 3 s", CALM, lambda t: np.log(0.4) * np.exp(-t / 3)),
    Question("halved, back over 10 s", CALM, lambda t: np.log(0.5) * np.exp(-t / 10)),
    Question("on 38% over 18 s, halved, back over 3 s", DRIFTING, lambda t: np.log(0.5) * np.exp(-t / 3)),
    Question("on 38% over 18 s, 30% over 3 s added", DRIFTING, swings=(0.3, 3.0)),
    # Over a bin, 97% over 26 ms is like independent swings of 60%.
    Question(
        "bursty, halved, back over 3 s", (0.6, 0.01), lambda t: np.log(0.5) * np.exp(-t / 3), before_s=3.0
    ),
]


def share_called(question: Question, by_s: float, random: np.random.Generator) -> float:
    """Of changes at 10 kHz, over the benchmark's hit rates, `by_s` after the setting settled."""
    seen_s = by_s - SETTLE_S - EDGE_S - PUBLISH_S
    times_s = np.r_[np.arange(-question.before_s, 0, BIN_S) - GAP_S, np.arange(0, seen_s, BIN_S)] + BIN_S / 2
    after, apart_s = times_s > 0, abs(times_s[:, None] - times_s)
    jet, swings = (size**2 * np.exp(-apart_s / time_s) for size, time_s in (question.jet, question.swings))
    harmless, changed, factors = [], [], (1 / question.factor, question.factor)
    for hit_prob in Case.hit_probs:
        # The 1 is for the level before the move, which nobody knows.
        noise = 1 + jet + np.eye(len(times_s)) * (1 - hit_prob) / (hit_prob * Case.rate_hz * BIN_S)
        null = multivariate_normal(
            after * question.upset(after * times_s), noise + swings * np.outer(after, after)
        )
        changes = [multivariate_normal(after * np.log(factor), noise) for factor in factors]
        for truth, found in (null, harmless), (changes[0], changed), (changes[1], changed):
            logs = truth.rvs(DRAWS, random)
            found.append(np.logaddexp(*(each.logpdf(logs) for each in changes)) - null.logpdf(logs))
    ratios = np.array(changed[::2] if question.upset(np.zeros(1))[0] else changed)
    # Where the two are the very same, only a coin is left.
    ratios, bar = (each + 1e-6 * random.normal(size=each.shape) for each in (ratios, np.array(harmless)))
    return float(np.mean(ratios > np.quantile(bar, 1 - RISK)))


def main() -> None:
    random = np.random.default_rng(1)
    print("| The harmless move | Changes called by 2 s | 3 s | 5 s | 15 s |")
    for question in QUESTIONS:
        shares = (f"{share_called(question, by_s, random):.1%}" for by_s in (2, 3, 5, 15))
        print(f"| {question.name} | {' | '.join(shares)} |", flush=True)


if __name__ == "__main__":
    main()
