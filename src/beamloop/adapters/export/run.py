"""A whole export. It ends in an error unless the files hold every hit that the published results count."""

from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, closing
from pathlib import Path
from typing import NamedTuple

import numpy as np

from beamloop.adapters.export.epoch_files import subject_of, whole_file, write_epoch
from beamloop.adapters.export.helpers import helpers_for
from beamloop.adapters.export.ownership import claim_folder
from beamloop.adapters.export.setups import SetupWriter
from beamloop.adapters.export.source import Source, work_bytes
from beamloop.adapters.export.tables import write_csv, write_report
from beamloop.adapters.export.transitions import geometry_known
from beamloop.adapters.snapshot import open_cluster
from beamloop.errors import BeamloopError, InputError, require
from beamloop.model.epochs import Epoch


class Exported(NamedTuple):
    """The hits that were written, by epoch."""

    steady: dict[int, int]
    transitions: dict[int, int]  # Only those with hits.
    left_out: list[
        int
    ]  # Transitions with hits but without one geometry, of which only pixels can be written.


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
    async with open_cluster(cluster_file, "export", experiment) as snapshot, AsyncExitStack() as stack:
        source = stack.enter_context(closing(Source(snapshot)))
        listed = _chosen(source, numbers, run)
        wanted = [it for it in listed if pixels or geometry_known(it, source.map, source.cluster.instrument)]
        setups = SetupWriter(source, folder)
        results = [source.results[epoch.number] for epoch in listed if epoch.number in source.results]
        try:
            claim_folder(folder, snapshot.host.membership.experiment)
            for name, write in (("epochs.csv", write_csv), ("report.html", write_report)):
                with whole_file(folder / name) as path:
                    write(results, source.cluster.detector.rate_hz, path)
            progress("Finding the hits")
            await source.find_hits(wanted)
            written = await _write_epochs(source, wanted, folder, pixels, setups, progress)
        except OSError as error:
            if isinstance(error, BeamloopError):
                raise
            raise InputError(
                f"Cannot write into {folder}: {error.strerror or error}. Check the disk."
            ) from None
    counted = {result.epoch: result.edge.hits for result in results}
    expected = {e.number: max(counted.get(e.number, 0), len(source.winners(e))) for e in wanted}
    short = [
        f"epoch {n} has {written[n]:,} of {count:,}" for n, count in expected.items() if written[n] < count
    ]
    short += setups.lacking
    for epoch in wanted:
        found, result = (
            np.count_nonzero(source.winners(epoch)["n_crystals"]),
            source.results.get(epoch.number),
        )
        if result and found < result.remote.indexed:
            short.append(f"epoch {epoch.number} has the lattices of {found:,} of {result.remote.indexed:,}")
    if short:
        raise BeamloopError(
            f"The files in {folder} lack what no node could give: {'; '.join(short)}. "
            "Bring back the edge and archive nodes that `beamloop status` calls silent, and export again. "
            "If none is silent, they are lost: see the epoch's `lost` warning."
        )
    return Exported(
        {it.number: written[it.number] for it in wanted if it.kind == "steady"},
        {it.number: written[it.number] for it in wanted if it.kind == "transition" and written[it.number]},
        [it.number for it in listed if it.number not in written and counted.get(it.number)],
    )


async def _write_epochs(
    source: Source,
    epochs: list[Epoch],
    folder: Path,
    pixels: bool,
    setups: SetupWriter,
    progress: Callable[[str], None],
) -> dict[int, int]:
    written = dict.fromkeys((epoch.number for epoch in epochs), 0)
    with helpers_for(
        sum(int(work_bytes(source.winners(it)["row"], pixels).sum()) for it in epochs)
    ) as helpers:
        for epoch in epochs:

            def say(count: int, epoch: Epoch = epoch) -> None:
                progress(f"Epoch {epoch.number}: {count:,} of {len(source.winners(epoch)):,} hits")

            if len(source.winners(epoch)):
                subject = subject_of(source, epoch, pixels)
                written[epoch.number] = await write_epoch(source, subject, folder, helpers, say)
                await setups.write(subject)
    return written


def _chosen(source: Source, numbers: Sequence[int], run: int | None) -> list[Epoch]:
    epochs = source.map.epochs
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
