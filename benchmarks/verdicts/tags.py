"""False verdicts, time to verdict and the contrasts between tags, in virtual time.

    python -m benchmarks.verdicts.tags --moves 200

Each case is played through the real fold, scheduler, hutch sample and reviews. Frames take the tags in turn.
"""

import argparse
import math
import os
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from beamloop.ledger.judging.tag_review import judged_tags
from beamloop.ledger.judging.verdict_state import Report
from beamloop.model.results import Contrast, TagResult, Verdict
from beamloop.model.tags import Tagging
from beamloop.verdicts.ratios import STANDARDS
from benchmarks.verdicts.centre import BUILT_IN, SLOW_FAILURES, Indexer
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.shift import Shift

MOVES_A_RUN = 10
_JET = Setting(0.1, seconds=8)


class Case(NamedTuple):
    name: str
    first: Setting
    second: Setting | None = None  # The two take turns.
    tags: int = 2
    frames_a_turn: int = 1
    indexer: Indexer = BUILT_IN


CASES = (
    Case("No effect, 2 tags", _JET),
    Case("No effect, 8 tags", _JET, tags=8),
    Case("No effect, 8 tags, 30% over 0.5 s", replace(_JET, sigma=0.3), tags=8),
    Case("No effect, 4 tags, 80% over 26 ms", replace(_JET, sigma=0.8, tau_s=0.026), tags=4),
    Case("No effect, 4 tags, 38% over 18 s", replace(_JET, sigma=0, slow_sigma=0.38, slow_tau_s=18), tags=4),
    Case(
        "No effect, turns of 100, crystals stay", replace(_JET, sigma=0.3, repeat_frames=8), frames_a_turn=100
    ),
    Case("No effect, slow failures", _JET, indexer=SLOW_FAILURES),
    Case(
        "30% and 6%, half the hits go missing",
        replace(_JET, hit_prob=0.3, slot_factors=(1, 0.2)),
        replace(_JET, hit_prob=0.3, slot_factors=(1, 0.2), lost_hits=0.5),
    ),
    Case("Twofold in both", _JET, replace(_JET, hit_prob=0.2)),
    Case("Twofold in one", _JET, replace(_JET, slot_factors=(1, 2))),
    Case("Twofold, opposite ways", replace(_JET, slot_factors=(2, 1)), replace(_JET, slot_factors=(1, 2))),
    Case("Tags 15% apart, 30% over 0.5 s", replace(_JET, sigma=0.3, slot_factors=(1, 1.15))),
)


class TaggedShift(Shift):
    """Keeps the tags' figures of the latest look."""

    tags: tuple[TagResult, ...] = ()

    def _open(self, kind: str) -> None:
        self.tags = ()
        super()._open(kind)

    def _report(self, number: int) -> Report:
        report = super()._report(number)
        review = (self.hutch if report.verdict.indexer == "hutch" else self.review).tags_of(number)
        self.tags = tuple(judged_tags(number, report.verdict, self.tags, shown=review, judging=review))
        return report


class Move(NamedTuple):
    """Whether each kind of call was ever false, and when all that were due on yield or hit rate had come."""

    false_overall: bool
    false_tag: bool
    false_contrast: bool
    overall_s: float
    tags_s: float
    contrast_s: float


def play(case: Case, seed: int) -> list[Move]:
    shift = TaggedShift(case.indexer, seed, 10_000)
    pattern = np.arange(case.tags).repeat(case.frames_a_turn).tolist()
    shift.tagging = Tagging(tuple(f"tag{n}" for n in range(case.tags)), "frame", tuple(pattern))
    settings = [case.first, case.second or case.first]
    for _ in shift.run(settings[0]):
        pass
    return [
        _watch(shift, *(settings[(move + n) % 2] for n in (0, 1)), case.tags) for move in range(MOVES_A_RUN)
    ]


def _watch(shift: TaggedShift, before: Setting, after: Setting, tags: int) -> Move:
    old, new = (it.hit_prob * np.resize(it.slot_factors, tags) for it in (before, after))
    false, times_s = [False] * 3, [math.inf] * 3
    for time_s, report in shift.run(after):
        asked = (
            [(report.verdict, new.sum() / old.sum())],
            [(tag.verdict, ratio) for tag, ratio in zip(shift.tags, new / old, strict=False)],
            [
                (tag.contrast, rate / new[0])
                for tag, rate in zip(shift.tags, new, strict=False)
                if tag.contrast
            ],
        )
        for kind, calls in enumerate(asked):
            false[kind] |= any(any(_false_calls(*call)) for call in calls)
            due = [
                said["hit_rate" if kind == 2 else "yield"]
                for said, ratio in calls
                if not math.isclose(ratio, 1)
            ]
            if due and all(call in ("better", "worse") for call in due):
                times_s[kind] = min(times_s[kind], time_s)
    return Move(*false, *times_s)


def _false_calls(said: Verdict | Contrast, ratio: float) -> Iterator[bool]:
    true = None if math.isclose(ratio, 1) else "better" if ratio > 1 else "worse"
    for metric in STANDARDS:
        yield said[metric] in {"better", "worse"} - {true if metric in ("hit_rate", "yield") else None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--moves", type=int, default=200)
    parser.add_argument("--seed", type=int, default=20270106)
    parser.add_argument("--only", default="", help="Only the cases with this in their names.")
    options = parser.parse_args()
    print("Case: false overall, with the tags, contrasts; median / p95 s overall, tags, contrasts")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for number, case in enumerate(CASES):
            if options.only not in case.name:
                continue
            seeds = [options.seed + 1000 * number + run for run in range(-(-options.moves // MOVES_A_RUN))]
            moves = np.array([move for run in pool.map(play, [case] * len(seeds), seeds) for move in run])
            false = moves[:, 0].mean(), moves[:, :2].max(axis=1).mean(), moves[:, 2].mean()
            times_s = np.quantile(moves[:, 3:], [0.5, 0.95], axis=0, method="higher").T
            cells = [
                *(f"{it:.1%}" for it in false),
                *(f"{median:.2f} / {p95:.2f}" for median, p95 in times_s),
            ]
            print(f"{case.name} ({len(moves)} moves): {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
