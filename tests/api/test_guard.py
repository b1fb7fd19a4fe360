"""Who may view and steer, and the limits on a request."""

import asyncio
import logging
import socket
import ssl
from contextlib import ExitStack, closing
from http.client import HTTPConnection

import httpx
import pytest

import beamloop
from beamloop.api import node as api_node
from beamloop.api.feed import Feed
from beamloop.api.guard import MAX_BODY_BYTES
from beamloop.api.server import MAX_HEAD_BYTES
from beamloop.config.cluster import Node
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.addresses import split_address
from beamloop.net.real import RealHost
from tests.api.support import Beamline, free_address, make_cluster

COMMAND = b'{"id": "a", "epoch": 0, "set": {"jet_um": 1}}'
JSON = {"content-type": "application/json"}


def answer_to(beamline, request):
    with socket.create_connection(split_address(beamline.cluster.named("api0").address), 60) as connection:
        connection.sendall(request)
        return connection.recv(4096)


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        (JSON | {"origin": "http://other.example"}, 403),
        (JSON | {"origin": "http://127.0.0.1:1"}, 403),
        (JSON | {"origin": "null"}, 403),
        (JSON | {"sec-fetch-site": "cross-site"}, 403),
        (JSON | {"host": "rebound.example", "origin": "http://rebound.example"}, 403),
        (JSON | {"host": "127.0.0.1.rebound.example"}, 403),
        ({"content-type": "text/plain"}, 415),
        ({"content-type": "application/x-www-form-urlencoded"}, 415),
        ({}, 415),
    ],
)
def test_what_a_browser_sends_for_another_page_moves_nothing(beamline, headers, status):
    response = httpx.post(f"{beamline.urls[0]}/api/v1/commands", content=COMMAND, headers=headers)
    assert response.status_code == status
    assert "access-control-allow-origin" not in response.headers
    assert not beamline.received


def test_a_rebound_name_cannot_read_either_and_no_page_may_frame_the_dashboard(beamline):
    url = beamline.urls[0]
    assert httpx.get(f"{url}/api/v1/epochs", headers={"host": "rebound.example"}).status_code == 403
    assert httpx.get(f"{url}/api/v1/epochs", headers={"host": "localhost:9"}).status_code == 200
    assert "frame-ancestors 'none'" in httpx.get(url).headers["content-security-policy"]


def test_off_loopback_viewing_and_steering_need_tls_and_their_own_tokens(secure):
    keys, url = secure.credentials, secure.urls[0]

    def connect(token):
        return beamloop.connect(url, token=token, certificate=keys.authority)

    for token in (None, "wrong"):
        with connect(token) as stranger, pytest.raises(Refused, match="needs the token"):
            stranger.current()
    with connect(keys.view_token) as viewer:
        assert len({result.version for result, _ in zip(viewer.watch(), range(3), strict=False)}) > 1
        with pytest.raises(Refused, match="for viewing"):
            viewer.steer(jet_um=1)
    with pytest.raises(Unreachable, match="certificate"):
        beamloop.connect(url, token=keys.steer_token).current()
    with pytest.raises(Unreachable):
        beamloop.connect(url.replace("https", "http"), token=keys.steer_token).current()
    with httpx.Client(base_url=url, verify=ssl.create_default_context(cafile=keys.authority)) as plain:
        paths = ["/", "/static/main.js", "/metrics", "/openapi.json", "/api/v1/stream"]
        assert [plain.get(path).status_code for path in paths] == [200, 200, 401, 401, 401]
    assert not secure.received
    with connect(keys.steer_token) as operator:
        assert operator.steer(jet_um=1).status == "accepted"


@pytest.mark.parametrize(
    ("credentials", "untrue"), [(False, "is_own_user"), (True, "is_own_user"), (True, "kernel_tells_users")]
)
def test_on_loopback_whoever_is_not_known_as_the_owner_needs_a_token(
    tmp_path, monkeypatch, credentials, untrue
):
    beamline = Beamline(tmp_path, secure=credentials)
    with beamline, httpx.Client(base_url=beamline.ready().urls[0].replace("https", "http")) as http:
        assert http.post("/api/v1/commands", content=COMMAND, headers=JSON).status_code == 200
        monkeypatch.setattr(f"beamloop.api.guard.{untrue}", lambda *_: False)
        assert http.get("/api/v1/epochs").status_code in (401, 403)
        assert http.post("/api/v1/commands", content=COMMAND, headers=JSON).status_code in (401, 403)
        assert len(beamline.received) == 1
        if keys := beamline.credentials:
            for token, status in (keys.view_token, 403), (keys.steer_token, 200):
                headers = JSON | {"authorization": f"Bearer {token}"}
                assert http.get("/api/v1/epochs", headers=headers).status_code == 200
                assert http.post("/api/v1/commands", content=COMMAND, headers=headers).status_code == status


def test_without_credentials_or_the_kernels_word_only_the_owners_client_can_steer(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setattr("beamloop.net.trust.local_user._user_of", lambda *_: None)
    monkeypatch.setattr("beamloop.net.trust.local_user.kernel_tells_users", lambda: False)
    with Beamline(tmp_path) as beamline:
        url = beamline.ready().urls[0]
        assert httpx.post(f"{url}/api/v1/commands", content=COMMAND, headers=JSON).status_code == 401
        assert not beamline.received
        with beamloop.connect(url) as owner:
            assert owner.steer(jet_um=1).status == "accepted"


def test_off_loopback_without_credentials_it_does_not_start(monkeypatch):
    monkeypatch.setattr("beamloop.api.node.is_loopback", lambda _: False)
    nodes = [Node("api", "api", free_address()), Node("store", "store", "127.0.0.1:2")]
    with pytest.raises(InputError, match="beamloop init"):
        asyncio.run(api_node.run(RealHost("api"), make_cluster(nodes), nodes[0]))


def test_each_command_is_logged_with_its_sender(beamline, caplog):
    with caplog.at_level(logging.INFO), beamloop.connect(beamline.urls, name="night\nshift") as client:
        client.steer(jet_um=3, id="c7")
    (line,) = [record.getMessage() for record in caplog.records if "c7" in record.getMessage()]
    assert all(part in line for part in ("127.0.0.1", r"night\nshift", "jet_um", "accepted"))


def test_a_large_body_is_refused_before_it_has_arrived(beamline):
    head = b"POST /api/v1/commands HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
    assert b" 413 " in answer_to(beamline, head + b"Content-Length: 1000000000\r\n\r\n")
    chunk = b"%x\r\n%b\r\n" % (MAX_BODY_BYTES + 1, bytes(MAX_BODY_BYTES + 1))
    assert b" 413 " in answer_to(beamline, head + b"Transfer-Encoding: chunked\r\n\r\n" + chunk)


def test_a_head_that_is_too_long_or_too_slow_is_refused(beamline, monkeypatch):
    start = b"GET /api/v1/epochs HTTP/1.1\r\nHost: localhost\r\nPadding: "
    assert b" 200 " in answer_to(beamline, start + b"x" * (MAX_HEAD_BYTES - 100) + b"\r\n\r\n")
    assert b" 400 " in answer_to(beamline, start + b"x" * MAX_HEAD_BYTES)
    monkeypatch.setattr("beamloop.api.server.HEAD_WITHIN_S", 0.1)
    assert answer_to(beamline, start) == b""


@pytest.mark.parametrize(
    "body", [b"", b"[]", b"\xff\xfe", b"[" * 50_000, b'{"id": "a", "epoch": 1e999}'], ids=len
)
def test_a_body_that_is_no_command_gets_a_message(beamline, body):
    response = httpx.post(f"{beamline.urls[0]}/api/v1/commands", content=body, headers=JSON)
    assert response.status_code == 400
    assert "not a command" in response.json()["detail"]


def test_a_viewer_beyond_the_limit_is_told_to_use_another_process(beamline, monkeypatch):
    monkeypatch.setattr("beamloop.api.stream.MAX_VIEWERS", 1)
    url = f"{beamline.urls[0]}/api/v1/stream"
    with httpx.stream("GET", url) as first:
        lines = first.iter_lines()
        next(lines)
        assert "Use another" in httpx.get(url).json()["detail"]


def test_a_burst_of_viewers_does_not_pass_the_limit(beamline, monkeypatch):
    current = Feed.current

    async def slowly(feed):
        await asyncio.sleep(0.3)
        return await current(feed)

    monkeypatch.setattr("beamloop.api.stream.MAX_VIEWERS", 2)
    monkeypatch.setattr(Feed, "current", slowly)
    with ExitStack() as stack:
        address = beamline.urls[0].removeprefix("http://")
        links = [stack.enter_context(closing(HTTPConnection(address, timeout=30))) for _ in range(6)]
        for link in links:
            link.request("GET", "/api/v1/stream")
        answers = [stack.enter_context(link.getresponse()) for link in links]
        assert sorted(it.status for it in answers) == [200] * 2 + [503] * 4
