"""A copy of the published results in the two-copy log, for a ledger that has lost its disk along with the store.

With it, a lost store is only one that has stepped back, and the first result need not wait for the whole history.
Each tenure saves one chain of pieces: all results at first, and then those that have changed.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import count, takewhile
from typing import NoReturn

import msgspec

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.control.store import Writes
from beamloop.errors import Unreachable
from beamloop.ledger.counting.expiry_record import own_records, read_own
from beamloop.ledger.publishing.old_results import Entries, fits
from beamloop.ledger.publishing.published import RESULTS_PREFIX, decode_result
from beamloop.ledger.publishing.published_high_water import PROGRESS_KEY, progress_in
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.records import Kind
from beamloop.model.results import Result
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

PIECE_BYTES = 256 << 10
RETRY_S = 1.0


class _Piece(msgspec.Struct, frozen=True, tag="results-1"):
    chain: int
    number: int
    entries: Entries  # With a progress, the chain so far holds all that the store did after one commit.


class ResultSaver:
    """For one tenure. A history of under `least_batches` is read in no time, and needs no copy."""

    def __init__(
        self, host: Host, edge_log: LogClient, every_s: float, least_batches: int, uncopied_s: float
    ) -> None:
        self._host, self._edge_log = host, edge_log
        self._every_s, self._least_batches = every_s, least_batches
        self._copied_at = host.now() - uncopied_s
        self._due_at = self._copied_at + every_s
        self._counted = BatchSet()  # The frames and outcomes behind the latest copy.
        self._copies = asyncio.Queue[Entries](1)

    @property
    def uncopied_s(self) -> float:
        return self._host.now() - self._copied_at

    def note_commit(self, values: Mapping[str, bytes], writes: Writes) -> None:
        """After these writes, the store holds these results and windows."""
        if self._host.now() < self._due_at or self._copies.full():
            return
        progress = {PROGRESS_KEY: writes[PROGRESS_KEY] or b""}
        if (stored := progress_in(progress)) and stored.shown:
            self._due_at = self._host.now() + self._every_s
            counted = stored.counted - of_kind(stored.counted, Kind.CONTROL_LOG)
            if len(stored.counted) >= self._least_batches and counted != self._counted:
                self._counted = counted
                self._copies.put_nowait({**values, **progress})

    async def run(self) -> NoReturn:
        saved: Entries = {}
        chain, numbers = self._host.random.getrandbits(62), count()
        while True:
            copy = await self._copies.get()
            for entries in in_pieces({key: it for key, it in copy.items() if saved.get(key) != it}):
                await self._save(_Piece(chain, next(numbers), entries))
            saved, self._copied_at = copy, self._host.now()

    async def _save(self, piece: _Piece) -> None:
        while True:
            with suppress(Unreachable):
                await self._edge_log.save(own_records(piece))
                return
            await asyncio.sleep(RETRY_S)


def in_pieces(entries: Entries) -> Iterator[Entries]:
    piece: Entries = {}
    size_bytes = 0
    for key, value in entries.items():
        if size_bytes >= PIECE_BYTES:
            yield piece
            piece, size_bytes = {}, 0
        piece[key], size_bytes = value, size_bytes + len(value)
    yield piece


async def recall(host: Host, nodes: Iterable[Node], held: BatchSet, known: EpochMap) -> Entries:
    """The fullest copy that rests only on these batches and this map, if there is one.

    After a recovery from the archive, a copy may tell of frames and epochs that are gone. One from before a
    reindexing had ended would show the old figures again.
    """
    chains = defaultdict[int, dict[int, Entries]](dict)
    async for records in read_own(host, nodes):
        with suppress(msgspec.DecodeError):
            piece = msgspec.msgpack.decode(records.rows.tobytes(), type=_Piece)
            chains[piece.chain][piece.number] = piece.entries
    best: Entries = {}
    most = 0
    for copy in map(_joined, chains.values()):
        progress = progress_in(copy)
        if progress and len(progress.counted) > most and progress.counted <= held and _fits(copy, known):
            best, most = copy, len(progress.counted)
    return best


def _joined(pieces: Mapping[int, Entries]) -> Entries:
    """Up to the last progress before any gap."""
    whole = [pieces[number] for number in takewhile(pieces.__contains__, count())]
    while whole and PROGRESS_KEY not in whole[-1]:
        whole.pop()
    return {key: value for entries in whole for key, value in entries.items()}


def _fits(copy: Entries, known: EpochMap) -> bool:
    return all(
        fits(it, known) and it.indexing.version == known.epochs[it.epoch].indexing.version
        for it in results_in(copy)
    )


def results_in(entries: Entries) -> list[Result]:
    return [decode_result(value) for key, value in entries.items() if key.startswith(RESULTS_PREFIX)]
