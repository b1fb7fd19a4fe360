"""A stop halts the motors, or says that it has not."""

import asyncio

import pytest

from tests.control import test_unfenced
from tests.control.bench import Bench


@pytest.fixture
def bench(monkeypatch):
    return test_unfenced.bench_with_records(monkeypatch, x_mm="m", y_mm="n")


async def move_by_hand(bench, record):
    bench.fields[f"{record}.DMOV"] = 0
    await bench.until(lambda: bench.map.current.kind == "transition")


def test_a_record_that_could_not_be_stopped_is_not_moved(bench):
    async def story():
        bench.forbidden.add("m.STOP")
        assert "write to m.STOP" in (await bench.change(set={"x_mm": 1.0})).warnings[0]
        assert bench.written == []

    bench.run(story)


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize(("moving", "state"), [("m", "failed"), ("n", "settled")])
def test_a_stop_fails_if_a_record_that_it_may_not_write_to_is_moving(bench, moving, state, failover):
    async def story():
        bench.forbidden.add("m.STOP")
        await move_by_hand(bench, moving)
        if failover:
            bench.world.kill("instrument")  # So the stop is still pending.
        await bench.send(id="stop", stop=True)
        await asyncio.sleep(1)
        bench.fields[f"{moving}.DMOV"] = 1
        if failover:
            bench.world.kill(await bench.active_agent())
            bench.world.start("instrument")
        await asyncio.sleep(5)
        decision = await bench.decision("stop")
        assert (decision.state, "write to m.STOP" in decision.failure) == (state, state == "failed")

    bench.run(story)


def test_an_overdue_move_that_runs_on_is_not_called_stopped(bench):
    async def story():
        await bench.send(id="move", set={"x_mm": 1.0})
        await bench.until(lambda: bench.written)
        bench.forbidden.add("m.STOP")
        await move_by_hand(bench, "m")
        await asyncio.sleep(bench.cluster.instrument.move_timeout_s + 1)
        assert "could not be stopped. The IOC does not let" in (await bench.decision("move")).failure

    bench.run(story)


@pytest.mark.parametrize("stop_waits", [False, True])
def test_a_target_that_waited_in_a_hung_ioc_does_not_overtake_a_stop(bench, stop_waits):
    """An IOC serves each connection on a thread of its own, so an earlier agent's write may come second."""

    async def story():
        bench.fields["m.SEVR"] = 3
        bench.away.add("m")
        await asyncio.sleep(3)
        if stop_waits:
            await bench.send(stop=True)
            await asyncio.sleep(1)
        bench.away.clear()
        if not stop_waits:
            await bench.send(stop=True)
        await asyncio.sleep(0.1)
        bench.fields["m.DMOV"] = 0
        bench.written.clear()
        await asyncio.sleep(1)
        assert bench.written == [("m.STOP", 1)]

    bench.run(story)


def test_a_successor_sends_a_stop_however_long_it_has_waited():
    bench = Bench(move_timeout_s=10.0)

    async def story():
        bench.instrument.move_s = 60.0
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        bench.world.partition(["agent0", "agent1"], ["instrument"])
        await bench.send(id="stop", stop=True)
        await asyncio.sleep(11)
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(3)
        bench.world.heal()
        await asyncio.sleep(3)
        assert bench.instrument.actuations[-1] == ("stop", {})
        assert (await bench.decision("stop")).state == "settled"

    bench.run(story)


@pytest.mark.xfail(strict=True, reason="The record cannot show that a target is old, and not a person's.")
def test_a_target_that_a_channel_access_gateway_has_held_is_not_carried_out_after_a_stop(bench):
    async def story():
        await bench.send(set={"x_mm": 1.0})
        await bench.until(lambda: bench.written)
        bench.fields |= {"m.VAL": 0.0, "m.RBV": 0.0}  # The gateway has taken it, and the IOC has not.
        await bench.send(stop=True)
        await asyncio.sleep(10)
        bench.written.clear()
        bench.fields |= {"m.VAL": 1.0, "m.DMOV": 0}
        await asyncio.sleep(2)
        assert bench.written == [("m.STOP", 1)]

    bench.run(story)
