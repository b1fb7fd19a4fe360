"""A ledger gives up the lease to a fitter one only for a lag that lasts."""

import asyncio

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
