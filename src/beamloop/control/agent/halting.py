"""Halts the motors for a stop that cannot be decided. Any agent does so, without the store or the lease.

Nothing fences such a halt, and a late one must not hit a later move. So its sender first asks for the agent's time,
and quotes that. A halt that has lain in a network or in a paused process is then too old, and is dropped.

The agent then sees the stop decided, even if its sender gives up. Until then it decides no move, and sends none.
"""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from beamloop.control.agent.agent_leader import MAX_WAITING_COMMANDS, AgentLeader
from beamloop.control.agent.devices import Devices
from beamloop.control.steering import AgentTime, AskAgentTime, HaltMotors, Steering, SubmitCommand
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import Done, Router
from beamloop.net.host import Host

FRESH_S = 0.5


class Halting:
    def __init__(
        self, host: Host, devices: Devices, steering: Steering, tenure: Callable[[], AgentLeader | None]
    ) -> None:
        self._host = host
        self._devices = devices
        self._tenure = tenure
        self._steering = steering
        self.undecided: dict[str, HaltMotors] = {}  # By the stop's id.
        self._has_news = asyncio.Event()

    def register(self, router: Router) -> None:
        router.call(AskAgentTime, self._tell_time)
        router.call(HaltMotors, self._halt)

    async def keep_recording(self) -> NoReturn:
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            while halt := next(iter(self.undecided.values()), None):
                if (await self._steering.decided(halt.stop, halt.sender)).status != "unknown":
                    del self.undecided[halt.stop.id]

    async def _tell_time(self, _: AskAgentTime, __: memoryview) -> AgentTime:
        return AgentTime(self._host.now())

    async def _halt(self, request: HaltMotors, _: memoryview) -> Done:
        async def permit() -> None:
            if not 0 <= self._host.now() - request.agent_time_s <= FRESH_S:
                raise Unreachable("The halt has been delayed, and may no longer be wanted.")

        await permit()
        only: tuple[str, ...] = ()
        if tenure := self._tenure():
            only = tenure.on_halt(SubmitCommand(request.stop, request.sender))
        elif request.stop.only:
            raise Refused("It is standing by, and does not know that move's knobs.")
        if len(self.undecided) < MAX_WAITING_COMMANDS:
            self.undecided[request.stop.id] = request
            self._has_news.set()
        await self._devices.halt(request.stop.id, only, permit)
        return Done()
