"""Reads the crystals, peaks and pixels of listed frames from the archive, so that none crosses the link again."""

from collections.abc import Iterator, Sequence
from contextlib import closing

import numpy as np

from beamloop.config.cluster import Node
from beamloop.errors import Corrupt
from beamloop.model.records import BatchId, Kind, Table, outcome_version
from beamloop.net.host import Host
from beamloop.refine.quality.protocol import EpochVersion, Hit
from beamloop.storage.batch import Lot
from beamloop.storage.client import LogClient
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange
from beamloop.storage.streams import of_streams, stream_kind

HITS_A_JOB = 8


class ArchiveReader:
    def __init__(self, host: Host, archives: Sequence[Node]) -> None:
        self._host, self._archives = host, archives
        self._log = LogClient(host, host.random.sample(archives, len(archives)))

    async def crystals(self, epoch: EpochVersion, listed: Table) -> dict[int, bytes]:
        """By frame: the CRYSTALs of the outcome that counts, as far as the archive has it yet."""
        wanted = set(zip(listed["frame"].tolist(), listed["outcome_checksum"].tolist(), strict=True))
        found = {}

        def take(lot: Lot) -> None:
            rows, details = lot.records.rows, lot.records.details
            ends = np.cumsum(rows["n_crystals"], dtype=np.int64)
            own = (outcome_version(rows) == epoch.version) & (rows["n_crystals"] > 0)
            for row, end in zip(rows[own], ends[own].tolist(), strict=True):
                if lot.records.run == epoch.run and (int(row["frame"]), int(row["checksum"])) in wanted:
                    found[int(row["frame"])] = details[end - int(row["n_crystals"]) : end].tobytes()

        with closing(
            RangeReader(self._host, self._host.membership.members.known.read(self._archives))
        ) as log:
            held = await log.locate(
                AskRange(epoch.run, int(listed["frame"][0]), int(listed["frame"][-1]) + 1)
            )
            await log.read({name: of_streams(it, _is_of_outcomes) for name, it in held.items()}, take)
        return found

    async def hits(self, listed: Table, crystals: dict[int, bytes]) -> list[Hit]:
        """For LISTED frames of one batch. Raises `Unreachable` if the archive does not have it yet."""
        batch = BatchId(int(listed["stream"][0]), int(listed["sequence"][0]))
        records = await self._log.fetch(batch, listed["row"].tolist(), pixels=True)
        rows = records.rows
        if rows["frame"].tolist() != listed["frame"].tolist() or records.kind != Kind.FRAMES:
            raise Corrupt(f"Batch {batch} does not hold the frames that the ledger lists.")
        peaks = np.split(records.details, np.cumsum(rows["n_peaks"], dtype=np.int64))
        starts = [0, *np.cumsum(rows["pixel_bytes"], dtype=np.int64).tolist()]
        return [
            Hit(
                frame,
                int(listed["tag"][place]),
                float(rows["photon_ev"][place]),
                peaks[place].tobytes(),
                crystals[frame],
                bytes(records.bulk[starts[place] : starts[place + 1]]),
            )
            for place, frame in enumerate(rows["frame"].tolist())
        ]

    def close(self) -> None:
        self._log.close()


def in_jobs(listed: Table) -> Iterator[Table]:
    """LISTED frames in groups of up to `HITS_A_JOB` that lie in one batch."""
    listed = np.sort(listed, order=["stream", "sequence", "row"])
    cuts = np.flatnonzero((np.diff(listed["stream"]) != 0) | (np.diff(listed["sequence"]) != 0)) + 1
    for batch in np.split(listed, cuts):
        yield from (batch[first : first + HITS_A_JOB] for first in range(0, len(batch), HITS_A_JOB))


def _is_of_outcomes(stream: int) -> bool:
    return stream_kind(stream) == Kind.OUTCOMES
