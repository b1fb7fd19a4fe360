"""How far a sender's knowledge of the setting reaches, from the last epoch that it was shown."""

import itertools
from collections.abc import Collection

from beamloop.api.agent_record import AgentRecord
from beamloop.control.store import Store
from beamloop.model.epochs import WITHOUT_A_MOVE, Epoch


async def sequel(store: Store, shown: int, own: Collection[str]) -> int:
    """The newest epoch up to which nothing has changed but by the commands with the ids in `own`."""
    record = AgentRecord(store, shown)
    await record.read()
    for before, epoch in itertools.pairwise(record.epochs):
        if _is_news(before, epoch, own):
            break
        shown = epoch.number
    return shown


def _is_news(before: Epoch, epoch: Epoch, own: Collection[str]) -> bool:
    if epoch.cause in own:
        return bool(epoch.by_hand)
    goes_on = before.kind == "transition" and epoch.cause == before.cause
    return not ((goes_on or epoch.cause in WITHOUT_A_MOVE) and epoch.setting == before.setting)
