"""A real RunEngine moves two knobs together, through a client whose first move lasts until it is stopped."""

import threading
from types import SimpleNamespace

import pytest
from bluesky import RunEngine
from bluesky.plan_stubs import mv
from bluesky.utils import FailedStatus, RunEngineInterrupted

from beamloop.adapters.scans import Verdicts, tune
from beamloop.api.documents import Instrument
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Command, Decision, Reply
from tests.api.support import make_result


class SlowClient:
    def __init__(self):
        self.sent = []
        self.moving, self.stopped = threading.Event(), threading.Event()

    def get(self, *_):
        return Instrument(100.0, {"a": (0, 9), "b": (0, 9)}, [])

    def current(self):
        pass

    def follow(self, timeout_s):
        yield make_result()

    def withdraw_undecided(self):
        """Its commands are decided at once."""

    def withdraw_stop(self):
        """Its stops are answered at once."""

    def count_decisions(self):
        return len(self.sent)

    def prepare_move(self, targets, epoch, decisions=None):
        return lambda: self.steer(targets)

    def steer(self, targets=None, stop=False, timeout_s=10):
        self.sent.append("stop" if stop else targets)
        if stop:
            self.stopped.set()
        return Reply("accepted", str(len(self.sent)))

    def stop_move(self, move, timeout_s=10):
        return self.steer(stop=True)

    def wait_for_move(self, reply):
        if reply.status == "rejected":
            raise Refused(reply.reason)
        if reply.id == "1":
            self.moving.set()
            assert self.stopped.wait(60)
            raise Refused("The move failed.")


@pytest.fixture
def verdicts():
    return Verdicts(SlowClient())


def drain(verdicts):
    verdicts.begin(lambda: None).exception(60)
    return verdicts.client.sent


@pytest.mark.parametrize(("then", "later"), [("abort", []), ("resume", [{"a": 1}, {"b": 2}])])
def test_a_pause_sends_no_move_that_was_waiting_unless_the_plan_is_resumed(verdicts, then, later):
    engine, (a, b) = RunEngine(context_managers=[]), verdicts.knobs.values()

    def pause():
        verdicts.client.moving.wait(60)
        engine.request_pause()

    engine.msg_hook = lambda message: (
        message.command == "wait"
        and not verdicts.client.stopped.is_set()
        and (threading.Thread(target=pause).start())
    )
    with pytest.raises(RunEngineInterrupted):
        engine(mv(a, 1, b, 2))
    assert drain(verdicts) == [{"a": 1}, "stop"]
    getattr(engine, then)()
    assert drain(verdicts) == [{"a": 1}, "stop", *later]


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_the_order_in_which_the_knobs_are_stopped_does_not_matter(verdicts, order):
    statuses = [knob.set(1) for knob in verdicts.knobs.values()]
    assert verdicts.client.moving.wait(60)
    verdicts.knobs[order[0]].stop(success=False)
    if order == "ab":
        drain(verdicts)
    verdicts.knobs[order[1]].stop(success=False)
    assert drain(verdicts) == [{"a": 1}, "stop"]
    assert [status.success for status in statuses] == [False, False]


def test_a_move_that_is_stopped_just_before_it_is_sent_is_never_sent(verdicts):
    looking, stopped = threading.Event(), threading.Event()
    verdicts.client.current = lambda: (looking.set(), stopped.wait(60))
    verdicts.knobs["a"].set(1)
    assert looking.wait(60)
    verdicts.knobs["a"].stop()
    stopped.set()
    assert drain(verdicts) == []


def test_a_move_that_fails_takes_the_waiting_one_with_it(verdicts):
    engine, (a, b) = RunEngine(context_managers=[]), verdicts.knobs.values()
    engine.msg_hook = lambda message: message.command == "wait" and verdicts.client.stopped.set()
    with pytest.raises(FailedStatus):
        engine(mv(a, 1, b, 2))
    assert drain(verdicts) == [{"a": 1}]


@pytest.mark.parametrize("trouble", [None, "failure", "outage"])
def test_a_long_move_is_waited_for_or_else_stopped(verdicts, trouble):
    waits = iter([Unreachable("It has not settled.")] * 2)

    def wait_for_move(_):
        if error := next(waits, None):
            raise error

    def decision(reply):
        if trouble == "outage":
            raise Unreachable("No answer.")
        return Decision(1, Command(reply.id, 0), "", reply, "started", failure=trouble or "")

    verdicts.client.wait_for_move, verdicts.client.decision = wait_for_move, decision
    status = verdicts.knobs["a"].set(1)
    assert drain(verdicts) == [{"a": 1}, *["stop"] * bool(trouble)]
    assert status.success == (not trouble)


def test_a_move_that_is_rejected_after_an_abort_stops_nobody_elses(verdicts):
    client, sending, aborted = verdicts.client, threading.Event(), threading.Event()
    steer = client.steer

    def slowly_rejected(targets=None, **options):
        reply = steer(targets, **options)
        if targets:
            sending.set()
            aborted.wait(10)
            return Reply("rejected", reply.id, reason="Another move is under way.")
        aborted.set()
        return reply

    client.steer, client.withdraw_undecided = slowly_rejected, aborted.set
    verdicts.knobs["a"].set(1)
    assert sending.wait(10)
    verdicts.knobs["a"].stop()
    assert drain(verdicts) == [{"a": 1}]


def test_a_waiting_move_is_dated_before_a_stop_that_comes_meanwhile(verdicts):
    client, dates = verdicts.client, []
    client.prepare_move = lambda targets, _, dated=None: (
        dates.append(dated) or (lambda: client.steer(targets))
    )
    client.wait_for_move = lambda _: (client.moving.set(), client.stopped.wait(60))
    verdicts.knobs["a"].set(1)
    assert client.moving.wait(60)
    verdicts.knobs["b"].set(2)
    client.steer(stop=True)
    drain(verdicts)
    assert dates[1] == 1


def test_an_abort_ends_a_tune_before_the_plans_cleanup(verdicts):
    engine, client, ended, seen = RunEngine(context_managers=[]), verdicts.client, threading.Event(), []
    running, aborting = SimpleNamespace(state="running", tuning=None), threading.Thread(target=engine.abort)
    client.tune = lambda *_, **__: aborting.start() or running
    client.tune_state, client.end_tune = lambda state: state, lambda _: ended.set()

    def plan():
        try:
            yield from tune(verdicts, {"a": (0, 9)})
        finally:
            seen.append(ended.wait(10))

    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    aborting.join()
    assert seen == [True]
