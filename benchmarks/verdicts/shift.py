"""A run of settings through the real fold, sample, scheduler and verdicts, in virtual time.

Only the wires are modelled. Between looks, time runs in longer ticks, and while nobody is `watching` they are longer
still. `every_look` turns that off.
"""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from msgspec import structs

from beamloop.config.detector import DetectorConfig
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.indexing.hutch_indexing import BUSY_SHARE
from beamloop.ledger.indexing.scheduler import Scheduler
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.verdict_state import Report, VerdictState
from beamloop.model.epochs import SCREENING, Epoch, Watermark
from beamloop.model.records import CRYSTAL, OUTCOME, PEAK, ROW, BatchId, Kind, Records, RowFlag, Status
from beamloop.model.tags import Tagging
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from beamloop.verdicts.jet.upset import BRIEF_S
from benchmarks.verdicts.centre import BUILT_IN, Centre, Indexer
from benchmarks.verdicts.jet import Frames, Setting
from benchmarks.verdicts.looking import TICK_S, WatchedShift

LONG_TICKS, UNWATCHED_TICKS = 5, 20
FAILOVER_S = 0.8
RESEND_S = 6.0
HUTCH_ROUND_HITS = 12

_GEOMETRY = tiled_geometry((256, 256), 0.4, 100.0, 9537.0)
_CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90.0, 90.0, 90.0), "P43212").text()
_NO_PEAKS, _NO_CRYSTALS = np.zeros(0, PEAK), np.zeros(0, CRYSTAL)
_RING_FRAMES = 1 << 23  # The truth is kept for this many of the newest frames.


def _is_answered(totals: dict[str, int]) -> bool:
    return totals["hits"] == totals["refined"] and totals["to_recheck"] == totals["rechecked"]


class Shift(WatchedShift):
    """All of a ledger's judging and scheduling, with a model of the compute centre and of the hutch's indexer."""

    tagging, classifier = Tagging(), FrameClassifier

    def __init__(
        self,
        indexer: Indexer,
        seed: int,
        rate_hz: float,
        at_hutch: bool = True,
        every_look: bool = False,
        declared_s: float | None = BRIEF_S,
    ) -> None:
        super().__init__(seed, rate_hz, every_look, declared_s)
        self.centre = Centre(indexer, self.jet.random)
        self.tally, self.review = (
            EpochJoin(self.grid, self.classifier(_GEOMETRY, _CELL, DetectorConfig("", rate_hz))),
            VerdictState(self.grid, memory=self.memory),
        )
        self.scheduler = Scheduler(self.review)
        self.hutch = HutchReview(self.review) if at_hutch else None
        self._hutch_spare_s = 0.0
        self._link_down_s = (math.inf, math.inf)
        self.now_s = self._leaderless_until_s = 0.0
        self.indexable, self.resolution_a = np.zeros(_RING_FRAMES, bool), np.zeros(_RING_FRAMES, np.float32)
        self._captured = self._batches = 0
        self._urgent: list[int] = []
        self._answers = np.zeros(0, np.int64)

    def run(self, setting: Setting) -> Iterator[tuple[float, Report]]:
        if self.centre.indexer.link_down_s:
            # It goes down at about the move, and is back in time for the next.
            settles_s = self.now_s + setting.move_s
            down_s = settles_s + self.jet.random.uniform(*self.centre.indexer.link_down_s)
            self._link_down_s = down_s, settles_s + setting.seconds * 0.6
        return super().run(setting)

    def _report(self, number: int) -> Report:
        report = self.review.report(number)
        if self.hutch is None:
            return report
        verdict = self.hutch.own_verdict(number, report.verdict)
        report = replace(report, verdict=verdict, jet_steps=self.hutch.jet_steps(number, report.jet_steps))
        if verdict.indexer == "centre":
            return report
        own = self.hutch.findings(number).result
        return replace(report, index_rate=own.index_rate, yield_=own.yield_, resolution_a=own.resolution_a)

    def tick(self, ticks: int = 1) -> None:
        self.now_s += ticks * TICK_S
        # Outcomes take a tick to be saved twice and read back.
        self._save(self._answers)
        linked = not self._link_down_s[0] <= self.now_s < self._link_down_s[1] and self.centre.indexer.slots
        self._answers = self.centre.answers(self.now_s) if linked else self._answers[:0]
        self.tally.apply_map([], Watermark(1, self._captured, self._captured, 0.0, 0))
        self.tally.expire(Place(1, self._captured - round(RESEND_S * self.grid.rate_hz)))
        for number, changed in (changes := self.tally.fold()).items():
            epoch_entries = self.tally.entries_by_epoch[number]
            if not changed and number <= self.review.newest and number not in self.review.samples:
                continue
            self.review.update(epoch_entries, changed)
            if epoch_entries.epoch.end_frame is not None and _is_answered(epoch_entries.totals):
                self.review.retire(number)
        if self.hutch:
            self.hutch.update(
                (self.tally.entries_by_epoch[number], changed) for number, changed in changes.items()
            )
            self._index_at_hutch(ticks)
        if self.now_s >= self._leaderless_until_s and linked:
            self.dispatch(ticks)

    def _index_at_hutch(self, ticks: int) -> None:
        """Its outcomes are tallied at the next tick."""
        share = 1.0 if self.hutch.is_awaited(self._epoch.number) else BUSY_SHARE
        self._hutch_spare_s = min(self._hutch_spare_s, 0.0) + share * ticks * TICK_S
        while self._hutch_spare_s > 0 and (chosen := self.hutch.choose(HUTCH_ROUND_HITS)):
            places = np.array(chosen[1]) % _RING_FRAMES
            indexed = self.indexable[places]
            self.hutch.note(*chosen, np.where(indexed, self.resolution_a[places], np.nan).tolist())
            self._hutch_spare_s -= np.where(indexed, BUILT_IN.ok_s, BUILT_IN.fail_s).sum()

    def dispatch(self, ticks: int = 1) -> None:
        urgent, before = self.scheduler.urgent_epochs(), self._urgent
        self._urgent = urgent
        if set(before) - set(urgent):
            self.centre.demote()
        for order in self.scheduler.choose(self.centre.credit(ticks * TICK_S), self.centre.outstanding):
            frames = np.array(order.frames)
            self.centre.send(self.now_s, frames, self.indexable[frames % _RING_FRAMES], order.priority)

    def _fail_over(self) -> None:
        old, self.review = self.review, VerdictState(self.grid, memory=self.memory)
        for number in range(old.newest + 1):
            self.review.restore(number, old.checkpoint(number))
        for sample in old.samples.values():
            self.review.update(sample.epoch_entries, [])
        if old_hutch := self.hutch:
            self.hutch = HutchReview(self.review)
            for number in range(old.newest + 1):
                self.hutch.restore(number, old_hutch.checkpoint(number))
            self.hutch.update((epoch_entries, []) for epoch_entries in self.tally.entries_by_epoch)
        self.scheduler, self._answers = Scheduler(self.review), self._answers[:0]
        self.centre.forget()
        self._leaderless_until_s = self.now_s + FAILOVER_S

    def _open(self, kind: str) -> None:
        closed = [structs.replace(self._epoch, end_frame=self._captured)] if self._epoch else []
        number = closed[0].number + 1 if closed else 0
        self._epoch = Epoch(
            number, kind, 1, self._captured, None, {"knob": number}, tagging=self.tagging, screening=SCREENING
        )
        self.tally.apply_map([*closed, self._epoch], None)

    def _capture(self, kind: str, frames: Frames, setting: Setting) -> Iterator[float]:
        self._open(kind)
        dies_s = self.jet.random.uniform(0, 2) if setting.failover and kind == "steady" else math.inf
        first, count, self._jet_runs = self._captured, len(frames.hit), frames.jet
        rows = np.zeros(count, ROW)
        rows["frame"], rows["monitor"], rows["lane"] = first + np.arange(count), 1, frames.lane
        rows["slot"] = frames.slot
        rows["flags"] = frames.hit * RowFlag.HIT.value + ~frames.jet * RowFlag.NO_SOLVENT.value
        places = rows["frame"] % _RING_FRAMES
        self.indexable[places], self.resolution_a[places] = frames.indexable, frames.resolution_a
        if (np.diff((ready_s := frames.ready_s).clip(max=1e9)) < 0).any():
            order = np.argsort(ready_s, kind="stable")
            rows, ready_s = rows.take(order), ready_s[order]
        ticks = round(count / self.grid.rate_hz / TICK_S)
        ends = np.searchsorted(ready_s, TICK_S * np.arange(ticks + 1) - 1e-9)
        tick = 0
        while (last := tick) < ticks:
            is_busy = self.watching and any(
                self._is_busy((last + ahead) * TICK_S) for ahead in (0, LONG_TICKS)
            )
            stride = 1 if is_busy else LONG_TICKS if self.watching else UNWATCHED_TICKS
            # The last ticks before a move are short, so that the centre is as it would be.
            tick += max(min(stride, ticks - last - 2 * LONG_TICKS), 1)
            self._take(Records(Kind.FRAMES, 1, rows[ends[last] : ends[tick]], _NO_PEAKS))
            newest = rows["frame"][ends[tick] - 1] + 1 if ends[tick] else first
            self._captured = max(self._captured, first + count * tick // ticks, int(newest))
            self.tick(tick - last)
            if tick * TICK_S > dies_s:
                dies_s = math.inf
                self._fail_over()
            if self.now_s >= self._leaderless_until_s:
                yield tick * TICK_S

    def _save(self, frames: np.ndarray) -> None:
        outcomes, places = np.zeros(len(frames), OUTCOME), frames % _RING_FRAMES
        indexed = self.indexable[places]
        outcomes["frame"], outcomes["status"] = frames, np.where(indexed, Status.INDEXED, Status.FAILED)
        outcomes["resolution_a"] = np.where(indexed, self.resolution_a[places], np.nan)
        self._take(Records(Kind.OUTCOMES, 1, outcomes, _NO_CRYSTALS))

    def _take(self, records: Records) -> None:
        self._batches += 1
        self.tally.take(BatchId(1, self._batches), records)
