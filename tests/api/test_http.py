"""The HTTP interface, as a client that is not ours sees it."""

import asyncio
import json
import re
import socket

import httpx
import msgspec
import pytest

from beamloop.api import node as api_node
from beamloop.errors import InputError
from beamloop.ledger.publishing.published import HEAD_KEY, result_key
from beamloop.net.real import RealHost
from beamloop.net.transport.sockets import split_address
from tests.api.support import Beamline, wait_until


def results_of(response):
    return (json.loads(line[6:]) for line in response.iter_lines() if line.startswith("data: "))


def test_the_stream_rises_and_repeats_a_version_only_to_turn_it_stale(beamline):
    with httpx.stream("GET", f"{beamline.urls[0]}/api/v1/stream") as response:
        assert response.headers["content-type"] == "text/event-stream"
        results = results_of(response)
        seen = [next(results) for _ in range(5)]
        beamline.publishing = False
        while not seen[-1]["edge"]["stale"]:
            seen.append(next(results))
    places = [(result["version"], result["edge"]["stale"]) for result in seen]
    assert places == sorted(set(places))


def test_a_process_that_has_lost_the_store_says_stale_and_lets_its_viewers_go(two_apis):
    url = f"{two_apis.urls[0]}/api/v1/stream"
    with httpx.stream("GET", url) as response:
        results = results_of(response)
        next(results)
        two_apis.stop("store0")
        assert list(results)[-1]["edge"]["stale"]
    assert httpx.get(url).status_code == 503


def test_a_viewer_that_stops_reading_delays_nobody_and_then_skips_ahead(beamline):
    beamline.shown = {"epoch": 0, "warnings": ("x" * 100_000,)}
    address = beamline.cluster.named("api0").address
    with socket.socket() as stalled:
        stalled.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        stalled.connect(split_address(address))
        stalled.sendall(f"GET /api/v1/stream HTTP/1.0\r\nHost: {address}\r\n\r\n".encode())
        lines = stalled.makefile("rb")
        versions = (int(line[4:]) for line in lines if line.startswith(b"id: "))
        first = next(versions)
        with httpx.stream("GET", f"http://{address}/api/v1/stream") as response:
            newest = next(r["version"] for r in results_of(response) if r["version"] > first + 30)
        backlog = next(count for count, version in enumerate(versions) if version >= newest)
        lines.close()
    assert backlog < 6


def test_replies_to_commands(beamline):
    def post(**command):
        response = httpx.post(f"{beamline.urls[0]}/api/v1/commands", json=command)
        return response.status_code, response.json()

    assert post(id="a", epoch=0, set={"jet_um": 1}) == (200, {"status": "accepted", "id": "a", "order": 1})
    status, reply = post(id="b", epoch=0, set={"jet_um": 1})
    assert (status, reply["status"], reply["epoch"]) == (409, "rejected", 2)
    status, reply = post(id="c", epoch=2, sett={})
    assert status == 400
    assert "sett" in reply["detail"]
    assert beamline.received[0].sender == "127.0.0.1 via api0"


@pytest.mark.parametrize("path", ["epochs/-1", "epochs/x", f"frames/1/{1 << 70}", "epochs?last=-2"])
def test_a_bad_number_is_named(beamline, path):
    response = httpx.get(f"{beamline.urls[0]}/api/v1/{path}")
    assert response.status_code == 400
    assert "Input should be" in response.json()["detail"]


def test_openapi_has_every_route_of_the_interface_and_no_loose_reference(beamline):
    response = httpx.get(f"{beamline.urls[0]}/openapi.json")
    document = response.json()
    promised = ["epochs", "epochs/current", "epochs/{n}", "epochs/{n}/windows", "stream", "commands"]
    assert {f"/api/v1/{path}" for path in [*promised, "frames/{run}/{frame}"]} <= set(document["paths"])
    assert set(re.findall(r"#/components/schemas/(\w+)", response.text)) <= set(
        document["components"]["schemas"]
    )


def test_a_port_in_use_is_named(beamline):
    node = beamline.cluster.named("api0")
    with pytest.raises(InputError, match=f"{node.address} is in use"):
        asyncio.run(api_node.run(RealHost("second"), beamline.cluster, node))


@pytest.mark.parametrize("route", ["epochs/current", "epochs/0", "epochs/2", "epochs", "stream"])
def test_the_fields_that_a_later_builds_ledger_adds_to_results_are_passed_on(route, tmp_path, monkeypatch):
    def later_writes(result, ledger=""):
        stored = msgspec.to_builtins(result) | {"later": 1}
        stored["remote"]["later"] = result.version
        head = {"version": result.version, "current": stored, "ledger": ledger}
        return {
            HEAD_KEY: msgspec.msgpack.encode(head),
            result_key(result.epoch): msgspec.msgpack.encode(stored),
        }

    monkeypatch.setattr("tests.api.support.writes_for", later_writes)
    beamline = Beamline(tmp_path)
    beamline.shown = {"epoch": 2, "age_s": 0.0}
    with beamline, httpx.stream("GET", f"{beamline.ready().urls[0]}/api/v1/{route}") as response:
        answer = next(results_of(response)) if route == "stream" else json.loads(response.read())
    for result in answer if route == "epochs" else [answer]:
        assert (result["later"], result["remote"]["later"]) == (1, result["version"])
        assert result["edge"]["age_s"] > 0


def test_an_epoch_does_not_go_back_to_what_it_was_when_the_list_was_last_asked_for(beamline):
    def get(route):
        return httpx.get(f"{beamline.urls[0]}/api/v1/{route}").json()

    listed = get("epochs")[0]["version"]
    wait_until(lambda: get("epochs/0")["version"] > listed)
    beamline.shown = {"epoch": 2}
    wait_until(lambda: get("epochs/current")["epoch"] == 2)
    assert get("epochs/0")["version"] > listed
