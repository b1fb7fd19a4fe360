"""Writes what gives an epoch's frames their meaning beside them: its cell, thresholds, mask and calibration."""

from pathlib import Path

import msgspec
import zstandard

from beamloop.adapters.export.folder import put
from beamloop.adapters.export.render import Subject
from beamloop.adapters.export.source import Source
from beamloop.control.epoch_map import geometry_name
from beamloop.errors import BeamloopError
from beamloop.model.epochs import Epoch

FOLDER = "reduction"  # Many epochs share each of the files in it.


class SetupWriter:
    """Fetches each stored file once, however many epochs use it."""

    def __init__(self, source: Source, folder: Path) -> None:
        self.lacking: list[str] = []  # The files that no node could give.
        self._source = source
        self._folder = folder
        self._tried: set[str] = set()
        self._masks: dict[str, bytes] = {}

    async def write(self, subject: Subject, into: Path | None = None) -> None:
        """`into` is the folder of the epoch's files, if that is not the export's."""
        epoch, setup = subject.epoch, subject.epoch.setup
        description: dict[str, object] = {
            "epoch": epoch.number,
            "kind": epoch.kind,
            "run": epoch.run,
            "setting": epoch.setting,
            "geometry_known": subject.geometry_known,
        }
        description["indexing"] = {
            "version": epoch.indexing.version,
            "indexer": epoch.indexing.indexer.name,
            "options": epoch.indexing.indexer.options,
            "geometry": geometry_name(epoch),
        }
        if setup:
            files = {
                Path(purpose).stem: await self._file(purpose, name) for purpose, name in setup.files.items()
            }
            description |= msgspec.structs.asdict(setup) | {"files": files}
        stem = (into or self._folder) / subject.subfolder / subject.epoch_stem
        put(stem.with_suffix(".json"), msgspec.json.format(msgspec.json.encode(description)) + b"\n")
        if cell := subject.cell():
            put(stem.with_suffix(".cell"), cell.text().encode())

    async def compressed_mask(self, epoch: Epoch) -> bytes:
        """The content of the epoch's mask.npy. It is empty if there is none, or if no node can give it."""
        name = epoch.setup.files.get("mask.npy") if epoch.setup else None
        if name and name not in self._masks:
            try:
                self._masks[name] = zstandard.compress(await self._source.file(name))
            except BeamloopError:
                self._masks[name] = b""
                self.lacking.append(f"the mask of epoch {epoch.number} could not be read for its master")
        return self._masks.get(name or "", b"")

    async def _file(self, purpose: str, name: str) -> str:
        """Returns its path from the export's folder."""
        relative = Path(FOLDER, purpose).with_stem(f"{Path(purpose).stem}_{name}")
        if name not in self._tried and not (self._folder / relative).exists():
            self._tried.add(name)
            try:
                content = await self._source.file(name)
            except BeamloopError:
                self.lacking.append(f"{relative} is missing")
            else:
                (self._folder / FOLDER).mkdir(exist_ok=True)
                put(self._folder / relative, content)
        return str(relative)
