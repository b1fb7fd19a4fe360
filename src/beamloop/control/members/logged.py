"""Keeps the list of members in the control log, from which a hutch that was put back from a backup learns it again.

The archive outlasts such a hutch, with a later list. Its own word for that would let the centre choose the hutch's
nodes. But it gives the control log back, and only the hutch can sign that.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.log.contents import MEMBERS_KEY, Entry
from beamloop.control.log.control_log import ControlLog
from beamloop.control.members.rules import Answers
from beamloop.errors import BeamloopError
from beamloop.net.members import Members

RETRY_S = 1.0


async def keep_logged(members: Members, control_log: ControlLog) -> NoReturn:
    while True:
        known = members.known
        if control_log.members.includes(*known.entries):
            await members.changed_from(known)
            continue
        with suppress(BeamloopError):
            await control_log.gather()
            if not control_log.members.includes(*known.entries):
                await control_log.save(Entry(0, 0, 0, {MEMBERS_KEY: msgspec.json.encode(known)}))
                continue
        await asyncio.sleep(RETRY_S)


def reconciled(cluster: Cluster, known: MemberList, logged: MemberList, answers: Answers) -> MemberList:
    """`known`, with what makes it agree with a later list that the hutch has forgotten.

    The edge is as the hutch now has it: a node that was retired in the forgotten past may have taken frames since. So
    it stays, with an entry that outranks the one which the archive knows. The archive was not put back, so its later
    entries hold, but for a node that has lost its own and is in service again. An edge node that was added in that past
    is retired, or the archive would wait for it. If it starts again, it hands over what it has.
    """
    present = {node.name: node for node in known.with_all(cluster).node}

    def entry_for(later: Member) -> Member | None:
        name, is_archive = later.node.name, later.node.role == "archive"
        node, stage = present.get(name), known.stage(name)
        serves = not is_archive or (name in answers and not answers[name].known.includes(later))
        is_read = node and later.stage.is_read and later.node.address == node.address
        if node and stage <= Stage.ACTIVE and serves and not is_read:
            return replace(known.entry(name) or Member(node, stage), turn=later.turn + 1)
        if not (node or is_archive) and later.stage != Stage.RETIRED:
            return replace(later, stage=Stage.RETIRED, undrained=True)
        return later if is_archive else None

    return known.merged(filter(None, (entry_for(it) for it in logged.entries if not known.includes(it))))
