"""What all receivers together know about each arming of the detector. Pure: sightings and the time go in.

The stream deals its messages out among the receivers, so `start`, images and `end` come in any order. A series is
counted from image 0 to the highest id seen, whatever `start` announced. The stream is the only counter there is, and it
can fall behind: see `count`.

Listing a series makes the count of the one before it final. So it waits until every receiver has reached that series or
has found its socket empty. The network may still hold images back, so a series that is short of what it announced is
marked, and the agent leaves a transition at its end for them. A series stays in the list until a later one has its run,
and is remembered long after that, for a receiver that wakes with images of it.
"""

import math
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import astuple, replace

from beamloop.adapters.gateway.count import Count
from beamloop.adapters.gateway.lateness import QUIET_S, UNKNOWN_DELAY_S, Lateness
from beamloop.adapters.gateway.protocol import (
    UNIQUE_START,
    Arming,
    BookCopy,
    Holders,
    Noted,
    ReportSightings,
    SeriesKnown,
    Sighting,
    Unsaved,
)
from beamloop.control.instrument import MAX_SERIES, Series
from beamloop.control.series_ids import series_id

LEAST_LAG_S = 0.1
_DRIFT_NOTED_S = 0.02  # Each change of an arming is written to disk.
_AWAIT_START_S = 0.5  # Then frames go on with the geometry's `max_adu`.
_AWAIT_STRAGGLERS_S = 1.0  # After `end`.
_AWAIT_END_S = 10.0  # After a series' last image. Its `end` may be lost, and overdue images must be saved.
_IN_FLIGHT_S = 0.03  # A socket that is still empty after this holds nothing older.
_RECEIVER_SILENCE_S = 5.0  # Then no series waits for it.
_STOPPED_S = 20.0  # A receiver that has hung up has ended by then, and holds nothing.
_UNFED_S = 0.5  # A receiver that reads reports far more often.
_REFILL_S = 1.0  # A socket that was not being read gets its backlog within this time.
_BEYOND_ALL_IMAGES = 1 << 48
_MAX_REMEMBERED = 20_000  # Series. A socket's queue holds 1,000 messages.
_WARNED_S = 2.0  # A sighting's warning stands for so long.
_REVIEW_S, _REVIEW_FRAMES, _LEAST_SHARE = 1.0, 8, 0.8

_SECOND_CLIENT = (
    "detector: many of its images never reach the gateway. Most likely a second client is attached to the stream "
    "and takes its share: disconnect it. Otherwise the detector's buffer has overflowed, or a gateway is down."
)
_UNMASKED = "detector: it is not applying its pixel mask. Enable that, or give the cluster a mask of its own."


@dataclass(eq=False)
class _Entry:
    arming: Arming
    count: Count
    known_at: float
    active_at: float
    run: int | None = None
    ended: bool = False
    reboots: int = 0  # How often the detector's series numbers had begun again before it.
    overdue: bool = False  # It is taken for late news of a series that a listed one has followed.
    remembered: bool = (
        False  # It may be from a gateway's disk, so of any age, and has not been sighted since.
    )
    received: int = 0
    reviewed: tuple[float, int, int] | None = None  # When, and the counts of seen and received then.
    warnings: dict[str, str] = field(default_factory=dict)
    warned_at: dict[str, float] = field(default_factory=dict)  # When a sighting last had each warning.

    @property
    def number(self) -> int:
        return int(self.arming.key.rpartition("/")[2])

    @property
    def turn(self) -> tuple[int, int]:
        return self.reboots, self.number

    @property
    def listed_as(self) -> str:
        return self.arming.listed_as or self.arming.id


@dataclass
class _Progress:
    """Of one receiver."""

    heard_at: float
    drained_at: float = -math.inf
    reached: _Entry | None = None
    unsaved_from: tuple[_Entry, int] | None = None  # It has nothing older, and will get nothing older.
    place: int | None = None
    idle_at: float = -math.inf  # When it last had nothing to read, with nothing queued at the detector.
    reading_since: float = math.inf

    def hear(self, report: ReportSightings, now: float) -> None:
        """A socket that is new, or was not being read, seems empty for a moment before its backlog comes."""
        if now > self.heard_at + QUIET_S or not (report.drained or report.sightings):
            self.reading_since = now
        self.reading_since, self.heard_at, self.place = min(self.reading_since, now), now, report.place

    def may_hold_images(self, now: float) -> bool:
        hung_up = self.drained_at == math.inf
        return not hung_up or now <= self.heard_at + _STOPPED_S


def _if_short(entry: _Entry) -> tuple[str, ...]:
    """A warning for a series that is over, if it has fewer images than its `start` announced, or may have."""
    if entry.arming.under_way and entry.arming.announced == math.inf:
        return (
            "series: its end was not seen. Its last images may be lost, and neither captured nor listed as missing.",
        )
    if not 0 < entry.count.seen < entry.arming.announced < math.inf:
        return ()
    return (
        f"series: it ended after {entry.count.seen:,} of {entry.arming.announced:,.0f} announced images. It was "
        "cut short, or its last images were lost, which are then neither captured nor listed as missing.",
    )


class SeriesRegister:
    def __init__(self, stream: Lateness, random: Random, copy: BookCopy | None, now: float) -> None:
        self.id = random.getrandbits(62)
        copy = copy or BookCopy([], 0, [])
        self._stream, self._quiet, self._fed_at = stream, False, now
        self._imaged: _Entry | None = None  # The latest series that has images.
        self._imaged_at, self._punctual = (
            -math.inf,
            False,
        )  # When it last had one, and whether that was punctual.
        self._entries: list[_Entry] = []
        self._listed = copy.listed  # How many of the entries a reading has shown.
        self._overdue: list[_Entry] = []  # Those with images follow the running series.
        self._by_id: dict[str, _Entry] = {}
        self._by_key: dict[str, _Entry] = {}
        self._receivers = {lane: _Progress(now) for lane in copy.lanes}
        for it in copy.entries:
            self._entries.append(entry := self._remember(replace(it.arming), now))
            entry.run, entry.ended, entry.reboots, entry.overdue = it.run, it.ended, it.reboots, it.overdue
            entry.count.note_undated(it.captured, sure=True)
            entry.remembered = it is copy.entries[0]
        for lane, place in copy.holders.items() if self._entries else ():
            heard_at = now if lane in copy.lanes else now - _RECEIVER_SILENCE_S  # So no series waits for it.
            self._receivers[lane] = _Progress(heard_at, unsaved_from=(self._entries[0], -1), place=place)
        for lane, (place, name, number) in ((lane, astuple(it)) for lane, it in copy.unsaved.items()):
            oldest = (self._by_id[name], number) if name in self._by_id else (self._entries[0], -1)
            self._receivers[lane] = _Progress(now, unsaved_from=oldest, place=place)
        self._front: _Entry | None = None  # The newest listed series that is not overdue.
        for entry in self._entries[: self._listed]:
            self._list(entry)
        self._catch_up(now)

    def copy(self) -> BookCopy:
        entries = [
            Noted(it.arming, it.count.seen, it.run, it.ended, it.reboots, it.overdue) for it in self._entries
        ]
        unsaved = {
            lane: Unsaved(it.place, it.unsaved_from[0].arming.id, it.unsaved_from[1])
            for lane, it in self._receivers.items()
            if it.unsaved_from and it.unsaved_from[0].run is not None and it.drained_at < math.inf
        }
        return BookCopy(entries, self._listed, list(self._receivers), unsaved, self.holders)

    @property
    def holders(self) -> Holders:
        return {
            lane: it.place
            for lane, it in self._receivers.items()
            if it.unsaved_from and it.drained_at < math.inf
        }

    @property
    def newest(self) -> Arming | None:
        return self._entries[-1].arming if self._entries else None

    def silent_holders(self, now: float) -> list[int]:
        """The lanes of those receivers that may hold images, and have long been silent."""
        return sorted(lane for lane in self.holders if now > self._receivers[lane].heard_at + _STOPPED_S)

    def is_fed(self, now: float) -> bool:
        """Whether some receiver, of any gateway, is reading the stream."""
        return now < self._fed_at + _UNFED_S

    def note(self, report: ReportSightings, now: float) -> SeriesKnown:
        if report.joins or report.lane not in self._receivers:
            self._receivers[report.lane] = _Progress(now)
        progress = self._receivers[report.lane]
        progress.hear(report, now)
        if report.place is not None and report.lanes:
            self.note_dead(report.place, now, but=range(*report.lanes))
        if report.drained or report.sightings:
            self._fed_at = now
        for name, seen in report.counted.items():
            if (entry := self._by_id.get(name)) and seen > entry.count.seen:
                entry.count.note_undated(seen)
                entry.active_at = now
        if (entry := self._by_id.get(report.ended)) and not entry.ended:
            entry.ended, entry.active_at = True, now
        sighted = [self._note(sighting, progress, now) for sighting in report.sightings]
        if report.drained:
            progress.drained_at = now
            self._quiet = min(it.drained_at for it in self._awake(now)) >= self._imaged_at + QUIET_S
            # Behind a narrow link, a socket also runs empty between the images of a backlog.
            if (self._quiet or self._punctual) and now >= progress.reading_since + _REFILL_S:
                progress.idle_at = now
        if report.hung_up:
            progress.drained_at = math.inf
        self._note_unsaved(report, progress, sighted)
        self._catch_up(now)
        asked = [*sighted, *(entry for name in report.held if (entry := self._by_id.get(name)))]
        ready = {
            it.arming.id: (it.run, it.arming.saturation)
            for it in asked
            if it.run is not None and (it.arming.start or now > it.known_at + _AWAIT_START_S)
        }
        to_come = {*self._entries, *self._overdue}
        waiting = [it.arming.id for it in asked if it.arming.id not in ready and (it.run or it in to_come)]
        imaged = (pair for pair in zip(sighted, report.sightings, strict=True) if pair[1].images)
        punctual = [False, *(entry.count.is_punctual(it.times_s[1], now) for entry, it in imaged)]
        ages_s = [entry.count.age_s(it, now) for entry, it in zip(sighted, report.sightings, strict=True)]
        return SeriesKnown(self.id, [it.arming.id for it in sighted], ready, waiting, punctual[-1], ages_s)

    def note_dead(self, place: int, now: float, but: range = range(0)) -> None:
        """The process that has this gateway's port, if any, has no other receivers. So they hold nothing any more."""
        for lane, it in self._receivers.items():
            if it.place == place and lane not in but and now > it.heard_at + _RECEIVER_SILENCE_S:
                it.unsaved_from = None

    def assign(self, listed_as: str, run: int) -> None:
        for entry in self._entries[: self._listed]:
            if entry.listed_as == listed_as:
                entry.run = entry.arming.run = run

    def read(self, now: float) -> list[Series]:
        over = (front := self._front) and (front.ended or now > front.active_at + _AWAIT_END_S)
        if self._overdue and (self._entries[self._listed :] or over):
            self._entries[self._listed : self._listed] = [it for it in self._overdue if it.count.seen]
            self._overdue = [it for it in self._overdue if not it.count.seen][-MAX_SERIES:]
        while self._catch_up(now) and self._has_room() and self._is_due(now):
            if self._listed == MAX_SERIES:
                del self._entries[0]
                self._listed -= 1
            self._list(self._entries[self._listed])
            self._listed += 1
        unsaved = self._unsaved(now)
        return [self._series(entry, unsaved.get(entry), now) for entry in self._entries[: self._listed]]

    def _list(self, entry: _Entry) -> None:
        if entry.arming.listed_as == "":
            entry.arming.listed_as = series_id(entry.arming.key, entry.arming.start)
        self._front = self._front if entry.overdue else entry

    def _awake(self, now: float, silence_s: float = _RECEIVER_SILENCE_S) -> list[_Progress]:
        return [it for it in self._receivers.values() if it.heard_at >= now - silence_s]

    def _catch_up(self, now: float) -> bool:
        """Returns whether every image of the listed series is counted."""
        return all([it.count.catch_up(now) for it in self._entries[: self._listed]])  # noqa: C419

    def _has_room(self) -> bool:
        """The list must keep the newest series that has a run, from which the agent goes on."""
        listed = self._entries[: self._listed]
        return len(listed) < MAX_SERIES or any(it.run is not None for it in listed[1:])

    def _is_due(self, now: float) -> bool:
        if not (unlisted := self._entries[self._listed :]):
            return False
        # A JUNGFRAU has no buffer, so the frames of the living cannot wait long for a receiver that may be dead.
        silence_s = _UNFED_S if unlisted[0].arming.start == UNIQUE_START else _RECEIVER_SILENCE_S
        return all(
            it.reached in unlisted or it.drained_at > unlisted[0].known_at + _IN_FLIGHT_S
            for it in self._awake(now, silence_s)
        )

    def _series(self, entry: _Entry, unsaved_from: int | None, now: float) -> Series:
        self._review(entry, now)
        count, is_last = entry.count, entry is self._entries[self._listed - 1]
        may_grow = not is_last and count.captured != entry.arming.announced
        over = entry.ended and count.captured == count.seen and now > entry.active_at + _AWAIT_STRAGGLERS_S
        behind_s = count.behind_s(now, quiet=self._quiet or entry is not self._imaged)
        if is_last:
            behind_s = max([behind_s, *(it.count.waiting_s(now) for it in self._entries[self._listed :])])
        # Such a one may be overdue too: a register that has seen no image of the higher one takes it to follow a
        # reboot.
        out_of_turn = any(it.number > entry.number for it in self._entries[: self._entries.index(entry)])
        # A source that warns of its own images knows the cause, which the register can only guess.
        warnings = [
            it for it, at in entry.warned_at.items() if now < at + _WARNED_S
        ] or entry.warnings.values()
        return Series(
            entry.listed_as,
            entry.arming.first_frame,
            count.captured,
            entry.run,
            ended=over if is_last else not may_grow,
            late_below=count.late_below,
            late_s=count.worst_s,
            behind_s=min(behind_s, UNKNOWN_DELAY_S),
            misjudged=count.misjudged or entry.overdue or (out_of_turn and count.in_doubt),
            warnings=(*warnings, *count.warnings, *_if_short(entry) * (over or not is_last)),
            may_grow=may_grow,
            header=entry.arming.header,
            joined_late=entry.arming.first_frame > 0,
            rearmed=entry.arming.id != entry.arming.key,
            unsaved_from=unsaved_from,
            remembered=entry.remembered and count.seen == entry.arming.first_frame,
            frame_age=count.newest_age(now),
        )

    def _note_unsaved(self, report: ReportSightings, progress: _Progress, sighted: list[_Entry]) -> None:
        if report.oldest and (entry := self._by_id.get(report.oldest[0])):
            progress.unsaved_from = entry, report.oldest[1]
        elif sighted:
            progress.unsaved_from = sighted[0], report.sightings[0].numbers[0]
        elif report.drained and self._entries:
            last = self._entries[-1]
            over = last.ended and progress.heard_at > last.active_at + _AWAIT_END_S
            progress.unsaved_from = last, _BEYOND_ALL_IMAGES if over else last.count.seen

    def _unsaved(self, now: float) -> dict[_Entry, int]:
        """The oldest image that some receiver may yet save. -1: it is of a series before all that are listed."""
        oldest: dict[_Entry, int] = {}
        for it in self._receivers.values():
            it.unsaved_from = it.unsaved_from if it.may_hold_images(now) else None
        for entry, number in filter(None, (it.unsaved_from for it in self._receivers.values())):
            if (entry.run is not None or number < 0) and entry not in self._entries:
                entry, number = self._entries[0], -1
            oldest[entry] = min(oldest.get(entry, number), number)
        return oldest

    def _note(self, sighting: Sighting, progress: _Progress, now: float) -> _Entry:
        entry, before = self._by_key.get(sighting.key), None if sighting.retold else progress.reached
        if entry is None or (sighting.start and entry.arming.start not in (0, sighting.start)):
            name = f"{sighting.key}/{sighting.start:x}" if entry else sighting.key
            entry = self._remember(Arming(sighting.key, name, sighting.first_frame, listed_as=""), now)
            self._enter(entry, before, now)
        elif entry.overdue and self._is_current(before):
            self._take_as_new(entry)
        self._place(entry, before, bool(sighting.start))
        entry.remembered = False
        if not sighting.retold:
            progress.reached = entry
        if sighting.start:
            entry.arming.start, entry.arming.header = sighting.start, sighting.header
            entry.arming.saturation, entry.arming.announced = sighting.saturation, sighting.announced
            if sighting.unmasked:
                entry.warnings["mask"] = _UNMASKED
        if sighting.end and not entry.ended:
            entry.ended, entry.active_at = True, now
        entry.arming.under_way = not entry.ended and (entry.arming.under_way or sighting.images > 0)
        if sighting.images:
            if entry.run is None and entry not in (*self._overdue, *self._entries):
                entry.overdue = True  # It was dropped while it had no image.
                self._overdue.append(entry)
            entry.reviewed = entry.reviewed or (now, max(entry.count.seen, sighting.numbers[0]), 0)
            entry.received += sighting.images
            entry.warned_at |= dict.fromkeys(sighting.warnings, now)
            entry.active_at, self._quiet = now, False
            if entry is not self._imaged and not entry.overdue and entry in self._entries:
                later = self._entries[self._entries.index(entry) :]
                self._imaged = self._imaged if self._imaged in later else entry
            # A series that comes after a later one has been held up, whatever delay is declared.
            held_up = sighting.retold or entry.overdue
            idle_at = now - sighting.queued_s if sighting.queued_s < math.inf else progress.idle_at
            idle_at = -math.inf if held_up else idle_at
            entry.count.note(sighting, idle_at, now, in_turn=entry is self._imaged)
            if abs((drift_s := entry.count.drift_s) - entry.arming.drift_s) > _DRIFT_NOTED_S:
                entry.arming.drift_s = drift_s
            if entry is self._imaged:
                self._imaged_at, self._punctual = now, entry.count.is_punctual(sighting.times_s[1], now)
        return entry

    def _remember(self, arming: Arming, now: float) -> _Entry:
        entry = _Entry(arming, Count(arming.first_frame, self._stream, arming.drift_s), now, now)
        self._by_id[arming.id] = self._by_key[arming.key] = entry
        for known in self._by_id, self._by_key:
            if len(known) > _MAX_REMEMBERED:
                del known[next(iter(known))]
        return entry

    def _is_current(self, entry: _Entry | None) -> bool:
        return bool(entry and self._front and not entry.overdue and entry.turn >= self._front.turn)

    def _enter(self, entry: _Entry, before: _Entry | None, now: float) -> None:
        """A number below the newest listed is news from a receiver that lags, or else the detector has rebooted.

        If some receiver has reached the newest, a series that follows a reboot will come through its socket too.
        """
        if front := self._front:
            entry.reboots = front.reboots
            lower = entry.turn < front.turn and (before is None or before.turn < entry.turn)
            entry.overdue = lower and any(self._is_current(it.reached) for it in self._awake(now))
        (self._overdue if entry.overdue else self._entries).append(entry)

    def _take_as_new(self, entry: _Entry) -> None:
        """In some socket it follows the newest, so the detector has rebooted."""
        entry.overdue = False
        if entry in self._overdue:
            self._overdue.remove(entry)
            self._entries.append(entry)
        elif entry in self._entries[self._listed - 1 : self._listed] and self._front:
            entry.reboots, self._front = self._front.reboots + 1, entry

    def _place(self, entry: _Entry, before: _Entry | None, started: bool) -> None:
        """A quick receiver may have seen a later series first. But in one socket, only a reboot lowers the number."""
        if entry is not before and entry in self._entries[self._listed :]:
            if before is not None:
                straggler = entry.number == before.number - 1 and not started
                rebooted = entry.number <= before.number and not straggler
                entry.reboots = max(entry.reboots, before.reboots + rebooted)
            self._entries[self._listed :] = sorted(self._entries[self._listed :], key=lambda it: it.turn)

    def _review(self, entry: _Entry, now: float) -> None:
        if entry.reviewed is None:
            return
        at, seen, received = entry.reviewed
        if now > at + _REVIEW_S and entry.count.seen >= seen + _REVIEW_FRAMES:
            entry.warnings.pop("share", None)
            if entry.received - received < _LEAST_SHARE * (entry.count.seen - seen):
                entry.warnings["share"] = _SECOND_CLIENT
            entry.reviewed = now, entry.count.seen, entry.received
