"""The operator's end: ask for a change, follow it, and find out which nodes a running cluster has."""

import asyncio
from collections.abc import Callable
from contextlib import closing, suppress

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import Member, Stage
from beamloop.control.members.protocol import AddNode, ChangeBegun, RetireNode
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.net.calls import Caller, M
from beamloop.net.health import Health, HealthRequest
from beamloop.net.host import Host
from beamloop.net.wire import Message

DECIDED_WITHIN_S = 10.0
ANSWER_WITHIN_S = 2.0
LOOK_EVERY_S = 0.3


async def begin(host: Host, cluster: Cluster, request: AddNode | RetireNode) -> ChangeBegun:
    """Safe to repeat. Raises `Refused` with the agent's reason."""
    return await ask_an_agent(host, cluster, request, ChangeBegun)


async def ask_an_agent(host: Host, cluster: Cluster, request: Message, reply: type[M]) -> M:
    """The reply of the first agent that answers. Raises `Unreachable` if none does."""
    for agent in cluster.nodes("agent"):
        with closing(Caller(host, agent.address)) as caller, suppress(Unreachable):
            return await caller.call(request, reply, timeout_s=DECIDED_WITHIN_S)
    raise Unreachable(
        "No agent answers, so the change may or may not have begun. Run this on a machine of the hutch while the "
        "cluster is up. It is safe to repeat."
    )


async def finish(host: Host, cluster: Cluster, begun: Member, say: Callable[[str], None]) -> None:
    """Wait until the node is active, or retired. `say` is told each time what that waits for."""
    members, name = host.membership.members, begun.node.name
    goal = Stage.ACTIVE if begun.stage <= Stage.ACTIVE else Stage.RETIRED
    entry = begun
    while entry.stage != goal:
        await asyncio.sleep(LOOK_EVERY_S)
        answers = await asyncio.gather(*(_ask(host, agent) for agent in cluster.nodes("agent")))
        entry = members.known.merged([begun]).entry(name) or begun
        if entry.turn != begun.turn or entry.stage > goal:
            raise Refused(
                f"Another command has changed {name} since, and it is now {entry.stage.name.lower()}."
            )
        reasons = [it.progress[name].waits_for for it in answers if it and name in it.progress]
        if entry.stage != goal and (
            reason := next(iter(reasons), "" if any(answers) else "an agent to answer")
        ):
            say(reason)


async def discover(host: Host, cluster: Cluster) -> list[str]:
    """Make the host know what the edge nodes know, those that were added included. Returns the silent ones."""
    members, asked, silent = host.membership.members, set[str](), list[str]()
    while nodes := [it for it in members.known.read(cluster.nodes("edge")) if it.name not in asked]:
        asked.update(node.name for node in nodes)
        answers = await asyncio.gather(*(_ask(host, node) for node in nodes))
        silent += [node.name for node, health in zip(nodes, answers, strict=True) if not health]
    return silent


async def _ask(host: Host, node: Node) -> Health | None:
    if health := await ask_health(host, node.address):
        host.membership.members.learn(health.members)
    return health


async def ask_health(host: Host, address: str) -> Health | None:
    """None if it does not answer."""
    with closing(Caller(host, address)) as caller, suppress(BeamloopError):
        return await caller.call(HealthRequest(), Health, timeout_s=ANSWER_WITHIN_S)
    return None
