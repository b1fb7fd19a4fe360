"""Every epoch's sample and evidence, and from them the intervals and verdicts that the ledger publishes.

An epoch that still has work keeps a `Sample`. A retired one keeps only its `Evidence`, so any two epochs of a shift can
be compared at once.
"""

import math
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.entries import Grid
from beamloop.model.results import Interval, Verdict
from beamloop.refine.sample import Book, Sample, compile_kernels
from beamloop.verdicts.evidence import STANDARDS, Evidence, judge, upgrade, weigh
from beamloop.verdicts.outcomes import SENT
from beamloop.verdicts.tally import TALLY

# A long epoch is weighed only once for every this many of its slices' worth of updates, as one more changes little.
SLICES_AN_UPDATE = 2000


@dataclass(frozen=True, slots=True)
class Report:
    hit_rate: Interval | None
    index_rate: Interval | None
    yield_: Interval | None
    resolution_a: Interval | None
    pending: int
    verdict: Verdict


class _Checkpoint(msgspec.Struct, frozen=True):
    version: Literal[1, 2]  # Raise it when a tally, the evidence or a grid of wander changes.
    steady: bool
    evidence: bytes
    verdict: Verdict
    tallies: bytes = b""


class Review:
    def __init__(self, grid: Grid, config: VerdictConfig | None = None) -> None:
        self.grid = grid
        self._config = config or VerdictConfig()
        self.samples: dict[int, Sample] = {}
        self.newest = -1
        self._steady: list[int] = []  # In rising order.
        self._evidence: dict[int, Evidence] = {}
        self._outdated: set[int] = set()  # Evidence is weighed when it is next asked for.
        self._unweighed: Counter[int] = Counter()  # Updates of long epochs that were put off.
        self._merits: dict[int, tuple[Interval | None, Interval | None]] = {}  # Yield and resolution.
        self._restored: dict[int, _Checkpoint] = {}
        self._verdicts: dict[int, Verdict] = {}

    def update(self, book: Book, changed: Iterable[int]) -> None:
        """Take in the slices of an epoch that changed. Call it again, changes or not, until `is_current`."""
        number = book.epoch.number
        if number not in self.samples:
            self.samples[number] = sample = Sample(book)
            self._enter(number, book.epoch.kind == "steady")
            known = self._restored.pop(number, _Checkpoint(2, False, b"", Verdict()))
            tallies = np.frombuffer(known.tallies, TALLY)[: len(book.slices)]
            sample.adopt(tallies)
        self.samples[number].book = book
        self.samples[number].refresh(changed)
        self._unweighed[number] += 1
        if self._unweighed[number] * SLICES_AN_UPDATE > len(book.slices) or number not in self._evidence:
            self._outdated.add(number)

    def is_current(self, number: int) -> bool:
        """False while the epoch's report waits for entries from disk."""
        return number not in self.samples or self.samples[number].is_current

    def report(self, number: int) -> Report:
        evidence, sample = self._weighed(number), self.samples[number]
        hit_rate, index_rate, yield_, resolution_a = map(evidence.interval, STANDARDS)
        verdict = self.own_verdict(number)
        return Report(hit_rate, index_rate, yield_, resolution_a, int(sample.pending.sum()), verdict)

    def own_verdict(self, number: int) -> Verdict:
        """Against the last steady epoch before it that had any beam and jet. Also for a retired epoch."""
        against = self.steady_before(number) if self._is_steady(number) else None
        while against is not None and not self._weighed(against).estimates:
            against = self.steady_before(against)
        self._verdicts[number] = Verdict() if against is None else self.verdict(number, against)
        return self._verdicts[number]

    def verdict(self, number: int, against: int) -> Verdict:
        """Undecided throughout unless both epochs are steady."""
        if not (self._is_steady(number) and self._is_steady(against)):
            return Verdict(against)
        last = self.last_verdict(number)
        standing = last if last.against == against else Verdict(against)
        return judge(self._weighed(number), self._weighed(against), standing, self._config)

    def uphold(self, number: int, published: Verdict) -> None:
        """Take over a verdict that another ledger published. It stands for as long as it would have there."""
        self._verdicts[number] = published

    def last_verdict(self, number: int) -> Verdict:
        return self._verdicts.get(number, Verdict())

    def best(self, among: Iterable[int]) -> int | None:
        """The steady epoch with the highest yield that can be vouched for: a lucky second does not win.

        Nor does one that is surely less sharp than another with about the same yield.
        """
        self._weighed(self.newest)
        yields, resolutions = {}, {}
        for number in filter(self._is_steady, among):
            if number not in self._merits:
                evidence = self._weighed(number)
                self._merits[number] = evidence.interval("yield"), evidence.interval("resolution")
            yield_, resolution = self._merits[number]
            if yield_ and yield_.low:
                yields[number], resolutions[number] = yield_, resolution or Interval(math.inf, 0.0, math.inf)
        if not yields:
            return None
        bar = max(each.low for each in yields.values())
        near = 1 - self._config.rate_margin
        rivals = [n for n, each in yields.items() if each.value >= near * bar and each.low >= bar / 2]
        blurred = min(resolutions[n].high for n in rivals) * (1 + self._config.resolution_margin)
        return max((n for n in rivals if resolutions[n].low <= blurred), key=lambda n: yields[n].low)

    def steady_before(self, number: int) -> int | None:
        place = bisect_left(self._steady, number)
        return self._steady[place - 1] if place else None

    def is_pending(self, number: int, frame: int) -> bool:
        return number in self.samples and self.samples[number].is_pending(frame)

    def pending_among(self, number: int, frames: list[int]) -> list[int]:
        sample = self.samples.get(number)
        return sample.pending_among(frames) if sample else []

    def retire(self, number: int) -> None:
        """Keep only the evidence. A later `update` reads the whole epoch again."""
        if number in self.samples:
            self._outdated.add(number)
            self._weighed(number)
            del self.samples[number]

    def checkpoint(self, number: int) -> bytes:
        saved = self._restored.get(number) or _Checkpoint(
            2, self._is_steady(number), self._weighed(number).encode(), self.last_verdict(number)
        )
        if sample := self.samples.get(number):
            saved = replace(saved, tallies=sample.tallies.tobytes())
        return msgspec.msgpack.encode(saved)

    def restore(self, number: int, checkpoint: bytes) -> None:
        saved = msgspec.msgpack.decode(checkpoint, type=_Checkpoint)
        if saved.version == 1:  # Its tallies are counted again from the entries.
            saved = _Checkpoint(2, saved.steady, upgrade(saved.evidence), saved.verdict)
        self._enter(number, saved.steady)
        self._evidence[number] = Evidence.decode(saved.evidence)
        self._verdicts[number] = saved.verdict
        if saved.tallies:
            self._restored[number] = saved

    def _enter(self, number: int, steady: bool) -> None:
        self.newest = max(self.newest, number)
        if steady and not self._is_steady(number):
            insort(self._steady, number)

    def _is_steady(self, number: int) -> bool:
        return self.steady_before(number + 1) == number

    def _weighed(self, number: int) -> Evidence:
        # Oldest first, since each epoch starts from what the one before taught.
        for outdated in sorted(n for n in self._outdated if n <= number):
            self._outdated.remove(outdated)
            self._unweighed.pop(outdated, None)
            self._merits.pop(outdated, None)
            sample = self.samples[outdated]
            if sample.is_current or outdated not in self._evidence:
                before = self.steady_before(outdated)
                earlier = Evidence() if before is None else self._evidence.get(before, Evidence())
                self._evidence[outdated] = weigh(sample.tallies, sample.sent, earlier, self.grid.slice_s)
        return self._evidence.get(number, Evidence())


def warm_up() -> None:
    """Compile or load every kernel, so that the first result does not wait for them."""
    evidence = weigh(compile_kernels(), np.zeros(0, SENT), Evidence(), 1.0)
    evidence.interval("yield")
