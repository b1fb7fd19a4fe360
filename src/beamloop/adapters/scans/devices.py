"""Bluesky devices over the Python client. They follow Bluesky's protocols, and need none of its classes.

Moves go through beamloop's own steering, so they are logged, checked against the limits and open epochs.
One reading is one result: its rates, counts and verdicts all belong to the same epoch and version.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from typing import Any

from beamloop.adapters.scans.moves import Moves
from beamloop.api.client import Client
from beamloop.api.documents import Instrument
from beamloop.api.wording import intervals
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.results import Result

NO_EPOCH = -1

Reading = dict[str, dict[str, Any]]


class Status:
    def __init__(self, future: Future[None]) -> None:
        self._future = future

    def __repr__(self) -> str:
        """Bluesky shows this when a plan fails."""
        return f"Status({self.exception() or 'done' if self.done else 'under way'})"

    @property
    def done(self) -> bool:
        return self._future.done()

    @property
    def success(self) -> bool:
        return self.done and self._future.exception() is None

    def add_callback(self, callback: Callable[["Status"], None]) -> None:
        self._future.add_done_callback(lambda _: callback(self))

    def exception(self, timeout: float | None = 0.0) -> BaseException | None:
        return self._future.exception(timeout)


class Verdicts:
    """A detector. A trigger counts for `least_s`, and then until `metric` has a verdict, but for `most_s` at most.

    The verdict is against the epoch `against`, or by default the previous steady one. With `NO_EPOCH` it is not waited
    for. `knobs` holds a motor for each knob.
    """

    parent = None

    def __init__(
        self,
        client: Client,
        name: str = "beamloop",
        *,
        metric: str = "yield",
        least_s: float = 1.0,
        most_s: float = 10.0,
    ) -> None:
        self.client, self.name, self.metric, self.least_s, self.most_s = client, name, metric, least_s, most_s
        self.against: int | None = None
        self.result: Result | None = None  # Of the last trigger.
        self.hints = {"fields": [f"{name}_{metric}", f"{name}_{metric}_verdict"]}
        # One thread, since a second move would be rejected while the first is under way.
        self._worker = ThreadPoolExecutor(1, name)
        self.moves = Moves(client)
        knobs: Instrument = client.get("instrument", Instrument)
        self.knobs = {knob: Knob(self, knob, limits) for knob, limits in knobs.knobs.items() if limits}

    def begin(self, work: Callable[[], None]) -> Status:
        return Status(self._worker.submit(work))

    def trigger(self) -> Status:
        return self.begin(self._measure)

    def read(self) -> Reading:
        return _reading(self._values(self.result or self.client.current()))

    def describe(self) -> Reading:
        return _description(self._values(self.result or self.client.current()))

    def _measure(self) -> None:
        self.result, deadline_s = None, time.monotonic() + self.most_s
        with closing(self.client.watch(self.most_s)) as results:
            start = next((it for it in results if it.kind == "steady" and not it.edge.stale), None)
        if start is None:
            raise Unreachable(f"No fresh frames came at a steady setting within {self.most_s:g} s.")
        time.sleep(self.least_s)
        nothing_to_judge = self.against in (NO_EPOCH, start.epoch) or start.verdict.against is None
        result = self.client.wait_for_verdict(
            start.epoch,
            metric=self.metric,
            against=None if nothing_to_judge else self.against,
            timeout_s=0 if nothing_to_judge else deadline_s - time.monotonic(),
        )
        if nothing_to_judge and result.edge.stale:  # A stale moment costs time, and not the scan.
            with closing(self.client.follow(start.epoch, max(deadline_s - time.monotonic(), 0))) as results:
                result = next((it for it in results if it.state != "open" or not it.edge.stale), result)
        if result.state != "open":
            raise Refused(
                f"Something else changed the setting while epoch {result.epoch} was being measured."
            )
        if result.edge.stale:
            raise Unreachable(f"The result of epoch {result.epoch} went stale while it was being measured.")
        self.result = result

    def _values(self, result: Result) -> dict[str, float | str]:
        edge, remote, verdict = result.edge, result.remote, result.verdict
        values: dict[str, float | str] = {
            "epoch": result.epoch,
            "against": NO_EPOCH if verdict.against is None else verdict.against,
            "captured": edge.coverage.captured,
            "included": edge.coverage.included,
            "indexed": remote.indexed,
            "age_s": float(edge.age_s),
        }
        for metric, interval in intervals(result).items():
            for suffix, end in (("", "value"), ("_low", "low"), ("_high", "high")):
                values[metric + suffix] = float(interval[end]) if interval else math.nan
            values[f"{metric}_verdict"] = verdict[metric]
        return {f"{self.name}_{key}": value for key, value in values.items()}


class Knob:
    """A motor. Its move is done once the new setting's epoch has begun, and fails if it is rejected."""

    parent = None

    def __init__(self, verdicts: Verdicts, name: str, limits: tuple[float, float]) -> None:
        self.name, self.limits = name, limits
        self.hints = {"fields": [name]}
        self._verdicts = verdicts

    @property
    def position(self) -> float:
        return float(self._verdicts.client.current().setting[self.name])

    def check_value(self, value: float) -> None:
        if not self.limits[0] <= value <= self.limits[1]:
            raise InputError(f"{self.name} = {value:g} is outside {self.limits[0]:g} to {self.limits[1]:g}.")

    def set(self, value: float) -> Status:
        moves = self._verdicts.moves
        return self._verdicts.begin(partial(moves.carry_out, moves.add(self.name, value)))

    def stop(self, success: bool = True) -> None:
        """Bluesky calls this at the end of every plan, and to pause it.

        It halts a move of this device's own, and those that wait behind it. They fail unless `success` is true.
        """
        self._verdicts.moves.stop(self.name, excused=success)

    def read(self) -> Reading:
        return _reading({self.name: self.position})

    def describe(self) -> Reading:
        return _description({self.name: 0.0})


def _reading(values: dict[str, float | str]) -> Reading:
    return {key: {"value": value, "timestamp": time.time()} for key, value in values.items()}


def _description(values: dict[str, float | str]) -> Reading:
    kinds = {int: "integer", float: "number", str: "string"}
    return {
        key: {"source": f"beamloop:{key}", "dtype": kinds[type(it)], "shape": []}
        for key, it in values.items()
    }
