"""One epoch's CXI, geometry and stream. A file gets its name only once it is whole."""

import asyncio
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import numpy as np

from beamloop.adapters.export.cxi import CxiWriter, geometry_text
from beamloop.adapters.export.source import Hit, Source
from beamloop.model.epochs import Epoch
from beamloop.science.cell import parse_cell, read_cell
from beamloop.science.geometry import Geometry, geometry_for
from beamloop.science.screening import Finding, Screener
from beamloop.science.stream import Chunk, StreamCrystal, StreamWriter

_HITS_AT_ONCE = 64


@contextmanager
def whole_file(path: Path) -> Iterator[Path]:
    unfinished = path.with_name(f"{path.name}.unfinished")
    try:
        yield unfinished
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)


async def write_epoch(
    source: Source, epoch: Epoch, folder: Path, pixels: bool, progress: Callable[[int], None]
) -> int:
    """Returns how many hits the files hold."""
    cluster, rows, distance_mm = (
        source.cluster,
        source.winners(epoch)["row"],
        epoch.setting.get("distance_mm"),
    )
    geometry = geometry_for(cluster).supplied(None if distance_mm is None else float(distance_mm))
    geometry.require_complete()
    cell = parse_cell(epoch.cell) if epoch.cell else read_cell(cluster.path(cluster.indexing.cell))
    text, stem = (
        geometry_text(geometry, bool(np.isfinite(rows["photon_ev"]).any())),
        folder / f"epoch_{epoch.number:04d}",
    )
    min_peaks = int(epoch.setting.get("min_peaks", cluster.detector.min_peaks))
    with ExitStack() as stack:
        geom, stream = (
            stack.enter_context(whole_file(stem.with_suffix(end))) for end in (".geom", ".stream")
        )
        geom.write_text(text)
        cxi = None
        if pixels:
            path = stack.enter_context(whole_file(stem.with_suffix(".cxi")))
            threads = stack.enter_context(ThreadPoolExecutor(len(os.sched_getaffinity(0))))
            cxi = stack.enter_context(
                closing(CxiWriter(path, epoch, geometry, int(rows["n_peaks"].max()), threads))
            )
        writer = StreamWriter(stack.enter_context(stream.open("w", encoding="utf-8")), text, cell)
        files = _Files(f"{stem.name}.cxi", epoch, geometry, min_peaks, writer, cxi)
        waiting: list[Hit] = []
        async for hits in source.hits(epoch, pixels):
            waiting += hits
            if len(waiting) >= _HITS_AT_ONCE:
                await asyncio.to_thread(files.write, waiting)
                waiting = []
                progress(files.count)
        if waiting:
            files.write(waiting)
    return files.count


class _Files:
    def __init__(
        self,
        name: str,
        epoch: Epoch,
        geometry: Geometry,
        min_peaks: int,
        stream: StreamWriter,
        cxi: CxiWriter | None,
    ) -> None:
        self.count = 0
        self._name, self._epoch, self._geometry, self._min_peaks = name, epoch, geometry, min_peaks
        self._stream, self._cxi, self._screener = stream, cxi, Screener(geometry)

    def write(self, hits: list[Hit]) -> None:
        rows, peaks = np.array([hit.row for hit in hits]), np.concatenate([hit.peaks for hit in hits])
        photon_ev = np.where(
            np.isnan(rows["photon_ev"]), np.float64(self._geometry.photon_ev), rows["photon_ev"]
        )
        q = self._geometry.q(peaks["fs"], peaks["ss"], None, np.repeat(photon_ev, rows["n_peaks"]))
        findings = self._screener.screen(rows, q, None, self._min_peaks)
        if self._cxi:
            self._cxi.write(hits, photon_ev, findings)
        for hit, energy, found in zip(hits, photon_ev, findings, strict=True):
            fields = {
                "hit": "0" if found & Finding.NOT_A_CRYSTAL.value else "1",
                "photon_energy_eV": f"{energy:f}",
                "header/int/run": str(self._epoch.run),
                "header/int/epoch": str(self._epoch.number),
                "header/int/frame": str(hit.row["frame"]),
            }
            crystals = [
                StreamCrystal(c["basis"].astype(np.float64), float(c["resolution_a"])) for c in hit.crystals
            ]
            self._stream.write(Chunk(self._name, f"//{self.count}", hit.peaks, fields, crystals))
            self.count += 1
