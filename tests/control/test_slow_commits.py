"""Steering while an edge node's disk takes seconds for a sync, or while an IOC is away."""

import asyncio

import pytest

from tests.control import test_unfenced
from tests.control.stores import patiently


@pytest.fixture
def bench(monkeypatch):
    return test_unfenced.bench_with_records(monkeypatch, x_mm="m", y_mm="n")


def slow_down(bench):
    for node in bench.cluster.nodes("edge"):
        bench.world.host(node.name).disk.sync_s = 1.5


def test_a_stop_reaches_the_records_however_slow_the_commits_are(bench):
    async def story():
        bench.instrument.move_s = 30.0
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        slow_down(bench)
        await asyncio.sleep(3)
        await bench.send(stop=True)
        await bench.until(lambda: len(bench.written) == 2, within_s=12)
        assert sorted(bench.written) == [("m.STOP", 1), ("n.STOP", 1)]

    bench.run(story)


def test_a_move_of_two_records_is_made_whole_however_slow_the_commits_are(bench):
    async def story():
        slow_down(bench)
        await asyncio.sleep(3)
        await bench.send(set={"x_mm": 1.0, "y_mm": 2.0})
        await bench.until(lambda: len(bench.written) == 2)
        assert bench.written == [("m.VAL", 1.0), ("n.VAL", 2.0)]

    bench.run(story)


def test_a_retry_waits_for_no_commit_of_its_own(bench):
    async def story():
        bench.instrument.move_s = 30.0
        command = bench.command(set={"jet_um": 5.0})
        reply = await bench.steering.submit(command, "tester")
        await asyncio.sleep(1)
        slow_down(bench)
        began = bench.world.now()
        assert await bench.steering.submit(command, "tester") == reply
        assert bench.world.now() - began < 0.1

    bench.run(story)


@pytest.mark.parametrize("still_moving", [False, True])
def test_a_successor_finishes_a_stop_only_for_the_record_that_was_away(bench, still_moving):
    async def story():
        bench.instrument.move_s = 30.0
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        bench.away.add("n")
        await bench.send(stop=True)
        await asyncio.sleep(1)
        bench.fields["m.DMOV"] = 0  # Somebody moves it.
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(2)
        bench.fields["n.DMOV"] = not still_moving
        bench.away.clear()
        await asyncio.sleep(1)
        assert bench.written == [("m.STOP", 1), *[("n.STOP", 1)] * still_moving]

    bench.run(story)


def test_a_stop_reaches_the_records_however_slow_the_stores_disk_is(bench):
    async def story():
        bench.instrument.move_s = 30.0
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        bench.world.kill({"agent0": "agent1", "agent1": "agent0"}[await bench.active_agent()])
        bench.world.host("store0").disk.sync_s = 0.4
        bench.world.host("ledger").spawn(keep_committing())
        await asyncio.sleep(3)
        await bench.send(stop=True)
        await bench.until(lambda: len(bench.written) == 2, within_s=15)
        assert sorted(bench.written) == [("m.STOP", 1), ("n.STOP", 1)]

    async def keep_committing():
        while True:
            await patiently(lambda: bench.store.commit({}, {"result": b""}))

    bench.run(story)
