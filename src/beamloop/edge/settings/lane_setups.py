"""An edge node's view of the lanes that reduce their own frames.

A change is loaded only once they too have loaded it, and the old epoch grows meanwhile. The switch lies in the
transition, so it waits for them only a moment. That is enough: from the loading until it hears of the switch, a lane is
in doubt and keeps what may be a hit. Its rows get the version that really made them, so they stay out of verdicts.
"""

import asyncio
from collections.abc import Callable, Hashable
from contextlib import suppress

from msgspec.structs import replace

from beamloop.edge.protocol import LaneState, SetupNews
from beamloop.model.alarms import Alarm
from beamloop.model.received_alarms import received_alarms
from beamloop.net.host import Host

LOAD_WITHIN_S = 10.0
SWITCH_WITHIN_S = 0.02


class LaneSetups:
    """`tell` sends `news` to every lane."""

    def __init__(self, host: Host) -> None:
        self.news, self.generation_since = SetupNews(), host.now()
        self.tell: Callable[[], None] = lambda: None
        self._host = host
        self._states: dict[Hashable, LaneState] = {}
        self._patient_until = 0.0
        self._heard = asyncio.Event()

    @property
    def highest_generation(self) -> int:
        """The highest generation of the settings that any lane follows.

        A lane may have outlived the nodes that told it of them.
        """
        return max((state.generation for state in self._states.values()), default=0)

    def announce(self, news: SetupNews) -> None:
        """Tell the lanes, if the news differs from the last. It gets its `serial` here."""
        old = self.news
        if old == replace(news, serial=old.serial):
            return
        self.news = replace(news, serial=old.serial + 1)
        if news.generation != old.generation:
            self.generation_since = self._host.now()
        to_load = {news.digest, news.next} - {0, old.digest, old.next}
        self._patient_until = self._host.now() + (LOAD_WITHIN_S if to_load else SWITCH_WITHIN_S)
        self.tell()

    def hear(self, connection: Hashable, state: LaneState | None) -> None:
        """None: the connection has closed."""
        if state is None:
            self._states.pop(connection, None)
        else:
            self._states[connection] = state
        self._heard.set()

    async def followed(self) -> None:
        """Wait until every lane has acted on the news, or has had its time."""
        while any(state.followed < self.news.serial for state in self._states.values()):
            if (left_s := self._patient_until - self._host.now()) <= 0:
                return
            self._heard.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(left_s + 0.001):
                    await self._heard.wait()

    def alarms(self) -> list[Alarm]:
        states = self._states.values()
        return sorted({alarm for it in states for alarm in received_alarms(it.alarms, it.alarm_codes)})
