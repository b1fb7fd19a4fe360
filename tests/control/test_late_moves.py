"""What becomes of an accepted move when its agent or its gateway is away for a while."""

import asyncio

import pytest

from beamloop.api.agent_record import read_head
from beamloop.config.instrument import KnobConfig
from beamloop.control.agent.devices import Devices
from tests.control.bench import Bench


def test_a_move_that_is_accepted_while_the_gateway_restarts_is_made():
    bench = Bench()

    async def story():
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        await bench.send(id="move", set={"jet_um": 5.0})
        await asyncio.sleep(0.5)
        bench.world.start("instrument")
        assert (await bench.settled(0)).setting["jet_um"] == 5.0
        assert (await bench.decision("move")).state == "settled"

    bench.run(story)


@pytest.mark.parametrize("away_s", [1.0, 20.0])
def test_a_successor_sends_an_accepted_move_only_within_its_time_limit(away_s):
    bench = Bench(agents=1, move_timeout_s=10.0)

    async def story():
        bench.world.partition(["agent0"], ["instrument"])
        await asyncio.sleep(1)
        await bench.send(id="move", set={"jet_um": 5.0})
        bench.world.kill("agent0")
        bench.world.heal()
        await asyncio.sleep(away_s)
        bench.world.start("agent0")
        assert (await bench.settled(0)).setting["jet_um"] == (5.0 if away_s < 10 else 0.0)
        assert ("given up" in (await bench.decision("move")).failure) == (away_s > 10)

    bench.run(story)


def test_a_move_that_arrives_while_its_agent_is_paused_has_not_timed_out():
    bench = Bench(agents=1, move_timeout_s=3.0)

    async def story():
        await bench.send(id="move", set={"jet_um": 5.0})
        await asyncio.sleep(0.1)
        bench.world.pause("agent0")
        await asyncio.sleep(4)
        bench.world.resume("agent0")
        assert (await bench.settled(0)).warnings == ()
        assert (await bench.decision("move")).state == "settled"

    bench.run(story)


def test_a_move_outlasts_the_loss_of_both_its_agent_and_its_gateway():
    bench = Bench()

    async def story():
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        await bench.send(set={"jet_um": 5.0})
        bench.world.kill(await bench.active_agent())
        bench.world.start("instrument")
        assert (await bench.settled(0)).setting["jet_um"] == 5.0

    bench.run(story)


def lose_both_at_the_sending(bench, monkeypatch, *, heard):
    """The move is accepted while the gateway is away. It and the agent are replaced as it is sent."""
    move = Devices.move

    async def last_act(devices, *arguments):
        monkeypatch.undo()
        if heard:
            await move(devices, *arguments)
        asyncio.get_running_loop().call_soon(replace_both, devices._host.name)
        await asyncio.Future()

    def replace_both(agent):
        bench.world.kill(agent)
        bench.world.kill("instrument")
        bench.world.start("instrument")

    async def story():
        monkeypatch.setattr(Devices, "move", last_act)
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        await bench.send(set={"jet_um": 5.0})
        bench.world.start("instrument")
        await bench.settled(0)

    bench.run(story)
    return [targets for _, targets in bench.instrument.actuations]


def test_a_move_that_had_to_wait_for_its_gateway_is_not_sent_twice(monkeypatch):
    assert lose_both_at_the_sending(Bench(), monkeypatch, heard=True) == [{"jet_um": 5.0}]


@pytest.mark.xfail(strict=True, reason="A successor finds the same as if the gateway had heard the move.")
def test_a_move_is_made_though_agent_and_gateway_are_lost_as_it_is_sent(monkeypatch):
    assert lose_both_at_the_sending(Bench(), monkeypatch, heard=False) == [{"jet_um": 5.0}]


@pytest.mark.parametrize("stopped", [False, True])
def test_a_command_that_is_over_does_not_time_out_on_a_later_move_by_hand(stopped):
    bench = Bench(move_timeout_s=3.0, more_knobs={"dilution": KnobConfig((0.1, 64.0), lag_s=8.0)})

    async def story():
        reply = await bench.send(set={"dilution": 5.0})
        if stopped:
            await bench.until(lambda: bench.instrument.motions and bench.map.current.kind == "transition")
            reply = await bench.send(stop=True)
        await asyncio.sleep(4)
        bench.instrument.turn("jet_um", 30.0)
        assert (await bench.settled(bench.map.current.number)).setting["jet_um"] == 30.0
        assert len(bench.instrument.actuations) == 1 + stopped
        assert (await bench.decision(reply.id)).state == "settled"

    bench.run(story)


@pytest.mark.parametrize("counted", [True, False])
def test_a_move_that_lay_in_a_paused_api_is_not_made_after_a_stop(counted):
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        decisions = (await read_head(bench.store)).decisions if counted else None
        delayed = bench.command(set={"jet_um": 5.0}, decisions=decisions)
        await bench.send(stop=True)
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(10)
        assert (await bench.steering.submit(delayed, "tester")).status == "rejected"
        await bench.change(set={"jet_um": 6.0}, decisions=(await read_head(bench.store)).decisions)

    bench.run(story)


@pytest.mark.parametrize("dated_by", ["after", "the count in its rejection", "its epoch"])
def test_a_plain_move_after_a_needless_stop_passes_once_it_shows_that_it_is_newer(dated_by):
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        assert (await bench.send(id="stop", stop=True)).code == "nothing_moves"
        reply = await bench.send(set={"jet_um": 5.0})
        assert (reply.code, bench.map.current.number) == ("overtaken_by_stop", 0)
        date = {"after": "stop"} if dated_by == "after" else {"decisions": int(reply.reason.split()[-1][:-1])}
        if dated_by == "its epoch":
            bench.instrument.turn("jet_um", 1.0)
            await bench.settled(0)
            date = {}
        await bench.change(set={"jet_um": 5.0}, **date)
        await bench.change(set={"jet_um": 6.0})

    bench.run(story)


@pytest.mark.parametrize("late_by", [None, "a pause", "a takeover", "the knob's lag"])
def test_a_move_is_called_stopped_only_if_it_has_not_arrived(late_by):
    bench = Bench(agents=1, more_knobs={"dilution": KnobConfig((0.1, 64.0), lag_s=8.0)})

    async def story():
        await bench.send(id="move", set={"dilution": 30.0})
        await asyncio.sleep(1 if late_by == "the knob's lag" else 0.1)
        stop = bench.command(id="stop", stop=True)
        if late_by == "a pause":
            bench.world.pause("agent0")
            asyncio.get_running_loop().call_later(4, bench.world.resume, "agent0")
        elif late_by == "a takeover":
            bench.world.kill("agent0")
            asyncio.get_running_loop().call_later(1, bench.world.start, "agent0")
        while (await bench.steering.submit(stop, "tester")).status == "unknown":
            pass
        await asyncio.sleep(1)
        move = await bench.decision("move")
        assert (move.state, move.failure_code) == (("settled", None) if late_by else ("failed", "stopped"))
        await bench.settled(0)
        assert (await bench.decision("stop")).too_late == bool(late_by)

    bench.run(story)


def test_only_a_move_gives_a_transition_targets():
    bench = Bench()
    bench.instrument.move_s = 5

    async def story():
        await bench.send(set={"dilution": 30.0})
        await asyncio.sleep(1)
        assert bench.map.watermark.targets == {"dilution": 30.0}
        await bench.send(id="stop", stop=True)
        await bench.until(lambda: bench.map.current.cause == "stop")
        assert (bench.map.current.kind, bench.map.watermark.targets) == ("transition", {})

    bench.run(story)


def test_a_move_that_starts_late_and_jams_is_stopped_at_its_time_limit():
    bench = Bench(move_timeout_s=4.0, more_knobs={"dilution": KnobConfig((0.1, 64.0), lag_s=2.0)})
    bench.check = lambda: None  # The truth knows only motions that begin with their order.
    instrument = bench.instrument

    def move_late(command, targets):
        instrument.actuations.append((command, targets))
        asyncio.get_running_loop().call_later(0.6, instrument.turn, "dilution", targets["dilution"])

    async def story():
        instrument.move, instrument.move_s = move_late, 1000.0
        await bench.send(set={"dilution": 50.0})
        await asyncio.sleep(6)
        assert [targets for _, targets in instrument.actuations] == [{"dilution": 50.0}, {}]

    bench.run(story)


@pytest.mark.parametrize("knob", ["jet_um", "dilution"])
def test_a_move_by_hand_is_not_stopped_for_a_command_that_has_stalled(knob):
    bench = Bench(move_timeout_s=3.0, more_knobs={"dilution": KnobConfig((0.1, 64.0), lag_s=8.0)})

    async def story():
        bench.instrument.stalls_at = 5.0
        reply = await bench.send(set={"dilution": 30.0})
        await asyncio.sleep(4)
        bench.instrument.turn(knob, 20.0)
        assert (await bench.settled(bench.map.current.number)).setting[knob] == 20.0
        assert len(bench.instrument.actuations) == 1
        assert (await bench.decision(reply.id)).state == "failed"

    bench.run(story)


def test_a_motor_that_hunts_for_its_target_is_stopped():
    bench = Bench(move_timeout_s=3.0, more_knobs={"dilution": KnobConfig((0.1, 64.0), lag_s=1.0)})
    instrument = bench.instrument

    async def story():
        instrument.stalls_at = 5.0
        await bench.send(set={"dilution": 30.0})
        for turn in range(6):
            await asyncio.sleep(0.8)
            instrument.turn("dilution", 6.0 + turn)
        assert [targets for _, targets in instrument.actuations] == [{"dilution": 30.0}, {}]

    bench.run(story)


@pytest.mark.parametrize("epoch_ends_by", ["the stop", "a series"])
def test_a_stop_holds_against_an_earlier_move_that_names_a_later_epoch(epoch_ends_by):
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        decisions = (await read_head(bench.store)).decisions
        if epoch_ends_by == "the stop":
            bench.instrument.turn("jet_um", 9.0)
            await bench.until(lambda: bench.map.current.kind == "transition")
        await bench.send(stop=True)
        if epoch_ends_by == "a series":
            bench.instrument.restart()
        await asyncio.sleep(2)
        assert "sent Stop" in (await bench.send(set={"jet_um": 5.0}, decisions=decisions)).reason

    bench.run(story)


def test_a_late_stop_says_so_before_the_knobs_lag_has_passed():
    bench = Bench(more_knobs={"dilution": KnobConfig((0.1, 64.0), lag_s=15.0)})

    async def story():
        await bench.send(set={"dilution": 8.0})
        await asyncio.sleep(5)
        await bench.send(id="stop", stop=True)
        await asyncio.sleep(2)
        assert (bench.map.current.kind, (await bench.decision("stop")).too_late) == ("transition", True)

    bench.run(story)
