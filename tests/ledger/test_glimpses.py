"""Every ledger gives a glimpse of the newest frames, with or without the control store."""

import asyncio
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.instrument import InstrumentConfig
from beamloop.control.instrument import Series, serve_counter
from beamloop.control.steering import AskSetting, PresentSetting
from beamloop.errors import Refused
from beamloop.ledger import node as ledger
from beamloop.ledger.queries.messages import GlimpseAnswer, GlimpseQuery
from beamloop.model.epochs import Watermark
from beamloop.model.records import CRYSTAL
from beamloop.net.calls import Caller, Router
from tests.ledger import hutch as plain
from tests.ledger.hutch import CELL, GEOMETRY, RATE_HZ, frame_records, is_indexable


class Hutch(plain.Hutch):
    """With a gateway. Its counter has the frames that are `counted` by run, or else those of the hutch's beam."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.cluster = replace(self.cluster, instrument=InstrumentConfig("gateway:1", counter_lag_s=0.05))
        self.counted = {}

    def _start(self):
        def read():
            run, captured = max(({1: self.captured} | self.counted).items())
            return [Series(str(run), 0, captured, run)]

        async def gateway(host):
            serve_counter(router := Router(), read, lambda *_: None, self.cluster.nodes("edge"))
            async with host.listen("gateway:1", router):
                await asyncio.Future()

        super()._start()
        self.world.start("gateway", gateway)


class Engine:
    async def prepare(self):
        pass

    async def index(self, hit):
        await asyncio.sleep(0.0005)
        crystals = np.zeros(int(is_indexable(hit.frame)), CRYSTAL)
        crystals["resolution_a"] = 2.0
        return crystals


async def glimpse(hutch, name="ledger0"):
    caller = Caller(hutch.world.host("asker"), f"{name}:1")
    return (await caller.call(GlimpseQuery(), GlimpseAnswer, timeout_s=1)).glimpse


@pytest.mark.parametrize("name", ["ledger0", "ledger1"])
def test_a_glimpse_follows_the_frames_while_the_store_is_away(name):
    hutch = Hutch(engine=Engine())

    async def story():
        hutch.world.power_loss("store0")
        await asyncio.sleep(5)
        seen = await glimpse(hutch, name)
        assert seen.frames == pytest.approx(RATE_HZ, rel=0.1) and seen.age_s < 0.3 and seen.hits_tried > 100
        assert (seen.hit_rate, seen.yield_) == pytest.approx((0.3, 0.2), abs=0.02)
        hutch.beam_on = False
        await asyncio.sleep(3)
        assert (await glimpse(hutch, name)).age_s == pytest.approx(3, abs=0.2)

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


def test_old_frames_that_arrive_late_stay_out_of_a_glimpse_of_new_ones():
    hutch = Hutch()

    async def story():
        hutch.beam_on = False
        await asyncio.sleep(2)
        backlog = np.arange(RATE_HZ)
        await hutch.log.save(frame_records(backlog, run=2, hit=True))
        await hutch.log.save(frame_records(5 * RATE_HZ + backlog[: RATE_HZ // 2], run=2, hit=False))
        await asyncio.sleep(0.2)
        seen = await glimpse(hutch)
        assert (seen.frames, seen.hit_rate) == (RATE_HZ // 2, 0)

    hutch.run(story)


@pytest.mark.parametrize("store_is_away", [False, True])
@pytest.mark.parametrize(("run", "first"), [(1, 10**9), (3, 0), (10**6, 0)])
def test_frames_under_numbers_that_a_sender_has_made_up_stay_out(run, first, store_is_away):
    hutch = Hutch()

    async def story():
        if store_is_away:
            hutch.world.power_loss("store0")
        await asyncio.sleep(5)
        await hutch.log.save(frame_records(first + np.arange(150), run, hit=True))
        await asyncio.sleep(0.1)
        assert (await glimpse(hutch)).hit_rate == pytest.approx(0.3, abs=0.02)
        if run == 1 or not store_is_away:  # Otherwise they could be a series that was armed in the outage.
            hutch.beam_on = False
            await asyncio.sleep(3)
            await hutch.log.save(frame_records(first + np.arange(150), run, hit=True))
            await asyncio.sleep(0.1)
            assert (await glimpse(hutch)).frames == 0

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


def test_hits_are_indexed_at_the_distance_that_the_agent_sees():
    hutch, lengths = Hutch(engine=(engine := Engine())), []
    index, start = engine.index, hutch._start

    async def noting(hit):
        lengths.append(np.linalg.norm(hit.q, axis=1).mean())
        return await index(hit)

    async def agent(host):
        async def answer(*_):
            return PresentSetting({"distance_mm": 200.0})

        (router := Router()).call(AskSetting, answer)
        async with host.listen("agent0:1", router):
            await asyncio.Future()

    def start_with_an_agent():
        start()
        for node in hutch.cluster.nodes("ledger"):
            hutch.world.kill(node.name)
            cluster = replace(hutch.cluster, node=(*hutch.cluster.node, Node("agent0", "agent", "agent0:1")))
            options = {"geometry": GEOMETRY, "cell": CELL, "engine": engine}
            hutch.world.start(node.name, partial(ledger.run, cluster=cluster, node=node, **options))
        hutch.world.start("agent0", agent)

    async def story():
        await asyncio.sleep(1)
        hutch.world.power_loss("store0")
        await asyncio.sleep(3)
        at_100_mm, lengths[:] = np.mean(lengths), []
        await glimpse(hutch)
        assert np.mean(lengths) / at_100_mm == pytest.approx(0.5, abs=0.05)

    engine.index, hutch._start = noting, start_with_an_agent
    hutch.run(story)


def test_a_bug_in_a_glimpse_does_not_end_the_ledger(monkeypatch):
    monkeypatch.setattr("beamloop.ledger.queries.glimpses.Glimpses._answer", lambda *_: 1 / 0)
    hutch = Hutch()

    async def story():
        with pytest.raises(Refused, match="ZeroDivisionError"):
            await glimpse(hutch)

    hutch.run(story)


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_frames_that_waited_for_the_ledger_do_not_pass_for_fresh(fault):
    hutch = Hutch()
    world = hutch.world

    async def story():
        world.power_loss("store0")
        edges = [node.name for node in hutch.cluster.nodes("edge")]
        world.pause("ledger0") if fault == "pause" else world.partition(["ledger0"], edges)
        await asyncio.sleep(2)
        hutch.beam_on = False
        await asyncio.sleep(13)
        world.resume("ledger0") if fault == "pause" else world.heal()
        await asyncio.sleep(3)
        assert 15.5 < (await glimpse(hutch)).age_s < 19

    hutch.run(story)


def test_a_ledger_that_starts_while_the_store_is_away_gives_glimpses():
    hutch = Hutch()

    async def story():
        for name in ("store0", "ledger0"):
            hutch.world.power_loss(name)
        for name in ("ledger0", "store0"):
            hutch.world.start(name)
            await asyncio.sleep(5)
            seen = await glimpse(hutch)
            assert seen.frames == pytest.approx(RATE_HZ, rel=0.1) and seen.age_s < 0.5

    hutch.run(story)


@pytest.mark.parametrize("stray", [False, True])
def test_frames_that_waited_in_a_lane_do_not_pass_for_fresh_while_the_store_is_away(stray):
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        hutch.world.power_loss("store0")
        if stray:
            await hutch.log.save(frame_records(np.arange(20) + 10**7))
        await asyncio.sleep(3)
        assert (await glimpse(hutch)).age_s < 0.3
        hutch.beam_on, hutch.counted = False, {1: hutch.captured + 40}
        await asyncio.sleep(3)
        await hutch.log.save(frame_records(np.arange(40) + hutch.captured))
        await asyncio.sleep(0.1)
        assert (await glimpse(hutch)).age_s == pytest.approx(3, abs=0.2)

    hutch.run(story)


def test_a_series_that_has_waited_from_its_start_does_not_pass_for_fresh():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        hutch.world.power_loss("store0")
        hutch.beam_on, hutch.counted = False, {2: 40}
        await asyncio.sleep(3)
        await hutch.log.save(frame_records(np.arange(40), run=2))
        await asyncio.sleep(0.1)
        assert (await glimpse(hutch)).age_s > 2.5

    hutch.run(story)


async def send_a_second_of_the_next_series(hutch, run=2):
    for first in range(0, RATE_HZ, 20):
        hutch.counted[run] = max(hutch.counted.get(run, 0), first + 20)
        hutch.host.spawn(hutch.log.save(frame_records(first + np.arange(20), run=run)))
        await asyncio.sleep(20 / RATE_HZ)


@pytest.mark.parametrize("begins_s", [3.0, 3.1, 3.2])
def test_a_prompt_series_that_begins_in_an_outage_is_soon_fresh(begins_s):
    hutch = Hutch()

    async def story():
        hutch.world.power_loss("store0")
        await asyncio.sleep(begins_s)
        hutch.beam_on = False
        await send_a_second_of_the_next_series(hutch)
        assert (await glimpse(hutch)).age_s < 0.3

    hutch.run(story)


def test_a_series_that_is_evenly_late_from_its_start_does_not_pass_for_fresh():
    hutch = Hutch()

    async def story():
        hutch.world.power_loss("store0")
        hutch.beam_on = False
        for captured in range(20, 3 * RATE_HZ + 1, 20):
            hutch.counted[2] = captured
            await asyncio.sleep(20 / RATE_HZ)
        await send_a_second_of_the_next_series(hutch)
        assert (await glimpse(hutch)).age_s > 2.5

    hutch.run(story)


def test_the_start_of_each_short_series_in_an_outage_is_fresh():
    """About three seeds in eight pass by chance, so all of eight must."""

    async def story(hutch):
        hutch.world.power_loss("store0")
        hutch.beam_on = False
        for run in range(2, 7):
            await send_a_second_of_the_next_series(hutch, run)
        hutch.host.spawn(send_a_second_of_the_next_series(hutch, 7))
        await asyncio.sleep(0.3)
        assert (await glimpse(hutch)).age_s < 1

    for hutch in map(Hutch, range(8)):
        hutch.run(lambda hutch=hutch: story(hutch))


def test_frames_of_a_lane_that_was_behind_before_the_outage_do_not_pass_for_fresh():
    hutch = Hutch()

    async def save_late(frames, save=hutch.save):
        await asyncio.sleep(1.5)
        await save(frames)

    async def story():
        hutch.save = save_late
        await asyncio.sleep(4)
        hutch.world.power_loss("store0")
        await asyncio.sleep(5)
        assert 1.5 <= (await glimpse(hutch)).age_s < 1.9

    hutch.run(story)


@pytest.mark.parametrize("store_is_away", [False, True])
def test_a_backlog_that_no_reading_has_counted_yet_does_not_pass_for_fresh(store_is_away):
    """The gateway's stream has stood still, so its counter seemed to as well."""
    hutch = Hutch()

    async def story():
        if store_is_away:
            hutch.world.power_loss("store0")
        await asyncio.sleep(2)
        hutch.beam_on = False
        await asyncio.sleep(6)
        await hutch.log.save(frame_records(np.arange(40) + hutch.captured))
        await asyncio.sleep(0.05)
        assert (await glimpse(hutch)).age_s > 5.9

    hutch.run(story)


def test_frames_that_a_gateway_counts_late_do_not_pass_for_fresh(monkeypatch):
    """Each reaches the ledger before the watermark that counts it."""
    monkeypatch.setattr(
        "tests.ledger.hutch.Watermark", lambda *it, **more: replace(Watermark(*it, **more), lag_s=4.0)
    )
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        hutch.world.power_loss("store0")
        for _ in range(3):
            await asyncio.sleep(0.4)
            assert 4 <= (await glimpse(hutch)).age_s < 4.3

    hutch.run(story)
