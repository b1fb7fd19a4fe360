"""The reducers of an edge node, which follow what the agent has committed. `control/reduction.py` has the rules.

The node's own files are the quickest way to the reducer in force. If they give another, that is only reported to the
agent, and the one in force is built from what its epoch has stored.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable
from contextlib import suppress
from itertools import groupby
from typing import Any, NoReturn

import numpy as np
import numpy.typing as npt

from beamloop.config.cluster import Cluster
from beamloop.control.reduction import FILES, NO_NEWS, LoadReduction, Reduction, ReductionLoading
from beamloop.edge.protocol import IN_DOUBT_AFTER_S, Doubt, SetupNews
from beamloop.edge.reduce_block import (
    Reduces,
    following,
    inheriting,
    keeping,
    require_fit,
    ring_height_of,
    succeeding,
)
from beamloop.edge.settings.detector_files import DetectorFiles, Loaded
from beamloop.edge.settings.doubts import doubting, doubts_from, doubts_of
from beamloop.edge.settings.earlier_reducers import EarlierReducers, NotRecalled
from beamloop.edge.settings.in_force import InForce
from beamloop.edge.settings.lane_setups import LaneSetups
from beamloop.edge.settings.ring_memory import RingMemory
from beamloop.edge.settings.setup_transfer import Described, describe
from beamloop.edge.settings.succession import Position, Succession
from beamloop.errors import InputError
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import Records, Table, reduction_version
from beamloop.net.host import Host

log = logging.getLogger(__name__)

ANSWER_WITHIN_S = 0.2
BUILD_WITHIN_S = 4.0  # Raw frames are refused for at most so long, while the reducer in force is being built.
GIVEN_UP_AFTER_S = 2.0  # For so long, agents must say that no change is under way. One such word may be old.
LANES_CONNECT_WITHIN_S = 0.3  # After the node has started.
LOOK_AGAIN_S = 2.0  # At files that do not give the reducer in force.
TURN_TOLD_WITHIN_S = 0.25  # Once a knob shows a turn: for the agent to read it, commit it and tell the nodes.
_DIFFERS = (
    "This node's geometry, mask, calibration or thresholds differ from the epoch's, and are not used. They come into "
    "force once most edge nodes have been restarted with the same files, or by the command: beamloop steer reload=1"
)
_LACKS = "The epoch's reducer cannot be built, so raw frames keep their pixels and stay out of verdicts: {!r}"


class LiveReducer:
    """`reduce`, `give_version` and `generation` may be used from any thread."""

    def __init__(self, host: Host, cluster: Cluster, files: DetectorFiles) -> None:
        self.started = asyncio.Event()
        self.followers = LaneSetups(host)
        self.ring = RingMemory(host)
        self.recall = EarlierReducers(host, cluster)
        self.in_force = InForce(host, cluster, self._switch)
        self.generation = 0  # A later call of `reduce` knows at least the settings of this generation.
        self.room_for_near_misses = True  # The node says so.
        self.rate_hz = self._declared_hz = cluster.detector.rate_hz  # The detector's, as the agent last said.
        self._host, self._files = host, files
        self._agent_heard_at = -math.inf if cluster.nodes("agent") else math.inf
        self._turn_told_within_s = cluster.instrument.readback_lag_s + TURN_TOLD_WITHIN_S
        self._succession = Succession()
        self._reducers: dict[int, Reduces] = {}  # By the digest that was committed for each.
        self._own: Loaded | None = None  # What its files last gave.
        self._own_order = -1  # That of the settings for which they were last read.
        self._coming: tuple[int, Loaded] | None = (
            None  # The order of a command under way, and what it has loaded.
        )
        self._no_change_since = math.inf  # Since then, agents have said that none is under way.
        self._unreadable = self._lacks = ""  # Why the files, and why the stored setup, gave no reducer.
        self._patient_until = -math.inf
        self._starting_until = math.inf
        self._switched = asyncio.Event()

    def reduce(
        self,
        run: int,
        frames: npt.NDArray[Any],
        info: Table,
        *jungfrau_settings: int,
        earliest_generation: int | None = None,
        hits_wait: bool = False,
    ) -> Records:
        """The records of these frames. Raises `NotRecalled` while the reducer of any of them is being built.

        Raises `InputError` if the calibration of any does not fit all the `jungfrau_settings`.
        """
        pieces, first, in_force = [], 0, self.in_force.reduction
        is_late = earliest_generation is not None and earliest_generation < in_force.generation
        doubts = doubts_from(earliest_generation, doubts_of(in_force, in_force.digest) if is_late else ())
        positions = [(run, it) for it in info["frame"].tolist()]
        for reducer, same in groupby(self._reducers_at(positions)):
            part = slice(first, first := first + len(list(same)))
            pieces.append(
                self._reduce_with(
                    reducer, run, frames[part], info[part], jungfrau_settings, doubts, hits_wait
                )
            )
        if len(pieces) == 1:
            return pieces[0]
        rows, details = (
            np.concatenate([it.rows for it in pieces]),
            np.concatenate([it.details for it in pieces]),
        )
        return Records(pieces[0].kind, run, rows, details, b"".join(it.bulk for it in pieces))

    @property
    def agent_silent_s(self) -> float:
        """For how long no agent has been heard. It is 0 in a cluster without agents, whose settings stay."""
        return max(self._host.now() - self._agent_heard_at, 0.0)

    def give_version(self, records: Records, digest: int) -> None:
        """Give rows of the reducer with this digest, here or in a lane, the version that epochs know it by."""
        if shift := self.in_force.reduction.version_of(digest) ^ reduction_version(digest):
            # The checksum must still tell this row from one that differs only in its version.
            records.rows["reduction"] ^= shift
            records.rows["checksum"] ^= shift

    def with_digest(self, digest: int) -> Reduces | None:
        """The reducer with this digest, if the node has it."""
        loaded = filter(None, (self._own, self._coming and self._coming[1]))
        known = *self._reducers.values(), *(it.reducer for it in loaded)
        return next((it for it in known if _digest_of(it) == digest), None)

    def describing(self, digest: int) -> Awaitable[Described] | None:
        """What the reducer with this digest is made from, if the node has it or it was in force before."""
        if reducer := self.with_digest(digest):
            return self._host.offload(describe, reducer)
        setup = next((it.setup for it in self.in_force.reduction.replaced if it.digest == digest), None)
        return self.recall.describe(setup) if setup else None

    def alarms(self) -> list[Alarm]:
        own = getattr(self._reducers.get(self.in_force.reduction.digest), "alarms", list)
        return [*self._troubles(), *own(), *self.followers.alarms()]

    async def run(self) -> NoReturn:
        """Raises `InputError` if the cluster file gives no reducer."""
        await self.in_force.ask_around()
        await self._read_files(wanted := self.in_force.reduction)
        if self._own is None:  # A steered file is gone.
            thresholds = {name: value for name, value in wanted.changes.items() if name not in FILES}
            self._own = await self._files.load(Reduction(thresholds))
        self._switch()
        self.started.set()
        self._starting_until = self._host.now() + LANES_CONNECT_WITHIN_S
        async with asyncio.TaskGroup() as tasks:
            for chore in self.recall.run, self.in_force.keep_forever, self.in_force.catch_up_forever:
                tasks.create_task(chore())
            tasks.create_task(
                self.ring.keep_forever(
                    lambda: ring_height_of(self._reducers.get(self.in_force.reduction.digest))
                )
            )
            await self._build_forever()

    async def answer(self, request: LoadReduction, _: memoryview) -> ReductionLoading:
        wanted, self._agent_heard_at = request.reduction, self._host.now()
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_WITHIN_S):
                if not request.use:
                    return ReductionLoading(
                        (await self._load_ahead(wanted, keeps_files=request.keeps_files)).digest
                    )
                self.rate_hz = request.rate_hz or self._declared_hz
                self.in_force.hear(wanted)
                self._forget_if_given_up(is_under_way=wanted == NO_NEWS)
                await self.followers.followed()
        return self._report(wanted) if request.use else ReductionLoading(None)

    def _forget_if_given_up(self, *, is_under_way: bool) -> None:
        """Drop the change of a command that has failed. While lanes expect it, near misses give way to no hit."""
        now = self._host.now()
        self._no_change_since = math.inf if is_under_way else min(self._no_change_since, now)
        if self._coming and now > self._no_change_since + GIVEN_UP_AFTER_S:
            self._coming = None
            self._announce()

    def _report(self, told: Reduction) -> ReductionLoading:
        """What the node's files give, and whether it and its lanes follow what the agent has `told` it."""
        in_force = self.in_force.reduction
        highest = max(in_force.generation, self.followers.highest_generation)
        rival = highest if highest > told.generation or in_force != told else None
        starting = self._host.now() < self._starting_until
        if self._own is None or self._own_order != in_force.order:
            return ReductionLoading(None, rival_generation=rival, starting=starting)
        digest = 0 if self._unreadable else self._own.digest
        return ReductionLoading(digest, self._own.unused_clen_mm, rival, starting)

    def _reducers_at(self, positions: list[Position]) -> list[Reduces | None]:
        """The reducer of each frame's capture, or None where that cannot be had."""
        digests, in_force = list(map(self._succession.at, positions)), self.in_force.reduction.digest
        reducers: dict[Any, Reduces] = self._reducers
        if in_force in digests and in_force not in reducers and self._host.now() < self._patient_until:
            raise NotRecalled([])
        pairs = list(zip(positions, digests, strict=True))
        earlier = [position for position, digest in pairs if digest != in_force and digest not in reducers]
        # A stand-in has no digest, and nothing is stored of it.
        recalled = dict(zip(earlier, self.recall.at(earlier), strict=True)) if in_force else {}
        return [reducers.get(digest) or recalled.get(position) for position, digest in pairs]

    def _reduce_with(
        self,
        reducer: Reduces | None,
        run: int,
        frames: Any,
        info: Table,
        jungfrau_settings: tuple[int, ...],
        doubts: list[Doubt],
        hits_wait: bool,
    ) -> Records:
        """Without the right reducer, that of the node's files judges the frames, and all keep their pixels."""
        if self._own is None:
            raise RuntimeError("Frames were taken before the reducer had started.")
        own, energies = self._own.reducer, self.in_force.reduction.counted_at
        inheriting(reducer or own, self.ring.latest)
        # The files may describe another detector, whose frames come before its geometry is in force.
        if reducer is None or _shape_of(reducer) != _shape_of(own) == frames[0].shape:
            reducer = following(own, energies)
            reduce = getattr(reducer, "reduce_keeping_pixels", reducer.reduce)
        else:
            in_doubt = self.agent_silent_s > IN_DOUBT_AFTER_S
            reducer = keeping(
                reducer, in_doubt=in_doubt, has_room=self.room_for_near_misses and not hits_wait
            )
            reduce = doubting(following(reducer, energies), doubts, self._reducers, jungfrau_settings).reduce
        require_fit(reducer, jungfrau_settings)
        self.give_version(records := reduce(run, frames, info), _digest_of(reducer))
        return records

    async def _load_ahead(self, wanted: Reduction, *, keeps_files: bool) -> Loaded:
        """Load a command's change, here and in the lanes, so that the switch takes no time."""
        await self.started.wait()
        present = self._reducers.get(self.in_force.reduction.digest)
        kept = None
        if (
            keeps_files
            and present
            and _digest_of(present)
            and self.in_force.reduction.order == wanted.replaces
        ):
            kept = Loaded(_digest_of(present), present, self._own.unused_clen_mm if self._own else None)
        self._coming = wanted.order, (loaded := await self._files.load(wanted, kept))
        self._no_change_since = math.inf
        self._announce()
        await self.followers.followed()
        return loaded

    def _switch(self) -> None:
        wanted = self.in_force.reduction
        if self._coming and self._coming[0] <= wanted.order:
            (self._own_order, self._own), self._unreadable, self._coming = self._coming, "", None
        self._patient_until, self._lacks = self._host.now() + BUILD_WITHIN_S, ""
        self._succession.begin(wanted.order, wanted.replaces, wanted.since, wanted.digest)
        self._take_stock()
        self.generation = wanted.generation
        self._switched.set()

    async def _build_forever(self) -> NoReturn:
        """Get the reducer in force from the files, or else from its stored setup."""
        told: list[Alarm] = []
        while True:
            self._switched.clear()
            wanted = self.in_force.reduction
            if self._own_order != wanted.order or self._troubles():
                await self._read_files(wanted)
            if wanted is self.in_force.reduction and wanted.digest not in self._reducers:
                await self._rebuild(wanted)
            for trouble in (troubles := self._troubles()):
                if trouble not in told:
                    log.warning(trouble)
            told = troubles
            with suppress(TimeoutError):
                async with asyncio.timeout(LOOK_AGAIN_S if troubles else None):
                    await self._switched.wait()

    async def _read_files(self, wanted: Reduction) -> None:
        try:
            own, unreadable = await self._files.load(wanted), ""
        except InputError as error:
            own, unreadable = None, str(error)
        if self._own is None or wanted is self.in_force.reduction:
            self._own, self._own_order, self._unreadable = own or self._own, wanted.order, unreadable
            self._take_stock()

    async def _rebuild(self, wanted: Reduction) -> None:
        try:
            reducer = await self.recall.rebuild(wanted.setup, self._own and self._own.reducer)
        except Exception as error:  # A damaged file can make a library raise anything.
            if wanted is self.in_force.reduction:
                self._patient_until, self._lacks = -math.inf, _LACKS.format(error)
        else:
            reducer = succeeding(reducer, self._own and self._own.reducer)
            self._reducers, self._lacks = self._reducers | {wanted.digest: reducer}, ""
            self._take_stock()

    def _take_stock(self) -> None:
        """Keep the reducers that frames may need. Until an agent has committed any, the node's files apply."""
        reducers, own, digest = dict(self._reducers), self._own, self.in_force.reduction.digest
        if own and digest in (0, own.digest):
            reducers[digest] = own.reducer
        self._reducers = {it: reducers[it] for it in self._succession if it in reducers}
        self._announce()

    def _announce(self) -> None:
        wanted = self.in_force.reduction
        # Another release may have given the same settings another digest.
        digest = _digest_of(self._reducers.get(wanted.digest)) or wanted.digest
        coming = self._coming[1].digest if self._coming else 0
        self.followers.announce(
            SetupNews(
                0,
                wanted.generation,
                wanted.order,
                wanted.replaces,
                wanted.since,
                digest,
                coming,
                wanted.counted_at,
                doubts_of(wanted, digest),
                self._turn_told_within_s if wanted.knob_ev else 0.0,
            )
        )

    def _troubles(self) -> list[Alarm]:
        wanted = self.in_force.reduction
        differs = self._own and self._own_order == wanted.order and wanted.digest not in (0, self._own.digest)
        causes = self._unreadable or (_DIFFERS if differs else ""), self._lacks
        return [Alarm(Code.REDUCTION, f"reduction: {cause}") for cause in causes if cause]


def _digest_of(reducer: Reduces | None) -> int:
    return getattr(reducer, "digest", 0)


def _shape_of(reducer: Any) -> tuple[int, int] | None:
    return reducer.geometry.shape if hasattr(reducer, "geometry") else None
