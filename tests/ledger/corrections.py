"""A whole cluster in virtual time, whose indexers betray what they were given.

Which hits are indexed, and their resolution, follow from the scattering vectors, the cell and the indexer's name, and
from nothing else. So the figures of every result can be worked out from the version that it claims to rest on.
"""

import asyncio
import dataclasses
import zlib
from contextlib import closing
from functools import partial
from itertools import pairwise

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.audit import audit_records
from beamloop.control import epoch_map
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.deploy.roles import program_of
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.model.commands import Command
from beamloop.model.indexing import Reindex
from beamloop.model.records import CRYSTAL, Status
from beamloop.model.results import Result
from beamloop.science.cell import Cell
from beamloop.sim.seeded import run
from beamloop.sim.seeded.faults import Focus
from beamloop.sim.seeded.sources import STRAY_FRAMES_FROM
from beamloop.sim.seeded.standins import CELL, GEOMETRY, PEAKS
from beamloop.sim.seeded.strangers import run_stamped

OTHER_CELL = Cell.from_space_group((78.0, 78.0, 37.0, 90, 90, 90), "P43212").text()


def shifted(pixels, geometry=GEOMETRY):
    panels = (dataclasses.replace(it, corner=(it.corner[0], it.corner[1] + pixels)) for it in geometry.panels)
    return dataclasses.replace(geometry, panels=tuple(panels)).text()


def signature(q, cell, indexer):
    """The resolution, and one in how many frames fails."""
    key = zlib.crc32(f"{q[0, 0]:.4f} {q[0, 1]:.4f} {cell} {indexer}".encode())
    return 1.95 + 0.05 * (key % 7), 2 + key // 7 % 5


class Telltale:
    def __init__(self, name, cost_s=0.03, blunter=1):
        self.name, self.cost_s, self.blunter = name, cost_s, blunter

    async def prepare(self):
        pass

    async def index(self, hit):
        await asyncio.sleep(self.cost_s)
        resolution_a, fails_one_in = signature(hit.q, hit.cell, self.name)
        crystals = np.zeros(int(hit.frame % fails_one_in > 0), CRYSTAL)
        crystals["basis"], crystals["resolution_a"] = np.diag([79.1, 79.1, 38.0]), resolution_a * self.blunter
        return crystals


class Shift(run._Run):
    """With `scripted`, there are two ledgers and only the story happens. Otherwise it runs amid a seed's faults."""

    def __init__(self, seed, story, *, scripted=True, edge_gib=None, has_cell=True):
        draw = run._draw_cluster

        def with_standbys(random, seed):
            while len((cluster := draw(random, seed)).nodes("ledger")) < 2 or (
                edge_gib and not cluster.nodes("archive")
            ):
                pass
            nodes = (replace(it, disk_gib=edge_gib) if it.role == "edge" else it for it in cluster.node)
            indexing = cluster.indexing if has_cell else replace(cluster.indexing, cell=None)
            return replace(cluster, node=tuple(nodes), indexing=indexing)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(run, "_draw_cluster", with_standbys if scripted else draw)
            super().__init__(seed, Focus())
        self.world, self.cluster, self.faults = self._world, self._cluster, self._faults
        self.indexers = {}  # By node: the one that its cluster file names, unless that is the built-in one.
        self.forgets = seed >= run.HARSH_FROM  # The store and every ledger may lose their results together.
        self.map, self.audit = epoch_map.EpochMap(), None
        self._tell, self._scripted, self._ids = story, scripted, 0

    def play(self):
        def engine_for(host, cluster, node):
            return Telltale(cluster.indexing.indexer)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("beamloop.refine.engines.engine_for", engine_for)
            report, record = self.report()
        failed = [check for check in report.checks if check.status == "failed"]
        assert not failed, failed
        assert not any(epoch.differences for epoch in self.audit.epochs), self.audit
        firsts = (int(stretch.split()[1].replace(",", "")) for stretch in self.audit.unplaced)
        assert all(first >= STRAY_FRAMES_FROM for first in firsts), self.audit.unplaced
        lines = [line["result"] for line in record.results + record.history] + record.final
        self.seen = sorted(msgspec.convert(lines, list[Result]), key=lambda it: (it.epoch, it.version))
        self.final = {it.epoch: it for it in self.seen}
        self._check()
        return self

    async def results(self):
        return {it["epoch"]: msgspec.convert(it, Result) for it in await self._clients.final()}

    async def until(self, condition, within_s=60):
        """`condition` is given the results by epoch."""
        async with asyncio.timeout(within_s):
            while not condition(results := await self.results()):
                await asyncio.sleep(0.05)
        return results

    async def command(self, **fields):
        """Sent against each newer epoch until it is accepted, or a person would have given up."""
        with closing(Steering(self.world.host("scientist"), self.cluster)) as steering:
            for _ in range(10):
                self._ids += 1
                command = Command(f"scientist-{self._ids}", self._clients.epoch, **fields)
                await self._clients._send("scientist", steering, command, 0.0)
                if self._clients.commands[-1]["reply"]["status"] == "accepted":
                    return True
                await asyncio.sleep(0.3)
        return False

    async def reindex(self, **fields):
        return await self.command(reindex=Reindex(**fields))

    async def moves(self, count, each_s):
        for number in range(count):
            await asyncio.sleep(each_s)
            assert await self.command(set={"jet_um": self._ids + number + 1.0})
        await asyncio.sleep(each_s)

    async def active(self, role):
        with closing(open_store(self.world.host("scientist"), self.cluster)) as store:
            return msgspec.json.decode(await store.get(f"lease/{role}"))["node"]

    async def name_indexer(self, name, nodes):
        """Edit the cluster file of these nodes, and restart them."""
        self.indexers |= {node.name: name for node in nodes}
        await asyncio.gather(*map(self.faults.restart, nodes))

    async def _program(self, node, host):
        indexing = replace(self.cluster.indexing, indexer=self.indexers.get(node.name, "builtin"))
        substitutes = {}
        if node.role == "ledger":
            substitutes = {"geometry": GEOMETRY, "cell": CELL.text(), "engine": Telltale("hutch", 0.005, 2)}
        elif node.role not in ("agent", "worker"):
            await super()._program(node, host)
            return
        cluster = replace(self.cluster, indexing=indexing)
        await run_stamped(self.world, program_of(node.role), host, cluster, node, **substitutes)

    async def _meddle(self):
        await asyncio.gather(super()._meddle(), self._tell(self))

    async def _story(self):
        final = await (self._quiet_story() if self._scripted else super()._story())
        with closing(open_store(host := self.world.host("scientist"), self.cluster)) as store:
            self.map.apply(await store.scan(epoch_map.PREFIX), None)
        self._reader = FrameClassifier(GEOMETRY, CELL.text(), self.cluster.detector)
        self.audit = await audit_records(
            host, self.cluster.nodes("edge"), self._reader, self.map, await self.results()
        )
        return final

    async def _quiet_story(self):
        world = self.world
        for node in self.cluster.node:
            world.start(node.name, partial(self._program, node))
        world.host("detector").spawn(self._detector.run())
        for viewing in self._clients.view("steady", 30.0), self._historian.run():
            world.host("viewers").spawn(viewing)
        await self._within(run.RECOVERY_S, "no first result", self._fresh)
        await self._tell(self)
        self._detector.stop()
        await asyncio.sleep(self._traffic.late_max_s + self.cluster.detector.resend_window_s)
        await self._within(run.DRAIN_S, "it never came to rest", self._at_rest)
        await self._geometries.stored_twice()
        return await self._clients.final()

    def _saved(self):
        """With the outcome that each answered hit must have under its epoch's newest version."""
        saved = super()._saved()
        for epoch in self.map.epochs:
            its = (saved["run"] == epoch.run) & (saved["frame"] >= epoch.first_frame) & (saved["outcome"] > 0)
            fails_one_in = self._signature(epoch.number, epoch.indexing.version)[1]
            saved["outcome"][its] = np.where(
                saved["frame"][its] % fails_one_in, Status.INDEXED, Status.FAILED
            )
        return saved

    def _signature(self, number, version, indexer=None):
        epoch = self.map.epochs[number].at_version(version)
        q = self._reader.geometry_of(epoch).q(PEAKS["fs"], PEAKS["ss"]).astype(np.float32)
        return signature(q, self._reader.cell_of(epoch), indexer or epoch.indexing.indexer.name)

    def _check(self):
        for result in self.seen:
            version, verdict = result.indexing.version, result.verdict
            if found := result.remote.resolution_a:
                assert found.value == pytest.approx(self._signature(result.epoch, version)[0], rel=0.01), (
                    result
                )
            if found := result.hutch and result.hutch.resolution_a:
                wanted = 2 * self._signature(result.epoch, version, "hutch")[0]
                assert found.value == pytest.approx(wanted, rel=0.01), result
            # No move changes the resolution, and the hutch's sample is never of another version than the centre's.
            if change := verdict.change.get("resolution"):
                assert change.value == pytest.approx(1, rel=0.01), result
            if verdict.against is not None and verdict.frames:
                assert verdict.indexing_versions[0] == version, result
        for before, after in pairwise(self.seen):
            if before.epoch == after.epoch and not self.forgets:
                assert after.indexing.version >= before.indexing.version
                assert after.remote.hits_refined >= before.remote.hits_refined
        for number, result in self.final.items():
            assert (result.state, result.indexing.version) == (
                "final",
                self.map.epochs[number].indexing.version,
            )
