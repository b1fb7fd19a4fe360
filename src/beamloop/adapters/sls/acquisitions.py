"""Turns joined frames into the gateway's series, one for each acquisition, and masks what they lack. No I/O.

The joiner says where an acquisition begins. Its images are numbered from the first frame that any of its ports caught.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.adapters.files.sls_numbering import TICK_DRIFT, usual_pulse_id
from beamloop.adapters.files.sls_ports import LEAST_SHARE
from beamloop.adapters.sls import phase, troubles
from beamloop.adapters.sls.buffer import Frame, Free
from beamloop.adapters.sls.dead_modules import DeadModules
from beamloop.adapters.sls.handover import Began, Ended, Handed, RingFrame, Trouble
from beamloop.adapters.sls.header import TICKS_HZ, TOP_RATE_HZ, AcquisitionId
from beamloop.adapters.sls.joiner import Joined
from beamloop.adapters.sls.lockstep import Lockstep
from beamloop.adapters.sls.ports import Position, Stretch
from beamloop.adapters.sls.ring import MASKED, NO_ROOM, Layout
from beamloop.control.log.claims import Stamp
from beamloop.model.records import JOIN_IN_DOUBT, NO_TAG, PHASE_UNKNOWN, Table
from beamloop.science.jungfrau_settings import SETTING_BITS
from beamloop.science.lost_packets import ROWS_A_PACKET

_SAME_START_S = 1.0
_MOST_RECENT = 10_000  # No batch has more acquisitions.


class Acquisition(msgspec.Struct, frozen=True):
    """What a restarted gateway needs in order to know an acquisition again."""

    name: str
    serial: int
    first_number: int
    began_at: float  # Unix time, as its first frame showed it.
    origin: float | None = None  # The same by the machine's monotonic clock, which no step moves.
    acquisition_id: AcquisitionId | None = None  # None in the note of a gateway that did not record it.
    under_way: bool = False  # Its end has not been seen.
    last_number: int | None = None  # Known once it has ended.
    # Its first number, if it was joined from ports with different ids, as after the restart of a receiver.
    ids_differed_from: int | None = None
    lasted_s: float = 0.0  # The timestamp of its latest frame, when the note was made.
    ran_on: bool | None = None  # See `phase`.
    has_phase: bool = (
        True  # Otherwise earlier shots may have been missed. With several machines, their run says.
    )

    @property
    def key(self) -> str:
        return f"{self.name}/{self.serial}"

    @property
    def number_after(self) -> int | None:
        last = self.last_number
        return None if last is None else phase.number_after(self.first_number, last, self.ran_on)


@dataclass
class Seen:
    """What this gateway can tell other machines of an acquisition."""

    acquisition: Acquisition
    was_set_back: bool
    lead_s: float  # Before `first`: see `phase`.
    n_passed: int  # See `Stretch`.
    first: Stamp
    published_after: float  # These two are of `first`.
    arrived_at: float
    latest: Stamp
    ended: bool = False
    number_due: int | None = None  # See `phase`.


class Acquisitions:
    """The acquisitions of one detector. `earlier` is the latest that this gateway knew before it started."""

    def __init__(
        self,
        random: Random,
        earlier: Acquisition | None,
        layout: Layout,
        free: Free,
        lockstep: Lockstep | None = None,
    ) -> None:
        self.latest = earlier or Acquisition("", 0, -1, -math.inf)
        self.recent: dict[str, Seen] = {}  # By key.
        self.dead_modules = DeadModules()
        self._random, self._layout, self._free = random, layout, free
        self.lockstep = lockstep or Lockstep(layout.n_ports)
        self._last: Position | None = None  # The highest that has been counted in the latest acquisition.
        self._last_time_s = 0.0
        self._lasted_s = self.latest.lasted_s  # The timestamp of the latest frame that was accepted.
        self._accepted: Joined | None = None  # The latest frame that the joiner has accepted.
        # By round and first number: the last frames of later acquisitions, which too few ports have sent so far.
        self._unclaimed: dict[Position, Joined] = {}

    def note(self) -> Acquisition:
        """What to give the next gateway as `earlier`."""
        return replace(self.latest, lasted_s=self._lasted_s)

    def messages(self, frame: Frame, joined: Joined, unix_lead_s: float) -> Iterator[Handed]:
        """The frame, after `Began` if it begins an acquisition. The cells that it does not hand on are freed.

        `unix_lead_s` is Unix time less the time of the clock by which parts arrive.
        """
        if not joined.accepted:
            for place, arrival in frame.arrivals.items():
                self._free(place, arrival.slot)
            yield from self._not_accepted(joined)
            return
        time_s, warnings = joined.ticks / TICKS_HZ, list[str]()
        arrivals = [frame.arrivals[located.part.place] for located in joined.parts]
        arrived_at = min(arrival.arrived_at for arrival in arrivals)
        origin, unix_s = arrived_at - time_s, arrived_at + unix_lead_s
        began_at, sent = origin + unix_lead_s, (min(it.published_after for it in arrivals), arrived_at)
        if not joined.begins:
            if self._last and joined.position[1] > self._last[1] + self._layout.stride:
                warnings.append(troubles.SKIPPED)
        elif self._accepted or not self._resumes(_earliest(joined), began_at, origin, time_s):
            if self._accepted and any(located.stretch.ended for located in self._accepted.parts):
                yield from self.end()
            yield from self._passed_over(joined, unix_s, arrived_at)
            yield from self._begin(joined, began_at, origin, unix_s, sent)
            if _earliest(joined).fell_without_id:
                yield Trouble(troubles.NUMBERS_RESTARTED)
        if self.latest.key not in self.recent:
            self._remember(joined, sent, was_set_back=False)
        self.recent[self.latest.key].latest = _stamp_of(joined)
        if self.latest.ids_differed_from is None and _ids_differ(joined):
            self.latest = replace(self.latest, ids_differed_from=self.latest.first_number)
        if not self.latest.under_way:
            self.latest = replace(self.latest, under_way=True, last_number=None)
        self._accepted, self._unclaimed = joined, {}
        yield self._placed(frame, joined, warnings)

    def steady_frames(self, model: Joined, reports: Table) -> Iterator[RingFrame]:
        """The frames of a steady stretch: see `joining`. `reports` is by frame and port, and begins with `model`'s."""
        first, reports = reports[0], reports[1:]
        places, shape = first["column"] * first["down"] + first["row"], (len(reports), self._layout.n_ports)
        slots, flashes, pulse_ids = np.full(shape, MASKED), np.full(shape, -1), np.zeros(shape, np.int64)
        slots[:, places], flashes[:, places] = reports["slot"], reports["flash"]
        pulse_ids[:, places] = reports["pulse_id"]
        columns = (
            reports["number"][:, 0],
            (model.ticks + reports["ticks"][:, 0] - first["ticks"][0]) / TICKS_HZ,
            slots,
            flashes,
            pulse_ids,
            reports["settings"] & SETTING_BITS,
            reports["published_after"].max(axis=1),
            reports["arrived_at"].min(axis=1),
        )
        for number, time_s, own_slots, own_flashes, own_ids, settings, published_after, arrived_at in zip(
            *(column.tolist() for column in columns), strict=True
        ):
            handed = self._frame((model.position[0], number), time_s)
            handed.settings, handed.published_after = frozenset(settings), published_after
            self.lockstep.note(number, own_flashes)
            self._place(handed, own_slots, own_ids, {}, model, arrived_at)
            yield handed

    def end(self) -> Iterator[Ended]:
        """The end of the latest acquisition, once."""
        if self.latest.under_way and self._last:
            self.latest = replace(self.latest, under_way=False, last_number=self._last[1])
            if seen := self.recent.get(self.latest.key):
                seen.ended = True
            yield Ended(self.latest.key)

    def _begin(
        self, joined: Joined, began_at: float, origin: float | None, unix_s: float, sent: tuple[float, float]
    ) -> Iterator[Handed]:
        stretch, due, has_phase = _earliest(joined), self.latest.number_after, True
        if self._layout.stride == 1:  # Otherwise the other machines have seen what this one has missed.
            has_phase = phase.is_first_shot(
                stretch.first_number, _lead_s(joined), self._layout.rate_hz, [due]
            )
            yield from self._missed_before((joined.position[0], stretch.first_number), unix_s)
        name, serial = f"jungfrau-{self._random.getrandbits(62):x}", self.latest.serial + 1
        used = self._last[1] if self._last else self.latest.last_number or self.latest.first_number
        if (
            seen := self.recent.get(self.latest.key)
        ) and seen.was_set_back:  # It may have had only one frame.
            used = max(used, self.latest.first_number + self._layout.stride - 1)
        self.latest = Acquisition(
            name,
            serial,
            stretch.first_number,
            began_at,
            origin,
            stretch.acquisition_id,
            under_way=True,
            ran_on=phase.runs_on(stretch.first_number, used, [due]),
            has_phase=has_phase,
        )
        self._last, self._last_time_s, self._lasted_s = None, 0.0, 0.0
        self.lockstep.begin()
        self._remember(joined, sent, was_set_back=stretch.first_number <= max(used, self._layout.stride))
        self.recent[self.latest.key].number_due = due
        yield Began(self.latest.key)

    def _remember(self, joined: Joined, sent: tuple[float, float], *, was_set_back: bool) -> None:
        stamp, n_passed = _stamp_of(joined), min(located.stretch.n_passed for located in joined.parts)
        self.recent[self.latest.key] = Seen(
            self.latest, was_set_back, _lead_s(joined), n_passed, stamp, *sent, stamp
        )
        if len(self.recent) > _MOST_RECENT:
            del self.recent[next(iter(self.recent))]

    def _missed_before(self, start: Position, unix_s: float) -> Iterator[Handed]:
        """If the numbers have run on, the next acquisition's start bounds what was missed of the latest."""
        latest, (round_, first_number) = self.latest, start
        if not latest.under_way:
            # The client skips one number when it brings the modules level after a stop.
            if not self._last and latest.last_number and first_number > latest.last_number + 2:
                yield Trouble(troubles.NUMBERS_MISSED.format(latest.last_number + 1, first_number - 1))
            return
        last_round, last_number = self._last or (round_, latest.first_number)
        most_frames = TOP_RATE_HZ * (unix_s - latest.began_at)  # Any higher number was set by somebody.
        if last_round != round_ or not last_number < first_number <= latest.first_number + most_frames:
            return
        # The counter believes a long step only if two images show it. Their time is unknown, but after the last one's.
        for number in range(max(first_number - 2, last_number + 1), first_number):
            yield self._lost((round_, number), self._last_time_s + 1 / TOP_RATE_HZ, troubles.END_MISSED)
        yield from self.end()

    def _not_accepted(self, joined: Joined) -> Iterator[Handed]:
        """Such a frame is listed as missing at once only if it is known to be of the latest acquisition."""
        if not joined.begins:
            yield self._lost(joined.position, joined.ticks / TICKS_HZ, troubles.TOO_LITTLE)
        elif joined.parts:
            start = joined.position[0], _earliest(joined).first_number
            self._unclaimed[start] = joined
            yield Trouble(troubles.UNMATCHED)

    def _passed_over(self, following: Joined, unix_s: float, now: float) -> Iterator[Handed]:
        """The acquisitions that too few ports sent. Until a later one began, the others could have been late."""
        next_start = following.position[0], _earliest(following).first_number
        # Only a port that is in the frames on both sides is known to have sent other shots between them.
        places = _places(following) & _places(self._accepted or following)
        for start, joined in sorted(self._unclaimed.items()):
            is_earlier = joined.position < next_start and places & _places(joined)
            if is_earlier and (not self._last or self._last < start):
                yield from self._begin(joined, -math.inf, None, unix_s, (-math.inf, now))
                yield self._lost(joined.position, joined.ticks / TICKS_HZ, troubles.TOO_LITTLE)
                yield from self.end()

    def _placed(self, frame: Frame, joined: Joined, warnings: list[str]) -> RingFrame:
        n_packets, parts = self._layout.rows // ROWS_A_PACKET, [located.part for located in joined.parts]
        arrivals, slots, flashes = (
            dict(frame.arrivals),
            [MASKED] * self._layout.n_ports,
            [-1] * self._layout.n_ports,
        )
        pulse_ids = [0] * self._layout.n_ports
        used = [arrivals.pop(part.place) for part in parts]
        for part, arrival in zip(parts, used, strict=True):
            slots[part.place], flashes[part.place] = arrival.slot, arrival.flash
            pulse_ids[part.place] = arrival.pulse_id
        for place, arrival in arrivals.items():
            self._free(place, arrival.slot)
        handed = self._frame(joined.position, joined.ticks / TICKS_HZ)
        handed.settings, handed.warnings = (
            frozenset(part.det_spec3 & SETTING_BITS for part in parts),
            tuple(warnings),
        )
        handed.published_after = max(arrival.published_after for arrival in used)
        self.lockstep.note(joined.position[1], flashes)
        lost = {
            part.place: n_packets - part.packet_number for part in parts if part.packet_number < n_packets
        }
        self._place(handed, slots, pulse_ids, lost, joined, min(arrival.arrived_at for arrival in used))
        return handed

    def _place(
        self,
        handed: RingFrame,
        slots: list[int],
        pulse_ids: list[int],
        lost: dict[int, int],
        joined: Joined,
        now: float,
    ) -> None:
        """Fill in the slots that are to be used, or why the frame is lost, and free the other cells.

        `lost` has the numbers of lost packets by place.
        """
        self._lasted_s = handed.time_s
        handed.pulse_id, of_other_shots = self._shot_of(pulse_ids)
        # Pulse ids settle the doubt, since a port with another is masked.
        if joined.in_doubt and not all(pulse_ids[located.part.place] for located in joined.parts):
            handed.tag, handed.warnings = JOIN_IN_DOUBT, (*handed.warnings, troubles.IN_DOUBT)
        if min(slots) >= 0 and not (lost or of_other_shots):
            handed.slots = tuple(slots)
            self.dead_modules.note((), now)
            return
        if slots.count(NO_ROOM) == len(slots):  # As most frames of an overload are.
            handed.why_lost, handed.warnings = troubles.NO_ROOM, (troubles.DROPPED + troubles.NO_ROOM,)
            return
        lacking = of_other_shots | {
            place: troubles.MISMATCHED if place in joined.mismatched else troubles.NO_PORT
            for place, slot in enumerate(slots)
            if slot == MASKED
        }
        n_lost = sum(count for place, count in lost.items() if place not in lacking)
        if NO_ROOM in slots:
            handed.why_lost = troubles.NO_ROOM
            handed.warnings += (troubles.DROPPED + handed.why_lost,)
        else:
            handed.warnings += tuple(why.format(place) for place, why in lacking.items())
            handed.warnings += (troubles.LOST_PACKETS,) * bool(n_lost)
            if len(slots) - len(lacking) - n_lost * ROWS_A_PACKET / self._layout.rows < LEAST_SHARE * len(
                slots
            ):
                handed.why_lost = troubles.TOO_LITTLE
            else:
                handed.slots = tuple(MASKED if place in lacking else slot for place, slot in enumerate(slots))
                self.dead_modules.note(lacking, now)
        for place, slot in enumerate(slots):
            if handed.why_lost or place in lacking:
                self._free(place, slot)

    def _shot_of(self, pulse_ids: list[int]) -> tuple[int, dict[int, str]]:
        """The frame's pulse id, and the places that hold another shot, each with what shows that."""
        if 0 not in pulse_ids and min(pulse_ids) == max(pulse_ids):
            return pulse_ids[0], {}
        usual = usual_pulse_id(pulse_ids)
        return usual, {
            place: troubles.OTHER_PULSE if own else troubles.OUT_OF_STEP
            for place, own in enumerate(pulse_ids)
            if (own != usual if own else place in self.lockstep.masked)
        }

    def _lost(self, position: Position, time_s: float, reason: str) -> RingFrame:
        return replace(self._frame(position, time_s), why_lost=reason, warnings=(troubles.DROPPED + reason,))

    def _frame(self, position: Position, time_s: float) -> RingFrame:
        if not self._last or position > self._last:
            self._last, self._last_time_s = position, time_s
        tag = NO_TAG if self.latest.has_phase else PHASE_UNKNOWN
        return RingFrame(self.latest.key, position[1] - self.latest.first_number, time_s, tag=tag)

    def _resumes(self, stretch: Stretch, began_at: float, origin: float, time_s: float) -> bool:
        """Whether a restarted gateway's first frame is of the acquisition that it knew before.

        It cannot have seen the numbers fall while it was down, so the time of the start must fit too. That time is
        as late as the stream is, but no other acquisition can have begun while the known one lasted.
        """
        latest = self.latest
        apart_s = abs(began_at - latest.began_at)
        if latest.origin is not None:
            apart_s = min(apart_s, abs(origin - latest.origin))
        same_id = latest.acquisition_id in (None, stretch.acquisition_id) or bool(latest.ids_differed_from)
        same_time = apart_s < min(max(_SAME_START_S, latest.lasted_s / 2) + TICK_DRIFT * time_s, time_s)
        return latest.first_number == stretch.first_number and same_id and same_time


def _stamp_of(joined: Joined) -> Stamp:
    return Stamp(joined.position[1], {it.part.place: it.part.timestamp / TICKS_HZ for it in joined.parts})


def _lead_s(joined: Joined) -> float:
    return min(phase.lead_s(located.part) for located in joined.parts)


def _places(joined: Joined) -> set[int]:
    return {located.part.place for located in joined.parts}


def _ids_differ(joined: Joined) -> bool:
    return len({located.stretch.acquisition_id for located in joined.parts}) > 1


def _earliest(joined: Joined) -> Stretch:
    """That of the port which caught most of the acquisition's start."""
    stretches = (located.stretch for located in joined.parts)
    return min(stretches, key=lambda stretch: (stretch.first_number, stretch.place))
