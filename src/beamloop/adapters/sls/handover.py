"""How a lane takes joined frames from the coordinator. Their pixels stay in the ring."""

import itertools
import math
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from beamloop.adapters.gateway.messages import End, Image, Parsed, Start
from beamloop.adapters.sls.ring import Ring
from beamloop.errors import InputError
from beamloop.model.records import NO_TAG
from beamloop.model.value_names import PULSE_ID
from beamloop.net.wire import Message
from beamloop.science.jungfrau_settings import cell_of


class Began(msgspec.Struct, tag=True, array_like=True):
    key: str


class Ended(msgspec.Struct, tag=True, array_like=True):
    key: str


class Trouble(msgspec.Struct, tag=True, array_like=True):
    text: str


class RingFrame(msgspec.Struct, tag=True, array_like=True, gc=False):
    """The fields are those of an `Image`, but for its pixels."""

    key: str
    number: int
    time_s: float
    slots: tuple[
        int, ...
    ] = ()  # By place, with `MASKED` for a part that it lacks. Empty if the frame is lost.
    why_lost: str = ""
    published_after: float = -math.inf
    warnings: tuple[str, ...] = ()
    settings: frozenset[int] = frozenset()
    pulse_id: int = 0
    tag: int = NO_TAG


Handed = Began | Ended | Trouble | RingFrame


class TakeFrames(Message, frozen=True):
    """It gives back every batch that it does not name. So the first request of a restarted lane gives back all."""

    lane: int
    holding: list[int]  # The tickets of the batches whose pixels it still needs.


class FrameBatch(Message, frozen=True):
    """One without messages promises that the streams hold no frame for this lane."""

    ticket: int
    messages: list[Handed]


class RingSource:
    """One lane's source. `take` asks the coordinator."""

    def __init__(self, ring: Ring, lane: int, take: Callable[[TakeFrames], Awaitable[FrameBatch]]) -> None:
        self._ring, self._lane, self._take = ring, lane, take
        self._loans = itertools.count()
        self._tickets: dict[int, int] = {}  # By loan, for each frame that is in use.

    async def fetch(self) -> list[Parsed]:
        batch = await self._take(TakeFrames(self._lane, list(set(self._tickets.values()))))
        return [self._parsed(message, batch.ticket) for message in batch.messages]

    def _parsed(self, message: Handed, ticket: int) -> Parsed:
        match message:
            case Began(key):
                return Start(key, is_unique=True)
            case Ended(key):
                return End(key)
            case Trouble(text):
                return InputError(text)
        image = Image(
            message.key,
            message.number,
            message.time_s,
            self._ring.frame(message.slots) if message.slots else InputError(message.why_lost),
            published_after=message.published_after,
            warnings=message.warnings,
            jungfrau_settings=message.settings,
            slot=cell_of(min(message.settings, default=0)),
            tag=message.tag,
            values={PULSE_ID: message.pulse_id} if message.pulse_id else {},
        )
        if not message.slots:
            return image
        self._tickets[loan := next(self._loans)] = ticket
        return image._replace(give_back=partial(self._tickets.pop, loan))
