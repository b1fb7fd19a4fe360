"""A node that pauses or restarts while the network is full costs no more than its absence."""

import asyncio
from functools import partial

import numpy as np
import pytest

from beamloop.edge.lane import Lane
from beamloop.edge.packing import Packed
from beamloop.edge.sending.block import Block, State
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.outbox import Channel, Outbox
from beamloop.model.records import Kind
from beamloop.storage.window import Window
from beamloop.storage.writer import Writer
from tests.edge import hutch as hutch_module
from tests.edge.hutch import Hutch
from tests.edge.test_kept_copies import surge
from tests.storage.site import Site, info_for

STRIKES_S = 3  # After the first frame.


def struck(monkeypatch, away_s=0.0, restart=False, **lane_options):
    """Seven times the network from 1 s on, with lanes whose memory lasts for just over a second."""

    class Struck(Hutch):
        async def _story(self):
            self.world.host("operator").spawn(self._strike())
            await super()._story()

        async def _strike(self):
            await asyncio.sleep(2 + STRIKES_S)
            if away_s:
                (self.world.power_loss if restart else self.world.pause)("edge0")
                await asyncio.sleep(away_s)
                (self.world.start if restart else self.world.resume)("edge0")

    monkeypatch.setattr(hutch_module, "Lane", partial(Lane, max_bytes=15_000_000, **lane_options))
    return Struck(times=7, surge_s=1, calm_s=9, end_s=9)


def hits_without_a_copy(hutch, first_s):
    lacking = hutch.hit & (first_s <= hutch.taken_s) & (hutch.taken_s < 8.9)
    for batch in (it for number in range(4) for it in Site.batches_on(hutch, f"edge{number}")):
        if batch.header.kind == Kind.FRAMES:
            lacking[batch.records().rows["frame"]] = False
    return lacking.sum()


def test_a_lane_goes_back_to_its_own_node_after_a_pause(monkeypatch):
    assert not hits_without_a_copy(struck(monkeypatch, away_s=3), STRIKES_S + 3.5)


def test_a_restart_that_the_memory_of_a_lane_covers_costs_no_pixels(monkeypatch):
    assert not hits_without_a_copy(struck(monkeypatch, away_s=1, restart=True), 0)


def test_raw_lanes_are_counted_at_once(monkeypatch):
    hutch = struck(monkeypatch, threads=0)
    assert np.quantile((hutch.counted_s - hutch.taken_s)[hutch.taken_s > 2][:-8], 0.99) < 0.3


def test_the_other_raw_lanes_lose_nothing_and_the_struck_one_recovers(monkeypatch):
    assert not hits_without_a_copy(struck(monkeypatch, away_s=1, restart=True, threads=0), STRIKES_S + 4)


def test_a_lane_takes_back_what_a_node_on_another_machine_cannot_copy(monkeypatch):
    site, store = Site(edges=3, hit_bytes=60_000), Writer.store

    async def crossing_for_ever(writer, batches, **how):
        while writer._host.name == "edge0" and batches[0].header.kind == Kind.FRAMES:
            writer.crossing_at = site.world.now()
            await asyncio.sleep(0.04)
        await store(writer, batches, **how)

    async def story():
        (await surge(site))()
        for channel in site.lanes[0]._outbox.channels:
            channel.same_machine = False
        monkeypatch.setattr(Writer, "store", crossing_for_ever)
        await site.flush()

    site.world.run(story())
    assert not site.lost and site.fewest_copies() == 2


def test_a_window_shrinks_when_its_copies_time_out():
    window = Window()
    for key in range(10):
        window.sent(key, 1000, 0.0)
    window.answered(0, 0.15)
    assert window.size_bytes > 9000
    for key in range(10):
        window.failed(key)
    assert window.size_bytes == pytest.approx(1000)


def test_a_record_is_sent_again_if_its_node_returns_the_raw_block_too_and_then_dies():
    outbox, record = Outbox(5.0, 1 << 30), Packed(None, [memoryview(bytes(100))])
    late, other = (Channel(node, credit_bytes=1, troubled=False) for node in range(2))
    outbox.channels += [late, other]
    outbox.held.add(block := Block(0, 1, info_for(0, 1), np.zeros((1, 2, 2)), 1000, 0.0))
    assert outbox.assign([late], 0.0)
    outbox.find_overdue(1.5)
    assert outbox.assign([other], 1.5)
    outbox.returned(late, 0, record, 1.6)
    late.troubled = True
    assert not outbox.assign([other], 1.6)  # That node has the raw block.
    outbox.returned(other, 0, record, 1.7)
    outbox.closed(other, 1.8, by_lane=False)
    late.troubled = False
    assert [sent.block for sent in outbox.assign([late], 1.9)] == [block]


@pytest.mark.parametrize("under_way", [False, True])
def test_a_full_lane_gives_up_a_record_that_was_synced_before_one_that_was_not(under_way):
    held, blocks = Holdings(5.0, 25_000), []
    for ticket in range(3):
        held.add(block := Block(ticket, 1, info_for(ticket, 1), None, 0, 0.0))
        held.add_record(block, Packed(None, [memoryview(bytes(10_000))]), 0.0)
        blocks.append(block)
    blocks[1].kept_once = True
    held.move(blocks[1], State.KEPT, 0.0)
    held.move(blocks[1], State.RECORD, 0.1)  # Its node has gone.
    if under_way:
        held.move(blocks[1], State.SENT, 0.1)
    assert not held.kept
    assert held.next_to_free(0.2) is blocks[1]
