"""Saves a result in the two-copy log before it is shown as final, and finds it after the control store is lost.

A ledger that reads a long history can call an epoch final only once it has read all of it, and publishes long before.
A short history is read before anything is published, so its results need no saving.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import islice
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.errors import Unreachable
from beamloop.ledger.floor import Floor
from beamloop.ledger.pledge import own_records, read_own
from beamloop.ledger.reports import Reports
from beamloop.ledger.saved_results import fits
from beamloop.ledger.tally import Changes
from beamloop.model.results import Result
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

SAVE_EVERY_S = (
    0.25  # Unless a record is full. Restoring the control store reads every record, so they are few.
)
RESULTS_A_RECORD = 20


class _Record(msgspec.Struct, frozen=True, tag="final-1"):
    results: list[Result]
    counted: BatchSet  # They rest on no other batch.


class FinalResults:
    def __init__(self, reports: Reports, edge_log: LogClient, least_batches: int) -> None:
        self._reports, self._edge_log, self._least_batches = reports, edge_log, least_batches
        self._saved: dict[int, tuple[int, ...]] = {}  # By epoch, the rank of its saved result.
        self._due: dict[int, Result] = {}
        self._asked = asyncio.Event()

    def may_show(self, new: Result, old: Result | None) -> bool:
        """`old` is published. If `new` may not be yet, `run` saves it."""
        known = self._saved.get(new.epoch), old and _rank(old)
        if new.state != "final" or _rank(new) in known or len(self._reports.counted()) < self._least_batches:
            return True
        self._due[new.epoch] = new
        self._asked.set()
        return False

    async def run(self, on_saved: Callable[[Changes], None]) -> NoReturn:
        while True:
            while not self._due:
                self._asked.clear()
                await self._asked.wait()
            results = list(islice(self._due.values(), RESULTS_A_RECORD))
            with suppress(Unreachable):
                await self._edge_log.save(own_records(_Record(results, self._reports.counted())))
                for result in results:
                    self._saved[result.epoch] = _rank(result)
                    del self._due[result.epoch]
                on_saved({result.epoch: [] for result in results})
                if len(self._due) >= RESULTS_A_RECORD:
                    continue
            await asyncio.sleep(SAVE_EVERY_S)


async def recall(host: Host, nodes: Iterable[Node], held: BatchSet, known: EpochMap, floor: Floor) -> None:
    """Only those that rest on these batches and this map. Others are of another past, or of lost frames."""
    async for records in read_own(host, nodes):
        with suppress(msgspec.DecodeError):
            record = msgspec.msgpack.decode(records.rows.tobytes(), type=_Record)
            for result in record.results:
                old = floor.result(result.epoch)
                is_news = old is None or _rank(old) < _rank(result)
                if is_news and _is_of_a_closed_epoch(result, known) and record.counted <= held:
                    floor.raise_result(replace(result, version=floor.version + 1))


def _is_of_a_closed_epoch(result: Result, known: EpochMap) -> bool:
    if not fits(result, known):
        return False
    epoch = known.epochs[result.epoch]
    same_end = epoch.open_ended or result.end_frame == epoch.end_frame
    return same_end and result.indexing.version == epoch.indexing.version


def _rank(result: Result) -> tuple[int, ...]:
    """Of two results of one epoch, the later has the higher."""
    counts = result.edge.coverage.included, result.edge.hits, result.remote.hits_refined
    return result.indexing.version, *counts, result.state == "final"
