"""Geometry files that people steer to and edit, and the checks that each epoch keeps its own."""

import asyncio
import os
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from random import Random

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.control import epoch_map
from beamloop.control.store import open_store
from beamloop.model.records import Table, reduction_version
from beamloop.model.setups import content_name
from beamloop.refine.engine import Engine
from beamloop.refine.protocol import Hit
from beamloop.sim.seeded.clients import Clients
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.seeded.standins import GEOMETRY, PEAKS, GeometryReducer, digest_of
from beamloop.sim.virtual import World
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches

FOLDER = os.devnull  # No real file lies below it, so none can change the course of a seed.
FIRST_FILE = "detector.geom"


class _NotingEngine:
    """Notes the scattering vectors with which each hit arrives."""

    def __init__(self, engine: Engine, hits: list[Hit]) -> None:
        self.prepare = engine.prepare
        self._engine, self._hits = engine, hits

    async def index(self, hit: Hit) -> Table:
        self._hits.append(hit)
        return await self._engine.index(hit)


class Geometries:
    """The geometry files, which all machines share, and what was done with them."""

    def __init__(self, world: World, cluster: Cluster) -> None:
        self.files = {FIRST_FILE: GEOMETRY}
        self._world, self._cluster = world, cluster
        self._random = Random(f"geometries {world.seed}")
        self._written = [GEOMETRY]
        self._hits: list[Hit] = []
        self._map = epoch_map.EpochMap()

    def load(self, random: Random, cluster: Cluster) -> GeometryReducer:
        return GeometryReducer(random, self.files[cluster.detector.geometry])

    def noting(self, engine: Engine) -> Engine:
        return _NotingEngine(engine, self._hits)

    async def change(self, clients: Clients, faults: Faults, for_s: float) -> None:
        """By a command, or by an edit after which the edge nodes and the ledgers restart in any order."""
        random, count = self._random, self._random.choice((0, 0, 1, 2))
        for number in range(count):
            await asyncio.sleep(random.uniform(0, for_s / count))
            if random.random() < 0.5:
                self._write(name := f"corrected{number}.geom")
                await clients.insist(f"surveyor{number}", {"geometry": name})
                continue
            for name in self.files:
                self._write(name)
            nodes = self._cluster.nodes("edge") + self._cluster.nodes("ledger")
            async with asyncio.TaskGroup() as restarts:
                for node in random.sample(nodes, len(nodes)):
                    restarts.create_task(faults.restart(node))
                    await asyncio.sleep(random.choice((0.0, 0.0, 0.5)))

    async def stored_twice(self) -> bool:
        """Reads the epoch map. Whether every file that it lists lies whole on two nodes of one tier."""
        with closing(open_store(self._world.host("surveyor"), self._cluster)) as store:
            self._map.apply(await store.scan(epoch_map.PREFIX), None)
        tiers = [
            [self._whole_on(node.name) for node in self._cluster.nodes(role)] for role in ("edge", "archive")
        ]
        return all(
            any(sum(batch in whole for whole in tier) >= 2 for tier in tiers)
            for batches in self._map.files.values()
            for batch in batches
        )

    def breaches(self) -> Iterator[str]:
        """Call it after `stored_twice`."""
        known = self._map
        by_version = {reduction_version(digest_of(geometry)): geometry for geometry in self._written}
        for epoch in known.epochs:
            text = by_version[epoch.reduction].text()
            if epoch.setup is None or epoch.setup.geometry != content_name(text.encode()):
                yield f"epoch {epoch.number} does not name the geometry that its frames were reduced with"
            elif known.geometries.get(epoch.setup.geometry) != text:
                yield f"the geometry of epoch {epoch.number} is not stored"
            elif epoch.setup.files["mask.npy"] not in known.files:
                yield f"the mask of epoch {epoch.number} is not stored"
        vectors = {version: it.q(PEAKS["fs"], PEAKS["ss"]) for version, it in by_version.items()}
        for hit in self._hits:
            its = known.locate(hit.run, hit.frame)
            if its and np.abs(hit.q - vectors[its.reduction]).max() > 1e-5:
                yield f"frame {hit.run}/{hit.frame} was indexed under another geometry than that of epoch {its.number}"
        if last := known.current:
            name = str(last.setting.get("geometry", FIRST_FILE))
            if by_version[last.reduction] != self.files[name]:
                yield f"what {name} holds never came into force"

    def _write(self, name: str) -> None:
        [panel] = GEOMETRY.panels
        shifted = replace(panel, corner=(panel.corner[0] + len(self._written), panel.corner[1]))
        self._written.append(replace(GEOMETRY, panels=(shifted,)))
        self.files[name] = self._written[-1]

    def _whole_on(self, name: str) -> BatchSet:
        files = self._world.disks[name].snapshot()
        segments = [data for file, data in files.items() if file.endswith(SEGMENT_SUFFIX)]
        return BatchSet.of(
            it.header.id for data in segments for _, it in intact_batches(data) if it.header.whole
        )
