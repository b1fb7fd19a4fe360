"""Bluesky devices over the Python client. They follow Bluesky's protocols, and need none of its classes.

Moves go through beamloop's own steering, so they are logged, checked against the limits and open epochs.
One reading is one result: its rates, counts and verdicts all belong to the same epoch and version.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from typing import Any, NamedTuple

from beamloop.adapters.scans.aborts import AbortWatch
from beamloop.adapters.scans.moves import Moves
from beamloop.api.client.client import Client
from beamloop.api.documents import Instrument
from beamloop.api.wording.wording import intervals, yield_is_stale
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.commands import Command
from beamloop.model.results import Interval, Result

NO_EPOCH = -1
MOST_S = 10.0
FRESH_WITHIN_S = 10.0  # A stall that falls on the end of a trigger may last so long.
MOST_STALLS = 3  # After each, a trigger measures again.
LOOK_AGAIN_S = 0.05
POSITION_WITHIN_S = 30.0
RELATIVE_WITHIN_S = (
    1.0  # Bluesky makes a relative move by reading the position, and setting a target at once.
)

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
    """A detector. A trigger counts for `least_s`, and then until `metric` has a verdict. It ends by `most_s`.

    By default that is `MOST_S` after the verdict's `wait_s`, for which the move may upset the jet. If the result is
    stale just then, it waits up to `FRESH_WITHIN_S` more.
    The verdict is against the epoch `against`, or by default the setting from before the knobs' last step. With
    `NO_EPOCH` it is not waited for, but the upset is. `knobs` holds a motor for each knob.
    """

    parent = None

    def __init__(
        self,
        client: Client,
        name: str = "beamloop",
        *,
        metric: str = "yield",
        least_s: float = 1.0,
        most_s: float | None = None,
    ) -> None:
        self.client, self.name, self.metric, self.least_s, self.most_s = client, name, metric, least_s, most_s
        self.against: int | None = None
        self.result: Result | None = None  # Of the last trigger.
        self.hints = {"fields": [f"{name}_{metric}", f"{name}_{metric}_verdict"]}
        # One thread, since a second move would be rejected while the first is under way.
        self._worker = ThreadPoolExecutor(1, name)
        self._newest: Status | None = None
        knobs: Instrument = client.get("instrument", Instrument)
        self._rate_hz = knobs.rate_hz
        self.moves = Moves(client)
        self.aborts = AbortWatch(self.moves)
        self.knobs = {knob: Knob(self, knob, limits) for knob, limits in knobs.knobs.items() if limits}

    def begin(self, work: Callable[[], None]) -> Status:
        self._newest = status = Status(self._worker.submit(work))
        return status

    @property
    def is_busy(self) -> bool:
        """Whether work that begins now has to wait for its turn."""
        return self._newest is not None and not self._newest.done

    def trigger(self) -> Status:
        return self.begin(self._measure)

    def read(self) -> Reading:
        return _reading(self._values(self.result or self.client.current()))

    def describe(self) -> Reading:
        return _description(self._values(self.result or self.client.current()))

    def metric_of(self, result: Result) -> str:
        """Without a cell there is no yield, and verdicts are on hit rate."""
        return "hit_rate" if self.metric == "yield" and not result.indexing.has_cell else self.metric

    def _longest_s(self, wait_s: float = 0.0) -> float:
        return MOST_S + wait_s if self.most_s is None else self.most_s

    def _measure(self) -> None:
        self.result, began_s = None, time.monotonic()
        first, counted_s = self._await_frames()
        against = self.moves.start_of_step(first.epoch) if self.against is None else self.against
        result = self._await_verdict(first, against, began_s, counted_s)
        if against is None:
            against = NO_EPOCH if first.verdict.against is None else first.verdict.against
        for _ in range(MOST_STALLS):
            if result.state == "open" or not (again := self._after_a_stall(first)):
                break
            result = self._await_verdict(again, against, time.monotonic(), 0.0)
        if result.state != "open":
            raise Refused(
                f"Something else changed the setting, or the series ended, while epoch {result.epoch} was measured."
            )
        if self._is_stale(result):
            what = "result" if result.edge.stale else "yield"
            raise Unreachable(f"The {what} of epoch {result.epoch} went stale while it was being measured.")
        self.result = result

    def _after_a_stall(self, first: Result) -> Result | None:
        """The new epoch, if it has begun only because the knobs could not be read for a moment."""
        with suppress(Unreachable):
            again, _ = self._await_frames()
            if (again.cause, again.run, again.setting) == ("hand", first.run, first.setting):
                return again
        return None

    def _await_verdict(self, start: Result, against: int | None, began_s: float, counted_s: float) -> Result:
        wait_s = start.verdict.wait_s

        def left_s(more_s: float = 0.0) -> float:
            return max(began_s + self._longest_s(wait_s) + more_s - time.monotonic(), 0)

        time.sleep(min(max(self.least_s - counted_s, 0), left_s()))
        rival = start.verdict.against if against is None else against
        nothing_to_judge = rival in (None, NO_EPOCH, start.epoch)
        while True:  # A stale moment costs time, and not the scan.
            result = self.client.wait_for_verdict(
                start.epoch,
                metric=self.metric,
                against=None if nothing_to_judge else against,
                timeout_s=0 if nothing_to_judge else left_s(),
            )
            has_more_time, wait_s = result.verdict.wait_s > wait_s, result.verdict.wait_s
            is_awaited = has_more_time or self._is_stale(result) or self._is_being_indexed(result)
            is_awaited |= nothing_to_judge and self._may_be_upset(result)
            if result.state != "open" or not is_awaited or not left_s(FRESH_WITHIN_S * result.edge.stale):
                return result
            time.sleep(LOOK_AGAIN_S)

    def _await_frames(self) -> tuple[Result, float]:
        """A steady result with frames from after this call, and for how long its epoch has been watched.

        An earlier one may be from before the move of a motor that Bluesky drives itself.
        """
        began_s = time.monotonic()
        first_seen_s: dict[int, float] = {}
        patience_s = max(self._longest_s(), FRESH_WITHIN_S)
        with closing(self.client.watch(patience_s)) as results:
            for result in results:
                waited_s = time.monotonic() - began_s
                seen_s = first_seen_s.setdefault(result.epoch, waited_s)
                is_live = (result.kind, result.state) == ("steady", "open") and not result.edge.stale
                if is_live and result.edge.age_s <= waited_s:
                    return result, waited_s - seen_s
        raise Unreachable(f"No fresh frames came at a steady setting within {patience_s:g} s.")

    def _may_be_upset(self, result: Result) -> bool:
        """Whether it has yet to count for `least_s` after its move's wait."""
        counted_s = result.edge.coverage.captured / (result.rate_hz or self._rate_hz)
        return bool(result.verdict.wait_s) and counted_s < result.verdict.wait_s + self.least_s

    def _is_stale(self, result: Result) -> bool:
        return result.edge.stale or (self.metric_of(result) != "hit_rate" and yield_is_stale(result))

    def _is_being_indexed(self, result: Result) -> bool:
        has_hits = result.indexing.has_cell and result.edge.hits > 0
        return has_hits and intervals(result)["index_rate"] is None and self.metric != "hit_rate"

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
        for metric, interval in _fresh_intervals(result).items():
            for suffix, end in (("", "value"), ("_low", "low"), ("_high", "high")):
                values[metric + suffix] = float(interval[end]) if interval else math.nan
            values[f"{metric}_verdict"] = verdict[metric]
        return {f"{self.name}_{key}": value for key, value in values.items()}


class _Look(NamedTuple):
    """At a knob's position."""

    setting: float | str | None
    at_s: float
    last_command: Command | None


class Knob:
    """A motor. Its move is done once the new setting's epoch has begun, and fails if it is rejected."""

    parent = None

    def __init__(self, verdicts: Verdicts, name: str, limits: tuple[float, float]) -> None:
        self.name, self.limits = name, limits
        self.hints = {"fields": [name]}
        self._verdicts = verdicts
        self._look: _Look | None = None

    @property
    def position(self) -> float:
        """A move that follows at once fails if this turns out to be outdated."""
        is_moving = self._verdicts.moves.is_moving(self.name)
        position, result = self._locate()
        look = _Look(result.setting.get(self.name), time.monotonic(), self._verdicts.client.last_command)
        self._look = None if is_moving else look
        return position

    def check_value(self, value: float) -> None:
        if not self.limits[0] <= value <= self.limits[1]:
            raise InputError(f"{self.name} = {value:g} is outside {self.limits[0]:g} to {self.limits[1]:g}.")

    def set(self, value: float) -> Status:
        moves = self._verdicts.moves
        self._verdicts.aborts.note_move(self.name)
        look, self._look, basis = self._look, None, None
        if look and time.monotonic() < look.at_s + RELATIVE_WITHIN_S:
            basis = look.setting if look.last_command is self._verdicts.client.last_command else None
        move = moves.add(self.name, value, basis)
        if self._verdicts.is_busy:
            move.decisions = self._verdicts.client.count_decisions()
        return self._verdicts.begin(partial(moves.carry_out, move))

    def stop(self, success: bool = True) -> None:
        """Bluesky calls this at the end of every plan, and to pause it.

        It halts a move of this device's own, and those that wait behind it. They fail unless `success` is true
        and their own knob is stopped too.
        """
        self._verdicts.moves.stop(self.name, excused=success)

    def read(self) -> Reading:
        return _reading({self.name: self._locate()[0]})

    def describe(self) -> Reading:
        return _description({self.name: 0.0})

    def _locate(self) -> tuple[float, Result]:
        """By a result that an API has just given. A transition's setting has the targets."""
        self._verdicts.moves.wait_for_stop()
        deadline_s = time.monotonic() + POSITION_WITHIN_S
        while time.monotonic() < deadline_s:
            with suppress(Unreachable):
                result: Result = self._verdicts.client.get("epochs/current", Result)
                positions = result.setting if result.kind == "steady" else result.readback
                if self.name in positions:
                    return float(positions[self.name]), result
            time.sleep(LOOK_AGAIN_S)
        raise Unreachable(
            f"The position of {self.name} was not found out within {POSITION_WITHIN_S:g} s. See `beamloop status`."
        )


def _fresh_intervals(result: Result) -> dict[str, Interval | None]:
    stale = yield_is_stale(result)
    return {name: None if stale and name != "hit_rate" else it for name, it in intervals(result).items()}


def _reading(values: dict[str, float | str]) -> Reading:
    return {key: {"value": value, "timestamp": time.time()} for key, value in values.items()}


def _description(values: dict[str, float | str]) -> Reading:
    kinds = {int: "integer", float: "number", str: "string"}
    return {
        key: {"source": f"beamloop:{key}", "dtype": kinds[type(it)], "shape": []}
        for key, it in values.items()
    }
