"""Finds the other experiments that a retired node still belongs to.

Its hand-over covered those that there were then. It may have served a later one before the cluster went back to this.
"""

import asyncio
from collections.abc import Sequence
from contextlib import closing, suppress

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList
from beamloop.control.earlier.lists import ANSWER_WITHIN_S
from beamloop.control.members.protocol import AskEarlierLists, EarlierLists
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.members import EarlierList
from beamloop.storage.protocol import AskEarlier, EarlierPart, EarlierStock


async def experiments_left_on(host: Host, tier: Sequence[Node], retired: Node) -> tuple[str, ...]:
    """`tier` includes the retired nodes. If this one is silent, it may hold whatever lists it."""
    lists, parts = list[EarlierList](), dict[str, Sequence[EarlierPart]]()

    async def ask(node: Node) -> None:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            # The lists are read afresh, and those in a stock may be older.
            told = await caller.call(AskEarlierLists(), EarlierLists, timeout_s=ANSWER_WITHIN_S)
            if told.name == node.name:
                lists.extend(told.lists)
                stock = await caller.call(AskEarlier(), EarlierStock, timeout_s=ANSWER_WITHIN_S)
                parts[node.name] = stock.parts

    def is_read_in(part: EarlierPart) -> bool:
        entries = (entry for it in lists if it.identity == part.identity for entry in it.members.entries)
        return MemberList().merged(entries).stage(retired.name).is_read

    await asyncio.gather(*map(ask, tier))
    if retired.name in parts:
        held = [it for it in parts[retired.name] if it.batches]
    else:
        held = [it for its in parts.values() for it in its if retired.name in it.addresses]
    return tuple(sorted({it.experiment for it in held if is_read_in(it)}))
