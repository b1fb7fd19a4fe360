"""What an export's folder holds already, so that an export resumes and several can share the work."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import msgspec
import xxhash

from beamloop.adapters.export.folder import locked, put
from beamloop.adapters.parts import NO_EPOCH, Part
from beamloop.model.epochs import Epoch
from beamloop.storage.batchset import BatchSet

FOLDER = ".progress"


class Basis(msgspec.Struct, frozen=True):
    """What was known when a part's hits were looked for."""

    meaning: str  # A digest of the geometry, the cell, the names of the files and the release.
    version: int  # Of the indexing.
    pixels: bool
    end_frame: int
    batches: BatchSet  # All that may have had rows of it. An id never names other content.
    run: int | None = None
    opening: str | None = None  # As `opening_of` gives it.
    flags: bool = False  # Its pixels can be read through an NXmx master.
    later_values: BatchSet = msgspec.field(
        default_factory=BatchSet
    )  # Those of values that came apart from it.
    pulse_ids: tuple[int, int] | None = None  # The lowest and highest of its frames.

    def is_of(self, epoch: Epoch) -> bool:
        return self.run in (None, epoch.run) and self.opening in (None, opening_of(epoch))

    def serves(self, other: "Basis") -> bool:
        """Whether the same hits would give the files that `other` asks for."""
        return self.meaning == other.meaning and self.has_pixels_for(other)

    def has_pixels_for(self, other: "Basis") -> bool:
        return self.pixels >= other.pixels and self.flags >= other.flags

    def is_as_new_as(self, other: "Basis") -> bool:
        return (
            self.end_frame >= other.end_frame
            and other.batches <= self.batches
            and other.later_values <= self.later_values
        )


class Receipt(msgspec.Struct, frozen=True):
    """Written after the files of a part."""

    basis: Basis
    digest: str  # Of the hits and lattices that were found.
    frames: int  # Blanks too.
    found: int
    written: int
    indexed: int
    files: dict[str, int]  # Their sizes, by their paths from the export's folder.
    refined: int = 0  # Hits with an outcome.
    disputed: int = (
        0  # Hits that share their numbers with other frames. They are in none of the counts above.
    )
    disputed_unwritten: int = 0  # Those of them whose pixels no node gave.
    disputed_numbers: int = 0  # Also those with only blanks.
    without_pixels: int = 0  # Hits of which only the row is stored. They are not among `found`.
    indexed_without_pixels: int = 0

    @property
    def is_whole(self) -> bool:
        return self.written == self.found and not self.disputed_unwritten


def opening_of(epoch: Epoch) -> str:
    """A digest of what never changes once an epoch has frames."""
    facts = epoch.first_frame, epoch.setting if epoch.kind == "steady" else None
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(facts, order="sorted"))


def receipts_in(folder: Path) -> Iterator[tuple[str, Receipt]]:
    """Each with the number of its epoch, as text."""
    for path in (folder / FOLDER).glob("*_*.json"):
        with suppress(OSError, msgspec.DecodeError):
            yield path.stem.partition("_")[0], msgspec.json.decode(path.read_bytes(), type=Receipt)


class Receipts:
    """One for each part, beside a lock that says who is working on it."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        (folder / FOLDER).mkdir(exist_ok=True)

    def lock(self, part: Part) -> AbstractContextManager[bool]:
        return locked(self._path(part, "lock"))

    def of(self, part: Part) -> Receipt | None:
        """None also if one of its files has gone or has been cut."""
        with suppress(FileNotFoundError, msgspec.DecodeError):
            receipt = msgspec.json.decode(self._path(part, "json").read_bytes(), type=Receipt)
            if not receipt.basis.is_of(part.epoch):  # An epoch without hits, of another past.
                return None
            if all((self._folder / name).stat().st_size == size for name, size in receipt.files.items()):
                return receipt
        return None

    def streams(self) -> set[int]:
        """The streams of batches that the folder's files came from."""
        return {stream for _, it in receipts_in(self._folder) for stream in it.basis.batches.bounds}

    def batches_by_run(self, epochs: Sequence[Epoch]) -> dict[int, BatchSet]:
        """The batches that the folder's files came from. A receipt that names no run is taken to have its epoch's."""
        runs, found = {f"{it.number:04d}": it.run for it in epochs}, defaultdict[int, BatchSet](BatchSet)
        for number, receipt in receipts_in(self._folder):
            run = runs.get(number) if receipt.basis.run is None else receipt.basis.run
            if run is not None and receipt.frames:
                found[run].update(receipt.basis.batches)
        return found

    def keep(self, part: Part, receipt: Receipt) -> None:
        put(self._path(part, "json"), msgspec.json.encode(receipt))

    def withdraw(self, part: Part) -> None:
        self._path(part, "json").unlink(missing_ok=True)

    def _path(self, part: Part, ending: str) -> Path:
        stem = f"{part.epoch.number:04d}_{part.number:03d}"
        if part.epoch.number == NO_EPOCH:
            stem = f"run_{part.epoch.run}_{part.first_frame}"
        return self._folder / FOLDER / f"{stem}.{ending}"
