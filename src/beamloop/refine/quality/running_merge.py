"""The merges of one data set. This runs in a broker's child, and loads the kernels."""

from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.errors import InputError, Refused
from beamloop.model.records import Table
from beamloop.refine.quality.held_frames import HELD, Dropped, HeldFrames, integrated, parts_of
from beamloop.refine.quality.protocol import Figures, Question
from beamloop.science.cell import parse_cell
from beamloop.science.integration import Intensities
from beamloop.science.merging import Merge, Reference, SeedChoice, mtz_bytes, quality, reference_from

LAST_SPACE_GROUPS = 3  # Each has a merge of its own. Earlier ones are given up once they are not wanted.
THREADS = 4  # Each has sums of its own. A further one is used only when a step is too large for the others.
STEP_BYTES = 16 << 20  # Of intensities, for each thread and merge. So no call takes long.
MOST_REMOVED_BYTES = 256 << 20  # In one call. A merge that loses more is made again, in steps.
# A reference takes seconds. If more frames have come since the last figures, they must not wait for it.
MOST_WAITING_FRAMES = 500
_BYTES_AN_ADD = 4 << 20


@dataclass
class _Kept:
    """The merge against one reference."""

    seed: Table  # The HELD frames of its reference.
    cell: str
    shares: list[Merge]  # One for each thread.
    last_job: int = 0  # It has the frames of all jobs up to this one, once its step is finished.
    frames: int = 0
    running: list[Future[int]] = field(default_factory=list)  # A step, whose frames `frames` lacks.

    def finish_step(self) -> None:
        self.frames += sum(share.result() for share in self.running)
        self.running = []


class _Coming(NamedTuple):
    """A reference that a thread is making."""

    seed: Table
    cell: str
    reference: Future[Reference]


class RunningMerge:
    """Its settled figures are a function of the frames that it holds, whatever their order and whatever it held before.

    A frame that comes is added to the sums, and one that goes is subtracted. Only a new reference needs all frames
    again. A thread makes it, and the merge against it then takes many steps. The merge with the old reference answers
    meanwhile, and frames go on coming in.
    """

    def __init__(self, folder: Path, polarisation: float = 1.0) -> None:
        self._polarisation = polarisation
        self._held = HeldFrames(folder)
        self._threads = ThreadPoolExecutor(THREADS)
        self._maker = ThreadPoolExecutor(1)
        self._coming: dict[str, _Coming] = {}  # By space group.
        self._new_frames = 0  # Since the last round of questions began.
        self._is_busy = False  # Many frames came in the round before this one.
        self._merges: dict[str, list[_Kept]] = {}  # By space group: the one that answers, and any newer one.
        self._seed: tuple[SeedChoice, Table] | None = (
            None  # With its HELD frames. None if it may have changed.
        )
        self._anchors = Intensities.from_bytes()

    def close(self) -> None:
        self._maker.shutdown(cancel_futures=True)
        self._threads.shutdown()
        self._held.close()

    def lacking(self, epoch: int, window: int, listed: Table) -> Table:
        """Those of a window's LISTED frames that it lacks. It drops those that are no longer listed as they were.

        Raises `Refused` while the disk has no room for more.
        """
        if trouble := self._held.lack_of_room():
            raise Refused(trouble)
        lacking, dropped = self._held.keep_listed(epoch, window, listed)
        self._remove(dropped)
        return lacking

    def add(self, epoch: int, window: int, run: int, listed: Table, answer: bytes) -> None:
        """Takes a worker's answer for LISTED frames that it lacks. Raises `Corrupt`, and takes none, if it is unfit."""
        held = integrated(self._held.add(epoch, window, run, listed, answer))
        self._new_frames += len(held)
        if self._seed and not self._seed[0].stays_with(held["run"], held["frame"], held["reach"]):
            self._seed = None

    def drop(self, epochs: list[int]) -> None:
        self._remove([job for epoch in epochs for job in self._held.drop(epoch)])

    def note_merged(self, epoch: int, windows: Table) -> None:
        """Keeps an epoch's WINDOWs for the broker, which so need not remember them."""
        self._held.note_merged(epoch, windows)

    def noted_windows(self, epoch: int) -> Table:
        return self._held.noted_windows(epoch)

    def anchor(self, answers: list[bytes]) -> None:
        """From now on, the crystals in these answers of workers decide the indexing. They are not merged."""
        anchors = Intensities.from_bytes(*(part for answer in answers for part in parts_of(answer)))
        anchors = anchors.take(np.argsort(anchors.crystals[["run", "frame", "lattice"]], kind="stable"))
        if anchors.to_bytes() != self._anchors.to_bytes():
            self._anchors, self._merges, self._coming = anchors, {}, {}

    def catch_up(self) -> bool:
        """Begins a step in each merge that is ready for one, without waiting. Returns whether any is under way."""
        merges = [kept for both in self._merges.values() for kept in both]
        for kept in merges:
            self._step(kept)
        return any(kept.running for kept in merges)

    def figures(self, cell: str, question: Question, others: Sequence[Question] = ()) -> Figures:
        """The merging statistics. The merges that the `others` need are kept."""
        wanted = {asked.aim.space_group for asked in (question, *others)}
        for group in set(list(self._merges)[:-LAST_SPACE_GROUPS]) - wanted:
            del self._merges[group]
            self._coming.pop(group, None)
        if not others or question == others[0]:
            self._is_busy, self._new_frames = self._new_frames > MOST_WAITING_FRAMES, 0
        figures = Figures(self._held.integrated, self._held.broken, reason=self._held.lack_of_room())
        if not figures.integrated:
            return figures
        try:
            kept = self._merges_of(cell, question.aim.space_group)[0]
            merge = Merge(kept.shares[0].reference)
            for share in kept.shares:
                merge.absorb(share)
            figures = replace(
                figures,
                integrated=kept.frames,
                quality=quality(merge, question.aim, question.tag),
                is_settled=self._has_the_seed(kept) and kept.frames == self._held.integrated,
            )
            mtz = mtz_bytes(merge, question.tag) if question.mtz else b""
        except InputError as error:
            return replace(figures, reason=str(error))
        return replace(figures, mtz=mtz)

    def _merges_of(self, cell: str, space_group: str) -> list[_Kept]:
        """A newer merge is finished before the next begins, or frames that come late could put it off for ever."""
        merges = [kept for kept in self._merges.pop(space_group, []) if kept.cell == cell]
        coming = self._coming.pop(space_group, None)
        if coming and coming.cell != cell:
            coming = None
        if len(merges) < 2 and not coming:
            seed = self._current_seed()
            if not merges or not self._has_the_seed(merges[0]):
                making = self._maker.submit(self._reference, seed, cell, space_group, self._anchors)
                coming = _Coming(seed, cell, making)
        if coming and merges and self._is_busy and not coming.reference.done():
            self._coming[space_group] = coming
        elif coming:
            reference = coming.reference.result()
            merges.append(_Kept(coming.seed, cell, [Merge(reference) for _ in range(THREADS)]))
        for kept in merges:
            self._step(kept)
        for kept in merges:
            kept.finish_step()
        if merges[-1].frames >= merges[0].frames:
            del merges[:-1]
        self._merges[space_group] = merges
        return merges

    def _reference(self, seed: Table, cell: str, space_group: str, anchors: Intensities) -> Reference:
        given = anchors if len(anchors.crystals) else None
        return reference_from(self._held.read(seed), parse_cell(cell), space_group, self._polarisation, given)

    def _current_seed(self) -> Table:
        if self._seed is None:
            held = self._held.every_frame()
            choice = SeedChoice(held["run"], held["frame"], held["reach"])
            self._seed = choice, held.take(choice.places)
        return self._seed[1]

    def _has_the_seed(self, kept: _Kept) -> bool:
        return self._seed is not None and kept.seed.tobytes() == self._seed[1].tobytes()

    def _step(self, kept: _Kept) -> None:
        """Has threads begin to merge some of the frames that it lacks, unless its last step is still under way."""
        if not all(share.done() for share in kept.running):
            return
        kept.finish_step()
        for share in kept.shares:
            held, kept.last_job = self._held.after(kept.last_job, STEP_BYTES)
            if len(held):
                kept.running.append(self._threads.submit(self._add_to, share, held))

    def _add_to(self, merge: Merge, held: Table) -> int:
        for some in np.array_split(held, held["size"].sum() // _BYTES_AN_ADD + 1):
            merge.add(self._held.read(some))
        return len(held)

    def _remove(self, dropped: Dropped) -> None:
        """A reference that rests on one of these frames is given up."""
        if not dropped:
            return
        self._seed, gone = None, integrated(np.concatenate([held for _, held in dropped]))["offset"]

        def stands(seed: Table) -> bool:
            return not np.isin(seed["offset"], gone).any()

        self._coming = {group: coming for group, coming in self._coming.items() if stands(coming.seed)}
        for merges in self._merges.values():
            merges[:] = [kept for kept in merges if stands(kept.seed) and self._remove_from(kept, dropped)]

    def _remove_from(self, kept: _Kept, dropped: Dropped) -> bool:
        """Returns whether that merge can go on."""
        merged = [held for job, held in dropped if job <= kept.last_job]
        held = integrated(np.concatenate([np.zeros(0, HELD), *merged]))
        if held["size"].sum() > MOST_REMOVED_BYTES:
            return False
        kept.finish_step()
        kept.frames -= self._add_to(removed := Merge(kept.shares[0].reference), held)
        kept.shares[0].remove(removed)
        return True
