"""Overload costs frames, never freshness, and a fault that the resend window covers costs neither."""

import asyncio
import pickle
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from beamloop.control.reduction import NO_NEWS, Reducers
from beamloop.edge import lane
from beamloop.edge.loans import Loan
from beamloop.edge.reduce_block import quick_fingerprint
from beamloop.edge.sending import holdings
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.outbox import Channel, Outbox
from beamloop.edge.sending.send_order import SendOrder
from tests.edge.overload import BOTTLENECKS, RATE_HZ, Overload, kept_of_rich_trains, with_slow_syncs
from tests.storage.site import info_for


@pytest.mark.parametrize("bottleneck", BOTTLENECKS)
def test_at_three_times_capacity_results_stay_fresh_and_what_is_reported_lost_was_not_stored(bottleneck):
    run = Overload(bottleneck, lambda t: 1 / 3 if t < 8 else 1.5, 11, block_frames=8, window_s=2.0)
    assert (run.ages_s() < 1).mean() >= 0.99
    assert run.saved_share(1, 8) * 3 > 0.9
    assert not (run.stored() & run.lost).any()
    assert (run.reduced & run.lost).sum() <= 0.01 * run.lost.sum()
    assert np.median(run.delays_s(10)) < 0.3


@pytest.mark.parametrize("lane_options", [{}, {"max_bytes": 80_000}])
def test_lanes_at_ten_times_their_capacity_keep_the_same_frames_however_little_they_can_hold(lane_options):
    run = Overload("lanes", lambda t: 0.1 if t < 8 else 2, 8, block_frames=4, **lane_options)
    assert (run.ages_s() < 1).mean() >= 0.99
    assert run.saved_share(1, 8) * 10 > 0.9


@pytest.mark.parametrize("bottleneck", BOTTLENECKS)
def test_a_slowdown_nearly_as_long_as_the_window_loses_no_frame(bottleneck):
    run = Overload(bottleneck, lambda t: 0.3 if 0.5 < t < 5 else 1.4, 9)
    assert not run.lost.any()


def test_a_burst_that_oldest_first_would_only_just_save_loses_no_frame():
    backlog, longest_s, offered = SendOrder(5.0, 1000), 0.0, 0
    for step in range(3000):
        for _ in range(10 if step < 50 else int(step % 5 > 0)):
            backlog.add(Block(offered, 1, info_for(offered, 1), None, 0, step / 100))
            offered += 1
        if backlog:
            longest_s = max(longest_s, step / 100 - backlog.take(step / 100).offered_at)
    assert 4.4 < longest_s < 5


def test_a_backlog_does_not_grow_with_the_blocks_that_have_passed_through_it():
    backlog, sizes_bytes = SendOrder(5.0, 1000), []
    for frame in range(1, 20_001):
        backlog.add(Block(frame, 1, info_for(frame, 1), None, 0, frame / 1000))
        backlog.take(frame / 1000)
        if frame in (2000, 20_000):
            sizes_bytes.append(len(pickle.dumps(backlog)))
    assert sizes_bytes[1] < 1.1 * sizes_bytes[0]


def test_every_part_of_a_pulse_train_is_kept_equally_often():
    backlog, kept = SendOrder(1e9, 1000), np.zeros(100)
    for frame in range(60_000):
        backlog.add(Block(frame, 1, info_for(frame, 1), None, 0, frame / 1000))
        if frame % 10 == 0:
            kept[backlog.take(frame / 1000).ticket % 100] += 1
    assert np.ptp(kept) < 0.1 * kept.mean()


@pytest.mark.parametrize("times", [3, 10])
def test_hits_that_take_far_longer_than_blanks_are_kept_as_often(times):
    assert kept_of_rich_trains(times, hit_cost=50) == pytest.approx(1, abs=0.015)


def test_a_lane_at_three_times_its_capacity_keeps_its_memory_for_frames_that_it_can_save_soon():
    """It does 80 blocks a second and holds 125, as with frames of 8 MB. The beam ends after 12 s."""
    outbox, waits_s = Outbox(5.0, 125), []
    outbox.reducing = True
    for step in range(240 * 15):
        if (now := step / 240) < 12:
            outbox.held.add(Block(step, 1, info_for(4 * step, 4), None, 1, now))
        outbox.age_out(now)
        if step % 3 == 0 and (block := outbox.take_to_reduce(now)):
            outbox.held.raw.done(now)
            outbox.settle(block.ticket, now)
            waits_s += [now - block.offered_at] * (now > 4)
    assert len(waits_s) >= 80 * 8 + 120 and max(waits_s) < 2


def test_a_block_that_ages_out_at_a_node_is_settled_by_the_answer_or_soon_after():
    outbox, channel = Outbox(1.0, 1), Channel(0, credit_bytes=1, troubled=False)
    outbox.channels.append(channel)
    for ticket in range(2):
        outbox.held.add(Block(ticket, 1, info_for(ticket, 1), None, 0, 0.0))
    assert len(outbox.assign([channel] * 2, 0.9)) == 2
    assert not outbox.age_out(1.1) and outbox.unsettled_blocks == 2
    assert outbox.saved(channel, 0, 1.2).ticket == 0
    assert [block.ticket for block in outbox.age_out(3.2)] == [1]
    assert not outbox.unsettled_blocks


@pytest.mark.parametrize("sync_s", [0.1, 0.2, 0.6])
def test_disks_that_are_only_slow_to_sync_do_not_limit_the_rate(sync_s):
    site = with_slow_syncs(sync_s)
    assert not site.lost
    # A sync takes up to 1.5 times its mean. A block waits for the one under way, for its own, and once for a probe.
    assert site.slowest_s() < 3 * 1.5 * sync_s
    assert max(site.saved_at[frame] - site.offered_at[frame] for frame in range(1600, 2400)) < 4 * sync_s


def test_while_records_are_dropped_unsent_results_stay_fresh_and_few_frames_are_reduced_in_vain():
    class RunningOn(Overload):
        async def _story(self):
            await super()._story()
            await asyncio.sleep(5)  # The rows of dropped records are saved once there is room.

    run = RunningOn("disks", lambda t: 1 / 3 if t < 10 else 3, 10, block_frames=8, max_bytes=600_000)
    late = slice(5 * RATE_HZ, 9 * RATE_HZ)
    assert run.lost[late].mean() > 0.5
    reduced_in_vain = run.reduced & run.lost & np.isinf(run.counted_s)
    assert reduced_in_vain[late].sum() < 0.35 * run.lost[late].sum()
    assert (run.ages_s() < 1).mean() >= 0.95


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The busiest lane cannot finish a fresh stretch."
)
def test_results_stay_fresh_at_twelve_times_the_capacity_of_uneven_lanes():
    run = Overload("lanes", lambda t: 1 / 12 if t < 8 else 2, 8, block_frames=4)
    assert (run.ages_s() < 1).mean() >= 0.99


class SlowerThanDeclared(Overload):
    DECLARED_HZ = 5 * RATE_HZ

    def _at_first_frame(self):
        agent = self.world.host("agent")
        agent.spawn(Reducers(agent, self.nodes).survey(NO_NEWS, RATE_HZ))


def test_results_stay_fresh_in_an_overload_of_a_detector_that_is_slower_than_declared():
    assert (SlowerThanDeclared("lanes", lambda _: 1 / 5, 6, block_frames=8, window_s=1.0).ages_s() < 1).all()


class Lending(Overload):
    """It notes how long each block that was lost had waited."""

    def _at_first_frame(self):
        self.waits_s = []
        for it in self.lanes:
            it.offer, it._on_lost = partial(self._lend, it.offer), self._note

    def _lend(self, offer, run, info, pixels):
        offer(run, info, Loan(pixels))

    def _note(self, _, info, __):
        self.waits_s.append(self.world.now() - self._began - (info["frame"][-1] + 1) / RATE_HZ)


@pytest.mark.parametrize("bottleneck", BOTTLENECKS)
def test_no_lent_frame_is_dropped_before_its_window_has_passed(bottleneck, monkeypatch):
    monkeypatch.setattr(holdings, "RECORDS_KEPT_S", 2.0)
    run = Lending(bottleneck, lambda _: 1 / 8, 5, block_frames=32, window_s=2.0)
    assert len(run.waits_s) > 100 and min(run.waits_s) >= 2.0


class SlowToHash(Overload):
    """Each lane's clock shows that hashing a block takes `hash_s`."""

    def __init__(self, hash_s):
        self._hash_s, self.hashed_blocks, self._hashing_s = hash_s, 0, 0.0
        with patch.object(lane, "quick_fingerprint", self._hash):
            super().__init__("lanes", lambda t: 1 / 8 if t < 5 else 1, 5, block_frames=32, window_s=1.0)

    def _hash(self, pixels, size_bytes):
        self.hashed_blocks, self._hashing_s = self.hashed_blocks + 1, self._hash_s
        return quick_fingerprint(pixels, size_bytes)

    def _at_first_frame(self):
        for it in self.lanes:
            it._host.now = partial(self._once_later, it._host.now)

    def _once_later(self, now):
        later_s, self._hashing_s = self._hashing_s, 0.0
        return now() + later_s


def test_an_overloaded_lane_sheds_blocks_that_it_cannot_reach_only_if_hashing_them_takes_its_time():
    quick, slow = SlowToHash(0.001), SlowToHash(0.02)
    assert quick.hashed_blocks == len(quick.frames) / 32 and slow.hashed_blocks < 0.7 * quick.hashed_blocks
    assert slow.saved_share(0, 5) >= 0.98 * quick.saved_share(0, 5)
    assert (slow.lost != np.isfinite(slow.saved_s)).all()
