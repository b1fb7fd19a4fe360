"""Turns hits into the bytes of an epoch's files. It touches none of them, so many processes can do it at once."""

import io
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from beamloop.adapters.export.cxi import Events, geometry_text, in_both
from beamloop.adapters.export.deflate import Chunks, deflated
from beamloop.adapters.export.frame_fields import stream_headers
from beamloop.adapters.export.pixel_flags import DEAD, SATURATED, WithoutCount, without_count
from beamloop.adapters.export.source import Hits
from beamloop.adapters.parts import NO_EPOCH
from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.ledger.counting.frame_classifier import distance_of, reader_for
from beamloop.ledger.counting.rules import are_rechecked
from beamloop.model.epochs import Epoch
from beamloop.model.records import Table
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.coding.symbols import Unpacked
from beamloop.science.energies import knob_energy, overruled_by, own_energies
from beamloop.science.formats.crystfel_stream import Chunk, ChunkFormat, StreamCrystal
from beamloop.science.geometry import Geometry
from beamloop.science.integration import Integrator, Intensities
from beamloop.science.pixels import MASKED, decompress, hidden_counts, unpack
from beamloop.science.reduction.photons import Array
from beamloop.science.screening.screening import Finding, Screener

TRANSITIONS, UNPLACED, DISPUTED = "transitions", "unplaced", "disputed"


class Subject(msgspec.Struct, frozen=True):
    cluster: Cluster
    epoch: Epoch
    part: int | None  # None if the epoch is not divided.
    geometry: str  # Its stored text. Empty if an earlier release opened the epoch, and none is stored yet.
    geometry_known: bool  # False if the detector or its geometry changed meanwhile, or stood where none can.
    pixels: bool
    energy_varies: bool = False
    most_peaks: int = 0
    screened_with: str = (
        ""  # The geometry that the epoch opened with, if it has been indexed again with another.
    )
    loaded: str = ""  # The geometry that the edge nodes had, if it is indexed with another.
    misfit_pixels: int = 0  # The size of its frames, if they are those of a part whose geometry has another.
    disputed: bool = False  # Its hits share their numbers with other frames.
    counts_per_photon: float = 1.0  # Another if the pixels were calibrated at another energy than counts now.
    flags: bool = False  # Pixels without a count get the values of `pixel_flags`.
    mask_file: bytes = b""  # Only with flags: the epoch's stored mask.npy, compressed. Empty if it has none.
    value_types: dict[str, str] = {}  # NumPy's name for the type of each of the shots' own values.

    @property
    def epoch_stem(self) -> str:
        if self.epoch.number == NO_EPOCH:
            return f"run_{self.epoch.run:04d}_from_{self.epoch.first_frame}"
        return f"{'epoch' if self.epoch.kind == 'steady' else 'transition'}_{self.epoch.number:04d}"

    @property
    def stem(self) -> str:
        stem = self.epoch_stem if self.part is None else f"{self.epoch_stem}_{self.part:03d}"
        return f"{stem}_of_{self.misfit_pixels}_pixels" if self.misfit_pixels else stem

    @property
    def subfolder(self) -> str:
        """Transitions lie apart, so that nobody merges them with steady epochs unawares."""
        if self.disputed:
            return DISPUTED
        if self.epoch.number == NO_EPOCH or self.misfit_pixels:
            return UNPLACED
        return "." if self.epoch.kind == "steady" else TRANSITIONS

    def cell(self) -> Cell | None:
        return parse_cell(reader_for(self.cluster).cell_of(self.epoch)) if self.epoch.has_cell else None


class Rendered(NamedTuple):
    stream: bytes
    events: Events | None


def is_complete(geometry: Geometry, epoch: Epoch) -> bool:
    """Whether it gives the peaks of this epoch their scattering vectors."""
    try:
        geometry.supplied(distance_of(epoch)).require_complete()
    except InputError:
        return False
    return True


class Renderer:
    """Frames whose peaks have no scattering vectors are not screened, and get no stream."""

    def __init__(self, subject: Subject) -> None:
        reader, epoch = reader_for(subject.cluster), subject.epoch
        self._subject, self.geometry = subject, reader.geometry_from(subject.geometry)
        self._complete = (
            epoch.number != NO_EPOCH and not subject.misfit_pixels and is_complete(self.geometry, epoch)
        )
        opened = reader.geometry_from(subject.screened_with or subject.geometry)
        loaded = reader.geometry_from(subject.loaded or subject.geometry)
        self._overruled = overruled_by(loaded, opened, self.geometry, epoch.indexing)
        self._screened_overruled = overruled_by(loaded, opened, opened, epoch.at_version(0).indexing)
        self.geometry = self.geometry.supplied(photon_ev=knob_energy(epoch))
        self.epoch_mask: Array | None = None
        if subject.mask_file:
            mask = np.load(io.BytesIO(zstandard.decompress(subject.mask_file)))
            self.epoch_mask = mask if mask.shape == self.geometry.shape else None
        if not self._complete:
            return
        self.geometry = self.geometry.supplied(distance_of(epoch))
        self.geometry_text = geometry_text(self.geometry, subject.energy_varies, subject.counts_per_photon)
        self.format = ChunkFormat(self.geometry_text, subject.cell())
        cell = subject.cell() if subject.pixels and subject.geometry_known else None
        self._integrator = Integrator(self.geometry, cell) if cell else None
        self._screened = opened.supplied(distance_of(epoch), knob_energy(epoch.at_version(0)))
        self._screener, self._min_peaks = Screener(self._screened), reader.min_peaks_of(epoch)
        self._is_corrected = bool(subject.screened_with) or (
            epoch.indexing.energy_from != epoch.at_version(0).indexing.energy_from
        )
        self._rules = epoch.screening_rules

    def energies(self, rows: Table) -> Array:
        """The photon energy in eV that counts for each frame."""
        own_ev = own_energies(rows["photon_ev"], self._overruled)
        return np.where(np.isnan(own_ev), np.float64(self.geometry.photon_ev or np.nan), own_ev)

    def pixels_without_count(self, hits: Hits) -> list[WithoutCount]:
        """Those of each hit."""
        spans = zip(_spans(hits.rows["pixel_bytes"]), _spans(hits.rows["n_peaks"]), strict=True)
        return [
            without_count(decompress(hits.pixels.data[pixels], self.geometry.shape), hits.peaks[peaks])
            for pixels, peaks in spans
        ]

    def render(self, hits: Hits, first_event: int, saturated: Sequence[Array] = ()) -> Rendered:
        """For a subject with flags, `saturated` has each hit's saturated pixels."""
        rows, peaks, photon_ev = hits.rows, hits.peaks, self.energies(hits.rows)
        stream, findings, integrated = b"", np.zeros(len(rows), np.uint8), list[Intensities]()
        spans = _spans(rows["pixel_bytes"]) if self._subject.pixels else []
        unpacked = [unpack(hits.pixels.data[span], self.geometry.shape) for span in spans]
        if self._complete:
            screened = q = self.geometry.q(
                peaks["fs"], peaks["ss"], None, np.repeat(photon_ev, rows["n_peaks"])
            )
            if self._is_corrected:
                each_ev = own_energies(rows["photon_ev"], self._screened_overruled).repeat(rows["n_peaks"])
                screened = self._screened.q(peaks["fs"], peaks["ss"], None, each_ev)
            findings = self._screener.screen(rows, screened, None, self._min_peaks, self._rules)
            if self._subject.geometry_known:
                stream = self.format.text(
                    self._chunks(hits, unpacked, first_event, photon_ev, findings, integrated),
                    first_event + 1,
                    q,
                ).encode()
        if not self._subject.pixels:
            return Rendered(stream, None)
        frames, always = self._frames(hits, unpacked, saturated)
        return Rendered(
            stream,
            Events(
                rows,
                peaks,
                photon_ev,
                hits.n_crystals,
                findings,
                frames,
                hits.values,
                Intensities.joined(integrated),
                always,
            ),
        )

    def _frames(
        self, hits: Hits, unpacked: list[Unpacked], saturated: Sequence[Array]
    ) -> tuple[list[Chunks], tuple[Array, Array] | None]:
        """`Events.frames` and `Events.always`. It writes into `unpacked`.

        DIALS reads one mask for a whole file. So with flags, a hidden pixel keeps its count only under the epoch's
        mask. One that is hidden in some frames alone, as by a limit on its value, has to be flagged.
        """
        frames, always, shape = [], None, self.geometry.shape
        for place, span in enumerate(_spans(hits.rows["pixel_bytes"])):
            frame, blob = unpacked[place], hits.pixels.data[span]
            counts = hidden_counts(blob, shape, len(frame.masked))
            are_counts, others = counts != MASKED, np.zeros(len(counts), np.int32)
            if self._subject.flags:
                are_counts &= self.epoch_mask is not None and self.epoch_mask.ravel()[frame.masked]
                others[:], others[np.searchsorted(frame.masked, saturated[place])] = DEAD, SATURATED
                always = in_both(always, (frame.masked[~are_counts], saturated[place]))
            frames.append(deflated(frame, np.where(are_counts, counts, others), are_counts))
        return frames, always

    def _crystals(
        self, frame: int, crystals: Table, peaks: Table, pixels: Unpacked | None, photon_ev: float
    ) -> tuple[list[StreamCrystal], list[Intensities]]:
        """The crystals of one hit, with their intensities if its pixels are at hand and can be integrated."""
        plain = list(
            map(StreamCrystal, crystals["basis"].astype(np.float64), crystals["resolution_a"].tolist())
        )
        if not (plain and pixels and self._integrator):
            return plain, []
        counts = pixels.small.astype(np.int32)
        counts[pixels.masked], counts[pixels.places] = MASKED, pixels.counts
        counts = counts.reshape(self.geometry.shape)
        try:
            found = self._integrator.integrate(
                counts, peaks, crystals, photon_ev, run=self._subject.epoch.run, frame=frame
            )
        except (InputError, ValueError, ArithmeticError):  # Its pixels and lattices are still exported.
            return plain, []
        each = zip(
            plain,
            np.split(found.reflections, found.starts[1:-1]),
            found.crystals["width"].tolist(),
            strict=True,
        )
        return [crystal.integrated(reflections, width, counts) for crystal, reflections, width in each], [
            found
        ]

    def _chunks(
        self,
        hits: Hits,
        unpacked: list[Unpacked],
        first_event: int,
        photon_ev: Array,
        findings: Table,
        integrated: list[Intensities],
    ) -> list[Chunk]:
        """The hits' intensities are added to `integrated`."""
        rows, peaks, epoch = hits.rows, hits.peaks, self._subject.epoch
        chunks, headers = [], stream_headers(rows, epoch, hits.values)
        recovered = are_rechecked(findings, epoch) & (hits.n_crystals > 0)
        spans = zip(_spans(rows["n_peaks"]), _spans(hits.n_crystals), strict=True)
        for place, (own_peaks, own_crystals) in enumerate(spans):
            fields = {
                "hit": "0" if findings[place] & Finding.NOT_A_CRYSTAL.value and not recovered[place] else "1",
                "photon_energy_eV": f"{photon_ev[place]:f}",
                "header/int/run": str(epoch.run),
                "header/int/epoch": str(epoch.number),
                **headers[place],
            }
            if epoch.kind == "transition":
                fields["header/int/transition"] = "1"
            name, event = f"{self._subject.stem}.cxi", f"//{first_event + place}"
            crystals, found = self._crystals(
                int(rows["frame"][place]),
                hits.crystals[own_crystals],
                peaks[own_peaks],
                unpacked[place] if unpacked else None,
                float(photon_ev[place]),
            )
            integrated += found
            chunks.append(Chunk(name, event, peaks[own_peaks], fields, crystals))
        return chunks


def render(subject: bytes, hits: Hits, first_event: int, saturated: Sequence[Array]) -> Rendered:
    """`subject` is in MessagePack, so that each process prepares for an epoch once."""
    return renderer_of(subject).render(hits, first_event, saturated)


def pixels_without_count(subject: bytes, hits: Hits) -> list[WithoutCount]:
    """Like `render`, for the first look at the hits of a subject with flags."""
    return renderer_of(subject).pixels_without_count(hits)


@lru_cache(2)
def renderer_of(subject: bytes) -> Renderer:
    return Renderer(msgspec.msgpack.decode(subject, type=Subject))


def _spans(sizes: Array) -> list[slice]:
    ends = np.cumsum(sizes, dtype=np.int64).tolist()
    return list(map(slice, [0, *ends[:-1]], ends))
