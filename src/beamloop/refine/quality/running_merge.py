"""The intensities of one data set and their merges. This runs in a broker's child, and loads the kernels."""

import os
import shutil
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from beamloop.errors import Corrupt, InputError, Refused
from beamloop.model.records import Table
from beamloop.refine.quality.protocol import IDENTITY, MAX_MTZ_BYTES, EpochVersion, Figures, Question
from beamloop.science.cell import parse_cell
from beamloop.science.integration import Intensities
from beamloop.science.merging import Merge, choose_seed, mtz_bytes, quality, reference_from

MAX_SPACE_GROUPS = 3  # Each has a merge of its own. The one that was asked about longest ago is given up.
# The file stops growing when less than both is free, since the disk may be an archive node's too.
LEAST_FREE_SHARE, LEAST_FREE_BYTES = 0.1, 20 << 30
_FRAMES_AN_ADD = 256

_HELD = np.dtype([*IDENTITY.descr, ("run", "<u8"), ("offset", "<i8"), ("size", "<i8")])  # Size 0: broken.


@dataclass
class _Kept:
    seed: bytes  # The _HELD of its reference's frames.
    cell: str
    merge: Merge
    end: int = 0  # It has all frames that lie before this offset.


@dataclass
class RunningMerge:
    """Its figures are a function of the frames that it holds, whatever their order and whatever it held before.

    Each frame's intensities go into a file without a name, since a new reference needs them all again.
    A merge holds no frame that has been dropped.
    """

    folder: Path
    _windows: dict[tuple[EpochVersion, int], Table] = field(default_factory=dict)  # _HELD.
    _merges: dict[str, _Kept] = field(default_factory=dict)  # By space group.

    def __post_init__(self) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        self._file = tempfile.TemporaryFile(dir=self.folder)  # noqa: SIM115

    def close(self) -> None:
        self._file.close()

    def lacking(self, epoch: EpochVersion, window: int, listed: Table) -> Table:
        """Those of a window's LISTED frames that it lacks. It drops those that are no longer listed as they were.

        Raises `Refused` while the disk has no room for more.
        """
        if trouble := self._lack_of_room():
            raise Refused(trouble)
        held = self._windows.get((epoch, window), np.empty(0, _HELD))
        ours, theirs = _identities(held), _identities(listed)
        if not (stay := np.isin(ours, theirs)).all():
            self._merges.clear()
        self._windows[epoch, window] = held[stay]
        return np.asarray(listed[~np.isin(theirs, ours)])

    def add(self, epoch: EpochVersion, window: int, listed: Table, parts: list[bytes]) -> None:
        """Takes a worker's answer for these LISTED frames. Raises `Corrupt`, and takes nothing, if it does not fit."""
        held, places = np.zeros(len(listed), _HELD), {n: at for at, n in enumerate(listed["frame"].tolist())}
        for name in IDENTITY.names or ():
            held[name] = listed[name]
        held["run"] = epoch.run
        for part in parts:
            crystals = Intensities.from_bytes(part).crystals
            frames = set(crystals["frame"].tolist())
            if len(frames) != 1 or (place := places.pop(min(frames), None)) is None:
                raise Corrupt("A worker answered for other frames than it was given.")
            held["offset"][place], held["size"][place] = self._file.tell(), len(part)
            self._file.write(part)
        self._file.flush()
        before = self._windows.get((epoch, window), held[:0])
        self._windows[epoch, window] = np.concatenate(
            [before, held[~np.isin(held["frame"], before["frame"])]]
        )

    def figures(self, epochs: list[EpochVersion], cell: str, question: Question) -> Figures:
        """Of the frames of these epochs. All others are dropped."""
        wanted = set(epochs)
        for key in [key for key in self._windows if key[0] not in wanted]:
            if len(self._windows.pop(key)):
                self._merges.clear()
        every = np.frombuffer(b"".join(it.tobytes() for it in self._windows.values()), _HELD)
        held = every[every["size"] > 0]
        figures = Figures(len(held), len(every) - len(held), reason=self._lack_of_room())
        if not len(held):
            return figures
        try:
            merge = self._merge_of(held, cell, question.aim.space_group)
            figures = msgspec.structs.replace(figures, quality=quality(merge, question.aim, question.tag))
            if len(mtz := mtz_bytes(merge, question.tag) if question.mtz else b"") > MAX_MTZ_BYTES:
                raise InputError(f"The MTZ file has {len(mtz) >> 20} MiB, which is too large to be fetched.")
        except InputError as error:
            return msgspec.structs.replace(figures, reason=str(error))
        return msgspec.structs.replace(figures, mtz=mtz)

    def _lack_of_room(self) -> str:
        total, _, free = shutil.disk_usage(self.folder)
        if free >= min(LEAST_FREE_SHARE * total, LEAST_FREE_BYTES):
            return ""
        return f"No more is merged, since the disk of {self.folder} is nearly full. Make room there."

    def _merge_of(self, held: Table, cell: str, space_group: str) -> Merge:
        seed = np.sort(held[choose_seed(held["run"], held["frame"])], order=["run", "frame"])
        kept = self._merges.pop(space_group, None)
        if kept is None or (kept.seed, kept.cell) != (seed.tobytes(), cell):
            reference = reference_from(self._read(seed), parse_cell(cell), space_group)
            kept = _Kept(seed.tobytes(), cell, Merge(reference))
        new = held[held["offset"] >= kept.end]
        for first in range(0, len(new), _FRAMES_AN_ADD):
            kept.merge.add(self._read(new[first : first + _FRAMES_AN_ADD]))
        kept.end = self._file.tell()
        self._merges = dict([*self._merges.items(), (space_group, kept)][-MAX_SPACE_GROUPS:])
        return kept.merge

    def _read(self, held: Table) -> Intensities:
        return Intensities.joined(
            Intensities.from_bytes(os.pread(self._file.fileno(), size, offset))
            for offset, size in zip(held["offset"].tolist(), held["size"].tolist(), strict=True)
        )


def _identities(table: Table) -> Table:
    identities = np.empty(len(table), IDENTITY)
    for name in IDENTITY.names or ():
        identities[name] = table[name]
    return identities.view(f"V{IDENTITY.itemsize}")
