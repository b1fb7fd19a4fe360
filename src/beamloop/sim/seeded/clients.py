"""People who watch and steer, and write down what they saw."""

import asyncio
import itertools
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from beamloop.api.feed import Feed
from beamloop.config.cluster import Cluster, Node
from beamloop.control.instrument import Setting
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.model.commands import Command
from beamloop.model.results import STALE_AFTER_S, Result
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.screens import Screens, has_screens
from beamloop.sim.virtual import World


class Clients:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self.results: list[Json] = []
        self.commands: list[Json] = []
        self.epoch = 0  # The newest that any viewer has seen.
        self._world, self._cluster = world, cluster
        self.screens = Screens(world) if has_screens(world.seed) else None
        self.feeds: dict[str, Feed] = {}
        self._stale_timers: dict[str, asyncio.TimerHandle] = {}

    async def run_api(self, host: Host, cluster: Cluster, node: Node) -> None:
        """An API process without its HTTP. Viewers run inside it, and so share its fate."""
        with closing(open_store(host, cluster)) as store:
            self.feeds[node.name] = Feed(host, store)
            # The stored format is raised only once every API process has said that it knows the new one.
            answer_health(router := Router(), Health)
            try:
                async with host.listen(node.health_address, router), asyncio.TaskGroup() as tasks:
                    if self.screens:
                        tasks.create_task(self.screens.run(host, cluster, store, self.feeds[node.name]))
                    await self.feeds[node.name].run()
            finally:
                del self.feeds[node.name]

    async def view(self, viewer: str, mean_connection_s: float) -> NoReturn:
        world = self._world
        while True:
            if running := [name for name in self.feeds if name in world.hosts]:
                name = world.random.choice(running)
                watching = world.hosts[name].spawn(self._watch(viewer, self.feeds[name]))
                await asyncio.wait([watching], timeout=world.random.expovariate(1 / mean_connection_s))
                watching.cancel()
            await asyncio.sleep(0.02)

    async def final(self) -> list[Json]:
        feed = next(iter(self.feeds.values()))
        results = await feed.some(range((await feed.current()).epoch + 1))
        return [msgspec.to_builtins(result) for result in results.values()]

    async def steer(self, client: str, until_t: float) -> None:
        """Sets, steps and stops, some against an old epoch, and some sent twice."""
        host = self._world.host(client)
        random, previous = host.random, None
        with closing(Steering(host, self._cluster)) as steering:
            async with asyncio.TaskGroup() as sending:
                for number in itertools.count():
                    await asyncio.sleep(random.expovariate(1 / 1.2))
                    if self._world.now() > until_t:
                        return
                    epoch = max(0, self.epoch - random.choice((0, 0, 0, 1, 2)))
                    command = Command(f"{client}-{number}", epoch, after=previous, by=client)
                    change = random.choice(
                        [{"set": {"jet_um": round(random.uniform(-99, 99), 1)}}] * 4
                        + [{"step": {"dilution": 0.5}}] * 2
                        + [{"stop": True}]
                    )
                    command, previous = msgspec.structs.replace(command, **change), command.id
                    for wait_s in (0.0, random.uniform(0, 2))[: random.choice((1, 1, 2))]:
                        sending.create_task(self._send(client, steering, command, wait_s))

    async def insist(self, client: str, targets: Setting) -> None:
        """Send it against each newer epoch until it is accepted, or a person would have given up."""
        with closing(Steering(self._world.host(client), self._cluster)) as steering:
            for number in range(10):
                command = Command(f"{client}-{number}", self.epoch, targets, by=client)
                await self._send(client, steering, command, 0.0)
                if self.commands[-1]["reply"]["status"] == "accepted":
                    return
                await asyncio.sleep(0.3)

    async def _send(self, client: str, steering: Steering, command: Command, wait_s: float) -> None:
        await asyncio.sleep(wait_s)
        while True:
            line = {"client": client, "sent_t": self._world.now(), "request": msgspec.to_builtins(command)}
            reply = await steering.submit(command, client)
            self.commands.append(line | {"reply_t": self._world.now(), "reply": msgspec.to_builtins(reply)})
            if reply.status != "unknown":
                return

    async def _watch(self, viewer: str, feed: Feed) -> None:
        with suppress(Unreachable):
            result: Result | None = await feed.current()
            while result is not None:
                self._hold(viewer, result)
                await feed.news(timeout_s=1.0)
                result = feed.held()

    def _hold(self, viewer: str, result: Result) -> None:
        self.epoch = max(self.epoch, result.epoch)
        self.results.append({"viewer": viewer, "t": self._world.now(), "result": msgspec.to_builtins(result)})
        if timer := self._stale_timers.pop(viewer, None):
            timer.cancel()
        if not result.edge.stale:
            stale = msgspec.structs.replace(result, edge=msgspec.structs.replace(result.edge, stale=True))
            self._stale_timers[viewer] = self._world.loop.call_later(
                STALE_AFTER_S - result.edge.age_s,
                self._hold,
                viewer,
                stale,
                context=self._world.network.outside,
            )
