"""Tells which ids are of one arming of the detector, when several counters share its stream. Pure."""

from collections.abc import Collection, Mapping
from typing import Protocol

_START = "/start:"


class Named(Protocol):
    """As in `instrument.Series`."""

    @property
    def id(self) -> str: ...

    @property
    def rearmed(self) -> bool: ...


def is_of_a_stream(series: str) -> bool:
    """Whether the counter that gave this id learns of a later series only when that arrives."""
    return _START in series


def series_id(name: str, start: int) -> str:
    """For counters that share a stream. `start` tells armings of one name apart, and is 0 if another counter got it."""
    return f"{name}{_START}{start:x}"


def twin_of(series: Named, known: Collection[str]) -> str | None:
    """The newest of the `known` ids that another counter has given to the same arming."""
    name, marked, start = series.id.rpartition(_START)
    namesakes = [it for it in known if marked and it.startswith(name + _START)]
    if series.rearmed or not namesakes:
        return None
    return namesakes[-1] if start == "0" or namesakes == [series_id(name, 0)] else None


def is_among(series: Named, known: Collection[str]) -> bool:
    """Whether one of the `known` ids is of the same arming."""
    return series.id in known or twin_of(series, known) is not None


def chosen_run(series: Named, runs: Mapping[str, int]) -> int:
    """The run that this arming has in `runs`, under any id. 0 if it has none."""
    return runs.get(series.id) or runs.get(twin_of(series, runs) or "", 0)
