"""What the agent remembers of earlier epochs: the stored geometries, and the cell of each sample. No I/O.

All of it is in the epoch map, so a successor remembers the same.
"""

from functools import lru_cache

from msgspec.structs import replace

from beamloop.control.epoch_map import INHERITED, EpochMap, file_writes, geometry_name, geometry_writes
from beamloop.control.reduction import StoredSetup
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.setups import Setup, content_name
from beamloop.science.geometry import Geometry, stored_geometry


class Catalogue:
    """Read from the map at the start of a tenure, and kept in step with all that is written during it."""

    def __init__(self, known: EpochMap) -> None:
        self.cells: dict[float | str, str] = {}  # By sample: the cell of its last steady epoch.
        self.epochs = known.epochs
        self._map = known
        self._geometries = known.geometries
        self._unwritten: dict[str, bytes] = {}
        self._last_setup: Setup | None = None  # Of the last steady epoch.
        self.note_all()

    def note(self, epoch: Epoch) -> None:
        if epoch.kind == "steady":
            self._last_setup = epoch.setup
            if "sample" in epoch.setting:
                self.cells[epoch.setting["sample"]] = epoch.cell

    def note_all(self) -> None:
        for epoch in self.epochs:
            self.note(epoch)

    def with_geometries(self, writes: dict[str, bytes]) -> dict[str, bytes]:
        """Take in these writes to the map. Returns them, with the geometries that were kept since the last call."""
        self._map.apply(dict(writes), None)
        unwritten, self._unwritten = self._unwritten, {}
        return unwritten | writes

    def keep(self, name: str, text: str) -> None:
        if name not in self._geometries:
            self._unwritten |= geometry_writes(name, text)
            self._geometries[name] = text

    def add(self, stored: StoredSetup, current: Epoch | None) -> dict[str, bytes]:
        """Returns what the map lacks of its files. Epochs without a setup keep the first geometry that is stored."""
        for name in [stored.setup.geometry, *[INHERITED] * bool(current and current.setup is None)]:
            self.keep(name, stored.geometry)
        return file_writes(stored.batches)

    def geometry_of(self, epoch: Epoch) -> Geometry | None:
        """With its own camera length, whatever the epoch's `distance_mm` is. None if none has been stored yet."""
        text = self._geometries.get(geometry_name(epoch))
        return None if text is None else stored_geometry(text)

    def layout_of(self, epoch: Epoch) -> str:
        return epoch.indexing.layout or self._layout_named(geometry_name(epoch))

    def indexing_under(self, setup: Setup | None) -> Indexing:
        """For an epoch that opens, less its indexer. A correction lasts until the edge nodes load other panels."""
        last, layout = (
            self.epochs[-1] if self.epochs else None,
            self._layout_named(setup.geometry if setup else ""),
        )
        if not (setup and last and last.setup and last.indexing.geometry):
            return Indexing(layout=layout)
        corrected = replace(last.indexing, version=0)
        if setup.geometry == last.setup.geometry:
            return corrected
        if layout != self._layout_named(last.setup.geometry):
            return Indexing(layout=layout)
        names = corrected.geometry, last.setup.geometry, setup.geometry
        text = moved_like(*(stored_geometry(self._geometries[name]) for name in names)).text()
        self.keep(name := content_name(text.encode()), text)
        return replace(corrected, geometry=name)

    def is_new_geometry(self, setup: Setup | None) -> bool:
        """Whether the last steady epoch had another."""
        return bool(setup and self._last_setup and setup.geometry != self._last_setup.geometry)

    def _layout_named(self, name: str) -> str:
        return _layout_in(self._geometries[name]) if name in self._geometries else ""


def layout_of(geometry: Geometry) -> str:
    """A name for where the panels lie, whatever the camera length, the photon energy and the masks are."""
    places = [
        (it.rows.start, it.columns.start, *it.corner, *it.fs, *it.ss, it.pixels_per_m, it.offset_m)
        for it in geometry.panels
    ]
    return content_name(repr(sorted([round(float(x), 9) + 0.0 for x in it] for it in places)).encode())


@lru_cache(maxsize=64)
def _layout_in(text: str) -> str:
    return layout_of(stored_geometry(text))


def moved_like(geometry: Geometry, before: Geometry, after: Geometry) -> Geometry:
    """With its camera length and photon energy changed by as much as they differ between the other two."""

    def moved(name: str) -> float | None:
        own, old, new = (getattr(it, name) for it in (geometry, before, after))
        return new if own == old or None in (own, old, new) else round(own + new - old, 6)  # type: ignore[no-any-return]

    return geometry.supplied(moved("distance_mm"), moved("photon_ev"))
