"""Each answer has the status that tells its client whether to try again, and a body in JSON."""

import asyncio
import json
from contextlib import closing
from http.client import HTTPConnection

import pytest


def ask(cluster, path, body=None, **headers):
    with closing(HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=30)) as connection:
        headers["Content-Type"] = "application/json"
        connection.request("POST" if body else "GET", f"/api/v1/{path}", body and json.dumps(body), headers)
        answer = connection.getresponse()
        return answer.status, json.load(answer)


def test_a_ledger_that_is_not_ready_gives_503(hutch):
    hutch.answering = False
    assert ask(hutch, "epochs/0/against/0") == (503, {"detail": "Try again in a moment."})


def test_a_comparison_has_the_age_of_the_moment_at_which_it_is_sent(hutch):
    async def stall():
        hutch.publishing = False
        await asyncio.sleep(1.1)

    hutch.before_comparing = stall
    assert ask(hutch, "epochs/0/against/0")[1]["edge"]["stale"]


@pytest.mark.parametrize("connection", ["Upgrade, HTTP2-Settings", "close, Upgrade"])
def test_an_offer_of_http2_is_ignored(beamline, connection):
    command = {"id": "c1", "epoch": 0, "set": {"jet_um": 1}}
    status, reply = ask(beamline, "commands", command, Connection=connection, Upgrade="h2c")
    assert (status, reply["status"]) == (200, "accepted")


def test_a_connection_beyond_the_limit_is_refused_in_json(beamline, monkeypatch):
    monkeypatch.setattr("beamloop.api.server.MAX_CONNECTIONS", 0)
    status, problem = ask(beamline, "epochs/current")
    assert (status, "connections" in problem["detail"]) == (503, True)


def test_an_oversized_head_is_refused_in_json(beamline):
    status, problem = ask(beamline, "epochs/current", Padding="x" * 33_000)
    assert (status, "head" in problem["detail"]) == (400, True)
