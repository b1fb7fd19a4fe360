"""What all receivers together know about each arming of the detector. Pure: sightings and the time go in.

The stream deals its messages out among the receivers, so `start`, images and `end` come in any order. The count is one
more than the highest image id seen, whatever `start` announced. The stream is the only counter there is, and it can
fall behind: images that were counted later than `counter_lag_s` allows are found by their timestamps, and marked.

Listing a series makes the count of the one before it final. So it waits until every receiver has reached that series or
has found its socket empty. The network may still hold images back, so a series that is short of what it announced is
marked, and the agent leaves a transition at its end for them.
"""

import math
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from beamloop.adapters.dectris.lateness import UNKNOWN_DELAY_S, Lateness
from beamloop.adapters.dectris.protocol import Arming, BookCopy, Noted, ReportSightings, SeriesKnown, Sighting
from beamloop.control.instrument import MAX_SERIES, Series

LEAST_LAG_S = 0.1
_UNSEEN_LAG_S = 0.03  # What the promptest image is taken to need from its exposure to here.
_AWAIT_START_S = 0.5  # Then frames go on with the geometry's photon energy.
_AWAIT_STRAGGLERS_S = 1.0  # After `end`.
_IN_FLIGHT_S = 0.03  # A socket that is still empty after this holds nothing older.
_RECEIVER_SILENCE_S = 5.0  # Then no series waits for it.
_MID_SERIES = 256  # A series that is first seen at a later image was joined midway.
_WILD_STEP = 1 << 17  # An id so far beyond the count needs a second one near it.
_REVIEW_S, _REVIEW_FRAMES, _LEAST_SHARE = 1.0, 8, 0.8

_SECOND_CLIENT = (
    "detector: many of its images never reach the gateway. Most likely a second client is attached to the stream "
    "and takes its share: disconnect it. Otherwise the detector's buffer has overflowed."
)
_UNMASKED = "detector: it is not applying its pixel mask. Enable that, or give the cluster a mask of its own."


@dataclass(eq=False)
class _Entry:
    arming: Arming
    lateness: Lateness
    known_at: float
    active_at: float
    captured: int
    run: int | None = None
    ended: bool = False
    received: int = 0
    wild: int = -_WILD_STEP  # The newest image id that lay far beyond the count.
    reboots: int = 0  # How often the detector's series numbers had begun again before it.
    reviewed: tuple[float, int, int] | None = None  # When, and the counts of captured and received then.
    warnings: dict[str, str] = field(default_factory=dict)

    @property
    def number(self) -> int:
        return int(self.arming.key.rpartition("/")[2])


@dataclass
class _Progress:
    """Of one receiver."""

    heard_at: float
    drained_at: float = -math.inf
    reached: _Entry | None = None


class SeriesBook:
    def __init__(self, counter_lag_s: float, random: Random, copy: BookCopy | None, now: float) -> None:
        self._allowed_s = counter_lag_s - _UNSEEN_LAG_S
        self._random = random
        self._id = random.getrandbits(62)
        copy = copy or BookCopy([], 0, [])
        self._entries: list[_Entry] = []
        self._listed = copy.listed  # How many of the entries a reading has shown.
        self._receivers = {lane: _Progress(now) for lane in copy.lanes}
        for it in copy.entries:
            lateness = Lateness(self._allowed_s)
            lateness.judge(it.captured, UNKNOWN_DELAY_S, now)
            self._entries.append(
                _Entry(
                    replace(it.arming), lateness, now, now, it.captured, it.run, it.ended, reboots=it.reboots
                )
            )

    def copy(self) -> BookCopy:
        entries = [Noted(it.arming, it.captured, it.run, it.ended, it.reboots) for it in self._entries]
        return BookCopy(entries, self._listed, list(self._receivers))

    @property
    def newest(self) -> Arming | None:
        return self._entries[-1].arming if self._entries else None

    def note(self, report: ReportSightings, now: float) -> SeriesKnown:
        progress, ids = self._receivers.setdefault(report.lane, _Progress(now)), []
        progress.heard_at = now
        if report.drained:
            progress.drained_at = now
        for entry in self._entries:
            captured = report.counted.get(entry.arming.id, 0)
            if captured > entry.captured and _is_believed(entry, captured - 1, captured - 1):
                entry.captured, entry.active_at = captured, now
                entry.lateness.judge(captured, UNKNOWN_DELAY_S, now)
        for sighting in report.sightings:
            entry = self._note(sighting, now)
            self._place(entry, progress.reached, bool(sighting.start))
            progress.reached = entry
            ids.append(entry.arming.id)
        ready = {
            entry.arming.id: (entry.run, entry.arming.photon_ev)
            for entry in self._entries
            if entry.run is not None and (entry.arming.start or now > entry.known_at + _AWAIT_START_S)
        }
        waiting = [it.arming.id for it in self._entries if it.arming.id not in ready]
        saturation = {it.arming.id: it.arming.saturation for it in self._entries if it.arming.id in ready}
        return SeriesKnown(self._id, ids, ready, waiting, saturation)

    def assign(self, series_id: str, run: int) -> None:
        for entry in self._entries:
            if entry.arming.id == series_id:
                entry.run = run

    def read(self, now: float) -> list[Series]:
        while (unlisted := self._entries[self._listed :]) and all(
            it.reached in unlisted
            or it.drained_at > unlisted[0].known_at + _IN_FLIGHT_S
            or it.heard_at < now - _RECEIVER_SILENCE_S
            for it in self._receivers.values()
        ):
            unlisted[0].lateness.judge(unlisted[0].captured, now - unlisted[0].known_at, now)
            self._listed += 1
        return [self._series(entry, now) for entry in self._entries[: self._listed]]

    def _series(self, entry: _Entry, now: float) -> Series:
        self._review(entry, now)
        may_grow = entry is not self._entries[self._listed - 1] and entry.captured != entry.arming.announced
        return Series(
            entry.arming.id,
            entry.arming.first_frame,
            entry.captured,
            entry.run,
            ended=entry.ended and not may_grow and now > entry.active_at + _AWAIT_STRAGGLERS_S,
            late_below=entry.lateness.below,
            late_s=entry.lateness.worst_s,
            warnings=tuple(entry.warnings.values()),
            may_grow=may_grow,
            header=entry.arming.header,
            joined_late=entry.arming.first_frame > 0,
        )

    def _note(self, sighting: Sighting, now: float) -> _Entry:
        entry = next((it for it in reversed(self._entries) if it.arming.key == sighting.key), None)
        if entry is None or (sighting.start and entry.arming.start not in (0, sighting.start)):
            first_frame = sighting.numbers[0] if sighting.numbers[0] >= _MID_SERIES else 0
            entry = self._add(
                Arming(sighting.key, f"{sighting.key}/{self._random.getrandbits(48):x}", first_frame), now
            )
        if sighting.start:
            entry.arming.start, entry.arming.photon_ev = sighting.start, sighting.photon_ev
            entry.arming.saturation, entry.arming.announced = sighting.saturation, sighting.announced
            entry.arming.header = sighting.header
            if sighting.unmasked:
                entry.warnings["mask"] = _UNMASKED
        if sighting.end and not entry.ended:
            entry.ended, entry.active_at = True, now
        if sighting.images:
            entry.reviewed = entry.reviewed or (now, max(entry.captured, sighting.numbers[0]), 0)
            entry.received += sighting.images
            entry.active_at = now
            if not _is_believed(entry, *sighting.numbers):
                sound = sighting.numbers[0] if sighting.numbers[0] < entry.captured + _WILD_STEP else -1
                sighting = replace(sighting, numbers=(sound, sound), times_s=(sighting.times_s[0],) * 2)
            if sighting.numbers[1] >= entry.captured:
                times_s, skipped = sighting.times_s, sighting.numbers[1] >= entry.captured + sighting.images
                # The images in between may have lain with a silent receiver since the last one that was seen.
                if skipped and any(it.heard_at < now - self._allowed_s for it in self._receivers.values()):
                    times_s = 0.0, times_s[1]
                entry.captured = sighting.numbers[1] + 1
                entry.lateness.note(entry.captured, times_s, now)
        return entry

    def _add(self, arming: Arming, now: float) -> _Entry:
        lateness = Lateness(self._allowed_s)
        self._entries.append(entry := _Entry(arming, lateness, now, now, arming.first_frame))
        entry.reboots = self._entries[self._listed - 1].reboots if self._listed else 0
        if len(self._entries) > MAX_SERIES:
            del self._entries[0]
            self._listed = max(self._listed - 1, 0)
        return entry

    def _place(self, entry: _Entry, before: _Entry | None, started: bool) -> None:
        """A quick receiver may have seen a later series first. But in one socket, only a reboot lowers the number."""
        if entry is not before and entry in self._entries[self._listed :]:
            if before is not None:
                straggler = entry.number == before.number - 1 and not started
                rebooted = entry.number <= before.number and not straggler
                entry.reboots = max(entry.reboots, before.reboots + rebooted)
            self._entries[self._listed :] = sorted(
                self._entries[self._listed :], key=lambda it: (it.reboots, it.number)
            )

    def _review(self, entry: _Entry, now: float) -> None:
        if entry.reviewed is None:
            return
        at, captured, received = entry.reviewed
        if now > at + _REVIEW_S and entry.captured >= captured + _REVIEW_FRAMES:
            entry.warnings.pop("share", None)
            if entry.received - received < _LEAST_SHARE * (entry.captured - captured):
                entry.warnings["share"] = _SECOND_CLIENT
            entry.reviewed = now, entry.captured, entry.received


def _is_believed(entry: _Entry, lowest: int, highest: int) -> bool:
    """The count never comes back, so one damaged id must not take it beyond the rest of the series."""
    if highest < entry.captured + _WILD_STEP:
        return True
    before, entry.wild = entry.wild, highest
    return any(0 < abs(highest - other) < _WILD_STEP for other in (lowest, before))
