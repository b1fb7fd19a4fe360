"""Writes the solvent ring and the hits of each slice of an experiment, from its stored rows.

python -m benchmarks.verdicts.ring_by_slice CLUSTER.toml OUT.csv [--experiment NAME]

A ring that follows the jet's drift could take that drift out of verdicts. One real shift can show whether it does.
"""

import argparse
import csv
from collections.abc import AsyncIterator, Sequence
from contextlib import closing
from pathlib import Path

import numpy as np

from beamloop.adapters.parts import Part, ended_epochs, parts_of
from beamloop.adapters.snapshot import open_cluster
from beamloop.deploy.process import run_to_end
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import FRAME_KINDS, ROW, RowFlag
from beamloop.storage.batch import Lot
from beamloop.storage.frame_range import RangeReader

COLUMNS = "epoch", "kind", "run", "first_frame", "frames", "hits", "ring", "monitor"
SLICES_A_PART = 500


async def slices_of(ranges: RangeReader, epochs: Sequence[Epoch], slice_frames: int) -> AsyncIterator[tuple]:
    """The `COLUMNS` of each slice that has frames with beam. `hits` are those stored as hits, before screening."""
    for epoch in epochs:
        for part in parts_of(epoch, SLICES_A_PART * slice_frames):
            rows = await _rows_of(ranges, part)
            rows = rows[~(rows["monitor"] <= 0)]
            numbers, starts = np.unique((rows["frame"] - part.first_frame) // slice_frames, return_index=True)
            for number, own in zip(numbers.tolist(), np.split(rows, starts[1:]), strict=False):
                hits = np.count_nonzero(own["flags"] & RowFlag.HIT.value)
                first_frame = part.first_frame + number * slice_frames
                means = (round(float(own[name].mean()), 5) for name in ("solvent", "monitor"))
                yield epoch.number, epoch.kind, epoch.run, first_frame, len(own), hits, *means


async def _rows_of(ranges: RangeReader, part: Part) -> np.ndarray:
    """One for each stored frame, in order."""
    found = [np.zeros(0, ROW)]

    def take(lot: Lot) -> None:
        if lot.records.kind in FRAME_KINDS and lot.records.run == part.epoch.run:
            rows = lot.records.rows
            found.append(rows[(part.first_frame <= rows["frame"]) & (rows["frame"] < part.end_frame)])

    await ranges.read(await ranges.locate(part.request), take)
    rows = np.concatenate(found)
    return rows[np.unique(rows["frame"], return_index=True)[1]]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.ring_by_slice")
    parser.add_argument("cluster", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--experiment")
    options = parser.parse_args()

    async def write() -> None:
        async with open_cluster(options.cluster, "audit", options.experiment) as snapshot:
            epochs, grid = (
                ended_epochs(snapshot.map, snapshot.results),
                Grid.at(snapshot.cluster.detector.rate_hz),
            )
            with (
                closing(RangeReader(snapshot.host, snapshot.holders, patient=True)) as ranges,
                options.out.open("w", newline="") as file,
            ):
                (table := csv.writer(file)).writerow(COLUMNS)
                async for row in slices_of(ranges, epochs, grid.slice_frames):
                    table.writerow(row)

    run_to_end("audit", write)


if __name__ == "__main__":
    main()
