"""Rows that go ahead of their pixels, from lanes that reduce and from lanes that send raw frames."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np
import pytest

from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.errors import Unreachable
from beamloop.model.records import Kind, sent_tags
from beamloop.sim.seeded.standins import GEOMETRY, GeometryReducer, pixels_for, reducer_for_lane
from beamloop.storage.client import LogClient
from beamloop.storage.peers import Peers
from tests.ledger.hutch import outcome_records
from tests.storage.site import Site, info_for, records_for

BOTH_LANES = pytest.mark.parametrize("threads", [0, 1])
LANE = 3


class OneLane(Site):
    async def begin(self, threads):
        for node in self.edges:
            reducer = GeometryReducer(self.world.random, GEOMETRY)
            self.world.start(node.name, partial(edge.run, cluster=self.cluster, node=node, reducer=reducer))
        host, build = self.world.host("detector"), partial(reducer_for_lane, self.world.random)
        callbacks = {"on_saved": self._saved, "on_lost": self._lost}
        self.lanes.append(lane := Lane(host, self.edges, LANE, threads=threads, build=build, **callbacks))
        host.spawn(lane.run())
        await lane.ready()
        await self.send(range(4000), 100)

    async def send(self, frames, block=4):
        for first in frames[::block]:
            info = info_for(first, block)
            self.lanes[0].offer(1, info, pixels_for(info["frame"] % 3 == 0), tags=info["frame"] % 2)
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.3)

    async def leave_room(self, share_of_used):
        for node in self.edges:
            disk = self.world.disks[node.name]
            disk.capacity_bytes = round((1 + share_of_used) * sum(disk.sizes().values()))
        await asyncio.sleep(1.5)

    def batches(self, kind):
        return [it for node in self.edges for it in self.batches_on(node.name) if it.header.kind == kind]

    def copies(self, kind):
        return Counter(frame for it in self.batches(kind) for frame in it.records().rows["frame"].tolist())


@BOTH_LANES
def test_disks_that_are_full_of_pixels_take_each_row_once_and_acknowledge_only_when_they_have_room(threads):
    site, later = OneLane(edges=2), range(4000, 4200)

    async def story():
        await site.begin(threads)
        assert not site.copies(Kind.ROWS)
        await site.leave_room(0.3)
        await site.send(later)
        assert site.copies(Kind.ROWS) == dict.fromkeys(later, 2)
        assert site.saved_at.keys().isdisjoint(later) and site.copies(Kind.FRAMES).keys().isdisjoint(later)
        await site.leave_room(100)
        await site.flush()

    site.world.run(story())
    assert not site.lost and site.copies(Kind.FRAMES) == dict.fromkeys(range(4200), 2)
    for records in (batch.records() for batch in site.batches(Kind.ROWS)):
        rows = records.rows
        assert (sent_tags(rows) == rows["frame"] % 2).all() and (rows["lane"] == LANE).all()
        assert ((rows["n_peaks"] > 0) == (rows["frame"] % 3 == 0)).all()
        assert len(records.details) == rows["n_peaks"].sum() and not records.bulk


@BOTH_LANES
@pytest.mark.parametrize("roomy", ["edge0", "edge1"])
def test_pixels_get_a_first_copy_while_only_one_disk_has_room(threads, roomy):
    site, later = OneLane(edges=2), range(4000, 4200)

    async def story():
        await site.begin(threads)
        await site.leave_room(0.3)
        site.world.disks[roomy].capacity_bytes *= 100
        await asyncio.sleep(1.5)
        await site.send(later)
        await site.flush()
        assert site.saved_at.keys().isdisjoint(later)
        assert {site.copies(Kind.FRAMES)[frame] for frame in later[::4]} == {1}
        await site.leave_room(100)
        await asyncio.sleep(3)

    site.world.run(story())
    assert site.copies(Kind.FRAMES) == dict.fromkeys(range(4200), 2)


@BOTH_LANES
def test_pixels_get_a_first_copy_while_only_one_node_runs(threads):
    site, later = OneLane(edges=2), range(4000, 4040)

    async def story():
        await site.begin(threads)
        site.world.kill("edge0")
        await asyncio.sleep(2)
        await site.send(later)
        await site.flush()

    site.world.run(story())
    assert site.copies(Kind.FRAMES).keys() >= set(later)


def test_a_lane_is_ready_while_only_one_node_runs():
    site = OneLane(edges=2)

    async def story():
        await site.begin(1)
        site.world.kill("edge0")
        await asyncio.sleep(2)
        await asyncio.wait_for(site.lanes[0].ready(), 1)

    site.world.run(story())


@BOTH_LANES
@pytest.mark.parametrize("between_s", [0, 2])
def test_restarts_of_both_nodes_in_turn_cost_no_frame_though_each_outlasts_the_window(threads, between_s):
    site = OneLane(edges=2)

    async def story():
        await site.begin(threads)
        for name, first in ("edge0", 4000), ("edge1", 4400):
            site.world.kill(name)
            await site.send(range(first, first + 400), 1)
            site.world.start(name)
            await asyncio.sleep(between_s)
        await site.flush()
        await asyncio.sleep(3)

    site.world.run(story())
    copies = site.copies(Kind.FRAMES)
    assert min(copies[frame] for frame in range(4800)) >= 2
    if (
        between_s or threads
    ):  # Otherwise the node that owed the answers has gone, and the pixels with their window.
        assert not site.lost


@BOTH_LANES
def test_a_filling_disk_refuses_pixels_and_then_rows_and_still_takes_outcomes(threads):
    site = OneLane(edges=2)

    async def story():
        await site.begin(threads)
        await site.leave_room(0.3)
        log = LogClient(site.world.host("ledger"), site.edges)
        with pytest.raises(Unreachable, match="still takes rows"):
            await log.save(records_for(9000, 3))
        await site.send(range(4000, 7000), 20)
        assert 300 < len(site.copies(Kind.ROWS)) < 3000
        await log.save(outcome_records(np.arange(10)))
        await site.flush()

    site.world.run(story())
    assert site.lost.keys() == set(range(4000, 7000))


def test_rows_go_to_another_node_when_theirs_falls_silent():
    site = OneLane(edges=3)

    async def story():
        await site.begin(1)
        site.lanes[0]._outbox.assign = lambda *_: []  # No pixels can leave.
        await site.send(range(4000, 4100))
        site.world.pause("edge0")
        await site.send(range(4100, 4300))

    site.world.run(story())
    copies = site.copies(Kind.ROWS)
    assert all(copies[frame] >= 2 for frame in range(4000, 4300))


def test_the_rows_of_a_raw_block_are_made_again_if_the_partner_knows_newer_settings(monkeypatch):
    site, generations = OneLane(edges=2), iter([1])

    async def story():
        await site.begin(0)
        await site.leave_room(0.3)
        monkeypatch.setattr(Peers, "settings_generation_since", lambda *_: next(generations, 0))
        await site.send(range(4000, 4004))
        await asyncio.sleep(1)

    site.world.run(story())
    assert site.copies(Kind.ROWS) == dict.fromkeys(range(4000, 4004), 4)


def test_a_node_keeps_no_raw_frames_while_two_silent_ones_may_have_changed_the_settings():
    site, later = OneLane(edges=3), range(4000, 4040)

    async def story():
        await site.begin(0)
        for name in "edge1", "edge2":
            site.world.pause(name)
        await asyncio.sleep(3)
        await site.send(later)
        assert site.copies(Kind.FRAMES).keys().isdisjoint(later)
        site.world.kill("edge1")
        await asyncio.sleep(2)
        assert site.copies(Kind.FRAMES).keys() >= set(later)

    site.world.run(story())
