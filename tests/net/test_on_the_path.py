"""Somebody between two machines of one site can read no request, and can change nothing but pixels."""

import asyncio
import shutil
from contextlib import closing, suppress

import numpy as np
import pytest
import uvloop

from beamloop.control.steering import SubmitCommand
from beamloop.deploy.layout import free_addresses
from beamloop.edge.packing import pack, pack_records
from beamloop.errors import Corrupt, Unreachable
from beamloop.model.commands import Command
from beamloop.model.records import FRAME_INFO, BatchId
from beamloop.net import wire
from beamloop.net.calls import Done
from beamloop.net.health import HealthRequest
from beamloop.net.real import RealHost
from beamloop.net.seal import Seal
from beamloop.net.trust import handshake
from beamloop.net.trust.credentials import Credentials, make_credentials
from beamloop.storage.batch import Batch
from beamloop.storage.protocol import CopyBatches
from tests.control.test_foreign_batches import hit

STOP = SubmitCommand(Command("a secret name", 0, stop=True), "")
PIXELS = {"threaded": True}, {"bulk": True}


async def heard_through_a_relay(server, client, meddle=lambda data: data, request=STOP, **kind):
    """What the listener hears of one request, and all that crossed. `meddle` may change each piece after the proofs."""
    addresses, heard, crossed, ended = free_addresses(), [], bytearray(), asyncio.Event()
    node, relay, is_open = next(addresses), next(addresses), False

    async def serve(connection):
        while not isinstance(message := (await connection.receive()).message, Done):
            heard.append(message)

    async def pass_on(source, sink, change):
        with closing(sink), suppress(OSError):
            while data := await source.read(1 << 16):
                crossed.extend(data)
                sink.write(change(data) if is_open else data)

    async def between(reader, writer):
        inner_reader, inner_writer = await asyncio.open_connection(*node.split(":"))
        await asyncio.gather(pass_on(reader, inner_writer, meddle), pass_on(inner_reader, writer, bytes))
        ended.set()

    frames = {"digest": lambda packet: packet} if kind.get("threaded") else {}
    async with server.listen(node, serve, **frames), await asyncio.start_server(between, *relay.split(":")):
        with closing(await client.connect(relay, **kind)) as connection:
            is_open = True
            connection.send(request)
            connection.send(Done())
            await ended.wait()
    return heard, bytes(crossed)


@pytest.fixture
def hosts(tmp_path):
    credentials = make_credentials(tmp_path / "all")
    return RealHost("node", None, credentials), RealHost("client", None, credentials)


@pytest.mark.parametrize("secret", ["node.secret", "worker.secret"])
def test_a_connection_within_a_site_is_encrypted(tmp_path, hosts, secret):
    shutil.copy(tmp_path / "all" / secret, tmp_path)
    client, request = RealHost("client", None, Credentials(tmp_path)), HealthRequest()
    heard, crossed = uvloop.run(heard_through_a_relay(hosts[0], client, request=request))
    assert heard == [request]
    assert b"HealthRequest" not in crossed


@pytest.mark.parametrize("kind", [{}, *PIXELS])
def test_no_command_can_be_slipped_into_a_connection(hosts, kind):
    forged = b"".join(wire.encode(STOP, (), 0))
    assert uvloop.run(heard_through_a_relay(*hosts, **kind))[0] == [STOP]
    story = heard_through_a_relay(*hosts, lambda data: forged + data, HealthRequest(), **kind)
    assert uvloop.run(story)[0] == []


@pytest.mark.parametrize("kind", [{}, *PIXELS])
@pytest.mark.parametrize("older", [b"dialler", b"listener"])
def test_a_release_that_states_no_terms_is_still_understood(monkeypatch, hosts, older, kind):
    async def read_badge(sock, secret, side, said, read=handshake._read_badge):
        badge, terms = await read(sock, secret, side, said)
        return badge, terms if side == older else handshake._Terms()

    def shown(badge, terms, secret, side, said, show=handshake._shown):
        return show(badge, handshake._Terms() if side == older else terms, secret, side, said)

    monkeypatch.setattr(handshake, "_read_badge", read_badge)
    monkeypatch.setattr(handshake, "_shown", shown)
    heard, crossed = uvloop.run(heard_through_a_relay(*hosts, **kind))
    assert heard == [STOP] and b"".join(wire.encode(STOP, (), 0)) in crossed


def test_nothing_is_sent_to_whoever_takes_over_a_connection_with_another_certificate(tmp_path, hosts):
    (tmp_path / "all/node.secret").rename(tmp_path / "node.secret")
    credentials = hosts[0].credentials
    assert credentials.fingerprint
    vars(credentials)["one_sided_tls"] = Credentials(tmp_path / "all").one_sided_tls  # The centre's.
    with pytest.raises(Unreachable, match="TLS ends at somebody else"):
        uvloop.run(heard_through_a_relay(*hosts))


def packet_of(message, *payload, seal):
    return bytearray().join(wire.encode(message, payload, 0, seal))


def opened(packet, seal):
    """With the checksum made good again, which takes no secret."""
    header, rest = packet[: wire.FIELD_BYTES], memoryview(packet)[wire.HEADER_BYTES :]
    checksum = wire.checksum_of([header, rest])
    return wire.decode_message(header + checksum.to_bytes(8, "big"), rest, checksum, seal)


def with_pixels():
    records = hit()
    batches = [Batch.of(BatchId(0, number), [records]) for number in range(2)]
    joined = [b"".join(part for batch in batches for part in batch.parts())]
    return [
        (*pack(0, 1, np.zeros(2, FRAME_INFO), np.zeros((2, 3, 3), np.uint16)), 36),
        (*pack_records(0, 0, [records]), len(records.bulk)),
        (CopyBatches(), [part for batch in batches for part in batch.parts()], 2 * len(records.bulk)),
        (CopyBatches(), joined, 2 * len(records.bulk)),
        (STOP, [bytes(3000)], 0),
    ]


@pytest.mark.parametrize(("message", "payload", "pixel_bytes"), with_pixels())
def test_only_the_pixels_of_a_packet_can_be_changed(message, payload, pixel_bytes):
    packet = packet_of(message, *payload, seal=Seal(b"a", b"b"))
    intact, changeable = opened(packet, Seal(b"b", b"a")), 0
    assert intact.message == message
    for place in *range(wire.FIELD_BYTES), *range(wire.HEADER_BYTES, len(packet)):
        changed = bytearray(packet)
        changed[place] ^= 1
        with suppress(Corrupt):
            got = opened(changed, Seal(b"b", b"a"))
            assert (got.message, got.call) == (message, 0)
            changeable += got.payload != intact.payload
    assert changeable == pixel_bytes


def test_a_packet_cannot_be_repeated_left_out_or_sent_back():
    sender, receiver = Seal(b"a", b"b"), Seal(b"b", b"a")
    first, second = (packet_of(STOP, seal=sender) for _ in range(2))
    assert opened(first, receiver).message == STOP
    for packet, seal in (first, receiver), (second, Seal(b"b", b"a")), (first, Seal(b"a", b"b")):
        with pytest.raises(Corrupt, match="wrong MAC"):
            opened(packet, seal)
