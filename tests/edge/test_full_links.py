"""A surge on links that are full, with frames dealt to the lanes in runs and an archive that shares the links."""

import asyncio

import numpy as np
import pytest

from beamloop.edge.protocol import Credit, Shortage
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.outbox import Channel, Outbox
from beamloop.edge.sending.send_order import RecordOrder
from tests.edge.hutch import RUN_FRAMES, Hutch
from tests.storage.site import info_for

RAW_BYTES = 8 << 20


def test_results_stay_fresh_from_the_start_of_a_surge_and_every_link_is_used():
    hutch = Hutch(times=5.6, surge_s=3, calm_s=15, end_s=15, seed=1, hit_bytes=40_000)
    assert (hutch.ages_s() < 1).mean() >= 0.99
    assert hutch.hits_saved_per_s(3, 15) > 0.9 * 1500 / 5.6


@pytest.mark.parametrize("seed", range(10))
def test_a_node_leaves_a_partner_whose_link_alone_is_narrow(seed):
    def narrow_the_second(hutch):
        hutch.links.bytes_per_s[1] /= 10

    hutch = Hutch(
        times=0.6, surge_s=1, calm_s=6, end_s=6, hit_bytes=10_000, prepare=narrow_the_second, seed=seed
    )
    of_the_first = (hutch.lane_of.repeat(RUN_FRAMES)[: len(hutch.hit)] == 0) & (hutch.taken_s > 3)
    assert ((hutch.saved_s - hutch.taken_s)[of_the_first] < 1).mean() > 0.8


def test_a_link_is_used_though_one_batch_fills_its_window():
    hutch = Hutch(times=14, surge_s=1, calm_s=6, end_s=6, hit_bytes=100_000)
    assert hutch.hits_saved_per_s(2, 6) > 0.9 * 1500 / 14


def test_nodes_keep_their_partners_while_other_traffic_takes_half_of_a_link():
    class Shared(Hutch):
        async def _story(self):
            self.world.host("operator").spawn(self._share())
            await super()._story()

        async def _share(self):
            await asyncio.sleep(4)
            self.links.bytes_per_s[0] *= 0.45
            await asyncio.sleep(2)
            self.links.bytes_per_s[0] /= 0.45

    assert Shared(times=5, surge_s=1, calm_s=8, end_s=8).hits_saved_per_s(5, 8) > 0.9 * 1500 / 5


def waits_after_a_surge(surge_s):
    """Five times the capacity, and then a fifth of it for 20 s. The waits of later blocks, and the longest of all."""
    backlog, waits_s, credit = RecordOrder(60.0), np.full(100 * (surge_s + 20), np.inf), 0
    for frame in range(len(waits_s) + 6000):
        now = frame / 100
        if frame < len(waits_s):
            backlog.add(Block(frame, 1, info_for(frame, 1), None, 500 if now < surge_s else 20, now))
        credit = min(credit, 0) + 100
        while backlog and credit > 0:
            block = backlog.take(now)
            waits_s[block.ticket], credit = now - block.offered_at, credit - block.size_bytes
    return waits_s[100 * (surge_s + 2) :], waits_s.max()


def test_new_blocks_do_not_wait_for_a_backlog_that_spare_capacity_clears_in_time():
    later_s, longest_s = waits_after_a_surge(10)
    assert later_s.max() < 1
    assert longest_s < 60


def test_new_blocks_wait_where_only_that_saves_every_old_one():
    assert waits_after_a_surge(14)[1] < 60


def behind_with_reducing():
    """A lane whose reducer has raw blocks waiting, and that has so far sent only small records."""
    outbox = Outbox(1.0, 1 << 40)
    outbox.reducing = True
    outbox.frame_bytes = RAW_BYTES
    outbox.channels += [Channel(n, 1 << 40, troubled=False, same_machine=n == 0) for n in range(4)]
    for ticket in range(8):
        outbox.held.add(Block(ticket, 1, info_for(ticket, 1), None, RAW_BYTES, 0.0))
    return outbox


def test_only_one_large_raw_block_tries_a_path_that_has_carried_only_records():
    outbox = behind_with_reducing()
    assert len(outbox.assign(outbox.channels, 0.2)) == 1


def test_no_raw_block_is_sent_into_a_network_that_has_lately_been_full():
    outbox = behind_with_reducing()
    outbox.hear(outbox.channels[0], Credit(shortage=Shortage.NETWORK), -5.0)
    outbox.hear(outbox.channels[0], Credit(), -4.0)
    assert not outbox.assign(outbox.channels, 0.2)
