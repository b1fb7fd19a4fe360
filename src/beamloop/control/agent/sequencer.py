"""Turns readings and commands into epochs. Pure: events and times go in, changes for the store come out.

- A steady epoch grows only by frames that were captured before a readback which shows that nothing has moved.
- Anything else ends it at the watermark: a command, a changed readback, silent knobs, or what `Counting` finds.
- An outdated epoch grows until something is about to move: a reduction is loaded and committed first.
- Between two series the knobs can still be moved. The epochs that this makes hold no frames.
- A transition ends at the first counter reading taken after the knobs came to rest and their lags have passed. Where
  rest needs confirming, the watermark waits at that reading meanwhile, so that no settled frame is given away.
"""

import math
from collections.abc import Iterable
from typing import Literal

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.instrument import REDUCTION_KNOBS, RELOAD
from beamloop.control import reduction
from beamloop.control.agent import corrections, waits
from beamloop.control.agent.catalogue import Catalogue
from beamloop.control.agent.clearance import Clearance
from beamloop.control.agent.command_log import CommandLog
from beamloop.control.agent.counter.counting import Counting
from beamloop.control.agent.counter.leaps import FALLEN
from beamloop.control.agent.evidence import Span, differing, unmoved
from beamloop.control.agent.knob_energy import KnobEnergy
from beamloop.control.agent.readback_lag import ReadbackLag
from beamloop.control.agent.recent_changes import moves_words, show, told_since, with_change
from beamloop.control.agent.rules import (
    SILENT_KNOBS,
    Turn,
    check_form,
    check_size,
    is_unchanged_since,
    kinds,
    knobs_to_stop,
    moves_motors,
)
from beamloop.control.agent.settle_detector import Rest, SettleDetector
from beamloop.control.agent.settling import setting_at, settle
from beamloop.control.agent.state import HEAD_KEY, AgentState, Change, Changes, Order
from beamloop.control.agent.timeline import Timeline
from beamloop.control.commissioned import ByKnob
from beamloop.control.epoch_map import inherited_indexer_writes, map_writes, revision_writes
from beamloop.control.instrument import KnobReading, Setting
from beamloop.control.readable import GEOMETRY_KNOBS
from beamloop.control.reduction import StoredSetup
from beamloop.control.unknown_fields import UnknownFields
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.epochs import WITHOUT_A_MOVE, Epoch, Watermark
from beamloop.model.indexing import Indexer, Indexing, Reindex
from beamloop.model.tags import Tagging

SERIES_WAITS_S = 1.0  # At most, from the beginning of a rest that is being confirmed.
AWAIT_SERIES_S = 0.8  # A move waits so long for the transition that arming the detector has begun.
BLIND_S = 2.0  # After so long without a readback, frames are counted in a transition.
STILL_WITHIN_S = 0.2  # Only so recent a readback proves that a stop is not needed.
EDITED = "reduction: The geometry, mask, calibration and thresholds of the edge nodes' files came into force."
EDITED_INDEXER = (
    "indexer: The cluster file names another indexer, or other options, than the epoch before had."
)
EDITED_TAGS = "tags: The cluster file gives frames other tags than the epoch before had."
EDITED_GEOMETRY = (
    "reduction: The geometry file had been edited, and came into force together with this change."
)


class Sequencer:
    def __init__(
        self,
        cluster: Cluster,
        head: AgentState,
        timeline: Timeline,
        catalogue: Catalogue,
        agent: str,
        now: float,
    ) -> None:
        self.head = head
        self.timeline = timeline
        self.catalogue = catalogue
        self.changes = Changes()
        self.unknown_fields = UnknownFields()
        self.other_past = corrections.OtherPast(timeline.highest_used_run)
        self.surveyed = reduction.Surveyed()
        self.commissioned: ByKnob = {}  # As the store last had it.
        self.energy = KnobEnergy(cluster.instrument, head, steady=self.steady)
        self._cluster = cluster
        self._config = config = cluster.instrument
        # The knobs that this transition has seen away from where they were, or that a predecessor has sent away.
        sent = (
            head.move if head.move and head.move.state == "started" and not head.move.failure_code else None
        )
        self._departed = set(sent.targets if sent else ())
        self._log = CommandLog(cluster, head, agent, now, timeline.unix_time)
        self._read_at = now
        self.readback_lag = ReadbackLag(config.readback_lag_s, head)
        self.counting = Counting(self, config, now)
        # Readings asked for before this may still show the knobs as they were before the latest order, change or rest.
        self._trusted_from = now + self.readback_lag.seconds
        self.counting.series_waits_until = now
        self._confirmed_at = -math.inf
        self._asked_at = -math.inf  # When the latest reading of the knobs was asked for.
        self._clearance, self._cleared_order = Clearance(config), 0
        self._tried_order = head.order  # Moves up to this one may have been sent, unless they are withheld.
        self._stamp = head.stamp  # Of the latest reading.
        self._readback: Setting = {}  # Its values. Empty while the knobs are silent.
        self._separate_stops = False  # As the gateway last said.
        self._rests = SettleDetector(config, head.stamp)
        self._settled_order = 0  # Its transition may stay open, but what moves from then on is not its doing.
        growing = self.steady and (head.loading or not head.move)
        if not growing:
            self._rests.expect(config.knobs)  # A successor cannot know what was touched before it came.
        self.write(now)  # The control log must know of this term before any of its watermarks is seen.
        # The change that must be committed before the knobs are told.
        self._accepted_in = self.changes.newest
        if not growing:
            self.end_outdated_epoch(now)

    @property
    def steady(self) -> bool:
        return self.timeline.epoch is not None and self.timeline.epoch.kind == "steady"

    @property
    def resting(self) -> bool:
        """Whether the knobs have come to rest in this transition."""
        return self._rests.current is not None

    def watermark(self, now: float) -> Watermark | None:
        readback = {} if self.steady else self._readback
        mark = self.timeline.next_watermark(now - self.counting.times.uncounted_after, readback)
        targets = self.head.move.targets if self.head.move and not self.steady else {}
        return mark and replace(
            self.counting.times.added_to(mark), unsaved_from=self.counting.unsaved_from, targets=targets
        )

    def on_knobs(self, reading: KnobReading, lags_end: float, span: Span) -> None:
        """By `lags_end` the beam has seen every motion that the instrument has shown."""
        self._read_at, self._stamp = span.received, reading.stamp
        self._separate_stops = reading.separate_stops
        at_first = {name: knob.start for name, knob in self._config.knobs.items() if knob.start is not None}
        held = {name: value for name, value in self.head.held.items() if name in at_first}
        reduced_by = self.head.reduction.changes
        # The change may be loaded, but no node has been told to use it.
        if self.steady and self.head.retuning:
            reduced_by = {name: it for name, it in self.head.readback.items() if name in REDUCTION_KNOBS}
        reading = replace(reading, values=reading.values | at_first | held | reduced_by)
        self._readback, self._asked_at = reading.values, span.sent
        self._clearance.see(reading, span)
        as_before = unmoved(self._config, reading, self.head.readback, self.head.stamp)
        if self.readback_lag.awaits_move:
            reading = self._time_readback(reading, span, shows_move=reading.tentative or not as_before)
        if self.steady:
            if as_before and (self.head.move or self.energy.follows(self.head.setting)):
                self._confirm(span)
                if (
                    self.counting.series_ended
                    and self.timeline.open
                    and self.timeline.frame == self.timeline.counts.captured
                ):
                    self.timeline.end()
                    self.write(span.received)
                return
            if span.sent < self._trusted_from and not as_before:
                return
            self._trusted_from = span.received + self.readback_lag.seconds
            self._rests.wait_for(differing(self._config, reading.values, self.head.readback))
            self.interrupt("hand")
            self.write(span.received)
        self._check_distance(reading.values, span.received)
        if span.sent >= self._trusted_from:
            away = differing(self._config, reading.values, self.head.readback)
            if not self._departed.issuperset(away):  # A late reading must not pass for a turn back by hand.
                self._clearance.require_reading_from(span.sent + self.readback_lag.seconds)
            self._departed.update(away)
        self._rests.wait_for_undeclared(self.head.readback, reading.values)
        move = self.head.move
        outdated = span.sent < self._trusted_from and (move or as_before)
        trusted = not outdated and not (move and move.state == "accepted")
        self._rests.see(reading, lags_end, move.targets if move else {}, span.received, trusted=trusted)
        rest = self._rests.current
        if move and rest and self._rests.settled(rest, move.targets, span):
            self._log.on_settled(rest.since, reading.values, span.received)
            if self._log.changed:
                self.write(span.received)
            if not differing(self._config, move.targets, reading.values):
                self._settled_order = self.head.order
        self._cross(span)

    def on_knobs_silent(self, now: float) -> None:
        self._rests.current, self._readback = None, {}
        self._clearance.see(None, Span(now, now))
        if self.steady and now - self._read_at > BLIND_S:
            self.interrupt("hand", SILENT_KNOBS)
            self.timeline.backdate(self.counting.unread_s(now))
            self.write(now)
        if not self.steady:
            self._check_distance({}, now)
            self._cross(Span(now, now))

    def can_decide(self, command: Command, arrived_at: float, now: float) -> bool:
        """False while a move could be accepted against an epoch that a turn by hand has ended unseen.

        Knobs that have only just fallen silent hold up no decision. `Clearance` then guards the move.
        A move that holds `across_series` also waits a moment for the end of a transition in which nothing moves.
        """
        epoch, is_move = self.timeline.epoch, bool(command.set or command.step)
        if is_move and command.across_series and epoch and not self.steady and epoch.cause in WITHOUT_A_MOVE:
            return now - arrived_at >= AWAIT_SERIES_S
        if not self.steady or not moves_motors(self._config, command.set | command.step):
            return True
        return self._asked_at >= arrived_at or (not self._readback and now - self._asked_at <= BLIND_S)

    def decide(
        self, command: Command, sender: str, earlier: Decision | None, after_decided: bool, now: float
    ) -> Reply:
        """The reply holds once all changes are committed."""
        if command.stop and not earlier and (epoch := self.timeline.epoch):
            # During a load the first stop only learns the transition's number, or that would last as long as the load.
            is_first_in_load = self.head.retuning and self.head.last_stop.epoch != epoch.number + 1
            if command.epoch >= epoch.number + is_first_in_load:
                self.end_outdated_epoch(now)
        elif not earlier and self.caught_up(now) and not self.head.retuning:
            self.end_outdated_epoch(now)  # So that the rejection names the transition.
        order, still = self.head.order, now - self._confirmed_at <= STILL_WITHIN_S
        changes = told_since(self.head.recent_changes, command.epoch)
        halted = FALLEN.partition(": ")[2] * self.counting.bars_moves(self.catalogue.epochs, now)
        turn = Turn(
            self.timeline.epoch, self.head.move, after_decided, still, changes, halted, self._separate_stops
        )._replace(unchanged=is_unchanged_since(self.catalogue.epochs, command.epoch))
        planned: list[corrections.Correction] = []

        def plan(request: Reindex) -> dict[int, int]:
            cell = self.head.cell_on_file
            planned.append(
                corrections.plan(request, self._cluster, self.catalogue, cell, self.other_past, self.surveyed)
            )
            return {number: it.indexing.version for it in planned[0].revisions for number in it.epochs}

        def exclude(command: Command) -> int:
            self.write(now)  # So that the catalogue knows how far the open epoch has come.
            return self.catalogue.exclude(command, self._cluster.detector.rate_hz)

        trial_lock = self.head.trial_lock
        reply = self._log.decide(command, sender, turn, earlier, now, plan, exclude)
        if planned:
            self._correct(planned[0], command.id, now)
        if self.head.order > order and (move := self.head.move):
            self._accepted_in, self.head.move_stamp = self.changes.newest + 1, self._stamp
            self.head.move_withheld = not self._readback
            self._rests.expect(move.targets)
            if not self.steady or command.confirm:
                self._begin_move(move)
        if self._log.changed or self.head.trial_lock != trial_lock:
            self.write(now)
        return reply

    def on_halt(self, stop: Command, sender: str, now: float) -> tuple[str, ...]:
        """For a stop that is not decided yet. Returns the knobs that it is limited to, or raises `InputError`."""
        check_size(stop)
        check_form(stop)
        head = self.head
        if head.move and head.move.command.id == stop.id:  # It is accepted, and waits for its commit.
            return head.stop_only
        turn = Turn(self.timeline.epoch, head.move, True, False, "", separate_stops=self._separate_stops)
        only = knobs_to_stop(stop, turn, self._config)
        self._log.on_halt(stop, sender)
        if self._log.changed:
            self.end_outdated_epoch(now)
            self._await_new_rest(now + self.readback_lag.seconds)
            self.write(now)
        return only

    def on_decision_committed(self, now: float) -> None:
        """A person may act from now on. Otherwise the epoch grows until its order is due, and the mover ends it."""
        if self._log.waits_for_person:
            self.end_outdated_epoch(now)

    def caught_up(self, now: float) -> bool:
        return self.counting.has_caught_up(now - self.readback_lag.seconds)

    def end_outdated_epoch(self, now: float) -> None:
        if self.steady and (move := self.head.move):
            self._begin_move(move)
            self.write(now)

    def order_due(self, now: float) -> Order | None:
        """End the epoch before anything moves. That boundary need not be committed: the watermark stays below it."""
        if self.changes.committed < self._accepted_in:
            return None
        at_rest = self._rests.current is not None or self._settled_order == self.head.order
        order = self._log.order_due(now, at_rest=at_rest, separate_stops=self._separate_stops)
        if order and moves_motors(self._config, order.targets) and not self._is_cleared(order, now):
            return None
        if order and "photon_ev" in order.targets and not self.steady:
            return order if self.energy.is_low_enough(self._readback) else None
        return order

    def on_ordered(self, order: Order, refusal: str, now: float) -> None:
        if self._log.is_current(order):
            self.end_outdated_epoch(now)
            lag_s = 0.0 if self.head.retuning else self.readback_lag.seconds
            self._log.on_ordered(order, refusal)
            moved = differing(self._config, order.targets, self.head.readback)
            if not refusal and "gateway" in kinds(self._config, moved):
                self.readback_lag.on_move_taken(now)
            self._await_new_rest(now + lag_s)
            self.write(now)

    def on_loaded(
        self, order: Order, loaded: reduction.Reduction, stored: StoredSetup | None, now: float
    ) -> bool:
        """Whether the live edge nodes are to use what they have loaded."""
        if not self._log.is_current(order):
            return False
        # The energy may have been committed again during the load.
        loaded = replace(
            loaded, energies=self.head.reduction.energies, revisions=self.head.reduction.revisions
        )
        self.write(now, self._adopt(loaded, stored))
        return True

    def on_first_setup(self, digest: int, stored: StoredSetup | None, now: float) -> None:
        """The edge nodes' files have been stored: for a new experiment, or one of a release that stored none."""
        head = self.head
        if stored and not (self.steady and head.move):
            new = replace(head.reduction.knowing([digest]), digest=digest)
            writes = self._adopt(new.above(new.generation), stored)
            if self.steady:
                self.begin("steady", "hand", head.setting)
            self.publish_reduction(head.reduction, now, writes)

    def publish_reduction(
        self, new: reduction.Reduction, now: float, more: dict[str, bytes] | None = None
    ) -> None:
        """Write the settings in force where a starting edge node reads them. They must have their `since`."""
        self.head.reduction = new = new.succeeding(self.head.reduction)
        self.write(now, (more or {}) | {reduction.KEY: msgspec.json.encode(new)})

    def on_cell_file(self, cell: str, now: float) -> None:
        """At the start of a tenure. A cell that came with a sample takes precedence."""
        head = self.head
        if cell != head.cell_on_file:
            if head.cell == head.cell_on_file:
                self.end_outdated_epoch(now)
                head.cell = cell
                if self.steady:
                    self.begin("steady", "hand", head.setting, "indexer: The cell file has been edited.")
            head.cell_on_file = cell
            self.write(now)

    def on_indexer(self, indexer: Indexer, now: float) -> None:
        """At the start of a tenure. Earlier epochs keep the one that they have, and those with none get the first."""
        if indexer != (old := self.head.indexer):
            if old.name:
                self.end_outdated_epoch(now)
            self.head.indexer = indexer
            if old.name and self.steady:
                self.begin("steady", "hand", self.head.setting, EDITED_INDEXER)
            inherited = inherited_indexer_writes(indexer) if self.timeline.epoch and not old.name else {}
            self.write(now, self.catalogue.with_geometries(inherited))

    def on_tagging(self, tagging: Tagging, now: float) -> None:
        """At the start of a tenure. Earlier epochs keep the one that they have."""
        if tagging != self.head.tagging:
            if self.timeline.epoch:
                self.end_outdated_epoch(now)
            self.head.tagging = tagging
            if self.steady and self.timeline.open:
                self.begin("steady", "hand", self.head.setting, EDITED_TAGS)
            self.write(now)

    def on_head_changed(self, now: float, more: dict[str, bytes] | None = None) -> None:
        """The mover has noted something there, which a successor must know."""
        self.write(now, more)

    def on_unblocked(self, agent: str, now: float) -> None:
        """This agent has no write to a motor record left to send."""
        if agent in self.head.blockers:
            self.head.blockers = tuple(name for name in self.head.blockers if name != agent)
            self.write(now)

    def _await_new_rest(self, shown_from: float) -> None:
        self._rests.current, self._trusted_from = None, max(self._trusted_from, shown_from)

    def _time_readback(self, reading: KnobReading, span: Span, *, shows_move: bool) -> KnobReading:
        """Returns the reading, as tentative while the move that the gateway has taken may still show."""
        lag_before_s = self.readback_lag.seconds
        self.readback_lag.see(span, shows_move=shows_move)
        if self.readback_lag.seconds > lag_before_s:
            self._await_new_rest(span.received)  # The rest that the late readings showed was over already.
        return replace(reading, tentative=True) if self.readback_lag.awaits_move else reading

    def _is_cleared(self, order: Order, now: float) -> bool:
        """Whether this move may be tried now. One that a turn by hand has outdated fails here."""
        if order.order != self._cleared_order:  # It has just been committed.
            self._cleared_order = order.order
            self._clearance.require_reading_from(max(now, self._trusted_from))
        displaced = self._clearance.displaced(self.head.readback, order.targets, self._departed, now)
        if displaced:
            self.end_outdated_epoch(now)
            may_be_sent = order.order <= self._tried_order and not self.head.move_withheld
            if may_be_sent and self._clearance.rest_on_the_way(displaced, self.head.readback, order.targets):
                self._log.on_ordered(order, "")
            else:
                self._log.on_outdated(displaced)
            self._rests.wait_for(displaced)
            self.write(now)
        elif displaced == [] and not self.steady:
            self._clearance.require_reading_from(now)  # For the next try.
            self._tried_order = order.order
        return displaced == []

    def _correct(self, correction: corrections.Correction, cause: str, now: float) -> None:
        """Only closed epochs get a new version. The one that opens goes on from what the last has become."""
        catalogue = self.catalogue
        for name, text in correction.geometries.items():
            catalogue.keep(name, text)
        self.timeline.end()
        writes = map_writes(self.timeline.take_unwritten(), None)
        writes = catalogue.with_geometries(writes | revision_writes(self.head.order, correction.revisions))
        catalogue.note_all()
        onward = correction.onward
        self.head.cell = (onward or catalogue.epochs[-1]).cell
        indexing = replace(onward.indexing, version=0) if onward else None
        self.begin("steady", cause, self.head.setting, indexing=indexing)
        self.write(now, writes)

    def _adopt(self, new: reduction.Reduction, stored: StoredSetup | None) -> dict[str, bytes]:
        """Returns what must be written with it."""
        new = replace(new, setup=stored.setup) if stored else new
        self.head.reduction = new.succeeding(self.head.reduction)
        return self.catalogue.add(stored, self.timeline.epoch) if stored else {}

    def _check_distance(self, readback: Setting, now: float) -> None:
        """A transition's hits are exported with a geometry only if distance and energy are known to be unchanged."""
        if GEOMETRY_KNOBS.intersection(self._config.knobs) and (epoch := self.timeline.epoch):
            moved = GEOMETRY_KNOBS.intersection(differing(self._config, epoch.setting, readback))
            if (moved or epoch.cause == "late") and self.timeline.doubt_distance():
                self.write(now)

    def _cross(self, span: Span) -> None:
        """Carry a transition forward, and end it if the knobs have settled."""
        timeline, rest, move = self.timeline, self._rests.current, self.head.move
        effective_at = span.received
        is_settled = rest is not None and self._rests.settled(rest, move.targets if move else {}, span)
        is_counted = self._counts_at_energy_of(rest, is_settled=is_settled)
        if rest and is_counted:
            effective_at = max(self._rests.effective_at(rest), self.energy.told_at)
        start = timeline.counts.captured_after(effective_at)
        if not is_counted or span.received < self.counting.leaps.calm_at:
            start = None
        frame = timeline.counts.captured if rest is None or start is None else start
        if timeline.epoch is None and frame > timeline.frame:
            self.begin("transition", "start", rest.reading.values if rest else {})
            self.write(span.received)
        timeline.advance(frame)
        if rest is None or start is None or not self.head.runs:
            self.counting.series_waits_until = span.received
            return
        self.counting.series_waits_until = rest.since + SERIES_WAITS_S
        if is_settled:
            self.counting.steady_since = effective_at
            self._trusted_from = rest.since + self.readback_lag.seconds
            self._settle(rest.reading)
            self._confirm(span)
            self.write(span.received)

    def _counts_at_energy_of(self, rest: Rest | None, *, is_settled: bool) -> bool:
        """Whether the calibration follows the setting that this rest gives, which is free of the readback's noise.

        A rest's energy becomes due only once it has settled, and the counter has passed its lags.
        """
        if rest is None:
            self.energy.is_low_enough(self._readback)
            return False
        setting = setting_at(self._config, self.head, rest.reading.values)
        if is_settled and self.timeline.counts.captured_after(self._rests.effective_at(rest)) is not None:
            return self.energy.follows(setting)
        return self.energy.is_low_enough(self._readback) and self.energy.is_counted_at(setting)

    def _settle(self, reading: KnobReading) -> None:
        head, settlement = (
            self.head,
            settle(self._config, self.head, reading, self.catalogue.cells, self._departed),
        )
        moved, self._departed = self._moved_knobs(reading), set()
        by_hand = {knob: settlement.setting[knob] for knob in settlement.by_hand}
        if by_hand and self.timeline.epoch:
            words = f"Somebody moved {moves_words(head.setting, by_hand)} by hand"
            head.recent_changes = with_change(head.recent_changes, self.timeline.epoch.number, words)
        head.setting, head.cell = settlement.setting, settlement.cell
        head.readback, head.stamp, head.commanded = reading.values, reading.stamp, {}
        targets = head.move.targets if head.move else {}
        if RELOAD in targets and head.reduction.order == head.order:
            settlement.warnings.append(EDITED)
        elif targets and "geometry" not in targets and self.catalogue.is_new_geometry(head.reduction.setup):
            settlement.warnings.append(EDITED_GEOMETRY)
        settlement.warnings.extend(self.readback_lag.warnings)
        self._log.conclude(settlement.failure)
        cause = self.timeline.epoch.cause if self.timeline.epoch else "start"
        self.begin("steady", cause, head.setting, *settlement.warnings, by_hand=tuple(by_hand), moved=moved)
        self._rests = SettleDetector(self._config, head.stamp)

    def _moved_knobs(self, reading: KnobReading) -> set[str]:
        """Since the last steady epoch. If only the stamp shows a motion, any knob may have gone away and come back."""
        head = self.head
        if not head.readback:
            return set()
        seen = self._departed.union(differing(self._config, head.readback, reading.values))
        return seen if seen or reading.stamp == head.stamp else set(head.commanded or self._config.knobs)

    def _confirm(self, span: Span) -> None:
        self._confirmed_at = span.sent
        self.timeline.advance(self.counting.confirmed_before(span.sent - self.readback_lag.seconds))

    def _begin_move(self, move: Decision) -> None:
        asked = ", ".join(f"{name} to {show(value)}" for name, value in move.targets.items())
        notes = [f"manual: Set {asked}, then confirm."] * self._log.waits_for_person
        # A stop has no target, and leaves the motors about where they are.
        setting = self.head.setting | (move.targets or self._readback)
        self.begin("transition", move.command.id, setting, *notes)

    def interrupt(self, cause: str, *warnings: str) -> None:
        """Begin a transition at the watermark. A command under way takes the place of `cause`."""
        if move := self.head.move:
            self._begin_move(move)
        else:
            self.begin("transition", cause, self.head.setting, *warnings)

    def begin(
        self,
        kind: Literal["steady", "transition"],
        cause: str,
        setting: Setting,
        *warnings: str,
        by_hand: tuple[str, ...] = (),
        moved: Iterable[str] = (),
        indexing: Indexing | None = None,
    ) -> None:
        """Begin an epoch at the watermark, under the reduction, the indexer and the tags in force."""
        head, version = self.head, self.head.reduction.version_of(self.head.reduction.digest)
        setup = head.reduction.setup
        indexing = replace(indexing or self.catalogue.indexing_under(setup), indexer=head.indexer)
        epoch = Epoch(
            0, kind, 0, 0, None, setting, version, head.cell, cause, warnings, setup=setup, indexing=indexing
        )
        epoch = replace(epoch, tagging=head.tagging, by_hand=by_hand)
        self.timeline.begin(epoch, waits.in_force(moved, self._config.knobs, self.commissioned))
        self.catalogue.note(epoch)
        if head.move and GEOMETRY_KNOBS.intersection(head.move.targets):
            self.timeline.doubt_distance()

    def write(self, now: float, more: dict[str, bytes] | None = None) -> None:
        """Queue one change for the store: all that is new since the last, and the entries in `more`."""
        mark = self.watermark(now)
        writes = self.catalogue.with_geometries(map_writes(self.timeline.take_unwritten(), mark))
        writes |= self._log.take_writes() | (more or {}) | {HEAD_KEY: msgspec.json.encode(self.head)}
        self.changes.add(Change(self.unknown_fields.kept_in(writes), mark, now))
