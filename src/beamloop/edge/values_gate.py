"""Decides whether an edge node may store the shots' values.

Release 0.6.0 cannot read a batch that has values. So a node whose cluster file declares some first raises the
experiment's stored format, once it has seen that no such build is running. Until then it saves frames without them.
"""

import asyncio
import math
from contextlib import suppress
from dataclasses import replace

from beamloop.config.cluster import Cluster
from beamloop.config.members import VALUES_FORMAT, MemberList
from beamloop.control.members.client import ask_health
from beamloop.model.records import Kind, Records
from beamloop.net.host import Host
from beamloop.storage.service import Storage
from beamloop.storage.streams import stream_kind

OPEN_WITHIN_S = 20.0  # For so long a starting node keeps lanes waiting, since the others may be starting too.
ASK_EVERY_S = 0.25
ALARM_S = 30.0


class ValuesGate:
    def __init__(self, host: Host, cluster: Cluster, storage: Storage) -> None:
        self._host, self._cluster, self._storage = host, cluster, storage
        self._members = host.membership.members
        self._obstacle = "Declare them under [values] in the cluster file, and restart the edge nodes."
        self._dropped_at = -math.inf
        self._decided = asyncio.Event()

    @property
    def _open(self) -> bool:
        return self._members.known.stored_format >= VALUES_FORMAT

    def passed(self, records: Records) -> Records:
        """Records that have values, in the form in which they may be stored."""
        if self._open:
            return records
        self._dropped_at = self._host.now()
        return replace(records, values=b"")

    def alarms(self) -> list[str]:
        if self._host.now() < self._dropped_at + ALARM_S:
            return [f"values: Frames are saved without the values that they came with. {self._obstacle}"]
        return []

    async def wait(self) -> None:
        """Call it before lanes are let in."""
        if self._cluster.values and not self._open:
            with suppress(TimeoutError):
                async with asyncio.timeout(OPEN_WITHIN_S):
                    await self._decided.wait()

    async def run(self) -> None:
        while self._cluster.values and not self._open:
            await self._storage.opened.wait()
            await self._try_raising()
            await asyncio.sleep(0 if self._open else ASK_EVERY_S)
        self._decided.set()

    async def _try_raising(self) -> None:
        """A node that has stored no frame does without silent ones, since the experiment is new."""
        nodes = [it for it in self._members.known.applied_to(self._cluster).node if it.role != "worker"]
        healths = await asyncio.gather(*(ask_health(self._host, it.health_address) for it in nodes))
        answers = dict(zip((it.name for it in nodes), healths, strict=True))
        is_new = all(stream_kind(it) != Kind.FRAMES for it in self._storage.log.batches.bounds)
        if older := [name for name, it in answers.items() if it and it.newest_format < VALUES_FORMAT]:
            self._obstacle = f"Install the new build for {', '.join(older)}."
            self._decided.set()
        elif not is_new and (
            silent := [it.name for it in nodes if it.role != "broker" and not answers[it.name]]
        ):
            self._obstacle = f"They are saved once {', '.join(silent)} can say which build it runs."
        else:
            self._members.learn(MemberList(stored_format=VALUES_FORMAT))
