"""Lanes and nodes keep near misses, but never at the cost of a hit. Real reducers, in virtual time."""

import asyncio
import itertools

import numpy as np
import pytest

from beamloop.edge.protocol import BlockAnswers
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.near_miss_policy import NearMissPolicy
from beamloop.model.records import are_near_misses
from beamloop.storage.space import Space
from beamloop.storage.writer import Writer
from tests.edge.test_reducing_lanes import EDGES, it, spotted  # noqa: F401
from tests.science.frames import are_hits, numbered

EITHER_LANE = pytest.mark.parametrize("threads", [0, 1], ids=["raw lane", "reducing lane"])


def weak(shift=0):
    """Four spots. In one place again and again, they would pass for stuck pixels."""
    return np.roll(spotted() * (np.arange(128)[:, None] < 32).astype(np.uint16), shift, 1)


async def fate(detector, pixels):
    detector.offer(pixels)
    await detector.lane.flush()
    row = detector.rows()[detector.offered - 1]
    if are_near_misses(row):
        return "kept" if row["n_peaks"] and row["pixel_bytes"] else "not kept"
    return "hit" if are_hits(row) else "blank"


@EITHER_LANE
@pytest.mark.parametrize("steered", [True, False], ids=["steered", "in the cluster file"])
@pytest.mark.parametrize("wrong", [{"min_peaks": 150}, {"mask": "mask.npy"}], ids=str)
def test_a_crystal_is_kept_under_a_wrong_threshold_or_mask(it, threads, steered, wrong):  # noqa: F811
    it.hutch.write_mask(100)
    it.hutch.edits = {} if steered else wrong

    async def story():
        await it.start(threads=threads)
        if steered:
            await it.hutch.change(set=wrong)
        assert [await fate(it, pixels) for pixels in (spotted(), weak())] == ["kept", "blank"]
        assert it.rows()[0]["n_peaks"] == 16

    it.hutch.run(story)


@EITHER_LANE
def test_weak_patterns_are_kept_only_while_no_agent_is_heard(it, threads):  # noqa: F811
    world, agents = it.hutch.world, [node.name for node in it.hutch.cluster.nodes("agent")]

    async def story():
        await it.start(threads=threads)
        for step in range(1, 31):
            assert await fate(it, weak(3 * step)) == "blank"
            await asyncio.sleep(0.1)
        world.partition(agents, EDGES)
        await asyncio.sleep(1.05)
        assert [await fate(it, pixels) for pixels in (weak(), spotted(0), spotted())] == [
            "kept",
            "blank",
            "hit",
        ]
        world.heal()
        await asyncio.sleep(3)
        assert await fate(it, weak()) == "blank"

    it.hutch.run(story)


@EITHER_LANE
def test_near_misses_leave_the_second_half_of_the_disk_to_hits(it, threads, monkeypatch):  # noqa: F811
    it.hutch.edits = {"min_peaks": 20}
    rich = spotted() + np.roll(spotted(), (9, 14), (1, 2))

    async def story():
        await it.start(threads=threads)
        for pinned_share, due in (0.49, "kept"), (0.51, "not kept"), (0.3, "kept"):
            monkeypatch.setattr(Space, "pinned_share", pinned_share)
            await asyncio.sleep(0.5)
            assert [await fate(it, pixels) for pixels in (spotted(), rich)] == [due, "hit"]

    it.hutch.run(story)


def test_near_misses_leave_the_second_half_of_the_partners_disk_to_hits(it, monkeypatch):  # noqa: F811
    it.hutch.edits = {"min_peaks": 20}
    writers, create = [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))

    async def story():
        await it.start()
        (own,) = (writer._log.space for writer in writers if writer._host.name == "edge0")
        monkeypatch.setattr(Space, "pinned_share", property(lambda space: 0.1 if space is own else 0.6))
        await asyncio.sleep(1)
        assert await fate(it, spotted()) == "not kept"

    it.hutch.run(story)


@pytest.mark.xfail(
    strict=True, reason="They may take half of it, and are not deleted before they are archived."
)
def test_near_misses_take_little_of_the_room_that_hits_may_need(it, monkeypatch):  # noqa: F811
    it.hutch.edits = {"min_peaks": 20}
    monkeypatch.setattr(Space, "pinned_share", 0.4)

    async def story():
        await it.start()
        assert await fate(it, spotted()) == "not kept"

    it.hutch.run(story)


def test_near_misses_give_way_to_hits_on_a_narrow_network(it, monkeypatch):  # noqa: F811
    it.hutch.edits = {"min_peaks": 20}
    noise = np.random.default_rng(0).poisson(2.0, (50, 128, 128)).astype(np.uint16)
    rich = spotted() + np.roll(spotted(), (9, 14), (1, 2))

    async def story():
        await it.start()
        it.hutch.world.network.narrow.update(dict.fromkeys(EDGES, 150_000))
        for number in range(1500):
            it.offer(np.roll(spotted() if number % 10 else rich, number, 2) + noise[number % 50])
            await asyncio.sleep(0.01)
        assert set(range(0, 1000, 10)) <= set(it.saved)

    it.hutch.run(story)


def test_a_lane_that_is_cut_off_leaves_most_of_its_memory_to_hits(it):  # noqa: F811
    """All these frames would not fit. Every tenth is a hit."""
    it.hutch.edits = {"min_peaks": 20}
    rng, rich = np.random.default_rng(0), spotted() + np.roll(spotted(), (9, 14), (1, 2))

    async def story():
        await it.start(threads=1, max_bytes=1 << 20)
        it.hutch.world.partition(["lane"], EDGES)
        for number in range(300):
            it.offer((spotted() if number % 10 else rich) + rng.poisson(3, rich.shape).astype(np.uint16))
            await asyncio.sleep(0.02)
        it.hutch.world.heal()
        await it.lane.flush()

    it.hutch.run(story)
    rows = np.array([row for _, row in sorted(it.rows().items())])
    assert not it.lost and are_hits(rows).tolist() == [number % 10 == 0 for number in range(300)]
    near_misses = rows[are_near_misses(rows)]
    assert len(near_misses) == 270 and 20 < np.count_nonzero(near_misses["pixel_bytes"]) < 100


class Queue:
    """One of a lane's two queues, with the policy that watches it."""

    def __init__(self, name):
        self.policy = NearMissPolicy(held := Holdings(5.0, 1 << 30))
        self.order, self.tickets = getattr(held, name), itertools.count()

    def add(self, count, now):
        for ticket in itertools.islice(self.tickets, count):
            self.order.add(Block(ticket, 1, numbered(1, ticket), None, 0, offered_at=now, queued_at=now))

    def finish(self, count, now):
        for _ in range(min(count, len(self.order))):
            self.order.discard(self.order.oldest.ticket)
            self.order.taken.note(now)
            self.order.done(now)

    def has_room(self, now):
        self.policy.hear(0, BlockAnswers(0), now, now)
        return self.policy.has_room(now)


@pytest.mark.parametrize("name", ["raw", "records"])
@pytest.mark.parametrize("times", [1.2, 2, 10])
def test_near_misses_give_way_to_an_overload_before_any_block_is_lost_and_until_it_ends(name, times):
    queue, now = Queue(name), 0.0
    while queue.has_room(now := now + 0.05):
        queue.add(round(5 * times), now), queue.finish(5, now)
    assert len(queue.order) / 100 < max(queue.order.window_s, 1.5 * times)  # The wait of the newest.
    assert now - queue.order.oldest.offered_at < 0.8 * queue.order.window_s
    while now - queue.order.oldest.offered_at > 0.4:
        assert not queue.has_room(now)
        queue.add(1, now := now + 0.05), queue.finish(min(20, len(queue.order) - 1), now)
    queue.finish(1000, now)
    assert queue.has_room(now)


@pytest.mark.parametrize(
    ("name", "stall_s"), [("raw", 0.6), ("raw", 2.0), ("raw", 4.5), ("records", 2.0), ("records", 40.0)]
)
def test_near_misses_are_kept_while_the_backlog_of_a_stall_is_worked_off(name, stall_s):
    queue = Queue(name)
    for now in np.arange(0, 3 * stall_s + 2, 0.01):
        queue.add(1, now)
        is_stalled = 1 <= now < 1 + stall_s
        if name == "records" or not is_stalled:  # The lane asks before it reduces a block.
            assert queue.has_room(now)
        queue.finish(0 if is_stalled else 2, now)
    assert not queue.order


@pytest.mark.parametrize(("burst_s", "kept"), [(3.5, True), (5.5, False)])
def test_a_burst_keeps_its_near_misses_if_it_will_be_done_within_its_window(burst_s, kept):
    (queue := Queue("raw")).add(round(100 * burst_s), 0.0)
    room = []
    for now in np.arange(0, 3.4, 0.01):
        queue.finish(1, now)
        room.append(queue.has_room(now))
    assert all(room) == kept


@EITHER_LANE
def test_crystals_that_wait_for_most_of_the_window_keep_their_pixels(it, threads):  # noqa: F811
    it.hutch.edits = {"min_peaks": 150}

    async def story():
        await it.start(threads=threads)
        it.hutch.world.pause("lane")
        for step in range(20):
            it.offer(np.roll(spotted(), step, 2))
        await asyncio.sleep(4)
        it.hutch.world.resume("lane")
        await it.lane.flush()

    it.hutch.run(story)
    assert [bool(row["pixel_bytes"]) for row in it.rows().values()] == [True] * 20


@EITHER_LANE
def test_near_misses_are_kept_while_second_copies_wait_for_the_network(it, threads, monkeypatch):  # noqa: F811
    it.hutch.edits = {"min_peaks": 150}
    monkeypatch.setattr(Writer, "narrow", True)

    async def story():
        await it.start(threads=threads)
        await asyncio.sleep(1)
        assert await fate(it, spotted()) == "kept"

    it.hutch.run(story)
