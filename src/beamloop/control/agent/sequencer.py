"""Turns readings and commands into epochs. Pure: events and times go in, changes for the store come out.

- A steady epoch grows only by frames that were captured before a readback which shows that nothing has moved.
- Anything else ends it at the watermark: a command, a changed readback, silent knobs, a new series.
- Between two series the knobs can still be moved. The epochs that this makes hold no frames.
- A transition ends at the first counter reading taken after the knobs came to rest and their lags have passed. Where
  rest needs confirming, the watermark waits at that reading meanwhile, so that no settled frame is given away.
"""

from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent import rules
from beamloop.control.agent.evidence import Span, differing
from beamloop.control.agent.state import HEAD_KEY, Changes, Head
from beamloop.control.agent.timeline import Timeline
from beamloop.control.epoch_map import map_writes
from beamloop.control.instrument import MAX_SERIES, KnobReading, Series, Setting
from beamloop.control.steering import command_key
from beamloop.errors import InputError
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.epochs import Epoch, Watermark

QUIET_S = 0.25  # Rest that no command asked for may be only a pause, so it must last this long.
BLIND_S = 2.0  # After so long without a readback, frames are counted in a transition.


class Rest(NamedTuple):
    reading: KnobReading
    since: float


class Order(NamedTuple):
    """For the knobs. No targets: stop."""

    order: int
    command: str
    targets: Setting


class Sequencer:
    def __init__(self, config: InstrumentConfig, head: Head, timeline: Timeline, now: float) -> None:
        self.head = head
        self.timeline = timeline
        self.changes = Changes()
        self._config = config
        self._decided: list[Decision] = []
        self._counted_at = self._read_at = self._ordered_at = now
        # Readings asked for before this may still show the knobs as they were before the latest order.
        self._trusted_from = now + config.readback_lag_s
        self._rest: Rest | None = None
        self._series_ended = False
        # Which knobs' lags the transition must wait for. A successor cannot know what was touched before it came.
        self._touched = set() if self.steady else set(config.knobs)
        self._write(now)  # The witness must know of this term before any of its watermarks is seen.

    @property
    def steady(self) -> bool:
        return self.timeline.epoch is not None and self.timeline.epoch.kind == "steady"

    def watermark(self, now: float) -> Watermark | None:
        return self.timeline.next_watermark(now - self._counted_at + self._config.counter_lag_s)

    def on_counter(self, listed: tuple[Series, ...], span: Span) -> None:
        timeline, self._counted_at = self.timeline, span.sent
        ended = False  # Whether the count of the series in hand is known to be final.
        for series in listed:
            run = self.head.runs.get(series.id) or series.run or timeline.run + 1
            if series.id not in self.head.runs and run > timeline.run:
                if series.captured == series.first_frame and series is not listed[-1]:
                    continue
                self._on_series(series, run, span, ended)
            if self.head.runs.get(series.id) == timeline.run:
                timeline.counts.add(span, series.captured)
                ended, self._series_ended = True, series.ended
        if not ended:
            timeline.counts.add(span, timeline.counts.captured)
        if timeline.epoch and not timeline.open and timeline.counts.captured > timeline.frame:
            self._begin("transition", "restart", self.head.setting)
            self._write(span.received)

    def on_knobs(self, reading: KnobReading, span: Span) -> None:
        self._read_at = span.received
        if self.steady:
            if self._unmoved(reading, self.head.readback, self.head.stamp):
                self._vouch(span)
                if (
                    self._series_ended
                    and self.timeline.open
                    and self.timeline.frame == self.timeline.counts.captured
                ):
                    self.timeline.end()
                    self._write(span.received)
                return
            self._touched = set(differing(self._config, self.head.readback, reading.values))
            self._begin("transition", "hand", self.head.setting)
            self._write(span.received)
        self._touched.update(differing(self._config, self.head.readback, reading.values))
        move = self.head.move
        if reading.moving or (move and (move.state == "accepted" or span.sent < self._trusted_from)):
            self._rest = None
        elif self._rest is None or not self._unmoved(
            reading, self._rest.reading.values, self._rest.reading.stamp
        ):
            self._rest = Rest(reading, span.received)
        self._cross(span)

    def on_knobs_silent(self, now: float) -> None:
        self._rest = None
        if self.steady and now - self._read_at > BLIND_S:
            self._begin("transition", "hand", self.head.setting, "readback: The knobs do not answer.")
            self._write(now)
        if not self.steady:
            self._cross(Span(now, now))

    def decide(
        self, command: Command, sender: str, earlier: Decision | None, after_decided: bool, now: float
    ) -> Reply:
        """`earlier` is the decision already made under this id. The reply holds once all changes are committed."""
        current = self.timeline.epoch.number if self.timeline.epoch else None
        stored = Command(command.id[: rules.MAX_TEXT_CHARS], command.epoch)
        try:
            rules.check_size(command)
            stored = command
            if earlier:
                if rules.same_content(earlier.command, command):
                    return earlier.reply
                raise InputError(f"The id {command.id!r} was used for another command. Choose a new id.")
            epoch = rules.check_turn(command, self.timeline.epoch, after_decided)
            targets = rules.targets_of(command, self._config, epoch.setting)
        except InputError as error:
            reply = Reply("rejected", stored.id, reason=str(error), epoch=current)
            if earlier is None and stored.id == command.id:
                self._log(stored, sender, reply, {})
                self._write(now)
            return reply
        if self.head.move:
            self._conclude(self.head.move.failure or f"It was stopped by command {command.id!r}.")
        self.head.order += 1
        self.head.move = self._log(command, sender, Reply("accepted", command.id, self.head.order), targets)
        self._touched.update(targets)
        self._rest, self._ordered_at = None, now
        self._begin("transition", command.id, self.head.setting | targets)
        self._write(now)
        return self.head.move.reply

    def order_due(self, now: float) -> Order | None:
        """What the knobs must be told, once all changes are committed. The same until `on_ordered`."""
        if (move := self.head.move) is None or move.reply.order is None:
            return None
        overdue = now - self._ordered_at > self._config.move_timeout_s and self._rest is None
        if move.state == "accepted" or (overdue and not move.failure):
            return Order(move.reply.order, move.command.id, {} if overdue else move.targets)
        return None

    def on_ordered(self, order: Order, refusal: str, now: float) -> None:
        if (move := self.head.move) is None or move.reply.order != order.order:
            return
        if order.targets != move.targets or move.state == "started":
            refusal = f"It took more than {self._config.move_timeout_s:g} s, and was stopped."
        self.head.move = replace(move, state="started", failure=refusal)
        self._decided.append(self.head.move)
        self._rest, self._trusted_from = None, now + self._config.readback_lag_s
        self._write(now)

    def _on_series(self, series: Series, run: int, span: Span, ended: bool) -> None:
        timeline = self.timeline
        if timeline.epoch is None and self.head.runs:
            self._begin("transition", "start", {})
        epoch = timeline.epoch
        if self.steady and timeline.open and (not ended or timeline.frame < timeline.counts.captured):
            self._begin("transition", "restart", self.head.setting)
        timeline.enter_run(run, series.first_frame)
        self.head.runs = dict([*self.head.runs.items(), (series.id, run)][-MAX_SERIES:])
        if epoch is not None:
            # The new series began after the last counter reading, so the next readback vouches for all of it.
            timeline.begin(replace(epoch, cause="restart" if epoch.kind == "steady" else epoch.cause))
            self._write(span.received)

    def _cross(self, span: Span) -> None:
        """Carry a transition forward, and end it if the knobs have settled."""
        timeline, rest, move = self.timeline, self._rest, self.head.move
        lag_s = max(
            (self._config.knobs[name].lag_s for name in self._touched or self._config.knobs), default=0.0
        )
        start = timeline.counts.captured_after(
            rest.since + max(lag_s, rest.reading.lag_s) if rest else span.received
        )
        frame = timeline.counts.captured if rest is None or start is None else start
        if timeline.epoch is None and frame > timeline.frame:
            self._begin("transition", "start", rest.reading.values if rest else {})
            self._write(span.received)
        timeline.advance(frame)
        if rest is None or start is None or not self.head.runs:
            return
        arrived = move and move.targets and not differing(self._config, move.targets, rest.reading.values)
        if arrived or not self._config.knobs or span.sent - rest.since >= QUIET_S:
            self._settle(rest.reading)
            self._vouch(span)
            self._write(span.received)

    def _settle(self, reading: KnobReading) -> None:
        head, move, values = self.head, self.head.move, reading.values
        targets = move.targets if move else {}
        missed = differing(self._config, targets, values)
        by_hand = [name for name in differing(self._config, head.readback, values) if name not in targets]
        notes = [
            f"{name} stopped at {_show(values[name])}, not at {_show(targets[name])}." for name in missed
        ]
        failure = " ".join(filter(None, [move.failure if move else "", *notes]))
        if not (move and move.command.stop):
            notes += [
                f"{name} was changed to {_show(values[name])} by hand." for name in by_hand if name in values
            ]
        # Within its tolerance a knob keeps the value that was asked for, not the readback's noise.
        wanted = head.setting | targets
        moved = differing(self._config, wanted, values)
        head.setting = {
            name: values[name] if name in moved else wanted.get(name, values[name]) for name in values
        }
        announced = move.command.cell if move and "sample" not in missed else None
        head.cell = (
            announced
            or (reading.cell if head.readback.get("sample") != values.get("sample") else "")
            or head.cell
        )
        head.readback, head.stamp = values, reading.stamp
        if move:
            self._conclude(failure)
        cause = self.timeline.epoch.cause if self.timeline.epoch else "start"
        self._begin("steady", cause, head.setting, *(f"readback: {note}" for note in notes))
        self._rest, self._touched = None, set()

    def _unmoved(self, reading: KnobReading, values: Setting, stamp: str) -> bool:
        same_knobs = reading.stamp == stamp and values.keys() == reading.values.keys()
        return same_knobs and not reading.moving and not differing(self._config, values, reading.values)

    def _vouch(self, span: Span) -> None:
        self.timeline.advance(self.timeline.counts.captured_before(span.sent - self._config.readback_lag_s))

    def _begin(
        self, kind: Literal["steady", "transition"], cause: str, setting: Setting, *warnings: str
    ) -> None:
        self.timeline.begin(
            Epoch(0, kind, 0, 0, None, setting, cell=self.head.cell, cause=cause, warnings=warnings)
        )

    def _log(self, command: Command, sender: str, reply: Reply, targets: Setting) -> Decision:
        self.head.decisions += 1
        state: Literal["accepted", "rejected"] = "accepted" if reply.status == "accepted" else "rejected"
        self._decided.append(
            Decision(self.head.decisions, command, sender[: rules.MAX_TEXT_CHARS], reply, state, targets)
        )
        return self._decided[-1]

    def _conclude(self, failure: str) -> None:
        if move := self.head.move:
            self._decided.append(replace(move, state="failed" if failure else "settled", failure=failure))
        self.head.move = None

    def _write(self, now: float) -> None:
        writes = map_writes(self.timeline.take_unwritten(), self.watermark(now))
        writes |= {
            command_key(decision.command.id): msgspec.json.encode(decision) for decision in self._decided
        }
        self._decided = []
        self.changes.add(writes | {HEAD_KEY: msgspec.json.encode(self.head)})


def _show(value: float | str) -> str:
    return value if isinstance(value, str) else f"{value:.6g}"
