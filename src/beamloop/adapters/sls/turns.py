"""Lets several machines, which take a detector's frames in turn, save each acquisition as one run.

Each gateway sees only its own frames, and names and numbers the acquisition by those. Before it hands any on, it asks
the others. If one of them has settled on a run for the same acquisition, it takes that. Otherwise the gateway with the
lowest first number settles on its own, and the others wait for that. A question tells the other side of the asker's
first number, so two gateways that can reach each other never both settle.

Two that cannot reach each other make two runs, each of which lists the other's frames as missing. No shot is in both.
An acquisition of fewer frames than machines can share a run with the next, if that follows within a second.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from beamloop.adapters.files.sls_numbering import TICK_DRIFT
from beamloop.adapters.sls.acquisitions import Acquisition
from beamloop.adapters.sls.buffer import Free
from beamloop.adapters.sls.handover import Began, Ended, Handed, RingFrame, Trouble
from beamloop.adapters.sls.header import AcquisitionId
from beamloop.adapters.sls.shared_lockstep import AskFlashes, SharedLockstep
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

_RUN_FILE = "shared-run-1.msgpack"  # The number is the format's version.
_ANSWER_WITHIN_S, _AWAIT_OTHERS_S, _ASK_EVERY_S = 0.25, 0.1, 0.005
_GIVE_UP_S = 2.0  # On a gateway with a lower first number that answers, but settles on nothing.
_SAME_START_S = 0.5
_MOST_REMEMBERED = 256
_TOO_LATE = "This machine's first frame came after the other machines had begun the run with a later one, and is lost."


class SharedRun(msgspec.Struct, frozen=True):
    """How all machines name and number an acquisition."""

    key: str
    serial: int
    first_number: int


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


class _Known(msgspec.Struct):
    first_number: int
    acquisition_id: AcquisitionId | None
    began: tuple[float, float]  # The earliest and the latest, by this machine's clock.
    run: SharedRun | None = None
    askers: dict[int, OwnAcquisition] = {}  # By place: what each other gateway has matched with it.


class Turns:
    """`counters` are the addresses of all machines, and `place` says which is this one."""

    def __init__(self, host: Host, counters: Sequence[str], place: int, n_ports: int) -> None:
        self._host, self._place, self._stride = host, place, len(counters)
        self._others = {
            other: Caller(host, address) for other, address in enumerate(counters) if other != place
        }
        self.lockstep = SharedLockstep(n_ports, self._others.values())
        self._known: dict[str, _Known] = {}  # By this gateway's own key, oldest first.
        self._noted: dict[str, SharedRun] = {}  # The latest from before a restart.
        with suppress(OSError, msgspec.DecodeError):
            self._noted = msgspec.msgpack.decode(host.disk.read(_RUN_FILE), type=dict[str, SharedRun])
        self._highest_serial = max((run.serial for run in self._noted.values()), default=0)

    def add_routes(self, router: Router) -> None:
        router.call(OwnAcquisition, self._answer)
        router.call(AskFlashes, lambda asked, _: self.lockstep.answer(asked))

    async def _answer(self, asked: OwnAcquisition, _: memoryview) -> SameAcquisition:
        for age, known in enumerate(reversed(self._known.values())):
            if self._is_same(asked, known, is_latest=not age):
                known.askers[asked.place] = asked
                return SameAcquisition(known.first_number, known.run, self._highest_serial)
        return SameAcquisition(None, None, self._highest_serial)

    async def shared(
        self, messages: list[Handed], acquisitions: dict[str, Acquisition], free: Free
    ) -> list[Handed]:
        """The same messages, with the keys and numbers that all machines use. The latest acquisition comes last."""
        for message in messages:
            if isinstance(message, RingFrame) and message.key not in self._known:
                await self._settle(acquisitions[message.key], message)
        if (latest := self._known.get(next(reversed(acquisitions)))) and latest.run:
            self.lockstep.run_key = latest.run.key
        shared: list[Handed] = []
        for message in messages:
            if isinstance(message, Trouble):
                shared.append(message)
            elif (known := self._known.get(message.key)) and (run := known.run):
                if isinstance(message, Began | Ended):
                    shared.append(type(message)(run.key))
                elif (number := message.number + known.first_number - run.first_number) >= 0:
                    shared.append(replace(message, key=run.key, number=number))
                else:
                    shared.append(Trouble(_TOO_LATE))
                    for place, slot in enumerate(message.slots):
                        free(place, slot)
        return shared

    def _is_same(self, asked: OwnAcquisition, known: _Known, *, is_latest: bool) -> bool:
        if asked.place in known.askers:
            return known.askers[asked.place].key == asked.key
        earliest, latest = (self._host.now() - ago_s for ago_s in reversed(asked.began_ago_s))
        if earliest > known.began[1] or latest < known.began[0]:
            return False
        if abs(asked.first_number - known.first_number) < self._stride:
            return asked.acquisition_id == known.acquisition_id
        # Its receivers may have started in the middle of the acquisition.
        return is_latest and asked.first_number > known.first_number

    async def _settle(self, acquisition: Acquisition, frame: RingFrame) -> None:
        began_at, doubt_s = self._host.now(), _SAME_START_S + TICK_DRIFT * frame.time_s
        began = frame.published_after - frame.time_s - doubt_s, began_at - frame.time_s + doubt_s
        known = _Known(
            acquisition.first_number, acquisition.acquisition_id, began, self._noted.get(frame.key)
        )
        self._known = dict([*self._known.items(), (frame.key, known)][-_MOST_REMEMBERED:])
        while known.run is None:
            heard_before = dict(known.askers)
            answers = dict(
                zip(
                    self._others,
                    await asyncio.gather(*(self._ask(other, frame.key) for other in self._others)),
                    strict=True,
                )
            )
            firsts = {other: answer.first_number for other, answer in answers.items() if answer}
            # One that has asked since its answer was given may not have had the acquisition then.
            firsts |= {
                other: asked.first_number
                for other, asked in known.askers.items()
                if other not in heard_before
            }
            own = known.first_number, self._place
            is_first = all(first is None or own < (first, other) for other, first in firsts.items())
            has_waited = None not in firsts.values() or self._host.now() > began_at + _AWAIT_OTHERS_S
            known.run = next((answer.run for answer in answers.values() if answer and answer.run), None)
            if known.run is None and ((is_first and has_waited) or self._host.now() > began_at + _GIVE_UP_S):
                serial = self._highest_serial + 1
                known.run = SharedRun(f"{acquisition.name}/{serial}", serial, known.first_number)
            elif known.run is None:
                await asyncio.sleep(_ASK_EVERY_S)
        self._highest_serial = max(self._highest_serial, known.run.serial)
        try:
            await self._host.offload(
                self._host.disk.replace, _RUN_FILE, msgspec.msgpack.encode({frame.key: known.run})
            )
        except OSError as error:
            log.warning("cannot write %s, so a restart may begin a new run: %s", _RUN_FILE, error)

    async def _ask(self, other: int, key: str) -> SameAcquisition | None:
        known, now = self._known[key], self._host.now()
        ago_s = now - known.began[1], now - known.began[0]
        asked = OwnAcquisition(self._place, key, known.first_number, known.acquisition_id, ago_s)
        try:
            answer = await self._others[other].call(asked, SameAcquisition, timeout_s=_ANSWER_WITHIN_S)
        except (Unreachable, Refused):
            return None
        self._highest_serial = max(self._highest_serial, answer.highest_serial)
        return answer
