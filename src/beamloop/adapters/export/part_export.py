"""Brings the files of one part of an epoch up to date, and does no work that an earlier export has done."""

from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from beamloop.adapters.export.epoch_files import write_files
from beamloop.adapters.export.folder import UNFINISHED
from beamloop.adapters.export.helpers import Helpers
from beamloop.adapters.export.receipts import Basis, Receipt, Receipts
from beamloop.adapters.export.render import Subject
from beamloop.adapters.export.setups import SetupWriter
from beamloop.adapters.export.source import Found, Source, work_bytes
from beamloop.adapters.export.transitions import geometry_known
from beamloop.adapters.parts import Part
from beamloop.control.epoch_map import geometry_name
from beamloop.errors import InputError

_RELEASE = version("beamloop")


class _FewerHits(Exception):
    """The files that are there already hold more."""


class PartExporter:
    """Files are never replaced by ones with fewer hits, as they would be while nodes are away."""

    def __init__(
        self, source: Source, folder: Path, pixels: bool, helpers: Helpers, progress: Callable[[str], None]
    ) -> None:
        self.setups = SetupWriter(source, folder)
        self.written_here = 0  # Hits.
        self._source, self._folder, self._pixels = source, folder, pixels
        self._helpers, self._progress = helpers, progress
        self._receipts = Receipts(folder)

    async def export(self, part: Part, *, look_again: bool = False) -> Receipt | None:
        """None if another process is at work on it."""
        subject = self.subject_of(part)
        with self._receipts.lock(part) as taken:
            if not taken:
                return None
            basis, older = self._basis(part, subject), self._receipts.of(part)
            if older and part.number == 0 and not part.divided and older.basis.reach[0] > part.end_frame:
                # The epoch has grown since this process read the map, and may have several parts by now.
                basis = replace(basis, meaning=older.basis.meaning)
            if older and not older.basis.serves(basis):
                older = None
            if older and older.written == older.found and older.basis.is_as_new_as(basis) and not look_again:
                return older
            self._progress(f"{subject.stem}: finding the hits")
            found = await self._source.find(part)
            basis = replace(self._basis(part, subject), silent=basis.silent | self._source.silent)
            receipt = Receipt(basis, found.digest(), len(found.winners), 0, found.indexed, {})
            if older and (receipt.found < older.written or receipt.indexed < older.indexed):
                return older
            if older and (older.digest, older.written) == (receipt.digest, receipt.found):
                receipt = replace(older, basis=replace(basis, pixels=older.basis.pixels))
            else:
                try:
                    receipt = await self._write(part, subject, found, receipt, older.written if older else 0)
                except _FewerHits:
                    return older
            self._receipts.keep(part, receipt)
            return receipt

    def subject_of(self, part: Part) -> Subject:
        source, epoch = self._source, part.epoch
        geometry = source.map.geometries.get(geometry_name(epoch), "")
        known = geometry_known(epoch, source.map, source.cluster.instrument)
        number = part.number if part.divided else None
        opened = source.map.geometries.get(geometry_name(epoch.at_version(0)), "")
        screened = opened if opened != geometry else ""
        return Subject(source.cluster, epoch, number, geometry, known, self._pixels, screened_with=screened)

    def _basis(self, part: Part, subject: Subject) -> Basis:
        reader, result = self._source.reader, self._source.results.get(part.epoch.number)
        geometry = subject.geometry or reader.geometry_from("").text()
        facts = _RELEASE, subject.stem, subject.geometry_known, geometry, reader.cell_of(part.epoch)
        counts, version = (0, 0, 0, 0), part.epoch.indexing.version
        if result:
            counts = (
                result.edge.coverage.included,
                result.edge.hits,
                result.remote.hits_refined,
                result.remote.indexed,
            )
        meaning = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode((*facts, version)))
        return Basis(meaning, self._pixels, (part.end_frame, *counts), self._source.silent)

    async def _write(
        self, part: Part, subject: Subject, found: Found, receipt: Receipt, least: int
    ) -> Receipt:
        rows, folder = found.winners["row"], self._folder / subject.subfolder
        undivided = [folder / f"{subject.epoch_stem}.{ending}" for ending in ("cxi", "stream")]
        outgrown = [path for path in undivided if part.divided and part.number == 0 and path.exists()]
        if undivided[0] in outgrown and not self._pixels:
            raise InputError(
                f"{undivided[0]} is of an epoch that is now written in several parts. "
                "Export with pixels, or into another folder."
            )
        if not len(rows):
            return receipt
        folder.mkdir(exist_ok=True)
        for ending in "cxi", "stream":
            for path in folder.glob(
                f"{subject.stem}.{ending}.*{UNFINISHED}"
            ):  # Of an export that was killed.
                path.unlink(missing_ok=True)
        # The parts share one geometry file, and no part knows whether the energy varies in another.
        varies = part.divided or bool(np.isfinite(rows["photon_ev"]).any())
        subject = replace(subject, energy_varies=varies, most_peaks=int(rows["n_peaks"].max()))

        def say(count: int) -> None:
            self._progress(f"{subject.stem}: {count:,} of {len(rows):,} hits")

        def before_naming(count: int) -> None:
            if count < least:
                raise _FewerHits
            self._receipts.withdraw(part)
            for path in outgrown:
                path.unlink(missing_ok=True)

        team = self._helpers.team_for(int(work_bytes(rows, self._pixels).sum()), len(rows))
        groups = self._source.hits(found, self._pixels)
        count = await write_files(subject, groups, self._folder, team, say, before_naming)
        self.written_here += count
        await self.setups.write(subject)
        names = [f"{subject.stem}.cxi"] * self._pixels
        names += [f"{subject.stem}.stream", f"{subject.epoch_stem}.geom"] * subject.geometry_known
        sizes = {str(Path(subject.subfolder, name)): (folder / name).stat().st_size for name in names}
        return replace(receipt, written=count, files=sizes)
