"""A stop that cannot be decided halts the motors all the same, and is recorded afterwards."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.control.steering import HALTED, AgentTime, AskAgentTime, HaltMotors
from beamloop.errors import BeamloopError, Refused
from beamloop.net.calls import Caller, Done
from tests.control.bench import Bench, Instrument
from tests.control.test_unfenced import bench_with_records

OUTAGES = [["store0"], ["edge0", "edge1", "edge2"], ["store0", "active"]]


async def begin_long_move(bench, command_id="move"):
    bench.instrument.move_s = 10.0
    await bench.send(id=command_id, set={"jet_um": 100.0})
    await asyncio.sleep(1)


@pytest.mark.parametrize("away", OUTAGES, ids=" ".join)
@pytest.mark.parametrize("epoch", [0, 1], ids=["outdated", "current"])
def test_a_stop_halts_a_motor_during_an_outage(away, epoch):
    bench = Bench()

    async def story():
        bench.instrument.move_s = 20.0
        await bench.send(id="move", set={"jet_um": 100.0})
        await asyncio.sleep(1)
        names = [await bench.active_agent() if it == "active" else it for it in away]
        for name in names:
            bench.world.kill(name)
        reply = await bench.send(id="stop", stop=True, epoch=epoch)
        assert reply.status == "unknown" and HALTED in reply.reason
        await asyncio.sleep(20)
        for name in names:
            bench.world.start(name)
        assert 5 < (await bench.settled(0)).setting["jet_um"] < 15
        assert (await bench.decision("move")).state == "failed"
        await asyncio.sleep(3)
        assert await bench.decision("stop")
        assert (await bench.change(set={"jet_um": 50.0}, decisions=2)).setting["jet_um"] == 50

    bench.run(story)


@pytest.mark.parametrize("away", OUTAGES[:2], ids=" ".join)
def test_a_stop_in_an_outage_is_recorded_though_every_agent_loses_power(away):
    bench = Bench()

    async def story():
        await begin_long_move(bench)
        for name in away:
            bench.world.kill(name)
        assert HALTED in (await bench.send(id="stop", stop=True)).reason
        for name in ("agent0", "agent1"):
            bench.world.power_loss(name)
        for name in ("agent0", "agent1", *away):
            bench.world.start(name)
        assert (await bench.settled(0)).setting["jet_um"] < 50
        await asyncio.sleep(3)
        assert (await bench.decision("stop")).command.stop

    bench.run(story)


@pytest.mark.parametrize("failover", [False, True])
def test_a_move_that_waits_is_not_sent_after_a_halt(failover):
    bench = Bench()

    async def story():
        active = await bench.active_agent()
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        await bench.send(id="move", set={"jet_um": 5.0})
        bench.world.kill("store0")
        assert HALTED not in (await bench.send(stop=True)).reason
        if failover:
            bench.world.kill(active)
        bench.world.start("instrument")
        bench.world.start("store0")
        assert (await bench.settled(0)).setting["jet_um"] == 0
        assert (await bench.decision("move")).failure_code == "stopped"

    bench.run(story)


@pytest.mark.parametrize("agents", [1, 2])
def test_a_delayed_halt_and_the_retry_of_a_decided_stop_leave_a_later_move_alone(agents):
    bench = Bench(agents=agents)

    async def story():
        agent, stop = Caller(bench.world.host("client"), "agent0:1"), bench.command(id="stop", stop=True)
        then = await agent.call(AskAgentTime(), AgentTime, timeout_s=1)
        reply = await bench.steering.submit(stop)
        bench.instrument.move_s = 10.0
        await bench.send(set={"jet_um": 100.0}, after="stop")
        await asyncio.sleep(1)
        with pytest.raises(BeamloopError, match="delayed"):
            await agent.call(HaltMotors(bench.command(stop=True), "", then.time_s), Done, timeout_s=1)
        bench.world.kill("store0")
        again = await bench.steering.submit(stop)
        bench.world.start("store0")
        assert (await bench.settled(0)).setting["jet_um"] == 100
        assert again == reply

    bench.run(story)


def test_a_halt_for_one_move_leaves_other_knobs_running():
    bench = Bench()

    async def story():
        await begin_long_move(bench)
        bench.instrument.turn("dilution", 30.0)
        bench.world.kill("store0")
        await bench.send(stop=True, only="move")
        await asyncio.sleep(10)
        values = bench.instrument.values(bench.world.now())
        assert values["jet_um"] < 30 and values["dilution"] == 30

    bench.run(story)


def test_a_halt_writes_only_stop_and_only_to_records_that_move(monkeypatch):
    bench = bench_with_records(monkeypatch, x_mm="m", y_mm="n")

    async def story():
        bench.fields["m.DMOV"] = 0
        bench.world.kill("store0")
        await bench.send(stop=True)
        assert set(bench.written) == {("m.STOP", 1)}

    bench.run(story)


def test_the_retry_of_a_stop_leaves_a_later_move_by_hand_alone_and_a_new_stop_halts_it(monkeypatch):
    bench = bench_with_records(monkeypatch, x_mm="m", y_mm="n")

    async def story():
        bench.fields["m.DMOV"] = 0
        bench.world.kill("store0")
        await bench.steering.submit(stop := bench.command(stop=True))
        assert set(bench.written) == {("m.STOP", 1)}
        bench.written.clear()
        bench.fields["m.DMOV"] = bench.fields["n.DMOV"] = 0
        assert HALTED in (await bench.steering.submit(stop)).reason
        assert not bench.written
        await bench.send(stop=True)
        assert set(bench.written) == {("m.STOP", 1), ("n.STOP", 1)}

    bench.run(story)


def test_the_retry_of_a_stop_goes_only_to_the_record_that_ignored_it(monkeypatch):
    bench = bench_with_records(monkeypatch, x_mm="m", y_mm="n")

    async def story():
        bench.fields["m.DMOV"], bench.fields["m.DISP"] = 0, 1
        bench.world.kill("store0")
        await bench.steering.submit(stop := bench.command(stop=True))
        bench.written.clear()
        bench.fields["n.DMOV"] = 0
        assert HALTED not in (await bench.steering.submit(stop)).reason
        assert set(bench.written) == {("m.STOP", 1)}

    bench.run(story)


@pytest.mark.parametrize("fault", ["kill", "pause", "restart"])
def test_the_stop_of_one_move_halts_it_without_the_store_and_the_active_agent(fault):
    bench = Bench(agents=1 if fault == "restart" else 2)

    async def story():
        await begin_long_move(bench)
        for name in (await bench.active_agent(), "store0"):
            (bench.world.pause if fault == "pause" else bench.world.kill)(name)
        if fault == "restart":
            bench.world.start("agent0")
        bench.instrument.turn("dilution", 30.0)
        assert HALTED in (await bench.send(stop=True, only="move")).reason
        await asyncio.sleep(10)
        values = bench.instrument.values(bench.world.now())
        assert values["jet_um"] < 50 and values["dilution"] == 30

    bench.run(story)


@pytest.mark.parametrize("why", ["it has ended", "a later move", "no separate stops"])
def test_a_standby_halts_nothing_but_the_move_that_is_named(why, monkeypatch):
    if why == "no separate stops":
        monkeypatch.delattr(Instrument, "stop_knobs")
    bench = Bench()

    async def story():
        active = await bench.active_agent()
        [standby] = {"agent0", "agent1"} - {active}
        await begin_long_move(bench)
        if why == "a later move":
            bench.world.kill(standby)
            await bench.settled(0)
            await bench.send(set={"jet_um": 0.0})
            await asyncio.sleep(1)
        bench.world.kill("store0")
        if why == "it has ended":
            await asyncio.sleep(10)
            bench.instrument.turn("jet_um", 0.0)
        else:
            bench.world.kill(active)
        if why == "a later move":
            bench.world.start(standby)
        assert HALTED not in (await bench.send(stop=True, only="move")).reason
        assert all(targets for _, targets in bench.instrument.actuations)

    bench.run(story)


@pytest.mark.parametrize("turned", [False, True])
def test_a_standby_halts_the_record_of_one_move_unless_it_has_another_target(turned, monkeypatch):
    bench = bench_with_records(monkeypatch, x_mm="m", y_mm="n")

    async def story():
        await bench.send(id="move", set={"x_mm": 5.0})
        await bench.until(lambda: ("m.VAL", 5.0) in bench.written)
        bench.fields["m.DMOV"] = bench.fields["n.DMOV"] = 0
        await asyncio.sleep(0.1)
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        bench.fields["m.VAL"] = 7.0 if turned else 5.0
        bench.written.clear()
        await bench.send(stop=True, only="move")
        assert set(bench.written) == (set() if turned else {("m.STOP", 1)})

    bench.run(story)


def test_a_stop_on_an_agents_disk_leaves_a_move_alone_that_was_decided_after_it():
    bench = Bench()

    async def story():
        active = await bench.active_agent()
        [standby] = {"agent0", "agent1"} - {active}
        bench.world.kill("store0")
        await bench.send(id="stop", stop=True)
        bench.world.kill(standby)
        bench.world.start("store0")
        await asyncio.sleep(10)
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        assert (await bench.send(set={"jet_um": 5.0}, after="stop")).status == "accepted"
        bench.world.kill(active)
        await asyncio.sleep(5)
        epoch = bench.map.current.number
        bench.world.start(standby)
        bench.world.start("instrument")
        assert (await bench.settled(epoch)).setting["jet_um"] == 5

    bench.run(story)


@pytest.mark.parametrize("seems", ["not to have begun", "to have stalled"])
def test_the_stop_of_a_move_halts_it_though_a_late_readback_shows_a_rest_away_from_its_target(seems):
    bench = Bench()

    async def story():
        before = bench.instrument.read()
        await begin_long_move(bench)
        stale = before if seems == "not to have begun" else replace(bench.instrument.read(), moving=False)
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        bench.instrument.read = lambda: stale
        await asyncio.sleep(3)
        await bench.send(id="stop", stop=True, only="move")
        assert bench.instrument.actuations[-1] == ("halt for stop", {})

    bench.run(story)


def in_doubt(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("stalls_at", [None, in_doubt(50.0, "A late readback shows such a rest too.")])
def test_the_stop_of_a_move_that_ended_unseen_leaves_a_later_turn_by_hand_alone(stalls_at):
    bench = Bench()
    bench.instrument.stalls_at = stalls_at

    async def story():
        await begin_long_move(bench)
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        await asyncio.sleep(15)
        bench.instrument.turn("jet_um", -100.0)
        await bench.send(id="stop", stop=True, only="move")
        assert all(targets for _, targets in bench.instrument.actuations)
        bench.world.start("store0")
        assert (await bench.settled(0)).setting["jet_um"] == -100
        assert await bench.decision("stop")

    bench.run(story)


@pytest.mark.parametrize("what", ["a long move", "a late readback", "a plain stop", "the next move"])
def test_a_gateway_that_no_agent_has_read_still_halts(what):
    bench = Bench(readback_lag_s=3.0 * (what == "a late readback"))

    async def story():
        before = bench.instrument.read()
        await begin_long_move(bench)
        await bench.until(lambda: bench.instrument.actuations)
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        if what == "a late readback":
            bench.instrument.read = lambda: before
        await asyncio.sleep(2 if what in ("a long move", "a late readback") else 15)
        if what == "a plain stop":
            bench.instrument.turn("jet_um", -100.0)
        if what == "the next move":
            bench.world.start("store0")
            await bench.settled(0)
            await bench.send(id="next", set={"jet_um": -100.0})
            await asyncio.sleep(1)
        await bench.send(stop=True, only={"a plain stop": None, "the next move": "next"}.get(what, "move"))
        await asyncio.sleep(10)
        assert abs(bench.instrument.values(bench.world.now())["jet_um"]) < 100

    bench.run(story)


@pytest.mark.parametrize("is_over", [False, True])
def test_a_standby_halts_for_the_cancel_of_a_tune_only_that_tunes_move(is_over):
    bench = Bench()

    async def story():
        active = await bench.active_agent()
        [standby] = {"agent0", "agent1"} - {active}
        await bench.send(id="try-tune-t-begin")
        await begin_long_move(bench, "try-tune-t-1")
        bench.world.partition([standby], ["store0", active])
        if is_over:
            await bench.send(id="try-tune-t-end")
            await bench.settled(0)
            await begin_long_move(bench)
        bench.world.partition(["client"], [active])
        await bench.send(id="cancel-tune-t", epoch=-1, stop=True)
        await asyncio.sleep(10)
        assert (bench.instrument.values(bench.world.now())["jet_um"] == 100) == is_over

    bench.run(story)


@pytest.mark.parametrize("state", ["at rest", "moving", "no active agent", "no separate stops"])
def test_the_cancel_of_a_tune_in_an_outage_halts_only_its_own_knobs(state, monkeypatch):
    if state == "no separate stops":
        monkeypatch.delattr(Instrument, "stop_knobs")
    bench = Bench()

    async def story():
        await bench.send(id="try-tune-t-begin")
        if state != "at rest":
            await begin_long_move(bench, "try-tune-t-1")
        if state == "no active agent":
            bench.world.kill(await bench.active_agent())
        bench.world.kill("store0")
        bench.instrument.move_s = 10.0
        bench.instrument.turn("dilution", 30.0)
        await bench.send(id="cancel-tune-t", epoch=-1, stop=True)
        bench.world.start("store0")
        await asyncio.sleep(10)
        values = bench.instrument.values(bench.world.now())
        assert values["jet_um"] < 50 and (values["dilution"] == 30) == (state != "no separate stops")
        assert (await bench.send(id="try-tune-t-2", set={"jet_um": 1.0})).code == "trial_not_running"

    bench.run(story)


def test_a_cancel_that_a_standby_has_carried_out_leaves_a_later_turn_by_hand_alone(monkeypatch):
    monkeypatch.delattr(Instrument, "stop_knobs")
    bench = Bench()

    async def story():
        await bench.send(id="try-tune-t-begin")
        await begin_long_move(bench, "try-tune-t-1")
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        await bench.send(id="cancel-tune-t", epoch=-1, stop=True)
        bench.instrument.turn("dilution", 30.0)
        bench.world.start("store0")
        await asyncio.sleep(11)
        assert bench.instrument.values(bench.world.now())["dilution"] == 30

    bench.run(story)


def test_a_stop_that_was_halted_for_in_an_edge_outage_leaves_a_later_turn_by_hand_alone():
    bench, edges = Bench(), ["edge0", "edge1", "edge2"]

    async def story():
        await begin_long_move(bench)
        for name in edges:
            bench.world.kill(name)
        assert HALTED in (await bench.send(id="stop", stop=True)).reason
        await asyncio.sleep(3)
        bench.instrument.turn("jet_um", -100.0)
        for name in edges:
            bench.world.start(name)
        await asyncio.sleep(15)
        assert (await bench.decision("stop")).reply.status == "accepted"
        assert bench.instrument.values(bench.world.now())["jet_um"] == -100

    bench.run(story)


@pytest.mark.parametrize(
    "agents", ["stay", "restart", in_doubt("take turns", "The second has not heard of the halt.")]
)
def test_such_a_stop_is_not_written_again_to_a_record_that_a_person_has_started(agents, monkeypatch):
    bench, edges = bench_with_records(monkeypatch, x_mm="m", y_mm="n"), ["edge0", "edge1", "edge2"]

    async def story():
        bench.fields["m.DMOV"] = 0
        await asyncio.sleep(1)
        active = await bench.active_agent()
        away = [*{"agent0", "agent1"} - {active}] * (agents == "take turns")
        for name in *edges, *away:
            bench.world.kill(name)
        stop = bench.command(id="stop", stop=True)
        await bench.steering.submit(stop, "tester")
        assert set(bench.written) == {("m.STOP", 1)}
        bench.written.clear()
        bench.fields["n.DMOV"] = 0
        restarted = ["agent0", "agent1"] * (agents == "restart")
        for name in restarted or [active] * bool(away):
            bench.world.kill(name)
        for name in *restarted, *edges, *away:
            bench.world.start(name)
        if away:
            await bench.steering.submit(stop, "tester")
        await asyncio.sleep(15)
        assert (await bench.decision("stop")).reply.status == "accepted"
        assert ("n.STOP", 1) not in bench.written

    bench.run(story)


def test_a_stop_reaches_a_record_that_got_the_moves_target_only_after_a_standby_found_it_at_rest(monkeypatch):
    bench = bench_with_records(monkeypatch, x_mm="m")

    async def story():
        await bench.send(id="move", set={"x_mm": 5.0})
        await bench.until(lambda: ("m.VAL", 5.0) in bench.written)
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        bench.fields |= {"m.VAL": 0.0, "m.LVAL": 0.0, "m.RBV": 0.0, "m.DMOV": 1}  # The write is on its way.
        await bench.send(id="stop", stop=True)
        bench.fields |= {"m.VAL": 5.0, "m.LVAL": 5.0, "m.DMOV": 0}
        bench.written.clear()
        bench.world.start("store0")
        await bench.until(lambda: ("m.STOP", 1) in bench.written, 15)

    bench.run(story)


def test_the_retry_of_a_decided_stop_leaves_a_later_move_alone_though_the_active_agent_is_silent():
    bench = Bench()

    async def story():
        await begin_long_move(bench)
        stop = bench.command(id="stop", stop=True)
        assert (await bench.steering.submit(stop)).status == "accepted"
        await bench.settled(0)
        await bench.send(set={"jet_um": -100.0}, after="stop")
        await asyncio.sleep(1)
        for name in (await bench.active_agent(), "store0"):
            bench.world.kill(name)
        await bench.steering.submit(stop)
        await asyncio.sleep(15)
        assert bench.instrument.values(bench.world.now())["jet_um"] == -100

    bench.run(story)


def test_a_new_agent_does_not_give_an_unsent_move_its_whole_time_again():
    bench = Bench(agents=1, move_timeout_s=10.0)

    async def story():
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        assert (await bench.send(id="move", set={"jet_um": 5.0})).status == "accepted"
        bench.world.kill("agent0")
        await asyncio.sleep(6)
        bench.world.start("agent0")
        await asyncio.sleep(8)
        bench.world.start("instrument")
        assert (await bench.settled(0)).setting["jet_um"] == 0
        assert (await bench.decision("move")).state == "failed"

    bench.run(story)


def test_a_tune_does_not_begin_against_an_epoch_that_a_command_has_outdated():
    bench = Bench()

    async def story():
        outdated = bench.map.current.number
        await bench.change(set={"jet_um": 5.0})
        assert (await bench.send(id="try-tune-t-begin", epoch=outdated)).code == "wrong_epoch"
        assert (await bench.send(id="try-tune-t-1", set={"jet_um": 1.0})).code == "trial_not_running"

    bench.run(story)


def test_a_halt_that_the_controller_has_failed_to_take_does_not_stand_in_for_its_stop():
    bench = Bench()

    def refuse(command):
        raise Refused("The controller is busy.")

    async def story():
        bench.instrument.move_s = 20.0
        await bench.send(id="move", set={"jet_um": 100.0})
        await asyncio.sleep(1)
        bench.world.kill("store0")
        bench.instrument.stop = refuse
        assert HALTED not in (await bench.send(id="stop", stop=True, epoch=1)).reason
        del bench.instrument.stop
        bench.world.start("store0")
        assert (await bench.settled(0)).setting["jet_um"] < 90

    bench.run(story)
