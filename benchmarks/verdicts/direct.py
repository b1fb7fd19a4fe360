"""A run of settings straight through the real tallies, review and verdicts, for cases that test only the jet.

Nothing is late there and the centre keeps up, so the fold, the scheduler and the hutch's sample can add nothing but
cost. Every hit has its outcome `ANSWER_SLICES` after its own slice.
"""

from collections.abc import Iterable, Iterator

import numba
import numpy as np
from msgspec.structs import replace

from beamloop.ledger.judging.long_epochs import KeptSlices
from beamloop.ledger.judging.verdict_state import Report, VerdictState
from beamloop.model.entries import ENTRY, SLICE, Grid, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Status
from beamloop.verdicts.counts.outcomes import SENT
from beamloop.verdicts.counts.tally import TALLY, count_slice
from beamloop.verdicts.jet.upset import BRIEF_S
from benchmarks.verdicts.jet import Frames, Setting
from benchmarks.verdicts.looking import TICK_S, WatchedShift

ANSWER_SLICES = 2

_INCLUDED, _USABLE, _HIT = Mark.INCLUDED.value, Mark.USABLE.value, Mark.HIT.value
_INDEXED, _FAILED = Status.INDEXED.value, Status.FAILED.value


class Stay:
    """One epoch, as both the epoch and the sample that the review asks for."""

    sparse, is_current, sent, pending = False, True, np.zeros(0, SENT), np.zeros(0)
    tag_tallies = ()

    def __init__(self, epoch: Epoch, frames: Frames, grid: Grid) -> None:
        self.epoch, self.kept, self._size, self._frames = (
            epoch,
            KeptSlices(),
            grid.slice_frames,
            len(frames.hit),
        )
        self.rate_hz, self.slice_s = grid.rate_hz, grid.slice_s
        columns = np.isfinite(frames.ready_s), frames.jet, frames.hit, frames.indexable, frames.resolution_a
        self._answered, self._unanswered = _tally(
            epoch.first_frame, self._size, *columns, frames.lane, frames.slot
        )
        self._shown, self._settled = self._unanswered.copy(), 0
        self._sums = {
            name: [0, *self._answered[name].cumsum().tolist()] for name in ("frames", "answered", "indexed")
        }
        self._slices = np.zeros(len(self._answered), SLICE)
        self._slices["captured"], self._slices["usable"] = self._size, self._answered["frames"]
        self._slices["hits"] = self._slices["usable_hits"] = self._answered["hits"]
        firsts = np.arange(len(self._slices)) * self._size
        self._slices["no_jet"] = np.add.reduceat(columns[0] & ~frames.jet, firsts, dtype=int)
        self.dark = np.zeros(len(self._slices), np.uint16)
        self.advance(0)

    def advance(self, slices: int) -> None:
        slices, settled = min(slices, len(self._shown)), min(max(slices - ANSWER_SLICES, 0), len(self._shown))
        self._shown[self._settled : settled] = self._answered[self._settled : settled]
        self._settled, self.tallies, self.captured = (
            settled,
            self._shown[:slices],
            min(slices * self._size, self._frames),
        )
        self.slices = self._slices[:slices]
        self.totals = {
            "usable": self._sums["frames"][slices],
            "usable_refined": self._sums["answered"][settled],
            "usable_indexed": self._sums["indexed"][settled],
        }

    def close(self) -> None:
        self.advance(len(self._shown) + ANSWER_SLICES)
        self.epoch = replace(self.epoch, end_frame=self.epoch.first_frame + self.captured)

    def adopt(self, _saved: bytes) -> None:
        """There is no predecessor."""

    def refresh(self, _changed: Iterable[int]) -> None:
        """`advance` has done it."""


class DirectShift(WatchedShift):
    def __init__(
        self, seed: int, rate_hz: float, every_look: bool = False, declared_s: float | None = BRIEF_S
    ) -> None:
        super().__init__(seed, rate_hz, every_look, declared_s)
        self.review = VerdictState(self.grid, new_sample=lambda stay: stay, memory=self.memory)
        self._slices = 0

    def _capture(self, kind: str, frames: Frames, setting: Setting) -> Iterator[float]:
        number, first = (self._epoch.number + 1, self._epoch.end_frame) if self._epoch else (0, 0)
        self._epoch = Epoch(number, kind, 1, first, None, {"knob": number})
        self._stay, self._jet_runs = Stay(self._epoch, frames, self.grid), frames.jet
        for tick in range(1, round(len(frames.hit) / self.grid.rate_hz / TICK_S) + 1):
            self._slices = round(tick * TICK_S * self.grid.rate_hz / self.grid.slice_frames)
            yield tick * TICK_S
        self._stay.close()
        self._epoch = self._stay.epoch
        self.review.update(self._stay, [self._slices])
        self.review.retire(number)

    def _report(self, number: int) -> Report:
        self._stay.advance(self._slices)
        self.review.update(self._stay, [self._slices])
        return self.review.report(number)


@numba.njit
def _tally(first_frame, size, arrived, jet, hit, indexable, resolution_a, lane, slot):
    """Each slice's tally with all its outcomes, and with none."""
    slices = -(-len(hit) // size)
    answered, unanswered = np.zeros(slices, TALLY), np.zeros(slices, TALLY)
    entries, sampled = np.zeros(size, ENTRY), np.ones(size, np.bool_)
    for index in range(slices):
        first = index * size
        count = min(size, len(hit) - first)
        for row in range(count):
            entry, frame = entries[row], first + row
            entry["marks"] = arrived[frame] * (_INCLUDED | _USABLE * jet[frame] | _HIT * hit[frame])
            entry["status"] = _INDEXED if indexable[frame] else _FAILED
            entry["resolution_a"] = resolution_a[frame]
            entry["lane"], entry["slot"] = lane[frame], slot[frame]
        count_slice(answered, index, first_frame + first, entries[:count], sampled)
        count_slice(unanswered, index, first_frame + first, entries[:count], ~sampled)
    return answered, unanswered
