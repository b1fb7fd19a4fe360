"""Pickles for the pipes to the judging process, which leave out what the other end still has.

An epoch's tallies take up to 20 MB, and few of them change between two weighings. So large arrays are cut into pieces,
and a piece that was sent lately is only named by its hash. Both ends keep the same pieces, since they apply one rule to
the same messages in the same order. Evidence never changes, so it is pickled and loaded only once at each end.
"""

import io
import pickle
from collections import OrderedDict
from typing import Any, TypeVar

import numpy as np
import xxhash

from beamloop.verdicts.evidence import Evidence

K = TypeVar("K")
V = TypeVar("V")

PROTOCOL = 4  # With 5, each small array brings two more objects for the collector of garbage to walk.
PIECE_BYTES = 32 << 10
KEPT_PIECES, KEPT_EVIDENCE = 2048, 64  # When full, the one that was used longest ago goes.

_Pieces = list[tuple[bytes, bytes | None]]  # The hash of each, and its content if that is news.


class Pickling:
    """One end. The other must load every message, in order."""

    def __init__(self) -> None:
        self._sent = OrderedDict[bytes, None]()
        self._received = OrderedDict[bytes, bytes]()
        self._pickles = OrderedDict[Evidence, bytes]()
        self._evidence = OrderedDict[bytes, Evidence]()

    def dump(self, value: object) -> bytes:
        pickler = pickle.Pickler(message := io.BytesIO(), PROTOCOL)
        pickler.persistent_id = self._stand_in  # type: ignore[method-assign]
        pickler.dump(value)
        return message.getvalue()

    def load(self, message: bytes) -> Any:
        unpickler = pickle.Unpickler(io.BytesIO(message))
        unpickler.persistent_load = self._original  # type: ignore[method-assign]
        return unpickler.load()

    def _stand_in(self, value: object) -> tuple[Any, ...] | None:
        if type(value) is Evidence:
            pickled = self._pickles.get(value) or pickle.dumps(value, PROTOCOL)
            self._pair(value, pickled)
            return (self._cut(memoryview(pickled)),)
        if type(value) is np.ndarray and value.nbytes > PIECE_BYTES:
            return (
                self._cut(np.ascontiguousarray(value).view(np.uint8).ravel().data),
                value.dtype,
                value.shape,
            )
        return None

    def _original(self, stand_in: tuple[Any, ...]) -> object:
        pieces, *layout = stand_in
        contents = [
            keep_newest(self._received, key, new or self._received[key], KEPT_PIECES) for key, new in pieces
        ]
        if layout:
            return np.frombuffer(bytearray().join(contents), layout[0]).reshape(layout[1])
        evidence = self._evidence.get(pickled := b"".join(contents)) or pickle.loads(pickled)
        self._pair(evidence, pickled)
        return evidence

    def _pair(self, evidence: Evidence, pickled: bytes) -> None:
        keep_newest(self._pickles, evidence, pickled, KEPT_EVIDENCE)
        keep_newest(self._evidence, pickled, evidence, KEPT_EVIDENCE)

    def _cut(self, content: memoryview) -> _Pieces:
        pieces: _Pieces = []
        for start in range(0, len(content), PIECE_BYTES):
            key = xxhash.xxh3_128_digest(piece := content[start : start + PIECE_BYTES])
            pieces.append((key, None if key in self._sent else bytes(piece)))
            keep_newest(self._sent, key, None, KEPT_PIECES)
        return pieces


def keep_newest(kept: OrderedDict[K, V], key: K, value: V, most: int) -> V:
    """Make this the newest entry, and drop the oldest if there are then too many. Returns the value."""
    kept[key] = value
    kept.move_to_end(key)
    if len(kept) > most:
        kept.popitem(last=False)
    return value
