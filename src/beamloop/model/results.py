"""What viewers see of one epoch. A result is a whole snapshot, so a lost or repeated one does no harm."""

from typing import Literal

import msgspec

Call = Literal["better", "worse", "same", "undecided"]

STALE_AFTER_S = 1.0


class Interval(msgspec.Struct, frozen=True):
    value: float
    low: float
    high: float


class Coverage(msgspec.Struct, frozen=True):
    included: int
    captured: int
    fraction: float | None  # Set once `captured` is final.


class EdgeResult(msgspec.Struct, frozen=True):
    coverage: Coverage
    missing: int
    age_s: float
    stale: bool
    hits: int
    hit_rate: Interval | None


class RemoteResult(msgspec.Struct, frozen=True):
    coverage: Coverage
    hits_refined: int
    hits_pending: int
    hits_shed: int
    indexed: int
    index_rate: Interval | None
    yield_: Interval | None = msgspec.field(name="yield")
    resolution_a: Interval | None


class Verdict(msgspec.Struct, frozen=True):
    against: int | None = None
    hit_rate: Call = "undecided"
    index_rate: Call = "undecided"
    yield_: Call = msgspec.field(name="yield", default="undecided")
    resolution: Call = "undecided"


class Result(msgspec.Struct, frozen=True):
    version: int  # One counter for all epochs.
    epoch: int
    kind: Literal["steady", "transition"]
    state: Literal["open", "closed", "final"]
    setting: dict[str, float | str]
    run: int
    first_frame: int
    end_frame: int | None
    edge: EdgeResult
    remote: RemoteResult
    verdict: Verdict
    warnings: tuple[str, ...] = ()  # Each is "condition: a sentence", such as "ice: ...".
