"""Stream numbers. A writer draws one for each kind at every start, so no two batches ever share an id.

A stream is random but for its mark (see `signatures`) and its lowest bits, which give the kind and the writer's place
among its tier. So a set of batches can be split by kind, or dealt out evenly, without reading any of them and without
breaking its ranges.
"""

from collections.abc import Callable
from random import Random

from beamloop.model.records import Kind
from beamloop.storage.batchset import BatchSet

_KINDS = 4
_PLACES = 256


def new_stream(random: Random, kind: Kind, place: int) -> int:
    return (random.getrandbits(53) * _PLACES + place % _PLACES) * _KINDS + kind


def stream_kind(stream: int) -> int:
    return stream % _KINDS


def writer_place(stream: int) -> int:
    return stream // _KINDS % _PLACES


def of_streams(batches: BatchSet, chosen: Callable[[int], bool]) -> BatchSet:
    result = BatchSet()
    result.bounds = {stream: bounds.copy() for stream, bounds in batches.bounds.items() if chosen(stream)}
    return result
