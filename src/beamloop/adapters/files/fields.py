"""Finds the fields of an HDF5 file that say what its pixels mean."""

import re
from collections.abc import Collection, Iterator
from typing import Any

from beamloop.adapters.files import nexus
from beamloop.adapters.files.written import linked_file
from beamloop.errors import InputError


class Fields:
    """The datasets of some groups, less those whose names the user wants ignored.

    `absent` gathers the files that a field which was looked for links to, but which are not there.
    """

    def __init__(self, groups: list[Any], ignored: Collection[str]) -> None:
        self.absent: list[str] = []
        self._groups, self._ignored = list(dict.fromkeys(filter(nexus.is_group, groups))), ignored

    def all(self, pattern: str) -> Iterator[Any]:
        """The datasets whose whole name matches this regular expression. Empty ones are left out."""
        for group in self._groups:
            for name in filter(re.compile(pattern).fullmatch, group):
                if name in self._ignored:
                    continue
                if (dataset := group.get(name)) is None:
                    if (file := linked_file(group, name)) and file not in self.absent:
                        self.absent.append(file)
                elif not nexus.is_group(dataset) and dataset.size:
                    yield dataset

    def first(self, *patterns: str) -> Any:
        """The dataset that matches the earliest pattern, or None."""
        return next((dataset for pattern in patterns for dataset in self.all(pattern)), None)

    def highest(self, pattern: str) -> list[float]:
        """The highest number in each matching dataset."""
        return [float(nexus.numbers(dataset).max()) for dataset in self.all(pattern)]


def detector_groups(detector: Any, channel: str | None) -> list[Any]:
    """An NXdetector and its subgroups, less those that describe one module or another threshold."""
    if detector is None:
        return []
    return [detector] + [
        member
        for name, member in detector.items()
        if nexus.is_group(member)
        and (not name.endswith("_channel") or name == f"{channel}_channel")
        and "fast_pixel_direction" not in member
    ]


def refusal(dataset: Any, problem: str, remedy: str) -> InputError:
    """The error for a field that changes the photons or the mask, and cannot be applied."""
    name = dataset.name.rpartition("/")[2]
    return InputError(
        f"{dataset.name} in {dataset.file.filename} {problem}. {remedy}, or add --ignore-field {name} to do without it."
    )
