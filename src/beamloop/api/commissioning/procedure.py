"""Carries out a `Plan` with ordinary commands, so that Stop or anybody else's move ends it.

A move there and back changes nothing. So whatever the hit rate or the indexing rate does after it, before it is back at
its level, is an upset. After n such moves, the next one's upset is longer than all of theirs with a chance of at most
1 / (n + 1). Only the motion back is seen so, and therefore both directions are made the way back in turn.
journal/commissioning.md has the reasons.
"""

import statistics
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from beamloop.api.commissioning.plan import LONGER_STAYS, STEPS, Plan, Value, Way, shown
from beamloop.api.commissioning.step_lag import LEAST_FACTOR, Stay, late_s
from beamloop.api.commissioning.weak_upsets import mean_upset_s
from beamloop.control.commissioned import Commissioning
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.ledger.queries.slices import Slices
from beamloop.verdicts.commissioning import LOOKED_AT_SHARE, UpsetLength, upset_length_s

if TYPE_CHECKING:
    from beamloop.api.client.client import Client

POLL_S = 0.2
STEADY_WITHIN_S = 5.0  # After whatever has cut it short.
SILENT_S = 30.0  # Without a new slice.
GROWING_SLICES = 3  # The newest may not be counted in full yet.
WEAKEST_SIGHT = 2.0  # Moves that could not have shown an upset by this factor prove nothing.
FIRST_LOOK_MOVES = 15  # That is judged after so many already, to save beam time.
LAG_SLACK_S = 0.15
_LAG_WARNINGS = "readback: The gateway took", "counter: lag: "


class Rates(NamedTuple):
    """One stay's hits among its frames, and its indexed hits among those with an outcome."""

    hits: Stay
    indexing: Stay

    def after(self, slices: int) -> "Rates":
        return Rates(self.hits.after(slices), self.indexing.after(slices))


class Procedure:
    def __init__(self, client: "Client", plan: Plan, progress: Callable[[str], object]) -> None:
        self._client, self._plan, self._progress = client, plan, progress
        self._decisions = client.count_decisions()  # So that a Stop between two moves holds against the next.
        self._epoch = client.current().epoch
        self._slice_s = self._slices(0).slice_s
        self._may_be_away = False
        self._stays: dict[Way, list[Rates]] = {}  # After idle moves.
        self._least_seen: dict[Value, list[float]] = {}  # For each of those, by the place of its stay.
        self._indexing_seen: list[float] = []  # For each idle move, the least upset that would have shown.
        self._lag_warnings: dict[str, str] = {}  # The newest of each kind.

    def run(self) -> Commissioning:
        """Raises `Refused` or `Unreachable` if it is cut short. The knob goes back, however it ends.

        But it never moves after a Stop, nor from where somebody else or a fault has left it.
        """
        plan = self._plan
        try:
            steps = self._make_steps()
            upsets = self._make_idle_moves()
            if self._may_be_away:
                self._move(plan.home)
                self._find_epoch()
        except BaseException as error:
            if self._may_be_away:
                with suppress(BeamloopError):
                    self._go_back(was_refused=isinstance(error, Refused))
            if self._may_be_away and isinstance(error, Refused | Unreachable):
                error.args = (f"{error} {plan.knob} has not been taken back to {shown(plan.home)}.",)
            raise
        return self._outcome(late_s([step.hits for step in steps], self._slice_s), upsets)

    def _go_back(self, *, was_refused: bool) -> None:
        plan = self._plan
        if not was_refused:
            self._client.wait_for_move(self._client.retry())  # The last move may be under way.
            self._move(plan.home)
            return
        deadline_s = time.monotonic() + STEADY_WITHIN_S
        while (now := self._client.current()).kind != "steady" and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
        if now.kind == "steady" and (position := now.setting.get(plan.knob)) is not None:
            self._may_be_away = not plan.is_at(position, plan.home)
            if any(plan.is_at(position, value) for value in plan.away):
                self._move(plan.home, now.epoch)

    def _make_steps(self) -> list[Rates]:
        plan = self._plan
        self._progress("Watching the jet.")
        stays = [self._watch(2 * plan.stay_s, first=self._slices(0).total)]
        for step in range(STEPS):
            self._progress(f"Step {step + 1} of {STEPS}, to time the lags.")
            self._move(plan.home if step % 2 else plan.away[0])
            self._find_epoch()
            stays.append(self._watch(2 * plan.stay_s))
        return stays

    def _make_idle_moves(self) -> list[UpsetLength]:
        """It ends early at an upset whose end it has not seen, or if the jet is too unsteady to show one."""
        plan, upsets = self._plan, list[UpsetLength]()
        place, before = plan.home, self._watch_level()
        for number, way in enumerate(plan.draw_ways(), 1):
            longest_s = max((upset.seconds for upset in upsets), default=0.0)
            self._progress(f"Move {number} of {plan.moves}. The longest upset so far took {longest_s:.1f} s.")
            if way.rest != place:
                self._move(place := way.rest)
                self._find_epoch()
                before = self._watch_level()
            began_s = time.monotonic()
            self._move(way.via)
            self._move(way.rest)
            gap_s = time.monotonic() - began_s
            self._find_epoch()
            for factor in LONGER_STAYS:
                after = self._watch(factor * plan.stay_s)
                upset, of_indexing = (
                    upset_length_s(old, new, self._slice_s, gap_s)
                    for old, new in zip(before, after, strict=True)
                )
                if of_indexing.least_seen < np.inf:  # Otherwise no hit has been indexed.
                    upset = upset._replace(seconds=max(upset.seconds, of_indexing.seconds))
                # One that fills most of the time that was looked at may have gone on beyond it.
                if has_ended := upset.seconds <= LOOKED_AT_SHARE**2 * factor * plan.stay_s:
                    break
            upsets.append(upset if has_ended else upset._replace(seconds=np.inf))
            self._stays.setdefault(way, []).append(after)
            (seen := self._least_seen.setdefault(place, [])).append(upset.least_seen)
            self._indexing_seen.append(of_indexing.least_seen)
            if not has_ended or (len(seen) == FIRST_LOOK_MOVES and self._sight > WEAKEST_SIGHT):
                break
            # An upset that was too weak to be found must not pass for the jet's own noise.
            before = after.after(round(max(upset.seconds, plan.stay_s / 4) / self._slice_s))
        return upsets

    @property
    def _sight(self) -> float:
        """The smallest factor by which one move's upset would usually have been found, at the place that hides most."""
        return max(map(statistics.median, self._least_seen.values()))

    def _watch_level(self) -> Rates:
        """The end of the longest stay. If the level were taken within an upset, every like upset would pass for it."""
        seconds = LONGER_STAYS[-1] * self._plan.stay_s
        return self._watch(seconds).after(round((seconds - 1.5 * self._plan.stay_s) / self._slice_s))

    def _move(self, value: Value, epoch: int | None = None) -> None:
        self._may_be_away = True
        reply = self._client.prepare_move({self._plan.knob: value}, epoch, self._decisions)()
        self._client.wait_for_move(reply)
        self._may_be_away = value != self._plan.home

    def _find_epoch(self) -> None:
        """The steady one that follows the last move."""
        with closing(self._client.follow(timeout_s=SILENT_S)) as results:
            if (result := next(results, None)) is None:
                raise Unreachable(
                    f"No result has shown the move within {SILENT_S:g} s. See `beamloop status`."
                )
        self._epoch = result.epoch

    def _slices(self, first: int) -> Slices:
        return self._client.get(f"epochs/{self._epoch}/slices?first={first}", Slices)

    def _watch(self, seconds: float, first: int = 0) -> Rates:
        wanted, had, deadline_s = round(seconds / self._slice_s), -1, time.monotonic() + SILENT_S
        while time.monotonic() < deadline_s:
            with suppress(Unreachable):
                slices = self._slices(first)
                if len(slices.hits) >= wanted + GROWING_SLICES:
                    self._note_warnings()
                    columns = slices.hits, slices.frames, slices.indexed, slices.answered
                    counts = [np.array(column[:wanted] or [0] * wanted) for column in columns]
                    return Rates(Stay(*counts[:2]), Stay(*counts[2:]))
                if slices.closed:
                    raise Refused(
                        f"Epoch {self._epoch} has ended early, so nothing was measured. Commissioning needs one "
                        "series of the detector throughout, with a frame counter and motors that answer on time, and "
                        "nobody else may steer meanwhile. `beamloop log` may say what happened."
                    )
                if slices.total > had:
                    had, deadline_s = slices.total, time.monotonic() + SILENT_S
            time.sleep(POLL_S)
        raise Unreachable(f"No frames have been counted for {SILENT_S:g} s. See `beamloop status`.")

    def _note_warnings(self) -> None:
        warnings = self._client.epoch(self._epoch).warnings
        self._lag_warnings |= {
            start: warning for start in _LAG_WARNINGS for warning in warnings if warning.startswith(start)
        }

    def _outcome(self, lateness_s: float | None, upsets: list[UpsetLength]) -> Commissioning:
        plan, by_side, sight = self._plan, list(self._stays.values()), self._sight
        groups = [*by_side, [stay for stays in by_side for stay in stays]]
        mean_s = max(
            mean_upset_s([stay[rate] for stay in stays], self._slice_s)
            for stays in groups
            for rate in range(2)
        )
        longest_s = max(mean_s, *(upset.seconds for upset in upsets))
        holds = longest_s < np.inf and sight <= WEAKEST_SIGHT
        lag_s = None if lateness_s is None else plan.lag_s + lateness_s
        report = [
            *_on_upsets(plan, len(upsets), longest_s, sight, statistics.median(self._indexing_seen)),
            _on_lag(plan, lateness_s),
        ]
        report += self._lag_warnings.values() or [
            "Neither the readback nor the counter was seen to lag more than is declared. That check cannot see a "
            "motor record's readback, nor a counter that lags by less than a frame takes to be saved."
        ]
        upset_s = longest_s if holds else None
        return Commissioning(plan.knob, upset_s, len(upsets), plan.lag_s, lag_s, tuple(report), self._epoch)


def _on_upsets(plan: Plan, moves: int, longest_s: float, sight: float, indexing_sight: float) -> list[str]:
    cautious = f"Verdicts on {plan.knob} keep the cautious wait."
    if sight > WEAKEST_SIGHT:
        return [
            f"The jet is too unsteady, or has too few hits, to show a twofold upset. {cautious} "
            "Try again with more hits, on a calmer jet, or with a `--to` that keeps the jet in the beam."
        ]
    if longest_s == np.inf:
        return [
            f"After move {moves}, the hit or indexing rate did not come back to its level within a stay of "
            f"{LONGER_STAYS[-1] * plan.stay_s:g} s. The jet may have changed by itself, the knob may have backlash, "
            f"or its upsets may be that long. {cautious} Try again with longer stays."
        ]
    unseen = "resolution" if indexing_sight <= WEAKEST_SIGHT else "indexing, as too few hits were indexed"
    found = f"The longest upset in {moves} moves took {longest_s:.1f} s."
    return [
        found if longest_s else f"None of {moves} moves upset the jet.",
        f"Verdicts on {plan.knob} now wait for {longest_s:.1f} s, unless it has an `upset_s` or a kind that says "
        f"otherwise. A like move upsets the jet for longer with a chance of at most 1 in {moves + 1}, which "
        "counts within their 5%.",
        f"It could not see a rare upset by less than a factor of {sight:.2f}, one of only the {unseen}, "
        f"one that follows every move for over {LONGER_STAYS[-1] * plan.stay_s:g} s, or "
        f"those of moves beyond {' and '.join(map(shown, plan.away))}. Measure again after a change of nozzle, "
        "flow or medium.",
    ]


def _on_lag(plan: Plan, lateness_s: float | None) -> str:
    if lateness_s is None:
        return (
            f"It could not see the sample's lag: the steps to {shown(plan.away[0])} did not each change the hit "
            f"rate by a factor of {LEAST_FACTOR:g} within {plan.stay_s:g} s. Go further, or stay longer."
        )
    if lateness_s <= LAG_SLACK_S:
        return f"Each step had reached the beam when its epoch began, so `lag_s = {plan.lag_s:g}` is long enough."
    return (
        f"Steps reached the beam {lateness_s:.1f} s after their epochs began, so frames of the old setting count "
        f"under the new one. Give {plan.knob} `lag_s = {plan.lag_s + lateness_s:.1f}` or more, and measure again."
    )
