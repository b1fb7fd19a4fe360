"""The JSON that slsReceiver sends before each part of a frame, and at the end of an acquisition."""

from typing import Annotated

import msgspec

from beamloop.adapters.files.sls_ports import JUNGFRAU, PORT_SHAPES
from beamloop.errors import InputError
from beamloop.science.lost_packets import ROWS_A_PACKET

TICKS_HZ = 1e7
TOP_RATE_HZ = 2200  # No JUNGFRAU is faster, but for the frames of one burst.

_Count = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]

AcquisitionId = tuple[int, str]
"""The file index, and the value of `rx_jsonpara acquisition`."""


class UserFields(msgspec.Struct, frozen=True, gc=False):
    """Other keys are ignored, since users may give them to one receiver, or change them during an acquisition."""

    acquisition: str = ""


class Part(msgspec.Struct, rename="camel", gc=False):
    """One UDP port's share of a frame: a module, or half of one. Pairs have x first."""

    data: int
    det_type: int
    bitmode: int
    detshape: tuple[int, int]  # In ports.
    shape: tuple[int, int]
    row: _Count
    column: _Count
    frame_number: _Count  # The module's own count, which goes on across acquisitions.
    frame_index: Annotated[int, msgspec.Meta(ge=0, lt=1 << 40)]
    packet_number: _Count  # How many packets were caught.
    timestamp: _Count
    det_spec3: _Count  # The module's settings: gain mode, storage cell and so on.
    file_index: _Count = (
        0  # `acquire` raises it if slsReceiver writes files. A restarted receiver begins at 0.
    )
    add_json_header: UserFields = UserFields()
    det_spec1: int = 0  # The bunch id.

    @property
    def acquisition_id(self) -> AcquisitionId:
        return self.file_index, self.add_json_header.acquisition

    @property
    def place(self) -> int:
        """Among the ports, which fill a column first. A frame has their rows in this order."""
        return self.column * self.detshape[1] + self.row

    @property
    def first_number(self) -> int:
        """Of the first frame of this acquisition that the port caught."""
        return self.frame_number - self.frame_index


class _Any(msgspec.Struct):
    data: int


_decode = msgspec.json.Decoder(Part).decode


def parse_header(raw: bytes, n_ports: int, shape: tuple[int, int]) -> Part | None:
    """None for the end of an acquisition. Raises `InputError` unless `n_ports` such parts make a frame of `shape`."""
    try:
        try:
            part = _decode(raw)
        except msgspec.ValidationError:
            if msgspec.json.decode(raw, type=_Any).data:
                raise
            return None
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InputError(
            f"A message is not from slsReceiver 7.0 or later ({error}). Give the gateway its rx_zmqport."
        ) from None
    if not part.data:
        return None
    (across, down), (columns, rows) = part.detshape, part.shape
    if (part.det_type, part.bitmode) != (JUNGFRAU, 16) or (rows, columns) not in PORT_SHAPES:
        raise InputError(
            f"The stream is not a JUNGFRAU's: it has detType {part.det_type}, and {rows} x {columns} pixels of "
            f"{part.bitmode} bits."
        )
    if across * down != n_ports or (rows * n_ports, columns) != shape:
        raise InputError(
            f"The detector has {across * down} ports of {rows} rows, but the gateway has --jungfrau {n_ports} and a "
            f"geometry of {shape[0]} rows. Correct those."
        )
    if part.row >= down or part.column >= across or part.packet_number > rows // ROWS_A_PACKET:
        raise InputError(
            f"A part has row {part.row}, column {part.column} and {part.packet_number} packets, which no detector of "
            f"{down} x {across} ports sends. Leave each module's `row` and `column` as the client sets them."
        )
    return part
