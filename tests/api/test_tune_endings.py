"""What the motors do once a tune has been ended or has lost the beam, in virtual time."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from beamloop.api.trials.trial_store import EndRequest
from beamloop.api.trials.tuner import Tuner
from beamloop.config.instrument import KnobConfig
from beamloop.control.agent import rules
from beamloop.control.agent.command_log import CommandLog
from beamloop.errors import Refused
from beamloop.model.trials import Ring, Stay
from beamloop.verdicts.tune.ranges import Ranges
from tests.api.test_tuner import TuneBench
from tests.control.bench import START

CANCEL = EndRequest("tune-t", "cancelled", "It was cancelled.")


@pytest.fixture
def bench():
    return TuneBench()


def jet_um(bench):
    return bench.instrument.read().values["jet_um"]


def test_a_turn_back_by_hand_ends_it(bench):
    async def story():
        await bench.begin((20, 60), hold=True)
        await bench.until(lambda: jet_um(bench) > 12)
        bench.instrument.turn("jet_um", 0.0)
        assert await bench.ended() == ("interrupted", "old")
        assert "by hand" in bench.trial.reason and jet_um(bench) == 0

    bench.run(story)


@pytest.mark.parametrize("after_a_command", [False, True])
def test_a_cancel_halts_its_motor(bench, after_a_command):
    async def story():
        bench.instrument.move_s = 8
        await bench.begin((20, 60), hold=True)
        await bench.until(lambda: jet_um(bench) > 1)
        if after_a_command:
            await bench.send(set={"dilution": 2.0})
        await bench.seen.ask_to_end(CANCEL)
        assert (await bench.ended())[1] == "other" and (after_a_command or bench.trial.ending == "cancelled")
        assert jet_um(bench) < 10

    bench.run(story)


@pytest.mark.parametrize("api_fails_over", [False, True])
def test_a_long_outage_of_the_agents_ends_a_resting_hold(bench, api_fails_over):
    async def story():
        await bench.holding()
        bench.ledger.is_stale = True
        await asyncio.sleep(2)
        agents = [node.name for node in bench.cluster.nodes("agent")]
        for name in agents:
            bench.world.kill(name)
        await asyncio.sleep(35)
        if api_fails_over:
            bench.world.kill("api")
        await asyncio.sleep(40)
        bench.world.start(agents[0])
        assert (await bench.ended())[0] == "failed"

    bench.run(story)


def test_a_stop_with_a_used_id_ends_it(bench):
    async def story():
        await bench.send(id="used", set={"dilution": 1e6})
        await bench.holding()
        assert (await bench.send(id="used", stop=True)).code == "id_reused"
        assert (await bench.ended())[0] == "interrupted"

    bench.run(story)


@pytest.mark.parametrize("api_fails_over", [False, True])
def test_it_leaves_a_place_where_its_own_move_lost_the_beam(bench, api_fails_over):
    ask, dark = bench.ledger.ask, []

    async def behind_a_pinhole(query, kind):
        bench.ledger.has_beam = abs(bench.map.epochs[query.epoch].setting["jet_um"] - 12) < 13
        dark.append(not bench.ledger.has_beam)
        return await ask(query, kind)

    bench.ledger.ask = behind_a_pinhole

    async def story():
        await bench.begin((-60, 60))
        if api_fails_over:
            await bench.until(lambda: any(abs(it - 12) > 13 for it in bench.positions))
            bench.world.kill("api")
        assert await bench.ended(130) == ("found", "new")
        assert any(dark) and jet_um(bench) == pytest.approx(12, abs=1)

    bench.run(story)


def test_an_error_ends_the_tune_and_not_its_process(bench, monkeypatch):
    monkeypatch.setattr(Tuner, "_tracker", lambda *_: {}["jet_um"])

    async def story():
        await bench.begin(hold=True)
        assert await bench.ended() == ("failed", "old")

    bench.run(story)


@pytest.mark.parametrize("dark_from_move", [None, 0, 1])
def test_without_a_monitor_a_hold_rests_while_the_frames_are_dark(bench, dark_from_move):
    ask = bench.ledger.ask

    async def without_a_monitor(query, kind):
        answer = await ask(query, kind)
        dark = replace(answer.stay, ring=Ring(0.0, 0.0, 1.0, dark=True))
        return answer if bench.ledger.has_jet else replace(answer, stay=dark)

    bench.ledger.ask = without_a_monitor

    async def story():
        await bench.begin(hold=True)
        if dark_from_move is not None:
            await bench.until(lambda: len(bench.positions) == dark_from_move)
            bench.ledger.has_jet = False
            await bench.until(lambda: len(bench.positions) > dark_from_move)
            bench.ledger.has_jet = True
        await bench.follows_to(12)
        bench.ledger.has_jet = False
        await asyncio.sleep(2)
        positions = bench.positions
        await asyncio.sleep(20)
        assert bench.positions == positions and "no beam" in bench.trial.report[-1]
        bench.ledger.has_jet = True
        await bench.follows_to(6)

    bench.run(story)


def test_a_ring_that_fades_with_distance_is_no_peak(bench, monkeypatch):
    monkeypatch.setitem(START, "distance_mm", 100.0)
    bench.cluster.instrument.knobs["distance_mm"] = KnobConfig((50.0, 300.0))
    ask, bench.ledger.at_um = bench.ledger.ask, 0

    async def fading(query, kind):
        answer, distance_mm = await ask(query, kind), bench.map.epochs[query.epoch].setting["distance_mm"]
        return replace(answer, stay=replace(answer.stay, ring=Ring(2e4 / distance_mm**2, 0.01, 1.0)))

    bench.ledger.ask = fading

    async def story():
        await bench.begin(tune={"distance_mm": (50, 150)})
        assert await bench.ended(130) == ("no_peak", "old")

    bench.run(story)


def test_a_turn_back_by_hand_ends_it_though_no_agent_saw_the_knob_leave(bench):
    async def story():
        bench.instrument.move_s = 1.0
        await bench.begin((20, 60), hold=True)
        await bench.until(lambda: jet_um(bench) > 12)
        bench.world.pause(await bench.active_agent())
        bench.instrument.stop("hand")
        bench.instrument.move_s = 0.1
        bench.instrument.turn("jet_um", 0.0)
        assert await bench.ended() == ("interrupted", "old")

    bench.run(story)


def test_a_new_series_does_not_repeat_a_turn_by_hand_from_before_it_began(bench):
    async def story():
        bench.instrument.turn("jet_um", 5.0)
        assert (await bench.settled(0)).by_hand
        bench.ledger.has_beam = False
        await bench.begin(hold=True)
        bench.instrument.restart()
        await asyncio.sleep(2)
        assert (bench.map.current.cause, bench.map.current.warnings) == ("restart", ())
        bench.ledger.has_beam = True
        await bench.follows_to(12)

    bench.run(story)


def test_it_waits_for_frames_that_are_late(bench):
    ask, first_asked_s = bench.ledger.ask, {}

    async def late(query, kind):
        answer, now = await ask(query, kind), bench.world.now()
        if now > first_asked_s.setdefault((query.epoch, query.end_slice), now) + 0.75:
            return answer
        return replace(answer, stay=Stay(answer.stay.captured, *[0] * 7, None))

    bench.ledger.ask = late

    async def story():
        await bench.begin()
        assert await bench.ended(130) == ("found", "new")

    bench.run(story)


def test_a_process_that_wakes_from_a_long_pause_does_not_resume_it(bench):
    async def story():
        await bench.holding()
        bench.world.pause("other")
        await asyncio.sleep(1.5)
        bench.world.kill("api")
        await asyncio.sleep(70)
        positions, bench.ledger.at_um = bench.positions, 0
        bench.world.resume("other")
        assert (await bench.ended())[0] == "failed" and bench.positions == positions

    bench.run(story)


def test_a_fit_that_is_not_a_number_ends_the_tune_and_not_its_process(bench, monkeypatch):
    curves = Ranges.curves
    monkeypatch.setattr(
        Ranges, "curves", lambda *given: {k: replace(it, width=math.nan) for k, it in curves(*given).items()}
    )

    async def story():
        await bench.begin(hold=True)
        assert (await bench.ended())[0] == "failed"

    bench.run(story)


def test_it_does_not_claim_the_setting_of_the_command_that_ended_it(bench):
    async def story():
        bench.ledger.has_beam = False
        await bench.begin(hold=True)
        await bench.change(set={"jet_um": 70.0})
        await bench.ended()
        assert "left" not in " ".join(bench.trial.report) and "came to rest at" in bench.trial.report[-1]

    bench.run(story)


def test_in_vacuum_a_hold_searches_for_a_jet_that_has_left_it_in_the_dark(bench):
    ask = bench.ledger.ask

    async def in_vacuum(query, kind):
        bench.ledger.has_jet = abs(bench.map.epochs[query.epoch].setting["jet_um"] - bench.ledger.at_um) < 9
        answer = await ask(query, kind)
        dark = replace(answer.stay, ring=Ring(0.0, 0.01, 1.0, dark=True))
        return answer if bench.ledger.has_jet else replace(answer, stay=dark)

    bench.ledger.ask = in_vacuum

    async def story():
        await bench.holding()
        await asyncio.sleep(60)
        await bench.follows_to(-15, 90)

    bench.run(story)


def test_a_stop_in_an_outage_ends_a_hold_though_every_agent_restarts(bench):
    async def story():
        await bench.holding()
        bench.world.kill("store0")
        assert (await bench.send(stop=True)).status == "unknown"
        agents = [node.name for node in bench.cluster.nodes("agent")]
        for name in agents:
            bench.world.kill(name)
        await asyncio.sleep(1)
        for name in (*agents, "store0"):
            bench.world.start(name)
        await asyncio.sleep(30)
        assert bench.trial.state == "ended"

    bench.run(story)


@pytest.mark.parametrize("api", ["services", "other"])
def test_a_stop_that_only_an_api_has_heard_ends_a_hold(bench, api):
    async def story():
        await bench.holding()
        away = ["store0", *(node.name for node in bench.cluster.nodes("agent"))]
        for name in away:
            bench.world.kill(name)
        await getattr(bench, api).trial_store.cancel_tune("Somebody sent Stop.", bench.trial)
        positions, bench.ledger.at_um = bench.positions, 5
        await asyncio.sleep(10)
        for name in away:
            bench.world.start(name)
        assert (await bench.ended())[0] == "cancelled" and bench.positions == positions

    bench.run(story)


@pytest.mark.parametrize("store_is_away", [False, True])
@pytest.mark.parametrize("tune_id", ["tune-earlier", "tune-t"])
def test_the_stop_that_cancels_a_tune_halts_and_ends_no_other(bench, tune_id, store_is_away):
    async def story():
        bench.instrument.move_s = 8
        await bench.begin((20, 60), hold=True)
        await bench.until(lambda: jet_um(bench) > 1)
        if store_is_away:
            bench.world.pause("store0")
        await bench.send(id=f"cancel-{tune_id}", epoch=-1, stop=True)
        if store_is_away:
            bench.world.resume("store0")
        await asyncio.sleep(8)
        assert bool(bench.trial.ending) == (jet_um(bench) < 20) == (tune_id == "tune-t")

    bench.run(story)


def test_a_request_for_a_manual_knob_ends_it_before_the_confirmation(bench):
    bench.cluster.instrument.knobs["nozzle_um"] = KnobConfig((10.0, 200.0), manual=True, start=50.0)

    async def story():
        bench.ledger.has_beam = False
        await bench.begin(hold=True)
        assert (await bench.send(set={"nozzle_um": 75.0})).status == "accepted"
        assert await bench.ended(2) == ("interrupted", "old")
        assert bench.trial.setting["nozzle_um"] == 50
        assert (await bench.change(confirm=True)).setting["nozzle_um"] == 75

    bench.run(story)


def test_a_hold_rests_while_a_former_agent_blocks_its_motor(bench, monkeypatch):
    begin, kinds = CommandLog.__init__, rules.kinds

    def after_a_write_to_a_record(log, cluster, head, *more):
        head.blockers += (head.agent,)
        begin(log, cluster, head, *more)
        monkeypatch.setattr(rules, "kinds", lambda *it: {"record"} if head.blockers else kinds(*it))

    async def story():
        await bench.holding()
        monkeypatch.setattr(CommandLog, "__init__", after_a_write_to_a_record)
        bench.world.pause(former := await bench.active_agent())
        bench.ledger.at_um = 6
        await bench.until(lambda: "stay blocked" in bench.trial.report[-1])
        sent = bench.trial.sent
        await asyncio.sleep(5)
        assert bench.trial.sent == sent
        bench.world.resume(former)
        await bench.follows_to(6)

    bench.run(story)


@pytest.mark.parametrize(
    ("kind", "knobs_answer"), [("steady", True), ("transition", True), ("transition", False)]
)
def test_a_hold_outlasts_a_silent_counter_if_the_knobs_answer(bench, monkeypatch, kind, knobs_answer):
    def refuse(*_):
        raise Refused("It is away.")

    async def story():
        await bench.holding()
        if kind == "steady":
            bench.ledger.is_stale = True
            await asyncio.sleep(2)
        await bench.until(lambda: bench.map.current.kind == kind)
        with monkeypatch.context() as outage:
            outage.setattr(bench.instrument, "extra", refuse)
            await asyncio.sleep(7)
            if not knobs_answer:
                outage.setattr(bench.instrument, "values", refuse)
            await asyncio.sleep(63)
        bench.ledger.is_stale = False
        if knobs_answer:
            await bench.follows_to(6)
        else:
            assert (await bench.ended())[0] == "failed"

    bench.run(story)


def test_a_successor_does_not_take_the_halt_of_a_cancel_for_a_stall(bench):
    async def story():
        bench.instrument.move_s = 8
        await bench.begin((20, 60), hold=True)
        await bench.until(lambda: jet_um(bench) > 1)
        await bench.seen.ask_to_end(CANCEL)
        await bench.until(lambda: None in bench.positions)
        bench.world.kill("api")
        assert await bench.ended() == ("cancelled", "other")

    bench.run(story)
