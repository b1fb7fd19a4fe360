"""The other store nodes."""

import asyncio
from collections.abc import Sequence
from typing import TypeVar

from beamloop.config.cluster import Node
from beamloop.control.store.etcd.database import AskDigest, Digest
from beamloop.control.store.etcd.membership import AskStanding, Standing
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.wire import Message

M = TypeVar("M", bound=Message)

STANDING_TIMEOUT_S = 0.3
CALL_TIMEOUT_S = 8.0


class Peers:
    def __init__(self, host: Host, others: Sequence[Node]) -> None:
        self._callers = {node.name: Caller(host, node.address) for node in others}

    async def call(self, name: str, request: Message, reply: type[M]) -> M:
        return await self._callers[name].call(request, reply, timeout_s=CALL_TIMEOUT_S)

    async def standings(self) -> list[Standing]:
        """The standings of the peers that answer."""

        async def ask(caller: Caller) -> Standing | None:
            try:
                return await caller.call(AskStanding(), Standing, timeout_s=STANDING_TIMEOUT_S)
            except BeamloopError:
                return None

        return [it for it in await asyncio.gather(*map(ask, self._callers.values())) if it]

    async def confirm(self) -> Digest | None:
        trusted = [standing.name for standing in await self.standings() if not standing.doubted]
        return await self.call(trusted[0], AskDigest(), Digest) if trusted else None

    async def digests(self) -> list[Digest]:
        """The digests of the peers that answer and have a quorum, doubted or not."""

        async def ask(name: str) -> Digest | None:
            try:
                return await self.call(name, AskDigest(), Digest)
            except BeamloopError:
                return None

        quorate = [standing.name for standing in await self.standings() if standing.voters]
        return [it for it in await asyncio.gather(*map(ask, quorate)) if it]

    def close(self) -> None:
        for caller in self._callers.values():
            caller.close()
