"""Agrees on runs with gateways of release 0.7, so that a JUNGFRAU's machines can be upgraded in turn under beam.

Those keep no board. Each asks all others for the same acquisition, and takes any run that one of them has. Otherwise it
names the run if its own first number is the lowest, and else waits for up to 2 s. This module does likewise.
"""

import asyncio
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from beamloop.adapters.files.sls_numbering import TICK_DRIFT
from beamloop.adapters.sls.acquisitions import Seen
from beamloop.adapters.sls.header import AcquisitionId
from beamloop.control.log.claims import Claim, SharedRun
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message

_ANSWER_WITHIN_S = 0.25
_SAME_START_S = 0.5


class OwnAcquisition(Message, frozen=True):
    """A gateway's question: an acquisition as it sees it."""

    place: int
    key: str
    first_number: int
    acquisition_id: AcquisitionId | None
    began_ago_s: tuple[float, float]  # At least, and at most: since the time of timestamp 0.


class SameAcquisition(Message, frozen=True):
    """The answer."""

    first_number: int | None  # None if this gateway has not seen it.
    run: SharedRun | None  # None until it has settled on one.
    highest_serial: int


class OldGateways:
    """`others` are by place. `recent` has this gateway's acquisitions by key, and `settled` its claims on them."""

    def __init__(
        self, host: Host, others: Mapping[int, Caller], place: int, settled: Mapping[str, Claim]
    ) -> None:
        self.recent: Mapping[str, Seen] = {}
        self._host, self._others, self._place, self._settled = host, others, place, settled
        self._stride = len(others) + 1
        self._matched: dict[tuple[int, str], str] = {}  # By the asker's place and our key: its key.

    def add_routes(self, router: Router) -> None:
        router.call(OwnAcquisition, self._answer)

    async def ask(self, places: Collection[int], seen: Seen) -> Sequence[SameAcquisition]:
        """The answers of those that have not taken it for the acquisition before."""
        own, answers = seen.acquisition, list[SameAcquisition]()
        asked = OwnAcquisition(self._place, own.key, own.first_number, own.acquisition_id, self._ago_s(seen))

        async def ask(place: int) -> None:
            with suppress(Unreachable, Refused):
                answers.append(
                    await self._others[place].call(asked, SameAcquisition, timeout_s=_ANSWER_WITHIN_S)
                )

        await asyncio.gather(*map(ask, places))
        used = {run.key for run in self._runs()}
        return [it for it in answers if not (it.run and it.run.key in used)]

    async def _answer(self, asked: OwnAcquisition, _: memoryview) -> SameAcquisition:
        highest_serial = max((run.serial for run in self._runs()), default=0)
        self._matched = {pair: key for pair, key in self._matched.items() if pair[1] in self.recent}
        for key, seen in reversed(list(self.recent.items())):
            if self._is_same(asked, seen):
                self._matched[asked.place, key], claim = asked.key, self._settled.get(key)
                return SameAcquisition(
                    seen.acquisition.first_number, claim.run if claim else None, highest_serial
                )
        return SameAcquisition(None, None, highest_serial)

    def _is_same(self, asked: OwnAcquisition, seen: Seen) -> bool:
        own, (least_s, most_s) = seen.acquisition, self._ago_s(seen)
        if matched := self._matched.get((asked.place, own.key)):
            return matched == asked.key
        if asked.began_ago_s[0] > most_s or asked.began_ago_s[1] < least_s:
            return False
        if abs(asked.first_number - own.first_number) < self._stride:
            return asked.acquisition_id == own.acquisition_id
        # Its receivers may have started in the middle of the acquisition.
        return not seen.ended and asked.first_number > own.first_number

    def _ago_s(self, seen: Seen) -> tuple[float, float]:
        now, time_s = self._host.now(), min(seen.first.times_s.values())
        doubt_s = _SAME_START_S + TICK_DRIFT * time_s
        return now - seen.arrived_at + time_s - doubt_s, now - seen.published_after + time_s + doubt_s

    def _runs(self) -> list[SharedRun]:
        return [claim.run for claim in self._settled.values() if claim.run]
