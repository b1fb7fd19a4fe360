"""What is exported of each frame besides its peaks, pixels and crystals. The CXI file and the stream hold the same."""

import numpy as np

from beamloop.model.epochs import Epoch
from beamloop.model.records import ROW, TAG_SHIFT, Table, sent_tags
from beamloop.model.tags import MAX_NAME_CHARS
from beamloop.model.value_names import PULSE_ID
from beamloop.science.energies import pixel_energies
from beamloop.shots.joining import Columns, are_missing

# The photon energy and the number of peaks have their own places in both formats. The other two describe the storage.
_LEFT_OUT = "photon_ev", "n_peaks", "pixel_bytes", "checksum"
_HEADER_TYPES = {"i": "int", "u": "int", "f": "float", "S": "str"}


def frame_fields(rows: Table, epoch: Epoch) -> dict[str, Table]:
    fields = {name: rows[name] for name in ROW.names or () if name not in _LEFT_OUT}
    fields["flags"] = rows["flags"] & (1 << TAG_SHIFT) - 1
    fields["sent_tag"] = (sent_tags(rows) + np.uint8(1)).astype(np.int16) - 1
    if "photon_ev" in epoch.setting:
        fields["counted_at_ev"] = np.where(rows["photon_ev"] < 0, -pixel_energies(rows), np.float32("nan"))
    if labels := epoch.tagging.labels:
        fields["tag"] = np.array(labels, f"S{MAX_NAME_CHARS}")[epoch.tagging.of(rows)]
    return fields


def stream_headers(rows: Table, epoch: Epoch, values: Columns) -> list[dict[str, str]]:
    """For each row, its lines in a stream's chunk. A value that is missing has none."""
    fields = frame_fields(rows, epoch)
    keys = [f"header/{_HEADER_TYPES[column.dtype.kind]}/{name}" for name, column in fields.items()]
    texts = (column.astype(str).tolist() for column in fields.values())
    headers = [dict(zip(keys, its, strict=True)) for its in zip(*texts, strict=True)]
    for name, column in values.items():
        for header, number, is_missing in zip(
            headers, column.tolist(), are_missing(column).tolist(), strict=True
        ):
            if not is_missing:
                header[f"header/{_type_of(name, number)}/{name}"] = repr(number)
    return headers


def _type_of(name: str, number: float) -> str:
    """CrystFEL's integers have 32 bits. So a larger one is text, and so is every pulse id."""
    if isinstance(number, float):
        return "float"
    return "str" if name == PULSE_ID or abs(number) >= 1 << 31 else "int"
