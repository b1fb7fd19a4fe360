"""What slsReceiver sends and writes for a JUNGFRAU, written from the description of its formats."""

import json
import struct
from dataclasses import dataclass

CELL_15 = 15 << 8
_ZERO = dict.fromkeys(
    "bitmode fileIndex size acqIndex frameIndex progress data completeImage frameNumber expLength packetNumber "  # noqa: SIM905
    "detSpec1 timestamp modId row column detSpec2 detSpec3 detSpec4 detType version flipRows quad".split(),
    0,
) | {"jsonversion": 5, "detshape": [0, 0], "shape": [0, 0], "fname": "", "rx_roi": [0, 0, 0, 0]}
END = json.dumps(_ZERO).encode() + b"\n"


@dataclass
class Detector:
    """Its ports fill a column first, and each has `rows` of 1024 pixels."""

    across: int = 2
    down: int = 2
    rows: int = 256
    settings: int = CELL_15

    @property
    def n_ports(self):
        return self.across * self.down

    @property
    def shape(self):
        return self.n_ports * self.rows, 1024

    def header(self, port, number, index, time_s, n_lost=0, **fields):
        caught = self.rows // 4 - n_lost
        own = {
            "data": 1,
            "bitmode": 16,
            "detType": 3,
            "version": 2,
            "fname": "//run",
            "size": 2048 * self.rows,
        }
        own |= {"detshape": [self.across, self.down], "shape": [1024, self.rows], "rx_roi": [-1] * 4}
        own |= {"row": port % self.down, "column": port // self.down}
        own |= {"frameNumber": number, "acqIndex": number, "frameIndex": index}
        own |= {"packetNumber": caught, "completeImage": int(not n_lost)}
        own |= {"timestamp": round(1e7 * time_s), "detSpec3": self.settings} if caught else {}
        return json.dumps(_ZERO | own | fields).encode() + b"\n"

    def message(self, port, number, index, time_s, pixels, lost=(), padded=True, **fields):
        """`lost` are packet numbers. Without padding their rows still hold pixels, as from an earlier frame."""
        packets = pixels.reshape(-1, 4096).copy()
        packets[list(lost) * padded] = 0xFFFF
        return [self.header(port, number, index, time_s, len(lost), **fields), packets.tobytes()]

    def write(self, folder, name, frames, lost=None, settings=None, firsts=None, **fields):
        """Unpadded files of four frames each. Returns the master.

        `lost` has packet numbers by (index, port), or None for no record. `firsts` has first numbers by port.
        """
        for port in range(self.n_ports):
            records = []
            for index, frame in enumerate(frames):
                if (own := (lost or {}).get((index, port), ())) is None:
                    continue
                caught = set(range(self.rows // 4)) - set(own)
                number, word = (
                    (firsts or {}).get(port, 501) + index,
                    settings[index] if settings else self.settings,
                )
                place = port % self.down, port // self.down
                ticks, word = (10_000 * index + 7, word) if caught else (0, 0)
                header = struct.pack(
                    "<QIIQQHHHHIHBB", number, 100, len(caught), 0, ticks, 0, *place, 0, word, 0, 3, 2
                )
                mask = sum(1 << it for it in caught).to_bytes(64, "little")
                records.append(header + mask + frame[port * self.rows :][: self.rows].tobytes())
            for at in range(0, len(records), 4):
                (folder / f"{name}_d{port}_f{at // 4}_0.raw").write_bytes(b"".join(records[at : at + 4]))
        master = {"Version": 7.2, "Detector Type": "Jungfrau", "Frame Padding": 0, "Total Frames": 1000}
        master |= {"Geometry": {"x": self.across, "y": self.down}, "Pixels": {"x": 1024, "y": self.rows}}
        master |= {"Receiver Roi": dict.fromkeys(("xmin", "xmax", "ymin", "ymax"), 4294967295)}
        (path := folder / f"{name}_master_0.json").write_text(json.dumps(master | fields))
        return path
