"""What `beamloop tune` and a Bluesky tune make of a tune's states."""

import errno
import threading

import pytest
from msgspec.structs import replace
from rich.console import Console

import beamloop
from beamloop.adapters.scans import Verdicts, tune
from beamloop.api.client.client import Client
from beamloop.cli.main import main
from beamloop.errors import Refused, Unreachable
from beamloop.model.trials import MISSED, Trial, TrialRequest, Tuning
from tests.api.support import wait_until

REQUEST = TrialRequest("tune-t", 0, tune={"jet_um": (0, 9)}, hold=True)
HOLDING = Trial(REQUEST, {"jet_um": 0.0}, {}, tuning=Tuning(best={"jet_um": 5.0}), report=("Holding",))


def hold_until(reason, hutch, monkeypatch):
    """The exit status, and the last word of each path that was posted to."""
    states, paths = [HOLDING, replace(HOLDING, state="ended", ending="interrupted", reason=reason)], []
    monkeypatch.setattr(Client, "_post_trial", lambda _, path, __: paths.append(path) or states.pop(0))
    with pytest.raises(SystemExit) as end:
        main(["tune", "jet_um=0..9", "--hold", "--json", "--url", hutch.urls[0]])
    return end.value.code, [path.rpartition("/")[2] for path in paths]


@pytest.mark.parametrize(("reason", "status"), [("Ana sent Stop.", 0), (f"{MISSED} jet_um stopped at 3.", 1)])
def test_a_hold_exits_with_0_only_if_a_person_ended_it(hutch, monkeypatch, reason, status):
    assert hold_until(reason, hutch, monkeypatch)[0] == status


def test_a_closed_terminal_does_not_cancel_a_hold(hutch, monkeypatch):
    def closed(_, *texts, **__):
        if "Holding" in str(texts):
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(Console, "print", closed)
    assert hold_until("Ana sent Stop.", hutch, monkeypatch) == (0, ["trials", "hold"])


def test_a_plan_that_goes_on_after_its_tune_was_stopped_fails(hutch):
    with beamloop.connect(hutch.urls) as client, pytest.raises(Refused, match="pause"):
        for message in tune(Verdicts(client), REQUEST.tune):
            if message.command == "set":
                message.obj.stop()


def test_a_tune_that_waits_its_turn_does_not_begin_after_a_stop(hutch):
    with beamloop.connect(hutch.urls) as client, beamloop.connect(hutch.urls) as colleague:
        verdicts, stopped = Verdicts(client), threading.Event()
        verdicts.begin(stopped.wait)
        move = next(it for it in tune(verdicts, REQUEST.tune, max_seconds=5) if it.command == "set")
        status = move.obj.set(*move.args)
        colleague.steer(stop=True)
        stopped.set()
        assert "stopped before it began" in str(status.exception(60))


def test_a_cancel_halts_a_tune_without_the_store(hutch):
    hutch.instrument.move_s = 600
    with beamloop.connect(hutch.urls) as client:
        hold = client.tune(jet_um=(20, 60), hold=True)
        wait_until(lambda: hutch.instrument.orders)
        hutch.stop("store0")
        with pytest.raises(Unreachable):
            client._post_trial(f"trials/{hold.request.id}/cancel", {})
        wait_until(lambda: None in hutch.instrument.orders)
