"""Connections whose bytes another thread handles, and payloads that carry their own checksums."""

import asyncio
import errno
import itertools
import os
import socket
import struct
import threading
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from beamloop.errors import Corrupt, Unreachable
from beamloop.model.records import BatchId
from beamloop.net import compiled, wire
from beamloop.net.calls import Caller, Done, Router
from beamloop.net.corruption import corruption_alarms
from beamloop.net.transport import sockets
from beamloop.net.transport.bulk import BulkConnection
from beamloop.net.transport.channel import Channel, open_tls
from beamloop.net.transport.sockets import path_is_free
from beamloop.net.trust.credentials import Credentials, make_credentials
from beamloop.sim.virtual import World
from beamloop.storage.batch import Batch
from beamloop.storage.protocol import CopyBatches
from tests.net.test_hosts import EchoForTest, echo_router, run  # noqa: F401
from tests.storage.site import records_for
from tests.storage.test_committing import batch_of

SO_MAX_PACING_RATE = 47
BATCHES = [Batch.of(BatchId(5, n), [records_for(3 * n, 3)]) for n in range(2)]
PARTS = tuple(part for batch in BATCHES for part in batch.parts())


def decode(data):
    return wire.decode(data[: wire.HEADER_BYTES], memoryview(data)[wire.HEADER_BYTES :])


def test_no_byte_of_a_second_copy_can_change_on_the_way_or_before_it_is_sent():
    pieces = wire.encode(CopyBatches(), PARTS, 1)
    packet = b"".join(pieces)
    assert decode(packet).payload == b"".join(PARTS)
    for place in range(len(packet)):
        (damaged := bytearray(packet))[place] ^= 1 << place % 8
        with pytest.raises(Corrupt):
            decode(damaged)
    with pytest.raises(Corrupt, match="pixels"):
        decode(b"".join(wire.encode(CopyBatches(), (*PARTS[:-1], bytes(len(PARTS[-1]) - 1) + b"x"), 1)))


def test_more_than_the_queues_hold_comes_through_in_order_and_a_closed_peer_is_noticed(run):  # noqa: F811
    async def story(server, client, address):
        payloads = [np.random.default_rng(size).bytes(size) for size in [*[9_000_000] * 5, *range(1100)]]
        async with server.listen(address, echo_router()):
            connection = await client.connect(address, bulk=True)
            for number, payload in enumerate(payloads):
                connection.send(EchoForTest(number), payload)
            await connection.drain()
            await asyncio.sleep(0.1)
            packets = [await connection.receive() for _ in payloads]
        by_number = sorted(packets, key=lambda packet: packet.message.number)
        assert [packet.payload for packet in by_number] == payloads
        with closing(connection), pytest.raises(Unreachable):
            await connection.receive()

    run(story)


@pytest.mark.parametrize("in_python", [False, True], ids=["compiled", "plain"])
def test_tls_carries_large_packets_both_ways_at_once_and_notices_a_cut(tmp_path, monkeypatch, in_python):
    compiled.load()
    if in_python:
        monkeypatch.setattr(compiled, "tls", None)
    make_credentials(tmp_path / "keys")
    keys, data = Credentials(tmp_path / "keys"), np.random.default_rng(0).bytes(20_000_001)

    async def story():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            channels = await asyncio.gather(
                open_tls(
                    socket.create_connection(listener.getsockname()), keys.dialling_tls, listening=False
                ),
                open_tls(listener.accept()[0], keys.listening_tls, listening=True),
            )
        near, far = ends = [BulkConnection("peer", channel) for channel in channels]
        for end in ends:
            end.send(EchoForTest(1), data[:5], data[5:70_000], data[70_000:])
            end.send(EchoForTest(2))
        for end in ends:
            assert (await end.receive()).payload == data and (await end.receive()).message == EchoForTest(2)
        channels[0].shut_down()
        near.send(EchoForTest(3), data)
        for end in far, near:
            with pytest.raises(Unreachable):
                await end.receive()

    asyncio.run(story())


def test_a_closed_connection_leaves_no_thread_or_descriptor_even_if_its_loop_has_ended():
    compiled.load()
    threads, descriptors = set(threading.enumerate()), set(Path("/proc/self/fd").iterdir())

    async def story():
        for sock in socket.socketpair():
            with closing(BulkConnection("peer", Channel(sock))) as connection:
                connection.send(EchoForTest(0))

    asyncio.run(story())
    for thread in set(threading.enumerate()) - threads:
        thread.join(60)
    assert set(threading.enumerate()) <= threads and set(Path("/proc/self/fd").iterdir()) <= descriptors


def test_a_path_is_free_while_the_peer_is_slow_to_read_and_not_while_the_network_is_slow():
    def after_filling(bytes_per_s):
        with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sock:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_s)
            sock.connect(listener.getsockname())
            assert path_is_free(sock)
            sock.send(bytes(8 << 20), socket.MSG_DONTWAIT)
            time.sleep(0.5)
            return path_is_free(sock)

    assert after_filling(1 << 30) and not after_filling(2000)


@pytest.mark.parametrize(
    ("round_trip_us", "unsent_bytes", "is_free"),
    [(5000, 0, True), (30_000, 0, False), (5000, 1 << 20, False)],
)
def test_late_acknowledgements_alone_do_not_show_a_full_network(round_trip_us, unsent_bytes, is_free):
    """The first figures are those of a loopback connection whose reader was waiting for a core."""
    info = sockets._TCP_INFO.pack(65483, 64, round_trip_us, 1 << 30, unsent_bytes, 7, 32 << 20)
    assert path_is_free(Mock(getsockopt=lambda *_: info)) == is_free


def test_bytes_on_their_way_show_a_full_network_only_once_they_have_waited():
    compiled.load()

    async def story():
        with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sock:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 2000)
            sock.connect(listener.getsockname())
            connection = BulkConnection("peer", channel := Channel(sock.dup()))
            connection.send(EchoForTest(0), bytes(60_000))
            at_first = connection.path_is_free
            await asyncio.sleep(0.2)
            later = connection.path_is_free
            connection.close()
            channel.shut_down()
            await asyncio.sleep(0.1)
            return at_first, later

    assert asyncio.run(story()) == (True, False)


def test_large_copies_are_checked_off_the_loop_and_damage_still_raises_the_alarm(run, monkeypatch):  # noqa: F811
    if run.kind == "virtual":
        pytest.skip("it has no threads")
    parts, hashed, checksum_of = batch_of(0, (2 << 20) + 8).parts(), [], wire.checksum_of
    monkeypatch.setattr(wire, "checksum_of", lambda it: hashed.extend(map(len, it)) or checksum_of(it))

    async def take(*_):
        return Done()

    async def story(server, client, address):
        (router := Router()).call(CopyBatches, take)
        async with server.listen(address, router):
            with closing(Caller(client, address, bulk=True)) as caller:
                await caller.call(CopyBatches(), Done, *parts, timeout_s=30)
                assert max(hashed) < 1000
                for whole in parts, parts, PARTS:
                    (damaged := bytearray().join(whole))[-1] ^= 1
                    with pytest.raises(Unreachable):
                        await caller.call(CopyBatches(), Done, damaged, timeout_s=30)
                assert corruption_alarms()

    run(story)


def test_a_bulk_call_s_time_begins_when_those_before_it_are_answered():
    world = World()

    async def story():
        async with world.host("server").listen("server:1", echo_router()):
            with closing(Caller(world.host("client"), "server:1", bulk=True)) as caller:
                calls = (caller.call(EchoForTest(0, it), EchoForTest, timeout_s=5) for it in (9, 4, 8, 14))
                return [type(it) for it in await asyncio.gather(*calls, return_exceptions=True)]

    assert world.run(story()) == [Unreachable, EchoForTest, EchoForTest, Unreachable]


@pytest.mark.parametrize("failing", [1, 2, 3, 4])
def test_a_connection_that_lacks_descriptors_is_closed(monkeypatch, failing):
    compiled.load()
    calls, eventfd = itertools.count(1), os.eventfd

    def scarce(*arguments):
        if next(calls) == failing:
            raise OSError(errno.EMFILE, "Too many open files")
        return eventfd(*arguments)

    async def story():
        near, far = socket.socketpair()
        monkeypatch.setattr(os, "eventfd", scarce)
        with near, far:
            with pytest.raises(OSError, match="Too many"):
                BulkConnection("peer", Channel(near))
            far.settimeout(5)
            assert far.recv(1) == b""

    asyncio.run(story())


def test_nothing_is_written_behind_a_packet_that_was_cut_short():
    compiled.load()
    near, far = socket.socketpair()
    with near, far:
        channel = Channel(near)
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 0, 50_000))
        assert not compiled.loops.sending(channel, [memoryview(bytes(20_000_000))])()
        far.recv(20_000_000)
        assert not compiled.loops.sending(channel, [memoryview(b"next")])()
