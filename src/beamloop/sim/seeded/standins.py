"""A reducer and an indexer that cost nothing. Like real ones on unlike machines, they do not always agree."""

import asyncio
from collections.abc import Sequence
from random import Random
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.config.detector import Thresholds
from beamloop.edge.settings.setup_transfer import Described
from beamloop.model.records import CRYSTAL, PEAK, ROW, Kind, Records, RowFlag, Table, reduction_version
from beamloop.refine.engine import IndexerCrashed
from beamloop.refine.protocol import Hit
from beamloop.science.cell import Cell
from beamloop.science.geometry import Geometry, stored_geometry, tiled_geometry

CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90.0, 90.0, 90.0), "P43212")
GEOMETRY = tiled_geometry((256, 256), 0.4, 100.0, 9500.0, (1, 1))
PEAKS = np.array([(128 + 5.0 * n + 20, 128 + 2.0 * n, 100.0) for n in range(14)], PEAK)
_PIXEL_BYTES = 64


def pixels_for(hits: Sequence[bool]) -> npt.NDArray[np.uint16]:
    return np.array(hits, np.uint16).reshape(-1, 1, 1)


class OnePixelReducer:
    def __init__(self, random: Random) -> None:
        self._random = random

    def reduce(self, run: int, frames: npt.NDArray[Any], info: Table) -> Records:
        hit, rows = frames.reshape(-1) > 0, np.zeros(len(info), ROW)
        rows[list(info.dtype.names or ())] = info
        rows["flags"], rows["pixel_bytes"] = hit * RowFlag.HIT.value, hit * _PIXEL_BYTES
        rows["n_peaks"] = rows["n_found"] = hit * len(PEAKS)
        rows["background"], rows["solvent"], rows["checksum"] = 0.5, 2.0, self._random.randrange(2) * hit
        return Records(Kind.FRAMES, run, rows, np.tile(PEAKS, hit.sum()), bytes(_PIXEL_BYTES * hit.sum()))


class GeometryReducer(OnePixelReducer):
    """Has what an edge node stores of a real reducer. Each geometry comes with a mask of its own."""

    calibration = saturation = rate_hz = None
    thresholds = Thresholds()

    def __init__(self, random: Random, geometry: Geometry) -> None:
        super().__init__(random)
        self.geometry, self.digest = geometry, digest_of(geometry)
        self.bad_pixels = np.unpackbits(np.array([self.digest], np.uint64).view(np.uint8)).astype(bool)

    def reduce(self, run: int, frames: npt.NDArray[Any], info: Table) -> Records:
        records = super().reduce(run, frames, info)
        records.rows["reduction"] = reduction_version(self.digest)
        return records


def digest_of(geometry: Geometry) -> int:
    """Its low bits are the shift of the panel, so that no two versions collide."""
    return 1 << 32 | round(geometry.panels[0].corner[0] - GEOMETRY.panels[0].corner[0])


def reducer_for_lane(random: Random, described: Described) -> GeometryReducer:
    return GeometryReducer(random, stored_geometry(described.geometry))


class ChancyIndexer:
    def __init__(self, random: Random, mean_s: float) -> None:
        self._random, self._mean_s = random, mean_s

    async def prepare(self) -> None:
        pass

    async def index(self, hit: Hit) -> Table:
        if hit.frame % 397 == 0:
            raise IndexerCrashed("this hit always kills it")
        await asyncio.sleep(self._random.expovariate(1 / self._mean_s))
        crystals = np.zeros(int(self._random.random() < 0.7), CRYSTAL)
        crystals["basis"], crystals["resolution_a"] = (
            np.diag([79.1, 79.1, 38.0]),
            self._random.uniform(2, 2.2),
        )
        return crystals
