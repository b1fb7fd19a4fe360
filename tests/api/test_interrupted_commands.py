"""A command's outcome is told, or how to learn it: after Ctrl-C, and when a motor ignores a stop."""

import json
import re
import signal
import subprocess
import sys

import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.api.client.client import Client
from beamloop.api.client.transport import Transport
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Reply
from beamloop.model.indexing import Reindex
from beamloop.model.results import Advice
from tests.api.support import wait_until
from tests.api.test_client_steering import run

__all__ = ["run"]


def interrupt(*_, **__):
    raise KeyboardInterrupt


@pytest.fixture
def ctrl_c_hides_the_answer(monkeypatch):
    """That of the first thing that is posted."""
    request = Transport.request

    def interrupted(transport, path, body=None, **keywords):
        answer = request(transport, path, body, **keywords)
        if body:
            monkeypatch.setattr(Transport, "request", request)
            raise KeyboardInterrupt
        return answer

    monkeypatch.setattr(Transport, "request", interrupted)


def test_a_step_that_is_repeated_as_advised_is_made_once(hutch, run, ctrl_c_hides_the_answer):
    code, text = run("steer", "jet_um+=5")
    assert (code, "The outcome is unknown" in text) == (3, True)
    hutch.settled(0)
    assert run("steer", "jet_um+=5", *re.search("--id .*", text)[0].split())[0] == 0
    assert hutch.instrument.orders == [{"jet_um": 5.0}]


def test_a_script_is_given_the_id(hutch, run, ctrl_c_hides_the_answer):
    code, text = run("steer", "jet_um+=5", "--json")
    assert (code, json.loads(text)["status"], json.loads(text)["id"]) == (
        3,
        "unknown",
        hutch.settled(0).cause,
    )


@pytest.mark.parametrize(
    ("command", "words"),
    [
        ("steer --stop", "may still be moving"),
        ("reindex", "--id "),
        ("advice --apply", "no offer applies twice"),
    ],
)
def test_other_commands_say_what_to_do(run, monkeypatch, ctrl_c_hides_the_answer, command, words):
    monkeypatch.setattr(Client, "advice", lambda *_, **__: Advice(0, "", 9, 9, offer=Reindex()))
    code, text = run(*command.split())
    assert (code, words in text) == (3, True)


@pytest.mark.parametrize(
    ("during", "words"), [("get", "Nothing was sent"), ("wait_for_verdict", "command stands")]
)
def test_ctrl_c_before_the_sending_or_after_the_acceptance_says_which(run, monkeypatch, during, words):
    monkeypatch.setattr(Client, during, interrupt)
    code, text = run("steer", "jet_um+=5", "--wait", "60")
    assert (code, words in text) == (130, True)


def test_a_trial_that_cannot_be_followed_to_its_end_says_so(run, monkeypatch):
    monkeypatch.setattr(Client, "try_setting", interrupt)
    code, text = run("try", "jet_um+=5")
    assert (code, "`beamloop try` shows" in text) == (130, True)


def test_an_accepted_correction_is_not_called_failed_when_the_api_is_lost(run, monkeypatch):
    def lost(*_):
        raise Unreachable("It is gone.")

    monkeypatch.setattr(Client, "reindex", lambda *_, **__: Reply("accepted", "c", 1))
    monkeypatch.setattr(Client, "decision", lost)
    code, text = run("reindex")
    assert (code, "command stands" in text) == (0, True)


@pytest.mark.system
@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_while_the_agent_is_away_gives_the_id(beamline, how):
    beamline.replies_to_lose = 10**9
    command = [sys.executable, "-m", "beamloop", "steer", "jet_um+=5", "--url", beamline.urls[0]]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as terminal:
        sent = wait_until(lambda: beamline.received)[0].command
        terminal.send_signal(how)
        assert f"--id {sent.id} --epoch 0" in terminal.stderr.read()
    assert terminal.returncode == 3


@pytest.fixture
def runaway(hutch):
    def stop(_):
        raise Refused("The brake is broken.")

    hutch.instrument.move_s, hutch.instrument.stop = 600.0, stop
    with beamloop.connect(hutch.urls) as client:
        client.steer(jet_um=5)
        wait_until(lambda: hutch.instrument.orders)
        yield client


def test_a_stop_that_is_ignored_fails_in_the_terminal_while_the_motor_runs(runaway, run, monkeypatch):
    monkeypatch.setattr("beamloop.cli.steer.STOP_WITHIN_S", 60.0)
    code, text = run("steer", "--stop")
    assert (code, "brake is broken" in text) == (1, True)


def test_a_stop_that_is_ignored_fails_in_a_script_while_the_motor_runs(runaway):
    with pytest.raises(Refused, match=r"stop failed.*brake is broken"):
        runaway.wait_for_move(runaway.steer(stop=True), timeout_s=30)


@pytest.mark.system
def test_a_stop_that_is_ignored_fails_on_the_page_while_the_motor_runs(hutch, runaway, page):
    page.goto(hutch.urls[0])
    expect(page.locator("[name=jet_um]")).to_be_visible()
    page.click("#stop")
    expect(page.locator("#reply")).to_contain_text("brake is broken")
