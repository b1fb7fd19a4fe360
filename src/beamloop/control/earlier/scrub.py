"""Reads a node's folders of earlier experiments again and again, as the scrub reads the running one.

What cannot be read leaves the node's stock, so the other holder repairs it. A damaged file is written anew only once
that loses nothing, and while nobody serves the experiment.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn, Protocol

from beamloop.errors import BeamloopError, Refused
from beamloop.model.alarms import Alarm, Code
from beamloop.net.host import Disk, EarlierFolders, Host
from beamloop.storage import segment as files
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segment import Segment
from beamloop.storage.upkeep.chores import Upkeep
from beamloop.storage.upkeep.precedence import Precedence
from beamloop.storage.upkeep.scrub import REST_S, Scrub, from_anywhere

logger = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
AGAIN_AFTER_S = 30.0


class Stock(Protocol):
    def changed(self, experiment: str) -> None: ...

    def check_against(self, experiment: str, log: Log) -> None: ...

    def held_in_tier(self, experiment: str) -> BatchSet: ...


class EarlierScrub:
    """`turn` is held while a folder is opened or written to. `precedence` is that of the running log."""

    def __init__(
        self, host: Host, folders: EarlierFolders, turn: asyncio.Lock, share: float, precedence: Precedence
    ) -> None:
        self._host, self._folders, self._turn, self._share = host, folders, turn, share
        self._scrub: Callable[[Log], Scrub] = partial(Scrub, share=share, precedence=precedence)
        # By experiment and file: the batches that cannot be read from it.
        self._damaged: dict[tuple[str, str], BatchSet] = {}

    def alarms(self) -> list[Alarm]:
        return [
            Alarm(
                Code.DISK_FAULT,
                f"disk: Files of the earlier experiment {name} are damaged. They are written anew once another node "
                "holds what cannot be read, and nobody serves it. If this lasts, export it and replace the disk.",
            )
            for name in sorted({name for name, _ in self._damaged})
        ]

    async def opened(self, name: str, quota_bytes: int | None = None) -> Log:
        """A log that does not confirm what has been found unreadable. The caller has the turn."""
        log = Log((await self._host.offload(self._folders.open, name)).host, quota_bytes)
        await log.open()
        for experiment, file in list(self._damaged):
            if experiment == name and (segment := (await self._scrub(log).read_at_once(file))[0]):
                log.volumes.unsettled.pop(segment, None)  # Its index stays as it is too.
        return log

    async def run(self, stock: Stock) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_mending(stock))
            while True:
                await asyncio.sleep(REST_S)
                with suppress(BeamloopError, OSError):  # Taking stock meets the same fault, and reports it.
                    names = await self._host.offload(self._folders.names)
                    for name in from_anywhere(self._host, names) if names else ():
                        with suppress(BeamloopError, OSError):
                            await self._sweep(name, stock)

    async def _sweep(self, name: str, stock: Stock) -> None:
        async with self._turn:
            await self._require_present(name)
            began = self._host.now()
            stock.check_against(name, log := await self.opened(name))
        await asyncio.sleep((self._host.now() - began) / self._share)
        await self._scrub(log).sweep(partial(self._note, name, log, stock))

    async def _note(self, name: str, log: Log, stock: Stock, segment: Segment, lost: BatchSet) -> None:
        await self._require_present(name)
        if segment.damaged or segment.name in log.volumes.unreadable:
            async with self._turn:  # Or a stock that is being read would stand.
                self._damaged[name, segment.name] = lost
                stock.changed(name)
        elif segment.size_bytes and (segment.parity or segment.recovered):
            async with self._turn:
                with suppress(OSError):
                    await self._host.offload(self._seal, name, log.host.disk, segment)
            segment.parity = None

    def _seal(self, name: str, disk: Disk, segment: Segment) -> None:
        if segment.parity:
            files.write_parity(disk, segment.name, segment.parity)
        elif files.is_filled(disk, segment):
            with self._folders.claim(name):
                pass  # Its writer has ended, and no later one appends to it. So readers need not be kept out.
            files.seal_recovered(disk, segment)

    async def _require_present(self, name: str) -> None:
        if name not in await self._host.offload(self._folders.names):
            self._damaged = {key: lost for key, lost in self._damaged.items() if key[0] != name}
            raise Refused(f"The experiment {name} was deleted.")

    async def _keep_mending(self, stock: Stock) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            failed = False
            for name, file in list(self._damaged):
                try:
                    async with self._turn:
                        await self._require_present(name)
                        if self._damaged.get((name, file), BatchSet()) <= (held := stock.held_in_tier(name)):
                            await self._mend(name, file, held)
                            self._damaged.pop((name, file), None)
                            stock.changed(name)
                except (BeamloopError, OSError) as error:
                    logger.info("%s of %s stays as it is for now: %s", file, name, error)
                    failed = True
            await asyncio.sleep(AGAIN_AFTER_S * failed)

    async def _mend(self, name: str, file: str, held: BatchSet) -> None:
        """With a log of its own, since the folder may have changed until it was claimed."""
        with await self._host.offload(self._folders.claim, name):
            await (log := Log((await self._host.offload(self._folders.open, name)).host)).open()
            segment, lost = await self._scrub(log).read_at_once(file)
            if file in log.volumes.unreadable or not lost <= held:
                raise Refused("It cannot be read.")
            if segment and segment.damaged and not await Upkeep(log).renew(segment):
                raise Refused("The disk is full, or part of it cannot be read.")
