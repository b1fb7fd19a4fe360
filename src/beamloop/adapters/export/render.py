"""Turns hits into the bytes of an epoch's files. It touches none of them, so many processes can do it at once."""

from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from beamloop.adapters.export.cxi import Events, geometry_text
from beamloop.adapters.export.deflate import deflated_frames
from beamloop.adapters.export.frame_fields import stream_headers
from beamloop.adapters.export.source import Hits
from beamloop.config.cluster import Cluster
from beamloop.ledger.reading import distance_of, reader_for
from beamloop.model.epochs import Epoch
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.photons import Array
from beamloop.science.screening import Finding, Screener
from beamloop.science.stream import Chunk, ChunkFormat, StreamCrystal

TRANSITIONS = "transitions"


class Subject(msgspec.Struct, frozen=True):
    cluster: Cluster
    epoch: Epoch
    part: int | None  # None if the epoch is not divided.
    geometry: str  # Its stored text. Empty if an earlier release opened the epoch, and none is stored yet.
    geometry_known: bool  # False for a transition in which the detector or its geometry changed.
    pixels: bool
    energy_varies: bool = False
    most_peaks: int = 0
    screened_with: str = (
        ""  # The geometry that the epoch opened with, if it has been indexed again with another.
    )

    @property
    def epoch_stem(self) -> str:
        return f"{'epoch' if self.epoch.kind == 'steady' else 'transition'}_{self.epoch.number:04d}"

    @property
    def stem(self) -> str:
        return self.epoch_stem if self.part is None else f"{self.epoch_stem}_{self.part:03d}"

    @property
    def subfolder(self) -> str:
        """Transitions lie apart, so that nobody merges them with steady epochs unawares."""
        return "." if self.epoch.kind == "steady" else TRANSITIONS

    def cell(self) -> Cell | None:
        return parse_cell(reader_for(self.cluster).cell_of(self.epoch)) if self.epoch.has_cell else None


class Rendered(NamedTuple):
    stream: bytes
    events: Events | None


class Renderer:
    def __init__(self, subject: Subject) -> None:
        reader, epoch = reader_for(subject.cluster), subject.epoch
        self.geometry = reader.geometry_from(subject.geometry).supplied(distance_of(epoch))
        self.geometry.require_complete()
        self.geometry_text = geometry_text(self.geometry, subject.energy_varies)
        self.format = ChunkFormat(self.geometry_text, subject.cell())
        screened = reader.geometry_from(subject.screened_with or subject.geometry).supplied(
            distance_of(epoch)
        )
        self._subject, self._screened, self._screener = subject, screened, Screener(screened)
        self._min_peaks = reader.min_peaks_of(epoch)

    def render(self, hits: Hits, first_event: int) -> Rendered:
        rows, peaks, epoch = hits.rows, hits.peaks, self._subject.epoch
        photon_ev = np.where(
            np.isnan(rows["photon_ev"]), np.float64(self.geometry.photon_ev), rows["photon_ev"]
        )
        q = self.geometry.q(peaks["fs"], peaks["ss"], None, np.repeat(photon_ev, rows["n_peaks"]))
        screened = q
        if self._subject.screened_with:
            screened = self._screened.q(
                peaks["fs"], peaks["ss"], None, np.repeat(rows["photon_ev"], rows["n_peaks"])
            )
        findings = self._screener.screen(rows, screened, None, self._min_peaks)
        crystals = [
            StreamCrystal(basis, limit_a)
            for basis, limit_a in zip(
                hits.crystals["basis"].astype(np.float64), hits.crystals["resolution_a"].tolist(), strict=True
            )
        ]
        chunks, headers = [], stream_headers(rows, epoch)
        spans = zip(_spans(rows["n_peaks"]), _spans(hits.n_crystals), strict=True)
        for place, (own_peaks, own_crystals) in enumerate(spans):
            fields = {
                "hit": "0" if findings[place] & Finding.NOT_A_CRYSTAL.value else "1",
                "photon_energy_eV": f"{photon_ev[place]:f}",
                "header/int/run": str(epoch.run),
                "header/int/epoch": str(epoch.number),
                **headers[place],
            }
            if epoch.kind == "transition":
                fields["header/int/transition"] = "1"
            name, event = f"{self._subject.stem}.cxi", f"//{first_event + place}"
            chunks.append(Chunk(name, event, peaks[own_peaks], fields, crystals[own_crystals]))
        stream = (
            self.format.text(chunks, first_event + 1, q).encode() if self._subject.geometry_known else b""
        )
        if not self._subject.pixels:
            return Rendered(stream, None)
        blobs = (hits.pixels.data[span] for span in _spans(rows["pixel_bytes"]))
        frames = list(deflated_frames(blobs, self.geometry.shape))
        return Rendered(stream, Events(rows, peaks, photon_ev, hits.n_crystals, findings, frames))


def render(subject: bytes, hits: Hits, first_event: int) -> Rendered:
    """`subject` is in MessagePack, so that each process prepares for an epoch once."""
    return renderer_of(subject).render(hits, first_event)


@lru_cache(2)
def renderer_of(subject: bytes) -> Renderer:
    return Renderer(msgspec.msgpack.decode(subject, type=Subject))


def _spans(sizes: Array) -> list[slice]:
    ends = np.cumsum(sizes, dtype=np.int64).tolist()
    return list(map(slice, [0, *ends[:-1]], ends))
