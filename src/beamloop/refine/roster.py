"""What a broker can tell of its workers' health: who is there, who answers nothing, and who has left. Pure."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from beamloop.net.health import WorkerHealth
from beamloop.net.host import Connection
from beamloop.net.restarts import RECENT_S
from beamloop.refine.protocol import OfferSlots, patience_s

LEFT_SHOWN_S = 600.0
MAX_LEFT = 256  # Beyond it, those that left first are forgotten.


@dataclass(slots=True)
class _Member:
    offer: OfferSlots
    joined_at: float
    slots: int = 0
    unanswered_s: float = 0.0  # For how long it has held hits since its last real answer.
    held_at: float = 0.0  # When it last held one.


class Roster:
    """Time counts against a worker only while it holds hits, because those of a hung one keep going to others."""

    def __init__(self) -> None:
        self._members: dict[Connection, _Member] = {}
        self._left: OrderedDict[str, tuple[float, int]] = OrderedDict()  # When, and with how many slots.

    def joined(self, worker: Connection, offer: OfferSlots, now: float) -> None:
        self._members[worker] = _Member(offer, now)
        self._left.pop(offer.name, None)

    def offered(self, worker: Connection, slots: int) -> None:
        self._members[worker].slots = slots

    def answered(self, worker: Connection) -> None:
        """A report of a hang or a crash is no answer."""
        self._members[worker].unanswered_s = 0.0

    def held_hits(self, workers: Iterable[Connection], for_s: float, now: float) -> None:
        for worker in workers:
            member = self._members[worker]
            member.unanswered_s, member.held_at = member.unanswered_s + for_s, now

    def left(self, worker: Connection, now: float) -> None:
        member = self._members.pop(worker)
        self._left[member.offer.name] = now, member.slots
        if len(self._left) > MAX_LEFT:
            self._left.popitem(last=False)

    def report(self, usual_cost_s: float, now: float) -> Iterator[WorkerHealth]:
        limit_s = patience_s(usual_cost_s)
        for member in self._members.values():
            stuck = member.unanswered_s > limit_s and now < member.held_at + limit_s
            aged = (
                replace(it, ago_s=round(it.ago_s + now - member.joined_at, 1)) for it in member.offer.restarts
            )
            yield WorkerHealth(
                member.offer.name,
                "stuck" if stuck else "ready",
                member.slots,
                round(member.unanswered_s, 1),
                tuple(restart for restart in aged if restart.ago_s < RECENT_S),
                member.offer.build,
            )
        for name, (left_at, slots) in self._left.items():
            if now < left_at + LEFT_SHOWN_S:
                yield WorkerHealth(name, "left", slots, round(now - left_at, 1))
