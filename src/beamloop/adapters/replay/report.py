"""What became of each replayed frame, read back from what the cluster stored."""

from collections.abc import Iterator

import msgspec
import numpy as np

from beamloop.adapters.files import FrameFile
from beamloop.adapters.winners import Winners, crystals_of
from beamloop.config.cluster import Cluster
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.ledger.counting.rules import are_rechecked, findings_in
from beamloop.model.entries import Mark
from beamloop.model.epochs import SCREENING, Epoch
from beamloop.model.records import Kind
from beamloop.net.access import folder_of
from beamloop.science.cell import cell_parameters
from beamloop.storage.offline import read_folder


class Lattice(msgspec.Struct):
    cell: list[float]  # Angstrom and degrees.
    resolution_a: float
    n_indexed: int


class FrameReport(msgspec.Struct):
    file: str
    event: int  # Its place in the file.
    frame: int
    hit: bool
    n_peaks: int
    crystals: list[Lattice]


def frame_reports(cluster: Cluster, files: list[FrameFile]) -> Iterator[FrameReport]:
    winners, reader, hits, rechecked = Winners(), reader_for(cluster), set[int](), set[int]()
    # There are two edge nodes, so each holds everything.
    for stored in read_folder(
        folder_of(cluster, cluster.nodes("edge")[0].name), (Kind.FRAMES, Kind.OUTCOMES)
    ):
        winners.add(stored.id, stored.records, np.ones(len(stored.records.rows), bool))
        if (records := stored.records).kind == Kind.FRAMES:
            # It follows the cluster's files.
            epoch = Epoch(0, "steady", records.run, 0, None, {}, screening=SCREENING)
            marks = reader.marks(records, epoch, reader.vectors(records, epoch))
            hits.update(records.rows["frame"][marks & Mark.HIT.value != 0].tolist())
            rechecked.update(records.rows["frame"][are_rechecked(findings_in(marks), epoch)].tolist())
    frames, crystals = winners.tables()
    places = ((file, event) for file in files for event in file.events.tolist())
    for (file, event), winner in zip(places, frames, strict=True):
        row = winner["row"]
        lattices = [
            Lattice(
                np.round(cell_parameters(basis.astype(float)), 3).tolist(),
                round(float(limit_a), 3),
                int(count),
            )
            for basis, limit_a, count in crystals_of(winner, crystals)
        ]
        hit = int(row["frame"]) in hits or (int(row["frame"]) in rechecked and bool(lattices))
        yield FrameReport(str(file.path), event, int(row["frame"]), hit, int(row["n_found"]), lattices)
