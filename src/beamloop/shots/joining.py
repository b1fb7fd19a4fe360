"""Finds the values of some frames, and gives each frame its own. The order in which they were saved does not matter."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import TypeAlias

import numpy as np

from beamloop.model.records import Records, Table
from beamloop.model.value_names import PULSE_ID, ValueType
from beamloop.model.values import MISSING, MISSING_INT, STORED_TYPE, Sheet, index_run, join_values, sheets_in
from beamloop.shots.pulse_ids import Naming
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange

Columns: TypeAlias = dict[str, Table]
"""By name, a number for each frame: float64 with NaN for a missing one, or int64 with `MISSING_INT`."""

PulseIds: TypeAlias = tuple[int, int]  # The lowest and the highest.

ALL_LATER_VALUES = AskRange(MISSING_INT, 0, MISSING_INT, 0)  # Every negative run: see `index_run`.

_Given: TypeAlias = tuple[
    Table, Table, int
]  # Places among the frames, their numbers, and the turn in which those were given.


class RunValues:
    """Gathers one run's values from the batches that a reader meets."""

    def __init__(self, run: int) -> None:
        self._run = run
        self._own: list[bytes] = []
        self._others: list[bytes] = []

    def go_by_pulse_id(self) -> bool:
        """Whether `of` needs the run's `naming`."""
        self._others = [join_values(self._others)]
        return any(it.heading.key == PULSE_ID for it in self._later())

    def add(self, records: Records) -> None:
        if records.values:
            (self._own if records.run == self._run else self._others).append(records.values)

    def of(
        self,
        frames: Table,
        declared: Mapping[str, ValueType],
        naming: Naming | None,
        only: Collection[str] = (),
    ) -> Columns:
        """The declared values of these rising frame numbers, and any others that they have. Or `only` some.

        The number that was given last counts. The value is missing if that may have been meant for another shot, or
        if two that differ were given at once, as by two different frames under one number.
        """
        self._own, self._others = [join_values(self._own)], [join_values(self._others)]
        sheets = sheets_in(*self._own) + self._later()
        given = defaultdict[str, list[_Given]](list, {name: [] for name in declared})

        def note(sheet: Sheet, places: Table, lines: Table, are_sure: Table | None = None) -> None:
            for name, of_type in sheet.heading.columns if len(places) else ():
                if name in only or not only:
                    taken = ~are_missing(numbers := sheet.lines[name][lines])
                    if are_sure is not None:
                        numbers[~are_sure] = MISSING[of_type]
                    given[name].append((places[taken], numbers[taken], sheet.heading.turn))

        for sheet in (it for it in sheets if it.heading.key == "frame"):
            note(sheet, *_matches(frames, sheet.lines["frame"]))
        naming = naming or Naming(self._run, 0, None)
        if (by_id := [it for it in sheets if it.heading.key == PULSE_ID]) and given.get(PULSE_ID):
            ids = _latest(given[PULSE_ID], len(frames), "int")
            rising = ids[order := np.argsort(ids)[np.count_nonzero(ids == MISSING_INT) :]]
            for sheet in by_id:
                places, lines = _matches(rising, sheet.lines[PULSE_ID])
                if len(places := order[places]):
                    meant, sure = naming.meant(frames[places], ids[places], sheet.heading.moment)
                    note(sheet, places[meant], lines[meant], sure[meant])
        return {name: _latest(its, len(frames), declared.get(name, "int")) for name, its in given.items()}

    def pulse_ids(self, frames: Table) -> PulseIds | None:
        ids = self.of(frames, {PULSE_ID: "int"}, None, [PULSE_ID])[PULSE_ID]
        return (int(ids.min()), int(ids.max())) if len(ids := ids[ids != MISSING_INT]) else None

    def _later(self) -> list[Sheet]:
        return [
            it for it in sheets_in(*self._others) if it.heading.turn and it.heading.run in (None, self._run)
        ]


def _matches(rising: Table, keys: Table) -> tuple[Table, Table]:
    """The indices into both, of every pair that is equal."""
    firsts = np.searchsorted(rising, keys)
    counts = np.searchsorted(rising, keys, "right") - firsts
    lines = np.repeat(np.arange(len(keys)), counts)
    return (firsts - counts.cumsum() + counts)[lines] + np.arange(len(lines)), lines


def are_missing(column: Table) -> Table:
    return np.asarray(np.isnan(column) if column.dtype.kind == "f" else column == MISSING_INT)


def as_floats(column: Table) -> Table:
    """With NaN for the missing ones."""
    return np.where(are_missing(column), np.nan, column)


async def locate_later_values(
    ranges: RangeReader, frames: AskRange, pulse_ids: PulseIds | None
) -> dict[str, BatchSet]:
    """By node: the batches of values that were given apart from these frames of one run, which have these ids."""
    held = await ranges.locate(AskRange(index_run("frame", frames.run), frames.first_frame, frames.end_frame))
    if pulse_ids:
        end = min(pulse_ids[1] + 1, -1 - MISSING_INT)
        for name, batches in (
            await ranges.locate(AskRange(index_run(PULSE_ID, None), pulse_ids[0], end))
        ).items():
            held[name] = held.get(name, BatchSet()) | batches
    return held


def _latest(given: list[_Given], n_frames: int, of_type: ValueType) -> Table:
    """A fraction makes floats of a whole column, so that nothing is rounded."""
    of_type = "float" if any(it.dtype.kind == "f" and len(it) for _, it, _ in given) else of_type
    column = np.full(n_frames, MISSING[of_type], STORED_TYPE[of_type])
    if not (given := sorted((it for it in given if len(it[0])), key=lambda it: it[2])):
        return column
    places = np.concatenate([it for it, _, _ in given])
    numbers = np.concatenate([as_floats(it) if of_type == "float" else it for _, it, _ in given])
    turns = np.repeat([turn for *_, turn in given], [len(it) for it, _, _ in given])
    np.maximum.at(last := np.full(n_frames, -1), places, np.arange(len(places)))
    winners = last[places]
    column[places] = numbers[winners]
    column[places[(turns == turns[winners]) & (numbers != numbers[winners])]] = MISSING[of_type]
    return column
