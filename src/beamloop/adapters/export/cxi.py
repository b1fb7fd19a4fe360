"""CXI files as CrystFEL reads them. Row `i` of every dataset is event `//i`.

Pixels are photon counts, with zero and a set mask where there is none. Peak positions are array indices. The chunks use
only HDF5's own filters, so that no reader needs a plug-in.
"""

import zlib
from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from beamloop.adapters.export.source import Hit
from beamloop.errors import require
from beamloop.model.epochs import Epoch
from beamloop.science.geometry import Geometry
from beamloop.science.photons import Array
from beamloop.science.pixels import MASKED, decompress

DATA, MASK, PEAKS = "/entry_1/data_1/data", "/entry_1/data_1/mask", "/entry_1/result_1"
PHOTON_ENERGY = "/entry_1/instrument_1/source_1/photon_energy_eV"
_OURS = "/entry_1/beamloop"
_PEAK_FIELDS = {"peakXPosRaw": "fs", "peakYPosRaw": "ss", "peakTotalIntensity": "intensity"}


def geometry_text(geometry: Geometry, energy_varies: bool) -> str:
    """For the exported frames, in which the detector's own flags, masks and gain have been dealt with."""
    plain: dict[str, Any] = {"bad_values": (), "lowest_value": -np.inf, "highest_value": np.inf}
    panels = tuple(replace(panel, adu_per_photon=1.0, adu_per_ev=None, **plain) for panel in geometry.panels)
    keys = {"data": DATA, "mask": MASK, "mask_good": "0x0", "mask_bad": "0xffff", "peak_list": PEAKS}
    return (
        replace(geometry, panels=panels)
        .without_maps()
        .text(**keys, **({"photon_energy": PHOTON_ENERGY} if energy_varies else {}))
    )


class CxiWriter:
    def __init__(
        self, path: Path, epoch: Epoch, geometry: Geometry, most_peaks: int, threads: Executor
    ) -> None:
        self._file = file = require("h5py", "files").File(path, "w")
        self._shape, self._threads, self._most_peaks = geometry.shape, threads, most_peaks
        file["cxi_version"] = 160
        file[f"{_OURS}/epoch"], file[f"{_OURS}/run"] = epoch.number, epoch.run
        file[_OURS].attrs.update(epoch.setting)
        file["/entry_1/instrument_1/detector_1/distance"] = (geometry.distance_mm or 0) / 1000
        self._stacks = []
        for name, dtype, shape, rows_a_chunk in (
            (DATA, "<i4", geometry.shape, 1),
            (MASK, "<u2", geometry.shape, 1),
            *((f"{PEAKS}/{name}", "<f4", (most_peaks,), 64) for name in _PEAK_FIELDS),
            (f"{PEAKS}/nPeaks", "<i4", (), 1024),
            (PHOTON_ENERGY, "<f8", (), 1024),
            (f"{_OURS}/frame", "<i8", (), 1024),
            (f"{_OURS}/time_s", "<f8", (), 1024),
            (f"{_OURS}/n_crystals", "u1", (), 1024),
            (f"{_OURS}/findings", "u1", (), 1024),
        ):
            layout = {"maxshape": (None, *shape), "chunks": (rows_a_chunk, *shape)}
            stack = file.create_dataset(name, (0, *shape), dtype, shuffle=True, compression=1, **layout)
            stack.attrs["axes"] = ":".join(
                ["experiment_identifier", *(("y", "x") if len(shape) == 2 else ())]
            )
            self._stacks.append(stack)

    def write(self, hits: Sequence[Hit], photon_ev: Array, findings: Array) -> None:
        file, first = self._file, len(self._stacks[0])
        for stack in self._stacks:
            stack.resize(first + len(hits), axis=0)
        for event, chunks in enumerate(self._threads.map(self._chunks, hits), first):
            for stack, chunk in zip(self._stacks, chunks, strict=False):
                stack.id.write_direct_chunk((event, 0, 0), chunk)
        for name, field in _PEAK_FIELDS.items():
            padded = np.zeros((len(hits), self._most_peaks), np.float32)
            for row, hit in zip(padded, hits, strict=True):
                row[: len(hit.peaks)] = hit.peaks[field]
            file[f"{PEAKS}/{name}"][first:] = padded
        file[f"{PEAKS}/nPeaks"][first:] = [len(hit.peaks) for hit in hits]
        file[PHOTON_ENERGY][first:] = photon_ev
        for name in ("frame", "time_s"):
            file[f"{_OURS}/{name}"][first:] = [hit.row[name] for hit in hits]
        file[f"{_OURS}/n_crystals"][first:] = [len(hit.crystals) for hit in hits]
        file[f"{_OURS}/findings"][first:] = findings

    def close(self) -> None:
        self._file.close()

    def _chunks(self, hit: Hit) -> list[bytes]:
        """HDF5 would shuffle and deflate on one thread."""
        counts = decompress(hit.pixels, self._shape)
        masked = counts == MASKED
        counts[masked] = 0
        chunks = []
        for image in (counts.astype("<i4", copy=False), masked.astype("<u2")):
            deflater = zlib.compressobj(1, strategy=zlib.Z_RLE)
            chunks.append(
                deflater.compress(image.view(np.uint8).reshape(image.size, -1).T.tobytes()) + deflater.flush()
            )
        return chunks
