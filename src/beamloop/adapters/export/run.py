"""A whole export. It ends in an error unless the files hold every hit that the published results count.

Any number of exports may run into one folder. Each takes the next part that nobody has taken, and at the end waits for
the parts of the others, or takes over those whose process has died.
"""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple

import msgspec

from beamloop.adapters.export import receipts
from beamloop.adapters.export.folder import locked, put, whole_file
from beamloop.adapters.export.helpers import open_helpers
from beamloop.adapters.export.ownership import claim_folder
from beamloop.adapters.export.part_export import PartExporter
from beamloop.adapters.export.receipts import Receipt
from beamloop.adapters.export.source import Source
from beamloop.adapters.export.tables import write_csv, write_report, write_tags_csv
from beamloop.adapters.export.transitions import geometry_known
from beamloop.adapters.parts import Part, ended_epochs, parts_of
from beamloop.adapters.snapshot import open_cluster
from beamloop.errors import BeamloopError, InputError, require
from beamloop.model.epochs import Epoch
from beamloop.model.results import Result

PART_FRAMES = 1_000_000
_WAIT_S = 0.1


class Exported(NamedTuple):
    """The hits that the folder holds, by epoch."""

    steady: dict[int, int]
    transitions: dict[int, int]  # Only those with hits.
    left_out: list[
        int
    ]  # Transitions with hits but without one geometry, of which only pixels can be written.
    by_others: int  # So many of them were written by an earlier export, or by one that ran beside this.


async def export(
    cluster_file: Path,
    folder: Path,
    numbers: Sequence[int],
    run: int | None,
    pixels: bool,
    progress: Callable[[str], None],
    experiment: str | None = None,
) -> Exported:
    """Write the epochs with these `numbers`, or those of `run`, or all."""
    if pixels:
        for module in "h5py", "isal":
            require(module, "files")
    progress("Reading the epochs")
    async with open_cluster(cluster_file, "export", experiment) as snapshot:
        with ExitStack() as stack:
            source = stack.enter_context(closing(Source(snapshot)))
            listed = _chosen(ended_epochs(source.map, source.results), numbers, run)
            wanted = [
                it for it in listed if pixels or geometry_known(it, source.map, source.cluster.instrument)
            ]
            try:
                claim_folder(folder, snapshot.host.membership.experiment)
                exporter = PartExporter(source, folder, pixels, stack.enter_context(open_helpers()), progress)
                _write_tables(source, listed, folder)
                done = await _export_epochs(source, exporter, wanted, progress)
            except OSError as error:
                if isinstance(error, BeamloopError):
                    raise
                raise InputError(
                    f"Cannot write into {folder}: {error.strerror or error}. Check the disk."
                ) from None
    short = [lack for number, its in done.items() for lack in _lacks(number, its, source.results.get(number))]
    if short := short + exporter.setups.lacking:
        raise BeamloopError(
            f"The files in {folder} lack what no node could give: {'; '.join(short)}. "
            "Bring back the edge and archive nodes that `beamloop status` calls silent, and export again. "
            "If none is silent, they are lost: see the epoch's `lost` warning."
        )
    written = {number: sum(receipt.written for receipt in its) for number, its in done.items()}
    with_hits = {result.epoch for result in source.results.values() if result.edge.hits}
    return Exported(
        {it.number: written[it.number] for it in wanted if it.kind == "steady"},
        {it.number: written[it.number] for it in wanted if it.kind == "transition" and written[it.number]},
        [it.number for it in listed if it.number not in written and it.number in with_hits],
        max(sum(written.values()) - exporter.written_here, 0),
    )


async def _export_epochs(
    source: Source, exporter: PartExporter, epochs: list[Epoch], progress: Callable[[str], None]
) -> dict[int, list[Receipt]]:
    async def export_parts(parts: list[Part], *, look_again: bool = False) -> dict[int, list[Receipt]]:
        done: dict[int, list[Receipt]] = {part.epoch.number: [] for part in parts}
        await source.ask_all_nodes()
        while parts:
            taken = []
            for part in parts:
                if receipt := await exporter.export(part, look_again=look_again):
                    done[part.epoch.number].append(receipt)
                else:
                    taken.append(part)
            if parts := taken:
                progress(f"Waiting for other exports, which are writing {len(parts)} parts")
                await asyncio.sleep(_WAIT_S)
        return done

    parts = [part for epoch in epochs for part in parts_of(epoch, PART_FRAMES)]
    done = await export_parts(parts)
    # Only whole epochs have published counts, so any part of a short one may be at fault.
    short = {number for number, its in done.items() if any(_lacks(number, its, source.results.get(number)))}
    if short:
        done |= await export_parts([part for part in parts if part.epoch.number in short], look_again=True)
    for part in parts:
        if part.number == 0 and any(receipt.found for receipt in done[part.epoch.number]):
            await exporter.setups.write(exporter.subject_of(part))
    return done


def _lacks(number: int, its: list[Receipt], result: Result | None) -> Iterator[str]:
    written, indexed = sum(it.written for it in its), sum(it.indexed for it in its)
    if written < (expected := max(sum(it.found for it in its), result.edge.hits if result else 0)):
        yield f"epoch {number} has {written:,} of {expected:,}"
    if result and indexed < result.remote.indexed:
        yield f"epoch {number} has the lattices of {indexed:,} of {result.remote.indexed:,}"


def _write_tables(source: Source, epochs: list[Epoch], folder: Path) -> None:
    """They cover these epochs, and all that were ever exported into the folder."""
    listing = folder / receipts.FOLDER / "epochs.json"
    with locked(listing.with_suffix(".lock"), wait=True):
        numbers = {epoch.number for epoch in epochs}
        if listing.exists():
            numbers |= msgspec.json.decode(listing.read_bytes(), type=set[int])
        elif (folder / "epochs.csv").exists():  # An earlier release kept no list, so no epoch is left out.
            numbers |= source.results.keys()
        put(listing, msgspec.json.encode(sorted(numbers)))
        results = [source.results[number] for number in sorted(numbers & source.results.keys())]
        for name, write in (("epochs.csv", write_csv), ("report.html", write_report)):
            with whole_file(folder / name) as path:
                write(results, source.cluster.detector.rate_hz, path)
        if any(result.tags for result in results):
            with whole_file(folder / "tags.csv") as path:
                write_tags_csv(results, path)


def _chosen(epochs: list[Epoch], numbers: Sequence[int], run: int | None) -> list[Epoch]:
    if not epochs:
        raise InputError("This cluster has taken no frames yet, so there is nothing to export.")
    for number in numbers:
        if not 0 <= number < len(epochs):
            raise InputError(f"There is no epoch {number}. The newest is {len(epochs) - 1}.")
    chosen = [e for e in epochs if (not numbers or e.number in numbers) and run in (None, e.run)]
    if not chosen:
        raise InputError(
            f"Run {run} has no such epochs. The runs go from {epochs[0].run} to {epochs[-1].run}."
        )
    return chosen
