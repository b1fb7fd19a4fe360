"""What viewers are shown, under virtual time, while API processes, the store and the ledger are disturbed."""

import asyncio
from contextlib import suppress

import pytest

from beamloop.api.feed import Feed
from beamloop.api.held import Held, StreamClock
from beamloop.config.cluster import Node
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.ledger.publishing.published import HEAD_KEY
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from tests.api.support import make_cluster, make_result, writes_for

CLUSTER = make_cluster([Node("store", "store", "store:1")])
OWN_AGE_S = 0.05


class Hutch:
    def __init__(self, seed=0, alone=False):
        self.world = World(seed)
        self.feeds = {}
        self.computed_s = {}
        self.stall_s = 0.0
        self._alone = alone

    async def start(self):
        self.world.start("store", lambda host: run_store(host, CLUSTER, CLUSTER.node[0]))
        self.world.start("ledger", self._ledger)
        for name in ("a", "b"):
            self.world.start(name, self._api)
        await asyncio.sleep(1)

    async def ask(self, name):
        """As a request would: inside that process, so that it waits while the process is paused."""

        async def answer():
            with suppress(Unreachable):
                result = await self.feeds[name].current()
                true_age_s = self.world.now() - self.computed_s[result.version] + OWN_AGE_S
                assert result.edge.age_s >= true_age_s - 1e-9
                assert result.edge.stale or true_age_s <= 1
                return result

        return await self.world.hosts[name].spawn(answer())

    async def disturb(self):
        world = self.world
        while True:
            name, for_s = world.random.choice(["a", "b", "store", "ledger"]), world.random.uniform(0.05, 2)
            if world.random.random() < 0.5:
                world.pause(name)
            else:
                world.partition(["store"], [name], one_way=world.random.random() < 0.5)
            await asyncio.sleep(for_s)
            world.resume(name)
            world.heal()
            await asyncio.sleep(world.random.uniform(0, 1))

    async def _api(self, host):
        self.feeds[host.name] = Feed(host, open_store(host, CLUSTER), alone=self._alone)
        await self.feeds[host.name].run()

    async def _ledger(self, host):
        store = open_store(host, CLUSTER)
        while True:
            result = make_result(len(self.computed_s) + 1, age_s=OWN_AGE_S)
            self.computed_s[result.version] = self.world.now()
            stall_s, self.stall_s = self.stall_s, 0.0
            await asyncio.sleep(stall_s)
            with suppress(Unreachable):
                await store.commit({}, writes_for(result))
            await asyncio.sleep(0.05)


def test_a_healthy_feed_overstates_age_by_little():
    hutch = Hutch()

    async def story():
        await hutch.start()
        for _ in range(50):
            await asyncio.sleep(0.013)
            assert (await hutch.ask("a")).edge.age_s < 0.25

    hutch.world.run(story())


def test_a_result_that_a_stalled_ledger_commits_late_is_stale():
    hutch = Hutch()

    async def story():
        await hutch.start()
        hutch.stall_s = 3.0
        late = len(hutch.computed_s) + 1
        while (result := await hutch.ask("a")).version < late:
            await asyncio.sleep(0.005)
        assert (result.version, result.edge.stale) == (late, True)
        await asyncio.sleep(0.3)
        assert not (await hutch.ask("a")).edge.stale

    hutch.world.run(story())


@pytest.mark.parametrize("older_head", [False, True])
def test_a_late_result_is_stale_though_the_store_has_lost_the_one_before(older_head):
    hutch = Hutch(alone=True)

    async def story():
        await hutch.start()
        hutch.stall_s = 3.0
        late = len(hutch.computed_s) + 1
        await asyncio.sleep(0.5)
        store = open_store(hutch.world.host("eraser"), CLUSTER)
        await store.commit({}, {HEAD_KEY: writes_for(make_result(1))[HEAD_KEY] if older_head else None})
        while (result := await hutch.ask("a")).version < late:
            await asyncio.sleep(0.005)
        assert result.edge.stale or result.version > late
        await asyncio.sleep(0.3)
        assert not (await hutch.ask("a")).edge.stale

    hutch.world.run(story())


@pytest.mark.parametrize("alone", [False, True])
def test_a_process_cut_off_from_the_store_answers_only_if_no_other_can_be_ahead(alone):
    hutch = Hutch(alone=alone)

    async def story():
        await hutch.start()
        hutch.world.partition(["b"], ["store"])
        await asyncio.sleep(2)
        result = await hutch.ask("b")
        assert result.edge.stale if alone else result is None

    hutch.world.run(story())


def test_nobody_is_shown_the_results_of_a_store_that_was_rolled_back():
    hutch = Hutch()
    world = hutch.world

    async def story():
        await hutch.start()
        old = world.disks["store"].snapshot()
        await asyncio.sleep(2)
        seen = await hutch.ask("a")
        world.kill("ledger")
        world.kill("b")
        world.rollback("store", old)
        world.start("store")
        world.start("b")
        await asyncio.sleep(2)
        assert [await hutch.ask("a"), await hutch.ask("b")] == [None, None]
        world.start("ledger")
        await asyncio.sleep(1)
        assert (await hutch.ask("b")).version > seen.version

    world.run(story())


@pytest.mark.parametrize("seed", range(6))
def test_a_viewer_that_hops_between_processes_never_steps_backwards(seed):
    hutch = Hutch(seed)
    world = hutch.world

    async def story():
        await hutch.start()
        disturbing = asyncio.create_task(hutch.disturb())
        versions = []
        while world.now() < 20:
            if result := await hutch.ask(world.random.choice("ab")):
                versions.append(result.version)
            await asyncio.sleep(0.02)
        disturbing.cancel()
        assert versions == sorted(versions)
        assert len(set(versions)) > 20

    world.run(story())


def test_a_held_result_turns_stale_on_the_viewers_own_timer_and_never_gives_way_to_an_older_one():
    held = Held()
    assert held.accept(make_result(5, age_s=0.2), as_of_s=10.0)
    assert not held.accept(make_result(4), as_of_s=10.5)
    assert held.stale_at_s == pytest.approx(10.8)
    assert [(r.version, r.edge.stale) for r in (held.shown(10.79), held.shown(10.81))] == [
        (5, False),
        (5, True),
    ]


def test_time_that_an_event_spent_in_a_buffer_counts_as_age():
    clock = StreamClock(requested_s=100.0)
    assert clock.sent_s(server_s=7.0, received_s=100.01) == 100.0
    assert clock.sent_s(server_s=7.05, received_s=130.0) == pytest.approx(100.05, abs=0.001)


@pytest.mark.parametrize(("drift", "most_extra_s"), [(-500e-6, 0.041), (0, 0.003), (500e-6, 0.003)])
def test_clocks_that_drift_for_a_whole_shift_do_not_make_a_stream_look_old(drift, most_extra_s):
    """A slow server's clock looks like a growing delay, so only that may add to the age, or reopen the stream."""
    clock, reopenings = StreamClock(requested_s=0.0), 0
    for second in range(12 * 3600):
        sent_s = clock.sent_s(server_s=second * (1 + drift), received_s=second + 0.002)
        assert second - most_extra_s <= sent_s <= second + 0.003
        if second > clock.reopen_at_s:
            clock.reopen(second + 1)
            reopenings += 1
    assert reopenings <= (second / 30 if drift < 0 else 0)


@pytest.mark.parametrize("drift", [-500e-6, 0, 500e-6])
def test_no_part_of_a_lasting_delay_is_left_out_of_an_age(drift):
    clock = StreamClock(requested_s=0.0)
    for second in range(15):
        assert clock.sent_s(second * (1 + drift), received_s=second + (0.9 if second else 0.0)) <= second


def test_a_viewer_that_stays_behind_its_stream_never_takes_that_for_the_drift_of_clocks():
    clock, opened = StreamClock(requested_s=0.0), 0
    for second in range(3600):
        received_s = second + (0.002 if second == opened else 0.9)
        assert clock.sent_s(server_s=second, received_s=received_s) <= second + 0.035
        if received_s > clock.reopen_at_s:
            clock.reopen(opened := second + 1)


def test_results_that_await_their_head_are_not_shown_by_a_process_whose_watch_begins_again():
    hutch = Hutch()

    async def story():
        await hutch.start()
        hutch.world.pause("ledger")
        store, later = open_store(hutch.world.host("successor"), CLUSTER), make_result(1000, epoch=1)
        await store.commit({}, {key: it for key, it in writes_for(later).items() if key != HEAD_KEY})
        hutch.world.kill("store"), hutch.world.start("store")
        await asyncio.sleep(1)
        assert list(await hutch.feeds["a"].epochs()) == [0]
        await store.commit({}, writes_for(make_result(1001, epoch=2)))
        assert list(await hutch.feeds["a"].epochs()) == [0, 1, 2]

    hutch.world.run(story())
