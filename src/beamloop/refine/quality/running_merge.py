"""The intensities of one data set and their merges. This runs in a broker's child, and loads the kernels."""

import os
import shutil
import tempfile
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.errors import Corrupt, InputError, Refused
from beamloop.model.records import Table
from beamloop.refine.quality.protocol import IDENTITY, EpochVersion, Figures, Question
from beamloop.science.cell import parse_cell
from beamloop.science.integration import Intensities
from beamloop.science.merging import Merge, choose_seed, mtz_bytes, quality, reference_from
from beamloop.science.merging.seed import reach_of

LAST_SPACE_GROUPS = 3  # Each has a merge of its own. Earlier ones are given up once they are not wanted.
# The file leaves as much free as it takes, up to this, since the disk may be an archive node's too.
MOST_LEFT_FREE_BYTES = 20 << 30
THREADS = 4  # Each has sums of its own. A further one is used only when a step is too large for the others.
STEP_BYTES = 16 << 20  # Of intensities, for each thread and merge. So no call takes long.
_BYTES_AN_ADD = 4 << 20

# Size 0: broken.
_HELD = np.dtype([*IDENTITY.descr, ("run", "<u8"), ("offset", "<i8"), ("size", "<i8"), ("reach", "<f4")])


@dataclass
class _Kept:
    seed: bytes  # The _HELD of its reference's frames.
    cell: str
    shares: list[Merge]  # One for each thread.
    parts: int = 0  # It has so many of the first `RunningMerge._parts`.
    frames: int = 0
    running: list[Future[int]] = field(default_factory=list)  # A step, whose frames `frames` lacks.

    def finish_step(self) -> None:
        self.frames += sum(it.result() for it in self.running)
        self.running = []


@dataclass
class RunningMerge:
    """Its settled figures are a function of the frames that it holds, whatever their order and whatever it held before.

    Each frame's intensities go into a file without a name, since a new reference needs them all again.
    That takes many steps, and the merge with the old reference answers meanwhile.
    No merge holds a frame that has been dropped. Windows with negative numbers are not merged: see `anchor`.
    """

    folder: Path
    polarisation: float = 1.0
    _windows: dict[tuple[EpochVersion, int], Table] = field(default_factory=dict)  # _HELD.
    _parts: list[Table] = field(default_factory=list)  # The same frames, but for broken ones, as they came.
    _frames: int = 0  # In `_parts`.
    _merges: dict[str, list[_Kept]] = field(
        default_factory=dict
    )  # By space group: the one that answers, the newest.
    _seed: Table | None = None  # _HELD. None if frames have come or gone since it was chosen.
    _anchors: Table = field(default_factory=lambda: np.empty(0, _HELD))

    def __post_init__(self) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        self._file = tempfile.TemporaryFile(dir=self.folder)  # noqa: SIM115
        self._threads = ThreadPoolExecutor(THREADS)

    def close(self) -> None:
        self._threads.shutdown()
        self._file.close()

    def lacking(self, epoch: EpochVersion, window: int, listed: Table) -> Table:
        """Those of a window's LISTED frames that it lacks. It drops those that are no longer listed as they were.

        Raises `Refused` while the disk has no room for more.
        """
        if trouble := self._lack_of_room():
            raise Refused(trouble)
        held = self._windows.get((epoch, window), np.empty(0, _HELD))
        _, ours, theirs = np.intersect1d(held["frame"], listed["frame"], True, return_indices=True)
        same = np.all([held[name][ours] == listed[name][theirs] for name in IDENTITY.names or ()], axis=0)
        if len(stay := ours[same]) < len(held):
            self._windows[epoch, window] = held[stay]
            if window >= 0:
                self._begin_again()
        return np.delete(listed, theirs[same])

    def add(self, epoch: EpochVersion, window: int, listed: Table, answer: bytes) -> None:
        """Takes a worker's answer for LISTED frames that it lacks. Raises `Corrupt`, and takes none, if it is unfit."""
        held, places = np.zeros(len(listed), _HELD), {n: at for at, n in enumerate(listed["frame"].tolist())}
        for name in IDENTITY.names or ():
            held[name] = listed[name]
        held["run"] = epoch.run
        try:
            parts = msgspec.msgpack.decode(answer, type=list[memoryview])
        except msgspec.DecodeError as error:
            raise Corrupt(f"A worker's intensities are damaged: {error}") from None
        for part in parts:
            frames = set((intensities := Intensities.from_bytes(part)).crystals["frame"].tolist())
            if len(frames) != 1 or (place := places.pop(min(frames), None)) is None:
                raise Corrupt("A worker answered for other frames than it was given.")
            held["offset"][place], held["size"][place] = self._file.tell(), len(part)
            held["reach"][place] = reach_of(intensities)
            self._file.write(part)
        self._file.flush()
        self._windows[epoch, window] = _joined([self._windows.get((epoch, window), held[:0]), held])
        if window >= 0:
            self._append(held)

    def anchor(self, windows: list[tuple[EpochVersion, int]]) -> None:
        """From now on, the frames of these negative windows decide the indexing."""
        anchors = _joined(
            [np.sort(self._windows[it], order="frame") for it in windows if it in self._windows]
        )
        if anchors.tobytes() != self._anchors.tobytes():
            self._anchors, self._merges = anchors, {}

    def _merged_windows(self) -> dict[tuple[EpochVersion, int], Table]:
        return {key: held for key, held in self._windows.items() if key[1] >= 0}

    def _append(self, held: Table) -> None:
        held = held[held["size"] > 0]
        self._frames += len(held)
        self._parts += [held[first : first + 64] for first in range(0, len(held), 64)]
        if len(held):
            self._seed = None

    def _begin_again(self) -> None:
        self._merges, self._parts, self._frames, self._seed = {}, [], 0, None
        for held in self._merged_windows().values():
            self._append(held)

    def catch_up(self) -> bool:
        """Begins a step in each merge that is ready for one, without waiting. Returns whether any is under way."""
        merges = [kept for both in self._merges.values() for kept in both]
        for kept in merges:
            if all(it.done() for it in kept.running):
                self._step(kept)
        return any(kept.running for kept in merges)

    def figures(
        self, epochs: list[EpochVersion], cell: str, question: Question, others: Sequence[Question] = ()
    ) -> Figures:
        """The merging statistics of the frames of these epochs. All other frames are dropped.

        The merges that the `others` need are kept.
        """
        for group in set(list(self._merges)[:-LAST_SPACE_GROUPS]) - {
            it.aim.space_group for it in (question, *others)
        }:
            del self._merges[group]
        wanted = set(epochs)
        if sum(len(self._windows.pop(key)) for key in self._merged_windows() if key[0] not in wanted):
            self._begin_again()
        broken = sum(map(len, self._merged_windows().values())) - self._frames
        figures = Figures(self._frames, broken, reason=self._lack_of_room())
        if not self._frames:
            return figures
        try:
            kept, *newer = self._merges_of(cell, question.aim.space_group)
            merge = Merge(kept.shares[0].reference)
            for share in kept.shares:
                merge.absorb(share)
            figures = replace(
                figures,
                integrated=kept.frames,
                quality=quality(merge, question.aim, question.tag),
                is_settled=not newer and kept.frames == self._frames,
            )
            mtz = mtz_bytes(merge, question.tag) if question.mtz else b""
        except InputError as error:
            return replace(figures, reason=str(error))
        return replace(figures, mtz=mtz)

    def _lack_of_room(self) -> str:
        *_, free = shutil.disk_usage(self.folder)
        if free > min(os.fstat(self._file.fileno()).st_size, MOST_LEFT_FREE_BYTES):
            return ""
        return f"No more is merged, since the disk of {self.folder} is nearly full. Make room there."

    def _merges_of(self, cell: str, space_group: str) -> list[_Kept]:
        if self._seed is None:
            held = _joined(self._parts)
            self._seed = held[choose_seed(held["run"], held["frame"], held["reach"])]
        seed, merges = self._seed, [it for it in self._merges.pop(space_group, []) if it.cell == cell]
        if not merges or merges[-1].seed != seed.tobytes():
            anchors = (
                self._read(self._anchors[self._anchors["size"] > 0]) if self._anchors["size"].any() else None
            )
            reference = reference_from(
                self._read(seed), parse_cell(cell), space_group, self.polarisation, anchors
            )
            merges[1:] = [_Kept(seed.tobytes(), cell, [Merge(reference) for _ in range(THREADS)])]
        for kept in merges:
            self._step(kept)
        for kept in merges:
            kept.finish_step()
        if merges[-1].frames >= merges[0].frames:
            del merges[:-1]
        self._merges[space_group] = merges
        return merges

    def _step(self, kept: _Kept) -> None:
        """Waits for the last step, and has threads begin to merge some of the frames that it lacks."""

        def next_frames() -> Table:
            first, size = kept.parts, 0
            while kept.parts < len(self._parts) and size < STEP_BYTES:
                size += self._parts[kept.parts]["size"].sum()
                kept.parts += 1
            return _joined(self._parts[first : kept.parts])

        def add(share: Merge, held: Table) -> int:
            for some in np.array_split(held, held["size"].sum() // _BYTES_AN_ADD + 1):
                share.add(self._read(some))
            return len(held)

        kept.finish_step()
        kept.running = [
            self._threads.submit(add, it, held) for it in kept.shares if len(held := next_frames())
        ]

    def _read(self, held: Table) -> Intensities:
        return Intensities.from_checked_bytes(
            os.pread(self._file.fileno(), size, offset)
            for offset, size in zip(held["offset"].tolist(), held["size"].tolist(), strict=True)
        )


def _joined(held: list[Table]) -> Table:
    return np.frombuffer(b"".join(it.tobytes() for it in held), _HELD)
