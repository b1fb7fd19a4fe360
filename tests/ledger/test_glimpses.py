"""Every ledger gives a glimpse of the newest frames, with or without the control store."""

import asyncio

import numpy as np
import pytest

from beamloop.ledger.queries.messages import GlimpseAnswer, GlimpseQuery
from beamloop.model.records import CRYSTAL
from beamloop.net.calls import Caller
from tests.ledger.hutch import RATE_HZ, Hutch, frame_records, is_indexable


class Engine:
    async def prepare(self):
        pass

    async def index(self, hit):
        await asyncio.sleep(0.0005)
        crystals = np.zeros(int(is_indexable(hit.frame)), CRYSTAL)
        crystals["resolution_a"] = 2.0
        return crystals


async def glimpse(hutch, ledger="ledger0"):
    caller = Caller(hutch.world.host("asker"), f"{ledger}:1")
    return (await caller.call(GlimpseQuery(), GlimpseAnswer, timeout_s=1)).glimpse


@pytest.mark.parametrize("ledger", ["ledger0", "ledger1"])
def test_a_glimpse_follows_the_frames_while_the_store_is_away(ledger):
    hutch = Hutch(engine=Engine())

    async def story():
        hutch.world.power_loss("store0")
        await asyncio.sleep(5)
        seen = await glimpse(hutch, ledger)
        assert seen.frames == pytest.approx(RATE_HZ, rel=0.1) and seen.age_s < 0.3 and seen.hits_tried > 100
        assert (seen.hit_rate, seen.yield_) == pytest.approx((0.3, 0.2), abs=0.02)
        hutch.beam_on = False
        await asyncio.sleep(3)
        assert (await glimpse(hutch, ledger)).age_s == pytest.approx(3, abs=0.2)

    hutch.run(story)


def test_a_frame_that_is_saved_twice_counts_once_and_yield_is_unknown_without_an_indexer():
    hutch = Hutch()

    async def story():
        hutch.beam_on = False
        await asyncio.sleep(2)
        for _ in range(2):
            await hutch.log.save(frame_records(np.arange(100), run=2, hit=np.arange(100) < 25))
        await asyncio.sleep(0.2)
        seen = await glimpse(hutch)
        assert (seen.frames, seen.hit_rate, seen.yield_) == (100, 0.25, None)

    hutch.run(story)


def test_old_frames_that_come_late_do_not_pass_for_fresh():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        hutch.beam_on = False
        await asyncio.sleep(3)
        await hutch.log.save(frame_records(np.arange(hutch.captured - 50, hutch.captured)))
        await asyncio.sleep(0.2)
        assert (await glimpse(hutch)).age_s > 3

    hutch.run(story)
