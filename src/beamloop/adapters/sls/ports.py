"""Which shot each port's part is of. No I/O: parts and their times of arrival go in, and positions come out.

Users may set the frame number back, so a position is a round and a number. Three rules give it:

1. A port's round rises when its numbers fall: an acquisition's first is not above the last that the port has sent.
   Neither silence nor lateness moves it, so an old queue stays old.
2. A port that missed a fall is in too early a round. Its parts are not used while they come in step with those of a
   later round. It joins that round after `_IN_STEP_FOR_S` of that or at the acquisition's end, or at once if both
   began after a long pause.
3. Half of the ports begin an acquisition alone only if `Stretch.has_new_shots`. Otherwise they may be sending counted
   shots under other numbers, so their frames are strays, and the fall that led to them is forgotten.
   That is known at once if the other half sends the same acquisition at the same time.
"""

import math
from dataclasses import dataclass, field

from beamloop.adapters.files.sls_numbering import TICK_DRIFT
from beamloop.adapters.sls.header import TICKS_HZ, Part
from beamloop.science.lost_packets import ROWS_A_PACKET

JUMP_S = 0.3  # Timestamps that count from so much later after a gap may be those of another acquisition.
_PACE_SHOWN_S, _CATCHING_UP_S = 0.5, 0.1  # A backlog gains more than the second within the first.
_IN_STEP_S, _IN_STEP_FOR_S = 0.05, 1.0  # A backlog that is draining is not in step for so long.
_MOST_APART_S = 0.4  # A sound port may always be so much later than another.
_LONG_PAUSE_S = 10.0

Position = tuple[int, int]
"""How often the frame numbers had fallen, and the frame number."""
START: Position = (0, -1)


@dataclass
class Pace:
    """When a port's timestamp 0 would have come, by its parts since its acquisition began or its timestamps jumped."""

    jumped: bool = False
    queued: bool = (
        False  # It began on the heels of what may be a backlog, so its times of arrival show nothing.
    )
    origin: float = math.inf  # By the promptest part.
    latest_origin: float = math.inf
    first_origin: float = math.inf
    first_s: float = math.inf  # The first timestamp, and the latest.
    time_s: float = 0.0
    settled_origin: float = math.inf  # `origin` has not gained `_IN_STEP_S` on this since `settled_at`.
    settled_at: float = math.inf

    def note(self, time_s: float, now: float) -> None:
        if self.first_s == math.inf:
            self.first_origin, self.first_s = now - time_s, time_s
        self.origin = min(self.origin + TICK_DRIFT * abs(time_s - self.time_s), now - time_s)
        self.latest_origin, self.time_s = now - time_s, time_s
        if self.origin < self.settled_origin - _IN_STEP_S:
            self.settled_origin, self.settled_at = self.origin, now

    def matches(self, other: "Pace") -> bool:
        """Whether the two have sent alike timestamps at the same time."""
        if any(it.queued and it.is_backlog is not False for it in (self, other)):
            return False
        overlap = min(self.time_s, other.time_s) > max(self.first_s, other.first_s) - _IN_STEP_S
        return overlap and abs(self.origin - other.origin) < _IN_STEP_S

    @property
    def began_at(self) -> float:
        return self.first_origin + self.first_s

    @property
    def heard_at(self) -> float:
        return self.latest_origin + self.time_s

    def may_hold_up(self, now: float) -> bool:
        """Whether a part that comes now may have lain in a queue behind these."""
        return not self.is_live and abs(now - self.heard_at) < 2 * _IN_STEP_S

    @property
    def is_live(self) -> bool:
        """Whether the parts have shown that they come at the pace at which they were taken."""
        span_s = self.time_s - self.first_s
        return span_s > _IN_STEP_S and self.first_origin - self.origin < span_s / 10

    @property
    def seems_live(self) -> bool:
        """For when no more parts can be waited for. In doubt, they are taken to have been held up."""
        return self.is_live if self.is_backlog is None else not self.is_backlog

    @property
    def is_steady(self) -> bool:
        return self.origin > self.first_origin - _IN_STEP_S

    @property
    def keeps_time(self) -> bool:
        """Whether nothing points to a backlog, or it has drained."""
        prompt = self.is_steady and (self.is_live or not self.queued)
        return prompt or self.heard_at > self.settled_at + _IN_STEP_FOR_S

    @property
    def is_backlog(self) -> bool | None:
        """Whether the parts come faster than they were taken. None until enough have come."""
        if self.origin < self.first_origin - _CATCHING_UP_S:
            return True
        return False if self.time_s >= self.first_s + _PACE_SHOWN_S else None


@dataclass
class _Reach:
    """The last position that a port has sent of an acquisition, or that its strays may stand for."""

    position: Position = START
    by_strays: bool = False


@dataclass
class _Tally:
    """One port's acquisitions that are over."""

    seen: int = 0  # By an end, which comes for one without frames too, by a fall, or by the file index.
    missed: int = 0


@dataclass(eq=False)
class Stretch:
    """What one port has sent of one acquisition."""

    follows: Position = START
    round: int = 0
    first_number: int = -1
    number: int = -1
    file_index: int = 0
    after_pause: bool = False
    before: _Reach = field(default_factory=_Reach)  # That of the port's previous stretch.
    reach: _Reach = field(default_factory=_Reach)
    pace: Pace = field(default_factory=Pace)
    counted_in: int = -1  # The round of the port's latest frame that was no stray, in any stretch.
    tally: _Tally = field(default_factory=_Tally)
    seen_before: int = 0
    is_new: bool = False  # It is no acquisition's rest after a restart of the receiver.
    ended: bool = False
    out_of_step: bool = False  # See `serials.py`.
    stray: bool = False
    misnumbered: bool = False  # Half of the ports send its shots at earlier positions.
    model: "Stretch | None" = None  # One of a later round, with which it is in step.
    in_step_since: float = math.inf

    @property
    def is_doubted(self) -> bool:
        return self.misnumbered or self.model is not None

    @property
    def first(self) -> Position:
        return self.round, self.first_number

    @property
    def at(self) -> Position:
        return self.round, self.number

    @property
    def serial(self) -> int:
        """How many acquisitions came before it, as far as its port knows."""
        return self.seen_before + self.tally.missed

    def end(self) -> None:
        self.ended = True
        self.tally.seen += 1

    def is_surely_with(self, other: "Stretch") -> bool:
        """For two of one position: whether numbers that ran on, or their times, show one acquisition."""
        ran_on = any(it.follows > START and it.round == it.follows[0] for it in (self, other))
        one, two = self.pace, other.pace
        # Where their latest parts can be compared, their clocks need not agree.
        apart_s = one.heard_at - two.heard_at if self.number == other.number else one.origin - two.origin
        overlap = not (self.ended or other.ended) or self._overlap_s(other) > _MOST_APART_S
        in_time = one.keeps_time and two.keeps_time and (overlap or abs(apart_s) < _IN_STEP_S)
        return in_time or (ran_on and self.first_number == other.first_number)

    def is_forgotten(self, front: Position) -> bool:
        """Whether the port's next stretch is placed as if this one had not been sent."""
        return self.misnumbered or (self.stray and self.first > front)

    def judge(self, front: Position, *, stray: bool) -> None:
        """Note what became of one of its frames. `front` is the latest position that was no stray's."""
        self.stray = stray and self.first > front
        self.reach.position, self.reach.by_strays = front if self.stray else self.at, self.stray

    def has_new_shots(self, front: Position, front_arrived_at: float) -> bool:
        """Whether those beyond `front`, the latest frame that was counted, are later shots than that frame.

        They are if the port has sent that frame, or shares its numbers, or sends live and began after it.
        """
        sent_front = self.before.position >= front and not (self.before.by_strays and self.pace.queued)
        began_later = self.pace.is_live and self.pace.began_at > front_arrived_at + _IN_STEP_S
        shares_numbers = self.first <= front or self.counted_in == self.round == front[0]
        return sent_front or shares_numbers or began_later

    def is_numbered_beyond(self, other: "Stretch") -> bool:
        """For one that sends the same shots. A port that only missed the start has the same numbers for them."""
        if self.round != other.round:
            return self.round > other.round and not self.is_in_step_with(other)
        return self.first_number > other.number and other.pace.time_s > self.pace.first_s + _IN_STEP_S

    def is_in_step_with(self, other: "Stretch") -> bool:
        alike = self.first_number == other.first_number or abs(self.number - other.number) <= 1
        return alike and self.sends_with(other)

    def sends_with(self, other: "Stretch") -> bool:
        """Whether the two send one acquisition, whatever their numbers.

        If their clocks or delays differ, their beginnings show it. Short ones can begin as close, so they are counted.
        """
        one, two = self.pace, other.pace
        close = one.keeps_time and two.keeps_time and abs(one.began_at - two.began_at) < _MOST_APART_S
        counted = self.is_new and other.is_new and self.serial == other.serial
        same = counted or self._overlap_s(other) > _IN_STEP_FOR_S
        return one.matches(two) or (close and same)

    def _overlap_s(self, other: "Stretch") -> float:
        """For how long both have been sending."""
        return min(self.pace.heard_at, other.pace.heard_at) - max(self.pace.began_at, other.pace.began_at)

    def was_in_step_with(self, model: "Stretch") -> bool:
        """At its end. A few parts of a backlog can be in step with a later acquisition by chance."""
        shown = self.pace.is_live or self.serial == model.serial or not self.pace.jumped
        return shown and self.pace.is_steady and model.pace.is_steady


class Ports:
    """`stretches` has the latest of each port."""

    def __init__(self, n_ports: int) -> None:
        self.stretches = [Stretch() for _ in range(n_ports)]
        self._heard_at, self._resumed_at = math.inf, -math.inf

    def advance(self, port: int, part: Part, front: Position, now: float) -> Position | None:
        """None for what a packet that was overtaken has made the receiver send, and where the round is in doubt."""
        it, whole = self.stretches[port], part.packet_number * ROWS_A_PACKET >= part.shape[1]
        repeats = part.frame_number <= it.number
        if repeats and part.frame_index and not it.ended and not whole:
            return None
        self._resumed_at = now if now > self._heard_at + _LONG_PAUSE_S else self._resumed_at
        self._heard_at, time_s = now, part.timestamp / TICKS_HZ
        if repeats or it.ended or (part.first_number, part.file_index) != (it.first_number, it.file_index):
            pace, tally = Pace(queued=it.pace.may_hold_up(now)), it.tally
            fell = part.first_number <= it.number
            is_new = fell or it.ended or it.at == START
            tally.seen += fell and not it.ended
            if it.at != START:
                tally.seen = max(tally.seen, it.seen_before + part.file_index - it.file_index)
            if it.model and it.was_in_step_with(it.model):
                it = it.model
            follows = it.follows if it.is_forgotten(front) else it.at
            it = self.stretches[port] = Stretch(
                follows,
                follows[0] + (part.first_number <= follows[1]),
                part.first_number,
                file_index=part.file_index,
                after_pause=now < self._resumed_at + _IN_STEP_S,
                before=it.reach,
                pace=pace,
                counted_in=it.counted_in,
                tally=tally,
                seen_before=tally.seen,
                is_new=is_new,
            )
        elif (
            part.packet_number
            and part.frame_number > it.number + 1
            and now - time_s > it.pace.latest_origin + JUMP_S
        ):
            it.pace, it.in_step_since = Pace(jumped=True), math.inf
        it.number = part.frame_number
        if part.packet_number:  # Otherwise it has no timestamp.
            it.pace.note(time_s, now)
        if any(other.first != it.first for other in self.stretches):
            for other in self.stretches:
                self._level(other, now)
                if other.first > front and self._is_outvoted(other, front):
                    other.misnumbered, other.reach.position = True, front
        it.judge(front, stray=it.stray or it.misnumbered)
        return None if it.is_doubted else it.at

    def _is_outvoted(self, it: Stretch, front: Position) -> bool:
        # A port whose last acquisition was misnumbered may reach the front only by repeating counted numbers.
        sound = (
            other
            for other in self.stretches
            if not (other.before.by_strays and other.first <= other.before.position)
        )
        counted = (other for other in sound if other.at >= front and not other.pace.is_backlog)
        rivals = sum(it.sends_with(other) and it.is_numbered_beyond(other) for other in counted)
        return 2 * rivals >= len(self.stretches)

    def _level(self, it: Stretch, now: float) -> None:
        others = filter(None, (it.model, *self.stretches))
        it.model = next(
            (other for other in others if other.round > it.round and it.is_in_step_with(other)), None
        )
        it.in_step_since = min(it.in_step_since, now) if it.model else math.inf
        lasted = it.pace.heard_at >= it.in_step_since + _IN_STEP_FOR_S
        if it.model and (lasted or (it.after_pause and it.model.after_pause)):
            it.round, it.follows, it.model, it.pace.jumped = it.model.round, it.model.follows, None, False
