"""Finds, on the edge nodes, the series that a counter numbered by itself and forgot before any agent had read it.

They lie among the runs that are left out when another counter answers. Only their saved frames tell of them, so each
begins at the lowest of those, or at 0 for a gateway, and its end is never known.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.counter.own_permit import highest_claim
from beamloop.control.agent.counter.run_permits import LEAST_LEFT_OUT, RunPermits
from beamloop.control.agent.readings import HIGHEST_FIRST_FRAME
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.instrument import RUNS_A_BLOCK, Numbering, Series, chosen_run, is_among, is_of_a_stream
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.other_pasts import caught_up_with_archive
from beamloop.control.log.watermarks import COPIES
from beamloop.control.readable import RUN_LIMIT
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.records import FRAME_KINDS, BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.storage.batch import parse_lots
from beamloop.storage.batchset import BatchSet
from beamloop.storage.hedge import abandon
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, AskRange, FetchBatches, Fetched, InRange, Probe
from beamloop.storage.streams import stream_kind

# A node that misses the first limit is taken for dead. Once it has answered, it may take the second for each call.
ANSWER_WITHIN_S, READ_WITHIN_S = 0.3, 5.0
WAIT_S = 0.5  # If a search takes longer, the counter numbers its series meanwhile.
SEARCH_EVERY_S = 1.0
TELL_CLAIMS_EVERY_S = 2.0
_BATCHES_A_WRITER = 4  # In one fetch.

_Place = tuple[int, int]  # A run, and a frame's number.


class ForgottenSeries:
    """Searches the runs that are left out until the map passes them, for the last time just before it does."""

    def __init__(
        self, host: Host, cluster: Cluster, sequencer: Sequencer, permits: RunPermits, control_log: ControlLog
    ) -> None:
        self._host, self._cluster, self._sequencer, self._permits = host, cluster, sequencer, permits
        self._control_log = control_log
        self._searched_for: tuple[str, bool] | None = None  # A counter, and whether it had been armed.
        self._searching: asyncio.Task[dict[int, Series]] | None = None
        self._searched_at = 0.0
        self._must_wait = False  # The map may not go on before the search has ended.
        self._found: dict[int, Series] = {}  # By run.
        self._has_gateways = False  # Only they claim runs.

    def close(self) -> None:
        if self._searching:
            abandon(self._searching)
        self._searching = None

    async def keep_telling_claims(self) -> NoReturn:
        """Brings restarted edge nodes up to date, so that a change of gateway need not wait for the control log."""
        while True:
            await asyncio.sleep(TELL_CLAIMS_EVERY_S)
            if self._has_gateways:
                with suppress(Unreachable):
                    await highest_claim(self._host, self._cluster, self._control_log, ask_all=True)

    async def added_to(
        self, listed: tuple[Series, ...], numbering: Numbering | None, now: float
    ) -> tuple[Series, ...] | None:
        """A reading, with the series that earlier counters have numbered. Call it before `RunPermits.noting`.

        None while the reading must wait for a search, or for a gateway to reserve its runs.
        Raises `Unreachable` if fewer than two edge nodes answer. Nothing could be committed then.
        """
        runs, timeline = self._sequencer.head.runs, self._sequencer.timeline
        first_run = timeline.run + 1
        run_floor, counter = self._permits.run_floor(numbering, now), numbering.counter if numbering else ""
        goes_on = listed and is_among(listed[-1], runs)
        self._has_gateways |= bool(numbering and numbering.knows_rivals) or any(map(is_of_a_stream, runs))
        # A gateway may number without a permit. So may the one before it have done.
        if (
            self._has_gateways
            and counter != self._sequencer.head.counter.name
            and (claimed := await highest_claim(self._host, self._cluster, self._control_log))
        ):
            self._permits.leave_out(run_floor := max(run_floor, claimed + RUNS_A_BLOCK - 1))
        if self._awaits_counter(listed, numbering):
            return None
        if goes_on or first_run > run_floor:
            self.close()
            return listed
        is_armed = any(not it.remembered for it in listed)
        if is_new := self._searched_for != (counter, is_armed):
            self.close()
            if self._permits.goes_by_clocks(numbering):
                run_floor = await highest_saved_run(self._host, self._cluster, run_floor, LEAST_LEFT_OUT)
                self._permits.leave_out(run_floor)
            self._searched_for, self._must_wait = (counter, is_armed), True
        if not self._searching and (self._must_wait or now >= self._searched_at + SEARCH_EVERY_S):
            self._searching = asyncio.create_task(self._search(first_run, run_floor))
            await asyncio.wait([self._searching], timeout=WAIT_S * is_new)
        if (search := self._searching) and search.done():
            self._searching, self._searched_at = None, now
            self._found, self._must_wait = self._found | search.result(), False
        if self._must_wait:
            return None
        # A reading has room for only some of the series that its counter has numbered.
        own_from = min((it.reserved_run for it in listed if it.reserved_run), default=RUN_LIMIT)
        whole = list(listed)
        for run, found in sorted(self._found.items()):
            series = replace(found, first_frame=0) if numbering and numbering.knows_rivals else found
            known = [runs.get(it.id) or it.run or 0 for it in whole]
            if not first_run <= run < own_from:
                continue
            if run not in known:
                whole.insert(max((n + 1 for n, it in enumerate(known) if 0 < it < run), default=0), series)
            elif (noted := whole[known.index(run)]).captured == noted.first_frame:
                whole[known.index(run)] = replace(series, id=noted.id)  # Only its count was forgotten.
        return tuple(whole)

    def _awaits_counter(self, listed: tuple[Series, ...], numbering: Numbering | None) -> bool:
        """Whether it is still open which run a series will get."""
        runs, lacking = self._sequencer.head.runs, [it for it in listed if it.run is None]
        if any(0 < chosen_run(it, runs) < (it.reserved_run or 0) for it in lacking):
            return True  # Either may be assigned first, so the map must pass neither.
        if not (lacking and numbering and numbering.knows_rivals) or is_among(listed[-1], runs):
            return False
        if numbering.next_run:
            if is_used_up := listed[-1].run is None and not listed[-1].reserved_run:
                self._permits.leave_out(numbering.next_run)  # So the next permit gives it a new block.
            return is_used_up
        # The agent itself chooses only where it must, and from a block that is committed.
        must_choose = self._sequencer.timeline.epoch is None or any(is_among(it, runs) for it in lacking)
        return not (must_choose and self._permits.sent_to == numbering.counter)

    async def _first_run_of_own_past(self, first_run: int) -> int:
        """The runs left out at a restart of the whole hutch count only if the archive shows no other past."""
        host, cluster, last_run = self._host, self._cluster, self._sequencer.other_past.last_run
        if (
            first_run <= last_run
            and await highest_saved_run(host, cluster, first_run - 1, last_run + 1 - first_run) >= first_run
            and await caught_up_with_archive(host, cluster, self._control_log)
            and not (await self._control_log.gather(whole=False))[0].set_apart
        ):
            return first_run
        return max(first_run, last_run + 1)

    async def _search(self, first_run: int, last_run: int) -> dict[int, Series]:
        """The series among these runs that have saved frames."""
        spans: dict[int, tuple[int, int]] = {}
        first_run = await self._first_run_of_own_past(first_run)

        async def search(caller: Caller) -> None:
            run = first_run - 1
            while place := await _outermost(caller, (run + 1, 0), (last_run + 1, 0), last=False):
                run, low = place
                _, high = await _outermost(caller, place, (run, HIGHEST_FIRST_FRAME), last=True) or place
                known = spans.get(run, (low, high))
                spans[run] = min(low, known[0]), max(high, known[1])

        await _on_each_edge_node(self._host, self._cluster, search)
        return {
            run: Series(f"forgotten/{run}", low, high + 1, run, may_grow=True)
            for run, (low, high) in spans.items()
            if low < HIGHEST_FIRST_FRAME
        }


async def highest_saved_run(host: Host, cluster: Cluster, run: int, margin: int) -> int:
    """The highest run from `run` on that has saved frames, while each lies within `margin` of the last. Else `run`.

    Raises `Unreachable` if fewer than two edge nodes answer.
    """
    found = [run]

    async def search(caller: Caller) -> None:
        if place := await _outermost(caller, (run + 1, 0), (run + margin + 1, 0), last=True):
            found.append(place[0])

    while True:
        await _on_each_edge_node(host, cluster, search)
        if max(found) == run:
            return run
        run = max(found)


async def _on_each_edge_node(
    host: Host, cluster: Cluster, search: Callable[[Caller], Awaitable[None]]
) -> None:
    async def completes(node: Node) -> bool:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            await caller.exchange(Probe(), timeout_s=ANSWER_WITHIN_S)
            await search(caller)
            return True
        return False

    nodes = host.membership.members.known.read(cluster.nodes("edge"))
    if sum(await asyncio.gather(*map(completes, nodes))) < min(COPIES, len(nodes)):
        raise Unreachable("Two edge nodes must first say which series an earlier counter has numbered.")


async def _outermost(caller: Caller, first: _Place, end: _Place, *, last: bool) -> _Place | None:
    """The first or the `last` frame that this node holds from `first` up to `end`. It reads few batches."""
    found, read = None, BatchSet()
    while True:
        question = AskRange(*first, end_frame=end[1], end_run=end[0])
        unread = (await caller.call(question, InRange, timeout_s=READ_WITHIN_S)).batches - read
        wanted = [
            BatchId(stream, sequence)
            for stream, bounds in unread.bounds.items()
            if stream_kind(stream) in FRAME_KINDS
            for sequence in (range(*bounds[-2:])[::-1] if last else range(*bounds[:2]))[:_BATCHES_A_WRITER]
        ][:MAX_BATCHES_A_FETCH]
        if not wanted:
            return found
        packet = await caller.exchange(FetchBatches(wanted), timeout_s=READ_WITHIN_S)
        expect(packet, Fetched)
        read.update(BatchSet.of(wanted))
        for records in (lot.records for lot in parse_lots(packet.payload) if len(lot.records.rows)):
            frames = records.rows["frame"]
            if first <= (place := (records.run, int(frames.max() if last else frames.min()))) < end:
                found = place
                first, end = ((place[0], place[1] + 1), end) if last else (first, place)
