"""The stored value of one photon. It is 1, unless a calibration was applied at another energy than the beam had."""

from contextlib import suppress

from beamloop.adapters.export.render import Renderer, Subject
from beamloop.adapters.export.source import Source
from beamloop.errors import BeamloopError
from beamloop.model.records import Table
from beamloop.science.calibration import read_calibration
from beamloop.science.energies import counts_per_photon, pixel_energies
from beamloop.science.geometry import stored_geometry


class PixelScales:
    """Fetches a calibration only if the energies differ, and each at most once."""

    def __init__(self, source: Source) -> None:
        self._source = source
        self._is_per_kev: dict[str, bool] = {}

    async def of(self, subject: Subject, rows: Table) -> float:
        """The value for these hits, of which there is at least one."""
        epoch = subject.epoch
        name = epoch.setup.files.get("calibration.npz") if epoch.setup else None
        if not (name and epoch.indexing.energy_from and subject.geometry_known):
            return 1.0
        if not (loaded_ev := stored_geometry(subject.loaded or subject.geometry).photon_ev):
            return 1.0
        counts = counts_per_photon(pixel_energies(rows), Renderer(subject).energies(rows), loaded_ev)
        if counts != 1 and name not in self._is_per_kev:
            self._is_per_kev[name] = True  # As are all that `beamloop calibrate` writes.
            with suppress(
                BeamloopError
            ):  # `SetupWriter` makes the export fail for a file that no node can give.
                self._is_per_kev[name] = not read_calibration(name, await self._source.file(name)).per_photon
        return counts if self._is_per_kev.get(name) else 1.0
