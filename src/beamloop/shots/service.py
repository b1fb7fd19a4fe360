"""Answers an API process's questions about single shots. It does nothing while nobody asks."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Mapping, Sequence

from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.control import epoch_map, lease
from beamloop.control.store import Store
from beamloop.errors import InputError, Unreachable
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.model.epochs import Epoch
from beamloop.model.results import Result
from beamloop.model.shot_documents import FramePiece, ShotMap
from beamloop.net.host import Host
from beamloop.shots.bins import parse_bins
from beamloop.shots.edge_logs import EdgeLogs
from beamloop.shots.frames import ROW_COLUMNS, STRETCH_FRAMES, Stretch
from beamloop.shots.later_values import LaterValueSaver
from beamloop.shots.maps import Survey
from beamloop.shots.pulse_ids import PulseIdReader
from beamloop.storage.hedge import abandon

MOST_FRAMES_AN_EPOCH = 1 << 32  # An epoch with more spans a leap of the counter.
STRETCHES_AT_ONCE = 2  # Of all tables. The edge nodes read one while this process counts the other.
AWAIT_EPOCHS_S, ASK_STORE_EVERY_S = 3.0, 0.05
SURVEYS_KEPT, SURVEY_KEPT_S = 4, 60.0
_AGENTS_LEASE = lease.PREFIX + "agent"

SurveyKey = tuple[
    tuple[str, ...], int | None, int | None
]  # The names of its values, and the epochs that were asked for.


class Shots:
    def __init__(self, host: Host, cluster: Cluster, store: Store) -> None:
        self._host, self._cluster, self._store = host, cluster, store
        self.epoch_map = epoch_map.EpochMap()
        self._classifier = reader_for(cluster)
        self._classifier.geometries = self.epoch_map.geometries
        self._run_ids = PulseIdReader(host)
        self.later_values = LaterValueSaver(host, cluster, self._run_ids)
        # Few stretches are read at a time, and one map beside them, so that viewers of results do not wait.
        self._table_logs, self._table_turn = EdgeLogs(host, cluster), asyncio.Semaphore(STRETCHES_AT_ONCE)
        self._map_logs, self._map_turn = EdgeLogs(host, cluster), asyncio.Lock()
        self._surveys: dict[
            SurveyKey, tuple[Survey, asyncio.TimerHandle]
        ] = {}  # The last that was used is last.

    def close(self) -> None:
        for it in self.later_values, self._table_logs, self._map_logs:
            it.close()
        for _, timer in self._surveys.values():
            timer.cancel()

    async def read_epochs(self) -> None:
        """Bring `epoch_map` up to date."""
        entries = await self.epoch_map.read_rest(self._store, [])
        self.epoch_map.apply(entries or await self._store.read(prefixes=[epoch_map.PREFIX]), None)

    async def await_epochs(self) -> bool:
        """Waits until `epoch_map` has an epoch for every frame that was saved before this call.

        Returns False if an agent is at work and does not get that far, as with slow readbacks or a dead counter.
        Raises `Unreachable` if none is.
        """
        known, began = self.epoch_map, self._host.now()
        newest, first = await self._table_logs.newest_saved(), None
        held: dict[str, bytes] | None = None
        is_at_work: bool | None = None
        while newest:
            await self.read_epochs()
            mark, waited_s = known.watermark, self._host.now() - began
            if mark:
                first = first or mark
                # The detector has never counted these frames, so no epoch will have them.
                are_uncounted = (
                    mark.beat > first.beat + 1 and mark.lag_s < waited_s and mark.frame >= mark.captured
                )
                if (mark.run, mark.frame) > newest or are_uncounted:
                    return True
            # An agent that can read nothing commits no watermark, but it renews its lease.
            # Only the first half of the wait counts, since an agent that starts later has had no time to catch up.
            if held is None:
                held = await self._store.read(keys=[_AGENTS_LEASE])
            elif is_at_work is None and waited_s > AWAIT_EPOCHS_S / 2:
                is_renewed = held != await self._store.read(keys=[_AGENTS_LEASE])
                is_at_work = is_renewed or bool(mark and first and mark.beat > first.beat)
            elif waited_s > AWAIT_EPOCHS_S:
                if is_at_work:
                    return False
                raise Unreachable(
                    "The answer would lack saved frames, since no agent is giving them their epoch."
                )
            await asyncio.sleep(ASK_STORE_EVERY_S)
        return True

    def so_far(self, number: int, result: Result | None) -> Epoch:
        """This epoch with the frames that are its own for good, and at the indexing version of its result."""
        end_frame = self.epoch_map.final_end(epoch := self.epoch_map.epochs[number])
        if result:
            epoch, end_frame = (
                epoch.at_version(result.indexing.version),
                max(end_frame, result.end_frame or 0),
            )
        return replace(epoch, end_frame=end_frame)

    async def table(
        self, epochs: Sequence[Epoch], frames: range, results: Mapping[int, Result]
    ) -> AsyncIterator[FramePiece]:
        """The saved ones of these frame numbers, in at least one piece. `epochs` are as `so_far` gives them.

        Raises `Unreachable` if an edge node is silent, and an epoch has more gaps than its result allows. Then both
        copies of some frames lie in the silent rack, or the copy that answered has been lost with its disk.
        """
        spans = [
            (it, max(it.first_frame, frames.start), min(it.end_frame or 0, frames.stop)) for it in epochs
        ]
        for epoch, first, end in spans:
            if end - first > MOST_FRAMES_AN_EPOCH:
                raise InputError(
                    f"The frame counter leapt in epoch {epoch.number}. Ask for a range of its frames."
                )
        may_lack = {it.number: _most_unsaved(it, results.get(it.number)) for it in epochs}
        reading: deque[asyncio.Task[Stretch]] = deque()

        async def next_piece() -> FramePiece:
            epoch = (stretch := await reading.popleft()).epoch
            may_lack[epoch.number] -= stretch.end_frame - stretch.first_frame - len(stretch.columns["frame"])
            if stretch.silent and may_lack[epoch.number] < 0:
                self._table_logs.refuse_without(stretch.silent)
            columns = {name: (it.dtype.str, it.tobytes()) for name, it in stretch.columns.items()}
            return FramePiece(
                epoch.number, epoch.run, epoch.tagging.labels, columns, tuple(sorted(stretch.silent))
            )

        try:
            for epoch, first, end in [it for it in spans if it[1] < it[2]] or spans[:1]:
                for start in range(first, max(end, first + 1), STRETCH_FRAMES):
                    reading.append(asyncio.create_task(self._read(epoch, start, max(end, start))))
                    if len(reading) >= STRETCHES_AT_ONCE:
                        yield await next_piece()
            while reading:
                yield await next_piece()
        finally:
            for task in reading:
                abandon(task)

    async def _read(self, epoch: Epoch, first_frame: int, end_frame: int) -> Stretch:
        async with self._table_turn:
            stretch = Stretch(epoch, first_frame, self._classifier, self._cluster.values)
            await stretch.update(
                self._table_logs, self._run_ids, min(first_frame + STRETCH_FRAMES, end_frame)
            )
        return stretch

    async def map(self, key: SurveyKey, epochs: Sequence[Epoch], bins: Sequence[str]) -> ShotMap:
        names, parsed = key[0], [parse_bins(it) for it in bins]
        for name in names:
            if name not in (known := [*self._cluster.values, *ROW_COLUMNS, "photon_ev"]):
                raise InputError(f"No value is called {name!r}. A map can go by {', '.join(known)}.")
        async with self._map_turn:
            await (survey := self._survey(key)).update(self._map_logs, epochs)
            return await self._host.offload(survey.map, parsed, self._host.now())

    def _survey(self, key: SurveyKey) -> Survey:
        """It is kept for a while after its last use."""
        survey = self._forget(key) or Survey(key[0], self._classifier, self._cluster.values, self._run_ids)
        self._surveys[key] = survey, asyncio.get_running_loop().call_later(SURVEY_KEPT_S, self._forget, key)
        if len(self._surveys) > SURVEYS_KEPT:
            self._forget(next(iter(self._surveys)))
        return survey

    def _forget(self, key: SurveyKey) -> Survey | None:
        if key not in self._surveys:
            return None
        survey, timer = self._surveys.pop(key)
        timer.cancel()
        return survey


def _most_unsaved(epoch: Epoch, result: Result | None) -> int:
    """How many of the epoch's frames its result has not counted. Either of the two may reach further."""
    n_frames = (epoch.end_frame or 0) - epoch.first_frame
    if result is None:
        return n_frames
    return max(n_frames, result.edge.coverage.captured) - result.edge.coverage.included
