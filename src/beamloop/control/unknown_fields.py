"""Reads and rewrites the control store's JSON entries, which may have fields of a later build."""

from collections.abc import Callable, Mapping
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

T = TypeVar("T")

_type_info: Callable[[Any], inspect.Type] = cache(inspect.type_info)


def decode_stored(entry: bytes, kind: type[T]) -> T:
    """The fields that this build knows, also of types that refuse other fields from a client."""
    try:
        return msgspec.json.decode(entry, type=kind)
    except msgspec.ValidationError:
        known = _known_part(msgspec.json.decode(entry), _type_info(kind))
        return msgspec.json.decode(msgspec.json.encode(known), type=kind)


class UnknownFields:
    """Puts a later build's fields back into the entries that this build writes again.

    One at the top of an entry always stays. One within a field's value stays until this build changes that value,
    since it may be untrue of the new one.
    """

    def __init__(self) -> None:
        # By key and field: the value as this build would write it, or None if it would not, and as it is stored.
        self._fields: dict[str, dict[str, tuple[Any, Any]]] = {}

    def note(self, key: str, entry: bytes | None, kind: type[msgspec.Struct]) -> None:
        """Remember what `kind` has no place for in the entry that is stored under `key`."""
        self._fields.pop(key, None)
        stored = msgspec.json.decode(entry or b"{}")
        if entry and (known := _known_part(stored, _type_info(kind))) != stored:
            own = msgspec.json.decode(msgspec.json.encode(decode_stored(entry, kind)))
            self._fields[key] = {
                name: (own.get(name), value)
                for name, value in stored.items()
                if name not in known or known[name] != value
            }

    def kept_in(self, writes: Mapping[str, bytes]) -> dict[str, bytes]:
        """The same writes, with the fields that were noted for their keys."""
        kept = dict(writes)
        for key in self._fields.keys() & kept.keys():
            new = msgspec.json.decode(kept[key])
            new |= {name: stored for name, (own, stored) in self._fields[key].items() if new.get(name) == own}
            kept[key] = msgspec.json.encode(new)
        return kept


def _known_part(value: Any, kind: inspect.Type) -> Any:
    match kind, value:
        case inspect.StructType(fields=fields), dict():
            types = {field.encode_name: field.type for field in fields}
            return {name: _known_part(it, types[name]) for name, it in value.items() if name in types}
        case inspect.DictType(value_type=inner), dict():
            return {name: _known_part(it, inner) for name, it in value.items()}
        case inspect.CollectionType(item_type=inner), list():
            return [_known_part(it, inner) for it in value]
        case inspect.UnionType(types=[inner, inspect.NoneType()]), _:
            return _known_part(value, inner)
    return value
