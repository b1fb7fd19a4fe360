"""Saves values that come apart from their frames.

A call first takes a *turn*, and then sends its values with it. A turn is saved on the edge nodes before it is given
out, and lies above every turn that was saved before. So a call that begins after another has the higher turn, whatever
the clocks say, and a request that is repeated or held up keeps its place.
"""

import asyncio
import math
from functools import partial

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.members import VALUES_FORMAT
from beamloop.errors import InputError
from beamloop.model.records import PEAK, ROW, Kind, Records, Table
from beamloop.model.shot_documents import (
    MOST_KEYS_SHOWN,
    MOST_PARTS,
    LaterValues,
    Moment,
    Turn,
    ValuesCall,
    ValuesSaved,
)
from beamloop.model.value_names import PULSE_ID
from beamloop.model.values import MISSING, MISSING_INT, STORED_TYPE, index_run, pack_values, sheets_in
from beamloop.net.host import Host
from beamloop.shots import due_ids
from beamloop.shots.due_ids import REACH_S, STOPPED_AFTER_S
from beamloop.shots.edge_logs import EdgeLogs
from beamloop.shots.joining import Columns, are_missing
from beamloop.shots.pulse_ids import Head, PulseIdReader, RunIds
from beamloop.storage.batch import Lot
from beamloop.storage.client import LogClient
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange

TURNS_RUN = 1 << 31  # Turns are stored as frame numbers of this run, which no detector has.
_TURNS_DRAWN = 16  # Calls that begin at once draw one of so many, so that they seldom tie.


class LaterValueSaver:
    def __init__(self, host: Host, cluster: Cluster, pulse_ids: PulseIdReader) -> None:
        self._host, self._cluster, self._pulse_ids = host, cluster, pulse_ids
        self._log, self._logs = LogClient(host, cluster.nodes("edge")), EdgeLogs(host, cluster)
        self._running_on = due_ids.RunningOn(cluster.detector.rate_hz)
        self._marked: tuple[int, int] | None = None  # The newest frame, if a tool has run on after it.
        self._heads: dict[int, Head | None] = {}  # Of the runs that have ended.
        self._highest = 0  # Of the turns that this process has seen.
        self._newest: tuple[int, int] | None = None
        self._asked_at = self._newest_came_after = -math.inf

    def close(self) -> None:
        self._log.close()
        self._logs.close()

    async def take_turn(self, call: ValuesCall) -> Turn:
        """Raises `InputError` if the call can reach no frame."""
        self._require_keys(call)
        run, moment = await self._place(call) if call.by == PULSE_ID else (call.run, None)
        # The clock decides no order. It shortens the search, and release 0.7.0 stored its reading as the turn.
        self._highest = max(self._highest, round(self._host.unix_time() * 1e9) // MOST_PARTS)
        await self._logs.ask(self._read_turns)
        self._highest = number = self._highest + 1 + self._host.random.randrange(_TURNS_DRAWN)
        await self._save(pack_values([number], {"taken": 1}, "frame", 1, TURNS_RUN))
        return Turn(number, run, moment)

    async def save(self, later: LaterValues, turn: Turn, part: int = 0) -> ValuesSaved:
        """Returns once two edge nodes have synced them."""
        keys, columns = self.checked(later)
        run = turn.run if later.run is None else later.run
        await self._save(
            pack_values(keys, columns, later.by, turn.number * MOST_PARTS + part, run, turn.moment)
        )
        if later.by != PULSE_ID or not turn.moment:
            return ValuesSaved(len(later.keys))
        ids = await self._ids_of(turn.moment.run)
        unclear = ids.count_unclear(keys, turn.moment)
        if run is None and turn.moment.due_from_frame and ids.head:
            unclear += await self._count_in_earlier_runs(ids.run, ids.head, keys[~ids.have(keys)])
        return ValuesSaved(len(later.keys), unclear)

    def checked(self, later: LaterValues) -> tuple[Table, Columns]:
        """Each key once, with the last number that is listed for it. Raises `InputError` if they do not fit."""
        self._require_keys(later)
        (keys, places), columns = np.unique(later.keys, return_inverse=True), {}
        for name, numbers in later.values.items():
            self._require_declared(name)
            if (of_type := self._cluster.values[name]) == "int" and any(
                it and (it % 1 or abs(it) >= 1 << 63) for it in numbers
            ):
                raise InputError(f'{name} is declared as "int", so its numbers must be whole.')
            if len(numbers) != len(places):
                raise InputError(
                    f"The value {name} must have {len(places):,} numbers, one for each {later.by}."
                )
            convert = int if of_type == "int" else float
            filled = [MISSING[of_type] if it is None else convert(it) for it in numbers]
            given = np.array([*filled, MISSING[of_type]], STORED_TYPE[of_type])
            lines = np.flatnonzero(~are_missing(given))
            np.maximum.at(last := np.full(len(keys), -1), places[lines], lines)
            columns[name] = given[last]
        return keys, columns

    def _require_keys(self, call: ValuesCall | LaterValues) -> None:
        if call.by == "frame" and call.run is None:
            raise InputError("Frame numbers begin again with each run, so give the `run` too.")
        if not call.keys:
            raise InputError(f"Give at least one {call.by}.")
        if call.by != "frame":
            self._require_declared(call.by)

    def _require_declared(self, name: str) -> None:
        if name not in self._cluster.values:
            raise InputError(f"{name!r} is not declared under [values] in the cluster file.")

    async def _place(self, call: ValuesCall) -> tuple[int | None, Moment | None]:
        """The run that a call by pulse id means, if that is known, and how far that run or the newest has come."""
        newest_run = await self._newest_run()
        ids, keys = await self._ids_of(newest_run if call.run is None else call.run), np.array(call.keys)
        rate_hz = self._cluster.detector.rate_hz
        frame, reach = ids.head.frame if ids.head else 0, round(REACH_S * rate_hz)
        moment = Moment(ids.run, frame, reach, False)
        come_round = bool(ids.bursts and ids.bursts.come_round)
        if ids.bursts and come_round:
            is_recent = (
                ids.bursts.are_near(keys, moment) and ids.run == newest_run and await self._frames_come()
            )
            moment = Moment(ids.run, frame, reach * is_recent, is_recent)
        elif ids.run == newest_run and ids.head and due_ids.may_come_round(ids.head, rate_hz):
            moment = Moment(ids.run, frame, reach, False, await self._due_from(ids, ids.head, keys))
        if call.run is not None:
            if call.run < newest_run and not await self._host.offload(lambda: ids.have(keys).any()):
                raise InputError(
                    f"Run {call.run} has ended, and none of its frames has any of these pulse ids."
                )
            return call.run, moment
        # Ids that have only just passed are those of the newest run, even if an earlier run had them too.
        if come_round or (len(keys) < MOST_KEYS_SHOWN and ids.have(keys, frame - reach).all()):
            return ids.run, moment
        if not ids.head or not due_ids.may_come_round(ids.head, rate_hz):
            return None, moment
        return None, await self._across_runs(moment, ids.head, keys)

    async def _across_runs(self, moment: Moment, head: Head, keys: Table) -> Moment:
        """How far a call without a run reaches, if its ids may come round."""
        ahead = math.ceil((int(keys.max()) - head.id) / head.ids_a_frame)  # In frames.
        if moment.due_from_frame is None:
            if await self._ids_rise_up_to(moment.run, head):
                return replace(moment, have_passed=ahead <= 0)
            return replace(moment, reach_frames=0)
        if ahead > moment.reach_frames and await self._ids_rise_up_to(moment.run, head):
            return replace(moment, reach_frames=min(ahead, 1 << 60))  # The next run's frames may be held up.
        return moment

    async def _due_from(self, ids: RunIds, head: Head, keys: Table) -> int | None:
        """As `due_ids.due_from`. But once a tool has run on, a call is about the present pulses unless it is a long
        table of ids that the run lacks."""
        rate_hz, newest = self._cluster.detector.rate_hz, (ids.run, head.frame)
        if self._marked != newest and self._running_on.shows_in(ids, head, keys, self._host.now()):
            await self._save(due_ids.mark(ids.run, head))
        elif self._marked != newest and not await self._logs.ask(partial(due_ids.is_marked, ids.run, head)):
            return due_ids.due_from(ids, head, keys, rate_hz)
        self._marked = newest
        is_long = len(keys) >= min(REACH_S * rate_hz, MOST_KEYS_SHOWN)
        return None if is_long and not ids.have(keys).any() else head.frame + 1

    async def _count_in_earlier_runs(self, run: int, head: Head, keys: Table) -> int:
        """How many of these ids, which have only risen so far, belong to the runs before this one."""
        keys = keys[keys < head.first_id]
        if not len(keys) or not await self._ids_rise_up_to(run, head):
            return 0
        found = np.zeros(len(keys), bool)
        for earlier in range(1, run):
            if (its := self._heads[earlier]) and its.first_id <= keys.max() and keys.min() <= its.highest_id:
                found |= (await self._ids_of(earlier)).have(keys)
        return int(found.sum())

    async def _ids_rise_up_to(self, run: int, later: Head) -> bool:
        """Whether the ids have never begun again from one run to the next."""
        for earlier in reversed(range(1, run)):
            if earlier not in self._heads:
                self._heads[earlier] = (await self._ids_of(earlier)).head
            if head := self._heads[earlier]:
                if head.highest_id > min(later.first_id, later.id):
                    return False
                later = head
        return True

    async def _newest_run(self) -> int:
        asked_at, newest = self._host.now(), await self._logs.newest_saved()
        if newest != self._newest:
            self._newest, self._newest_came_after = newest, self._asked_at
        self._asked_at = max(self._asked_at, asked_at)
        return newest[0] if newest else 0

    async def _frames_come(self) -> bool:
        """Once the beam has stopped, its last shots are no more likely to be meant than any others."""
        began = self._host.now()
        while self._newest_came_after < began - STOPPED_AFTER_S:
            if self._host.now() > began + STOPPED_AFTER_S / 2:
                return False
            await asyncio.sleep(STOPPED_AFTER_S / 20)
            await self._newest_run()
        return True

    async def _ids_of(self, run: int) -> RunIds:
        return await self._logs.ask(partial(self._pulse_ids.of, run))

    async def _read_turns(self, ranges: RangeReader) -> None:
        def take(lot: Lot) -> None:
            for heading, lines in sheets_in(lot.records.values):
                if heading.run == TURNS_RUN:
                    self._highest = max(self._highest, int(lines["frame"].max()))

        higher = AskRange(index_run("frame", TURNS_RUN), self._highest + 1, -1 - MISSING_INT)
        await ranges.read(await ranges.locate(higher), take)

    async def _save(self, values: bytes) -> None:
        self._host.membership.members.raise_format(VALUES_FORMAT)
        await self._log.save(Records(Kind.ROWS, 0, np.empty(0, ROW), np.empty(0, PEAK), values=values))
