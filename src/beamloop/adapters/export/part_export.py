"""Brings the files of one part of an epoch up to date, and does no work that an earlier export has done."""

import asyncio
import math
import re
from collections.abc import Callable
from functools import cached_property
from importlib.metadata import version
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from beamloop.adapters.export.data_set_files import withdraw_data_set
from beamloop.adapters.export.epoch_files import write_files
from beamloop.adapters.export.folder import UNFINISHED, put
from beamloop.adapters.export.helpers import Helpers
from beamloop.adapters.export.holding import frames_held, is_edited, set_aside_if_edited
from beamloop.adapters.export.manifest import described
from beamloop.adapters.export.pixel_scale import PixelScales
from beamloop.adapters.export.receipts import Basis, Receipt, Receipts, opening_of
from beamloop.adapters.export.render import DISPUTED, UNPLACED, Subject, is_complete
from beamloop.adapters.export.setups import SetupWriter
from beamloop.adapters.export.source import Found, Source, work_bytes
from beamloop.adapters.export.transitions import geometry_known
from beamloop.adapters.parts import NO_EPOCH, Part, ended_epochs
from beamloop.control.epoch_map import geometry_name, loaded_geometry_name
from beamloop.errors import BeamloopError, InputError
from beamloop.science.reduction.photons import Array
from beamloop.storage.batchset import BatchSet

WITHOUT_PIXELS = "without_pixels"  # The subfolder that lists the hits whose pixels are not saved.
_RELEASE = version("beamloop")


class PartExporter:
    """A file is replaced only by one that holds all its hits, which cannot be had while their nodes are away."""

    def __init__(
        self,
        source: Source,
        folder: Path,
        pixels: bool,
        helpers: Helpers,
        progress: Callable[[str], None],
        flags: bool = False,
    ) -> None:
        self.setups = SetupWriter(source, folder)
        self.written_here = 0  # Hits.
        self.place = ""  # Of the present part among all, in words.
        self._source, self._folder, self.pixels = source, folder, pixels
        self._flags, self._keeps_receipts = flags and pixels, True
        self._scales = PixelScales(source)
        self._helpers, self._progress = helpers, progress

    @cached_property
    def _receipts(self) -> Receipts:
        return Receipts(self._folder)

    async def export(self, part: Part) -> Receipt | None:
        """None if another process is at work on it."""
        with self._receipts.lock(part) as taken:
            if not taken:
                return None
            older = self._receipts.of(part)
            if older and any(is_edited(self._folder / it) for it in older.files if it.endswith(".geom")):
                older = None
            if older and older.basis.flags:  # Another export may have asked for masters since this one began.
                self._flags = self.pixels
            subject = self.subject_of(part := self._as_far_as(older, part))
            if cell := subject.cell():
                set_aside_if_edited(
                    self._folder / subject.subfolder / f"{subject.epoch_stem}.cell", cell.text()
                )
            held = await self._source.locate(part)
            later = await self._source.locate_later_values(part, older.basis.pulse_ids if older else None)
            basis = Basis(
                self._meaning(subject),
                part.epoch.indexing.version,
                self.pixels,
                part.end_frame,
                BatchSet.union(held.values()),
                part.epoch.run,
                opening_of(part.epoch),
                self._flags,
                BatchSet.union(later.values()),
            )
            ahead = older and not part.divided and older.basis.end_frame > part.end_frame
            if older and (ahead or older.basis.version > basis.version):
                self._require_own_version(older.basis, part)
                if older.basis.end_frame >= basis.end_frame and older.basis.has_pixels_for(basis):
                    return older
                raise BeamloopError(
                    "Its files rest on a later epoch map than this export read. Export again."
                )
            # Without a result, only the outcomes can tell whether a newer indexing is done.
            unshown = part.epoch.number not in self._source.results
            outdated = older if older and unshown and older.basis.version < basis.version else None
            if older and not older.basis.serves(basis):
                older = None
            if older and older.is_whole and older.basis.is_as_new_as(basis):
                return older
            self._progress(f"{self.place}, {subject.stem}: finding the hits")
            found = await self._source.find(part, held)
            basis = replace(
                basis, batches=found.batches, later_values=found.later_values, pulse_ids=found.pulse_ids
            )
            receipt = Receipt(
                basis, found.digest(), found.n_frames, len(found.winners), 0, found.indexed, {}, found.refined
            )
            receipt = replace(receipt, disputed=len(found.disputed), disputed_numbers=found.disputed_numbers)
            if (
                outdated
                and found.refined < outdated.refined
                and outdated.basis.has_pixels_for(basis)
                and self._holds_all(outdated, found)
            ):
                return outdated
            if older and older.is_whole and older.digest == receipt.digest:
                basis = replace(basis, pixels=older.basis.pixels, flags=older.basis.flags)
                receipt = replace(
                    older,
                    basis=basis,
                    frames=max(older.frames, receipt.frames),
                    refined=max(older.refined, receipt.refined),
                )
            elif older and self._has_more(older, found):
                return older
            else:
                receipt = await self._write(part, subject, found, receipt)
                # While they are in this machine's memory, and not all by the task that happens to end last.
                await asyncio.gather(
                    *(asyncio.to_thread(described, self._folder, it) for it in receipt.files)
                )
            self._receipts.keep(part, receipt := self._list_without_pixels(subject, found, receipt))
            return receipt

    async def write_once(self, part: Part, found: Found) -> list[str]:
        """Into a folder whose files are never renewed, and so need no receipts. Returns the files' paths."""
        self._keeps_receipts = False
        unwritten = Receipt(
            Basis("", 0, True, 0, BatchSet()), "", 0, 0, 0, 0, {}, disputed=len(found.disputed)
        )
        return [*(await self._write(part, self.subject_of(part), found, unwritten)).files]

    def _list_without_pixels(self, subject: Subject, found: Found, receipt: Receipt) -> Receipt:
        """Write the list of the part's hits that have no saved pixels. Returns the receipt with their counts."""
        hits, path = found.without_pixels, self._folder / WITHOUT_PIXELS / f"{subject.stem}.csv"
        if len(hits):
            path.parent.mkdir(exist_ok=True)
            pairs = zip(hits["row"]["frame"].tolist(), hits["n_crystals"].tolist(), strict=True)
            lines = "".join(f"{subject.epoch.run},{frame},{lattices}\n" for frame, lattices in pairs)
            put(path, f"run,frame,lattices\n{lines}".encode())
        else:
            path.unlink(missing_ok=True)
        if subject.stem != subject.epoch_stem:  # The epoch has outgrown one part.
            path.with_stem(subject.epoch_stem).unlink(missing_ok=True)
        indexed = int(np.count_nonzero(hits["n_crystals"]))
        return replace(receipt, without_pixels=len(hits), indexed_without_pixels=indexed)

    def has_cxi(self, part: Part) -> bool:
        it = self.subject_of(part)
        return any(
            (self._folder / it.subfolder / f"{stem}.cxi").exists() for stem in (it.stem, it.epoch_stem)
        )

    def subject_of(self, part: Part) -> Subject:
        source, epoch = self._source, part.epoch
        if epoch.number == NO_EPOCH:  # Any geometry will do, since frames of another size are written apart.
            newest = source.map.geometries.get(geometry_name(source.map.current or epoch), "")
            return Subject(source.cluster, epoch, None, newest, False, self.pixels)
        geometry = source.map.geometries.get(geometry_name(epoch), "")
        number = part.number if part.divided else None
        opened = source.map.geometries.get(geometry_name(epoch.at_version(0)), "")
        screened = opened if opened != geometry else ""
        loaded = source.map.geometries.get(loaded_geometry_name(epoch), "") if epoch.indexing.geometry else ""
        known = geometry_known(epoch, source.map, source.cluster.instrument)
        known = known and is_complete(source.reader.geometry_from(geometry), epoch)
        return Subject(
            source.cluster,
            epoch,
            number,
            geometry,
            known,
            self.pixels,
            screened_with=screened,
            loaded=loaded,
        )

    def drop_placed(self) -> None:
        """Removes each file of unplaced hits once their epochs' files hold them all."""
        epochs = ended_epochs(self._source.map, self._source.results)
        for path in (self._folder / UNPLACED).glob("run_*.cxi") if self.pixels else ():
            match, frames = re.fullmatch(r"run_(\d+)_from_\d+", path.stem), frames_held([path])
            if match and len(frames):
                subjects = (
                    self.subject_of(Part(it, 0, False, 0, 0))
                    for it in epochs
                    if it.run == int(match[1])
                    and it.first_frame <= frames[-1]
                    and frames[0] < (it.end_frame or 0)
                )
                placed = (
                    other
                    for it in subjects
                    for ending in (".cxi", "_[0-9]*.cxi")
                    for subfolder in (it.subfolder, DISPUTED)
                    for other in (self._folder / subfolder).glob(it.epoch_stem + ending)
                )
                if np.isin(frames, frames_held(placed)).all():
                    path.unlink(missing_ok=True)

    def _as_far_as(self, older: Receipt | None, part: Part) -> Part:
        """Another export may have read a later map, in which the epoch is longer, and may have several parts."""
        if older and older.basis.end_frame > part.end_frame:
            for divided in part.divided, True:
                longer = part._replace(end_frame=older.basis.end_frame, divided=divided)
                if self._meaning(self.subject_of(longer)) == older.basis.meaning:
                    return longer
        return part

    def _require_own_version(self, basis: Basis, part: Part) -> None:
        """After a backup is put back, the next indexing skips the versions that the other past has used."""
        newest = part.epoch if part.epoch.number == NO_EPOCH else self._source.map.epochs[part.epoch.number]
        if part.epoch.indexing.version < basis.version <= newest.indexing.version:
            epoch = replace(newest.at_version(basis.version), end_frame=part.epoch.end_frame)
            if self._meaning(self.subject_of(part._replace(epoch=epoch))) != basis.meaning:
                raise InputError(
                    "Its files have an indexing of another past. Choose another folder with --out."
                )

    def _meaning(self, subject: Subject) -> str:
        reader, epoch = self._source.reader, subject.epoch
        geometry = subject.geometry or reader.geometry_from("").text()
        facts = _RELEASE, subject.stem, subject.geometry_known, geometry, reader.cell_of(epoch)
        return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode((*facts, epoch.indexing.version)))

    def _has_more(self, older: Receipt, found: Found) -> bool:
        """Whether its files hold all these hits, and further hits or lattices."""
        return (len(found.winners) < older.written or found.indexed < older.indexed) and self._holds_all(
            older, found
        )

    def _holds_all(self, older: Receipt, found: Found) -> bool:
        paths = (self._folder / name for name in older.files if not name.endswith(".geom"))
        return len(found.disputed) <= older.disputed - older.disputed_unwritten and bool(
            np.isin(found.frames, frames_held(paths)).all()
        )

    async def _write(self, part: Part, subject: Subject, found: Found, receipt: Receipt) -> Receipt:
        """Disputed hits are written first, since they may be about to leave the epoch's own files."""
        sizes: dict[str, int] = {}
        if len(found.disputed) and self.pixels:
            apart = replace(subject, geometry_known=False, disputed=True)
            its = found._replace(winners=found.disputed, disputed=found.disputed[:0])
            count, sizes = await self._write_by_size(part, apart, its)
            receipt = replace(receipt, disputed_unwritten=receipt.disputed - count)
        if receipt.disputed_unwritten or not self.pixels:
            # A file that has the only exported pixels of such a hit must not be replaced.
            only_here = frames_held([self._folder / subject.subfolder / f"{subject.stem}.cxi"])
            found = found._replace(
                disputed=found.disputed[~np.isin(found.disputed["row"]["frame"], only_here)]
            )
        written, own_sizes = await self._write_by_size(part, subject, found)
        return replace(receipt, written=written, files=own_sizes | sizes)

    async def _write_by_size(self, part: Part, subject: Subject, found: Found) -> tuple[int, dict[str, int]]:
        """Like `_write_files`, but frames of another size than the geometry's get files of their own."""
        misfits: dict[int, list[int]] = {}
        written, sizes = await self._write_files(part, subject, found, misfits)
        for n_pixels, places in misfits.items():
            apart = replace(
                subject, geometry=self._geometry_of(n_pixels), geometry_known=False, misfit_pixels=n_pixels
            )
            its = found._replace(winners=found.winners[sorted(places)])
            count, its_sizes = await self._write_files(part, apart, its, {})
            written, sizes = written + count, sizes | its_sizes
        return written, sizes

    def _geometry_of(self, n_pixels: int) -> str:
        """The stored pixels of a frame say only how many they are. The last resort is the cluster file's."""
        for text in *self._source.map.geometries.values(), "":
            if math.prod(self._source.reader.geometry_from(text).shape) == n_pixels:
                return text
        raise InputError(
            f"Some of its frames have {n_pixels:,} pixels. Name their geometry in the cluster file."
        )

    async def _write_files(
        self, part: Part, subject: Subject, found: Found, misfits: dict[int, list[int]]
    ) -> tuple[int, dict[str, int]]:
        """Returns how many hits they hold, and their sizes."""
        rows, folder = found.winners["row"], self._folder / subject.subfolder
        paths, undivided = (
            [folder / f"{stem}.{end}" for end in ("cxi", "stream")]
            for stem in (subject.stem, subject.epoch_stem)
        )
        outgrown = [path for path in undivided if part.divided and part.number == 0 and path.exists()]
        if undivided[0] in outgrown and not self.pixels:
            raise InputError(
                f"{undivided[0]} is of an epoch that is now written in several parts. "
                "Export with pixels, or into another folder."
            )
        held, earlier = frames_held(paths), frames_held(outgrown)
        before = np.union1d(held, earlier[earlier < part.end_frame])
        before = np.setdiff1d(before, found.disputed["row"]["frame"])

        def require_all(frames: Array) -> None:
            if lacking := len(np.setdiff1d(before, frames)):
                raise BeamloopError(
                    f"{folder / subject.stem} holds other hits, {lacking:,} of which no node gives now, so it is kept. "
                    "An export into another folder writes those that can be had."
                )

        require_all(found.frames)
        if not len(rows):
            for path in paths if len(found.disputed) else ():  # All their hits are disputed now.
                path.unlink(missing_ok=True)
            return 0, {}
        folder.mkdir(exist_ok=True)
        for killed in (it for path in paths for it in folder.glob(f"{path.name}.*{UNFINISHED}")):
            killed.unlink(missing_ok=True)
        # The parts share one geometry file, and no part knows whether the energy varies in another.
        varies = part.divided or bool((rows["photon_ev"] > 0).any())
        subject = replace(subject, energy_varies=varies, most_peaks=int(rows["n_peaks"].max()))
        subject = replace(subject, value_types={name: it.dtype.str for name, it in found.values.items()})
        subject = replace(subject, counts_per_photon=await self._scales.of(subject, rows), flags=self._flags)
        if self._flags:
            subject = replace(subject, mask_file=await self.setups.compressed_mask(subject.epoch))

        def say(count: int) -> None:
            self._progress(f"{self.place}, {subject.stem}: {count:,} of {len(rows):,} hits")

        def before_naming(frames: Array) -> None:
            require_all(
                np.union1d(frames, found.frames[[it for places in misfits.values() for it in places]])
            )
            if not self._keeps_receipts:
                return
            self._receipts.withdraw(part)
            if outgrown or not np.array_equal(held, frames[: len(held)]):
                withdraw_data_set(self._folder, part.epoch.number, self._source.map.epochs)
            # A master must not outlive the file whose frames it maps.
            for path in *outgrown, *(it.with_suffix(".nxs") for it in (*outgrown, *paths) if self.pixels):
                path.unlink(missing_ok=True)

        team = self._helpers.team_for(int(work_bytes(rows, self.pixels).sum()), len(rows))
        n_pixels = math.prod(self._source.reader.geometry_from(subject.geometry).shape)
        groups = self._source.hits(found, n_pixels if self.pixels else None, misfits)
        count = await write_files(subject, groups, self._folder, team, say, before_naming)
        self.written_here += count
        names = [f"{subject.stem}.cxi"] * self.pixels
        names += [f"{subject.stem}.stream", f"{subject.epoch_stem}.geom"] * subject.geometry_known
        return count, {str(Path(subject.subfolder, name)): (folder / name).stat().st_size for name in names}
