"""Reading from the archive: a broker finds listed frames and their crystals, and workers read their pixels."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.errors import Corrupt, Refused
from beamloop.model.records import BatchId, Kind, Records, Table, outcome_version
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.refine.quality.protocol import CALL_TIMEOUT_S, EpochVersion, Hit, StoredHits
from beamloop.storage.batch import Lot, parse_all
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.hedge import first_success
from beamloop.storage.hits import FetchHits
from beamloop.storage.protocol import AskRange, Fetched
from beamloop.storage.streams import of_streams, stream_kind

HITS_A_JOB = 16
HEDGE_AFTER_S = 1.0
FIND_TIMEOUT_S = 10.0


class ArchiveIndex:
    """Finds stored hits in the archive. It asks only the archive nodes that answered the last `probe`."""

    def __init__(self, host: Host, archives: Sequence[Node]) -> None:
        self._host, self._archives = host, archives
        self._silent: set[str] = set()

    def _nodes(self) -> list[Node]:
        return self._host.membership.members.known.read(self._archives)

    async def probe(self) -> None:
        with closing(RangeReader(self._host, self._nodes())) as log:
            await log.probe()
            self._silent = log.silent

    async def find(self, epoch: EpochVersion, listed: Table) -> list[StoredHits]:
        """The LISTED frames whose batch and whose outcome the archive has yet, `HITS_A_JOB` at most in each."""
        wanted = set(zip(listed["frame"].tolist(), listed["outcome_checksum"].tolist(), strict=True))
        crystals: dict[int, bytes] = {}

        def take(lot: Lot) -> None:
            rows, details = lot.records.rows, lot.records.details
            sizes = rows["n_crystals"].astype(np.int64) * details.itemsize
            own = (outcome_version(rows) == epoch.version) & (sizes > 0) & (lot.records.run == epoch.run)
            columns, every = (rows["frame"], rows["checksum"], sizes, np.cumsum(sizes)), details.tobytes()
            for frame, checksum, size, end in zip(*(it[own].tolist() for it in columns), strict=True):
                if (frame, checksum) in wanted:
                    crystals[frame] = every[end - size : end]

        nodes, held = [node for node in self._nodes() if node.name not in self._silent], {}
        frames = AskRange(epoch.run, int(listed["frame"][0]), int(listed["frame"][-1]) + 1)
        with closing(RangeReader(self._host, nodes, partial=True)) as log, suppress(TimeoutError):
            async with asyncio.timeout(FIND_TIMEOUT_S):
                held = await log.locate(frames)
                await log.read({name: of_streams(it, _is_of_outcomes) for name, it in held.items()}, take)
        holdings = [(node.address, held[node.name]) for node in nodes if node.name in held]
        found: list[StoredHits] = []
        for stream, sequence, row, frame, tag in sorted(
            listed[["stream", "sequence", "row", "frame", "tag"]].tolist()
        ):
            if frame not in crystals:
                continue
            batch = BatchId(stream, sequence)
            if not found or found[-1].batch != batch or len(found[-1].rows) == HITS_A_JOB:
                found.append(StoredHits(batch, [at for at, it in holdings if batch in it], [], [], [], []))
            found[-1].rows.append(row)
            found[-1].frames.append(frame)
            found[-1].tags.append(tag)
            found[-1].crystals.append(crystals[frame])
        ticket = self._host.membership.ticket
        return [replace(it, ticket=ticket(it.batch, it.rows)) for it in found if it.holders]


def _is_of_outcomes(stream: int) -> bool:
    return stream_kind(stream) == Kind.OUTCOMES


def in_jobs(found: list[StoredHits]) -> Iterator[list[StoredHits]]:
    """Groups of up to `HITS_A_JOB` hits."""
    first = size = 0
    for place, stored in enumerate(found):
        if (size := size + len(stored.rows)) > HITS_A_JOB:
            yield found[first:place]
            first, size = place, len(stored.rows)
    if found:
        yield found[first:]


class PixelReader:
    """A worker's connections to archive nodes."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._callers: dict[str, Caller] = {}

    async def hits(self, stored: StoredHits) -> list[Hit]:
        """Raises `Unreachable` if no holder gives them intact."""

        async def fetch_from(address: str) -> Records:
            if address not in self._callers:
                self._callers[address] = Caller(self._host, address)
            request = FetchHits(stored.batch, stored.rows, stored.ticket)
            expect(
                packet := await self._callers[address].exchange(request, timeout_s=CALL_TIMEOUT_S), Fetched
            )
            for batch in parse_all(packet.payload):
                if (
                    not batch.pixels_intact()
                    or (records := batch.records()).rows["frame"].tolist() != stored.frames
                ):
                    raise Corrupt("its copy is damaged, or holds other frames than the ledger lists")
                return records
            raise Refused("it has no readable copy with pixels")

        holders = self._host.random.sample(stored.holders, len(stored.holders))
        _, records = await first_success(holders, fetch_from, HEDGE_AFTER_S, "No archive node gave pixels")
        rows, hits, peak, byte = records.rows, [], 0, 0
        columns = (rows[name].tolist() for name in ("photon_ev", "n_peaks", "pixel_bytes"))
        for frame, tag, crystals, photon_ev, peaks, size in zip(
            stored.frames, stored.tags, stored.crystals, *columns, strict=True
        ):
            own, pixels = records.details[peak : peak + peaks], records.bulk[byte : byte + size]
            hits.append(Hit(frame, tag, photon_ev, own.tobytes(), crystals, bytes(pixels)))
            peak, byte = peak + peaks, byte + size
        return hits

    def close(self) -> None:
        for caller in self._callers.values():
            caller.close()
