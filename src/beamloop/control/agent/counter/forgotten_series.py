"""Finds, on the edge nodes, the series that a counter assigned a run and forgot before any agent had read it.

Only their saved frames tell of them, so each begins at the lowest of those, or for a gateway where the register says.
Its end is never known.

The runs that the map is about to pass are searched first. Frames can be saved at any time, so those that it has passed
are searched again and again, and what turns up there gets an epoch *out of turn*. So is the rest of the current run, if
the counter has forgotten that one. Frames under a run that the register never gave out are strays.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import closing, suppress
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import OUT_OF_TURN_FORMAT
from beamloop.control.agent.counter.counting import FORGOTTEN, is_passed_over
from beamloop.control.agent.counter.leaps import LONGEST_UNREAD_S
from beamloop.control.agent.readings import HIGHEST_FIRST_FRAME
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.epoch_pages import EpochList
from beamloop.control.instrument import Series
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.other_pasts import caught_up_with_archive
from beamloop.control.log.run_register import RunRegister
from beamloop.control.series_ids import chosen_run, is_of_a_stream
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.epochs import Epoch
from beamloop.model.records import FRAME_KINDS, BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.storage.batch import parse_lots
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, AskRange, FetchBatches, Fetched, InRange, Probe
from beamloop.storage.streams import stream_kind

# A node that misses the first limit is taken for dead. Once it has answered, it may take the second for each call.
ANSWER_WITHIN_S, READ_WITHIN_S = 0.3, 5.0
WAIT_S = 0.5  # If a search takes longer, the next series is counted meanwhile.
SEARCH_EVERY_S = 1.0
TAIL_MARGIN_S = 10.0  # Of frames, beyond those that time allows. Higher numbers are taken for strays.
NEWEST_GAPS = 4  # These are searched every time, and the older ones in turn.
EPOCHS_A_LOOK = 400  # Gaps are sought among so many at a time.
_BATCHES_A_WRITER = 4  # In one fetch.
DATED_BY_ARMING = "series: No counter remembers this series, so its clock times count from when it was armed."

_Place = tuple[int, int]  # A run, and a frame's number.


class Gap(NamedTuple):
    """Frames that no epoch holds."""

    first: _Place
    end: _Place


class ForgottenSeries:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        sequencer: Sequencer,
        register: RunRegister,
        control_log: ControlLog,
    ) -> None:
        self._host, self._cluster, self._sequencer, self._register = host, cluster, sequencer, register
        self._control_log = control_log
        self._ahead: Gap | None = None  # Between the map and the next series, as of the latest reading.
        self._found: dict[int, Series] = {}  # There, by run.
        self._is_current_forgotten = False
        self._search_now, self._searched = asyncio.Event(), asyncio.Event()

    async def added_to(self, listed: tuple[Series, ...]) -> tuple[Series, ...]:
        """A reading whose series have their runs, with those that belong before or between them."""
        runs, timeline = self._sequencer.head.runs, self._sequencer.timeline

        def run_of(series: Series) -> int:
            return chosen_run(series, runs) or series.run or series.reserved_run or 0

        self._is_current_forgotten = all(it.remembered for it in listed if run_of(it) == timeline.run)
        coming = {run for run in map(run_of, listed) if run > timeline.run}
        end_run = max(coming, default=max(self._register.highest + 1, timeline.next_run))
        # A stray sender's run cannot be told from a forgotten one, and must not end the series that goes on.
        was_followed = listed and listed[-1].ended and self._register.highest_entered > timeline.run
        goes_on = listed and run_of(listed[-1]) == timeline.run and not was_followed
        if goes_on or end_run - timeline.run <= max(len(coming), 1):
            self._ahead, self._found = None, {}
            return listed
        if (ahead := Gap((timeline.run + 1, 0), (end_run + bool(coming), 0))) != self._ahead:
            self._ahead, self._searched = ahead, asyncio.Event()
            self._search_now.set()
            with suppress(TimeoutError):
                async with asyncio.timeout(WAIT_S):
                    await self._searched.wait()
        whole = list(listed)
        for run in sorted(self._found):
            series, known = self._dated(self._found[run]), [*map(run_of, whole)]
            if timeline.run < run < end_run and run not in known:
                whole.insert(max((n + 1 for n, it in enumerate(known) if 0 < it < run), default=0), series)
            elif (
                run > timeline.run
                and run in known
                and is_passed_over(noted := whole[known.index(run)], listed)
            ):
                whole[known.index(run)] = replace(series, id=noted.id)  # Only its count was forgotten.
        return tuple(whole)

    async def keep_searching_ahead(self) -> NoReturn:
        while True:
            self._search_now.clear()
            if self._ahead:
                searched = self._searched
                found = await self._search([self._ahead])
                self._found |= {it.run or 0: it for it in found}
                searched.set()
            with suppress(TimeoutError):
                async with asyncio.timeout(SEARCH_EVERY_S):
                    await self._search_now.wait()

    async def keep_searching_tail(self) -> NoReturn:
        """It is counted once it has ceased to grow, since the counter may yet list a series that goes on."""
        sequencer, timeline, before = self._sequencer, self._sequencer.timeline, list[Series]()
        while True:
            await asyncio.sleep(SEARCH_EVERY_S)
            if (
                not (timeline.epoch and self._is_current_forgotten)
                or sequencer.head.ended_run == timeline.run
            ):
                continue
            run, count = timeline.run, timeline.counts.captured
            its = sequencer.catalogue.epochs.backwards_through_run(run)
            age_s = timeline.dating.age_s(
                next((it for it in its if it.first_frame < count), timeline.epoch), count
            )
            end = count + math.ceil(min(age_s + TAIL_MARGIN_S, LONGEST_UNREAD_S) * timeline.dating.rate.hz)
            found = await self._search([Gap((run, count), (run, end))], of_own_past=True)
            is_unchanged = self._is_current_forgotten and (run, count) == (
                timeline.run,
                timeline.counts.captured,
            )
            if found and found == before and is_unchanged:
                sequencer.counting.on_forgotten_tail(found[0].captured, age_s, self._host.now())
            before = found

    async def keep_searching_behind(
        self, raise_format: Callable[[], Awaitable[object]], alarm: Callable[[str | None], None]
    ) -> NoReturn:
        sequencer, members = self._sequencer, self._host.membership.members
        epochs, first, turn = sequencer.catalogue.epochs, 0, 0
        while True:
            await asyncio.sleep(SEARCH_EVERY_S)
            recent = max(len(epochs) - EPOCHS_A_LOOK, 0)
            newest = gaps_from(epochs, recent, sequencer.head.runs)[-NEWEST_GAPS:]
            older = [gap for gap in gaps_from(epochs, first, sequencer.head.runs) if gap not in newest]
            found = await self._search([*older[turn:][:1], *newest])
            turn += 1
            if turn >= len(older):  # Looks overlap, so that each short run lies whole in one of them.
                first, turn = first + EPOCHS_A_LOOK // 2 if first < recent else 0, 0
            try:
                if found and members.known.stored_format < OUT_OF_TURN_FORMAT:
                    if sequencer.head.first_format < OUT_OF_TURN_FORMAT:  # Its operator may want to go back.
                        raise Refused("Finish the upgrade with `beamloop cluster raise-format`.")
                    await raise_format()
            except BeamloopError as error:
                alarm(f"Frames of run {found[0].run} have turned up late, and wait for an epoch. {error}")
                continue
            alarm(None)
            for series in found:
                sequencer.counting.on_late_series(self._dated(series), epochs, self._host.now())

    def _dated(self, series: Series) -> Series:
        """As if its frames had come without a pause from when it got its run."""
        if (entered_s := self._register.entered_unix_s.get(series.run or 0)) is None:
            return series
        lasted_s = (series.captured - series.first_frame) / self._sequencer.timeline.dating.rate.hz
        age_s = max(self._host.unix_time() - entered_s - lasted_s, 0.0)
        return replace(series, frame_age=(series.captured - 1, age_s), warnings=(DATED_BY_ARMING,))

    async def _search(self, gaps: Sequence[Gap], *, of_own_past: bool = False) -> list[Series]:
        """The series that have saved frames in these gaps, as far as the edge nodes answer."""
        spans: dict[int, tuple[int, int]] = {}

        async def search(node: Node) -> None:
            with closing(Caller(self._host, node.address)) as caller, suppress(BeamloopError):
                for first, end in gaps:
                    await caller.exchange(Probe(), timeout_s=ANSWER_WITHIN_S)
                    while first < end and (place := await _outermost(caller, first, end, last=False)):
                        run, low = place
                        within = min(end, (run, HIGHEST_FIRST_FRAME))
                        _, high = await _outermost(caller, place, within, last=True) or place
                        known, first = spans.get(run, (low, high)), (run + 1, 0)
                        spans[run] = min(low, known[0]), max(high, known[1])

        await asyncio.gather(
            *map(search, self._host.membership.members.known.read(self._cluster.nodes("edge")))
        )
        last_run = 0 if of_own_past else self._sequencer.other_past.last_run
        if any(run <= last_run for run in spans) and await self._has_one_past():
            last_run = 0
        strays = set[int]() if of_own_past else await self._made_up(spans.keys())
        is_gateways, firsts = any(map(is_of_a_stream, self._sequencer.head.runs)), self._register.first_frames
        return [
            Series(
                f"{FORGOTTEN}{run}",
                min(firsts.get(run, 0), low) if is_gateways else low,
                high + 1,
                run,
                may_grow=True,
                remembered=True,
            )
            for run, (low, high) in sorted(spans.items())
            if low < HIGHEST_FIRST_FRAME and run > last_run and run not in strays
        ]

    async def _made_up(self, runs: Collection[int]) -> set[int]:
        """While the register is away, all count as such. The next search finds them again."""
        try:
            return await self._register.never_given(runs) if runs else set()
        except Unreachable:
            return set(runs)

    async def _has_one_past(self) -> bool:
        """The runs left out at a restart of the whole hutch count only if the archive shows no other past."""
        with suppress(Unreachable):
            return (
                await caught_up_with_archive(self._host, self._cluster, self._control_log)
                and not (await self._control_log.gather(whole=False))[0].set_apart
            )
        return False


def gaps_from(epochs: EpochList, first: int, newest_series: Collection[str]) -> list[Gap]:
    """The gaps among `EPOCHS_A_LOOK` epochs from this number on."""
    in_turn = [epoch for epoch in epochs[first : first + EPOCHS_A_LOOK] if not epoch.out_of_turn]
    if not in_turn:
        return []
    known_after = in_turn[0].run if first else 0  # Epochs before `first` may belong to this run.
    late = (
        epochs[number]
        for number, (run, _) in epochs.out_of_turn.items()
        if known_after < run <= in_turn[-1].run
    )
    return [gap for gap in gaps_in([*in_turn, *late], newest_series) if gap.first[0] > known_after]


def gaps_in(epochs: Sequence[Epoch], newest_series: Collection[str]) -> list[Gap]:
    """The runs that the map has passed without an epoch, and the starts of those that only saved frames told of."""
    gaps, next_run = [], 1
    for run, group in groupby(sorted(epochs, key=attrgetter("place")), attrgetter("run")):
        its = list(group)
        has_no_setting = all(it.kind == "transition" or it.end_frame == it.first_frame for it in its)
        was_forgotten = f"{FORGOTTEN}{run}" in newest_series or (its[-1].open_ended and has_no_setting)
        if (next_run, 0) < (end := (run, its[0].first_frame if was_forgotten else 0)):
            gaps.append(Gap((next_run, 0), end))
        next_run = run + 1
    return gaps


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
