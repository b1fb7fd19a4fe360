"""A person who watches the first screen of each API process."""

import asyncio
from typing import NoReturn

from beamloop.api.conditions.watcher import Watcher
from beamloop.api.feed import Feed
from beamloop.api.monitor import Monitor
from beamloop.config.cluster import Cluster
from beamloop.control.store import Store
from beamloop.errors import Unreachable
from beamloop.net.host import Host
from beamloop.sim.checks.first_screen import LOOK_EVERY_S
from beamloop.sim.record import Screen
from beamloop.sim.virtual import World


def has_screens(seed: int) -> bool:
    """In a hundred of every thousand seeds, since asking every node each second takes time."""
    return seed // 100 % 10 == 5


class Screens:
    def __init__(self, world: World) -> None:
        self._world = world
        self.seen: list[Screen] = []

    async def run(self, host: Host, cluster: Cluster, store: Store, feed: Feed) -> NoReturn:
        """Inside an API process."""
        monitor = Monitor(host, cluster)
        watcher = Watcher(host, cluster, store, feed, monitor)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(monitor.run())
            tasks.create_task(watcher.run())
            while True:
                asked_t = self._world.now()
                if self._was_away(host.name, asked_t):
                    self.seen.append(Screen(host.name, asked_t))
                try:
                    self.seen.append(Screen.of(host.name, asked_t, await watcher.situation()))
                except Unreachable:
                    self.seen.append(Screen(host.name, asked_t))
                await asyncio.sleep(LOOK_EVERY_S)

    def _was_away(self, api: str, now_t: float) -> bool:
        """A process that was dead or paused showed nothing meanwhile."""
        return next((now_t > it.t + 2 * LOOK_EVERY_S for it in reversed(self.seen) if it.api == api), False)
