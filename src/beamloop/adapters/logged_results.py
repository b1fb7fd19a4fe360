"""For a tool: the results of old epochs, which have left the control store for the two-copy log."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.ledger.counting.expiry_record import read_own
from beamloop.ledger.publishing.published import decode_result
from beamloop.ledger.publishing.published_high_water import furthest
from beamloop.ledger.publishing.result_log import ResultRecord, fits
from beamloop.model.results import Result
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import Incomplete


class LoggedResults:
    """It reads each record once, however often it is asked."""

    def __init__(self) -> None:
        self.silent = frozenset[str]()  # Edge nodes that may hold later results than were last given.
        self._read = BatchSet()
        self._by_epoch = defaultdict[int, list[bytes]](list)

    async def added_to(
        self, stored: Mapping[int, Result], known: EpochMap, host: Host, edges: Sequence[Node]
    ) -> dict[int, Result]:
        """The store's results, which must have been read before this call, with those that it no longer has."""
        if not (absent := set(range(max(stored, default=0))).difference(stored)):
            return dict(sorted(stored.items()))
        try:
            async for records in read_own(host, edges, self._read):
                if record := ResultRecord.read(records):
                    for value in map(bytes, record.results):
                        if (number := decode_result(value).epoch) not in (record.uncommitted or ()):
                            self._by_epoch[number].append(value)
        except Incomplete as error:
            self.silent = error.silent
        else:
            self.silent = frozenset()
        results = dict(stored)
        for number in absent:
            if ours := [value for value in self._by_epoch[number] if fits(decode_result(value), known)]:
                results[number] = decode_result(furthest(ours))
        return dict(sorted(results.items()))
