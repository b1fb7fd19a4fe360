"""How far a sender's knowledge of the setting reaches, from the last epoch that it was shown."""

import itertools
from collections.abc import Collection, Mapping

from beamloop.api.agent_record import AgentRecord
from beamloop.config.instrument import KnobConfig
from beamloop.control.store import Store
from beamloop.model.epochs import WITHOUT_A_MOVE, Epoch


async def sequel(store: Store, shown: int, own: Collection[str], knobs: Mapping[str, KnobConfig]) -> int:
    """The newest epoch up to which nothing has changed but by the commands with the ids in `own`."""
    record = AgentRecord(store, shown)
    await record.read()
    left = None  # The steady epoch just before the transition `before`.
    for before, epoch in itertools.pairwise(record.epochs):
        if _is_news(before, epoch, own) or (left and _has_strayed(left, before, epoch, knobs)):
            break
        left = before if (before.kind, epoch.kind) == ("steady", "transition") else None
        shown = epoch.number
    return shown


def _has_strayed(left: Epoch, way: Epoch, end: Epoch, knobs: Mapping[str, KnobConfig]) -> bool:
    """Whether a knob has ended off its way to the target. No stall does that, so somebody has turned it."""
    for name, knob in knobs.items():
        start, target, value = (it.setting.get(name) for it in (left, way, end))
        if isinstance(start, str | None) or isinstance(target, str | None) or isinstance(value, str | None):
            if value not in (start, target):
                return True
        elif not min(start, target) - knob.tolerance <= value <= max(start, target) + knob.tolerance:
            return True
    return False


def _is_news(before: Epoch, epoch: Epoch, own: Collection[str]) -> bool:
    if epoch.cause in own:
        return bool(epoch.by_hand)
    goes_on = before.kind == "transition" and epoch.cause == before.cause
    return not ((goes_on or epoch.cause in WITHOUT_A_MOVE) and epoch.setting == before.setting)
