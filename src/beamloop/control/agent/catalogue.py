"""What the agent remembers of earlier epochs: the stored geometries, and the cell of each sample. No I/O.

All of it is in the epoch map, so a successor remembers the same.
"""

from beamloop.control.epoch_map import INHERITED, EpochMap, file_writes, geometry_name, geometry_writes
from beamloop.control.reduction import StoredSetup
from beamloop.model.epochs import Epoch
from beamloop.model.setups import Setup
from beamloop.science.geometry import Geometry, stored_geometry


class Catalogue:
    """Read from the map at the start of a tenure, and kept in step with the epochs that open during it."""

    def __init__(self, known: EpochMap) -> None:
        self.cells: dict[float | str, str] = {}  # By sample: the cell of its last steady epoch.
        self._geometries = dict(known.geometries)
        self._last_setup: Setup | None = None  # Of the last steady epoch.
        for epoch in known.epochs:
            self.note(epoch)

    def note(self, epoch: Epoch) -> None:
        if epoch.kind == "steady":
            self._last_setup = epoch.setup
            if "sample" in epoch.setting:
                self.cells[epoch.setting["sample"]] = epoch.cell

    def add(self, stored: StoredSetup, current: Epoch | None) -> dict[str, bytes]:
        """Returns what the map lacks of it. Epochs without a setup keep the first geometry that is stored."""
        names = [stored.setup.geometry, *[INHERITED] * bool(current and current.setup is None)]
        writes = file_writes(stored.batches)
        for name in names:
            if name not in self._geometries:
                self._geometries[name] = stored.geometry
                writes |= geometry_writes(name, stored.geometry)
        return writes

    def geometry_of(self, epoch: Epoch) -> Geometry | None:
        """With its own camera length, whatever the epoch's `distance_mm` is. None if none has been stored yet."""
        text = self._geometries.get(geometry_name(epoch))
        return None if text is None else stored_geometry(text)

    def is_new_geometry(self, setup: Setup | None) -> bool:
        """Whether the last steady epoch had another."""
        return bool(setup and self._last_setup and setup.geometry != self._last_setup.geometry)
