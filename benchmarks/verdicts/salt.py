"""Verdicts while screening takes frames for salt or ice.

    python -m benchmarks.verdicts.salt

Salt hides two crystals in five. They are the weaker ones: 57% of them index, against 71% of the others, and their
resolution is worse. Ice lights up blank frames.
A lattice is found in every indexable crystal, whether it is hidden or not.
"""

import argparse
import os
import re
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace

import numpy as np

from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.model.entries import FINDINGS_SHIFT, Mark
from beamloop.science.screening.screening import Finding
from benchmarks.verdicts.centre import BUILT_IN, EXPENSIVE, Indexer
from benchmarks.verdicts.jet import Frames, Setting
from benchmarks.verdicts.shift import Shift
from benchmarks.verdicts.watch import METRICS, Change, watch

_SCREENED_LANE = 1 << 8  # The ledger reads only the low byte of a lane's number.
_FINDINGS = (Finding.SALT | Finding.NOT_A_CRYSTAL).value << FINDINGS_SHIFT


@dataclass(frozen=True)
class Salted(Setting):
    salt: bool = False
    ice: float = 0.0  # Of the blanks.


class _Screening(FrameClassifier):
    def marks(self, records, epoch, q):
        marks, screened = super().marks(records, epoch, q), records.rows["lane"] >= _SCREENED_LANE
        return np.where(screened, marks & ~np.uint16(Mark.HIT.value) | np.uint16(_FINDINGS), marks)


class SaltedShift(Shift):
    classifier = _Screening

    def _capture(self, kind: str, frames: Frames, setting: Salted) -> Iterator[float]:
        lots, is_sharp = (
            self.jet.habit_random.random(len(frames.hit)),
            frames.resolution_a < setting.resolution_a,
        )
        weak = lots < np.where(frames.indexable, np.where(is_sharp, 0.15, 0.55), 0.5)
        screened = np.where(frames.hit, weak & setting.salt, lots < setting.ice)
        lane = frames.lane + screened * np.uint16(_SCREENED_LANE)
        return super()._capture(kind, replace(frames, hit=frames.hit | screened, lane=lane), setting)


def there_and_back(
    first: Salted,
    second: Salted,
    seed: int,
    changes: int,
    centre: Indexer = BUILT_IN,
    rate_hz: float = 10_000,
) -> list[Change]:
    """Start at the first setting, and move between the two."""
    shift, seen = SaltedShift(centre, seed, rate_hz), []
    shift.watching = False
    for _ in shift.run(first):
        pass
    for _ in range(changes):
        seen.append(Change(first, second))
        watch(shift, seen[-1])
        first, second = second, first
    return seen


def _cases() -> Iterator[tuple[str, Salted, Salted, Indexer]]:
    centres = {"": BUILT_IN, ", link down": replace(BUILT_IN, slots=0), ", expensive": EXPENSIVE}
    for rate in 0.02, 0.1:
        clean = Salted(rate, seconds=10.0)
        dirty = {"salt": replace(clean, salt=True), "ice": replace(clean, ice=0.4)}
        for centre, indexer in centres.items():
            for name, it in dirty.items():
                yield f"{name} comes and goes, {rate:.0%}{centre}", clean, it, indexer
            for name, it in {"clean": clean, **dirty}.items():
                yield f"twofold, {name}, {rate:.0%}{centre}", it, replace(it, hit_prob=2 * rate), indexer


def _row(changes: list[Change]) -> str:
    each = "/".join(str(sum(metric in it.wrong for it in changes)) for metric in METRICS)
    row = f"wrong {np.mean([bool(it.wrong) for it in changes]):.1%} of {len(changes)} ({each})"
    row += f"; yield always covered {np.mean(['yield_' not in it.uncovered for it in changes]):.0%}"
    for metric in ("hit_rate", "yield_") if changes[0].due("yield_") else ():
        times_s = np.quantile([it.time_s(metric) for it in changes], [0.5, 0.95], method="higher")
        row += f"; {metric.rstrip('_')} {times_s[0]:.2f} / {times_s[1]:.2f} s"
    return row


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.salt")
    parser.add_argument("--runs", type=int, default=40, help="of six changes, for each case")
    parser.add_argument(
        "--only", default="", help="the cases whose name has a match of this regular expression"
    )
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    print(f"Metrics: {' / '.join(METRICS)}. Times are median / p95.")
    there_and_back(
        *[Salted(0.1, seconds=2.0, salt=True)] * 2, 0, 1
    )  # Compiled here, and not in every process.
    seeds = range(options.seed, options.seed + options.runs)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, first, second, centre in _cases():
            if re.search(options.only, name):
                runs = [pool.submit(there_and_back, first, second, seed, 6, centre) for seed in seeds]
                print(f"{name:40} {_row([it for run in runs for it in run.result()])}", flush=True)


if __name__ == "__main__":
    main()
