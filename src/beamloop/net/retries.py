"""Makes an alarm of background work that keeps failing.

A loop that tries again after an error would otherwise fail for ever without a word. Like `corruption`, it keeps its
notes for each event loop, which on a real machine means for each node.
"""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple
from weakref import WeakKeyDictionary

from beamloop.model.alarms import Alarm, Code

log = logging.getLogger(__name__)

ALARM_AFTER_S = 30.0
GIVEN_UP_AFTER_S = 90.0  # Work that is not tried again for so long has ended, as with its node's tenure.


class _Failing(NamedTuple):
    since: float
    last_at: float
    error: str


_failing: WeakKeyDictionary[asyncio.AbstractEventLoop, dict[str, _Failing]] = WeakKeyDictionary()


@contextmanager
def retried(work: str, *errors: type[Exception]) -> Iterator[None]:
    """Like `suppress`, around one try of some work. `work` names it, and begins a sentence."""
    loop = asyncio.get_running_loop()
    failing = _failing.setdefault(loop, {})
    try:
        yield
    except errors as error:
        now, before = loop.time(), failing.get(work)
        since = before.since if before and now < before.last_at + GIVEN_UP_AFTER_S else now
        failing[work] = _Failing(since, now, str(error).rstrip("."))
        if before and before.last_at < since + ALARM_AFTER_S <= now:
            log.warning("%s", _alarm(work, failing[work]))
    else:
        failing.pop(work, None)


def retry_alarms() -> tuple[Alarm, ...]:
    loop = asyncio.get_running_loop()
    return tuple(
        _alarm(work, it)
        for work, it in _failing.get(loop, {}).items()
        if it.last_at >= it.since + ALARM_AFTER_S and loop.time() < it.last_at + GIVEN_UP_AFTER_S
    )


def _alarm(work: str, failing: _Failing) -> Alarm:
    return Alarm(
        Code.FAILING,
        f"failing: {work} has failed for {failing.last_at - failing.since:.0f} s ({failing.error}). It is still "
        "being tried. Check the edge nodes and the control store.",
    )
