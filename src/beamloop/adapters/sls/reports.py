"""What a port's process tells the coordinator of each message. A report has a fixed size, and goes through a pipe."""

import struct
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
import xxhash

from beamloop.adapters.files.sls_ports import JUNGFRAU
from beamloop.adapters.sls.header import Part, UserFields

_NAME_BYTES = 32


class Event(IntEnum):
    PART = 0
    END = 1
    TROUBLE = 2  # Its text is in the ring.


class Arrival(NamedTuple):
    """What became of a part's pixels, when it came, and what shows its shot."""

    slot: int  # Or `NO_ROOM`, or `MASKED`.
    arrived_at: float  # By the machine's monotonic clock.
    published_after: float  # slsReceiver had not sent it by then.
    # 1 if it has a bright spot that the part before it lacked, 0 if not, and -1 if that is not known.
    flash: int = -1
    pulse_id: int = 0  # 0 if it has none.


_INTEGERS = "event across down row column number index packets ticks settings file_index".split()  # noqa: SIM905
REPORT = np.dtype(
    [
        *((name, "i8") for name in _INTEGERS),
        ("acquisition", f"S{_NAME_BYTES}"),
        *(
            ("slot", "i8"),
            ("arrived_at", "f8"),
            ("published_after", "f8"),
            ("flash", "i8"),
            ("pulse_id", "i8"),
        ),
    ]
)
_PACKED = struct.Struct(f"{len(_INTEGERS)}q{_NAME_BYTES}sqddqq")


def report_of(event: Event) -> bytes:
    return struct.pack("q", event).ljust(REPORT.itemsize, b"\0")


def part_report(part: Part, arrival: Arrival) -> bytes:
    name = part.add_json_header.acquisition.encode()
    if len(name) > _NAME_BYTES:
        name = xxhash.xxh3_128_hexdigest(name).encode()
    return _PACKED.pack(
        Event.PART,
        *part.detshape,
        part.row,
        part.column,
        part.frame_number,
        part.frame_index,
        part.packet_number,
        part.timestamp,
        part.det_spec3,
        part.file_index,
        name,
        *arrival,
    )


def reported_part(fields: tuple[Any, ...], shape: tuple[int, int]) -> tuple[Part, Arrival]:
    """`fields` are those of one `REPORT`. `shape` is that of a part, with x first."""
    part = Part(1, JUNGFRAU, 16, fields[1:3], shape, *fields[3:11], UserFields(fields[11].decode()))  # type: ignore[call-arg]
    return part, Arrival(*fields[12:])
