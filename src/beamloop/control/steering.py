"""Takes a command to the active agent, which decides it. Sending one again is always safe."""

import asyncio
import hashlib
from contextlib import suppress

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.control.store import Store
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Command, Decision, Reply
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.wire import Message

PREFIX = "command/"
DEADLINE_S = 3.0
ATTEMPT_S = 1.0
RETRY_S = 0.05


class SubmitCommand(Message, frozen=True):
    command: Command
    sender: str


class CommandDecided(Message, frozen=True):
    reply: Reply


def command_key(command_id: str) -> str:
    return PREFIX + hashlib.sha256(command_id.encode()).hexdigest()[:32]


async def read_decision(store: Store, command_id: str) -> Decision | None:
    entry = await store.get(command_key(command_id))
    return msgspec.json.decode(entry, type=Decision) if entry else None


async def read_decisions(store: Store) -> list[Decision]:
    """The log of commands, rejected ones included, in the order in which they were decided."""
    decisions = [msgspec.json.decode(entry, type=Decision) for entry in (await store.scan(PREFIX)).values()]
    return sorted(decisions, key=lambda decision: decision.number)


class Steering:
    def __init__(self, host: Host, cluster: Cluster) -> None:
        self._agents = [Caller(host, node.address) for node in cluster.nodes("agent")]
        self._current = 0

    async def submit(self, command: Command, sender: str = "") -> Reply:
        """`sender` is what the server itself knows of the client, such as its address.

        It goes into the log.
        """
        trouble = "No agent is active."
        with suppress(TimeoutError):
            async with asyncio.timeout(DEADLINE_S):
                while self._agents:
                    index = self._current
                    try:
                        request = SubmitCommand(command, sender)
                        return (
                            await self._agents[index].call(request, CommandDecided, timeout_s=ATTEMPT_S)
                        ).reply
                    except (Unreachable, Refused) as error:
                        trouble = str(error)
                    self._current = (index + 1) % len(self._agents)
                    await asyncio.sleep(RETRY_S)
        return Reply("unknown", command.id, reason=f"{trouble} Send the command again with the same id.")

    def close(self) -> None:
        for agent in self._agents:
            agent.close()
