"""No move undoes a turn by hand that the agent could not see when it was made."""

import asyncio

import pytest

from beamloop.api.sequel import sequel
from beamloop.config.instrument import KnobConfig
from beamloop.control.agent.devices import Devices
from beamloop.control.lease import Lease
from beamloop.errors import Unreachable
from tests.control.bench import Bench


async def until_decided(bench, command):
    while (reply := await bench.steering.submit(command, "tester")).status == "unknown":
        pass
    return reply


async def assert_turn_stands(bench):
    await asyncio.sleep(10)
    assert bench.instrument.actuations == []
    assert (bench.map.current.kind, bench.map.current.setting["jet_um"]) == ("steady", 30.0)
    assert bench.map.current.by_hand == ("jet_um",)
    assert await sequel(bench.store, 0, ["move"], bench.cluster.instrument.knobs) < bench.map.current.number


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("absence", ["killed", "paused", "without its store"])
def test_an_agent_that_returns_rejects_a_move_against_the_epoch_before_the_turn(absence, seed, monkeypatch):
    bench = Bench(seed, agents=1)
    world, read_knobs = bench.world, Devices.read_knobs

    async def read_slowly(*arguments):
        await asyncio.sleep(0.3)
        return await read_knobs(*arguments)

    async def story():
        monkeypatch.setattr(Devices, "read_knobs", read_slowly)
        await asyncio.sleep(1)
        node = "store0" if absence == "without its store" else "agent0"
        (world.kill if absence == "killed" else world.pause)(node)
        sending = asyncio.create_task(until_decided(bench, bench.command(id="move", step={"jet_um": 1.0})))
        await asyncio.sleep(1)
        bench.instrument.turn("jet_um", 30.0)
        await asyncio.sleep(8)
        (world.start if absence == "killed" else world.resume)(node)
        assert (await sending).code == "wrong_epoch"
        await assert_turn_stands(bench)

    bench.run(story)


@pytest.mark.parametrize("held_up_by", ["its commit", "the gateway", "a takeover"])
def test_an_accepted_move_is_not_sent_after_a_turn(held_up_by, monkeypatch):
    bench = Bench(agents=1)
    commit = Lease.commit

    async def commit_slowly(*arguments):
        await asyncio.sleep(0.4)
        await commit(*arguments)

    async def never_sent(*_):
        await asyncio.Future()

    async def story():
        if held_up_by == "its commit":
            monkeypatch.setattr(Lease, "commit", commit_slowly)
        elif held_up_by == "the gateway":
            bench.world.kill("instrument")
        else:
            monkeypatch.setattr(Devices, "move", never_sent)
        await asyncio.sleep(0.1)
        sending = asyncio.create_task(bench.send(id="move", set={"jet_um": 5.0}))
        await asyncio.sleep(0.2)
        if held_up_by == "a takeover":
            bench.world.kill("agent0")
        bench.instrument.turn("jet_um", 30.0)
        assert (await sending).status == "accepted"
        await asyncio.sleep(1)
        monkeypatch.undo()
        if held_up_by != "its commit":
            bench.world.start("agent0" if held_up_by == "a takeover" else "instrument")
        await assert_turn_stands(bench)
        decision = await bench.decision("move")
        assert (decision.state, decision.failure_code) == ("failed", "outdated")

    bench.run(story)


@pytest.mark.parametrize(("lag_s", "answer_s"), [(0.0, 0.0), (1.0, 0.0), (0.2, 0.45)])
def test_noise_and_lags_pass_for_no_turn(lag_s, answer_s, monkeypatch):
    bench = Bench(readback_lag_s=lag_s)
    read, read_knobs, random = bench.instrument.read, Devices.read_knobs, bench.world.random

    def read_with_noise():
        reading = read()
        reading.values["jet_um"] += random.uniform(-0.00049, 0.00049)
        return reading

    async def answer_slowly(*arguments):
        answer = await read_knobs(*arguments)
        await asyncio.sleep(answer_s)
        return answer

    async def story():
        for n in range(20):
            await bench.change(id=f"move{n}", step={random.choice(["jet_um", "dilution"]): 1.0})
            assert (await bench.decision(f"move{n}")).state == "settled"

    bench.instrument.read = read_with_noise
    monkeypatch.setattr(Devices, "read_knobs", answer_slowly)
    bench.run(story)


@pytest.mark.parametrize("lost", ["its agent", "the answer"])
def test_a_move_that_stalls_unseen_is_not_taken_for_a_turn(lost, monkeypatch):
    bench, move = Bench(), Devices.move

    async def move_unanswered(devices, *arguments):
        monkeypatch.undo()
        await move(devices, *arguments)
        if lost == "its agent":
            asyncio.get_running_loop().call_soon(bench.world.kill, devices._host.name)
            await asyncio.Future()
        raise Unreachable("The answer was lost.")

    async def story():
        monkeypatch.setattr(Devices, "move", move_unanswered)
        bench.instrument.stalls_at = 3.0
        await bench.send(id="move", set={"jet_um": 5.0})
        epoch = await bench.settled(0)
        assert (epoch.setting["jet_um"], epoch.by_hand, len(bench.instrument.actuations)) == (3.0, (), 1)
        assert (await bench.decision("move")).failure_code == "missed"

    bench.run(story)


def test_a_turn_towards_the_target_of_a_move_that_was_never_sent_is_a_turn():
    bench = Bench(agents=1)

    async def story():
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        await bench.send(id="move", set={"jet_um": 5.0})
        bench.instrument.turn("jet_um", 3.0)
        await asyncio.sleep(1)
        bench.world.start("instrument")
        assert (await bench.settled(0)).by_hand == ("jet_um",)
        assert (await bench.decision("move")).failure_code == "outdated"

    bench.run(story)


def test_a_move_that_lies_in_a_paused_gateway_does_not_undo_a_turn(monkeypatch):
    bench, move = Bench(agents=1), Devices.move

    async def pause_and_move(*arguments):
        monkeypatch.undo()
        bench.world.pause("instrument")
        await move(*arguments)

    async def story():
        monkeypatch.setattr(Devices, "move", pause_and_move)
        await bench.send(id="move", set={"jet_um": 50.0})
        await asyncio.sleep(0.15)
        bench.instrument.turn("jet_um", 30.0)
        await asyncio.sleep(0.2)
        bench.world.resume("instrument")
        await assert_turn_stands(bench)

    bench.run(story)


@pytest.mark.parametrize(("ends_at", "is_news"), [(30.0, True), (2.0, False)])
def test_a_turn_during_a_scripts_own_move_is_news_to_it_and_a_stall_is_not(ends_at, is_news):
    bench = Bench(agents=1)

    async def story():
        await bench.send(id="move", set={"jet_um": 5.0})
        await bench.until(lambda: bench.instrument.actuations)
        bench.instrument.turn("jet_um", ends_at)
        after = await bench.settled(0)
        assert (
            await sequel(bench.store, 0, ["move"], bench.cluster.instrument.knobs) == after.number - is_news
        )

    bench.run(story)


@pytest.mark.xfail(strict=True, reason="No readback shows the turn yet.")
def test_a_move_does_not_undo_a_turn_within_the_readbacks_lag():
    bench = Bench(agents=1, readback_lag_s=0.5)

    async def story():
        await asyncio.sleep(2)
        read, before = bench.instrument.read, bench.instrument.read()
        bench.instrument.read = lambda: before
        bench.instrument.turn("jet_um", 30.0)
        await bench.send(id="move", set={"jet_um": 5.0})
        await asyncio.sleep(0.4)
        bench.instrument.read = read
        await assert_turn_stands(bench)

    bench.run(story)


def test_a_rejection_does_not_call_silent_knobs_moved_by_hand():
    bench = Bench()

    async def story():
        epoch = bench.map.current.number
        bench.world.pause("instrument")
        await bench.until(lambda: bench.map.current.number > epoch)
        reason = (await bench.send(set={"jet_um": 5.0}, epoch=epoch)).reason
        assert "not been answering" in reason and "by hand" not in reason

    bench.run(story)


def test_a_stop_that_withdraws_a_request_to_a_person_says_what_frames_count_as():
    bench = Bench(more_knobs={"nozzle": KnobConfig(lag_s=0.0, manual=True, start="A")})

    async def story():
        await bench.send(set={"nozzle": "B"})
        await bench.until(lambda: bench.map.current.kind == "transition")
        [warning] = (await bench.change(stop=True)).warnings
        assert "to set nozzle to B was withdrawn, so frames count as A" in warning

    bench.run(story)
