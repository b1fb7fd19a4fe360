"""A ledger gives up the lease to a fitter one only for a lag that lasts."""

import asyncio
from itertools import pairwise

import pytest

from beamloop.control.handover import Fitness, _fresher
from beamloop.control.lease import EXPIRY_S, holder_in
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from tests.ledger.hutch import Hutch

EDGES = ["edge0", "edge1", "edge2"]


def leaders(hutch):
    names = [head.ledger for _, head in hutch.commits]
    return [name for name, before in zip(names, [None, *names], strict=False) if name != before]


async def hold_up_the_leader(hutch, for_s):
    """It keeps its lease, but reads nothing, as if it were busy with other work."""
    cuts = hutch.world.partition(EDGES, [hutch.active()])
    await asyncio.sleep(for_s)
    hutch.world.heal(cuts)


def test_long_steps_of_the_leader_cause_no_handover():
    hutch = Hutch()

    async def story():
        for _ in range(10):
            await asyncio.sleep(1.03)
            hutch.world.pause(name := hutch.active())
            await asyncio.sleep(0.4)
            hutch.world.resume(name)
        assert len(leaders(hutch)) == 1
        assert hutch.longest_stale_s() <= 0

    hutch.run(story)


def test_a_lag_that_comes_with_leading_is_not_handed_back_and_forth():
    hutch = Hutch()

    async def story():
        await hold_up_the_leader(hutch, 0.9)
        await asyncio.sleep(2)
        assert len(leaders(hutch)) == 2
        for _ in range(10):
            await hold_up_the_leader(hutch, 0.45)
            await asyncio.sleep(1)
        assert len(leaders(hutch)) == 2

    hutch.run(story)


@pytest.mark.parametrize("turn_s", [0.1, 0.15])
def test_results_are_fresh_again_two_seconds_after_the_leader_turns_slow(turn_s):
    """For 3 s, each turn of its event loop takes `turn_s`. That is quick enough to keep the lease."""
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        slow, began = hutch.active(), hutch.world.now()
        while hutch.world.now() < began + 3:
            hutch.world.pause(slow)
            await asyncio.sleep(turn_s)
            hutch.world.resume(slow)
            await asyncio.sleep(0)
        await asyncio.sleep(3)
        # A viewer counts a result's age from the commit before it, and holds it until the commit after.
        commits = hutch.commits
        stale_until = [
            after - began
            for (before, _), (_, head), (after, _) in zip(commits, commits[1:], commits[2:], strict=False)
            if head.current.edge.age_s + after - before > STALE_AFTER_S
        ]
        assert max(stale_until, default=0) <= 2

    hutch.run(story)


@pytest.mark.parametrize("turn_s", [0.1, 0.15])
def test_the_lease_comes_to_rest_when_leading_is_what_slows_a_ledger(turn_s):
    """The standby takes it once, and each stands down once."""
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        began = hutch.world.now()
        while hutch.world.now() < began + 30:
            hutch.world.pause(slow := hutch.active())
            await asyncio.sleep(turn_s)
            hutch.world.resume(slow)
            await asyncio.sleep(0)
        assert len(leaders(hutch)) - 1 <= 3
        await hutch.finish()

    hutch.run(story)


def test_the_lease_stays_at_rest_while_leading_slows_every_ledger():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        while hutch.world.now() < 50:
            hutch.world.pause(slow := hutch.active())
            await asyncio.sleep(0.15)
            hutch.world.resume(slow)
            await asyncio.sleep(0)
        assert len(leaders(hutch)) - 1 <= 3

    hutch.run(story)


async def restore_the_store_while_leading_is_slow(hutch, turn_s):
    """Returns at the first new result."""
    for _ in range(30):
        hutch.change()
        await asyncio.sleep(0.1)
    hutch.world.power_loss("store0")
    await hutch.restart_sealed_store()
    while hutch.seen.head.version < 10**9:
        if (holder := holder_in(await hutch.store.get("lease/ledger"))).node == "nobody":
            await asyncio.sleep(0.01)
            continue
        for _ in range(3):
            hutch.world.pause(holder.node)
            await asyncio.sleep(turn_s)
            hutch.world.resume(holder.node)
            await asyncio.sleep(0)


def test_a_ledger_that_is_slow_to_take_over_says_so():
    hutch, alarms = Hutch(ledgers=1), []

    async def keep_asking():
        caller = Caller(hutch.host, "ledger0:1")
        while True:
            alarms.append(" ".join((await caller.call(HealthRequest(), Health, timeout_s=5)).alarms))
            await asyncio.sleep(0.1)

    async def story():
        hutch.host.spawn(keep_asking())
        await restore_the_store_while_leading_is_slow(hutch, 0.3)
        await asyncio.sleep(1)
        assert "has held the lease for 2 s" in next(it for it in alarms if "takeover: " in it)
        assert not alarms[0] + alarms[-1]

    hutch.run(story)


def test_slow_ledgers_publish_within_two_seconds_of_the_stores_return(seed=0):
    hutch = Hutch(seed=seed)

    async def story():
        await restore_the_store_while_leading_is_slow(hutch, 0.15)
        assert max(b - a for (a, _), (b, _) in pairwise(hutch.commits)) < 2 + EXPIRY_S

    hutch.run(story)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It may hand over just before its first commit."
)
def test_slow_ledgers_publish_in_time_whatever_the_timing():
    for seed in range(1, 12):
        test_slow_ledgers_publish_within_two_seconds_of_the_stores_return(seed)


@pytest.mark.parametrize(("standby_s", "hands_over"), [(0.85, False), (0.3, True)])
def test_a_late_leader_stays_if_the_frames_come_late_to_the_standby_too(standby_s, hands_over):
    assert bool(_fresher(Fitness(16, 1.1), [Fitness(16, standby_s)])) == hands_over
