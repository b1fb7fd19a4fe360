"""Makes an alarm of `Corrupt` errors that keep coming.

One damaged packet or batch is simply asked for again. If that never helps, the retries would hide a broken network card
or a peer of another release. The errors are counted for each event loop, which on a real machine means for each node.
"""

import asyncio
import logging
import math
from collections import deque
from weakref import WeakKeyDictionary

from beamloop.errors import Corrupt
from beamloop.model.alarms import Alarm, Code

log = logging.getLogger(__name__)

REPEATS, WITHIN_S = 3, 60.0


class _Recent:
    """The newest few errors of one event loop."""

    def __init__(self) -> None:
        self.times: deque[float] = deque([-math.inf] * REPEATS, REPEATS)
        self.newest = ""
        self.logged_at = -math.inf


_recent: WeakKeyDictionary[asyncio.AbstractEventLoop, _Recent] = WeakKeyDictionary()


def note_corruption(error: BaseException) -> None:
    """Call it with any error, or group of them, that is about to be passed over. Only `Corrupt` ones count."""
    if isinstance(error, BaseExceptionGroup):
        for each in error.exceptions:
            note_corruption(each)
    elif isinstance(error, Corrupt):
        loop = asyncio.get_running_loop()
        recent = _recent.setdefault(loop, _Recent())
        recent.times.append(loop.time())
        recent.newest = str(error)
        if loop.time() > recent.logged_at + WITHIN_S and (alarms := corruption_alarms()):
            recent.logged_at = loop.time()
            log.warning("%s", *alarms)


def corruption_alarms() -> tuple[Alarm, ...]:
    loop = asyncio.get_running_loop()
    if (recent := _recent.get(loop)) is None or loop.time() > recent.times[0] + WITHIN_S:
        return ()
    return (
        Alarm(
            Code.DAMAGED_DATA,
            f"corrupt: Damaged data keeps arriving ({recent.newest.rstrip('.')}). Check the network and the disks, "
            "and that every node and sender runs the same release.",
        ),
    )
