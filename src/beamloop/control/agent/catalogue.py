"""What the agent remembers of earlier epochs: the stored geometries, and the cell of each sample. No I/O.

All of it is in the epoch map, so a successor remembers the same.
"""

from functools import lru_cache

from msgspec.structs import replace

from beamloop.control.agent.exclusions import exclusion_for
from beamloop.control.epoch_map import (
    INHERITED,
    EpochMap,
    exclusion_writes,
    file_writes,
    geometry_name,
    geometry_writes,
)
from beamloop.control.reduction import StoredSetup
from beamloop.model.commands import Command
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import EnergySource, Indexing
from beamloop.model.setups import Setup, content_name
from beamloop.science.geometry import Geometry, stored_geometry

# For a camera length or photon energy that was wrong, by its name and its value: what it should have been.
Replacements = dict[tuple[str, float | None], float | None]
VALUES = "distance_mm", "photon_ev"


class Catalogue:
    """Read from the map at the start of a tenure, and kept in step with all that is written during it."""

    def __init__(self, known: EpochMap) -> None:
        self.cells: dict[float | str, str] = {}  # By sample: the cell of its last steady epoch.
        self.epochs = known.epochs
        self.map = known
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
        for epoch in self.epochs.last_steady_of_each_sample():
            self.note(epoch)

    def with_geometries(self, writes: dict[str, bytes]) -> dict[str, bytes]:
        """Take in these writes to the map. Returns them, with what was kept since the last call."""
        self.map.apply(dict(writes), None)
        self.map.apply(rate := self.map.rate_writes(), None)
        unwritten, self._unwritten = self._unwritten, {}
        return unwritten | rate | writes

    def exclude(self, command: Command, rate_hz: float) -> int:
        """Keep the command's exclusion for the next write, and return its number. Raises `InputError`."""
        writes = exclusion_writes(exclusion := exclusion_for(command, self.map, rate_hz))
        self.map.apply(dict(writes), None)
        self._unwritten |= writes
        return exclusion.number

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

    def former_values(self, epoch: Epoch) -> Replacements:
        """From each value that the edge nodes loaded for it, or that it was ever indexed with, to the present one."""
        names = [epoch.setup.geometry if epoch.setup else INHERITED]
        names += [geometry_name(epoch.at_version(it)) for it in range(epoch.indexing.version + 1)]
        return {
            (name, old): new
            for former in names
            for name, old, new in zip(VALUES, self._values(former), self._values(names[-1]), strict=True)
        }

    def corrected_under(self, layout: str) -> Replacements:
        """The values that were put right in the epochs with this layout."""
        epochs = (it for it in self.epochs if it.indexing.geometry and it.indexing.layout == layout)
        steps = (step for epoch in epochs for step in self.former_values(epoch).items())
        return {(name, old): new for (name, old), new in steps if old != new}

    def indexing_under(self, setup: Setup | None) -> Indexing:
        """For an epoch that opens, less its indexer. It takes its photon energy from where the last one does."""
        last = self.epochs[-1].indexing if self.epochs else Indexing()
        return replace(self._geometry_under(setup), replaced_ev=0.0, energy_from=energy_source(last))

    def _geometry_under(self, setup: Setup | None) -> Indexing:
        """A correction lasts until the edge nodes load the corrected geometry, or other panels. In the first case its
        layout goes on, so that the epochs before and after are still compared.
        """
        last, layout = (
            self.epochs[-1] if self.epochs else None,
            self._layout_named(setup.geometry if setup else ""),
        )
        if not (setup and last and last.setup and last.indexing.layout):
            return Indexing(layout=layout)
        carried, indexed_with = replace(last.indexing, version=0), geometry_name(last)
        if setup.geometry == last.setup.geometry:
            return carried
        same_panels = layout == self._layout_named(last.setup.geometry)
        values = self._values(setup.geometry)
        if layout == self._layout_named(indexed_with):
            is_news = not same_panels or values != self._values(last.setup.geometry)
            if not carried.geometry or (is_news and values == self._values(indexed_with)):
                return Indexing(layout=carried.layout)
        elif not same_panels:
            return Indexing(layout=layout)
        panels, loaded = (stored_geometry(self._geometries[it]) for it in (indexed_with, setup.geometry))
        text = with_values(panels, loaded, self.corrected_under(carried.layout)).text()
        self.keep(name := content_name(text.encode()), text)
        return replace(carried, geometry=name)

    def is_new_geometry(self, setup: Setup | None) -> bool:
        """Whether the last steady epoch had another."""
        return bool(setup and self._last_setup and setup.geometry != self._last_setup.geometry)

    def _layout_named(self, name: str) -> str:
        return _layout_in(self._geometries[name]) if name in self._geometries else ""

    def _values(self, name: str) -> tuple[float | None, ...]:
        return _values_in(self._geometries[name]) if name in self._geometries else (None, None)


def energy_source(indexing: Indexing) -> EnergySource:
    """Its `energy_from`. If an earlier release stored it, the geometry counts if the sender had been found wrong."""
    return indexing.energy_from or ("geometry" if indexing.replaced_ev else "frames")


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


@lru_cache(maxsize=256)
def _values_in(text: str) -> tuple[float | None, ...]:
    return tuple(getattr(stored_geometry(text), name) for name in VALUES)


def with_values(panels: Geometry, own: Geometry, replacements: Replacements) -> Geometry:
    """`panels`, with the camera length and photon energy of `own`, or what replaces them."""
    steps = ((name, getattr(own, name)) for name in VALUES)
    return panels.supplied(*(replacements.get(step, step[1]) for step in steps))
