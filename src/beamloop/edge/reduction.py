"""The reducer of an edge node, replaced while frames flow. A frame is reduced with the settings of its capture.

A row's version comes from the settings and files that its reducer really loaded, so it is true whatever this node has
or has not heard. Saving therefore never waits for the control store or the agent: a node that differs from its epoch
goes on, and its rows are counted but stay out of verdicts. What was steered is kept in the node's folder too, for a
start without the store.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import closing, suppress
from itertools import groupby
from typing import Any, NamedTuple, NoReturn

import msgspec
import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.control.epoch_map import WATERMARK_KEY
from beamloop.control.reduction import (
    FILES,
    KEY,
    POLL_S,
    LoadReduction,
    Reduction,
    ReductionLoading,
    changed_detector,
)
from beamloop.control.store import open_store
from beamloop.edge.blocks import Reduces
from beamloop.edge.either import Either
from beamloop.edge.in_force import InForce
from beamloop.edge.lane_following import Followers
from beamloop.edge.protocol import SetupNews
from beamloop.edge.recall import NotRecalled, Recall
from beamloop.edge.succession import Position, Succession
from beamloop.edge.trial_read import unreadable
from beamloop.errors import BeamloopError, InputError
from beamloop.model.epochs import Watermark
from beamloop.model.records import BatchId, Kind, Records, Table, reduction_version
from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host
from beamloop.science.energies import usual_energy
from beamloop.science.geometry import read_geometry
from beamloop.storage.batchset import BatchSet
from beamloop.storage.service import Storage
from beamloop.storage.streams import stream_kind

log = logging.getLogger(__name__)

FILE = "reduction"
KEEP_AGAIN_S = 0.5
EDIT_PLACED_WITHIN_S = 5.0
FIRST_LOOK_S = 0.5
ANSWER_WITHIN_S = 0.2
RECALL_BYTES = 1 << 20
_DIFFERS = (
    "Its geometry, mask, calibration or thresholds differ from the epoch's. Give every edge machine the same "
    "files. If the cluster file was among them, restart the nodes that have the old one."
)

Load = Callable[[Cluster], Reduces]


class _Loaded(NamedTuple):
    order: int
    digest: int
    reducer: Reduces
    since: Position = (0, 0)
    unused_clen_mm: float | None = None  # Of the geometry file, where `distance_mm` replaces it.


def _energies_of(records: Records) -> tuple[Position, Table]:
    return (records.run, int(records.rows["frame"][-1])), records.rows["photon_ev"].copy()


class LiveReducer:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        load: Load,
        try_reading: Callable[[Cluster], None] = lambda _: None,
    ) -> None:
        """`try_reading` is given files that differ from those in use, before `load` is."""
        self.started = asyncio.Event()
        self.followers = Followers(host)
        self.recall = Recall(host, cluster)
        self.in_force = InForce(host, cluster, self._take_stock)
        self._trouble = ""
        self._energies: tuple[Position, Table] = (0, 0), np.empty(0, np.float32)  # Of the latest block.
        self._has_noted_a_block = False
        self._host = host
        self._cluster = cluster
        self._load, self._try_reading = load, try_reading
        self._files_read: object = None  # Their names and stamps, at the last load that succeeded.
        self._succession = Succession[_Loaded]()
        self._using: _Loaded | None = None
        self._known_from: Position = (
            0,
            0,
        )  # Earlier frames are from before an edit, or a change that it missed.
        self._unplaced: _Loaded | None = None  # What it started with, while no agent says where that begins.
        self._was_absent = False  # For a change that it has yet to load.
        self._told = Reduction()  # The newest that it has heard of.
        self._confirmed = False  # It has that from the store or an agent.
        self._told_changed = asyncio.Event()
        # The latest load, and what it was begun for.
        self._loading: tuple[tuple[int, object], asyncio.Future[_Loaded | InputError]] | None = None

    def reduce(self, run: int, frames: npt.NDArray[Any], info: Table) -> Records:
        """Raises `NotRecalled` if it must first build the reducer of some earlier frames."""
        pieces, first = [], 0
        positions = [(run, it) for it in info["frame"].tolist()]
        for (reducer, in_doubt), same in groupby(self._reducers_at(positions)):
            part = slice(first, first := first + len(list(same)))
            reduce = getattr(reducer, "reduce_keeping_pixels", reducer.reduce) if in_doubt else reducer.reduce
            pieces.append(reduce(run, frames[part], info[part]))
            self.give_version(pieces[-1], getattr(reducer, "digest", 0))
        if len(pieces) == 1:
            return pieces[0]
        rows, details = (
            np.concatenate([it.rows for it in pieces]),
            np.concatenate([it.details for it in pieces]),
        )
        return Records(pieces[0].kind, run, rows, details, b"".join(it.bulk for it in pieces))

    def give_version(self, records: Records, digest: int) -> None:
        """Give rows of the reducer with this digest, here or in a lane, the version that epochs know it by."""
        if shift := self._told.version_of(digest) ^ reduction_version(digest):
            # The checksum must still tell this row from one that differs only in its version.
            records.rows["reduction"] ^= shift
            records.rows["checksum"] ^= shift

    def note_energies(self, records: Records) -> None:
        """The agent asks for them, since a correction of the photon energy replaces what the sender gives."""
        if len(records.rows):
            self._energies, self._has_noted_a_block = _energies_of(records), True

    async def recall_energies(self, storage: Storage) -> None:
        """Until the first block comes, those of the newest saved one stand."""
        await storage.opened.wait()
        streams = storage.log.batches.bounds.items()
        last = (BatchId(it, bounds[-1] - 1) for it, bounds in streams if stream_kind(it) == Kind.FRAMES)
        if not (wanted := BatchSet.of(last)):
            return
        batches = await storage.log.read(wanted, pixels=False, max_bytes=RECALL_BYTES)
        for records in (it.records() for it in batches):
            if len(records.rows) and not self._has_noted_a_block:
                self._energies = max(self._energies, _energies_of(records), key=lambda it: it[0])

    def alarms(self) -> list[str]:
        own: Callable[[], list[str]] = getattr(self._using and self._using.reducer, "alarms", list)
        return [*filter(None, [self._trouble]), *own(), *self.followers.alarms()]

    async def run(self) -> None:
        """Start with what was last steered, or failing that with the cluster file. The agent tells it the rest."""
        (stored, marked), kept = await self._stored(), await self._host.offload(self._read_kept)
        told, self._confirmed = stored or kept, stored is not None
        thresholds = {name: value for name, value in told.changes.items() if name not in FILES}
        try:
            using = await self._loaded(told)
        except InputError:
            using = await self._loaded(Reduction(thresholds))
        if told.digest not in (0, using.digest):
            self._known_from, self._unplaced = marked, using
        self.in_force.hear(told)
        self._adopt(told, using)
        self.started.set()
        async with asyncio.TaskGroup() as tasks:
            if using.digest:
                tasks.create_task(self.in_force.run())
            await self._keep_forever(kept)

    async def _keep_forever(self, kept: Reduction) -> NoReturn:
        while True:
            if self._told != kept:
                with suppress(OSError):  # The log says what is wrong with the disk.
                    await self._host.offload(self._keep, told := self._told)
                    kept = told
            with suppress(TimeoutError):
                async with asyncio.timeout(None if self._told == kept else KEEP_AGAIN_S):
                    await self._told_changed.wait()
            self._told_changed.clear()

    async def ready_for_frames(self, has_partner: Callable[[], object]) -> None:
        """After an edit, only the agent can say which frames the old epoch gets. Saving waits briefly for that.

        Time without a partner does not count, since neither the agent nor this node can save anything then.
        """
        await self.started.wait()
        while self._using and self._using.digest and self.in_force.may_be_outdated:
            await asyncio.sleep(POLL_S)
        left_s = EDIT_PLACED_WITHIN_S
        while left_s > 0 and self._unplaced:
            await asyncio.sleep(POLL_S)
            left_s -= POLL_S * bool(has_partner())

    async def answer(self, request: LoadReduction, _: memoryview) -> ReductionLoading:
        self.in_force.note_agent()
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_WITHIN_S):
                await self.started.wait()
                loaded = await (self._switch if request.use else self._loaded)(request.reduction)
                self._announce(0 if request.use else loaded.digest)
                await self.followers.followed()
                position, energies = self._energies
                sent_ev = usual_energy(energies)
                energy = (position, sent_ev) if sent_ev else None
                return ReductionLoading(loaded.digest, energy, loaded.unused_clen_mm)
        return ReductionLoading(None)

    def with_digest(self, digest: int) -> Reduces | None:
        """The reducer in use, or the one that was loaded last, if it has this digest."""
        latest = self._loading[1].result() if self._loading and self._loading[1].done() else None
        known = (it for it in (self._using, latest) if isinstance(it, _Loaded))
        return next((it.reducer for it in known if it.digest == digest), None)

    def _reducers_at(self, positions: list[Position]) -> list[tuple[Reduces, bool]]:
        """With each, whether it may not be that of the frame's capture, so that a hit could pass for a blank."""
        if not (using := self._using) or not (oldest := next(iter(self._succession), None)):
            raise RuntimeError("Frames were taken before the reducer had started.")
        if using.digest and self.in_force.may_be_outdated:
            raise NotRecalled([])
        in_force = self.in_force.reduction
        told = self._told  # It may have started before the agent had placed that change.
        known_from = max(oldest.since, self._known_from, told.since if told.order == oldest.order else (0, 0))
        earlier = [it for it in positions if it < known_from] if oldest.digest else []
        recalled = dict(zip(earlier, self.recall.at(earlier), strict=True))
        differs = using.digest and in_force.digest not in (0, using.digest)
        doubted = {it for it in positions if it >= max(known_from, in_force.since)} if differs else ()
        either = dict.fromkeys(doubted, self._beside(in_force, using.reducer)) if doubted else {}
        return [
            (recalled[it] or (self._succession.at(it) or oldest).reducer, not recalled[it])
            if it in recalled
            else either.get(it) or ((self._succession.at(it) or oldest).reducer, False)
            for it in positions
        ]

    def _beside(self, in_force: Reduction, own: Reduces) -> tuple[Reduces, bool]:
        """It has missed a change, or has an edit that no agent has placed. So what is in force judges frames too."""
        other = self.with_digest(in_force.digest) or self.recall.of(in_force)
        return (Either(other, own), False) if other else (own, True)

    async def _stored(self) -> tuple[Reduction | None, Position]:
        """What is in force, or None if the store does not say, and where the watermark stands."""
        stored, marked = None, (0, 0)
        if self._cluster.nodes("store"):
            with (
                suppress(BeamloopError, TimeoutError),
                closing(open_store(self._host, self._cluster)) as store,
            ):
                async with asyncio.timeout(FIRST_LOOK_S):
                    stored = msgspec.json.decode(await store.get(KEY) or b"{}", type=Reduction)
                    if text := await store.get(WATERMARK_KEY):
                        marked = (mark := msgspec.json.decode(text, type=Watermark)).run, mark.frame
        return stored, marked

    def _read_kept(self) -> Reduction:
        with suppress(OSError):
            return decode_file(self._host.disk.read(FILE), Reduction())
        return Reduction()

    def _keep(self, told: Reduction) -> None:
        self._host.disk.replace(FILE, encode_line(told))

    async def _switch(self, wanted: Reduction) -> _Loaded:
        """It goes on if the caller gives up, so a node that is behind switches as soon as it has loaded."""
        [using] = await asyncio.shield(asyncio.gather(self._follow(wanted), return_exceptions=True))
        if isinstance(using, BaseException):
            raise using
        return using

    async def _follow(self, wanted: Reduction) -> _Loaded:
        """Returns what is in use afterwards. A replaced agent's older order changes nothing."""
        if wanted.order >= self._told.order:
            self._confirmed = True
            self.in_force.hear(wanted)
            self._adopt(wanted, self._using)
        using = self._using
        if using is None or (wanted.order >= using.order and not _is(using, wanted)):
            try:
                loaded = await self._loaded(wanted)
            except InputError as error:
                self._note(str(error))
                raise
            using = self._using or loaded
            if loaded.order > using.order or (loaded.order == using.order and _is(loaded, wanted)):
                self._adopt(self._told, using := loaded)
        if wanted.order == using.order:
            self._note("" if _is(using, wanted) else _DIFFERS)
        return using

    def _adopt(self, told: Reduction, using: _Loaded | None) -> None:
        if using and using is not self._using:
            self._succession.begin(using.since, using)
        if told != self._told:
            self._told_changed.set()
        self._told, self._using = told, using
        if (edited := self._unplaced) and (using is not edited or told.digest in (0, edited.digest)):
            self._known_from, self._unplaced = max(self._known_from, told.since), None
        self._take_stock()

    def _take_stock(self) -> None:
        """A node that was not asked to load a change may have missed others too, so earlier frames are recalled."""
        if using := self._using:
            in_force, loaded = self.in_force.reduction, self._loading and self._loading[0][0]
            if self._was_absent or using.order < in_force.order != loaded:
                self._known_from = max(self._known_from, in_force.since)
                self._was_absent = using.order < in_force.order
        self._announce()

    def _announce(self, loaded: int = 0) -> None:
        """`loaded` is the digest of a reducer that has just been made ready."""
        if using := self._using:
            coming = loaded or self.followers.news.next
            usable = coming != using.digest and self.with_digest(coming) is not None
            sure = self._confirmed and using.order == self._told.order
            since = max(using.since, self._told.since) if self._told.digest == using.digest else using.since
            in_force = self.in_force.reduction.digest
            left_behind = bool(in_force) and self.with_digest(in_force) is None
            differs = left_behind or bool(self._unplaced)
            self.followers.announce(
                SetupNews(0, using.order, using.digest, coming * usable, since, sure, differs)
            )

    def _note(self, cause: str) -> None:
        trouble = cause and f"reduction: This node's frames stay out of verdicts. {cause}"
        if trouble and trouble != self._trouble:
            log.warning(trouble)
        self._trouble = trouble

    async def _loaded(self, wanted: Reduction) -> _Loaded:
        """One load is kept, until another is wanted or its files change. It goes on if the caller gives up."""
        cluster = replace(self._cluster, detector=changed_detector(self._cluster.detector, wanted.changes))
        names = [getattr(cluster.detector, name) for name in FILES]
        files = names, await self._host.offload(_file_stamps, cluster)
        purpose = wanted.order, files
        if self._loading is None or self._loading[0] != purpose:
            reading = self._host.offload(self._read, cluster, wanted.order, files)
            self._loading = purpose, asyncio.ensure_future(reading)
        if isinstance(loaded := await asyncio.shield(self._loading[1]), InputError):
            raise InputError(str(loaded))
        return loaded._replace(since=wanted.since)

    def _read(self, cluster: Cluster, order: int, files: object) -> _Loaded | InputError:
        try:
            if self._using and files != self._files_read:
                self._try_reading(cluster)
            reducer, clen_mm = self._load(cluster), None
            if cluster.detector.distance_mm is not None:
                clen_mm = read_geometry(cluster.path(cluster.detector.geometry)).distance_mm
            if self._using:
                _require_same_frames(self._using.reducer, reducer)
        except InputError as error:
            return error
        except Exception as error:  # A damaged file can make a library raise anything.
            return unreadable(cluster, error)
        self._files_read = files
        return _Loaded(order, getattr(reducer, "digest", 0), reducer, unused_clen_mm=clen_mm)


def _is(loaded: _Loaded, wanted: Reduction) -> bool:
    return loaded.order == wanted.order and wanted.digest in (0, loaded.digest)


def _require_same_frames(old: Any, new: Any) -> None:
    """A reducer for frames of another shape would reject all that the detector sends."""
    if hasattr(old, "geometry") and (shape := new.geometry.shape) != old.geometry.shape:
        raise InputError(
            f"The geometry describes frames of {shape[0]} x {shape[1]} pixels, and the detector's have "
            f"{old.geometry.shape[0]} x {old.geometry.shape[1]}. For another detector, name its geometry in the "
            "cluster file and restart the edge nodes."
        )


def _file_stamps(cluster: Cluster) -> list[int]:
    stamps = []
    with suppress(OSError):  # The load itself says what is wrong with a geometry.
        stamps.append(cluster.path(cluster.detector.geometry).stat().st_ctime_ns)
    for name in filter(None, (cluster.detector.mask, cluster.detector.calibration)):
        try:
            stamps.append((path := cluster.path(name)).stat().st_ctime_ns)
        except OSError:
            raise InputError(f"There is no file {path}. Copy it to every edge machine.") from None
    return stamps
