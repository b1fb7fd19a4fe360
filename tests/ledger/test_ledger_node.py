"""The ledger among real edge nodes and a real store, in virtual time. `Hutch` checks every commit as it lands."""

import asyncio

import numpy as np
import pytest

from beamloop.errors import Refused
from beamloop.ledger.queries.messages import (
    CompareAnswer,
    CompareQuery,
    FrameAnswer,
    FrameListAnswer,
    FrameListQuery,
    FrameQuery,
)
from beamloop.net.calls import Caller
from tests.ledger.hutch import Hutch, is_hit, is_indexable


def test_every_frame_is_counted_once_under_its_epoch():
    hutch = Hutch()

    async def story():
        for kind in ("transition", "steady", "transition", "steady"):
            await asyncio.sleep(1.3)
            hutch.change(kind)
        await asyncio.sleep(1)
        assert hutch.longest_stale_s() <= 0
        assert max(head.current.edge.age_s for _, head in hutch.commits[-50:]) < 0.15
        assert hutch.seen.current.verdict.against == 2
        assert hutch.seen.current.edge.coverage.fraction is None
        await hutch.finish()

    hutch.run(story)


def test_frames_that_never_arrive_are_listed_as_missing_and_added_if_they_turn_up():
    hutch = Hutch()
    hutch.unsent = lambda frames: (frames >= 390) & (frames < 450)

    async def story():
        await hutch.until(lambda: hutch.captured > 600)
        assert hutch.seen.current.edge.missing == 0
        assert (await hutch.ask(FrameQuery(1, 400), FrameAnswer)).story.state == "awaited"
        await hutch.finish()
        assert hutch.seen.results[0].edge.missing == 60
        assert (await hutch.ask(FrameListQuery(0, "missing"), FrameListAnswer)).frames.ranges == [(390, 450)]
        assert (await hutch.ask(FrameQuery(1, 400), FrameAnswer)).story.state == "missing"
        await hutch.save(np.arange(395, 420))
        await asyncio.sleep(1)
        hutch.check(hutch.epochs[0])
        listed = await hutch.ask(FrameListQuery(0, "missing"), FrameListAnswer)
        assert listed.frames.ranges == [(390, 395), (420, 450)]

    hutch.run(story)


def test_shed_hits_are_listed_and_backfilled():
    hutch = Hutch()
    hutch.indexing = False

    async def story():
        await asyncio.sleep(1.5)
        hutch.change()
        await asyncio.sleep(3)
        result, frames = hutch.seen.results[0], np.arange(hutch.epochs[0].end_frame)
        assert (result.state, result.remote.hits_shed) == ("closed", is_hit(frames).sum())
        ranges = (await hutch.ask(FrameListQuery(0, "shed"), FrameListAnswer)).frames.ranges
        assert [frame for span in ranges for frame in range(*span)] == frames[is_hit(frames)].tolist()
        frame = int(frames[is_hit(frames) & is_indexable(frames)][5])
        assert (await hutch.ask(FrameQuery(1, frame), FrameAnswer)).story.outcome == "shed"
        hutch.indexing = True
        await hutch.finish()
        told = (await hutch.ask(FrameQuery(1, frame), FrameAnswer)).story
        assert (told.epoch, told.hit, told.outcome, len(told.nodes)) == (0, True, "indexed", 2)

    hutch.run(story)


def test_questions_that_have_no_answer_are_refused_with_the_cause():
    hutch = Hutch()

    async def story():
        hutch.change("transition")
        await asyncio.sleep(0.5)
        with pytest.raises(Refused, match="no epoch 9"):
            await hutch.ask(CompareQuery(0, 9), CompareAnswer)
        with pytest.raises(Refused, match="transition"):
            await hutch.ask(CompareQuery(0, 1), CompareAnswer)
        assert (await hutch.ask(FrameQuery(1, 10**9), FrameAnswer)).story.state == "unknown"
        standby = ({"ledger0", "ledger1"} - {hutch.active()}).pop()
        with pytest.raises(Refused, match="standby"):
            await Caller(hutch.host, f"{standby}:1").call(FrameQuery(1, 0), FrameAnswer, timeout_s=1)

    hutch.run(story)


def test_silence_turns_stale_and_never_complete():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(1)
        hutch.world.partition(["ledger0", "ledger1"], ["edge0", "edge1", "edge2"])
        await asyncio.sleep(0.5)
        hutch.change()
        await asyncio.sleep(5)
        assert hutch.seen.current.edge.stale
        assert hutch.seen.current.edge.age_s == pytest.approx(5.5, abs=0.2)
        assert (hutch.seen.results[0].state, hutch.seen.results[0].edge.missing) == ("closed", 0)
        hutch.world.heal()
        await hutch.finish()

    hutch.run(story)
