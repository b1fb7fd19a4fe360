"""Names a lane that has stopped while the detector goes on, and whose frames no other lane has taken over. No I/O.

Silence alone says nothing, since lanes may be uneven, idle or no longer used. A lane is *dark* only if it has been
silent for much longer than it usually is, and if the absent frames have risen since by at least half its share.
After 3.5 s the silence is long enough for a busy lane, and for one that alone accounts for all absent frames.
Time counts only while the map grows, and only a lane's newest frame ends its silence. A frame that ends a
long silence does so as of its capture, since it may be the last of a dead lane.
"""

import math
from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import groupby, pairwise
from operator import itemgetter

import numpy as np

from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.records import FRAME_KINDS, Records, Table

LOOK_EVERY_S = 0.25
LEAST_SILENCE_LOOKS = 8
USUAL_GAPS = (
    8  # A lane may be silent for so many of its mean gaps. Whole looks make those half a look too long.
)
# The absent frames show the loss of a busy lane plainly, even if few of its gaps are known.
BUSY_SHARE, BUSY_PATIENCE_LOOKS = 0.1, 14
ON_THEIR_WAY_LOOKS = 4  # Newer frames are not yet absent.
MEMORY_LOOKS = 40  # Of shares and of absent frames. A lane that is not missed for so long is forgotten.
BEFORE_LOOKS = 16  # They show how much was absent before a lane fell silent.
MEMORY_GAPS = 10
MOST_NAMED = 8


@dataclass(slots=True)
class _Lane:
    heard_at: int  # A look.
    steady_from: int  # The look since which it has not been silent for long.
    arrived_at: int  # The look at which its newest frame came. If that was late, `heard_at` is earlier.
    newest: tuple[int, int] = (-1, -1)  # A run, and a frame's number.
    frames: float = 0.0  # Decaying, as is the sum over all lanes.
    share: float = 0.0  # Of all frames, when it was last heard.
    absent_before: float = 0.0  # The share of all frames that was absent then, unless through this lane.
    gaps: int = 0
    mean_gap: float = 0.0  # In looks.

    @property
    def patience(self) -> float:
        """In looks. Blocks that come at random leave a longer gap once in `exp(USUAL_GAPS)` times."""
        known = min(max(self.gaps, 1), 2 * MEMORY_GAPS)
        factor = known * math.expm1(USUAL_GAPS / known)
        return max(LEAST_SILENCE_LOOKS, factor * (self.mean_gap - 0.5))  # Gaps are rounded up to whole looks.

    def learn(self, gap: float) -> None:
        """One outage must not slow the alarm for the next."""
        self.gaps += 1
        gap = min(gap, 3 * self.mean_gap) if self.gaps > MEMORY_GAPS else gap
        self.mean_gap += (gap - self.mean_gap) / min(self.gaps, MEMORY_GAPS)


class LaneWatch:
    def __init__(self) -> None:
        self._lanes: dict[int, _Lane] = {}
        self._arrived: list[tuple[int, Table, Table]] = []  # Since the last look: a run, lanes and frames.
        self._frontiers: deque[Place] = deque(maxlen=MEMORY_LOOKS)  # The end of the map at the last looks.
        self._looks = 0
        self._dark: dict[int, float] = {}  # By lane, the share of all frames that is absent since its last.

    def note(self, records: Records) -> None:
        if records.kind in FRAME_KINDS:
            self._arrived.append(
                (records.run, records.rows["lane"].copy(), records.rows["frame"].astype(np.int64))
            )

    def look(self, entries_by_epoch: Sequence[EpochEntries], *, caught_up: bool) -> None:
        """Call it every `LOOK_EVERY_S`. A ledger that has not `caught_up` cannot tell what is absent."""
        if not caught_up or not entries_by_epoch:
            self._arrived, self._dark = [], {}
            return
        newest = entries_by_epoch[-1]
        frontier = Place(newest.epoch.run, newest.epoch.first_frame + newest.captured)
        if not self._frontiers or frontier > self._frontiers[-1]:
            self._frontiers.append(frontier)
            self._looks += 1
        self._hear(entries_by_epoch)
        named, self._dark = self._dark, {}
        silent = [n for n, it in self._lanes.items() if self._looks - it.heard_at >= BUSY_PATIENCE_LOOKS]
        for number, lane in list(self._lanes.items()):
            silence, patience = self._looks - lane.heard_at, lane.patience
            is_plain = number in silent and (
                lane.share >= BUSY_SHARE
                or number in named
                or (len(silent) == 1 and self._explains_all(entries_by_epoch, lane))
            )
            if silence < patience and not is_plain:
                continue
            first = self._frontiers[-min(silence, len(self._frontiers))]
            absent = _absent_share(entries_by_epoch, first, self._frontiers[-1 - ON_THEIR_WAY_LOOKS])
            # Other losses vary by chance, so a silence that may be chance too needs a plainer rise among them.
            part = 0.75 if lane.absent_before and silence < patience and number not in named else 0.5
            is_missed = absent - lane.absent_before >= (1 - lane.absent_before) * lane.share * part
            if lane.gaps and is_missed:
                self._dark[number] = absent
            elif silence >= patience + (0 if absent < lane.share / 8 else MEMORY_LOOKS):
                del self._lanes[number]  # Others have taken its frames over.

    def alarm(self) -> str:
        """Empty unless a lane is dark."""
        if not (dark := sorted(self._dark)):
            return ""
        names = ", ".join(f"lane {it}" for it in dark[:MOST_NAMED]) + " and others" * (len(dark) > MOST_NAMED)
        silent_s = LOOK_EVERY_S * (self._looks - max(self._lanes[it].heard_at for it in dark))
        return (
            f"lane: Nothing from {names} has been saved for {silent_s:.0f} s, and {max(self._dark.values()):.0%} of "
            "the detector's frames are absent. Check that the sender runs, and that it reaches the edge nodes."
        )

    def _explains_all(self, entries_by_epoch: Sequence[EpochEntries], lane: _Lane) -> bool:
        """Whether no frame was absent before it fell silent, and not many more than its share since."""
        places = list(self._frontiers)
        first = places[max(len(places) - 2 - (self._looks - lane.heard_at), 0)]
        since = _absent_share(entries_by_epoch, first, places[-1 - ON_THEIR_WAY_LOOKS])
        return (
            first > places[0]
            and not _absent_share(entries_by_epoch, places[0], first)
            and since <= 3 * lane.share
        )

    def _hear(self, entries_by_epoch: Sequence[EpochEntries]) -> None:
        if not self._arrived:
            return
        newest: dict[int, tuple[int, int]] = {}
        counts = np.bincount(np.concatenate([lanes for _, lanes, _ in self._arrived]))
        for run, parts in groupby(sorted(self._arrived, key=itemgetter(0)), itemgetter(0)):
            _, lanes, frames = zip(*parts, strict=True)
            np.maximum.at(highest := np.full(len(counts), -1), np.concatenate(lanes), np.concatenate(frames))
            newest |= {n: (run, int(highest[n])) for n in np.flatnonzero(highest >= 0).tolist()}
        self._arrived = []
        heard = [n for n, it in newest.items() if n not in self._lanes or it > self._lanes[n].newest]
        for lane in self._lanes.values():
            lane.frames *= 1 - 1 / MEMORY_LOOKS
        for number in heard:
            lane = self._lanes.setdefault(number, _Lane(self._looks, self._looks, self._looks))
            lane.newest = min(
                newest[number], self._frontiers[-1]
            )  # A stray number must not hide later frames.
            lane.frames += int(counts[number])
            heard_at = self._looks
            if self._looks - lane.arrived_at > ON_THEIR_WAY_LOOKS:
                lane.steady_from = self._looks
                late_looks = len(self._frontiers) - 1 - bisect_right(self._frontiers, lane.newest)
                if late_looks > ON_THEIR_WAY_LOOKS:
                    heard_at = max(heard_at - late_looks, lane.heard_at)
            if (gap := heard_at - lane.arrived_at) > 0 and number not in self._dark:
                lane.learn(gap)
            lane.heard_at, lane.arrived_at = heard_at, self._looks
        total = sum(lane.frames for lane in self._lanes.values())
        # Only a loss that has lasted is expected to go on.
        agos = (ON_THEIR_WAY_LOOKS + looks for looks in (BEFORE_LOOKS, BEFORE_LOOKS // 2, 0))
        places = [self._frontiers[max(len(self._frontiers) - 1 - ago, 0)] for ago in agos]
        halves = [_absent_share(entries_by_epoch, first, end) for first, end in pairwise(places)]
        absent = min(sum(halves) / 2, 2 * min(halves))
        for lane in map(self._lanes.__getitem__, heard):
            lane.share = lane.frames / total
            if self._looks > lane.steady_from + ON_THEIR_WAY_LOOKS + BEFORE_LOOKS:
                lane.absent_before = absent


def _absent_share(entries_by_epoch: Sequence[EpochEntries], first: Place, end: Place) -> float:
    """The absent share of the frames in the slices that end after `first`, and not after `end`. Leaps are left out."""
    captured = included = 0
    for epoch_entries in (each for each in reversed(entries_by_epoch) if not each.epoch.out_of_turn):
        run, begin = epoch_entries.epoch.run, epoch_entries.epoch.first_frame
        if (run, begin + epoch_entries.captured) <= first:
            break
        if epoch_entries.sparse or (run, begin) >= end:
            continue
        width = epoch_entries.grid.slice_frames
        low = max(first.frame - begin, 0) // width if run == first.run else 0
        high = None if (run, begin + epoch_entries.captured) <= end else (end.frame - begin) // width
        captured += int(epoch_entries.slices["captured"][low:high].sum())
        included += int(epoch_entries.slices["included"][low:high].sum())
    return 1 - included / captured if captured else 0.0
