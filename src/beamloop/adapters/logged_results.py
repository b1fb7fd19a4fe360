"""For a tool: the results of old epochs, which have left the control store for the two-copy log."""

from collections.abc import Iterable, Mapping

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.ledger.counting.expiry_record import read_own
from beamloop.ledger.publishing.old_results import entries_in, fits
from beamloop.ledger.publishing.published import RESULTS_PREFIX, decode_result
from beamloop.model.results import Result
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet


class LoggedResults:
    """It reads each record once, however often it is asked."""

    def __init__(self) -> None:
        self._read = BatchSet()
        self._results: list[Result] = []

    async def added_to(
        self, stored: Mapping[int, Result], known: EpochMap, host: Host, edges: Iterable[Node]
    ) -> dict[int, Result]:
        """The store's results, which must have been read before this call, with those that it no longer has."""
        if len(stored) <= max(stored, default=-1):
            async for records in read_own(host, edges, self._read):
                for entries in entries_in(records):
                    self._results += (
                        decode_result(entries[key]) for key in entries if key.startswith(RESULTS_PREFIX)
                    )
        results = dict(stored)
        for result in self._results:
            if fits(result, known) and result.version >= results.get(result.epoch, result).version:
                results[result.epoch] = result
        return dict(sorted(results.items()))
