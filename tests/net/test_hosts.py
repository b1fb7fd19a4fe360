"""One set of tests for the real host and the virtual one, so that the simulation cannot drift from reality."""

import asyncio
import gc
import socket
import time
from contextlib import closing

import msgspec
import numpy as np
import pytest
import uvloop

from beamloop.errors import InputError, Refused, Unreachable
from beamloop.net import compiled
from beamloop.net.calls import Caller, Done, Router, expect, session
from beamloop.net.real import RealHost
from beamloop.net.transport import pumps
from beamloop.net.transport.bulk import BulkConnection
from beamloop.net.transport.channel import Channel
from beamloop.net.trust.credentials import make_credentials
from beamloop.net.wire import Message, Packet
from beamloop.sim.virtual import World


class EchoForTest(Message, frozen=True):
    number: int
    wait_s: float = 0.0


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as sock:
        return f"127.0.0.1:{sock.getsockname()[1]}"


async def echo(request, payload):
    await asyncio.sleep(request.wait_s)
    if request.number < 0:
        raise InputError("no negative numbers")
    return request, [payload]


def echo_router():
    router = Router()
    router.call(EchoForTest, echo)
    return router


@pytest.fixture(params=["real", "asyncio", "tls", "virtual"])
def run(request, tmp_path):
    """Runs `story(server, client, address)`."""

    def run(story):
        address = free_address()
        if request.param == "virtual":
            world = World()
            return world.run(story(world.host("a"), world.host("b"), address))
        gc.collect()  # Or the garbage of earlier tests may be collected during a handshake, which has 2 s.
        credentials = make_credentials(tmp_path / "credentials") if request.param == "tls" else None
        hosts = [RealHost(name, tmp_path / name, credentials, [address]) for name in "ab"]
        return (asyncio.run if request.param == "asyncio" else uvloop.run)(story(*hosts, address))

    run.kind = request.param
    return run


def test_concurrent_calls_get_their_own_replies_whatever_the_size(run):
    async def story(server, client, address):
        async with server.listen(address, echo_router()):
            with closing(Caller(client, address)) as caller:
                sizes = [0, 1, 23, 24, 65_000, 65_536, 3_000_001, *range(300)]
                payloads = [np.random.default_rng(size).bytes(size) for size in sizes]
                calls = [
                    caller.exchange(EchoForTest(n, n % 3 / 100), payload, timeout_s=60)
                    for n, payload in enumerate(payloads)
                ]
                for n, packet in enumerate(await asyncio.gather(*calls)):
                    assert (expect(packet, EchoForTest).number, packet.payload) == (n, payloads[n])

    run(story)


def test_refused_unknown_and_absent_are_kept_apart(run):
    async def story(server, client, address):
        with closing(Caller(client, address)) as caller:
            with pytest.raises(Unreachable, match="refused"):
                await caller.call(Done(), Done, timeout_s=60)
            async with server.listen(address, echo_router()):
                with pytest.raises(Refused, match="no negative"):
                    await caller.call(EchoForTest(-1), EchoForTest, timeout_s=60)
                with pytest.raises(Refused, match="does not answer Done"):
                    await caller.call(Done(), Done, timeout_s=60)
                with pytest.raises(Unreachable, match="did not answer"):
                    await caller.call(EchoForTest(1, 30), EchoForTest, timeout_s=0.05)
                assert await caller.call(EchoForTest(2), EchoForTest, timeout_s=60) == EchoForTest(2)

    run(story)


@pytest.mark.parametrize("way", ["plain", "bulk", "digested"])
def test_a_later_builds_message_is_passed_over_or_refused_and_the_connection_stays(run, way):
    if (run.kind, way) == ("tls", "digested"):
        pytest.skip("frames never cross the link")
    later = msgspec.defstruct("OfALaterBuild", [])()

    async def story(server, client, address):
        async with server.listen(
            address, echo_router(), digest=(lambda it: it) if way == "digested" else None
        ):
            with closing(await client.connect(address, bulk=way == "bulk")) as connection:
                for _ in range(2000):
                    connection.send(later, b"news")
                connection.send(later, call=1)
                with pytest.raises(Refused, match="does not answer OfALaterBuild"):
                    expect(await connection.receive(), Done)
                connection.send(EchoForTest(5), call=2)
                assert (await connection.receive()).message == EchoForTest(5)

    run(story)


def test_a_digest_sees_every_packet_in_order_and_the_last_words_arrive(run):
    if run.kind == "tls":
        pytest.skip("frames never cross the link")

    async def handler(connection):
        numbers = [(await connection.receive()).message.number for _ in range(600)]
        connection.send(EchoForTest(0), np.array(numbers))

    async def story(server, client, address):
        async with (
            server.listen(address, handler, digest=lambda packet: Packet(EchoForTest(len(packet.payload)))),
            session(client, address, Done(), threaded=True) as connection,
        ):
            for size in range(1, 600):
                connection.send(Done(), bytes(size * 500))
                await connection.drain()
            assert np.frombuffer((await connection.receive()).payload, int).tolist() == list(
                range(0, 300_000, 500)
            )
            with pytest.raises(Unreachable):
                await connection.receive()

    run(story)


@pytest.mark.parametrize("lending_fails", [False, True])
def test_large_buffers_that_the_sender_drops_at_once_reach_a_slow_reader_whole(
    run, monkeypatch, lending_fails
):
    if lending_fails:
        send = pumps.send

        def give_up_halfway(spans, pipe, sock):
            if pipe == pumps.NO_PIPE:
                return send(spans, pipe, sock)
            part = spans[:3] - [[0, 0], [0, 0], [0, 12345]]
            spans[:2, 1], spans[2] = 0, (part[2].sum(), 12345)
            return not send(part, pipe, sock)

        monkeypatch.setattr(pumps, "send", give_up_halfway)
    if run.kind == "tls":
        pytest.skip("frames never cross the link")
    sizes = [(1 << 20) + 3, 9 << 20, 5, 1 << 20, *[2 << 20] * 12]

    def slowly(packet):
        time.sleep(0.005)
        return Packet(packet.message, memoryview(bytes(packet.payload)))

    async def story(server, client, address):
        received = asyncio.Queue()

        async def handler(connection):
            while True:
                received.put_nowait(await connection.receive())

        async with server.listen(address, handler, digest=slowly):
            with closing(await client.connect(address, threaded=True)) as connection:
                for number, size in enumerate(sizes):
                    connection.send(EchoForTest(number), b"head", np.full(size, number, np.uint8), b"tail")
                    await connection.drain()
                for number, size in enumerate(sizes):
                    packet = await asyncio.wait_for(received.get(), 60)
                    assert bytes(packet.payload) == b"head" + bytes([number]) * size + b"tail"

    run(story)


def test_a_port_in_use_is_named(run):
    async def story(server, client, address):
        async with server.listen(address, echo_router()):
            with pytest.raises(InputError, match=f"{address} is in use"):
                async with client.listen(address, echo_router()):
                    pass

    run(story)


def test_disks_agree(run):
    async def story(host, _, __):
        disk = host.disk
        disk.append("log", b"ab", np.array([99], "u1"))
        disk.sync("log")
        disk.replace("whole", b"old")
        disk.replace("whole", b"ne", b"w!")
        assert disk.sizes() == {"log": 3, "whole": 4}
        assert (disk.read("log", 1, 9), disk.read("whole")) == (b"bc", b"new!")
        disk.remove("log")
        with pytest.raises(FileNotFoundError):
            disk.read("log")

    run(story)


@pytest.mark.parametrize("client_has", ["other", None])
def test_a_peer_without_the_secret_is_never_heard(tmp_path, client_has):
    heard = []

    async def handler(connection):
        heard.append(await connection.receive())

    async def story():
        address = free_address()
        server = RealHost("a", credentials=make_credentials(tmp_path / "ours"))
        client = RealHost("b", credentials=client_has and make_credentials(tmp_path / client_has))
        async with server.listen(address, handler):
            with pytest.raises(Unreachable, match="other credentials"):
                await client.connect(address)
            # One that ignores the listener's proof and talks on is cut off.
            reader, writer = await asyncio.open_connection(*address.split(":"))
            writer.write(b"BLp1" + bytes(16 + 32))
            assert len(await reader.read()) == 48
            writer.close()

    uvloop.run(story())
    assert heard == []


def test_answers_that_do_not_fit_the_socket_arrive_whole_and_in_order(run):
    if run.kind == "tls":
        pytest.skip("frames never cross the link")

    async def handler(connection):
        await connection.receive()
        for number in range(8):
            connection.send(EchoForTest(number), np.full(number % 2 << 20, number))
        await connection.receive()

    async def story(server, client, address):
        async with (
            server.listen(address, handler, digest=lambda packet: packet),
            session(client, address, Done(), threaded=True) as connection,
        ):
            for number in range(8):
                packet = await connection.receive()
                assert packet.message.number == number
                assert packet.payload == np.full(number % 2 << 20, number).tobytes()

    run(story)


def test_a_lane_that_stops_reading_its_answers_is_disconnected():
    compiled.load()

    async def story():
        near, far = socket.socketpair()
        with far:
            connection = BulkConnection("lane", Channel(near), lambda packet: packet)
            for _ in range(64):
                connection.send(Done(), bytes(1 << 20))
            with pytest.raises(Unreachable):
                await connection.receive()

    uvloop.run(story())
