"""Steering commands apply once, in issue order, and are rejected if issued against an outdated epoch."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.control.bench import Bench, read_decisions

CELL = "CRYST1   57.800   57.800  150.000  90.00  90.00  90.00 P 41 21 2\n"


def test_of_racing_commands_one_wins():
    bench = Bench()

    async def story():
        replies = await asyncio.gather(*(bench.send(set={"jet_um": float(n)}) for n in range(1, 9)))
        assert sorted(reply.status for reply in replies) == ["accepted"] + ["rejected"] * 7
        assert {reply.epoch for reply in replies} == {None, 1}
        await bench.settled(0)
        assert len(bench.instrument.actuations) == 1

    bench.run(story)


def test_a_retry_gets_the_original_reply_and_a_step_is_made_once():
    bench = Bench()

    async def story():
        command = bench.command(step={"dilution": 0.1})
        replies = list(await asyncio.gather(bench.steering.submit(command), bench.steering.submit(command)))
        await bench.settled(0)
        bench.world.kill(await bench.active_agent())
        replies.append(await bench.steering.submit(command))
        assert {(reply.status, reply.order) for reply in replies} == {("accepted", 1)}
        assert bench.instrument.actuations == [(command.id, {"dilution": 4.1})]

    bench.run(story)


def test_an_id_used_again_for_other_content_is_rejected_and_the_original_stands():
    bench = Bench()

    async def story():
        await bench.change(id="one", set={"jet_um": 1.0})
        assert "was used for another command" in (await bench.send(id="one", set={"jet_um": 2.0})).reason
        assert (await bench.send(id="one", epoch=0, set={"jet_um": 1.0})).status == "accepted"
        assert (await bench.decision("one")).state == "settled"

    bench.run(story)


def test_a_command_that_overtakes_its_predecessor_is_rejected_for_good():
    bench = Bench()

    async def story():
        second = bench.command(after="first", set={"jet_um": 2.0})
        rejection = await bench.steering.submit(second)
        assert "has not been decided" in rejection.reason
        assert (await bench.send(id="first", set={"jet_um": 900.0})).status == "rejected"
        assert await bench.steering.submit(second) == rejection
        await bench.change(after="first", set={"jet_um": 3.0})

    bench.run(story)


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"epoch": 0, "set": {"jet_um": 1.0}}, "Epoch 0 is outdated: the current epoch is 2"),
        ({"epoch": 7, "set": {"jet_um": 1.0}}, "has not begun"),
        ({"set": {"jet": 1.0}}, "The knobs are: jet_um, dilution, sample"),
        ({"set": {"jet_um": 200.5}}, "from -200 to 200"),
        ({"step": {"jet_um": 195.5}}, "200.5 is past its limits"),
        ({"set": {"jet_um": 1.0, "dilution": 0.0}}, "from 0.1 to 64"),
        ({"set": {"jet_um": "left"}}, "takes a number"),
        ({"set": {"jet_um": math.nan}}, "finite"),
        ({"step": {"sample": 1.0}}, "no position to step from"),
        ({"set": {"sample": "x" * 201}}, "at most 200 characters"),
        ({"set": {"sample": "x"}, "cell": "no cell"}, "cell"),
        ({"set": {"jet_um": 1.0}, "cell": CELL}, "goes with a new sample"),
        ({"set": {"jet_um": 1.0}, "step": {"jet_um": 1.0}}, "exactly one"),
        ({}, "exactly one"),
        ({"stop": True}, "nothing to stop"),
    ],
)
def test_a_bad_command_is_told_why_and_changes_nothing(fields, reason):
    bench = Bench()

    async def story():
        await bench.change(set={"jet_um": 5.0})
        reply = await bench.send(id="bad", **fields)
        assert (reply.status, reply.epoch) == ("rejected", 2)
        assert reason in reply.reason
        assert await bench.send(id="bad", **fields) == reply
        assert len(bench.instrument.actuations) == 1
        await bench.change(after="bad", set={"jet_um": 6.0})

    bench.run(story)


@pytest.mark.parametrize("silent_s", [0.25, 1.0, 1.9])
def test_a_stop_reaches_a_motor_that_started_while_the_gateway_was_silent(silent_s):
    bench = Bench()
    instrument = bench.instrument

    async def story():
        await asyncio.sleep(1)
        bench.world.pause("instrument")
        instrument.move_s = 100.0
        instrument.turn("jet_um", 100.0)
        await asyncio.sleep(silent_s)
        assert (await bench.send(id="halt", stop=True)).status == "accepted"
        bench.world.resume("instrument")
        epoch = await bench.settled(0)
        assert instrument.actuations == [("halt", {})]
        assert silent_s < epoch.setting["jet_um"] < silent_s + 0.5  # It moves 1 um a second.
        assert "by hand" in epoch.warnings[0]

    bench.run(story)


@pytest.mark.parametrize("racers", [1, 3])
def test_a_move_waits_for_late_readings_so_that_its_transition_takes_no_older_frames(racers):
    bench = Bench(readback_lag_s=0.05)

    async def story():
        await asyncio.sleep(1)
        bench.world.pause("instrument")
        await asyncio.sleep(0.2)
        await asyncio.gather(*(bench.send(set={"jet_um": 5.0}) for _ in range(racers)))
        bench.world.resume("instrument")
        await bench.settled(0)
        [motion] = bench.instrument.motions
        assert motion.began - bench.times(bench.map.epochs[0])[1] < 0.05 + 0.07

    bench.run(story)


def test_during_a_move_only_stop_is_accepted():
    bench = Bench()
    bench.instrument.move_s = 10.0

    async def story():
        await bench.send(id="go", set={"jet_um": 100.0})
        await asyncio.sleep(1)
        assert "is a transition" in (await bench.send(set={"dilution": 2.0})).reason
        epoch = await bench.change(id="halt", stop=True)
        assert epoch.setting["jet_um"] == pytest.approx(10, abs=0.5)
        log = [(d.reply.order, d.state, d.sender) for d in await read_decisions(bench.store)]
        assert log == [(1, "failed", "tester"), (None, "rejected", "tester"), (2, "settled", "tester")]

    bench.run(story)


def test_a_new_sample_brings_its_cell_into_all_later_epochs():
    bench = Bench()

    async def story():
        assert (await bench.change(set={"sample": "thaumatin"}, cell=CELL)).cell == CELL
        assert (await bench.change(set={"jet_um": 1.0})).cell == CELL
        assert bench.map.epochs[0].cell == ""

    bench.run(story)


def test_without_the_store_the_answer_is_unknown_and_nothing_moves():
    bench = Bench()

    async def story():
        command = bench.command(set={"jet_um": 1.0})
        bench.world.kill("store0")
        assert (await bench.steering.submit(command)).status == "unknown"
        bench.world.start("store0")
        await asyncio.sleep(3)
        assert bench.instrument.actuations == []
        assert (await bench.steering.submit(command)).status == "accepted"

    bench.run(story)


@pytest.mark.parametrize("sent_again_by", ["the same agent", "its successor"])
@pytest.mark.parametrize("order", ["move", "stop"])
def test_a_gateway_that_restarts_before_it_has_answered_is_not_told_twice(sent_again_by, order):
    bench = Bench()
    world, instrument = bench.world, bench.instrument
    carry_out = getattr(instrument, order)

    def carry_out_and_die(*arguments):
        carry_out(*arguments)
        setattr(instrument, order, carry_out)
        world.power_loss("instrument")

    async def story():
        agent = await bench.active_agent()
        setattr(instrument, order, carry_out_and_die)
        replies = [await bench.send(set={"jet_um": 5.0})]
        await asyncio.sleep(0.1)
        if order == "stop":
            replies.append(await bench.send(stop=True))
            await asyncio.sleep(0.1)
        if sent_again_by == "its successor":
            world.kill(agent)
        world.start("instrument", instrument.serve)
        await asyncio.sleep(5)
        assert [command for command, _ in instrument.actuations] == [reply.id for reply in replies]
        if order == "move":
            assert "restarted" in (await bench.decision(replies[0].id)).failure
            assert any("restarted" in warning for warning in bench.map.current.warnings)
        assert (await bench.change(set={"jet_um": 7.0})).setting["jet_um"] == 7.0

    bench.run(story)


@pytest.mark.parametrize("by", ["a command", "the time limit", "a command, with a readback missing"])
def test_a_motor_that_runs_on_through_a_restart_of_the_gateway_is_stopped(by):
    bench = Bench(move_timeout_s=5.0 if by == "the time limit" else 120.0)
    world, instrument = bench.world, bench.instrument
    move, read = instrument.move, instrument.read
    instrument.move_s = 100.0

    def move_and_die(*arguments):
        move(*arguments)
        world.power_loss("instrument")

    async def story():
        instrument.move = move_and_die
        await bench.send(set={"jet_um": 50.0})
        await asyncio.sleep(0.3)
        if by != "the time limit":
            assert (await bench.send(stop=True, epoch=1)).status == "accepted"
        if "readback" in by:
            instrument.read = lambda: replace(read(), values={})
        world.start("instrument", instrument.serve)
        await asyncio.sleep(6)
        assert [bool(targets) for _, targets in instrument.actuations] == [True, False]
        instrument.read = read
        assert 0 < (await bench.settled(0)).setting["jet_um"] < 3

    bench.run(story)
