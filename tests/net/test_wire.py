from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from beamloop.errors import Corrupt
from beamloop.net import wire
from beamloop.net.calls import Refusal
from beamloop.net.transport.stream import StreamConnection


def packed(reason, payload=b""):
    return b"".join(wire.encode(Refusal(reason), (payload,), 7))


def unpacked(data):
    size = wire.bytes_after(data[: wire.HEADER_BYTES])
    return wire.decode(data[: wire.HEADER_BYTES], memoryview(data)[wire.HEADER_BYTES :][:size])


@settings(deadline=None)
@given(st.lists(st.tuples(st.text(max_size=20), st.binary(max_size=200)), max_size=5), st.integers(1, 400))
def test_packets_survive_any_split_of_the_stream(sent, piece_bytes):
    connection = StreamConnection("peer")
    connection.connection_made(Mock())
    data = b"".join(packed(*packet) for packet in sent)
    while data:
        buffer = connection.get_buffer(-1)
        size = min(piece_bytes, len(buffer), len(data))
        buffer[:size], data = data[:size], data[size:]
        connection.buffer_updated(size)
    assert [(packet.message.reason, packet.payload) for packet in connection._inbox._packets] == sent


def test_every_flipped_bit_is_noticed():
    good = packed("why", b"payload") + bytes(64)
    assert unpacked(good) == (Refusal("why"), b"payload", 7)
    for bit in range((len(good) - 64) * 8):
        bad = bytearray(good)
        bad[bit // 8] ^= 1 << bit % 8
        with pytest.raises(Corrupt):
            unpacked(bytes(bad))


@settings(deadline=None, max_examples=500)
@given(st.integers(0, 17), st.binary(min_size=1, max_size=6), st.sampled_from([0, 7]))
def test_a_damaged_body_with_a_good_checksum_is_a_message_or_corrupt(position, noise, call):
    body = bytearray(wire.msgspec.msgpack.encode(("Refusal", {"reason": "x"})))
    body[position : position + len(noise)] = noise
    fields = wire._FIELDS.pack(b"BL", wire.VERSION, call, len(body), 0)
    rest = bytes(body) + bytes(-len(body) % 8)
    try:
        packet = unpacked(fields + wire.xxhash.xxh3_64_digest(fields + rest) + rest)
    except Corrupt:
        return
    if packet is None:  # Only an unknown name outside a call is passed over.
        name, _ = wire._ENVELOPE.decode(bytes(body))
        assert not call and name not in wire._TYPES
    else:
        assert isinstance(packet.message, wire.Message)


def test_an_oversized_packet_is_refused_from_its_header_alone():
    with pytest.raises(Corrupt, match="over the limit"):
        wire.bytes_after(wire._FIELDS.pack(b"BL", wire.VERSION, 0, 10, wire.MAX_PAYLOAD_BYTES + 1))


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5])
def test_a_packet_of_an_earlier_release_is_refused_with_the_remedy(version):
    with pytest.raises(Corrupt, match="Install the same release"):
        wire.bytes_after(wire._FIELDS.pack(b"BL", version, 0, 10, 0))
