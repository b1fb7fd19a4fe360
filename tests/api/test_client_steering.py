"""The Python client and `beamloop steer` against the real agent: a motor does only what somebody meant."""

import json
import socket
import threading
import time
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import beamloop
from beamloop.adapters.scans import Verdicts, tune
from beamloop.api.client.transport import Transport
from beamloop.cli.main import main
from beamloop.config.instrument import KnobConfig
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.results import Advice, Verdict
from beamloop.model.trials import Trial, TrialRequest, Tuning
from beamloop.net.real import RealHost
from beamloop.verdicts.jet.upset import BRIEF_S
from tests.api.hutch import KNOBS
from tests.api.support import wait_until


@pytest.fixture
def ana(hutch):
    with beamloop.connect(hutch.urls, name="ana") as client:
        yield client


@pytest.fixture
def ben(hutch):
    """Looks, moves, and returns once the results show the new epoch."""

    def move(**command):
        with beamloop.connect(hutch.urls, name="ben") as client:
            assert client.steer(**command).status == "accepted"
            wait_until(
                lambda: client.current().epoch > client.last_command.epoch + ("nozzle_um" not in command)
            )

    return move


@pytest.fixture
def run(hutch, capsys):
    def command(*arguments):
        with pytest.raises(SystemExit) as end:
            main([*arguments, "--url", hutch.urls[0]])
        printed = capsys.readouterr()
        return end.value.code, printed.out + printed.err

    return command


def advice(client):
    with suppress(Unreachable):
        client.advice(timeout_s=0.1)


def completeness(client):
    with suppress(Unreachable):
        client.completeness(wait_s=0)


@pytest.mark.parametrize(
    "meanwhile",
    [
        lambda client: client.wait_for_verdict(),
        lambda client: next(client.follow()),
        lambda client: client.steer(stop=True),
        lambda client: client.reindex(),
        advice,
        completeness,
        lambda client: None,
    ],
)
def test_a_step_is_rejected_after_a_colleagues_move_that_was_never_shown(hutch, ana, ben, meanwhile):
    ana.wait_for_move(ana.steer(jet_um=10))
    wait_until(
        lambda: (
            ana.epochs()[-1].epoch == hutch.map.current.number
            and hutch.map.final_end(hutch.map.current) > hutch.map.current.first_frame
        )
    )
    ben(jet_um=100)
    meanwhile(ana)
    reply = ana.steer(step={"jet_um": 1})
    assert (reply.status, "ben" in reply.reason) == ("rejected", True)
    assert hutch.instrument.orders == [{"jet_um": 10}, {"jet_um": 100}]


def test_a_lone_scan_needs_no_result_of_its_own_moves_and_outlasts_an_arming(hutch, ana):
    ana.current()
    hutch.publishing = False
    for _ in range(3):
        ana.wait_for_move(ana.steer(step={"jet_um": 1}))
        ana.wait_for_move(ana.steer(step={"jet_um": 1}))
        epoch = hutch.settled(ana.last_command.epoch).number
        hutch.instrument.arm()
        hutch.settled(epoch)
    assert hutch.instrument.values["jet_um"] == 6


def test_ones_own_move_does_not_lead_into_the_next_experiment(hutch, ana):
    ana.wait_for_move(ana.steer(jet_um=1))
    hutch.shown = lambda result: replace(result, experiment="next")
    wait_until(lambda: ana.get("epochs/current")["experiment"] == "next")
    assert "Another experiment" in ana.steer(step={"jet_um": 1}).reason


def test_a_client_that_is_inherited_by_a_fork_dials_anew(ana, monkeypatch):
    ana.current()
    ((inherited, _),) = ana._transport._idle.values()
    monkeypatch.setattr("beamloop.api.client.transport.os", SimpleNamespace(getpid=lambda: -1))
    ana.current()
    assert inherited.sock is None


def test_a_turn_by_hand_during_ones_own_move_is_news(hutch, ana):
    hutch.instrument.move_s = 60
    reply = ana.steer(jet_um=1)
    wait_until(lambda: hutch.instrument.targets)
    hutch.instrument.move_s = 0
    hutch.instrument.turn({"jet_um": 1.0, "dilution": 8.0})
    ana.wait_for_move(reply)
    assert ana.steer(step={"dilution": 1}).status == "rejected"


def test_a_confirmation_is_of_the_request_that_its_sender_knows(hutch, ana, ben, run):
    ana.steer(nozzle_um=75)
    wait_until(lambda: ana.current().kind == "transition")
    ben(stop=True)
    wait_until(lambda: ana.epochs()[-1].kind == "steady")
    ben(nozzle_um=100)
    assert ana.steer(confirm=True).status == "rejected"
    for words in (["nozzle_um=75"], ["nozzle_um=75", "--id", "c1"], ["dilution=2"], []):
        code, text = run("steer", "--confirm", *words)
        assert (code, "nozzle_um=100" in text) == (1, True)
    code, text = run("steer", "--confirm", "nozzle_um=100")
    assert (code, "You have confirmed nozzle_um=100." in text) == (0, True)


def test_a_confirmation_needs_no_value_and_may_be_repeated_by_its_id(hutch, ben, run):
    for size, words in ((75, []), (100, []), (50, ["nozzle_um=50", "--id", "c1"])):
        ben(nozzle_um=size)
        first = run("steer", "--confirm", *words)
        assert (first[0], f"confirmed nozzle_um={size}" in first[1]) == (0, True)
        with beamloop.connect(hutch.urls) as viewer:
            wait_until(lambda: viewer.current().kind == "steady")
    assert run("steer", "--confirm", *words) == first


def test_a_bare_confirmation_is_refused_however_many_series_have_passed(hutch, ana, ben, run):
    run("steer", "nozzle_um=75")
    wait_until(lambda: ana.current().kind == "transition")
    ben(stop=True)
    wait_until(lambda: ana.current().kind == "steady")
    ben(nozzle_um=100)
    for _ in range(40):
        run_before = hutch.map.current.run
        hutch.instrument.arm()
        wait_until(lambda before=run_before: hutch.map.current.run > before)
    wait_until(lambda: ana.current().run == hutch.map.current.run)
    code, text = run("steer", "--confirm")
    assert (code, "is over" in text) == (1, True)


def test_a_bare_confirmation_is_refused_if_a_colleague_has_confirmed_and_asked_anew(ana, ben, run):
    run("steer", "nozzle_um=75")
    wait_until(lambda: ana.current().kind == "transition")
    ana.wait_for_move(ana.steer(confirm=True))
    wait_until(lambda: ana.current().kind == "steady")
    ben(nozzle_um=100)
    assert run("steer", "--confirm")[0] == 1


def test_terminals_of_one_account_confirm_only_their_own_requests_without_a_value(hutch, run, monkeypatch):
    def at(terminal, *words):
        monkeypatch.setattr("os.getsid", lambda _: terminal)
        return run("steer", *words)[0]

    def shows(kind):
        with beamloop.connect(hutch.urls) as viewer:
            wait_until(lambda: viewer.current().kind == kind)

    at(1, "nozzle_um=75")
    shows("transition")
    assert at(2, "--confirm") == 0
    shows("steady")
    at(2, "nozzle_um=100")
    shows("transition")
    assert [at(1, "--confirm"), at(2, "--confirm")] == [1, 0]
    shows("steady")
    at(1, "nozzle_um=50")
    shows("transition")
    assert at(1, "--confirm") == 0


def test_ones_own_request_is_confirmed_without_a_look(hutch, ana):
    ana.steer(nozzle_um=75)
    wait_until(lambda: hutch.map.current.kind == "transition")
    ana.wait_for_move(ana.steer(confirm=True))
    assert hutch.settled().setting["nozzle_um"] == 75


@pytest.mark.parametrize("more", [[], ["--id", "s1"]])
def test_a_stop_needs_no_result(hutch, ana, run, more):
    ana.wait_for_move(ana.steer(jet_um=1))
    hutch.instrument.move_s = 60
    ana.steer(jet_um=100)
    wait_until(lambda: hutch.instrument.targets)
    hutch.stop("ledger0")
    hutch.stop("api0")
    hutch.start("api0")
    assert run("steer", "--stop", *more)[0] == 0
    wait_until(lambda: hutch.instrument.orders[-1] is None)


@pytest.mark.parametrize("moving", [True, False])
def test_a_stop_ends_although_each_reply_is_outrun_by_a_new_series(hutch, ana, monkeypatch, moving):
    hutch.instrument.move_s = 60
    if moving:
        ana.steer(jet_um=100)
        wait_until(lambda: hutch.instrument.targets)
    request, sent = Transport.request, []

    def after_a_new_series(self, path, *more, **options):
        if path.endswith("/commands"):
            assert len(sent) < 3
            sent.append(run := hutch.map.current.run)
            hutch.instrument.disarm()
            hutch.instrument.arm()
            wait_until(lambda: hutch.map.current.run > run)
        return request(self, path, *more, **options)

    monkeypatch.setattr(Transport, "request", after_a_new_series)
    reply = ana.steer(stop=True)
    if moving:
        wait_until(lambda: hutch.instrument.orders[-1] is None)
    assert reply.status == "accepted" or (not moving and "Nothing is moving" in reply.reason)


def test_whoever_waits_for_a_move_goes_on_with_a_stop_that_got_no_answer(hutch, ana):
    hutch.instrument.move_s = 60
    move = ana.steer(jet_um=100)
    wait_until(lambda: hutch.instrument.targets)
    hutch.stop("api0")
    assert ana.steer(stop=True, timeout_s=0).status == "unknown"
    hutch.start("api0")
    with pytest.raises(Refused, match="stopped"):
        ana.wait_for_move(move, timeout_s=20)


def test_a_stop_that_the_wait_has_sent_anew_is_not_called_rejected(hutch, ana, monkeypatch):
    ana.current()
    hutch.instrument.move_s = 60
    ana.steer(jet_um=100)
    wait_until(lambda: hutch.instrument.targets)
    request, to_lose = Transport.request, [2]

    def loses_two_replies(self, path, body=None, **options):
        answer = request(self, path, body, **options)
        if body and to_lose[0]:
            to_lose[0] -= 1
            raise Unreachable("The reply was lost.")
        return answer

    monkeypatch.setattr(Transport, "request", loses_two_replies)
    stop = ana.steer(stop=True, timeout_s=0)
    assert stop.status == "unknown"
    ana.wait_for_move(stop, 20)
    assert hutch.instrument.orders == [{"jet_um": 100}, None]


def test_a_stop_does_not_wait_for_an_address_that_hangs(hutch, ana):
    hutch.instrument.move_s = 60
    ana.steer(jet_um=100)
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        client = beamloop.connect([f"127.0.0.1:{deaf.getsockname()[1]}", *hutch.urls])
        began_s = time.monotonic()
        assert client.steer(stop=True).status == "accepted"
        assert time.monotonic() - began_s < 4


@pytest.fixture
def lost(monkeypatch):
    """While it is set, commands that move something do not arrive."""
    losing, request = threading.Event(), Transport.request

    def lossy(self, path, body=None, **options):
        if losing.is_set() and b'"set"' in (body or b""):
            raise Unreachable("It is on its way.")
        return request(self, path, body, **options)

    monkeypatch.setattr(Transport, "request", lossy)
    losing.set()
    return losing


def test_a_stop_withdraws_a_move_that_is_still_on_its_way(hutch, ana, lost):
    assert ana.steer(jet_um=100, timeout_s=0).status == "unknown"
    move = ana.last_command
    ana.steer(stop=True)
    lost.clear()
    assert beamloop.connect(hutch.urls).steer(jet_um=100, id=move.id, epoch=move.epoch).status == "rejected"
    assert not any(hutch.instrument.orders)


@pytest.mark.parametrize("pausing", [False, True])
def test_a_plan_that_is_stopped_during_an_outage_moves_nothing_after_it(hutch, ana, monkeypatch, pausing):
    knob, request, tries = Verdicts(ana).knobs["jet_um"], Transport.request, []

    def down_for_a_while(self, path, body=None, **options):
        if b'"set"' in (body or b""):
            tries.append(body)
            if len(tries) < 40:
                raise Unreachable("The API is down.")
        return request(self, path, body, **options)

    monkeypatch.setattr(Transport, "request", down_for_a_while)
    status = knob.set(100)
    wait_until(lambda: tries)
    knob.stop(success=pausing)
    assert (status.exception(60) is None) == pausing
    decision = ana.get(f"commands/{json.loads(tries[0])['id']}")
    assert (decision["state"], any(hutch.instrument.orders)) == ("rejected", False)


@pytest.mark.parametrize("then", ["retry", "wait for the move", "wait for the stop"])
def test_a_move_stays_withdrawn_though_the_stop_got_no_answer(hutch, ana, then):
    ana.current()
    with hutch.without("api0"):
        move, stop = ana.steer(jet_um=100, timeout_s=0), ana.steer(stop=True, timeout_s=0)
    assert (move.status, stop.status) == ("unknown", "unknown")
    with suppress(Refused):
        ana.retry(60) if then == "retry" else ana.wait_for_move(move if "move" in then else stop, 20)
    assert (ana.decision(move).state, any(hutch.instrument.orders)) == ("rejected", False)


def test_a_command_whose_id_could_not_be_looked_up_is_the_one_that_is_retried(hutch, ana):
    ana.wait_for_move(ana.steer(jet_um=1))
    with hutch.without("api0"):
        assert ana.steer(jet_um=5, id="p2", timeout_s=0).status == "unknown"
    with pytest.raises(Unreachable):
        ana.wait_for_verdict(timeout_s=0.5)
    ana.wait_for_move(reply := ana.retry(60))
    assert (reply.id, hutch.instrument.orders) == ("p2", [{"jet_um": 1}, {"jet_um": 5}])


def test_a_stop_that_is_retried_is_still_meant_for_whatever_moves(hutch, ana):
    hutch.instrument.move_s = 60
    ana.steer(jet_um=100)
    wait_until(lambda: hutch.instrument.targets)
    with hutch.without("api0"):
        assert ana.steer(stop=True, timeout_s=0).status == "unknown"
    reply = ana.retry(60)
    assert (reply.status, ana.retry()) == ("accepted", reply)
    wait_until(lambda: hutch.instrument.orders[-1] is None)


@pytest.mark.parametrize("slow", ["/sequel", "/trials"])
@pytest.mark.parametrize("trial", [False, True])
def test_a_stop_withdraws_what_its_client_was_about_to_send(hutch, ana, monkeypatch, trial, slow):
    ana.wait_for_move(ana.steer(jet_um=1))
    wait_until(lambda: (it := ana.current()).kind == "steady" and it.setting["jet_um"] == 1)
    request, slow = Transport.request, slow if trial else slow.replace("trials", "commands")

    def overtaken(self, path, body=None, **options):
        if slow in path:
            monkeypatch.setattr(Transport, "request", request)
            ana.steer(stop=True)
        return request(self, path, body, **options)

    monkeypatch.setattr(Transport, "request", overtaken)
    with suppress(InputError, Refused):
        ana.try_setting(jet_um=5, max_moves=4) if trial else ana.wait_for_move(ana.steer(jet_um=5))
    assert [it for it in hutch.instrument.orders if it] == [{"jet_um": 1}]


def test_waiting_for_a_move_that_never_arrived_sends_it_again(hutch, ana, lost):
    reply = ana.steer(jet_um=5, timeout_s=0)
    lost.clear()
    ana.wait_for_move(reply, timeout_s=20)
    assert hutch.instrument.orders == [{"jet_um": 5}]


def test_after_an_unknown_reply_the_verdict_is_never_that_of_the_move_before(hutch, ana, ben, lost):
    lost.clear()
    ana.steer(jet_um=5)
    assert ana.wait_for_verdict().verdict.yield_ == "better"
    lost.set()
    reply = ana.steer(jet_um=1, timeout_s=0)
    with pytest.raises(Unreachable):
        ana.wait_for_verdict(timeout_s=0.2)
    lost.clear()
    ben(jet_um=1, id=reply.id, epoch=ana.last_command.epoch)
    assert ana.wait_for_verdict().verdict.yield_ == "worse"


def test_waiting_for_a_rejected_move_fails_though_its_id_has_settled(ana):
    ana.wait_for_move(ana.steer(jet_um=5, id="p1"))
    with pytest.raises(Refused, match="another command"):
        ana.wait_for_move(ana.steer(jet_um=9, id="p1"))


def test_a_command_that_is_repeated_by_its_id_gets_its_first_reply(hutch, ana, run):
    first = run("steer", "jet_um+=5", "--id", "a1")
    wait_until(lambda: ana.current().setting["jet_um"] == 5 and ana.current().kind == "steady")
    assert run("steer", "jet_um+=5", "--id", "a1") == first
    assert (first[0], hutch.instrument.orders) == (0, [{"jet_um": 5}])


def test_an_accepted_move_exits_with_0_though_its_verdict_cannot_be_shown(run, monkeypatch):
    def gone(*_):
        raise Unreachable("No answer.")

    monkeypatch.setattr("beamloop.api.client.client.Client.epoch", gone)
    code, text = run("steer", "jet_um=5", "--wait", "2")
    assert (code, "Accepted" in text) == (0, True)


@pytest.mark.parametrize("form", [(), ("--json",)])
def test_a_wait_does_not_show_the_epoch_from_before_its_move(hutch, ana, run, form):
    wait_until(lambda: ana.current().kind == "steady")
    hutch.publishing = False
    code, text = run("steer", "jet_um=5", "--wait", "0.3", *form)
    assert (code, "jet_um" in text) == (0, False)
    assert "The results do not show it yet" in text


def test_a_wait_that_its_move_outlasts_shows_the_transition(hutch, run):
    hutch.instrument.move_s = 30
    code, text = run("steer", "jet_um=5", "--wait", "2", "--json")
    assert (code, json.loads(text.splitlines()[-1])["kind"]) == (0, "transition")


def test_neither_python_nor_a_scan_takes_the_epoch_from_before_a_move(hutch, ana, monkeypatch):
    monkeypatch.setattr("beamloop.adapters.scans.moves.EPOCH_WITHIN_S", 0.3)
    wait_until(lambda: ana.current().kind == "steady")
    hutch.publishing = False
    assert "no epoch began" in str(Verdicts(ana).knobs["jet_um"].set(5).exception(10))
    with pytest.raises(Unreachable, match="No steady epoch"):
        ana.wait_for_verdict(timeout_s=0.3)


def test_a_plan_does_not_go_on_with_results_from_before_the_end_of_its_tune(ana, monkeypatch):
    request, best = TrialRequest("tune-t", 0, tune={"jet_um": (0, 9)}), {"jet_um": 5.0}
    end = {"state": "ended", "ending": "found", "kept": "new", "epoch": 8, "tuning": Tuning(best=best)}
    monkeypatch.setattr(ana, "tune", lambda *_, **__: Trial(request, {"jet_um": 0.0}, best, **end))
    monkeypatch.setattr("beamloop.adapters.scans.tuning.EPOCH_WITHIN_S", 0.3)
    move = next(it for it in tune(Verdicts(ana), request.tune) if it.command == "set")
    assert "the results do not show" in str(move.obj.set(*move.args).exception(10))


@pytest.mark.parametrize("name", ["007", "2E3", "1.10"])
def test_a_name_reaches_the_instrument_as_it_was_typed(hutch, run, name):
    assert run("steer", f"well={name}")[0] == 0
    assert wait_until(lambda: hutch.instrument.orders) == [{"well": name}]


@pytest.mark.parametrize("taken", ["try-jet-1", "restart", "hand"])
def test_an_id_that_would_pass_for_another_cause_is_refused(hutch, ana, taken):
    with pytest.raises(InputError, match="kept for"):
        ana.steer(jet_um=1, id=taken)
    assert ana.steer(jet_um=1, id="try-jet").status == "accepted"


def test_the_verdict_on_a_move_between_two_series_is_that_of_the_first_frames(hutch, ana):
    wait_until(lambda: ana.current().edge.coverage.captured)
    hutch.instrument.disarm()
    wait_until(lambda: ana.current().state == "final")
    ana.wait_for_move(ana.steer(jet_um=5))
    wait_until(lambda: (it := ana.current()).setting["jet_um"] == 5 and it.state == "final")
    threading.Timer(0.3, hutch.instrument.arm).start()
    result = ana.wait_for_verdict(timeout_s=20)
    assert (result.cause, result.verdict.yield_) == ("restart", "better")
    assert ana.wait_for_verdict(timeout_s=20).epoch == result.epoch


@pytest.mark.parametrize(("held_s", "wait_s"), [(0.3, 4.5), (BRIEF_S, 0.0)])
def test_the_verdict_on_a_move_is_taken_from_the_series_that_takes_it_over(hutch, ana, held_s, wait_s):
    first = wait_until(lambda: (it := ana.current()).edge.coverage.captured and it)

    def shown(result):
        """As the ledger does it, if the move's own series ends at once."""
        if result.setting["jet_um"] != 5:
            return result
        call = "undecided" if result.run == first.run else "better"
        return replace(result, verdict=Verdict(first.epoch, yield_=call, held_s=held_s, wait_s=wait_s))

    hutch.shown = shown
    ana.wait_for_move(ana.steer(jet_um=5))
    wait_until(
        lambda: (
            (it := ana.current()).kind == "steady" and it.setting["jet_um"] == 5 and it.edge.coverage.captured
        )
    )
    hutch.instrument.disarm()
    threading.Timer(0.5, hutch.instrument.arm).start()
    result = ana.wait_for_verdict(timeout_s=20)
    assert (result.cause, result.verdict.yield_) == ("restart", "better")


def test_a_bare_confirmation_is_refused_while_it_could_mean_a_knob_or_a_lost_agent(
    hutch, ben, run, monkeypatch
):
    monkeypatch.setattr("beamloop.cli.steer._lost_agents", lambda _: ("agent1",))
    ben(nozzle_um=75)
    for words in [], ["agent1=off"]:
        code, said = run("steer", "--confirm", *words)
        assert (code, "--confirm agent1=off" in said, "--confirm nozzle_um=75" in said) == (1, True, True)
    assert hutch.map.current.kind == "transition"
    assert run("steer", "--confirm", "nozzle_um=75")[0] == 0
    assert hutch.settled().setting["nozzle_um"] == 75
    wait_until(lambda: "The last request for a knob is over" in run("steer", "--confirm")[1])
    # It reaches the agent, which knows of no lost one.
    wait_until(lambda: "Nothing is waiting to be" in run("steer", "--confirm", "agent1=off")[1])


def test_advice_is_on_the_current_epoch_though_a_colleague_has_opened_it(hutch, ana, ben):
    hutch.shown = lambda result: replace(result, advice=Advice(result.epoch, "", 1, 1))
    ana.wait_for_move(ana.steer(jet_um=1))
    wait_until(
        lambda: (
            (it := ana.epochs()[-1]).kind == "steady"
            and it.setting["jet_um"] == 1
            and it.edge.coverage.captured
        )
    )
    ben(jet_um=2)
    assert ana.advice().epoch == hutch.settled().number


def test_a_comparison_ages_while_the_ledger_says_to_try_again(hutch, ana):
    first = ana.current().epoch
    ana.wait_for_move(ana.steer(dilution=4))
    compare = ana.compare

    def once(*epochs):
        answer = compare(*epochs)
        hutch.answering = False
        return answer

    ana.compare = once
    result = ana.wait_for_verdict(against=first, timeout_s=2)
    assert result.edge.stale
    assert result.verdict.against == first


@pytest.mark.parametrize("scheme", ["Http", "HTTP"])
def test_a_token_is_kept_from_plain_http_however_that_is_spelt(scheme):
    with pytest.raises(InputError, match="unencrypted"):
        beamloop.connect(f"{scheme}://control.invalid:8750", token="secret")


@pytest.fixture
def endless_jet(monkeypatch):
    monkeypatch.setitem(KNOBS, "jet_um", KnobConfig((-float("inf"), float("inf"))))


def test_a_knob_without_finite_limits_can_be_moved_from_the_terminal(endless_jet, hutch, run):
    code, text = run("steer", "jet_um=5000")
    assert code == 0, text
    assert wait_until(lambda: hutch.instrument.orders) == [{"jet_um": 5000}]


def test_a_plan_that_is_stopped_withdraws_a_move_whose_request_hangs(hutch, ana, monkeypatch):
    knob, request = Verdicts(ana).knobs["jet_um"], Transport.request
    hanging, withdrawn = threading.Event(), threading.Event()

    def hang_until_withdrawn(self, path, body=None, **options):
        if b'"set"' in (body or b""):
            hanging.set()
            withdrawn.wait(5)
        answer = request(self, path, body, **options)
        if b'"withdraw":true' in (body or b""):
            withdrawn.set()
        return answer

    monkeypatch.setattr(Transport, "request", hang_until_withdrawn)
    status = knob.set(100)
    assert hanging.wait(60)
    knob.stop(success=False)
    assert status.exception(60) and hutch.instrument.orders == []


def test_a_plan_that_is_stopped_halts_a_move_whose_answer_hangs(hutch, ana, monkeypatch):
    knob, request = Verdicts(ana).knobs["jet_um"], Transport.request
    hanging, stopping, in_time = threading.Event(), threading.Event(), []

    def hang_until_stopped(self, path, body=None, **options):
        if b'"stop":true' in (body or b""):
            stopping.set()
        answer = request(self, path, body, **options)
        if b'"set"' in (body or b""):
            hanging.set()
            in_time.append(stopping.wait(5))
        return answer

    monkeypatch.setattr(Transport, "request", hang_until_stopped)
    status = knob.set(100)
    assert hanging.wait(60)
    knob.stop(success=False)
    assert status.exception(60) and in_time == [True]


@pytest.mark.parametrize(
    ("hangs", "api_ahead_s"), [("/decisions", 0), ("/decisions", 60), ("/commands", 0), ("/trials", 0)]
)
def test_what_lay_in_a_paused_api_is_not_done_after_anybody_s_stop(
    hutch, ana, run, monkeypatch, hangs, api_ahead_s
):
    exchange, paused = Transport._exchange, [True]
    monkeypatch.setattr(RealHost, "unix_time", lambda it: time.time() + api_ahead_s * ("api" in it.name))

    def wakes_after_a_stop(self, url, path, body):
        if path.endswith(hangs) and paused and paused.pop():
            wait_until(lambda: "Nothing is moving" in run("steer", "--stop")[1])
            time.sleep(1.1)
        return exchange(self, url, path, body)

    ana.current()
    monkeypatch.setattr(Transport, "_exchange", wakes_after_a_stop)
    if hangs == "/trials":
        with pytest.raises(InputError, match="stopped before it began"):
            ana.try_setting(jet_um=5)
    else:
        assert ana.steer(jet_um=5).status == "rejected"
    assert not any(hutch.instrument.orders)
    ana.current()
    ana.wait_for_move(ana.steer(jet_um=6))


def test_a_stop_that_found_nothing_moving_does_not_hold_against_a_later_move(hutch, ana, run):
    ana.current()
    epoch = hutch.settled().number
    assert "Nothing is moving" in run("steer", "--stop")[1]
    assert ana.steer(jet_um=5).status == "accepted"
    assert ana.last_command.epoch == epoch


def test_a_plan_that_is_stopped_as_its_move_is_handed_to_the_client_moves_nothing(hutch, ana, monkeypatch):
    knob, prepare, withdraw = Verdicts(ana).knobs["jet_um"], ana.prepare_move, ana.withdraw_undecided
    handing, withdrawn = threading.Event(), threading.Event()

    def held_up(*arguments):
        send = prepare(*arguments)
        return lambda: (handing.set(), withdrawn.wait(60), send())[-1]

    monkeypatch.setattr(ana, "prepare_move", held_up)
    monkeypatch.setattr(ana, "withdraw_undecided", lambda: (withdraw(), withdrawn.set())[0])
    status = knob.set(100)
    assert handing.wait(60)
    knob.stop(success=False)
    assert status.exception(60) and hutch.instrument.orders == []


@pytest.mark.parametrize("lost", ["instrument", "api"])
def test_a_stop_that_is_not_seen_to_reach_every_motor_exits_with_3(hutch, ana, run, monkeypatch, lost):
    def no_decisions(self, path, *more, **options):
        if "/commands/" in path:
            raise Unreachable("The API is gone.")
        return request(self, path, *more, **options)

    hutch.instrument.move_s, request = 60, Transport.request
    ana.steer(jet_um=100)
    wait_until(lambda: hutch.instrument.targets)
    if lost == "api":
        monkeypatch.setattr(Transport, "request", no_decisions)
    else:
        hutch.stop("instrument")
    code, text = run("steer", "--stop")
    assert (code, "may still be moving" in text) == (3, True)


@pytest.mark.parametrize("sender", ["terminal", "knob"])
@pytest.mark.parametrize("stopped_meanwhile", [False, True])
def test_a_stop_holds_against_a_move_whose_first_question_hung(
    hutch, ana, run, monkeypatch, sender, stopped_meanwhile
):
    knob, exchange, paused = Verdicts(ana).knobs["jet_um"], Transport._exchange, [True]

    def stop():
        with beamloop.connect(hutch.urls) as ben:
            wait_until(lambda: "Nothing is moving" in (ben.steer(stop=True).reason or ""))

    def hangs_once(*arguments):
        if paused and paused.pop():
            if stopped_meanwhile:
                stop()
            time.sleep(1.1)
        return exchange(*arguments)

    stop()
    time.sleep(0.2)
    monkeypatch.setattr(Transport, "_exchange", hangs_once)
    failed = run("steer", "jet_um=5")[0] if sender == "terminal" else knob.set(5).exception(60)
    assert bool(failed) == stopped_meanwhile


def test_looking_at_results_does_not_send_an_old_stop_again(hutch, ana):
    ana.current()
    with hutch.without("api0"):
        assert ana.steer(stop=True, timeout_s=0).status == "unknown"
    hutch.instrument.move_s = 60
    with beamloop.connect(hutch.ready().urls) as colleague:
        colleague.steer(jet_um=100)
    wait_until(lambda: hutch.instrument.targets)
    list(ana.follow(timeout_s=1))
    assert hutch.instrument.orders == [{"jet_um": 100}]


def test_ones_own_stop_does_not_hold_against_the_next_move_if_decisions_cannot_be_counted(
    hutch, ana, monkeypatch
):
    def uncounted(self, path, *more, **options):
        if path.endswith("/decisions"):
            raise Unreachable("The API is restarting.")
        return request(self, path, *more, **options)

    request = Transport.request
    ana.steer(stop=True)
    next(ana.follow())
    monkeypatch.setattr(Transport, "request", uncounted)
    assert ana.steer(jet_um=5).status == "accepted"


def test_a_move_with_a_short_timeout_does_not_wait_out_each_question(hutch, ana, monkeypatch):
    ana.wait_for_move(ana.steer(jet_um=1))
    waits_s = []

    def hangs(self, url, timeout_s):
        waits_s.append(timeout_s)
        raise TimeoutError

    ana._transport.close()
    monkeypatch.setattr(Transport, "_dial", hangs)
    assert ana.steer(jet_um=2, timeout_s=0).status == "unknown"
    assert waits_s == [1, 1, 1, 5]


@pytest.mark.parametrize("waits_for", ["nothing", "a withdrawal", "its id"])
def test_a_stop_halts_the_motors_without_the_store(hutch, ana, waits_for):
    hutch.instrument.move_s = 600
    ana.steer(jet_um=5)
    wait_until(lambda: hutch.instrument.orders)
    hutch.stop("store0")
    if waits_for == "a withdrawal":
        assert ana.steer(jet_um=6, epoch=0, timeout_s=0).status == "unknown"
    assert ana.steer(stop=True, id="mine" if waits_for == "its id" else None, timeout_s=2).status == "unknown"
    wait_until(lambda: None in hutch.instrument.orders)


@pytest.mark.parametrize("path", ["commands", "trials"])
def test_a_count_of_decisions_beyond_64_bits_is_refused(hutch, path):
    body = json.dumps({"id": "huge-count", "epoch": 0, "set": {"jet_um": 1}, "decisions": 10**30}).encode()
    with closing(Transport(hutch.urls, None, None)) as transport:
        answer = transport.request(f"/api/v1/{path}", body)
    assert answer.status in (400, 422) and b"decisions" in answer.body
