"""The gateway saves a series that is armed while the store or the agent is away. A cluster in virtual time."""

import asyncio
from collections import defaultdict, deque
from contextlib import aclosing

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.gateway.receiver import Receiver
from beamloop.adapters.gateway.series import SeriesRegister
from beamloop.adapters.unplaced import find_unplaced
from beamloop.config.cluster import Node
from beamloop.control import epoch_map
from beamloop.control.agent.devices import Devices
from beamloop.control.instrument import Series
from beamloop.control.log import control_log
from beamloop.control.log.control_log import ControlLog
from beamloop.control.store import open_store
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.client import Delivery
from beamloop.storage.frame_range import RangeReader
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import Beamline, frames
from tests.adapters.test_dectris_series import Dealt
from tests.control.test_dead_racks import restart_two_edge_nodes_then_lose_the_others


@pytest.mark.parametrize("standby", [False, True])
@pytest.mark.parametrize("away", ["store", "agent"])
def test_series_are_saved_during_an_outage_and_counted_after_it(away, standby):
    beamline = Beamline(standby=standby)

    async def story():
        beamline.world.kill(away)
        for series in range(1, 51):
            beamline.queue += [start(series, number_of_images=2), *frames(0, 1, series=series), end(series)]
            await asyncio.sleep(0.2)
        await asyncio.sleep(1.5)
        assert sorted(beamline.pixels) == [(run, frame) for run in range(1, 51) for frame in (0, 1)]
        beamline.world.start(away)
        await beamline.until(lambda: beamline.seen.current and beamline.seen.current.run == 50)
        assert await beamline.counts_when_final() == [[2, 2]] * 50

    beamline.run(story)


def test_a_gateway_that_restarts_in_the_outage_carries_on_the_run_that_it_gave():
    beamline = Beamline()

    async def story():
        beamline.world.kill("agent")
        beamline.queue += [start(), *frames(*range(10))]
        await asyncio.sleep(2)
        beamline.world.kill("gateway")
        beamline.world.start("gateway")
        beamline.queue += frames(*range(10, 20))
        await asyncio.sleep(2)
        assert sorted(beamline.pixels) == [(1, frame) for frame in range(20)]
        beamline.world.start("agent")
        beamline.queue.append(end())
        assert await beamline.counts_when_final() == [[20, 20]]

    beamline.run(story)


def test_a_gateway_that_cannot_hear_its_rival_gives_a_series_the_same_run():
    """The rival is the one that the agent reads."""
    beamline = Dealt()

    async def story():
        cuts = beamline.world.partition(["gateway"], ["standby", "agent"])
        await asyncio.sleep(6)
        beamline.sockets["gateway"].append(start())
        await beamline.deal(range(200), 1)
        beamline.world.heal(cuts)
        beamline.sockets["gateway"].append(end())
        assert await beamline.counts_when_final() == [[200, 200]]

    beamline.run(story)


@pytest.mark.parametrize("forgets_again", [False, True])
@pytest.mark.parametrize("standby", [False, True])
@pytest.mark.parametrize("away", ["store", "agent"])
def test_a_gateway_that_starts_or_takes_over_in_an_outage_saves_new_series(away, standby, forgets_again):
    beamline = Beamline(standby=standby)

    async def restart(name):
        beamline.world.kill(name)
        await asyncio.sleep(2)
        beamline.world.start(name)

    async def story():
        names = ["gateway", "standby" if standby else "gateway"]
        for series in range(1, 9):
            if series == 2:
                beamline.world.kill(away)
            if series in (4, 7):
                await restart(names[series % 2])
            beamline.queue += [start(series, number_of_images=2), *frames(0, 1, series=series), end(series)]
            await asyncio.sleep(3)
            assert len(beamline.pixels) == 2 * series  # By run and frame.
        if forgets_again:
            await restart(names[0])
        beamline.world.start(away)
        await beamline.until(lambda: beamline.seen.current.run == max(beamline.pixels)[0])
        # Only a later series ends one whose end nobody saw.
        beamline.queue += [start(9, number_of_images=2), *frames(0, 1, series=9), end(9)]
        assert await beamline.counts_when_final() == [[2, 2]] * 9

    beamline.run(story)


class Marked(Beamline):
    """Each image holds its series' number. A third gateway has no address, and each has a socket of its own."""

    def __init__(self, **options):
        super().__init__(**options)
        self.sockets, self.series_by_run = defaultdict(deque), defaultdict(set)

    start_gateway = Dealt.start_gateway

    def alarms(self):
        """As the edge nodes' reducer."""
        return []

    def reduce(self, run, frames, info):
        self.series_by_run[run] |= {it.item() for it in frames}
        return super().reduce(run, frames, info)

    async def send(self, series, to, each_s=3.0):
        for it in series:
            pixels = np.full((1, 1), it, np.uint16)
            self.sockets[to] += [start(it, number_of_images=1), image(0, pixels, series=it), end(it)]
            await asyncio.sleep(each_s)

    def replace(self, name):
        self.world.wipe(name)
        self.world.start(name)

    async def until_included(self, count):
        await self.until(lambda: sum(it.edge.coverage.included for it in self.results) == count)

    def check(self, last):
        assert sorted(map(sorted, self.series_by_run.values())) == [[it] for it in range(1, last + 1)]


@pytest.mark.parametrize(
    ("away", "unsaved", "had_a_permit"),
    [("agent", 1, False), ("store", 1, False), ("agent", 110, True), ("agent", 110, False)],
)
def test_a_gateway_with_an_empty_disk_reuses_no_run_whose_frames_another_still_holds(
    away, unsaved, had_a_permit
):
    beamline = Marked()
    world = beamline.world

    async def story():
        beamline.start_gateway("third", 6)
        await beamline.send([1], "gateway")
        world.kill(away)
        if not had_a_permit:
            beamline.replace("gateway")
        cuts = world.partition(["third"], ["edge0", "edge1"])
        await beamline.send(range(2, 2 + unsaved), "third", 0.11)
        await asyncio.sleep(3)
        beamline.replace("gateway")
        await beamline.send([2 + unsaved], "gateway")
        world.heal(cuts)
        await asyncio.sleep(5)
        beamline.check(2 + unsaved)

    beamline.run(story)


def test_an_agent_reuses_no_run_that_a_lost_gateway_gave_without_a_permit():
    beamline = Marked()
    world = beamline.world

    async def story():
        await beamline.send([1], "gateway")
        old = world.disks["gateway"].snapshot()
        cuts = world.partition(["agent"], ["gateway"])
        beamline.replace("gateway")
        await beamline.send([2], "gateway")
        world.kill("gateway")
        world.rollback("gateway", old)
        world.heal(cuts)
        world.start("gateway")
        await asyncio.sleep(2)
        await beamline.send(range(3, 90), "gateway", 0.1)
        await asyncio.sleep(2)
        beamline.check(89)

    beamline.run(story)


@pytest.mark.parametrize("restarted", [[], ["edge0"], ["edge0", "edge1"]], ids=str)
def test_an_agent_reuses_no_claimed_run_however_long_the_control_log_takes_to_read(restarted, monkeypatch):
    beamline, read_all = Marked(), ControlLog._read_all
    world = beamline.world

    async def slowly(*arguments):
        await asyncio.sleep(3)
        await read_all(*arguments)

    async def story():
        await beamline.send([1], "gateway")
        cuts = world.partition(["agent"], ["gateway"])
        beamline.replace("gateway")
        await beamline.send([2], "gateway")
        world.wipe("gateway")
        for name in restarted:
            world.kill(name)
            world.start(name)
        monkeypatch.setattr(ControlLog, "_read_all", slowly)
        world.heal(cuts)
        world.start("gateway")
        await asyncio.sleep(6)
        await beamline.send(range(3, 90), "gateway", 0.1)
        await asyncio.sleep(2)
        beamline.check(89)

    beamline.run(story)


def test_a_standby_takes_over_with_two_dead_edge_nodes_though_the_others_once_restarted():
    beamline = Marked(standby=True)
    more = (Node(name, "edge", f"{name}:1", threads=1) for name in ("edge2", "edge3"))
    beamline.cluster = replace(beamline.cluster, node=(*beamline.cluster.node, *more))

    async def story():
        await beamline.send([1], "gateway", 0.5)
        await restart_two_edge_nodes_then_lose_the_others(beamline.world)
        beamline.world.kill("gateway")
        await beamline.send([2], "standby")
        await beamline.until_included(2)

    beamline.run(story)


def test_a_standby_takes_over_with_two_dead_edge_nodes_though_the_others_have_just_restarted():
    beamline = Marked(standby=True)
    more = (Node(name, "edge", f"{name}:1", threads=1) for name in ("edge2", "edge3"))
    beamline.cluster = replace(beamline.cluster, node=(*beamline.cluster.node, *more))

    async def story():
        await beamline.send([1], "gateway")
        for name in ("edge0", "edge1", "edge2", "edge3", "gateway"):
            beamline.world.kill(name)
        for name in ("edge0", "edge1"):
            beamline.world.start(name)
        await beamline.send([2], "standby")
        await beamline.until(lambda: len(beamline.runs) == 2)

    beamline.run(story)


def test_a_gateway_that_wakes_with_an_old_permit_reuses_no_run_of_its_successor():
    beamline = Marked(standby=True)
    world = beamline.world

    async def story():
        await beamline.send([1], "gateway")
        world.pause("gateway")
        await beamline.send([2, 3, 4], "standby")
        world.kill("agent")
        world.kill("standby")
        world.resume("gateway")
        await beamline.send(range(5, 120), "gateway", 0.15)
        await asyncio.sleep(4)
        beamline.check(119)

    beamline.run(story)


def test_a_series_is_counted_under_its_gateways_run_though_an_agent_without_a_store_had_chosen_another():
    beamline = Marked()
    world = beamline.world

    async def story():
        beamline.start_gateway("third", 6)
        await beamline.send([1], "gateway")
        world.kill("store")
        await beamline.send([2], "third", 0.3)
        beamline.replace("gateway")
        await beamline.send([3], "third")
        world.start("store")
        await beamline.send([4, 5], "third")
        await beamline.until_included(5)

    beamline.run(story)


def test_an_empty_series_that_was_passed_over_holds_up_no_later_one(monkeypatch):
    beamline, read = Marked(), SeriesRegister.read

    async def story():
        await beamline.send([1], "gateway")
        monkeypatch.setattr(
            SeriesRegister, "read", lambda *it: [Series("empty", 0, 0, ended=True), *read(*it)]
        )
        await beamline.send([2], "gateway")
        await beamline.until_included(2)

    beamline.run(story)


async def forget_held_series(beamline, saved):
    """Series 2 is forgotten, and series 3 counted, while the third gateway holds the former's first image."""
    world = beamline.world
    beamline.start_gateway("third", 6)
    await beamline.send([1], "gateway")
    world.kill("agent")
    world.partition(["third"], ["edge0", "edge1"])
    beamline.sockets["third"] += [start(2), *frames(0, series=2)]
    beamline.sockets["gateway"] += frames(*saved, series=2)
    await asyncio.sleep(2)
    beamline.replace("gateway")
    world.start("agent")
    await beamline.send([3], "gateway")
    await beamline.until(lambda: beamline.seen.current.run > 2)
    world.heal()


def test_a_forgotten_series_of_a_gateway_is_counted_from_its_first_image():
    beamline = Marked()

    async def story():
        await forget_held_series(beamline, saved=[1, 2])
        await beamline.until_included(5)

    beamline.run(story)


def test_a_forgotten_series_that_began_above_zero_lacks_no_frame(monkeypatch):
    beamline, sighting = Marked(), Receiver._sighting

    async def story():
        await beamline.send([1], "gateway")
        beamline.world.kill("agent")
        with monkeypatch.context() as patch:  # As a source does in the middle of a pattern of tags.
            patch.setattr(Receiver, "_sighting", lambda *it: replace(sighting(*it), first_frame=3))
            beamline.sockets["gateway"] += [start(2), *frames(3, 4, series=2), end(2)]
            await asyncio.sleep(2)
        beamline.replace("gateway")
        beamline.world.start("agent")
        await beamline.send([3], "gateway")
        await beamline.until_included(4)
        assert sum(it.edge.coverage.captured for it in beamline.results) == 4

    beamline.run(story)


@pytest.mark.parametrize("restarted", [None, "ledger", "agent"])
def test_a_forgotten_series_is_counted_though_it_is_saved_after_the_next(restarted):
    beamline = Marked()

    async def story():
        await forget_held_series(beamline, saved=[])
        if restarted:
            beamline.world.kill(restarted)
            beamline.world.start(restarted)
        await beamline.until_included(3)
        await beamline.send([4], "gateway")
        await beamline.until_included(4)
        host = beamline.world.host("operator")
        health = await Caller(host, "ledger:1").call(HealthRequest(), Health, timeout_s=1)
        assert not any(it.startswith("identity") for it in health.alarms)
        known = epoch_map.EpochMap(beamline.cluster.detector.rate_hz)
        known.apply(await open_store(host, beamline.cluster).read(prefixes=[epoch_map.PREFIX]), None)
        assert known.locate(2, 0).out_of_turn and not known.locate(3, 0).out_of_turn
        epochs = [replace(it, end_frame=known.final_end(it)) for it in known.epochs]
        ranges = RangeReader(host, beamline.cluster.nodes("edge"))
        assert not await find_unplaced(ranges, epochs, 100)

    beamline.run(story)


@pytest.mark.parametrize("unread_s", [0.15, 0.4])
def test_late_images_of_an_ended_series_are_counted_though_one_reading_shows_the_next_series_too(unread_s):
    beamline = Marked()

    async def story():
        beamline.sockets["gateway"] += [start(number_of_images=3), *frames(0), end()]
        await asyncio.sleep(3)
        beamline.world.pause("agent")
        beamline.sockets["gateway"] += frames(1, 2)
        await beamline.send([2], "gateway", unread_s)
        beamline.world.resume("agent")
        await beamline.until_included(4)

    beamline.run(story)


def test_an_experiment_begins_with_run_1_though_its_agent_is_slow_to_start(monkeypatch):
    beamline, read_counter = Marked(), Devices.read_counter

    async def late(*arguments):
        await asyncio.sleep(6 - beamline.world.now())
        return await read_counter(*arguments)

    monkeypatch.setattr(Devices, "read_counter", late)

    async def story():
        await beamline.send([1], "gateway")
        await beamline.until_included(1)
        assert beamline.runs == [1]

    beamline.run(story)


def test_a_series_keeps_its_run_though_its_gateway_forgets_it_in_an_outage():
    beamline = Marked()

    async def story():
        beamline.world.kill("agent")
        beamline.sockets["gateway"] += [start(), *frames(0)]
        await asyncio.sleep(2)
        beamline.replace("gateway")
        beamline.sockets["gateway"] += frames(1)
        await asyncio.sleep(4)
        assert sorted(beamline.pixels) == [(1, 0), (1, 1)]

    beamline.run(story)


def test_a_gateway_gets_runs_without_an_agent_though_the_control_log_takes_long_to_read(monkeypatch):
    beamline, follow = Marked(), control_log.follow

    async def slowly(*arguments):
        async with aclosing(follow(*arguments)) as deliveries:
            async for delivery in deliveries:
                for batch in delivery.batches:
                    await asyncio.sleep(0.5)
                    yield Delivery([batch], False)
                yield delivery

    async def story():
        await beamline.send(range(1, 5), "gateway", 0.3)
        beamline.world.kill("agent")
        monkeypatch.setattr(control_log, "follow", slowly)
        monkeypatch.setattr(control_log, "GIVE_UP_S", 1.0)
        beamline.replace("gateway")
        await beamline.send([5], "gateway")
        await beamline.until(lambda: len(beamline.series_by_run) == 5)

    beamline.run(story)
