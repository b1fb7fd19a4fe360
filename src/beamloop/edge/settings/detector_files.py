"""Builds reducers from an edge node's own cluster file, and from the geometry, mask and calibration that it names."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, cast

from msgspec.structs import asdict, replace

from beamloop.config.cluster import Cluster
from beamloop.config.detector import Thresholds
from beamloop.control.reduction import FILES, Reduction, changed_detector
from beamloop.edge.reduce_block import Reduces, succeeding
from beamloop.edge.settings.file_check import unreadable
from beamloop.edge.settings.setup_transfer import build, describe
from beamloop.errors import InputError
from beamloop.net.host import Host
from beamloop.science.geometry import read_geometry

LOADS_KEPT = 2  # That of the settings in force, and that of a command under way.

Load = Callable[[Cluster], Reduces]


class Loaded(NamedTuple):
    digest: int  # 0 for a stand-in that has none.
    reducer: Reduces
    unused_clen_mm: float | None  # Of the geometry file, where `distance_mm` replaces it.


class DetectorFiles:
    """The first load fixes the shape of the frames. `try_reading` is given later files before `load` is."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        load: Load,
        try_reading: Callable[[Cluster], None] = lambda _: None,
    ) -> None:
        self._host, self._cluster = host, cluster
        self._load, self._try_reading = load, try_reading
        self._shape: tuple[int, int] | None = None
        self._latest: Reduces | None = None
        self._files_read: object = None  # Their names and stamps, at the last load that succeeded.
        self._loads: dict[object, asyncio.Future[Loaded | InputError]] = {}  # The latest used comes last.

    async def load(self, wanted: Reduction, kept: Loaded | None = None) -> Loaded:
        """The reducer that the files give with the changes of `wanted`. Raises `InputError` if they give none.

        With `kept`, its geometry, mask and calibration stay, since the files may have been edited or deleted.
        The work goes on if the caller gives up, and is done again only for another command or other files.
        """
        cluster = replace(self._cluster, detector=changed_detector(self._cluster.detector, wanted.changes))
        if kept:
            retune = partial(self._retuned, kept, cluster.detector.thresholds)
            return await self._once((wanted.order, cluster.detector, kept.digest), retune)
        names = (getattr(cluster.detector, name) for name in FILES)
        files = *names, *await self._host.offload(_file_stamps, cluster)
        return await self._once((wanted.order, cluster.detector, files), partial(self._read, cluster, files))

    def _retuned(self, present: Loaded, thresholds: Thresholds) -> Loaded:
        described = describe(cast("Any", present.reducer))
        reducer = build(described._replace(setup=replace(described.setup, **asdict(thresholds))))
        self._latest = succeeding(reducer, self._latest)
        return present._replace(digest=reducer.digest, reducer=reducer)

    async def _once(self, key: object, work: Callable[[], Loaded | InputError]) -> Loaded:
        load = self._loads.pop(key, None) or asyncio.ensure_future(self._host.offload(work))
        self._loads = dict([*self._loads.items(), (key, load)][-LOADS_KEPT:])
        if isinstance(loaded := await asyncio.shield(load), InputError):
            raise InputError(str(loaded))
        return loaded

    def _read(self, cluster: Cluster, files: object) -> Loaded | InputError:
        try:
            if self._files_read not in (None, files):
                self._try_reading(cluster)
            reducer, clen_mm = self._load(cluster), None
            if cluster.detector.distance_mm is not None:
                clen_mm = read_geometry(cluster.path(cluster.detector.geometry)).distance_mm
            if geometry := getattr(reducer, "geometry", None):
                self._require_same_frames(geometry.shape)
        except InputError as error:
            return error
        except Exception as error:  # A damaged file can make a library raise anything.
            return unreadable(cluster, error)
        self._files_read, self._latest = files, succeeding(reducer, self._latest)
        return Loaded(getattr(reducer, "digest", 0), reducer, clen_mm)

    def _require_same_frames(self, shape: tuple[int, int]) -> None:
        """A reducer for frames of another shape would reject all that the detector sends."""
        self._shape = self._shape or shape
        if shape != self._shape:
            raise InputError(
                f"The geometry describes frames of {shape[0]} x {shape[1]} pixels, and the detector's have "
                f"{self._shape[0]} x {self._shape[1]}. For another detector, name its geometry in the "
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
