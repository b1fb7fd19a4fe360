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


async def lose_target_in_a_gateway(bench):
    """The gateway has taken it, and the IOC has not."""
    bench.held = []
    await bench.send(set={"x_mm": 1.0})
    await bench.until(lambda: bench.held)
    assert bench.held == [("m.VAL", 1.0)]
    bench.held = None


async def writes_after(bench, target):
    bench.written.clear()
    bench.fields |= {"m.VAL": target, "m.LVAL": target, "m.DMOV": 0}
    await asyncio.sleep(2)
    return bench.written


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("stop", [False, True])
def test_a_target_that_a_channel_access_gateway_has_held_is_not_carried_out_after_a_stop(
    bench, stop, failover
):
    """Without a stop, its command has failed."""

    async def story():
        await lose_target_in_a_gateway(bench)
        if stop:
            assert (await bench.send(stop=True)).status == "accepted"
        if failover:
            bench.world.kill(await bench.active_agent())
        await asyncio.sleep(10)
        assert await writes_after(bench, 1.0) == [("m.STOP", 1)]
        assert "only after its command had ended" in str([it.warnings for it in bench.map.epochs])

    bench.run(story)


@pytest.mark.parametrize("then", ["another move", "a change of agent", "a stop on the way"])
def test_a_held_target_is_stopped_although_its_command_was_sent_again(bench, then):
    async def story():
        await lose_target_in_a_gateway(bench)
        await asyncio.sleep(5)
        if then == "a stop on the way":
            await lose_target_in_a_gateway(bench)
            assert await writes_after(bench, 1.0) == []
            await bench.send(stop=True)
            await asyncio.sleep(0.3)
            bench.fields |= {"m.VAL": 0.5, "m.RBV": 0.5, "m.DMOV": 1}
        else:
            await bench.change(set={"x_mm": 1.0})
            if then == "a change of agent":
                bench.world.kill(await bench.active_agent())
                await asyncio.sleep(10)
            await bench.change(set={"x_mm": 2.0})
            assert bench.written == [("m.VAL", 1.0), ("m.VAL", 2.0)]
        await asyncio.sleep(3)
        assert await writes_after(bench, 1.0) == [("m.STOP", 1)]
        bench.fields |= {"m.VAL": 0.0, "m.RBV": 0.0, "m.DMOV": 1}
        await asyncio.sleep(1)
        assert await writes_after(bench, 1.0) == []

    bench.run(story)


def test_a_jog_from_a_target_that_had_to_be_sent_again_is_not_stopped(bench):
    async def story():
        await lose_target_in_a_gateway(bench)
        await asyncio.sleep(5)
        await bench.change(set={"x_mm": 1.0})
        await asyncio.sleep(1)
        bench.fields |= {"m.RBV": 1.5, "m.DMOV": 0}
        await asyncio.sleep(2)
        assert bench.written == [("m.VAL", 1.0)]

    bench.run(story)


def test_each_of_two_held_writes_of_one_target_is_stopped(bench):
    async def story():
        for _ in range(2):
            await lose_target_in_a_gateway(bench)
            await asyncio.sleep(5)
        for is_held in (True, True, False):
            assert set(await writes_after(bench, 1.0)) == ({("m.STOP", 1)} if is_held else set())
            bench.fields |= {"m.VAL": 0.0, "m.DMOV": 1}
            await asyncio.sleep(1)

    bench.run(story)


@pytest.mark.xfail(strict=True, reason="A write that changes no field cannot be seen to arrive.")
def test_a_held_write_of_the_target_that_the_record_had_already_is_stopped(bench):
    async def story():
        await bench.change(set={"x_mm": 1.0})
        await lose_target_in_a_gateway(bench)
        await asyncio.sleep(5)
        await bench.change(set={"x_mm": 2.0})
        assert await writes_after(bench, 1.0) == [("m.STOP", 1)]

    bench.run(story)


@pytest.mark.xfail(strict=True, reason="The record cannot show that a target is a person's, and not old.")
def test_a_person_who_makes_a_lost_move_by_hand_is_not_stopped(bench):
    async def story():
        await lose_target_in_a_gateway(bench)
        await asyncio.sleep(5)
        assert await writes_after(bench, 1.0) == []

    bench.run(story)


@pytest.mark.parametrize("because", ["another target", "stopped once", "long ago"])
def test_other_moves_by_hand_after_a_lost_target_are_not_stopped(bench, monkeypatch, because):
    monkeypatch.setattr("beamloop.control.agent.late_targets.WATCHED_FOR_S", 15.0)

    async def story():
        await lose_target_in_a_gateway(bench)
        await asyncio.sleep(16 if because == "long ago" else 3)
        if because == "stopped once":
            assert await writes_after(bench, 1.0) == [("m.STOP", 1)]
            bench.fields |= {"m.VAL": 0.0, "m.DMOV": 1}
            await asyncio.sleep(1)
        assert await writes_after(bench, 1.5 if because == "another target" else 1.0) == []

    bench.run(story)


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("move", ["made", "stopped at once", "refused"])
def test_a_target_that_is_not_on_its_way_may_be_given_by_hand(bench, move, failover):
    async def story():
        if move == "refused":
            bench.forbidden.add("m.VAL")
        await bench.send(set={"x_mm": 1.0})
        if move == "stopped at once":
            while not bench.written:
                await asyncio.sleep(0.001)
            await asyncio.sleep(0.003)
        else:
            await asyncio.sleep(2)
        bench.fields |= {"m.VAL": 0.0, "m.RBV": 0.0}
        await asyncio.sleep(2)
        if failover:
            bench.world.kill(await bench.active_agent())
            await asyncio.sleep(5)
        assert await writes_after(bench, 1.0) == []

    bench.run(story)


def test_a_target_that_a_gateway_passes_on_within_the_stall_time_is_carried_out(bench):
    async def story():
        before = bench.map.current.number
        await lose_target_in_a_gateway(bench)
        await asyncio.sleep(0.6)
        assert await writes_after(bench, 1.0) == []
        bench.fields |= {"m.RBV": 1.0, "m.DMOV": 1}
        after = await bench.settled(before)
        assert (after.setting["x_mm"], after.warnings) == (1.0, ())

    bench.run(story)


@pytest.mark.xfail(strict=True, reason="Channel Access cannot take a write back, so it can only be halted.")
def test_a_short_move_that_a_channel_access_gateway_has_held_is_not_made_after_a_stop(bench):
    async def story():
        before = bench.map.current.number
        await lose_target_in_a_gateway(bench)
        await bench.send(stop=True)
        stopped = await bench.settled(before)
        bench.fields |= {"m.VAL": 1.0, "m.RBV": 1.0}
        assert (await bench.settled(stopped.number)).setting["x_mm"] == 0.0

    bench.run(story)
