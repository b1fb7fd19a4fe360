"""Bluesky's knobs against the real agent: a relative move starts from where the motor is, and a stop holds."""

import threading
from contextlib import suppress

import pytest
from bluesky import RunEngine
from bluesky.plan_stubs import mv
from bluesky.plans import rel_scan
from bluesky.preprocessors import finalize_wrapper
from bluesky.utils import RunEngineInterrupted

import beamloop
from beamloop.adapters.scans import Verdicts, find_best
from beamloop.api.client.transport import Transport
from beamloop.errors import Refused, Unreachable
from tests.api.hutch import Instrument
from tests.api.support import wait_until


@pytest.fixture
def verdicts(hutch):
    with beamloop.connect(hutch.urls) as client:
        yield Verdicts(client)


def move_elsewhere(hutch, **targets):
    with beamloop.connect(hutch.urls) as colleague:
        colleague.steer(targets)
        next(colleague.follow())


def test_the_position_is_where_the_motor_is_during_a_move_and_after_its_stop(hutch, verdicts):
    jet, hutch.instrument.move_s = verdicts.knobs["jet_um"], 60
    jet.set(100)
    wait_until(lambda: verdicts.client.current().kind == "transition" and hutch.instrument.targets)
    assert jet.read()["jet_um"]["value"] == 0
    hutch.publishing, hutch.instrument.values["jet_um"] = False, 20.0
    jet.stop()
    threading.Timer(0.5, setattr, (hutch, "publishing", True)).start()
    assert jet.position == 20


def test_no_position_is_taken_from_memory_while_the_api_is_away(hutch, verdicts):
    verdicts.client.current()
    move_elsewhere(hutch, jet_um=150)
    hutch.stop("api0")
    (restart := threading.Timer(0.5, hutch.start, ["api0"])).start()
    position = verdicts.knobs["jet_um"].position
    restart.join()
    assert position == 150


def test_a_relative_move_from_an_outdated_position_fails(hutch, verdicts, monkeypatch):
    jet, current = verdicts.knobs["jet_um"], verdicts.client.current
    monkeypatch.setattr(verdicts.client, "current", lambda: move_elsewhere(hutch, jet_um=150) or current())
    assert "has changed since" in str(jet.set(jet.position + 1).exception(60))
    assert hutch.instrument.orders == [{"jet_um": 150}]


def test_stopping_an_idle_knob_first_does_not_let_another_knobs_move_through(hutch, verdicts, monkeypatch):
    request, tries = Transport.request, []

    def down_for_a_while(self, path, body=None, **options):
        if b'"set"' in (body or b""):
            tries.append(body)
            if len(tries) < 40:
                raise Unreachable("The API is down.")
        return request(self, path, body, **options)

    monkeypatch.setattr(Transport, "request", down_for_a_while)
    status = verdicts.knobs["jet_um"].set(100)
    wait_until(lambda: tries)
    for name in ("dilution", "jet_um"):
        verdicts.knobs[name].stop(success=False)
    assert status.exception(60) and not any(hutch.instrument.orders)


def test_an_abort_stops_the_move_of_a_plan_that_goes_back_afterwards(hutch, verdicts):
    engine, hutch.instrument.move_s = RunEngine(context_managers=[]), 10

    def abort():
        wait_until(lambda: hutch.instrument.targets)
        hutch.instrument.move_s = 0.02
        engine.abort()

    threading.Thread(target=abort).start()
    with suppress(RunEngineInterrupted):
        engine(rel_scan([], verdicts.knobs["jet_um"], 100, 120, 3))
    assert hutch.instrument.orders == [{"jet_um": 100}, None, {"jet_um": 0}]


def test_a_new_target_for_one_knob_leaves_the_move_of_another(hutch, verdicts):
    jet, dilution, hutch.instrument.move_s = verdicts.knobs["jet_um"], verdicts.knobs["dilution"], 10
    statuses = [jet.set(100), dilution.set(4)]
    wait_until(lambda: hutch.instrument.targets)
    hutch.instrument.move_s = 0.02
    statuses.append(jet.set(5))
    assert [status.exception(60) for status in statuses] == [None] * 3
    assert hutch.instrument.orders == [{"jet_um": 100}, None, {"dilution": 4}, {"jet_um": 5}]


@pytest.mark.parametrize("knob", ["jet_um", "dilution"])
def test_find_best_credits_no_position_with_a_colleagues_setting(hutch, verdicts, knob):
    engine = RunEngine(context_managers=[])

    def interfere(message):
        if message.command == "trigger" and hutch.instrument.values["jet_um"] == 2:
            move_elsewhere(hutch, **{knob: 10})

    engine.msg_hook = interfere
    with pytest.raises(Refused, match="Something else changed the setting"):
        engine(find_best(verdicts, verdicts.knobs["jet_um"], [1, 2]))


def test_a_plan_goes_on_after_a_stop_that_got_no_answer_until_its_move_was_over(hutch, verdicts, monkeypatch):
    jet, steer, hutch.instrument.move_s = verdicts.knobs["jet_um"], verdicts.client.steer, 1
    monkeypatch.setattr(verdicts.client, "steer", lambda **fields: steer(**fields, timeout_s=0))
    monkeypatch.setattr("beamloop.adapters.scans.moves.EPOCH_WITHIN_S", 10)
    jet.set(100)
    wait_until(lambda: hutch.instrument.targets and verdicts.client.current().kind == "transition")
    with hutch.without("api0"):
        with pytest.raises(Unreachable):
            jet.stop()
        hutch.settled(0)
    assert jet.set(50).exception(60) is None


@pytest.mark.parametrize("pausing", [False, True])
def test_a_move_that_another_knobs_stop_has_dropped_is_a_success_only_in_a_pause(hutch, verdicts, pausing):
    jet, dilution, hutch.instrument.move_s = verdicts.knobs["jet_um"], verdicts.knobs["dilution"], 60
    stopped, dropped = jet.set(100), dilution.set(4)
    wait_until(lambda: hutch.instrument.targets)
    jet.stop()
    assert stopped.exception(60) is None
    if pausing:
        dilution.stop()
    assert (dropped.exception(60) is None) == pausing
    assert hutch.instrument.orders == [{"jet_um": 100}, None]


def test_a_relative_move_does_not_start_from_before_the_clients_own_move(hutch, verdicts):
    client, jet = verdicts.client, verdicts.knobs["jet_um"]
    client.current()
    hutch.publishing = False
    client.wait_for_move(client.steer(jet_um=30))
    status = jet.set(jet.position + 1)
    wait_until(lambda: status.done or len(hutch.instrument.orders) > 1)
    hutch.publishing = True
    assert status.exception(60) and hutch.instrument.orders == [{"jet_um": 30}]


@pytest.mark.parametrize("by_the_plan", [False, True])
def test_a_look_at_the_position_does_not_hold_against_ones_own_moves(
    hutch, verdicts, monkeypatch, by_the_plan
):
    monkeypatch.setattr("beamloop.adapters.scans.devices.RELATIVE_WITHIN_S", 60)
    client, jet = verdicts.client, verdicts.knobs["jet_um"]
    if by_the_plan:
        hutch.publishing, status = False, jet.set(30)
        wait_until(lambda: hutch.instrument.orders)
    start, hutch.publishing = jet.position, True
    if by_the_plan:
        assert status.exception(60) is None
    else:
        client.steer(jet_um=30)
        next(client.follow())
    assert jet.set(start).exception(60) is None


@pytest.fixture(params=[True, False], ids=["separate stops", "one stop for all"])
def separate_stops(request, monkeypatch):
    """Must come before `hutch` among a test's arguments."""
    if not request.param:
        monkeypatch.delattr(Instrument, "stop_knobs")
    return request.param


@pytest.mark.parametrize("shown", [False, True])
def test_a_new_target_does_not_stop_another_motor_whether_or_not_results_show_it_moving(
    separate_stops, hutch, verdicts, shown
):
    jet, hutch.instrument.move_s = verdicts.knobs["jet_um"], 3
    first = jet.set(100)
    wait_until(lambda: hutch.instrument.targets)
    hutch.instrument.targets["dilution"], hutch.instrument.move_s = 30.0, 0.02
    if shown:
        hutch.instrument.values["dilution"] = 3.0
        wait_until(lambda: verdicts.client.current().readback.get("dilution") == 3)
    assert jet.set(5).exception(10) is None and first.success
    assert hutch.instrument.values["dilution"] == 30
    assert hutch.instrument.orders == [{"jet_um": 100}, *[None] * separate_stops, {"jet_um": 5}]


def test_a_knob_that_rests_beside_its_target_does_not_keep_an_earlier_target_from_stopping(hutch, verdicts):
    jet, hutch.instrument.move_s = verdicts.knobs["jet_um"], 3
    jet.set(100)
    wait_until(lambda: hutch.instrument.targets)
    resting = hutch.instrument.values["dilution"] + 0.0015  # The tolerance is 0.001.
    hutch.instrument.values["dilution"], hutch.instrument.move_s = resting, 0.02
    wait_until(lambda: verdicts.client.current().readback.get("dilution") == resting)
    assert jet.set(5).exception(60) is None
    assert hutch.instrument.orders == [{"jet_um": 100}, None, {"jet_um": 5}]


def test_a_new_target_waits_for_as_long_as_another_motor_runs_on(hutch, verdicts, monkeypatch):
    monkeypatch.setattr("beamloop.adapters.scans.moves.EPOCH_WITHIN_S", 2)
    jet, hutch.instrument.move_s = verdicts.knobs["jet_um"], 5
    first = jet.set(100)
    wait_until(lambda: hutch.instrument.targets)
    hutch.instrument.targets["dilution"], hutch.instrument.move_s = 30.0, 0.02
    assert jet.set(5).exception(60) is None and first.success


def test_the_stop_of_a_knob_halts_others_only_if_the_gateway_cannot_do_less(separate_stops, hutch, verdicts):
    jet, hutch.instrument.move_s = verdicts.knobs["jet_um"], 3
    status = jet.set(100)
    wait_until(lambda: hutch.instrument.targets)
    hutch.instrument.targets["dilution"] = 30.0
    jet.stop()
    assert status.exception(60) is None and hutch.instrument.values["jet_um"] == 0
    assert (hutch.instrument.values["dilution"] == 30) == separate_stops


@pytest.mark.parametrize("how", ["abort", "stop"])
@pytest.mark.parametrize("cleaned_up", ["dilution", "jet_um"])
def test_an_abort_stops_the_move_of_a_plan_whose_cleanup_moves_another_knob(
    separate_stops, hutch, verdicts, cleaned_up, how
):
    engine, hutch.instrument.move_s, states = RunEngine(context_managers=[]), 3, []
    engine.state_hook = own_hook = lambda state, _: states.append(state)

    def abort():
        wait_until(lambda: hutch.instrument.targets)
        hutch.instrument.move_s = 0.02
        getattr(engine, how)()

    threading.Thread(target=abort).start()
    with suppress(RunEngineInterrupted):
        engine(finalize_wrapper(mv(verdicts.knobs["jet_um"], 100), mv(verdicts.knobs[cleaned_up], 4)))
    assert hutch.instrument.orders == [{"jet_um": 100}, None, {cleaned_up: 4}]
    assert states == ["running", {"abort": "aborting", "stop": "stopping"}[how], "idle"]
    assert engine.state_hook is own_hook


def test_an_address_that_hangs_does_not_hold_up_the_stop_of_an_earlier_target(hutch, monkeypatch):
    exchange, stopping, in_time = Transport._exchange, threading.Event(), []
    [first] = hutch.urls

    def first_hangs(self, url, path, body):
        if b'"stop":true' in (body or b""):
            stopping.set()
        elif "localhost" not in url and path.endswith("epochs/current"):
            in_time.append(stopping.wait(5))
        return exchange(self, url, path, body)

    with beamloop.connect([first, first.replace("127.0.0.1", "localhost")]) as client:
        jet, hutch.instrument.move_s = Verdicts(client).knobs["jet_um"], 60
        jet.set(100)
        wait_until(lambda: hutch.instrument.targets)
        hutch.instrument.move_s = 0.02
        monkeypatch.setattr(Transport, "_exchange", first_hangs)
        assert jet.set(5).exception(60) is None
    assert in_time and all(in_time)
    assert hutch.instrument.orders == [{"jet_um": 100}, None, {"jet_um": 5}]
