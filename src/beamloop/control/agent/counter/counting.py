"""Turns the readings of the frame counter into runs and counts. Pure.

- While a series lasts, a steady epoch takes no frame beyond the newest saved one, since the counter may read too high.
- A new series, late frames and a leap of the counter each end the steady epoch at the watermark.
- A reading that leaves out the current series confirms no frame.
- A leap gets a transition of its own, for which the ledger keeps nothing but the frames that arrive.
- A new series waits while a rest is being confirmed, since the old run's frames could not be given an epoch afterwards.
"""

import math
from itertools import dropwhile
from typing import Literal, Protocol

from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.catalogue import energy_source
from beamloop.control.agent.counter.dating import MAX_ERROR_S, Ended, when_ended
from beamloop.control.agent.counter.even_pace import EvenPace
from beamloop.control.agent.counter.hidden_lag import LAGS, HiddenLag
from beamloop.control.agent.counter.leaps import (
    BEYOND_RANGE,
    FALLEN,
    LEAST_LEAP_FRAMES,
    MAX_FRAME,
    Leaps,
)
from beamloop.control.agent.evidence import CaptureTimes, Counts, Span
from beamloop.control.agent.readback_lag import ReadbackLag
from beamloop.control.agent.state import AgentState
from beamloop.control.agent.timeline import Timeline, continued
from beamloop.control.epoch_pages import EpochList
from beamloop.control.instrument import BEHIND_KEPT_S, MAX_SERIES, Series, Setting
from beamloop.control.series_ids import is_among, twin_of
from beamloop.model.epochs import Epoch

CONFIRMED_WITHIN_S = 0.3  # Of the last reading that held no series back.
TIMED_WITHIN_S = 1.0  # A slower reading could pass for a pause of the detector, so it measures no rate.
LATE_MARGIN_S = 0.25  # A late stream's next frames may be somewhat later still.
CAUGHT_UP_S = 0.06  # Two beats. What the watermark trails by beyond the lags goes to the next transition.
SAVED_WITHIN_S = 1.5  # After the counter's last rise, the watermark waits so long for a saved frame.
NOTHING_SAVED_S = 3.0  # The agent raises an alarm once counted frames have waited so long for a saved one.
LONGEST_WAIT_S = 60.0  # Then they go to a transition. Lanes that come back sooner cost no frame its setting.
NOTHING_SAVED = (
    "The detector has taken frames that results do not show yet, because none is being saved. Unless one is saved "
    "within a minute, they will be listed as missing. Check the lanes."
)
FORGOTTEN = "forgotten/"  # With its run, the id of a series that only saved frames tell of.


class Epochs(Protocol):
    """What counting needs of the `Sequencer`."""

    head: AgentState
    timeline: Timeline
    readback_lag: ReadbackLag

    @property
    def steady(self) -> bool: ...

    @property
    def resting(self) -> bool: ...

    def begin(self, kind: Literal["steady", "transition"], cause: str, setting: Setting) -> None: ...

    def interrupt(self, cause: str) -> None: ...

    def end_outdated_epoch(self, now: float) -> None: ...

    def write(self, now: float) -> None: ...


class Counting:
    """The counter's half of a `Sequencer`. A run's count never falls, and in a doubt follows saved frames."""

    def __init__(self, epochs: Epochs, config: InstrumentConfig, now: float) -> None:
        self.steady_since = now  # Late frames from before this time cannot join the steady epoch.
        self.series_waits_until = now  # For the rest that is being confirmed.
        self._epochs = epochs
        self._head = epochs.head
        self._timeline = timeline = epochs.timeline
        self._config = config
        self._counted_at, self._held_s = now, 0.0
        self.series_ended = self._counted = False
        self._inherited_count_at = now - timeline.count_age_s()
        self._uncounted_s = 0.0  # For so long the counter has answered, but without the run's true count.
        self.times = CaptureTimes(config.counter_lag_s, now)
        self.unsaved_from = timeline.inherited_unsaved_from
        self.leaps = Leaps(config.counter_lag_s)
        self._saved = Counts(config, 0)  # A saved frame proves that all up to it have been taken.
        self._found_at = (
            self._rose_at
        ) = -math.inf  # When the latest of those was found, and the count last rose.
        self._hidden_lag, self._even_pace = HiddenLag(), EvenPace()
        self._waits_since = now  # For a saved frame that bears out the count.
        self._is_live = False  # The current series may still take frames, at the detector's pace.

    @property
    def current_series(self) -> tuple[str, ...]:
        """Its ids, of which each counter may have given it one."""
        return tuple(series for series, run in self._head.runs.items() if run == self._timeline.run)

    @property
    def newest_saved(self) -> int:
        """The highest frame of the current run that is known to be saved, or -1."""
        return self._saved.captured - 1

    @property
    def awaits_saved_frame(self) -> bool:
        """Whether frames have been counted that the steady epoch takes only once one of them is saved."""
        reach = max(self._saved.captured, self._timeline.frame)
        return self._is_live and self._epochs.steady and self._timeline.counts.captured > reach

    @property
    def doubted_from(self) -> tuple[int, int] | None:
        """The run, and the number from which a saved frame is sought to judge the counter by. Else None."""
        count = self._timeline.counts.captured if self.leaps.doubting else self.leaps.ahead_from
        return None if count is None else (self._timeline.run, count)

    @property
    def counter_trouble(self) -> str | None:
        return NOTHING_SAVED if self._stuck_s(self._counted_at) > NOTHING_SAVED_S else self.leaps.trouble

    def bars_moves(self, epochs: EpochList, now: float) -> bool:
        """Whether the counter has fallen back to numbers that have a setting, or may yet."""
        if not self.leaps.has_fallen(now):
            return False
        run, watermark = self._timeline.run, self._timeline.frame
        return not self._epochs.steady or any(
            (watermark if it.end_frame is None else it.end_frame) > max(it.first_frame, self.leaps.reading)
            for it in epochs.backwards_through_run(run)
            if it.kind == "steady"
        )

    def has_caught_up(self, time: float) -> bool:
        """Whether the count and the saved frame that the watermark rests on were both new at this time."""
        is_held = self.awaits_saved_frame and self.newest_saved >= 0
        saved_at = self._saved.passed_at if is_held else math.inf
        return time - min(self._timeline.counts.passed_at, saved_at) <= CAUGHT_UP_S

    def unread_s(self, now: float) -> float:
        return now - self._counted_at

    def on_frame_saved(self, frame: int, now: float) -> None:
        self.leaps.note_saved(frame, now)

    def on_newest_saved(self, frame: int, time_s: float, now: float, saved_ago_s: float = 0.0) -> None:
        """No saved frame of the current run is known to be newer. `time_s` is its timestamp."""
        self._hidden_lag.note_saved(self._timeline.run, frame, now)
        self._saved.add(Span(-math.inf, now - saved_ago_s), frame + 1)
        self._found_at = now
        if (pace := self._even_pace.note_saved(frame, time_s, now)) and self._is_live:
            self._timeline.dating.rate.note_pace(pace)

    def confirmed_before(self, time: float) -> int | None:
        """A steady epoch may take the frames below the answer, if nothing had moved by this time."""
        count = self._timeline.counts.captured_before(time)
        return min(count, self._saved.captured_before(time) or 0) if count and self._is_live else count

    def on_counter(self, listed: tuple[Series, ...], span: Span, held_s: float = 0.0) -> None:
        """The reading has been `held_s` since it arrived, as while a new series gets its run."""
        timeline, self._held_s = self._timeline, held_s
        before = timeline.counts.captured
        is_after_gap = span.received > self._counted_at + TIMED_WITHIN_S
        still_listed = may_grow = False
        if self._head.series_unlisted:
            self._doubt_unlisted_time(listed, span.received)
        for series in listed:
            self._recognise(series, span.received)
            if (series.run or 0) > timeline.run:  # Its frames are saved under that, whatever it was called.
                self._head.runs.pop(series.id, None)
            run = self._head.runs.get(series.id) or series.run or series.reserved_run or timeline.next_run
            if series.id not in self._head.runs and run > timeline.run:
                if is_passed_over(series, listed):
                    continue
                if still_listed and self._series_waits(self.series_ended or may_grow, span.received):
                    return
                self._on_series(series, run, span, still_listed, may_grow)
            if self._head.runs.get(series.id) == timeline.run:
                # The frames of a series that follows are known only to be newer than the last reading.
                last_read = -math.inf if self._head.series_unlisted else self._counted_at
                sent = span.sent if series is listed[-1] else last_read
                if not self._count_unless_doubted(series, listed, Span(sent, span.received)):
                    return
                self._reopen_if_grown(span.received)
                still_listed, self.series_ended, may_grow = True, series.ended, series.may_grow
                if series.ended and not series.remembered:
                    self._head.ended_run = timeline.run
        self._uncounted_s += span.sent - self._counted_at
        if still_listed:  # A count that stands still may be as far behind as it says.
            self._uncounted_s = min(
                self._uncounted_s, self.times.behind_s * (timeline.counts.captured == before)
            )
        self._counted_at, self._counted = span.sent, True
        self.unsaved_from = _oldest_unsaved(listed, self._head.runs)
        if not still_listed:  # So that knobs can be moved before the next arming.
            timeline.counts.add(span, timeline.counts.captured)
        elif not listed[-1].id.startswith(FORGOTTEN):
            self.times.renew(span.sent)
        if timeline.epoch and self._head.series_unlisted == still_listed:
            self._head.series_unlisted = not still_listed
            self._epochs.write(span.received)
        self._reopen_if_grown(span.received)
        self._stop_waiting_for_saves(span.received, is_after_gap=is_after_gap)
        if timeline.open and (rests := timeline.count_age_s() > MAX_ERROR_S) != self._head.counter_rests:
            self._head.counter_rests = rests
            self._epochs.write(span.received)

    def on_late_series(self, series: Series, epochs: EpochList, now: float) -> None:
        """Give a transition to frames that the map has passed. Not during a command, whose epochs clients wait for."""
        if self._head.move or not series.run:
            return
        after = epochs.first_from_run(series.run).at_version(0)
        end_frame = after.first_frame if after.run == series.run else series.captured
        dating, age = self._timeline.dating, series.frame_age
        times = dating.starting_at(series.first_frame, series.captured, age[1]) if age else ()
        late = Epoch(
            0,
            "transition",
            series.run,
            series.first_frame,
            end_frame,
            after.setting,
            after.reduction,
            after.cell,
            "late",
            series.warnings,
            frame_times=times,
            open_ended=after.run != series.run,
            setup=after.setup,
            distance_unknown=True,
            leap=end_frame - series.first_frame > LEAST_LEAP_FRAMES,
            indexing=after.indexing,
            tagging=after.tagging,
            screening=after.screening,
        )
        self._timeline.add_out_of_turn(late)
        self._epochs.write(now)

    def on_forgotten_tail(self, captured: int, age_s: float, now: float) -> None:
        """Give a transition to saved frames beyond the count, which is `age_s` old."""
        timeline, before = self._timeline, self._timeline.epoch
        if before and timeline.open and not self._epochs.steady:
            timeline.begin(before)
        else:
            self._epochs.interrupt("late")
        if age_s < math.inf:
            timeline.backdate(age_s)
        timeline.take_unread(captured, now, is_leap=captured - timeline.frame > LEAST_LEAP_FRAMES)
        self._epochs.write(now)

    def _recognise(self, series: Series, now: float) -> None:
        """It may have a run already: under another counter's id, or as a forgotten series."""
        runs = self._head.runs
        alias = twin_of(series, runs) or f"{FORGOTTEN}{series.run or series.reserved_run}"
        if series.id not in runs and alias in runs:
            self._name_run(series, runs[alias])
            self._epochs.write(now)

    def _doubt_unlisted_time(self, listed: tuple[Series, ...], now: float) -> None:
        """Readings without the current series said nothing of the frames that turn up when it is listed again."""
        for series in listed:
            self._recognise(series, now)
        counts, current = self._timeline.counts, self.current_series
        again = list(dropwhile(lambda it: not is_among(it, current), listed))
        if not again:
            return
        counts.retract()
        has_grown = again[0].captured > counts.captured or any(
            it.captured > it.first_frame for it in again[1:]
        )
        if has_grown and self._epochs.steady and self.times.uncounted_after < self.steady_since:
            self._epochs.interrupt("late")
            self._epochs.write(now)

    def _stop_waiting_for_saves(self, now: float, *, is_after_gap: bool) -> None:
        """Give a transition to counted frames that no saved one will bear out, so that they are listed as missing."""
        if is_after_gap or not self.awaits_saved_frame:
            self._waits_since = now
            return
        quiet_s = now - max(self._waits_since, self._found_at, self._rose_at)
        has_lost_its_tail = self.newest_saved >= 0 and quiet_s > SAVED_WITHIN_S
        if (has_lost_its_tail or self._stuck_s(now) > LONGEST_WAIT_S) and not self._gateway_holds_them():
            self._epochs.interrupt("leap")
            self._epochs.write(now)

    def _gateway_holds_them(self) -> bool:
        """The waiting frames, but for the first few: edge nodes may have saved those just before they fell silent."""
        timeline = self._timeline
        unheard = math.ceil(SAVED_WITHIN_S * timeline.dating.rate.hz)
        end = min(timeline.frame + unheard + 1, timeline.counts.captured)
        return self.unsaved_from is not None and self.unsaved_from < (timeline.run, end)

    def _stuck_s(self, now: float) -> float:
        """For how long the steady epoch has waited in vain for a saved frame."""
        return now - max(self._waits_since, self._found_at) if self.awaits_saved_frame else 0.0

    def _reopen_if_grown(self, now: float) -> None:
        """Frames that turn up after their run's last epoch has closed get a transition."""
        timeline = self._timeline
        if timeline.epoch and not timeline.open and timeline.counts.captured > timeline.frame:
            self._epochs.interrupt("restart")
            self._epochs.write(now)

    def _count_unless_doubted(self, series: Series, listed: tuple[Series, ...], span: Span) -> bool:
        timeline = self._timeline
        unread_s = span.received - (self._counted_at if self._counted else self._inherited_count_at)
        rate_hz = timeline.dating.rate.hz
        ended = when_ended(series, listed, unread_s, rate_hz)
        if self._head.counter_rests and not self._counted:
            ended = Ended(ended.least_s, ended.least_s)
        ended = ended._replace(is_timed=span.received - span.sent <= TIMED_WITHIN_S)
        is_last = series is listed[-1]
        self._is_live = is_last and not (series.ended or series.recorded)
        if is_wild := series.captured > MAX_FRAME:
            series = replace(series, captured=timeline.counts.captured, warnings=(BEYOND_RANGE,))
        unread_s += self._uncounted_s + series.late_s * (series.late_below > timeline.counts.captured)
        if not self._counted:
            unread_s += (
                MAX_ERROR_S  # A predecessor's count is dated by clock times, which may be off by that.
            )
        if series.id.startswith(FORGOTTEN):
            unread_s = math.inf  # Nobody has ever read it.
        step = "frames"
        if not series.recorded:
            step = self.leaps.judge(
                timeline.counts.captured,
                series.captured,
                unread_s,
                rate_hz,
                span.received,
                in_epoch=timeline.open,
            )
        if step == "doubted":
            self._count_saved(series, listed, span)
            return False
        # Until a frame is saved the steady epoch takes no frame, so it needs no protection from a step.
        if step == "leap" or (step == "unproven" and self._epochs.steady and self.newest_saved >= 0):
            if timeline.epoch is None:
                self._epochs.begin("transition", "start", {})
            elif self._epochs.steady or not timeline.open:
                self._epochs.interrupt("leap")
            elif not timeline.epoch.leap:
                timeline.begin(timeline.epoch)
            timeline.leap(span, series.captured)
            self._epochs.write(span.received)
        self.leaps.compare(series.captured, timeline.frame, span.received)
        if self.leaps.has_fallen(span.received):
            series = replace(series, warnings=(*series.warnings, FALLEN))
        self._count(series, span, ended)
        return not (is_wild and is_last)  # It shows no count, but must not hold up a later series.

    def _count_saved(self, series: Series, listed: tuple[Series, ...], span: Span) -> None:
        """Count as much of a doubted reading as is saved. The counter passed that number at some earlier time."""
        saved, reached_at = self.leaps.follow(series.captured, span.sent)
        if saved > self._timeline.counts.captured:
            passed = Span(reached_at, span.received)
            age_s = span.received - max(reached_at, self._counted_at)
            self._count(replace(series, captured=saved), passed, Ended(0.0, age_s))
            self.unsaved_from = _oldest_unsaved(listed, self._head.runs)
            if reached_at > self._counted_at:
                self.times.renew(reached_at)

    def _count(self, series: Series, span: Span, ended: Ended) -> None:
        counts = self._timeline.counts
        if self._is_live:
            series = self._with_hidden_lag(series, span)
        if series.captured > counts.captured:
            self._rose_at = span.received
        captured_before, lately = (
            counts.captured,
            self._counted and span.received <= self._counted_at + BEHIND_KEPT_S,
        )
        earliest = self.times.note(
            series, self._timeline.run, captured_before, self._counted_at, lately=lately
        )
        late_s = self.times.behind_s and self.times.behind_s + LATE_MARGIN_S
        if earliest is not None:
            if self._epochs.steady and earliest < self.steady_since:
                self._epochs.interrupt("late")
                self._epochs.write(span.received)
            counts.add_late(Span(self._counted_at, span.received), captured_before, late_s)
        elif late_s:
            counts.retract()
        counts.add(Span(span.sent - late_s, span.received), series.captured)
        ended = ended._replace(least_s=ended.least_s + self._held_s, most_s=ended.most_s + self._held_s)
        redated = not series.recorded and self._timeline.date(captured_before, ended)
        if redated and not (self._epochs.steady and self._head.move):
            self._timeline.make_room_for_dates()
        checked = self._timeline.note_header(series.header)
        if (series.warnings and self._timeline.warn(series.warnings)) or redated or checked:
            self._epochs.write(span.received)

    def _with_hidden_lag(self, series: Series, span: Span) -> Series:
        as_of = span.sent - self._config.counter_lag_s - series.behind_s
        self._hidden_lag.note_count(self._timeline.run, series.captured, as_of)
        if not (lag_s := self._hidden_lag.least_s):
            return series
        return replace(
            series, behind_s=series.behind_s + lag_s, warnings=(*series.warnings, LAGS.format(lag_s))
        )

    def _series_waits(self, end_known: bool, now: float) -> bool:
        """For a rest to be confirmed, or for a readback that confirms the last frames of the series before.

        If the counter has not said how that one ended, they go to a transition, which later frames can join.
        """
        timeline, resting = self._timeline, self._epochs.resting
        unconfirmed = timeline.frame < timeline.counts.captured and (self._epochs.steady or resting)
        in_time = now < self._counted_at + self._epochs.readback_lag.seconds + CONFIRMED_WITHIN_S
        return (end_known and unconfirmed and in_time) or (resting and now < self.series_waits_until)

    def _on_series(self, series: Series, run: int, span: Span, count_final: bool, may_grow: bool) -> None:
        """`count_final` and `may_grow` are about the series before."""
        timeline = self._timeline
        self._epochs.end_outdated_epoch(span.received)
        if timeline.epoch is None and self._head.runs:
            self._epochs.begin("transition", "start", {})
        epoch = timeline.epoch
        unconfirmed = timeline.open and (not count_final or timeline.frame < timeline.counts.captured)
        # The ledger lets a run's last epoch grow only if it is a transition.
        if self._epochs.steady and (may_grow or unconfirmed):
            self._epochs.interrupt("restart")
        timeline.enter_run(run, series.first_frame, end_seen=self.series_ended)
        may_be_old = series.remembered or series.recorded or series.id.startswith(FORGOTTEN)
        began_after = self.times.uncounted_after - max(series.behind_s, series.late_s)
        if may_be_old or not (self._counted and count_final):
            began_after = -math.inf
        timeline.dating.run_after_unix_s = timeline.unix_time() - (span.received + self._held_s - began_after)
        self.series_ended = False  # Its first count may be doubted, and must not look like its last.
        if series.recorded:
            timeline.dating.rate.measured_hz = None
        self._name_run(series, run)
        self.leaps.begin_run()
        self._saved, self._even_pace = Counts(self._config, 0), EvenPace()
        if (
            epoch is not None
            and (series.remembered or not count_final)
            and epoch.kind == "steady"
            and series.captured > series.first_frame
        ):
            # The counter has lost its memory, so these frames may be of any age.
            self._epochs.interrupt("restart")
            self._epochs.write(span.received)
        elif epoch is not None:
            # The new series began after the last counter reading, so the next readback confirms all of it.
            indexing = replace(epoch.indexing, replaced_ev=0.0, energy_from=energy_source(epoch.indexing))
            timeline.begin(replace(continued(epoch), indexing=indexing, tagging=self._head.tagging))
            self._epochs.write(span.received)

    def _name_run(self, series: Series, run: int) -> None:
        """Each of two counters may have an id of its own for a series."""
        self._head.runs = dict([*self._head.runs.items(), (series.id, run)][-2 * MAX_SERIES :])


def is_passed_over(series: Series, listed: tuple[Series, ...]) -> bool:
    """Whether it is over and has no frame, so that it needs no run."""
    over = series.remembered or (series is not listed[-1] and not series.may_grow)
    return series.captured == series.first_frame and over


def _oldest_unsaved(listed: tuple[Series, ...], runs: dict[str, int]) -> tuple[int, int] | None:
    for series in listed:
        if series.unsaved_from is not None and series.unsaved_from < 0:
            return 0, 0
        if series.unsaved_from is not None and series.id in runs:
            return runs[series.id], series.unsaved_from
    return None
