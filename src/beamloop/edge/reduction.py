"""The reducer of an edge node, replaced while frames flow. Each block is reduced by one version throughout.

Saving never waits for the control store. A node that cannot learn or load the current version goes on with the one
that it has: its rows are counted, but stay out of verdicts.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any, NamedTuple

import msgspec
import numpy.typing as npt
import xxhash
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.control.reduction import KEY, LoadReduction, Reduction, ReductionLoading, changed_detector
from beamloop.control.store import Store, open_store
from beamloop.edge.intake import Reduces
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.records import Records, Table
from beamloop.net.host import Host

log = logging.getLogger(__name__)

LOOK_EVERY_S = 2.0
FIRST_LOOK_S = 0.5
ANSWER_WITHIN_S = 0.2

Load = Callable[[Cluster, int], Reduces]


class _Loaded(NamedTuple):
    reduction: Reduction
    reducer: Reduces


class LiveReducer:
    def __init__(self, host: Host, cluster: Cluster, load: Load) -> None:
        self.started = asyncio.Event()
        self._trouble = ""
        self._host = host
        self._cluster = cluster
        self._load = load
        self._using: _Loaded | None = None
        self._order = 0
        self._loading: asyncio.Future[_Loaded | InputError] | None = None

    def reduce(self, run: int, frames: npt.NDArray[Any], info: Table) -> Records:
        if self._using is None:
            raise RuntimeError("Frames were taken before the reducer had started.")
        return self._using.reducer.reduce(run, frames, info)

    def alarms(self) -> list[str]:
        own: Callable[[], list[str]] = getattr(self._using and self._using.reducer, "alarms", list)
        return [*filter(None, [self._trouble]), *own()]

    async def run(self) -> None:
        self._use(_Loaded(Reduction(), await self._host.offload(self._load, self._cluster, 0)))
        if not self._cluster.nodes("store"):
            self.started.set()
            return
        with closing(open_store(self._host, self._cluster)) as store:
            while True:
                await self._catch_up(store)
                self.started.set()
                await asyncio.sleep(LOOK_EVERY_S)

    async def answer(self, request: LoadReduction, _: memoryview) -> ReductionLoading:
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_WITHIN_S):
                loaded = await self._loaded(request.reduction)
                if request.use:
                    self._use(loaded)
                return ReductionLoading(loaded.reduction.digest)
        return ReductionLoading(None)

    async def _catch_up(self, store: Store) -> None:
        try:
            async with asyncio.timeout(LOOK_EVERY_S if self.started.is_set() else FIRST_LOOK_S):
                entry = await store.get(KEY)
        except (Unreachable, TimeoutError):
            return
        current = msgspec.json.decode(entry or b"{}", type=Reduction)
        if self._using and current.version > self._using.reduction.version:
            try:
                self._use(await self._loaded(current))
            except BeamloopError as error:
                trouble = f"reduction: This node's frames stay out of verdicts. {error}"
                if trouble != self._trouble:
                    log.warning(trouble)
                self._trouble = trouble

    def _use(self, loaded: _Loaded) -> None:
        if self._using is None or loaded.reduction.version > self._using.reduction.version:
            self._using, self._trouble = loaded, ""

    async def _loaded(self, wanted: Reduction) -> _Loaded:
        """One load is kept, until it fails or another is wanted. It goes on if the caller gives up."""
        if self._using and self._using.reduction == wanted:
            return self._using
        if self._loading is None or self._order != wanted.order:
            self._order = wanted.order
            self._loading = asyncio.ensure_future(self._host.offload(self._read, wanted))
        loading = self._loading
        loaded = await asyncio.shield(loading)
        if isinstance(loaded, _Loaded) and wanted.digest in ("", loaded.reduction.digest):
            return loaded
        if self._loading is loading:
            self._loading = None
        if isinstance(loaded, InputError):
            raise loaded
        raise InputError("The mask or calibration file has changed since it was chosen. Choose it again.")

    def _read(self, reduction: Reduction) -> _Loaded | InputError:
        try:
            cluster = replace(
                self._cluster, detector=changed_detector(self._cluster.detector, reduction.changes)
            )
            return _Loaded(
                replace(reduction, digest=_digest(cluster)), self._load(cluster, reduction.version)
            )
        except InputError as error:
            return error


def _digest(cluster: Cluster) -> str:
    digest = xxhash.xxh3_64()
    for name in filter(None, (cluster.detector.mask, cluster.detector.calibration)):
        if not (path := cluster.path(name)).is_file():
            raise InputError(f"There is no file {path}. Copy it to every edge machine.")
        try:
            digest.update(path.read_bytes())
        except OSError as error:
            raise InputError(f"Cannot read {path}: {error.strerror}.") from None
    return digest.hexdigest()
