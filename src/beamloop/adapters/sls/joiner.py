"""Decides which parts of a JUNGFRAU's streams make a frame. It sees headers and when they were sent, but no pixels.

**Invariant: no frame holds two shots unless it is marked as in doubt, and no shot is saved twice**, however the ports
are delayed and whenever the caller stops waiting for them. Three rules give that:

1. Parts are joined only if they have the same position (see `ports`), and their ids and timestamps do not disagree.
2. An acquisition that has no new id, and begins with the same number as the one before, has the same headers. Its
   frames are in doubt unless the ports' times show that they have the same one of the two.
3. Frames are accepted in each port's own order. Each needs more than half of the ports, or else exactly half, with one
   that has taken part in the latest acquisition, or with the next numbers or id and a start after the other half fell
   silent. So two halves that number the same shots differently cannot both be saved.

It assumes that modules which begin together were given one number, and that no two acquisitions have one id on
different receivers. Lost messages then do no harm if the numbers always run on, or if every acquisition has an id.
Where numbers fall without one, a stream that loses an acquisition's first or last frames can hide the fall.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from beamloop.adapters.files.sls_numbering import Numbering
from beamloop.adapters.sls.header import Part
from beamloop.adapters.sls.ports import ANY_TIME, Ports, Position, Stretch, Window

_SILENT_S = 0.25  # One half of the ports may publish a shot later than the other, but not by so much.


class Located(NamedTuple):
    """A part, and where it belongs."""

    part: Part
    stretch: Stretch
    position: Position
    sequence: int  # It rises with each part that the joiner is given.


class Joined(NamedTuple):
    """The decision on the parts of one position."""

    position: Position
    parts: list[Located]  # Those that are of one shot. The pixels of any others must not be used.
    accepted: bool  # Otherwise too few ports agree on it.
    begins: bool  # It is not of the acquisition of the frame that was accepted before it.
    ticks: int  # Its timestamp.
    mismatched: Collection[int] = ()  # The places that it lacks because their numbers or ids differ.
    in_doubt: bool = False  # Its parts may be of different acquisitions.


@dataclass
class _Acquisition:
    model: Stretch  # That of one of its ports. The others are compared with it.
    numbering: Numbering
    members: dict[int, Stretch] = field(default_factory=dict)  # By place: the ports that have taken part.

    def includes(self, stretch: Stretch) -> bool:
        if self.members.get(stretch.place) is stretch:
            return True
        same_start = (stretch.round, stretch.first_number) == (self.model.round, self.model.first_number)
        return same_start and stretch.agrees_with(self.model)


class Joiner:
    """Give each port's parts to `locate` in the order in which it sent them, and those of one position to `join`."""

    def __init__(self, n_ports: int, ids_differed_from: int | None = None) -> None:
        self.ports = Ports(n_ports, ids_differed_from)
        self.front: Position = (0, -1)  # Of the latest frame that was accepted.
        self._n_ports = n_ports
        self._latest = _Acquisition(Stretch(), Numbering(n_ports))
        self._sequence = 0
        self._used_up_to = [0] * n_ports  # By place: the sequence of the last part of an accepted frame.

    def end(self, port: int) -> None:
        self.ports.stretches[port].n_ends += 1

    def locate(self, port: int, part: Part, sent: Window = ANY_TIME) -> Located | None:
        """None if the part says nothing about any shot. It is too late if its position is not beyond `front`."""
        if (stretch := self.ports.advance(port, part, sent)) is None:
            return None
        model = self._latest.model
        if stretch.round != model.round and stretch.was_set_like(model):
            stretch.round = model.round  # It had missed a fall, or fallen alone.
        self._sequence += 1
        if stretch.position <= self.front and self.is_current(stretch):
            self._latest.members[part.place], self._used_up_to[part.place] = stretch, self._sequence
        return Located(part, stretch, stretch.position, self._sequence)

    def is_current(self, stretch: Stretch) -> bool:
        """Whether it belongs to the acquisition of the latest frame that was accepted."""
        return not stretch.mismatched and self._latest.includes(stretch)

    def join(self, parts: Sequence[Located]) -> Joined:
        """Decide on these parts, which have one position beyond `front` and different places."""
        position = parts[0].position
        parts = [
            located
            for located in parts
            if not located.stretch.mismatched and located.sequence > self._used_up_to[located.part.place]
        ]
        begins = position[0] != self.front[0] or not any(
            self.is_current(located.stretch) for located in parts
        )
        if self.is_enough(parts):
            acquisition = self._begin(parts) if begins else self._latest
            agreed = [located for located in parts if located.stretch.agrees_with(acquisition.model)]
            ticks = _compare_timestamps(acquisition.numbering, agreed)
            agreed = [
                located for located in agreed if located.part.place not in acquisition.numbering.doubted
            ]
            if self.is_enough(agreed):
                self._accept(acquisition, position, parts, agreed)
                in_doubt = not all(located.stretch.is_surely_with(agreed[0].stretch) for located in agreed)
                return Joined(position, agreed, True, begins, ticks, self._mismatched(agreed), in_doubt)
        if not begins:
            parts = [located for located in parts if self.is_current(located.stretch)]
        stamps = {located.part.place: located.part.timestamp for located in parts}
        known_ticks = None if begins else self._latest.numbering.time_of(stamps)
        return Joined(position, parts, False, begins, known_ticks or max(stamps.values(), default=0))

    def is_enough(self, parts: Collection[Located]) -> bool:
        """Whether a frame of these parts has the ports that rule 3 asks for."""
        if 2 * len(parts) != self._n_ports:
            return 2 * len(parts) > self._n_ports
        members = self._latest.members
        if not members or any(located.part.place in members for located in parts):
            return True
        heard_at = max((it.heard_at for it in self.ports.stretches if it.place in members), default=math.inf)
        return all(it.stretch.origin[0] > heard_at + _SILENT_S and self._is_next(it.stretch) for it in parts)

    def _is_next(self, stretch: Stretch) -> bool:
        """Whether its header, too, says that it follows the latest acquisition. The client may skip one number."""
        runs_on = stretch.round == self.front[0] and 0 < stretch.first_number - self.front[1] <= 2
        return runs_on or (stretch.has_new_id and stretch.acquisition_id > self._latest.model.acquisition_id)

    def _begin(self, parts: Sequence[Located]) -> _Acquisition:
        """Where the ports disagree, most of them are right. In a tie, those of the acquisition before are."""
        members = self._latest.members

        def support(stretch: Stretch) -> tuple[int, bool, int]:
            n_alike = sum(other.stretch.start == stretch.start for other in parts)
            # A module that misses a trigger or restarts falls behind, so the higher first number wins the last tie.
            return n_alike, stretch.place in members, stretch.first_number

        model, numbering = max((located.stretch for located in parts), key=support), Numbering(self._n_ports)
        _compare_timestamps(numbering, [located for located in parts if located.stretch.start == model.start])
        return _Acquisition(model, numbering)

    def _accept(
        self,
        acquisition: _Acquisition,
        position: Position,
        parts: Sequence[Located],
        agreed: Sequence[Located],
    ) -> None:
        self.front, self._latest = position, acquisition
        places = {located.part.place for located in agreed}
        for part, stretch, _, sequence in parts:
            if part.place in places:
                acquisition.members[part.place], self._used_up_to[part.place] = stretch, sequence
            else:
                acquisition.members.pop(part.place, None)
                # One that only has another id may prove to be of a later round, and is judged again there.
                stretch.mismatched = part.place in acquisition.numbering.doubted
        for stretch in self.ports.stretches:
            # Its numbers have fallen or its id has changed while the others go on, so it may have these very shots.
            if (stretch.fell_without_id or stretch.renamed) and stretch.place not in places:
                acquisition.members.pop(stretch.place, None)

    def _mismatched(self, agreed: Sequence[Located]) -> Collection[int]:
        if len(agreed) == self._n_ports:
            return ()
        model = self._latest.model
        return {
            stretch.place
            for stretch in self.ports.stretches
            if stretch.mismatched or stretch.round != model.round or not stretch.agrees_with(model)
        }


def _compare_timestamps(numbering: Numbering, parts: Sequence[Located]) -> int:
    """Returns the frame's timestamp. Ports whose timestamps do not fit end up in `numbering.doubted`."""
    if not parts:
        return 0
    firsts = {located.part.place: located.stretch.first_number for located in parts}
    return numbering.check(firsts, {located.part.place: located.part.timestamp for located in parts})
