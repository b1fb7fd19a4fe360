"""Which epochs a command to index again takes in, and what each of them gets. Pure.

A correction replaces one old value: that of the current epoch or, if that has been put right by other means, the one
before it. It applies to all epochs with that geometry or indexer, and to those of the current sample with that cell.
A command that names its epochs changes only those, and only by what it gives. Either way they get the indexer in force.
An offer names those that are known to have its fault, and the later ones join them that were taken alike.
An offer that names only the epoch after the current one changes no epoch that has begun, and applies from now on.
A camera length or photon energy replaces one old value too, and epochs that had another keep theirs.
`energy_from` goes to the epochs whose geometry has the photon energy of the current one.

An outcome names only its version. So an epoch that another past may share leaves out the versions that that has used.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.control.agent.catalogue import (
    VALUES,
    Catalogue,
    Replacements,
    energy_source,
    layout_of,
    with_values,
)
from beamloop.control.epoch_map import (
    MAX_GEOMETRY_BYTES,
    basis_of,
    geometry_name,
    geometry_writes,
    loaded_geometry_name,
)
from beamloop.control.readable import given_cell
from beamloop.control.reduction import Surveyed
from beamloop.errors import InputError
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL, EnergySource, Reindex, Revision
from beamloop.model.records import MAX_VERSION
from beamloop.model.setups import content_name
from beamloop.science.cell import parse_cell
from beamloop.science.energies import same_energy
from beamloop.science.geometry import Geometry, parse_geometry
from beamloop.science.geometry.shifting import shifted

MAX_EPOCHS = 25_000  # Of one command. With more, its decision would not fit into one commit.
MAX_GEOMETRIES = 48  # With the limit on their bytes, this keeps a correction within one commit.
NOTHING_TO_DO = (
    "That would change nothing: the epochs have this indexer, geometry and cell already. To index some again all the "
    "same, name them. Where the distance is a knob or stands under [detector], correct it by `coffset`, not `clen`. "
    "Such a `photon_ev` likewise replaces the file's `photon_energy`."
)
SAY_WHICH_ENERGY = (
    "This changes the photon energy from {:g} to {:g} eV. Say which counts for a frame that was sent with an energy "
    "of its own: give --energy-from geometry or --energy-from frames. If the sender gives none, either will do."
)
OUTDATED_OFFER = (
    "That offer has been applied already, or the geometry, distance, sample or cell has changed since it was measured. "
    "See `beamloop advice` for what holds now."
)


class Correction(NamedTuple):
    revisions: list[Revision]
    geometries: dict[str, str]  # The texts that they name.
    onward: Revision | None = None  # For the epoch that opens, if the current one is left as it is.


class OtherPast(NamedTuple):
    """What the hutch may have forgotten, if all its edge nodes have ever started again."""

    last_run: int = 0  # That it may share.
    version: int | None = None  # The highest that it has used. None until the archive has been heard.

    def next_versions(self, epoch: Epoch) -> range:
        """Only the last is indexed with."""
        used = self.version if 0 < epoch.run <= self.last_run else 0
        if used is None:
            raise InputError(
                f"Epoch {epoch.number} is from before a start of the hutch, and cannot be indexed again without the "
                "archive, which may hold outcomes that the hutch has forgotten. Try again once every archive node "
                "answers, or name only later epochs."
            )
        if (used := max(used, epoch.indexing.version)) == MAX_VERSION:
            raise InputError(
                f"Epoch {epoch.number} has been indexed again {MAX_VERSION} times, which is the most."
            )
        return range(epoch.indexing.version + 1, used + 2)


_NO_OTHER_PAST, _NOT_SURVEYED = OtherPast(), Surveyed()


class _Target(NamedTuple):
    """A corrected geometry."""

    geometry: Geometry
    layout: str
    gives: tuple[str, ...] = ()  # Those of `VALUES` that it is meant to set.


def plan(
    request: Reindex,
    cluster: Cluster,
    catalogue: Catalogue,
    cell_on_file: str,
    other_past: OtherPast = _NO_OTHER_PAST,
    surveyed: Surveyed = _NOT_SURVEYED,
) -> Correction:
    """Raises `InputError` if it cannot be done, or would change nothing."""
    epochs = catalogue.epochs
    if request.basis and request.epochs == (len(epochs),):
        on_current = replace(request, epochs=(len(epochs) - 1,))
        revisions, geometries, _ = plan(on_current, cluster, catalogue, cell_on_file, surveyed=surveyed)
        return Correction([], geometries, next(each for each in revisions if len(epochs) - 1 in each.epochs))
    named = None if request.epochs is None else _named(request.epochs, epochs)
    current, in_force = epochs[-1], request == Reindex()
    gives_file = request.geometry is not None
    if request.basis not in ("", basis_of(current)):
        raise InputError(OUTDATED_OFFER)
    if request.stretches and not request.basis:
        raise InputError("Only an offer has `stretches`. Send it whole, or name the epochs in `epochs`.")
    if request.basis:
        named = _reached(
            (named or [current]) + _steady_in(request.stretches, epochs),
            catalogue,
            shifts=bool(request.shift_mm),
        )
    if request.shift_mm:
        if request.geometry is not None or (named and not request.basis):
            raise InputError(
                "A shift moves the current geometry, so it goes with neither `geometry` nor `epochs`."
            )
        request = replace(request, geometry=shifted(_stored(current, catalogue), request.shift_mm).text())
    cell = current.cell if request.cell is None else given_cell(parse_cell(request.cell).text())
    target = None
    if request.geometry is not None:
        target = _checked(request.geometry, (named or epochs)[-1], cluster, catalogue, surveyed)
    elif in_force and (geometry := catalogue.geometry_of(current)):
        target = _Target(geometry, catalogue.layout_of(current))

    def cell_of(epoch: Epoch) -> Hashable:
        return in_one_form(epoch.cell or cell_on_file)

    @cache
    def in_one_form(text: str) -> str:
        return text if text in ("", NO_CELL) else parse_cell(text).text()

    def indexer_of(epoch: Epoch) -> Hashable:
        return epoch.indexing.indexer if epoch.indexing.indexer.name else current.indexing.indexer

    alike = [it for it in epochs if it.setting.get("sample") == current.setting.get("sample")]
    if named:
        new_geometry, new_cell = named, named * (request.cell is not None)
        if request.basis and new_cell:  # An epoch without a cell has nothing to lose.
            known = {it.number for it in named}
            new_cell = [it for it in alike if it.number in known or not it.has_cell]
        chosen = new_geometry + new_cell
    else:
        new_geometry = _with_old(epochs, catalogue.layout_of, target.layout) if target else []
        wanted = cell_of(replace(current, cell=cell))
        gives_cell = (in_force or request.cell is not None) and wanted != NO_CELL
        new_cell = _with_old(alike, cell_of, wanted) if gives_cell else []
        chosen = _with_old(epochs, indexer_of, current.indexing.indexer) * in_force + new_geometry + new_cell
    values = _replacements(target, (named or epochs)[-1], new_geometry, catalogue) if target else {}
    new_source = (named or _with_other_source(request.energy_from, catalogue)) if request.energy_from else []
    with_geometry, with_cell, with_source = (
        {it.number for it in each} for each in (new_geometry, new_cell, new_source)
    )
    groups, texts = defaultdict[Revision, list[int]](list), dict[str, str]()
    if len(numbers := {it.number for it in chosen} | with_source) > MAX_EPOCHS:
        raise InputError(
            f"That is {len(numbers):,} epochs, from {min(numbers)} to {max(numbers)}, and one command can index at "
            f"most {MAX_EPOCHS:,} again. Name them in several commands, the newest first."
        )
    for epoch in (epochs[number] for number in sorted(numbers)):
        versions = other_past.next_versions(epoch)
        indexing = replace(epoch.indexing, indexer=current.indexing.indexer)
        if target and epoch.number in with_geometry:
            if (name := geometry_name(epoch)) not in texts:
                texts[name] = _text_for(epoch, target, values, catalogue)
            old_ev = _stored(epoch, catalogue).photon_ev
            new_ev = values.get(("photon_ev", old_ev), old_ev)
            indexing = replace(indexing, geometry=content_name(texts[name].encode()), layout=target.layout)
            if not same_energy(old_ev, new_ev):
                if gives_file and not request.energy_from:
                    raise InputError(SAY_WHICH_ENERGY.format(old_ev or 0, new_ev or 0))
                with_source.add(epoch.number)
        if epoch.number in with_source:
            source = request.energy_from or energy_source(current.indexing)
            indexing = replace(indexing, energy_from=source, replaced_ev=0.0)
        its_cell, given_in = (cell, current.number) if epoch.number in with_cell else (epoch.cell, UNSET)
        for version in versions:
            groups[Revision((), replace(indexing, version=version), its_cell, given_in)].append(epoch.number)
    if not groups:
        raise InputError(NOTHING_TO_DO)
    revisions = [replace(it, epochs=tuple(numbers)) for it, numbers in groups.items()]
    revisions.sort(key=lambda it: it.indexing.version)
    geometries = {content_name(text.encode()): text for text in texts.values()}
    sizes = [len(packed) for it in geometries.items() for packed in geometry_writes(*it).values()]
    sizes += [len(it.cell) for it in revisions]
    if len(geometries) > MAX_GEOMETRIES or sum(sizes) > 4 * MAX_GEOMETRY_BYTES:
        raise InputError(
            "These epochs have too many different geometries for one command. Name fewer at a time."
        )
    return Correction(revisions, geometries)


def _named(numbers: Sequence[int], epochs: Sequence[Epoch]) -> list[Epoch]:
    if not numbers:
        raise InputError("The list of epochs is empty. Name some, or leave it out.")
    if unknown := [number for number in numbers if not 0 <= number < len(epochs)]:
        raise InputError(f"There is no epoch {unknown[0]}. The newest is {len(epochs) - 1}.")
    return [epochs[number] for number in sorted(set(numbers))]


def _steady_in(stretches: Sequence[tuple[int, int]], epochs: Sequence[Epoch]) -> list[Epoch]:
    if any(last >= first for (_, last), (first, _) in pairwise(stretches)) or any(
        a > b for a, b in stretches
    ):
        raise InputError("The `stretches` of an offer must rise and not overlap. Send it as it was given.")
    return [it for first, last in stretches for it in epochs[first : last + 1] if it.kind == "steady"]


def _reached(known: Sequence[Epoch], catalogue: Catalogue, *, shifts: bool) -> list[Epoch]:
    """For an offer that holds for the current epoch. A transition goes with the steady epochs on both sides of it."""
    epochs, current = catalogue.epochs, catalogue.epochs[-1]
    numbers = {it.number for it in known}
    numbers |= {it.number for it in epochs[max(numbers) :] if basis_of(it) == basis_of(current)}
    steady = [-1, *(it.number for it in epochs if it.kind == "steady")]
    for before, after in pairwise(steady):
        if after in numbers and (before < 0 or before in numbers):
            numbers.update(range(before + 1, after))
    layout, sample = catalogue.layout_of(current), current.setting.get("sample")
    reached = (epochs[number] for number in sorted(numbers))
    return [
        it
        for it in reached
        if (catalogue.layout_of(it) == layout if shifts else it.setting.get("sample") == sample)
    ]


def _with_old(epochs: Sequence[Epoch], value_of: Callable[[Epoch], Hashable], new: Hashable) -> list[Epoch]:
    """The epochs with the newest value that is not `new`.

    If later epochs have been corrected already, it is those that still have their fault. So repeating a command does
    not reach further and further back.
    """
    faults: set[Hashable] = set()
    for epoch in reversed(epochs):
        if (old := value_of(epoch)) != new:
            return [it for it in epochs if value_of(it) in (faults or {old})]
        faults |= {value_of(epoch.at_version(version)) for version in range(epoch.indexing.version)} - {new}
    return []


def _checked(text: str, newest: Epoch, cluster: Cluster, catalogue: Catalogue, surveyed: Surveyed) -> _Target:
    """`newest` is the epoch for whose distance and photon energy the text is written."""
    try:
        geometry = parse_geometry(text).without_maps()
    except InputError as error:
        raise InputError(f"The geometry cannot be used: {error}") from None
    old = _stored(newest, catalogue)
    is_set = "distance_mm" in cluster.instrument.knobs or cluster.detector.distance_mm is not None
    set_elsewhere = is_set, "photon_ev" in cluster.instrument.knobs or cluster.detector.photon_ev is not None
    gives = tuple(
        name
        for name, ignored in zip(VALUES, set_elsewhere, strict=True)
        if not ignored and getattr(geometry, name) is not None
    )
    # With another `clen`, though it is overruled, this is not the loaded file that earlier epochs are to get.
    loaded_mm = (old.distance_mm,) if cluster.detector.distance_mm is None else surveyed.unused_clens_mm
    is_current = loaded_geometry_name(newest) == loaded_geometry_name(catalogue.epochs[-1])
    is_known = is_set and (is_current or cluster.detector.distance_mm is None)
    is_idle = is_known and not newest.indexing.geometry and geometry.distance_mm not in (None, *loaded_mm)
    photon_ev = geometry.photon_ev if "photon_ev" in gives else old.photon_ev
    if is_idle and layout_of(geometry) == layout_of(old) and photon_ev == old.photon_ev:
        raise InputError(NOTHING_TO_DO)
    geometry = geometry.supplied(*(None if name in gives else getattr(old, name) for name in VALUES))
    if (layout := layout_of(geometry)) != layout_of(old):
        return _Target(geometry, layout, gives)
    if (geometry.distance_mm, geometry.photon_ev) == (old.distance_mm, old.photon_ev):
        return _Target(geometry, catalogue.layout_of(newest), gives)
    # Here a new distance or energy is a correction and no move, so it gets a layout of its own.
    return _Target(geometry, content_name(geometry.text().encode()), gives)


def _replacements(
    target: _Target, newest: Epoch, chosen: Sequence[Epoch], catalogue: Catalogue
) -> Replacements:
    """The corrections made under the target's layout so far, and its own values for all that `newest` has had.

    If the edge nodes loaded the target for `newest`, nothing says whether its values came by a move or a correction.
    """
    earlier = catalogue.corrected_under(target.layout)
    was_loaded = catalogue.layout_of(newest) == target.layout and not (earlier or newest.indexing.geometry)
    if unlike := [it for it in chosen if was_loaded and catalogue.layout_of(it) != target.layout]:
        for name in target.gives:
            old, new = getattr(_stored(unlike[-1], catalogue), name), getattr(target.geometry, name)
            if old != new:
                raise InputError(
                    f"Epoch {unlike[-1].number} has `{name}` = {old:g}, and this geometry {new:g}. If that was a move, "
                    "leave out the file, and each epoch keeps its own. If it is a correction, name only the epochs "
                    "that need it."
                )
    return earlier | {
        (name, old): getattr(target.geometry, name)
        for name, old in catalogue.former_values(newest)
        if name in target.gives
    }


def _with_other_source(source: EnergySource, catalogue: Catalogue) -> list[Epoch]:
    """The epochs that have another `energy_from`, and whose geometry has the photon energy of the current one."""
    others = [it for it in catalogue.epochs if it.indexing.energy_from != source]
    by_name = {geometry_name(it): it for it in (*others, catalogue.epochs[-1])}
    energies = {name: _stored(epoch, catalogue).photon_ev for name, epoch in by_name.items()}
    current_ev = energies[geometry_name(catalogue.epochs[-1])]
    return [it for it in others if same_energy(energies[geometry_name(it)], current_ev)]


def _text_for(epoch: Epoch, target: _Target, values: Replacements, catalogue: Catalogue) -> str:
    own = _stored(epoch, catalogue)
    if own.shape != target.geometry.shape:
        raise InputError(
            f"The geometry describes frames of {target.geometry.shape[0]} x {target.geometry.shape[1]} pixels, and "
            f"those of epoch {epoch.number} have {own.shape[0]} x {own.shape[1]}."
        )
    geometry = with_values(target.geometry, own, values)
    geometry.require_complete()
    return geometry.text()


def _stored(epoch: Epoch, catalogue: Catalogue) -> Geometry:
    if (geometry := catalogue.geometry_of(epoch)) is None:
        raise InputError(f"The geometry of epoch {epoch.number} is not stored yet. Try again in a moment.")
    return geometry
