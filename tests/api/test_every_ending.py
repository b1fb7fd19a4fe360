"""Each way to end a tune, a trial or a plan, at each stage of a move. Then only a trial's way back moves."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import pytest
from bluesky import RunEngine
from bluesky.plan_stubs import mv
from bluesky.utils import FailedStatus, RunEngineInterrupted

import beamloop
from beamloop.adapters.scans import Verdicts
from beamloop.api.trials.trial_store import EndRequest
from beamloop.control.agent.devices import Devices
from beamloop.errors import Unreachable
from beamloop.verdicts.trial.alternation import Alternation, Turn
from tests.api.support import wait_until
from tests.api.test_trial_runner import TrialBench
from tests.api.test_tuner import TuneBench

HALTING = ["stop", "stop without the store", "cancel"]


async def end(bench, how):
    match how:
        case "command":
            await bench.send(set={"dilution": 2.0})
        case "hand":
            bench.instrument.turn("dilution", 2.5)
        case "cancel":
            await bench.seen.ask_to_end(EndRequest(bench.trial.request.id, "cancelled", "It was cancelled."))
        case "stop":
            await bench.send(stop=True)
        case _:
            bench.world.pause("store0")
            await bench.send(stop=True)
            bench.world.resume("store0")


@pytest.mark.parametrize("stage", ["unsent", "moving", "arrived"])
@pytest.mark.parametrize("how", [*HALTING, "command", "hand"])
@pytest.mark.parametrize("kind", ["tune", "hold", "trial", "quick"])
def test_nothing_moves_after_the_end(kind, how, stage, monkeypatch):
    is_tune = kind in ("tune", "hold")
    bench = TuneBench() if is_tune else TrialBench(agents=2, edges=2)
    instrument, tried = bench.instrument, asyncio.Event()

    async def unheard(*_):
        tried.set()
        raise Unreachable("The gateway does not answer.")

    def own_moves():
        return [targets for name, targets in instrument.actuations if targets and name.startswith("try-")]

    async def story():
        instrument.move_s = 4.0
        if stage == "unsent":
            monkeypatch.setattr(Devices, "move", unheard)
        options = {kind: True} if kind in ("hold", "quick") else {}
        await bench.begin((20, 60) if is_tune else {"jet_um": 20.0}, **options)
        await bench.until(lambda: tried.is_set() or own_moves())
        await asyncio.sleep(0.5)
        if stage == "arrived":
            await bench.settled(0)
        before = own_moves()
        await end(bench, how)
        await asyncio.sleep(1)
        monkeypatch.undo()
        ending, kept = await bench.ended(60)
        assert ending == ("cancelled" if how == "cancel" else "interrupted")
        if how == "cancel" and not is_tune:
            assert kept == "old" and own_moves() == before + [{"jet_um": 0.0}] * len(before)
        else:
            assert own_moves() == before
            if stage == "moving":
                assert (bench.trial.setting["jet_um"] < 15) == (
                    how in HALTING or (is_tune and how == "command")
                )

    bench.run(story)


@pytest.mark.parametrize(("by_hand", "kept"), [(None, "old"), (7.0, "other"), (20.0, "new")])
@pytest.mark.parametrize("ending", ["cancelled", "client_lost", "failed"])
def test_a_turn_that_waits_for_the_gateway_ends_with_its_trial(ending, by_hand, kept):
    bench = TrialBench(agents=1, edges=2)

    async def story():
        bench.world.kill("instrument")
        await asyncio.sleep(0.1)
        await bench.begin({"jet_um": 20.0})
        await asyncio.sleep(1)
        assert (await bench.decision("try-t-1")).state == "accepted"
        if ending == "cancelled":
            await bench.cancel()
        elif ending == "client_lost":
            bench.seen.hold = lambda: asyncio.sleep(0)
        else:
            bench.world.kill("api")
            bench.world.start("api")
        await asyncio.sleep(6)
        if by_hand:
            bench.instrument.turn("jet_um", by_hand)
        await asyncio.sleep(0.1)  # The gateway is back before that motor has arrived.
        bench.world.start("instrument")
        assert await bench.ended() == ("interrupted" if by_hand else ending, kept)
        assert bench.trial.setting["jet_um"] == (by_hand or 0) and not bench.instrument.actuations
        assert ("by hand" in bench.trial.reason) == bool(by_hand)

    with patch.object(Alternation, "next_turn", lambda *_: Turn(True, 1.0)):
        bench.run(story)


@pytest.mark.parametrize("stage", ["unsent", "moving", "arrived"])
@pytest.mark.parametrize("how", ["pause", "abort", "stop", "hand"])
def test_a_plan_moves_nothing_after_its_end(hutch, how, stage, monkeypatch):
    instrument, tried, waiting = hutch.instrument, threading.Event(), threading.Event()
    engine = RunEngine(context_managers=[])
    engine.msg_hook = lambda message: message.command == "wait" and waiting.set()

    async def unheard(*_):
        tried.set()
        raise Unreachable("The gateway does not answer.")

    def end_plan():
        wait_until(lambda: waiting.is_set() and (tried.is_set() or instrument.targets))
        if stage == "arrived":  # It has yet to settle.
            instrument.values["jet_um"] = 5.0
        instrument.move_s = 0.0
        {
            "pause": engine.request_pause,
            "abort": engine.abort,
            "stop": lambda: colleague.steer(stop=True),
            "hand": lambda: instrument.turn({"jet_um": 9.0}),
        }[how]()

    instrument.move_s = 1000.0
    if stage == "unsent":
        monkeypatch.setattr(Devices, "move", unheard)
    with (
        beamloop.connect(hutch.urls) as client,
        beamloop.connect(hutch.urls) as colleague,
        ThreadPoolExecutor() as pool,
    ):
        verdicts, ending = Verdicts(client), pool.submit(end_plan)
        with pytest.raises((FailedStatus, RunEngineInterrupted)):
            engine(mv(verdicts.knobs["jet_um"], 5, verdicts.knobs["dilution"], 3))
        ending.result()
        assert verdicts.begin(lambda: None).exception(60) is None  # No move waits any more.
        if engine.state == "paused":
            engine.abort()
        assert hutch.settled(0).setting["dilution"] == 2
    assert [*filter(None, instrument.orders)] == [{"jet_um": 5}] * (stage != "unsent")


def test_a_cancelled_trial_goes_back_though_the_agent_died_as_it_sent_the_turn():
    bench = TrialBench(agents=1, edges=2)

    async def story():
        move, bench.instrument.move_s = bench.instrument.move, 10.0

        def fatal_move(*order):
            bench.instrument.move = move
            move(*order)
            bench.world.kill("agent0")

        bench.instrument.move = fatal_move
        await bench.begin()
        await bench.until(lambda: bench.positions)
        await bench.cancel()
        bench.world.start("agent0")
        assert await bench.ended(60) == ("cancelled", "old")

    bench.run(story)
