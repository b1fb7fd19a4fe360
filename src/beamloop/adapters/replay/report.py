"""What became of each replayed frame, read back from what the cluster stored."""

from collections.abc import Iterator

import msgspec
import numpy as np

from beamloop.adapters.files import FrameFile
from beamloop.config.cluster import Cluster
from beamloop.model.records import Kind, RowFlag, outcome_rank, row_rank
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
    rows: dict[int, tuple[int, bool, int]] = {}
    lattices: dict[int, tuple[int, list[Lattice]]] = {}
    # There are two edge nodes, so each holds everything.
    for stored in read_folder(
        folder_of(cluster, cluster.nodes("edge")[0].name), (Kind.FRAMES, Kind.OUTCOMES)
    ):
        records = stored.records
        if records.kind == Kind.FRAMES:
            for row, rank in zip(records.rows, row_rank(records.rows).tolist(), strict=True):
                entry = rank, bool(row["flags"] & RowFlag.HIT.value), int(row["n_found"])
                rows[int(row["frame"])] = min(entry, rows.get(int(row["frame"]), entry))
            continue
        crystals = np.split(records.details, np.cumsum(records.rows["n_crystals"], dtype=int))
        for frame, rank, own in zip(
            records.rows["frame"].tolist(), outcome_rank(records.rows).tolist(), crystals, strict=False
        ):
            if frame not in lattices or rank < lattices[frame][0]:
                lattices[frame] = (
                    rank,
                    [
                        Lattice(
                            [round(float(x), 3) for x in cell_parameters(basis)],
                            round(float(limit), 3),
                            int(count),
                        )
                        for basis, limit, count in own
                    ],
                )
    places = ((file, event) for file in files for event in range(len(file)))
    for frame, (file, event) in enumerate(places):
        yield FrameReport(str(file.path), event, frame, *rows[frame][1:], lattices.get(frame, (0, []))[1])
