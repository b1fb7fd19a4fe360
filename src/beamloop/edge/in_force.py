"""Which settings are in force, for an edge node that may have missed a change.

The agent goes on without a node that is silent. So after a start or a pause, the node asks the store or the witness
before it reduces another frame. It does not adopt the answer, since only an agent knows what is committed.
"""

import asyncio
import logging
import math
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.control.agent.witness import Witness
from beamloop.control.reduction import KEY, LIVE_WITHIN_S, Reduction
from beamloop.control.store import open_store
from beamloop.errors import BeamloopError, Unreachable
from beamloop.net.host import Host

log = logging.getLogger(__name__)

READ_WITHIN_S = 3.0
WITNESS_AFTER_S = 0.5
TICK_S = LIVE_WITHIN_S / 4


class InForce:
    """`reduction` and `may_be_outdated` may be read from any thread."""

    def __init__(self, host: Host, cluster: Cluster) -> None:
        self.reduction = Reduction()
        self._host, self._cluster = host, cluster
        self._is_steered = bool(cluster.nodes("agent"))
        self._awake_at = -math.inf

    @property
    def may_be_outdated(self) -> bool:
        return self._is_steered and self._host.now() > self._awake_at + LIVE_WITHIN_S

    def hear(self, reduction: Reduction) -> None:
        if reduction.order >= self.reduction.order:
            self.reduction = reduction

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            trying: asyncio.Task[None] | None = None
            while True:
                if self.may_be_outdated and not await self._asked() and (not trying or trying.done()):
                    log.warning(
                        "Neither the control store nor the witness says whether the settings have changed."
                    )
                    trying = tasks.create_task(self._keep_asking())
                self._awake_at = self._host.now()
                await asyncio.sleep(TICK_S)

    async def _keep_asking(self) -> None:
        """Frames do not wait for this."""
        while not await self._asked():
            await asyncio.sleep(TICK_S)

    async def _asked(self) -> bool:
        try:
            entries = await read_entries(self._host, self._cluster, KEY)
            self.hear(msgspec.json.decode(entries.get(KEY, b"{}"), type=Reduction))
        except (Unreachable, TimeoutError, msgspec.DecodeError):
            return False
        return True


async def read_entries(host: Host, cluster: Cluster, prefix: str) -> dict[str, bytes]:
    """From the control store or the witness, whichever gives them first."""

    async def stored() -> dict[str, bytes]:
        with closing(open_store(host, cluster)) as store:
            return dict(await store.scan(prefix))

    async def witnessed() -> dict[str, bytes]:
        await asyncio.sleep(WITNESS_AFTER_S)
        with closing(Witness(host, cluster.nodes("edge"))) as witness:
            testimony, _ = await witness.gather()
        writes = (it for entry in testimony.after(0) for it in entry.writes.items())
        return {key: value for key, value in writes if key.startswith(prefix)}

    sources = [asyncio.create_task(stored()), asyncio.create_task(witnessed())]
    try:
        for answer in asyncio.as_completed(sources, timeout=READ_WITHIN_S):
            with suppress(BeamloopError):
                return await answer
    finally:
        for source in sources:
            source.cancel()
    raise Unreachable("Neither the control store nor the witness answers.")
