"""Passes on the fields that a later build's ledger has put in results, so that every API process shows the same."""

from typing import Any

import msgspec

from beamloop.model.results import Result


def with_later_fields(result: Result, *stored: bytes) -> object:
    """The result, with any unknown fields that the `stored` one of the same epoch and version has."""
    own = msgspec.msgpack.encode(result)
    for entry in stored:
        if len(entry) > len(own) and _IDENTITY.decode(entry) == _Identity(result.epoch, result.version):
            return _laid_over(msgspec.msgpack.decode(own), msgspec.msgpack.decode(entry))
    return result


class _Identity(msgspec.Struct):
    epoch: int
    version: int


_IDENTITY = msgspec.msgpack.Decoder(_Identity)


def _laid_over(own: Any, stored: Any) -> Any:
    match own, stored:
        case dict(), dict():
            return stored | {name: _laid_over(value, stored.get(name)) for name, value in own.items()}
        case list(), list() if len(own) == len(stored):
            return list(map(_laid_over, own, stored))
    return own
