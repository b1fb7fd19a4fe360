"""What is exported of each frame besides its peaks, pixels and crystals. The CXI file and the stream hold the same."""

import numpy as np

from beamloop.model.epochs import Epoch
from beamloop.model.records import ROW, TAG_SHIFT, Table, sent_tags
from beamloop.model.tags import MAX_NAME_CHARS
from beamloop.science.energies import pixel_energies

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


def stream_headers(rows: Table, epoch: Epoch) -> list[dict[str, str]]:
    """For each row, its lines in a stream's chunk."""
    fields = frame_fields(rows, epoch)
    keys = [f"header/{_HEADER_TYPES[column.dtype.kind]}/{name}" for name, column in fields.items()]
    texts = (column.astype(str).tolist() for column in fields.values())
    return [dict(zip(keys, values, strict=True)) for values in zip(*texts, strict=True)]
