"""Halts the motors for a stop that cannot be decided. Any agent does so, without the store or the lease.

Nothing fences such a halt, and a late one must not hit a later move. So its sender first asks for the agent's time,
and quotes that. A halt that has lain in a network or in a paused process is then too old, and is dropped.

The agent then sees the stop decided, even if its sender gives up. Until then it decides no move, and sends none.
It may restart in the outage, so it keeps those stops on its disk, with the motor records that have obeyed them. It also
keeps the move that the store last showed under way, for a stop of that move alone.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import msgspec

from beamloop.control.agent.agent_leader import MAX_WAITING_COMMANDS, AgentLeader
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.state import Order, decode_head
from beamloop.control.agent.trial_lock import tune_cancelled_by
from beamloop.control.steering import AgentTime, AskAgentTime, HaltMotors, Steering, SubmitCommand
from beamloop.errors import Refused, Unreachable
from beamloop.model.trials import trial_behind
from beamloop.net.calls import Done, Router
from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host

log = logging.getLogger(__name__)

FILE = "halts"
FRESH_S = 0.5
RIVALS_ANSWER_WITHIN_S = 0.25


class _Kept(msgspec.Struct, frozen=True):
    stops: tuple[SubmitCommand, ...] = ()
    move: Order | None = None
    halted: dict[str, tuple[str, ...]] = {}  # As `Devices.halted`.


class Halting:
    def __init__(
        self, host: Host, devices: Devices, steering: Steering, tenure: Callable[[], AgentLeader | None]
    ) -> None:
        self._host = host
        self._devices = devices
        self._tenure = tenure
        self._steering = steering
        self._kept = _Kept()
        with suppress(OSError):
            self._kept = decode_file(host.disk.read(FILE), _Kept())
        self.undecided = {it.command.id: it for it in self._kept.stops}
        self._move = self._kept.move
        for knob, stops in devices.halted.items():
            stops.extend(self._kept.halted.get(knob, ()))
        self._spent = deque[str](
            [], MAX_WAITING_COMMANDS
        )  # Stops that the store has shown as rejected or over.
        self._has_news, self._has_changed = asyncio.Event(), asyncio.Event()

    def register(self, router: Router) -> None:
        router.call(AskAgentTime, self._tell_time)
        router.call(HaltMotors, self._halt)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_recording())
            tasks.create_task(self._keep_on_disk())

    async def _keep_recording(self) -> NoReturn:
        while True:
            while stop := next(iter(self.undecided.values()), None):
                if (await self._steering.decided(stop.command, stop.sender)).status != "unknown":
                    del self.undecided[stop.command.id]
                    self._has_changed.set()
            self._has_news.clear()
            await self._has_news.wait()

    async def _keep_on_disk(self) -> NoReturn:
        """No halt waits for the disk."""
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            halted = {knob: tuple(stops) for knob, stops in self._devices.halted.items() if stops}
            if (kept := _Kept(tuple(self.undecided.values()), self._move, halted)) != self._kept:
                try:
                    await self._host.offload(self._host.disk.replace, FILE, encode_line(kept))
                    self._kept = kept
                except OSError as error:
                    log.warning("A restart would forget the stops that are not recorded yet: %s", error)

    def note_head(self, entry: bytes) -> None:
        """As the store has it now."""
        head = decode_head(entry)
        self._move, stop_id = head.motion, head.last_stop.id
        if stop_id and stop_id not in self._spent and not (head.move and head.move.command.id == stop_id):
            self._spent.append(stop_id)
        self._has_changed.set()

    async def _tell_time(self, _: AskAgentTime, __: memoryview) -> AgentTime:
        if (tenure := self._tenure()) is None:
            return AgentTime(self._host.now())
        head = tenure.sequencer.head
        return AgentTime(self._host.now(), ended_order=head.motion.order - 1 if head.motion else head.order)

    async def _halt(self, request: HaltMotors, _: memoryview) -> Done:
        async def confirm_leadership() -> None:
            if not 0 <= self._host.now() - request.agent_time_s <= FRESH_S:
                raise Unreachable("The halt has been delayed, and may no longer be wanted.")

        await confirm_leadership()
        if request.stop.id in self._spent:
            raise Refused("That stop has been decided.")
        stop, move = SubmitCommand(request.stop, request.sender), None
        only: tuple[str, ...] = ()
        tunes_move = None
        if (tune_id := tune_cancelled_by(request.stop)) and not (tunes_move := self._move_of(tune_id)):
            self._keep(stop)
            return Done()
        if tenure := self._tenure():
            only = tenure.on_halt(stop) or tuple(tunes_move.targets if tunes_move else ())
        elif (command_id := tunes_move.command if tunes_move else request.stop.only) is not None:
            move = await self._under_way(command_id)
            only = tuple(move.targets)
        self._keep(stop)
        try:
            await self._devices.halt(
                request.stop.id, only, confirm_leadership, move, or_all=request.stop.only is None
            )
        finally:
            self._has_changed.set()
        return Done()

    def _keep(self, stop: SubmitCommand) -> None:
        if len(self.undecided) < MAX_WAITING_COMMANDS:
            self.undecided[stop.command.id] = stop
            self._has_news.set()
            self._has_changed.set()

    def _move_of(self, tune_id: str) -> Order | None:
        """Refuses a tune that has ended, which an API process that is cut off from the store may still cancel."""
        head = tenure.sequencer.head if (tenure := self._tenure()) else None
        move = head.motion if head else self._move
        if move and trial_behind(move.command) == tune_id:
            return move
        if not (head and head.trial_lock.allows(tune_id)):
            raise Refused("That tune is not known to be running.")
        return None

    async def _under_way(self, command_id: str) -> Order:
        """The store's word may be old. An active agent knows better, if one answers."""
        if (move := self._move) is None or move.command != command_id:
            raise Refused("It is standing by, and knows of no such move under way.")
        if move.order <= await self._steering.ended_order(RIVALS_ANSWER_WITHIN_S):
            raise Refused("That move has ended.")
        return move
