"""Takes a command to the active agent, which decides it. Sending one again is always safe.

A stop that is not decided promptly also goes to every agent as a halt, which needs no decision.

Every decision stays in the control store for good, so that no command applies twice, however old its duplicate is.
A recent one has a key of its own. Older ones lie compressed in buckets, which their ids choose.
"""

import asyncio
import hashlib
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.control.epoch_pages import unpacked_lines
from beamloop.control.old_records.reasons import coded_decision
from beamloop.control.store import Store
from beamloop.control.unknown_fields import decode_stored
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import HALT_AFTER_S, Command, Decision, Reply
from beamloop.net.calls import Caller, Done
from beamloop.net.host import Host
from beamloop.net.wire import Message
from beamloop.storage.hedge import first_success

PREFIX = "command/"
BUCKET_PREFIX = "old-commands/"
BUCKETS = 1024  # Part of the stored format. It divides 4,096.
DEADLINE_S = 3.0
ATTEMPT_S = 1.2
RETRY_S = 0.05
HALT_AGAIN_S = 0.2
HALTED = "The motors have been told to halt, but the stop is not recorded yet."


class SubmitCommand(Message, frozen=True):
    command: Command
    sender: str


class AskSetting(Message, frozen=True):
    """A standby refuses it."""


class PresentSetting(Message, frozen=True):
    """The setting of the epoch which the agent has open. It may never be committed."""

    setting: dict[str, float | str]


class CommandDecided(Message, frozen=True):
    reply: Reply


class AskAgentTime(Message, frozen=True):
    """Any agent answers it."""


class AgentTime(Message, frozen=True):
    time_s: float  # By its own monotonic clock.
    ended_order: int = 0  # No move up to this one is under way. Only the active agent says.


class HaltMotors(Message, frozen=True):
    stop: Command
    sender: str
    agent_time_s: float  # Just asked for.


def command_key(command_id: str) -> str:
    return PREFIX + hashlib.sha256(command_id.encode()).hexdigest()[:32]


def bucket_key(key: str) -> str:
    """Where the decision under this `command_key` goes once it is old. The buckets rise with the keys."""
    return f"{BUCKET_PREFIX}{int(key.removeprefix(PREFIX)[:3], 16) * BUCKETS // 4096:04d}"


class _Id(msgspec.Struct):
    id: str


class _IdOfDecision(msgspec.Struct):
    command: _Id


_ID_OF_DECISION = msgspec.json.Decoder(_IdOfDecision)


async def read_decision(store: Store, command_id: str) -> Decision | None:
    key = command_key(command_id)
    entries = await store.read(keys=[key, bucket_key(key)])
    entry = entries.get(key)
    if entry is None and (bucket := entries.get(bucket_key(key))):
        lines = reversed(unpacked_lines(bucket))
        entry = next((line for line in lines if _ID_OF_DECISION.decode(line).command.id == command_id), None)
    return coded_decision(decode_stored(entry, Decision)) if entry else None


class Steering:
    def __init__(self, host: Host, cluster: Cluster) -> None:
        self._agents = {node.name: Caller(host, node.address) for node in cluster.nodes("agent")}
        self._last = ""  # The agent that answered last is asked first, and the others a moment later.

    async def submit(self, command: Command, sender: str = "") -> Reply:
        """`sender` is what the server itself knows of the client, such as its address. It goes into the log."""
        if not command.stop or command.withdraw:
            return await self.decided(command, sender)
        async with asyncio.TaskGroup() as tasks:
            halts = [tasks.create_task(_halt(agent, command, sender)) for agent in self._agents.values()]
            reply = await self.decided(command, sender)
            if reply.status == "unknown" and any(halt.done() for halt in halts):
                reply = replace(reply, reason=f"{HALTED} {reply.reason}")
            for halt in halts:
                halt.cancel()
        return reply

    async def decided(self, command: Command, sender: str) -> Reply:
        """Like `submit`, but it sends no halt."""

        async def ask(name: str) -> Reply:
            while True:
                try:
                    request = SubmitCommand(command, sender)
                    return (await self._agents[name].call(request, CommandDecided, timeout_s=ATTEMPT_S)).reply
                except (Unreachable, Refused) as error:
                    troubles[name] = f"{name}: {error}"
                await asyncio.sleep(RETRY_S)

        troubles: dict[str, str] = {}
        names = sorted(self._agents, key=lambda name: name != self._last)
        with suppress(TimeoutError, Unreachable):
            async with asyncio.timeout(DEADLINE_S):
                self._last, reply = await first_success(names, ask, RETRY_S, "")
                return reply
        trouble = " ".join(troubles.values()) or "No agent answers."
        return Reply("unknown", command.id, reason=f"{trouble} Send the command again with the same id.")

    async def ended_order(self, within_s: float) -> int:
        """The highest that any agent gives in this time."""
        orders = [0]

        async def ask(agent: Caller) -> None:
            with suppress(Unreachable, Refused):
                orders.append((await agent.call(AskAgentTime(), AgentTime, timeout_s=ATTEMPT_S)).ended_order)

        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                await asyncio.gather(*map(ask, self._agents.values()))
        return max(orders)

    def close(self) -> None:
        for agent in self._agents.values():
            agent.close()


async def _halt(agent: Caller, stop: Command, sender: str) -> None:
    """Returns once this agent has told all the motors."""
    await asyncio.sleep(HALT_AFTER_S)
    while True:
        with suppress(Unreachable, Refused):
            now = await agent.call(AskAgentTime(), AgentTime, timeout_s=ATTEMPT_S)
            await agent.call(HaltMotors(stop, sender, now.time_s), Done, timeout_s=ATTEMPT_S)
            return
        await asyncio.sleep(HALT_AGAIN_S)
