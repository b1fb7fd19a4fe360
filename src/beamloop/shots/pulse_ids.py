"""Which frames of a run a pulse id names. The answer rests on all the run's ids, not on the frames that are read.

Neighbouring frames with one id are a *burst*, which is one shot. An id that several bursts have is *repeated*, as when
a counter comes round. Then a value goes to the burst that was near the newest frame when the value was given.
"""

import asyncio
import zlib
from collections.abc import Iterable
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from beamloop.model.records import FRAME_KINDS, Table
from beamloop.model.shot_documents import Moment
from beamloop.model.value_names import PULSE_ID
from beamloop.model.values import MISSING_INT, index_run, sheets_in
from beamloop.net.host import Host
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange
from beamloop.storage.streams import of_streams, stream_kind

BLOCK_FRAMES = 4096
BATCHES_AT_ONCE = 4096
RUNS_KEPT = 16
PACE_FRAMES = 256
_ENTRY = np.dtype([("frame", "<i8"), ("turn", "<i8"), ("id", "<i8")])


class Bursts:
    """All of a run whose ids do not only rise, in the order of their frames."""

    def __init__(self, frames: Table, ids: Table) -> None:
        begins = np.append(True, ids[1:] != ids[:-1])
        self._firsts, self._ids = frames[begins], ids[begins]
        self._distinct, ranks, counts = np.unique(self._ids, return_inverse=True, return_counts=True)
        self._ranks, self._repeated = ranks, counts[ranks] > 1
        order = np.argsort(ranks, kind="stable")
        self._by_id = ranks[order] * len(ranks) + order  # It rises, so it can be searched for an id's bursts.
        again, back = np.diff(ranks[order]) == 0, np.zeros(len(ranks), np.int64)
        back[order[1:][again]] = np.diff(order)[again]  # How many bursts ago each one's id was last seen.
        # Ids that come round repeat in their order. A stray one, such as 0 for "not known", makes no round.
        in_order = np.flatnonzero((back[1:] == back[:-1]) & (back[1:] > 2))
        gaps = self._firsts[in_order] - self._firsts[in_order - back[in_order]]
        self._round_frames = int(np.median(gaps)) if len(gaps) else None
        # Among repeated ids, one that is not may only have lost its other frames.
        beside = np.convolve(self._repeated, [1, 0, 1])[1:-1]
        self._unique = ~self._repeated & (beside < 2)

    @property
    def come_round(self) -> bool:
        """Whether the run's ids have a round, and some within the last round have been there before."""
        if self._round_frames is None:
            return False
        return bool(self._firsts[-1] - self._firsts[self._repeated][-1] < self._round_frames)

    def meant(self, frames: Table, ids: Table, moment: Moment | None) -> tuple[Table, Table]:
        """For values that were given by these frames' ids: which may be meant for the frame, and which surely are."""
        bursts = np.searchsorted(self._firsts, frames, "right") - 1
        first, end = self._span(moment)
        count = self._count(self._ranks[bursts], first, end)
        within = (first <= bursts) & (bursts < end)
        # If the span has no such burst, only an id that is unique in the whole run names a shot.
        ahead = (count == 0) & (not moment or not moment.is_recent)
        sure = (within & (count == 1)) | (ahead & self._are_unique(bursts, moment))
        return within | ahead, sure & (self._ids[bursts] == ids)

    def are_near(self, ids: Table, moment: Moment) -> bool:
        """Whether each id that the run has is due around this moment, though its frame may be lost or yet to come."""
        (behind, ahead), ago = (
            self._reach(moment),
            moment.frame - self._firsts[self._last(self._ranks_of(ids))],
        )
        return bool(((ago + ahead) % (self._round_frames or 1) <= ahead + behind).all())

    def count_unclear(self, ids: Table, moment: Moment) -> int:
        """How many of these ids may name several shots."""
        ranks = self._ranks_of(np.unique(ids))
        count, is_unique = (
            self._count(ranks, *self._span(moment)),
            self._are_unique(self._last(ranks), moment),
        )
        return int(np.count_nonzero((count > 1) | ((count == 0) & ~is_unique & (not moment.is_recent))))

    def _are_unique(self, bursts: Table, moment: Moment | None) -> Table:
        """Where ids come round, a call may have meant a pulse of its own round that has no frame."""
        return np.asarray(self._unique[bursts] & (not moment or self._round_frames is None))

    def _last(self, ranks: Table) -> Table:
        """The last burst that has each of these ids."""
        return np.asarray(
            self._by_id[self._by_id.searchsorted((ranks + 1) * len(self._ids)) - 1] % len(self._ids)
        )

    def _ranks_of(self, ids: Table) -> Table:
        """Of those that the run has."""
        ranks = np.minimum(np.searchsorted(self._distinct, ids), len(self._distinct) - 1)
        return np.asarray(ranks[self._distinct[ranks] == ids])

    def _reach(self, moment: Moment) -> tuple[int, int]:
        """Behind and ahead, in frames. Together they span well under one round of the ids."""
        round_frames = self._round_frames or 4 * moment.reach_frames
        return min(moment.reach_frames, round_frames // 3), min(moment.reach_frames, round_frames // 4)

    def _span(self, moment: Moment | None) -> tuple[int, int]:
        """The bursts that a call at this moment may mean."""
        if not moment:
            return 0, 0
        behind, ahead = self._reach(moment)
        first, end = np.searchsorted(self._firsts, [moment.frame - behind, moment.frame + ahead + 1]).tolist()
        return first * moment.is_recent, end

    def _count(self, ranks: Table, first: int, end: int) -> Table:
        starts = ranks * len(self._ids)
        return np.asarray(self._by_id.searchsorted(starts + end) - self._by_id.searchsorted(starts + first))


class _Block(NamedTuple):
    """The ids of `BLOCK_FRAMES` frame numbers. Their steps are compressed, so regular ones take next to no memory."""

    packed: bytes
    lowest: int
    highest: int
    rises: bool

    @classmethod
    def of(cls, entries: Table) -> "_Block":
        """Of several ids for one frame, the last that was given counts."""
        entries = entries[np.lexsort((entries["id"], entries["turn"], entries["frame"]))]
        entries = entries[np.append(np.diff(entries["frame"]) != 0, True)]
        steps, ids = np.diff(entries.view("<i8").reshape(-1, 3).T, prepend=0), entries["id"]
        packed = zlib.compress(steps.tobytes(), 1)
        return cls(packed, int(ids.min()), int(ids.max()), bool((ids[1:] >= ids[:-1]).all()))

    def entries(self) -> Table:
        steps = np.frombuffer(zlib.decompress(self.packed), "<i8").reshape(3, -1)
        return np.ascontiguousarray(steps.cumsum(axis=1).T).view(_ENTRY).ravel()


class Head(NamedTuple):
    """A run's newest frame that has an id."""

    frame: int
    id: int
    ids_a_frame: float
    first_id: int
    highest_id: int


class Naming(NamedTuple):
    """What the reader of some frames must know of all their run's ids."""

    run: int
    first_frame: int
    bursts: Bursts | None

    def meant(self, frames: Table, ids: Table, moment: Moment | None) -> tuple[Table, Table]:
        """As `Bursts.meant`, for a call at a moment of any run."""
        meant = sure = np.ones(len(frames), bool)
        if moment and (not moment.reach_frames or (moment.have_passed and moment.run < self.run)):
            return ~meant, sure
        if self.bursts:
            meant, sure = self.bursts.meant(
                frames, ids, moment if moment and moment.run == self.run else None
            )
        if not moment or moment.due_from_frame is None:
            return meant, sure
        if moment.run == self.run:
            return meant & (frames >= moment.due_from_frame), sure
        # Ids that were due may be those of the next shots, with which a later run began.
        return meant & (moment.run < self.run) & (frames <= self.first_frame + 2 * moment.reach_frames), sure


class RunIds:
    """The pulse id of every saved frame of one run. It is never changed, so any thread may use it."""

    def __init__(self, run: int, blocks: dict[int, _Block] | None = None) -> None:
        self.run, self._blocks = run, dict(sorted((blocks or {}).items()))
        rising = [*self._blocks.values()]
        self.bursts: Bursts | None = None  # None while the ids only rise. Then each names one burst.
        if not all(it.rises for it in rising) or any(
            one.highest > other.lowest for one, other in pairwise(rising)
        ):
            entries = np.concatenate([it.entries() for it in rising])
            self.bursts = Bursts(entries["frame"], entries["id"])

    @cached_property
    def naming(self) -> Naming:
        return Naming(self.run, int(self._first["frame"]) if self._blocks else 0, self.bursts)

    @cached_property
    def head(self) -> Head | None:
        if not self._blocks:
            return None
        newest = np.concatenate([it.entries() for it in [*self._blocks.values()][-2:]])
        # Most pairs of frames that lie this far apart have neither a stray id nor a round's end between them.
        frames, ids, lag = newest["frame"], newest["id"], min(len(newest) // 4 + 1, PACE_FRAMES)
        paces = (ids[lag:] - ids[:-lag]) / (frames[lag:] - frames[:-lag])
        pace = float(np.median(paces)) if len(paces) else 0.0
        highest = max(it.highest for it in self._blocks.values())
        return Head(int(frames[-1]), int(ids[-1]), pace, int(self._first["id"]), highest)

    @property
    def _first(self) -> Table:
        return next(iter(self._blocks.values())).entries()[0]  # type: ignore[no-any-return]

    def count_unclear(self, ids: Table, moment: Moment) -> int:
        """How many of these distinct ids may name several shots, or one other than that which is due."""
        if not moment.reach_frames:
            return len(ids)
        repeated = self.bursts.count_unclear(ids, moment) if self.bursts else 0
        if not moment.due_from_frame:
            return repeated
        return max(repeated, int(np.count_nonzero(self.have(ids) & ~self.have(ids, moment.due_from_frame))))

    def have(self, ids: Table, first_frame: int = 0) -> Table:
        """Which of these ids some frame from this one on has."""
        found, lowest, highest = np.zeros(len(ids), bool), ids.min(), ids.max()
        for number, block in self._blocks.items():
            if number >= first_frame // BLOCK_FRAMES and block.lowest <= highest and lowest <= block.highest:
                entries = block.entries()
                found |= np.isin(ids, entries["id"][entries["frame"] >= first_frame])
        return found


def entries_in(packed: Iterable[bytes], run: int) -> Table:
    """The ids that these values give to frames. They came with this run's frames, or apart from any."""
    found = [np.empty(0, _ENTRY)]
    for heading, lines in sheets_in(*packed):
        if (PULSE_ID, "int") in heading.columns and heading.run in (None, run):
            lines = lines[lines[PULSE_ID] != MISSING_INT]
            found.append(entries := np.empty(len(lines), _ENTRY))
            entries["frame"], entries["turn"], entries["id"] = lines["frame"], heading.turn, lines[PULSE_ID]
    return np.concatenate(found)


def _add(blocks: dict[int, _Block], entries: Table) -> None:
    entries = entries[np.argsort(entries["frame"], kind="stable")]
    numbers, starts = np.unique(entries["frame"] // BLOCK_FRAMES, return_index=True)
    for number, some in zip(numbers.tolist(), np.split(entries, starts[1:]), strict=False):
        blocks[number] = _Block.of(np.append(blocks[number].entries(), some) if number in blocks else some)


class _Reading:
    """One run's ids as far as they have been read."""

    def __init__(self, run: int) -> None:
        self.ids, self.blocks, self.batches = RunIds(run), dict[int, _Block](), BatchSet()
        self.is_behind, self.turn = False, asyncio.Lock()


class PulseIdReader:
    """Reads each batch of a run once, and keeps the ids of the runs that were last asked for."""

    def __init__(self, host: Host) -> None:
        self._host, self._runs = host, dict[int, _Reading]()

    async def of(self, run: int, ranges: RangeReader) -> RunIds:
        """With all that was saved before this call. If it fails, the next call goes on from there."""
        self._runs[run] = reading = self._runs.pop(run, None) or _Reading(run)
        if len(self._runs) > RUNS_KEPT:
            del self._runs[next(iter(self._runs))]
        async with reading.turn:
            for listed_as in run, index_run("frame", run):
                held = await ranges.locate(AskRange(listed_as, 0, 0, listed_as + 1))
                new = of_streams(BatchSet.union(held.values()), lambda it: stream_kind(it) in FRAME_KINDS)
                new -= reading.batches
                for part in new.split(len(new) // BATCHES_AT_ONCE + 1) if new else ():
                    lots: list[Lot] = []
                    came = await ranges.read({name: its & part for name, its in held.items()}, lots.append)
                    reading.blocks = await self._host.offload(_with_lots, reading.blocks, lots, run)
                    reading.batches.update(came)
                    reading.is_behind = True
            if reading.is_behind:
                reading.ids, reading.is_behind = await self._host.offload(RunIds, run, reading.blocks), False
            return reading.ids


def _with_lots(blocks: dict[int, _Block], lots: list[Lot], run: int) -> dict[int, _Block]:
    records = (it.records for it in lots)
    _add(
        blocks := blocks.copy(),
        entries_in((it.values for it in records if it.run == run or not len(it.rows)), run),
    )
    return blocks
