"""The epochs of other pasts: those that a hutch went on without, when it was started from a backup.

Today's map uses their numbers for other frames, so each past has a map of its own, which the control log gives.
"""

from collections.abc import Sequence
from contextlib import closing
from typing import NamedTuple

from msgspec.structs import replace

from beamloop.adapters.snapshot import Snapshot, of_the_map
from beamloop.control.epoch_map import EpochMap, map_writes
from beamloop.control.log.control_log import ControlLog, ControlLogContents
from beamloop.model.epochs import Epoch


class OtherPast(NamedTuple):
    opened_unix_s: float  # When its control store was last opened.
    map: EpochMap
    numbers: list[int]  # Its own steady epochs. None has a frame that is in a later past's steady epoch.


async def other_pasts(snapshot: Snapshot, patience_s: float) -> list[OtherPast]:
    """The newest first. Raises `Unreachable` if too few edge nodes answer."""
    with closing(ControlLog(snapshot.host, snapshot.cluster.nodes("edge"))) as control_log:
        contents, _ = await control_log.gather(patience_s)
        at_the_hutch = _extent_of(contents)
        if not snapshot.due:  # A hutch that runs gets those entries back by itself.
            await control_log.read_archive(snapshot.cluster.nodes("archive"))
    pasts: list[OtherPast] = []
    # If the archive knows more, the hutch's folders are a backup, and even the newest opening is not their past.
    is_backup = at_the_hutch != _extent_of(contents)
    for opening in *[contents] * is_backup, *contents.earlier_openings():
        opened, known = opening.last_opened, _map_of(opening)
        later = [snapshot.map, *(it.map for it in pasts)]
        numbers = []
        for epoch in (it for it in known.epochs if it.kind == "steady"):
            if (first_frame := _first_own_frame(epoch, later)) < known.final_end(epoch):
                known.epochs[epoch.number] = replace(epoch, first_frame=first_frame)
                numbers.append(epoch.number)
        if numbers:
            pasts.append(OtherPast(opened / 1000, known, numbers))
    return pasts


def _map_of(contents: ControlLogContents) -> EpochMap:
    """The map at the end of their last opening of the store."""
    entries, watermark = contents.before_gap(0).noted_after(0)
    known = EpochMap()
    for writes in *(entry.writes for entry in entries), map_writes([], watermark):
        known.apply(of_the_map(writes), None)
    return known


def _extent_of(contents: ControlLogContents) -> tuple[object, ...]:
    known = _map_of(contents)
    return contents.last_opened, len(known.epochs), known.watermark


def _first_own_frame(epoch: Epoch, later: Sequence[EpochMap]) -> int:
    """A later past has all of an epoch from before its backup, and the start of the one that was open then."""
    ends = (
        known.final_end(same)
        for known in later
        if (same := known.locate(epoch.run, epoch.first_frame)) and same.kind == "steady"
    )
    return max(ends, default=epoch.first_frame)
