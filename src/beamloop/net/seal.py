"""The MAC on every packet of a connection, so that nobody on the path can add, change, repeat or reorder one.

It is HMAC-SHA-256, cut to 128 bits, with a key for each direction that the opening proofs give. It covers the packet's
number on the connection, its header and body, and its payload but for the spans that the sender leaves open. Those are
pixels, which are too many to hash, or bytes that TLS already protects.

The body is followed by the start and end of each open span, their count, and the MAC.
"""

import hmac
import struct
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from beamloop.errors import Corrupt

Span = tuple[int, int]  # A start and an end within a payload.

_MAC_BYTES = 16
_SPAN, _COUNT = struct.Struct("<II"), struct.Struct("<I")
# `hmac` gives up the GIL for more than the first number of bytes. Below the second, winning it back costs more.
_STEP_BYTES, _AT_ONCE_BYTES = 2047, 1 << 20


class Seal:
    """One end's state. Packets must be closed in the order of sending, and opened in the order of arrival."""

    def __init__(self, sending_key: bytes, receiving_key: bytes) -> None:
        self.has_tls = False  # Set once it is known that TLS ends at the peer.
        self._sending, self._receiving = _Direction(sending_key), _Direction(receiving_key)

    @staticmethod
    def size_bytes(spans: Sequence[Span]) -> int:
        return len(spans) * _SPAN.size + _COUNT.size + _MAC_BYTES

    def closed(self, fields: bytes, body: bytes, parts: Sequence[memoryview], spans: Sequence[Span]) -> bytes:
        """The body, with what follows it."""
        body += b"".join([*(_SPAN.pack(*span) for span in spans), _COUNT.pack(len(spans))])
        return body + self._sending.next_mac(chain([memoryview(fields + body)], _outside(spans, parts)))

    def opened(self, fields: bytes, body: memoryview, payload: memoryview) -> memoryview:
        """The body alone. Raises `Corrupt` unless the peer has sent this very packet next."""
        count_at = len(body) - _MAC_BYTES - _COUNT.size
        spans_at = count_at - _SPAN.size * _COUNT.unpack_from(body, count_at)[0] if count_at >= 0 else -1
        if spans_at >= 0:
            covered = _outside(_SPAN.iter_unpack(body[spans_at:count_at]), [payload])
            mac = self._receiving.next_mac(chain([memoryview(fields), body[:-_MAC_BYTES]], covered))
            if hmac.compare_digest(mac, body[-_MAC_BYTES:]):
                return body[:spans_at]
        raise Corrupt(
            "A packet has a good checksum and a wrong MAC, so somebody on the path has tampered with it."
        )


class _Direction:
    def __init__(self, key: bytes) -> None:
        self._keyed, self._packets = hmac.new(key, digestmod="sha256"), 0

    def next_mac(self, parts: Iterable[memoryview]) -> bytes:
        mac = self._keyed.copy()
        mac.update(self._packets.to_bytes(8, "little"))
        self._packets += 1
        for part in parts:
            step = len(part) if len(part) > _AT_ONCE_BYTES else _STEP_BYTES
            for start in range(0, len(part), step):
                mac.update(part[start : start + step])
        return mac.digest()[:_MAC_BYTES]


def _outside(spans: Iterable[Span], parts: Sequence[memoryview]) -> Iterator[memoryview]:
    """The pieces of the joined parts that lie in none of the spans, which are in order."""
    left, position = [*reversed(parts)], 0
    for start, end in spans:
        for until, is_outside in (start, True), (end, False):
            while left and position < until:
                if len(part := left.pop()) > until - position:
                    left.append(part[until - position :])
                    part = part[: until - position]
                position += len(part)
                if is_outside:
                    yield part
    yield from reversed(left)
