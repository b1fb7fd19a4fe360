"""Which pulse ids are those of the present pulses, in a run whose own ids have not come round.

Pulses go on when the detector stops, and so may a tool that gives their values. If the run was shorter than a round of
the ids, no frame shows that the tool's later calls are about other pulses. So once a tool has been seen to *run on*,
the edge nodes keep a mark, and no id names a saved shot of that run until more frames come.
"""

from beamloop.model.records import Table
from beamloop.model.values import index_run, pack_values, sheets_in
from beamloop.shots.pulse_ids import Head, RunIds
from beamloop.storage.batch import Lot
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange

REACH_S = 10.0  # How far from the newest frame a repeated pulse id is looked for.
STOPPED_AFTER_S = 3.0
LONGEST_ROUND_S = 3600.0  # Ids that have counted for longer than this are taken never to come round.
_MARKS_RUN = 1 << 32  # A run's marks are stored under this number plus its own, which no detector has.


def may_come_round(head: Head, rate_hz: float) -> bool:
    return 0 <= head.id < LONGEST_ROUND_S * head.ids_a_frame * rate_hz


def due_from(newest: RunIds, head: Head, keys: Table, rate_hz: float) -> int | None:
    """If these ids all lie near the newest frame's, the first frame of its run that they may name."""
    reach = REACH_S * head.ids_a_frame * rate_hz
    if newest.bursts:
        reach = min(reach, (max(head.highest_id, int(keys.max())) + 1) / 4)
    if (abs(keys - head.id) > reach).any():
        return None
    if keys.min() > head.id:
        return head.frame + 1
    # Early in a run, ids from before any of its own may be the last of the run before.
    is_young = head.frame - newest.naming.first_frame <= REACH_S * rate_hz
    return None if is_young and not newest.have(keys.min(keepdims=True)).all() else 0


class RunningOn:
    """Sees a tool give the values of one pulse after another, while no frame comes."""

    def __init__(self, rate_hz: float) -> None:
        self._rate_hz = rate_hz
        self._after: tuple[int, int] | None = None  # A run and its newest frame.
        self._since, self._first_id = 0.0, 0  # Of the first call that went beyond that frame.

    def shows_in(self, newest: RunIds, head: Head, keys: Table, now: float) -> bool:
        is_beyond = keys.max() > head.id and not newest.have(keys[keys > head.id]).any()
        if self._after != (newest.run, head.frame):
            if is_beyond:
                self._after, self._since, self._first_id = (newest.run, head.frame), now, int(keys.max())
            return False
        if (gone_s := now - self._since) < STOPPED_AFTER_S or newest.have(keys).any():
            return False
        if not is_beyond:  # The ids have come round just after the last frame.
            return gone_s < REACH_S
        # A table that is given ahead of the next run comes faster than its pulses.
        per_s = head.ids_a_frame * self._rate_hz
        return bool(self._first_id < keys.max() <= self._first_id + (gone_s + REACH_S) * per_s)


def mark(run: int, head: Head) -> bytes:
    """The sheet which says that a tool has run on after this frame."""
    return pack_values([head.frame], {"ran_on": 1}, "frame", 1, _MARKS_RUN + run)


async def is_marked(run: int, head: Head, ranges: RangeReader) -> bool:
    lots: list[Lot] = []
    asked = AskRange(index_run("frame", _MARKS_RUN + run), head.frame, head.frame + 1)
    await ranges.read(await ranges.locate(asked), lots.append)
    return any(
        heading.run == _MARKS_RUN + run and head.frame in lines["frame"]
        for heading, lines in sheets_in(*(it.records.values for it in lots))
    )
