"""Everyone who looks at the results of a drill: the viewers that record, the crowd, and clients that export."""

import asyncio
import sys
from random import Random

from beamloop.net.access import credentials_of
from beamloop.sim.drill.crowd import VIEWERS_A_PROCESS, Orders
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.http import Api
from beamloop.sim.drill.viewers import Historian, Recorder, record_screen
from beamloop.sim.launch import Rig
from beamloop.sim.launch.conditions import tell
from beamloop.sim.scenario import Event

RECONNECT_MEAN_S = 1.0
_NO_END_FRAME = 1 << 62


class Audience:
    def __init__(self, cue: Cue, rig: Rig) -> None:
        self._cue, self._rig, self._scenario = cue, rig, cue.scenario
        keys = credentials_of(rig.cluster)
        access = (keys.steer_token, str(keys.authority)) if keys else ("", None)
        addresses = [node.address for node in rig.cluster.nodes("api")]
        self.apis = [Api(address, *access) for address in addresses]
        self._beyond_link = [Api(rig.routes.to_hutch.get(address, address), *access) for address in addresses]
        self.steady = Recorder("steady", self.apis, cue.now_s, cue.journal)
        self.steady.on_result = cue.saw
        self.historian = Historian(self.apis, cue.now_s, cue.journal)

    async def run(self) -> None:
        cue, random = self._cue, Random(self._scenario.seed)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.steady.run(random))
            tasks.create_task(self.historian.run())
            for api in self.apis:
                tasks.create_task(record_screen(api, cue.now_s, cue.journal))
            restless = Recorder("reconnecting", self.apis[::-1], cue.now_s, cue.journal)
            tasks.create_task(restless.run(random, RECONNECT_MEAN_S))
            if self._scenario.viewers.remote_share:
                tasks.create_task(Recorder("remote", self._beyond_link, cue.now_s, cue.journal).run(random))
            for number, event in enumerate(self._scenario.events("export")):
                tasks.create_task(self._export(f"exporter{number}", event))
            await self._direct_crowd()

    async def _direct_crowd(self) -> None:
        orders_file = self._rig.folder / "crowd.json"
        tell(orders_file, told := self._orders())
        for share in range(told.processes):
            tally_file = self._rig.folder / f"crowd{share}.json"
            self._start(f"crowd{share}", "crowd", orders_file, share, tally_file)
        while True:
            await asyncio.sleep(0.1)
            if (orders := self._orders()) != told:
                tell(orders_file, told := orders)

    def _orders(self) -> Orders:
        cue, scenario, viewers = self._cue, self._scenario, self._scenario.viewers
        stampedes = scenario.events("stampede")
        people = viewers.subscribers + viewers.pollers + sum(event.clients for event in stampedes)
        favourites = [scenario.place(name) if isinstance(name, str) else name for name in viewers.favourites]
        under_way = [event for event in stampedes if event.at_s <= cue.now_s() < event.until_s]
        return Orders(
            scenario.seed,
            -(-people // VIEWERS_A_PROCESS),
            viewers,
            self.apis,
            self._beyond_link,
            max(cue.newest_epoch, 0),
            [cue.epoch_of[place] for place in favourites if place in cue.epoch_of],
            [epoch for event in under_way for epoch in [self._epoch_of(event)] * event.clients],
        )

    def _epoch_of(self, event: Event) -> int:
        """The epoch of the event's setting; the newest if it names none, or if that one has not begun."""
        newest = max(self._cue.newest_epoch, 0)
        return (
            self._cue.epoch_of.get(self._scenario.place(event.setting), newest) if event.setting else newest
        )

    async def _export(self, name: str, event: Event) -> None:
        await self._cue.at(event.at_s)
        epoch = self._epoch_of(event)
        await self._cue.until(lambda: any(result.epoch == epoch for result in self.historian.epochs))
        result = next(result for result in self.historian.epochs if result.epoch == epoch)
        frames = result.first_frame, _NO_END_FRAME if result.end_frame is None else result.end_frame
        self._start(name, "exporter", self._rig.cluster_file, event.clients, result.run, *frames)
        await self._cue.at(min(event.until_s, self._scenario.duration_s))
        await self._rig.stop(name)

    def _start(self, name: str, module: str, *arguments: object) -> None:
        self._rig.start(name, [sys.executable, "-m", f"beamloop.sim.drill.{module}", *map(str, arguments)])
