"""The operator's end of installing a build one machine at a time: the pause in repair, and the stored format."""

import asyncio
from collections.abc import Sequence
from contextlib import closing, suppress

from beamloop.config.cluster import Cluster, Node, machine_of
from beamloop.control.members.client import ANSWER_WITHIN_S, ask_health, discover
from beamloop.errors import BeamloopError, InputError, Refused
from beamloop.net.calls import Caller, Done
from beamloop.net.host import Host
from beamloop.storage.protocol import LONGEST_PAUSE_S, PauseArchiveRepair, PauseRepair

_STORING_ROLES = ("edge", "archive", "store", "agent", "ledger", "api", "metric")


async def pause_repair(host: Host, cluster: Cluster, machine: str, for_s: float) -> list[str]:
    """Tell the other edge and archive nodes that this machine's will be away. Returns those that did not hear.

    Raises `InputError` if no node has this machine, or the pause is too long.
    """
    if for_s > LONGEST_PAUSE_S:
        raise InputError(
            f"A pause lasts {LONGEST_PAUSE_S} s at most. For longer, retire the machine's nodes."
        )
    await discover(host, cluster)
    nodes = host.membership.members.known.applied_to(cluster).node
    if not (away := [node for node in nodes if machine_of(node) == machine]):
        raise InputError(
            f"No node is on {machine}. The machines are {', '.join(sorted({*map(machine_of, nodes)}))}."
        )
    tiers = {node.role for node in away} & {"edge", "archive"}

    async def hears(node: Node) -> bool:
        kind = PauseArchiveRepair if node.role == "archive" else PauseRepair
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            await caller.call(kind(tuple(it.name for it in away), for_s), Done, timeout_s=ANSWER_WITHIN_S)
            return True
        return False

    told = [node for node in nodes if node.role in tiers]
    heard = await asyncio.gather(*map(hears, told))
    return [node.name for node, has in zip(told, heard, strict=True) if not has and node not in away]


async def common_format(host: Host, nodes: Sequence[Node], at_most: int | None = None) -> int:
    """The newest format of the nodes that store anything. Raises `Refused` unless all answer, and name the same."""
    nodes = [node for node in nodes if node.role in _STORING_ROLES]
    healths = await asyncio.gather(*(ask_health(host, node.health_address) for node in nodes))
    formats = {node.name: it.newest_format for node, it in zip(nodes, healths, strict=True) if it}
    silent = [node.name for node in nodes if node.name not in formats]
    if silent:
        raise Refused(f"The format stays as it is, since {', '.join(silent)} did not answer.")
    newest = max(min(its, at_most or its) for its in formats.values())
    if older := [name for name, its in formats.items() if its < newest]:
        raise Refused(f"Format {newest} is unknown to {', '.join(older)}. Install the new build there first.")
    return newest
