"""A stop halts the motors, or says that it has not."""

import asyncio

import msgspec
import pytest

from beamloop.control.agent.command_log import CommandLog
from beamloop.control.agent.state import AgentState, decode_head
from beamloop.control.epics.record import Record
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


async def write_a_target_that_does_not_show(bench):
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


@pytest.mark.parametrize(("after_s", "target"), [(5, 1.0), (16, 1.0), (3, 1.5)])
def test_a_person_who_makes_a_lost_move_by_hand_is_not_stopped(bench, after_s, target):
    async def story():
        await write_a_target_that_does_not_show(bench)
        await asyncio.sleep(after_s)
        assert await writes_after(bench, target) == []

    bench.run(story)


def test_a_jog_from_a_target_that_had_to_be_sent_again_is_not_stopped(bench):
    async def story():
        await write_a_target_that_does_not_show(bench)
        await asyncio.sleep(5)
        await bench.change(set={"x_mm": 1.0})
        await asyncio.sleep(1)
        bench.fields |= {"m.RBV": 1.5, "m.DMOV": 0}
        await asyncio.sleep(2)
        assert bench.written == [("m.VAL", 1.0)]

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


def test_a_target_that_a_record_shows_within_the_stall_time_is_carried_out(bench):
    async def story():
        before = bench.map.current.number
        await write_a_target_that_does_not_show(bench)
        await asyncio.sleep(0.6)
        assert await writes_after(bench, 1.0) == []
        bench.fields |= {"m.RBV": 1.0, "m.DMOV": 1}
        after = await bench.settled(before)
        assert (after.setting["x_mm"], after.warnings) == (1.0, ())

    bench.run(story)


def test_an_agents_state_with_the_watched_targets_of_release_0_4_0_is_read():
    stored = b'{"order":7,"told_records":[7,false],"unshown_targets":[["x_mm",1.0,1799400000.5,false]]}'
    head = msgspec.json.decode(stored, type=AgentState)
    assert (head.order, head.told_records) == (7, (7, False))


@pytest.mark.parametrize(("successor", "blockers"), [("agent1", ("agent0",)), ("agent0", ())])
def test_a_block_that_release_0_4_0_stored_holds_for_other_agents(bench, successor, blockers):
    head = decode_head(b'{"agent":"agent1","blocked_by":"agent0"}')
    CommandLog(bench.cluster, head, successor, 0.0, float)
    assert (head.blockers, head.blocked_by) == (blockers, "")


async def pause_the_agent_in_its_stop(bench, monkeypatch, method, *, before):
    """Returns its name once its successor has ended the stop. It is paused `before` or after a method of `Record`."""
    first, number, plain = await bench.active_agent(), bench.map.current.number, getattr(Record, method)

    async def pausing(*arguments):
        monkeypatch.setattr(Record, method, plain)
        result = None if before else await plain(*arguments)
        bench.world.pause(first)
        await asyncio.sleep(0.001)
        return await plain(*arguments) if before else result

    monkeypatch.setattr(Record, method, pausing)
    bench.instrument.move_s = 2.0
    await bench.send(set={"jet_um": 50.0})
    await asyncio.sleep(0.5)
    assert (await bench.send(stop=True)).status == "accepted"
    await bench.settled(number)
    assert await bench.active_agent() != first
    return first


@pytest.mark.parametrize("stored", [False, True])
def test_an_agent_that_is_paused_while_it_reads_for_a_stop_writes_nothing_when_it_wakes(
    bench, monkeypatch, stored
):
    async def story():
        bench.fields |= {"m.VAL": 4.0, "m.DISA": 1} if stored else {}
        await asyncio.sleep(3)
        method = "_disabled" if stored else "holds_a_target"
        first = await pause_the_agent_in_its_stop(bench, monkeypatch, method, before=False)
        bench.fields["m.DISA"] = 0
        await bench.change(set={"x_mm": 2.0})
        bench.written.clear()
        bench.world.resume(first)
        await asyncio.sleep(2)
        assert bench.written == []

    bench.run(story)


def test_no_record_is_moved_while_a_paused_agent_may_still_take_a_target_back(bench, monkeypatch):
    async def story():
        bench.fields |= {"m.VAL": 4.0, "m.DISA": 1}
        await asyncio.sleep(3)
        first = await pause_the_agent_in_its_stop(bench, monkeypatch, "write_target", before=True)
        assert [it for it in bench.written if it[0] != "n.STOP"] == [("m.VAL", 0), ("m.STOP", 1)]
        bench.fields["m.DISA"] = 0
        assert (await bench.send(set={"x_mm": 2.0})).code == "blocked"
        bench.world.resume(first)
        await asyncio.sleep(2)
        assert (await bench.change(set={"x_mm": 2.0})).setting["x_mm"] == 2.0

    bench.run(story)


def test_a_record_that_was_away_at_the_stop_has_its_stored_target_taken_back(bench):
    async def story():
        bench.fields |= {"m.VAL": 4.0, "m.DISA": 1}
        await asyncio.sleep(0.2)
        bench.away.add("m")
        assert (await bench.send(id="stop", stop=True)).status == "accepted"
        await asyncio.sleep(1)
        bench.away.clear()
        await asyncio.sleep(5)
        assert ((await bench.decision("stop")).state, bench.fields["m.VAL"]) == ("settled", 0)

    bench.run(story)


def test_a_second_agent_that_is_paused_in_a_stop_blocks_moves_too(bench, monkeypatch):
    async def story():
        bench.fields |= {"m.VAL": 4.0, "m.DISA": 1}
        await asyncio.sleep(3)
        first = await pause_the_agent_in_its_stop(bench, monkeypatch, "write_target", before=True)
        second, plain = await bench.active_agent(), Record.write_target

        async def changing_places(*arguments):
            monkeypatch.setattr(Record, "write_target", plain)
            bench.world.pause(second)
            bench.world.resume(first)
            await asyncio.sleep(0.001)
            await plain(*arguments)

        monkeypatch.setattr(Record, "write_target", changing_places)
        bench.fields["m.VAL"] = 4.0
        await bench.send(set={"jet_um": 0.0})
        await asyncio.sleep(0.5)
        assert (await bench.send(stop=True)).status == "accepted"
        await asyncio.sleep(10)
        assert await bench.active_agent() == first
        bench.fields["m.DISA"] = 0
        reply = await bench.send(set={"x_mm": 2.0})
        assert reply.code == "blocked"
        assert second in reply.reason
        bench.world.resume(second)
        await asyncio.sleep(2)
        assert (await bench.change(set={"x_mm": 2.0})).setting["x_mm"] == 2.0

    bench.run(story)
