"""The receivers of one process, and the steps by which they stop."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Protocol

from beamloop.adapters.gateway.messages import Fetch
from beamloop.adapters.gateway.protocol import GroupState, Stage
from beamloop.adapters.gateway.receiver import Receiver, Report, Shares
from beamloop.config.cluster import Cluster
from beamloop.net.host import Host

_LAST_READ_S = 0.1  # For a read that had begun at the hang-up.


class Group(Protocol):
    """Some of a gateway's receivers, in its own process or in a worker."""

    async def run(self) -> None:
        """It ends only by failing."""

    def enter(self, stage: Stage) -> None: ...

    def state(self) -> GroupState: ...


class LocalGroup:
    """Receivers in this process. `hang_up` closes their sockets."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        first_lane: int,
        sources: Sequence[Fetch],
        report: Report,
        shares: Shares,
        hang_up: Callable[[], None],
    ) -> None:
        self._host, self._hang_up = host, hang_up
        self._receivers = [
            Receiver(host, cluster.nodes("edge"), number, fetch, report, shares)
            for number, fetch in enumerate(sources, first_lane)
        ]
        self._stage, self._entered_at = Stage.READING, host.now()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for receiver in self._receivers:
                tasks.create_task(receiver.run())

    def enter(self, stage: Stage) -> None:
        if stage <= self._stage:
            return
        self._stage, self._entered_at = stage, self._host.now()
        if stage == Stage.HUNG_UP:
            self._hang_up()
        for receiver in self._receivers:
            if stage == Stage.HUNG_UP:
                receiver.stop_reading()
                continue
            if not receiver.backlog.is_clear(self._entered_at):
                receiver.read_sparingly()
            receiver.backlog.doubt(self._entered_at)

    def state(self) -> GroupState:
        receivers, now = self._receivers, self._host.now()
        unsaved_bytes = sum(it.unsaved_bytes for it in receivers)
        if self._stage == Stage.HUNG_UP:
            done = now >= self._entered_at + _LAST_READ_S and not unsaved_bytes
        else:
            done = all(it.backlog.is_clear(now) for it in receivers)
        return GroupState(
            stage=self._stage,
            done=done,
            received=sum(it.received for it in receivers),
            saved=sum(it.saved for it in receivers),
            lost=sum(it.lost for it in receivers),
            unsaved_bytes=unsaved_bytes,
            alarms=[alarm for it in receivers for alarm in it.alarms],
        )
