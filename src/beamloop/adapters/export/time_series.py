"""Merges the exported crystals of some data sets in groups, such as the bins of a measured delay.

All groups are labelled and scaled against one reference, so their files can be subtracted. It reads only the export's
folder, and the intensities that the CXI files hold, so other bins cost no second integration.
"""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from beamloop.adapters.export.cxi import CRYSTALS, OURS, REFLECTIONS, VALUES
from beamloop.adapters.files.hdf5_file import opened
from beamloop.config.instrument import KnobConfig, same_position, same_reading, usual_kind
from beamloop.errors import InputError
from beamloop.model.quality import Difference, Quality
from beamloop.model.records import Table
from beamloop.model.tags import UNTAGGED
from beamloop.science.cell import Cell, read_cell
from beamloop.science.integration import Intensities
from beamloop.science.merging import Merge, SeedChoice, mtz_bytes, quality, reference_from
from beamloop.science.merging.difference import difference
from beamloop.science.merging.seed_choice import reaches_of
from beamloop.shots.bins import bins_over, parse_bins
from beamloop.shots.joining import as_floats
from beamloop.verdicts.shift.comparability import cell_name

DARK, NO_DARK, TAG = "dark", "none", "tag"
MOST_GROUPS = 250  # A merge numbers them with a byte.
_CRYSTALS_AT_ONCE = 2000
_CLEAR_SIGMAS = 5
# The delay for one unit of a name's ending. For a stage's travel, it is that of a single pass.
_PS_PER_UNIT = {"fs": 1e-3, "ps": 1.0, "ns": 1e3, "us": 1e6, "ms": 1e9, "s": 1e12, "um": 3.3e-3, "mm": 3.3}
_RUN, _FRAME = "its run", "its frame"  # Fields that no knob can be named after.


class Grouping(NamedTuple):
    by: str  # A value, a knob, or `tag`.
    bins: str = "16"
    dark: str = ""  # A tag, NAME=NUMBER for a value or a knob, or `none`.
    tags: Sequence[str] = ()  # If any are given, only these enter the groups.


class Group(msgspec.Struct, frozen=True):
    name: str  # That of its file, without the ending.
    edges: tuple[float, float] | None  # Of its bin.
    mean: float | None  # Of its crystals' values.
    tags: list[str]  # Those that its crystals have.
    quality: Quality
    difference: Difference | None  # From the dark.


class Merged(NamedTuple):
    groups: list[Group]
    files: dict[str, bytes]
    unplaced: int  # Crystals that lack the value, lie beyond the bins, or have another tag.


class _Facts(msgspec.Struct):
    """Of `data_set.json`."""

    sample: float | str | None
    knobs: dict[str, float | str]
    polarisation: float = 1.0
    tolerances: dict[str, float] = {}  # Of all knobs. An export of release 0.7.0 has none.

    def tolerance(self, name: str) -> float:
        return self.tolerances.get(name, KnobConfig().tolerance if name in self.knobs else 0.0)


@dataclass
class _File:
    """The crystals of one CXI file that the data sets list."""

    path: Path
    starts: Table  # Of all its crystals' reflections, and then their end.
    places: Table  # Among all its crystals.
    fields: dict[str, Table]  # One element for each of `places`.
    values: set[str]  # The names of those that are the shots' own values.

    def read(self, chosen: Table) -> Iterator[tuple[Table, Intensities]]:
        """The crystals at these rising indices of `places`, a few at a time, with their indices."""
        with opened(self.path) as file:
            cuts = np.flatnonzero(np.diff(self.places[chosen] // _CRYSTALS_AT_ONCE)) + 1
            for some in np.split(chosen, cuts) if len(chosen) else ():
                first, end = self.places[some[0]], self.places[some[-1]] + 1
                span = Intensities(
                    file[CRYSTALS][first:end], file[REFLECTIONS][self.starts[first] : self.starts[end]]
                )
                yield some, span.take(self.places[some] - first)


def merge_groups(
    data_sets: Sequence[Path], grouping: Grouping, space_group: str, progress: Callable[[str], None]
) -> Merged:
    """Raises `InputError` if the data sets do not belong together, or nothing lies in any group."""
    dark_name = grouping.dark.partition("=")[0] if "=" in grouping.dark else TAG
    facts, wanted = {it: _facts_of(it) for it in data_sets}, {grouping.by, dark_name, TAG}
    stage = _stage_of(facts, grouping.by, dark_name)
    cell, last = _in_common(facts, wanted | {*stage}), facts[data_sets[-1]]
    progress("Reading the lists of hits")
    files = [
        _file(path, events, wanted | {*stage}, facts[folder].knobs)
        for path, (folder, events) in _events_in(data_sets).items()
    ]
    fields = {name: np.concatenate([it.fields[name] for it in files]) for name in files[0].fields}
    # A shot's own value is no knob's reading, though it may have that name.
    tolerances = {it: 0.0 if it in files[0].values else last.tolerance(it) for it in fields}
    numbers, names, edges = _groups_of(fields, grouping, dark_name, tolerances)
    for name in stage:
        timed = (numbers != 0) & np.isfinite(fields[grouping.by])  # Also beyond the bins.
        _require_following(fields[grouping.by][timed], fields[name][timed], grouping.by, name)
    by_file = np.split(numbers, np.cumsum([len(it.places) for it in files])[:-1])

    def crystals(chosen: Table) -> Iterator[Intensities]:
        """Each has its group as its tag."""
        masks = np.split(chosen, np.cumsum([len(it.places) for it in files])[:-1])
        for file, its_numbers, mask in zip(files, by_file, masks, strict=True):
            for some, intensities in file.read(np.flatnonzero(mask)):
                intensities.crystals["tag"] = its_numbers[some]
                yield intensities

    progress("Working out the common scale")
    placed, seed = numbers >= 0, np.zeros(len(numbers), bool)
    reaches = np.concatenate([reaches_of(it) for it in crystals(placed)])
    seed[np.flatnonzero(placed)[SeedChoice(fields[_RUN][placed], fields[_FRAME][placed], reaches).places]] = (
        True
    )
    merge, done = (
        Merge(reference_from(Intensities.joined(crystals(seed)), cell, space_group, last.polarisation)),
        0,
    )
    for intensities in crystals(placed):
        merge.add(intensities)
        progress(f"Merged {(done := done + len(intensities.crystals)):,} of {placed.sum():,} crystals")

    groups, mtz_files, has_dark = [], {}, names[0] == DARK and 0 in merge.sums
    for number in sorted(merge.sums):
        own, alone = numbers == number, Merge(merge.reference)  # So that `quality` compares no pairs.
        alone.sums[number], alone.tallies[number] = merge.sums[number], merge.tallies[number]
        mean = float(fields[grouping.by][own].mean()) if edges[number] else None
        tags = sorted({*np.unique(fields[TAG][own]).tolist()} - {""})
        change = difference(merge, 0, number) if has_dark and number else None
        groups.append(Group(names[number], edges[number], mean, tags, quality(alone), change))
        mtz_files[f"{names[number]}.mtz"] = mtz_bytes(merge, number, names[number])
    return Merged(groups, mtz_files, int(np.count_nonzero(~placed)))


def _groups_of(
    fields: dict[str, Table], grouping: Grouping, dark_name: str, tolerances: dict[str, float]
) -> tuple[Table, list[str], list[tuple[float, float] | None]]:
    """Each crystal's group or -1, and the groups' names and edges. Group 0 is the dark, and may be empty."""
    tags, values = fields[TAG], fields[grouping.by]
    known = sorted({*np.unique(tags).tolist()} - {""})
    if unknown := {*grouping.tags} - {*known}:
        raise InputError(f"No crystal has the tag {min(unknown)!r}. They have: {', '.join(known) or 'none'}.")
    if known and not grouping.dark and grouping.by != TAG:
        raise InputError(
            f"Say which of the tags {', '.join(known)} is dark, as in --dark {known[0]}, or --dark none."
        )
    is_dark = _are_dark(fields[dark_name], grouping.dark, tolerances[dark_name])
    # A crystal of which nobody knows whether it is dark is in no group.
    is_lit = ~is_dark & (np.isin(tags, grouping.tags) if grouping.tags else tags != UNTAGGED)
    if dark_name != TAG and fields[dark_name].dtype.kind == "f":
        is_lit &= ~np.isnan(fields[dark_name])
    edges: list[tuple[float, float] | None]
    if values.dtype.kind == "U":
        is_lit &= values != ""
        labels = np.unique(values[is_lit])
        places, edges = np.searchsorted(labels, values), [None] * len(labels)
        words = [re.sub(r"[^A-Za-z0-9_.+-]", "_", it)[:60] for it in labels.tolist()]
    else:
        is_lit &= np.isfinite(values)
        bins, tolerance = parse_bins(grouping.bins), tolerances[grouping.by]
        bins = bins_over(values[is_lit], bins, tolerance) if isinstance(bins, int) else bins
        places, edges = bins.places(values, tolerance), [*pairwise(bins.edges.tolist())]
        words = next(
            its
            for digits in range(6, 18)
            if len({*(its := [f"{it:.{digits}g}" for it in bins.centres])}) == len(its)
        )
    numbers = np.where(is_dark, 0, np.where(is_lit & (places >= 0), places + 1, -1))
    if not (numbers > 0).any():
        raise InputError(
            f"No crystal has a {grouping.by} that lies in any group. Check its name, and the bins."
        )
    if len(words) > MOST_GROUPS or len({*words}) < len(words):
        raise InputError(
            f"These are {len(words):,} groups. There may be {MOST_GROUPS}, with different names."
        )
    return numbers, [DARK, *(f"{grouping.by}_{it}" for it in words)], [None, *edges]


def _are_dark(column: Table, dark: str, tolerance: float) -> Table:
    if dark in ("", NO_DARK):
        return np.zeros(len(column), bool)
    wanted: str | float = dark.rpartition("=")[2]
    if column.dtype.kind == "f":
        try:
            wanted = float(wanted)
        except ValueError:
            raise InputError(f"--dark {dark} must end in a number.") from None
    is_text = isinstance(wanted, str)
    are_dark: Table = column == wanted if is_text else same_reading(column, wanted, tolerance)
    if not are_dark.any():
        raise InputError(f"No crystal fits --dark {dark}. Give a tag, or NAME=NUMBER for a value or a knob.")
    return are_dark


def _facts_of(folder: Path) -> _Facts:
    try:
        return msgspec.json.decode((folder / "data_set.json").read_bytes(), type=_Facts)
    except (OSError, msgspec.DecodeError):
        raise InputError(
            f"{folder} is no data set. Give folders such as export/data_sets/0008_lysozyme."
        ) from None


def _differing(one: _Facts, other: _Facts) -> set[str]:
    """The knobs that differ beyond their tolerance."""
    return one.knobs.keys() ^ other.knobs.keys() | {
        name
        for name in one.knobs.keys() & other.knobs.keys()
        if not same_position(one.knobs[name], other.knobs[name], one.tolerance(name))
    }


def _stage_of(facts: dict[Path, _Facts], by: str, dark_name: str) -> list[str]:
    """The stepped delay stage, if there is one and the groups go by the delay that was measured for each shot."""
    first, *others = facts.values()
    stepped = {name for it in others for name in _differing(first, it) if _is_delay(name)}
    is_measured_delay = by not in first.knobs and _is_delay(by)
    return [*stepped - {dark_name}] if is_measured_delay and len(stepped) == 1 else []


def _require_following(delays: Table, steps: Table, by: str, stage: str) -> None:
    """A timing tool may measure only the jitter about the stage's position. Its bins would pool all steps.

    Jitter drifts too, so the delay must move by at least half as much as the stage.
    """
    ends = [delays[steps == it] for it in (min(steps), max(steps))]
    error = math.sqrt(sum(it.var() / len(it) for it in ends))
    least = max(_CLEAR_SIGMAS * error, np.ptp(steps) / 2 * _ps_per_unit(stage) / _ps_per_unit(by))
    if min(steps) != max(steps) and not abs(ends[0].mean() - ends[1].mean()) > least:
        raise InputError(
            f"These data sets differ in their {stage}, and {by} does not follow it. Merge them by {stage}, or give "
            f"each shot its whole delay as {by}."
        )


def _is_delay(name: str) -> bool:
    return usual_kind(name) == "timing" and _ps_per_unit(name) > 0


def _ps_per_unit(name: str) -> float:
    """0 if the name does not end in a unit."""
    return _PS_PER_UNIT.get(name.lower().rpartition("_")[2], 0.0)


def _in_common(facts: dict[Path, _Facts], may_differ: set[str]) -> Cell:
    """Their cell."""
    (first_folder, first), cells = next(iter(facts.items())), list[Cell]()
    for folder, its in facts.items():
        if not (folder / "sample.cell").exists():
            raise InputError(f"{folder} has no cell or no hits, so nothing of it can be merged.")
        cells.append(read_cell(folder / "sample.cell"))
        names = _differing(first, its)
        names |= {"sample"} if its.sample != first.sample else set()
        names |= {"cell"} if cell_name(cells[-1].text()) != cell_name(cells[0].text()) else set()
        if names := names - may_differ:
            raise InputError(f"{first_folder} and {folder} differ in their {min(names)}. Merge them apart.")
    return cells[-1]


def _events_in(data_sets: Sequence[Path]) -> dict[Path, tuple[Path, list[int]]]:
    """By CXI file: its data set, and its events. The lists leave out what screening or a person has."""
    events, exports = dict[Path, tuple[Path, list[int]]](), {it.resolve().parents[1] for it in data_sets}
    if len(exports) > 1:
        raise InputError(
            "These data sets are of different exports, which may hold the same crystals. Give one's."
        )
    for folder in data_sets:
        try:
            names = defaultdict[str, list[int]](list)
            for name, event in (
                it.split(" //") for it in (folder / "hits.lst").read_text().splitlines() if it
            ):
                names[name].append(int(event))
        except (OSError, ValueError):
            raise InputError(f"Cannot read {folder / 'hits.lst'}. Export again.") from None
        for name, its in names.items():
            events.setdefault((folder / name).resolve(), (folder, []))[1].extend(its)
    if not events:
        raise InputError("These data sets list no hits.")
    return events


def _file(path: Path, events: list[int], names: set[str], knobs: dict[str, float | str]) -> _File:
    """`knobs` are its data set's. They stand for the readings of all its epochs."""
    with opened(path) as file:
        if CRYSTALS not in file:
            raise InputError(
                f"{path} is from an earlier release. Export into a new folder, and merge from there."
            )
        crystals, frames = (
            file[CRYSTALS].fields(["run", "frame", "n_reflections"])[()],
            file[f"{OURS}/frame"][()],
        )
        owners = np.searchsorted(frames, crystals["frame"])
        places = np.flatnonzero(np.isin(owners, events) & (crystals["n_reflections"] > 0))
        fields = {name: _field(file, name, len(frames), knobs)[owners[places]] for name in names}
        values = {name for name in names if f"{VALUES}/{name}" in file}
    starts = np.append(0, np.cumsum(crystals["n_reflections"], dtype=np.int64))
    fields |= {_RUN: crystals["run"][places], _FRAME: crystals["frame"][places]}
    return _File(path, starts, places, fields, values)


def _field(file: Any, name: str, n_events: int, knobs: dict[str, float | str]) -> Table:
    """A value, or else a knob, or else a field of the frames, for each event: floats with NaN for none, or texts."""
    setting = {**file[OURS].attrs, **knobs}
    dataset = file.get(f"{VALUES}/{name}")
    if dataset is None and name not in setting:
        dataset = file.get(f"{OURS}/{name}")
    if getattr(dataset, "shape", None) == (n_events,):
        return np.asarray(dataset[()].astype(str)) if dataset.dtype.kind == "S" else as_floats(dataset[()])
    return np.full(n_events, setting.get(name, "" if name == TAG else math.nan))
