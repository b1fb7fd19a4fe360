"""Which nodes hold an earlier experiment: the merge of the lists in all of its folders.

Whoever reads such an experiment goes by the folders on its own machine. So the agents ask every node for its lists, and
tell each what it lacks. They remember nothing, so it does not matter who made a change, or who was away.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import closing, suppress
from typing import NoReturn

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.members.protocol import (
    TOLD_ROLES,
    AskEarlierLists,
    EarlierLists,
    TellEarlier,
    TellEarlierArchive,
)
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller, Done
from beamloop.net.host import Host

LEVEL_EVERY_S = 5.0
ANSWER_WITHIN_S, SAVE_WITHIN_S = 3.0, 10.0


async def keep_level(host: Host, cluster: Cluster) -> NoReturn:
    while True:
        await asyncio.sleep(LEVEL_EVERY_S)
        await level(host, cluster, {})


async def level(
    host: Host, cluster: Cluster, handed_over: dict[str, dict[str, MemberList]], absent: Collection[str] = ()
) -> set[str]:
    """Returns the nodes that now have all of it on disk. `handed_over` has the new lists of nodes that leave."""
    known = host.membership.members.known
    nodes = [it for it in known.applied_to(cluster).node if it.role in TOLD_ROLES and it.name not in absent]
    answers = await asyncio.gather(*(_ask(host, node) for node in nodes))
    held = {node: it.lists for node, it in zip(nodes, answers, strict=True) if it and it.name == node.name}
    if handed_over.keys() - {node.name for node in held}:
        return set()
    archives = {(it.name, it.role, it.address) for it in known.with_all(cluster).nodes("archive")}

    def believed(teller: Node, entry: Member) -> bool:
        """The centre must not choose the hutch's nodes. It may only say that one of the archive's holds a part."""
        node = entry.node
        return teller.role != "archive" or (
            entry.stage == Stage.ACTIVE and (node.name, node.role, node.address) in archives
        )

    merged = defaultdict[tuple[str, str], MemberList](MemberList)
    for node, lists in held.items():
        for it in lists:
            entries = [entry for entry in it.members.entries if believed(node, entry)]
            entries += handed_over.get(node.name, {}).get(it.experiment, MemberList()).entries
            merged[it.experiment, it.identity] = merged[it.experiment, it.identity].merged(entries)

    async def has_saved(node: Node) -> bool:
        whole = ((it, merged[it.experiment, it.identity]) for it in held[node])
        changes = {it.experiment: new for it, new in whole if not it.members.includes(*new.entries)}
        return not changes or await _tell(host, node, changes)

    saved = await asyncio.gather(*map(has_saved, held))
    return {node.name for node, has in zip(held, saved, strict=True) if has}


async def retired_before(host: Host, edges: Sequence[Node]) -> list[Node]:
    """The nodes that these know to have been retired from an earlier experiment."""
    answers = await asyncio.gather(*(_ask(host, node) for node in edges))
    lists = [it.members for answer in answers if answer for it in answer.lists]
    lists += [it for answer in answers if answer for it in answer.of_deleted]
    return [entry.node for it in lists for entry in it.entries if entry.stage == Stage.RETIRED]


async def _ask(host: Host, node: Node) -> EarlierLists | None:
    with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
        return await caller.call(AskEarlierLists(), EarlierLists, timeout_s=ANSWER_WITHIN_S)
    return None


async def _tell(host: Host, node: Node, changes: dict[str, MemberList]) -> bool:
    request = TellEarlierArchive(changes) if node.role == "archive" else TellEarlier(changes)
    with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
        await caller.call(request, Done, timeout_s=SAVE_WITHIN_S)
        return True
    return False
