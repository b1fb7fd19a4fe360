"""Each shot's own values, such as a pulse id, a delay or a position, as they are sent and stored.

Values travel as *sheets*. A sheet names its own columns, and its first column says which frame each line belongs to.
So sheets can be joined, repeated and read in any order, and no value can end up with another frame.
docs/reference/storage.md gives the layout.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any, Literal, NamedTuple, TypeAlias

import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.model.records import Table
from beamloop.model.shot_documents import Moment
from beamloop.model.value_names import MAX_VALUES, PULSE_ID, ValueType, require_name

Values: TypeAlias = Mapping[str, npt.ArrayLike | Sequence[float | None]]
"""By name, a number for each frame. NaN, None or a masked element stands for one that is missing."""

Key = Literal["frame", "pulse_id"]

MISSING_INT = np.iinfo(np.int64).min
STORED_TYPE: dict[ValueType, str] = {"int": "<i8", "float": "<f8"}
MISSING: dict[ValueType, float] = {"int": MISSING_INT, "float": np.nan}

_LENGTHS = struct.Struct("<II")


class Heading(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    columns: tuple[tuple[str, ValueType], ...]  # Those after the key.
    key: Key = "frame"
    turn: int = (
        0  # Of two numbers for one shot, that of the higher turn counts. 0 if they came with their frames.
    )
    run: int | None = None  # Of values that were given apart. Without it, pulse ids match in every run.
    moment: Moment | None = None  # Of values that were given by pulse id.


class Sheet(NamedTuple):
    heading: Heading
    lines: Table  # The key, and then the columns.


def pack_values(
    keys: npt.ArrayLike,
    values: Values,
    key: Key = "frame",
    turn: int = 0,
    run: int | None = None,
    moment: Moment | None = None,
) -> bytes:
    """One sheet. `keys` are frame numbers or pulse ids. Raises `InputError` for names or numbers that do not fit."""
    numbers = np.asarray(keys)
    columns = {name: _column(name, given) for name, given in values.items()}
    described = tuple([(name, "float" if it.dtype.kind == "f" else "int") for name, it in columns.items()])
    heading, line_type = _encoded(described, key, turn, run, moment)
    lines = np.empty(len(numbers), line_type)
    lines[key] = numbers
    for name, column in columns.items():
        if column.shape not in ((), lines.shape):
            raise InputError(f"The value {name} must be one number, or {len(lines)}: one for each frame.")
        lines[name] = column
    return b"".join((_LENGTHS.pack(len(heading), lines.nbytes), heading, lines.tobytes()))


def join_values(packed: Iterable[bytes]) -> bytes:
    """All these sheets, with those that have the same heading made into one."""
    return b"".join(
        part
        for heading, lines in _by_heading(packed).items()
        for part in (_LENGTHS.pack(len(heading), sum(map(len, lines))), heading, *lines)
    )


def sheets_in(*packed: bytes) -> list[Sheet]:
    """Those with the same heading come as one. Raises `InputError` unless the bytes are whole sheets."""
    sheets = []
    for encoded, lines in _by_heading(packed).items():
        heading, line_type = _decoded(encoded)
        if any(len(it) % line_type.itemsize for it in lines):
            raise InputError("The values do not fill whole lines.")
        sheets.append(Sheet(heading, np.frombuffer(b"".join(lines), line_type)))
    return sheets


def index_run(key: Key, run: int | None) -> int:
    """The run under which the frame index lists values that were given apart. It is negative, unlike any real one."""
    return -1 if key == PULSE_ID or run is None else -2 - run


def _column(name: str, given: Any) -> npt.NDArray[Any]:
    column: npt.NDArray[Any] = np.asanyarray(given)
    if column.dtype.kind == "O" and column.ndim == 1:
        gaps = [it is None for it in column]
        # False takes on any type. A 0 would make floats of unsigned numbers.
        column = np.ma.array([False if gap else it for gap, it in zip(gaps, column, strict=True)], mask=gaps)
    kind = column.dtype.kind
    if kind not in "biuf" or (kind == "u" and column.itemsize == 8 and (column >> 63).any()):
        raise InputError(f"The value {name} must be numbers, and whole ones must lie below 2**63.")
    if isinstance(column, np.ma.MaskedArray):
        of_type: ValueType = "float" if kind == "f" else "int"
        return np.asarray(np.ma.filled(column.astype(STORED_TYPE[of_type]), MISSING[of_type]))
    return column


@lru_cache(maxsize=64)
def _encoded(*fields: Any) -> tuple[bytes, np.dtype[Any]]:
    heading = Heading(*fields)
    return msgspec.msgpack.encode(heading), _line_type(heading)


@lru_cache(maxsize=64)
def _decoded(encoded: bytes) -> tuple[Heading, np.dtype[Any]]:
    try:
        heading = msgspec.msgpack.decode(encoded, type=Heading)
    except msgspec.DecodeError as error:
        raise InputError(f"The heading of some values cannot be read: {error}") from None
    return heading, _line_type(heading)


def _line_type(heading: Heading) -> np.dtype[Any]:
    names = [name for name, _ in heading.columns]
    for name in names:
        require_name(name)
    if not 1 <= len(names) <= MAX_VALUES or len({heading.key, *names}) <= len(names):
        raise InputError(f"Give 1 to {MAX_VALUES} values with different names, besides {heading.key}.")
    if (PULSE_ID, "float") in heading.columns:
        raise InputError(f"Give {PULSE_ID} as integers, since a float would round it.")
    return np.dtype([(heading.key, "<i8"), *((name, STORED_TYPE[it]) for name, it in heading.columns)])


def _by_heading(packed: Iterable[bytes]) -> dict[bytes, list[bytes]]:
    found = defaultdict[bytes, list[bytes]](list)
    for data in packed:
        for heading, lines in _parts(data):
            found[heading].append(lines)
    return found


def _parts(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    end = 0
    while end + _LENGTHS.size <= len(data):
        heading_bytes, line_bytes = _LENGTHS.unpack_from(data, end)
        start = end + _LENGTHS.size + heading_bytes
        yield data[end + _LENGTHS.size : start], data[start : (end := start + line_bytes)]
    if end != len(data):
        raise InputError("The values are cut short.")
