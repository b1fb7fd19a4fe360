"""Which settings are in force, for an edge node that may have missed a change.

The agent goes on without a node that is silent. So after a start or a pause, the node asks the store or the witness
before it reduces another frame. While no agent speaks, it asks the other edge nodes.
It adopts none of these answers, since only an agent knows what is committed.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.witness import Witness
from beamloop.control.reduction import KEY, LIVE_WITHIN_S, Reduction
from beamloop.control.store import open_store
from beamloop.errors import BeamloopError, Unreachable
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

READ_WITHIN_S = 3.0
WITNESS_AFTER_S = 0.5
TICK_S = LIVE_WITHIN_S / 4
AGENT_SILENT_S = 0.75 * LIVE_WITHIN_S
COMPARE_EVERY_S = 0.05
HEARSAY_LASTS_S = 2 * LIVE_WITHIN_S


class AskInForce(Message, frozen=True):
    """From one edge node to another."""

    beyond: tuple[int, tuple[int, int], bool]  # How far the asker has come.


class InForceTold(Message, frozen=True):
    reduction: Reduction | None  # None: it has nothing later.


class InForce:
    """Any thread may read `reduction` and `may_be_outdated`. `changed` is called when asking has brought news."""

    def __init__(self, host: Host, cluster: Cluster, changed: Callable[[], None]) -> None:
        self.reduction = Reduction()
        self._host, self._cluster, self._changed = host, cluster, changed
        self._is_steered = bool(cluster.nodes("agent"))
        self._awake_at = self._learnt_at = -math.inf
        self._agent_heard_at = host.now()

    @property
    def may_be_outdated(self) -> bool:
        return self._is_steered and self._host.now() > self._awake_at + LIVE_WITHIN_S

    def hear(self, reduction: Reduction) -> None:
        """From an agent. Its word may have lain in a buffer, but what others say may be of another past."""
        if reduction.order >= self.reduction.order or self._host.now() > self._learnt_at + HEARSAY_LASTS_S:
            self.reduction = reduction

    def note_agent(self) -> None:
        self._agent_heard_at = self._host.now()

    async def answer(self, request: AskInForce, _: memoryview) -> InForceTold:
        return InForceTold(self.reduction if _progress(self.reduction) > request.beyond else None)

    async def run(self) -> NoReturn:
        edges = ByNode(self._host.membership.members, self._cluster.nodes("edge"), lambda node: node)
        async with asyncio.TaskGroup() as tasks:
            if self._is_steered:
                tasks.create_task(edges.run_each(self._keep_comparing))
            trying: asyncio.Task[None] | None = None
            while True:
                if self.may_be_outdated and not await self._asked() and (not trying or trying.done()):
                    log.warning("Neither the store nor the witness says whether the settings have changed.")
                    trying = tasks.create_task(self._keep_asking())
                self._awake_at = self._host.now()
                await asyncio.sleep(TICK_S)

    async def _keep_comparing(self, node: Node) -> NoReturn:
        """It may be cut off from the agent, but it saves nothing unless it reaches another node."""
        with closing(Caller(self._host, node.address)) as caller:
            while True:
                await asyncio.sleep(COMPARE_EVERY_S)
                if node.name != self._host.name and self._host.now() > self._agent_heard_at + AGENT_SILENT_S:
                    try:
                        question = AskInForce(_progress(self.reduction))
                        told = await caller.call(question, InForceTold, timeout_s=LIVE_WITHIN_S)
                    except BeamloopError:
                        await asyncio.sleep(LIVE_WITHIN_S)
                    else:
                        self._learn(told.reduction or self.reduction)

    def _learn(self, reduction: Reduction) -> None:
        # Two edits with no frame between them have come equally far.
        if reduction != self.reduction and _progress(reduction) >= _progress(self.reduction):
            self.reduction, self._learnt_at = reduction, self._host.now()
            self._changed()

    async def _keep_asking(self) -> None:
        """Frames do not wait for this."""
        while not await self._asked():
            await asyncio.sleep(TICK_S)

    async def _asked(self) -> bool:
        try:
            entries = await read_entries(self._host, self._cluster, KEY)
            self._learn(msgspec.json.decode(entries.get(KEY, b"{}"), type=Reduction))
        except (Unreachable, TimeoutError, msgspec.DecodeError):
            return False
        return True


def _progress(reduction: Reduction) -> tuple[int, tuple[int, int], bool]:
    """An edit keeps the order, and nodes hear of a change before they hear of its setup."""
    return reduction.order, reduction.since, reduction.setup is not None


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
