"""Workers leave the cores of their machine to a lane that is behind, and catch up afterwards."""

import asyncio
import time
from collections import defaultdict, deque
from unittest.mock import Mock

import numpy as np
import pytest

from beamloop.net import core_claims
from beamloop.net.core_claims import CLAIM_LASTS_S, CoreClaims
from beamloop.refine.protocol import Priority
from beamloop.refine.slots import TRICKLE_EVERY_S, URGENT_PROCESSOR_S, URGENT_SHARE, Slots
from tests.refine.test_brokers_and_workers import Site

BACKFILL, URGENT = range(3000), range(5000, 5600)
FIRST_URGENT_HITS = 200  # They take all the processor time that urgent hits are allowed.


async def keep_claiming(host, seconds):
    for _ in range(10 * seconds):
        host.claim_cores()
        await asyncio.sleep(0.1)


def test_only_the_first_hits_that_a_verdict_waits_for_go_at_full_speed_while_the_cores_are_claimed(
    monkeypatch,
):
    site = Site(workers=1, slots=4)
    monkeypatch.setattr(
        time, "process_time", lambda: len(site.tries) * URGENT_PROCESSOR_S / FIRST_URGENT_HITS
    )

    async def story():
        claiming = asyncio.create_task(keep_claiming(site.world.hosts["worker0"], 10))
        await asyncio.sleep(0.2)
        site.submit(BACKFILL)
        await asyncio.sleep(5)
        site.submit(URGENT, Priority.URGENT)
        assert await site.answered(URGENT[:FIRST_URGENT_HITS]) < 2
        await claiming
        assert len(site.outcomes) < (1.3 + 5 * URGENT_SHARE / URGENT_PROCESSOR_S) * FIRST_URGENT_HITS
        assert 3 <= len(site.outcomes.keys() & {*BACKFILL}) <= 5 / TRICKLE_EVERY_S + 1
        assert await site.answered([*URGENT, *BACKFILL]) < 10

    site.run(story)
    assert set(site.tries.values()) == {1}


def test_hits_that_a_verdict_waits_for_keep_a_share_of_a_core_however_many_came_before(monkeypatch):
    site = Site(workers=1, slots=4)
    monkeypatch.setattr(time, "process_time", lambda: len(site.tries) * 0.0005)

    async def story():
        claiming = asyncio.create_task(keep_claiming(site.world.hosts["worker0"], 15))
        await asyncio.sleep(0.2)
        site.submit(BACKFILL, Priority.URGENT)
        await asyncio.sleep(5)
        before = len(site.outcomes)
        await claiming
        assert 0.015 < (len(site.outcomes) - before) * 0.0005 / 10 < 0.04

    site.run(story)


def test_a_worker_on_another_machine_takes_the_backfill_of_one_that_gives_way():
    site = Site(workers=2, slots=4)

    async def story():
        claiming = asyncio.create_task(keep_claiming(site.world.hosts["worker0"], 12))
        site.submit(BACKFILL)
        assert await site.answered(BACKFILL) < 11
        await claiming

    site.run(story)


def test_backfill_ends_on_a_machine_whose_lane_never_catches_up():
    site = Site(workers=1, slots=4)

    async def story():
        claiming = asyncio.create_task(keep_claiming(site.world.hosts["worker0"], 100))
        site.submit(BACKFILL)
        assert 84 < await site.answered(BACKFILL) < 90  # Its 7.5 s of work end in the fourth turn.
        await claiming

    site.run(story)


def test_a_worker_with_many_slots_for_slow_hits_does_a_small_share_of_its_work_in_a_long_overload():
    def started(is_claimed):
        backlog, count, running = Mock(waiting=defaultdict(list)), 0, deque()
        backlog.start_next = lambda: Mock(key=object(), priority=Priority.BACKFILL)
        slots = Slots(backlog, 16, 60.0)
        for now in np.arange(0, 200, 0.1):
            while running and running[0][0] <= now:
                slots.finished(running.popleft()[1], now, completed=True)
            slots.note_machine(0.0, now, is_claimed=is_claimed)
            running += (new := [(now + 0.7, job.key) for job in slots.fill(now)])
            count += len(new)
        return count

    assert 0.05 < started(True) / started(False) < 0.2


@pytest.fixture
def clock(monkeypatch, tmp_path):
    monkeypatch.setattr(core_claims, "FOLDER", tmp_path)
    monkeypatch.setattr(time, "monotonic", lambda: now[0])
    return (now := [1000.0])


def test_a_claim_holds_for_its_cores_alone_and_ends_by_itself(clock):
    lane, worker = CoreClaims(), CoreClaims()
    assert not worker.any_claimed([2, 3])
    lane.claim([1, 2])
    clock[0] += CLAIM_LASTS_S / 2
    assert worker.any_claimed([2, 3]) and not worker.any_claimed([0, 3])
    clock[0] += CLAIM_LASTS_S
    assert not worker.any_claimed([2, 3])


def test_a_lane_leaves_no_file_on_a_machine_without_workers(clock, tmp_path):
    CoreClaims().claim([0])
    assert not any(tmp_path.iterdir())


def test_nothing_is_claimed_where_the_file_cannot_be_made(clock, tmp_path):
    tmp_path.rmdir()
    claims = CoreClaims()
    claims.claim([0])
    assert not claims.any_claimed([0])
