"""Finds, on the edge nodes, the series that a counter numbered by itself and forgot before any agent had read it.

They lie among the runs that are left out when another counter answers. Only their saved frames tell of them, so each
begins at the lowest of those, and its end is never known.
"""

import asyncio
from contextlib import closing, suppress

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.counter.run_permits import LEAST_LEFT_OUT, RunPermits
from beamloop.control.agent.readings import HIGHEST_FIRST_FRAME
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.instrument import Numbering, Series, twin_of
from beamloop.control.log.watermarks import COPIES
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.records import FRAME_KINDS, BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.storage.batch import parse_lots
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, AskRange, FetchBatches, Fetched, InRange
from beamloop.storage.streams import stream_kind

# The next series waits for the search, and its frames lie in the sender's buffer meanwhile.
ANSWER_WITHIN_S, SEARCH_WITHIN_S = 0.3, 2.0
_BATCHES_A_WRITER = 4  # In one fetch.

_Place = tuple[int, int]  # A run, and a frame's number.


class ForgottenSeries:
    """Searches once for each counter and tenure, when the map is about to pass the runs that are left out."""

    def __init__(self, host: Host, cluster: Cluster, sequencer: Sequencer, permits: RunPermits) -> None:
        self._host, self._cluster, self._sequencer, self._permits = host, cluster, sequencer, permits
        self._searched_for: str | None = None
        self._found: dict[int, Series] = {}  # By run.

    async def added_to(
        self, listed: tuple[Series, ...], numbering: Numbering | None, now: float
    ) -> tuple[Series, ...]:
        """A reading, with the series that earlier counters have numbered. Call it before `RunPermits.noting`.

        Raises `Unreachable` if fewer than two edge nodes answer. Nothing could be committed then.
        """
        runs, timeline = self._sequencer.head.runs, self._sequencer.timeline
        # Lower runs may be of a past that the hutch has forgotten, which stays apart.
        first_run = max(timeline.run, self._sequencer.other_past.last_run) + 1
        run_floor, counter = self._permits.run_floor(numbering, now), numbering.counter if numbering else ""
        goes_on = listed and (listed[-1].id in runs or twin_of(listed[-1], runs))
        if goes_on or first_run > run_floor:
            return listed
        if self._searched_for != counter:
            margin = LEAST_LEFT_OUT * self._permits.goes_by_clocks(numbering)
            self._found, self._searched_for = await self._search(first_run, run_floor, margin), counter
            self._permits.leave_out(max(self._found, default=0))
        whole = list(listed)
        for run, series in sorted(self._found.items()):
            known = [runs.get(it.id) or it.run or 0 for it in whole]
            if run >= first_run and run not in known:
                whole.insert(max((n + 1 for n, it in enumerate(known) if 0 < it < run), default=0), series)
        return tuple(whole)

    async def _search(self, first_run: int, last_run: int, margin: int) -> dict[int, Series]:
        """The series with saved frames up to `last_run`, and beyond while each lies within `margin` of the last."""
        nodes = self._host.membership.members.known.read(self._cluster.nodes("edge"))
        spans: dict[int, tuple[int, int]] = {}
        answered: set[str] = set()

        async def search(node: Node) -> None:
            with closing(Caller(self._host, node.address)) as caller, suppress(BeamloopError):
                place = await _outermost(caller, (first_run, 0), (last_run + 1, 0), last=False)
                answered.add(node.name)
                while place:
                    run, low = place
                    _, high = await _outermost(caller, place, (run, HIGHEST_FIRST_FRAME), last=True) or place
                    known = spans.get(run, (low, high))
                    spans[run] = min(low, known[0]), max(high, known[1])
                    end = max(last_run, run + margin) + 1, 0
                    place = await _outermost(caller, (run + 1, 0), end, last=False)

        with suppress(TimeoutError):
            async with asyncio.timeout(SEARCH_WITHIN_S):
                await asyncio.gather(*map(search, nodes))
        if len(answered) < min(COPIES, len(nodes)):
            raise Unreachable("Two edge nodes must first say which series an earlier counter has numbered.")
        return {
            run: Series(f"forgotten/{run}", low, high + 1, run, may_grow=True)
            for run, (low, high) in spans.items()
            if low < HIGHEST_FIRST_FRAME
        }


async def _outermost(caller: Caller, first: _Place, end: _Place, *, last: bool) -> _Place | None:
    """The first or the `last` frame that this node holds from `first` up to `end`. It reads few batches."""
    found, read = None, BatchSet()
    while True:
        question = AskRange(*first, end_frame=end[1], end_run=end[0])
        unread = (await caller.call(question, InRange, timeout_s=ANSWER_WITHIN_S)).batches - read
        wanted = [
            BatchId(stream, sequence)
            for stream, bounds in unread.bounds.items()
            if stream_kind(stream) in FRAME_KINDS
            for sequence in (range(*bounds[-2:])[::-1] if last else range(*bounds[:2]))[:_BATCHES_A_WRITER]
        ][:MAX_BATCHES_A_FETCH]
        if not wanted:
            return found
        packet = await caller.exchange(FetchBatches(wanted), timeout_s=ANSWER_WITHIN_S)
        expect(packet, Fetched)
        read.update(BatchSet.of(wanted))
        for records in (lot.records for lot in parse_lots(packet.payload) if len(lot.records.rows)):
            frames = records.rows["frame"]
            if first <= (place := (records.run, int(frames.max() if last else frames.min()))) < end:
                found = place
                first, end = ((place[0], place[1] + 1), end) if last else (first, place)
