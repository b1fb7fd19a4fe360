"""Which batches of an earlier experiment the archive holds twice, so that the edge can do without their pixels."""

import asyncio
from contextlib import closing, suppress

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import MemberList
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import ask_holdings, held_apart
from beamloop.storage.placement import archive_racks
from beamloop.storage.protocol import AskEarlier, EarlierPart, EarlierStock

ANSWER_WITHIN_S = 3.0


async def archived_twice(host: Host, cluster: Cluster, identity: str) -> BatchSet:
    """Whole and in two racks, as for trimming. A node that is silent or leaving counts for nothing."""
    known = host.membership.members.known
    running = known.applied_to(cluster)
    tier, parts, devices = running.nodes("archive"), dict[str, EarlierPart](), dict[str, str]()

    async def ask(node: Node) -> None:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            held = await ask_holdings(caller, node, ANSWER_WITHIN_S)
            stock = await caller.call(AskEarlier(), EarlierStock, timeout_s=ANSWER_WITHIN_S)
            devices[node.name] = held.device
            for part in stock.parts:
                if part.identity == identity and not held.failed:
                    parts[node.name] = part

    await asyncio.gather(*map(ask, known.active(tier)))
    members = MemberList().merged(entry for it in parts.values() for entry in it.members.entries)
    whole = {it.name: parts[it.name].whole for it in members.active(tier) if it.name in parts}
    return held_apart(whole, archive_racks(tier, running.nodes("edge"), devices)) if whole else BatchSet()
