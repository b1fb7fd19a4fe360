"""The record of a drill, and the views of it that several checks need."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from operator import itemgetter
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.sim.record import Screen, read_lines

Json = dict[str, Any]
Keys = npt.NDArray[np.int64]


def identity(run: Any, frame: Any) -> Keys:
    """One sortable number for (run, frame)."""
    return np.asarray(np.asarray(run, np.int64) << 44 | np.asarray(frame, np.int64))


@dataclass
class Record:
    truth: Table
    saved: Table
    results: list[Json]
    commands: list[Json]
    actuations: list[Json]
    faults: list[Json]
    final: list[Json]
    history: list[Json] = field(
        default_factory=list
    )  # Results of any epoch, beyond those that viewers followed.
    ends_seen: bool = False  # The counter said `ended` of every run before it listed the next.
    leaps: list[tuple[int, int, int]] = field(default_factory=list)  # Run, first and end of numbers left out.
    # From when until when the counter's highest reading was ahead of the detector, and by how many frames at most.
    gains: list[tuple[float, float, int]] = field(default_factory=list)
    cell_withheld: bool = False  # The cluster was started without a cell.
    tunes: list[Json] = field(default_factory=list)
    moves: list[Json] = field(default_factory=list)  # Also those by hand.
    tune_commands: list[Json] = field(default_factory=list)  # The cluster's `Decision` on each.
    screens: list[Screen] = field(default_factory=list)  # In order of time.

    def __post_init__(self) -> None:
        keys = identity(self.truth["run"], self.truth["frame"])
        order = np.argsort(keys, kind="stable")
        self.truth, self.keys = self.truth.take(order), keys[order]
        # A search in a column of a table would copy all of that column, every time.
        self.times = np.ascontiguousarray(self.truth["t"])
        self.results = sorted(self.results, key=lambda line: line["t"])
        self.final = sorted(self.final, key=lambda result: result["epoch"])

    @classmethod
    def read(cls, folder: Path) -> Self:
        def lines(name: str) -> list[Json]:
            return msgspec.json.Decoder(Json).decode_lines((folder / f"{name}.jsonl").read_bytes())

        return cls(
            np.load(folder / "truth.npy"),
            np.load(folder / "saved.npy"),
            lines("results"),
            lines("commands"),
            lines("actuations"),
            lines("faults"),
            msgspec.json.decode((folder / "final.json").read_bytes()),
            lines("history") if (folder / "history.jsonl").exists() else [],
            tunes=lines("tunes") if (folder / "tunes.jsonl").exists() else [],
            tune_commands=lines("tune_commands") if (folder / "tune_commands.jsonl").exists() else [],
            moves=lines("moves") if (folder / "moves.jsonl").exists() else [],
            screens=read_lines(folder, "screens", Screen) if (folder / "screens.jsonl").exists() else [],
        )

    @cached_property
    def rows_of_saved(self) -> Keys:
        """The row of `truth` for each row of `saved`, or -1 if there is none."""
        keys = identity(self.saved["run"], self.saved["frame"])
        rows = np.searchsorted(self.keys, keys)
        return np.where(np.append(self.keys, -1)[rows] == keys, rows, -1)

    @cached_property
    def stored(self) -> Table:
        """The row of `saved` for each row of `truth`. Zeros where nothing was saved."""
        places = np.full(len(self.truth) + 1, -1)
        places[self.rows_of_saved] = np.arange(len(self.saved))
        return np.append(self.saved, np.zeros(1, self.saved.dtype)).take(places[:-1])

    @cached_property
    def end_t(self) -> float:
        return float(self.times.max(initial=0.0))

    @cached_property
    def by_viewer(self) -> dict[str, list[Json]]:
        lines = defaultdict(list)
        for line in self.results:
            lines[str(line["viewer"])].append(line)
        return dict(lines)

    @cached_property
    def setting_of(self) -> dict[int, int]:
        """The setting that most frames of each steady epoch had."""
        found = {}
        for result in self.final:
            settings, counts = np.unique(self.truth["setting"][self.span(result)], return_counts=True)
            if result["kind"] == "steady" and len(settings):
                found[result["epoch"]] = int(settings[counts.argmax()])
        return found

    def span(self, result: Json) -> slice:
        """The rows of `truth` that lie in this result's epoch."""
        end = (1 << 44) - 1 if result["end_frame"] is None else result["end_frame"]
        return slice(
            *np.searchsorted(self.keys, identity(result["run"], [result["first_frame"], end])).tolist()
        )

    def skipped(self, result: Json) -> int:
        """How many of this epoch's frame numbers the counter leapt over."""
        end = math.inf if result["end_frame"] is None else result["end_frame"]
        spans = (
            (max(low, result["first_frame"]), min(high, end))
            for run, low, high in self.leaps
            if run == result["run"]
        )
        return int(sum(max(0, high - low) for low, high in spans))

    def results_during(self, from_t: float, to_t: float) -> list[Json]:
        time_of = itemgetter("t")
        return self.results[
            bisect_left(self.results, from_t, key=time_of) : bisect_right(self.results, to_t, key=time_of)
        ]

    def current(self, viewer: str) -> list[Json]:
        """The viewer's lines about the newest epoch that it knew of."""
        newest, lines = -1, []
        for line in self.by_viewer[viewer]:
            if line["result"]["epoch"] >= newest:
                newest = line["result"]["epoch"]
                lines.append(line)
        return lines

    def faulty(self, from_t: float, to_t: float) -> bool:
        """Whether any fault was in force during this time."""
        return any(
            fault["t"] <= to_t and (fault["until_t"] is None or from_t <= fault["until_t"])
            for fault in self.faults
        )
