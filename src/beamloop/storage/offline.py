"""Reading a node's folder without the node. Nothing is written, and nothing is taken on trust from an index."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from beamloop.errors import InputError
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.disk import FolderDisk
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import SEGMENT_SUFFIX, Segment, intact_batches, is_volume, load, mended


class Stored(NamedTuple):
    """One copy of a batch, as it lies in a node's folder."""

    id: BatchId
    records: Records
    whole: bool  # False: this copy's pixels were trimmed, and `records.bulk` is empty.


def segment_names(folder: Path) -> list[str]:
    """The paths of a node's segments within its folder, oldest first."""
    folders = [folder, *(path for path in folder.iterdir() if is_volume(path.name))]
    paths = (path for one in folders for path in one.glob(f"*{SEGMENT_SUFFIX}"))
    return [str(path.relative_to(folder)) for path in sorted(paths, key=lambda path: path.name)]


def listed_in(folder: Path) -> tuple[BatchSet, BatchSet]:
    """A node's batches, and those with pixels. This alone goes by the indexes. Raises `OSError`."""
    batches, whole = BatchSet(), BatchSet()
    for name in segment_names(folder):
        segment = load(FolderDisk(folder), name, (folder / name).stat().st_size)
        batches.update(segment.batches)
        whole.update(segment.whole)
    return batches, whole


def read_segment(folder: Path, name: str) -> Iterator[Stored]:
    """Each intact batch of one of `segment_names`, with every checksum verified."""
    data, _ = mended(FolderDisk(folder), Segment(name, (folder / name).stat().st_size))
    return (Stored(batch.header.id, batch.records(), batch.header.whole) for _, batch in intact_batches(data))


def read_folder(folder: Path, kinds: Sequence[Kind] = tuple(Kind)) -> Iterator[Stored]:
    """Each intact batch of an edge or archive node, oldest first, with every checksum verified.

    A batch comes once, or a second time if only the later copy is whole. Torn ones are left out, and so are
    damaged ones that parity cannot mend. The records point into their whole segment, so copy what you keep.
    The node may be running.
    """
    if not folder.is_dir():
        raise InputError(f"{folder} is not a folder. Give the data folder of an edge or archive node.")
    seen, seen_whole, done = BatchSet(), BatchSet(), set[str]()
    # A running node replaces segments. It writes the new one first, so a second listing finds what the first
    # missed.
    vanished = True
    while vanished:
        vanished = False
        for name in [name for name in segment_names(folder) if name not in done]:
            done.add(name)
            try:
                batches = read_segment(folder, name)
            except FileNotFoundError:
                vanished = True
                continue
            for stored in batches:
                if stored.records.kind in kinds and stored.id not in (seen_whole if stored.whole else seen):
                    seen.add(stored.id)
                    if stored.whole:
                        seen_whole.add(stored.id)
                    yield stored
